//! An answer is of the root that was asked for, or it is a refusal.

use std::sync::mpsc;

use alloy_primitives::B256;
use larkspur_trie::{EMPTY_ROOT, Kind, Path, Span, Tree};
use larkspur_wire::{Encoding, Request, Response};

use crate::world::{ENCODINGS, RETAINED_ROOTS, ROOMY, World, all_leaves, ask, verified};

fn all_accounts(root: B256) -> Request {
    Request::GetAccountRange { root, span: Span::ALL, bytes: ROOMY, known: 0 }
}

#[test]
fn a_root_that_has_expired_or_never_was_is_refused_and_every_held_one_is_served() {
    let mut world = World::new(&[3; 200]);
    let storage_root = larkspur_trie::root(Kind::Slot, &world.storage[&world.keys[0]]);
    let expired = world.root();
    for _ in 0..RETAINED_ROOTS {
        world.advance();
    }

    for root in [expired, storage_root, EMPTY_ROOT, B256::ZERO] {
        let (accounts, span, bytes) = (world.keys.clone(), Span::ALL, ROOMY);
        let nodes =
            Request::GetTrieNodes { root, paths: vec![Some((Tree::Accounts, Path::ROOT))], bytes };
        for request in [
            all_accounts(root),
            Request::GetStorageRanges { root, accounts, span, bytes, known: 0 },
            nodes,
            all_leaves(root, 1, bytes),
        ] {
            for encoding in ENCODINGS {
                assert_eq!(world.ask(&request, encoding), Response::refusal(&request));
            }
        }
    }
    let held = world.reader().held();
    assert_eq!(held.len() as u64, RETAINED_ROOTS);
    for header in held {
        verified(header.root, Span::ALL, world.ask(&all_accounts(header.root), Encoding::Packed));
    }
}

#[test]
fn a_root_that_leaves_the_window_during_a_request_yields_the_whole_answer_or_a_refusal() {
    const ACCOUNTS: usize = 500;
    let mut world = World::new(&[20; ACCOUNTS]);
    let reader = world.reader();
    let (served, was_served) = mpsc::channel();
    // The client asks for the oldest root without pause, and each block, which
    // changes every account, waits until that root has been served. So they keep meeting.
    let client = std::thread::spawn(move || {
        loop {
            let oldest = reader.held().remove(0);
            let response = ask(&reader, &all_accounts(oldest.root), Encoding::Packed);
            if !response.is_refusal() {
                assert_eq!(verified(oldest.root, Span::ALL, response).ranges().len(), 1 + ACCOUNTS);
                if served.send(oldest.number).is_err() {
                    return;
                }
            }
        }
    });
    for _ in 0..40 {
        let oldest = world.reader().held()[0].number;
        assert!(was_served.iter().any(|number| number == oldest));
        world.advance();
    }
    drop(was_served);
    client.join().unwrap();
}

//! The request log says what was served.

use alloy_primitives::{B256, keccak256};
use larkspur_serve::{Entry, Piece, RequestLog, Subject};
use larkspur_trie::{Kind, NodeName, Path, Span, Tree};
use larkspur_wire::{Encoding, Request};

use crate::world::{CODES, ROOMY, SLOT_BYTES, World};

/// Serves each request with the log opened anew, as after a restart, and reads the log back.
fn logged(world: &World, requests: &[Request]) -> Vec<Entry> {
    let file = tempfile::NamedTempFile::new().unwrap();
    for request in requests {
        let response = world.ask(request, Encoding::Packed);
        RequestLog::open(file.path()).unwrap().record("peer", request, &response).unwrap();
    }
    let text = std::fs::read_to_string(file.path()).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn a_range_is_logged_as_far_as_it_was_served() {
    let world = World::new(&[10, 1000, 10]);
    let (root, keys, all) = (world.root(), &world.keys, Span::ALL);
    let span = all.before(&keys[1]).unwrap();
    let entries = logged(
        &world,
        &[
            Request::GetAccountRange { root, span, bytes: ROOMY, known: 0 },
            Request::GetStorageRanges {
                root,
                accounts: keys.clone(),
                span: all,
                bytes: 100 * SLOT_BYTES,
                known: 0,
            },
        ],
    );
    let Span { first, last } = span;
    let bytes = 32 + 37 + 10 * SLOT_BYTES;
    assert_eq!(entries[0].pieces, [Piece::Range { account: None, first, last, bytes }]);

    let last = world.storage[&keys[1]].keys()[100];
    let whole = Piece::Tree { account: keys[0], bytes: 10 * SLOT_BYTES };
    let part = Piece::Range { account: Some(keys[1]), first, last, bytes: 101 * SLOT_BYTES };
    assert_eq!(entries[1].pieces, [whole, part]);
    assert_eq!((entries[1].kind, entries[1].root), (Subject::Storage, Some(root)));
}

#[test]
fn what_was_not_served_is_not_logged_as_served() {
    let world = World::new(&[1]);
    let (root, hash, bytes) = (world.root(), keccak256(CODES[1]), ROOMY);
    let entries = logged(
        &world,
        &[
            Request::GetBlocks { first: 0, count: 1, bytes },
            Request::GetAccountRange { root: hash, span: Span::ALL, bytes, known: 0 },
            Request::GetByteCodes { hashes: vec![root, hash], bytes },
            Request::GetTrieNodes {
                root,
                paths: vec![None, Some((Tree::Accounts, Path::ROOT))],
                bytes,
            },
        ],
    );
    assert!(entries[..2].iter().all(|refusal| refusal.pieces.is_empty()));
    assert_eq!(entries[2].pieces, [Piece::Code { hash, bytes: 200 }]);
    assert!(matches!(entries[3].pieces[..], [Piece::Node { hash, .. }] if hash == root));
}

#[test]
fn what_is_asked_for_by_hash_is_logged_as_if_its_root_had_been_named() {
    let world = World::new(&[10, 1000, 10]);
    let (root, keys, span, bytes) = (world.root(), &world.keys, Span::ALL, 100 * SLOT_BYTES);
    let storage_root = larkspur_trie::root(Kind::Slot, &world.storage[&keys[1]]);
    let top = NodeName::top(Tree::Accounts, root);
    let storage =
        Request::GetStorageRanges { root, accounts: vec![keys[1]], span, bytes, known: 0 };
    let node = NodeName::top(Tree::Storage(keys[1]), storage_root);
    for requests in [
        [
            Request::GetPiece { node: top, span, bytes },
            Request::GetAccountRange { root, span, bytes, known: 0 },
        ],
        [Request::GetPiece { node, span, bytes }, storage.clone()],
        [
            Request::GetTrees { trees: vec![(keys[0], root), (keys[1], storage_root)], bytes },
            storage,
        ],
        [
            Request::GetNodes { nodes: vec![top], keys: Vec::new(), bytes },
            Request::GetTrieNodes { root, paths: vec![Some((top.tree, top.path))], bytes },
        ],
    ] {
        let [by_hash, by_root] = &logged(&world, &requests)[..] else { panic!() };
        assert!(by_hash.root.is_none() && !by_hash.pieces.is_empty());
        assert_eq!((by_hash.kind, &by_hash.pieces), (by_root.kind, &by_root.pieces));
    }
}

#[test]
fn the_chunks_that_were_sent_are_logged_and_those_that_were_lacking_are_not() {
    let indices = [1, 2, 5].into_iter().collect();
    let wanted = larkspur_wire::WantedChunks {
        number: 7,
        block_hash: B256::ZERO,
        indices,
        with_list: false,
    };
    let response = wanted.answer(1_000, |index| (index != 2).then(|| vec![0; 9].into()), || None);
    let request = Request::GetChunks { wanted, bytes: 1_000 };
    let entry = Entry::new(0, String::new(), &request, &response).unwrap();
    assert_eq!(entry.pieces, [1, 5].map(|index| Piece::Chunk { number: 7, index, bytes: 9 }));
}

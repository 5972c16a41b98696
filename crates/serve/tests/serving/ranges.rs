//! Where ranges end, and when they have a proof.

use alloy_primitives::{B256, U256};
use larkspur_trie::{Span, Tree};
use larkspur_wire::{Encoding, Request, Response};

use crate::world::{ENCODINGS, ROOMY, SLOT_BYTES, World, verified};

fn next(key: B256) -> B256 {
    (U256::from_be_bytes(key.0) + U256::ONE).into()
}

fn account_keys(world: &World, span: Span, bytes: u64, encoding: Encoding) -> Vec<B256> {
    let response = world
        .ask(&Request::GetAccountRange { root: world.root(), span, bytes, known: 0 }, encoding);
    let Response::AccountRange { accounts, .. } = &response else { panic!("{response:?}") };
    verified(world.root(), Span { last: span.last.max(span.first), ..span }, response.clone());
    accounts.keys().to_vec()
}

#[test]
fn a_whole_state_arrives_exactly_in_answers_of_any_size() {
    let sizes: Vec<u64> =
        (0..600).map(|at| [0, 0, 1, 3, 0, 40, 256, 257, 0, 700][at % 10]).collect();
    let world = World::new(&sizes);
    for (encoding, bytes) in ENCODINGS.into_iter().flat_map(|e| [0, 3000, ROOMY].map(|b| (e, b))) {
        let (mut rest, mut keys, mut inlined) = (Some(Span::ALL), Vec::new(), 0);
        while let Some(span) = rest {
            let request = Request::GetAccountRange { root: world.root(), span, bytes, known: 0 };
            let proven = verified(world.root(), span, world.ask(&request, encoding));
            for range in proven.ranges() {
                let leaves = proven.leaves(range.tree).slice(range.at.clone());
                if let Tree::Storage(account) = range.tree {
                    assert!(leaves.len() <= 256 && leaves.eq(world.storage[&account].iter()));
                    inlined += 1;
                } else {
                    keys.extend(leaves.map(|(key, _)| *key));
                    rest = span.after(&range.span.last);
                }
            }
        }
        assert_eq!(keys, world.keys);
        assert_eq!(inlined, if encoding == Encoding::Packed { 240 } else { 0 });
    }
}

#[test]
fn the_account_that_passes_the_byte_limit_is_the_last() {
    const ACCOUNT_BYTES: u64 = 37;
    let world = World::new(&[0; 20]);
    for (bytes, count) in [(0, 1), (1, 1), (3 * ACCOUNT_BYTES - 1, 3), (3 * ACCOUNT_BYTES, 4)] {
        assert_eq!(account_keys(&world, Span::ALL, bytes, Encoding::Snap), world.keys[..count]);
    }
}

#[test]
fn accounts_end_with_the_first_at_or_past_the_end_of_the_span() {
    let world = World::new(&[2; 20]);
    let keys = &world.keys;
    for encoding in ENCODINGS {
        let sent = |first, last| account_keys(&world, Span { first, last }, ROOMY, encoding);
        assert_eq!(sent(keys[3], keys[6]), keys[3..=6]);
        assert_eq!(sent(next(keys[3]), next(keys[6])), keys[4..=7]);
        assert_eq!(sent(next(keys[3]), next(keys[3])), keys[4..=4]);
        assert_eq!(sent(keys[3], B256::ZERO), keys[3..=3]);
        assert_eq!(sent(next(keys[19]), Span::ALL.last), [B256::ZERO; 0]);
    }
}

#[test]
fn the_account_past_the_span_does_not_bring_its_storage() {
    let world = World::new(&[2; 5]);
    let span = Span { last: next(world.keys[1]), ..Span::ALL };
    let request = Request::GetAccountRange { root: world.root(), span, bytes: ROOMY, known: 0 };
    let Response::AccountRange { accounts, inline, .. } = world.ask(&request, Encoding::Packed)
    else {
        panic!()
    };
    assert_eq!((accounts.len(), inline.len()), (3, 2));
}

#[test]
fn when_the_budget_ends_between_two_accounts_no_proof_is_attached() {
    let world = World::new(&[10; 5]);
    assert_eq!(world.storage(&world.keys, Span::ALL, ROOMY), (vec![10; 5], false));
    assert_eq!(world.storage(&world.keys, Span::ALL, 19 * SLOT_BYTES), (vec![10, 10], false));
}

#[test]
fn when_the_budget_ends_inside_a_tree_a_proof_is_attached() {
    let world = World::new(&[10, 1000, 10]);
    assert_eq!(world.storage(&world.keys, Span::ALL, 100 * SLOT_BYTES), (vec![10, 101], true));
    assert_eq!(world.storage(&world.keys, Span::ALL, 0), (vec![1], true));
}

#[test]
fn a_storage_range_that_stops_at_its_limit_has_a_proof_even_from_origin_zero() {
    let world = World::new(&[1000, 10]);
    let slots = world.storage[&world.keys[0]].keys();
    let sent = |first, last| world.storage(&world.keys, Span { first, last }, ROOMY);
    assert_eq!(sent(B256::ZERO, slots[499]), (vec![500], true));
    assert_eq!(sent(B256::ZERO, next(slots[499])), (vec![501], true));
    assert_eq!(sent(slots[400], slots[499]), (vec![100], true));
    assert_eq!(sent(slots[400], Span::ALL.last), (vec![600], true));
}

#[test]
fn an_empty_tail_of_storage_has_a_proof_and_so_is_no_refusal() {
    let world = World::new(&[1000]);
    let span = Span::ALL.after(&world.storage[&world.keys[0]].keys()[999]).unwrap();
    assert_eq!(world.storage(&world.keys, span, ROOMY), (vec![0], true));
}

#[test]
fn an_account_that_has_no_slots_keeps_its_place_in_the_answer() {
    let world = World::new(&[3, 0, 4]);
    assert_eq!(world.storage(&world.keys, Span::ALL, ROOMY), (vec![3, 0, 4], false));
    assert_eq!(world.storage(&world.keys[1..], Span::only(world.keys[0]), ROOMY), (vec![0], false));
}

#[test]
fn a_missing_account_keeps_its_place_in_a_packed_answer_and_makes_a_snap_answer_empty() {
    let world = World::new(&[3, 0, 4]);
    let asked = [world.keys[0], next(world.keys[0]), world.keys[1], world.keys[2]];
    let cases =
        [(&asked[..], Span::ALL, vec![3, 0, 0, 4]), (&asked[1..], Span::only(asked[0]), vec![0])];
    for (accounts, span, expected) in cases {
        let (root, accounts) = (world.root(), accounts.to_vec());
        let request = Request::GetStorageRanges { root, accounts, span, bytes: ROOMY, known: 0 };
        assert_eq!(world.ask(&request, Encoding::Snap), Response::refusal(&request));
        let Response::StorageRanges { counts, proof, .. } = world.ask(&request, Encoding::Packed)
        else {
            panic!("another kind of answer")
        };
        assert_eq!((counts, proof), (expected, Vec::new()));
    }
}

#[test]
fn a_packed_proof_leaves_out_the_known_nodes_but_never_all() {
    let world = World::new(&[0; 100]);
    let proof = |known, encoding| {
        let span = Span::only(world.keys[50]);
        let request = Request::GetAccountRange { root: world.root(), span, bytes: ROOMY, known };
        let Response::AccountRange { proof, .. } = world.ask(&request, encoding) else { panic!() };
        proof
    };
    let whole = proof(0, Encoding::Packed);
    assert_eq!(proof(1, Encoding::Packed), whole[1..]);
    assert_eq!(proof(u8::MAX, Encoding::Packed), whole[whole.len() - 1..]);
    assert_eq!(proof(1, Encoding::Snap), whole);
}

#[test]
fn a_whole_tree_that_has_the_last_of_all_keys_does_not_end_the_answer() {
    let mut world = World::new(&[10; 3]);
    world.set_slot(Span::ALL.last);
    let (root, accounts) = (world.root(), world.keys.clone());
    let request =
        Request::GetStorageRanges { root, accounts, span: Span::ALL, bytes: ROOMY, known: 0 };
    let Response::StorageRanges { counts, proof, .. } = world.ask(&request, Encoding::Snap) else {
        panic!("another kind of answer")
    };
    assert_eq!((counts, proof), (vec![11; 3], Vec::new()));
}

//! The path that packs leaves as they are read, held against the one that makes lists of them.

use std::time::Duration;

use alloy_primitives::{B256, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block};
use larkspur_serve::{RecentPieces, answer, answer_within};
use larkspur_store::{Error, Reader};
use larkspur_trie::{EMPTY_CODE, Leaves, NodeName, Path, Span, Tree, verify_storage};
use larkspur_wire::{Answer, Encoding, Request, Response};

use crate::world::{CODES, RETAINED_ROOTS, ROOMY, World, verified};

fn noise(numbers: &[u64]) -> B256 {
    keccak256(Vec::from_iter(numbers.iter().flat_map(|number| number.to_be_bytes())))
}

/// Changes a third of the accounts. It deletes, overwrites and adds slots, also numbered ones and ones
/// that differ from a neighbour only in their last byte.
fn mixed_block(world: &World, number: u64) -> Block {
    let change = |(index, key): (u64, &B256)| {
        let dice = noise(&[number, index]);
        let old = world.storage[key].keys();
        if dice[0] > 85 && old.len() < 100 {
            return None;
        }
        let mut keys = Vec::from_iter(old.iter().copied().filter(|it| it[9] % 16 == dice[1] % 16));
        keys.extend(keys.first().map(|slot| *slot ^ B256::with_last_byte(1)));
        keys.extend((0..dice[2] % 4).map(|slot| keccak256(B256::with_last_byte(slot * 40))));
        keys.sort();
        let value = |slot: &B256| vec![dice[3] | 1; usize::from(slot[10] ^ dice[4]) % 33];
        let slots = Leaves::from_iter(keys.iter().map(|slot| (*slot, value(slot))));
        let code_hash = CODES.get(usize::from(dice[5] % 3)).map_or(EMPTY_CODE, keccak256);
        let state =
            AccountState { nonce: dice[6].into(), balance: U256::MAX >> dice[7], code_hash };
        Some(AccountChange { key: *key, wipe: false, state: Some(state), slots })
    };
    Block { accounts: (0..).zip(&world.keys).filter_map(change).collect(), codes: Vec::new() }
}

fn quick(reader: &Reader, recent: &RecentPieces, request: &Request) -> Result<Answer, Error> {
    answer_within(reader, recent, request, Encoding::Packed, Duration::MAX)
}

/// The answer to `request`, which must be the same on both paths, and when it is asked for again.
fn agreed(reader: &Reader, recent: &RecentPieces, request: &Request) -> Response {
    let plain = answer(reader, request, Encoding::Packed).unwrap();
    for _ in 0..2 {
        let packed = quick(reader, recent, request).unwrap();
        assert!(matches!(packed, Answer::Packed(_)) || plain.is_refusal());
        assert_eq!(packed.bytes(), plain.bytes());
        assert!(packed.clone().encode(7, Encoding::Packed) == plain.encode(7, Encoding::Packed));
        assert!(packed.into_response() == plain, "{request:?}");
    }
    plain
}

#[test]
fn both_paths_give_the_same_true_answers_at_every_root_of_an_aged_store() {
    let sizes = [0, 0, 1, 0, 3, 0, 0, 20].into_iter().cycle().take(1500);
    let mut world =
        World::new(&Vec::from_iter([15_000, 257, 256, 120, 900].into_iter().chain(sizes)));
    for number in 0..RETAINED_ROOTS + 2 {
        world.apply(mixed_block(&world, number));
    }
    let (reader, recent) = (world.reader(), RecentPieces::new(1 << 20));
    let ask = |request| agreed(&reader, &recent, &request);
    for header in reader.held() {
        let (root, view) = (header.root, reader.at(&header.root).unwrap());
        let storage_root = |key: &B256| (*key, view.account(key).unwrap().unwrap().storage_root);
        for (turn, bytes) in (0..20).zip([0, 700, 30_000, ROOMY].into_iter().cycle()) {
            let (a, b) = (noise(&[header.number, turn]), noise(&[turn]));
            let span = if turn < 4 { Span::ALL } else { Span { first: a.min(b), last: a.max(b) } };
            verified(root, span, ask(Request::GetAccountRange { root, span, bytes, known: 0 }));
            ask(Request::GetPiece { node: NodeName::top(Tree::Accounts, root), span, bytes });

            let accounts = world.keys[turn as usize % 3..][..40].to_vec();
            let trees = Vec::from_iter(accounts.iter().map(storage_root));
            let request = Request::GetStorageRanges { root, accounts, span, bytes, known: 0 };
            let Response::StorageRanges { slots, counts, proof } = ask(request) else { panic!() };
            verify_storage(&trees, span, slots, &counts, &proof).unwrap();
            let node = NodeName::top(Tree::Storage(trees[0].0), trees[0].1);
            ask(Request::GetPiece { node, span, bytes });
            ask(Request::GetTrees { trees, bytes });
        }
    }
}

#[test]
fn a_range_takes_memory_in_proportion_to_its_length_whether_or_not_it_fills_its_request() {
    let world = World::new(&[5000]);
    let (root, span) = (world.root(), Span::ALL);
    for bytes in [50_000, ROOMY] {
        let accounts = world.keys.clone();
        let request = Request::GetStorageRanges { root, accounts, span, bytes, known: 0 };
        let answer = quick(&world.reader(), &RecentPieces::default(), &request).unwrap();
        let message = answer.into_outgoing(7, Encoding::Packed);
        assert!(message.buffer.capacity() < message.buffer.len() * 3);
    }
}

/// A tree of sixteen adjoining pages, and the request for those from one nibble to another.
fn sixteen_pages() -> (World, impl Fn(u8, u8) -> Request) {
    let world = World::new(&[1600]);
    let account = world.keys[0];
    let root = larkspur_trie::root(larkspur_trie::Kind::Slot, &world.storage[&account]);
    let node = NodeName::top(Tree::Storage(account), root);
    let page = |nibble| Path::ROOT.child(nibble).span();
    let request = move |first, last| {
        let span = Span { first: page(first).first, last: page(last).last };
        Request::GetPiece { node, span, bytes: ROOMY }
    };
    (world, request)
}

fn damage_page(world: &World, nibble: u8) {
    let keys = world.storage[&world.keys[0]].keys();
    world.damage(&keys.iter().find(|key| key[0] >> 4 == nibble).unwrap()[8..]);
}

#[test]
fn of_pages_that_are_read_together_a_damaged_one_is_not_sent_and_spoils_no_other() {
    let (world, request) = sixteen_pages();
    let ask = |request| quick(&world.reader(), &RecentPieces::default(), &request);
    let answers = || [request(0, 5), request(9, 15)].map(|it| ask(it).unwrap().into_response());
    let before = answers();
    damage_page(&world, 8);
    assert!(matches!(ask(request(0, 15)), Err(Error::Damaged(_))));
    assert_eq!(answers(), before);
}

#[test]
fn a_recent_piece_is_sent_again_without_a_read_until_newer_ones_take_its_room() {
    let (world, request) = sixteen_pages();
    let recent = RecentPieces::new(20_000);
    let ask = |nibble| quick(&world.reader(), &recent, &request(nibble, nibble));
    let first = ask(1).unwrap().into_response();
    damage_page(&world, 1);
    assert_eq!(ask(1).unwrap().into_response(), first);
    (4..8).for_each(|nibble| drop(ask(nibble).unwrap()));
    assert!(matches!(ask(1), Err(Error::Damaged(_))));
}

#[test]
fn a_recent_piece_of_a_root_that_has_left_the_window_is_refused() {
    let mut world = World::new(&[2; 100]);
    let (reader, recent) = (world.reader(), RecentPieces::new(1 << 20));
    let node = NodeName::top(Tree::Accounts, world.root());
    let request = Request::GetPiece { node, span: Span::ALL, bytes: ROOMY };
    for _ in 0..RETAINED_ROOTS {
        assert!(!agreed(&reader, &recent, &request).is_refusal());
        world.advance();
    }
    assert!(agreed(&reader, &recent, &request).is_refusal());
}

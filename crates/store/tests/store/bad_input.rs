//! A program that uses the store as a library may break any rule of its input. It gets an error, and the store
//! stays as it was.

use alloy_primitives::{B256, U256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_simfs::SimFs;
use larkspur_store::{Error, Gaps, Options, Result, Sender, Store};
use larkspur_trie::{EMPTY_CODE, Leaves, Span};

use crate::world::{World, options};

/// A store at block 2, and its world.
fn followed(disk: &SimFs) -> (World, Store) {
    let mut world = World::sized(0, 60, 100);
    let mut store = world.import(disk, options());
    (0..2).for_each(|_| world.follow(&mut store).unwrap());
    (world, store)
}

fn assert_refuses<T: std::fmt::Debug>(disk: &SimFs, words: &str, call: impl FnOnce() -> Result<T>) {
    let changes = disk.changes();
    let result = call();
    assert!(
        matches!(&result, Err(Error::Invalid(why)) if why.contains(words)),
        "{words}: {result:?}"
    );
    assert_eq!(disk.changes(), changes, "{words}");
}

fn change(key: u8, slots: &[(u8, &[u8])]) -> AccountChange {
    let state = Some(AccountState { nonce: 1, balance: U256::ONE, code_hash: EMPTY_CODE });
    let mut leaves = Leaves::default();
    slots.iter().for_each(|(key, value)| leaves.push(B256::repeat_byte(*key), value));
    AccountChange { key: B256::repeat_byte(key), wipe: false, state, slots: leaves }
}

#[test]
fn a_malformed_block_is_refused_by_every_call_that_takes_one() {
    let disk = SimFs::default();
    let (_, mut store) = followed(&disk);
    let padded = U256::from(42).to_be_bytes::<32>();
    for (accounts, words) in [
        (vec![change(2, &[]), change(1, &[])], "accounts must ascend"),
        (vec![change(1, &[]), change(1, &[])], "accounts must ascend"),
        (vec![change(1, &[(2, &[1]), (1, &[1])])], "must ascend"),
        (vec![change(1, &[(1, &[1]), (1, &[2])])], "must ascend"),
        (vec![change(1, &[(1, &padded)])], "leading zero"),
        (vec![change(1, &[(1, &[1; 33])])], "at most 32 bytes"),
        (vec![AccountChange { state: None, ..change(1, &[(1, &[1])]) }], "is deleted"),
    ] {
        let blocks = [Block::default(), Block { accounts, codes: Vec::new() }];
        assert!(Block::decode(&blocks[1].encode()).is_err(), "{words}");
        assert_refuses(&disk, words, || store.prepare(&blocks));
        assert_refuses(&disk, words, || store.root_after(&blocks));
        assert_refuses(&disk, words, || store.roll_forward(&blocks, Default::default()));
        assert_refuses(&disk, words, || store.roll_forward_over_debts(&blocks, Default::default()));
    }
}

#[test]
fn a_header_that_does_not_follow_the_head_is_neither_committed_nor_applied() {
    let disk = SimFs::default();
    let (mut world, mut store) = followed(&disk);
    let blocks = [world.block()];
    let right = world.header();
    let changed = |header| TrustedHeader::vouched(header, B256::repeat_byte(9));
    let earlier = changed(Header { number: 1, ..*right });
    for header in [earlier.clone(), changed(Header { parent: B256::ZERO, ..*right })] {
        let prepared = store.prepare(&blocks).unwrap();
        assert_refuses(&disk, "does not follow", || store.commit(prepared, header));
    }
    let encoded = (right.clone(), blocks[0].encode());
    assert_refuses(&disk, "no block", || store.apply(&[], Sender::Peer));
    let twice = [encoded.clone(), encoded];
    assert_refuses(&disk, "consecutive", || store.apply(&twice, Sender::Peer));
    assert_refuses(&disk, "consecutive", || {
        store.replay(&twice, larkspur_store::RootCheck::Late, || true)
    });
    assert_refuses(&disk, "does not follow", || {
        store.apply(&[(earlier, blocks[0].encode())], Sender::Peer)
    });
    store.commit(store.prepare(&blocks).unwrap(), right).unwrap();
}

#[test]
fn blocks_that_were_prepared_on_another_store_are_not_committed() {
    let [(_, mut ours), (mut world, theirs)] = [1, 2].map(|seed| {
        let world = World::sized(seed, 3, 0);
        let store = world.import(&SimFs::default(), options());
        (world, store)
    });
    let prepared = theirs.prepare(&[world.block()]).unwrap();
    assert!(matches!(ours.commit(prepared, world.header()), Err(Error::Incomplete(_))));
    ours.audit(|_| {}).unwrap();
}

#[test]
fn a_call_that_the_position_of_the_store_does_not_allow_is_refused() {
    let disk = SimFs::default();
    let mut empty = disk.open_store(options()).unwrap();
    assert_refuses(&disk, "nothing to roll back to", || empty.roll_back());

    let disk = SimFs::default();
    let (_, mut store) = followed(&disk);
    assert_refuses(&disk, "only an empty store", || store.import().finish());
    store.roll_back().unwrap();
    assert_refuses(&disk, "opened again", || store.reclaim());
}

#[test]
fn sizes_that_a_store_cannot_work_with_are_refused() {
    let disk = SimFs::default();
    for (options, words) in [
        (Options { page_bytes: 0, ..options() }, "page_bytes"),
        (Options { page_bytes: usize::MAX, ..options() }, "page_bytes"),
        (Options { file_bytes: 0, ..options() }, "file_bytes"),
        (Options { file_bytes: 1 << 32, ..options() }, "file_bytes"),
    ] {
        assert_refuses(&disk, words, || disk.open_store(options.clone()));
        assert_refuses(&disk, words, || disk.repair_store(options));
    }
}

#[test]
fn a_span_that_ends_before_it_starts_has_no_keys_to_add_to_gaps_or_take_out() {
    let backwards = Span { first: B256::repeat_byte(2), last: B256::repeat_byte(1) };
    let (mut all, mut none) = (Gaps::all(), Gaps::default());
    all.remove(backwards);
    none.insert(backwards);
    assert!(all.spans() == [Span::ALL] && none.is_empty());
}

//! The last complete root outlasts a heal for as long as there is room for both.

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::AccountState;
use larkspur_simfs::SimFs;
use larkspur_store::{Error, Options, Store};
use larkspur_trie::{Proven, Span, Tree};
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed};
use crate::world::{self, World};

/// No heal keeps the held roots here.
fn options() -> Options {
    Options { heal_bytes: 0, page_bytes: 8_000, ..world::options() }
}

/// A store, its state, a later state in which every page differs, and the writes of a heal to that.
fn before_a_heal() -> (SimFs, World, World, Vec<Proven>) {
    let (mut before, disk) = (World::sized(0, 20, 0), SimFs::default());
    let giant = before.large_block(1, 0, 0).accounts[0].key;
    let mut store = before.import(&disk, options());
    for _ in 0..200 {
        let block = before.large_block(30, 0, 0);
        before.commit(&mut store, block).unwrap();
    }
    store.reclaim().unwrap();
    store.close().unwrap();
    let mut after = before.clone();
    after.large_block(0, 6_000, 0);
    let source = after.import(&SimFs::default(), options());
    let mut writes = vec![after.range(&source, Tree::Accounts, Span::ALL, usize::MAX)];
    let keys = Vec::from_iter(after.state.accounts[&giant].1.keys().copied());
    for keys in keys.chunks(100) {
        let span = Span { first: keys[0], last: keys[keys.len() - 1] };
        writes.push(after.range(&source, Tree::Storage(giant), span, usize::MAX));
    }
    (disk, before, after, writes)
}

fn heal(store: &mut Store, writes: &[Proven]) {
    for proven in writes {
        store.write(proven).unwrap();
    }
}

/// Asserts that `verify`, `backup` and `export` would find all of `world`.
fn assert_commands_see(disk: &SimFs, world: &World) {
    let store = disk.copy().open_store(Options { read_only: true, ..options() }).unwrap();
    assert_eq!(store.head(), Some(world.header()), "the last complete root is gone");
    store.audit(|_| {}).unwrap();
}

#[test]
fn a_heal_that_costs_the_held_roots_leaves_the_last_of_them_on_the_disk_whenever_it_crashes() {
    let (sound, before, after, writes) = before_a_heal();
    let mut store = sound.open_store(options()).unwrap();
    let (_, disks) = sound.record(|| {
        for writes in writes.chunks(5) {
            heal(&mut store, writes);
            store.reader().checkpoint().unwrap();
        }
    });
    assert!(store.reader().latest().is_none());
    disks.par_iter().enumerate().step_by(3).for_each(|(at, disk)| {
        let disk = crashed(disk, at % CRASHES.len(), at);
        assert_commands_see(&disk, &before);
        let mut store = disk.open_store(options()).unwrap();
        heal(&mut store, &writes);
        store.declare(after.header()).unwrap();
        assert_commands_see(&disk, &after);
    });
}

#[test]
fn a_disk_that_something_else_fills_during_a_heal_costs_neither_the_heal_nor_the_root_under_it() {
    let (disk, before, _, writes) = before_a_heal();
    let mut store = disk.open_store(options()).unwrap();
    heal(&mut store, &writes[..10]);
    let root = store.root();
    disk.set_capacity(Some(disk.used_bytes()));
    assert!(matches!(store.write(&writes[10]), Err(Error::Full)));
    drop(store);

    disk.open_store(options()).unwrap().recover_room().unwrap();
    assert_commands_see(&disk, &before);
    assert_eq!(disk.open_store(options()).unwrap().root(), root);
}

#[test]
fn a_heal_that_fills_a_quota_by_itself_does_not_keep_the_store_from_being_cleaned() {
    let (disk, _, _, writes) = before_a_heal();
    let options = Options { slack_bytes: 100_000, heal_bytes: usize::MAX / 2, ..options() };
    let mut store = disk.open_store(options.clone()).unwrap();
    store.reclaim().unwrap();
    disk.set_capacity(Some(disk.used_bytes() + 200_000));
    disk.hide_capacity();
    assert!(writes.iter().any(|proven| store.write(proven).is_err()));
    drop(store);

    let full_bytes = disk.used_bytes();
    disk.open_store(options).unwrap().recover_room().unwrap();
    assert!(disk.used_bytes() + 100_000 < full_bytes);
}

/// Returns the disk as it was just before the heal's root was declared, and the state before the heal.
fn heal_within_the_size_limit() -> (SimFs, World) {
    let (disk, before, after, writes) = before_a_heal();
    let options = Options { slack_bytes: 400_000, ..options() };
    let mut store = disk.open_store(options.clone()).unwrap();
    for (done, proven) in writes.iter().enumerate() {
        store.write(proven).unwrap();
        assert!(disk.used_bytes() <= options.disk_limit_bytes(store.stored_bytes()));
        assert!(store.has_base() || done > 10, "the root goes while there is room for it");
    }
    let unfinished = disk.copy();
    store.declare(after.header()).unwrap();
    (unfinished, before)
}

#[test]
fn a_heal_that_does_not_fit_beside_the_last_root_ends_within_the_size_limit() {
    heal_within_the_size_limit();
}

#[test]
#[should_panic(expected = "the last complete root is gone")]
fn known_issue_a_heal_that_does_not_fit_beside_the_last_root_leaves_it_on_the_disk() {
    let (disk, before) = heal_within_the_size_limit();
    assert_commands_see(&disk, &before);
}

#[test]
fn a_heal_leaves_the_last_root_on_the_disk_though_no_opening_has_the_memory_to_hold_that() {
    let (disk, before, after, writes) = before_a_heal();
    let options = Options { history_bytes: 50_000, ..options() };
    let mut is_held = Vec::new();
    for writes in writes.chunks(3) {
        let mut store = disk.open_store(options.clone()).unwrap();
        is_held.push(store.reader().latest().is_some());
        heal(&mut store, writes);
        assert!(store.has_base());
        store.close().unwrap();
    }
    assert!(is_held[1] && !is_held[is_held.len() - 1]);
    assert_commands_see(&disk, &before);
    disk.open_store(options).unwrap().declare(after.header()).unwrap();
    assert_commands_see(&disk, &after);
}

#[test]
fn a_root_that_is_held_under_a_heal_is_held_after_a_restart_too() {
    let (disk, _, _, writes) = before_a_heal();
    let options = Options { history_bytes: 0, heal_bytes: 4_000, ..options() };
    let mut store = disk.open_store(options.clone()).unwrap();
    heal(&mut store, &writes[..1]);
    assert!(store.reader().latest().is_some());
    drop(store);
    assert!(disk.open_store(options).unwrap().reader().latest().is_some());
}

#[test]
fn code_that_a_long_heal_leaves_unnamed_goes_from_the_memory_and_the_last_root_keeps_its_own() {
    let (mut before, disk) = (World::sized(0, 20, 0), SimFs::default());
    let contract = |world: &mut World, number: u32| {
        let code = Bytes::from(number.to_be_bytes());
        let state = AccountState { nonce: 1, balance: U256::ONE, code_hash: keccak256(&code) };
        world.set(&[(B256::ZERO, Some(state))], &[code])
    };
    let options = Options { history_bytes: 20_000, ..options() };
    let mut store = before.import(&disk, options.clone());
    let block = contract(&mut before, 0);
    before.commit(&mut store, block).unwrap();
    let mut after = before.clone();
    for number in 1..300 {
        store.replay(&[contract(&mut after, number)], after.header()).unwrap();
    }
    for _ in 0..2 {
        let has = |number: &u32| store.reader().code(&keccak256(number.to_be_bytes())).unwrap();
        assert!((0..300).filter_map(|number| has(&number)).count() < 100);
        assert!(store.has_base());
        assert_commands_see(&disk, &before);
        drop(store);
        store = disk.open_store(options.clone()).unwrap();
    }
    let taken_back = disk.copy();
    taken_back.open_store(options.clone()).unwrap().take_back().unwrap();
    taken_back.open_store(options).unwrap().audit(|_| {}).unwrap();
    store.declare(after.header()).unwrap();
    assert_commands_see(&disk, &after);
}

#[test]
fn blocks_of_many_portions_that_are_replayed_over_a_heal_keep_within_the_size_limit() {
    let (disk, _, mut after, writes) = before_a_heal();
    let options = Options { slack_bytes: 400_000, write_bytes: 200_000, ..options() };
    let mut store = disk.open_store(options.clone()).unwrap();
    heal(&mut store, &writes[..2]);
    for _ in 0..20 {
        store.replay(&[after.large_block(0, 200, 0)], after.header()).unwrap();
        let limit_bytes = options.disk_limit_bytes(store.stored_bytes());
        assert!(disk.used_bytes() <= limit_bytes, "{} of {limit_bytes}", disk.used_bytes());
    }
}

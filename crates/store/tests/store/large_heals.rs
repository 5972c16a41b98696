//! The last complete root outlasts a heal for as long as the disk has room for both.

use std::cell::Cell;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::AccountState;
use larkspur_simfs::SimFs;
use larkspur_store::{Error, Options, RoomNeeded, Store, Submitted};
use larkspur_trie::{Proven, Span, Tree};
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed};
use crate::world::{self, World};

/// No heal keeps the held roots here.
fn options() -> Options {
    Options { heal_bytes: 0, page_bytes: 8_000, ..world::options() }
}

/// A store, its state, a later state in which every page differs, and the writes of a heal to that.
pub(crate) fn before_a_heal() -> (SimFs, World, World, Vec<Proven>) {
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
pub(crate) fn assert_commands_see(disk: &SimFs, world: &World) {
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

    disk.open_store(options()).unwrap().recover_room(|| true).unwrap();
    assert_commands_see(&disk, &before);
    assert_eq!(disk.open_store(options()).unwrap().root(), root);
}

#[test]
fn a_heal_that_fills_a_quota_by_itself_does_not_keep_the_store_from_being_compacted() {
    let (disk, _, _, writes) = before_a_heal();
    let options = Options { slack_bytes: 100_000, heal_bytes: usize::MAX / 2, ..options() };
    let mut store = disk.open_store(options.clone()).unwrap();
    store.reclaim().unwrap();
    disk.set_capacity(Some(disk.used_bytes() + 200_000));
    disk.hide_capacity();
    assert!(writes.iter().any(|proven| store.write(proven).is_err()));
    drop(store);

    let full_bytes = disk.used_bytes();
    disk.open_store(options).unwrap().recover_room(|| true).unwrap();
    assert!(disk.used_bytes() + 100_000 < full_bytes);
}

/// The heal of [`before_a_heal`] does not fit beside the last root under this limit.
pub(crate) fn tight() -> Options {
    Options { slack_bytes: 100_000, ..options() }
}

/// The folder is within its limit, or says that it keeps the root of `kept`, and does. Each of its two states may
/// then take as much.
fn assert_within_limit_unless_keeping(disk: &SimFs, store: &Store, kept: &World) {
    let disk_use = store.reader().disk_use().unwrap();
    if disk.used_bytes() > disk_use.limit_bytes {
        assert_eq!(disk_use.kept_root, Some(kept.header().number));
        assert!(disk.used_bytes() <= 2 * disk_use.limit_bytes, "{disk_use:?}");
        assert_commands_see(disk, kept);
    }
}

/// Declares the root of `world`, after which the folder must come back under its limit.
fn assert_gives_room_back(disk: &SimFs, mut store: Store, world: &World, options: &Options) {
    store.declare(world.header()).unwrap();
    while store.maintain().unwrap() {}
    assert_eq!(store.reader().disk_use().unwrap().kept_root, None);
    assert!(disk.used_bytes() <= options.disk_limit_bytes(store.stored_bytes()));
    assert_commands_see(disk, world);
}

#[test]
fn a_heal_that_does_not_fit_beside_the_last_root_leaves_it_on_the_disk() {
    let (disk, before, after, writes) = before_a_heal();
    let mut has_passed_limit = false;
    for options in [tight(), Options { slack_bytes: 400_000, ..options() }] {
        let disk = disk.copy();
        let mut store = disk.open_store(options.clone()).unwrap();
        for proven in &writes {
            store.write(proven).unwrap();
            assert_within_limit_unless_keeping(&disk, &store, &before);
            has_passed_limit |= disk.used_bytes() > options.disk_limit_bytes(store.stored_bytes());
        }
        assert_commands_see(&disk, &before);
        assert_gives_room_back(&disk, store, &after, &options);
    }
    assert!(has_passed_limit);
}

#[test]
fn a_heal_that_follows_another_at_once_begins_within_the_size_limit() {
    let (disk, _, after, writes) = before_a_heal();
    let mut store = disk.open_store(tight()).unwrap();
    heal(&mut store, &writes);
    let limit_bytes = tight().disk_limit_bytes(store.stored_bytes());
    assert!(disk.used_bytes() > limit_bytes, "there is no room to give back");
    store.declare(after.header()).unwrap();
    store.make_room_to_heal_to(after.header().number + 1, || true).unwrap();
    assert!(disk.used_bytes() <= limit_bytes, "{} of {limit_bytes}", disk.used_bytes());
}

#[test]
fn a_store_compacts_before_a_heal_over_many_blocks_and_not_before_one_over_few() {
    let (disk, mut world, ..) = before_a_heal();
    let mut store = disk.open_store(Options { slack_bytes: 400_000, ..options() }).unwrap();
    let garbage_bytes = |store: &Store| store.reader().sizes().unwrap().garbage;
    while garbage_bytes(&store) < 60_000 {
        let block = world.large_block(0, 20, 0);
        world.commit(&mut store, block).unwrap();
    }
    let (number, before_bytes) = (world.header().number, garbage_bytes(&store));
    store.make_room_to_heal_to(number + 8, || true).unwrap();
    assert_eq!(garbage_bytes(&store), before_bytes);
    store.make_room_to_heal_to(number + 100, || true).unwrap();
    assert!(garbage_bytes(&store) < before_bytes / 2, "{}", garbage_bytes(&store));
    assert!(store.reader().latest().is_some());
}

#[test]
fn a_cold_store_makes_room_for_a_heal_over_usual_blocks_and_not_over_the_largest() {
    let (disk, mut world, ..) = before_a_heal();
    disk.make_cold();
    let mut store = disk.open_store(Options { slack_bytes: 400_000, ..options() }).unwrap();
    let garbage_bytes = |store: &Store| store.reader().sizes().unwrap().garbage;
    while garbage_bytes(&store) < 60_000 {
        let block = world.large_block(0, 20, 0);
        world.commit(&mut store, block).unwrap();
    }
    let (number, before_bytes) = (world.header().number, garbage_bytes(&store));
    store.make_room_to_heal_to(number + 100, || true).unwrap();
    assert_eq!(garbage_bytes(&store), before_bytes);
    store.make_room_to_heal_to(number + 1_600, || true).unwrap();
    assert!(garbage_bytes(&store) < before_bytes / 2, "{}", garbage_bytes(&store));
}

#[test]
fn a_stop_ends_the_compaction_before_a_heal_at_any_step_and_the_next_start_finishes_it() {
    let (disk, mut world, ..) = before_a_heal();
    let options = Options { slack_bytes: 400_000, ..options() };
    let mut store = disk.open_store(options.clone()).unwrap();
    let garbage_bytes = |store: &Store| store.reader().sizes().unwrap().garbage;
    while garbage_bytes(&store) < 60_000 {
        let block = world.large_block(0, 20, 0);
        world.commit(&mut store, block).unwrap();
    }
    for steps in 0.. {
        let disk = disk.copy();
        let mut store = disk.open_store(options.clone()).unwrap();
        let before_bytes = garbage_bytes(&store);
        let asked = Cell::new(0);
        if store.make_room_to_heal_to(u64::MAX, || asked.replace(asked.get() + 1) < steps).unwrap()
        {
            assert!(steps > 2, "it has no steps");
            break;
        }
        assert!(steps > 0 || garbage_bytes(&store) >= before_bytes, "the stop has waited");
        store.close().unwrap();
        let mut store = disk.open_store(options.clone()).unwrap();
        assert!(store.make_room_to_heal_to(u64::MAX, || true).unwrap());
        assert!(garbage_bytes(&store) < before_bytes / 2);
        assert_eq!(store.audit(|_| {}).unwrap().header, world.header());
    }
}

/// Heals as a node does on a disk that stays too small. Returns the room that it ends up waiting for.
fn heal_on_a_small_disk(disk: &SimFs, options: &Options, writes: &[Proven]) -> Option<RoomNeeded> {
    let mut store = disk.open_store(options.clone()).unwrap();
    for proven in writes {
        let mut written = store.write(proven).and_then(|_| store.reader().checkpoint());
        if written == Err(Error::Full) {
            drop(store);
            store = disk.open_store(options.clone()).unwrap();
            written = store.recover_room(|| true).and_then(|()| store.write(proven).map(drop));
        }
        match written {
            Err(Error::NeedsRoom(needed)) => return Some(needed),
            written => written.unwrap(),
        }
    }
    store.reader().checkpoint().unwrap();
    None
}

#[test]
fn on_a_disk_too_small_for_both_a_root_with_confirmed_blocks_waits_for_room_or_for_its_operator() {
    let (sound, before, after, writes) = before_a_heal();
    let submitted = Submitted { header: before.header(), block: Bytes::new() };
    sound.open_store(tight()).unwrap().save_submitted(&submitted).unwrap();
    for is_quota in [false, true] {
        let with_room = |disk: &SimFs, bytes| {
            let copy = disk.copy();
            copy.set_capacity(Some(bytes));
            if is_quota {
                copy.hide_capacity();
            }
            copy
        };
        let small_bytes = sound.used_bytes() + 200_000;
        let disk = with_room(&sound, small_bytes);
        let other_root = Options { give_up_root: Some(before.header().number - 1), ..tight() };
        let needed = heal_on_a_small_disk(&disk, &other_root, &writes).expect("it has not waited");
        assert_eq!(needed.block, before.header().number);
        assert_commands_see(&disk, &before);

        let larger = with_room(&disk, disk.used_bytes() + needed.most_bytes);
        assert_eq!(heal_on_a_small_disk(&larger, &tight(), &writes), None);
        assert_commands_see(&larger, &before);
        assert_gives_room_back(&larger, larger.open_store(tight()).unwrap(), &after, &tight());

        let let_go = Options { give_up_root: Some(needed.block), ..tight() };
        assert_eq!(heal_on_a_small_disk(&disk, &let_go, &writes), None);
        assert_gives_room_back(&disk, disk.open_store(tight()).unwrap(), &after, &tight());
    }
}

#[test]
fn on_a_disk_too_small_for_both_a_root_that_was_only_followed_gives_way() {
    let (disk, _, after, writes) = before_a_heal();
    disk.set_capacity(Some(disk.used_bytes() + 200_000));
    assert_eq!(heal_on_a_small_disk(&disk, &tight(), &writes), None);
    assert_gives_room_back(&disk, disk.open_store(tight()).unwrap(), &after, &tight());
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
        store.roll_forward(&[contract(&mut after, number)], Default::default()).unwrap();
    }
    for _ in 0..2 {
        let has = |number: &u32| store.reader().code(&keccak256(number.to_be_bytes())).unwrap();
        assert!((0..300).filter_map(|number| has(&number)).count() < 100);
        assert!(store.has_base());
        assert_commands_see(&disk, &before);
        drop(store);
        store = disk.open_store(options.clone()).unwrap();
    }
    let rolled_back = disk.copy();
    rolled_back.open_store(options.clone()).unwrap().roll_back().unwrap();
    rolled_back.open_store(options).unwrap().audit(|_| {}).unwrap();
    store.declare(after.header()).unwrap();
    assert_commands_see(&disk, &after);
}

#[test]
fn blocks_of_many_portions_that_are_replayed_over_a_heal_pass_the_size_limit_only_to_keep_the_root()
{
    let (disk, before, mut after, writes) = before_a_heal();
    let options = Options { slack_bytes: 400_000, write_bytes: 200_000, ..options() };
    let mut store = disk.open_store(options.clone()).unwrap();
    heal(&mut store, &writes[..2]);
    for _ in 0..20 {
        store.roll_forward(&[after.large_block(0, 200, 0)], Default::default()).unwrap();
        assert_within_limit_unless_keeping(&disk, &store, &before);
    }
    assert_commands_see(&disk, &before);
}

#[test]
fn a_root_with_confirmed_blocks_waits_for_room_in_a_restored_backup_too() {
    let (sound, before, _, writes) = before_a_heal();
    let store = sound.open_store(tight()).unwrap();
    store.save_submitted(&Submitted { header: before.header(), block: Bytes::new() }).unwrap();
    store.reader().clone_to("/backup".as_ref()).unwrap();
    let disk = crate::crashes::without_unsynced(&sound);
    let (backup, own): (Vec<_>, Vec<_>) =
        disk.files().into_iter().partition(|path| path.starts_with("/backup"));
    own.iter().for_each(|path| disk.replace(path, None));
    for path in backup {
        disk.replace(&own[0].with_file_name(path.file_name().unwrap()), Some(disk.read(&path)));
        disk.replace(&path, None);
    }
    disk.set_capacity(Some(disk.used_bytes() + 200_000));
    heal_on_a_small_disk(&disk, &tight(), &writes).expect("it has not waited");
    assert_commands_see(&disk, &before);
}

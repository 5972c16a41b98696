//! Blocks that change more than one write may.

use std::collections::BTreeSet;

use alloy_primitives::B256;
use larkspur_chain::{AccountChange, Block};
use larkspur_simfs::SimFs;
use larkspur_store::{Error, Options};
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed};
use crate::layout::{change, commit_block, key, with_code};
use crate::world::{self, World, options};

pub(crate) fn small_writes() -> Options {
    Options { write_bytes: 10_000, heal_bytes: 20_000, ..options() }
}

/// A store, the state that it has, and the next state with its block: a few changes in each page.
pub(crate) fn before_large_block() -> (SimFs, World, World, [Block; 1]) {
    let (mut before, disk) = (World::sized(0, 50, 0), SimFs::default());
    before.large_block(2_000, 0, 0);
    before.import(&disk, options()).close().unwrap();
    let mut after = before.clone();
    let block = after.large_block(300, 0, 0);
    (disk, before, after, [block])
}

#[test]
fn a_block_that_is_too_large_for_one_write_is_replayed_in_pieces_and_costs_no_held_root() {
    let (disk, before, after, blocks) = before_large_block();
    let mut store = disk.open_store(small_writes()).unwrap();
    assert_eq!(store.prepare(&blocks).err(), Some(Error::TooLarge));

    let used_bytes = disk.used_bytes();
    world::apply(&mut store, &blocks, after.header()).unwrap();
    assert!(disk.used_bytes() - used_bytes > 2 * small_writes().heal_bytes as u64);
    for world in [before, after] {
        world.state.assert_read_by(&store.reader().at(&world.state.root()).unwrap());
    }
}

/// Their blocks add, delete and wipe, share code among portions, and split and merge pages.
#[test]
fn blocks_of_several_portions_give_in_one_write_what_they_give_one_by_one() {
    let in_portions = (0..40).into_par_iter().filter(|seed| {
        let (mut world, disk) = (World::sized(*seed, 300, 30), SimFs::default());
        let mut plain = world.import(&SimFs::default(), options());
        let mut store = world.import(&disk, Options { write_bytes: 100 * 1536, ..options() });
        let mut blocks = Vec::new();
        let mut accounts = BTreeSet::new();
        while accounts.len() <= 100 {
            let block = world.block();
            accounts.extend(block.accounts.iter().map(|change| change.key));
            world.commit(&mut plain, block.clone()).unwrap();
            blocks.push(block);
        }
        let Ok(prepared) = store.prepare(&blocks) else { return false };
        store.commit(prepared, world.header()).unwrap();
        world.state.assert_read_by(&store.reader().at(&plain.root()).unwrap());
        drop(store);
        world::open_checked(&disk).unwrap().audit(|_| {}).unwrap();
        true
    });
    let count = in_portions.count();
    assert!(count >= 10, "only {count} were one write");
}

#[test]
fn a_crash_between_pieces_leaves_the_root_before_them_and_the_block_can_be_replayed_again() {
    let (sound, before, after, blocks) = before_large_block();
    let counted = sound.copy();
    world::apply(&mut counted.open_store(small_writes()).unwrap(), &blocks, after.header())
        .unwrap();
    let has_pieces = (0..counted.changes()).into_par_iter().map(|changes| {
        let disk = sound.copy();
        disk.die_after(changes);
        let replay =
            |mut store: larkspur_store::Store| world::apply(&mut store, &blocks, after.header());
        disk.open_store(small_writes()).and_then(replay).ok();

        let way = changes as usize % CRASHES.len();
        let mut store = crashed(&disk, way, 0).open_store(small_writes()).unwrap();
        world::assert_consistent(&store);
        if store.head() == Some(after.header()) {
            return false;
        }
        before.state.assert_read_by(&store.reader().at(&before.state.root()).unwrap());
        assert_eq!(store.base(), Some(before.header()));
        let is_between = ![before.state.root(), after.state.root()].contains(&store.root());
        world::apply(&mut store, &blocks, after.header()).unwrap();
        is_between
    });
    assert!(has_pieces.filter(|is_between| *is_between).count() > 0);
}

#[test]
fn a_block_in_pieces_reports_the_debts_of_every_piece() {
    let (disk, _, _, [mut block]) = before_large_block();
    block.accounts.insert(0, with_code(B256::ZERO, b"code that the block does not have"));
    let mut store = disk.open_store(small_writes()).unwrap();
    let written = store.roll_forward(&[block], Default::default()).unwrap();
    assert!(written.debts.iter().any(|it| it.account == B256::ZERO && it.debt.is_some()));
}

#[test]
fn the_root_after_thousands_of_changes_is_that_of_their_plan_whatever_they_leave() {
    let mut store = SimFs::default().open_store(options()).unwrap();
    let keys = Vec::from_iter(BTreeSet::from_iter((0..5_000).map(key)));
    // Into nothing, into one page, into many; then only untouched pages are left, one leaf, and nothing.
    let steps: [(_, &[u8]); 6] = [
        (0..9, &[1]),
        (0..5_000, &[2]),
        (9..4_500, &[3]),
        (40..5_000, &[]),
        (1..40, &[]),
        (0..1, &[]),
    ];
    for (at, value) in steps {
        let account = |key: &B256| {
            let change = change(*key, [], &[]);
            AccountChange { state: change.state.filter(|_| !value.is_empty()), ..change }
        };
        let mut accounts = vec![change(B256::ZERO, keys[at.clone()].iter().copied(), value)];
        accounts.extend(keys[at].iter().map(account));
        let block = Block { accounts, codes: Vec::new() };
        let root = store.root_after(std::slice::from_ref(&block)).unwrap();
        commit_block(&mut store, block);
        assert_eq!(root, Some(store.root()));
    }
}

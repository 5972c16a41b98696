//! Blocks that change more than one write may.

use std::collections::BTreeSet;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{AccountChange, Block};
use larkspur_simfs::SimFs;
use larkspur_store::{Error, Options, Store};
use larkspur_trie::Tree;
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed};
use crate::layout::{change, commit, commit_block, key, with_code};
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

/// Its blocks add and delete accounts, grow and shrink their storage, and name one new code in every portion.
#[test]
fn a_block_of_several_portions_gives_in_one_write_what_it_gives_as_one_portion() {
    const PORTION: usize = 400;
    let (world, disk) = (World::sized(0, 0, 0), SimFs::default());
    let options = Options { page_bytes: 8_000, ..options() };
    let mut plain = world.import(&SimFs::default(), options.clone());
    let first = || (0..1_000).map(|at| change(key(at), [], &[]));
    commit(&mut plain, first());
    commit(&mut world.import(&disk, options.clone()), first());
    let mut store = disk.open_store(Options { write_bytes: PORTION * 1536, ..options }).unwrap();
    for round in 1..12u8 {
        let code = Bytes::from(vec![round; 600]);
        let changed = |at: u64| match (at + u64::from(round)) % 10 {
            _ if at < 2 => {
                let value = vec![round; usize::from(round % 3) * 16];
                change(key(at), (u64::from(round)..150).map(key), &value)
            }
            0 => AccountChange { key: key(at), ..AccountChange::default() },
            1 => with_code(key(at), &code),
            2 => change(key(at), [key(at), key(round.into())], &[round]),
            _ => change(key(at), [], &[]),
        };
        let mut accounts = Vec::from_iter((0..2).chain(20..20 + PORTION as u64).map(changed));
        accounts.sort_by_key(|change| change.key);
        let block = Block { accounts, codes: vec![code.clone()] };
        assert!(store.prepare(std::slice::from_ref(&block)).is_ok(), "round {round}");
        let before = store.root();
        commit_block(&mut plain, block.clone());
        commit_block(&mut store, block);
        assert_eq!((store.root(), store.stored_bytes()), (plain.root(), plain.stored_bytes()));
        let accounts = |it: &Store| world::read(&it.reader().at(&before).unwrap(), Tree::Accounts);
        assert_eq!(accounts(&store), accounts(&plain));
    }
    drop(store);
    world::open_checked(&disk).unwrap().audit(|_| {}).unwrap();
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
        let replay = |mut store: Store| world::apply(&mut store, &blocks, after.header());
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

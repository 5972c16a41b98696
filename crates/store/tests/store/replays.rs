//! Many missed blocks, applied in one pass in the order of their keys.

use std::cell::Cell;
use std::collections::BTreeSet;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{AccountChange, Block, Header, TrustedHeader};
use larkspur_simfs::{SimFs, Survives};
use larkspur_store::{Applied, Options, Reader, RootCheck, SavedBlock, Sender, Store};
use larkspur_trie::Tree;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use crate::layout::{change, commit, key, next_header, with_code};

type Blocks = Vec<(TrustedHeader, Bytes)>;

const GIANT: B256 = B256::repeat_byte(0x80);
const ACCOUNTS: u64 = 300;
const GIANT_SLOTS: u64 = 1_000;

/// A replay takes dozens of writes, and has no memory for the held roots after the first few.
fn options() -> Options {
    Options {
        page_bytes: 1_200,
        file_bytes: 20_000,
        write_bytes: 60_000,
        heal_bytes: 20_000,
        ..Options::default()
    }
}

/// When a replay compares its root.
#[derive(Clone, Copy, PartialEq)]
enum Compare {
    Last,
    Halfway,
    First,
}

/// Only the first has the memory to keep the held roots.
fn ways() -> [(Options, Compare); 4] {
    [
        (Options { heal_bytes: 64 << 20, ..options() }, Compare::Last),
        (options(), Compare::Last),
        (options(), Compare::Halfway),
        (options(), Compare::First),
    ]
}

fn first_state(disk: &SimFs, options: Options) -> Store {
    let mut store =
        disk.open_store(Options { write_bytes: usize::MAX, ..options.clone() }).unwrap();
    let small = (0..ACCOUNTS).map(|number| change(key(number), (0..number % 4).map(key), &[9]));
    commit(&mut store, small.chain([change(GIANT, (0..GIANT_SLOTS).map(key), &[9; 20])]));
    store.close().unwrap();
    disk.open_store(options).unwrap()
}

/// Blocks after that state, which write, wipe and delete accounts and the giant's slots, and bring code.
fn missed_blocks(count: u8, seed: u64) -> Blocks {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut store = first_state(&SimFs::default(), Options::default());
    let mut blocks = Vec::new();
    for round in 1..=count {
        let slots = (0..GIANT_SLOTS + 100).filter(|_| rng.random_ratio(1, 25)).map(key);
        let giant =
            change(GIANT, slots, if round % 4 == 0 { &[] } else { std::slice::from_ref(&round) });
        let mut block = Block::default();
        block.accounts.push(AccountChange { wipe: rng.random_ratio(1, 30), ..giant });
        for account in (0..ACCOUNTS + 30).map(key) {
            block.accounts.push(match rng.random_range(0..80) {
                0 => AccountChange { key: account, ..AccountChange::default() },
                1 => AccountChange { wipe: true, ..change(account, [key(7)], &[round]) },
                2 => with_code(account, &[round; 40]),
                3..6 => change(account, [key(rng.random_range(0..6))], &[round]),
                _ => continue,
            });
        }
        block.accounts.sort_by_key(|change| change.key);
        block.codes.push(vec![round; 40].into());
        let encoded = block.encode();
        let prepared = store.prepare(&[block]).unwrap();
        let header = next_header(&store, prepared.root());
        store.commit(prepared, header.clone()).unwrap();
        blocks.push((header, encoded));
    }
    blocks
}

/// What a replay of `blocks` comes to, and how many portions it has written.
fn replay(store: &mut Store, blocks: &Blocks) -> (Applied, u32) {
    replay_with(Compare::Last, store, blocks)
}

fn replay_with(
    check: Compare,
    store: &mut Store,
    blocks: &[(TrustedHeader, Bytes)],
) -> (Applied, u32) {
    let portions = Cell::new(0);
    let go_on = || {
        portions.set(portions.get() + 1);
        true
    };
    if check == Compare::Halfway {
        let is_early = || go_on() && portions.get() < 9;
        if let Some(applied) = store.replay(blocks, RootCheck::Late, is_early).unwrap() {
            return (applied, portions.get());
        }
    }
    let check = if check == Compare::Last { RootCheck::Late } else { RootCheck::First };
    (store.replay(blocks, check, go_on).unwrap().unwrap(), portions.get())
}

/// A replay that goes on from earlier writes does not count its blocks as checked.
fn is_right(check: Compare, applied: &Applied) -> bool {
    match check {
        Compare::Halfway => matches!(applied, Applied::Unchecked(_)),
        Compare::Last | Compare::First => matches!(applied, Applied::Checked),
    }
}

fn assert_is_after(store: &Store, blocks: &Blocks) {
    assert_eq!(store.head().as_ref(), blocks.last().map(|(header, _)| header));
    store.audit(drop).unwrap();
}

#[test]
fn a_replay_gives_the_state_that_its_blocks_give_one_by_one() {
    for seed in 0..8 {
        let blocks = missed_blocks(30, seed);
        for (options, check) in ways() {
            let mut store = first_state(&SimFs::cold(), options);
            let (applied, portions) = replay_with(check, &mut store, &blocks);
            assert!(is_right(check, &applied) && portions > 15, "{applied:?}, {portions}");
            assert_is_after(&store, &blocks);
        }
    }
}

#[test]
fn a_replay_reads_a_page_about_once_however_many_of_its_blocks_change_that() {
    let blocks = missed_blocks(100, 0);
    let reads = |apply: &dyn Fn(&mut Store)| {
        let disk = SimFs::default();
        let mut store = first_state(&disk, options());
        let before = disk.reads();
        apply(&mut store);
        disk.reads() - before
    };
    let singly = reads(&|store| {
        for block in blocks.chunks(1) {
            store.apply(block, Sender::Peer).unwrap();
        }
    });
    let together = reads(&|store| drop(replay(store, &blocks)));
    assert!(together * 8 < singly, "{together} reads, against {singly}");
}

#[test]
fn a_crash_at_any_moment_of_a_replay_leaves_the_base_and_the_replay_goes_on_where_it_was() {
    let crash = |(options, check): (Options, _)| crash_at_any_moment(&|| options.clone(), check);
    let were_compared: Vec<_> = ways().into_par_iter().map(crash).collect();
    assert_eq!(were_compared, [vec![false], vec![false], vec![false, true], vec![true]]);
}

/// Returns whether the root had been compared, for each stretch of the writes.
fn crash_at_any_moment(options: &dyn Fn() -> Options, check: Compare) -> Vec<bool> {
    let mut were_compared = BTreeSet::new();
    let blocks = missed_blocks(30, 1);
    let disk = SimFs::cold();
    let mut store = first_state(&disk, options());
    let base = store.head().unwrap();
    let ((_, all_portions), copies) = disk.record(|| replay_with(check, &mut store, &blocks));
    let mut fewest_portions = all_portions;
    for (index, copy) in copies.iter().enumerate() {
        if index % 2 == 1 {
            copy.cut_power(Survives::None, &mut StdRng::seed_from_u64(0));
        }
        let read_only = copy.open_store(Options { read_only: true, ..options() }).unwrap();
        let complete_at = read_only.audit(drop).map(|_| read_only.head().unwrap()).unwrap();
        drop(read_only);
        let mut store = copy.open_store(options()).unwrap();
        if let Some(replayed) = store.position().progress().replayed {
            were_compared.insert(replayed.root.is_some());
        }
        if complete_at == base {
            fewest_portions = fewest_portions.min(replay(&mut store, &blocks).1);
        }
        assert_is_after(&store, &blocks);
    }
    assert!(fewest_portions <= 2, "{fewest_portions} of {all_portions}");
    Vec::from_iter(were_compared)
}

#[test]
fn a_replay_that_is_stopped_after_every_second_write_ends() {
    let blocks = missed_blocks(30, 2);
    let disk = SimFs::cold();
    drop(first_state(&disk, options()));
    let has_ended = (0..500).any(|_| {
        let mut store = disk.open_store(options()).unwrap();
        let asked = Cell::new(0);
        let applied =
            store.replay(&blocks, RootCheck::Late, || asked.replace(asked.get() + 1) < 2).unwrap();
        store.close().unwrap();
        applied.is_some()
    });
    assert!(has_ended);
    assert_is_after(&disk.open_store(options()).unwrap(), &blocks);
}

#[test]
fn a_replay_near_the_size_limit_leaves_room_for_the_blocks_that_were_missed_meanwhile() {
    let blocks = missed_blocks(30, 2);
    let has_room = |slack_bytes: &u64| {
        let options = Options { slack_bytes: *slack_bytes, ..options() };
        let mut store = first_state(&SimFs::cold(), options);
        replay(&mut store, &blocks[..29].to_vec());
        store.apply(&blocks[29..], Sender::Peer).unwrap();
        store.has_put_off_compaction()
    };
    // So small a store has little garbage, and all of that is sometimes not enough.
    let count = (220_000..380_000).step_by(20_000).filter(has_room).count();
    assert!(count >= 5, "{count} of 8");
}

#[test]
fn a_replay_of_other_blocks_than_the_unfinished_one_begins_at_the_first_key() {
    let blocks = missed_blocks(30, 3);
    let mut store = first_state(&SimFs::cold(), options());
    let asked = Cell::new(0);
    assert!(
        store
            .replay(&blocks[..20], RootCheck::Late, || asked.replace(asked.get() + 1) < 9)
            .unwrap()
            .is_none()
    );
    assert!(matches!(replay(&mut store, &blocks).0, Applied::Unchecked(_)));
    assert_is_after(&store, &blocks);
}

/// A store that holds several roots, the 24 blocks after those, and the same with a wrong last root.
fn before_wrong_blocks(disk: &SimFs, options: Options) -> (Store, Blocks, Blocks) {
    let mut right = missed_blocks(30, 4);
    let mut store = first_state(disk, options.clone());
    for block in right.drain(..6) {
        store.apply(&[block], Sender::Peer).unwrap();
    }
    store.close().unwrap();
    let least_roots = if options.slack_bytes < 500_000 { 1 } else { 8 };
    let store = disk.open_store(options).unwrap();
    assert!(store.reader().held().len() >= least_roots);
    let mut wrong = right.clone();
    let (last, _) = wrong.last_mut().unwrap();
    *last = TrustedHeader::vouched(Header { root: key(0), ..**last }, key(1_000));
    (store, right, wrong)
}

/// Each held root, with all of its accounts and the giant's slots.
fn held_states(reader: &Reader) -> Vec<(TrustedHeader, Vec<Option<Vec<u8>>>)> {
    let state = |header: TrustedHeader| {
        let view = reader.at(&header.root).unwrap();
        let mut cursor = view.cursor();
        let accounts = (0..ACCOUNTS + 30).map(|it| (Tree::Accounts, key(it)));
        let slots = (0..GIANT_SLOTS + 100).map(|it| (Tree::Storage(GIANT), key(it)));
        let get = |(tree, key)| cursor.get(tree, &key).unwrap().map(|value| value.to_vec());
        let leaves = accounts.chain(slots).map(get).collect();
        (header, leaves)
    };
    reader.held().into_iter().map(state).collect()
}

fn reopen_if_needed(store: Store, disk: &SimFs, options: &Options) -> Store {
    if !store.must_reopen() {
        return store;
    }
    store.close().unwrap();
    disk.open_store(options.clone()).unwrap()
}

#[test]
fn a_wrong_replay_that_destroys_more_pages_than_an_undo_record_names_costs_no_held_root() {
    let disk = SimFs::cold();
    let options = Options { page_bytes: 400, file_bytes: 1 << 20, ..Options::default() };
    let mut store = disk.open_store(options.clone()).unwrap();
    commit(&mut store, [change(GIANT, (0..100_000).map(key), &[1; 32])]);
    store.close().unwrap();
    let mut store = disk.open_store(options.clone()).unwrap();
    (0..4).for_each(|number| commit(&mut store, [change(key(number), [], &[])]));
    let held = store.reader().held();
    assert!(held.len() >= 5);

    let accounts = vec![AccountChange { key: GIANT, ..AccountChange::default() }];
    let deletion = Block { accounts, codes: Vec::new() }.encode();
    let wrong = vec![(next_header(&store, key(0)), deletion)];
    assert!(matches!(replay(&mut store, &wrong).0, Applied::WrongRoot));
    assert!(store.must_reopen());
    assert_eq!(reopen_if_needed(store, &disk, &options).reader().held(), held);
}

/// Replays wrong blocks on a disk with so much room. Returns whether that had to be rolled back.
fn assert_wrong_replay_costs_nothing(
    options: Options,
    check: Compare,
    room_bytes: Option<u64>,
) -> bool {
    let disk = SimFs::cold();
    let (mut store, right, wrong) = before_wrong_blocks(&disk, options.clone());
    let (base, before) = (store.head(), held_states(&store.reader()));
    if let Some(room_bytes) = room_bytes {
        disk.set_capacity(Some(disk.used_bytes() + room_bytes));
        disk.hide_capacity();
    }
    store.reserve_for_replay(store.replay_room_bytes().unwrap(), || true).unwrap();
    let (applied, _) = replay_with(check, &mut store, &wrong);
    assert!(matches!(applied, Applied::WrongRoot), "{applied:?}");

    let has_written = store.must_reopen();
    let mut store = reopen_if_needed(store, &disk, &options);
    assert_eq!(store.head(), base);
    assert!(held_states(&store.reader()) == before);
    store.audit(drop).unwrap();
    disk.set_capacity(None);
    assert!(matches!(store.apply(&right[..1], Sender::Validator), Ok(Applied::Checked)));
    assert!(is_right(check, &replay_with(check, &mut store, &right[1..]).0));
    assert_is_after(&store, &right);
    has_written
}

#[test]
fn a_wrong_replay_changes_nothing_and_costs_no_held_root_whenever_its_root_is_compared() {
    for (options, check) in ways() {
        // The shorter window ends within the replay, which then adds nothing to the undo log.
        for retained_roots in [128, 8] {
            let options = Options { retained_roots, ..options.clone() };
            let has_written = assert_wrong_replay_costs_nothing(options, check, None);
            assert_eq!(has_written, check != Compare::First);
        }
    }
}

#[test]
fn a_wrong_replay_costs_no_held_root_however_little_room_the_size_limit_or_a_quota_leaves() {
    let is_rolled_back = |slack_bytes, room_bytes| {
        let options = Options { slack_bytes, ..options() };
        assert_wrong_replay_costs_nothing(options, Compare::Last, room_bytes)
    };
    let by_limit = (140_000..500_000).step_by(10_000).map(|bytes| is_rolled_back(bytes, None));
    assert_eq!(BTreeSet::from_iter(by_limit).len(), 2);
    let by_quota = (0..10).map(|bits| is_rolled_back(1_000_000, Some(2_000 << bits)));
    assert_eq!(BTreeSet::from_iter(by_quota).len(), 2);
}

#[test]
fn a_wrong_replay_costs_no_root_that_the_undo_log_has_lost() {
    let disk = SimFs::cold();
    let (mut store, right, wrong) = before_wrong_blocks(&disk, options());
    disk.set_capacity(Some(disk.used_bytes() + (1 << 20)));
    store.apply(&right[..1], Sender::Peer).unwrap();
    disk.set_capacity(None);
    store.maintain().unwrap();
    let before = held_states(&store.reader());
    assert_eq!(before.len(), 9);
    assert!(disk.copy().open_store(options()).unwrap().reader().held().len() < 9);
    assert!(matches!(replay_with(Compare::Last, &mut store, &wrong[1..]).0, Applied::WrongRoot));
    assert!(held_states(&reopen_if_needed(store, &disk, &options()).reader()) == before);
}

#[test]
fn a_kill_or_a_power_cut_at_any_moment_of_a_wrong_replay_or_its_rollback_costs_no_held_root() {
    let mut written_to = Vec::new();
    for (options, check) in ways() {
        let disk = SimFs::cold();
        let (mut store, _, wrong) = before_wrong_blocks(&disk, options.clone());
        let (base, held) = (store.head(), store.reader().held());
        let before = held_states(&store.reader());
        let ((), copies) = disk.record(|| {
            replay_with(check, &mut store, &wrong);
            drop(reopen_if_needed(store, &disk, &options));
        });
        let crash = |(index, copy): (usize, &SimFs)| {
            if index % 2 == 1 {
                copy.cut_power(Survives::None, &mut StdRng::seed_from_u64(0));
            }
            let mut store = copy.open_store(options.clone()).unwrap();
            store.maintain().unwrap();
            assert_eq!(store.base(), base, "at {index}");
            let reached = store.position().progress().replayed.map(|it| it.account);
            assert!(matches!(replay_with(check, &mut store, &wrong).0, Applied::WrongRoot));
            let store = reopen_if_needed(store, copy, &options);
            assert_eq!((store.head(), store.reader().held()), (base.clone(), held.clone()));
            if index % 16 < 2 {
                assert!(held_states(&store.reader()) == before);
                store.audit(drop).unwrap();
            }
            reached
        };
        written_to.push(copies.par_iter().enumerate().filter_map(crash).max());
    }
    assert!(written_to[1] > written_to[2] && written_to[2] > written_to[3], "{written_to:?}");
}

#[test]
fn a_disk_that_something_else_has_filled_does_not_make_a_wrong_replay_final() {
    let options = Options { slack_bytes: 100_000, retained_roots: 1, ..options() };
    let disk = SimFs::cold();
    let mut wrong = missed_blocks(100, 4);
    let (last, _) = wrong.last_mut().unwrap();
    *last = TrustedHeader::vouched(Header { root: key(0), ..**last }, key(1_000));
    let mut store = first_state(&disk, Options { slack_bytes: 100 << 20, ..options.clone() });
    let (base, before) = (store.head(), disk.used_bytes());
    // A heal of half the slack would be made final.
    let is_small = || disk.used_bytes() < before + 80_000;
    assert!(store.replay(&wrong, RootCheck::Late, is_small).unwrap().is_none());
    drop(store);
    disk.open_store(options.clone()).unwrap().recover_room(|| true).unwrap();
    let mut store = disk.open_store(options.clone()).unwrap();
    assert!(matches!(replay(&mut store, &wrong).0, Applied::WrongRoot));
    assert_eq!(reopen_if_needed(store, &disk, &options).head(), base);
}

#[test]
fn the_root_of_a_replay_is_right_if_one_contract_has_more_changes_than_are_decoded_together() {
    let rng = &mut StdRng::seed_from_u64(0);
    let close = |number: u64| B256::left_padding_from(&number.to_be_bytes());
    for wipes in [false, true] {
        let mut source = first_state(&SimFs::default(), Options::default());
        let mut blocks = Vec::new();
        for round in 1..=4 {
            // The first block has exactly as many slots as a window.
            let count = if round == 1 { 2_048 } else { 6_000 };
            let numbers = rand::seq::index::sample(rng, 9_000, count).into_iter();
            let slots = numbers.flat_map(|it| [key(it as u64), close(it as u64)]);
            let giant = change(GIANT, slots, if round == 3 { &[] } else { &[7] });
            let giant = AccountChange { wipe: wipes && round == 2, ..giant };
            let block = Block { accounts: vec![giant], codes: Vec::new() };
            let encoded = block.encode();
            let prepared = source.prepare(&[block]).unwrap();
            let header = next_header(&source, prepared.root());
            source.commit(prepared, header.clone()).unwrap();
            blocks.push((header, encoded));
        }
        for count in [1, 4] {
            let options = Options { write_bytes: 2_000_000, ..options() };
            let mut store = first_state(&SimFs::cold(), options);
            let applied = replay_with(Compare::First, &mut store, &blocks[..count]).0;
            assert!(matches!(applied, Applied::Checked), "{applied:?}");
        }
    }
}

#[test]
fn blocks_that_wait_for_a_replay_are_written_once_and_all_outlast_a_power_cut() {
    let options = || Options { slack_bytes: 160_000, ..options() };
    let saved = Vec::from_iter(missed_blocks(100, 5).iter().map(SavedBlock::of));
    let bytes: usize = saved.iter().map(|it| it.block.len() + 300).sum();
    assert!(bytes as u64 > 8 * options().block_log_bytes());
    let disk = SimFs::cold();
    let mut store = first_state(&disk, options());
    store.reserve_for_replay(bytes, || true).unwrap();
    let before = disk.traffic().written_bytes;
    for count in (10..=100).step_by(10) {
        store.reader().save_blocks(&saved[..count]).unwrap();
        store.maintain().unwrap();
    }
    assert!(disk.traffic().written_bytes - before < 2 * bytes as u64);

    drop(store);
    disk.cut_power(Survives::None, &mut StdRng::seed_from_u64(0));
    assert!(disk.open_store(options()).unwrap().reader().waiting_blocks().unwrap() == saved);
}

#[test]
fn a_store_offers_no_replay_that_its_disk_has_no_room_to_finish() {
    let disk = SimFs::cold();
    let store = first_state(&disk, options());
    assert!(store.replay_room_bytes().is_some());
    // That is room for the blocks, and not for their deltas.
    disk.set_capacity(Some(disk.used_bytes() + (16 << 20)));
    assert_eq!(store.replay_room_bytes(), None);
}

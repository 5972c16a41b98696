//! Many missed blocks, applied in one pass in the order of their keys.

use std::cell::Cell;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{AccountChange, Block, Header, TrustedHeader};
use larkspur_simfs::{SimFs, Survives};
use larkspur_store::{Applied, Options, SavedBlock, Sender, Store};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::layout::{change, commit, key, next_header, with_code};

type Blocks = Vec<(TrustedHeader, Bytes)>;

const GIANT: B256 = B256::repeat_byte(0x80);
const ACCOUNTS: u64 = 300;
const GIANT_SLOTS: u64 = 1_000;

/// A replay takes dozens of writes, and gives up the held root on the way.
fn options() -> Options {
    Options {
        page_bytes: 1_200,
        file_bytes: 20_000,
        write_bytes: 60_000,
        heal_bytes: 20_000,
        ..Options::default()
    }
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
    let portions = Cell::new(0);
    let go_on = || {
        portions.set(portions.get() + 1);
        true
    };
    (store.replay(blocks, go_on).unwrap().unwrap(), portions.get())
}

fn assert_is_after(store: &Store, blocks: &Blocks) {
    assert_eq!(store.head().as_ref(), blocks.last().map(|(header, _)| header));
    store.audit(drop).unwrap();
}

#[test]
fn a_replay_gives_the_state_that_its_blocks_give_one_by_one() {
    for seed in 0..8 {
        let blocks = missed_blocks(30, seed);
        let mut store = first_state(&SimFs::cold(), options());
        let (applied, portions) = replay(&mut store, &blocks);
        assert!(matches!(applied, Applied::Checked) && portions > 15, "{applied:?}, {portions}");
        assert_is_after(&store, &blocks);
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
    let blocks = missed_blocks(30, 1);
    let disk = SimFs::cold();
    let mut store = first_state(&disk, options());
    let base = store.head().unwrap();
    let ((_, all_portions), copies) = disk.record(|| replay(&mut store, &blocks));
    let mut fewest_portions = all_portions;
    for (index, copy) in copies.iter().enumerate() {
        if index % 2 == 1 {
            copy.cut_power(Survives::None, &mut StdRng::seed_from_u64(0));
        }
        let read_only = copy.open_store(Options { read_only: true, ..options() }).unwrap();
        let complete_at = read_only.audit(drop).map(|_| read_only.head().unwrap()).unwrap();
        drop(read_only);
        let mut store = copy.open_store(options()).unwrap();
        if complete_at == base {
            fewest_portions = fewest_portions.min(replay(&mut store, &blocks).1);
        }
        assert_is_after(&store, &blocks);
    }
    assert!(fewest_portions <= 2, "{fewest_portions} of {all_portions}");
}

#[test]
fn a_replay_that_is_stopped_after_every_second_write_ends() {
    let blocks = missed_blocks(30, 2);
    let disk = SimFs::cold();
    drop(first_state(&disk, options()));
    let has_ended = (0..500).any(|_| {
        let mut store = disk.open_store(options()).unwrap();
        let asked = Cell::new(0);
        let applied = store.replay(&blocks, || asked.replace(asked.get() + 1) < 2).unwrap();
        store.close().unwrap();
        applied.is_some()
    });
    assert!(has_ended);
    assert_is_after(&disk.open_store(options()).unwrap(), &blocks);
}

#[test]
fn a_replay_of_other_blocks_than_the_unfinished_one_begins_at_the_first_key() {
    let blocks = missed_blocks(30, 3);
    let mut store = first_state(&SimFs::cold(), options());
    let asked = Cell::new(0);
    assert!(store.replay(&blocks[..20], || asked.replace(asked.get() + 1) < 9).unwrap().is_none());
    assert!(matches!(replay(&mut store, &blocks).0, Applied::Unchecked(_)));
    assert_is_after(&store, &blocks);
}

#[test]
fn a_replay_that_does_not_give_its_root_declares_nothing_and_a_validator_can_go_on_from_the_base() {
    let right = missed_blocks(30, 4);
    let mut wrong = right.clone();
    let (last, _) = wrong.last_mut().unwrap();
    *last = TrustedHeader::vouched(Header { root: key(0), ..**last }, key(1_000));
    let disk = SimFs::cold();
    let mut store = first_state(&disk, options());
    let base = store.head();
    assert!(matches!(replay(&mut store, &wrong).0, Applied::Waiting(_)));
    assert!(store.head().is_none() && store.has_base() && store.base() == base);
    assert_eq!(store.tip().as_ref(), wrong.last().map(|(header, _)| header));

    assert!(matches!(store.apply(&right[..1], Sender::Validator), Ok(Applied::MustReopen)));
    drop(store);
    let mut store = disk.open_store(options()).unwrap();
    assert!(matches!(store.apply(&right[..1], Sender::Validator), Ok(Applied::Checked)));
    store.audit(drop).unwrap();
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

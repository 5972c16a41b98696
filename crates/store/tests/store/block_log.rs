//! The block log: what it keeps, what that costs, and what crashes, damage and a full disk do to it.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, SignedHeader, TrustedHeader};
use larkspur_simfs::{Errno, SimFs, StoreFile};
use larkspur_store::{
    Applied, ChainNotes, Error, Highest, Options, Result, SavedBlock, Store, Submitted, Tagged,
};
use larkspur_trie::EMPTY_ROOT;

use crate::crashes::{CRASHES, ERRORS, crashed, is_log, without_unsynced};
use crate::layout::{change, commit, key, next_header};
use crate::validator::signed;
use crate::world::{self, in_case};

/// With these options about eight such blocks are kept, in four files.
const BLOCK_BYTES: usize = 10_000;

fn options() -> Options {
    Options { slack_bytes: 800_000, ..world::options() }
}

/// Headers of an empty state, from number 0, with their blocks.
struct Chain(Vec<(TrustedHeader, SavedBlock)>);

impl Chain {
    fn new(last: u64) -> Self {
        Self(Vec::new()).fork(0, last, 0)
    }

    /// Has other blocks from `first` to `last`, which are dated `timestamp_ms`.
    fn fork(&self, first: u64, last: u64, timestamp_ms: u64) -> Self {
        self.fork_with_root(first, last, timestamp_ms, EMPTY_ROOT)
    }

    fn fork_with_root(&self, first: u64, last: u64, timestamp_ms: u64, root: B256) -> Self {
        let mut links = self.0[..first as usize].to_vec();
        for number in first..=last {
            let block = vec![number as u8 + 1; BLOCK_BYTES];
            let parent = links.last().map(|(parent, _)| parent.hash()).unwrap_or_default();
            let header = Header { number, parent, timestamp_ms, root, ..Header::default() };
            let header = header.with_block(&block);
            let header = TrustedHeader::vouched(header, header.hash());
            let saved = SavedBlock { signed: header.signed().clone(), block: block.into() };
            links.push((header, saved));
        }
        Self(links)
    }

    fn header(&self, number: u64) -> TrustedHeader {
        self.0[number as usize].0.clone()
    }

    fn blocks(&self, numbers: impl IntoIterator<Item = u64>) -> Vec<SavedBlock> {
        numbers.into_iter().map(|number| self.0[number as usize].1.clone()).collect()
    }

    fn follow(&self, store: &mut Store, number: u64) -> Result<()> {
        store.declare(self.header(number))?;
        store.save_applied(&self.blocks([number]))
    }

    fn submitted(&self, number: u64) -> Submitted {
        Submitted { header: self.header(number), block: self.0[number as usize].1.block.clone() }
    }

    fn unchecked(&self, numbers: impl Iterator<Item = u64>) -> Vec<(TrustedHeader, Bytes)> {
        numbers.map(|number| (self.header(number), self.submitted(number).block)).collect()
    }

    fn confirm(&self, store: &mut Store, number: u64) -> Result<()> {
        store.declare(self.header(number))?;
        store.save_submitted(&self.submitted(number))
    }

    /// A store that has confirmed the blocks up to `last`.
    fn store_at(&self, last: u64) -> (SimFs, Store) {
        let disk = SimFs::default();
        let mut store = disk.open_store(options()).unwrap();
        (0..=last).for_each(|number| self.confirm(&mut store, number).unwrap());
        (disk, store)
    }
}

fn size(disk: &SimFs) -> u64 {
    disk.block_log_files().iter().map(|path| disk.size(path) as u64).sum()
}

fn confirmed(store: &Store) -> Option<u64> {
    store.submitted().unwrap().map(|submitted| submitted.header.number)
}

/// How many records on the disk have `saved`.
fn copies(disk: &SimFs, saved: &SavedBlock) -> usize {
    let files = disk.block_log_files();
    let records = files.iter().flat_map(|path| StoreFile::sound_records(disk, path));
    records.filter(|record| record.payload.ends_with(&saved.block)).count()
}

#[test]
fn the_newest_blocks_are_kept_within_the_budget_which_counts_toward_the_size_limit() {
    let chain = Chain::new(40);
    let (disk, mut store) = chain.store_at(5);
    for number in 6..=40 {
        chain.follow(&mut store, number).unwrap();
        assert!(size(&disk) <= options().block_log_bytes(), "at block {number}");
        let newest = store.blocks_up_to(&chain.header(number), 5).unwrap();
        assert!(newest == chain.blocks(number - 4..=number));
    }
    assert_eq!(confirmed(&without_unsynced(&disk).open_store(options()).unwrap()), Some(5));
    while store.maintain().unwrap() {}
    let all_bytes: usize = disk.all_files().iter().map(|file| disk.size(file)).sum();
    assert_eq!(store.reader().disk_use().unwrap().bytes, all_bytes as u64);
}

#[test]
fn a_block_that_waits_outlasts_later_ones_and_is_not_written_again_when_it_is_applied() {
    let chain = Chain::new(30);
    let (disk, mut store) = chain.store_at(0);
    let waiting = chain.blocks([30]);
    store.reader().save_blocks(&waiting).unwrap();
    let first_file = disk.block_log_files().pop().unwrap();
    drop(store);
    store = disk.open_store(options()).unwrap();
    (1..30).for_each(|number| chain.follow(&mut store, number).unwrap());
    assert!(store.reader().waiting_blocks().unwrap() == waiting);
    let changes = disk.changes();
    store.reader().save_blocks(&waiting).unwrap();
    assert_eq!(disk.changes(), changes);

    chain.confirm(&mut store, 30).unwrap();
    assert!(disk.block_log_files().contains(&first_file));
    assert_eq!(copies(&disk, &waiting[0]), 1);
}

#[test]
fn blocks_that_wait_and_fill_the_log_outlast_any_number_of_notes() {
    let chain = Chain::new(10);
    let (disk, store) = chain.store_at(0);
    let waiting = chain.blocks(2..=10);
    store.reader().save_blocks(&waiting).unwrap();
    for number in 11..2_000 {
        let highest = Highest::heard(&Header { number, ..Header::default() });
        let notes = ChainNotes { highest: Some(highest), ..ChainNotes::default() };
        store.reader().save_chain_notes(notes).unwrap();
        assert!(disk.block_log_files().len() <= 2);
    }
    let store = without_unsynced(&disk).open_store(options()).unwrap();
    assert!(store.reader().waiting_blocks().unwrap() == waiting);
}

#[test]
fn unchecked_blocks_and_those_that_wait_for_an_earlier_one_do_not_push_each_other_out() {
    let chain = Chain::new(11);
    // Each kind has the half of the log that it may have.
    let with_header = |number: u64| (chain.header(number), chain.blocks([number]).remove(0).block);
    let (unchecked, waiting) = (Vec::from_iter((1..=5).map(with_header)), chain.blocks(7..=11));
    for are_unchecked_first in [true, false] {
        let (disk, store) = chain.store_at(0);
        for saves_unchecked in [are_unchecked_first, !are_unchecked_first] {
            for count in 1..=5 {
                match saves_unchecked {
                    true => store.save_unchecked(&unchecked[..count]).unwrap(),
                    false => store.reader().save_blocks(&waiting[..count]).unwrap(),
                }
            }
        }
        let store = without_unsynced(&disk).open_store(options()).unwrap();
        assert!(store.unchecked_blocks().unwrap() == unchecked);
        assert!(store.reader().waiting_blocks().unwrap() == waiting);
    }
}

/// Asserts that the store on `disk` has confirmed block `told` or a later one, has the blocks from `first`
/// up to that, and can go on.
fn assert_has_confirmed(chain: &Chain, disk: &SimFs, first: u64, told: u64) {
    let mut store = disk.open_store(options()).unwrap();
    let found = confirmed(&store).unwrap();
    assert!(found >= told);
    assert!(store.saved_blocks(first..=told).unwrap() == chain.blocks(first..=told));
    assert_eq!(store.lost_base(), None);
    assert_eq!(confirmed(&without_unsynced(disk).open_store(options()).unwrap()), Some(found));

    let next = store.base().unwrap().number + 1;
    chain.confirm(&mut store, next).unwrap();
    let store = without_unsynced(disk).open_store(options()).unwrap();
    assert_eq!(store.submitted().unwrap().unwrap().block, chain.submitted(next).block);
}

#[test]
fn a_crash_at_any_call_loses_no_block_that_was_confirmed() {
    let chain = Chain::new(12);
    let (disk, mut store) = chain.store_at(7);
    for number in 8..=11 {
        let (done, moments) = disk.record(|| chain.confirm(&mut store, number));
        done.unwrap();
        for (at, moment) in moments.iter().enumerate() {
            for way in 0..CRASHES.len() {
                in_case(format_args!("block {number}, change {at}, crash {way}"), || {
                    assert_has_confirmed(&chain, &crashed(moment, way, at), number - 3, number - 1);
                });
            }
        }
        assert_has_confirmed(&chain, &without_unsynced(&disk), number - 2, number);
    }
}

#[test]
fn the_failure_of_any_call_loses_no_block_that_was_confirmed() {
    let chain = Chain::new(12);
    let sound = chain.store_at(7).0;
    let run = |disk: &SimFs| {
        let Ok(mut store) = disk.open_store(options()) else { return 7 };
        (8..=10).take_while(|number| chain.confirm(&mut store, *number).is_ok()).last().unwrap_or(7)
    };
    let counted = sound.copy();
    run(&counted);
    for call in 0..counted.calls() {
        for errno in ERRORS {
            let disk = sound.copy();
            disk.fail_after(call, errno);
            let told = run(&disk);
            // A full disk costs the blocks that are kept only for peers.
            let first = if [Errno::NOSPC, Errno::DQUOT].contains(&errno) { told } else { told - 2 };
            in_case(format_args!("call {call}, {errno}"), || {
                assert_has_confirmed(&chain, &disk.copy(), first, told);
                assert_has_confirmed(&chain, &without_unsynced(&disk), first, told);
            });
        }
    }
}

#[test]
fn a_bad_sector_costs_only_the_blocks_in_it_and_the_log_goes_on() {
    let chain = Chain::new(7);
    let sound = chain.store_at(5).0;
    for path in sound.block_log_files() {
        for start in (0..sound.size(&path)).step_by(4096) {
            let disk = sound.copy();
            disk.make_unreadable(&path, start..sound.size(&path).min(start + 4096));
            let mut store = disk.open_store(options()).unwrap();
            let left = store.saved_blocks(..).unwrap();
            assert!(left.len() >= 4 && left == chain.blocks(left.iter().map(SavedBlock::number)));
            chain.confirm(&mut store, 6).unwrap();
            let store = without_unsynced(&disk).open_store(options()).unwrap();
            assert_eq!(store.submitted().unwrap().unwrap().block, chain.submitted(6).block);
        }
    }
}

#[test]
fn the_loss_of_any_two_files_leaves_the_floor_where_it_was() {
    let chain = Chain::new(5);
    let sound = chain.store_at(2).0;
    let mut store = sound.open_store(options()).unwrap();
    for number in 3..=5 {
        store.declare(chain.header(number)).unwrap();
        store.save_applied(&[]).unwrap();
    }
    drop(store);
    for first in sound.files() {
        for second in sound.files() {
            let disk = sound.copy();
            disk.replace(&first, None);
            disk.replace(&second, None);
            disk.repair_store(options()).unwrap();
            for _ in 0..2 {
                let store = disk.open_store(options()).unwrap();
                let floor = store.lost_base().or(store.base());
                assert_eq!(floor.map(|it| it.number), Some(5), "without {first:?} and {second:?}");
            }
        }
    }
}

/// Copies of `sound`, each without one file or with one sector of zeros, and one without its whole block log.
fn with_one_harm(sound: &SimFs) -> Vec<(String, SimFs)> {
    let mut disks = Vec::new();
    for path in sound.files() {
        if !SimFs::is_block_log(&path) && !path.ends_with("vows") {
            continue;
        }
        let mut harmed = vec![None];
        for start in (0..sound.size(&path)).step_by(4096) {
            let mut bytes = sound.read(&path);
            let end = bytes.len().min(start + 4096);
            bytes[start..end].fill(0);
            harmed.push(Some(bytes));
        }
        for (at, bytes) in harmed.into_iter().enumerate() {
            let disk = sound.copy();
            disk.replace(&path, bytes);
            disks.push((format!("harm {at} of {path:?}"), disk));
        }
    }
    let disk = sound.copy();
    sound.block_log_files().iter().for_each(|path| disk.replace(path, None));
    disks.push(("no block log".into(), disk));
    disks
}

#[test]
fn no_bad_sector_or_lost_file_makes_a_store_or_its_backup_forget_what_clients_were_told() {
    let chain = Chain::new(3);
    let (sound, store) = chain.store_at(3);
    let tag = |number| Some(Tagged { number, hash: chain.header(number).hash() });
    for number in 1..=2 {
        let change = |notes: &mut larkspur_store::SourceNotes| {
            notes.finalized = tag(number);
            notes.safe = tag(number + 1);
        };
        store.reader().change_source_notes(change).unwrap();
    }
    store.reader().clone_to(Path::new("/backup")).unwrap();
    drop(store);
    for (harm, disk) in with_one_harm(&without_unsynced(&sound)) {
        for (dir, read_only) in [(SimFs::STORE, true), (SimFs::STORE, false), ("/backup", false)] {
            let options = Options { read_only, ..options() };
            let store = Store::open_on(Arc::new(disk.clone()), dir, options).unwrap();
            let notes = store.reader().source_notes();
            assert_eq!((notes.finalized, notes.safe), (tag(2), tag(3)), "{dir}, {harm}");
            assert!(store.has_confirmed(), "{dir}, {harm}");
        }
        // The opening has made the second copy again.
        disk.block_log_files().iter().for_each(|path| disk.replace(path, None));
        let store = disk.open_store(options()).unwrap();
        assert!(store.has_confirmed(), "{harm}");
        assert_eq!((store.base(), store.lost_base()), (Some(chain.header(3)), None), "{harm}");
        assert_eq!(confirmed(&store), None, "nothing says which block it was: {harm}");
    }
}

#[test]
fn a_crash_while_a_tag_is_saved_and_then_one_harm_costs_nothing_that_clients_were_told() {
    let chain = Chain::new(3);
    let (disk, store) = chain.store_at(3);
    let finalize = |number| {
        let tag = Some(Tagged { number, hash: chain.header(number).hash() });
        store.reader().change_source_notes(|notes| notes.finalized = tag).unwrap();
    };
    finalize(1);
    let ((), moments) = disk.record(|| finalize(2));
    for (at, moment) in moments.iter().enumerate() {
        for way in 0..CRASHES.len() {
            for (harm, disk) in with_one_harm(&crashed(moment, way, at)) {
                let store = disk.open_store(options()).unwrap();
                let finalized = store.reader().source_notes().finalized.map(|it| it.number);
                assert!(finalized >= Some(1), "change {at}, crash {way}, {harm}");
                assert!(store.has_confirmed(), "change {at}, crash {way}, {harm}");
            }
        }
    }
}

#[test]
fn a_tag_whose_save_has_failed_at_any_call_is_given_only_once_it_has_two_copies() {
    let chain = Chain::new(1);
    let sound = chain.store_at(1).0;
    let tag = Some(Tagged { number: 1, hash: chain.header(1).hash() });
    let finalize = |store: &Store| store.reader().change_source_notes(|it| it.finalized = tag);
    for call in 0..20 {
        for errno in ERRORS {
            let disk = sound.copy();
            let store = disk.open_store(options()).unwrap();
            disk.fail_after(call, errno);
            let is_told = finalize(&store).or_else(|_| finalize(&store)).is_ok();
            for (harm, disk) in with_one_harm(&without_unsynced(&disk)) {
                let store = disk.open_store(options()).unwrap();
                assert!(store.has_confirmed(), "call {call}, {errno}, {harm}");
                // A full disk takes the floor, for which room is set aside, and not the copy.
                let needs_tag = is_told && ![Errno::NOSPC, Errno::DQUOT].contains(&errno);
                let has_tag = store.reader().source_notes().finalized == tag;
                assert!(has_tag || !needs_tag, "call {call}, {errno}, {harm}");
            }
        }
    }
}

#[test]
fn the_loss_of_the_last_log_and_of_any_of_the_block_log_brings_back_no_chain_that_was_given_up() {
    let header = |number, timestamp_ms| {
        signed(Header { number, timestamp_ms, root: EMPTY_ROOT, ..Header::default() })
    };
    let confirm = |store: &mut Store, header: &TrustedHeader| {
        store.declare(header.clone()).unwrap();
        store.save_submitted(&Submitted { header: header.clone(), block: Bytes::new() }).unwrap();
    };
    let sound = SimFs::default();
    confirm(&mut sound.open_store(options()).unwrap(), &header(9, 0));
    for new in [header(5, 1), header(5, 2), header(3, 3)] {
        let before = sound.copy();
        confirm(&mut sound.open_store(options()).unwrap(), &new);
        for has_older_floor in [false, true] {
            let disk = without_unsynced(&sound);
            disk.replace(&disk.files().into_iter().rfind(|it| is_log(it)).unwrap(), None);
            disk.block_log_files().iter().for_each(|path| disk.replace(path, None));
            for path in before.block_log_files().iter().filter(|_| has_older_floor) {
                disk.replace(path, Some(before.read(path)));
            }
            disk.repair_store(options()).unwrap();
            for read_only in [true, false, false] {
                let store = disk.open_store(Options { read_only, ..options() }).unwrap();
                assert_eq!(store.lost_base().or(store.base()).as_ref(), Some(&new));
                assert!(store.has_confirmed());
                assert!(store.submitted().unwrap().is_none_or(|it| it.header == new));
            }
        }
    }
}

/// A store that has given up its block 60 for block 5 of another chain, and the block 45 of that chain.
fn on_a_new_chain() -> (SimFs, Store, TrustedHeader) {
    let header = |number, timestamp_ms| {
        signed(Header { number, timestamp_ms, root: EMPTY_ROOT, ..Header::default() })
    };
    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    for header in [header(60, 0), header(5, 1)] {
        store.declare(header).unwrap();
        store.save_applied(&[]).unwrap();
    }
    (disk, store, header(45, 1))
}

#[test]
fn the_floor_of_a_new_chain_outlasts_a_kill_before_its_save_and_any_one_harm_after_it() {
    let (sound, mut store, last) = on_a_new_chain();
    store.declare(last.clone()).unwrap();
    let killed = without_unsynced(&sound);
    store.save_applied(&[]).unwrap();
    for (harm, disk) in with_one_harm(&sound).into_iter().chain([("a kill".into(), killed)]) {
        for read_only in [true, false] {
            let store = disk.open_store(Options { read_only, ..options() }).unwrap();
            assert_eq!((store.base().as_ref(), store.lost_base()), (Some(&last), None), "{harm}");
        }
    }
}

#[test]
fn the_mark_alone_keeps_the_floor_of_a_new_chain() {
    let (sound, store, last) = on_a_new_chain();
    drop(store);
    sound.open_store(options()).unwrap().declare(last.clone()).unwrap();
    let disk = without_unsynced(&sound);
    disk.replace(&disk.files().into_iter().rfind(|it| is_log(it)).unwrap(), None);
    disk.repair_store(options()).unwrap();
    let store = disk.open_store(options()).unwrap();
    assert_eq!(store.lost_base().or(store.base()), Some(last));
}

#[test]
fn an_unreadable_sector_of_the_block_log_makes_no_follower_a_node_that_has_confirmed() {
    let (sound, store, _) = on_a_new_chain();
    drop(store);
    for path in sound.block_log_files() {
        for start in (0..sound.size(&path)).step_by(4096) {
            let disk = sound.copy();
            disk.make_unreadable(&path, start..sound.size(&path).min(start + 4096));
            let store = disk.open_store(options()).unwrap();
            assert!(!store.has_confirmed() && confirmed(&store).is_none(), "{path:?} at {start}");
        }
    }
}

#[test]
fn tags_that_the_operator_has_dropped_do_not_come_back_from_their_second_copy() {
    let chain = Chain::new(1);
    let disk = SimFs::default();
    let store = disk.open_store(options()).unwrap();
    for finalized in [Some(Tagged { number: 1, hash: chain.header(1).hash() }), None] {
        store.reader().change_source_notes(|notes| notes.finalized = finalized).unwrap();
    }
    let store = without_unsynced(&disk).open_store(options()).unwrap();
    assert_eq!(store.reader().source_notes().finalized, None);
}

#[test]
fn a_full_disk_takes_the_floor_without_its_block() {
    let chain = Chain::new(3);
    for reopens in [false, true] {
        let (disk, mut store) = chain.store_at(0);
        store.declare(chain.header(1)).unwrap();
        if reopens {
            drop(store);
            store = disk.open_store(options()).unwrap();
        }
        disk.set_capacity(Some(disk.used_bytes()));
        assert_eq!(store.reader().save_blocks(&chain.blocks([3])), Err(Error::Full));
        store.save_applied(&chain.blocks([1])).unwrap();
        store.save_submitted(&chain.submitted(1)).unwrap();
        disk.set_capacity(None);
        let store = without_unsynced(&disk).open_store(options()).unwrap();
        let Submitted { header, block } = store.submitted().unwrap().unwrap();
        assert_eq!((header, block.len()), (chain.header(1), 0));
    }
}

#[test]
fn the_floor_and_the_blocks_of_a_chain_that_was_left_do_not_come_back() {
    let chain = Chain::new(5);
    let (disk, mut store) = chain.store_at(5);
    let other = chain.fork(3, 3, 1);
    other.follow(&mut store, 3).unwrap();
    let store = without_unsynced(&disk).open_store(options()).unwrap();
    assert_eq!((store.lost_base(), confirmed(&store)), (None, None));
    assert!(store.has_confirmed());
    assert!(store.saved_blocks(2..).unwrap() == other.blocks(2..=3));
}

#[test]
fn unchecked_blocks_replace_those_before_and_are_not_among_those_for_peers() {
    let chain = Chain::new(4);
    let (disk, store) = chain.store_at(0);
    let other = chain.fork(2, 2, 1);
    store.save_unchecked(&chain.unchecked(1..=3)).unwrap();
    store.save_unchecked(&other.unchecked(1..=2)).unwrap();
    assert_eq!(copies(&disk, &chain.blocks([1])[0]), 1);
    let store = without_unsynced(&disk).open_store(options()).unwrap();
    assert!(store.unchecked_blocks().unwrap() == other.unchecked(1..=2));
    assert!(store.saved_blocks(1..).unwrap().is_empty());
    assert!(store.reader().waiting_blocks().unwrap().is_empty());
    store.save_unchecked(&[]).unwrap();
    assert!(store.unchecked_blocks().unwrap().is_empty());
}

#[test]
fn a_reader_of_a_store_in_use_misses_no_block_and_its_backup_starts_with_its_base_as_the_floor() {
    let chain = Chain::new(3);
    let (disk, mut store) = chain.store_at(2);
    let frozen = Store::open_while_in_use_on(Arc::new(disk.clone()), SimFs::STORE).unwrap();
    chain.confirm(&mut store, 3).unwrap();
    assert_eq!((confirmed(&frozen), frozen.lost_base()), (Some(2), None));

    frozen.reader().clone_to(Path::new("/backup")).unwrap();
    let open = || Store::open_on(Arc::new(disk.clone()), "/backup", options()).unwrap();
    assert_eq!(open().lost_base(), None);
    for path in disk.files() {
        if path.starts_with("/backup") && !SimFs::is_block_log(&path) {
            disk.replace(&path, None);
        }
    }
    assert_eq!(open().lost_base(), Some(chain.header(2)));
}

#[test]
fn only_the_retained_ancestors_of_a_header_are_read_for_peers_and_none_once_the_store_is_closed() {
    let chain = Chain::new(6);
    let (disk, store) = chain.store_at(5);
    let (old, child) = (store.reader().old_blocks(), chain.header(6));
    assert_eq!(old.before(&child), 0..6);
    assert!(old.read(2, &child) == chain.blocks([2]).pop());
    let rival = chain.fork(3, 6, 1).header(6);
    assert!(old.before(&rival).is_empty() && old.read(2, &rival).is_none());
    drop(store);
    assert!(old.before(&child).is_empty());

    let store = disk.open_store(Options { retained_blocks: 4, ..options() }).unwrap();
    let old = store.reader().old_blocks();
    assert!(old.before(&child) == (3..6) && old.read(2, &child).is_none());
}

/// A block that brings a contract with a large code for each of `bytes`.
fn block_of_codes(bytes: Range<u8>) -> Block {
    let codes = Vec::from_iter(bytes.map(|byte| Bytes::from(vec![byte; 40_000])));
    let mut accounts = Vec::from_iter(codes.iter().map(|code| {
        let state = AccountState { nonce: 1, balance: U256::ZERO, code_hash: keccak256(code) };
        AccountChange { key: state.code_hash, state: Some(state), ..Default::default() }
    }));
    accounts.sort_by_key(|account| account.key);
    Block { accounts, codes }
}

/// A store of 8 MB that has followed a chain of 61 blocks up to the 59th.
fn with_old_blocks() -> (SimFs, Store, Chain) {
    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    Chain::new(0).follow(&mut store, 0).unwrap();
    for byte in 1..=200 {
        store.roll_forward(&[block_of_codes(byte..byte + 1)], Default::default()).unwrap();
    }
    let chain = Chain::new(0).fork_with_root(1, 61, 0, store.root());
    (1..60).for_each(|number| chain.follow(&mut store, number).unwrap());
    (disk, store, chain)
}

#[test]
fn a_larger_state_leaves_room_for_more_blocks_which_outlast_a_restart_and_make_way_on_a_full_disk()
{
    let (disk, store, chain) = with_old_blocks();
    let kept = |store: &Store| store.reader().old_blocks().before(&chain.header(61)).count();
    drop(store);
    let mut store = disk.open_store(options()).unwrap();
    chain.follow(&mut store, 60).unwrap();
    assert!(kept(&store) >= 25, "{} are kept", kept(&store));
    assert!(size(&disk) <= options().block_log_bytes() + store.stored_bytes() / 32);

    let used_bytes: usize = disk.all_files().iter().map(|file| disk.size(file)).sum();
    disk.set_capacity(Some(used_bytes as u64 + 100_000));
    store.maintain().unwrap();
    assert!(size(&disk) <= options().block_log_bytes() && kept(&store) >= 5);
}

#[test]
fn a_store_whose_garbage_has_reached_the_size_limit_still_keeps_old_blocks() {
    let options = Options {
        retained_roots: 1,
        file_bytes: 50_000,
        slack_bytes: 400_000,
        ..Options::default()
    };
    let disk = SimFs::default();
    let mut store = disk.open_store(options.clone()).unwrap();
    let account = |number: u64| key(number % 500);
    for number in 0..500 {
        commit(&mut store, [change(account(number), (0..150).map(key), &[0xff; 32])]);
    }
    // A file that a backup shares is compacted only near the size limit.
    store.reader().clone_to(Path::new("/backup")).unwrap();
    let chain = Chain::new(200);
    let mut least_room_bytes = u64::MAX;
    for number in 0..=200 {
        let changed = (0..2).map(|it| account(7 * (2 * number + it)));
        commit(
            &mut store,
            changed.map(|it| change(it, (0..150).map(key), &[number as u8 | 1; 32])),
        );
        store.reader().save_blocks(&chain.blocks([number])).unwrap();
        let used = store.reader().disk_use().unwrap();
        least_room_bytes = least_room_bytes.min(used.limit_bytes.checked_sub(used.bytes).unwrap());
    }
    assert!(least_room_bytes < options.slack_bytes, "{least_room_bytes} bytes were left");
    let extra_bytes = size(&disk).saturating_sub(options.block_log_bytes());
    assert!(extra_bytes > store.stored_bytes() / 64, "{extra_bytes} bytes of old blocks");
}

#[test]
fn a_block_is_not_refused_for_the_room_that_old_blocks_take() {
    let (sound, ..) = with_old_blocks();
    let blocks = [block_of_codes(201..211)];
    let is_confirmed = |free_bytes: u64, keeps_old_blocks: bool| {
        let disk = sound.copy();
        let capacity_bytes = disk.used_bytes() + free_bytes;
        while !keeps_old_blocks && size(&disk) > options().block_log_bytes() {
            disk.replace(&disk.block_log_files()[0], None);
        }
        let mut store = disk.open_store(options()).unwrap();
        let header = next_header(&store, store.prepare(&blocks).unwrap().root());
        disk.set_capacity(Some(capacity_bytes));
        matches!(world::submit(&mut store, &blocks, header), Ok(Applied::Checked))
    };
    let least_bytes = (1..40).map(|step| step * 50_000).find(|free| is_confirmed(*free, false));
    assert!(is_confirmed(least_bytes.unwrap(), true));
}

#[test]
fn of_more_handovers_than_should_be_in_memory_an_opening_reads_the_newest() {
    let store = SimFs::default().open_store(options()).unwrap();
    let mut blocks = Chain::new(39).blocks(0..40);
    let validators = vec![Default::default(); 200];
    for saved in &mut blocks {
        saved.signed = SignedHeader::unsigned(saved.signed.header, validators.clone());
    }
    store.reader().save_blocks(&blocks).unwrap();
    let header_bytes = alloy_rlp::encode(&blocks[39].signed).len() as u64;
    let first = 40 - options().block_log_bytes().div_ceil(header_bytes);
    let numbers = store.saved_handovers().unwrap().into_iter().map(|it| it.header.number);
    assert_eq!(Vec::from_iter(numbers), Vec::from_iter(first..40));
}

#[test]
fn an_opening_reads_only_the_newest_of_many_old_blocks_and_the_rest_are_found_later() {
    let mut chain = Chain(Vec::new());
    for number in 0..=1_901 {
        let block = vec![number as u8; 64 << 10];
        let parent = chain.0.last().map(|(parent, _)| parent.hash()).unwrap_or_default();
        let header = Header { number, parent, root: EMPTY_ROOT, ..Header::default() };
        let header = header.with_block(&block);
        let header = TrustedHeader::vouched(header, header.hash());
        let saved = SavedBlock { signed: header.signed().clone(), block: block.into() };
        chain.0.push((header, saved));
    }
    let disk = SimFs::default();
    let roomy = Options { slack_bytes: 1 << 30, ..Options::default() };
    let mut store = disk.open_store(roomy).unwrap();
    (0..1_900).for_each(|number| chain.follow(&mut store, number).unwrap());
    drop(store);

    let before = disk.traffic().read_bytes;
    let store = disk.open_store(Options::default()).unwrap();
    assert!(disk.traffic().read_bytes - before < 70 << 20);
    let (reader, child) = (store.reader(), chain.header(1_900));
    assert!(reader.old_blocks().before(&child).start > 900);
    // This begins a file, and the oldest makes way for it.
    reader.save_blocks(&chain.blocks([1_901])).unwrap();
    reader.load_old_blocks(|| true).unwrap();
    let kept = reader.old_blocks().before(&child);
    assert!((1..600).contains(&kept.start), "{kept:?}");
    for number in kept {
        assert!(reader.old_blocks().read(number, &child) == chain.blocks([number]).pop());
    }
}

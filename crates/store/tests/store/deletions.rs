//! What was deleted stays so without the snapshot, though the record that deleted it has been compacted away.

use std::path::{Path, PathBuf};

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_chain::{AccountChange, Block};
use larkspur_simfs::{Record, SimFs, StoreFile};
use larkspur_store::{Options, Store};

use crate::crashes::is_log;
use crate::layout::{self, change, commit, commit_block, follow_until_compacted, key, with_code};
use crate::recovery::flip_in;
use crate::snapshots::rebuilt;
use crate::world::Summary;

const FIRST: &str = "/state/00000001.log";
pub(crate) const CLEAR: u8 = 3;
const DELETIONS: u8 = 32;
const CONTRACT: B256 = B256::ZERO;

/// A store whose first file has a tree of 16 pages, and so much else that it is never compacted.
fn with_old_tree() -> SimFs {
    let disk = SimFs::default();
    let changes = [(CONTRACT, 800), (key(1), 20_000)];
    let changes = changes.map(|(account, slots)| change(account, (0..slots).map(key), &[7; 32]));
    commit(&mut open(&disk), changes);
    disk
}

fn open(disk: &SimFs) -> Store {
    disk.open_store(layout::options()).unwrap()
}

fn delete(account: B256) -> AccountChange {
    AccountChange { key: account, ..AccountChange::default() }
}

/// Has the second file compacted away, and then loses the snapshot.
fn assert_log_is_enough(disk: &SimFs, mut store: Store) -> Store {
    follow_until_compacted(&mut store, disk, "/state/00000002.log");
    assert!(disk.files().contains(&FIRST.into()), "nothing is left that could come back");
    let rebuilt = rebuilt(disk, &layout::options());
    assert_eq!(Summary::of(&rebuilt), Summary::of(&store));
    rebuilt.audit(|_| {}).unwrap();
    rebuilt
}

/// A copy of `sound` with a flipped bit in every record of these kinds.
pub(crate) fn without_records(sound: &SimFs, kinds: &[u8]) -> SimFs {
    let disk = sound.copy();
    for path in disk.files().into_iter().filter(|path| is_log(path)) {
        let records = StoreFile::read(&disk, &path).records;
        for record in records.iter().filter(|it| kinds.contains(&it.payload[0])) {
            disk.flip_bit(&path, record.at.end - 1);
        }
    }
    disk
}

/// Every record of deletions, with its file.
pub(crate) fn copies(disk: &SimFs) -> Vec<(PathBuf, Record)> {
    let mut copies = Vec::new();
    for path in disk.files().into_iter().filter(|path| is_log(path)) {
        let mut records = StoreFile::read(disk, &path).records;
        records.retain(|record| record.payload[0] == DELETIONS);
        copies.extend(records.into_iter().map(|record| (path.clone(), record)));
    }
    copies
}

#[test]
fn a_tree_that_is_made_again_has_none_of_its_old_pages_under_its_empty_paths() {
    let disk = with_old_tree();
    let mut store = open(&disk);
    commit(&mut store, [delete(CONTRACT)]);
    follow_until_compacted(&mut store, &disk, "/state/00000002.log");
    store.close().unwrap();
    let mut store = open(&disk);
    commit(&mut store, [change(CONTRACT, (0..2_000).map(key).filter(|it| it[0] < 128), &[9; 32])]);
    assert_log_is_enough(&disk, store);
}

#[test]
fn a_torn_write_stays_out_after_the_file_that_followed_it_has_gone() {
    let disk = SimFs::default();
    let mut store = disk.open_store(Options::default()).unwrap();
    commit(&mut store, [change(CONTRACT, (0..20_000).map(key), &[7; 32])]);
    let torn = disk.copy();
    commit(&mut store, [delete(CONTRACT)]);
    // The power went when all of that write was on the disk but its first bytes.
    let mut bytes = disk.read(Path::new(FIRST));
    bytes[torn.size(Path::new(FIRST))..][..8].fill(0);
    torn.replace(Path::new(FIRST), Some(bytes));
    let mut store = open(&torn);
    commit(&mut store, [change(key(2), [], &[])]);
    assert_log_is_enough(&torn, store);
}

#[test]
fn code_that_was_collected_does_not_come_back() {
    let (disk, code) = (SimFs::default(), Bytes::from(vec![1; 70_000]));
    let accounts = vec![with_code(CONTRACT, &code), change(key(1), (0..30_000).map(key), &[7; 32])];
    commit_block(&mut open(&disk), Block { accounts, codes: vec![code.clone()] });
    let mut store = open(&disk);
    commit(&mut store, [delete(CONTRACT)]);
    while store.reader().code(&keccak256(&code)).unwrap().is_some() {
        commit(&mut store, []);
    }
    assert_eq!(assert_log_is_enough(&disk, store).reader().code(&keccak256(&code)), Ok(None));
}

#[test]
fn a_page_that_a_repair_set_back_to_its_base_gets_none_of_its_earlier_deltas() {
    let disk = with_old_tree();
    let mut store = open(&disk);
    commit(&mut store, [change(CONTRACT, [key(0)], &[0xaa; 32])]);
    commit(&mut store, [change(CONTRACT, [key(0)], &[0xab; 32])]);
    drop(store);
    // This leaves a snapshot, which names the second delta.
    disk.repair_store(layout::options()).unwrap();
    flip_in(&disk, &[0xab; 32]);
    assert_eq!(disk.repair_store(layout::options()).unwrap().lost_pages.len(), 1);
    assert_eq!(Summary::of(&rebuilt(&disk, &layout::options())), Summary::of(&open(&disk)));
}

#[test]
fn endless_wipes_add_nothing_to_what_is_carried_forward() {
    let disk = with_old_tree();
    let mut store = open(&disk);
    for round in 0..100 {
        let accounts = |round: u64| (0..10).map(move |at| key(1_000 + round * 10 + at));
        let slots = || (0..1_200).map(key).filter(|it| it[0] < 128);
        let made = accounts(round + 1).map(|account| change(account, slots(), &[9; 32]));
        commit(&mut store, made.chain(accounts(round).map(delete)));
    }
    // Ten trees are alive, each with empty paths, and a thousand have been.
    let largest = copies(&disk).iter().map(|(_, record)| record.at.len()).max().unwrap();
    assert!(largest < 500, "a copy has {largest} bytes");
    assert_eq!(Summary::of(&rebuilt(&disk, &layout::options())), Summary::of(&store));
}

/// Empties pages of a tree that lives on. Then all that could say so is lost, but for the pages and deltas.
#[test]
fn the_root_outlasts_the_snapshot_and_every_copy_of_a_deletion() {
    let disk = with_old_tree();
    let mut store = open(&disk);
    let assert_pages_are_enough = |store: &Store| {
        let rebuilt = rebuilt(&without_records(&disk, &[CLEAR, DELETIONS]), &layout::options());
        crate::world::assert_consistent(&rebuilt);
        assert!(rebuilt.head() == store.head(), "pages that were deleted have come back");
    };
    // The later steps change, empty and fill the pages that named the holes, and the holes themselves.
    let steps: [(_, &[u8]); 6] =
        [(0..8, &[]), (8..9, &[8; 32]), (8..9, &[]), (2..3, &[9; 32]), (14..16, &[]), (2..3, &[])];
    for (nibbles, value) in steps {
        let keys = (0..800).map(key).filter(|it| nibbles.contains(&(it[0] >> 4)));
        commit(&mut store, [change(CONTRACT, keys, value)]);
        assert_pages_are_enough(&store);
        for round in 1..8 {
            commit(&mut store, [change(key(2), (0..2_000).map(key), &[round; 32])]);
        }
        assert!(disk.files().contains(&FIRST.into()), "nothing is left that could come back");
        assert_pages_are_enough(&store);
    }
    follow_until_compacted(&mut store, &disk, "/state/00000002.log");
    assert_pages_are_enough(&store);
}

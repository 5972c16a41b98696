//! What was deleted stays so with either copy of the index log, though its records are still in the log and the entry that deleted
//! it has been cleaned away.

use std::path::Path;

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_chain::{AccountChange, Block};
use larkspur_simfs::SimFs;
use larkspur_store::{Options, Store};

use crate::index_log::without_copy;
use crate::layout::{self, change, commit, commit_block, follow_until_compacted, key, with_code};
use crate::recovery::flip_in;
use crate::world::Summary;

const FIRST: &str = "/state/00000001.log";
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

/// Has the second file compacted away and the whole index log cleaned, and then loses a copy of that.
fn assert_stays_deleted(disk: &SimFs, mut store: Store) -> Store {
    let [newest, _] = disk.index_log_files().pop().unwrap();
    follow_until_compacted(&mut store, disk, "/state/00000002.log");
    while disk.files().contains(&newest) {
        commit(&mut store, []);
    }
    assert!(disk.files().contains(&FIRST.into()), "nothing is left that could come back");
    let opened = without_copy(disk, "a", &layout::options());
    assert_eq!(Summary::of(&opened), Summary::of(&store));
    opened.audit(|_| {}).unwrap();
    opened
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
    assert_stays_deleted(&disk, store);
}

#[test]
fn a_write_that_was_never_committed_stays_out_after_the_file_that_followed_it_has_gone() {
    let disk = SimFs::default();
    let mut store = disk.open_store(Options::default()).unwrap();
    commit(&mut store, [change(CONTRACT, (0..20_000).map(key), &[7; 32])]);
    let marks =
        ["/state/mark.a", "/state/mark.b"].map(|it| (Path::new(it), disk.read(Path::new(it))));
    commit(&mut store, [delete(CONTRACT)]);
    // The power went when all of that write was on the disk but its mark.
    let torn = disk.copy();
    marks.into_iter().for_each(|(path, bytes)| torn.replace(path, Some(bytes)));
    let mut store = open(&torn);
    assert!(store.torn_bytes() > 0 && store.stored_bytes() > 1_000_000);
    commit(&mut store, [change(key(2), [], &[])]);
    assert_stays_deleted(&torn, store);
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
    assert_eq!(assert_stays_deleted(&disk, store).reader().code(&keccak256(&code)), Ok(None));
}

#[test]
fn a_page_whose_delta_is_lost_goes_back_to_the_delta_before_and_stays_there() {
    let disk = with_old_tree();
    let mut store = open(&disk);
    commit(&mut store, [change(CONTRACT, [key(0)], &[0xaa; 32])]);
    commit(&mut store, [change(CONTRACT, [key(0)], &[0xab; 32])]);
    drop(store);
    flip_in(&disk, &[0xab; 32]);
    assert_eq!(disk.repair_store(layout::options()).unwrap().lost_pages.len(), 1);
    let store = without_copy(&disk, "a", &layout::options());
    assert_eq!(
        store.reader().working().slot(&CONTRACT, &key(0)),
        Ok(B256::repeat_byte(0xaa).into())
    );
    assert_eq!(Summary::of(&store), Summary::of(&open(&disk)));
}

#[test]
fn endless_wipes_do_not_make_the_index_log_grow() {
    let disk = with_old_tree();
    let mut store = open(&disk);
    for round in 0..100 {
        let accounts = |round: u64| (0..10).map(move |at| key(1_000 + round * 10 + at));
        let slots = || (0..1_200).map(key).filter(|it| it[0] < 128);
        let made = accounts(round + 1).map(|account| change(account, slots(), &[9; 32]));
        commit(&mut store, made.chain(accounts(round).map(delete)));
    }
    // Ten trees are alive, each with empty paths, and a thousand have been.
    let index_bytes = store.reader().sizes().unwrap().index;
    assert!(index_bytes < 3 * layout::options().file_bytes, "it has {index_bytes} bytes");
    assert_eq!(Summary::of(&without_copy(&disk, "b", &layout::options())), Summary::of(&store));
}

/// Empties pages of a tree that lives on, and fills them again.
#[test]
fn the_pages_that_a_tree_has_lost_do_not_come_back() {
    let disk = with_old_tree();
    let mut store = open(&disk);
    let steps: [(_, &[u8]); 6] =
        [(0..8, &[]), (8..9, &[8; 32]), (8..9, &[]), (2..3, &[9; 32]), (14..16, &[]), (2..3, &[])];
    for (nibbles, value) in steps {
        let keys = (0..800).map(key).filter(|it| nibbles.contains(&(it[0] >> 4)));
        commit(&mut store, [change(CONTRACT, keys, value)]);
        let opened = without_copy(&disk, "a", &layout::options());
        crate::world::assert_consistent(&opened);
        assert_eq!(opened.head(), store.head());
    }
    assert_stays_deleted(&disk, store);
}

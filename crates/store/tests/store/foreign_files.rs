//! Files of a twin: a store that was restored from the same backup and went on differently. Its
//! records have our salt, and may lie just where ours do.

use std::path::Path;

use alloy_primitives::{Bytes, keccak256};
use larkspur_chain::{AccountChange, Block};
use larkspur_simfs::{Holds, SimFs, StoreFile};
use larkspur_store::{Error, Options, Result, Store};
use larkspur_trie::Tree;

use crate::crashes::is_log;
use crate::harms::leaves;
use crate::layout::{self, change, commit, commit_block, follow_until_compacted, key, with_code};
use crate::world;

fn options() -> Options {
    Options { page_bytes: 4_000, file_bytes: 2_000, ..Options::default() }
}

/// Two stores go on from one backup by `live`, which is told which of them it is. With the twin's
/// second file in the place of ours, `read` must fail, and a repair must mend that.
fn assert_noticed(live: impl Fn(Store, u8), read: impl Fn(&Store) -> Result<()>) {
    let ours = SimFs::default();
    commit(&mut ours.open_store(options()).unwrap(), [change(key(0), [], &[])]);
    let (twin, path) = (ours.copy(), Path::new("/state/00000002.log"));
    live(ours.open_store(options()).unwrap(), 1);
    live(twin.open_store(options()).unwrap(), 2);
    assert_eq!(ours.read(path).len(), twin.read(path).len());
    ours.replace(path, Some(twin.read(path)));

    let opened = || ours.open_store(options());
    assert!(matches!(opened().and_then(|store| read(&store)), Err(Error::Damaged(_))));
    let scrubbed = opened().and_then(|store| store.reader().scrub(|| true));
    assert!(matches!(scrubbed, Err(Error::Damaged(_))));
    ours.repair_store(options()).unwrap();
    world::assert_consistent(&opened().unwrap());
}

fn read_all(store: &Store) -> Result<()> {
    leaves(store).map(drop)
}

/// One page of storage, with several small subtrees.
fn slots(account: u64, value: u8) -> AccountChange {
    change(key(account), (0..50).map(key), &[value; 32])
}

/// Leaves the store with a snapshot, so that an opening reads none of the files so far.
fn close(mut store: Store) {
    commit(&mut store, [change(key(99), (0..500).map(key), &[9; 32])]);
    store.close().unwrap();
}

#[test]
fn a_page_of_a_twin_is_not_read() {
    let live = |mut store: Store, value| {
        commit(&mut store, [slots(1, value)]);
        close(store);
    };
    assert_noticed(live, read_all);
}

#[test]
fn a_page_of_a_twin_is_not_read_through_a_delta_of_ours() {
    let live = |mut store: Store, value| {
        commit(&mut store, [slots(1, value)]);
        commit(&mut store, [change(key(1), [key(0)], &[9])]);
        close(store);
    };
    assert_noticed(live, read_all);
}

#[test]
fn code_of_a_twin_is_not_read() {
    let code = |byte| Bytes::from(vec![byte; 3_000]);
    let live = |mut store: Store, byte| {
        let accounts = vec![with_code(key(1), &code(byte))];
        commit_block(&mut store, Block { accounts, codes: vec![code(byte)] });
        close(store);
    };
    assert_noticed(live, |store| store.reader().code(&keccak256(code(1))).map(drop));
}

/// The index is made from those records, so it agrees with them.
#[test]
fn a_file_of_a_twin_is_not_replayed() {
    let live = |mut store: Store, value| {
        commit(&mut store, [slots(1, value)]);
        commit(&mut store, [change(key(2), [], &[])]);
    };
    assert_noticed(live, read_all);
}

/// Our next write is too large for a delta and replaces its one page, so the root is right.
/// Only the chain of commits shows that our code is missing.
#[test]
fn a_file_of_a_twin_that_differs_only_in_its_code_is_not_replayed() {
    // Each opening writes a file of its own, and these are too small for a snapshot.
    let open = |disk: &SimFs| disk.open_store(Options::default());
    let ours = SimFs::default();
    commit(&mut open(&ours).unwrap(), [change(key(0), [], &[])]);
    let twin = ours.copy();
    for (disk, byte) in [(&ours, 1), (&twin, 2)] {
        let code = Bytes::from(vec![byte; 99]);
        let accounts = vec![with_code(key(1), &code)];
        commit_block(&mut open(disk).unwrap(), Block { accounts, codes: vec![code] });
    }
    commit(&mut open(&ours).unwrap(), (2..20).map(|account| change(key(account), [], &[])));
    let path = Path::new("/state/00000002.log");
    ours.replace(path, Some(twin.read(path)));
    assert!(matches!(open(&ours), Err(Error::Damaged(why)) if why.contains("another store")));
}

/// It has our hash and our base's, so it reads right. But replay goes by the place that it names.
#[test]
fn a_delta_of_a_twin_whose_base_lay_elsewhere_is_found_again_after_it_has_been_moved() {
    const DELTA: u8 = larkspur_simfs::Record::DELTA;
    let disk = SimFs::default();
    let open = || disk.open_store(layout::options()).unwrap();
    commit(
        &mut open(),
        [
            change(key(1), (0..200).map(key), &[1; 32]),
            change(key(2), (0..20_000).map(key), &[2; 32]),
        ],
    );
    let mut store = open();
    commit(&mut store, [change(key(1), [key(0)], &[9])]);
    let path = &disk.files().into_iter().rfind(|path| is_log(path)).unwrap();
    commit(&mut store, [change(key(3), (0..10_000).map(key), &[3; 32])]);
    store.close().unwrap();
    let mut file = StoreFile::read(&disk, path);
    let delta = file.records.iter_mut().find(|record| record.payload[0] == DELTA).unwrap();
    assert!(matches!(delta.holds(), Holds::Leaves(Tree::Storage(_), _)));
    // The location follows the kind, the tree, the path and the hash.
    delta.payload[1 + 33 + 1 + 33] ^= 1;
    file.write(&disk, path);
    crate::snapshots::rebuilt(&disk, &layout::options()).audit(|_| {}).unwrap();

    let mut store = open();
    commit(&mut store, [AccountChange { key: key(3), ..AccountChange::default() }]);
    follow_until_compacted(&mut store, &disk, path.to_str().unwrap());
    drop(store);
    open().audit(|_| {}).unwrap();
}

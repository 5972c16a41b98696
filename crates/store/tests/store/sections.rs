//! Reading a page in parts: what that copies, and what becomes of damage in a part. The pages have their real size.

use std::path::PathBuf;

use alloy_primitives::{B256, U256};
use larkspur_chain::Block;
use larkspur_simfs::{Holds, Record, SectorHarm, SimFs, StoreFile};
use larkspur_store::{Error, Store};
use larkspur_trie::Tree;

use crate::crashes::is_log;
use crate::layout::{change, commit, key, options};
use crate::world::in_case;

/// They fill most of one page.
const SLOTS: u64 = 450;

/// A block that changes these slots of the contract.
fn block(slots: impl IntoIterator<Item = u64>) -> [Block; 1] {
    let accounts = vec![change(key(0), slots.into_iter().map(key), &[9])];
    [Block { accounts, codes: Vec::new() }]
}

/// A store with one contract, and the file and the record of its page.
fn with_one_page() -> (SimFs, Store, PathBuf, Record) {
    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    commit(&mut store, [change(key(0), (0..SLOTS).map(key), &[7; 32])]);
    let path = disk.files().into_iter().rfind(|path| is_log(path)).unwrap();
    let mut records = StoreFile::read(&disk, &path).records.into_iter();
    let page = records.find(|it| matches!(it.holds(), Holds::Leaves(Tree::Storage(_), _))).unwrap();
    assert!(page.at.len() > SLOTS as usize * 64);
    (disk, store, path, page)
}

fn slot(store: &Store, slot: u64) -> Result<U256, Error> {
    store.reader().working().slot(&key(0), &key(slot))
}

fn seven() -> U256 {
    B256::repeat_byte(7).into()
}

#[test]
fn a_read_of_one_slot_and_a_change_of_one_copy_only_the_table_and_a_section() {
    let (disk, store, _, page) = with_one_page();
    for at in 0..SLOTS {
        let before = disk.traffic().read_bytes;
        assert_eq!(slot(&store, at), Ok(seven()));
        let between = disk.traffic().read_bytes;
        store.prepare(&block([at])).unwrap();
        for bytes in [between - before, disk.traffic().read_bytes - between] {
            assert!(bytes < page.at.len() as u64 / 6, "{bytes} bytes for slot {at}");
        }
    }
}

#[test]
fn a_wrong_bit_in_a_page_without_parity_is_damage_to_whatever_needs_it_and_never_a_wrong_answer() {
    let (sound, store, path, page) = with_one_page();
    let slots = Vec::from_iter((0..SLOTS).step_by(3));
    let root = store.prepare(&block([1])).unwrap().root();
    // All of the table, and some of every section. Only a whole read uses the checksum in the frame.
    let (table, rest) = (page.at.start + 16..page.at.start + 730, page.at.start + 730..page.at.end);
    for at in table.chain(rest.step_by(97)) {
        let disk = sound.copy();
        let store = disk.open_store(options()).unwrap();
        disk.flip_bit(&path, at);
        in_case(at, || {
            let reads = Vec::from_iter(slots.iter().map(|it| slot(&store, *it)));
            assert!(reads.iter().any(Result::is_err));
            for read in reads {
                assert!(matches!(read, Err(Error::Damaged(_))) || read == Ok(seven()), "{read:?}");
            }
            let planned = store.prepare(&block([1])).map(|it| it.root());
            assert!(matches!(planned, Err(Error::Damaged(_))) || planned == Ok(root));
        });
    }
}

#[test]
fn parity_mends_a_sector_that_only_a_read_of_one_section_meets() {
    let (sound, store, path, page) = with_one_page();
    let changed = Vec::from_iter(0..10);
    let root = store.prepare(&block(changed.clone())).unwrap().root();
    for start in (page.at.start..page.at.end).step_by(4096).map(|at| at / 4096 * 4096) {
        for harm in [SectorHarm::Zeros, SectorHarm::Flip, SectorHarm::Unreadable] {
            let disk = sound.copy();
            let store = disk.open_store(options()).unwrap();
            disk.harm_sector(&path, start..disk.size(&path).min(start + 4096), harm);
            in_case(format_args!("{harm:?} at {start}"), || {
                assert_eq!(store.prepare(&block(changed.clone())).unwrap().root(), root);
                assert!((0..SLOTS).all(|at| slot(&store, at) == Ok(seven())));
            });
        }
    }
}

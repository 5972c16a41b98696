//! Reading a page in parts: what that copies, and what becomes of damage in a part. The pages have their real size.

use std::path::PathBuf;

use alloy_primitives::{B256, U256};
use larkspur_chain::Block;
use larkspur_simfs::{Holds, Record, SectorHarm, SimFs, StoreFile};
use larkspur_store::{Error, Options, Store};
use larkspur_trie::Tree;
use rayon::prelude::*;

use crate::crashes::{CRASHES, ERRORS, crashed, is_log};
use crate::layout::{change, commit, key, next_header, options};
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

/// So many blocks of two slots each give the page several deltas, and then a new base.
const BLOCKS: u64 = 20;

/// Every block takes a file, so that there is some compaction.
fn small_files() -> Options {
    Options { retained_roots: 2, file_bytes: 4_000, ..options() }
}

/// Takes the store from wherever it is to the last of those blocks. `confirmed` gets the number of each.
fn follow(disk: &SimFs, mut confirmed: impl FnMut(u64)) -> Result<(), Error> {
    let mut store = disk.open_store(small_files())?;
    for done in store.head().unwrap().number - 1..BLOCKS {
        let prepared = store.prepare(&block([2 * done, 2 * done + 1]))?;
        let header = next_header(&store, prepared.root());
        store.commit(prepared, header)?;
        confirmed(done + 1);
    }
    store.reclaim()
}

/// Checks that the store on `disk` is whole after `confirmed` blocks or one more, and can take the rest.
fn assert_goes_on(disk: &SimFs, confirmed: u64) {
    for allowed in [confirmed..=confirmed + 1, BLOCKS..=BLOCKS] {
        let store = disk.open_store(small_files()).unwrap();
        let done = store.head().unwrap().number - 1;
        assert!(allowed.contains(&done), "it has {done} blocks");
        for at in 0..2 * BLOCKS + 1 {
            assert_eq!(slot(&store, at), Ok(if at < 2 * done { U256::from(9) } else { seven() }));
        }
        store.audit(drop).unwrap();
        drop(store);
        follow(disk, drop).unwrap();
    }
}

fn cold_with_one_page() -> SimFs {
    let disk = SimFs::cold();
    let mut store = disk.open_store(small_files()).unwrap();
    commit(&mut store, [change(key(0), (0..SLOTS).map(key), &[7; 32])]);
    disk.copy()
}

#[test]
fn a_crash_at_any_call_of_a_cold_store_that_reads_sections_loses_no_block() {
    let disk = cold_with_one_page();
    let mut confirmed_at = Vec::new();
    let (followed, moments) = disk.record(|| follow(&disk, |_| confirmed_at.push(disk.changes())));
    followed.unwrap();
    moments.par_iter().enumerate().for_each(|(at, moment)| {
        let confirmed = confirmed_at.partition_point(|changes| *changes <= at as u64) as u64;
        for way in 0..CRASHES.len() {
            in_case(format_args!("change {at}, crash {way}"), || {
                assert_goes_on(&crashed(moment, way, at), confirmed);
            });
        }
    });
}

#[test]
fn the_failure_of_any_call_of_a_cold_store_that_reads_sections_loses_no_block() {
    let sound = cold_with_one_page();
    let counted = sound.copy();
    follow(&counted, drop).unwrap();
    (0..counted.calls()).into_par_iter().for_each(|call| {
        let (disk, mut confirmed) = (sound.copy(), 0);
        disk.fail_after(call, ERRORS[call as usize % ERRORS.len()]);
        follow(&disk, |done| confirmed = done).ok();
        in_case(format_args!("call {call}"), || assert_goes_on(&disk.copy(), confirmed));
    });
}

//! What a start after a crash reads does not grow with the store, and the scrub reads the rest in order.

use std::cell::{Cell, RefCell};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_chain::Block;
use larkspur_simfs::{SectorHarm, SimFs};
use larkspur_store::{Error, Options, ParityCheck, Result, Store};
use larkspur_trie::{EMPTY_CODE, Proven};

use crate::crashes::is_log;
use crate::layout::{change, commit, commit_block, key, with_code};

const MIB: u64 = 1 << 20;

fn read_bytes<T>(disk: &SimFs, work: impl FnOnce() -> T) -> (T, u64) {
    let before = disk.traffic().read_bytes;
    (work(), disk.traffic().read_bytes - before)
}

/// A store of 320 MiB that has crashed, and the larger files of its log.
fn large() -> (SimFs, Vec<PathBuf>) {
    let disk = SimFs::default();
    let mut store = disk.open_store(Options::default()).unwrap();
    let code = |at: u32| Bytes::from((!at).to_be_bytes().repeat(1 << 16));
    for first in (0..1_280).step_by(4) {
        store.write(&Proven::from_codes((first..first + 4).map(code).collect())).unwrap();
    }
    store.reader().checkpoint().unwrap();
    drop(store);
    let is_large = |path: &PathBuf| is_log(path) && disk.size(path) as u64 > MIB;
    let files = disk.files().into_iter().filter(is_large).collect();
    (disk, files)
}

fn is_damage(outcome: Result<bool>) -> bool {
    matches!(outcome, Err(Error::Damaged(_)))
}

#[test]
fn the_check_after_a_crash_reads_the_newest_256_mib_and_the_files_without_parity() {
    let (disk, files) = large();
    let open = || disk.open_store(Options::default()).unwrap();
    let store = open();
    let (checked, bytes) = read_bytes(&disk, || store.reader().check_files(|| true));
    assert!(checked == Ok(true) && (255 * MIB..257 * MIB).contains(&bytes), "{bytes}");
    drop(store);

    // That is more than parity can mend.
    let ruin = |path| disk.harm_sector(path, 100_000..200_000, SectorHarm::Zeros);
    let sound = disk.read(&files[0]);
    ruin(&files[0]);
    assert_eq!(open().reader().check_files(|| true), Ok(true));
    assert!(is_damage(open().reader().scrub(|| true)));
    assert!(is_damage(open().reader().check_all_files(|| true)));
    disk.lose_parity(&files[0]);
    assert!(is_damage(open().reader().check_files(|| true)));

    disk.replace(&files[0], Some(sound));
    assert_eq!(open().reader().check_files(|| true), Ok(true));
    ruin(&files[files.len() / 2]);
    assert!(is_damage(open().reader().check_files(|| true)));
}

#[test]
fn a_bad_sector_in_the_newest_file_costs_a_start_under_four_mib_of_reads() {
    let (disk, files) = large();
    let start = || {
        let store = disk.open_store(Options::default()).unwrap();
        assert_eq!(store.reader().check_files(|| true), Ok(true));
    };
    start();
    let ((), usual_bytes) = read_bytes(&disk, start);
    let newest = &files[files.len() - 1];
    for harm in SectorHarm::ALL {
        disk.harm_sector(newest, 8_192..12_288, harm);
        let ((), bytes) = read_bytes(&disk, start);
        assert!(bytes < usual_bytes + 4 * MIB, "{harm:?}: {bytes} for {usual_bytes}");
    }
}

/// A store of 4,096 pages, most of which have a delta.
fn aged(disk: &SimFs) -> Store {
    const SLOTS: u64 = 100_000;
    let options = Options { page_bytes: 4 << 10, retained_roots: 1, ..Options::default() };
    let mut store = disk.open_store(options).unwrap();
    let account = B256::repeat_byte(7);
    commit(&mut store, [change(account, (0..SLOTS).map(key), &[0xff; 32])]);
    for first in (0..8_000).step_by(200) {
        commit(&mut store, [change(account, (first..first + 200).map(key), &[1; 32])]);
    }
    assert!(store.reader().sizes().unwrap().deltas > 3_000 * 100);
    store
}

#[test]
fn the_scrub_of_an_aged_store_takes_a_few_reads_between_pauses_and_not_one_for_each_delta() {
    let disk = SimFs::default();
    let store = aged(&disk);
    let (before, rounds) = (Cell::new(disk.reads()), RefCell::new(Vec::new()));
    let pause = || {
        rounds.borrow_mut().push(disk.reads() - before.replace(disk.reads()));
        true
    };
    assert_eq!(store.reader().scrub(pause), Ok(true));
    pause();
    assert!(rounds.borrow().iter().all(|reads| *reads <= 33), "{rounds:?}");
    assert!(rounds.borrow().iter().sum::<u64>() < 50, "{rounds:?}");
}

#[test]
fn an_opening_replays_at_most_256_mib_of_a_follower_with_a_large_index() {
    let disk = SimFs::default();
    let options = Options { page_bytes: 100, retained_roots: 1, ..Options::default() };
    let mut store = disk.open_store(options.clone()).unwrap();
    let mut keys = Vec::from_iter((0..400_000).map(key));
    keys.sort();
    let mut import = store.import();
    keys.iter().for_each(|key| import.slot(B256::ZERO, *key, &[1; 32]).unwrap());
    import.account(B256::ZERO, 0, Default::default(), EMPTY_CODE).unwrap();
    import.finish().unwrap();
    let index_bytes = store.reader().sizes().unwrap().index;
    assert!(32 * index_bytes > 380 * MIB, "{index_bytes}");
    for number in 1..=90u32 {
        let code = Bytes::from(number.to_be_bytes().repeat(1 << 20));
        let accounts = vec![with_code(key(number.into()), &code)];
        commit_block(&mut store, Block { accounts, codes: vec![code] });
    }
    drop(store);
    let (_, bytes) = read_bytes(&disk, || disk.open_store(options).unwrap());
    assert!(bytes < 256 * MIB + 2 * index_bytes, "{bytes}");
}

#[test]
fn an_opening_does_not_read_small_codes_that_lie_scattered_among_large_ones() {
    let disk = SimFs::default();
    let mut store = disk.open_store(Options::default()).unwrap();
    let code = |at: u32, words| Bytes::from(at.to_be_bytes().repeat(words));
    let mut import = store.import();
    for at in 0..1_000 {
        import.code(&code(at, 10)).unwrap();
        import.code(&code(at, 20_000)).unwrap();
    }
    import.finish().unwrap();
    store.close().unwrap();
    let before = disk.reads();
    let store = disk.open_store(Options::default()).unwrap();
    assert!(disk.reads() - before < 200, "{}", disk.reads() - before);
    for code in (0..1_000).map(|at| code(at, 10)) {
        assert_eq!(store.reader().code(&keccak256(&code)), Ok(Some(code)));
    }
}

#[test]
fn the_check_by_parity_reads_a_store_once_and_finds_what_parity_cannot_mend() {
    let (disk, files) = large();
    let check = || Store::check_device_by_parity(Arc::new(disk.clone()), Path::new(SimFs::STORE));
    let (checked, bytes) = read_bytes(&disk, check);
    assert!(checked == Ok(ParityCheck::default()) && bytes < 400 * MIB, "{checked:?}, {bytes}");
    disk.harm_sector(&files[0], 8_192..12_288, SectorHarm::Zeros);
    assert_eq!(check().unwrap().unlike_parity.len(), 1);
    disk.harm_sector(&files[0], 100_000..200_000, SectorHarm::Zeros);
    assert!(matches!(check(), Err(Error::Damaged(_))));
}

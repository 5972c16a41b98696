//! A store that is larger than the page cache: it holds its deltas in memory, and folds them when they outgrow that.

use alloy_primitives::B256;
use larkspur_chain::Block;
use larkspur_simfs::{Holds, Record, SimFs, StoreFile};
use larkspur_store::{Error, Options, Scans, Sender, Sizes, Store};
use larkspur_trie::{Span, Tree};

use crate::crashes::is_log;
use crate::layout::{change, commit, key, next_header};

const ACCOUNT: B256 = B256::repeat_byte(7);

/// They make 256 pages of 12 kB.
const SLOTS: u64 = 46_000;

const BLOCK_SLOTS: u64 = 4;

/// About what the history takes, and what is set aside for compaction.
const OTHER_BYTES: usize = 470_000;

fn options(delta_bytes: usize) -> Options {
    Options { retained_roots: 1, file_bytes: 50_000, delta_bytes, ..Options::default() }
}

/// A store without deltas, whose pages lie in the order of their keys, in many files.
fn young(disk: &SimFs, options: Options) -> Store {
    let mut store = disk.open_store(options).unwrap();
    let mut keys = Vec::from_iter((0..SLOTS).map(key));
    keys.sort();
    for keys in keys.chunk_by(|a, b| a[0] >> 4 == b[0] >> 4) {
        commit(&mut store, [change(ACCOUNT, keys.iter().copied(), &[0xff; 32])]);
    }
    store
}

/// Gives the first `slots` another value, a few in each block.
fn age(store: &mut Store, slots: u64) {
    for first in (0..slots).step_by(BLOCK_SLOTS as usize) {
        commit(store, [change(ACCOUNT, (first..first + BLOCK_SLOTS).map(key), &[1; 32])]);
        while store.maintain().unwrap() {}
    }
    while store.maintain().unwrap() {}
}

#[test]
fn a_cold_store_folds_its_deltas_though_it_has_no_time_between_blocks() {
    let deltas = |delta_bytes| {
        let mut store = young(&SimFs::cold(), options(delta_bytes));
        for first in (0..2_400).step_by(BLOCK_SLOTS as usize) {
            commit(&mut store, [change(ACCOUNT, (first..first + BLOCK_SLOTS).map(key), &[1; 32])]);
        }
        store.reader().sizes().unwrap().deltas
    };
    let (usual_bytes, folded_bytes) = (deltas(0), deltas(OTHER_BYTES + 120_000));
    assert!(folded_bytes < usual_bytes * 2 / 3, "{folded_bytes} of {usual_bytes}");
}

/// The reads of files that it takes to read each of the first 200 slots, which must have been changed.
fn reads_for_200(disk: &SimFs, store: &Store) -> u64 {
    let (_, view) = store.reader().latest().unwrap();
    let before = disk.reads();
    for slot in 0..200 {
        assert_eq!(view.cursor().get(Tree::Storage(ACCOUNT), &key(slot)), Ok(Some(vec![1; 32])));
    }
    disk.reads() - before
}

/// The same if no page has a delta.
fn reads_without_deltas() -> u64 {
    let disk = SimFs::default();
    let mut store = disk.open_store(options(0)).unwrap();
    commit(&mut store, [change(ACCOUNT, (0..SLOTS).map(key), &[1; 32])]);
    reads_for_200(&disk, &store)
}

#[test]
fn a_cold_store_reads_no_delta_from_its_files_once_it_is_warm_and_an_opening_does_not_wait_for_that()
 {
    let disk = SimFs::cold();
    let mut store = young(&disk, options(1 << 20));
    age(&mut store, 600);
    assert!(reads_for_200(&disk, &store) <= reads_without_deltas());

    store.close().unwrap();
    let mut store = disk.open_store(options(1 << 20)).unwrap();
    assert!(reads_for_200(&disk, &store) > reads_without_deltas());
    commit(&mut store, [change(ACCOUNT, (1_000..1_004).map(key), &[1; 32])]);
    age(&mut store, 0);
    assert!(reads_for_200(&disk, &store) <= reads_without_deltas());
}

/// The size of the deltas after much ageing, and all that has been written for it.
fn aged(disk: &SimFs, delta_bytes: usize) -> (u64, u64) {
    let mut store = young(disk, options(delta_bytes));
    let before = disk.traffic().written_bytes;
    age(&mut store, 2_400);
    store.audit(drop).unwrap();
    (store.reader().sizes().unwrap().deltas, disk.traffic().written_bytes - before)
}

#[test]
fn deltas_are_folded_only_in_a_cold_store_that_can_then_hold_most_of_them() {
    let room_bytes = 120_000;
    let (usual_bytes, usual_written) = aged(&SimFs::default(), 0);
    assert_eq!(aged(&SimFs::default(), OTHER_BYTES + room_bytes), (usual_bytes, usual_written));

    let (folded_bytes, folded_written) = aged(&SimFs::cold(), OTHER_BYTES + room_bytes);
    assert!(folded_bytes < usual_bytes * 2 / 3, "{folded_bytes} of {usual_bytes}");
    assert!(folded_written < usual_written + 2_400 * 4_000, "{folded_written}, {usual_written}");

    for delta_bytes in [OTHER_BYTES, 1 << 30] {
        let (bytes, _) = aged(&SimFs::cold(), delta_bytes);
        assert!(bytes > usual_bytes * 4 / 5, "{bytes} of {usual_bytes}");
    }
}

/// Ages a cold store, with an answer before each block. If it `has_gaps`, another answer and one step of maintenance
/// follow each block. It must keep its size limit throughout.
fn aged_beside_answers(options: Options, has_gaps: bool) -> Sizes {
    let mut store = young(&SimFs::cold(), options);
    let check_and_answer = |store: &Store| {
        let used = store.reader().disk_use().unwrap();
        assert!(used.bytes <= used.limit_bytes, "{used:?}");
        store.reader().read_scans_ahead(Scans::Storage(&[ACCOUNT], Span::ALL), 1, || true);
    };
    check_and_answer(&store);
    for first in (0..2_400).step_by(BLOCK_SLOTS as usize) {
        commit(&mut store, [change(ACCOUNT, (first..first + BLOCK_SLOTS).map(key), &[1; 32])]);
        check_and_answer(&store);
        if has_gaps {
            store.maintain().unwrap();
            check_and_answer(&store);
        }
    }
    store.reader().sizes().unwrap()
}

#[test]
fn answers_that_never_end_do_not_keep_deltas_from_being_folded() {
    for has_gaps in [false, true] {
        let usual_bytes = aged_beside_answers(options(0), has_gaps).deltas;
        let folded_bytes = aged_beside_answers(options(OTHER_BYTES + 120_000), has_gaps).deltas;
        assert!(folded_bytes < usual_bytes * 2 / 3, "{folded_bytes} of {usual_bytes}");
    }
}

#[test]
fn folding_waits_for_answers_until_the_deltas_have_grown_by_a_sixteenth() {
    let written = |has_answers: bool| {
        let disk = SimFs::cold();
        let mut store = young(&disk, options(1 << 30));
        age(&mut store, 2_400);
        store.close().unwrap();
        let mut store = disk.open_store(options(OTHER_BYTES + 120_000)).unwrap();
        let before = disk.traffic().written_bytes;
        for first in (0..80).step_by(BLOCK_SLOTS as usize) {
            commit(&mut store, [change(ACCOUNT, (first..first + BLOCK_SLOTS).map(key), &[2; 32])]);
            if has_answers {
                store.reader().read_scans_ahead(Scans::Storage(&[ACCOUNT], Span::ALL), 1, || true);
            }
            store.maintain().unwrap();
        }
        disk.traffic().written_bytes - before
    };
    let (beside_answers, alone) = (written(true), written(false));
    assert!(beside_answers < alone / 2, "{beside_answers} and {alone}");
}

/// Writes over twice the store's size in blocks, with no time between them. Returns whether a file was compacted away.
fn compacts_in_blocks(disk: &SimFs, store: &mut Store) -> bool {
    let files = Vec::from_iter(disk.files().into_iter().filter(|path| is_log(path)));
    for block in 0..200 {
        let slots = (0..SLOTS).map(key).filter(|key| key[0] / 4 == block % 64 && key[0] % 4 > 0);
        commit(store, [change(ACCOUNT, slots, &[block + 1; 32])]);
        let used = store.reader().disk_use().unwrap();
        assert!(used.bytes <= used.limit_bytes, "{used:?}");
    }
    let left = disk.files();
    files.iter().any(|path| !left.contains(path))
}

#[test]
fn a_cold_store_that_has_room_compacts_only_between_blocks() {
    let cached = SimFs::default();
    assert!(compacts_in_blocks(&cached, &mut young(&cached, options(0))));

    let disk = SimFs::cold();
    let mut store = young(&disk, options(0));
    while store.maintain().unwrap() {}
    assert!(!compacts_in_blocks(&disk, &mut store));
    assert!(store.has_put_off_compaction());
    while store.maintain().unwrap() {}
    assert!(disk.used_bytes() < cached.used_bytes() * 5 / 4);
}

#[test]
fn a_cold_store_keeps_its_size_limit_though_it_has_no_time_between_blocks() {
    let disk = SimFs::cold();
    let mut store = young(&disk, Options { slack_bytes: 1 << 20, ..options(0) });
    assert!(compacts_in_blocks(&disk, &mut store));
}

fn is_delta(record: &Record) -> bool {
    matches!(record.holds(), Holds::Leaves(Tree::Storage(_), _)) && record.at.len() < 3_000
}

#[test]
fn a_delta_in_memory_hides_no_damage_from_a_scrub_or_a_check() {
    type Check = fn(&Store) -> Result<(), Error>;
    let checks: [Check; 4] = [
        |store| store.reader().scrub(|| true).map(drop),
        |store| store.reader().check_files(|| true).map(drop),
        |store| store.check_hashes(|| true).map(drop),
        |store| store.audit(drop).map(drop),
    ];
    for check in checks {
        let disk = SimFs::cold();
        let mut store = young(&disk, options(1 << 20));
        age(&mut store, 200);
        for path in disk.files().iter().filter(|path| is_log(path)) {
            for delta in StoreFile::read(&disk, path).records.iter().filter(|it| is_delta(it)) {
                disk.flip_bit(path, delta.at.end - 1);
            }
        }
        reads_for_200(&disk, &store);
        assert!(matches!(check(&store), Err(Error::Damaged(_))));
    }
}

#[test]
fn compaction_in_a_cold_store_brings_a_page_back_among_its_siblings() {
    let reads_of_scan = |disk: &SimFs, store: &Store| {
        let (_, view) = store.reader().latest().unwrap();
        let before = disk.reads();
        assert!(view.cursor().scan(Tree::Storage(ACCOUNT), &B256::ZERO, |_, _| true).unwrap());
        disk.reads() - before
    };
    let disk = SimFs::cold();
    let mut store = young(&disk, options(OTHER_BYTES + 120_000));
    age(&mut store, 200);
    let in_order = reads_of_scan(&disk, &store);
    // Too many changes for a delta, to three pages of each branch.
    for page in (0..=255u8).filter(|page| [2, 5, 11].contains(&(page % 16))) {
        let slots = (0..SLOTS).map(key).filter(|key| key[0] == page);
        commit(&mut store, [change(ACCOUNT, slots, &[2; 32])]);
    }
    age(&mut store, 0);
    let scattered = reads_of_scan(&disk, &store);
    assert!(scattered > in_order * 3 / 2, "{scattered} for {in_order}");
    age(&mut store, 3_000);
    let gathered = reads_of_scan(&disk, &store);
    assert!(gathered < in_order * 3 / 2, "{gathered} for {in_order}, after {scattered}");
}

#[test]
fn a_cold_store_merges_no_blocks_before_it_knows_how_much_memory_one_takes() {
    for (disk, first_merged) in [(SimFs::cold(), 1), (SimFs::default(), 3)] {
        young(&disk, options(0)).close().unwrap();
        let mut store = disk.open_store(options(0)).unwrap();
        let accounts = vec![change(ACCOUNT, (0..100).map(key), &[1; 32])];
        let block = Block { accounts, codes: Vec::new() };
        let root = store.root_after(std::slice::from_ref(&block)).unwrap().unwrap();
        let blocks = vec![(next_header(&store, root), block.encode()); 3];
        assert_eq!(store.blocks_to_merge(&blocks), first_merged);
        store.apply(&blocks[..1], Sender::Peer).unwrap();
        assert_eq!(store.blocks_to_merge(&blocks), 3);
    }
}

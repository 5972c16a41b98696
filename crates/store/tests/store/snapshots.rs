//! The snapshot only saves time: the log alone gives the same state, and rot in what an opening reads
//! is found while the store is open.

use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;

use alloy_primitives::{B256, U256, keccak256};
use larkspur_chain::AccountState;
use larkspur_simfs::{Holds, Record, SimFs, StoreFile};
use larkspur_store::{Error, Options, Store};
use larkspur_trie::Proven;
use rayon::prelude::*;

use crate::crashes::{is_log, without_unsynced};
use crate::deletions::{CLEAR, copies, without_records};
use crate::world::{Summary, World, in_case, open_checked, options, sweep_seeds};

const SNAPSHOT: &str = "/state/index";

/// The store on a copy of `disk` that has lost its snapshot, after a repair.
pub(crate) fn rebuilt(disk: &SimFs, options: &Options) -> Store {
    let disk = disk.copy();
    disk.replace(Path::new(SNAPSHOT), None);
    disk.repair_store(options.clone()).unwrap();
    disk.open_store(options.clone()).unwrap()
}

/// Its blocks wipe trees, and empty pages of trees that live on.
#[test]
fn the_log_alone_gives_exactly_the_state_however_many_files_have_been_compacted_away() {
    sweep_seeds().flat_map(|seed| seed * 4..seed * 4 + 4).par_bridge().for_each(|seed| {
        let (mut world, disk) = (World::sized(seed, 100, 200), SimFs::default());
        let mut store = world.import(&disk, options());
        for block in 0..60 {
            world.follow(&mut store).unwrap();
            in_case(format_args!("seed {seed}, block {block}"), || {
                let rebuilt = rebuilt(&disk, &options());
                assert_eq!(Summary::of(&rebuilt), Summary::of(&store));
                rebuilt.audit(|_| {}).unwrap();
            });
        }
    });
}

/// A copy of `sound` with a flipped bit in the copies of the deletions that `choose` picks. That is given a place
/// in the list of them all, which has the file of each in the order of the log.
fn without_deletions(sound: &SimFs, choose: impl Fn(usize, &[&Path]) -> bool) -> SimFs {
    let (disk, copies) = (sound.copy(), copies(sound));
    let files = Vec::from_iter(copies.iter().map(|(path, _)| path.as_path()));
    for (at, (path, record)) in copies.iter().enumerate() {
        if choose(at, &files) {
            disk.flip_bit(path, record.at.end - 1);
        }
    }
    disk
}

fn is_first_of_its_file(at: usize, files: &[&Path]) -> bool {
    !files[..at].contains(&files[at])
}

/// Follows 40 blocks. After each it loses the copies that `choose` picks, and the snapshot too. Returns how often
/// that has cost the root, which a heal must then bring back.
fn roots_lost_with(choose: impl Fn(usize, &[&Path]) -> bool) -> usize {
    let (mut world, sound) = (World::sized(8, 100, 200), SimFs::default());
    let mut store = world.import(&sound, options());
    let mut lost_roots = 0;
    for _ in 0..40 {
        world.follow(&mut store).unwrap();
        let disk = without_deletions(&sound, &choose);
        let mut rebuilt = rebuilt(&disk, &options());
        if rebuilt.head() != store.head() {
            lost_roots += 1;
            world.finish(&store, &mut rebuilt);
            rebuilt.declare(world.header()).unwrap();
        }
        assert_eq!(rebuilt.stored_bytes(), store.stored_bytes());
        rebuilt.audit(|_| {}).unwrap();
    }
    lost_roots
}

fn lose_snapshot_and_deletions(choose: impl Fn(usize, &[&Path]) -> bool) {
    assert_eq!(roots_lost_with(choose), 0, "pages that were deleted have come back");
}

#[test]
fn the_loss_of_the_snapshot_and_of_the_last_deletions_does_not_cost_the_root() {
    lose_snapshot_and_deletions(|at, all| at + 1 == all.len());
}

#[test]
fn the_loss_of_the_snapshot_and_of_the_deletions_in_one_file_does_not_cost_the_root() {
    lose_snapshot_and_deletions(|at, files| files.last() == Some(&files[at]));
    lose_snapshot_and_deletions(|at, files| files.last() != Some(&files[at]));
}

#[test]
fn the_loss_of_the_snapshot_and_of_the_first_deletions_of_every_file_does_not_cost_the_root() {
    lose_snapshot_and_deletions(is_first_of_its_file);
}

#[test]
fn the_loss_of_the_snapshot_and_of_all_deletions_does_not_cost_the_root() {
    let lost_roots = roots_lost_with(|_, _| true);
    assert!(lost_roots <= 12, "it has become worse: {lost_roots} of 40");
    assert_eq!(lost_roots, 0, "pages that were deleted have come back");
}

/// An older one may be left, which knows nothing of what was deleted since.
#[test]
fn the_loss_of_the_snapshot_and_of_two_copies_of_its_deletions_does_not_cost_the_root() {
    lose_snapshot_and_deletions(|at, all| at + 2 >= all.len());
}

/// Where keys are hashes, this and a wiped tree are how pages come to lie under an empty path.
#[test]
fn the_loss_of_the_snapshot_and_of_all_deletions_does_not_bring_back_a_tree_that_went_inline() {
    let options =
        Options { page_bytes: 4_000, file_bytes: 100_000, retained_roots: 1, ..options() };
    let (mut world, sound) = (World::sized(0, 0, 0), SimFs::default());
    // This keeps the file with the tree's pages from being compacted.
    world.codes.push(vec![9; 90_000].into());
    let state =
        AccountState { nonce: 1, balance: U256::ZERO, code_hash: keccak256(&world.codes[4]) };
    world.set(&[(B256::ZERO, Some(state))], &[]);
    world.large_block(100, 0, 0);
    drop(world.import(&sound, options.clone()));
    let mut store = sound.open_store(options.clone()).unwrap();
    let block = world.large_block(0, 0, 0xf0);
    world.commit(&mut store, block).unwrap();
    while sound.files().contains(&"/state/00000002.log".into()) {
        let block = world.large_block(0, 1, 0);
        world.commit(&mut store, block).unwrap();
    }
    for (path, record) in copies(&sound) {
        sound.flip_bit(&path, record.at.end - 1);
    }
    let rebuilt = rebuilt(&sound, &options);
    assert_eq!(rebuilt.head(), Some(world.header()));
    rebuilt.audit(|_| {}).unwrap();
}

/// A store that has lost its snapshot and the copies that `choose` picks, in which a block has emptied `deleted`
/// pages of a tree whose 256 pages have not changed otherwise. Returns whether a repair finds its root.
fn finds_deleted_among_old_pages(deleted: u8, choose: impl Fn(usize, &[&Path]) -> bool) -> bool {
    // The delta that names the holes can keep the clear records' file from being compacted.
    finds_deleted_after(deleted, |disk| {
        without_deletions(&without_records(disk, &[CLEAR]), &choose)
    })
}

/// The same after any `harm`.
fn finds_deleted_after(deleted: u8, harm: impl Fn(&SimFs) -> SimFs) -> bool {
    let options =
        Options { page_bytes: 2_000, file_bytes: 100_000, retained_roots: 1, ..options() };
    let (mut world, sound) = (World::sized(0, 0, 0), SimFs::default());
    world.large_block(5_000, 0, 0);
    drop(world.import(&sound, Options { file_bytes: 1 << 20, ..options.clone() }));
    let mut store = sound.open_store(options.clone()).unwrap();
    let block = world.large_block(0, 0, deleted);
    world.commit(&mut store, block).unwrap();
    while sound.files().contains(&"/state/00000002.log".into()) {
        let block = world.large_block(0, 0, 0);
        world.commit(&mut store, block).unwrap();
    }
    assert!(sound.files().contains(&"/state/00000001.log".into()), "the deleted pages are gone");
    rebuilt(&harm(&sound), &options).head() == Some(world.header())
}

#[test]
fn a_spare_copy_tells_which_of_hundreds_of_old_pages_were_deleted() {
    for deleted in [2, 8] {
        assert!(finds_deleted_among_old_pages(deleted, is_first_of_its_file));
    }
}

#[test]
fn the_hashes_tell_which_two_of_hundreds_of_old_pages_were_deleted() {
    assert!(finds_deleted_among_old_pages(0, |_, _| true), "a store without deletions needs them");
    assert!(
        finds_deleted_among_old_pages(2, |_, _| true),
        "pages that were deleted have come back"
    );
}

#[test]
fn the_hashes_tell_which_eight_of_hundreds_of_old_pages_were_deleted() {
    assert!(
        finds_deleted_among_old_pages(8, |_, _| true),
        "pages that were deleted have come back"
    );
}

/// A copy of `sound` without clear records or holes, as format 10 may be. Each record says that its branches have all children.
fn without_holes(sound: &SimFs) -> SimFs {
    let disk = sound.copy();
    for path in disk.files().into_iter().filter(|path| is_log(path)) {
        let mut file = StoreFile::read(&disk, &path);
        for record in &mut file.records {
            let holes = record.holes();
            for fork in record.payload[holes].chunks_mut(4) {
                fork[0] = fork[1];
                fork[2..].fill(0xff);
            }
        }
        file.write(&disk, &path);
    }
    without_records(&disk, &[CLEAR])
}

#[test]
fn a_search_finds_two_deleted_pages_among_hundreds_where_no_record_names_holes() {
    assert!(finds_deleted_after(2, |disk| without_deletions(&without_holes(disk), |_, _| true)));
}

#[test]
fn a_search_finds_a_deleted_range_of_many_pages_where_no_record_names_holes() {
    assert!(finds_deleted_after(40, |disk| without_deletions(&without_holes(disk), |_, _| true)));
}

/// A repair asks whether to go on once for each equal share of a search's work.
#[test]
fn a_search_for_deleted_pages_gives_up_no_later_in_a_deep_tree() {
    let options = Options { file_bytes: 100_000, retained_roots: 1, ..options() };
    let (mut world, sound) = (World::sized(0, 0, 0), SimFs::default());
    // This keeps the file with the tree's pages from being compacted.
    world.codes.push(vec![9; 500_000].into());
    let code_hash = keccak256(&world.codes[4]);
    let state = AccountState { nonce: 1, balance: U256::MAX, code_hash };
    // Two pages of four accounts lie beside each nibble of one path.
    let page = |depth: usize, nibble: u8, state| {
        (0..4).map(move |last: u8| {
            let key = (U256::from(nibble) << (252 - 4 * depth)) + U256::from(last);
            (B256::from(key), state)
        })
    };
    let places = (0..60).rev().flat_map(|depth| [(depth, 1), (depth, 2)]);
    world.set(&Vec::from_iter(places.flat_map(|(at, nibble)| page(at, nibble, Some(state)))), &[]);
    drop(world.import(&sound, Options { file_bytes: 1 << 20, ..options.clone() }));
    let mut store = sound.open_store(options.clone()).unwrap();
    let block = world.set(&Vec::from_iter((0..8).rev().flat_map(|at| page(at, 2, None))), &[]);
    world.commit(&mut store, block).unwrap();
    while sound.files().contains(&"/state/00000002.log".into()) {
        let block = world.set(&[], &[]);
        world.commit(&mut store, block).unwrap();
    }
    let (disk, asked) = (without_deletions(&without_holes(&sound), |_, _| true), Cell::new(0));
    disk.replace(Path::new(SNAPSHOT), None);
    let go_on = || {
        asked.set(asked.get() + 1);
        true
    };
    Store::repair_on(Arc::new(disk), SimFs::STORE, options, go_on).unwrap();
    assert!((128..150).contains(&asked.get()), "it has asked {} times", asked.get());
}

/// A store that has a snapshot, several files after it, and none of its first ones.
fn followed() -> SimFs {
    let (mut world, disk) = (World::sized(0, 60, 100), SimFs::default());
    let mut store = world.import(&disk, options());
    let tail_files = || {
        let files = disk.files();
        let first = StoreFile::read(&disk, Path::new(SNAPSHOT)).header[4] >> 32;
        let first = format!("/state/{first:08}.log");
        files.iter().filter(|path| is_log(path) && path.as_path() >= Path::new(&first)).count()
    };
    while disk.files().contains(&"/state/00000001.log".into()) || tail_files() < 2 {
        world.follow(&mut store).unwrap();
    }
    disk.copy()
}

/// The file of the spare deletions has no live records, so an opening does not notice if it is a twin's.
#[test]
fn a_header_that_is_a_twins_does_not_hide_what_is_live_in_the_file_before() {
    let (world, disk) = (World::sized(0, 60, 100), SimFs::default());
    drop(world.import(&disk, Options { file_bytes: 1 << 20, ..options() }));
    disk.repair_store(options()).unwrap();
    let second = Path::new("/state/00000002.log");
    let mut file = StoreFile::read(&disk, second);
    file.header[4] -= 3_000;
    file.write(&disk, second);
    assert_eq!(rebuilt(&disk, &options()).head(), Some(world.header()));
}

/// Does `harm` under an open store. If a command would then fail, and no page or code is harmed,
/// the store must find that and put it right. Returns whether it had to.
fn is_put_right(sound: &SimFs, harm: impl FnOnce(&SimFs)) -> bool {
    let disk = sound.copy();
    let command = || Store::open_while_in_use_on(Arc::new(disk.clone()), SimFs::STORE);
    let mut store = disk.open_store(options()).unwrap();
    let held = store.reader().held();
    assert!(store.reader().rehearse_opening(|| true).unwrap().is_empty());
    harm(&disk);
    if store.reader().scrub(|| true).is_err() || command().is_ok() {
        return false;
    }
    assert_eq!(store.reader().rehearse_opening(|| true).unwrap().len(), 1);
    while store.maintain().unwrap() {}
    assert_eq!(store.reader().held(), held);
    assert!(store.reader().rehearse_opening(|| true).unwrap().is_empty());
    command().unwrap().audit(|_| {}).unwrap();
    assert_eq!(open_checked(&without_unsynced(&disk)).unwrap().head(), store.head());
    true
}

#[test]
fn rot_that_only_an_opening_would_meet_is_found_and_put_right_while_the_roots_stay_held() {
    let sound = followed();
    let mut places = Vec::new();
    for path in sound.files().into_iter().filter(|path| is_log(path) || path.ends_with("index")) {
        let records = StoreFile::read(&sound, &path).records;
        let offsets = records.iter().map(|record| record.at.end - 1).chain([20]);
        places.extend(offsets.map(|offset| (path.clone(), offset)));
    }
    let put_right = Vec::from_par_iter(places.par_iter().filter(|(path, offset)| {
        in_case(format_args!("byte {offset} of {path:?}"), || {
            is_put_right(&sound, |disk| disk.flip_bit(path, *offset))
        })
    }));
    assert!(put_right.iter().any(|(path, _)| is_log(path)));
    assert!(put_right.iter().any(|(path, _)| path.ends_with("index")));
    assert!(is_put_right(&sound, |disk| disk.replace(Path::new(SNAPSHOT), None)));
}

#[test]
fn a_store_that_is_closed_right_after_such_rot_was_found_opens_without_a_repair() {
    let disk = followed();
    let store = disk.open_store(options()).unwrap();
    disk.flip_bit(Path::new(SNAPSHOT), 100);
    assert_eq!(store.reader().rehearse_opening(|| true).unwrap(), ["index"]);
    store.close().unwrap();
    open_checked(&disk).unwrap();
}

#[test]
fn scrubs_that_are_each_stopped_early_come_to_the_end_of_the_store_too() {
    let (world, disk) = (World::sized(0, 2_000, 100), SimFs::default());
    let mut store = world.import(&disk, options());
    // Each of these is a round of its own.
    for byte in 1..5 {
        store.write(&Proven::from_codes(vec![vec![byte; 1 << 20].into()])).unwrap();
    }
    store.write(&Proven::from_codes(vec![vec![9; 100].into()])).unwrap();
    let last = disk.files().into_iter().rfind(|path| is_log(path)).unwrap();
    let is_ours = |record: &Record| record.holds() == Holds::Code(keccak256([9; 100]));
    let code = StoreFile::read(&disk, &last).records.into_iter().find(is_ours).unwrap();
    disk.flip_bit(&last, code.at.end - 1);
    let scrub_one_round = || {
        let is_first = Cell::new(true);
        store.reader().scrub(|| is_first.replace(false))
    };
    assert!((0..100).any(|_| matches!(scrub_one_round(), Err(Error::Damaged(_)))));
}

#[test]
fn an_opening_removes_the_draft_of_a_snapshot_that_was_never_finished() {
    let (disk, draft) = (followed(), Path::new("/state/index.draft"));
    disk.replace(draft, Some(vec![1; 1_000]));
    drop(disk.open_store(options()).unwrap());
    assert!(!disk.files().contains(&draft.into()));
}

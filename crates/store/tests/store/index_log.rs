//! Either copy of the index log gives the whole state. It stays short, it is all that an opening reads, and rot in it is
//! found while the store is open.

use std::cell::Cell;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use alloy_primitives::keccak256;
use larkspur_simfs::{Holds, Record, SectorHarm, SimFs, StoreFile};
use larkspur_store::{Error, Options, Store};
use larkspur_trie::Proven;
use rayon::prelude::*;

use crate::crashes::{is_log, without_unsynced};
use crate::harms::assert_repair_can_be_interrupted;
use crate::validator::{self, Validator, recover};
use crate::world::{self, Summary, World, in_case, open_checked, options, sweep_seeds};

/// Removes one copy, `a` or `b`, of the mark and of every file of the index log.
pub(crate) fn lose_copy(disk: &SimFs, side: &str) {
    for path in disk.files().into_iter().filter(|it| it.starts_with(SimFs::STORE)) {
        if SimFs::other_copy(&path).is_some() && path.extension() == Some(side.as_ref()) {
            disk.replace(&path, None);
        }
    }
}

/// The store on a copy of `disk` that has lost one copy of each. It needs no repair.
pub(crate) fn without_copy(disk: &SimFs, side: &str, options: &Options) -> Store {
    let disk = disk.copy();
    lose_copy(&disk, side);
    disk.open_store(options.clone()).unwrap()
}

/// Whether the first file of the index log has been cleaned away.
pub(crate) fn has_been_cleaned(disk: &SimFs) -> bool {
    !disk.files().contains(&"/state/index.00000001.a".into())
}

/// Both copies of each record of the index log, oldest first.
fn records(disk: &SimFs) -> Vec<([PathBuf; 2], Record)> {
    let of_file = |copies: [PathBuf; 2]| {
        StoreFile::read(disk, &copies[0]).records.into_iter().map(move |it| (copies.clone(), it))
    };
    disk.index_log_files().into_iter().flat_map(of_file).collect()
}

fn harmed(sound: &SimFs, paths: &[PathBuf], at: &Range<usize>, harm: SectorHarm) -> SimFs {
    let disk = sound.copy();
    paths.iter().for_each(|path| disk.harm_sector(path, at.clone(), harm));
    disk
}

/// A store whose index log has been cleaned, and whose first files have been compacted away.
fn followed() -> (World, SimFs) {
    let (mut world, disk) = (World::sized(0, 60, 100), SimFs::default());
    let mut store = world.import(&disk, options());
    while disk.files().contains(&"/state/00000001.log".into()) || !has_been_cleaned(&disk) {
        world.follow(&mut store).unwrap();
    }
    (world, disk.copy())
}

/// Its blocks wipe trees, and empty pages of trees that live on.
#[test]
fn either_copy_gives_exactly_the_state_however_many_files_have_been_compacted_and_cleaned_away() {
    sweep_seeds().flat_map(|seed| seed * 4..seed * 4 + 4).par_bridge().for_each(|seed| {
        let (mut world, disk) = (World::sized(seed, 100, 200), SimFs::default());
        let mut store = world.import(&disk, options());
        for block in 0..60 {
            world.follow(&mut store).unwrap();
            in_case(format_args!("seed {seed}, block {block}"), || {
                let opened = without_copy(&disk, ["a", "b"][block % 2], &options());
                assert_eq!(Summary::of(&opened), Summary::of(&store));
                opened.audit(|_| {}).unwrap();
            });
        }
        assert!(has_been_cleaned(&disk));
    });
}

#[test]
fn an_opening_reads_no_page_and_no_more_after_many_blocks_than_after_few() {
    let options = Options { page_bytes: 8_000, retained_roots: 1, ..options() };
    let (mut world, disk) = (World::sized(0, 0, 0), SimFs::default());
    world.codes = vec![vec![1; 600].into()];
    world.large_block(20_000, 0, 0);
    let mut store = world.import(&disk, options.clone());
    let index_bytes = store.reader().sizes().unwrap().index;
    for round in 0..100 {
        let block = world.large_block(0, 100, 0);
        world.commit(&mut store, block).unwrap();
        let killed = disk.copy();
        for path in killed.files().into_iter().filter(|path| is_log(path)) {
            killed.make_unreadable(&path, 48..usize::MAX);
        }
        let opened = killed.open_store(Options { read_only: true, ..options.clone() }).unwrap();
        assert_eq!(opened.head(), Some(world.header()));
        let read_bytes = killed.traffic().read_bytes;
        assert!(read_bytes < 3 * index_bytes, "block {round}: {read_bytes} for {index_bytes}");
    }
}

#[test]
fn rot_in_one_copy_is_found_and_put_right_while_the_roots_stay_held() {
    let (_, sound) = followed();
    let assert_is_put_right = |path: &Path, harm: &dyn Fn(&SimFs)| {
        let disk = sound.copy();
        let mut store = disk.open_store(options()).unwrap();
        let held = store.reader().held();
        assert!(store.reader().rehearse_opening(|| true).unwrap().is_empty());
        harm(&disk);
        let command = Store::open_while_in_use_on(Arc::new(disk.clone()), SimFs::STORE);
        assert_eq!(command.unwrap().head(), store.head());

        let name = path.file_name().unwrap().to_str().unwrap();
        assert_eq!(store.reader().rehearse_opening(|| true).unwrap(), [name]);
        while store.maintain().unwrap() {}
        assert_eq!(store.reader().held(), held);
        assert!(store.reader().rehearse_opening(|| true).unwrap().is_empty());
        let only_it = if name.ends_with('a') { "b" } else { "a" };
        assert_eq!(
            without_copy(&without_unsynced(&disk), only_it, &options()).head(),
            store.head()
        );
    };
    records(&sound).par_iter().enumerate().for_each(|(case, (copies, record))| {
        let path = &copies[case % 2];
        in_case(format_args!("{path:?}, {:?}", record.at), || {
            let harm = SectorHarm::ALL[case % 3];
            assert_is_put_right(path, &|disk| disk.harm_sector(path, record.at.clone(), harm));
        });
    });
    for path in sound.index_log_files().concat() {
        assert_is_put_right(&path, &|disk| disk.flip_bit(&path, 20));
        assert_is_put_right(&path, &|disk| disk.replace(&path, None));
    }
}

#[test]
fn rot_in_both_copies_under_an_open_store_is_put_right_from_its_memory() {
    let (world, sound) = followed();
    records(&sound).par_iter().for_each(|(copies, record)| {
        let disk = sound.copy();
        let mut store = disk.open_store(options()).unwrap();
        let held = store.reader().held();
        copies.iter().for_each(|path| disk.flip_bit(path, record.at.end - 1));
        assert_eq!(store.reader().rehearse_opening(|| true).unwrap().len(), 2);
        while store.maintain().unwrap() {}
        assert_eq!(store.reader().held(), held);
        let opened = open_checked(&without_unsynced(&disk)).unwrap();
        assert_eq!(opened.audit(|_| {}).unwrap().header, world.header());
    });
}

#[test]
fn rot_in_both_copies_that_only_cleaning_meets_is_put_right_from_the_memory_too() {
    let (mut world, disk) = followed();
    let mut store = disk.open_store(options()).unwrap();
    let oldest = disk.index_log_files().remove(0);
    oldest.iter().for_each(|path| disk.flip_bit(path, 100));
    while disk.files().contains(&oldest[0]) {
        world.follow(&mut store).unwrap();
    }
    assert_eq!(open_checked(&disk.copy()).unwrap().audit(|_| {}).unwrap().header, world.header());
}

#[test]
fn the_loss_of_one_copy_is_made_up_for_after_the_next_opening_without_a_scrub() {
    for (lost, left) in [("a", "b"), ("b", "a")] {
        let (world, disk) = followed();
        lose_copy(&disk, lost);
        disk.open_store(options()).unwrap().close().unwrap();
        assert_eq!(without_copy(&disk, left, &options()).head(), Some(world.header()));
    }
}

#[test]
fn each_copy_makes_up_for_other_records_of_the_other() {
    let (world, disk) = followed();
    for (case, (copies, record)) in records(&disk).into_iter().enumerate() {
        disk.flip_bit(&copies[case % 2], record.at.end - 1);
    }
    assert_eq!(open_checked(&disk).unwrap().audit(|_| {}).unwrap().header, world.header());
}

#[test]
fn the_loss_of_both_copies_of_any_record_or_file_is_reported_and_a_peer_makes_up_for_it() {
    let (world, sound) = followed();
    let peer = world.import(&SimFs::default(), options());
    let of_record = |(copies, record): (_, Record)| {
        harmed(&sound, &copies as &[_; 2], &record.at, SectorHarm::Zeros)
    };
    let mut disks = Vec::from_iter(records(&sound).into_iter().map(of_record));
    let files = sound.index_log_files();
    for lost in files.chunks(1).chain([&files[..]]) {
        disks.push(sound.copy());
        lost.concat().iter().for_each(|path| disks[disks.len() - 1].replace(path, None));
    }
    disks.par_iter().enumerate().for_each(|(case, disk)| {
        in_case(case, || {
            assert!(matches!(disk.open_store(options()), Err(Error::Damaged(_))));
            let report = disk.repair_store(options()).unwrap().to_string();
            assert!(report.contains("index."), "{report}");
            let mut store = open_checked(disk).unwrap();
            world::assert_consistent(&store);
            world.finish(&peer, &mut store);
            store.declare(world.header()).unwrap();
            store.audit(|_| {}).unwrap();
        });
    });
}

#[test]
fn the_repair_of_a_record_that_both_copies_have_lost_may_crash_at_any_call() {
    let sound = without_unsynced(&followed().1);
    let all = records(&sound);
    [0, all.len() / 2, all.len() - 1].par_iter().for_each(|at| {
        let (copies, record) = &all[*at];
        assert_repair_can_be_interrupted(
            "both copies",
            &harmed(&sound, copies, &record.at, SectorHarm::Zeros),
        );
    });
}

#[test]
fn the_saved_blocks_make_up_for_both_copies_of_the_last_writes() {
    let (validator, earlier) = validator::after_blocks(0);
    let all = records(&validator.disk);
    let last = Vec::from_iter(all.iter().filter(|(copies, _)| !earlier.contains(&copies[0])));
    assert!(last.len() >= 12);
    last.par_iter().for_each(|(copies, record)| {
        let to_the_end = record.at.start..validator.disk.size(&copies[0]);
        let disk = harmed(&validator.disk, copies, &to_the_end, SectorHarm::Zeros);
        in_case(record.at.start, || {
            validator.assert_has_confirmed_root(&recover(&disk, &validator.options, None));
        });
    });
}

#[test]
fn a_validator_drops_nothing_while_the_device_reads_neither_copy_and_goes_on_once_they_are_deleted()
{
    let mut validator = Validator::new(World::sized(0, 60, 100), validator::options());
    validator.confirm_unsaved(World::block);
    let options = || validator.options.clone();
    for (copies, record) in records(&validator.disk) {
        let disk = harmed(&validator.disk, &copies, &record.at, SectorHarm::Unreadable);
        let Err(Error::Io(refusal)) = disk.repair_store(options()) else { panic!("{record:?}") };
        let name = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().into_owned();
        assert!(copies.iter().all(|path| refusal.contains(&name(path))), "{refusal}");

        let deleted = disk.copy();
        copies.iter().for_each(|path| deleted.replace(path, None));
        assert_eq!(recover(&deleted, &options(), None).lost_base().as_ref(), Some(&validator.head));

        disk.make_unreadable(&copies[1], 0..0);
        validator.assert_has_confirmed_root(&disk.open_store(options()).unwrap());
    }
}

/// Its checksums are valid, and only the root shows that it is not ours.
#[test]
fn a_copy_that_is_a_twins_costs_nothing() {
    let (world, ours) = (World::sized(0, 60, 100), SimFs::default());
    drop(world.import(&ours, options()));
    let twin = ours.copy();
    for (disk, nonce) in [(&twin, 1), (&ours, 2)] {
        let mut world = world.clone();
        let (key, (state, _)) = world.state.accounts.iter().find(|it| it.1.1.is_empty()).unwrap();
        let block =
            world.set(&[(*key, Some(larkspur_chain::AccountState { nonce, ..*state }))], &[]);
        world.commit(&mut disk.open_store(options()).unwrap(), block).unwrap();
        if nonce == 2 {
            let block = world.set(&[], &[]);
            world.commit(&mut disk.open_store(options()).unwrap(), block).unwrap();
        }
    }
    let sound = Summary::of(&ours.open_store(options()).unwrap());
    let [path, _] = twin.index_log_files().pop().unwrap();
    assert_eq!(twin.size(&path), ours.size(&path));
    ours.replace(&path, Some(twin.read(&path)));
    assert!(matches!(ours.open_store(options()), Err(Error::Damaged(_))));
    ours.repair_store(options()).unwrap();
    assert_eq!(Summary::of(&open_checked(&ours).unwrap()), sound);
}

#[test]
fn the_loss_of_one_copy_of_any_manifest_does_not_cost_the_root_under_a_heal_or_a_trial() {
    let options = Options { retained_roots: 1, ..options() };
    let (mut world, followed) = (World::sized(0, 60, 100), SimFs::default());
    let mut store = world.import(&followed, options.clone());
    for block in 0..12 {
        world.follow(&mut store).unwrap();
        let (sound, mut later) = (followed.copy(), world.clone());
        let mut healing = sound.open_store(options.clone()).unwrap();
        if block % 2 == 0 {
            healing.roll_back().unwrap();
        }
        healing.roll_forward(&[later.block()], Default::default()).unwrap();
        drop(healing);
        let manifests = records(&sound).into_iter().filter(|(_, it)| it.holds() == Holds::Commit);
        for (at, (copies, record)) in manifests.rev().take(4).enumerate() {
            // The last is the heal's own, which may be lost twice.
            let lost = if at == 0 { &copies[..] } else { &copies[at % 2..][..1] };
            in_case(format_args!("block {block}, {lost:?}, {:?}", record.at), || {
                let disk = harmed(&sound, lost, &record.at, SectorHarm::Zeros);
                disk.repair_store(options.clone()).unwrap();
                assert_eq!(
                    open_checked(&disk).unwrap().audit(|_| {}).unwrap().header,
                    world.header()
                );
            });
        }
    }
}

#[test]
fn a_repair_that_is_interrupted_while_it_rolls_back_a_heal_of_several_files_keeps_the_root() {
    let (mut world, disk) = (World::sized(0, 30, 0), SimFs::default());
    let mut store = world.import(&disk, options());
    let base = world.header();
    for _ in 0..3 {
        store.roll_forward(&[world.block()], Default::default()).unwrap();
        store.close().unwrap();
        store = disk.open_store(options()).unwrap();
    }
    drop(store);
    let (copies, record) = records(&disk).pop().unwrap();
    let disk = harmed(&disk, &copies, &record.at, SectorHarm::Zeros);
    assert_repair_can_be_interrupted("a heal", &disk);
    disk.repair_store(options()).unwrap();
    assert_eq!(open_checked(&disk).unwrap().audit(|_| {}).unwrap().header, base);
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
fn the_check_after_a_crash_reads_the_newest_files_and_those_without_parity() {
    let (disk, options) =
        (SimFs::default(), Options { file_bytes: 32 << 20, ..Options::default() });
    let mut store = disk.open_store(options.clone()).unwrap();
    for at in 0..11 * 64u16 {
        let codes = (0..16).map(|code| (at * 16 + code).to_le_bytes().repeat(1 << 14).into());
        store.write(&Proven::from_codes(codes.collect())).unwrap();
    }
    store.close().unwrap();
    let files =
        Vec::from_iter(disk.files().into_iter().filter(|it| is_log(it) && disk.size(it) > 1 << 20));
    let check = |harm: &dyn Fn(&SimFs)| {
        let disk = disk.copy();
        harm(&disk);
        let store = disk.open_store(options.clone()).unwrap();
        let checked = store.reader().check_newest_files(|| true);
        (checked, disk.traffic().read_bytes)
    };
    let zero =
        |path| move |disk: &SimFs| disk.harm_sector(path, 1 << 20..2 << 20, SectorHarm::Zeros);
    let (checked, read_bytes) = check(&zero(&files[0]));
    assert!(checked == Ok(true) && (256 << 20..300 << 20).contains(&read_bytes), "{read_bytes}");
    assert!(matches!(check(&zero(&files[4])).0, Err(Error::Damaged(_))));
    assert!(matches!(check(&|disk| disk.flip_bit(&files[0], 1 << 20)).0, Err(Error::Damaged(_))));
}

#[test]
fn an_opening_removes_a_draft_that_was_never_finished() {
    let ((_, disk), draft) = (followed(), Path::new("/state/index.draft"));
    disk.replace(draft, Some(vec![1; 1_000]));
    drop(disk.open_store(options()).unwrap());
    assert!(!disk.files().contains(&draft.into()));
}

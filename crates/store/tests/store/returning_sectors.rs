//! A small part of a device may fail for long enough to be taken for bad sectors, and then work again.
//! A validator's store that has dropped what lay there gets its root back.

use std::ops::Range;
use std::path::{Path, PathBuf};

use alloy_primitives::Bytes;
use larkspur_simfs::SimFs;
use larkspur_store::{Error, Options, Store};
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed, is_log};
use crate::validator::{
    Validator, assert_has_cut_nothing_off, code, deploy, options, recover, rot, sectors_since,
};
use crate::world::{World, in_case};

/// One that has no saved blocks, and whose first files have been compacted.
fn aged() -> Validator {
    let options = Options { file_bytes: 30_000, retained_roots: 2, ..options() };
    let mut validator = Validator::new(World::sized(0, 100, 400), options);
    while validator.disk.files().contains(&"/state/00000002.log".into())
        || validator.head.number < 10
    {
        validator.confirm_unsaved(World::block);
    }
    validator.confirm_unsaved(|world| deploy(world, &code(0), 3));
    validator
}

/// The store on `disk` once it has done all that it can without these `bytes`.
fn in_outage(
    validator: &Validator,
    disk: &SimFs,
    (path, bytes): (&Path, Range<usize>),
    is_running: bool,
) -> Store {
    let running = is_running.then(|| disk.open_store(validator.options.clone()).unwrap());
    disk.make_unreadable(path, bytes);
    let mut store = recover(disk, &validator.options, running);
    while store.maintain().unwrap() {}
    store
}

#[test]
fn the_root_comes_back_with_any_sector_or_file_that_has_been_dropped() {
    let validator = aged();
    let mut parts = sectors_since(&validator.disk, &[]);
    let files = validator.disk.files().into_iter().filter(|path| is_log(path));
    parts.extend(files.map(|path| (path, 0..usize::MAX)));
    parts.par_iter().for_each(|(path, bytes)| {
        for (is_running, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
            let case = format!("{path:?}, {bytes:?}, running: {is_running}, restarts: {restarts}");
            in_case(case, || {
                let disk = validator.disk.copy();
                let mut store =
                    Some(in_outage(&validator, &disk, (path, bytes.clone()), is_running));
                if restarts {
                    store.take().unwrap().close().unwrap();
                }
                if disk.files().contains(path) {
                    disk.make_unreadable(path, 0..0);
                }
                validator.assert_has_confirmed_root(&recover(&disk, &validator.options, store));
                validator.assert_has_confirmed_root(&recover(&disk, &validator.options, None));
            });
        }
    });
}

/// The sectors of the log without which it has no root.
fn needed_sectors(validator: &Validator) -> Vec<(PathBuf, Range<usize>)> {
    let mut sectors = sectors_since(&validator.disk, &[]);
    sectors.retain(|(path, bytes)| {
        in_outage(validator, &validator.disk.copy(), (path, bytes.clone()), true).has_lost_records()
    });
    sectors
}

#[test]
fn a_root_that_a_root_source_has_named_comes_back_with_any_sector_that_has_been_dropped() {
    let (mut world, sound) = (World::sized(0, 100, 400), SimFs::default());
    let options = Options { file_bytes: 16_000, ..options() };
    let mut store = world.import(&sound, options.clone());
    (0..10).for_each(|_| world.follow(&mut store).unwrap());
    assert!(!world.header().is_signed());
    sectors_since(&sound, &[]).par_iter().for_each(|(path, bytes)| {
        for is_running in [false, true] {
            in_case(format_args!("{path:?}, {bytes:?}, running: {is_running}"), || {
                let disk = sound.copy();
                let running = is_running.then(|| disk.open_store(options.clone()).unwrap());
                disk.make_unreadable(path, bytes.clone());
                let mut store = recover(&disk, &options, running);
                while store.maintain().unwrap() {}
                if disk.files().contains(path) {
                    disk.make_unreadable(path, 0..0);
                }
                let store = recover(&disk, &options, Some(store));
                assert_eq!(store.audit(|_| {}).unwrap().header, world.header());
            });
        }
    });
}

#[test]
fn the_root_comes_back_with_a_sector_though_more_garbage_in_its_file_has_gone_bad_since() {
    let mut validator = Validator::new(World::sized(0, 4, 0), options()).restart().0;
    let garbage = Bytes::from([code(1), code(2), code(3)].concat());
    validator.confirm_unsaved(|world| deploy(world, &garbage, 1));
    validator.confirm_unsaved(|world| deploy(world, &code(0), 1));
    let disk = validator.disk.copy();
    let path = disk.files().into_iter().rfind(|path| is_log(path)).unwrap();
    let place =
        |code: &[u8]| disk.read(&path).windows(code.len()).position(|it| it == code).unwrap();
    let (needed, unneeded) = (place(&code(0)) + 5_000, place(&garbage));
    let store = in_outage(&validator, &disk, (&path, needed..needed + 1), false);
    assert!(store.head().as_ref() != Some(&validator.head));
    drop(store);
    disk.make_unreadable(&path, 0..0);
    disk.flip_bit(&path, unneeded);
    validator.assert_has_confirmed_root(&recover(&disk, &validator.options, None));
}

#[test]
fn the_repair_that_takes_those_back_may_crash_at_any_call() {
    let validator = aged();
    let (path, bytes) = needed_sectors(&validator).remove(0);
    let disk = validator.disk.copy();
    drop(in_outage(&validator, &disk, (&path, bytes), true));
    disk.make_unreadable(&path, 0..0);
    let (_, moments) = disk.record(|| drop(recover(&disk, &validator.options, None)));
    moments.par_iter().enumerate().for_each(|(at, moment)| {
        for way in 0..CRASHES.len() {
            let store = recover(&crashed(moment, way, at), &validator.options, None);
            in_case(at, || validator.assert_has_confirmed_root(&store));
        }
    });
}

#[test]
fn a_store_that_gets_only_some_back_is_not_repaired_for_ever_and_waits_for_the_rest() {
    let validator = aged();
    let needed = needed_sectors(&validator);
    let (path, first) = &needed[0];
    let (_, last) = needed.iter().rfind(|(other, _)| other == path).unwrap();
    assert!(first.end < last.start);
    for still_away in [first, last] {
        let disk = validator.disk.copy();
        let store = in_outage(&validator, &disk, (path, first.start..last.end), true);
        disk.make_unreadable(path, still_away.clone());
        let store = recover(&disk, &validator.options, Some(store));
        assert!(store.has_lost_records() && store.reader().scrub(|| true) == Ok(true));
        disk.make_unreadable(path, 0..0);
        validator.assert_has_confirmed_root(&recover(&disk, &validator.options, Some(store)));
    }
}

#[test]
fn an_opening_asks_for_that_repair_without_waiting_for_the_scrub() {
    let validator = aged();
    let (path, bytes) = needed_sectors(&validator).remove(0);
    let disk = validator.disk.copy();
    in_outage(&validator, &disk, (&path, bytes), true).ensure_recovered().unwrap();
    disk.make_unreadable(&path, 0..0);
    let store = disk.open_store(validator.options.clone()).unwrap();
    assert!(matches!(store.ensure_recovered(), Err(Error::Damaged(_))));
}

#[test]
fn the_root_comes_back_if_the_block_log_was_away_too() {
    let validator = aged();
    let (path, bytes) = needed_sectors(&validator).remove(0);
    let disk = validator.disk.copy();
    disk.block_log_files().iter().for_each(|it| disk.make_unreadable(it, 0..usize::MAX));
    drop(in_outage(&validator, &disk, (&path, bytes), false));
    disk.files().iter().for_each(|it| disk.make_unreadable(it, 0..0));
    let store = recover(&disk, &validator.options, None);
    assert_has_cut_nothing_off(&store, &validator.head);
    validator.assert_has_confirmed_root(&store);
}

#[test]
fn the_root_comes_back_beside_a_bad_sector_that_a_saved_block_makes_up_for() {
    let mut validator = aged();
    validator.confirm(|world| deploy(world, &code(1), 1));
    let (path, bytes) = needed_sectors(&validator).remove(0);
    let disk = validator.disk.copy();
    rot(&disk, &code(1));
    drop(in_outage(&validator, &disk, (&path, bytes), false));
    disk.make_unreadable(&path, 0..0);
    let store = recover(&disk, &validator.options, None);
    assert_has_cut_nothing_off(&store, &validator.head);
    validator.assert_has_confirmed_root(&store);
}

fn end_outage(disk: &SimFs) {
    disk.files().iter().for_each(|path| disk.make_unreadable(path, 0..0));
}

#[test]
fn the_root_of_a_store_that_has_confirmed_nothing_comes_back_too() {
    let mut follower = Validator::new(World::sized(0, 100, 400), options());
    follower.apply(World::block);
    let (path, bytes) = needed_sectors(&follower).remove(0);
    for is_running in [false, true] {
        let disk = follower.disk.copy();
        let store = in_outage(&follower, &disk, (&path, bytes.clone()), is_running);
        end_outage(&disk);
        follower.assert_has_confirmed_root(&recover(&disk, &follower.options, Some(store)));
    }
}

/// Its last blocks are saved, so it can do without any sector that they have written.
fn with_saved_blocks() -> Validator {
    let mut validator = aged();
    validator.confirm(|world| deploy(world, &code(1), 1));
    validator.confirm(World::block);
    validator
}

#[test]
fn a_sector_that_costs_no_root_by_itself_costs_none_after_any_file_was_away() {
    let validator = with_saved_blocks();
    let files = Vec::from_iter(validator.disk.files().into_iter().filter(|path| is_log(path)));
    sectors_since(&validator.disk, &[]).par_iter().for_each(|(path, bytes)| {
        let harmed = validator.disk.copy();
        harmed.make_unreadable(path, bytes.clone());
        if recover(&harmed, &validator.options, None).head().as_ref() != Some(&validator.head) {
            return;
        }
        for away in &files {
            in_case(format_args!("{path:?}, {bytes:?}, and {away:?}"), || {
                let disk = validator.disk.copy();
                disk.make_unreadable(path, bytes.clone());
                let store = in_outage(&validator, &disk, (away, 0..usize::MAX), false);
                end_outage(&disk);
                if disk.files().contains(path) {
                    disk.make_unreadable(path, bytes.clone());
                }
                let store = recover(&disk, &validator.options, Some(store));
                validator.assert_has_confirmed_root(&store);
            });
        }
    });
}

#[test]
fn saved_blocks_that_were_away_still_make_up_for_a_bad_sector() {
    let validator = with_saved_blocks();
    let disk = validator.disk.copy();
    rot(&disk, &code(1));
    disk.block_log_files().iter().for_each(|it| disk.make_unreadable(it, 0..usize::MAX));
    assert!(recover(&disk, &validator.options, None).has_lost_records());
    end_outage(&disk);
    validator.assert_has_confirmed_root(&recover(&disk, &validator.options, None));
}

#[test]
fn the_repair_or_the_mending_that_drops_records_may_crash_at_any_call() {
    let validator = aged();
    needed_sectors(&validator).par_iter().for_each(|(path, bytes)| {
        for is_running in [false, true] {
            let disk = validator.disk.copy();
            let (_, moments) = disk
                .record(|| drop(in_outage(&validator, &disk, (path, bytes.clone()), is_running)));
            for (at, moment) in moments.iter().enumerate() {
                in_case(format_args!("{path:?}, {bytes:?}, running: {is_running}, {at}"), || {
                    let disk = crashed(moment, at % CRASHES.len(), at);
                    drop(in_outage(&validator, &disk, (path, bytes.clone()), false));
                    end_outage(&disk);
                    validator.assert_has_confirmed_root(&recover(&disk, &validator.options, None));
                });
            }
        }
    });
}

#[test]
fn the_size_limit_does_not_cost_the_way_back() {
    let mut validator = aged();
    validator.options.slack_bytes = 20_000;
    for (path, bytes) in needed_sectors(&validator) {
        let disk = validator.disk.copy();
        let store = in_outage(&validator, &disk, (&path, bytes), true);
        let disk_use = store.reader().disk_use().unwrap();
        end_outage(&disk);
        let store = recover(&disk, &validator.options, Some(store));
        validator.assert_has_confirmed_root(&store);
        assert_eq!((disk_use.kept_root, disk_use.lost_root), (None, Some(validator.head.number)));
        assert_eq!(store.reader().disk_use().unwrap().lost_root, None);
    }
}

/// Its disk, on which records have been dropped, and its store there.
fn after_drop(validator: &Validator) -> (SimFs, Store) {
    let (path, bytes) = needed_sectors(validator).remove(0);
    let disk = validator.disk.copy();
    let store = in_outage(validator, &disk, (&path, bytes), true);
    (disk, store)
}

#[test]
fn nor_does_a_disk_that_is_short_while_nothing_is_written() {
    let validator = aged();
    let (disk, mut store) = after_drop(&validator);
    disk.set_capacity(Some(disk.used_bytes() + validator.options.slack_bytes.min(1 << 20) / 2));
    while store.maintain().unwrap() {}
    disk.set_capacity(None);
    end_outage(&disk);
    validator.assert_has_confirmed_root(&recover(&disk, &validator.options, Some(store)));
}

#[test]
fn on_a_full_disk_the_way_back_goes_only_on_the_operators_word() {
    let validator = aged();
    let (disk, mut store) = after_drop(&validator);
    disk.set_capacity(Some(disk.used_bytes()));
    let recovered = store.recover_room(|| true);
    drop(store);

    let back = disk.copy();
    back.set_capacity(None);
    end_outage(&back);
    validator.assert_has_confirmed_root(&recover(&back, &validator.options, None));
    let Err(Error::NeedsRoom(needed)) = recovered else { panic!("{recovered:?}") };

    let first = disk.files().into_iter().filter(|path| is_log(path)).min().unwrap();
    let options = Options { give_up_root: Some(needed.block), ..validator.options.clone() };
    disk.open_store(options).unwrap().recover_room(|| true).unwrap();
    assert!(!disk.files().contains(&first));
}

/// Only the block log says whether it has confirmed a block.
#[test]
fn a_full_disk_does_not_cost_the_way_back_if_the_block_log_was_away_too() {
    let validator = aged();
    let (path, bytes) = needed_sectors(&validator).remove(0);
    let disk = validator.disk.copy();
    disk.block_log_files().iter().for_each(|it| disk.make_unreadable(it, 0..usize::MAX));
    in_outage(&validator, &disk, (&path, bytes), false).recover_room(|| true).unwrap();
    end_outage(&disk);
    let store = recover(&disk, &validator.options, None);
    assert_has_cut_nothing_off(&store, &validator.head);
    validator.assert_has_confirmed_root(&store);
}

#[test]
fn the_root_comes_back_after_every_commit_with_a_header_was_away() {
    let validator = Validator::new(World::sized(0, 100, 400), options());
    let disk = validator.without_its_end();
    assert_eq!(recover(&disk, &validator.options, None).base(), None);
    end_outage(&disk);
    let store = recover(&disk, &validator.options, None);
    store.ensure_recovered().unwrap();
    validator.assert_has_confirmed_root(&store);
}

#[test]
fn the_root_comes_back_if_the_block_that_makes_up_for_a_bad_sector_is_the_last_to_return() {
    let validator = with_saved_blocks();
    let (path, bytes) = needed_sectors(&validator).remove(0);
    let disk = validator.disk.copy();
    rot(&disk, &code(1));
    disk.block_log_files().iter().for_each(|it| disk.make_unreadable(it, 0..usize::MAX));
    let store = in_outage(&validator, &disk, (&path, bytes), false);
    disk.make_unreadable(&path, 0..0);
    let store = recover(&disk, &validator.options, Some(store));
    assert!(store.has_lost_records() && store.ensure_recovered().is_ok());
    end_outage(&disk);
    validator.assert_has_confirmed_root(&recover(&disk, &validator.options, Some(store)));
}

#[test]
fn the_root_comes_back_if_the_outage_has_left_an_earlier_one_whole() {
    let (mut validator, _) = Validator::new(World::sized(0, 100, 400), options()).restart();
    validator.confirm_unsaved(World::block);
    let disk = validator.disk.copy();
    let last = disk.files().into_iter().filter(|path| is_log(path)).max().unwrap();
    drop(in_outage(&validator, &disk, (&last, 0..usize::MAX), false));
    end_outage(&disk);
    let store = recover(&disk, &validator.options, None);
    validator.assert_has_confirmed_root(&store);
}

/// Its last two blocks are confirmed, not saved, and in a file of their own.
fn restored() -> (Validator, PathBuf) {
    let mut validator = Validator::new(World::sized(0, 100, 400), options());
    validator.confirm(World::block);
    let (mut validator, _) = validator.restart();
    (0..2).for_each(|_| validator.confirm_unsaved(World::block));
    let last = validator.disk.files().into_iter().filter(|path| is_log(path)).max().unwrap();
    (validator, last)
}

/// Starts a node on `disk`, which may refuse to go on, and lets it free all the room that it can.
fn live_through(disk: &SimFs, options: &Options) {
    if disk.open_store(options.clone()).is_err() && disk.repair_store(options.clone()).is_err() {
        return;
    }
    let mut store = recover(disk, options, None);
    while store.maintain().unwrap() {}
    store.recover_room(|| true).unwrap();
    store.close().unwrap();
}

#[test]
fn the_root_comes_back_whichever_files_were_away_together_over_several_starts() {
    let (validator, _) = restored();
    let files = validator.disk.files();
    (1..1u32 << files.len()).into_par_iter().for_each(|choice| {
        let away = files.iter().enumerate().filter(|(at, _)| choice & 1 << at != 0);
        let away = Vec::from_iter(away.map(|(_, path)| path));
        in_case(format_args!("{away:?}"), || {
            let disk = validator.disk.copy();
            away.iter().for_each(|path| disk.make_unreadable(path, 0..usize::MAX));
            (0..2).for_each(|_| live_through(&disk, &validator.options));
            end_outage(&disk);
            validator.assert_has_confirmed_root(&recover(&disk, &validator.options, None));
        });
    });
}

/// The fuzzer excuses this refusal, so this holds it to the one case.
#[test]
fn a_repair_refuses_to_guess_only_if_the_last_file_the_mark_and_the_block_log_are_all_away() {
    let (validator, last) = restored();
    let mark = validator.disk.files().into_iter().find(|path| path.ends_with("mark")).unwrap();
    let witnesses = [last, mark, validator.disk.block_log_files().pop().unwrap()];
    for choice in 0..8 {
        let disk = validator.disk.copy();
        let away = witnesses.iter().enumerate().filter(|(at, _)| choice & 1 << at != 0);
        away.for_each(|(_, path)| disk.make_unreadable(path, 0..usize::MAX));
        let contents = || Vec::from_iter(disk.files().into_iter().map(|it| (disk.read(&it), it)));
        let before = contents();
        let repaired = disk.repair_store(validator.options.clone());
        assert_eq!(repaired.is_err(), choice == 0b111, "{choice:03b}: {repaired:?}");
        assert!(repaired.is_ok() || contents() == before, "the refusal has changed a file");
    }
}

#[test]
fn a_set_back_store_keeps_its_floor_when_the_block_log_fails_at_a_later_start() {
    let (validator, last) = restored();
    let disk = validator.disk.copy();
    disk.make_unreadable(&last, 0..usize::MAX);
    live_through(&disk, &validator.options);
    disk.block_log_files().iter().for_each(|it| disk.make_unreadable(it, 0..usize::MAX));
    live_through(&disk, &validator.options);
    disk.block_log_files().iter().for_each(|it| disk.make_unreadable(it, 0..0));
    live_through(&disk, &validator.options);
    assert_eq!(recover(&disk, &validator.options, None).lost_base(), Some(validator.head.clone()));
    end_outage(&disk);
    validator.assert_has_confirmed_root(&recover(&disk, &validator.options, None));
}

#[test]
fn a_repair_that_goes_on_without_the_last_file_may_crash_at_any_call() {
    let (validator, last) = restored();
    let disk = validator.disk.copy();
    disk.make_unreadable(&last, 0..usize::MAX);
    let (_, moments) = disk.record(|| live_through(&disk, &validator.options));
    moments.par_iter().enumerate().for_each(|(at, moment)| {
        let disk = crashed(moment, at % CRASHES.len(), at);
        disk.make_unreadable(&last, 0..usize::MAX);
        live_through(&disk, &validator.options);
        end_outage(&disk);
        let store = recover(&disk, &validator.options, None);
        in_case(at, || validator.assert_has_confirmed_root(&store));
    });
}

#[test]
fn the_root_comes_back_with_a_file_that_was_missing_for_a_start() {
    [aged(), restored().0].iter().for_each(check_that_each_missing_file_can_be_put_back);
}

fn check_that_each_missing_file_can_be_put_back(validator: &Validator) {
    for path in validator.disk.files().into_iter().filter(|path| is_log(path)) {
        let disk = validator.disk.copy();
        let bytes = disk.read(&path);
        disk.replace(&path, None);
        live_through(&disk, &validator.options);
        if recover(&disk, &validator.options, None).head().as_ref() != Some(&validator.head) {
            disk.replace(&path, Some(bytes));
            let store = recover(&disk, &validator.options, None);
            in_case(path.display(), || validator.assert_has_confirmed_root(&store));
        }
    }
}

#[test]
fn any_one_sector_that_returns_from_a_long_run_is_noticed() {
    let validator = Validator::new(World::sized(0, 2_000, 4_000), options());
    let sectors = sectors_since(&validator.disk, &[]);
    let path = &sectors[sectors.len() / 2].0;
    let run = 4_096..41 * 4_096;
    assert!(validator.disk.size(path) > run.end);
    let away = validator.disk.copy();
    drop(in_outage(&validator, &away, (path, run.clone()), false));
    for back in [run.start..run.start + 8_192, run.end - 8_192..run.end] {
        let disk = away.copy();
        let rest = if back.start == run.start { back.end..run.end } else { run.start..back.start };
        disk.make_unreadable(path, rest);
        let store = disk.open_store(validator.options.clone()).unwrap();
        assert!(matches!(store.ensure_recovered(), Err(Error::Damaged(_))), "{back:?}");
    }
}

/// Rolling a heal back shortens the file in which the heal began.
#[test]
fn sectors_that_are_away_while_a_heal_is_rolled_back_are_not_written_over() {
    let (mut validator, last) = restored();
    let confirmed_bytes = validator.disk.size(&last);
    let block = validator.world.clone().block();
    validator.store.roll_forward(&[block], Default::default()).unwrap();
    assert!(validator.store.is_healing_over_base() && validator.disk.size(&last) > confirmed_bytes);
    let disk = validator.disk.copy();
    disk.make_unreadable(&last, 0..4_096);
    live_through(&disk, &validator.options);
    end_outage(&disk);
    validator.assert_has_confirmed_root(&recover(&disk, &validator.options, None));
}

//! A small part of a device may fail for long enough to be taken for bad sectors, and then work again.
//! A validator's store that has dropped what lay there gets its root back.

use std::ops::Range;
use std::path::{Path, PathBuf};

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
#[should_panic(expected = "it has lost its confirmed root")]
fn known_issue_the_root_comes_back_if_the_block_log_was_away_too() {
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
#[should_panic(expected = "it has lost its confirmed root")]
fn known_issue_the_root_comes_back_beside_a_bad_sector_that_a_saved_block_makes_up_for() {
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

//! Whichever sector of its last writes goes bad, a validator's store gets its confirmed root back from its own
//! disk, whether it was running or not.

use std::path::Path;

use larkspur_simfs::SimFs;
use larkspur_store::{Options, Store};
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed, is_log};
use crate::validator::{
    Validator, after_blocks, code, deploy, options, recover, rot, sectors_since,
};
use crate::world::{World, in_case, sweep_seeds};

#[test]
fn no_sector_of_the_last_blocks_costs_the_confirmed_root() {
    for seed in sweep_seeds() {
        let (validator, earlier) = after_blocks(seed);
        in_case(seed, || validator.sweep(&earlier, |it| validator.assert_has_confirmed_root(it)));
    }
}

#[test]
fn nor_does_one_once_a_snapshot_has_followed_them() {
    for seed in sweep_seeds() {
        let (mut validator, earlier) = after_blocks(seed);
        validator.disk = validator.disk.copy();
        validator.disk.repair_store(options()).unwrap();
        in_case(seed, || validator.sweep(&earlier, |it| validator.assert_has_confirmed_root(it)));
    }
}

#[test]
fn nor_does_one_of_the_first_blocks_after_a_repair() {
    for seed in sweep_seeds() {
        let (mut validator, _) = after_blocks(seed);
        validator.disk = validator.disk.copy();
        validator.disk.repair_store(options()).unwrap();
        let (mut validator, earlier) = validator.restart();
        validator.confirm(|world| world.large_block(1_500, 0, 0x40));
        in_case(seed, || validator.sweep(&earlier, |it| validator.assert_has_confirmed_root(it)));
    }
}

/// The first repair's snapshot has a debt, and the sector may take the commit that has paid it.
#[test]
fn nor_does_one_of_what_the_saved_blocks_have_brought_back() {
    let (mut validator, _) = Validator::new(World::sized(0, 60, 0), options()).restart();
    validator.confirm(|world| deploy(world, &code(0), 1));
    validator.disk = validator.disk.copy();
    rot(&validator.disk, &code(0));
    validator.disk.repair_store(options()).unwrap();
    let (mut validator, earlier) = validator.restart();
    for _ in 0..20 {
        validator.confirm(|world| world.set(&[], &[]));
    }
    validator.sweep(&earlier, |it| validator.assert_has_confirmed_root(it));
}

/// A block after which a file has been removed is left out. What it replaced may be gone.
#[test]
fn nor_does_one_of_the_last_block_in_a_store_that_is_being_compacted() {
    for seed in sweep_seeds() {
        let options = Options { file_bytes: 100_000, retained_roots: 2, ..options() };
        let mut validator = Validator::new(World::sized(seed, 100, 400), options);
        let first = Path::new("/state/00000001.log");
        let mut swept = 0;
        while swept < 4 {
            let earlier;
            (validator, earlier) = validator.restart();
            validator.confirm(World::block);
            let files = validator.disk.files();
            if !files.contains(&first.into())
                && earlier.iter().all(|path| !is_log(path) || files.contains(path))
            {
                let check = |store: &Store| validator.assert_has_confirmed_root(store);
                in_case(seed, || validator.sweep(&earlier, check));
                swept += 1;
            }
            while validator.store.maintain().unwrap() {}
        }
    }
}

#[test]
fn a_repair_that_goes_back_says_so_and_may_crash_at_any_call() {
    let (validator, earlier) = after_blocks(0);
    let mut damaged = sectors_since(&validator.disk, &earlier).into_iter().map(|(path, at)| {
        let disk = validator.disk.copy();
        disk.make_unreadable(&path, at);
        disk
    });
    let goes_back =
        |disk: &SimFs| disk.copy().repair_store(options()).unwrap().went_back_to.is_some();
    let disk = damaged.find(goes_back).unwrap();
    let (repair, moments) = disk.record(|| disk.repair_store(options()).unwrap());
    let report = repair.to_string();
    assert!(report.contains("went back to") && !report.contains("lost 0 pages"), "{report}");
    moments.par_iter().enumerate().for_each(|(at, moment)| {
        for way in 0..CRASHES.len() {
            let store = in_case(at, || recover(&crashed(moment, way, at), &options(), None));
            in_case(at, || validator.assert_has_confirmed_root(&store));
        }
    });
}

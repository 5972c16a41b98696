//! Whichever sector of its last writes goes bad, a validator's store gets its confirmed root back from its own
//! disk, whether it was running or not.

use std::path::Path;

use alloy_primitives::{B256, U256, keccak256};
use larkspur_chain::AccountState;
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
fn no_sector_of_them_costs_it_once_a_repair_has_followed_them() {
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
fn a_repair_that_takes_pages_back_to_earlier_versions_says_so_and_may_crash_at_any_call() {
    let (validator, earlier) = after_blocks(0);
    let mut damaged = sectors_since(&validator.disk, &earlier).into_iter().map(|(path, at)| {
        let disk = validator.disk.copy();
        disk.make_unreadable(&path, at);
        disk
    });
    let goes_back =
        |disk: &SimFs| disk.copy().repair_store(options()).unwrap().lost_pages.len() > 1;
    let disk = damaged.find(goes_back).unwrap();
    let (repair, moments) = disk.record(|| disk.repair_store(options()).unwrap());
    let report = repair.to_string();
    assert!(report.contains("the slots of") && !report.contains("lost 0 pages"), "{report}");
    moments.par_iter().enumerate().for_each(|(at, moment)| {
        for way in 0..CRASHES.len() {
            let store = in_case(at, || recover(&crashed(moment, way, at), &options(), None));
            in_case(at, || validator.assert_has_confirmed_root(&store));
        }
    });
}

/// The block log has more than its part of the slack here, which a short disk takes from it.
#[test]
fn a_short_disk_keeps_the_blocks_that_are_being_applied_again_wherever_that_crashes() {
    let options =
        Options { network: 1, slack_bytes: 160_000, file_bytes: 16_000, ..Options::default() };
    let mut world = World::sized(0, 0, 0);
    deploy(&mut world, &code(0), 20_000);
    world.codes = Vec::from_iter((0..=255).map(code));
    for (at, code) in (0..=255).zip(world.codes.clone()) {
        let state = AccountState { nonce: 1, balance: U256::ZERO, code_hash: keccak256(code) };
        world.set(&[(keccak256([at]), Some(state))], &[]);
    }
    let mut validator = Validator::new(world, options.clone());
    while validator.store.maintain().unwrap() {}
    let paid = |balance| Some(AccountState { nonce: 2, balance, code_hash: keccak256([]) });
    let mark = keccak256("a balance that only one delta has");
    validator.confirm(|world| world.set(&[(B256::repeat_byte(0xff), paid(mark.into()))], &[]));
    for round in 0..5 {
        let accounts =
            Vec::from_iter((0..40).map(|at| (B256::repeat_byte(at), paid(U256::from(round)))));
        validator.confirm(|world| world.set(&accounts, &[]));
    }
    let damaged = validator.disk.copy();
    rot(&damaged, mark.as_slice());
    damaged.repair_store(options.clone()).unwrap();
    let saved_bytes: usize = damaged.block_log_files().iter().map(|it| damaged.size(it)).sum();
    assert!(saved_bytes as u64 > options.block_log_bytes(), "{saved_bytes}");

    let options = Options { write_bytes: 0, ..options };
    damaged.set_capacity(Some(damaged.used_bytes() + 100_000));
    let (_, moments) = damaged.record(|| damaged.open_store(options.clone()).unwrap());
    moments.par_iter().enumerate().for_each(|(at, moment)| {
        let disk = crashed(moment, at % CRASHES.len(), at);
        disk.set_capacity(None);
        in_case(at, || validator.assert_has_confirmed_root(&recover(&disk, &options, None)));
    });
}

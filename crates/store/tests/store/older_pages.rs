//! Damage to what is older than the saved blocks costs a validator's root only if parity cannot mend it, and a leaf is
//! nowhere else on its disk.

use std::collections::HashSet;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use alloy_primitives::{B256, U256, keccak256};
use larkspur_chain::AccountState;
use larkspur_simfs::{Holds, Record, SectorHarm, SimFs, StoreFile};
use larkspur_store::Options;
use larkspur_trie::{Account, Leaves, Tree};
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed, is_log};
use crate::validator::{
    Validator, after_blocks, assert_has_cut_nothing_off, options, recover, sectors_since,
};
use crate::world::{self, World, in_case};

/// Such a sector has the only copy of some leaves.
#[test]
fn no_sector_that_is_older_than_the_saved_blocks_costs_the_root() {
    let (validator, _) = after_blocks(0);
    let harm = |disk: &SimFs, path: &Path, at| disk.harm_sector(path, at, SectorHarm::Unreadable);
    validator.sweep_with(&[], harm, |store, _| validator.assert_has_confirmed_root(store));
}

#[test]
fn a_store_that_loses_such_a_sector_and_its_parity_has_its_root_or_says_that_it_has_lost_records() {
    let (validator, _) = after_blocks(0);
    let has_lost_root = AtomicBool::new(false);
    validator.sweep(&[], |store| {
        world::assert_consistent(store);
        if store.head().is_some() {
            validator.assert_has_confirmed_root(store);
        } else {
            assert!(store.has_lost_records() && store.reader().held().is_empty());
            has_lost_root.store(true, Relaxed);
        }
    });
    assert!(has_lost_root.into_inner(), "no sector had the only copy of a leaf");
}

/// Keys are hashes, so nothing can work one out.
#[test]
fn a_sector_costs_the_root_only_if_a_key_or_a_code_is_nowhere_else_on_the_disk() {
    let (validator, _) = after_blocks(0);
    let state = &validator.world.state;
    let accounts = state.leaves(Tree::Accounts);
    let mut needed = Vec::new();
    for (account, slim) in accounts.iter() {
        // A page leaves out the bytes that its keys share.
        needed.push(account[16..].to_vec());
        needed.extend(
            state.leaves(Tree::Storage(*account)).iter().map(|(key, _)| key[16..].to_vec()),
        );
        let code = validator.store.reader().code(&Account::links(slim).1).unwrap();
        needed.extend(code.unwrap_or_default().chunks_exact(16).map(<[u8]>::to_vec));
    }
    sectors_since(&validator.disk, &[]).into_par_iter().for_each(|(path, at)| {
        let disk = validator.disk.copy();
        let mut bytes = disk.read(&path);
        bytes[at.clone()].fill(0);
        disk.replace(&path, Some(bytes));
        let files = Vec::from_iter(disk.files().iter().map(|file| disk.read(file)));
        let left = HashSet::<&[u8]>::from_iter(files.iter().flat_map(|it| it.windows(16)));
        if needed.iter().all(|it| left.contains(&it[..])) {
            let store = recover(&disk, &options(), None);
            in_case(format_args!("{path:?}, {at:?}"), || {
                validator.assert_has_confirmed_root(&store)
            });
        }
    });
}

/// One whose second file is a twin's, which has replaced pages of the first. Its own had nothing that is still live,
/// unless it `splits` the page of accounts.
fn with_a_file_of_a_twin(saves_blocks: bool, splits: bool) -> Validator {
    let accounts = |nonce| {
        let state = AccountState { nonce, balance: U256::ONE, code_hash: keccak256([]) };
        Vec::from_iter((1..=255).map(|it| (B256::with_last_byte(it), Some(state))))
    };
    let mut world = World::sized(0, 5, 0);
    world.large_block(1_000, 0, 0);
    if !splits {
        world.set(&accounts(9), &[]);
    }
    let mut validator = Validator::new(world, options());
    if !splits {
        // Without a snapshot, replay would pass over a file that a later opening has listed as dead.
        validator.disk = validator.disk.copy();
        validator.disk.repair_store(options()).unwrap();
    }
    let (mut validator, _) = validator.restart();
    let (world, disk, head) =
        (validator.world.clone(), validator.disk.copy(), validator.head.clone());
    let store = disk.open_store(options()).unwrap();
    let mut twin = Validator { world, disk, options: options(), store, head };
    twin.confirm(|world| world.large_block(0, 0, 0x80));
    let path = twin.disk.files().into_iter().filter(|path| is_log(path)).max().unwrap();
    for at in 0..3 {
        let make = |world: &mut World| world.set(&accounts(at), &[]);
        if saves_blocks {
            validator.confirm(make);
        } else {
            validator.confirm_unsaved(make);
        }
        (validator, _) = validator.restart();
    }
    validator.disk = validator.disk.copy();
    validator.disk.replace(&path, Some(twin.disk.read(&path)));
    validator
}

#[test]
fn the_saved_blocks_lead_past_a_file_of_a_twin() {
    let validator = with_a_file_of_a_twin(true, true);
    validator.assert_has_confirmed_root(&recover(&validator.disk, &options(), None));
}

#[test]
fn a_file_of_a_twin_that_is_older_than_the_saved_blocks_hides_no_page() {
    let validator = with_a_file_of_a_twin(false, false);
    let disk = &validator.disk;
    let (_, moments) = disk.record(|| disk.repair_store(options()).unwrap());
    moments.par_iter().chain([disk]).enumerate().for_each(|(at, moment)| {
        let store = recover(&crashed(moment, at % CRASHES.len(), at), &options(), None);
        in_case(at, || validator.assert_has_confirmed_root(&store));
    });
}

/// The lost pages have only accounts that are still in the page which they were split from.
#[test]
fn a_page_that_is_older_than_the_saved_blocks_comes_back_from_before_its_split() {
    let validator = with_a_file_of_a_twin(false, true);
    let store = recover(&validator.disk, &options(), None);
    assert_has_cut_nothing_off(&store, &validator.head);
    validator.assert_has_confirmed_root(&store);
}

/// One whose tree has been split by its last slot, in a block that is not saved, and the slots of the other fifteen pages.
/// The page of that last slot has its only copy.
fn after_a_split() -> (Validator, Leaves) {
    let giant = Tree::Storage(B256::repeat_byte(7));
    let mut world = World::sized(0, 5, 0);
    world.large_block(600, 0, 0);
    let mut validator = Validator::new(world, Options { page_bytes: 32 << 10, ..options() });
    loop {
        let before = validator.world.state.leaves(giant);
        validator.confirm_unsaved(|world| world.large_block(1, 0, 0));
        let last = validator.disk.files().into_iter().rfind(|path| is_log(path)).unwrap();
        let is_split_off = |record: &Record| matches!(record.holds(), Holds::Leaves(tree, path) if tree == giant && path.depth() > 0);
        if StoreFile::read(&validator.disk, &last).records.iter().any(is_split_off) {
            let after = validator.world.state.leaves(giant);
            let new = after.keys().iter().find(|key| !before.keys().contains(key)).unwrap();
            let others = before.iter().filter(|(key, _)| key[0] >> 4 != new[0] >> 4);
            return (validator, others.map(|(key, value)| (*key, value)).collect());
        }
    }
}

/// Flips a bit of the last copy of `key` in the log.
fn rot_newest(disk: &SimFs, key: &B256) {
    let copies = disk.files().into_iter().filter(|path| is_log(path)).filter_map(|path| {
        let at = disk.read(&path).windows(16).rposition(|it| it == &key[16..])?;
        Some((path, at))
    });
    let (path, at) = copies.max().unwrap();
    disk.flip_bit(&path, at);
}

/// Has the newest copy of `key` go bad, with and without a snapshot, in a store that is open or closed.
fn assert_outlasts_the_page_of(key: &B256, validator: &Validator) {
    for (has_snapshot, is_running) in [(false, false), (false, true), (true, false), (true, true)] {
        let disk = validator.disk.copy();
        if has_snapshot {
            disk.repair_store(validator.options.clone()).unwrap();
        }
        let running = is_running.then(|| disk.open_store(validator.options.clone()).unwrap());
        rot_newest(&disk, key);
        in_case(format_args!("snapshot: {has_snapshot}, running: {is_running}"), || {
            validator.assert_has_confirmed_root(&recover(&disk, &validator.options, running));
            let store = recover(&disk, &validator.options, None);
            validator.assert_has_confirmed_root(&store);
            assert_eq!(store.stored_bytes(), validator.store.stored_bytes());
            drop(store);
            disk.replace(Path::new("/state/index"), None);
            validator.assert_has_confirmed_root(&recover(&disk, &validator.options, None));
        });
    }
}

#[test]
fn so_does_one_that_goes_bad_by_itself() {
    let (validator, slots) = after_a_split();
    assert_outlasts_the_page_of(&slots.keys()[300], &validator);
}

#[test]
fn so_does_one_that_has_a_delta_by_now() {
    let (mut validator, slots) = after_a_split();
    let block = |world: &mut World| world.large_block(0, 2, 0);
    let changed = block(&mut validator.world.clone()).accounts[0].slots.keys()[0];
    validator.confirm_unsaved(block);
    let lost = slots.keys()[1];
    assert_ne!(lost, changed);
    assert_eq!(lost[0] >> 4, changed[0] >> 4);
    assert_outlasts_the_page_of(&lost, &validator);
}

#[test]
fn the_repair_that_makes_such_a_page_again_may_crash_at_any_call() {
    let (validator, slots) = after_a_split();
    let disk = validator.disk.copy();
    rot_newest(&disk, &slots.keys()[300]);
    let (_, moments) = disk.record(|| disk.repair_store(validator.options.clone()).unwrap());
    moments.par_iter().enumerate().for_each(|(at, moment)| {
        for way in 0..CRASHES.len() {
            let store = recover(&crashed(moment, way, at), &validator.options, None);
            in_case(at, || validator.assert_has_confirmed_root(&store));
        }
    });
}

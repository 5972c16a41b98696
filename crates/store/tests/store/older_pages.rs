//! Damage to what is older than the saved blocks costs a validator's root only if a leaf is nowhere else on its disk.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::AccountState;
use larkspur_store::Submitted;
use larkspur_trie::{Account, Tree};
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed, is_log};
use crate::validator::{
    Validator, after_blocks, assert_has_cut_nothing_off, options, recover, sectors_since,
};
use crate::world::{self, World, in_case};

/// Such a sector has the only copy of some leaves.
#[test]
#[should_panic(expected = "a sector has cost the root")]
fn known_issue_no_sector_that_is_older_than_the_saved_blocks_costs_the_root() {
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
    assert!(!has_lost_root.into_inner(), "a sector has cost the root");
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
        let block = validator.apply(|world| world.set(&accounts(at), &[]));
        let block = if saves_blocks { block } else { Bytes::new() };
        validator
            .store
            .save_submitted(&Submitted { header: validator.head.clone(), block })
            .unwrap();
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
#[should_panic(expected = "it has lost its confirmed root")]
fn known_issue_a_page_that_is_older_than_the_saved_blocks_comes_back_from_before_its_split() {
    let validator = with_a_file_of_a_twin(false, true);
    let store = recover(&validator.disk, &options(), None);
    assert_has_cut_nothing_off(&store, &validator.head);
    validator.assert_has_confirmed_root(&store);
}

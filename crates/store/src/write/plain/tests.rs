//! The flat pass against the general path, through maps of real files.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use alloy_primitives::{U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block};
use larkspur_trie::{EMPTY_CODE, Leaves, NodeRef};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::files::{Folder, LogPosition};
use crate::write::plan::plan_leaves;
use crate::write::{Batch, Content, Durability, Portions, StorageRoots, WriteSet, Writer, plan};
use crate::{Error, Gaps, Options, OsFileSystem, recovery};

const ACCOUNTS: u32 = 3_000;

/// How many slots an account draws from: none, inline storage, some that is about to move, one page, and several.
fn slot_count(account: u32) -> u32 {
    match account {
        0 => 4_000,
        1..10 => 400,
        10..30 => 110,
        30..600 => 12,
        _ => 0,
    }
}

fn key(number: u32) -> B256 {
    keccak256(number.to_be_bytes())
}

/// A block that changes these `accounts`, and up to `most_slots` of each. Many changes leave a leaf as it is, or as it was.
fn block(rng: &mut ChaCha8Rng, accounts: Vec<u32>, most_slots: u32) -> Batch {
    let mut changes = BTreeMap::new();
    for account in accounts {
        let mut slots = BTreeMap::new();
        for _ in 0..slot_count(account).min(most_slots) {
            let value = vec![rng.random_range(1..3); [0, 1, 1, 32, 32][rng.random_range(0..5)]];
            slots.insert(key(rng.random_range(0..slot_count(account))), value);
        }
        let nonce = rng.random_range(1..3);
        let state = AccountState { nonce, balance: U256::MAX, code_hash: EMPTY_CODE };
        let state = (account < 10 || !rng.random_ratio(1, 30)).then_some(state);
        let slots = if state.is_some() { Leaves::from_iter(slots) } else { Leaves::default() };
        let key = key(account);
        changes.insert(key, AccountChange { key, wipe: false, state, slots });
    }
    let blocks = [Block { accounts: changes.into_values().collect(), codes: Vec::new() }];
    Portions::new(&blocks, &Options::default()).take(&Gaps::default(), None)
}

fn small_block(rng: &mut ChaCha8Rng) -> Batch {
    let accounts =
        [2, 10, 30, 60, 600, 700, ACCOUNTS, ACCOUNTS].map(|end| rng.random_range(0..end));
    let most_slots = rng.random_range(0..4);
    block(rng, accounts.into(), most_slots)
}

fn write(writer: &mut Writer, batch: &Batch) {
    let (changes, meta) = plan(writer, &batch.write_set(StorageRoots::Computed)).unwrap();
    writer.apply(changes, meta, Durability::Later).unwrap();
}

fn filled(dir: &std::path::Path, rng: &mut ChaCha8Rng) -> Writer {
    let options = Options { maps_files: true, ..Options::default() };
    let mut writer =
        recovery::open(&Folder::new(Arc::new(OsFileSystem), dir), options).unwrap().writer;
    write(&mut writer, &block(rng, (0..ACCOUNTS).collect(), u32::MAX));
    writer
}

/// The node, the record without its frame and the revert of each page.
type Pages = BTreeMap<(Tree, Path), (Option<(NodeRef, Vec<u8>)>, Option<Vec<u8>>)>;

fn outcome(planner: &Planner<'_>, set: &WriteSet<'_>) -> (Pages, i64, usize) {
    let Changes { records, pages, reverts, added_bytes, merges, debts, .. } =
        plan_leaves(planner, set).unwrap();
    assert!(debts.is_empty());
    let records = records.seal(0, LogPosition::default());
    let page = |PageChange { tree, path, content, revert }| {
        let content = match content {
            Content::Page { node, record, .. } => Some((node, records[record][16..].to_vec())),
            Content::Empty => None,
        };
        ((tree, path), (content, revert.map(|at| reverts[at].to_vec())))
    };
    (pages.into_iter().map(page).collect(), added_bytes, merges.len())
}

#[test]
fn the_flat_pass_takes_most_pages_and_gives_each_the_records_of_the_general_path() {
    let (dir, rng) = (tempfile::tempdir().unwrap(), &mut ChaCha8Rng::seed_from_u64(1));
    let mut writer = filled(dir.path(), rng);
    let (mut all_pages, mut other_pages) = (0, 0);
    for number in 0..2_000 {
        let batch = small_block(rng);
        let set = batch.write_set(StorageRoots::Computed);
        let index = writer.shared().index.read();
        let flat = Planner::new(&writer, &index, set.roots);
        let general =
            Planner { reader: OnceLock::from(None), ..Planner::new(&writer, &index, set.roots) };
        assert_eq!(outcome(&flat, &set), outcome(&general, &set), "block {number}");

        let (edits, storage) = set.split();
        let root = Target::root(Tree::Accounts, index.root(Tree::Accounts), edits);
        let mut targets = Vec::new();
        Target { storage, ..root }.locate(&flat, &mut targets);
        let reader = flat.plain_reader().unwrap();
        all_pages += targets.len();
        other_pages +=
            edit_plain_accounts(&flat, reader, &targets, &mut Changes::default()).unwrap().len();
        drop((flat, general));
        drop(index);
        write(&mut writer, &batch);
    }
    assert!((1..all_pages / 4).contains(&other_pages), "{other_pages} of {all_pages}");
}

#[test]
fn a_file_that_is_truncated_under_its_map_is_damage() {
    let (dir, rng) = (tempfile::tempdir().unwrap(), &mut ChaCha8Rng::seed_from_u64(2));
    let writer = filled(dir.path(), rng);
    let batch = small_block(rng);
    let set = batch.write_set(StorageRoots::Computed);
    plan(&writer, &set).unwrap();
    for file in std::fs::read_dir(dir.path()).unwrap() {
        let path = file.unwrap().path();
        if path.extension().is_some_and(|it| it == "log") {
            std::fs::File::options().write(true).open(path).unwrap().set_len(0).unwrap();
        }
    }
    let planned = plan(&writer, &set).map(drop);
    assert!(matches!(planned, Err(Error::Damaged(_))), "{planned:?}");
}

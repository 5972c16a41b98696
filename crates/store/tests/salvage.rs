//! What a repair keeps, and what it costs, when the damage is wide.

use std::fs;
use std::path::Path;

use alloy_primitives::{B256, U256, keccak256};
use larkspur_store::{Options, Rocks, Store};
use larkspur_trie::EMPTY_CODE;

/// Makes a store of `count` contracts that have one slot each, and name `code` without having it.
fn contracts(dir: &Path, count: u32, code: B256) {
    let mut keys: Vec<_> = (0..count).map(|number| keccak256(number.to_be_bytes())).collect();
    keys.sort();
    let mut store = Store::open(dir, Options::default()).unwrap();
    let mut import = store.import();
    for key in keys {
        import.slot(key, key, &[1]).unwrap();
        import.account(key, 1, U256::ONE, code).unwrap();
    }
    import.finish().unwrap();
}

/// How many debts the store in `dir` has once it is salvaged.
fn debts_after_salvage(dir: &Path) -> usize {
    let damaged = Rocks::open(dir, Options::default().cache_bytes).unwrap();
    let mut store = Store::open(dir.join("salvaged"), Options::default()).unwrap();
    assert!(store.salvage(&damaged, || true).unwrap());
    store.debts().len()
}

#[test]
fn damage_to_thousands_of_tiny_trees_does_not_cost_the_storage_after_them() {
    let dir = tempfile::tempdir().unwrap();
    contracts(dir.path(), 30_000, EMPTY_CODE);
    let mut files = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path());
    let pages = files.find(|file| file.extension().is_some_and(|kind| kind == "blob")).unwrap();
    let mut bytes = fs::read(&pages).unwrap();
    // Storage is the second half of the file, and this is a tenth of that.
    let twentieth = bytes.len() / 20;
    bytes[twentieth * 12..twentieth * 13].fill(0);
    fs::write(pages, bytes).unwrap();

    let debts = debts_after_salvage(dir.path());
    assert!((2_000..4_000).contains(&debts), "{debts}");
}

#[test]
fn the_loss_of_code_that_every_account_names_does_not_make_a_debt_of_each() {
    let dir = tempfile::tempdir().unwrap();
    contracts(dir.path(), 300_000, keccak256("lost"));
    let debts = debts_after_salvage(dir.path());
    assert!(debts < 260_000, "{debts}");
}

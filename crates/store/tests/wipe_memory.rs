//! The memory that destroying a tree takes. This is a process of its own, so that no other test's is counted.
#![cfg(target_os = "linux")]

use alloy_primitives::{B256, U256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_store::{Options, Store};
use larkspur_trie::EMPTY_CODE;

/// Each slot has a page to itself.
const SLOTS: u32 = 1 << 16;

fn peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

fn change(contract: u8, wipe: bool, slots: std::ops::Range<u32>) -> AccountChange {
    let key = |at: u32| B256::right_padding_from(&(at << 16).to_be_bytes());
    AccountChange {
        key: B256::repeat_byte(contract),
        wipe,
        state: Some(AccountState { nonce: 1, balance: U256::ONE, code_hash: EMPTY_CODE }),
        slots: slots.map(|at| (key(at), [1; 32])).collect(),
    }
}

fn commit(store: &mut Store, change: AccountChange) {
    let prepared = store.prepare(&[Block { accounts: vec![change], codes: Vec::new() }]).unwrap();
    let header = store.base().unwrap().child(0, prepared.root(), &[]);
    store.commit(prepared, TrustedHeader::vouched(header, header.hash())).unwrap();
}

#[test]
fn a_block_that_destroys_a_tree_takes_no_memory_for_each_of_its_pages() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { page_bytes: 100, retained_roots: 2, ..Options::default() };
    let mut store = Store::open(dir.path(), options).unwrap();
    let header = Header { root: store.root(), ..Header::default() };
    store.declare(TrustedHeader::vouched(header, header.hash())).unwrap();
    for contract in 0..2 {
        for first in (0..SLOTS).step_by(1024) {
            commit(&mut store, change(contract, false, first..first + 1024));
        }
    }

    let (before, stored_bytes) = (peak_bytes(), store.stored_bytes());
    commit(&mut store, AccountChange { key: B256::repeat_byte(0), ..AccountChange::default() });
    commit(&mut store, change(1, true, 0..16));
    assert!(store.reader().scrub(|| true).unwrap());
    let bytes = peak_bytes().saturating_sub(before);
    assert!(bytes <= 50 * SLOTS as usize, "the blocks have taken {bytes} bytes");
    assert!(store.stored_bytes() < stored_bytes / 100);
}

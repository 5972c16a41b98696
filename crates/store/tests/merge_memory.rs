//! The memory that merging takes. This is a process of its own, so that no other test's is counted.
#![cfg(target_os = "linux")]

use alloy_primitives::{B256, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_store::{Options, Store};
use larkspur_trie::EMPTY_CODE;

const CONTRACTS: u8 = 48;

fn peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

/// Keys that all begin with 32 zero nibbles.
fn crowd() -> impl Iterator<Item = B256> {
    (0..5_000u32).map(|at| B256::left_padding_from(&keccak256(at.to_be_bytes())[..16]))
}

/// Fifteen lone keys beside the path to those, at each of these depths.
fn beside(depths: std::ops::Range<usize>) -> impl Iterator<Item = B256> {
    let lone = |depth: usize, nibble: u8| B256::from(U256::from(nibble) << (252 - 4 * depth));
    depths.flat_map(move |depth| (1..16).map(move |nibble| lone(depth, nibble)))
}

fn change(contract: u8, keys: impl Iterator<Item = B256>) -> AccountChange {
    let mut keys = Vec::from_iter(keys);
    keys.sort_unstable();
    AccountChange {
        key: B256::repeat_byte(contract),
        wipe: false,
        state: Some(AccountState { nonce: 1, balance: U256::ONE, code_hash: EMPTY_CODE }),
        slots: keys.iter().map(|key| (*key, [1])).collect(),
    }
}

fn add(store: &mut Store, changes: impl IntoIterator<Item = AccountChange>) {
    let block = Block { accounts: changes.into_iter().collect(), codes: Vec::new() };
    store.roll_forward(&[block], Default::default()).unwrap();
}

#[test]
fn a_small_block_with_which_many_branches_become_one_page_takes_no_more_memory_than_a_write_may() {
    let dir = tempfile::tempdir().unwrap();
    let write_bytes = 2 << 20;
    let options = Options { write_bytes, page_bytes: 8_000, ..Options::default() };
    let mut store = Store::open(dir.path(), options).unwrap();
    let header = Header { root: store.root(), ..Header::default() };
    store.declare(TrustedHeader::vouched(header, header.hash())).unwrap();
    for contract in 0..CONTRACTS {
        add(&mut store, [change(contract, crowd())]);
        add(&mut store, [change(contract, beside(22..32))]);
    }

    // With these, each tree has too many tiny pages.
    let before = peak_bytes();
    add(&mut store, (0..CONTRACTS).map(|contract| change(contract, beside(18..22))));
    let bytes = peak_bytes().saturating_sub(before);
    assert!(bytes <= 4 * write_bytes, "the block has taken {bytes} bytes");
}

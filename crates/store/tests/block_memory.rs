//! The memory that a block takes. This is a process of its own, so that no other test's is counted.
#![cfg(target_os = "linux")]

use alloy_primitives::{U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_store::{Options, Sender, Store};
use larkspur_trie::EMPTY_CODE;

fn peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

#[test]
fn a_block_of_many_changes_takes_no_more_memory_than_a_write_may() {
    let dir = tempfile::tempdir().unwrap();
    let write_bytes = 1 << 20;
    let mut store = Store::open(dir.path(), Options { write_bytes, ..Options::default() }).unwrap();
    let header = Header { root: store.root(), ..Header::default() };
    let header = TrustedHeader::vouched(header, header.hash());
    store.declare(header.clone()).unwrap();
    let state = Some(AccountState { nonce: 1, balance: U256::ONE, code_hash: EMPTY_CODE });
    let change =
        |at: u32| AccountChange { key: keccak256(at.to_be_bytes()), state, ..Default::default() };
    let mut accounts = Vec::from_iter((0..100_000).map(change));
    accounts.sort_unstable_by_key(|change| change.key);
    let blocks = [Block { accounts, codes: Vec::new() }];
    let encoded = blocks[0].encode();

    let before = peak_bytes();
    let header = Header { root: store.root_after(&blocks).unwrap().unwrap(), number: 1, ..*header };
    let header = TrustedHeader::vouched(header, header.hash());
    store.apply(&[(header.clone(), encoded)], Sender::Peer).unwrap();
    assert_eq!(store.head(), Some(header));
    let taken = peak_bytes().saturating_sub(before);
    assert!(taken <= 4 * write_bytes, "the block has taken {taken} bytes, more than a write may");
}

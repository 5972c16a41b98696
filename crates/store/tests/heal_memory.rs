//! The memory that opening a store takes after a long heal. This is a process of its own, so that no other
//! test's is counted.
#![cfg(target_os = "linux")]

use alloy_primitives::{U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_simfs::SimFs;
use larkspur_store::{Options, Store};
use larkspur_trie::EMPTY_CODE;

fn peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

fn header(store: &Store, number: u64) -> TrustedHeader {
    let header = Header { number, root: store.root(), ..Header::default() };
    TrustedHeader::vouched(header, header.hash())
}

#[test]
fn an_opening_takes_little_memory_however_many_writes_lie_over_the_last_root() {
    let disk = SimFs::default();
    let options = Options { history_bytes: 1 << 20, heal_bytes: 0, ..Options::default() };
    let mut store = disk.open_store(options.clone()).unwrap();
    store.declare(header(&store, 0)).unwrap();
    for nonce in 0..10_000 {
        let state = Some(AccountState { nonce, balance: U256::ONE, code_hash: EMPTY_CODE });
        let accounts = vec![AccountChange { key: keccak256([]), state, ..Default::default() }];
        store.roll_forward(&[Block { accounts, codes: Vec::new() }], Default::default()).unwrap();
    }
    let root = store.root();
    drop(store);

    let before = peak_bytes();
    let mut store = disk.open_store(options.clone()).unwrap();
    assert!(store.has_base() && store.root() == root, "the heal has replaced the root");
    store.declare(header(&store, 1)).unwrap();
    let bytes = peak_bytes().saturating_sub(before);
    assert!(bytes < 10 << 20, "the opening has taken {bytes} bytes");
}

//! The memory that the index of codes takes. This is a process of its own, so that no other test's is counted.
#![cfg(target_os = "linux")]

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_store::{Options, Store};

/// Just more than a hash table of half a million places has room for.
const CODES: u32 = 460_000;

fn peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

fn header(store: &Store, root: B256) -> TrustedHeader {
    let number = store.base().map_or(0, |base| base.number + 1);
    let parent = store.base().map(|base| base.hash()).unwrap_or_default();
    let header = Header { number, parent, root, ..Header::default() };
    TrustedHeader::vouched(header, header.hash())
}

/// Adds 5,000 accounts, each with a code of its own. They lie side by side. Blocks that touched all pages
/// would leave the allocator several megabytes more or less, depending on the store's salt.
fn add_codes(store: &mut Store, first: u32) {
    let codes = Vec::from_iter((first..first + 5_000).map(|at| Bytes::from(at.to_be_bytes())));
    let account = |code: &Bytes| {
        let (key, code_hash) = (B256::right_padding_from(code), keccak256(code));
        let state = Some(AccountState { nonce: 1, balance: U256::ZERO, code_hash });
        AccountChange { key, state, ..AccountChange::default() }
    };
    let accounts = Vec::from_iter(codes.iter().map(account));
    let prepared = store.prepare(&[Block { accounts, codes }]).unwrap();
    let header = header(store, prepared.root());
    store.commit(prepared, header).unwrap();
}

#[test]
fn the_index_of_codes_grows_in_step_with_them() {
    // The allocator keeps memory for each thread.
    rayon::ThreadPoolBuilder::new().num_threads(1).build_global().unwrap();
    let dir = tempfile::tempdir().unwrap();
    let options = Options { retained_roots: 1, history_bytes: 16 << 20, ..Options::default() };
    let mut store = Store::open(dir.path(), options).unwrap();
    store.declare(header(&store, store.root())).unwrap();
    let half = CODES / 2;
    (0..half).step_by(5_000).for_each(|first| add_codes(&mut store, first));
    let before = peak_bytes();
    (half..CODES).step_by(5_000).for_each(|first| add_codes(&mut store, first));
    let bytes = peak_bytes().saturating_sub(before) / half as usize;
    // That includes its account, and the lists of compaction, collections and snapshots.
    assert!(bytes <= 130, "each code has taken {bytes} bytes");
}

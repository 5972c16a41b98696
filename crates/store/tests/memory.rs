//! The memory that reads take. This is a process of its own, so that no other test's is counted.
#![cfg(target_os = "linux")]

use alloy_primitives::{B256, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_simfs::SimFs;
use larkspur_store::{Options, Store};
use larkspur_trie::{EMPTY_CODE, Tree};

fn resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

fn header(number: u64, root: B256) -> TrustedHeader {
    let header = Header { number, root, ..Header::default() };
    TrustedHeader::vouched(header, B256::ZERO)
}

/// Gives all `slots` of one account the value `number`, in the block of that number.
fn set_slots(store: &mut Store, slots: &[B256], number: u8) -> B256 {
    let state = Some(AccountState { nonce: 1, balance: U256::ZERO, code_hash: EMPTY_CODE });
    let slots = slots.iter().map(|key| (*key, [number])).collect();
    let accounts = vec![AccountChange { key: B256::ZERO, wipe: false, state, slots }];
    let prepared = store.prepare(&[Block { accounts, codes: Vec::new() }]).unwrap();
    let root = prepared.root();
    store.commit(prepared, header(number.into(), root)).unwrap();
    root
}

#[test]
fn a_read_at_an_old_root_copies_only_what_undoes_the_page_that_it_reads() {
    let mut store = SimFs::default().open_store(Options::default()).unwrap();
    store.declare(header(0, store.root())).unwrap();
    let mut slots = Vec::from_iter((0..7_000u32).map(|slot| keccak256(slot.to_be_bytes())));
    slots.sort();
    let first = set_slots(&mut store, &slots, 1);
    let view = store.reader().at(&first).unwrap();
    for number in 2..=64 {
        set_slots(&mut store, &slots, number);
    }

    let before = resident_bytes();
    let mut cursors = Vec::from_iter((0..16).map(|_| view.cursor()));
    for (cursor, slot) in cursors.iter_mut().zip(&slots) {
        assert_eq!(cursor.get(Tree::Storage(B256::ZERO), slot), Ok(Some(vec![1])));
    }
    // All of the history is 15 MB, and that of one page a sixteenth.
    let bytes = resident_bytes().saturating_sub(before);
    assert!(bytes < cursors.len() * 4_000_000, "{bytes}");
}

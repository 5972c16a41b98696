//! The densest blocks of each kind, on a node with the least memory allowed. The node that they are
//! submitted to does all that a follower does, and has their JSON as well.

use std::time::UNIX_EPOCH;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, MAX_BLOCK_BYTES};
use larkspur_trie::EMPTY_CODE;

use crate::harness::Place;
use crate::{RUN, common};

const MEMORY_MIB: u64 = 256;

fn keys(count: usize) -> Vec<B256> {
    let mut keys = Vec::from_iter((0..count).map(|at| keccak256(at.to_be_bytes())));
    keys.sort_unstable();
    keys
}

/// Sets one number in this many accounts, and in these slots of each.
fn block(accounts: usize, slots: &[B256], number: u8) -> Block {
    let state = AccountState { nonce: number.into(), balance: U256::ZERO, code_hash: EMPTY_CODE };
    let change = |key| {
        let slots = slots.iter().map(|slot| (*slot, [number])).collect();
        AccountChange { key, wipe: false, state: Some(state), slots }
    };
    Block { accounts: keys(accounts).into_iter().map(change).collect(), codes: Vec::new() }
}

/// The densest block of the kind whose turn it is.
fn densest(number: u8) -> Block {
    match number % 4 {
        0 => block(220_700, &[], number),
        1 => block(114_900, &keys(1), number),
        2 => block(1, &keys(246_700), number),
        _ => {
            let code = |at: u32| Bytes::from([&at.to_be_bytes()[1..], &[number]].concat());
            Block { codes: (0..1 << 17).map(code).collect(), ..block(203_500, &[], number) }
        }
    }
}

#[test]
fn the_densest_blocks_keep_a_node_within_its_memory() {
    let place = Place::new();
    let mut maker = common::genesis(&place.path("maker"));
    common::genesis(&place.path("data/state")).close().unwrap();
    let node = place.start(&format!("{RUN} --memory {MEMORY_MIB}MiB --retained-roots 128"));
    node.wait_for("no_peers");
    for number in 1..=8 {
        let block = densest(number);
        let bytes = block.encode();
        assert!((MAX_BLOCK_BYTES - 10_000..=MAX_BLOCK_BYTES).contains(&bytes.len()));
        let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let header = common::apply(&mut maker, &block, now_ms);
        let answer = node.submit(header.signed(), &bytes);
        assert!(answer["result"].is_string(), "{answer}");
    }
    assert!(node.peak_memory_mib() <= MEMORY_MIB, "it took {} MiB", node.peak_memory_mib());
}

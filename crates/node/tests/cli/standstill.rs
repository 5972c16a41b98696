//! A network whose nodes all start on a stale root, each with damage of its own.

use std::fs;
use std::time::UNIX_EPOCH;

use alloy_primitives::{B256, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block};
use larkspur_store::Store;
use larkspur_trie::EMPTY_CODE;

use crate::harness::{Place, files, wait_until};
use crate::{RUN, common};

/// A store whose last block, of long ago, has made accounts with these `keys`.
fn stale_store(place: &Place, dir: &str, keys: &[B256]) -> Store {
    let mut store = common::genesis(&place.path(dir));
    let state = Some(AccountState { nonce: 0, balance: U256::ONE, code_hash: EMPTY_CODE });
    let accounts = keys.iter().map(|&key| AccountChange { key, state, ..Default::default() });
    common::apply(&mut store, &Block { accounts: accounts.collect(), codes: Vec::new() }, 1);
    store
}

/// Flips a bit of `key` wherever the log in `dir` has it.
fn spoil(place: &Place, dir: &str, key: &B256) {
    for (path, mut bytes) in files(&place.path(dir)) {
        if path.exists()
            && let Some(at) = bytes.windows(16).rposition(|it| it == &key[16..])
        {
            bytes[at] ^= 1;
            crate::harness::lose_parity(&path);
            fs::write(path, bytes).unwrap();
        }
    }
}

#[test]
fn nodes_that_have_each_lost_a_page_mend_each_other_and_the_chain_goes_on() {
    let place = Place::new();
    let mut keys = Vec::from_iter((0..20_000_u32).map(|number| keccak256(number.to_be_bytes())));
    keys.sort();
    let mut peers = String::new();
    let mut nodes = Vec::new();
    for (name, lost) in [("a", 3000), ("b", 9000), ("c", 15_000)] {
        drop(stale_store(&place, &format!("{name}/state"), &keys));
        spoil(&place, name, &keys[lost]);
        place.refuses(&format!("verify --datadir {name}"), 1, &["damaged"]);
        let node = place.start(&format!("{RUN} --datadir {name} {peers}"));
        node.wait_until("it has an address", |status| status["enode"].is_string());
        peers += &format!(" --peer {}", node.enode());
        nodes.push((name, node));
    }
    for (name, _) in &nodes {
        let verify = || place.command(&format!("verify --datadir {name}")).output().unwrap();
        wait_until("it has its root again", || verify().status.success());
    }
    assert!(nodes.iter().all(|(_, node)| node.status()["state"] == "syncing"));

    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let (header, block) = common::advance_at(&mut stale_store(&place, "validator", &keys), now_ms);
    let submit = || nodes[0].1.submit(header.signed(), &block.encode());
    wait_until("the next block is confirmed", || submit().get("result").is_some());
    for (_, node) in &nodes {
        node.wait_for_block(2);
    }
}

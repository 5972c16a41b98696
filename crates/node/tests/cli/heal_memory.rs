//! Heals of very many contracts, on a node with the least memory allowed, in a container of the advised size.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block};
use larkspur_store::Store;
use larkspur_trie::EMPTY_CODE;
use serde_json::Value;

use crate::block_memory::{MEMORY_MIB, keys};
use crate::harness::{Place, Running, skip};
use crate::{RUN, common};

/// A memory control group, of either version.
struct Container(PathBuf);

impl Container {
    fn around(node: &Running) -> Option<Self> {
        let versions = [("memory", "memory.limit_in_bytes"), ("", "memory.max")];
        let is_used = |it: &(&str, &str)| mount(it.0).join("cgroup.procs").exists();
        let (folder, limit) = versions.into_iter().find(is_used)?;
        let group = Self(mount(folder).join(format!("larkspur-test-{}", node.pid())));
        fs::create_dir(&group.0).ok()?;
        fs::write(group.0.join(limit), ((2 * MEMORY_MIB) << 20).to_string()).ok()?;
        fs::write(group.0.join("cgroup.procs"), node.pid().to_string()).ok()?;
        Some(group)
    }
}

impl Drop for Container {
    fn drop(&mut self) {
        _ = fs::remove_dir(&self.0);
    }
}

fn mount(folder: &str) -> PathBuf {
    Path::new("/sys/fs/cgroup").join(folder)
}

/// A peer that keeps only its last few blocks, and the store on which those are made.
struct Chain {
    peer: Running,
    maker: Store,
}

impl Chain {
    fn new(place: &Place) -> Self {
        common::genesis(&place.path("peer/state")).close().unwrap();
        let peer = place.start(&format!("{RUN} --datadir peer --retained-blocks 2"));
        peer.wait_for("no_peers");
        Self { peer, maker: common::genesis(&place.path("maker")) }
    }

    /// Adds `blocks`, and enough empty ones that the peer no longer has them.
    fn extend(&mut self, blocks: Vec<Block>) {
        for block in blocks.into_iter().chain((0..40).map(|_| Block::default())) {
            let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
            let header = common::apply(&mut self.maker, &block, now_ms);
            let answer = self.peer.submit(header.signed(), &block.encode());
            assert!(answer["result"].is_string(), "{answer}");
        }
    }

    /// Runs the node in the folder `data` until it is synced, and returns its peak in MiB.
    fn peak_of_a_heal(&self, place: &Place) -> u64 {
        let flags = format!("--memory {MEMORY_MIB}MiB --peer {}", self.peer.enode());
        let node = place.start(&format!("{RUN} {flags}"));
        let container = Container::around(&node);
        if container.is_none() {
            skip("root, to enforce its limit on memory");
        }
        // On a busy machine the heal may be longer than one wait.
        let place_of = |it: &Value| ["state", "stored_bytes", "debts"].map(|key| it[key].clone());
        let mut status = node.status();
        while status["state"] != "synced" {
            status = node.wait_until("the heal goes on", |it| place_of(it) != place_of(&status));
        }
        assert_eq!(status["number"], self.maker.head().unwrap().number);
        let peak_mib = node.peak_memory_mib();
        println!("it took {peak_mib} MiB");
        node.stop();
        peak_mib
    }
}

fn blocks(keys: &[B256], block: impl Fn(&[B256]) -> Block) -> Vec<Block> {
    keys.chunks(50_000).map(block).collect()
}

fn account(key: B256, code_hash: B256) -> AccountChange {
    let state = Some(AccountState { nonce: 1, balance: U256::ZERO, code_hash });
    AccountChange { key, state, ..AccountChange::default() }
}

fn without_codes(keys: &[B256], account: impl Fn(B256) -> AccountChange) -> Block {
    Block { accounts: keys.iter().copied().map(account).collect(), codes: Vec::new() }
}

#[test]
fn a_heal_that_gives_over_a_million_accounts_storage_keeps_a_node_within_its_memory() {
    let (place, keys) = (Place::new(), keys(1_200_000));
    let mut chain = Chain::new(&place);
    let plain = |key| account(key, EMPTY_CODE);
    chain.extend(blocks(&keys, |keys| without_codes(keys, plain)));
    chain.peak_of_a_heal(&place);
    let with_slot = |key| AccountChange { slots: [(key, [1])].into_iter().collect(), ..plain(key) };
    chain.extend(blocks(&keys, |keys| without_codes(keys, with_slot)));
    let peak_mib = chain.peak_of_a_heal(&place);
    assert!(peak_mib <= MEMORY_MIB, "it took {peak_mib} MiB");
}

#[test]
fn a_folder_with_a_quarter_of_a_million_debts_starts_and_finishes_within_the_least_memory() {
    let (place, keys) = (Place::new(), keys(250_000));
    let mut chain = Chain::new(&place);
    let owing = |keys: &[B256]| without_codes(keys, |key| account(key, keccak256(key)));
    let code = |key: &B256| Bytes::copy_from_slice(key.as_slice());
    chain.extend(blocks(&keys, |keys| Block {
        codes: keys.iter().map(code).collect(),
        ..owing(keys)
    }));
    let mut store = common::genesis(&place.path("data/state"));
    store.roll_forward(&blocks(&keys, owing), Default::default()).unwrap();
    store.reclaim().unwrap();
    assert_eq!(store.debts().len(), keys.len());
    store.close().unwrap();
    let peak_mib = chain.peak_of_a_heal(&place);
    assert!(peak_mib <= MEMORY_MIB, "it took {peak_mib} MiB");
}

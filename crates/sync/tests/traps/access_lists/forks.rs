//! Random reorganisations, with code and contracts that come and go, among crashes, full disks and missing lists.

use std::collections::BTreeMap;

use alloy_eip7928::{
    AccountChanges, BalanceChange, BlockAccessIndex, CodeChange, NonceChange, SlotChanges,
    StorageChange,
};
use alloy_primitives::{Address, B256, U256};
use larkspur_chain::TrustedHeader;
use larkspur_sync::Event;
use larkspur_wire::Response;
use rand::prelude::*;

use super::{Network, account, is_lists, slot};
use crate::chain::State;

/// These accounts are made and destroyed.
const MORTALS: std::ops::Range<u8> = 100..106;

/// Changes one account, and returns its entry in the list.
fn change_account(state: &mut State, number: u8, rng: &mut StdRng) -> AccountChanges {
    let index = BlockAccessIndex::new(1);
    let is_destroyed = rng.random_bool(0.3);
    let mut contents = state.remove(&account(number)).unwrap_or_default();
    let mut entry = AccountChanges::new(Address::with_last_byte(number));
    let slots = if is_destroyed { u8::MAX } else { *[0, 2, 30, u8::MAX].choose(rng).unwrap() };
    let values = if is_destroyed { 1 } else { rng.random_range(1..5) };
    for number in 0..slots {
        let value = rng.random_range(0..values);
        contents.slots.insert(slot(number), value);
        let values = vec![StorageChange::new(index, U256::from(value))];
        entry.storage_changes.push(SlotChanges::new(U256::from(number), values));
    }
    contents.slots.retain(|_, value| *value > 0);
    contents.nonce = if is_destroyed { 0 } else { contents.nonce + 1 };
    contents.code = (!is_destroyed && rng.random()).then(|| rng.random_range(2..200));
    let entry = entry
        .with_nonce_change(NonceChange::new(index, contents.nonce))
        .with_balance_change(BalanceChange::new(index, U256::from(!is_destroyed)))
        .with_code_change(CodeChange::new(index, contents.code().unwrap_or_default()));
    if !is_destroyed {
        state.insert(account(number), contents);
    }
    entry
}

struct Forks {
    network: Network,
    /// The state after each block, and the branches that the source has left.
    states: BTreeMap<B256, State>,
    left: Vec<Vec<TrustedHeader>>,
    /// How much later than the last each block is dated. A fast chain has many in each second.
    block_time_ms: u64,
    rng: StdRng,
}

impl Forks {
    fn new(seed: u64, block_time_ms: u64) -> Self {
        let (mut network, mut rng) = (Network::following(2), StdRng::seed_from_u64(seed));
        network.node.options.heal_bytes = *[1 << 10, 1 << 14, 1 << 24].choose(&mut rng).unwrap();
        network.speaks_snap_2 = rng.random();
        network.node.crash();
        network.connect();
        let (genesis, mut states) = (network.head().hash(), BTreeMap::new());
        network.chain.change(|state| _ = states.insert(genesis, state.clone()));
        Self { network, states, left: Vec::new(), block_time_ms, rng }
    }

    /// Some blocks change nothing.
    fn mine(&mut self) {
        let mut state = self.states[&self.network.head().hash()].clone();
        let mut list = Vec::new();
        for number in MORTALS {
            if self.rng.random_bool(0.3) {
                list.push(change_account(&mut state, number, &mut self.rng));
            }
        }
        self.network.chain.unix_ms += self.block_time_ms;
        self.serve(state.clone());
        self.network.announce(alloy_rlp::encode(list).into());
        self.states.insert(self.network.head().hash(), state);
    }

    fn serve(&mut self, newest: State) {
        self.network.chain.change(|state| *state = newest);
        self.network.chain.window = 0..=self.network.chain.head().number;
    }

    fn fork(&mut self) {
        let headers = &mut self.network.headers;
        self.left.push(headers.clone());
        headers.truncate(headers.len().saturating_sub(self.rng.random_range(1..5)).max(1));
        (0..self.rng.random_range(1..4)).for_each(|_| self.mine());
    }

    fn flip_back(&mut self) {
        let Some(branch) = self.left.pop() else { return };
        self.network.node.handle(Event::Branch(branch.clone()));
        self.left.push(std::mem::replace(&mut self.network.headers, branch));
        self.mine();
    }

    fn step(&mut self) {
        let node = &mut self.network.node;
        match self.rng.random_range(0..10) {
            0 => {
                node.crash();
                self.network.connect();
                // After a restart, only its later time tells a shorter branch from a source that lags.
                if self.block_time_ms == 0 {
                    self.network.chain.unix_ms += 1;
                }
            }
            1 => node
                .disk
                .set_capacity(Some(node.disk.used_bytes() + self.rng.random_range(0..20_000))),
            2 => node.disk_stalled = !node.disk_stalled,
            _ => {}
        }
        match self.rng.random_range(0..4) {
            0 => self.fork(),
            1 => self.flip_back(),
            _ => self.mine(),
        }
        if self.rng.random() {
            return self.settle();
        }
        let lacks_lists = self.rng.random_bool(0.4);
        for _ in 0..self.rng.random_range(0..if lacks_lists { 80 } else { 4 }) {
            self.network.turn(|exchange| {
                if lacks_lists && is_lists(exchange) {
                    exchange.response = Response::refusal(&exchange.request);
                }
                true
            });
            // The next step then comes in the middle of a heal.
            if self.network.node.store().head().is_none() {
                break;
            }
        }
    }

    fn settle(&mut self) {
        self.network.node.disk_stalled = false;
        self.network.reach(|_| true);
        assert!(self.network.liars().is_empty());
        let Network { chain, node, .. } = &self.network;
        node.store().audit(|_| {}).unwrap();
        let reader = node.store().reader();
        let root = reader.held().choose(&mut self.rng).unwrap().root;
        let real = chain.headers.iter().rfind(|header| header.root == root).unwrap();
        chain.assert_is(real.number, &reader.at(&root).unwrap());
    }
}

#[test]
fn every_branch_is_reached_and_every_held_root_is_right() {
    let mut forks = Forks::new(39, 1);
    (0..30).for_each(|_| forks.step());
    forks.settle();
}

#[test]
fn every_branch_is_reached_although_its_blocks_are_dated_no_later_than_the_last_ones() {
    let mut forks = Forks::new(39, 0);
    (0..30).for_each(|_| forks.step());
    forks.settle();
}

#[test]
fn every_branch_is_reached_on_a_chain_without_lists() {
    let mut forks = Forks::new(39, 1);
    forks.network.has_lists = false;
    (0..30).for_each(|_| forks.step());
    forks.settle();
}

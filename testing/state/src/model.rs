//! What the state is at every block.
//!
//! Reads name a block up to [`Model::number`]. A later one is read as that.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use alloy_primitives::{B256, Bytes, U256};
use larkspur_chain::{AccountChange, AccountState, Block};
use larkspur_trie::Leaves;

use super::blocks::{Draft, Draws};
use super::history::History;
use super::oracle::Oracle;
use super::stream::sorted;
use super::{Genesis, Leaf, Part};
use crate::spec;

/// A whole state in memory: each account by its key, with its slots.
pub type Snapshot = BTreeMap<B256, (AccountState, Leaves)>;

/// The first state and the blocks so far.
#[derive(Clone)]
pub struct Model {
    pub(super) genesis: Genesis,
    pub(super) head: u32,
    pub(super) history: History,
    pub(super) draws: Draws,
}

/// Blocks are numbered in 32 bits here, which lasts for centuries at a root a second.
fn narrow(number: u64) -> u32 {
    u32::try_from(number).unwrap_or(u32::MAX)
}

impl fmt::Debug for Model {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Genesis { seed, state, .. } = &self.genesis;
        write!(f, "block {} of seed {seed}, {state:?}, {:?}", self.head, self.draws.chain)
    }
}

impl Model {
    /// The model at block zero.
    pub fn new(genesis: Genesis, chain: &spec::Chain) -> Self {
        Self { draws: Draws::new(&genesis, chain), genesis, head: 0, history: History::default() }
    }

    /// The first state, which also knows every leaf's address, position and key.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The number of the newest block.
    pub fn number(&self) -> u64 {
        self.head.into()
    }

    /// How many blocks come before a run: those that age the state, and those that backups have missed.
    pub fn past_blocks(&self) -> u64 {
        u64::from(self.genesis.state.ageing_blocks()) + u64::from(self.draws.chain.missed_blocks)
    }

    /// Makes the next block.
    pub fn advance(&mut self) -> Block {
        Draft::draw(self);
        self.block(self.number())
    }

    /// Makes the blocks up to `number`, without working out their keys and values.
    pub fn reach(&mut self, number: u64) {
        while self.head < narrow(number) {
            Draft::draw(self);
        }
    }

    /// What block `number` changed.
    pub fn changes(&self, number: u64) -> impl ExactSizeIterator<Item = Leaf> {
        self.history.between(narrow(number), narrow(number)).iter().map(|change| change.leaf)
    }

    /// Which version of `leaf` there is after `block`, if there is one.
    pub(super) fn version(&self, leaf: Leaf, block: u32) -> Option<u32> {
        let change = self.history.last(leaf, block);
        let first = match leaf {
            Leaf::Account(account) => (account < self.genesis.state.accounts).then_some(0),
            Leaf::Contract(account) => self.genesis.code_of(account),
            Leaf::Slot(account, slot) => {
                if let Some(wipe) = self.history.last(Leaf::Contract(account), block) {
                    return change.filter(|change| change.block >= wipe.block)?.version;
                }
                (slot < self.genesis.slots_of(account)).then_some(0)
            }
        };
        change.map_or(first, |change| change.version)
    }

    /// Whether there is such a leaf after block `number`.
    pub fn exists(&self, leaf: Leaf, number: u64) -> bool {
        self.version(leaf, narrow(number)).is_some()
    }

    /// An account after block `number`.
    pub fn account(&self, account: u32, number: u64) -> Option<AccountState> {
        let version = self.version(Leaf::Account(account), narrow(number))?;
        let code = self.version(Leaf::Contract(account), narrow(number));
        Some(self.genesis.account(account, version, code))
    }

    /// An account's code after block `number`; empty if it has none.
    pub fn code(&self, account: u32, number: u64) -> Bytes {
        let code = self.version(Leaf::Contract(account), narrow(number));
        code.map(|code| self.genesis.code(code)).unwrap_or_default()
    }

    /// A slot after block `number`; zero if there is none.
    pub fn slot(&self, account: u32, slot: u32, number: u64) -> U256 {
        let version = self.version(Leaf::Slot(account, slot), narrow(number));
        let value = version.map(|version| self.genesis.value(account, slot, version));
        value.map_or(U256::ZERO, |value| U256::from_be_slice(&value))
    }

    /// Some of an account's slots after `block`. One that does not exist has an empty value.
    fn slots(&self, account: u32, slots: Vec<u32>, block: u32) -> Leaves {
        let mut leaves = Leaves::default();
        for (key, slot) in sorted(slots, |slots| self.genesis.slot_keys(account, slots)) {
            let version = self.version(Leaf::Slot(account, slot), block);
            let value = version.map(|version| self.genesis.value(account, slot, version));
            leaves.push(key, value.as_deref().unwrap_or_default());
        }
        leaves
    }

    /// Block `number`.
    pub fn block(&self, number: u64) -> Block {
        let at = narrow(number);
        let mut touched = BTreeMap::<u32, Vec<u32>>::new();
        let mut codes = BTreeSet::new();
        for change in self.history.between(at, at) {
            let slots = touched.entry(change.leaf.account()).or_default();
            match change.leaf {
                Leaf::Account(_) => {}
                Leaf::Contract(_) => codes.extend(change.version),
                Leaf::Slot(_, slot) => slots.push(slot),
            }
        }
        let accounts = touched.keys().copied().collect();
        let accounts = sorted(accounts, |accounts| self.genesis.account_keys(accounts));
        let change = |(key, account)| {
            let state = self.account(account, number);
            let wipe = state.is_none() && account < self.genesis.state.contracts;
            let slots = self.slots(account, touched.remove(&account).unwrap_or_default(), at);
            AccountChange { key, wipe, state, slots }
        };
        Block {
            accounts: accounts.into_iter().map(change).collect(),
            codes: codes.into_iter().map(|code| self.genesis.code(code)).collect(),
        }
    }

    /// The whole state after block `number`. Only for states that fit in memory.
    pub fn snapshot(&self, number: u64) -> Snapshot {
        let at = narrow(number);
        let mut known: BTreeMap<u32, BTreeSet<u32>> = (0..self.genesis.state.accounts)
            .map(|account| (account, (0..self.genesis.slots_of(account)).collect()))
            .collect();
        for change in self.history.between(0, at) {
            let slots = known.entry(change.leaf.account()).or_default();
            if let Leaf::Slot(_, slot) = change.leaf {
                slots.insert(slot);
            }
        }
        let keys = self.genesis.account_keys(&known.keys().copied().collect::<Vec<_>>());
        let entry = |(key, (account, slots)): (B256, (u32, BTreeSet<u32>))| {
            let exists = |slot: &u32| self.version(Leaf::Slot(account, *slot), at).is_some();
            let slots = self.slots(account, slots.into_iter().filter(exists).collect(), at);
            Some((key, (self.account(account, number)?, slots)))
        };
        keys.into_iter().zip(known).filter_map(entry).collect()
    }

    /// The root after block `number`, by `alloy-trie`. Only for states that fit in memory.
    pub fn root(&self, number: u64) -> B256 {
        let mut oracle = Oracle::default();
        for (key, (state, slots)) in &self.snapshot(number) {
            oracle.take(Part::Slots(key, slots));
            oracle.take(Part::Account(key, state));
        }
        oracle.root()
    }
}

//! Small states of awkward shapes, and the changes that are hardest to follow.
//!
//! A scenario's state is large and realistic. These are neither: keys sit on the ends of the key
//! space and share long prefixes in every tree, giants vanish, and old roots come back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use alloy_trie::TrieAccount;
use alloy_trie::root::{state_root, storage_root};
use larkspur_chain::{AccountChange, AccountState, Block};
use larkspur_trie::{EMPTY_CODE, Path};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{SeededRng, spread};

/// A tree grows no further, so that the slowest link can still fetch it in time.
const MAX_GROWN_LEAVES: usize = 2_000;

pub(crate) type Slots = BTreeMap<B256, Vec<u8>>;

/// An account with all that it names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Holder {
    pub(crate) nonce: u64,
    pub(crate) balance: U256,
    pub(crate) code: Code,
    pub(crate) slots: Arc<Slots>,
}

/// A whole state. Copies share their accounts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct State(pub(crate) BTreeMap<B256, Arc<Holder>>);

/// `alloy-trie`, which is spared the storage trees that it has hashed before. It knows each by its
/// address, and keeps it so that it can neither change nor move.
#[derive(Default)]
pub(crate) struct Oracle(BTreeMap<usize, (Arc<Slots>, B256)>);

/// Code, with its hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Code {
    pub(crate) hash: B256,
    pub(crate) bytes: Bytes,
}

impl Default for Code {
    fn default() -> Self {
        Self { hash: EMPTY_CODE, bytes: Bytes::new() }
    }
}

/// What kind of states and blocks a run has.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shape {
    pub(crate) accounts: u32,
    pub(crate) giants: u32,
    pub(crate) giant_slots: u32,
    /// The share of the accounts that have storage.
    pub(crate) contracts: f64,
    /// The share of the keys that lie next to another.
    pub(crate) clustered: f64,
    /// The most changes in a block.
    pub(crate) changes: u32,
    /// The share of the changes that strike a whole tree, or bring back an old one.
    pub(crate) upheavals: f64,
    /// The most leaves that a tide brings a tree to, or zero if there are no tides.
    pub(crate) tide_leaves: u32,
    /// The changes of single leaves that each block has besides, until the calm.
    pub(crate) busy_changes: u32,
    /// The leaves that each block adds to the largest storage tree, until the calm.
    pub(crate) growth_leaves: u32,
    /// The lengths that most values have, if any are favoured.
    pub(crate) value_bytes: Option<[u32; 2]>,
    /// No code is as long as this.
    pub(crate) code_bytes: u32,
}

/// Where one tree is heading. It stays there until the tide turns, at random.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tide {
    /// Whose storage it is, unless it is the tree of accounts.
    contract: Option<B256>,
    leaves: usize,
    leaves_per_block: u32,
}

impl Holder {
    pub(crate) fn state(&self) -> AccountState {
        AccountState { nonce: self.nonce, balance: self.balance, code_hash: self.code.hash }
    }
}

impl Oracle {
    /// The root of `state`.
    pub(crate) fn root(&mut self, state: &State) -> B256 {
        state_root(state.0.iter().map(|(key, holder)| {
            let AccountState { nonce, balance, code_hash } = holder.state();
            let storage_root = self.storage_root(&holder.slots);
            (*key, TrieAccount { nonce, balance, storage_root, code_hash })
        }))
    }

    fn storage_root(&mut self, slots: &Arc<Slots>) -> B256 {
        let values = slots.iter().map(|(key, value)| (*key, U256::from_be_slice(value)));
        let known = self.0.entry(Arc::as_ptr(slots).addr());
        known.or_insert_with(|| (slots.clone(), storage_root(values))).1
    }
}

impl State {
    /// About the size of its keys, values and distinct codes, and no less.
    pub(crate) fn flat_bytes(&self) -> usize {
        const ACCOUNT_BYTES: usize = 32 + 112;
        let slots = self.0.values().flat_map(|holder| holder.slots.values());
        let codes =
            BTreeSet::from_iter(self.0.values().map(|it| (it.code.hash, it.code.bytes.len())));
        self.0.len() * ACCOUNT_BYTES
            + slots.map(|value| 32 + value.len()).sum::<usize>()
            + codes.iter().map(|(_, bytes)| bytes).sum::<usize>()
    }

    /// The block that turns `old` into this state.
    pub(crate) fn since(&self, old: &Self, rng: &mut SeededRng) -> Block {
        let mut block = Block::default();
        let (nobody, no_slots) = (Arc::default(), Arc::default());
        for (&key, new) in self.0.iter().filter(|(key, new)| old.0.get(*key) != Some(new)) {
            let old = old.0.get(&key).unwrap_or(&nobody);
            let wipe = new.slots.len() < old.slots.len().min(8) && rng.random();
            let before = if wipe { &no_slots } else { &old.slots };
            let gone = before.keys().filter(|key| !new.slots.contains_key(*key));
            let mut slots: Slots = gone.map(|key| (*key, Vec::new())).collect();
            let set = new.slots.iter().filter(|(key, value)| before.get(*key) != Some(value));
            slots.extend(set.map(|(key, value)| (*key, value.clone())));
            let (state, slots) = (Some(new.state()), slots.into_iter().collect());
            block.accounts.push(AccountChange { key, wipe, state, slots });
            if new.code != old.code && !new.code.bytes.is_empty() {
                block.codes.push(new.code.bytes.clone());
            }
        }
        let gone = old.0.keys().filter(|key| !self.0.contains_key(*key));
        block.accounts.extend(gone.map(|&key| AccountChange { key, ..AccountChange::default() }));
        block.accounts.sort_by_key(|change| change.key);
        block
    }
}

impl Shape {
    pub(crate) const EMPTY: Self = Self {
        accounts: 0,
        giants: 0,
        giant_slots: 0,
        contracts: 0.0,
        clustered: 0.0,
        changes: 0,
        upheavals: 0.0,
        tide_leaves: 0,
        busy_changes: 0,
        growth_leaves: 0,
        value_bytes: None,
        code_bytes: 600,
    };

    pub(crate) fn draw(rng: &mut SeededRng) -> Self {
        Self {
            accounts: spread(1..600, rng) - 1,
            giants: rng.random_range(0..3),
            giant_slots: spread(30..1500, rng),
            contracts: rng.random_range(0.0..0.6),
            clustered: [0.0, 0.05, 0.5][rng.random_range(0..3)],
            changes: spread(1..16, rng),
            upheavals: [0.0, 0.03, 0.15][rng.random_range(0..3)],
            ..Self::EMPTY
        }
    }

    pub(crate) fn first(&self, rng: &mut SeededRng) -> State {
        let mut state = State::default();
        for index in 0..self.accounts {
            let mut holder = self.holder(&state, rng);
            if index < self.giants {
                holder.slots = self.slots(self.giant_slots, rng);
            }
            state.0.insert(self.key(&state.0, rng), holder.into());
        }
        state
    }

    /// The state after the last of `history`. With `calm`, only single leaves change.
    pub(crate) fn next(&self, history: &[State], calm: bool, rng: &mut SeededRng) -> State {
        let mut state = history.last().cloned().unwrap_or_default();
        for _ in 0..rng.random_range(0..=self.changes) {
            if !calm && rng.random_bool(self.upheavals) {
                let recent = &history[history.len().saturating_sub(6)..];
                self.upheave(&mut state, recent.choose(rng).unwrap_or(&State::default()), rng);
            } else {
                self.touch(&mut state, rng);
            }
        }
        if !calm {
            for _ in 0..self.busy_changes {
                self.touch(&mut state, rng);
            }
            self.grow(&mut state, rng);
        }
        state
    }

    fn grow(&self, state: &mut State, rng: &mut SeededRng) {
        let largest = state.0.values_mut().max_by_key(|holder| holder.slots.len());
        if let Some(holder) = largest
            && self.growth_leaves > 0
            && holder.slots.len() < MAX_GROWN_LEAVES
        {
            let slots = Arc::make_mut(&mut Arc::make_mut(holder).slots);
            for _ in 0..self.growth_leaves {
                slots.insert(self.key(slots, rng), self.value(rng));
            }
        }
    }

    /// Brings each of two trees nearer to the size that its tide is heading for.
    pub(crate) fn flow(&self, tides: &mut [Tide; 2], state: &mut State, rng: &mut SeededRng) {
        for tide in tides {
            if tide.leaves_per_block == 0 || rng.random_ratio(1, 12) {
                if tide.leaves_per_block == 0 || rng.random_ratio(1, 4) {
                    tide.contract = any_key(&state.0, rng).filter(|_| rng.random_ratio(3, 4));
                }
                let most =
                    if tide.contract.is_some() { self.tide_leaves } else { self.tide_leaves / 4 };
                tide.leaves = spread(1..most + 2, rng) as usize - 1;
                tide.leaves_per_block = spread(1..most + 2, rng);
            }
            match tide.contract.map(|key| Arc::make_mut(state.0.entry(key).or_default())) {
                Some(holder) => {
                    self.resize(Arc::make_mut(&mut holder.slots), tide, rng, |rng| self.value(rng))
                }
                None => self.resize(&mut state.0, tide, rng, |rng| {
                    self.holder(&State::default(), rng).into()
                }),
            }
        }
    }

    fn resize<T>(
        &self,
        tree: &mut BTreeMap<B256, T>,
        tide: &Tide,
        rng: &mut SeededRng,
        leaf: impl Fn(&mut SeededRng) -> T,
    ) {
        for _ in 0..tree.len().abs_diff(tide.leaves).min(tide.leaves_per_block as usize) {
            if tree.len() < tide.leaves {
                tree.insert(self.key(tree, rng), leaf(rng));
            } else if let Some(key) = any_key(tree, rng) {
                tree.remove(&key);
            }
        }
    }

    fn touch(&self, state: &mut State, rng: &mut SeededRng) {
        let Some(key) = victim(state, rng).filter(|_| rng.random_ratio(7, 8)) else {
            let holder = self.holder(state, rng).into();
            return drop(state.0.insert(self.key(&state.0, rng), holder));
        };
        let Some(holder) = state.0.get_mut(&key).map(Arc::make_mut) else { return };
        let slot = any_key(&holder.slots, rng);
        match (rng.random_range(0..10), slot) {
            (0, _) if holder.slots.len() < 20 => {
                state.0.remove(&key);
            }
            (1, _) => holder.code = self.code(rng),
            (2 | 3, Some(slot)) => {
                Arc::make_mut(&mut holder.slots).remove(&slot);
            }
            (4..7, Some(slot)) => {
                Arc::make_mut(&mut holder.slots).insert(slot, self.value(rng));
            }
            (7 | 8, _) => {
                let slot = self.key(&holder.slots, rng);
                Arc::make_mut(&mut holder.slots).insert(slot, self.value(rng));
            }
            _ => holder.nonce += 1,
        }
    }

    fn upheave(&self, state: &mut State, old: &State, rng: &mut SeededRng) {
        let Some(key) = victim(state, rng) else { return state.clone_from(old) };
        let depth = rng.random_range(0..3);
        let Some(holder) = state.0.get_mut(&key).map(Arc::make_mut) else { return };
        match rng.random_range(0..8) {
            0 => {
                state.0.remove(&key);
            }
            1 => holder.slots = self.slots(rng.random_range(0..4), rng),
            2 => holder.slots = self.slots(self.giant_slots, rng),
            3 => {
                let under = Path::new(&any_key(&holder.slots, rng).unwrap_or(key), depth);
                Arc::make_mut(&mut holder.slots).retain(|key, _| !under.covers(key));
            }
            4 => state.0.retain(|other, _| !Path::new(&key, depth.max(1)).covers(other)),
            5 => state.clone_from(old),
            _ => state.0.extend(victim(old, rng).map(|key| (key, old.0[&key].clone()))),
        }
    }

    fn holder(&self, state: &State, rng: &mut SeededRng) -> Holder {
        let balance = U256::from_be_slice(&self.value(rng));
        let mut holder = Holder { nonce: rng.random_range(0..3), balance, ..Holder::default() };
        if rng.random_bool(self.contracts) {
            let twin = any_key(&state.0, rng).map(|key| &state.0[&key].slots);
            holder.slots = match twin.filter(|twin| !twin.is_empty() && rng.random_ratio(1, 3)) {
                Some(twin) => twin.clone(),
                None => self.slots(spread(1..40, rng), rng),
            };
            holder.code = self.code(rng);
        }
        holder
    }

    fn slots(&self, count: u32, rng: &mut SeededRng) -> Arc<Slots> {
        let mut slots = Slots::new();
        for _ in 0..count {
            slots.insert(self.key(&slots, rng), self.value(rng));
        }
        slots.into()
    }

    /// Half of all values have one byte, so that leaves are embedded and old values come back.
    fn value(&self, rng: &mut SeededRng) -> Vec<u8> {
        if let Some(lengths) = self.value_bytes.filter(|_| rng.random_ratio(3, 4)) {
            return (0..lengths[rng.random_range(0..2)])
                .map(|_| rng.random_range(1..=u8::MAX))
                .collect();
        }
        let mut value = vec![rng.random_range(1..4u8) * 0x40];
        if rng.random() {
            value.extend((0..rng.random_range(0..32)).map(|_| rng.random::<u8>()));
        }
        value
    }

    /// No code, one of a few that many share, or a new one.
    fn code(&self, rng: &mut SeededRng) -> Code {
        let bytes = match rng.random_range(0..8) {
            0 => Bytes::new(),
            1 | 2 => (0..spread(1..self.code_bytes, rng)).map(|_| rng.random::<u8>()).collect(),
            shared => vec![shared; usize::from(shared) * 20].into(),
        };
        Code { hash: keccak256(&bytes), bytes }
    }

    /// A key for `tree`: at random, next to one that it has, or at an end of a span.
    fn key<T>(&self, tree: &BTreeMap<B256, T>, rng: &mut SeededRng) -> B256 {
        let random = B256::from(rng.random::<[u8; 32]>());
        if !rng.random_bool(self.clustered) {
            return random;
        }
        let near = any_key(tree, rng).unwrap_or(random);
        let depths = [0..3, 0..64, 56..64];
        let depth = depths[rng.random_range(0..3)].clone();
        let span = Path::new(&near, rng.random_range(depth)).span();
        match rng.random_range(0..8) {
            0 => span.first,
            1 => span.last,
            _ => span.first | (random & span.last),
        }
    }
}

/// Some key of `tree`. Keys in a clump are drawn less often, which does no harm.
fn any_key<T>(tree: &BTreeMap<B256, T>, rng: &mut SeededRng) -> Option<B256> {
    if tree.len() < 64 {
        return tree.keys().nth(rng.random_range(0..tree.len().max(1))).copied();
    }
    let after = tree.range(B256::from(rng.random::<[u8; 32]>())..).map(|(key, _)| *key);
    after.chain(tree.keys().copied()).nth(rng.random_range(0..4))
}

/// An account to change: one time in three, that with the most slots.
fn victim(state: &State, rng: &mut SeededRng) -> Option<B256> {
    if rng.random_ratio(1, 3) {
        return state.0.iter().max_by_key(|(_, holder)| holder.slots.len()).map(|(key, _)| *key);
    }
    any_key(&state.0, rng)
}

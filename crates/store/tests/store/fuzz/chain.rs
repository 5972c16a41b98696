//! Random blocks, whose trees grow and shrink across every size at which a layout changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_trie::{EMPTY_CODE, Path, SMALL_SUBTREE, shared_nibbles};
use parking_lot::RwLock;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::features::{Features, Keys, Workload, pick};
use super::state::{Slots, State};

/// The account whose slots are rewritten to make garbage.
const CHURNED: B256 = B256::repeat_byte(0xcc);

/// What readers compare with. It only grows.
pub(super) struct Truth {
    pub states: RwLock<BTreeMap<B256, Arc<State>>>,
    /// The accounts with large trees, whether they exist or not.
    pub contracts: Vec<B256>,
}

pub(super) struct Chain {
    rng: ChaCha8Rng,
    workload: Workload,
    page_bytes: usize,
    /// By number, each with the state after it. The first is empty.
    blocks: Vec<(Block, Arc<State>)>,
    pub codes: BTreeMap<B256, Bytes>,
    pub truth: Arc<Truth>,
}

pub(super) fn header(number: u64, root: B256) -> TrustedHeader {
    let hash = |number: u64| B256::left_padding_from(&number.to_be_bytes());
    let header = Header { number, root, parent: hash(number.wrapping_sub(1)), ..Header::default() };
    TrustedHeader::vouched(header, hash(number))
}

/// A key of this shape, for a tree that has the key `near`.
pub(super) fn key(rng: &mut ChaCha8Rng, shape: Keys, near: Option<&B256>) -> B256 {
    let mut key = B256::from(rng.random::<[u8; 32]>());
    match (shape, near) {
        (Keys::Clustered, Some(near)) if rng.random_ratio(9, 10) => {
            let prefix = Path::new(near, pick(rng, &[1, 2, 3, 5, 14, 15, 16, 40, 62, 63])).span();
            key = prefix.first | (key & (prefix.first ^ prefix.last));
        }
        (Keys::Dense, _) => {
            key[..30].fill(pick(rng, &[0, 0, 0, 0xff]));
            key[30] &= 0x0f;
        }
        (Keys::Binary, _) => key[..4].iter_mut().for_each(|byte| *byte &= 0x11),
        (Keys::Lopsided, _) if rng.random_ratio(19, 20) => key[0] &= 0x0f,
        _ => {}
    }
    key
}

impl Chain {
    pub(super) fn new(seed: u64, Features { workload, options, .. }: &Features) -> Self {
        let (mut rng, mut contracts) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
        rng.set_stream(1);
        for _ in 0..workload.contracts {
            contracts.push(key(&mut rng, workload.keys, contracts.last()));
        }
        let empty = Arc::new(State::empty());
        let states = RwLock::new(BTreeMap::from([(empty.root, empty.clone())]));
        Self {
            rng,
            workload: workload.clone(),
            page_bytes: options.page_bytes,
            blocks: vec![(Block::default(), empty)],
            codes: BTreeMap::new(),
            truth: Arc::new(Truth { states, contracts }),
        }
    }

    pub(super) fn tip(&self) -> u64 {
        self.blocks.len() as u64 - 1
    }

    pub(super) fn state(&self, number: u64) -> Arc<State> {
        self.blocks[number as usize].1.clone()
    }

    pub(super) fn header(&self, number: u64) -> TrustedHeader {
        header(number, self.state(number).root)
    }

    /// The blocks after number `base`, up to number `last`.
    pub(super) fn blocks(&self, base: u64, last: u64) -> Vec<Block> {
        self.blocks[base as usize + 1..=last as usize].iter().map(|it| it.0.clone()).collect()
    }

    /// Adds a block. No state but the first is empty.
    pub(super) fn grow(&mut self) {
        let before = self.state(self.tip());
        let mut changes = BTreeMap::from([(CHURNED, self.churn(&before))]);
        if self.workload.purge_accounts.hits(&mut self.rng) {
            for key in self.victims(before.accounts.keys().copied().collect()) {
                changes.entry(key).or_insert(AccountChange { key, ..AccountChange::default() });
            }
        }
        for key in self.touched(&before) {
            changes.entry(key).or_insert(self.change(key, &before));
        }
        let mut block = Block { accounts: changes.into_values().collect(), codes: Vec::new() };
        for AccountChange { key, state, .. } in &block.accounts {
            let old = before.accounts.get(key).map(|old| old.0.code_hash);
            if let Some(state) = state.filter(|state| Some(state.code_hash) != old) {
                block.codes.extend(self.codes.get(&state.code_hash).cloned());
            }
        }
        let state = Arc::new(before.after(&block));
        self.truth.states.write().insert(state.root, state.clone());
        self.blocks.push((block, state));
    }

    fn churn(&mut self, before: &State) -> AccountChange {
        let is_churning = self.workload.churn.hits(&mut self.rng);
        let keys = (0..if is_churning { self.page_bytes / 64 } else { 0 }).map(usize::to_be_bytes);
        let slots = Slots::from_iter(keys.map(|key| (keccak256(key), self.value())));
        let nonce = before.accounts.get(&CHURNED).map_or(0, |old| old.0.nonce + is_churning as u64);
        let state = Some(AccountState { nonce, balance: U256::ONE, code_hash: EMPTY_CODE });
        AccountChange { key: CHURNED, wipe: false, state, slots: slots.into_iter().collect() }
    }

    fn touched(&mut self, before: &State) -> BTreeSet<B256> {
        let Self { rng, workload, truth, .. } = self;
        let contracts = truth.contracts.iter().filter(|_| rng.random_bool(workload.contract_share));
        let mut keys = BTreeSet::from_iter(contracts.copied());
        let existing = Vec::from_iter(before.accounts.keys());
        let count = pick(rng, &[0, 1, 1, workload.new_accounts]);
        for _ in 0..count {
            let near = existing.choose(rng).copied();
            keys.extend(near.filter(|near| !truth.contracts.contains(near)));
            if existing.len() < workload.max_leaves / 3 {
                keys.insert(key(rng, workload.keys, near));
            }
        }
        keys
    }

    fn change(&mut self, key: B256, before: &State) -> AccountChange {
        if self.workload.destroy.hits(&mut self.rng) {
            return AccountChange { key, ..AccountChange::default() };
        }
        let (old, wipe) = (before.accounts.get(&key), self.workload.wipe.hits(&mut self.rng));
        let code_hash = self.code(old.map_or(EMPTY_CODE, |old| old.0.code_hash));
        let rng = &mut self.rng;
        let balance = U256::MAX >> pick(rng, &[0, 192, 249, 256]);
        let state = Some(AccountState { nonce: pick(rng, &[0, 1, u64::MAX]), balance, code_hash });
        let keys =
            Vec::from_iter(old.filter(|_| !wipe).iter().flat_map(|old| old.1.keys()).copied());
        let is_contract = self.truth.contracts.contains(&key);
        let slots = if is_contract || self.workload.small_trees.hits(rng) {
            self.change_slots(keys, is_contract)
        } else {
            Slots::new()
        };
        AccountChange { key, wipe, state, slots: slots.into_iter().collect() }
    }

    /// No code, one that some account has had, a new one, or as a rule the `old` one.
    fn code(&mut self, old: B256) -> B256 {
        let rng = &mut self.rng;
        if !self.workload.code.hits(rng) {
            return old;
        }
        match rng.random_range(0..3) {
            0 => EMPTY_CODE,
            1 => self.codes.keys().choose(rng).copied().unwrap_or(old),
            _ => {
                let mut code = vec![0; rng.random_range(1..self.page_bytes.min(4_000))];
                rng.fill(&mut code[..]);
                self.codes.insert(keccak256(&code), code.clone().into());
                keccak256(code)
            }
        }
    }

    /// Shrinks a tree that has `keys`, grows it to about some threshold, or changes a few slots.
    fn change_slots(&mut self, mut keys: Vec<B256>, may_be_large: bool) -> Slots {
        if self.workload.prune.is_some_and(|prune| prune.hits(&mut self.rng))
            && let [Some(one), Some(other)] = [(); 2].map(|()| keys.choose(&mut self.rng))
        {
            let kept = Path::new(one, (shared_nibbles(one, other) + 1).min(64));
            keys.retain(|key| !kept.covers(key));
            return keys.into_iter().map(|key| (key, Vec::new())).collect();
        }
        if !keys.is_empty() && self.workload.shrink.hits(&mut self.rng) {
            return self.victims(keys).into_iter().map(|key| (key, Vec::new())).collect();
        }
        let (size, mut changed) = (self.threshold(may_be_large), Slots::new());
        let new = size.saturating_sub(keys.len());
        for _ in 0..if new > 0 && self.rng.random() { new } else { self.rng.random_range(0..3) } {
            let near = keys.choose(&mut self.rng);
            keys.push(key(&mut self.rng, self.workload.keys, near));
            changed.insert(keys[keys.len() - 1], self.value());
        }
        for _ in 0..self.rng.random_range(0..3) {
            if let Some(key) = keys.choose(&mut self.rng) {
                changed.insert(*key, if self.rng.random() { self.value() } else { Vec::new() });
            }
        }
        changed
    }

    /// About as many slots as leave their account, or split a small subtree, a page, or its children.
    fn threshold(&mut self, may_be_large: bool) -> usize {
        let page = self.page_bytes / (32 + pick(&mut self.rng, &self.workload.value_bytes));
        let sizes = [1, page / 8, SMALL_SUBTREE, page, 16 * SMALL_SUBTREE, 16 * page];
        let size = pick(&mut self.rng, &sizes[..if may_be_large { 6 } else { 2 }]);
        (size * pick(&mut self.rng, &[7, 8, 8, 9, 12]) / 8 + self.rng.random_range(0..2))
            .min(self.workload.max_leaves)
    }

    /// Some of `keys`: a share of all, of those under a prefix, or of those outside one.
    fn victims(&mut self, mut keys: Vec<B256>) -> Vec<B256> {
        let rng = &mut self.rng;
        let [Some(&one), Some(&other)] = [keys.choose(rng), keys.choose(rng)] else { return keys };
        let prefix =
            Path::new(&one, (shared_nibbles(&one, &other) + rng.random_range(0..2)).min(64));
        let (inside, outside) =
            pick(rng, &[(true, true), (true, true), (true, false), (false, true)]);
        let share = pick(rng, &[0.1, 0.3, 0.5, 0.8, 1.0]);
        keys.retain(|key| {
            (if prefix.covers(key) { inside } else { outside }) && rng.random_bool(share)
        });
        keys
    }

    fn value(&mut self) -> Vec<u8> {
        let len = pick(&mut self.rng, &self.workload.value_bytes);
        (0..len).map(|_| pick(&mut self.rng, &[1, 2, 0x7f, 0x80, 0xff])).collect()
    }
}

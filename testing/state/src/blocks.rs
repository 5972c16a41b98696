//! Drawing the changes of the next block.
//!
//! A block changes exactly `changes_per_root` distinct leaves (more in a burst), each to something new.
//! Wipes, and contracts that come back, are on top of that. When there are too few leaves to change, it adds
//! some, and when there is no contract left, its slots' share goes to accounts.

use std::collections::BTreeMap;

use alloy_primitives::map::HashMap;
use larkspur_trie::Kind;

use super::genesis::NUMBERED_SLOTS;
use super::pool::Pool;
use super::zipf::Zipf;
use super::{Genesis, Leaf, Model, SplitMix, Topic};
use crate::spec;

/// A destroyed contract that comes back does so within this many blocks: some inside a short window
/// of roots, some after it.
const MAX_ABSENCE: u32 = 16;

/// It comes back with its numbered slots and fewer than this many more.
const MAX_NEW_SLOTS: u32 = 6;

/// How often a leaf is drawn again because the block has changed it already, before the hottest
/// unchanged leaf is taken instead. Under a steep law, drawing on would never end.
const REDRAWS: u32 = 16;

/// What drawing must remember from block to block.
#[derive(Clone)]
pub(super) struct Draws {
    pub chain: spec::Chain,
    /// These two may still list what a wipe destroyed. That is dropped when it is drawn.
    accounts: Pool,
    slots: Pool,
    contracts: Pool,
    /// The numbers that the next new account, slot of a contract, and code get.
    next_account: u32,
    next_slots: HashMap<u32, u32>,
    next_code: u32,
    /// The contracts that come back, by block.
    returns: BTreeMap<u32, Vec<u32>>,
}

impl Draws {
    pub(super) fn new(genesis: &Genesis, chain: &spec::Chain) -> Self {
        let pool = |len, which| Pool::new(len, genesis.rng(Topic::Shuffle, which, 0));
        Self {
            chain: chain.clone(),
            accounts: pool(genesis.state.accounts, 0),
            slots: pool(genesis.state.slots, 1),
            contracts: pool(genesis.state.contracts, 2),
            next_account: genesis.state.accounts,
            next_slots: HashMap::default(),
            next_code: genesis.codes(),
            returns: BTreeMap::new(),
        }
    }

    /// The number that a contract's next new slot gets. All that it has had are below that.
    pub(super) fn next_slot(&self, genesis: &Genesis, contract: u32) -> u32 {
        let first = || genesis.slots_of(contract).max(NUMBERED_SLOTS);
        self.next_slots.get(&contract).copied().unwrap_or_else(first)
    }

    fn pool(&mut self, kind: Kind) -> &mut Pool {
        match kind {
            Kind::Account => &mut self.accounts,
            Kind::Slot => &mut self.slots,
        }
    }
}

/// The first state's leaf at `place` among those of its kind.
fn first_leaf(genesis: &Genesis, kind: Kind, place: u32) -> Leaf {
    match kind {
        Kind::Account => Leaf::Account(place),
        Kind::Slot => {
            let (contract, slot) = genesis.sizes.locate(place);
            Leaf::Slot(contract, slot)
        }
    }
}

/// What kind of block is drawn.
struct Recipe {
    changes: u32,
    heat: Zipf,
    inserts: f64,
    deletes: f64,
    wipes: f64,
}

impl Recipe {
    /// The blocks that age the state come first, and only write over leaves, so its size stays. The blocks that
    /// backups have missed are the chain's usual ones. Bursts and reversals are counted from the run's first block.
    fn of(Model { genesis, draws, head, .. }: &Model) -> Self {
        let (state, chain) = (&genesis.state, &draws.chain);
        if *head <= state.ageing_blocks() {
            let each = state.changes_per_ageing_block();
            let changes = each.min(state.aged_by - (head - 1) * each);
            return Self { changes, heat: Zipf::new(0.0), inserts: 0.0, deletes: 0.0, wipes: 0.0 };
        }
        let in_run = (head - state.ageing_blocks()).saturating_sub(chain.missed_blocks);
        let (inserts, deletes) = chain.inserts_and_deletes(in_run);
        let (changes, heat) = (chain.changes_of(in_run), Zipf::new(chain.hot_skew));
        Self { changes, heat, inserts, deletes, wipes: chain.wipes_per_root }
    }
}

/// One block in the making.
pub(super) struct Draft<'a> {
    model: &'a mut Model,
    recipe: Recipe,
    rng: SplitMix,
}

impl<'a> Draft<'a> {
    /// Adds the next block to the model's history.
    pub(super) fn draw(model: &'a mut Model) {
        model.head += 1;
        let rng = model.genesis.rng(Topic::Block, model.head, 0);
        let recipe = Recipe::of(model);
        let Recipe { changes, wipes, .. } = recipe;
        let mut draft = Self { model, recipe, rng };

        let wipes = draft.rng.round(wipes).min(draft.model.draws.contracts.len());
        (0..wipes).for_each(|_| draft.wipe());
        let returns = draft.model.draws.returns.remove(&draft.model.head).unwrap_or_default();
        returns.into_iter().for_each(|contract| draft.bring_back(contract));

        let accounts = match draft.model.draws.contracts.len() {
            0 => changes,
            _ => draft.rng.round(f64::from(changes) / 3.0),
        };
        draft.change(Kind::Account, accounts);
        draft.change(Kind::Slot, changes - accounts);
    }

    fn record(&mut self, leaf: Leaf, version: Option<u32>) {
        self.model.history.record(leaf, self.model.head, version);
    }

    /// A contract that exists, and its rank, by equal chance. There must be one.
    fn any_contract(&mut self) -> (u32, u32) {
        let contracts = &self.model.draws.contracts;
        let rank = self.rng.below(contracts.len());
        (contracts.get(rank, Leaf::Contract).account(), rank)
    }

    fn wipe(&mut self) {
        let (contract, rank) = self.any_contract();
        self.model.draws.contracts.remove(rank, Leaf::Contract);
        self.record(Leaf::Contract(contract), None);
        self.record(Leaf::Account(contract), None);
        if self.rng.below(2) == 0 {
            let block = self.model.head + 1 + self.rng.below(MAX_ABSENCE);
            self.model.draws.returns.entry(block).or_default().push(contract);
        }
    }

    /// Half come back with a code that nobody has had.
    fn bring_back(&mut self, contract: u32) {
        let draws = &mut self.model.draws;
        let code = if self.rng.below(2) == 0 {
            self.rng.below(draws.next_code)
        } else {
            draws.next_code += 1;
            draws.next_code - 1
        };
        draws.contracts.push(Leaf::Contract(contract));
        self.record(Leaf::Contract(contract), Some(code));
        self.add(Kind::Account, Leaf::Account(contract));
        (0..NUMBERED_SLOTS).for_each(|slot| self.add(Kind::Slot, Leaf::Slot(contract, slot)));
        (0..self.rng.below(MAX_NEW_SLOTS)).for_each(|_| self.add_slot(contract));
    }

    fn change(&mut self, kind: Kind, count: u32) {
        let Recipe { inserts, deletes, .. } = self.recipe;
        let mut inserts = self.rng.round(inserts * f64::from(count)).min(count);
        let mut deletes = self.rng.round(deletes * f64::from(count));
        let mut hottest = 0;
        for left in (1..=count - inserts).rev() {
            let Some((leaf, rank)) = self.unchanged(kind, &mut hottest) else {
                inserts += left;
                break;
            };
            // Only a wipe removes a contract. The delete that it escapes falls on a later leaf.
            let contracts = self.model.genesis.state.contracts;
            let spared = matches!(leaf, Leaf::Account(account) if account < contracts);
            if !spared && self.rng.below(left) < deletes {
                deletes -= 1;
                self.record(leaf, None);
                self.remove(kind, rank);
            } else {
                self.write(leaf);
            }
        }
        (0..inserts).for_each(|_| self.insert(kind));
    }

    /// A leaf that this block has not changed, and its rank. None is left before the rank
    /// `hottest`.
    fn unchanged(&mut self, kind: Kind, hottest: &mut u32) -> Option<(Leaf, u32)> {
        for tries in 0.. {
            let (leaf, rank) = if tries < REDRAWS {
                self.hot(kind)?
            } else {
                *hottest += 1;
                (self.at(kind, *hottest - 1)?, *hottest - 1)
            };
            let last = self.model.history.last(leaf, self.model.head);
            if last.is_none_or(|change| change.block < self.model.head) {
                return Some((leaf, rank));
            }
        }
        None
    }

    /// A leaf that exists, and its rank, by the Zipf law.
    fn hot(&mut self, kind: Kind) -> Option<(Leaf, u32)> {
        loop {
            let len = Some(self.model.draws.pool(kind).len()).filter(|len| *len > 0)?;
            let rank = self.recipe.heat.rank(self.rng.unit(), len);
            if let Some(leaf) = self.at(kind, rank) {
                return Some((leaf, rank));
            }
        }
    }

    /// The leaf at `rank`, once those that were wiped have made room, if the pool reaches so far.
    fn at(&mut self, kind: Kind, rank: u32) -> Option<Leaf> {
        while rank < self.model.draws.pool(kind).len() {
            let Model { genesis, draws, .. } = &mut *self.model;
            let leaf = draws.pool(kind).get(rank, |place| first_leaf(genesis, kind, place));
            if self.model.version(leaf, self.model.head).is_some() {
                return Some(leaf);
            }
            self.remove(kind, rank);
        }
        None
    }

    fn remove(&mut self, kind: Kind, rank: u32) {
        let Model { genesis, draws, .. } = &mut *self.model;
        draws.pool(kind).remove(rank, |place| first_leaf(genesis, kind, place));
    }

    /// A new slot goes beside a hot one, so that large contracts grow the most.
    fn insert(&mut self, kind: Kind) {
        if kind == Kind::Account {
            self.add(kind, Leaf::Account(self.model.draws.next_account));
            self.model.draws.next_account += 1;
        } else {
            let beside = self.hot(kind).map(|(leaf, _)| leaf.account());
            let contract = beside.unwrap_or_else(|| self.any_contract().0);
            self.add_slot(contract);
        }
    }

    fn add_slot(&mut self, contract: u32) {
        let slot = self.model.draws.next_slot(&self.model.genesis, contract);
        self.model.draws.next_slots.insert(contract, slot + 1);
        self.add(Kind::Slot, Leaf::Slot(contract, slot));
    }

    fn add(&mut self, kind: Kind, leaf: Leaf) {
        self.model.draws.pool(kind).push(leaf);
        self.write(leaf);
    }

    fn write(&mut self, leaf: Leaf) {
        let mut version = self.model.head;
        if let Leaf::Slot(contract, slot) = leaf {
            // A short value comes out the same now and then, and that would be no change.
            let value = |version| self.model.genesis.value(contract, slot, version);
            let old = self.model.version(leaf, self.model.head).map(value);
            while old == Some(value(version)) {
                version += 1;
            }
        }
        self.record(leaf, Some(version));
    }
}

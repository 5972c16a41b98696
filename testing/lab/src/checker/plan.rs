//! What a visit asks for.
//!
//! A leaf drawn evenly from a large state has almost never changed, and what has changed is what a
//! sync gets wrong. So most reads go to leaves that some block wrote or removed.

use alloy_primitives::B256;
use larkspur_state::{Leaf, Model, SplitMix};

use super::reads::{At, Method, Read};

/// The reads of one visit to a synced node. With its other calls it takes a few milliseconds.
const READS: usize = 8;

/// No chain reaches so far ahead during a visit.
const FAR_AHEAD: u64 = 1_000_000;

/// The blocks that a node says it holds.
#[derive(Clone, Copy)]
pub(super) struct Window {
    pub oldest: u64,
    pub newest: u64,
}

impl Window {
    pub(super) fn any(self, rng: &mut SplitMix) -> u64 {
        self.newest - rng.roll() % self.newest.saturating_sub(self.oldest).saturating_add(1)
    }

    /// A block that has left the window, or one yet to come if none has.
    fn outside(self, rng: &mut SplitMix) -> u64 {
        let left = self.oldest.checked_sub(1 + u64::from(rng.below(4)));
        left.filter(|_| rng.below(2) == 0).unwrap_or(self.newest.saturating_add(FAR_AHEAD))
    }
}

/// The reads of one visit. The first is a balance at `latest`. `named` is a held block and its
/// hash.
pub(super) fn reads(
    model: &Model,
    window: Window,
    named: Option<(u64, B256)>,
    rng: &mut SplitMix,
) -> Vec<Read> {
    let account = rng.below(model.genesis().state().accounts);
    let first = Read { method: Method::Balance, account, slot: 0, at: At::Latest };
    let next = || {
        let at = match (rng.below(16), named) {
            (0, _) => At::Invented(rng.bytes().into()),
            (1 | 2, _) => At::Number(window.outside(rng)),
            (3..=6, _) => At::Number(window.any(rng)),
            (7..=9, Some((number, hash))) => At::Hash(hash, number),
            _ => At::Latest,
        };
        let leaf = leaf(model, window, rng);
        let (method, slot) = match (leaf, rng.below(4)) {
            (Leaf::Slot(_, slot), 0) => (Method::Proof, slot),
            (Leaf::Slot(_, slot), _) => (Method::Storage, slot),
            (_, roll) => {
                ([Method::Proof, Method::Balance, Method::Nonce, Method::Code][roll as usize], 0)
            }
        };
        let account = leaf.account();
        let slot = model.genesis().position(account, slot).map_or(0, |_| slot);
        Read { method, account, slot, at }
    };
    [first].into_iter().chain(std::iter::repeat_with(next)).take(READS).collect()
}

/// A leaf to ask for, which may not exist.
pub(super) fn leaf(model: &Model, window: Window, rng: &mut SplitMix) -> Leaf {
    let (genesis, head) = (model.genesis(), window.newest.min(model.number()));
    let state = genesis.state();
    let slot_of =
        |contract, rng: &mut SplitMix| Leaf::Slot(contract, rng.below(genesis.slots_of(contract)));
    let (recent, past) = (window.any(rng), Window { oldest: 0, newest: head }.any(rng));
    let changed = match rng.below(12) {
        0 | 1 => pick(model.changes(head), rng),
        2 | 3 => pick(model.changes(recent), rng),
        4 | 5 => pick(model.changes(past), rng),
        6 => pick(model.changes(past).filter(|leaf| !model.exists(*leaf, head)), rng),
        // Wipes are rare, so look back until there is one.
        7 => (past.saturating_sub(32)..=past).rev().find_map(|number| {
            model.changes(number).next().filter(|leaf| matches!(leaf, Leaf::Contract(_)))
        }),
        _ => None,
    };
    match (changed, rng.below(8)) {
        (Some(Leaf::Contract(contract)), 0..4) => slot_of(contract, rng),
        (Some(leaf), _) => leaf,
        (None, 0) => Leaf::Account(u32::MAX - rng.below(1 << 20)),
        (None, 1) => Leaf::Slot(rng.below(state.accounts), u32::MAX - rng.below(1 << 20)),
        (None, 2) => Leaf::Account(rng.below(state.accounts)),
        (None, 3) => Leaf::Contract(rng.below(state.contracts)),
        (None, 4 | 5) => slot_of(rng.below(state.contracts), rng),
        (None, _) => slot_of(rng.below(state.giants.len() as u32), rng),
    }
}

fn pick(leaves: impl Iterator<Item = Leaf>, rng: &mut SplitMix) -> Option<Leaf> {
    let leaves: Vec<_> = leaves.collect();
    leaves.get(rng.below(leaves.len() as u32) as usize).copied()
}

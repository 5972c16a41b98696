//! One join in the model: which share of the state is at which pivot, and what the rest costs.

use std::collections::VecDeque;

use crate::scenario::Chain;

// The costs are fitted to the median joins of `forty.toml` and `forty-healing.toml` in
// `testing/scenarios/fleet`.

/// What packing spares a download, for each leaf: mostly the start that its key shares with the last.
const PACKED_AWAY_BYTES: f64 = 5.1;
/// How long one core takes for a byte of ranges, with its network and its disk.
const RANGE_SECONDS: f64 = 24.7e-9;
/// How long a byte of healing takes. More cores get no credit: that was not measured at this size.
const HEAL_SECONDS: f64 = 850e-9;
/// What a heal receives for a changed leaf, for each level of the tree that it shares with no other.
const LEVEL_BYTES: f64 = 82.0;
/// The size of a changed leaf in a block, and how long it takes to apply.
const CHANGE_BYTES: f64 = 79.0;
const CHANGE_SECONDS: f64 = 85e-6;

/// A pivot is given up this many roots before it leaves the window, as the engine does.
const MARGIN_ROOTS: u32 = 2;

/// The state, and how it changes.
pub(super) struct World {
    pub(super) leaves: f64,
    pub(super) flat_bytes: f64,
    pub(super) chain: Chain,
}

impl World {
    /// How many different leaves change in so many roots. The hot ones change again and again.
    fn changed(&self, roots: u32) -> f64 {
        let Chain { changes_per_root, inserts, hot_skew, .. } = self.chain;
        let changes = f64::from(roots) * f64::from(changes_per_root);
        // Ranks are taken in bands that double, each with the weight of its middle.
        let bands = (0..).map(|n| 2_f64.powi(n)).take_while(|first| *first <= self.leaves);
        let bands = bands.map(|first| (first, (1.5 * first).powf(-hot_skew)));
        let total: f64 = bands.clone().map(|(count, weight)| count * weight).sum();
        let draws = changes * (1.0 - inserts) / total;
        let hit = bands.map(|(count, weight)| -count * (-draws * weight).exp_m1());
        changes * inserts + hit.sum::<f64>()
    }

    /// What it takes to heal a whole state that is so many roots old.
    fn heal_bytes(&self, roots: u32) -> f64 {
        let changed = self.changed(roots).max(1.0);
        changed * LEVEL_BYTES * (1.0 + (self.leaves / changed).log(16.0).max(0.0))
    }
}

/// Roots count from the join's start.
pub(super) struct Join {
    cores: f64,
    rolls_forward: bool,
    head: u32,
    pivot: u32,
    /// The shares of the state that are still to be downloaded, and that are at the pivot.
    missing: f64,
    current: f64,
    /// The shares that are at older pivots, oldest first.
    stale: VecDeque<(u32, f64)>,
    pub(super) heal_bytes: f64,
}

impl Join {
    pub(super) fn new(cores: u32, rolls_forward: bool) -> Self {
        let (cores, stale) = (cores.into(), VecDeque::new());
        Self {
            cores,
            rolls_forward,
            head: 0,
            pivot: 0,
            missing: 1.0,
            current: 0.0,
            stale,
            heal_bytes: 0.0,
        }
    }

    /// Works for one root interval with `rate` bytes a second on offer. Returns the bytes taken.
    pub(super) fn step(&mut self, world: &World, rate: f64) -> f64 {
        if self.head - self.pivot + MARGIN_ROOTS >= world.chain.retained_roots {
            self.stale.push_back((self.pivot, std::mem::take(&mut self.current)));
            self.pivot = self.head;
        }
        self.head += 1;
        let (mut seconds, mut taken) = (world.chain.root_interval.as_secs_f64(), 0.0);
        let mut cores = self.cores;
        if self.rolls_forward {
            // Each block takes its part of the link, and of the cores as far as its leaves are stored.
            let changes = f64::from(world.chain.changes_per_root);
            taken = (changes * CHANGE_BYTES).min(rate * seconds);
            cores = (cores - changes * self.current * CHANGE_SECONDS / seconds).max(0.0);
            self.pivot = self.head;
        }
        let rate = (rate - taken / seconds).max(0.0);
        // Brings as much of `share` to the pivot as there is time for, and returns the bytes.
        let mut fetch = |share: &mut f64, whole_bytes: f64, byte_seconds: f64| {
            let whole_seconds = whole_bytes / rate.min(1.0 / byte_seconds);
            if whole_seconds.is_infinite() {
                return 0.0;
            }
            let done = share.min(seconds / whole_seconds).max(0.0);
            (*share, self.current) = (*share - done, self.current + done);
            seconds -= done * whole_seconds;
            done * whole_bytes
        };
        let wire_bytes = world.flat_bytes - world.leaves * PACKED_AWAY_BYTES;
        taken += fetch(&mut self.missing, wire_bytes, RANGE_SECONDS / cores);
        while self.missing == 0.0
            && let Some((pivot, share)) = self.stale.front_mut()
        {
            let bytes = fetch(share, world.heal_bytes(self.pivot - *pivot), HEAL_SECONDS);
            (taken, self.heal_bytes) = (taken + bytes, self.heal_bytes + bytes);
            if *share > 0.0 {
                break;
            }
            self.stale.pop_front();
        }
        taken
    }

    /// How long the join took, if the store is whole, with the blocks from the pivot to the head.
    pub(super) fn seconds(&self, world: &World) -> Option<f64> {
        (self.missing == 0.0 && self.stale.is_empty()).then(|| {
            let blocks = world.changed(self.head - self.pivot) * CHANGE_SECONDS;
            (world.chain.root_interval * self.head).as_secs_f64() + blocks
        })
    }
}

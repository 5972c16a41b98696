//! The most harmful strategies found so far on one course.
//!
//! Strategies compete only with those that focus on the same kind of request, so that the first
//! attack to be found does not crowd out the others. A run depends on its seed, which a real gang
//! cannot choose, so a strategy counts for the mean of its runs and is run again while it is kept.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_adversary::gang::Kind;
use larkspur_adversary::gang::Strategy;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::SeededRng;

/// How many strategies are kept for each kind of request.
const KEPT: usize = 4;

/// Each entry and condition costs a strategy this share of its score, so that idle ones are lost.
const COMPLEXITY_COST: f64 = 0.001;

/// A strategy, and what its runs came to.
#[derive(Clone, Debug)]
pub(super) struct Find {
    pub(super) strategy: Strategy,
    pub(super) times: Vec<Duration>,
}

impl Find {
    pub(super) fn mean(&self) -> Duration {
        self.times.iter().sum::<Duration>() / self.times.len().max(1) as u32
    }

    pub(super) fn worst(&self) -> Duration {
        self.times.iter().copied().max().unwrap_or_default()
    }

    fn score(&self) -> f64 {
        self.mean().as_secs_f64() * (1.0 - COMPLEXITY_COST * self.strategy.complexity() as f64)
    }
}

/// For each kind of request, the finds that focus on it, best first; and those with no focus.
#[derive(Debug, Default)]
pub(super) struct Pool(BTreeMap<Option<Kind>, Vec<Find>>);

impl Pool {
    /// A strategy to build on. The better ones are drawn more often.
    pub(super) fn draw(&self, rng: &mut SeededRng) -> Option<Find> {
        let finds = self.0.values().choose(rng)?;
        let rank = rng.random_range(0..finds.len()).min(rng.random_range(0..finds.len()));
        Some(finds[rank].clone())
    }

    /// Whether `find` would be kept if its runs so far are typical.
    pub(super) fn would_keep(&self, find: &Find) -> bool {
        let last = self.0.get(&find.strategy.focus()).and_then(|finds| finds.get(KEPT - 1));
        last.is_none_or(|last| find.score() > last.score())
    }

    /// Adds a find, or replaces what was known of it.
    pub(super) fn insert(&mut self, find: Find) {
        let finds = self.0.entry(find.strategy.focus()).or_default();
        finds.retain(|old| old.strategy != find.strategy);
        finds.push(find);
        finds.sort_by(|a, b| b.score().total_cmp(&a.score()));
        finds.truncate(KEPT);
    }

    /// The best find for each kind of request.
    pub(super) fn best(&self) -> impl Iterator<Item = &Find> {
        self.0.values().map(|finds| &finds[0])
    }
}

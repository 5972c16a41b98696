//! The roots that a peer announced before it skipped some.
//!
//! A peer announces only its newest roots with none missing between. One that heals over a block still
//! holds those from before the gap, and a join from it may need its pivot for longer than any run lasts.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// A default window with every other root skipped has half as many.
const MAX_RUNS: usize = 128;

/// Runs of numbers that do not overlap, oldest first. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub(crate) struct EarlierRoots(Arc<VecDeque<RangeInclusive<u64>>>);

impl EarlierRoots {
    pub(crate) fn contains(&self, number: u64) -> bool {
        let at = self.0.partition_point(|run| *run.end() < number);
        self.0.get(at).is_some_and(|run| run.contains(&number))
    }

    /// The first number of each run.
    pub(crate) fn starts(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|run| *run.start())
    }

    /// Notes that the peer announces `new` after `old`.
    pub(super) fn on_announced(
        &mut self,
        old: Option<RangeInclusive<u64>>,
        new: Option<&RangeInclusive<u64>>,
    ) {
        match (old, new) {
            (Some(old), Some(new)) if old.start() == new.start() => {}
            (Some(old), Some(new)) if old.end().saturating_add(1) < *new.start() => {
                let runs = Arc::make_mut(&mut self.0);
                if runs.len() == MAX_RUNS {
                    runs.pop_front();
                }
                runs.push_back(old);
            }
            // It has dropped roots, and the oldest go first.
            _ => self.forget_to(u64::MAX),
        }
    }

    /// Forgets the run that has `number`, and all before it.
    pub(super) fn forget_to(&mut self, number: u64) {
        let count = self.0.partition_point(|run| *run.start() <= number);
        if count > 0 {
            Arc::make_mut(&mut self.0).drain(..count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn roots_from_before_a_gap_count_until_the_peer_refuses_one_or_drops_a_later_one() {
        let mut earlier = EarlierRoots::default();
        let held =
            |earlier: &EarlierRoots| Vec::from_iter((0..20).filter(|it| earlier.contains(*it)));
        earlier.on_announced(Some(1..=2), Some(&(4..=4)));
        earlier.on_announced(Some(4..=4), Some(&(4..=5)));
        earlier.on_announced(Some(4..=5), Some(&(9..=10)));
        assert_eq!(held(&earlier), [1, 2, 4, 5]);
        earlier.forget_to(1);
        assert_eq!(held(&earlier), [4, 5]);
        earlier.on_announced(Some(9..=10), Some(&(10..=11)));
        assert!(held(&earlier).is_empty());
    }
}

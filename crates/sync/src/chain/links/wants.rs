//! Which pairs of blocks are to be linked, and for how long peers have had the chance.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_chain::BlockRef;

/// A want that has not been repeated for this long is dropped. The engine is never idle for as long.
const LAPSE: Duration = Duration::from_secs(3);

/// The most pairs that are wanted at once. The one that was last repeated longest ago makes way.
const MAX_WANTS: usize = 64;

/// Peers have this long in all to link a block, however often they reconnect.
const CHANCE: Duration = Duration::from_secs(10);

/// Each header that comes gives this much of the time back. So 38 kB a second never use it up.
const CREDIT_PER_HEADER: Duration = Duration::from_millis(2);

/// Time is counted this far past the chance, so that a few headers do not open it again for a moment.
const OVERDRAFT: Duration = Duration::from_secs(1);

/// The pairs that are wanted.
#[derive(Debug, Default)]
pub(super) struct Wants {
    /// When each pair of a lower and an upper block was last wanted.
    pairs: BTreeMap<(BlockRef, BlockRef), Duration>,
    /// The time that peers have taken over each lower block. A new head does not renew it.
    taken: BTreeMap<BlockRef, Duration>,
    now: Duration,
}

impl Wants {
    pub(super) fn insert(&mut self, lower: BlockRef, upper: BlockRef) {
        self.pairs.insert((lower, upper), self.now);
        if self.pairs.len() > MAX_WANTS
            && let Some((&oldest, _)) = self.pairs.iter().min_by_key(|(_, at)| **at)
        {
            self.pairs.remove(&oldest);
        }
    }

    /// The pairs, by ascending lower block.
    pub(super) fn pairs(&self) -> Vec<(BlockRef, BlockRef)> {
        self.pairs.keys().copied().collect()
    }

    /// Moves on to `now`, and keeps the pairs for which `is_open` holds. The time that has passed counts against the
    /// peers only if they `could_answer`.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        could_answer: bool,
        mut is_open: impl FnMut(BlockRef, BlockRef) -> bool,
    ) {
        let passed = if could_answer { now - self.now } else { Duration::ZERO };
        self.pairs.retain(|&(lower, upper), at| now < *at + LAPSE && is_open(lower, upper));
        let taken = |&(lower, _): &(BlockRef, BlockRef)| {
            let taken = self.taken.get(&lower).map_or(Duration::ZERO, |taken| *taken + passed);
            (lower, taken.min(CHANCE + OVERDRAFT))
        };
        self.taken = self.pairs.keys().map(taken).collect();
        self.now = now;
    }

    /// Notes that `count` new headers have come.
    pub(super) fn on_headers(&mut self, count: usize) {
        for taken in self.taken.values_mut() {
            *taken = taken.saturating_sub(CREDIT_PER_HEADER * count as u32);
        }
    }

    /// Whether peers have used up their time to link `lower`.
    pub(super) fn is_overdue(&self, lower: BlockRef) -> bool {
        self.taken.get(&lower).is_some_and(|taken| *taken >= CHANCE)
    }
}

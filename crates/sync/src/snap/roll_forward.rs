//! Rolling a partial download forward with blocks, so that next to nothing is left to heal.
//!
//! The blocks after the pivot are fetched as they are made. When the pivot moves, those up to the
//! new one are applied to whatever has been downloaded. It is a help and never a need: what a
//! missing block would have changed, healing finds.

use alloy_primitives::Bytes;

use crate::chain::{Blocks, MERGED_BYTES};
use crate::config::RollForward;
use crate::task::{Assignment, Pivot, Task};

/// How far a partial download has been rolled forward.
#[derive(Debug)]
pub(crate) struct Roller {
    policy: RollForward,
    /// The number of the last block that was applied or given up on, or else of the first pivot.
    rolled_to: Option<u64>,
}

/// The next step in rolling forward.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Roll {
    /// There is nothing to roll, and healing may go on.
    Done,
    /// Replies that should come first are on their way.
    Wait,
    /// These blocks are to be written.
    Apply(Vec<Bytes>),
}

impl Roller {
    pub(crate) fn new(policy: RollForward) -> Self {
        Self { policy, rolled_to: None }
    }

    /// Forgets how far it had come, once the store is complete.
    pub(crate) fn reset(&mut self) {
        self.rolled_to = None;
    }

    /// The number after which blocks are needed for rolling, if they are.
    pub(crate) fn needs_blocks_after(&self) -> Option<u64> {
        self.rolled_to.filter(|_| self.policy == RollForward::Always)
    }

    /// Rolls toward `pivot`. `is_expected` says whether a reply to any request of the given kind is
    /// still worth waiting for.
    pub(crate) fn advance(
        &mut self,
        pivot: Pivot,
        blocks: &Blocks,
        is_expected: impl FnOnce(&dyn Fn(&Assignment) -> bool) -> bool,
    ) -> Roll {
        let numbers =
            self.needs_blocks_after().unwrap_or(pivot.number).saturating_add(1)..=pivot.number;
        // A range from an old pivot that is written after the blocks would miss them.
        let comes_first = |assignment: &Assignment| match &assignment.task {
            Task::AccountRange(_) | Task::StorageRanges { .. } => {
                assignment.pivot.number < pivot.number
            }
            Task::Blocks(asked) => asked.start <= pivot.number,
            _ => false,
        };
        if !numbers.is_empty() && is_expected(&comes_first) {
            return Roll::Wait;
        }
        let Some(first) = blocks.first_within(numbers) else {
            self.rolled_to = Some(pivot.number);
            return Roll::Done;
        };
        let run = blocks.run(first, (pivot.number - first + 1) as usize, MERGED_BYTES);
        self.rolled_to = run.last().map(|(last, _)| last.number);
        Roll::Apply(run.into_iter().map(|(_, block)| block).collect())
    }
}

#[cfg(test)]
mod tests {
    use larkspur_chain::{Header, TrustedHeader};

    use super::*;

    /// Each step in rolling from pivot 10 to pivot 15, with these blocks in memory.
    fn steps(policy: RollForward, numbers: &[u8]) -> Vec<Vec<u8>> {
        let (blocks, mut roller) = (Blocks::default(), Roller::new(policy));
        for number in numbers {
            let header = Header { number: (*number).into(), ..Header::default() };
            blocks.insert(TrustedHeader::vouched(header, header.hash()), [*number].into());
        }
        let mut advance = |number, is_expected| {
            roller.advance(Pivot { number, ..Pivot::default() }, &blocks, |_| is_expected)
        };
        assert_eq!(advance(10, true), Roll::Done);
        assert_eq!(
            advance(15, policy == RollForward::Always) == Roll::Wait,
            policy == RollForward::Always
        );
        let next = || match advance(15, false) {
            Roll::Apply(blocks) => Some(blocks.iter().map(|block| block[0]).collect()),
            _ => None,
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn the_blocks_between_two_pivots_are_applied_and_a_missing_one_costs_only_itself() {
        assert_eq!(
            steps(RollForward::Always, &[10, 11, 12, 13, 14, 15, 16]),
            [[11, 12, 13, 14, 15]]
        );
        assert_eq!(steps(RollForward::Always, &[11, 12, 14, 15]), [[11, 12], [14, 15]]);
        assert!(steps(RollForward::Always, &[]).is_empty());
        assert!(steps(RollForward::Never, &[11, 12, 13, 14, 15]).is_empty());
    }
}

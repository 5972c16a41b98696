//! Rolling a partial download forward with blocks, when healing alone is outrun.
//!
//! A heal has to fetch about ten times the bytes of the blocks that it makes up for, within one
//! window. If it cannot, each pass ends with more changed than it mended. Applying the blocks
//! between two pivots to what is already here stops that loss, and leaves healing a remainder that
//! only shrinks. It is a help and never a need: without the blocks, healing goes on as before.

use alloy_primitives::Bytes;

use crate::chain::{Blocks, MERGED_BYTES};
use crate::config::RollForward;
use crate::task::{Assignment, Pivot, Task};

/// Healing counts as outrun when this many passes have lost their pivot. One is often cut short
/// only because it began late in its pivot's window.
const OUTRUN_PASSES: u32 = 2;

/// How far a partial download has been rolled forward.
#[derive(Debug)]
pub(crate) struct Roller {
    policy: RollForward,
    /// The number of the last pivot that the store was rolled up to, or could not be.
    rolled_to: Option<u64>,
}

/// The next step in rolling forward.
#[derive(Debug)]
pub(crate) enum Roll {
    /// There is nothing to roll, and healing may go on.
    Done,
    /// Healing should wait for a later step.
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
    pub(crate) fn needs_blocks_after(&self, passes_lost: u32) -> Option<u64> {
        match self.policy {
            RollForward::Never => None,
            RollForward::Outrun if passes_lost < OUTRUN_PASSES => None,
            RollForward::Outrun | RollForward::Always => self.rolled_to,
        }
    }

    /// Rolls toward `pivot`. `is_expected` says whether a reply to any request of the given kind is
    /// still worth waiting for.
    pub(crate) fn advance(
        &mut self,
        pivot: Pivot,
        passes_lost: u32,
        blocks: &Blocks,
        is_expected: impl FnOnce(&dyn Fn(&Assignment) -> bool) -> bool,
    ) -> Roll {
        let Some(from) = self.needs_blocks_after(passes_lost).filter(|from| *from < pivot.number)
        else {
            self.rolled_to = Some(pivot.number);
            return Roll::Done;
        };
        // A range from the old pivot that is written after the blocks would miss them.
        let comes_first = |assignment: &Assignment| match &assignment.task {
            Task::AccountRange(_) | Task::StorageRanges { .. } => {
                assignment.pivot.number < pivot.number
            }
            Task::Blocks(numbers) => numbers.start <= pivot.number,
            _ => false,
        };
        if is_expected(&comes_first) {
            return Roll::Wait;
        }
        let run = blocks.run(from + 1, (pivot.number - from) as usize, MERGED_BYTES);
        self.rolled_to = Some(run.last().map_or(pivot.number, |(last, _)| last.number));
        if run.is_empty() {
            return Roll::Wait;
        }
        Roll::Apply(run.into_iter().map(|(_, block)| block).collect())
    }
}

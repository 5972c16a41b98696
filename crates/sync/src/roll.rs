//! Rolling a partial download forward with blocks, when healing alone is outrun.
//!
//! A heal has to fetch about ten times the bytes of the blocks that it makes up for, within one
//! window. If it cannot, each pass ends with more changed than it mended. Applying the blocks
//! between two pivots to what is already here stops that loss, and leaves healing a remainder that
//! only shrinks. It is a help and never a need: without the blocks, healing goes on as before.

use serde::{Deserialize, Serialize};

use crate::Engine;
use crate::follow::MERGED_BYTES;
use crate::task::{Assignment, Task};

/// Healing counts as outrun when this many passes have lost their pivot. One is often cut short
/// only because it began late in its pivot's window.
const OUTRUN_PASSES: u32 = 2;

/// When blocks are applied to a download that is not whole yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RollForward {
    /// Ranges and healing alone.
    Never,
    /// Once healing has lost two pivots.
    #[default]
    Outrun,
    /// At every move of the pivot.
    Always,
}

impl Engine {
    /// The number after which blocks are needed for rolling, if they are.
    pub(crate) fn rolled_to(&self) -> Option<u64> {
        let passes_lost = self.work.as_ref().map_or(0, |work| work.passes_lost);
        match self.config.roll_forward {
            RollForward::Never => None,
            RollForward::Outrun if passes_lost < OUTRUN_PASSES => None,
            RollForward::Outrun | RollForward::Always => self.follow.rolled_to,
        }
    }

    /// Rolls the store toward the pivot. Returns whether healing should wait for that.
    pub(crate) fn roll(&mut self) -> bool {
        let Some(pivot) = self.work.as_ref().and_then(|work| work.pivot) else { return false };
        let Some(from) = self.rolled_to().filter(|from| *from < pivot.number) else {
            self.follow.rolled_to = Some(pivot.number);
            return false;
        };
        // A range from the old pivot that is written after the blocks would miss them.
        let comes_first = |assignment: &Assignment| match &assignment.task {
            Task::Accounts(_) | Task::Storage { .. } => assignment.pivot.number < pivot.number,
            Task::Blocks(numbers) => numbers.start <= pivot.number,
            _ => false,
        };
        if self.expects(comes_first) {
            return true;
        }
        let run = self.blocks.run(from + 1, (pivot.number - from) as usize, MERGED_BYTES);
        self.follow.rolled_to = Some(run.last().map_or(pivot.number, |(last, _)| last.number));
        if !run.is_empty()
            && let Some(work) = &mut self.work
        {
            self.actions.push(work.roll(run.into_iter().map(|(_, block)| block).collect()));
        }
        true
    }
}

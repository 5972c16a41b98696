//! Whether a node that is behind waits for its own writer rather than for its peers.
//!
//! More peers are no help to such a node, and their handshakes and gossip take the processor time that
//! it needs to catch up. When a whole network is behind, that keeps it behind.

use std::time::Duration;

/// Time without a block to apply counts this many times as much as time with one. So the writer must be
/// busy for over four fifths of the time, which peers cannot arrange by sending blocks slowly.
const IDLE_WEIGHT: u32 = 4;

/// The writer is the limit once it has this much to its credit, which is more than one block should take.
const LEAST_CREDIT: Duration = Duration::from_secs(1);

/// The credit grows no further. After two seconds without a block it is spent.
const MAX_CREDIT: Duration = Duration::from_secs(9);

/// How busy the writer has lately been with blocks.
#[derive(Debug, Default)]
pub(crate) struct WriterLoad {
    credit: Duration,
}

impl WriterLoad {
    /// Notes whether blocks were being applied during the time that has `passed`.
    pub(crate) fn on_time_passed(&mut self, passed: Duration, was_applying: bool) {
        if was_applying {
            self.credit = (self.credit + passed).min(MAX_CREDIT);
        } else {
            self.credit = self.credit.saturating_sub(passed * IDLE_WEIGHT);
        }
    }

    /// Whether blocks come at least about as fast as they can be applied.
    pub(crate) fn is_the_limit(&self) -> bool {
        self.credit >= LEAST_CREDIT
    }
}

//! Following the chain by blocks, and deciding when to give up on them and heal instead.

use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::TrustedHeader;

use crate::chain::{Blocks, Headers, MERGED_BYTES};
use crate::peers::Peers;

/// A complete store waits this many root intervals for its next block before it heals instead. It
/// is half of what stays fresh by default, which leaves the other half for the heal.
const PATIENCE_ROOTS: u32 = 4;

/// It waits only this long when peers have later roots and none says that it has the block.
const SHORT_PATIENCE: Duration = Duration::from_secs(1);

/// The state of following.
#[derive(Debug)]
pub(super) struct Follower {
    root_interval: Duration,
    /// Since when the store has been complete at a root that is not the newest.
    behind_since: Option<Duration>,
    /// The number of the root whose next block did not give its header's root.
    bad_block_after: Option<u64>,
    /// Whether the newest root has been reached since the last heal. From then on each block is
    /// applied by itself, so that every root is held.
    caught_up: bool,
}

impl Follower {
    pub(super) fn new(root_interval: Duration) -> Self {
        Self { root_interval, behind_since: None, bad_block_after: None, caught_up: false }
    }

    /// How long the store has been waiting for its next block.
    pub(super) fn behind_for(&self, now: Duration) -> Duration {
        self.behind_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// The blocks to apply after `head`, and the header of the last, if the next one is here.
    pub(super) fn next_blocks(
        &self,
        head: &TrustedHeader,
        blocks: &Blocks,
    ) -> Option<(Vec<Bytes>, TrustedHeader)> {
        if self.bad_block_after == Some(head.number) {
            return None;
        }
        let most = if self.caught_up { 1 } else { usize::MAX };
        let run = blocks.run(head.number.saturating_add(1), most, MERGED_BYTES);
        let (last, _) = run.last().cloned()?;
        Some((run.into_iter().map(|(_, block)| block).collect(), last))
    }

    /// Whether a store that is complete at `head` should give up waiting for the next block.
    pub(super) fn must_heal(
        &mut self,
        head: &TrustedHeader,
        headers: &Headers,
        peers: &Peers,
        now: Duration,
    ) -> bool {
        let Some(newest) = headers.newest().filter(|newest| is_ahead(newest, head)) else {
            (self.behind_since, self.caught_up) = (None, true);
            return false;
        };
        let waited = now - *self.behind_since.get_or_insert(now);
        let next = head.number.saturating_add(1);
        let offered = peers.all().any(|peer| peer.holdings().has_block(next));
        let passed = peers.all().any(|peer| peer.holdings().newest_root() > Some(next));
        !newest.is_signed()
            || self.bad_block_after == Some(head.number)
            || next < headers.oldest_number()
            || (passed && !offered && waited > SHORT_PATIENCE)
            || waited > SHORT_PATIENCE + self.root_interval * PATIENCE_ROOTS
    }

    /// Notes that the store has become complete at a newer root.
    pub(super) fn on_advanced(&mut self) {
        self.behind_since = None;
    }

    /// Notes that the blocks after `head` did not give their header's root.
    pub(super) fn on_bad_block(&mut self, head: &TrustedHeader) {
        self.bad_block_after = Some(head.number);
    }

    /// Notes that the store is not complete.
    pub(super) fn on_syncing(&mut self) {
        self.caught_up = false;
    }
}

/// Whether going from `head` to `header` is progress. A root source may also step back or aside.
pub(super) fn is_ahead(header: &TrustedHeader, head: &TrustedHeader) -> bool {
    header.number > head.number || (!header.is_signed() && header.hash() != head.hash())
}

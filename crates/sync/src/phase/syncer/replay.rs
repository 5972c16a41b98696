//! When missed blocks are gathered for a [replay](larkspur_store::Store::replay), and not applied as they come.
//!
//! A replay reads much of the store however few blocks it has, so it should have all that are missed. Peers can only
//! make it shorter: the node waits for more blocks no longer than those that have come would take at a fair rate.

use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::TrustedHeader;
use larkspur_store::RootCheck;

use super::{Context, Syncer};
use crate::phase::patience::{FAIR_RATE, SHORT_PATIENCE};

/// Fewer blocks than this have about a second of a cloud volume's reads. One write does as well for them.
const LEAST_BYTES: usize = 128 << 10;

/// A node that is not ready yet goes on by replays even from a fresh root, if it can replay more than this. The pages
/// of fewer blocks lie too far apart to be read together (journal/staying-back.md).
const LEAST_FRESH_BYTES: usize = 768 << 10;

/// What to do instead of applying the next few blocks.
pub(super) enum Replay {
    /// The store is to leave so many bytes to blocks that wait.
    Reserve(usize),
    /// It waits for more blocks, or for those that have come to be saved.
    Gather,
    Apply(Vec<(TrustedHeader, Bytes)>, RootCheck),
}

/// For how long more blocks may be waited for.
#[derive(Debug)]
pub(super) struct Gathering {
    credit: Duration,
    max_credit: Duration,
    /// When that was last asked, if they have been waited for since.
    waited_at: Option<Duration>,
}

impl Gathering {
    pub(super) fn new(max_credit: Duration) -> Self {
        Self { credit: SHORT_PATIENCE, max_credit, waited_at: None }
    }

    /// Notes that a block of so many `bytes` has come.
    pub(super) fn on_block(&mut self, bytes: u64) {
        let earned = Duration::from_secs_f64(bytes as f64 / FAIR_RATE);
        self.credit = (self.credit + earned).min(self.max_credit);
    }

    pub(super) fn is_waiting(&self) -> bool {
        self.waited_at.is_some()
    }

    /// Ends the wait, if there is one.
    pub(super) fn stop(&mut self, now: Duration) {
        if let Some(at) = self.waited_at.take() {
            self.credit = self.credit.saturating_sub(now - at);
        }
    }

    /// Begins to wait, and returns true, if there is credit left.
    fn wait(&mut self, now: Duration) -> bool {
        self.waited_at = (!self.credit.is_zero()).then_some(now);
        self.waited_at.is_some()
    }
}

impl Syncer {
    /// What becomes of the `next` blocks from peers, which follow the tip, unless they are just applied.
    pub(super) fn replay(
        &mut self,
        next: &[(TrustedHeader, Bytes)],
        context: Context<'_>,
    ) -> Option<Replay> {
        let Context { chain, peers, now, .. } = context;
        if !self.is_complete() {
            return self
                .rest_of_replay(context)
                .map(|blocks| Replay::Apply(blocks, RootCheck::Late));
        }
        let missed_bytes = self.missed_bytes(next, context);
        let room_bytes = self.held.replay_room_bytes.unwrap_or(0);
        let wanted_bytes = self.fetcher.reserve_for(missed_bytes).min(room_bytes);
        let reserved_bytes = self.held.replay_bytes;
        if wanted_bytes > 2 * reserved_bytes || (missed_bytes == 0 && reserved_bytes > 0) {
            return Some(Replay::Reserve(wanted_bytes));
        }
        if missed_bytes == 0 {
            return None;
        }
        let is_offered = |number| peers.all().any(|peer| peer.holdings().has_block(number));
        if self.fetcher.next_to_gather().is_some_and(is_offered) && self.gathering.wait(now) {
            return Some(Replay::Gather);
        }
        // Blocks that are fresh now will be stale by its end. So it takes all.
        let mut blocks = self.follower.next_blocks(chain, usize::MAX, |_| true)?;
        // The validators may yet replace the last.
        let (last, _) = blocks.pop()?;
        let bytes = blocks.iter().map(|(_, block)| block.len()).sum();
        let may_skip = !self.readiness.is_ready() || self.may_skip(context)(&next[0].0);
        if !may_skip || !self.is_worth_a_replay(bytes) {
            return None;
        }
        // After a crash it can go on only with all of its blocks.
        let are_saved = last.number < self.waiting_blocks.saved_before();
        if !are_saved && self.gathering.wait(now) {
            return Some(Replay::Gather);
        }
        // A node that is ready serves its held roots, which it could not do over a trial and its rollback.
        let may_roll_back = are_saved && !self.readiness.is_ready();
        Some(Replay::Apply(blocks, if may_roll_back { RootCheck::Late } else { RootCheck::First }))
    }

    /// About the size of the blocks that are missed, by that of the `next`, or zero if they are not worth a replay.
    fn missed_bytes(&self, next: &[(TrustedHeader, Bytes)], context: Context<'_>) -> usize {
        let Context { chain, unix_ms, .. } = context;
        let Some((head, newest)) = self.held.position.head().zip(chain.headers().newest()) else {
            return 0;
        };
        // The blocks that damage has cost are applied one by one, so that each can be confirmed again.
        let may_replay = self.held.replay_room_bytes.is_some()
            && newest.is_signed()
            && head.number >= chain.floor().max(chain.confirmed_number())
            && self.held.waiting.is_empty();
        let each_bytes = next.iter().map(|(_, block)| block.len()).sum::<usize>() / next.len();
        let bytes = each_bytes.saturating_mul(newest.number.saturating_sub(head.number) as usize);
        let is_returning = self.has_replayed && !self.readiness.is_ready();
        let is_due = !self.freshness.admits(head, unix_ms)
            || (is_returning && bytes > LEAST_FRESH_BYTES + each_bytes);
        if may_replay && is_due && self.is_worth_a_replay(bytes) { bytes } else { 0 }
    }

    /// A node that is ready makes two passes in a replay. One write compares its root first too, and needs one pass.
    fn is_worth_a_replay(&self, block_bytes: usize) -> bool {
        block_bytes > self.merged_bytes || (block_bytes > LEAST_BYTES && !self.readiness.is_ready())
    }

    /// The blocks of a replay that an earlier opening has begun, if they are all here.
    fn rest_of_replay(
        &self,
        Context { chain, .. }: Context<'_>,
    ) -> Option<Vec<(TrustedHeader, Bytes)>> {
        let replayed = self.held.position.progress().replayed?;
        let tip = self.held.tip.as_ref().filter(|_| self.held.waiting.is_empty())?;
        let mut blocks = self.follower.next_blocks(chain, usize::MAX, |_| true)?;
        let last = blocks.iter().position(|(header, _)| header.hash() == replayed.last)?;
        blocks.truncate(last + 1);
        (blocks[0].0.parent == tip.hash()).then_some(blocks)
    }
}

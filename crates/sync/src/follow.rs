//! Deciding how the store gets to the next root: by blocks if it is whole and they can be had, and
//! otherwise by ranges and healing toward a pivot.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use larkspur_chain::TrustedHeader;

use crate::peer::Peer;
use crate::pivot::Current;
use crate::ratio::Ratio;
use crate::task::{Assignment, Pivot, Task};
use crate::write::Change;
use crate::{Blocks, Engine, pivot};

/// A whole store waits this many root intervals for its next block before it heals instead. It is
/// half of what stays fresh by default, which leaves the other half for the heal.
const PATIENCE_ROOTS: u32 = 4;

/// It waits only this long when peers have later roots and none says that it has the block.
const SHORT_PATIENCE: Duration = Duration::from_secs(1);

/// While catching up, blocks are applied together up to this size, which takes ten times as much
/// memory to work out.
pub(crate) const MERGED_BYTES: usize = 8 << 20;

/// A guess for the first request: 2,000 changes.
const BLOCK_BYTES: f64 = 200_000.0;

/// The most blocks in one request, however small they are: half a window.
const MAX_BLOCKS: usize = 64;

/// Healing and fetching the blocks after the pivot start this long before the download ends.
const LEAD_SECONDS: f64 = 1.0;

/// A declaration or blocks that have been sent to the store, and should leave it whole at a root.
#[derive(Debug)]
pub(crate) struct Step {
    /// The header that it was whole at before.
    pub from: Option<TrustedHeader>,
}

/// The state of following.
#[derive(Debug, Default)]
pub(crate) struct Follow {
    /// The blocks that are to be fetched, and those that somebody is counted on to send.
    wanted: Range<u64>,
    asked: BTreeSet<u64>,
    pub block_bytes: Ratio,
    /// Nothing else is decided while a step is under way.
    pub step: Option<Step>,
    /// Since when the store has been whole at a root that is not the newest.
    pub behind_since: Option<Duration>,
    /// The root number whose next block did not fit.
    pub unfit_after: Option<u64>,
    /// Whether the newest root has been reached since the last heal. From then on each block is
    /// applied by itself, so that every root is held.
    pub caught_up: bool,
    /// Until when peers that lack the pivot are waited for.
    pivot_new_until: Option<Duration>,
    /// The last pivot that a partial store was rolled up to, or could not be.
    pub rolled_to: Option<u64>,
}

impl Follow {
    /// Blocks for `peer` to send.
    pub(crate) fn take(&mut self, peer: &Peer, blocks: &Blocks, size: usize) -> Option<Assignment> {
        let offered = peer.blocks.as_ref()?;
        let free = |number: &u64| {
            offered.contains(number) && !self.asked.contains(number) && !blocks.contains(*number)
        };
        let first = self.wanted.clone().find(free)?;
        let (most, each) = self.block_bytes.fit(size, BLOCK_BYTES, MAX_BLOCKS);
        let count = (first..self.wanted.end).take(most).take_while(free).count();
        let numbers = first..first + count as u64;
        self.asked.extend(numbers.clone());
        Some(Assignment::new(Task::Blocks(numbers), Pivot::default(), count * each, size.max(each)))
    }

    pub(crate) fn release(&mut self, numbers: &Range<u64>) {
        self.asked.retain(|number| !numbers.contains(number));
    }
}

impl Engine {
    /// Takes the store one step further, if it can go without a peer's reply.
    pub(crate) fn advance(&mut self) {
        let Some(work) = &self.work else { return };
        if self.follow.step.is_some() {
            return;
        }
        let whole = work.whole.clone();
        if let Some(head) = &whole {
            self.want_blocks_after(Some(head.number));
            if self.apply_blocks(head) || !self.must_heal(head) {
                if let Some(work) = &mut self.work {
                    work.drop_all();
                }
                return;
            }
        }
        if !self.declare(whole.as_ref()) {
            self.reconcile(whole.as_ref());
        }
    }

    /// Sets the blocks to be fetched: those after `number`, or only the next if memory is short.
    fn want_blocks_after(&mut self, number: Option<u64>) {
        let (oldest, newest) = (self.headers.oldest_number(), self.headers.newest());
        let next = number.map_or(u64::MAX, |number| number.saturating_add(1));
        // A root source's headers have no blocks, and one from a peer could not be checked.
        let last = newest.filter(|newest| newest.is_signed() && next >= oldest);
        let end = last.map_or(0, |last| last.number.saturating_add(1));
        let room = self.blocks.trim(oldest, next);
        self.follow.wanted = next..if room { end } else { end.min(next.saturating_add(1)) };
    }

    /// Applies the blocks after `head`. False if the next is not here, or is known not to fit.
    fn apply_blocks(&mut self, head: &TrustedHeader) -> bool {
        if self.follow.unfit_after == Some(head.number) {
            return false;
        }
        let most = if self.follow.caught_up { 1 } else { usize::MAX };
        let run = self.blocks.run(head.number.saturating_add(1), most, MERGED_BYTES);
        let Some((last, _)) = run.last().cloned() else { return false };
        self.take_step(Change::Blocks(run.into_iter().map(|(_, block)| block).collect(), last));
        true
    }

    fn take_step(&mut self, change: Change) {
        let Some(work) = &mut self.work else { return };
        work.drop_all();
        self.follow.rolled_to = None;
        self.follow.step = Some(Step { from: work.whole.clone() });
        self.actions.push(work.write(change, 0, None));
    }

    /// Whether a store that is whole at `head` should give up waiting for the next block.
    fn must_heal(&mut self, head: &TrustedHeader) -> bool {
        let Some(newest) = self.headers.newest().filter(|newest| is_ahead(newest, head)) else {
            (self.follow.behind_since, self.follow.caught_up) = (None, true);
            return false;
        };
        let waited = self.now - *self.follow.behind_since.get_or_insert(self.now);
        let next = head.number.saturating_add(1);
        let offered = self.peers.values().any(|peer| peer.has_block(next));
        let passed = self.peers.values().any(|peer| peer.newest_root() > Some(next));
        !newest.is_signed()
            || self.follow.unfit_after == Some(head.number)
            || next < self.headers.oldest_number()
            || (passed && !offered && waited > SHORT_PATIENCE)
            || waited > SHORT_PATIENCE + self.config.network.root_interval * PATIENCE_ROOTS
    }

    /// Declares the local root, if nothing is owed and it is a trusted header's.
    fn declare(&mut self, whole: Option<&TrustedHeader>) -> bool {
        let paid = self.work.as_ref().filter(|work| work.is_settled() && work.debts.len() == 0);
        let header = paid.and_then(|work| self.headers.with_root(work.root));
        let Some(header) = header.filter(|header| whole.is_none_or(|head| is_ahead(header, head)))
        else {
            return false;
        };
        self.take_step(Change::Declare(header.clone()));
        true
    }

    /// Chooses the pivot again, if anything that the choice rests on has changed.
    fn review_pivot(&mut self, whole: Option<&TrustedHeader>) {
        let Some(work) = &mut self.work else { return };
        let grew_old = self.follow.pivot_new_until.take_if(|end| self.now >= *end).is_some();
        let in_doubt = std::mem::take(&mut self.pivot_in_doubt);
        if !(in_doubt || grew_old || work.pivot.is_none()) {
            return;
        }
        let wanted = |header: &TrustedHeader| {
            let is_source_head = !header.is_signed() && self.headers.newest() == Some(header);
            is_source_head || whole.is_none_or(|head| header.number > head.number)
        };
        let current = Current {
            pivot: work.pivot,
            is_new: self.follow.pivot_new_until.is_some(),
            passes_lost: work.passes_lost,
            unmixed_left: work.unmixed_left(),
        };
        let pivot = pivot::choose(current, &self.headers, wanted, self.peers.values());
        if pivot != work.pivot {
            self.follow.pivot_new_until = Some(self.now + self.config.network.root_interval);
        }
        self.actions.extend(work.aim(pivot));
    }

    /// Goes on toward the pivot by ranges and healing.
    fn reconcile(&mut self, whole: Option<&TrustedHeader>) {
        let lead_bytes = self.total_rate() * LEAD_SECONDS;
        self.review_pivot(whole);
        let rolling = whole.is_none() && self.roll();
        let Some(work) = &mut self.work else { return };
        let passes = work.heal.pass;
        if !rolling {
            work.advance_heal(lead_bytes);
        }
        self.progress.heal_passes += work.heal.pass - passes;
        self.actions.extend(work.write_facts());
        if whole.is_none() {
            self.follow.caught_up = false;
            let ending = work.accounts.free().is_empty() && work.free_bytes() <= lead_bytes;
            let after = work.pivot.filter(|_| ending).map(|pivot| pivot.number);
            self.want_blocks_after(self.rolled_to().or(after));
        }
    }
}

/// Whether going from `head` to `header` is progress. A root source may also step back or aside.
fn is_ahead(header: &TrustedHeader, head: &TrustedHeader) -> bool {
    header.number > head.number || (!header.is_signed() && header.hash() != head.hash())
}

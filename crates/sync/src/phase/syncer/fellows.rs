//! What the syncer does only while its download is shared with fellow joiners.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use larkspur_chain::TrustedHeader;
use larkspur_store::NextBlock;
use larkspur_wire::CELLS;

use super::{Context, Syncer};
use crate::chain::Chain;
use crate::crowd::{Offer, Source, Stock};
use crate::jobs::Change;
use crate::peers::{Peer, Peers};
use crate::phase::grid::Download;
use crate::snap::NewWrite;
use crate::task::Pivot;

/// In a shorter window the pivot moves on before a pass has ended, so that next to nothing is ever offered.
const LEAST_WINDOW: Duration = Duration::from_secs(5);

impl Syncer {
    /// Whether the join is quicker without its fellows. To trade, it must heal all that it holds at every pivot, and
    /// by whole nodes. Alone it heals once, by diffs. That counts where no blocks do the work, the window is
    /// too short, or the last passes are being lost.
    pub(crate) fn is_better_alone(&self, peers: &Peers, now: Duration) -> bool {
        if self.is_better_in_convoy(peers) {
            return true;
        }
        let is_late = self.snap.are_heals_late();
        let is_window_short = self.window < LEAST_WINDOW;
        let heals_each_move = is_window_short || (!self.roller.is_on() && self.snap.has_advanced());
        let has_near = || peers.all().any(|peer| peer.source() == Source::Near);
        if !is_late && (!heals_each_move || has_near()) {
            return false;
        }
        let is_server = |peer: &&Peer| {
            !peer.is_fellow() && peer.has_delivered() && peer.holdings().roots().is_some()
        };
        let servers = peers.all().filter(is_server).count();
        let is_ending = is_late && !self.snap.is_downloading();
        let are_enough = || servers >= peers.credible_fellows(now).count();
        servers > 0 && (is_ending || ((is_window_short || !self.roller.is_on()) && are_enough()))
    }

    pub(crate) fn set_sharing(&mut self, is_on: bool, peers: &Peers, now: Duration) {
        if self.snap.is_sharing() != is_on {
            self.snap.set_sharing(is_on);
            self.reconsider_pivot();
        }
        if is_on {
            self.snap.review_stranding(peers.has_server(now), now);
        }
    }

    /// The root that a stranded download should move to, because it lacks nothing of that one.
    pub(super) fn pivot_past_debts(&mut self, chain: &Chain) -> Option<Pivot> {
        let header = self.snap.end_of_debts(chain.blocks()).filter(|_| self.roller.is_on())?;
        let pivot = Pivot::of(&header);
        if let Some(shared) = &mut self.shared_pivot {
            *shared = header;
        }
        Some(pivot)
    }

    /// Takes in the blocks that a shared download without a server has skipped, and returns the next one to fetch.
    pub(super) fn make_up_skipped_blocks(&mut self, context: Context<'_>) -> Option<Range<u64>> {
        let Context { chain, peers, now, .. } = context;
        if !self.roller.is_on() || !self.snap.is_sharing() || peers.has_server(now) {
            return None;
        }
        loop {
            let number = self.snap.last_skipped_block()?;
            let Some(block) = chain.blocks().run(number, 1, 0).pop() else {
                let has_it =
                    |peer: &Peer| peer.is_credible(now) && peer.holdings().has_block(number);
                return peers.all().any(has_it).then(|| number..number.saturating_add(1));
            };
            self.snap.on_skipped_block(block);
        }
    }

    /// The number of the pivot, if pieces are from now on to be served at it. None are until a pivot has been
    /// fresh since the start, so a node with an old disk, or one that hears only an old chain, offers nothing.
    pub(crate) fn take_pivot_to_share(&mut self, context: Context<'_>) -> Option<u64> {
        let started_ms = *self.started_ms.get_or_insert(context.unix_ms);
        let is_new = |pivot: &_| {
            self.snap.is_sharing() && self.shared_pivot.as_ref().map(Pivot::of) != Some(*pivot)
        };
        let pivot = self.snap.pivot().filter(is_new)?;
        let header = context.chain.headers().get(pivot.number)?;
        let since_ms = header.timestamp_ms.max(started_ms).min(context.unix_ms);
        if self.shared_pivot.is_none() && !self.freshness.admits(header, since_ms) {
            return None;
        }
        self.shared_pivot = Some(header.clone());
        Some(pivot.number)
    }

    /// The header of the pivot, if that is shared with fellows and older than the window.
    pub(super) fn expired_pivot(&self, chain: &Chain) -> Option<&TrustedHeader> {
        self.shared_pivot.as_ref().filter(|header| {
            header.is_final()
                && header.number < chain.headers().oldest_number()
                && self.snap.pivot() == Some(Pivot::of(header))
        })
    }

    /// What fellows may be told that we have.
    pub(crate) fn offer(&mut self) -> Option<Offer> {
        self.shared_pivot.as_ref()?;
        self.snap.offer()
    }

    /// Notes what the peers that heal to the same pivot have finished.
    pub(crate) fn set_heal_fellows(&mut self, stocks: Vec<Arc<Stock>>) {
        self.snap.set_heal_fellows(stocks, self.lots.first_byte());
    }

    /// What they may be told that we have finished.
    pub(crate) fn heal_offer(&mut self) -> Option<Offer> {
        self.snap.heal_offer()
    }

    /// Whether a heal may go back to an older pivot, at which it can trade with others. The blocks after that
    /// must then make up for it. To go back loses a pass, so no peer can have it done twice.
    pub(super) fn may_join_other_heals(&self, chain: &Chain) -> bool {
        self.roller.is_on()
            && self.base().is_some_and(|base| base.number < chain.headers().oldest_number())
            && self.snap.passes_lost() == 0
            && self.snap.heal().has_hardly_begun()
    }

    pub(super) fn shared_download(&self, now: Duration) -> Option<Download> {
        let share = 1.0 - self.snap.accounts().open().share();
        self.snap.is_sharing().then(|| Download {
            account_cells: (share * f64::from(CELLS)) as usize,
            rolls_forward: self.roller.is_on(),
            are_heals_late: self.snap.are_heals_late(),
            has_run_dry: self.follower.is_heal_stalled(now) && !self.follower.is_served(now),
        })
    }

    /// The pivot after which blocks are kept for fellows. They must not expire while a restarted joiner waits to see
    /// whether a server comes.
    pub(super) fn pivot_of_shared_blocks(&self) -> Option<Pivot> {
        let shared = self.snap.pivot().map(|it| self.snap.is_sharing().then_some(it));
        shared.unwrap_or(self.saved_proofs.found_pivot()).filter(|_| self.roller.is_on())
    }

    /// The blocks after the pivot, which fellows without a server get from us. The newest is not urgent, and is
    /// left for a while to whichever of the nearest fellows has drawn a better lot.
    pub(super) fn blocks_to_share(&self, context: Context<'_>) -> Option<Range<u64>> {
        let Context { chain, peers, now, .. } = context;
        let pivot = self.pivot_of_shared_blocks().filter(|_| self.snap.is_sharing())?;
        let head = chain.headers().newest()?.number;
        let is_due = chain.blocks().contains(head) || self.is_turn_for_block(head, context);
        // Peers announce only the newest headers. That of the fellows' pivot comes with its block.
        // A block that may have been applied before a restart is not fetched again for that.
        let unapplied = self.roller.applied_to().saturating_add(1);
        let oldest = chain.headers().oldest_number().max(unapplied);
        let is_unknown = |number: &u64| {
            (oldest..pivot.number).contains(number) && chain.headers().get(*number).is_none()
        };
        let theirs = (!self.snap.has_advanced()).then(|| peers.fellows_pivot(now)).flatten();
        let first = theirs.filter(is_unknown).unwrap_or(pivot.number.saturating_add(1));
        Some(first..head.saturating_add(is_due.into()))
    }

    fn is_turn_for_block(&self, head: u64, Context { chain, peers, now, .. }: Context<'_>) -> bool {
        let has_near = peers.credible_fellows(now).any(|it| it.source() == Source::Near);
        let nearest =
            || peers.credible_fellows(now).filter(|it| !has_near || it.source() == Source::Near);
        nearest().any(|fellow| fellow.holdings().has_block(head))
            || chain.head_age() >= self.lots.wait(head, nearest().count(), self.root_interval)
    }

    /// Notes that a server's ranges of `pivot` are being written. If we have left that, blocks are about to change
    /// them. They may be the crowd's only copy, and cannot be proven at the new pivot without a server's nodes.
    pub(crate) fn on_brought(&mut self, pivot: Pivot, now: Duration) {
        if self.snap.is_sharing() && Some(pivot) < self.snap.pivot() {
            let change = Change::KeepPivot(pivot.number);
            self.write(NewWrite { change, bytes: 0, pivot: None }, now);
        }
    }

    /// Applies the blocks up to the pivot to the ranges from before them that have come since the roll. A pass finds
    /// what any block that is gone would have changed. Returns whether that waits for the disk.
    pub(super) fn roll_late_ranges(&mut self, Context { chain, now, .. }: Context<'_>) -> bool {
        let Some(pivot) = self.snap.pivot() else { return false };
        let end = pivot.number.saturating_add(1);
        let next = || NextBlock { number: end, epoch: chain.least_epoch(end) };
        let change = if let Some(blocks) = self.snap.take_blocks_over_debts() {
            Change::RollOverDebts(blocks, next())
        } else if let Some((blocks, keys)) = self.snap.lacked_blocks() {
            if self.reads_ahead() && !self.reading.has_read_late(blocks, keys) {
                return true;
            }
            let change = Change::RollAgain(blocks.to_vec(), next(), keys.clone());
            self.snap.on_rolled_again();
            change
        } else {
            return false;
        };
        // A crash would cost none of them.
        self.write(NewWrite { change, bytes: 0, pivot: None }, now);
        false
    }
}

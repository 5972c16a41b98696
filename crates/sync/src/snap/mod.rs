//! Snap sync: everything that the store lacks of the pivot's state.
//!
//! Accounts are fetched as ranges. Each account that names storage or code becomes a debt, which is
//! paid by more ranges and by bytecodes. Heal passes find where the local trie differs from the
//! pivot's: around the debts whenever the pivot has moved, and everywhere once the download is in.
//! This module hands out that work and accepts what verifies. It knows nothing of who is asked.

mod by_hash;
mod bytecodes;
mod debt_limit;
mod debts;
mod doubt;
mod frontier;
mod heal;
mod known;
mod pardons;
mod picker;
mod prefetch;
mod ranges;
mod roll_forward;
mod sharing;
mod stranded;

use std::collections::BTreeSet;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::TrustedHeader;
use larkspur_store::{Debt, DebtChange, Gaps, NextBlock, Packed, Written};
use larkspur_trie::{EMPTY_ROOT, ProvenDiff, Tree, VerifiedNodes};
use larkspur_wire::PeerId;

use self::debt_limit::DebtLimit;
use self::debts::DebtQueue;
use self::doubt::Doubt;
pub(crate) use self::heal::Heal;
use self::heal::{Findings, Healed, Scope};
pub(crate) use self::pardons::Pardons;
pub(crate) use self::prefetch::PrefetchResults;
use self::ranges::Ranges;
pub(crate) use self::roll_forward::{Roll, RollInputs, Roller};
use self::sharing::Sharing;
use self::stranded::NO_PASS;
use crate::Subnet;
use crate::config::Config;
use crate::jobs::{Backlog, Change, HealReply, ReadSketches, Sketches};
use crate::task::{Assignment, Capacity, Dispute, Pivot, Place, Task};

/// What has been downloaded under older pivots is healed once this share of the download is left.
/// A heal by diffs sends a third as much as it receives, so a slow uplink can make it as long as
/// that, and the download leaves the uplink idle. Starting sooner would heal hot leaves more often.
const EARLY_HEAL_SHARE: f64 = 0.1;

/// Heals are in a hurry once this many passes have been lost. One may be lost by chance.
const HURRIED_AFTER_PASSES: u32 = 2;

/// No more lost passes than this are held against the next heal. A majority of twenty to one has then
/// lost its say over leaving the pivot.
const MAX_CARRIED_PASSES: u32 = 4;

/// A heal that ends within this share of its root's freshness would have been in time without the hurry too.
/// In a state of real size that turns eight round trips into one or two.
const EARLY_SHARE: f64 = 1.0 / 16.0;

/// A change for the store. The caller must make it the backlog's next write.
#[derive(Debug)]
pub(crate) struct NewWrite {
    pub change: Change,
    pub bytes: usize,
    /// The pivot that it was verified against.
    pub pivot: Option<Pivot>,
}

/// The work of reaching a pivot.
#[derive(Debug)]
pub(crate) struct SnapSync {
    /// The store's root and size, as of the last write reported.
    root: B256,
    stored_bytes: u64,
    pivot: Option<Pivot>,
    accounts: Ranges,
    debts: DebtQueue,
    debt_limit: DebtLimit,
    heal: Heal,
    doubt: Doubt,
    sharing: Sharing,
    /// The heal passes that moves of the pivot have cut short, or that ended late, since the store was last
    /// complete in good time.
    passes_lost: u32,
    /// Whether some debt may not be confirmed at the pivot, and no pass has begun to confirm it.
    has_unconfirmed: bool,
    /// Whether what we remember of the debts may be wrong, and the store has yet to be asked for them.
    doubts_debts: bool,
    /// Whether the store has leaves from before the pivot, and no pass has begun to heal them.
    has_stale: bool,
    /// Whether healing or the debts get the next request. They take turns, so that debts stay few
    /// and yet no debt can keep a heal waiting.
    is_heals_turn: bool,
    /// The number of the last write that may have changed accounts. A pass over everything starts
    /// after it, or it would fetch what that write is about to bring.
    last_accounts_write: u64,
}

impl SnapSync {
    /// Carries on from a store's root, size, gaps and debts.
    pub(crate) fn resume(
        root: B256,
        stored_bytes: u64,
        gaps: &Gaps,
        open: Vec<(B256, Debt)>,
        config: &Config,
        nodes: VerifiedNodes,
    ) -> Self {
        let mut accounts = Ranges::default();
        let mut debts = DebtQueue::default();
        gaps.spans().iter().for_each(|gap| accounts.add(*gap));
        for (account, debt) in open {
            debts.update(DebtChange { account, debt: Some(debt), proven: false }, None, 0);
        }
        Self {
            root,
            stored_bytes,
            pivot: None,
            accounts,
            debts,
            debt_limit: DebtLimit::new(config.max_debts),
            heal: Heal::default(),
            doubt: Doubt::default(),
            sharing: Sharing::new(nodes, config),
            passes_lost: 0,
            has_unconfirmed: false,
            doubts_debts: false,
            has_stale: false,
            is_heals_turn: true,
            last_accounts_write: 0,
        }
    }

    pub(crate) fn pivot(&self) -> Option<Pivot> {
        self.pivot
    }

    pub(crate) fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    pub(crate) fn passes_lost(&self) -> u32 {
        self.passes_lost
    }

    /// Whether heals have not been ending in time.
    pub(crate) fn are_heals_late(&self) -> bool {
        self.passes_lost.saturating_add(self.sharing.passes_lost) >= HURRIED_AFTER_PASSES
    }

    /// Whether round trips count for more than bytes: in a pass, or for the debts that one has left.
    pub(crate) fn is_hurried(&self) -> bool {
        let is_ending = self.pivot.is_some() && self.accounts.open().is_empty();
        self.are_heals_late() && self.heal.is_narrow() && (self.heal.scope().is_some() || is_ending)
    }

    /// Notes that a heal has ended when its root had been fresh for this `share` of the time that it is.
    /// A late one counts as lost. Only one with much time to spare ends the hurry, which may be what saved it.
    pub(crate) fn on_healed_at(&mut self, share: f64) {
        if share > 0.5 {
            self.passes_lost = self.passes_lost.saturating_add(1).min(MAX_CARRIED_PASSES);
        } else if share > EARLY_SHARE {
            self.passes_lost = self.passes_lost.min(MAX_CARRIED_PASSES);
        } else {
            self.passes_lost = 0;
        }
    }

    /// Notes that blocks are taking the store on, so that it needs no heal.
    pub(crate) fn on_following(&mut self) {
        self.passes_lost = 0;
    }

    pub(crate) fn accounts(&self) -> &Ranges {
        &self.accounts
    }

    pub(crate) fn debts(&self) -> &DebtQueue {
        &self.debts
    }

    pub(crate) fn heal(&self) -> &Heal {
        &self.heal
    }

    /// About how many bytes of ranges and code have yet to be asked for.
    pub(crate) fn free_bytes(&self) -> f64 {
        self.accounts.free_bytes() + self.debts.free_bytes()
    }

    /// The same, or nothing before the first reply has shown how large the state is.
    pub(crate) fn known_free_bytes(&self) -> Option<f64> {
        let known = self.accounts.total_bytes().is_some() || self.accounts.open().is_empty();
        known.then(|| self.free_bytes())
    }

    /// The size of the healed leaves that wait in memory for their write.
    pub(crate) fn unwritten_bytes(&self) -> usize {
        self.heal.unwritten_bytes()
    }

    /// Whether any range is open.
    pub(crate) fn is_downloading(&self) -> bool {
        !self.accounts.open().is_empty() || self.debts.is_downloading()
    }

    /// Whether the accounts are in, and large trees have at most `lead_bytes` left to ask for.
    pub(crate) fn is_download_ending(&self, lead_bytes: f64) -> bool {
        self.accounts.open().is_empty() && self.debts.large_tree_bytes() <= lead_bytes
    }

    /// Whether a move of the pivot would cut nothing short, and could be caught up with before the
    /// download ends. That is taken to be when at most `lead_bytes` are left to ask for.
    ///
    /// A pass that only confirms debts is given up if the pivot `is_old`, so that the blocks after the
    /// pivot do not expire. Once any pass has been cut short, the later ones get all the time they need.
    pub(crate) fn can_change_pivot(&self, lead_bytes: f64, is_old: bool) -> bool {
        let gives_way = |scope| scope == Scope::Debts && is_old && self.passes_lost == 0;
        self.unfinished_scope().is_none_or(gives_way)
            && !self.needs_earlier_pivot()
            && self.free_bytes() > lead_bytes
    }

    /// The scope of the pass, unless it only compares ranges that came after an earlier one at this pivot.
    fn unfinished_scope(&self) -> Option<Scope> {
        let has_compared = self.pivot.is_some_and(|pivot| self.heal.has_compared(pivot));
        self.heal.scope().filter(|scope| *scope != Scope::Held || !has_compared)
    }

    /// The store's root, if nothing is owed under it and nothing is waiting to be written.
    pub(crate) fn settled_root(&self, backlog: &Backlog) -> Option<B256> {
        let is_written = !backlog.is_writing() && self.heal.unwritten_bytes() == 0;
        (is_written && self.debts.len() == 0).then_some(self.root)
    }

    /// Closes what is open of `proven`, and returns that. It must go into write number `write`.
    pub(crate) fn accept(
        &mut self,
        assignment: &Assignment,
        mut proven: Packed,
        write: u64,
    ) -> Option<Packed> {
        let bytes = proven.bytes();
        self.debts.measure(&assignment.task, proven.ranges().len() + proven.codes().len(), bytes);
        // A range from an old pivot could overwrite healed leaves, so it must lie inside a gap.
        let old = self.heal.pivot().is_some_and(|pivot| pivot != assignment.pivot);
        let wanted = match &assignment.task {
            Task::AccountRange(_) => {
                let wanted = self.debt_limit.may_accept(self.debts.payable())
                    && self.accounts.accept(proven.ranges().first()?.span, bytes, old);
                if wanted {
                    self.debt_limit.on_accepted(&proven, write);
                    self.last_accounts_write = write;
                }
                wanted
            }
            Task::StorageRanges { .. } => {
                proven.retain(|range, bytes| {
                    let account = range.tree.account().unwrap_or_default();
                    self.debts.accept_storage(account, range.span, bytes, old, write)
                });
                !proven.ranges().is_empty()
            }
            Task::ByteCodes(_) => {
                self.debts.accept_codes(proven.codes().iter().map(|(hash, _)| hash))
            }
            Task::Heal { .. } | Task::Prefetch { .. } | Task::Blocks(_) | Task::Handovers(_) => {
                false
            }
        };
        if wanted {
            self.note_origin(&proven, assignment, write);
            if !assignment.is_for_any_peer {
                self.sharing.dry_since = None;
            }
        }
        wanted.then_some(proven)
    }

    /// Notes that the ranges of `proven`, which go into write number `write`, answer `assignment`.
    fn note_origin(&mut self, proven: &Packed, assignment: &Assignment, write: u64) {
        let pivot = assignment.pivot;
        // Only a piece has its proof kept, without which it could not be passed on.
        let is_of_pivot = self.pivot == Some(pivot) && !assignment.pieces.is_empty();
        for range in proven.ranges() {
            self.has_unconfirmed |= self.sharing.is_on && !is_of_pivot;
            self.sharing.on_accepted(range.tree, range.span, pivot, write);
            match range.tree {
                // The rest are the small trees of those accounts.
                Tree::Accounts => return self.accounts.note_origin(range.span, is_of_pivot),
                Tree::Storage(account) => self.debts.note_origin(&account, range.span, is_of_pivot),
            }
        }
    }

    /// Takes in what `from` has answered for nodes of heal pass `pass`. Returns the peers whose
    /// earlier diffs are thereby shown to be lies.
    pub(crate) fn accept_healed(
        &mut self,
        pass: u64,
        reply: HealReply,
        from: PeerId,
    ) -> BTreeSet<PeerId> {
        if !reply.is_range {
            self.heal.measure(reply.proven.len(), reply.bytes);
        }
        for (target, diff) in reply.disputed {
            self.heal.dispute(pass, &target, Dispute { peer: from, diff });
        }
        self.accept_diffs(pass, reply.proven)
    }

    /// Takes in the `nodes` that came for the prefetches at `places`, each with its hash.
    pub(crate) fn accept_prefetched(
        &mut self,
        pass: u64,
        places: &[Place],
        nodes: Vec<(B256, Bytes)>,
        from: PeerId,
    ) {
        let answers = self.heal.on_prefetched(pass, places, nodes, from);
        self.accept_diffs(pass, answers);
    }

    fn accept_diffs(&mut self, pass: u64, diffs: Vec<(Place, ProvenDiff)>) -> BTreeSet<PeerId> {
        let mut findings = Findings::default();
        for diff in diffs {
            self.heal.accept(pass, diff, (&self.debts, &self.accounts), &mut findings);
        }
        for (tree, span) in findings.ranges {
            match tree {
                Tree::Accounts => self.accounts.add(span),
                Tree::Storage(account) => self.debts.add_range(account, span),
            }
        }
        findings.liars
    }

    /// What has come of the answers to prefetches since the last call.
    pub(crate) fn take_prefetch_results(&mut self) -> PrefetchResults {
        self.heal.take_prefetch_results()
    }

    /// The next job that reads the store for the heal pass, if there is one.
    pub(crate) fn next_to_sketch(&mut self) -> Option<ReadSketches> {
        self.heal.next_to_sketch()
    }

    pub(crate) fn on_sketched(&mut self, Sketches { pass, targets, .. }: Sketches) {
        let known = self.heal.on_sketched(pass, targets, &self.sharing.nodes);
        self.accept_diffs(pass, known);
    }

    /// The write of blocks to a store that is not complete. No full heal starts before it is done.
    pub(crate) fn roll_forward(
        &mut self,
        blocks: Vec<(TrustedHeader, Bytes)>,
        next_block: NextBlock,
        backlog: &Backlog,
    ) -> NewWrite {
        self.last_accounts_write = backlog.next_write();
        self.sharing.on_rolled(&blocks);
        let bytes = blocks.iter().map(|(_, block)| block.len()).sum();
        NewWrite { change: Change::RollForward(blocks, next_block), bytes, pivot: None }
    }

    /// Takes in the result of write number `write`, whose data was verified against `pivot`.
    pub(crate) fn on_written(&mut self, written: Written, write: u64, pivot: Option<Pivot>) {
        self.root = written.root;
        self.stored_bytes = written.stored_bytes;
        self.debt_limit.on_written(write);
        self.sharing.on_written(write);
        if write == self.last_accounts_write
            && let Some(stranded) = &mut self.sharing.stranded
        {
            stranded.search_again();
        }
        for change in written.debts {
            let account = change.account;
            self.debts.update(change, pivot, write);
            self.has_unconfirmed |= self.debts.is_unconfirmed(&account, self.pivot);
        }
    }

    /// Closes all work, which a complete store does not need, so that no late reply is written.
    pub(crate) fn cancel(&mut self) {
        assert_eq!(self.debts.len(), 0, "a complete store has no debts");
        self.pivot = None;
        self.accounts = Ranges::default();
        self.heal.stop(&mut self.debts);
    }

    /// Notes that the store is complete at `root`.
    pub(crate) fn on_complete(&mut self, root: B256, stored_bytes: Option<u64>) {
        self.root = root;
        self.stored_bytes = stored_bytes.unwrap_or(self.stored_bytes);
        self.sharing.on_complete();
        self.heal.forget();
        self.doubt = Doubt::default();
    }

    /// Aims new requests at `pivot`. Ranges and replies on their way all still count. Only the heal
    /// pass starts again from the top, after the write of what it has found.
    pub(crate) fn set_pivot(
        &mut self,
        pivot: Option<Pivot>,
        backlog: &Backlog,
    ) -> Option<NewWrite> {
        if self.pivot == pivot {
            return None;
        }
        if self.unfinished_scope() == Some(Scope::Held) {
            self.sharing.passes_lost = self.sharing.passes_lost.saturating_add(1);
            if self.sharing.passes_lost > MAX_CARRIED_PASSES {
                self.passes_lost = self.passes_lost.saturating_add(1);
            }
        } else if self.unfinished_scope().is_some() {
            self.passes_lost = self.passes_lost.saturating_add(1);
        } else if !self.accounts.open().is_empty()
            && self.pivot.is_some_and(|it| self.heal.has_compared(it))
        {
            // A long download with fellows has a pass at each of hundreds of pivots, and loses some by chance.
            self.sharing.passes_lost = 0;
            self.passes_lost = 0;
        }
        self.sharing.on_moved(self.pivot, pivot);
        self.accounts.on_pivot_moved();
        self.accounts.end_comparing(false);
        self.debts.on_pivot_moved();
        self.pivot = pivot;
        self.has_unconfirmed = true;
        self.has_stale = self.stored_bytes > 0;
        self.heal.stop(&mut self.debts).map(|healed| self.write_healed(healed, backlog))
    }

    /// Notes that a reply to `task` from `subnet` did not verify. Returns whether the fault is more
    /// likely ours, in which case it starts afresh.
    pub(crate) fn on_forgery(
        &mut self,
        task: &Task,
        subnet: Subnet,
        connected: &BTreeSet<Subnet>,
    ) -> bool {
        let is_ours = self.doubt.on_forgery(task, subnet, connected);
        if is_ours {
            self.start_afresh();
        }
        is_ours
    }

    /// Stops relying on anything that was learnt below the pivot's root, except what is in the store,
    /// which the next pass compares anyway.
    pub(crate) fn start_afresh(&mut self) {
        // The leaves that wait for their write are as much in doubt, and are dropped with the pass.
        self.heal.stop(&mut self.debts);
        self.heal.forget();
        self.debts.forget_confirmations();
        self.doubts_debts = true;
        self.has_unconfirmed = true;
        self.has_stale = self.stored_bytes > 0;
    }

    /// Starts, continues or ends a heal pass, and returns the write of the leaves that it has
    /// healed. Call it again after a write. See [`Self::scope_due`] for `lead_bytes`.
    pub(crate) fn advance_heal(
        &mut self,
        lead_bytes: Option<f64>,
        backlog: &Backlog,
    ) -> Option<NewWrite> {
        let pivot = self.pivot?;
        // A pass compares the store's accounts, and would confirm a storage root that is wrong only here.
        if std::mem::take(&mut self.doubts_debts) && self.debts.len() > 0 {
            return Some(NewWrite { change: Change::ReadDebts, bytes: 0, pivot: None });
        }
        if let Some(healed) = self.heal.advance(&mut self.accounts, &mut self.debts, backlog) {
            return Some(self.write_healed(healed, backlog));
        }
        let scope = self
            .scope_due(pivot, lead_bytes, backlog)
            .filter(|due| Some(*due) > self.heal.scope())?;
        if self.heal.scope() == Some(Scope::Downloaded) {
            self.heal.widen();
            return None;
        }
        if let Some(healed) = self.heal.stop(&mut self.debts) {
            self.has_unconfirmed = true;
            return Some(self.write_healed(healed, backlog));
        }
        let is_wide = scope > Scope::Debts;
        self.has_unconfirmed = false;
        self.has_stale &= !is_wide;
        if self.debts.begin_confirming(pivot, is_wide) || is_wide {
            // A pass over what is held must see the writes that are under way.
            let may_change = scope == Scope::Held && backlog.is_writing();
            self.heal.start(pivot, scope, self.root == pivot.root && !may_change);
        }
        if scope == Scope::Held {
            self.accounts.begin_comparing();
            self.debts.begin_comparing();
            self.heal.await_write(backlog.next_write() - 1);
        } else {
            self.accounts.end_comparing(false);
        }
        self.heal
            .advance(&mut self.accounts, &mut self.debts, backlog)
            .map(|healed| self.write_healed(healed, backlog))
    }

    /// The widest pass that there is reason for now.
    ///
    /// The download counts as done when the accounts are in and large trees have at most
    /// `lead_bytes` left to ask for, so that the link stays busy through a pass's first, narrow
    /// levels. Without `lead_bytes`, blocks are about to be applied, and only debts are looked at.
    /// No debt can put a pass off for good, since each is kept confirmed: payable, or found void.
    fn scope_due(&self, pivot: Pivot, lead_bytes: Option<f64>, backlog: &Backlog) -> Option<Scope> {
        let accounts = self.accounts.open();
        let trees = self.debts.large_tree_bytes();
        let accounts_in = accounts.is_empty() && backlog.is_written(self.last_accounts_write);
        let share_left = accounts.share() + trees / self.stored_bytes.max(1) as f64;
        match lead_bytes.filter(|_| self.root != pivot.root || self.debts.needs_healing()) {
            // No range can prove that a tree is empty, and its root does.
            Some(_) if pivot.root == EMPTY_ROOT => Some(Scope::Everything),
            Some(_) if self.needs_top_node(pivot) => Some(Scope::Everything),
            _ if self.sharing.is_on
                && (self.has_unconfirmed || self.heal.scope() == Some(Scope::Held)) =>
            {
                lead_bytes.map(|_| Scope::Held)
            }
            Some(lead) if accounts_in && trees <= lead => Some(Scope::Everything),
            Some(lead)
                if self.has_stale
                    && share_left < EARLY_HEAL_SHARE
                    && (!accounts.is_empty() || trees > lead) =>
            {
                Some(Scope::Downloaded)
            }
            _ => self.has_unconfirmed.then_some(Scope::Debts),
        }
    }

    fn write_healed(&mut self, healed: Healed, backlog: &Backlog) -> NewWrite {
        let Healed { spans, bytes, pivot } = healed;
        self.last_accounts_write = backlog.next_write();
        NewWrite { change: Change::Healed(spans, pivot.number), bytes, pivot: Some(pivot) }
    }

    /// Work for `peer`. Accounts come last, so that debts stay few.
    pub(crate) fn take(&mut self, peer: &Capacity) -> Option<Assignment> {
        self.take_offered(peer).or_else(|| self.take_by_hash(peer))
    }

    fn take_offered(&mut self, peer: &Capacity) -> Option<Assignment> {
        if let Some(crowd) = peer.crowd.as_deref() {
            // Nobody is offered anything after the last pass, so that can go by diffs.
            let is_server = self.heal.pivot().is_some_and(|pivot| peer.holds(pivot));
            let is_hurried = self.is_hurried();
            let diffs = is_server.then(|| self.heal.take(peer, is_hurried)).flatten();
            return diffs.or_else(|| self.take_piece(peer, crowd));
        }
        let pivot = self.pivot.filter(|pivot| peer.holds(*pivot))?;
        // A heal opens debts faster than its turns let them be paid. At the limit it gets only the peers
        // that can pay none. It cannot be stopped, since it is what confirms debts at a new pivot.
        let is_heals_turn = self.is_heals_turn && !self.debt_limit.is_reached(self.debts.payable());
        let is_hurried = self.is_hurried();
        let heal = &mut self.heal;
        let debts = &mut self.debts;
        if is_hurried && !peer.sends_diffs {
            heal.give_up_small_trees(debts);
        }
        let assignment = match is_heals_turn {
            true => heal.take(peer, is_hurried).or_else(|| debts.take(peer)),
            false => debts.take(peer).or_else(|| heal.take(peer, is_hurried)),
        };
        if let Some(assignment) = assignment {
            self.is_heals_turn =
                !matches!(assignment.task, Task::Heal { .. } | Task::Prefetch { .. });
            return Some(assignment);
        }
        if !self.debt_limit.may_request(self.debts.payable(), &self.accounts) {
            return None;
        }
        let (span, expected) = self.accounts.take(peer.bytes)?;
        Some(Assignment::new(Task::AccountRange(span), pivot, expected, peer.bytes))
    }

    /// Notes that one of our `peers` has refused `task`.
    pub(crate) fn on_refused(&mut self, task: &Task, peers: usize) {
        if let Task::ByteCodes(hashes) = task {
            self.debts.on_codes_refused(hashes, peers);
        }
    }

    /// Frees what is still open of a task.
    pub(crate) fn release(&mut self, task: &Task) {
        match task {
            Task::AccountRange(span) => {
                self.accounts.release(*span);
                self.sharing.on_not_brought(self.accounts.open_within(*span));
            }
            Task::StorageRanges { trees, span } => {
                trees.iter().for_each(|(account, _)| self.debts.release_storage(*account, *span));
            }
            Task::ByteCodes(hashes) => self.debts.release_codes(hashes),
            Task::Heal { pass: NO_PASS, nodes, .. } => {
                if let Some(stranded) = &mut self.sharing.stranded {
                    stranded.release(nodes);
                }
            }
            Task::Heal { pass, nodes, .. } => self.heal.release(*pass, nodes),
            Task::Prefetch { pass, places } => self.heal.release_prefetches(*pass, places),
            Task::Blocks(_) | Task::Handovers(_) => {}
        }
    }
}

/// Of work that is sorted by the pivot at which it can be asked for, that of the oldest pivot which
/// `peer` holds. An old pivot's work goes first, since it would otherwise need confirming again.
fn first_held<'a>(
    work: &'a BTreeSet<(Option<Pivot>, B256)>,
    peer: &Capacity,
) -> Option<(Pivot, impl Iterator<Item = B256> + Clone + use<'a>)> {
    let mut starts = peer.earlier_roots.starts().chain([*peer.roots.as_ref()?.start()]);
    starts.find_map(|number| {
        let from_oldest = work.range((Some(Pivot { number, root: B256::ZERO }), B256::ZERO)..);
        let pivot = from_oldest.clone().next()?.0.filter(|pivot| peer.holds(*pivot))?;
        Some((pivot, from_oldest.take_while(move |key| key.0 == Some(pivot)).map(|key| key.1)))
    })
}

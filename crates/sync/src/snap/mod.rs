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
mod hurry;
mod known;
mod lanes;
mod pardons;
mod passes;
mod picker;
mod prefetch;
mod ranges;
mod replies;
mod roll_forward;
mod sharing;
mod stranded;
mod tasks;

use std::collections::BTreeSet;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::TrustedHeader;
use larkspur_store::{Debt, DebtChange, Gaps, NextBlock, Written};
use larkspur_trie::VerifiedNodes;

use self::debt_limit::DebtLimit;
use self::debts::DebtQueue;
use self::doubt::Doubt;
pub(crate) use self::heal::Heal;
use self::heal::{Healed, Scope};
pub(crate) use self::lanes::Lanes;
pub(crate) use self::pardons::Pardons;
pub(crate) use self::prefetch::PrefetchResults;
use self::ranges::Ranges;
pub(crate) use self::roll_forward::{Roll, RollInputs, Roller};
use self::sharing::Sharing;
use crate::Subnet;
use crate::config::Config;
use crate::jobs::{Backlog, Change, ReadSketches, Sketches};
use crate::task::{Pivot, Task};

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
    /// Present while the download is in a convoy.
    pub(crate) lanes: Option<Lanes>,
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
    /// The number of the last write that asks the store for more of its debts.
    last_debts_read: u64,
}

impl SnapSync {
    /// Carries on from a store's root, size and gaps, and from as many of its debts as there is room for.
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
        let debt_count = open.len();
        for (account, debt) in open.into_iter().take(config.max_debts) {
            debts.update(DebtChange { account, debt: Some(debt), proven: false }, None, 0);
        }
        debts.set_len(debt_count);
        Self {
            root,
            stored_bytes,
            pivot: None,
            accounts,
            debts,
            debt_limit: DebtLimit::new(config.max_debts),
            heal: Heal::new(config),
            doubt: Doubt::default(),
            sharing: Sharing::new(nodes, config),
            lanes: None,
            passes_lost: 0,
            has_unconfirmed: false,
            doubts_debts: false,
            has_stale: false,
            is_heals_turn: true,
            last_accounts_write: 0,
            last_debts_read: 0,
        }
    }

    pub(crate) fn pivot(&self) -> Option<Pivot> {
        self.pivot
    }

    pub(crate) fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    pub(crate) fn accounts(&self) -> &Ranges {
        &self.accounts
    }

    /// See [`Ranges::skip_to`].
    pub(crate) fn skip_accounts_to(&mut self, keys: impl Iterator<Item = B256>, slack_bytes: f64) {
        self.accounts.skip_to(keys, slack_bytes);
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

    /// The next job that reads the store for the heal pass, if there is one.
    pub(crate) fn next_to_sketch(&mut self) -> Option<ReadSketches> {
        self.heal.next_to_sketch(&self.debts)
    }

    pub(crate) fn on_sketched(&mut self, sketches: Sketches) {
        let pass = sketches.pass;
        let known = self.heal.on_sketched(sketches, &self.sharing.nodes);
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

    /// Takes in the result of write number `write`, whose data was verified against `pivot`. The store now has `debt_count` debts.
    pub(crate) fn on_written(
        &mut self,
        written: Written,
        debt_count: usize,
        write: u64,
        pivot: Option<Pivot>,
    ) {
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
            // One code can change the debts of a million accounts that have not been read yet.
            let is_full = !self.debt_limit.may_list(self.debts.listed());
            if is_full && !change.proven && !self.debts.is_listed(&account) {
                continue;
            }
            self.debts.update(change, pivot, write);
            self.has_unconfirmed |= self.debts.is_unconfirmed(&account, self.pivot);
        }
        self.debts.set_len(debt_count);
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
        self.lanes = None;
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
        self.count_lost_pass();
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

    fn write_healed(&mut self, healed: Healed, backlog: &Backlog) -> NewWrite {
        let Healed { spans, bytes, pivot } = healed;
        self.last_accounts_write = backlog.next_write();
        NewWrite { change: Change::Healed(spans, pivot.number), bytes, pivot: Some(pivot) }
    }
}

//! Snap sync: everything that the store lacks of the pivot's state.
//!
//! Accounts are fetched as ranges. Each account that names storage or code becomes a debt, which is
//! paid by more ranges and by bytecodes. Once the accounts are in, a heal pass fetches the trie
//! nodes whose hashes differ from ours. This module hands out that work and accepts what verifies.
//! It knows nothing of who is asked.

mod bytecodes;
mod heal;
mod ranges;
mod roll_forward;
mod storage;

use alloy_primitives::{B256, Bytes};
use larkspur_store::{Debt, DebtChange, Gaps, Written};
use larkspur_trie::{HealedSpan, Path, Proven, Tree};

use self::heal::Heal;
use self::ranges::Ranges;
pub(crate) use self::roll_forward::{Roll, Roller};
use self::storage::DebtQueue;
use crate::jobs::{Backlog, Change, NodeDiff};
use crate::task::{Assignment, Capacity, Pivot, Task};

/// Accounts stop running ahead at this many debts, which take about 60 MB in all.
const MAX_DEBTS: usize = 100_000;

/// Healing looks for shortcuts after losing this many pivots: one more than blocks get to help.
const HURRY_PASSES: u32 = 3;

/// What a healed leaf is counted as in the backlog.
const HEALED_SPAN_BYTES: usize = 100;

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
    heal: Heal,
    /// The heal passes that moves of the pivot have cut short since the store was last complete.
    passes_lost: u32,
    /// Healed leaves that gather while the last ones are being written.
    healed: Vec<HealedSpan>,
    /// The numbers of the last writes of account ranges, and of healed leaves.
    last_accounts_write: u64,
    last_healed_write: u64,
}

impl SnapSync {
    /// Carries on from a store's root, size, gaps and debts.
    pub(crate) fn resume(
        root: B256,
        stored_bytes: u64,
        gaps: &Gaps,
        open: Vec<(B256, Debt)>,
    ) -> Self {
        let (mut accounts, mut debts) = (Ranges::default(), DebtQueue::default());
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
            heal: Heal::default(),
            passes_lost: 0,
            healed: Vec::new(),
            last_accounts_write: 0,
            last_healed_write: 0,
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
        self.healed.len() * HEALED_SPAN_BYTES
    }

    /// Whether any range is open.
    pub(crate) fn is_downloading(&self) -> bool {
        !self.accounts.open().is_empty() || self.debts.is_downloading()
    }

    /// The store's root, if nothing is owed under it and nothing is waiting to be written.
    pub(crate) fn settled_root(&self, backlog: &Backlog) -> Option<B256> {
        (self.is_settled(backlog) && self.debts.len() == 0).then_some(self.root)
    }

    fn is_settled(&self, backlog: &Backlog) -> bool {
        !backlog.is_writing() && self.healed.is_empty()
    }

    /// Closes what is open of `proven`, and returns the write of it, unless none was open.
    pub(crate) fn accept(
        &mut self,
        assignment: &Assignment,
        mut proven: Proven,
        backlog: &Backlog,
    ) -> Option<NewWrite> {
        let (write, bytes) = (backlog.next_write(), proven.bytes());
        self.debts.measure(&assignment.task, proven.ranges().len() + proven.codes().len(), bytes);
        // Only a heal has anything to lose to an older range.
        let old = self.heal.pivot().is_some_and(|pivot| pivot != assignment.pivot);
        let wanted = match &assignment.task {
            Task::AccountRange(_) => {
                let wanted = self.accounts.accept(proven.ranges().first()?.span, bytes, old);
                if wanted {
                    self.last_accounts_write = write;
                }
                wanted
            }
            // At an older pivot it could undo what the heal pass has done.
            Task::AccountProof(account) => {
                self.pivot == Some(assignment.pivot) && self.debts.accept_reprove(*account)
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
            Task::TrieNodes { .. } | Task::Blocks(_) | Task::Handovers(_) => false,
        };
        wanted.then_some(NewWrite {
            change: Change::Proven(proven),
            bytes,
            pivot: Some(assignment.pivot),
        })
    }

    /// Notes that an account's storage is not what the account was last proven to have.
    pub(crate) fn on_storage_changed(&mut self, account: B256) {
        self.debts.reprove(account);
    }

    /// Closes the healed nodes that are open, and opens what follows from them.
    pub(crate) fn accept_nodes(&mut self, pass: u64, nodes: Vec<NodeDiff>, bytes: usize) {
        self.heal.measure(nodes.len(), bytes);
        for NodeDiff { place, missing, healed, range } in nodes {
            if !self.heal.accept(pass, place) {
                continue;
            }
            missing.into_iter().for_each(|node| self.heal.want(node));
            self.healed.extend(healed);
            let ((tree, _), Some(span)) = (place, range) else { continue };
            match tree {
                Tree::Accounts => self.accounts.add(span),
                Tree::Storage(account) => self.debts.add_range(account, span),
            }
        }
    }

    /// The write of the healed leaves that have gathered, once the last such write is done.
    pub(crate) fn write_healed(&mut self, backlog: &Backlog) -> Option<NewWrite> {
        backlog.is_written(self.last_healed_write).then(|| self.flush_healed(backlog))?
    }

    fn flush_healed(&mut self, backlog: &Backlog) -> Option<NewWrite> {
        if self.healed.is_empty() {
            return None;
        }
        self.last_healed_write = backlog.next_write();
        let (bytes, pivot) = (self.unwritten_bytes(), self.heal.pivot());
        Some(NewWrite { change: Change::Healed(std::mem::take(&mut self.healed)), bytes, pivot })
    }

    /// The write of blocks to a store that is not complete. No heal pass starts before it is done.
    pub(crate) fn roll_forward(&mut self, blocks: Vec<Bytes>, backlog: &Backlog) -> NewWrite {
        self.last_healed_write = backlog.next_write();
        NewWrite { change: Change::RollForward(blocks), bytes: 0, pivot: None }
    }

    /// Takes in the result of write number `write`, whose data was verified against `pivot`.
    pub(crate) fn on_written(&mut self, written: Written, write: u64, pivot: Option<Pivot>) {
        (self.root, self.stored_bytes) = (written.root, written.stored_bytes);
        written.debts.into_iter().for_each(|change| self.debts.update(change, pivot, write));
    }

    /// Closes all work, which a complete store does not need, so that no late reply is written.
    pub(crate) fn cancel(&mut self) {
        assert_eq!(self.debts.len(), 0, "a complete store has no debts");
        self.healed.clear();
        (self.pivot, self.accounts) = (None, Ranges::default());
        self.heal.stop();
    }

    /// Notes that the store is complete at `root`.
    pub(crate) fn on_complete(&mut self, root: B256) {
        (self.root, self.passes_lost) = (root, 0);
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
        self.pivot = pivot;
        if self.heal.pivot().is_some() {
            self.passes_lost = self.passes_lost.saturating_add(1);
        }
        let write = self.flush_healed(backlog);
        self.end_pass();
        write
    }

    /// Starts a pass, at the top of the account tree unless that is the pivot's already.
    fn start_pass(&mut self, pivot: Pivot) {
        self.heal.start(pivot);
        if self.root == pivot.root {
            return;
        }
        match HealedSpan::empty_tree(Tree::Accounts, pivot.root) {
            Some(empty) => self.healed.push(empty),
            None => self.heal.want((Tree::Accounts, Path::ROOT, pivot.root.into())),
        }
    }

    fn end_pass(&mut self) {
        assert!(self.healed.is_empty(), "healed leaves are written with their pass's pivot");
        self.heal.stop();
        self.debts.stop_healing();
    }

    /// Starts, widens or ends the heal pass. It starts when the accounts are in and at most
    /// `lead_bytes` of storage is left to ask for, so that the link stays busy through its first,
    /// narrow levels.
    pub(crate) fn advance_heal(&mut self, lead_bytes: f64, backlog: &Backlog) {
        let Some(pivot) = self.pivot else { return };
        let accounts_written =
            self.accounts.open().is_empty() && backlog.is_written(self.last_accounts_write);
        if self.heal.pivot().is_some()
            && self.heal.pending() == 0
            && self.is_settled(backlog)
            && !self.is_downloading()
        {
            self.end_pass();
        }
        if self.heal.pivot().is_none() {
            let differs = self.root != pivot.root || self.debts.needs_healing();
            let ready = accounts_written && backlog.is_written(self.last_healed_write);
            if !(differs && ready && self.debts.free_bytes() <= lead_bytes) {
                return;
            }
            self.start_pass(pivot);
        }
        let all_proven = self.root == pivot.root && accounts_written;
        for (account, root) in self.debts.start_healing(pivot, all_proven) {
            self.heal.want((Tree::Storage(account), Path::ROOT, root.into()));
        }
    }

    /// Work for `peer`. Debts come first, so that they stay few.
    pub(crate) fn take(&mut self, peer: &Capacity) -> Option<Assignment> {
        let pivot = self.pivot.filter(|pivot| peer.holds(*pivot))?;
        if let Some(assignment) = self.debts.take(peer, pivot) {
            return Some(assignment);
        }
        if self.debts.payable() < MAX_DEBTS
            && let Some((span, expected)) = self.accounts.take(peer.bytes)
        {
            return Some(Assignment::new(Task::AccountRange(span), pivot, expected, peer.bytes));
        }
        let outrun = self.passes_lost >= HURRY_PASSES && !self.is_downloading();
        self.heal.take(peer.urgent_bytes, outrun)
    }

    /// Frees what is still open of a task.
    pub(crate) fn release(&mut self, task: &Task) {
        match task {
            Task::AccountRange(span) => self.accounts.release(*span),
            Task::AccountProof(account) => self.debts.release_reprove(*account),
            Task::StorageRanges { trees, span, .. } => {
                trees.iter().for_each(|(account, _)| self.debts.release_storage(*account, *span));
            }
            Task::ByteCodes(hashes) => self.debts.release_codes(hashes),
            Task::TrieNodes { pass, nodes, .. } => self.heal.release(*pass, nodes),
            Task::Blocks(_) | Task::Handovers(_) => {}
        }
    }
}

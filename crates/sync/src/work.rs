//! Everything that stands between the store and a pivot: ranges, debts and a heal pass.
//!
//! Each piece of work is *open* until a reply for it is accepted, and *free* while nobody is
//! counted on to answer it. Asking a second peer is just freeing it again; the first reply closes
//! it, and the other finds nothing open and is dropped.

use std::ops::RangeInclusive;
use std::time::Duration;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::TrustedHeader;
use larkspur_store::{DebtChange, Written};
use larkspur_trie::{HealedSpan, Path, Proven, Tree};

use crate::backlog::Backlog;
use crate::compare::Compared;
use crate::debts::Debts;
use crate::heal::Heal;
use crate::peer::Peer;
use crate::ranges::Ranges;
use crate::task::{Assignment, Pivot, Task};
use crate::write::Change;
use crate::{Action, Config, Resume, Write};

/// Accounts stop running ahead at this many debts, which take about 60 MB in all.
const MAX_DEBTS: usize = 100_000;

/// Healing looks for shortcuts after losing this many pivots: one more than blocks get to help.
const HURRY_PASSES: u32 = 3;

/// What a healed leaf is counted as in the backlog.
const FACT_BYTES: usize = 100;

/// The sync's side of an open store.
#[derive(Debug)]
pub(crate) struct Work {
    /// The store's root, as of the last write reported.
    pub root: B256,
    pub stored_bytes: u64,
    pub held: Option<RangeInclusive<u64>>,
    /// The header that the store is whole at, if nothing has been written since.
    pub whole: Option<TrustedHeader>,
    pub pivot: Option<Pivot>,
    pub accounts: Ranges,
    pub debts: Debts,
    pub heal: Heal,
    /// The heal passes that moves of the pivot have cut short since the store was last whole.
    pub passes_lost: u32,
    /// Whether the store has leaves of another root than the pivot.
    mixed: bool,
    pub backlog: Backlog,
    /// Healed leaves that gather while the last ones are being written.
    facts: Vec<HealedSpan>,
    /// The numbers of the last writes of account ranges, and of healed leaves.
    last_accounts_write: u64,
    last_facts_write: u64,
}

impl Work {
    pub(crate) fn resume(resume: Resume, config: &Config) -> Self {
        let Resume { root, head, held, gaps, debts: open, stored_bytes } = resume;
        let (mut accounts, mut debts) = (Ranges::default(), Debts::default());
        gaps.spans().iter().for_each(|gap| accounts.add(*gap));
        for (account, debt) in open {
            debts.update(DebtChange { account, debt: Some(debt), proven: false }, None, 0);
        }
        Self {
            root,
            stored_bytes,
            held,
            whole: head,
            pivot: None,
            accounts,
            debts,
            heal: Heal::default(),
            passes_lost: 0,
            mixed: stored_bytes > 0,
            backlog: Backlog::new(config.checkpoint_bytes, config.checkpoint_interval),
            facts: Vec::new(),
            last_accounts_write: 0,
            last_facts_write: 0,
        }
    }

    /// About how many bytes of ranges and code have yet to be asked for.
    pub(crate) fn free_bytes(&self) -> f64 {
        self.accounts.free_bytes() + self.debts.free_bytes()
    }

    /// The share of the download that is left, if it can still end without healing.
    pub(crate) fn unmixed_left(&self) -> Option<f64> {
        let (left, done) = (self.free_bytes(), self.stored_bytes as f64);
        (!self.mixed && done > 0.0).then(|| left / (left + done))
    }

    /// Whether any range is open.
    pub(crate) fn is_downloading(&self) -> bool {
        !self.accounts.open().is_empty() || self.debts.is_downloading()
    }

    /// Work for `peer`. Debts come first, so that they stay few.
    pub(crate) fn take(&mut self, peer: &Peer, size: usize) -> Option<Assignment> {
        let pivot = self.pivot.filter(|pivot| peer.holds(pivot.number))?;
        if let Some(assignment) = self.debts.take(peer, pivot, size) {
            return Some(assignment);
        }
        if self.debts.payable() < MAX_DEBTS
            && let Some((span, expected)) = self.accounts.take(size)
        {
            return Some(Assignment::new(Task::Accounts(span), pivot, expected, size));
        }
        let outrun = self.passes_lost >= HURRY_PASSES && !self.is_downloading();
        self.heal.take(size.min(peer.brief_size()), outrun)
    }

    /// Frees what is still open of a task.
    pub(crate) fn release(&mut self, task: &Task) {
        match task {
            Task::Accounts(span) => self.accounts.release(*span),
            Task::Reprove(account) => self.debts.release_reprove(*account),
            Task::Storage { trees, span, .. } => {
                trees.iter().for_each(|(account, _)| self.debts.release_storage(*account, *span));
            }
            Task::Codes(codes) => self.debts.codes.release(codes),
            Task::Nodes { pass, nodes, .. } => self.heal.release(*pass, nodes),
            Task::Blocks(_) => {}
        }
    }

    /// Closes what is open of `proven`, and returns the write of it, unless none was.
    pub(crate) fn accept(&mut self, assignment: &Assignment, mut proven: Proven) -> Option<Action> {
        let (write, bytes) = (self.backlog.next_write(), proven.bytes());
        self.debts.measure(&assignment.task, proven.ranges().len() + proven.codes().len(), bytes);
        // Only a heal has anything to lose to an older range.
        let old = self.heal.pivot.is_some_and(|pivot| pivot != assignment.pivot);
        let wanted = match &assignment.task {
            Task::Accounts(_) => {
                let wanted = self.accounts.accept(proven.ranges().first()?.span, bytes, old);
                if wanted {
                    self.last_accounts_write = write;
                }
                wanted
            }
            // At an older pivot it could undo what the heal pass has done.
            Task::Reprove(account) => {
                self.pivot == Some(assignment.pivot) && self.debts.accept_reprove(*account)
            }
            Task::Storage { .. } => {
                proven.retain(|range, bytes| {
                    let account = range.tree.account().unwrap_or_default();
                    self.debts.accept_storage(account, range.span, bytes, old, write)
                });
                !proven.ranges().is_empty()
            }
            Task::Codes(_) => self.debts.codes.accept(proven.codes().iter().map(|(hash, _)| hash)),
            Task::Nodes { .. } | Task::Blocks(_) => false,
        };
        wanted.then(|| self.write(Change::Proven(proven), bytes, Some(assignment.pivot)))
    }

    /// Closes the healed nodes that are open, and opens what follows from them.
    pub(crate) fn accept_nodes(&mut self, pass: u64, nodes: Vec<Compared>, bytes: usize) {
        self.heal.measure(nodes.len(), bytes);
        for Compared { place, wanted, facts, range } in nodes {
            if !self.heal.accept(pass, place) {
                continue;
            }
            wanted.into_iter().for_each(|node| self.heal.want(node));
            self.add_facts(facts);
            let ((tree, _), Some(span)) = (place, range) else { continue };
            match tree {
                Tree::Accounts => self.accounts.add(span),
                Tree::Storage(account) => self.debts.add_range(account, span),
            }
        }
    }

    fn add_facts(&mut self, facts: Vec<HealedSpan>) {
        self.backlog.checking_bytes += facts.len() * FACT_BYTES;
        self.facts.extend(facts);
    }

    /// The write of the healed leaves gathered, once the last such write is done.
    pub(crate) fn write_facts(&mut self) -> Option<Action> {
        (!self.facts.is_empty() && self.backlog.is_written(self.last_facts_write))
            .then(|| self.flush_facts())
    }

    fn flush_facts(&mut self) -> Action {
        let facts = std::mem::take(&mut self.facts);
        let bytes = facts.len() * FACT_BYTES;
        self.backlog.checking_bytes -= bytes;
        self.last_facts_write = self.backlog.next_write();
        self.write(Change::Facts(facts), bytes, self.heal.pivot)
    }

    /// The write of blocks to a store that is not whole. No heal pass starts before it is done.
    pub(crate) fn roll(&mut self, blocks: Vec<Bytes>) -> Action {
        self.last_facts_write = self.backlog.next_write();
        self.write(Change::Roll(blocks), 0, None)
    }

    pub(crate) fn write(&mut self, change: Change, bytes: usize, pivot: Option<Pivot>) -> Action {
        self.whole = None;
        self.backlog.begin_write(bytes, pivot);
        Action::Write(Write(change))
    }

    pub(crate) fn written(&mut self, written: Written, now: Duration) {
        let (write, pivot) = self.backlog.end_write(written.durable, now);
        (self.root, self.stored_bytes) = (written.root, written.stored_bytes);
        written.debts.into_iter().for_each(|change| self.debts.update(change, pivot, write));
    }

    /// Closes all work, which a whole store does not need, so that no late reply is written.
    pub(crate) fn drop_all(&mut self) {
        self.backlog.checking_bytes -= std::mem::take(&mut self.facts).len() * FACT_BYTES;
        (self.pivot, self.accounts) = (None, Ranges::default());
        self.heal.stop();
    }

    pub(crate) fn became_whole(&mut self, header: TrustedHeader, now: Duration) {
        self.backlog.end_write(true, now);
        (self.root, self.whole, self.passes_lost) = (header.root, Some(header), 0);
    }

    /// Aims new requests at `pivot`. Ranges and replies on their way all still count; only the heal
    /// pass starts again from the top, after the write of what it has found.
    pub(crate) fn aim(&mut self, pivot: Option<Pivot>) -> Option<Action> {
        if self.pivot == pivot {
            return None;
        }
        self.pivot = pivot;
        self.mixed |= self.stored_bytes > 0;
        if self.heal.pivot.is_some() {
            self.passes_lost = self.passes_lost.saturating_add(1);
        }
        self.end_pass()
    }

    /// Starts a pass, at the top of the account tree unless that is the pivot's already.
    fn start_pass(&mut self, pivot: Pivot) {
        self.heal.start(pivot);
        if self.root == pivot.root {
            return;
        }
        match HealedSpan::empty_tree(Tree::Accounts, pivot.root) {
            Some(empty) => self.add_facts(vec![empty]),
            None => self.heal.want((Tree::Accounts, Path::ROOT, pivot.root.into())),
        }
    }

    fn end_pass(&mut self) -> Option<Action> {
        let write = (!self.facts.is_empty()).then(|| self.flush_facts());
        self.heal.stop();
        self.debts.stop_healing();
        write
    }

    /// Whether all that was accepted is written, and no healed leaf waits.
    pub(crate) fn is_settled(&self) -> bool {
        !self.backlog.is_writing() && self.facts.is_empty()
    }

    /// Starts, widens or ends the heal pass. It starts when the accounts are in and at most
    /// `lead_bytes` of storage is left to ask for, so that the link stays busy through its first,
    /// narrow levels.
    pub(crate) fn advance_heal(&mut self, lead_bytes: f64) {
        let Some(pivot) = self.pivot else { return };
        let accounts_written =
            self.accounts.open().is_empty() && self.backlog.is_written(self.last_accounts_write);
        if self.heal.pivot.is_some()
            && self.heal.pending() == 0
            && self.is_settled()
            && !self.is_downloading()
        {
            self.end_pass();
        }
        if self.heal.pivot.is_none() {
            let differs = self.root != pivot.root || self.debts.needs_healing();
            let ready = accounts_written && self.backlog.is_written(self.last_facts_write);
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
}

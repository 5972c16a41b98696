//! When a heal pass begins, and how much it visits.

use larkspur_trie::EMPTY_ROOT;

use super::heal::Scope;
use super::{NewWrite, SnapSync};
use crate::jobs::{Backlog, Change};
use crate::task::Pivot;

/// What has been downloaded under older pivots is healed once this share of the download is left.
/// A heal by diffs sends a third as much as it receives, so a slow uplink can make it as long as
/// that, and the download leaves the uplink idle. Starting sooner would heal hot leaves more often.
const EARLY_HEAL_SHARE: f64 = 0.1;

impl SnapSync {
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
            return Some(self.read_debts(true));
        }
        if let Some(healed) = self.heal.advance(&mut self.accounts, &mut self.debts, backlog) {
            return Some(self.write_healed(healed, backlog));
        }
        // A pass that is under way would not confirm them.
        let has_room = self.debts.listed() < self.debts.len().min(self.debt_limit.batch());
        if has_room && self.heal.scope().is_none() && backlog.is_written(self.last_debts_read) {
            self.last_debts_read = backlog.next_write();
            return Some(self.read_debts(false));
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

    /// Has the store report the debts that are listed, and another batch.
    fn read_debts(&self, are_doubted: bool) -> NewWrite {
        let most = self.debts.listed() + self.debt_limit.batch();
        NewWrite { change: Change::ReadDebts { most, are_doubted }, bytes: 0, pivot: None }
    }

    /// Whether leaves from before the pivot wait for a heal.
    pub(crate) fn has_stale(&self) -> bool {
        self.has_stale
    }

    /// Leaves what has been downloaded before this pivot to the pass over everything.
    pub(crate) fn skip_early_heal(&mut self) {
        self.has_stale = false;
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
}

//! Fetching a pivot that no peer serves by its root.
//!
//! The work is the usual: ranges, debts and heal passes. But it is named by hash, and goes to any peer that answers
//! such requests, whatever that peer says that it has. A pass goes all the way down by nodes, since the leaves of a
//! range may be on several peers.

use larkspur_trie::{NodeName, Path, Span, Tree};
use rand::Rng;

use super::SnapSync;
use crate::task::{Assignment, Capacity, Pivot, Task};

/// The size of the replies that are asked of a peer which has just refused. One that has not synced bears only
/// a few kilobytes a second of requests that it cannot answer.
pub(super) const PROBE_BYTES: usize = 8 << 10;

/// What `peer` can take on of work that it has not said it has.
pub(super) fn probing(peer: &Capacity) -> Capacity {
    peer.at_most(if peer.has_just_refused { PROBE_BYTES } else { usize::MAX })
}

impl SnapSync {
    /// Whether the pivot is fetched by hash.
    pub(crate) fn is_by_hash(&self) -> bool {
        self.heal.is_by_hash && self.pivot.is_some()
    }

    /// Says how the next pivot is fetched. There must be none now.
    pub(crate) fn set_by_hash(&mut self, is_by_hash: bool) {
        assert!(self.pivot.is_none(), "a pass asks in one way from start to end");
        self.heal.is_by_hash = is_by_hash;
    }

    /// Whether no range of accounts can be named until a pass has fetched the pivot's top node.
    pub(super) fn needs_top_node(&self, pivot: Pivot) -> bool {
        self.is_by_hash()
            && !self.accounts.open().is_empty()
            && self.sharing.nodes.get(&pivot.root).is_none()
    }

    /// Leaves to healing the accounts that no child of the top node has, and unless the store `is_joining`, all.
    pub(crate) fn close_unnamed_ranges(&mut self, is_joining: bool) {
        let Some(pivot) = self.pivot.filter(|it| self.is_by_hash() && !self.needs_top_node(*it))
        else {
            return;
        };
        for span in (0..16).map(|nibble| Path::ROOT.child(nibble).span()) {
            let is_open = self.accounts.open_within(span).next().is_some();
            if is_open && !(is_joining && self.can_name(pivot, span)) {
                self.accounts.close(span);
            }
        }
    }

    fn can_name(&self, pivot: Pivot, span: Span) -> bool {
        self.sharing.nodes.anchor(Tree::Accounts, pivot.root, span).name().path != Path::ROOT
    }

    /// Work for a `peer` that answers by hash.
    pub(super) fn take_by_hash(&mut self, peer: &Capacity) -> Option<Assignment> {
        let pivot = self.pivot.filter(|_| self.is_by_hash() && peer.answers_by_hash)?;
        let mut peer = probing(peer);
        peer.roots = Some(pivot.number..=pivot.number);
        // Nobody may have the one until the other has made some peer whole.
        let (heal, debts) = (&mut self.heal, &mut self.debts);
        let assignment = match self.sharing.rng.random() {
            true => heal.take(&peer, false, debts).or_else(|| debts.take(&peer)),
            false => debts.take(&peer).or_else(|| heal.take(&peer, false, debts)),
        };
        let assignment = assignment.or_else(|| self.take_accounts_by_hash(pivot, &peer))?;
        Some(Assignment { is_for_any_peer: true, ..assignment })
    }

    fn take_accounts_by_hash(&mut self, pivot: Pivot, peer: &Capacity) -> Option<Assignment> {
        let child = Path::new(&self.accounts.free().spans().first()?.first, 1).span();
        if !self.can_name(pivot, child)
            || !self.debt_limit.may_request(self.debts.payable(), &self.accounts)
        {
            return None;
        }
        let (span, expected) = self.accounts.take_within(child, peer.bytes)?;
        Some(Assignment::new(Task::AccountRange(span), pivot, expected, peer.bytes))
    }

    /// Closes the open node with this `name`, which has been rebuilt and is among the verified ones.
    pub(crate) fn on_rebuilt(&mut self, name: &NodeName) {
        if let Some((pass, diff)) = self.heal.answer((name.tree, name.path), &self.sharing.nodes) {
            self.accept_diffs(pass, vec![((name.tree, name.path), diff)]);
        }
    }
}

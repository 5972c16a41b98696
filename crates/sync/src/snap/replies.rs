//! Taking in what peers have sent, once it is verified.

use std::collections::BTreeSet;

use alloy_primitives::{B256, Bytes};
use larkspur_store::Packed;
use larkspur_trie::{ProvenDiff, Tree};
use larkspur_wire::PeerId;

use super::heal::Findings;
use super::{PrefetchResults, SnapSync};
use crate::jobs::HealReply;
use crate::task::{Assignment, Dispute, Place, Task};

impl SnapSync {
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
        self.heal.on_answered(pass, &reply.proven, from);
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

    pub(super) fn accept_diffs(
        &mut self,
        pass: u64,
        diffs: Vec<(Place, ProvenDiff)>,
    ) -> BTreeSet<PeerId> {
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
}

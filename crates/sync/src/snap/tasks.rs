//! Handing out work to peers, and freeing what they have not done.

use std::collections::BTreeSet;
use std::sync::Arc;

use alloy_primitives::B256;

use super::SnapSync;
use super::stranded::NO_PASS;
use crate::crowd::{Offer, Stock};
use crate::task::{Assignment, Capacity, Pivot, Task};

impl SnapSync {
    /// Work for `peer`. Accounts come last, so that debts stay few.
    pub(crate) fn take(&mut self, peer: &Capacity) -> Option<Assignment> {
        self.take_offered(peer).or_else(|| self.take_by_hash(peer))
    }

    fn take_offered(&mut self, peer: &Capacity) -> Option<Assignment> {
        if let Some(crowd) = peer.crowd.as_deref() {
            // Nobody is offered anything after the last pass, so that can go by diffs.
            let is_server = self.heal.pivot().is_some_and(|pivot| peer.holds(pivot));
            let is_hurried = self.is_hurried();
            let diffs = is_server.then(|| self.heal.take(peer, is_hurried, &self.debts)).flatten();
            return diffs.or_else(|| self.take_piece(peer, crowd));
        }
        if let Some(healed) = &peer.healed {
            return self.heal.take_from_fellow(peer, healed, &self.debts);
        }
        let pivot = self.pivot.filter(|pivot| peer.holds(*pivot))?;
        let is_hurried = self.is_hurried();
        let heal = &mut self.heal;
        let debts = &mut self.debts;
        if is_hurried && !peer.sends_diffs {
            heal.give_up_small_trees(debts);
        }
        let lane = self.lanes.as_ref().and_then(|lanes| lanes.of(peer.id));
        // Rolling forward waits for the storage of earlier pivots.
        let debts_lane = lane.filter(|_| !debts.has_requests_before(pivot.number));
        let assignment = match self.is_heals_turn {
            true => heal.take(peer, is_hurried, debts).or_else(|| debts.take_in(debts_lane, peer)),
            false => debts.take_in(debts_lane, peer).or_else(|| heal.take(peer, is_hurried, debts)),
        };
        if let Some(assignment) = assignment {
            self.is_heals_turn =
                !matches!(assignment.task, Task::Heal { .. } | Task::Prefetch { .. });
            return Some(assignment);
        }
        let may_request = self.debt_limit.may_request(self.debts.payable(), &self.accounts);
        let mut accounts = |lane| {
            let taken = may_request.then(|| self.accounts.take_in(lane, B256::ZERO, peer.bytes));
            let (span, expected) = taken??;
            Some(Assignment::new(Task::AccountRange(span), pivot, expected, peer.bytes))
        };
        // A server that has run too far ahead helps the others.
        accounts(lane)
            .or_else(|| lane.and_then(|_| self.debts.take(peer).or_else(|| accounts(None))))
    }

    /// See [`Heal::set_fellows`](super::Heal::set_fellows).
    pub(crate) fn set_heal_fellows(&mut self, stocks: Vec<Arc<Stock>>, first_byte: u8) {
        self.heal.set_fellows(stocks, first_byte);
    }

    pub(crate) fn heal_offer(&mut self) -> Option<Offer> {
        self.heal.offer(&self.accounts, &self.debts)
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
pub(super) fn first_held<'a>(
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

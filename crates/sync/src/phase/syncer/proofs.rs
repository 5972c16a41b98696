//! Saving what a shared download proves its ranges with, and going on from that after a restart without a server.

use std::time::Duration;

use larkspur_store::Proofs;

use super::Syncer;
use crate::chain::Chain;
use crate::peers::{Peer, Peers};
use crate::task::Pivot;

/// How the store's proof log stands.
#[derive(Debug)]
pub(super) struct SavedProofs {
    /// What it had at the opening, until the download has a pivot.
    found: Option<Box<Proofs>>,
    /// The last pivot that was saved, and since when anything else has been waiting to be.
    pivot: Option<Pivot>,
    unsaved_since: Option<Duration>,
}

impl SavedProofs {
    pub(super) fn new(found: Option<Box<Proofs>>) -> Self {
        Self { found, pivot: None, unsaved_since: None }
    }

    /// The pivot of the last run, while the download may yet go back to that.
    pub(super) fn found_pivot(&self) -> Option<Pivot> {
        let header = self.found.as_ref()?.pivot.header;
        Some(Pivot { number: header.number, root: header.root })
    }
}

impl Syncer {
    /// Goes back to the pivot of the last run, if there are only fellows to go on with. Returns its number.
    pub(crate) fn resume_sharing(
        &mut self,
        chain: &mut Chain,
        peers: &Peers,
        now: Duration,
    ) -> Option<u64> {
        if self.snap.pivot().is_some() {
            self.saved_proofs.found = None;
        }
        let proofs = self.saved_proofs.found.take_if(|_| {
            let mut stocks = peers.credible_fellows(now).filter_map(Peer::stock);
            let is_offered = self.snap.is_sharing() && stocks.any(|it| it.pivot().is_some());
            self.snap.is_stranded() || (is_offered && !peers.has_server(now))
        })?;
        let header = chain.restore_header(proofs.pivot.clone())?;
        let pivot = Pivot::of(&header);
        self.set_pivot(Some(pivot), now);
        self.snap.restore_proofs(pivot, *proofs);
        self.shared_pivot = Some(header);
        Some(pivot.number)
    }

    /// The pivot, if it is shared and anything of it has yet to be saved.
    fn unsaved_pivot(&self) -> Option<Pivot> {
        let pivot = Pivot::of(self.shared_pivot.as_ref().filter(|it| it.is_signed())?);
        let is_unsaved = self.saved_proofs.pivot != Some(pivot) || self.snap.has_unsaved_proofs();
        (self.snap.pivot() == Some(pivot) && is_unsaved).then_some(pivot)
    }

    /// A new pivot is due at once, since the last is of no use once blocks have taken the store past it.
    pub(super) fn are_proofs_due(&mut self, now: Duration) -> bool {
        if let Some(pivot) = self.unsaved_pivot() {
            if self.saved_proofs.pivot != Some(pivot) {
                return true;
            }
            self.saved_proofs.unsaved_since.get_or_insert(now);
        }
        self.saved_proofs.unsaved_since.is_some_and(|since| self.backlog.is_due(since, now))
    }

    /// Notes a write. Even a durable one needs a checkpoint, before the tree at earlier pivots outlasts a power cut.
    pub(super) fn on_tree_changed(&mut self, now: Duration) {
        if self.saved_proofs.pivot.is_some() && self.base().is_none() {
            self.saved_proofs.unsaved_since.get_or_insert(now);
        }
    }

    pub(super) fn take_unsaved_proofs(&mut self) -> Option<Proofs> {
        self.saved_proofs.unsaved_since = None;
        self.saved_proofs.pivot = Some(self.unsaved_pivot()?);
        Some(self.snap.take_unsaved_proofs(self.shared_pivot.as_ref()?.signed().clone()))
    }
}

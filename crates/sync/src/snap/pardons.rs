//! Clearing the peers that were blamed for our own mistake.
//!
//! Under one root, one place has one hash. So if a later request for a place names another hash than
//! the one that a peer failed to match, and is answered, the first was our mistake. No peer can bring that
//! about, since every hash that we ask by comes from the signed root. Doubt alone clears nobody: liars who
//! agree can cause that.

use std::collections::{BTreeMap, VecDeque};

use alloy_primitives::B256;
use larkspur_trie::{Path, Tree};
use larkspur_wire::PeerId;

use crate::task::{Assignment, Pivot, Place, Task};

/// How many blamed peers are remembered, and how many mistakes.
const REMEMBERED: usize = 16;

/// The recent charges, and the hashes that have been proven to be our mistakes.
#[derive(Debug, Default)]
pub(crate) struct Pardons {
    charges: VecDeque<Charge>,
    mistakes: VecDeque<(Pivot, Place, B256)>,
}

/// A peer whose reply did not verify, and the hashes that its request named.
#[derive(Debug)]
struct Charge {
    peer: PeerId,
    pivot: Pivot,
    premises: BTreeMap<Place, B256>,
}

impl Pardons {
    /// Notes that `peer` has been blamed for its reply to `assignment`.
    pub(crate) fn on_blamed(&mut self, peer: PeerId, assignment: &Assignment) {
        let premises = premises(&assignment.task);
        if !premises.is_empty() {
            remember(&mut self.charges, Charge { peer, pivot: assignment.pivot, premises });
        }
    }

    /// Whether `assignment` named a hash that is known to be wrong. Its replies may come after the proof.
    pub(crate) fn was_mistaken(&self, assignment: &Assignment) -> bool {
        let premises = premises(&assignment.task);
        self.mistakes.iter().any(|(pivot, place, hash)| {
            *pivot == assignment.pivot && premises.get(place) == Some(hash)
        })
    }

    /// Notes that a reply to `assignment` has verified, and returns the peers that this clears.
    pub(crate) fn on_answered(&mut self, assignment: &Assignment) -> Vec<PeerId> {
        if self.charges.iter().all(|charge| charge.pivot != assignment.pivot) {
            return Vec::new();
        }
        let afresh = premises(&assignment.task);
        let mut cleared = Vec::new();
        for charge in std::mem::take(&mut self.charges) {
            match charge.mistake(assignment.pivot, &afresh) {
                Some((place, hash)) => {
                    remember(&mut self.mistakes, (charge.pivot, place, hash));
                    cleared.push(charge.peer);
                }
                None => self.charges.push_back(charge),
            }
        }
        cleared
    }
}

impl Charge {
    /// A premise for whose place another hash has been worked out `afresh` under `pivot`.
    fn mistake(&self, pivot: Pivot, afresh: &BTreeMap<Place, B256>) -> Option<(Place, B256)> {
        if pivot != self.pivot {
            return None;
        }
        afresh.iter().find_map(|(place, hash)| {
            let before = self.premises.get(place)?;
            (before != hash).then_some((*place, *before))
        })
    }
}

/// The hashes that we worked out, and that a reply to `task` must match.
pub(super) fn premises(task: &Task) -> BTreeMap<Place, B256> {
    match task {
        Task::Heal { nodes, .. } => {
            nodes.iter().map(|node| (node.place(), node.target.node.hash())).collect()
        }
        Task::StorageRanges { trees, .. } => trees
            .iter()
            .map(|(account, root)| ((Tree::Storage(*account), Path::ROOT), *root))
            .collect(),
        // These are checked against a signed header or their own hashes.
        _ => BTreeMap::new(),
    }
}

fn remember<T>(recent: &mut VecDeque<T>, item: T) {
    if recent.len() == REMEMBERED {
        recent.pop_front();
    }
    recent.push_back(item);
}

//! Asking for trie nodes before their parents have shown that they differ.
//!
//! A heal learns one level of the trie in a round trip. But the top of the trie, and the way to a busy
//! account or slot, differ under every root. So a pass that is in a hurry asks at its start for the
//! places at which the last passes found a difference. What comes back is kept by its hash, and is used
//! only when a verified parent names that hash. An unused node or a false answer costs only its bytes,
//! which come out of the peer's allowance for answers that prove nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use alloy_primitives::map::B256Map;
use alloy_primitives::{B256, Bytes};
use larkspur_trie::{NodeSet, ProvenDiff, Target};
use larkspur_wire::PeerId;

use crate::task::Place;

/// The most prefetches in a pass: the top three levels of the account tree and some long paths, in 170 kB.
const MAX_PREFETCHES: usize = 320;

/// The most places whose past is remembered.
const MAX_PLACES: usize = 2048;

/// A place is prefetched once it has differed in this many passes in a row. Once may be chance.
const PASSES_IN_A_ROW: u8 = 2;

/// Where the recent passes have found differences, and what the current one prefetches for that reason.
#[derive(Debug, Default)]
pub(super) struct Prefetcher {
    /// In how many of the earlier passes in a row each place has differed.
    streaks: BTreeMap<Place, u8>,
    /// The places that have differed in the current pass.
    differing: BTreeSet<Place>,
    /// The prefetches that have not been asked for, parents first.
    waiting: VecDeque<Place>,
    /// Those that were refused before anyone had served the pass's root.
    too_early: Vec<Place>,
    /// Those whose answers are awaited. The pass does not ask for these places meanwhile.
    asked: BTreeSet<Place>,
    /// The answers by their hashes, each with who sent it. Nothing else is known of them.
    nodes: B256Map<(Bytes, PeerId)>,
    /// Who has answered for each place that has not been needed yet.
    answered: BTreeMap<Place, PeerId>,
    results: PrefetchResults,
}

/// What has come of the peers' answers, and has yet to be booked to them.
#[derive(Debug, Default)]
pub(crate) struct PrefetchResults {
    /// The bytes of each that have verified.
    pub used_bytes: BTreeMap<PeerId, usize>,
    /// Those that did not send a prefetched node which was then needed.
    pub missed: BTreeSet<PeerId>,
}

impl Prefetcher {
    /// Notes that the pass has found the node at `place` to differ.
    pub(super) fn on_opened(&mut self, place: Place) {
        if self.differing.len() < MAX_PLACES {
            self.differing.insert(place);
        }
    }

    /// Makes the prefetches for a pass that is starting.
    pub(super) fn make(&mut self) {
        let likely = self.streaks.iter().filter(|(_, streak)| **streak >= PASSES_IN_A_ROW);
        let mut places: Vec<Place> = likely.map(|(place, _)| *place).collect();
        places.sort_by_key(|(_, path)| path.depth());
        places.truncate(MAX_PREFETCHES);
        self.waiting = places.into();
    }

    /// Ends a pass. One that was cut short says nothing of the places that it did not reach.
    pub(super) fn end_pass(&mut self, is_finished: bool) {
        let Self { mut streaks, differing, results, .. } = std::mem::take(self);
        if is_finished || streaks.len() + differing.len() > MAX_PLACES {
            streaks.retain(|place, _| differing.contains(place));
        }
        for place in differing {
            let streak = streaks.entry(place).or_default();
            *streak = streak.saturating_add(1);
        }
        self.streaks = streaks;
        self.results = results;
    }

    /// Takes up to `most` prefetches for one request, leaving out places that the pass has reached.
    pub(super) fn take(&mut self, most: usize) -> Vec<Place> {
        self.waiting.retain(|place| !self.differing.contains(place));
        let places: Vec<Place> = self.waiting.drain(..most.min(self.waiting.len())).collect();
        self.asked.extend(&places);
        places
    }

    pub(super) fn asked(&self) -> &BTreeSet<Place> {
        &self.asked
    }

    /// Stops waiting for `places`. They are not asked for again, unless they were too early.
    pub(super) fn release(&mut self, places: &[Place]) {
        for place in places {
            self.asked.remove(place);
        }
    }

    /// Notes that `places` were refused while the root was still open. A snap/1 peer cannot say that it
    /// lacks the newest root, and is often asked a moment before it has that.
    pub(super) fn on_too_early(&mut self, places: &[Place]) {
        self.too_early.extend(places);
    }

    /// Has those prefetches made a second time.
    pub(super) fn on_root_served(&mut self) {
        self.waiting.extend(self.too_early.drain(..));
        self.waiting.make_contiguous().sort_by_key(|(_, path)| path.depth());
    }

    /// Keeps what `from` has sent for `places`, each with its hash.
    pub(super) fn insert(&mut self, places: &[Place], nodes: Vec<(B256, Bytes)>, from: PeerId) {
        self.answered.extend(places.iter().map(|place| (*place, from)));
        self.nodes.extend(nodes.into_iter().map(|(hash, node)| (hash, (node, from))));
    }

    /// The answer for `target`, if its node is among those that have been sent.
    pub(super) fn answer(&mut self, target: &Target) -> Option<ProvenDiff> {
        let answered_by = self.answered.remove(&(target.tree, target.path));
        let Some((node, from)) = self.nodes.remove(&target.node.hash()) else {
            if let Some(peer) = answered_by {
                self.results.missed.insert(peer);
            }
            return None;
        };
        let mut sent = NodeSet::new(std::slice::from_ref(&node), 1).ok()?;
        let diff = target.verify_nodes(vec![target.path], &mut sent).ok()??;
        *self.results.used_bytes.entry(from).or_default() += node.len();
        Some(diff)
    }

    pub(super) fn take_results(&mut self) -> PrefetchResults {
        std::mem::take(&mut self.results)
    }
}

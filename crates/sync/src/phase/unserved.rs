//! Choosing a pivot that no peer serves by its root, and that is therefore fetched by hash.
//!
//! After an outage of all nodes no root is fresh, so none of them is ready, and a damaged node has no root to
//! serve at all. Each still answers by hash, and says which roots it has [stored](larkspur_wire::Gossip::Stored).
//!
//! Nobody votes here, and no peer's word is weighed. Every root that may be had gets a turn, the newest first, and
//! only the newest keeps its turn by being served. So bad peers can neither hold a node at an old root, nor at one
//! that nobody has. A root that is fresh, or that a credible peer serves, ends the turns at once.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::chain::{Chain, Headers};
use crate::peers::{PATIENCE, Peers};
use crate::task::Pivot;

/// Time enough to ask every peer several times, and to rebuild a node.
const TURN: Duration = Duration::from_secs(15);

/// Whose turn it is.
#[derive(Debug, Default)]
pub(super) struct Unserved {
    /// Since when there have been candidates, and no root has been served.
    since: Option<Duration>,
    /// The pivot, and when its turn began.
    turn: Option<(Pivot, Duration)>,
}

/// All that the candidates depend on.
#[derive(Clone, Copy)]
pub(super) struct Candidates<'a> {
    /// What the votes have chosen, though no credible peer holds it.
    pub voted: Option<Pivot>,
    /// The least number that the store may be taken to.
    pub floor: u64,
    /// Whether it has had a root and has none now. Only then may it heal toward one that nobody has whole.
    pub has_lost_its_root: bool,
    /// That root, if its accounts owe storage or code and nothing of a later one has been written. A block that
    /// changes such storage leaves its account wrong, and the right one may then be on no node.
    pub owed: Option<Pivot>,
    /// The headers that a heal may go toward.
    pub headers: &'a Headers,
    pub chain: &'a Chain,
    pub peers: &'a Peers,
}

impl Candidates<'_> {
    /// The one whose turn comes before the newest's, if any. A peer with a whole root has all accounts anyway.
    fn first(&self) -> Option<Pivot> {
        let mut stored = self.peers.all().filter_map(|peer| peer.holdings().stored_roots());
        self.owed.filter(|_| !stored.any(|roots| *roots.end() >= self.floor))
    }

    fn list(&self) -> BTreeSet<Pivot> {
        let headers = self.headers;
        let answering = || self.peers.all().filter(|peer| peer.holdings().answers_by_hash());
        let stored = answering().filter_map(|it| headers.get(*it.holdings().stored_roots()?.end()));
        let mut pivots = BTreeSet::from_iter(stored.map(Pivot::of));
        if self.has_lost_its_root && answering().next().is_some() {
            pivots
                .extend(headers.get(self.floor).into_iter().chain(headers.newest()).map(Pivot::of));
            let untrusted = self.chain.own_headers().filter(|it| headers.get(it.number).is_none());
            pivots.extend(untrusted.map(|header| Pivot::of(&header)));
        }
        pivots.retain(|pivot| pivot.number >= self.floor);
        if let Some(owed) = self.first().filter(|_| !pivots.is_empty()) {
            pivots.insert(owed);
        }
        if let Some(voted) = self.voted.filter(|_| !pivots.is_empty()) {
            pivots.insert(voted);
        }
        pivots
    }
}

impl Unserved {
    /// The pivot to fetch by hash, if any. State that verified last came at `served_at`.
    pub(super) fn select(
        &mut self,
        candidates: Candidates<'_>,
        served_at: Option<Duration>,
        now: Duration,
    ) -> Option<Pivot> {
        let pivots = candidates.list();
        let Some(&newest) = pivots.last() else {
            *self = Self::default();
            return None;
        };
        let served_at = served_at.unwrap_or_default();
        let next = match self.turn {
            // A peer that is ready may be about to connect.
            None if now < served_at.max(*self.since.get_or_insert(now)) + PATIENCE => return None,
            Some((pivot, began_at)) if pivots.contains(&pivot) => {
                if now < began_at + TURN || (pivot == newest && now < served_at + TURN) {
                    return Some(pivot);
                }
                pivots.range(..pivot).next_back().copied().unwrap_or(newest)
            }
            _ => candidates.first().unwrap_or(newest),
        };
        self.turn = Some((next, now));
        Some(next)
    }
}

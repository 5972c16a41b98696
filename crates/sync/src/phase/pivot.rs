//! Choosing the root that new requests name.
//!
//! Every move of the pivot leaves something to heal. So it stays for as long as most of the peers
//! hold it, and then jumps to the newest root that most of them hold. A download that fits in the
//! window needs no healing at all.
//!
//! Peers vote by what they announce, with one vote for each subnet whatever its speed. A third of
//! them can neither move the pivot nor keep it. Even a majority cannot choose a root that is about
//! to expire, while anyone offers a young one.

use std::time::Duration;

use larkspur_chain::Network;

use crate::chain::Headers;
use crate::peers::{Peer, Peers};
use crate::task::Pivot;

/// A new pivot needs this share of the votes that the best-held root has. Two thirds of the peers
/// can give it alone, with a few of them lagging.
const QUORUM_TO_MOVE: f64 = 0.6;

/// The pivot stays while it has more than this share of the votes that any later root has.
const QUORUM_TO_STAY: f64 = 0.5;

/// A root is young for the first of this many equal parts of the window.
const YOUNG_PARTS: u32 = 4;

/// A root this near the old end of a peer's window may be gone before a request arrives.
const MARGIN_ROOTS: u64 = 2;

/// The choice of the pivot.
#[derive(Debug)]
pub(super) struct PivotSelector {
    /// The greatest age of a young root.
    youth: Duration,
    /// Whether anything that the choice rests on has changed.
    in_doubt: bool,
    /// Whether the pivot was chosen for want of a young root, and so goes when there is one.
    provisional: bool,
}

/// All that a choice of the pivot depends on.
#[derive(Clone, Copy)]
pub(super) struct Situation<'a> {
    pub pivot: Option<Pivot>,
    /// The lowest number that would be progress.
    pub lowest: u64,
    /// How many heal passes have been cut short by a move.
    pub passes_lost: u32,
    pub headers: &'a Headers,
    pub peers: &'a Peers,
    pub now: Duration,
    pub unix_ms: u64,
}

/// A root that could be the pivot.
#[derive(Clone, Copy, Debug)]
struct Candidate {
    pivot: Pivot,
    is_young: bool,
    votes: f64,
}

impl PivotSelector {
    pub(super) fn new(network: &Network) -> Self {
        let youth = network.root_interval * network.retained_roots.div_ceil(YOUNG_PARTS);
        Self { youth, in_doubt: true, provisional: false }
    }

    /// Notes that the headers, the peers' holdings or their credibility have changed.
    pub(super) fn reconsider(&mut self) {
        self.in_doubt = true;
    }

    /// The pivot to use from now on.
    pub(super) fn select(&mut self, situation: Situation<'_>) -> Option<Pivot> {
        if !std::mem::take(&mut self.in_doubt) && situation.pivot.is_some() {
            return situation.pivot;
        }
        // What others merely say is heard only when no credible peer offers anything.
        let mut candidates = self.count_votes(situation, |peer| peer.is_credible(situation.now));
        if candidates.is_empty() {
            candidates = self.count_votes(situation, |_| true);
        }
        self.choose(situation.pivot, situation.passes_lost, &candidates)
    }

    /// The roots that would be progress and that any of the `voters` holds, oldest first.
    fn count_votes(
        &self,
        situation: Situation<'_>,
        voters: impl Fn(&Peer) -> bool,
    ) -> Vec<Candidate> {
        let Situation { lowest, headers, peers, unix_ms, .. } = situation;
        // A heal that has been cut short needs every moment of its pivot's life.
        let margin = if situation.passes_lost == 0 { MARGIN_ROOTS } else { 0 };
        let ballots: Vec<_> = (peers.all().filter(|peer| voters(peer)))
            .filter_map(|peer| Some((peer.holdings().lasting_roots(margin)?, peers.weight(peer))))
            .collect();
        let candidates = headers.window().filter(|header| header.number >= lowest).map(|header| {
            let holders = ballots.iter().filter(|(roots, _)| roots.contains(&header.number));
            Candidate {
                pivot: Pivot::of(header),
                is_young: Duration::from_millis(unix_ms.saturating_sub(header.timestamp_ms))
                    <= self.youth,
                votes: holders.map(|(_, weight)| weight).sum(),
            }
        });
        candidates.filter(|candidate| candidate.votes > 0.0).collect()
    }

    fn choose(
        &mut self,
        current: Option<Pivot>,
        passes_lost: u32,
        candidates: &[Candidate],
    ) -> Option<Pivot> {
        let any_young = candidates.iter().any(|candidate| candidate.is_young);
        if let Some(at) = candidates.iter().position(|candidate| Some(candidate.pivot) == current) {
            // Each lost pass halves the quorum, so a majority cannot restart healing for ever.
            let quorum = QUORUM_TO_STAY * 0.5f64.powi(passes_lost.min(32) as i32);
            let is_held = candidates[at].votes > quorum * most_votes(candidates[at..].iter());
            if is_held && !(self.provisional && any_young) {
                return current;
            }
        }
        self.provisional = !any_young;
        let mut eligible = candidates.iter().filter(|candidate| candidate.is_young || !any_young);
        let needed = QUORUM_TO_MOVE * most_votes(eligible.clone());
        eligible.rfind(|candidate| candidate.votes >= needed).map(|candidate| candidate.pivot)
    }
}

fn most_votes<'a>(candidates: impl Iterator<Item = &'a Candidate>) -> f64 {
    candidates.map(|candidate| candidate.votes).fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use super::*;

    /// The next pivot's number, when groups of so many peers hold these roots of the 16 up to 115.
    /// The last four are young.
    fn choice(
        selector: &mut PivotSelector,
        current: Option<u64>,
        passes_lost: u32,
        groups: &[(u32, RangeInclusive<u64>)],
    ) -> Option<u64> {
        let pivot = |number| Pivot { number, ..Pivot::default() };
        let candidates = (100..=115).map(|number| {
            let holders = groups.iter().filter(|(_, roots)| roots.contains(&number));
            let votes = holders.map(|(count, _)| f64::from(*count)).sum();
            Candidate { pivot: pivot(number), is_young: number > 111, votes }
        });
        let candidates: Vec<_> = candidates.filter(|candidate| candidate.votes > 0.0).collect();
        selector.choose(current.map(pivot), passes_lost, &candidates).map(|pivot| pivot.number)
    }

    fn selector() -> PivotSelector {
        PivotSelector { youth: Duration::ZERO, in_doubt: true, provisional: false }
    }

    #[test]
    fn a_third_of_the_peers_can_neither_choose_the_pivot_nor_move_it_nor_keep_it() {
        for (first, last) in
            (100..=115).flat_map(|first| (first..=115).map(move |last| (first, last)))
        {
            let groups = [(34, 102..=114), (17, first..=last)];
            assert_eq!(choice(&mut selector(), None, 0, &groups), Some(114));
            assert_eq!(choice(&mut selector(), Some(102), 0, &groups), Some(102));
            assert_eq!(choice(&mut selector(), Some(101), 0, &groups), Some(114));
        }
    }

    #[test]
    fn a_majority_cannot_choose_an_old_root_while_one_peer_offers_a_young_one() {
        assert_eq!(choice(&mut selector(), None, 0, &[(1, 100..=115), (49, 100..=102)]), Some(115));
    }

    #[test]
    fn an_old_root_that_was_all_that_the_first_peers_offered_is_left_for_a_young_one() {
        let mut selector = selector();
        assert_eq!(choice(&mut selector, None, 0, &[(16, 100..=102)]), Some(102));
        assert_eq!(
            choice(&mut selector, Some(102), 0, &[(16, 100..=102), (1, 100..=115)]),
            Some(115)
        );
    }

    #[test]
    fn a_majority_that_keeps_moving_the_pivot_loses_its_say() {
        let groups = [(1, 100..=115), (49, 115..=115)];
        assert_eq!(choice(&mut selector(), Some(114), 0, &groups), Some(115));
        assert_eq!(choice(&mut selector(), Some(114), 5, &groups), Some(114));
    }
}

//! Choosing the root that new requests name.
//!
//! While blocks roll the download forward, the pivot keeps up with the head, a few roots at a time.
//! So it does for a cold download that will need a heal anyway. Otherwise every move leaves something to heal. So it
//! then stays for as long as most of the peers hold it, and jumps to the newest root that most of them hold.
//!
//! Peers vote by what they announce, with one vote for each subnet whatever its speed. A third of
//! them can neither move the pivot nor keep it. Even a majority cannot choose a root that is about
//! to expire, while anyone offers a young one.
//!
//! A majority that keeps the node from finishing loses its say: over leaving a pivot once it has cut
//! a heal pass short, and over which is next once a heal has ended far behind. It gets turns
//! all the same if the others bring no fresh root either (see `waits.rs`).

use std::time::Duration;

use larkspur_chain::{Network, TrustedHeader};

use super::grid::{Download, Grid, Votes};
use super::waits::Waits;
use crate::chain::{Freshness, Headers};
use crate::peers::{Peer, Peers};
use crate::task::Pivot;

/// A new pivot needs this share of the votes that the best-held root has. Two thirds of the peers
/// can give it alone, with a few of them lagging.
const QUORUM_TO_MOVE: f64 = 0.6;

/// The pivot stays while it has more than this share of the votes that any later root has.
const QUORUM_TO_STAY: f64 = 0.5;

/// The pivot advances by at least this many roots, or a quarter of the window if that is less. Each
/// move costs an fsync, and a heal pass to confirm the debts. Within the last stride of the
/// download it moves with every root, so that the join ends near the head.
const STRIDE_ROOTS: u32 = 4;

/// It advances only to a root that has this share of the votes, since peers that lag would be left
/// idle.
const QUORUM_TO_ADVANCE: f64 = 0.95;

/// Once it is this far behind, or half a window, it needs only [`QUORUM_TO_MOVE`]. Bad peers can always
/// hold it back that far. Servers must then undo those roots, and the join ends by applying them.
const MAX_LAG_ROOTS: u32 = 16;

/// A root is young for the first of this many equal parts of the window.
const YOUNG_PARTS: u32 = 4;

/// Honest peers are taken to be at most this many roots behind the newest that anyone holds.
const USUAL_LAG_ROOTS: u64 = 1;

/// The choice of the pivot.
#[derive(Debug)]
pub(super) struct PivotSelector {
    /// The greatest age of a young root.
    max_young_age: Duration,
    freshness: Freshness,
    root_interval: Duration,
    stride: u64,
    max_lag: u64,
    /// See [`Self::wait_for_a_recent_head`].
    needs_recent_head: bool,
    /// How long roots stay in the window, and since when an old head has been waited at.
    window: Duration,
    old_head_since: Option<Duration>,
    /// Whether anything that the choice rests on has changed.
    needs_review: bool,
    /// How many headers there were to choose from at the last review. Links that arrive add to them.
    targets: usize,
    /// Whether the pivot was chosen for want of a young root, and so goes when there is one.
    is_fallback: bool,
    /// The last [`PivotInputs::rolled_to`], and since when that has been known, in Unix time.
    rolled_to: Option<(u64, u64)>,
    waits: Waits,
    grid: Grid,
}

/// All that a choice of the pivot depends on.
#[derive(Clone, Copy)]
pub(super) struct PivotInputs<'a> {
    pub pivot: Option<Pivot>,
    /// The lowest number that would be progress.
    pub lowest: u64,
    /// The number of the last block that has been applied to a partial download, or zero.
    pub rolled_to: u64,
    /// Where the store was last complete, if it has been healed or joined since it was opened.
    pub healed_from: Option<&'a TrustedHeader>,
    /// How many heal passes have been cut short by a move, or have ended late.
    pub passes_lost: u32,
    /// Whether blocks would make up for a move, or it would leave less to heal.
    pub may_advance: bool,
    /// About how long the download has to go.
    pub seconds_left: f64,
    /// By how many roots it may stay behind, as far as the disk is concerned.
    pub most_behind: u64,
    /// Present if the download is shared with fellow joiners.
    pub shared: Option<Download>,
    /// Whether a heal may go back to the pivot of peers that heal too.
    pub may_join_other_heals: bool,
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
    pub(super) fn new(network: &Network, freshness: Freshness, seed: u64) -> Self {
        let max_young_age = network.root_interval * network.retained_roots.div_ceil(YOUNG_PARTS);
        let stride = STRIDE_ROOTS.min(network.retained_roots.div_ceil(YOUNG_PARTS)).into();
        let max_lag = MAX_LAG_ROOTS.min(network.retained_roots.div_ceil(2)).into();
        Self {
            max_young_age,
            freshness,
            root_interval: network.root_interval,
            stride,
            max_lag,
            needs_recent_head: false,
            window: network.root_interval * network.retained_roots,
            old_head_since: None,
            needs_review: true,
            targets: 0,
            is_fallback: false,
            rolled_to: None,
            waits: Waits::default(),
            grid: Grid::new(network, seed),
        }
    }

    /// Has it choose no pivot until the head is fresh or young. A download that is resumed may not know
    /// which roots it came from, and a heal toward a much older one would delete it.
    pub(super) fn wait_for_a_recent_head(&mut self) {
        self.needs_recent_head = true;
    }

    /// Notes that the headers, the peers' holdings or their credibility have changed.
    pub(super) fn reconsider(&mut self) {
        self.needs_review = true;
    }

    /// Notes that ranges and healing have made the store complete, and whether at a root that `is_fresh`.
    pub(super) fn on_healed(&mut self, is_fresh: bool) {
        self.waits.on_healed(is_fresh);
    }

    /// The least number for a pivot, or nothing while none may be chosen.
    pub(super) fn least_number(&mut self, inputs: PivotInputs<'_>) -> Option<u64> {
        if self.needs_recent_head { None } else { Some(self.floor(inputs).max(inputs.lowest)) }
    }

    /// The pivot to use from now on.
    pub(super) fn select(&mut self, inputs: PivotInputs<'_>) -> Option<Pivot> {
        if self.needs_recent_head {
            if inputs.pivot.is_none() && !self.may_resume_at(inputs.headers.newest()?, inputs) {
                return None;
            }
            self.needs_recent_head = false;
        }
        let targets = inputs.headers.len();
        self.needs_review |= std::mem::replace(&mut self.targets, targets) != targets;
        if !std::mem::take(&mut self.needs_review) && inputs.pivot.is_some() {
            return inputs.pivot;
        }
        let chosen = self.review(inputs);
        if let Some(pivot) = inputs.pivot.filter(|pivot| Some(*pivot) != chosen) {
            self.waits.on_left(pivot, inputs.peers);
        }
        chosen
    }

    /// Whether a resumed download may go on. Validators may need this node's state to make their next
    /// block, so it does not wait for them if it has a floor, and otherwise only for a window.
    fn may_resume_at(&mut self, head: &TrustedHeader, inputs: PivotInputs<'_>) -> bool {
        if self.freshness.admits(head, inputs.unix_ms) || self.is_young(head, inputs.unix_ms) {
            return true;
        }
        let since = *self.old_head_since.get_or_insert(inputs.now);
        head.is_final() && (inputs.rolled_to > 0 || inputs.now >= since + self.window)
    }

    fn review(&mut self, mut inputs: PivotInputs<'_>) -> Option<Pivot> {
        if self.waits.is_votes_turn() {
            inputs.passes_lost = 0;
        }
        let floor = self.floor(inputs);
        // Peers that are not credible get a vote only if no credible peer offers anything.
        // Nor do fellows that have just finished, which lack the roots of the grid.
        let is_trading = inputs.shared.is_some_and(|download| !download.has_run_dry);
        let is_voter = |peer: &Peer| match inputs.pivot.filter(|_| is_trading) {
            Some(pivot) if peer.has_left(pivot.number, inputs.now) => !peer.is_fellow(),
            // It may have failed us only by refusing a pivot that it had left.
            _ if inputs.shared.is_some() && !is_trading && peer.has_delivered() => true,
            _ => peer.is_credible(inputs.now) && !(is_trading && peer.is_fellow()),
        };
        let mut candidates = self.count_votes(inputs, floor, is_voter);
        let are_young = candidates.iter().any(|candidate| candidate.is_young);
        if candidates.is_empty() {
            candidates = self.count_votes(inputs, floor, |_| true);
        }

        let stride_seconds = self.root_interval.as_secs_f64() * self.stride as f64;
        let stride = if inputs.seconds_left < stride_seconds { 1 } else { self.stride };
        if self.is_awaited(inputs) {
            return inputs.pivot;
        }
        if inputs.may_advance
            && inputs.shared.is_none()
            && let Some(current) = inputs.pivot
            && let Some(newer) = self.advance(current, stride, inputs.most_behind, &candidates)
        {
            return Some(newer);
        }
        self.is_fallback &= inputs.shared.is_none();
        let half_fresh = Freshness(self.freshness.0 / 2);
        let is_behind = inputs.healed_from.is_some_and(|it| !half_fresh.admits(it, inputs.unix_ms));
        let chosen = self.choose(inputs.pivot, inputs.passes_lost, is_behind, &candidates);
        let choice = chosen.filter(|pivot| pivot.number >= floor);
        let needed = QUORUM_TO_MOVE * most_votes(candidates.iter());
        let Some(download) = inputs.shared else {
            let eligible = candidates.iter().filter(|it| it.is_young && it.votes >= needed);
            let mut older = eligible.map(|it| it.pivot).take_while(|it| Some(*it) < choice);
            return older.find(|it| it.number >= floor && self.can_join(*it, inputs)).or(choice);
        };
        let have_a_say = are_young || (download.has_run_dry && !candidates.is_empty());
        let holds = |pivot| {
            have_a_say.then(|| candidates.iter().any(|it| it.pivot == pivot && it.votes >= needed))
        };
        let is_fresh = |pivot: Pivot| {
            let header = inputs.headers.get(pivot.number);
            header.is_some_and(|it| self.freshness.admits(it, inputs.unix_ms))
        };
        self.grid.select(
            inputs,
            download,
            &Votes { choice, holds: &holds, is_fresh: &is_fresh, floor: floor.max(inputs.lowest) },
        )
    }

    /// Whether a heal may go back to `pivot`, and would find other heals there.
    fn can_join(&self, pivot: Pivot, inputs: PivotInputs<'_>) -> bool {
        let header = inputs.headers.get(pivot.number);
        inputs.may_join_other_heals
            && header.is_some_and(|it| self.freshness.admits(it, inputs.unix_ms))
            && inputs.peers.all().any(|peer| peer.healed_at(pivot).is_some())
    }

    /// The least number for a pivot, so that no block that has been applied is fetched again.
    ///
    /// Fresh roots below it still get votes, and if one wins, its voters are waited for. Otherwise a
    /// peer that is ahead could keep the floor out of their reach. There is no floor once the chain has
    /// gone back below it, as a restarted network does, nor under a root source, which has no blocks.
    fn floor(&mut self, inputs: PivotInputs<'_>) -> u64 {
        let known = self.rolled_to.filter(|(number, _)| *number == inputs.rolled_to);
        // The clock may have been set back since.
        let since_ms = known.map_or(inputs.unix_ms, |(_, since_ms)| since_ms.min(inputs.unix_ms));
        let number = inputs.rolled_to;
        self.rolled_to = Some((number, since_ms));
        let Some(head) = inputs.headers.newest().filter(|head| head.is_final()) else { return 0 };
        let has_gone_back = head.number < number && head.timestamp_ms >= since_ms;
        if has_gone_back { 0 } else { number }
    }

    /// Whether the pivot stays whatever the votes, because a pass has been lost and some peer is about to
    /// get it. A majority could otherwise always leave a root before an honest peer has it.
    fn is_awaited(&mut self, inputs: PivotInputs<'_>) -> bool {
        let PivotInputs { headers, peers, unix_ms, .. } = inputs;
        let Some(pivot) = inputs.pivot.filter(|_| inputs.passes_lost > 0) else { return false };
        let header = headers.get(pivot.number).filter(|header| Pivot::of(header) == pivot);
        let oldest_fresh = headers.window().find(|it| self.freshness.admits(it, unix_ms));
        let oldest_fresh = oldest_fresh.map(|header| header.number);
        // One that is not credible has no vote when it gets there, and could never earn one.
        let approaching = peers.iter().filter(|(id, peer)| {
            peer.is_approaching(pivot.number, oldest_fresh)
                || (self.waits.has_kept(pivot, *id) && peer.is_untried_at(pivot.number, inputs.now))
        });
        let approaching = Vec::from_iter(approaching.map(|(id, _)| id));
        !inputs.may_advance
            && pivot.number >= inputs.lowest
            && header.is_some_and(|header| self.is_young(header, unix_ms))
            && self.waits.keeps(pivot, approaching)
    }

    fn is_young(&self, header: &TrustedHeader, unix_ms: u64) -> bool {
        Duration::from_millis(unix_ms.saturating_sub(header.timestamp_ms)) <= self.max_young_age
    }

    /// The newer root to move to from a pivot that is still held, if it is time.
    fn advance(
        &self,
        current: Pivot,
        stride: u64,
        most_behind: u64,
        candidates: &[Candidate],
    ) -> Option<Pivot> {
        let at = candidates.iter().position(|candidate| candidate.pivot == current)?;
        let newest_with = |votes: f64, roots: u64| {
            let newest = candidates.iter().rfind(|it| it.is_young && it.votes >= votes)?.pivot;
            (newest.number >= current.number.saturating_add(roots)).then_some(newest)
        };
        let best = most_votes(candidates[at..].iter());
        newest_with(QUORUM_TO_ADVANCE * best, stride)
            .or_else(|| newest_with(QUORUM_TO_MOVE * best, self.max_lag.min(most_behind)))
    }

    /// The roots that would be progress and that any of the `voters` holds, oldest first.
    fn count_votes(
        &self,
        inputs: PivotInputs<'_>,
        floor: u64,
        voters: impl Fn(&Peer) -> bool,
    ) -> Vec<Candidate> {
        let PivotInputs { lowest, headers, peers, now, unix_ms, .. } = inputs;
        let ballot = |peer: &Peer| {
            let (roots, earlier) =
                (peer.holdings().roots()?, peer.holdings().earlier_roots().clone());
            Some((roots, earlier, peer.denied_root(now), peers.weight(peer)))
        };
        let ballots: Vec<_> = peers.all().filter(|peer| voters(peer)).filter_map(ballot).collect();
        let stands = |header: &&TrustedHeader| {
            header.number >= lowest
                && (header.number >= floor || self.freshness.admits(header, unix_ms))
        };
        let candidates = headers.window().filter(stands).map(|header| {
            let holders = ballots.iter().filter(|(roots, earlier, denied, _)| {
                (roots.contains(&header.number) || earlier.contains(header.number))
                    && *denied != Some(header.number)
            });
            Candidate {
                pivot: Pivot::of(header),
                is_young: self.is_young(header, unix_ms),
                votes: holders.map(|(.., weight)| weight).sum(),
            }
        });
        candidates.filter(|candidate| candidate.votes > 0.0).collect()
    }

    /// The `current` pivot if it stays, or else a new one. If the last heal `is_behind` by half of what
    /// is fresh, that is one of the newest roots on offer.
    fn choose(
        &mut self,
        current: Option<Pivot>,
        passes_lost: u32,
        is_behind: bool,
        candidates: &[Candidate],
    ) -> Option<Pivot> {
        let any_young = candidates.iter().any(|candidate| candidate.is_young);
        if let Some(at) = candidates.iter().position(|candidate| Some(candidate.pivot) == current) {
            // Each lost pass halves the quorum, so a majority cannot restart healing for ever.
            let quorum = QUORUM_TO_STAY * 0.5f64.powi(passes_lost.min(32) as i32);
            let is_held = candidates[at].votes > quorum * most_votes(candidates[at..].iter());
            if is_held && !(self.is_fallback && any_young) {
                return current;
            }
        }
        self.is_fallback = !any_young;
        let newest = candidates.last()?.pivot.number;
        let oldest = if is_behind { newest.saturating_sub(USUAL_LAG_ROOTS) } else { 0 };
        let mut eligible =
            candidates.iter().filter(|it| (it.is_young || !any_young) && it.pivot.number >= oldest);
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

    const FRESHNESS: Freshness = Freshness(Duration::from_secs(8));

    /// The next pivot's number, when groups of so many peers hold these roots of the 16 up to 115.
    /// The last four are young.
    fn choice(
        selector: &mut PivotSelector,
        current: Option<u64>,
        passes_lost: u32,
        groups: &[(u32, RangeInclusive<u64>)],
    ) -> Option<u64> {
        let chosen = selector.choose(current.map(pivot), passes_lost, false, &candidates(groups));
        chosen.map(|pivot| pivot.number)
    }

    fn pivot(number: u64) -> Pivot {
        Pivot { number, ..Pivot::default() }
    }

    fn candidates(groups: &[(u32, RangeInclusive<u64>)]) -> Vec<Candidate> {
        let candidates = (100..=115).map(|number| {
            let holders = groups.iter().filter(|(_, roots)| roots.contains(&number));
            let votes = holders.map(|(count, _)| f64::from(*count)).sum();
            Candidate { pivot: pivot(number), is_young: number > 111, votes }
        });
        candidates.filter(|candidate| candidate.votes > 0.0).collect()
    }

    fn selector() -> PivotSelector {
        let network = Network::parse("id = 1\nroot_interval = '1s'\nretained_roots = 16");
        PivotSelector::new(&network.unwrap(), FRESHNESS, 0)
    }

    #[test]
    fn the_pivot_advances_a_stride_at_a_time_and_waits_half_a_window_for_peers_that_lag() {
        let advance = |current, lagging_at| {
            let candidates = candidates(&[(34, 100..=115), (17, 100..=lagging_at)]);
            selector().advance(pivot(current), 4, u64::MAX, &candidates).map(|pivot| pivot.number)
        };
        assert_eq!([112, 111].map(|current| advance(current, 115)), [None, Some(115)]);
        assert_eq!([111, 109].map(|current| advance(current, 113)), [None, Some(113)]);
        assert_eq!([108, 107].map(|current| advance(current, 108)), [None, Some(115)]);
    }

    #[test]
    fn peers_that_lag_do_not_hold_the_pivot_back_by_more_than_the_disk_can_make_up_for() {
        let advance = |groups: &[_]| selector().advance(pivot(114), 4, 1, &candidates(groups));
        assert_eq!(advance(&[(34, 100..=115), (17, 100..=114)]), Some(pivot(115)));
        assert_eq!(advance(&[(34, 100..=114), (17, 100..=115)]), None);
    }

    #[test]
    fn in_a_long_window_peers_that_lag_hold_the_pivot_back_by_only_sixteen_roots() {
        let network = Network::parse("id = 1\nroot_interval = '2s'\nretained_roots = 128").unwrap();
        let candidate = |number, votes| Candidate { pivot: pivot(number), is_young: true, votes };
        let advance = |newest| {
            let candidates = [candidate(100, 51.0), candidate(newest, 34.0)];
            PivotSelector::new(&network, FRESHNESS, 0).advance(pivot(100), 4, u64::MAX, &candidates)
        };
        assert_eq!([115, 116].map(advance), [None, Some(pivot(116))]);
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

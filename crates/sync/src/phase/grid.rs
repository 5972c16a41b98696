//! The pivot of a joiner that has fellows. They can trade only at a root that both have, so all keep to a grid.
//!
//! A move costs trie nodes that at first only servers have. So a few joiners go ahead, by lot, and the
//! others follow once one of those can pass the nodes on.
//!
//! Fellows have no vote. They can have a root of the grid chosen sooner, if the servers hold it. Their word
//! alone counts only where no server offers a young root.

use std::time::Duration;

use larkspur_chain::Network;

use super::pivot::PivotInputs;
use crate::crowd::Lots;
use crate::peers::{Peer, Peers};
use crate::task::Pivot;

/// The grid's roots are about this far apart, or half a window if that is less. A move takes a crowd a few seconds.
const SPACING: Duration = Duration::from_secs(16);

/// The longest that a joiner waits for another to go ahead is one part in this many of the spacing.
const WAIT_DIVISOR: u32 = 3;

/// What the servers' votes allow.
pub(super) struct Votes<'a> {
    /// The pivot that they would choose, were there no blocks to advance by.
    pub choice: Option<Pivot>,
    /// Whether enough credible ones hold a root. There is no answer if none holds a young one.
    pub holds: &'a dyn Fn(Pivot) -> Option<bool>,
    /// Whether a root is fresh. Nothing can be offered at a first pivot that is not.
    pub is_fresh: &'a dyn Fn(Pivot) -> bool,
    /// The least number that a pivot may have.
    pub floor: u64,
}

/// What the choice needs to know of a download that has fellows.
#[derive(Clone, Copy)]
pub(super) struct Download {
    /// How many cells of accounts it has.
    pub account_cells: usize,
    pub rolls_forward: bool,
    /// Whether passes have been cut short. Fellows then get no say in cutting more.
    pub are_heals_late: bool,
    /// Whether state has stopped coming. The pivot is then worth nothing, and fellows that have finished are servers.
    pub has_run_dry: bool,
}

/// The choice among the roots of the grid.
#[derive(Debug)]
pub(super) struct Grid {
    roots: u64,
    longest_wait: Duration,
    lots: Lots,
    /// Until it has, it may go back to where its fellows are. It chose its first pivot before it knew of any.
    has_advanced: bool,
    /// Since when there has been a newer root to move to.
    waiting_since: Option<Duration>,
}

impl Grid {
    pub(super) fn new(network: &Network, seed: u64) -> Self {
        let roots = SPACING.div_duration_f64(network.root_interval).ceil() as u32;
        let roots = roots.min(network.retained_roots / 2).max(1);
        Self {
            roots: roots.into(),
            longest_wait: network.root_interval * roots / WAIT_DIVISOR,
            lots: Lots(seed),
            has_advanced: false,
            waiting_since: None,
        }
    }

    /// The pivot to use from now on.
    pub(super) fn select(
        &mut self,
        inputs: PivotInputs<'_>,
        download: Download,
        votes: &Votes<'_>,
    ) -> Option<Pivot> {
        let chosen = self.choose(inputs, download, votes);
        if chosen != inputs.pivot {
            self.waiting_since = None;
            let was_on_grid = inputs.pivot.is_some_and(|pivot| self.has(pivot));
            self.has_advanced |= was_on_grid && chosen > inputs.pivot && download.account_cells > 0;
        }
        chosen
    }

    fn has(&self, pivot: Pivot) -> bool {
        pivot.number.is_multiple_of(self.roots)
    }

    fn choose(
        &mut self,
        inputs: PivotInputs<'_>,
        download: Download,
        votes: &Votes<'_>,
    ) -> Option<Pivot> {
        let PivotInputs { headers, peers, now, .. } = inputs;
        let stocks = || peers.credible_fellows(now).filter_map(Peer::stock);
        let is_offered = |pivot: Pivot| stocks().any(|it| it.pivot() == Some(pivot.number));
        let is_held = |pivot: Pivot| {
            peers.credible_fellows(now).any(|it| it.holdings().has_root(pivot.number))
        };
        let is_usable = |pivot: &Pivot| {
            pivot.number >= votes.floor
                && ((votes.is_fresh)(*pivot) || is_offered(*pivot))
                && (votes.holds)(*pivot).unwrap_or_else(|| is_offered(*pivot) || is_held(*pivot))
        };
        let roots = || headers.window().rev().map(Pivot::of);
        let usable = Vec::from_iter(roots().filter(|it| self.has(*it)).take(2).filter(is_usable));
        let common = peers.fellows_pivot(now);
        let (newest, theirs) =
            (usable.first().copied(), usable.iter().copied().find(|it| Some(it.number) == common));
        let Some(current) = inputs.pivot.filter(|pivot| pivot.number >= votes.floor) else {
            return theirs.or(newest).or(votes.choice);
        };
        // After a launch or a pause the grid has no fresh root. Until it has, all go to where the first of them began.
        let first = || {
            let recent = roots().take_while(|it| !self.has(*it));
            recent.filter(|it| is_offered(*it) && is_usable(it)).last()
        };
        let start = if self.has(current) { theirs } else { theirs.or(newest).or_else(first) };
        if !self.has_advanced && start.is_some_and(|start| start < current) {
            return start;
        }
        let newer = newest.filter(|newest| newest.number > current.number);
        let is_traded = is_offered(current)
            && !download.are_heals_late
            && !download.has_run_dry
            && is_alive(current, peers, now);
        let is_dropped = votes.choice != Some(current) && !is_traded;
        let keeps_up = download.rolls_forward && !download.are_heals_late;
        let is_replaced = headers.get(current.number).is_some_and(|it| Pivot::of(it) != current);
        if is_dropped && ((votes.holds)(current).is_some() || is_replaced) {
            // What was fetched at a root that we pass over could not be had from its holders until they had moved too.
            let mut between = usable.iter().copied().filter(|it| it.number > current.number);
            let offered = between.rfind(|it| keeps_up && !download.has_run_dry && is_offered(*it));
            return offered.or(newer).or(votes.choice);
        }
        let Some(newer) = newer else {
            return votes.choice.filter(|_| !is_offered(current)).or(Some(current));
        };
        // A newcomer is at the newest root without having had to move.
        let has_leader = stocks().any(|stock| {
            stock.pivot() == Some(newer.number)
                && stock.account_cells() * 2 >= download.account_cells
        });
        let since = *self.waiting_since.get_or_insert(now);
        let is_due = has_leader
            || now >= since + self.lots.wait(newer.number, peers.traders(now), self.longest_wait);
        let is_left = common >= Some(newer.number) && (keeps_up || is_dropped);
        // Blocks take a complete store on for much less than a move costs.
        let is_ending = inputs.seconds_left < (self.longest_wait * 2).as_secs_f64() && !is_dropped;
        Some(if is_left || (inputs.may_advance && is_due && !is_ending) { newer } else { current })
    }
}

/// Whether a `pivot` that fellows offer is worth keeping against the votes. Joiners that have just finished hold only
/// the newest roots, and soon outnumber the first servers. And once those have gone, any stranger is a majority.
/// So only peers that have had the pivot count, and it stays while at least half of them still do.
fn is_alive(pivot: Pivot, peers: &Peers, now: Duration) -> bool {
    let mut proven = peers.all().filter(|peer| peer.has_delivered());
    if proven.clone().all(Peer::is_fellow) {
        return proven.any(|peer| peer.has_lately_delivered(now));
    }
    let holds = |peer: &&Peer| {
        peer.holdings().has_root(pivot.number) || peer.finished_at() == Some(pivot.number)
    };
    let has_dropped = |peer: &&Peer| !holds(peer) && peer.has_left(pivot.number, now);
    let holders: f64 = proven.filter(holds).map(|peer| peers.weight(peer)).sum();
    holders > 0.0 && holders >= peers.all().filter(has_dropped).map(|peer| peers.weight(peer)).sum()
}

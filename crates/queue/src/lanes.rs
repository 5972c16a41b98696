//! The order in which connections send: by class, within a class by rank, and within a rank by address.
//!
//! Classes and ranks have weights, so none is ever starved, and what one leaves goes to the others.

use std::collections::BTreeMap;

use larkspur_wire::{Host, PeerId, Subnet};

use crate::class::Class;
use crate::fair::FairQueue;

/// By [`Class`]. Control messages are so few that they always go next, and a flood of them still leaves
/// the others a quarter. State has a quarter against blocks.
pub(crate) const CLASS_WEIGHTS: [f64; 3] = [12.0, 3.0, 1.0];

/// By [`Rank`]. Anyone can dial us, so all who have done no more than that share at most an eighth.
const RANK_WEIGHTS: [f64; 3] = [4.0, 3.0, 1.0];

/// After this many early turns in a row, a lane gives one in order. So no gang of favourites stops the others.
const MAX_EARLY_TURNS: u8 = 7;

/// What a peer has done for us.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Rank {
    /// It has lately sent us data that verified.
    Giver,
    /// It wants a block, we chose it, and it is alone in its subnet. One with many keys is sure to be dialled.
    /// That counts for nothing with state, since joiners dial us.
    Dialled,
    Other,
}

/// Where a connection waits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lane {
    pub class: Class,
    pub rank: Rank,
}

/// The connections that have something to send.
#[derive(Debug)]
pub(crate) struct Lanes {
    classes: Shares,
    /// By class.
    ranks: [Shares; 3],
    /// By class and rank.
    queues: [[FairQueue<()>; 3]; 3],
    /// By rank, how many early turns blocks have had in a row.
    early_turns: [u8; 3],
}

impl Lanes {
    pub(crate) fn new() -> Self {
        Self {
            classes: Shares::default(),
            ranks: Default::default(),
            queues: [(); 3].map(|()| [(); 3].map(|()| FairQueue::unbounded())),
            early_turns: [0; 3],
        }
    }

    pub(crate) fn waiting(&self, class: Class) -> impl Iterator<Item = PeerId> {
        self.queues[class as usize].iter().flat_map(FairQueue::waiting_peers)
    }

    pub(crate) fn push(&mut self, lane: Lane, peer: PeerId, host: Host) {
        let queue = &mut self.queues[lane.class as usize][lane.rank as usize];
        if !queue.contains(peer) {
            queue.add(peer, host);
        }
        queue.push(peer, 0, ()).expect("the peer was added, and the queue has no bound");
    }

    /// Takes the next of the connections that are `ready`, and charges it its `cost`. With blocks, the one of a
    /// rank with the most `progress` goes early, of those that are less than `most_lead` ahead of their share.
    pub(crate) fn pop(
        &mut self,
        ready: impl Fn(PeerId) -> bool,
        cost: impl FnOnce(PeerId) -> u64,
        progress: impl Fn(PeerId) -> usize,
        most_lead: u64,
    ) -> Option<PeerId> {
        for class in self.classes.order() {
            for rank in self.ranks[class].order() {
                let weight = self.rank_weight(class, rank);
                let queue = &mut self.queues[class][rank];
                let is_block = class == Class::Block as usize;
                let may_be_early =
                    is_block && !queue.is_empty() && self.early_turns[rank] < MAX_EARLY_TURNS;
                let mut early = None;
                if may_be_early {
                    let favourite = queue
                        .waiting_peers()
                        .filter(|it| progress(*it) > 0 && ready(*it) && queue.lead(*it) < most_lead)
                        .max_by_key(|it| progress(*it));
                    early = favourite.and_then(|peer| queue.pop_early(peer));
                }
                let is_early = early.is_some();
                let Some((turn, ())) = early.or_else(|| queue.pop(&ready)) else { continue };
                if is_block {
                    self.early_turns[rank] = if is_early { self.early_turns[rank] + 1 } else { 0 };
                }
                let peer = turn.peer();
                let cost = cost(peer);
                queue.charge(turn, cost);
                self.ranks[class].charge(rank, cost as f64 / weight);
                self.classes.charge(class, cost as f64 / CLASS_WEIGHTS[class]);
                return Some(peer);
            }
        }
        None
    }

    /// Takes `peer` out of `lane`, and `refund` off what it was charged there.
    pub(crate) fn withdraw(&mut self, lane: Lane, peer: PeerId, refund: u64) {
        let class = lane.class as usize;
        let rank = lane.rank as usize;
        self.ranks[class].charged[rank] -= refund as f64 / self.rank_weight(class, rank);
        self.classes.charged[class] -= refund as f64 / CLASS_WEIGHTS[class];
        self.queues[class][rank].withdraw(peer, refund);
    }

    pub(crate) fn remove(&mut self, peer: PeerId) {
        self.queues.iter_mut().flatten().for_each(|queue| queue.remove(peer));
    }

    fn rank_weight(&self, class: usize, rank: usize) -> f64 {
        rank_weight(rank, self.queues[class].each_ref().map(FairQueue::waiting_subnets))
    }
}

/// The weight of `rank`, given how many `subnets` each has. It is cut if a higher rank has more of them, so that
/// each of those still goes before each of its own.
fn rank_weight(rank: usize, subnets: [usize; 3]) -> f64 {
    let own = subnets[rank].max(1);
    let most = subnets[..rank].iter().fold(own, |most, count| most.max(*count));
    RANK_WEIGHTS[rank] * own as f64 / most as f64
}

/// The share of the link that the lanes would give each of these `connections`, if all wanted more.
pub(crate) fn shares(connections: &[(Lane, Host)]) -> Vec<f64> {
    let mut counts: [[BTreeMap<Subnet, BTreeMap<Host, usize>>; 3]; 3] = Default::default();
    let mut class_weights = [0.0; 3];
    for (lane, host) in connections {
        let subnets = &mut counts[lane.class as usize][lane.rank as usize];
        *subnets.entry(host.subnet()).or_default().entry(*host).or_default() += 1;
        class_weights[lane.class as usize] = CLASS_WEIGHTS[lane.class as usize];
    }
    let share = |(lane, host): &(Lane, Host)| {
        let class = lane.class as usize;
        let rank = lane.rank as usize;
        let subnets = counts[class].each_ref().map(BTreeMap::len);
        let ranks = (0..3).filter(|rank| subnets[*rank] > 0);
        let all_ranks: f64 = ranks.map(|rank| rank_weight(rank, subnets)).sum();
        let hosts = &counts[class][rank][&host.subnet()];
        let of_class = class_weights[class] / class_weights.iter().sum::<f64>();
        let of_rank = rank_weight(rank, subnets) / all_ranks;
        of_class * of_rank / (subnets[rank] * hosts.len() * hosts[host]) as f64
    };
    connections.iter().map(share).collect()
}

/// Start-time fair queueing among three parties. Each is charged its bytes divided by its weight.
#[derive(Debug, Default)]
struct Shares {
    /// What each has been charged beyond the party served last, when its turn came. None counts as less than zero.
    charged: [f64; 3],
}

impl Shares {
    fn order(&self) -> [usize; 3] {
        let mut order = [0usize, 1, 2];
        order.sort_by(|a, b| self.charged[*a].max(0.0).total_cmp(&self.charged[*b].max(0.0)));
        order
    }

    fn charge(&mut self, party: usize, cost: f64) {
        let floor = self.charged[party].max(0.0);
        self.charged = self.charged.map(|charged| (charged - floor).max(0.0));
        self.charged[party] += cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Who has each of 200 turns, if two always want blocks and the second is the favourite.
    fn turns(most_lead: u64) -> Vec<PeerId> {
        let (mut lanes, lane) = (Lanes::new(), Lane { class: Class::Block, rank: Rank::Other });
        let host = |peer: PeerId| Host::of([10, peer as u8, 0, 1].into());
        (0..2).for_each(|peer| lanes.push(lane, peer, host(peer)));
        let turn = |_| {
            let peer = lanes.pop(|_| true, |_| 1, |peer| peer as usize, most_lead).unwrap();
            lanes.push(lane, peer, host(peer));
            peer
        };
        (0..200).map(turn).collect()
    }

    #[test]
    fn a_favourite_goes_first_but_leaves_every_eighth_turn() {
        assert!(turns(u64::MAX).chunks(8).all(|turns| turns == [1, 1, 1, 1, 1, 1, 1, 0]));
    }

    #[test]
    fn a_favourite_gets_no_further_ahead_than_its_lead_and_the_other_makes_up_for_it() {
        let mut lead = 0;
        let leads = Vec::from_iter(turns(20).into_iter().map(|peer| {
            lead += if peer == 1 { 1 } else { -1 };
            lead
        }));
        assert!(leads.iter().all(|lead| *lead <= 20) && leads.contains(&0), "{leads:?}");
    }
}

//! The order in which connections send: by class, within a class by rank, and within a rank by address.
//!
//! Classes and ranks have weights, so none is ever starved, and what one leaves goes to the others.

use larkspur_wire::{Host, PeerId};

use crate::class::Class;
use crate::fair::FairQueue;

/// By [`Class`]. Control messages are so few that they always go next, and a flood of them still leaves
/// the others a quarter. State has a quarter against blocks.
pub(crate) const CLASS_WEIGHTS: [u64; 3] = [12, 3, 1];

/// By [`Rank`]. Anyone can dial us, so all who have done no more than that share an eighth.
const RANK_WEIGHTS: [u64; 3] = [4, 3, 1];

/// A multiple of every weight.
const WEIGHT_SCALE: u64 = 12;

/// What a peer has done for us.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Rank {
    /// It has lately sent us data that verified.
    Giver,
    /// We chose it, and it is alone in its subnet. One with many keys is sure to be dialled.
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
}

impl Lanes {
    pub(crate) fn new() -> Self {
        Self {
            classes: Shares::new(CLASS_WEIGHTS),
            ranks: [(); 3].map(|()| Shares::new(RANK_WEIGHTS)),
            queues: [(); 3].map(|()| [(); 3].map(|()| FairQueue::unbounded())),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.queues.iter().flatten().all(FairQueue::is_empty)
    }

    pub(crate) fn has_waiting(&self, class: Class) -> bool {
        !self.queues[class as usize].iter().all(FairQueue::is_empty)
    }

    pub(crate) fn push(&mut self, lane: Lane, peer: PeerId, host: Host) {
        let queue = &mut self.queues[lane.class as usize][lane.rank as usize];
        if !queue.contains(peer) {
            queue.add(peer, host);
        }
        queue.push(peer, 0, ()).expect("the peer was added, and the queue has no bound");
    }

    /// Takes the next of the connections that are `ready`, and charges it its `cost`.
    pub(crate) fn pop(
        &mut self,
        ready: impl Fn(PeerId) -> bool,
        cost: impl FnOnce(PeerId) -> u64,
    ) -> Option<PeerId> {
        for class in self.classes.order() {
            for rank in self.ranks[class].order() {
                let queue = &mut self.queues[class][rank];
                let Some((turn, ())) = queue.pop(&ready) else { continue };
                let peer = turn.peer();
                let cost = cost(peer);
                queue.charge(turn, cost);
                self.ranks[class].charge(rank, cost);
                self.classes.charge(class, cost);
                return Some(peer);
            }
        }
        None
    }

    /// Takes `peer` out of `lane`, and `refund` off what it was charged there.
    pub(crate) fn withdraw(&mut self, lane: Lane, peer: PeerId, refund: u64) {
        let class = lane.class as usize;
        self.queues[class][lane.rank as usize].withdraw(peer, refund);
        self.ranks[class].refund(lane.rank as usize, refund);
        self.classes.refund(class, refund);
    }

    pub(crate) fn remove(&mut self, peer: PeerId) {
        self.queues.iter_mut().flatten().for_each(|queue| queue.remove(peer));
    }
}

/// Start-time fair queueing among three parties with weights.
#[derive(Debug)]
struct Shares {
    weights: [u64; 3],
    charged: [u64; 3],
    /// What the party served last had been charged when its turn came. None counts as less.
    floor: u64,
}

impl Shares {
    fn new(weights: [u64; 3]) -> Self {
        Self { weights, charged: [0; 3], floor: 0 }
    }

    fn order(&self) -> [usize; 3] {
        let mut order = [0, 1, 2];
        order.sort_by_key(|&party| self.charged[party].max(self.floor));
        order
    }

    fn charge(&mut self, party: usize, cost: u64) {
        self.floor = self.charged[party].max(self.floor);
        self.charged[party] = self.floor + self.weighted(party, cost);
    }

    fn refund(&mut self, party: usize, cost: u64) {
        self.charged[party] = self.charged[party].saturating_sub(self.weighted(party, cost));
    }

    fn weighted(&self, party: usize, cost: u64) -> u64 {
        cost * (WEIGHT_SCALE / self.weights[party])
    }
}

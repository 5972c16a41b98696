//! Whether our uplink is *thin*: too slow for all the followers that would ask us for a new block.
//!
//! The kernel takes a whole block at once, so only its receiver can tell us that it has arrived. A *probe*
//! follows each block: a request with a random id, which nobody can answer before the block has come. The
//! blocks that we fetch count too, so that we know of a jam before we add to it.
//!
//! A gang can be as slow as it likes. So only peers that we dialled count, nearly two thirds of those must
//! have been slow, and any peer to which a block gets quickly refutes them all. But one block can be quick
//! by luck. So if most of those that we dialled have been slow, it takes a few to refute them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_wire::{PeerId, Subnet};

use super::fetcher::CROWDED_RATE;
use crate::engine::QUIET_ROOTS;
use crate::peers::{Connection, GANG_SHARE, quantile};

/// A block is slow if it takes over one part in this many of a root interval.
const SLOW_PARTS: u32 = 4;

/// It is quick if it takes at most one part in this many. Between the two nothing changes, since blocks
/// that are sent one at a time arrive sooner than the same uplink could bring them to all who ask.
const QUICK_PARTS: u32 = 6;

/// A peer has this many times as long to get a block as blocks usually take.
const TURN_FACTOR: f64 = 1.25;

/// That is at most this share of a root interval, since the few that have been timed may be a gang. If most
/// are slow it may be longer, to let the blocks through that are on their way already.
const MAX_TURN_SHARE: f64 = 0.5;
const MAX_SWAMPED_TURN_SHARE: f64 = 2.0;

/// What was quick before a jam is forgotten at most once in this many root intervals, since a gang
/// could otherwise keep honest peers from counting.
const FORGET_ROOTS: u32 = 16;

/// The uplink is *swamped* only if peers in this many subnets are slow, since fewer may have thin links of
/// their own. As many must then be quick to refute them.
const LEAST_WITNESSES: usize = 3;

/// How long blocks have taken between us and each peer.
#[derive(Debug)]
pub(super) struct Uplink {
    root_interval: Duration,
    links: BTreeMap<PeerId, Link>,
    forgot_at: Option<Duration>,
    has_been_quick: bool,
    is_thin: bool,
    /// Whether most of the peers that we dialled were slow at the last review.
    is_swamped: bool,
    /// The subnets to which blocks have got quickly since the last refutation.
    refuters: BTreeSet<Subnet>,
}

#[derive(Debug)]
struct Link {
    connection: Connection,
    sending: Option<Sending>,
    /// How long the last block took, in either direction.
    took: Option<Duration>,
}

/// A block that a peer has asked for, and is not known to have yet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sending {
    /// The id of the probe that follows it.
    pub probe: u64,
    /// Whether its time shows anything about our uplink.
    pub is_timed: bool,
    /// Whether it is far smaller than other recent blocks. It then shows nothing by being quick.
    pub is_small: bool,
    pub since: Duration,
}

impl Uplink {
    pub(super) fn new(root_interval: Duration) -> Self {
        Self {
            root_interval,
            links: BTreeMap::new(),
            forgot_at: None,
            has_been_quick: false,
            is_thin: false,
            is_swamped: false,
            refuters: BTreeSet::new(),
        }
    }

    pub(super) fn add_peer(&mut self, peer: PeerId, connection: Connection) {
        self.links.insert(peer, Link { connection, sending: None, took: None });
    }

    pub(super) fn remove_peer(&mut self, peer: PeerId) {
        self.links.remove(&peer);
    }

    /// Notes that `peer` is being sent a block.
    pub(super) fn on_sending(&mut self, peer: PeerId, sending: Sending) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.sending.get_or_insert(sending);
        }
    }

    /// Whether a reply of `peer` with this `id` answers our probe.
    pub(super) fn is_probe(&self, peer: PeerId, id: u64) -> bool {
        self.links.get(&peer).and_then(|link| link.sending).is_some_and(|it| it.probe == id)
    }

    /// Notes that `peer` has answered our probe.
    pub(super) fn on_arrived(&mut self, peer: PeerId, now: Duration) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let Some(sent) = link.sending.take() else { return };
        let took = now - sent.since;
        if !sent.is_timed || (sent.is_small && took <= self.root_interval / SLOW_PARTS) {
            return;
        }
        link.took = Some(took);
        if took > self.root_interval / QUICK_PARTS {
            return;
        }
        self.refuters.insert(link.connection.subnet);
        if !self.is_swamped || self.refuters.len() >= LEAST_WITNESSES {
            self.refuters.clear();
            self.has_been_quick = true;
            for link in self.links.values_mut() {
                link.took = link.took.map(|before| before.min(took));
            }
        }
    }

    /// Notes how long `peer` `took` to send us a block, and by how many roots we were `behind` without it.
    pub(super) fn on_fetched(
        &mut self,
        peer: PeerId,
        took: Duration,
        is_small: bool,
        behind: u64,
        now: Duration,
    ) {
        let slow = self.root_interval / SLOW_PARTS;
        if is_small && took <= slow {
            return;
        }
        // No gang can put us this far behind on a network that is quick.
        if took > slow
            && behind >= QUIET_ROOTS.into()
            && self.forgot_at.is_none_or(|at| now >= at + self.root_interval * FORGET_ROOTS)
        {
            self.forgot_at = Some(now);
            for link in self.links.values_mut() {
                link.took = link.took.filter(|took| *took > slow);
            }
        }
        if let Some(link) = self.links.get_mut(&peer) {
            link.took = Some(took);
        }
    }

    /// Forgets how long blocks have taken, and are taking, since that shows nothing about the link.
    pub(super) fn forget_times(&mut self) {
        for link in self.links.values_mut() {
            link.took = None;
            if let Some(sending) = &mut link.sending {
                sending.is_timed = false;
            }
        }
    }

    /// Whether a block is on its way to `peer`.
    pub(super) fn is_sending_to(&self, peer: PeerId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.sending.is_some())
    }

    /// How long the blocks that are on their way should take, at `block_time` each. If turns were shorter, each
    /// would add to a jam nearly as fast as it cleared. But a gang may not be reading its own, so this
    /// makes no turn longer than a root interval, and a block that has taken very long does not count.
    pub(super) fn time_to_clear(&self, block_time: Duration, now: Duration) -> Duration {
        let very_long = self.root_interval.mul_f64(MAX_SWAMPED_TURN_SHARE);
        let sending = self.links.values().filter_map(|link| link.sending);
        let count = sending.filter(|it| now < it.since + very_long).count();
        (block_time * count as u32).min(self.root_interval).max(block_time)
    }

    /// The least time between two offers of a block of `bytes`. It takes many seconds to clear a jam, so
    /// offers are slow until one block has been quick.
    pub(super) fn least_turn(&self, bytes: u64) -> Duration {
        if self.has_been_quick {
            return Duration::ZERO;
        }
        Duration::from_secs_f64(bytes as f64 / CROWDED_RATE).min(self.root_interval / SLOW_PARTS)
    }

    /// Whether it was thin at the last review.
    pub(super) fn is_thin(&self) -> bool {
        self.is_thin
    }

    /// How long one peer may have the uplink for a block, if it is thin.
    pub(super) fn review(&mut self, now: Duration) -> Option<Duration> {
        let limit = self.root_interval / if self.is_thin { QUICK_PARTS } else { SLOW_PARTS };
        let time = |link: &Link| {
            let timed = link.sending.filter(|it| it.is_timed);
            let waited = timed.map(|it| now - it.since).filter(|waited| *waited > limit);
            (link.connection.subnet, link.took.max(waited))
        };
        let times = || self.links.values().filter(|link| link.connection.dialled).map(time);
        (self.is_thin, self.is_swamped) = (false, false);
        // This spares most nodes the sorting.
        if times().all(|(_, time)| time <= Some(limit)) {
            return None;
        }
        let known = times().filter(|(_, time)| time.is_some());
        let usual = quantile(by_subnet(known.collect()), GANG_SHARE)?.filter(|it| *it > limit)?;
        self.is_thin = true;
        let most_are_slow = quantile(by_subnet(times().collect()), 0.5)? > Some(limit);
        let slow = times().filter(|(_, time)| *time > Some(limit));
        let witnesses: BTreeSet<_> = slow.map(|(subnet, _)| subnet).collect();
        self.is_swamped = most_are_slow && witnesses.len() >= LEAST_WITNESSES;
        let share = if most_are_slow { MAX_SWAMPED_TURN_SHARE } else { MAX_TURN_SHARE };
        Some(usual.mul_f64(TURN_FACTOR).min(self.root_interval.mul_f64(share)))
    }
}

/// Weighs `values` so that each subnet counts once.
fn by_subnet<T>(values: Vec<(Subnet, T)>) -> Vec<(T, f64)> {
    let mut counts = BTreeMap::<Subnet, f64>::new();
    values.iter().for_each(|(subnet, _)| *counts.entry(*subnet).or_default() += 1.0);
    values.into_iter().map(|(subnet, value)| (value, 1.0 / counts[&subnet])).collect()
}

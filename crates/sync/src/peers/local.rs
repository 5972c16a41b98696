//! Taking state from the operator's own servers first, so that next to nothing crosses the link to the others.
//!
//! A peer is *local* if it is near or named. That earns it no trust: the others are spared only while local servers
//! are far faster than all of them together, by answers that verified, and none of those is late or failing.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_wire::PeerId;

use super::nearest::nearness;
use super::{Peer, Peers};

/// The others are spared while local servers are this many times as fast. A join then takes at most a quarter longer.
const SPARING_FACTOR: f64 = 4.0;

/// A peer that has had only small requests seems slower than it is. So after this long, and then at this interval, all
/// are used for a trial, in which their requests grow to full size.
const FIRST_TRIAL: Duration = Duration::from_secs(3);
const TRIAL_INTERVAL: Duration = Duration::from_secs(20);
const TRIAL_TIME: Duration = Duration::from_secs(1);

/// Which peers are asked for no state, because local servers do better.
#[derive(Debug, Default)]
pub(crate) struct LocalFirst {
    /// When the next trial begins, once any peer has been spared.
    trial_at: Option<Duration>,
}

impl LocalFirst {
    /// The peers that are spared now, while state is fetched at the root of number `pivot`.
    pub(crate) fn spared(&mut self, peers: &Peers, pivot: u64, now: Duration) -> BTreeSet<PeerId> {
        let is_near = nearness(peers, now);
        let is_local = |peer: &Peer| peer.is_named() || is_near(peer);
        let servers = peers.all().filter(|peer| is_local(peer) && peer.holdings().has_root(pivot));
        let rate = |peer: &Peer| peer.pace().measured_rate();
        let has_room = |peer: &&Peer| !peer.conduct().is_resting(now) && !peer.is_overdrawn(now);
        let local_rate: f64 = servers.clone().filter(has_room).filter_map(rate).sum();
        let others = peers.iter().filter(|(_, peer)| !is_local(peer) && rate(peer).is_some());
        let others_rate: f64 = others.clone().filter_map(|(_, peer)| rate(peer)).sum();
        let is_enough = local_rate > others_rate * SPARING_FACTOR
            && servers.clone().all(|peer| peer.conduct().is_good());
        if !is_enough || self.is_on_trial(now) {
            return BTreeSet::new();
        }
        others.map(|(id, _)| id).collect()
    }

    fn is_on_trial(&mut self, now: Duration) -> bool {
        let trial_at = self.trial_at.get_or_insert(now + FIRST_TRIAL);
        if now >= *trial_at + TRIAL_TIME {
            *trial_at = now + TRIAL_INTERVAL;
        }
        now >= *trial_at
    }
}

//! Fetching a new block from the nearest peers, so that about one copy crosses a site's link or leaves a crowd's servers.
//!
//! The node that had the last block before any of its near peers *leads*, and fetches the next from afar. The others wait
//! for it. If it fails them they all go afar, and the first to finish leads from then on. So nobody has to be elected,
//! and near peers that lie or have gone can delay a block by half a root interval at most.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_chain::Header;
use larkspur_wire::PeerId;

use super::{Peer, Peers};

/// A peer is near if it has ever answered this quickly, which no peer in another city can feign.
const NEAR_ROUND_TRIP: Duration = Duration::from_millis(5);

/// Unless some peer is this far away, there is no link to spare.
const FAR_ROUND_TRIP: Duration = Duration::from_millis(15);

/// Which peers are asked for the newest block.
#[derive(Debug)]
pub(crate) struct Nearest {
    root_interval: Duration,
    /// The near peers that had the last block before us. We lead if none of them is left.
    ahead: Vec<PeerId>,
    /// The number of the block that is awaited, and since when any peer has offered it.
    awaited: Option<u64>,
    offered_at: Option<Duration>,
}

/// What [`Nearest`] goes by.
pub(crate) struct Awaiting<'a> {
    /// The newest header, if its block is the only one that is wanted and has not come.
    pub header: Option<&'a Header>,
    pub has_come: &'a dyn Fn(u64) -> bool,
    /// Whether we trade with fellow joiners.
    pub is_sharing: bool,
    pub now: Duration,
    pub unix_ms: u64,
}

impl Nearest {
    pub(crate) fn new(root_interval: Duration) -> Self {
        Self { root_interval, ahead: Vec::new(), awaited: None, offered_at: None }
    }

    /// Tells each of `peers` whether it is passed over for now.
    pub(crate) fn review(&mut self, peers: &mut Peers, awaiting: &Awaiting<'_>) {
        let Awaiting { header, has_come, is_sharing, now, unix_ms } = *awaiting;
        let number = header.map(|header| header.number);
        if number.is_none() && self.awaited.is_none() {
            return;
        }
        let is_near = nearness(peers, now);
        if self.awaited != number {
            if let Some(last) = self.awaited.filter(|last| has_come(*last)) {
                let ahead =
                    peers.iter().filter(|(_, it)| is_near(it) && it.holdings().has_block(last));
                self.ahead = ahead.map(|(id, _)| id).collect();
            }
            self.awaited = number;
            self.offered_at = None;
        }
        let offers = |peer: &Peer| number.is_some_and(|it| peer.holdings().has_block(it));
        if peers.all().any(offers) {
            self.offered_at.get_or_insert(now);
        }
        // By the header's age, so that the waits of the nodes on a block's way cannot add up.
        let age = header.map(|it| Duration::from_millis(unix_ms.saturating_sub(it.timestamp_ms)));
        let has_time = age
            .is_some_and(|age| age < self.root_interval * (1 + u32::from(is_sharing)))
            && self.offered_at.is_none_or(|at| now < at + self.root_interval / 2);

        let has_near = peers.all().any(&is_near);
        let is_preferred = |peer: &Peer| match has_near {
            true => is_near(peer),
            false => is_sharing && peer.is_fellow() && peer.has_lately_delivered(now),
        };
        let follows = self.ahead.iter().filter_map(|id| peers.get(*id)).any(&is_near);
        let waits = has_time && (follows || peers.all().any(|it| is_preferred(it) && offers(it)));
        for (_, peer) in peers.iter_mut() {
            let is_passed_over = waits && !is_preferred(peer);
            peer.holdings_mut().pass_over_from(number.filter(|_| is_passed_over));
        }
    }
}

/// Tells which of `peers` are near and in good standing. One that has not been measured is taken to be like its subnet.
pub(super) fn nearness(peers: &Peers, now: Duration) -> impl Fn(&Peer) -> bool + use<> {
    let has_far = peers.all().any(|peer| peer.least_reply_time() > Some(FAR_ROUND_TRIP));
    let quick = peers.all().filter(|peer| has_far && peer.distance() < NEAR_ROUND_TRIP);
    let subnets = BTreeSet::from_iter(quick.map(|peer| peer.connection().subnet));
    move |peer| {
        subnets.contains(&peer.connection().subnet)
            && peer.least_reply_time().is_none_or(|time| time < FAR_ROUND_TRIP)
            && !peer.conduct().is_useless(super::PATIENCE, now)
    }
}

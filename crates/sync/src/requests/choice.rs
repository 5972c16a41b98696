//! The ways in which peers are compared: by rank, at random, and for a deadline.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use larkspur_wire::PeerId;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::peers::{GANG_SHARE, MIN_HURRIED_BYTES, Peer, Peers, quantile};
use crate::task::{Assignment, SMALL_REPLY_BYTES, Task};

/// A peer that has not been measured is taken to be an ordinary one, across an ocean on a home
/// line. A low guess would let the only measured peers be as slow as they liked.
const ORDINARY_ROUND_TRIP: Duration = Duration::from_millis(200);
const ORDINARY_RATE: f64 = 2e6;

/// One round asks for no more copies of blocks than our link carries in this many seconds, or than a small reply has.
const ROUND_SECONDS: f64 = 0.5;

/// A peer's place in the queue for new work: the least goes first. It is when the peer would deliver an
/// urgent request, so that both its round trip and its rate count. Only verified replies improve it.
pub(super) fn rank(
    peer: &Peer,
    is_hurried: bool,
    is_sharing: bool,
    now: Duration,
) -> (bool, Duration) {
    // With fellow joiners not all peers are kept busy, so each must get its turn, also one that has never had any.
    if is_sharing {
        return (false, peer.pace().next_turn());
    }
    let proven = peer.has_delivered() && peer.conduct().is_good();
    let bytes = if is_hurried { MIN_HURRIED_BYTES } else { peer.pace().urgent_bytes() };
    (!proven, peer.pace().due(bytes, now))
}

/// Draws one of `candidates` at random, giving each subnet the same chance. Rank plays no part,
/// because a gang can earn it.
///
/// Peers that have been `tried` come last, and before them those that are failing. The `first` draw
/// of a round is among the peers that we dialled, since anyone can fill our other places.
pub(super) fn draw(
    candidates: impl Iterator<Item = PeerId>,
    tried: &BTreeSet<PeerId>,
    first: bool,
    peers: &Peers,
    rng: &mut impl Rng,
) -> Option<PeerId> {
    let handicap = |id: &PeerId| {
        let peer = &peers[*id];
        (tried.contains(id), first && !peer.connection().dialled, !peer.conduct().is_good())
    };
    let mut candidates: Vec<_> = candidates.collect();
    let least = candidates.iter().map(handicap).min()?;
    candidates.retain(|id| handicap(id) == least);
    candidates.choose_weighted(rng, |id| peers.weight(&peers[*id])).ok().copied()
}

/// How many peers are asked at once for a task that so many have failed at.
///
/// Blocks cannot be cut, and all the copies of one may come together. On a slow link each would then be
/// late, and the next round wider still. That link is at least as fast as the fastest peer.
pub(super) fn round_width(assignment: &Assignment, failures: usize, peers: &Peers) -> usize {
    if failures == 0 || !matches!(assignment.task, Task::Blocks(_)) {
        return 1 + failures;
    }
    let rates = peers.all().filter_map(|peer| peer.pace().measured_rate());
    let room = rates.map(|rate| rate * ROUND_SECONDS).fold(SMALL_REPLY_BYTES as f64, f64::max);
    (room as usize / assignment.expected_bytes.max(1)).clamp(1, 1 + failures)
}

/// A random number that a peer keeps. It belongs to the subnet, so that coming back does not draw it again.
pub(super) fn ticket(peer: &Peer, seed: u64) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, peer.connection().subnet))
}

/// The median size of an urgent request, among the peers that have been measured.
pub(super) fn usual_request_bytes(peers: &Peers) -> usize {
    let measured = peers.all().filter(|peer| peer.pace().measured_rate().is_some());
    let sizes = measured.map(|peer| (peer.pace().urgent_bytes(), peers.weight(peer)));
    quantile(sizes.collect(), 0.5).unwrap_or(usize::MAX)
}

/// How long a good peer would take to send `bytes`: the fastest, once the fastest third is left out.
/// A gang of a third can move this only within the range of the honest peers' own times, whether it
/// is fast or slow.
///
/// Every peer counts, and not only those that offer the data, because a gang can offer it first. In
/// case most are slow on purpose, it is also at most twice the time of the fastest peer or of an
/// ordinary one, whichever is more.
pub(super) fn reference_time(bytes: usize, peers: &Peers) -> Duration {
    let time = |round_trip: Option<Duration>, rate: Option<f64>| {
        let seconds = bytes as f64 / rate.unwrap_or(ORDINARY_RATE).max(1.0);
        round_trip.unwrap_or(ORDINARY_ROUND_TRIP) + Duration::from_secs_f64(seconds)
    };
    let weighed = |peer: &Peer| {
        (time(peer.pace().round_trip(), peer.pace().measured_rate()), peers.weight(peer))
    };
    let times: Vec<_> = peers.all().map(weighed).collect();
    let fastest = times.iter().map(|(time, _)| *time).min().unwrap_or_default();
    let cap = fastest.max(time(None, None)) * 2;
    quantile(times, GANG_SHARE).map_or(cap, |time| time.min(cap))
}

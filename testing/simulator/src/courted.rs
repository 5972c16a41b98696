//! Networks in which a third of the peers serve a join best, so as to be kept, and lag once it is over.
//!
//! In all others a laggard dials the node, and lags from the start. So it gains nothing by a rule that favours
//! some of the peers that the node dials. These have seeds of their own, and every earlier seed keeps its network.

use std::time::Duration;

use larkspur_adversary::{Behaviour, spread};
use rand::Rng;

use crate::setup::{Fault, Kind, PeerSetup, Setup, own_rng};
use crate::wide::FIRST_WIDE_SEED;

/// The networks of the seeds from this one up to the wide ones are courted.
pub(crate) const FIRST_COURTED_SEED: u64 = 3_000_000_000_000;

const STREAM: u64 = 15;

/// A joiner has dialled every peer within this time.
const DIALLING: Duration = Duration::from_secs(2);

/// In this time after that it has synced, and dropped the peers that it does not keep.
const CHOOSING: Duration = Duration::from_secs(13);

impl Setup {
    pub(crate) fn is_courted(&self) -> bool {
        (FIRST_COURTED_SEED..FIRST_WIDE_SEED).contains(&self.seed)
    }

    /// Keeps the first peer, and replaces the others by its copies and by half as many fast laggards.
    pub(crate) fn make_courted(&mut self) {
        let rng = &mut own_rng(self.seed, STREAM);
        // A follower's lag is checked only if it has blocks. A restart would forget who was fast, and another
        // joiner would be a fast honest peer.
        (self.root_source, self.reorganises, self.peers[0].has_blocks) = (false, false, true);
        self.joiners.truncate(1);

        // The join lasts until it has dialled all peers, and has enough requests for each laggard to stand out.
        (self.discovery_ms, self.freeloaders_dial) = (2, false);
        let at = self.joiners[0] + Duration::from_millis(1);
        self.faults = vec![Fault { at, lasts: DIALLING, joiner: 0, kind: Kind::DiskStall }];
        self.shape.accounts += spread(800..2_000, rng);
        (self.checkpoint_bytes, self.max_request_bytes) =
            (spread(64_000..200_000, rng) as usize, 1_000);

        let turns_after = at + DIALLING + CHOOSING + self.root_interval * rng.random_range(0..8);
        self.calm = turns_after + self.root_interval * rng.random_range(8..16);
        // A few laggards with no limit would do all the work, and leave the others no faster than an honest peer.
        self.peers[0].bytes_per_second = 30_000;
        let bytes_per_second = spread(60_000..200_000, rng);
        let fast = self.fast_peer(Behaviour::Laggard);
        let laggard = PeerSetup { turns_after, bytes_per_second, ..fast };
        // Not all get work, and those that do must be able to take all twelve slots that a follower dials for.
        let laggards = rng.random_range(20..=28);
        self.max_peers = 3 * laggards;
        self.peers = vec![self.peers[0].clone(); 2 * laggards];
        self.peers.extend(vec![laggard; laggards]);
    }
}

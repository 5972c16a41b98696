//! Networks whose honest peer is far away or late, and whose trees are deep.
//!
//! In all others a heal is over before the next root, so nothing that cuts it short can matter. These
//! have seeds of their own, and every earlier seed keeps its network.

use std::ops::Range;

use larkspur_adversary::{Behaviour, spread};
use rand::Rng;

use crate::lonely::FIRST_LONELY_SEED;
use crate::setup::{PeerSetup, Setup, own_rng};

/// The networks of the seeds from this one up to the lonely ones are distant.
pub(crate) const FIRST_DISTANT_SEED: u64 = 1_000_000_000_000;

const STREAM: u64 = 13;

/// The round trip to the first peer, in root intervals. A heal from it then outlasts a root or two, and
/// can still end while its root is fresh.
const ROUND_TRIP: Range<f64> = 0.25..0.6;

/// The most that the first peer is behind, in root intervals.
const MAX_LAG: f64 = 2.5;

impl Setup {
    pub(crate) fn is_distant(&self) -> bool {
        (FIRST_DISTANT_SEED..FIRST_LONELY_SEED).contains(&self.seed)
    }

    /// Moves the first peer away, and may add a majority whose answers are true and of little use.
    pub(crate) fn make_distant(&mut self) {
        let rng = &mut own_rng(self.seed, STREAM);
        let (short, long) = (self.store.retained_roots, spread(64..129, rng));
        self.store.retained_roots = long;
        self.shape.clustered = 0.5;
        let keeps_blocks: bool = rng.random();
        let round_trip = self.root_interval.mul_f64(rng.random_range(ROUND_TRIP));
        let lag = self.root_interval.mul_f64(rng.random_range(0.01..MAX_LAG));
        for peer in &mut self.peers {
            if peer.window == short {
                peer.window = long;
            }
            if peer.behaviour == Behaviour::Honest {
                peer.round_trip = peer.round_trip.max(round_trip);
                peer.has_blocks &= keeps_blocks;
            }
        }
        let prompt = self.peers[0].clone();
        self.peers[0].lag = lag;
        let other = match rng.random_range(0..3) {
            0 => return,
            1 => PeerSetup { window: 1, has_blocks: false, ..prompt },
            _ => {
                let lag = self.root_interval * rng.random_range(9..long / 4);
                PeerSetup { lag, has_blocks: rng.random(), ..prompt }
            }
        };
        self.peers.extend(vec![other; self.peers.len().min(8) + 1]);
    }
}

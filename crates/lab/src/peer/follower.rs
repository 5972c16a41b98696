//! Whom a bad peer asks for the next blocks. No I/O and no clock.
//!
//! One request is open at a time. Those who say that they have the block are asked in turn.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use larkspur_net::PeerId;
use larkspur_wire::Request;

/// How long a source has to answer: several round trips, and less than a root interval.
const PATIENCE: Duration = Duration::from_secs(1);

/// Enough blocks to catch up quickly, and few enough to arrive within the patience.
const BATCH: u32 = 8;

#[derive(Default)]
pub(super) struct Follower {
    sources: BTreeMap<PeerId, RangeInclusive<u64>>,
    /// Who was asked last.
    asked: PeerId,
    /// When to ask another, unless blocks have come by then.
    deadline: Option<Instant>,
}

impl Follower {
    /// Notes which blocks a peer has, if any.
    pub(super) fn offer(&mut self, peer: PeerId, blocks: Option<RangeInclusive<u64>>) {
        match blocks {
            Some(blocks) => self.sources.insert(peer, blocks),
            None => self.sources.remove(&peer),
        };
    }

    /// Notes that a block has been applied.
    pub(super) fn advanced(&mut self) {
        self.deadline = None;
    }

    /// The request to send now for the blocks from `first` on, and to whom.
    pub(super) fn ask(&mut self, first: u64, now: Instant) -> Option<(PeerId, Request)> {
        if self.deadline.is_some_and(|deadline| now < deadline) {
            return None;
        }
        let able = self.sources.iter().filter(|(_, blocks)| blocks.contains(&first));
        self.asked = able.map(|(peer, _)| *peer).min_by_key(|peer| *peer <= self.asked)?;
        self.deadline = Some(now + PATIENCE);
        Some((self.asked, Request::Blocks { first, count: BATCH, bytes: u64::MAX }))
    }
}

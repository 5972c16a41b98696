//! A newer head on another branch may be an orphan that the node never saw, from a backend that is late.
//!
//! No answer tells that from a real reorganisation which some backend has not heard of. So while one *dissents*, by
//! still naming our head, neither head is read. That ends when the chain has a block of a later second.

use std::thread;
use std::time::{Duration, Instant};

use larkspur_chain::TrustedHeader;
use serde_json::json;

use super::Block;
use crate::source_client::{ATTEMPTS, SourceClient};

/// Backends have disagreed since our head was last told.
pub(super) struct Dispute {
    /// The time of the first rival.
    rival_ms: u64,
    last_dissent: Instant,
}

impl Dispute {
    /// The dispute over leaving `ours` for `rival`, if there is one. One that is `open` lasts for `patience` after a dissent.
    pub(super) fn over(
        source: &SourceClient,
        ours: &TrustedHeader,
        rival: &TrustedHeader,
        open: Option<Self>,
        patience: Duration,
    ) -> Option<Self> {
        let rival_ms = open.as_ref().map_or(rival.timestamp_ms, |open| open.rival_ms);
        // A branch that grows is alive, and a backend that is stuck must not keep the node from it.
        if rival.timestamp_ms > rival_ms {
            return None;
        }
        if any_dissents(source, ours) {
            return Some(Self { rival_ms, last_dissent: Instant::now() });
        }
        open.filter(|open| open.last_dissent.elapsed() < patience)
    }
}

fn any_dissents(source: &SourceClient, ours: &TrustedHeader) -> bool {
    let is_ours = |head: Block| head.hash == ours.hash() || head.parent_hash == ours.hash();
    let names_ours = || {
        source.call_unchecked("eth_getBlockByNumber", json!(["latest", false])).is_ok_and(is_ours)
    };
    thread::scope(|scope| {
        let calls = [(); ATTEMPTS].map(|()| scope.spawn(names_ours));
        calls.into_iter().any(|call| call.join().expect("a call does not panic"))
    })
}

//! A newer head on another branch may be an orphan that the node never saw, from a backend that is late.
//!
//! The header cannot show that, but other backends can. One *dissents* if it still names our head though the rival is
//! of the same second, or though it has the rival. It may be the late one itself, so neither head is read until the chain
//! has a block of a later second, or the dissent has ended.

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
        if any_dissents(source, ours, rival) {
            return Some(Self { rival_ms, last_dissent: Instant::now() });
        }
        open.filter(|open| open.last_dissent.elapsed() < patience)
    }
}

fn any_dissents(source: &SourceClient, ours: &TrustedHeader, rival: &TrustedHeader) -> bool {
    const BY_NUMBER: &str = "eth_getBlockByNumber";
    let latest = || json!(["latest", false]);
    let is_ours = |head: Block| head.hash == ours.hash() || head.parent_hash == ours.hash();
    let names_ours = || source.call_unchecked(BY_NUMBER, latest()).is_ok_and(is_ours);
    let is_ours_named = thread::scope(|scope| {
        let calls = [(); ATTEMPTS].map(|()| scope.spawn(names_ours));
        calls.into_iter().any(|call| call.join().expect("a call does not panic"))
    });
    let has_chosen_ours = |_| {
        let probe = ("eth_getBlockByHash", json!([rival.hash(), false]));
        match source.call_with_probe::<Option<Block>, _>(probe, (BY_NUMBER, latest())) {
            Ok(Some(probed)) => probed.probe.is_some() && probed.answer.is_ok_and(is_ours),
            _ => false,
        }
    };
    is_ours_named && (rival.timestamp_ms == ours.timestamp_ms || (0..ATTEMPTS).any(has_chosen_ours))
}

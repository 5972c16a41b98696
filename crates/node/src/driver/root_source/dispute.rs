//! A newer head on another branch may be an orphan that the node never saw, from a backend that is late.
//!
//! No answer tells that from a real reorganisation which some backend has not heard of. So while one *dissents*, by
//! still naming our head, neither head is read. That ends when the chain has a block of a later second.

use std::thread;
use std::time::{Duration, Instant};

use larkspur_chain::TrustedHeader;
use serde_json::json;

use super::Block;
use crate::source_client::{ATTEMPTS, SourceClient, SourceError};

/// A rival of our head has been named since that was last told.
pub(super) struct Dispute {
    /// The time of the first rival.
    rival_ms: u64,
    last_dissent: Option<Instant>,
    /// How often the source has named its head since then, and since any dissent. A call that fails is no agreement.
    answers: usize,
}

impl Dispute {
    pub(super) fn over(rival: &TrustedHeader) -> Self {
        Self { rival_ms: rival.timestamp_ms, last_dissent: None, answers: 0 }
    }

    /// Asks other backends, and fails unless `ours` may be left for `rival`. A dissent counts for `patience`.
    pub(super) fn settle(
        &mut self,
        source: &SourceClient,
        ours: &TrustedHeader,
        rival: &TrustedHeader,
        patience: Duration,
    ) -> Result<(), SourceError> {
        // A branch that grows is alive, and a backend that is stuck must not keep the node from it.
        if rival.timestamp_ms > self.rival_ms {
            return Ok(());
        }
        let mut failure = None;
        let mut has_dissent = false;
        for head in heads(source) {
            match head {
                Ok(head) if head.hash == ours.hash() || head.parent_hash == ours.hash() => {
                    has_dissent = true;
                }
                Ok(_) => self.answers += 1,
                Err(error) => failure = Some(error),
            }
        }
        if has_dissent {
            self.last_dissent = Some(Instant::now());
            self.answers = 0;
        }
        if self.last_dissent.is_some_and(|at| at.elapsed() < patience) {
            return Err(SourceError::Disagrees { ours: ours.number, rival: rival.number });
        }
        match failure {
            Some(failure) if self.answers < ATTEMPTS => Err(failure),
            _ => Ok(()),
        }
    }
}

fn heads(source: &SourceClient) -> [Result<Block, SourceError>; ATTEMPTS] {
    let ask = || source.call_unchecked("eth_getBlockByNumber", json!(["latest", false]));
    thread::scope(|scope| {
        let calls = [(); ATTEMPTS].map(|()| scope.spawn(ask));
        calls.map(|call| call.join().expect("a call does not panic"))
    })
}

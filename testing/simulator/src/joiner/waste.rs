//! The allowance for answers, judged from the wire: a peer whose answers prove nothing is soon asked no more.
//!
//! A true answer that stays within the size that was asked for is complete. Whatever a peer sends beyond
//! that one's size is waste, whichever way the node takes it.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_wire::{Allowance, Baseline, Class, Encoding, Raw, Request};

use crate::chain::Chain;

/// A node charges an answer only when it has verified it, and never if its store closes first. So it may
/// ask for this many wasteful ones while the allowance is overdrawn.
const MAX_EXCESS_ANSWERS: u32 = 24;

/// Two true answers may differ by this much.
const SLACK_BYTES: usize = 1_500;

/// What one connection to a bad peer has brought.
#[derive(Default)]
pub(super) struct Waste {
    /// Each open request, and whether the allowance was overdrawn when it was sent.
    asked: BTreeMap<u64, (Request, Encoding, bool)>,
    allowance: Allowance,
    excess_answers: u32,
}

impl Waste {
    pub(super) fn on_sent(&mut self, raw: &Raw, now: Duration) {
        // To any other request, an answer that is larger than the true one is a lie.
        if let Ok((id, encoding, request)) = Request::decode(raw)
            && matches!(request, Request::GetTrieDiffs { .. } | Request::GetHandovers { .. })
        {
            let is_overdrawn = self.allowance.is_overdrawn(Baseline::LEAST, now);
            self.asked.insert(id, (request, encoding, is_overdrawn));
            if !is_overdrawn {
                self.excess_answers = 0;
            }
        }
    }

    /// Takes in a message. Returns whether it is waste that the node should not have asked for.
    pub(super) fn on_message(&mut self, raw: &Raw, chain: &Chain, now: Duration) -> bool {
        let Ok(Class::Response { id }) = raw.class() else { return false };
        self.allowance.earn(raw.payload.len(), Baseline::LEAST, now);
        let Some((request, encoding, was_overdrawn)) = self.asked.remove(&id) else { return false };
        if raw.payload.len() <= SLACK_BYTES {
            return false;
        }
        let truth = chain.replica(Behaviour::Honest).answer(&request, encoding);
        let is_expired = truth.is_refusal() && request.root().is_some();
        let bytes = raw.payload.len().saturating_sub(truth.encode(id, encoding).payload.len());
        if is_expired || truth.bytes() as u64 > request.bytes() || bytes <= SLACK_BYTES {
            return false;
        }
        self.allowance.spend(bytes, Baseline::LEAST, now);
        was_overdrawn
    }

    /// Counts one such answer, and returns whether there have been too many.
    pub(super) fn count_excess(&mut self) -> bool {
        self.excess_answers += 1;
        self.excess_answers > MAX_EXCESS_ANSWERS
    }
}

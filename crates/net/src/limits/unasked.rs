//! How much of a message counts as sent unasked. A peer that sends too much of that loses its slot.

use larkspur_wire::Raw;

use super::MessageKind;

/// What joiners trade with counts for this part of its size. That allows 4 KiB of it a second, for hints
/// and for requests that are refused.
const TRADE_DIVISOR: usize = 8;

/// What one connection's requests have been paid for with, and what its headers have cost.
#[derive(Debug, Default)]
pub struct Unasked {
    covered_bytes: u64,
    /// The charge for its last headers, less all charges since.
    header_bytes: usize,
}

impl Unasked {
    /// The charge for a message of `bytes`, from a peer that has been sent `sent_bytes` in all.
    ///
    /// A node that `has_synced` is there to be asked. A joiner needs its downlink, so it takes as many bytes of
    /// requests that it can answer as it sends.
    pub fn charge(
        &mut self,
        message @ (_, raw, _): (MessageKind, Option<&Raw>, usize),
        sent_bytes: u64,
        has_synced: bool,
    ) -> usize {
        let bytes = self.unasked_bytes(message, sent_bytes, has_synced);
        self.header_bytes = match raw.is_some_and(Raw::announces_headers) {
            true => bytes,
            false => self.header_bytes.saturating_sub(bytes),
        };
        bytes
    }

    /// Whether an overdraft may be due to headers, which pay for themselves once they have been checked.
    pub fn may_owe_for_headers(&self) -> bool {
        self.header_bytes > 0
    }

    fn unasked_bytes(
        &mut self,
        (kind, raw, bytes): (MessageKind, Option<&Raw>, usize),
        sent_bytes: u64,
        has_synced: bool,
    ) -> usize {
        match kind {
            MessageKind::AwaitedReply => 0,
            MessageKind::Request if has_synced => 0,
            MessageKind::Request if raw.is_some_and(Raw::may_ask_a_joiner) => {
                let covered = sent_bytes.saturating_sub(self.covered_bytes).min(bytes as u64);
                self.covered_bytes += covered;
                (bytes - covered as usize).div_ceil(TRADE_DIVISOR)
            }
            MessageKind::Gossip if raw.is_some_and(Raw::is_hint) => bytes.div_ceil(TRADE_DIVISOR),
            MessageKind::Request | MessageKind::Gossip => bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_wire::{Encoding, Gossip, Request};

    use super::*;

    #[test]
    fn a_joiner_takes_requests_by_hash_for_what_it_sends_and_no_others() {
        let mut unasked = Unasked::default();
        let mut charge = |request: &Request, sent_bytes, has_synced| {
            let raw = request.encode(1, Encoding::Packed);
            unasked.charge((MessageKind::Request, Some(&raw), 800), sent_bytes, has_synced)
        };
        let by_hash = Request::GetTrees { trees: Vec::new(), bytes: 0 };
        let by_root = Request::GetTrieNodes { root: [1; 32].into(), paths: Vec::new(), bytes: 0 };
        assert_eq!(
            [0, 1200, 1200, 1200].map(|sent| charge(&by_hash, sent, false)),
            [100, 0, 50, 100]
        );
        assert_eq!([false, true].map(|has_synced| charge(&by_root, 9999, has_synced)), [800, 0]);
    }

    #[test]
    fn a_hint_costs_less_than_other_gossip() {
        let charges = [Gossip::HaveChunks(Vec::new()), Gossip::Headers(Vec::new())].map(|gossip| {
            Unasked::default().charge(
                (MessageKind::Gossip, Some(&gossip.encode()), 800),
                9999,
                false,
            )
        });
        assert_eq!(charges, [100, 800]);
    }
}

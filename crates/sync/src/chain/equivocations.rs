//! The record of validators who signed two headers that cannot both be in one chain.
//!
//! Every promise rests on their never doing so. An equivocation is therefore logged as an error, counted,
//! and passed on to all peers. While two fresh headers have one number, the node cannot tell which
//! is the network's, and does not call itself synced.

use std::collections::BTreeSet;

use alloy_primitives::{B256, hex};
use larkspur_chain::{Equivocation, Header, TrustedHeader};

/// The most equivocating headers that are remembered. It takes the validators' keys to make more.
const MAX_REMEMBERED: usize = 1024;

/// The equivocations that a node has seen since it started.
#[derive(Clone, Debug, Default)]
pub struct Equivocations {
    /// The number and hash of each header in them, so that none is checked or passed on twice.
    seen: BTreeSet<(u64, B256)>,
    count: u64,
    latest: Option<Equivocation>,
}

impl Equivocations {
    /// How many there have been.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The latest of them.
    pub fn latest(&self) -> Option<&Equivocation> {
        self.latest.as_ref()
    }

    pub(super) fn contains(&self, header: &Header) -> bool {
        !self.seen.is_empty() && self.seen.contains(&(header.number, header.hash()))
    }

    /// Records an equivocation, and returns whether it is a new one.
    pub(super) fn add(&mut self, equivocation: &Equivocation) -> bool {
        let Equivocation { first, second } = equivocation;
        if self.contains(first) && self.contains(second) {
            return false;
        }
        while self.seen.len() >= MAX_REMEMBERED {
            self.seen.pop_first();
        }
        self.seen.extend([first, second].map(|header| (header.number, header.hash())));
        self.count += 1;
        self.latest = Some(equivocation.clone());
        let evidence =
            |header: &TrustedHeader| hex::encode_prefixed(alloy_rlp::encode(header.signed()));
        tracing::error!(
            first = evidence(first),
            second = evidence(second),
            "the validators have equivocated: header {} ({}) and header {} ({}) cannot be in one chain",
            first.number,
            first.hash(),
            second.number,
            second.hash()
        );
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A header of number zero, which is made at this time.
    fn header(timestamp_ms: u64) -> TrustedHeader {
        let header = Header { timestamp_ms, ..Header::default() };
        TrustedHeader::vouched(header, header.hash())
    }

    fn between(first_ms: u64, second_ms: u64) -> Equivocation {
        Equivocation { first: header(first_ms), second: header(second_ms) }
    }

    #[test]
    fn an_equivocation_with_a_stale_header_is_counted() {
        for equivocation in [between(50, 100), between(100, 50)] {
            let mut seen = Equivocations::default();
            seen.add(&equivocation);
            assert_eq!((seen.count(), seen.latest()), (1, Some(&equivocation)));
        }
    }

    #[test]
    fn an_equivocation_is_new_unless_both_of_its_headers_have_been_seen_in_one() {
        let mut seen = Equivocations::default();
        let are_new = [(1, 2), (2, 1), (1, 3), (2, 3)]
            .map(|(first_ms, second_ms)| seen.add(&between(first_ms, second_ms)));
        assert_eq!(are_new, [true, false, true, false]);
    }
}

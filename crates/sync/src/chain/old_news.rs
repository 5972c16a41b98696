//! Gossip that gives a follower nothing to do.
//!
//! Every peer announces every root, and only the first few of them are needed. A step of the engine costs far more
//! than a message does, so the others can wait for the next step.

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_wire::{Class, Gossip, Raw};

/// Tells such gossip for a node that has, or has asked for, all that leads to its head.
#[derive(Clone, Copy, Debug)]
pub struct OldNews {
    number: u64,
    hash: B256,
}

impl OldNews {
    /// For a node with this `head`.
    pub fn up_to(head: &TrustedHeader) -> Self {
        Self { number: head.number, hash: head.hash() }
    }

    /// Whether `raw` only says that its sender is following too, and is not ahead.
    pub fn includes(&self, raw: &Raw) -> bool {
        if raw.class() != Ok(Class::Gossip) {
            return false;
        }
        let recent = self.number.saturating_sub(1)..=self.number;
        match Gossip::decode(raw) {
            Ok(Gossip::Headers(headers)) => {
                matches!(&headers[..], [only] if only.header.hash() == self.hash)
            }
            Ok(Gossip::Holding { roots: Some(roots), blocks: Some(blocks), .. }) => {
                *roots.end() <= self.number && recent.contains(blocks.end())
            }
            Ok(Gossip::HaveChunks(chunks)) => {
                matches!(chunks[..], [(number, _)] if number == self.number)
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_chain::{Header, SignedHeader};

    use super::*;

    #[test]
    fn a_newer_or_a_conflicting_header_and_a_peer_that_is_ahead_or_needs_us_are_news() {
        let head = Header { number: 10, ..Header::default() };
        let old_news = OldNews::up_to(&TrustedHeader::vouched(head, head.hash()));
        let header = |header| Gossip::Headers(vec![SignedHeader::sign(header, &[])]);
        let chunks = |number| Gossip::HaveChunks(vec![(number, (0..3).collect())]);
        let holding = |root: Option<u64>, block| Gossip::Holding {
            roots: root.map(|root| 0..=root),
            blocks: Some(0..=block),
            state_bytes: None,
        };
        for old in [header(head), chunks(10), holding(Some(9), 10), holding(Some(9), 9)] {
            assert!(old_news.includes(&old.encode()), "{old:?}");
        }
        for news in [
            header(Header { number: 11, ..head }),
            header(Header { timestamp_ms: 1, ..head }),
            chunks(11),
            holding(Some(10), 11),
            holding(Some(11), 10),
            holding(Some(5), 5),
            holding(None, 10),
        ] {
            assert!(!old_news.includes(&news.encode()), "{news:?}");
        }
    }
}

//! What is on our chain. This is the only walk over parent hashes.
//!
//! A link is a fact about a hash, so it counts wherever it was found: in a header that was heard of, in one whose
//! root is held, in the block log, or in a saved [`Skip`]. All but the first outlast a restart.

use alloy_primitives::B256;
use larkspur_chain::{SignedHeader, TrustedHeader};
use larkspur_store::Skip;

use super::reader::Snapshot;
use super::{Chain, Source};

/// Every floor is written with them, at 70 bytes each. A node that skips more often within a window heals to
/// each root, and a restart then hides its oldest.
const MAX_SKIPS: usize = 16;

impl Snapshot {
    /// The numbers and hashes of `head` and its ancestors, descending, as far as links are known.
    pub(super) fn line(&self, head: &TrustedHeader) -> impl Iterator<Item = (u64, B256)> {
        let mut skip = None;
        std::iter::successors(Some((head.number, head.hash())), move |&(number, hash)| {
            let before = number.checked_sub(1)?;
            skip = self.skips.iter().find(|skip| skip.to_hash == hash).or(skip);
            let known = if number == head.number { Some(head) } else { self.headers.get(number) };
            let parent = known.filter(|known| known.hash() == hash).map(|known| known.parent);
            match parent.or_else(|| self.stored.parent_of(number, hash)) {
                Some(parent) => Some((before, parent)),
                None => {
                    skip.filter(|skip| skip.from < number).map(|skip| (skip.from, skip.from_hash))
                }
            }
        })
    }

    /// See [`ChainReader::hash_at`](super::ChainReader::hash_at).
    pub(super) fn hash_at(&self, number: u64, head: &TrustedHeader) -> Option<B256> {
        let (found, hash) = self.line(head).find(|(found, _)| *found <= number)?;
        (found == number).then_some(hash)
    }
}

impl Chain {
    /// See [`ChainReader::hash_at`](super::ChainReader::hash_at).
    pub(crate) fn hash_at(&self, number: u64, head: &TrustedHeader) -> Option<B256> {
        self.known.hash_at(number, head)
    }

    /// The number of the base's oldest known ancestor, if a header for it would fit in the window. It has the next link.
    pub(crate) fn missing_link(&self) -> Option<u64> {
        let (number, _) = self.known.line(self.base()?).last()?;
        (number >= self.headers().oldest_number()).then_some(number)
    }

    /// Takes in a header that a peer was asked for, if it is that link. Returns whether it was.
    pub(super) fn insert_link(&mut self, signed: &SignedHeader) -> bool {
        let number = signed.header.number;
        let hash = self.base().and_then(|base| self.hash_at(number, base));
        if hash == Some(signed.header.hash())
            && self.missing_link() == Some(number)
            && let Ok(header) = self.known.validators.verify(signed.clone(), self.known.unix_ms)
        {
            return self.insert_header(header, Source::Past);
        }
        false
    }

    /// Notes that the store goes from its base to `next`, if that skips roots. The headers between are
    /// only in memory, or in blocks that the block log will drop.
    pub(super) fn note_skip(&mut self, next: &TrustedHeader) {
        let Snapshot { skips, stored, headers, .. } = &mut self.known;
        let oldest = headers.oldest_number();
        skips.retain(|skip| skip.from >= oldest || stored.held_header(skip.from).is_some());
        let Some((base, _)) = &self.known.standing.base else { return };
        // If the chain has left the base, the link goes to the last root that is still on it.
        let is_held = |&(number, hash): &(u64, B256)| {
            hash == base.hash()
                || self.known.stored.held_header(number).is_some_and(|it| it.hash() == hash)
        };
        let Some((from, from_hash)) = self.known.line(next).skip(1).find(is_held) else { return };
        if next.number > from + 1 {
            let skips = &mut self.known.skips;
            skips.push(Skip { from, from_hash, to_hash: next.hash() });
            if skips.len() > MAX_SKIPS {
                skips.remove(0);
            }
        }
    }
}

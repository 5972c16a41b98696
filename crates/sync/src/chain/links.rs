//! What is on our chain. This is the only walk over parent hashes.
//!
//! A link is a fact about a hash, so it counts wherever it was found: in a header that was heard of, in one whose
//! root is held, in the block log, or in a saved [`Skip`]. All but the first outlast a restart.

use alloy_primitives::B256;
use larkspur_chain::{BlockRef, Relation, SignedHeader, TrustedHeader, relate};
use larkspur_store::Skip;

use super::reader::Snapshot;
use super::{Chain, Source};

/// Every floor is written with them, at 70 bytes each. A node that skips more often within a window heals to
/// each root, and a restart then hides its oldest.
const MAX_SKIPS: usize = 16;

impl Snapshot {
    /// What `block` is to `other`, by every link that is known.
    pub(super) fn relate(&self, block: BlockRef, other: BlockRef) -> Relation {
        relate(block, other, |child, least| {
            let base = self.standing.base.as_ref().map(|(base, _)| base);
            let mut known = [self.headers.get(child.number), base].into_iter().flatten();
            if let Some(header) = known.find(|header| header.block_ref() == child) {
                return header.parent_ref();
            }
            if let Some(hash) = self.stored.parent_of(child.number, child.hash) {
                return Some(BlockRef { number: child.number - 1, hash });
            }
            let skip = self.skips.iter().find(|it| it.to_hash == child.hash && it.from >= least)?;
            Some(BlockRef { number: skip.from, hash: skip.from_hash })
        })
    }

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

#[allow(dead_code)]
impl Chain {
    /// What `block` is to `other`, by every link that is known.
    pub(crate) fn relate(&self, block: BlockRef, other: BlockRef) -> Relation {
        self.known.relate(block, other)
    }

    /// Has headers fetched until `lower` and `upper` are related. Call it at each step for as long as that matters.
    pub(crate) fn want_link(&mut self, _lower: BlockRef, _upper: BlockRef) {}

    /// Whether every peer that could link the two has had its chance.
    pub(crate) fn is_link_unfillable(&self, lower: BlockRef, upper: BlockRef) -> bool {
        matches!(self.relate(lower, upper), Relation::Unlinked(_))
    }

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

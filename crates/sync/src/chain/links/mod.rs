//! What is on our chain. This is the only walk over parent hashes.
//!
//! A link is a fact about a hash, so it counts wherever it was found: in a header that was heard of, in one whose
//! root is held, in the block log, in the header log, or in a peer's reply. A walk never reads the disk. What is only
//! in the header log or at a peer is [fetched](fetcher) into [memory](lines) when it is wanted.

mod asks;
mod fetcher;
mod filling;
mod lines;
mod logging;
mod skips;
mod wants;

use alloy_primitives::B256;
use larkspur_chain::{BlockRef, Header, Relation, TrustedHeader, relate};

pub(super) use self::fetcher::LinkFetcher;
pub(crate) use self::lines::DENSE_BLOCKS;
pub(super) use self::lines::Lines;
use super::Chain;
use super::reader::Snapshot;

impl Snapshot {
    /// What `block` is to `other`, by every link that is known.
    pub(super) fn relate(&self, block: BlockRef, other: BlockRef) -> Relation {
        relate(block, other, |child, least| self.ancestor(child, least))
    }

    /// A known ancestor of `child` that is not below number `least`.
    fn ancestor(&self, child: BlockRef, least: u64) -> Option<BlockRef> {
        self.lines.ancestor(child, least).or_else(|| {
            let hash = match self.header_in_memory(child) {
                Some(header) => header.parent,
                None => self.stored.parent_of(child.number, child.hash)?,
            };
            Some(BlockRef { number: child.number.checked_sub(1)?, hash })
        })
    }

    /// The header of `block`, if it is in the window or is the base.
    fn header_in_memory(&self, block: BlockRef) -> Option<&TrustedHeader> {
        let base = self.standing.base.as_ref().map(|(base, _)| base);
        let mut known = [self.headers.get(block.number), base].into_iter().flatten();
        known.find(|header| header.hash() == block.hash)
    }

    /// The header of `newest` and those before it, `count` at most, oldest first. This reads the disk.
    pub(super) fn headers_up_to(&self, newest: BlockRef, count: usize) -> Vec<Header> {
        self.stored.headers(newest, count, |block| self.header_in_memory(block).map(|it| **it))
    }

    /// The numbers and hashes of `head` and its ancestors, descending, as far as links are known.
    pub(super) fn line(&self, head: &TrustedHeader) -> impl Iterator<Item = (u64, B256)> {
        let mut skip = None;
        std::iter::successors(Some((head.number, head.hash())), move |&(number, hash)| {
            let before = number.checked_sub(1)?;
            skip = self.skips.iter().find(|skip| skip.to_hash == hash).or(skip);
            if number == head.number {
                return Some((before, head.parent));
            }
            match self.ancestor(BlockRef { number, hash }, before) {
                Some(parent) => Some((before, parent.hash)),
                None => {
                    skip.filter(|skip| skip.from < number).map(|skip| (skip.from, skip.from_hash))
                }
            }
        })
    }

    /// The hash that parent hashes lead to from `from` at `number`, if the links are known.
    pub(super) fn ancestor_at(&self, number: u64, from: BlockRef) -> Option<B256> {
        let mut jumps = std::iter::successors(Some(from), |block| self.ancestor(*block, number));
        jumps.find(|it| it.number <= number).filter(|it| it.number == number).map(|it| it.hash)
    }

    /// See [`ChainReader::hash_at`](super::ChainReader::hash_at).
    pub(super) fn hash_at(&self, number: u64, head: &TrustedHeader) -> Option<B256> {
        head.parent_ref().and_then(|parent| self.ancestor_at(number, parent)).or_else(|| {
            let (found, hash) = self.line(head).find(|(found, _)| *found <= number)?;
            (found == number).then_some(hash)
        })
    }
}

impl Chain {
    /// What `block` is to `other`, by every link that is known.
    pub(crate) fn relate(&self, block: BlockRef, other: BlockRef) -> Relation {
        self.known.relate(block, other)
    }

    /// See [`ChainReader::hash_at`](super::ChainReader::hash_at).
    pub(crate) fn hash_at(&self, number: u64, head: &TrustedHeader) -> Option<B256> {
        self.known.hash_at(number, head)
    }
}

//! How two blocks stand to each other, by parent hashes alone. No date and no signature has a say.

use alloy_primitives::B256;
use alloy_rlp::{RlpDecodable, RlpEncodable};

use crate::{Header, TrustedHeader};

/// A block's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, RlpEncodable, RlpDecodable)]
pub struct BlockRef {
    /// Its place in its chain.
    pub number: u64,
    /// The hash of its header.
    pub hash: B256,
}

/// What one block is to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// Parent hashes lead from the other block to this one.
    Ancestor,
    /// They are one block.
    Same,
    /// Parent hashes lead from this block to the other.
    Descendant,
    /// No chain has both: the higher block descends from a rival of the lower.
    Conflict,
    /// The links from the higher block end above the lower. The header of this block is the next that is needed.
    Unlinked(BlockRef),
}

/// What `block` is to `other`.
///
/// `ancestor(from, number)` gives any known ancestor of `from` that is not below `number`, such as its parent.
pub fn relate(
    block: BlockRef,
    other: BlockRef,
    mut ancestor: impl FnMut(BlockRef, u64) -> Option<BlockRef>,
) -> Relation {
    if block == other {
        return Relation::Same;
    }
    let (lower, mut reached, if_linked) = if block.number < other.number {
        (block, other, Relation::Ancestor)
    } else {
        (other, block, Relation::Descendant)
    };
    while reached.number > lower.number {
        match ancestor(reached, lower.number) {
            Some(next) if (lower.number..reached.number).contains(&next.number) => reached = next,
            _ => return Relation::Unlinked(reached),
        }
    }
    if reached.hash == lower.hash { if_linked } else { Relation::Conflict }
}

impl Header {
    /// Its number and its hash.
    pub fn block_ref(&self) -> BlockRef {
        BlockRef { number: self.number, hash: self.hash() }
    }

    /// The block before it. Block 0 has none.
    pub fn parent_ref(&self) -> Option<BlockRef> {
        Some(BlockRef { number: self.number.checked_sub(1)?, hash: self.parent })
    }
}

impl TrustedHeader {
    /// Its number and its hash.
    pub fn block_ref(&self) -> BlockRef {
        BlockRef { number: self.number, hash: self.hash() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two branches, 0 and 1, share the blocks up to this number.
    const FORK: u64 = 3;

    fn block(branch: u8, number: u64) -> BlockRef {
        let mut hash = B256::left_padding_from(&number.to_be_bytes());
        hash[0] = if number > FORK { branch } else { 0 };
        BlockRef { number, hash }
    }

    fn parent(child: BlockRef, _: u64) -> Option<BlockRef> {
        Some(block(child.hash[0], child.number.checked_sub(1)?))
    }

    #[test]
    fn blocks_of_two_branches_conflict_only_above_the_fork() {
        assert_eq!(relate(block(0, 5), block(0, 5), parent), Relation::Same);
        assert_eq!(relate(block(0, FORK), block(1, 9), parent), Relation::Ancestor);
        assert_eq!(relate(block(1, 9), block(0, FORK), parent), Relation::Descendant);
        assert_eq!(relate(block(0, 5), block(1, 5), parent), Relation::Conflict);
        assert_eq!(relate(block(0, FORK + 1), block(1, 9), parent), Relation::Conflict);
        assert_eq!(relate(block(1, 9), block(0, FORK + 1), parent), Relation::Conflict);
    }

    #[test]
    fn a_gap_in_the_links_names_the_header_that_is_needed_next() {
        let above_six = |child: BlockRef, least| parent(child, least).filter(|it| it.number >= 6);
        assert_eq!(relate(block(0, 4), block(1, 9), above_six), Relation::Unlinked(block(1, 6)));
    }

    #[test]
    fn a_link_that_passes_the_lower_block_shows_nothing() {
        let to_first = |_, _| Some(block(0, 0));
        assert_eq!(relate(block(0, 4), block(0, 9), to_first), Relation::Unlinked(block(0, 9)));
    }
}

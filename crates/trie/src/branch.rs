//! The hashes worth keeping: the branches above small subtrees.
//!
//! A subtree of at most [`SMALL_SUBTREE`] leaves is rehashed from its leaves whenever one of its
//! nodes is wanted. Every branch above such subtrees is *kept*, as a [`Branch`].

use alloy_primitives::B256;

use crate::{Malformed, NodeRef, Path};

/// The most leaves that are rehashed to reach one node. Such subtrees hold 8 to 128 leaves, so
/// kept hashes cost 0.3 to 4 bytes a leaf, and a rehash 2 to 25 microseconds.
pub const SMALL_SUBTREE: usize = 128;

/// A part of a tree known by its top node alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subtree {
    /// Where the node is.
    pub path: Path,
    /// The node.
    pub node: NodeRef,
    /// Whether the node is a kept branch. Only then may an extension lead to it, so only then can
    /// it be hashed into a tree in which it has no sibling.
    pub kept: bool,
}

/// A kept branch. A tree with any has one at its root: of one child, if the root is an extension.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Branch {
    /// Where it is.
    pub path: Path,
    /// What lies under each nibble.
    pub children: Box<[Option<Subtree>; 16]>,
}

/// In a child's tag, the bits that hold the length of its reference. Zero is no child.
const LENGTH: u8 = 0x3f;
const KEPT: u8 = 0x40;
/// The child's path follows, since an extension lies between.
const EXTENDED: u8 = 0x80;

impl Branch {
    /// The mask of all 16 children.
    pub const ALL: u16 = u16::MAX;

    /// A branch without children.
    pub fn empty(path: Path) -> Self {
        Self { path, children: Box::new([None; 16]) }
    }

    /// The children that there are.
    pub fn subtrees(&self) -> impl Iterator<Item = &Subtree> {
        self.children.iter().flatten()
    }

    /// The mask of the children in which it differs from `other`.
    pub fn differences(&self, other: &Self) -> u16 {
        (0..16).filter(|&at| self.children[at] != other.children[at]).map(|at| 1 << at).sum()
    }

    /// Encodes the children in `mask`: all for a record, the changed ones for a patch.
    pub fn encode(&self, mask: u16) -> Vec<u8> {
        let mut out = Vec::with_capacity(2 + 33 * mask.count_ones() as usize);
        out.extend(mask.to_le_bytes());
        for at in (0..16).filter(|at| mask >> at & 1 == 1) {
            let Some(Subtree { path, node, kept }) = &self.children[at] else {
                out.push(0);
                continue;
            };
            let extended = path.depth() > self.path.depth() + 1;
            let flags = (u8::from(*kept) * KEPT) | (u8::from(extended) * EXTENDED);
            out.push(node.as_slice().len() as u8 | flags);
            out.extend_from_slice(node.as_slice());
            if extended {
                out.push(path.depth() as u8);
                out.extend(path.first_key());
            }
        }
        out
    }

    /// One encoding of all that `encodings` say of a branch. Of two for a child, the later counts.
    pub fn overlay<'a>(encodings: impl Iterator<Item = &'a [u8]>) -> Result<Vec<u8>, Malformed> {
        let (mut children, mut mask) = ([&[][..]; 16], 0);
        for encoded in encodings {
            mask |= each_child(encoded, |nibble, child| children[usize::from(nibble)] = child)?;
        }
        let mut out = Vec::with_capacity(2 + 33 * mask.count_ones() as usize);
        out.extend(mask.to_le_bytes());
        children.iter().for_each(|child| out.extend_from_slice(child));
        Ok(out)
    }

    /// How many children `encoded` speaks of, and how many of those are there.
    pub fn count(encoded: &[u8]) -> Result<(u32, u32), Malformed> {
        let mut present = 0;
        let mask = each_child(encoded, |_, child| present += u32::from(child != [0]))?;
        Ok((mask.count_ones(), present))
    }

    /// Takes from `encoded` the children that are not in `known`, and returns what is known then.
    pub fn fill(&mut self, encoded: &[u8], known: u16) -> Result<u16, Malformed> {
        let mask = each_child(encoded, |nibble, child| {
            if known >> nibble & 1 == 0 {
                self.children[usize::from(nibble)] = self.decode_child(nibble, child);
            }
        })?;
        Ok(known | mask)
    }

    #[inline]
    fn decode_child(&self, nibble: u8, encoded: &[u8]) -> Option<Subtree> {
        let (&tag, rest) = encoded.split_first().filter(|(tag, _)| **tag != 0)?;
        let (node, extension) = rest.split_at(node_len(tag));
        let path = match extension {
            [depth, key @ ..] => Path::new(&B256::from_slice(key), usize::from(*depth).min(64)),
            [] => self.path.child(nibble),
        };
        Some(Subtree { path, node: NodeRef::from_slice(node), kept: tag & KEPT != 0 })
    }
}

fn node_len(tag: u8) -> usize {
    usize::from(tag & LENGTH).min(32)
}

/// Shows `visit` the nibble and the bytes of each child in `encoded`, and returns their mask.
#[inline]
fn each_child<'a>(
    encoded: &'a [u8],
    mut visit: impl FnMut(u8, &'a [u8]),
) -> Result<u16, Malformed> {
    let (mask, mut rest) = encoded.split_first_chunk().ok_or(Malformed)?;
    let mask = u16::from_le_bytes(*mask);
    let mut left = mask;
    while left != 0 {
        let tag = *rest.first().ok_or(Malformed)?;
        let len = 1 + node_len(tag) + if tag & EXTENDED == 0 { 0 } else { 33 };
        visit(left.trailing_zeros() as u8, rest.split_off(..len).ok_or(Malformed)?);
        left &= left - 1;
    }
    Ok(mask)
}

//! Checking what peers send, and the type that says that it was checked.
//!
//! Ranges and healed nodes come to the same kind of statement: *under a trusted root, these keys of
//! this tree hold exactly these leaves*. A [`Proven`] is a list of such statements.

mod diffs;
mod healed;
mod linked;
mod nodes;
mod pieces;
mod ranges;
mod target;

use std::ops::Range;

use alloy_primitives::{B256, Bytes};

pub use self::diffs::DiffVerifier;
pub use self::healed::HealedSpan;
pub use self::linked::ProvenNodes;
pub use self::nodes::NodeSet;
pub use self::pieces::{
    prove_piece, verify_named_nodes, verify_piece, verify_storage_piece, verify_trees,
};
pub use self::ranges::{verify_accounts, verify_range, verify_storage};
use self::target::ProvenNode;
pub use self::target::{KnownNode, ProvenDiff, Target};
use crate::{Hashed, Leaves, SMALL_SUBTREE, Span, Subtree, Tree, keccak_all};

/// Verified leaves and code. Its ranges ascend by tree and key, and do not overlap.
#[derive(Debug, Default)]
pub struct Proven {
    accounts: Leaves,
    slots: Leaves,
    ranges: Vec<ProvenRange>,
    codes: Vec<(B256, Bytes)>,
}

/// All the leaves that a span has, with the hashes that checking them gave.
#[derive(Debug)]
#[non_exhaustive]
pub struct ProvenRange {
    /// The tree.
    pub tree: Tree,
    /// The keys spoken for: from the origin to the limit, or to the last leaf if more follow.
    pub span: Span,
    /// Its leaves, as indexes of [`Proven::leaves`].
    pub at: Range<usize>,
    /// The root that it was checked against. Healed leaves have none of their own.
    pub root: Option<B256>,
    /// The subtrees that lie wholly inside the span, down to the largest small ones, by ascending
    /// path. They need not be hashed again. The nodes on the span's edges are not complete, and are
    /// not here.
    pub subtrees: Vec<ProvenSubtree>,
}

/// A subtree that lies wholly inside a [`ProvenRange`].
#[derive(Clone, Copy, Debug)]
pub struct ProvenSubtree {
    /// Its path and its top node.
    pub subtree: Subtree,
    first_leaf: u32,
    leaf_count: u32,
}

impl ProvenSubtree {
    /// Its leaves, as indexes of [`Proven::leaves`].
    #[inline]
    pub fn leaves(&self) -> Range<usize> {
        self.first_leaf as usize..(self.first_leaf + self.leaf_count) as usize
    }

    /// Whether it has at most [`SMALL_SUBTREE`] leaves. Otherwise its children follow it.
    #[inline]
    pub fn is_small(&self) -> bool {
        self.leaf_count as usize <= SMALL_SUBTREE
    }
}

impl Proven {
    /// Code, which is its own proof.
    pub fn from_codes(codes: Vec<Bytes>) -> Self {
        let hashes = keccak_all(&codes.iter().map(|code| &code[..]).collect::<Vec<_>>());
        Self { codes: hashes.into_iter().zip(codes).collect(), ..Self::default() }
    }

    /// Its ranges.
    pub fn ranges(&self) -> &[ProvenRange] {
        &self.ranges
    }

    /// The list that holds the leaves of its ranges in `tree`, perhaps among others.
    pub fn leaves(&self, tree: Tree) -> &Leaves {
        if tree == Tree::Accounts { &self.accounts } else { &self.slots }
    }

    fn leaves_mut(&mut self, tree: Tree) -> &mut Leaves {
        if tree == Tree::Accounts { &mut self.accounts } else { &mut self.slots }
    }

    /// Its code, by hash.
    pub fn codes(&self) -> &[(B256, Bytes)] {
        &self.codes
    }

    /// Forgets the ranges that are no longer wanted. `wanted` is shown each, and its size.
    pub fn retain(&mut self, mut wanted: impl FnMut(&ProvenRange, usize) -> bool) {
        let mut ranges = std::mem::take(&mut self.ranges);
        ranges.retain(|range| wanted(range, self.leaves(range.tree).bytes_at(range.at.clone())));
        self.ranges = ranges;
    }

    /// The size of its code, and of the keys and values in its ranges. A leaf past the end of a
    /// span only proves where the span ends, and does not count.
    pub fn bytes(&self) -> usize {
        let codes: usize = self.codes.iter().map(|(_, code)| code.len()).sum();
        let leaves =
            self.ranges.iter().map(|range| self.leaves(range.tree).bytes_at(range.at.clone()));
        leaves.sum::<usize>() + codes
    }
}

impl ProvenRange {
    fn new(tree: Tree, span: Span, at: Range<usize>) -> Self {
        Self { tree, span, at, root: None, subtrees: Vec::new() }
    }

    /// Takes from a checked tree the hashes that are complete.
    #[inline]
    fn hashed(mut self, hashed: &Hashed, index: usize) -> Self {
        self.root = Some(hashed.root(index));
        if self.at.len() > SMALL_SUBTREE {
            self.list_subtrees(hashed, index);
        }
        self
    }

    fn list_subtrees(&mut self, hashed: &Hashed, index: usize) {
        self.subtrees.reserve(hashed.most_subtrees(self.at.len()));
        hashed.for_each_subtree(
            index,
            #[inline(always)]
            |subtree, at| {
                let is_between_leaves =
                    self.at.start < at.start as usize && (at.end as usize) < self.at.end;
                if is_between_leaves || self.span.encloses(&subtree.path.span()) {
                    self.subtrees.push(ProvenSubtree {
                        subtree,
                        first_leaf: at.start,
                        leaf_count: at.end - at.start,
                    });
                }
            },
        );
    }
}

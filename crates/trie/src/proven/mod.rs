//! Checking what peers send, and the type that says that it was checked.
//!
//! Ranges and healed nodes come to the same kind of statement: *under a trusted root, these keys of
//! this tree hold exactly these leaves*. A [`Proven`] is a list of such statements.

mod nodes;
mod ranges;
mod target;

use std::ops::Range;

use alloy_primitives::{B256, Bytes};

pub use self::nodes::{HealedSpan, ProvenNode};
pub use self::ranges::{verify_accounts, verify_range, verify_storage};
pub use self::target::{NodeSet, ProvenDiff, Target};
use crate::{Branch, Hashed, Leaves, Path, SMALL_SUBTREE, Span, Subtree, Tree, keccak_all};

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
    /// Subtrees wholly inside the span. They hold one unbroken run of the leaves, and never need
    /// hashing again. The nodes on the span's edges are not complete, and are not here.
    pub subtrees: Vec<Subtree>,
    /// The kept branches of those subtrees.
    pub branches: Vec<Branch>,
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

    /// The size of its keys, values and code.
    pub fn bytes(&self) -> usize {
        let codes: usize = self.codes.iter().map(|(_, code)| code.len()).sum();
        self.accounts.bytes() + self.slots.bytes() + codes
    }
}

impl ProvenRange {
    /// Its leaves that lie under none of its subtrees. `leaves` is the list that it indexes.
    pub fn unhashed<'a>(&self, leaves: &'a Leaves) -> impl Iterator<Item = (&'a B256, &'a [u8])> {
        let keys = &leaves.keys()[self.at.clone()];
        let hashed = self.subtrees.first().zip(self.subtrees.last());
        let (from, to) = hashed.map_or((0, 0), |(first, last)| {
            let (first, last) = (first.path.span().first, last.path.span().last);
            (keys.partition_point(|key| *key < first), keys.partition_point(|key| *key <= last))
        });
        let Range { start, end } = self.at;
        leaves.slice(start..start + from).chain(leaves.slice(start + to..end))
    }

    fn new(tree: Tree, span: Span, at: Range<usize>) -> Self {
        Self { tree, span, at, root: None, subtrees: Vec::new(), branches: Vec::new() }
    }

    /// Takes from a checked tree the hashes that are complete.
    fn hashed(mut self, keys: &[B256], hashed: &Hashed, index: usize) -> Self {
        self.root = Some(hashed.root(index));
        let keys = &keys[self.at.clone()];
        if keys.len() <= SMALL_SUBTREE {
            return self;
        }
        let inside = |path: &Path| self.span.encloses(&path.span());
        let top = hashed.subtree(index, Path::ROOT);
        self.subtrees.extend(top.filter(|top| inside(&top.path)));
        for branch in hashed.branches(index) {
            let span = branch.path.span();
            let from = keys.partition_point(|key| *key < span.first);
            if inside(&branch.path) {
                self.branches.push(branch);
            } else if keys.get(from + SMALL_SUBTREE).is_some_and(|key| span.contains(key)) {
                // With this many leaves here, the local tree is sure to branch here too.
                self.subtrees.extend(branch.subtrees().filter(|child| inside(&child.path)));
            }
        }
        self.subtrees.sort_by_key(|subtree| subtree.path);
        self
    }
}

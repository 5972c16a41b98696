//! The upper branches of hashed trees, kept so that the subtrees under them need not be hashed again.

use std::ops::Range;

use super::Subtree;
use crate::node::{HASH, LIST, LONG_LIST, STRING};
use crate::{NodeRef, Path};

/// What is under a node. The low half counts its leaves. The high half is one if it has a given subtree, plus
/// its name if it is a large branch. As one word, it is added to its parent's total by one instruction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Child(u64);

impl Child {
    pub(super) const LEAF: Self = Self(1);
    pub(super) const GIVEN: Self = Self(1 << 32);

    /// The sum has the leaves of both and any given subtree, but its name means nothing.
    #[inline(always)]
    pub(super) fn add(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }

    /// Whether it has a given subtree, or more than so many leaves.
    #[inline(always)]
    pub(super) fn exceeds(self, leaves: usize) -> bool {
        self.0 > leaves as u64
    }

    fn leaves(self) -> u32 {
        self.0 as u32
    }

    fn has_given(self) -> bool {
        !(self.0 >> 32).is_multiple_of(NAME_UNIT)
    }

    /// Its index among the large branches.
    fn large(self) -> Option<usize> {
        (((self.0 >> 32) / NAME_UNIT) as usize).checked_sub(1)
    }
}

/// Large branches are named in steps of this, which is more than the given subtrees of one branch add up to.
const NAME_UNIT: u64 = 32;

/// A branch that is not small, or has a given subtree under it.
#[derive(Debug)]
struct LargeBranch {
    path: Path,
    /// Where its encoding is among the batch's kept nodes.
    kept: Range<usize>,
    children: [Child; 16],
}

/// Those of all trees.
#[derive(Debug, Default)]
pub(super) struct LargeBranches(Vec<LargeBranch>);

impl LargeBranches {
    /// Adds one whose `children` add up to `total`. Returns its name, plus one if a given subtree is under it.
    #[inline(never)]
    pub(super) fn note(
        &mut self,
        path: Path,
        kept: Range<usize>,
        total: Child,
        children: &[Child; 16],
    ) -> Child {
        self.0.push(LargeBranch { path, kept, children: *children });
        let name = self.0.len() as u64 * NAME_UNIT + u64::from(total.has_given());
        assert!(name < 1 << 32, "the kept nodes are under 4 GiB");
        Child(name << 32 | u64::from(total.leaves()))
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    /// Shows `visit` the subtrees of the tree whose top `node` starts at `depth`.
    pub(super) fn visit_tree(
        &self,
        (depth, node): (usize, NodeRef),
        top: Child,
        first_leaf: u32,
        kept: &[u8],
        visit: &mut impl FnMut(Subtree, Range<u32>),
    ) {
        let Some(index) = top.large() else { return };
        if !top.has_given() {
            let path = Path::new(self.0[index].path.first_key(), depth);
            visit(Subtree { path, node }, first_leaf..first_leaf + top.leaves());
        }
        self.visit_under(index, first_leaf, kept, visit);
    }

    fn visit_under(
        &self,
        index: usize,
        mut next_leaf: u32,
        kept: &[u8],
        visit: &mut impl FnMut(Subtree, Range<u32>),
    ) {
        let branch = &self.0[index];
        let encoded = &kept[branch.kept.clone()];
        let mut slots = &encoded[1 + usize::from(encoded[0].saturating_sub(LONG_LIST - 1))..];
        for (nibble, child) in (0..).zip(branch.children) {
            let Some(node) = take_slot(&mut slots) else { continue };
            if !child.has_given() {
                let path = branch.path.child(nibble);
                visit(Subtree { path, node }, next_leaf..next_leaf + child.leaves());
            }
            if let Some(index) = child.large() {
                self.visit_under(index, next_leaf, kept, visit);
            }
            next_leaf += child.leaves();
        }
    }
}

/// Takes the next of the slots of a branch that we have encoded.
#[inline(always)]
fn take_slot(slots: &mut &[u8]) -> Option<NodeRef> {
    let (node, len) = match slots[0] {
        STRING => (None, 1),
        HASH => (Some(NodeRef::from_slice(&slots[1..33])), 33),
        header => {
            let len = 1 + usize::from(header - LIST);
            (Some(NodeRef::from_slice(&slots[..len])), len)
        }
    };
    *slots = &slots[len..];
    node
}

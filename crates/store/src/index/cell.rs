//! What the index knows of one path.

use larkspur_trie::NodeRef;

use crate::pages::Stored;

/// Names a branch of the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct BranchId(pub(super) u32);

/// One of the sixteen children of a branch, or the root of a tree: what lies under one path. `node` is the trie node that starts there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cell {
    Empty,
    Page { node: NodeRef, stored: Stored },
    Branch { node: NodeRef, id: BranchId },
}

// Cells are most of the index. Sixteen of this size fill one of the allocator's size classes.
const _: () = assert!(size_of::<Cell>() == 56);

impl Cell {
    #[inline]
    pub(crate) fn node(&self) -> Option<NodeRef> {
        self.node_ref().copied()
    }

    #[inline]
    pub(crate) fn node_ref(&self) -> Option<&NodeRef> {
        match self {
            Self::Empty => None,
            Self::Page { node, .. } | Self::Branch { node, .. } => Some(node),
        }
    }

    /// Where its page is, if it is one.
    pub(crate) fn stored(&self) -> Option<Stored> {
        if let Self::Page { stored, .. } = self { Some(*stored) } else { None }
    }

    pub(super) fn set_node(&mut self, new: NodeRef) {
        if let Self::Page { node, .. } | Self::Branch { node, .. } = self {
            *node = new;
        }
    }
}

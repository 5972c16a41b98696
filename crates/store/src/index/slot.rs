//! What the index knows of one path.

use larkspur_trie::NodeRef;

use crate::pages::Stored;

/// Names a branch of the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct BranchId(pub(super) u32);

/// What lies under a path. `node` is the trie node that starts there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Slot {
    Empty,
    Page { node: NodeRef, stored: Stored },
    Branch { node: NodeRef, id: BranchId },
}

// Slots are most of the index. Sixteen of this size fill one of the allocator's size classes.
const _: () = assert!(size_of::<Slot>() == 56);

impl Slot {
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

//! What healing has shown of the leaves in a span, and the write that it becomes.

use alloy_primitives::B256;

use super::{Proven, ProvenRange};
use crate::{EMPTY_ROOT, Leaves, Span, Tree};

/// A span and all the leaves in it, perhaps none, as a verified node has shown them.
#[derive(Clone, Debug)]
pub struct HealedSpan {
    pub(super) tree: Tree,
    pub(super) span: Span,
    pub(super) leaves: Leaves,
}

impl HealedSpan {
    /// The span of all keys, without leaves, if `root` is that of an empty tree.
    pub fn empty_tree(tree: Tree, root: B256) -> Option<Self> {
        (root == EMPTY_ROOT).then_some(Self { tree, span: Span::ALL, leaves: Leaves::default() })
    }

    /// The tree and keys that it speaks for.
    pub fn place(&self) -> (Tree, Span) {
        (self.tree, self.span)
    }

    /// The leaves there.
    pub fn leaves(&self) -> &Leaves {
        &self.leaves
    }
}

impl Proven {
    /// What healed nodes have shown. Of spans that overlap, one is kept.
    pub fn from_healed(mut spans: Vec<HealedSpan>) -> Self {
        spans.sort_by_key(|healed| (healed.tree, healed.span));
        spans.dedup_by(|next, kept| next.tree == kept.tree && next.span.overlaps(&kept.span));
        let mut proven = Self::default();
        for HealedSpan { tree, span, leaves: healed } in spans {
            let leaves = proven.leaves_mut(tree);
            let start = leaves.len();
            healed.iter().for_each(|(key, value)| leaves.push(*key, value));
            let at = start..leaves.len();
            proven.ranges.push(ProvenRange::new(tree, span, at));
        }
        proven
    }
}

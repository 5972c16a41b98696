//! Checking healed nodes, and what they show about the leaves under them.

use alloy_primitives::B256;
use alloy_primitives::map::B256Map;

use super::{Proven, ProvenRange};
use crate::{EMPTY_ROOT, Forgery, Leaves, Node, NodeRef, Path, Span, Tree, keccak_all};

/// A node that has the hash which its parent, or a trusted root, gives for it.
#[derive(Debug)]
pub struct ProvenNode {
    tree: Tree,
    path: Path,
    node: Node,
}

/// That a span holds exactly these leaves, perhaps none, as a verified node shows.
#[derive(Clone, Debug)]
pub struct HealedSpan {
    pub(super) tree: Tree,
    pub(super) span: Span,
    pub(super) leaves: Leaves,
}

impl ProvenNode {
    /// Finds among `nodes` those that are `wanted`, by hash, since servers differ in how they leave
    /// one out. An empty item stands for no node; any other that was not wanted is a forgery.
    pub fn verify_all(
        wanted: &[(Tree, Path, NodeRef)],
        nodes: &[&[u8]],
    ) -> Result<Vec<Self>, Forgery> {
        let nodes: Vec<_> = nodes.iter().copied().filter(|node| !node.is_empty()).collect();
        let mut by_hash: B256Map<_> =
            keccak_all(&nodes).into_iter().zip(nodes.iter().map(|node| (*node, false))).collect();
        let mut found = Vec::with_capacity(nodes.len());
        for &(tree, path, node) in wanted {
            if let Some((encoded, used)) = by_hash.get_mut(&node.hash()) {
                *used = true;
                found.push(Self { tree, path, node: Node::decode(tree.kind(), path, encoded)? });
            }
        }
        if nodes.len() > wanted.len() {
            return Err(Forgery::Surplus);
        }
        if by_hash.values().any(|(_, used)| !used) {
            return Err(Forgery::Mismatch);
        }
        Ok(found)
    }

    /// The node's tree and path.
    pub fn place(&self) -> (Tree, Path) {
        (self.tree, self.path)
    }

    /// Its children. A leaf has none.
    pub fn children(&self) -> &[(Path, NodeRef)] {
        match &self.node {
            Node::Inner(children) => children,
            Node::Leaf(..) => &[],
        }
    }

    /// What it says of the keys under its path that are under none of its children.
    pub fn healed_spans(&self) -> Vec<HealedSpan> {
        let mut spans = Vec::new();
        let mut rest = Some(self.path.span());
        for child in self.children().iter().map(|(path, _)| path.span()) {
            spans.extend(rest.and_then(|rest| rest.before(&child.first)));
            rest = rest.and_then(|rest| rest.after(&child.last));
        }
        let leaf = match &self.node {
            Node::Leaf(key, value) => Some((*key, value.clone())),
            Node::Inner(_) => None,
        };
        let healed =
            |span| HealedSpan { tree: self.tree, span, leaves: leaf.clone().into_iter().collect() };
        spans.into_iter().chain(rest).map(healed).collect()
    }
}

impl HealedSpan {
    /// That a tree with this root has no leaves, if that is so.
    pub fn empty_tree(tree: Tree, root: B256) -> Option<Self> {
        (root == EMPTY_ROOT).then_some(Self { tree, span: Span::ALL, leaves: Leaves::default() })
    }

    /// The tree and keys that it speaks for.
    pub fn place(&self) -> (Tree, Span) {
        (self.tree, self.span)
    }

    /// The leaf there.
    pub fn leaf(&self) -> Option<(&B256, &[u8])> {
        self.leaves.iter().next()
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

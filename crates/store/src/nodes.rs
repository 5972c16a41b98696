//! Producing trie nodes, from kept branches above and by rehashing a small subtree below.

use std::ops::Range;

use alloy_primitives::{B256, Bytes};
use larkspur_trie::{
    Branch, Hashed, Hasher, Leaves, NodeRef, Parts, Path, Span, Subtree, Tree, precedes,
};

use crate::{Cursor, Error, Result, View};

/// Room for most small subtrees, so that reading one seldom has to grow its list.
const SMALL_BYTES: usize = 4 << 10;

/// What a cursor found on its way down a tree, kept since the next path is usually close by.
#[derive(Debug, Default)]
pub(crate) struct Trail {
    tree: Option<Tree>,
    /// Kept branches from the root down. Empty if the whole tree is small.
    branches: Vec<Branch>,
    small: Option<Small>,
}

/// A small subtree's leaves, and its nodes once they were wanted.
#[derive(Debug)]
struct Small {
    path: Path,
    leaves: Leaves,
    nodes: Option<Hashed>,
}

impl Small {
    /// The indexes of its leaves in `span`.
    fn within(&self, span: Span) -> Range<usize> {
        let keys = self.leaves.keys();
        keys.partition_point(|key| precedes(key, &span.first))
            ..keys.partition_point(|key| !precedes(&span.last, key))
    }

    /// Its leaves under `path`.
    fn parts(&self, tree: Tree, path: &Path) -> Parts<'_> {
        Parts { at: self.within(path.span()), ..Parts::of(tree.kind(), &self.leaves) }
    }
}

/// What lies below the last branch of the trail, in the direction of a path.
enum Below {
    /// A small subtree, and its top node unless it is the whole tree.
    Small(Path, Option<NodeRef>),
    /// A kept branch that the path ends at, or does not lead to.
    Kept(Subtree),
    Nothing,
}

impl Cursor<'_> {
    /// The node that starts at `path`.
    pub fn node(&mut self, tree: Tree, path: &Path) -> Result<Option<Bytes>> {
        let find = |nodes: &Hashed| {
            nodes.nodes().find(|(at, _)| *at == path).map(|(_, node)| Bytes::copy_from_slice(node))
        };
        match self.descend(tree, path)? {
            Below::Small(small, _) => {
                // Only the leaves under `path` are hashed. If they have no sibling, that is done
                // from one level up, where it shows whether a node starts at `path` at all.
                let above = Path::new(path.first_key(), small.depth().max(path.depth().max(1) - 1));
                let near = self.small(tree, above)?;
                let parts = near.parts(tree, path);
                let top = if parts.at.len() < near.leaves.len() { *path } else { above };
                return Ok(find(&trace(parts, top)));
            }
            Below::Kept(kept) if kept.path == *path => {
                self.trail.branches.push(self.view.kept(tree, kept.path)?);
            }
            Below::Kept(_) | Below::Nothing => {}
        }
        Ok(self.trail.branches.last().and_then(|branch| find(&nodes_of(tree, branch))))
    }

    /// The nodes that prove what each of `keys` holds, or that it holds nothing: root first,
    /// without repeats, and without those that their parents embed.
    pub fn prove(&mut self, tree: Tree, keys: &[B256]) -> Result<Vec<Bytes>> {
        let mut proof: Vec<(Path, Bytes)> = Vec::new();
        for key in keys {
            let mut take = |nodes: &Hashed| {
                for (at, node) in nodes.nodes().rev() {
                    if at.covers(key) && node.len() >= 32 && proof.iter().all(|(had, _)| had != at)
                    {
                        proof.push((*at, Bytes::copy_from_slice(node)));
                    }
                }
            };
            let below = self.descend(tree, &Path::new(key, 64))?;
            self.trail.branches.iter().for_each(|branch| take(&nodes_of(tree, branch)));
            if let Below::Small(small, _) = below {
                take(self.small_nodes(tree, small)?);
            }
        }
        Ok(proof.into_iter().map(|(_, node)| node).collect())
    }

    /// Adds to `hasher` a tree for each of `children`, which lie below `parent`. Its top is the
    /// node that the leaves under that child would make if one started there, and so is the same in
    /// two trees exactly when those leaves are.
    pub fn hash_children<'p>(
        &mut self,
        (tree, parent): (Tree, Path),
        children: impl Iterator<Item = &'p Path>,
        hasher: &mut Hasher,
    ) -> Result<()> {
        let none = Leaves::default();
        for path in children {
            let subtree = match self.descend(tree, path)? {
                Below::Small(small, Some(node)) if small == *path => {
                    Some(Subtree { path: small, node, kept: false })
                }
                Below::Small(small, _) => {
                    let least = if small.leads_to(&parent) { parent } else { small };
                    hasher.add(self.small(tree, least)?.parts(tree, path), path.depth());
                    continue;
                }
                Below::Kept(kept) => Some(kept).filter(|kept| path.leads_to(&kept.path)),
                Below::Nothing => None,
            };
            let parts = Parts { subtrees: subtree.as_slice(), ..Parts::of(tree.kind(), &none) };
            hasher.add(parts, path.depth());
        }
        Ok(())
    }

    /// Whether `span` has no leaves.
    pub fn is_empty(&mut self, tree: Tree, span: Span) -> Result<bool> {
        let at_hand = |small: &&Small| small.path.span().encloses(&span);
        match self.trail.small.as_ref().filter(at_hand).filter(|_| self.trail.tree == Some(tree)) {
            Some(small) => Ok(small.within(span).is_empty()),
            None => self.scan_span(tree, span, |_, _| false),
        }
    }

    /// Makes the trail the kept branches that lie above `path`, and the root's in any case.
    fn descend(&mut self, tree: Tree, path: &Path) -> Result<Below> {
        let trail = &mut self.trail;
        if trail.tree != Some(tree) {
            let branches = self.view.branch(tree, Path::ROOT)?.into_iter().collect();
            *trail = Trail { tree: Some(tree), branches, small: None };
        }
        let above = |branch: &&Branch| branch.path != *path && branch.path.leads_to(path);
        trail.branches.truncate(trail.branches.iter().take_while(above).count().max(1));
        loop {
            let Some(branch) = trail.branches.last() else {
                return Ok(Below::Small(Path::ROOT, None));
            };
            if branch.path == *path {
                return Ok(Below::Nothing);
            }
            match branch.children[usize::from(path.nibble(branch.path.depth()))] {
                None => return Ok(Below::Nothing),
                Some(child) if !child.kept => {
                    return Ok(Below::Small(child.path, Some(child.node)));
                }
                Some(child) if child.path == *path || !child.path.leads_to(path) => {
                    return Ok(Below::Kept(child));
                }
                Some(child) => trail.branches.push(self.view.kept(tree, child.path)?),
            }
        }
    }

    fn small(&mut self, tree: Tree, path: Path) -> Result<&mut Small> {
        let small = match self.trail.small.take() {
            Some(small) if small.path == path => small,
            _ => {
                let mut leaves = Leaves::with_capacity(SMALL_BYTES);
                self.read(tree, path.span(), &mut leaves)?;
                Small { path, leaves, nodes: None }
            }
        };
        Ok(self.trail.small.insert(small))
    }

    fn small_nodes(&mut self, tree: Tree, path: Path) -> Result<&Hashed> {
        let Small { leaves, nodes, .. } = self.small(tree, path)?;
        Ok(nodes.get_or_insert_with(|| trace(Parts::of(tree.kind(), leaves), path)))
    }
}

impl View {
    /// A branch that its parent says is kept.
    pub(crate) fn kept(&self, tree: Tree, path: Path) -> Result<Branch> {
        let missing = || Error::Damaged(format!("the branch at {path:?} of {tree:?} is missing"));
        self.branch(tree, path)?.ok_or_else(missing)
    }
}

/// A kept branch's own node, and the extensions that lead to its children.
pub(crate) fn nodes_of(tree: Tree, branch: &Branch) -> Hashed {
    let subtrees: Vec<_> = branch.subtrees().copied().collect();
    trace(Parts { subtrees: &subtrees, ..Parts::of(tree.kind(), &Leaves::default()) }, branch.path)
}

fn trace(parts: Parts<'_>, path: Path) -> Hashed {
    let mut hasher = Hasher::tracing(parts.at.len());
    hasher.add(parts, path.depth());
    hasher.finish()
}

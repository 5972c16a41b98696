//! Producing trie nodes, from kept branches above and by rehashing a small subtree below.

use alloy_primitives::{B256, Bytes};
use larkspur_trie::{Branch, Hashed, Hasher, Leaves, NodeRef, Parts, Path, Subtree, Tree};

use crate::{Cursor, Error, Result, View};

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
            Below::Small(small, _) => return Ok(find(self.small_nodes(tree, small)?)),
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

    /// For each of `paths`, none of which is the root, the node that the leaves under it would make
    /// if one started there. It is the same in two trees exactly when those leaves are.
    pub fn node_refs(&mut self, tree: Tree, paths: &[Path]) -> Result<Vec<Option<NodeRef>>> {
        let mut hasher = Hasher::default();
        let none = Leaves::default();
        for path in paths {
            let subtree = match self.descend(tree, path)? {
                Below::Small(small, Some(node)) if small == *path => {
                    Some(Subtree { path: small, node, kept: false })
                }
                Below::Small(small, _) => {
                    let leaves = &self.small(tree, small)?.leaves;
                    let start = leaves.keys().partition_point(|key| key < path.first_key());
                    let count = leaves.keys()[start..].partition_point(|key| path.covers(key));
                    let parts =
                        Parts { at: start..start + count, ..Parts::of(tree.kind(), leaves) };
                    hasher.add(parts, path.depth());
                    continue;
                }
                Below::Kept(kept) => Some(kept).filter(|kept| path.leads_to(&kept.path)),
                Below::Nothing => None,
            };
            let parts = Parts { subtrees: subtree.as_slice(), ..Parts::of(tree.kind(), &none) };
            hasher.add(parts, path.depth());
        }
        let hashed = hasher.finish();
        Ok((0..paths.len()).map(|index| hashed.top(index)).collect())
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
                let mut leaves = Leaves::default();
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
    let mut hasher = Hasher::tracing();
    hasher.add(parts, path.depth());
    hasher.finish()
}

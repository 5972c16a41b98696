//! Nodes that are named by their hashes, so that whoever has one can pass it on, under any root.

use std::collections::VecDeque;
use std::sync::{Arc, PoisonError, RwLock};

use alloy_primitives::{B256, Bytes, keccak256};

use crate::{Generations, Node, NodeRef, Path, ProvenNodes, Span, Tree};

/// Each of the two generations holds about 12,000 branches: the paths to 2,000 debts in a tree of a
/// billion accounts.
const GENERATION_BYTES: usize = 8 << 20;

/// What a node takes besides its encoding: its hash, its place in the map and its allocation.
const NODE_OVERHEAD_BYTES: usize = 128;

/// The most nodes that wait to be saved: about a generation of full branches.
const MAX_UNSAVED: usize = GENERATION_BYTES / (532 + NODE_OVERHEAD_BYTES);

/// A node's hash, and where to look for it. The hash does not depend on the tree or on the path's nibbles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeName {
    /// Its tree.
    pub tree: Tree,
    /// Where it starts.
    pub path: Path,
    /// The hash of its encoding.
    pub hash: B256,
}

impl NodeName {
    /// The top node of a tree.
    pub fn top(tree: Tree, root: B256) -> Self {
        Self { tree, path: Path::ROOT, hash: root }
    }

    /// Goes down from this node, parents first, to each node whose path `is_wanted`. `find` gives the
    /// encoding of each that is not embedded, or nothing to go no further there.
    pub fn descend<E>(
        &self,
        is_wanted: &impl Fn(&Path) -> bool,
        find: &mut impl FnMut(&Self) -> Result<Option<Bytes>, E>,
    ) -> Result<(), E> {
        let Some(encoded) = find(self)? else { return Ok(()) };
        // A peer may name a real node in a place where it makes no sense.
        if let Ok(Node::Inner(children)) = Node::decode(self.tree.kind(), self.path, &encoded) {
            for (path, node) in children {
                if node.embedded().is_none() && is_wanted(&path) {
                    Self { path, hash: node.hash(), ..*self }.descend(is_wanted, find)?;
                }
            }
        }
        Ok(())
    }
}

/// A node that is known to be in a trusted tree. A piece under it is checked against its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Anchor {
    name: NodeName,
    pub(crate) root: B256,
}

impl Anchor {
    /// The top node of the tree with this trusted `root`.
    pub fn root(tree: Tree, root: B256) -> Self {
        Self::trusted(NodeName::top(tree, root), root)
    }

    /// A node that the caller knows to be under `root`, at that very path.
    pub fn trusted(name: NodeName, root: B256) -> Self {
        Self { name, root }
    }

    /// How a request names it.
    pub fn name(&self) -> NodeName {
        self.name
    }
}

/// The trie nodes that were verified lately. A clone is another handle to the same ones.
///
/// They are found by hash, from a trusted one down, so a node of another root is never taken for one of this.
#[derive(Clone, Default)]
pub struct VerifiedNodes(Arc<RwLock<Verified>>);

#[derive(Default)]
struct Verified {
    nodes: Generations<B256, Bytes, GENERATION_BYTES>,
    /// The hashes of those that have been added or renewed since the last were taken to be saved, oldest first.
    unsaved: VecDeque<B256>,
}

impl std::fmt::Debug for VerifiedNodes {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("VerifiedNodes").finish_non_exhaustive()
    }
}

impl VerifiedNodes {
    /// Adds or renews nodes.
    pub fn insert(&self, nodes: &ProvenNodes) {
        let mut all = self.0.write().unwrap_or_else(PoisonError::into_inner);
        for (hash, node) in nodes.iter() {
            if all.nodes.insert(*hash, node.clone(), node.len() + NODE_OVERHEAD_BYTES) {
                if all.unsaved.len() == MAX_UNSAVED {
                    all.unsaved.pop_front();
                }
                all.unsaved.push_back(*hash);
            }
        }
    }

    /// Adds nodes that an earlier run has saved. A damaged one has another hash, which nothing trusted leads to.
    pub fn restore(&self, nodes: Vec<Bytes>) {
        let mut all = self.0.write().unwrap_or_else(PoisonError::into_inner);
        for node in nodes {
            let bytes = node.len() + NODE_OVERHEAD_BYTES;
            all.nodes.insert(keccak256(&node), node, bytes);
        }
    }

    /// Whether any have been inserted since the last call of [`Self::take_unsaved`].
    pub fn has_unsaved(&self) -> bool {
        !self.0.read().unwrap_or_else(PoisonError::into_inner).unsaved.is_empty()
    }

    /// The newest of those, oldest first.
    pub fn take_unsaved(&self) -> Vec<Bytes> {
        let mut all = self.0.write().unwrap_or_else(PoisonError::into_inner);
        let hashes = std::mem::take(&mut all.unsaved);
        hashes.iter().filter_map(|hash| all.nodes.get(hash).cloned()).collect()
    }

    /// The node with this hash. One that has been damaged in memory is not found.
    pub fn get(&self, hash: &B256) -> Option<Bytes> {
        let all = self.0.read().unwrap_or_else(PoisonError::into_inner);
        let node = all.nodes.get(hash)?.clone();
        drop(all);
        (keccak256(&node) == *hash).then_some(node)
    }

    /// The deepest node that these name, and that has all of `span` under it. The deeper it is, the
    /// more roots have it.
    pub fn anchor(&self, tree: Tree, root: B256, span: Span) -> Anchor {
        let mut anchor = Anchor::root(tree, root);
        let mut at = (Path::ROOT, NodeRef::from(root));
        while let Some(Node::Inner(children)) = self.open(tree, at)
            && let Some(&(path, node)) = children.iter().find(|it| it.0.span().encloses(&span))
            && node.embedded().is_none()
        {
            // The store knows an extension and its branch as one subtree.
            if children.len() > 1 {
                anchor.name = NodeName { tree, path, hash: node.hash() };
            }
            at = (path, node);
        }
        anchor
    }

    /// The account with this `key` under a trusted `root`, if there is one. The error is the first node on the way
    /// to it that is not among these.
    pub fn account(&self, root: B256, key: &B256) -> Result<Option<Vec<u8>>, (Path, NodeRef)> {
        let mut at = (Path::ROOT, NodeRef::from(root));
        loop {
            let children = match self.open(Tree::Accounts, at).ok_or(at)? {
                Node::Inner(children) => children,
                Node::Leaf(its, value) => return Ok((its == *key).then_some(value)),
            };
            let Some(child) = children.into_iter().find(|(path, _)| path.covers(key)) else {
                return Ok(None);
            };
            at = child;
        }
    }

    fn open(&self, tree: Tree, (path, node): (Path, NodeRef)) -> Option<Node> {
        match node.embedded() {
            Some(encoded) => Node::decode(tree.kind(), path, encoded).ok(),
            None => Node::decode(tree.kind(), path, &self.get(&node.hash())?).ok(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn top(node: &[u8]) -> ProvenNodes {
        let anchor = Anchor::root(Tree::Accounts, keccak256(node));
        ProvenNodes::under([anchor], &[Bytes::copy_from_slice(node)])
    }

    #[test]
    fn they_stay_within_their_bound_and_keep_a_node_that_is_renewed() {
        let (nodes, renewed) = (VerifiedNodes::default(), [7; 532]);
        for number in 0..50_000_u32 {
            nodes.insert(&top(&number.to_be_bytes().repeat(133)));
            if number % 10_000 == 0 {
                nodes.insert(&top(&renewed));
            }
            assert!(nodes.get(&keccak256(renewed)).is_some());
            let all = nodes.0.read().unwrap();
            assert!(all.nodes.entry_count() * renewed.len() < 2 * GENERATION_BYTES);
        }
    }

    #[test]
    fn a_node_that_is_damaged_in_memory_is_not_passed_on() {
        let (nodes, hash) = (VerifiedNodes::default(), keccak256([7; 40]));
        nodes.0.write().unwrap().nodes.insert(hash, [6; 40].into(), 40);
        assert_eq!(nodes.get(&hash), None);
    }
}

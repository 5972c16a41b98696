//! Checking snap/1's trie nodes, by following hashes down from a node that healing needs. Under snap/2
//! they are those of a range's proof.

use alloy_primitives::Bytes;
use alloy_primitives::map::B256Map;

use super::ranges::check_form;
use super::{ProvenDiff, ProvenNode, Target};
use crate::proof::check_near_miss;
use crate::{Forgery, Hasher, Kind, Leaves, Node, NodeRef, Parts, Path, keccak_all};

/// The nodes of a `TrieNodes` reply. They are found by hash, since servers differ in how they leave
/// one out.
#[derive(Debug)]
pub struct NodeSet<'a> {
    /// Each node, and whether a trusted hash has led to it.
    by_hash: B256Map<(&'a [u8], bool)>,
    /// How many of them an honest peer may have sent although no trusted hash leads to them.
    excused: usize,
}

impl Target {
    /// What a snap/1 peer is asked for: the node itself, and those below it that are likely to
    /// differ. With hashed keys there are seldom any. Where keys share long prefixes, they take
    /// healing down a long, narrow stretch of the trie in one round trip.
    pub fn paths(&self) -> Vec<Path> {
        let mut paths = vec![self.path];
        self.local.likely_paths(self.path, &mut paths);
        paths.dedup();
        paths
    }

    /// What it is asked for when round trips count for more than bytes: every node below that can be
    /// compared with the sketch.
    pub fn all_paths(&self) -> Vec<Path> {
        let mut paths = vec![self.path];
        self.local.possible_paths(self.path, &mut paths);
        paths.dedup();
        paths
    }

    /// Follows hashes down from the node through `nodes`, the reply to a request that had these
    /// `paths` for it. `None` if the node is not among them.
    pub fn verify_nodes(
        &self,
        mut paths: Vec<Path>,
        nodes: &mut NodeSet<'_>,
    ) -> Result<Option<ProvenDiff>, Forgery> {
        let Some(top) = nodes.open(self.tree.kind(), self.path, &self.node)? else {
            let trusted = self.node.hash();
            nodes.by_hash.keys().try_for_each(|hash| check_near_miss(hash, &trusted))?;
            return Ok(None);
        };
        let mut proven = ProvenNode::default();
        self.unfold((self.path, top), &mut paths, nodes, &mut proven)?;
        // Where the peer's trie has another shape, a path can bring a node without its parent.
        nodes.excused += paths.len();
        Ok(Some(self.compare(proven)))
    }

    /// Answers it from a range that starts at its first key: by the `leaves`, if those under the node hash to it,
    /// and otherwise by the nodes of the `proof`. Nothing else in the range is used.
    pub fn verify_range(&self, leaves: &Leaves, proof: &[Bytes]) -> Result<ProvenDiff, Forgery> {
        let under = leaves.iter().filter(|(key, _)| self.path.covers(key));
        let leaves: Leaves = under.map(|(key, value)| (*key, value)).collect();
        let parts = Parts::of(self.tree.kind(), &leaves);
        check_form(&parts)?;
        let mut hasher = Hasher::with_capacity(leaves.len());
        hasher.add(parts, self.path.depth());
        if let Some(top) = hasher.finish().top(0) {
            if top.hash() == self.node.hash() {
                return Ok(self.compare(ProvenNode { subtrees: Vec::new(), leaves }));
            }
            check_near_miss(&top.hash(), &self.node.hash())?;
        }
        let mut nodes = NodeSet::new(proof, proof.len())?;
        self.verify_nodes(self.all_paths(), &mut nodes)?.ok_or(Forgery::Mismatch)
    }

    /// Adds to `proven` what the verified `node` at `path` holds, and takes the paths of that node
    /// and of those opened below it out of `asked`.
    fn unfold(
        &self,
        (path, node): (Path, Node),
        asked: &mut Vec<Path>,
        nodes: &mut NodeSet<'_>,
        proven: &mut ProvenNode,
    ) -> Result<(), Forgery> {
        asked.retain(|other| *other != path);
        let (kind, children) = match node {
            Node::Inner(children) => (self.tree.kind(), children),
            Node::Leaf(key, value) => {
                proven.leaves.push(key, &value);
                return Ok(());
            }
        };
        for (child, node) in children {
            // An embedded node cannot be asked for later.
            let is_needed =
                node.embedded().is_some() && self.local.node(kind, &child) != Some(node);
            if (is_needed || asked.contains(&child))
                && let Some(opened) = nodes.open(kind, child, &node)?
            {
                self.unfold((child, opened), asked, nodes, proven)?;
            } else {
                proven.subtrees.push((child, node));
            }
        }
        Ok(())
    }
}

impl<'a> NodeSet<'a> {
    /// Hashes the items of the reply to a request for `asked` paths. An empty item is no node.
    pub fn new(items: &'a [Bytes], asked: usize) -> Result<Self, Forgery> {
        let nodes: Vec<_> = items.iter().map(|it| &it[..]).filter(|it| !it.is_empty()).collect();
        if nodes.len() > asked {
            return Err(Forgery::Surplus);
        }
        let unused = nodes.iter().map(|node| (*node, false));
        Ok(Self { by_hash: keccak_all(&nodes).into_iter().zip(unused).collect(), excused: 0 })
    }

    /// Ends the check, once every target has been looked for, and returns the size of the nodes
    /// that verified. Nodes that are left over are forged.
    pub fn finish(self) -> Result<usize, Forgery> {
        let (used, unused): (Vec<_>, Vec<_>) = self.by_hash.into_values().partition(|node| node.1);
        if unused.len() > self.excused {
            return Err(Forgery::Mismatch);
        }
        Ok(used.iter().map(|(node, _)| node.len()).sum())
    }

    fn open(&mut self, kind: Kind, path: Path, node: &NodeRef) -> Result<Option<Node>, Forgery> {
        let mut encoded = node.embedded();
        if let Some((sent, used)) = self.by_hash.get_mut(&node.hash()) {
            *used = true;
            encoded = encoded.or(Some(*sent));
        }
        Ok(encoded.map(|encoded| Node::decode(kind, path, encoded)).transpose()?)
    }
}

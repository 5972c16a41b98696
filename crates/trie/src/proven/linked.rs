//! Which of a reply's trie nodes are true.
//!
//! That a reply verifies says nothing of the nodes that checking it had no use for. A node is true only if
//! hashes lead to it from an [`Anchor`], and only such nodes may outlast their reply.

use alloy_primitives::map::B256Map;
use alloy_primitives::{B256, Bytes};

use crate::{Anchor, Node, NodeName, NodeRef, keccak_all};

/// Nodes that hashes have led to from a trusted one. Nothing else can make them.
#[derive(Debug, Default)]
pub struct ProvenNodes {
    nodes: Vec<(B256, Bytes)>,
    has_left_any_out: bool,
}

impl ProvenNodes {
    /// Those of `sent` that are one of `anchors`, or are named by another of them. Each is opened once.
    pub fn under(anchors: impl IntoIterator<Item = Anchor>, sent: &[Bytes]) -> Self {
        let sent = Vec::from_iter(sent.iter().map(|node| &node[..]));
        let mut unlinked: B256Map<_> = keccak_all(&sent).into_iter().zip(sent).collect();
        let mut nodes = Vec::new();
        for NodeName { tree, path, hash } in anchors.into_iter().map(|anchor| anchor.name()) {
            if unlinked.is_empty() {
                break;
            }
            let mut open = vec![(path, NodeRef::from(hash))];
            while let Some((path, node)) = open.pop() {
                // Some clients also send the nodes that their parents embed.
                let found = unlinked.remove_entry(&node.hash());
                if let Some((hash, encoded)) = found {
                    // A slice of the reply would keep all of that in memory.
                    nodes.push((hash, Bytes::copy_from_slice(encoded)));
                }
                if let Some(encoded) = node.embedded().or(found.map(|(_, encoded)| encoded))
                    && let Ok(Node::Inner(children)) = Node::decode(tree.kind(), path, encoded)
                {
                    open.extend(children);
                }
            }
        }
        Self { nodes, has_left_any_out: !unlinked.is_empty() }
    }

    /// Whether anything was sent that no trusted hash leads to.
    pub fn has_left_any_out(&self) -> bool {
        self.has_left_any_out
    }

    /// Each with its hash, parents first.
    pub fn iter(&self) -> impl Iterator<Item = &(B256, Bytes)> {
        self.nodes.iter()
    }
}

//! The nodes of recent range proofs, which a lark/1 peer need not send again.
//!
//! Neighbouring ranges share the upper nodes of their proofs, and on a slow link those are a good
//! part of each reply. Nodes are found by hash, from the trusted root down, so a node of another
//! root is never taken for one of this tree.

use alloy_primitives::{B256, Bytes};
use larkspur_trie::{Generations, Kind, Node, Path};

use crate::task::{Assignment, Task};

/// Each of the two generations holds the proofs of about a hundred replies. Every verified reply
/// renews its nodes, so those that are still in use stay.
const GENERATION_BYTES: usize = 512 << 10;

/// What a node takes besides its encoding: its hash, its place in the map and its allocation.
const NODE_OVERHEAD_BYTES: usize = 128;

/// Encoded nodes, by their hashes.
#[derive(Debug, Default)]
pub(super) struct ProofCache {
    nodes: Generations<B256, Bytes, GENERATION_BYTES>,
    /// The number of the newest pivot that a range has been proven at.
    pivot: u64,
}

impl ProofCache {
    /// Notes a range at the pivot with this `number`. The upper nodes differ under each pivot, so only those of the
    /// last two are kept.
    pub(super) fn on_range_at(&mut self, number: u64) {
        if number > self.pivot {
            self.pivot = number;
            self.nodes.age();
        }
    }

    pub(super) fn insert(&mut self, hash: B256, node: Bytes) {
        let bytes = node.len() + NODE_OVERHEAD_BYTES;
        self.nodes.insert(hash, node, bytes);
    }

    /// The nodes that the proof for `assignment` starts with, as far as they are here, each with
    /// its hash. There are none for a batch of trees, since any of them may be the one that has the proof.
    pub(super) fn known(&self, assignment: &Assignment) -> Vec<(B256, Bytes)> {
        match &assignment.task {
            Task::AccountRange(span) => {
                self.path(Kind::Account, assignment.pivot.root, &span.first)
            }
            Task::StorageRanges { trees, span } if trees.len() == 1 => {
                self.path(Kind::Slot, trees[0].1, &span.first)
            }
            _ => Vec::new(),
        }
    }

    /// The nodes from `root` towards `key`, up to the first that is missing or embedded.
    fn path(&self, kind: Kind, root: B256, key: &B256) -> Vec<(B256, Bytes)> {
        let mut nodes = Vec::new();
        let mut next = Some((Path::ROOT, root));
        while let Some((path, hash)) = next.take()
            && let Some(node) = self.nodes.get(&hash)
        {
            nodes.push((hash, node.clone()));
            if let Ok(Node::Inner(children)) = Node::decode(kind, path, node) {
                let child = children.into_iter().find(|(at, _)| at.covers(key));
                next = child.and_then(|(at, child)| Some((at, child.as_slice().try_into().ok()?)));
            }
        }
        nodes
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::U256;

    use super::*;

    #[test]
    fn it_stays_small_and_keeps_a_node_that_is_renewed() {
        let (mut cache, node) = (ProofCache::default(), Bytes::from([0; 532]));
        for number in 1..100_000_u64 {
            cache.insert(U256::from(number).into(), node.clone());
            if number % 500 == 1 {
                cache.insert(B256::ZERO, node.clone());
            }
            assert_eq!(cache.path(Kind::Slot, B256::ZERO, &B256::ZERO).len(), 1);
            assert!(cache.nodes.entry_count() * node.len() < 2 * GENERATION_BYTES);
        }
    }

    #[test]
    fn it_keeps_the_nodes_of_only_two_pivots() {
        let mut cache = ProofCache::default();
        for number in 1..100_u64 {
            cache.on_range_at(number);
            cache.insert(U256::from(number).into(), Bytes::from([0; 532]));
            assert_eq!(cache.nodes.entry_count() as u64, number.min(2));
        }
    }
}

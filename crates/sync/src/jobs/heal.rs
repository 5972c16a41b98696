//! Verifying the replies of a heal: lark/1's diffs, snap/1's trie nodes, and snap/2's ranges.

use std::sync::Arc;

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_trie::{DiffVerifier, Forgery, Leaves, NodeSet, ProvenDiff, Target};

use crate::task::{HEAL_RANGE_BYTES, HealNode, Place};

/// The longest diff that is kept to be judged later. Nearly all are a tenth of this, and it bounds
/// the memory that liars can tie up.
const MAX_DISPUTED_BYTES: usize = 2048;

/// No trie node is longer than a branch with sixteen hashes.
const MAX_NODE_BYTES: usize = 532;

/// The most that a range counts for: its leaves, and two paths of eight full branches. Only its node has been
/// checked, so a peer must not earn more by padding it.
const MAX_RANGE_BYTES: usize = HEAL_RANGE_BYTES + 16 * MAX_NODE_BYTES;

/// The nodes that answer `asked` prefetches, each with its hash.
pub(super) fn hash_prefetched(
    asked: usize,
    items: &[Bytes],
) -> Result<Vec<(B256, Bytes)>, Forgery> {
    let nodes: Vec<_> = items.iter().filter(|item| !item.is_empty()).collect();
    if nodes.len() > asked || nodes.iter().any(|node| node.len() > MAX_NODE_BYTES) {
        return Err(Forgery::Surplus);
    }
    // Copies, so that keeping a node does not keep the whole reply.
    Ok(nodes.into_iter().map(|node| (keccak256(node), Bytes::copy_from_slice(node))).collect())
}

/// What a reply has shown of the nodes that it was asked for.
#[derive(Debug, Default)]
pub(crate) struct HealReply {
    pub proven: Vec<(Place, ProvenDiff)>,
    /// The size of the part of the reply that proved those.
    pub bytes: usize,
    /// Whether it was a range, whose size says nothing of that of a node.
    pub is_range: bool,
    /// The nodes whose diffs failed in a way that may be chance, each with its diff if it is short.
    pub disputed: Vec<(Arc<Target>, Option<Bytes>)>,
}

impl HealReply {
    /// How many nodes it answers. A diff that can be judged later counts as an answer until then.
    pub(crate) fn len(&self) -> usize {
        self.proven.len() + self.disputed.iter().filter(|(_, diff)| diff.is_some()).count()
    }

    /// Verifies one diff for each of the first of `nodes`.
    pub(super) fn of_diffs(nodes: &[HealNode], diffs: &[Bytes]) -> Result<Self, Forgery> {
        if diffs.len() > nodes.len() || nodes.iter().any(|node| node.dispute.is_some()) {
            return Err(Forgery::Surplus);
        }
        let mut verifier = DiffVerifier::with_capacity(diffs.len());
        for (node, encoded) in nodes.iter().zip(diffs) {
            verifier.add(&node.target, &node.decode(encoded)?)?;
        }
        let mut reply = Self::default();
        for ((node, encoded), proven) in nodes.iter().zip(diffs).zip(verifier.finish()?) {
            match proven {
                Some(proven) => {
                    reply.bytes += encoded.len();
                    reply.proven.push((node.place(), proven));
                }
                // A copy, so that keeping one diff does not keep the whole reply.
                None => {
                    let diff =
                        (encoded.len() <= MAX_DISPUTED_BYTES).then(|| encoded.to_vec().into());
                    reply.disputed.push((node.target.clone(), diff));
                }
            }
        }
        Ok(reply)
    }

    /// Verifies a range that starts under `node`.
    pub(super) fn of_range(
        node: &HealNode,
        leaves: &Leaves,
        proof: &[Bytes],
    ) -> Result<Self, Forgery> {
        let proven = vec![(node.place(), node.target.verify_range(leaves, proof)?)];
        let bytes = leaves.bytes() + proof.iter().map(|node| node.len()).sum::<usize>();
        Ok(Self { proven, bytes: bytes.min(MAX_RANGE_BYTES), is_range: true, ..Self::default() })
    }

    /// Verifies trie nodes.
    pub(super) fn of_nodes(nodes: &[HealNode], items: &[Bytes]) -> Result<Self, Forgery> {
        let paths: Vec<_> = nodes.iter().map(HealNode::paths).collect();
        let mut sent = NodeSet::new(items, paths.iter().map(Vec::len).sum())?;
        let mut reply = Self::default();
        for (node, paths) in nodes.iter().zip(paths) {
            let proven = node.target.verify_nodes(paths, &mut sent)?;
            if let Some(proven) = proven {
                reply.proven.push((node.place(), proven));
            }
        }
        reply.bytes = sent.finish()?;
        Ok(reply)
    }
}

//! Verifying a reply against its request. This is where leaves are hashed and packed into pages, off the engine's thread.
//!
//! A peer that lied ([`Verdict::Lie`]) stays apart from one that lacks the data ([`Verdict::Refusal`]),
//! and from a fault in our own memory ([`Verdict::OwnFault`]). The store is not read.

use std::sync::Arc;

use alloy_primitives::map::B256Set;
use alloy_primitives::{B256, Bytes, keccak256};
use alloy_rlp::Encodable;
use larkspur_chain::TrustedHeader;
use larkspur_store::{Packed, Reader};
use larkspur_trie::{
    Anchor, Forgery, Proven, ProvenNodes, Tree, VerifiedNodes, verify_accounts, verify_piece,
    verify_storage, verify_storage_piece, verify_trees,
};
use larkspur_wire::{Inline, Raw, Response};

use super::headers::{verify_access_lists, verify_blocks, verify_handovers};
use super::heal::{HealReply, hash_prefetched};
use super::surplus::refuse_surplus;
use crate::chain::{ChainReader, Handovers};
use crate::task::{Asked, Assignment, HealNode, Task, storage_span};

/// See [`Verify::is_quick`].
const QUICK_BYTES: usize = 256 << 10;

/// A reply that is waiting to be verified.
#[derive(Debug)]
pub struct Verify {
    id: u64,
    assignment: Arc<Assignment>,
    asked: Asked,
    /// Where the nodes that prove a piece are kept.
    nodes: VerifiedNodes,
    reply: Raw,
    chain: ChainReader,
}

/// What a [`Verify`] found.
#[derive(Debug)]
pub struct Verified {
    pub(crate) id: u64,
    pub(crate) verdict: Verdict,
    /// The nodes that proved a range.
    pub(crate) proof: ProvenNodes,
}

/// What a reply turned out to be.
#[derive(Debug)]
pub(crate) enum Verdict {
    Lie(Forgery),
    /// A hash or a node that it was checked against has been damaged in our memory.
    OwnFault,
    /// The peer says that it lacks the root, the code or the blocks.
    Refusal,
    /// It has marked each access list as one that it lacks. A peer that is only busy sends no entry at all.
    NoLists,
    /// Ranges or code.
    Proven(Box<Packed>),
    Healed(HealReply),
    /// Trie nodes that nothing has named yet, each with its hash. They prove nothing so far.
    Prefetched(Vec<(B256, Bytes)>),
    Blocks(Vec<(TrustedHeader, Bytes)>),
    AccessLists(Vec<(TrustedHeader, Bytes)>),
    Handovers(Handovers),
}

impl Verify {
    /// The verification of `reply`, which answers the request numbered `id`.
    pub(crate) fn new(
        id: u64,
        assignment: Arc<Assignment>,
        asked: Asked,
        nodes: VerifiedNodes,
        reply: Raw,
        chain: ChainReader,
    ) -> Self {
        Self { id, assignment, asked, nodes, reply, chain }
    }

    /// Whether it is of one ordinary block, or a piece. That is hashed in under a millisecond, which is less than it
    /// costs to wake a pool of threads that has nothing else to do.
    pub fn is_quick(&self) -> bool {
        let is_one_block = matches!(&self.assignment.task, Task::Blocks(numbers) if numbers.end - numbers.start == 1);
        (is_one_block || !self.assignment.pieces.is_empty())
            && self.reply.unpacked_bytes() <= QUICK_BYTES
    }

    /// The size of the reply, as it came.
    pub fn reply_bytes(&self) -> usize {
        self.reply.payload.len()
    }

    /// Verifies the reply, and packs what it proves for the store of `reader`.
    pub fn run(self, reader: &Reader) -> Verified {
        let verified = || {
            let mut reply = Response::decode(&self.reply)?;
            self.complete_proof(&mut reply);
            let nodes = self.proven_nodes(&reply);
            let verdict = self.verify(reply, reader)?;
            let is_range = matches!(verdict, Verdict::Proven(_));
            if is_range && nodes.has_left_any_out() {
                return Err(Forgery::Surplus);
            }
            // They name the next pieces, and fellows need them to be passed this one.
            if self.assignment.is_by_hash() {
                self.nodes.insert(&nodes);
            }
            let is_plain_range = is_range && matches!(self.asked, Asked::Plainly(_));
            Ok((verdict, if is_plain_range { nodes } else { ProvenNodes::default() }))
        };
        let (verdict, proof) =
            verified().unwrap_or_else(|why| (self.judge(why), ProvenNodes::default()));
        Verified { id: self.id, verdict, proof }
    }

    /// The nodes that the request said we have.
    fn known(&self) -> &[(B256, Bytes)] {
        match &self.asked {
            Asked::Plainly(known) => known,
            Asked::Under(_) | Asked::ByHashes | Asked::ByNamedDiffs | Asked::ByRange => &[],
        }
    }

    /// The trie nodes of `reply` that the hashes which were asked for lead to.
    fn proven_nodes(&self, reply: &Response) -> ProvenNodes {
        let (Response::AccountRange { proof: sent, .. }
        | Response::StorageRanges { proof: sent, .. }
        | Response::TrieNodes(sent)) = reply
        else {
            return ProvenNodes::default();
        };
        let Assignment { task, pivot, .. } = &*self.assignment;
        match (task, &self.asked) {
            (_, Asked::Under(anchor)) => ProvenNodes::under([**anchor], sent),
            (Task::AccountRange(_), _) => {
                ProvenNodes::under([Anchor::root(Tree::Accounts, pivot.root)], sent)
            }
            (Task::StorageRanges { trees, .. }, _) => {
                let top = |&(account, root)| Anchor::root(Tree::Storage(account), root);
                ProvenNodes::under(trees.iter().map(top), sent)
            }
            (Task::Heal { nodes, .. }, _) if self.assignment.is_by_hash() => {
                let anchor = |node: &HealNode| Anchor::trusted(node.target.name(), pivot.root);
                ProvenNodes::under(nodes.iter().map(anchor), sent)
            }
            _ => ProvenNodes::default(),
        }
    }

    /// Whose fault it is that the reply does not verify.
    fn judge(&self, why: Forgery) -> Verdict {
        let is_damaged = |(hash, node): &(B256, Bytes)| keccak256(node) != *hash;
        if why == Forgery::NearMiss || self.known().iter().any(is_damaged) {
            Verdict::OwnFault
        } else {
            Verdict::Lie(why)
        }
    }

    /// Puts back the nodes that a range's proof has left out. No proof at all means a refusal or a whole
    /// tree, and stays so.
    fn complete_proof(&self, reply: &mut Response) {
        let (Response::AccountRange { proof, .. } | Response::StorageRanges { proof, .. }) = reply
        else {
            return;
        };
        for (_, node) in self.known() {
            if !proof.is_empty() && !proof.contains(node) {
                proof.push(node.clone());
            }
        }
    }

    fn verify(&self, reply: Response, reader: &Reader) -> Result<Verdict, Forgery> {
        let pack = |proven: Proven| Verdict::Proven(Box::new(reader.pack(&proven)));
        match (&self.assignment.task, reply) {
            (Task::Blocks(_), Response::AccessLists(lists))
                if !lists.is_empty() && lists.iter().all(|list| list.is_empty()) =>
            {
                Ok(Verdict::NoLists)
            }
            (_, reply) if reply.is_refusal() => Ok(Verdict::Refusal),
            (Task::Heal { nodes, .. }, reply) if matches!(self.asked, Asked::ByRange) => {
                verify_heal_range(&nodes[0], reply)
            }
            (
                Task::AccountRange(span),
                Response::AccountRange { accounts, inline, slots, proof },
            ) => {
                let inline: Vec<_> =
                    inline.iter().map(|&Inline { account, slots }| (account, slots)).collect();
                if let Asked::Under(anchor) = &self.asked {
                    return verify_piece(anchor, *span, &accounts, &inline, slots, &proof)
                        .map(pack);
                }
                let root = self.assignment.pivot.root;
                let proven = verify_accounts(root, *span, &accounts, &inline, slots, &proof)?;
                refuse_surplus(&proven, *span, &proof)?;
                Ok(pack(proven))
            }
            (
                Task::StorageRanges { trees, span },
                Response::StorageRanges { slots, counts, proof },
            ) => Ok(pack(match &self.asked {
                Asked::Under(anchor) => {
                    verify_storage_piece(anchor, *span, slots, &counts, &proof)?
                }
                Asked::ByHashes => verify_trees(trees, slots, &counts, &proof)?,
                Asked::Plainly(_) | Asked::ByNamedDiffs | Asked::ByRange => {
                    let span = storage_span(*span);
                    let proven = verify_storage(trees, span, slots, &counts, &proof)?;
                    refuse_surplus(&proven, span, &proof)?;
                    proven
                }
            })),
            (Task::ByteCodes(asked), Response::ByteCodes(codes)) => {
                verify_codes(asked, codes).map(pack)
            }
            (Task::Heal { nodes, .. }, Response::TrieDiffs(diffs)) => {
                HealReply::of_diffs(nodes, &diffs).map(Verdict::Healed)
            }
            (Task::Heal { nodes, .. }, Response::TrieNodes(items)) => {
                let reply = HealReply::of_nodes(nodes, &items)?;
                Ok(if reply.len() == 0 { Verdict::Refusal } else { Verdict::Healed(reply) })
            }
            (Task::Prefetch { places, .. }, Response::TrieNodes(items)) => {
                hash_prefetched(places.len(), &items).map(Verdict::Prefetched)
            }
            (Task::Blocks(_), Response::AccessLists(lists)) => {
                verify_access_lists(&self.assignment.lists, &lists).map(Verdict::AccessLists)
            }
            (Task::Blocks(asked), Response::Blocks(blocks)) if self.assignment.lists.is_empty() => {
                let blocks = verify_blocks(asked.clone(), blocks, &self.chain)?;
                Ok(if blocks.is_empty() { Verdict::Refusal } else { Verdict::Blocks(blocks) })
            }
            (Task::Handovers(first), Response::Handovers(handovers)) => {
                verify_handovers(*first, handovers, &self.chain).map(Verdict::Handovers)
            }
            _ => Err(Forgery::Surplus),
        }
    }
}

fn verify_heal_range(node: &HealNode, reply: Response) -> Result<Verdict, Forgery> {
    match (node.target.tree, reply) {
        (Tree::Accounts, Response::AccountRange { accounts, proof, .. }) => {
            HealReply::of_range(node, &accounts, &proof).map(Verdict::Healed)
        }
        (Tree::Storage(_), Response::StorageRanges { slots, proof, .. }) => {
            match HealReply::of_range(node, &slots, &proof) {
                // go-ethereum cuts true storage short without a proof if it imports a block while it answers.
                Err(Forgery::Mismatch) if proof.is_empty() => Ok(Verdict::Refusal),
                reply => reply.map(Verdict::Healed),
            }
        }
        _ => Err(Forgery::Surplus),
    }
}

fn verify_codes(asked: &[B256], codes: Vec<Bytes>) -> Result<Proven, Forgery> {
    if codes.len() > asked.len() {
        return Err(Forgery::Surplus);
    }
    let proven = Proven::from_codes(codes);
    let mut asked: B256Set = asked.iter().copied().collect();
    // A second copy of a code is refused too.
    if proven.codes().iter().any(|(hash, _)| !asked.remove(hash)) {
        return Err(Forgery::Mismatch);
    }
    Ok(proven)
}

impl Verdict {
    /// The size of what it proves.
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Lie(_) | Self::OwnFault | Self::Refusal | Self::NoLists | Self::Prefetched(_) => {
                0
            }
            Self::Proven(proven) => proven.bytes(),
            Self::Healed(reply) => reply.bytes,
            Self::Blocks(blocks) | Self::AccessLists(blocks) => {
                blocks.iter().map(|(_, block)| block.len()).sum()
            }
            Self::Handovers(Handovers::Verified(all)) => {
                all.iter().map(|it| it.signed().length()).sum()
            }
            Self::Handovers(Handovers::Diverged) => 0,
        }
    }

    /// Whether it proves all that `task` asked for.
    pub(crate) fn completes(&self, task: &Task) -> bool {
        match (self, task) {
            (Self::Proven(proven), Task::AccountRange(span)) => {
                proven.ranges().first().is_some_and(|range| range.span.last >= span.last)
            }
            (Self::Proven(proven), Task::StorageRanges { trees, span }) => {
                proven.ranges().len() == trees.len()
                    && proven.ranges().iter().all(|range| range.span.last >= span.last)
            }
            (Self::Proven(proven), Task::ByteCodes(asked)) => proven.codes().len() == asked.len(),
            (Self::Healed(reply), Task::Heal { nodes, .. }) => reply.len() == nodes.len(),
            // Whatever has come of prefetches, they are not made again.
            (_, Task::Prefetch { .. }) => true,
            (Self::Blocks(blocks) | Self::AccessLists(blocks), Task::Blocks(asked)) => {
                blocks.iter().filter(|(_, block)| !block.is_empty()).count()
                    == asked.clone().count()
            }
            // That includes handovers: there may always be more of them.
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_code_sent_twice_is_refused() {
        let [a, b] = [1, 2].map(|byte| Bytes::from([byte]));
        let asked = [keccak256(&a), keccak256(&b)];
        assert!(verify_codes(&asked, vec![a.clone(), b]).is_ok());
        assert!(verify_codes(&asked, vec![a.clone(), a]).is_err());
    }
}

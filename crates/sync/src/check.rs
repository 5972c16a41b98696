//! Checking a reply against its request. This is where hashing happens, off the engine's thread.
//!
//! It tells apart the peer that lied, the peer that lacks what was asked, and, as an error, our own
//! disk failing.

use std::sync::Arc;

use alloy_primitives::map::B256Set;
use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_chain::{Network, SignedHeader, TrustedHeader};
use larkspur_store::{Reader, Result};
use larkspur_trie::{Forgery, Proven, ProvenNode, Span, verify_accounts, verify_storage};
use larkspur_wire::{Inline, Raw, Request, Response};

use crate::heal::{self, Compared};
use crate::task::{Assignment, Task};

/// A reply that is waiting to be checked.
#[derive(Debug)]
pub struct Check {
    pub(crate) id: u64,
    pub(crate) assignment: Arc<Assignment>,
    pub(crate) reply: Raw,
    pub(crate) network: Arc<Network>,
}

/// What a [`Check`] found.
#[derive(Debug)]
pub struct Checked {
    pub(crate) id: u64,
    pub(crate) verdict: Verdict,
}

#[derive(Debug)]
pub(crate) enum Verdict {
    Lie(Forgery),
    /// The peer says that it lacks the root, the code or the blocks.
    Refusal,
    /// Ranges or code, and an account whose storage turned out not to be as last proven.
    Proven(Proven, Option<B256>),
    /// Healed nodes, and their size.
    Compared(Vec<Compared>, usize),
    Blocks(Vec<(TrustedHeader, Bytes)>),
}

impl Check {
    /// Verifies the reply. Healed nodes are also compared with the local tree, through `reader`.
    pub fn run(self, reader: &Reader) -> Result<Checked> {
        let verdict = match (&self.assignment.task, Response::decode(&self.reply)) {
            (_, Err(malformed)) => Err(malformed.into()),
            (Task::Storage { trees, proven: false, .. }, Ok(reply)) if reply.is_refusal() => {
                // An honest peer says the same if the first account is gone.
                Ok(Verdict::Proven(Proven::default(), trees.first().map(|(account, _)| *account)))
            }
            (_, Ok(reply)) if reply.is_refusal() => Ok(Verdict::Refusal),
            (Task::Nodes { nodes: wanted, .. }, Ok(Response::Nodes(nodes))) => {
                let nodes: Vec<&[u8]> = nodes.iter().map(|node| &node[..]).collect();
                match ProvenNode::verify_all(wanted, &nodes) {
                    Ok(proven) => Ok(compare(&proven, self.reply.payload.len(), reader)?),
                    Err(forgery) => Err(forgery),
                }
            }
            (_, Ok(reply)) => self.verify(reply),
        };
        Ok(Checked { id: self.id, verdict: verdict.unwrap_or_else(Verdict::Lie) })
    }

    fn verify(&self, reply: Response) -> Result<Verdict, Forgery> {
        match (&self.assignment.task, self.assignment.request(), reply) {
            (
                _,
                Request::Accounts { root, span, .. },
                Response::Accounts { accounts, inline, slots, proof },
            ) => {
                let inline: Vec<_> =
                    inline.iter().map(|&Inline { account, slots }| (account, slots)).collect();
                let proven = verify_accounts(root, span, &accounts, &inline, slots, &proof)?;
                Ok(Verdict::Proven(proven, None))
            }
            (
                Task::Storage { trees, proven: sure, .. },
                Request::Storage { span, .. },
                Response::Storage { slots, counts, proof },
            ) => {
                match verify_storage(trees, span, slots, &counts, &proof)? {
                    (_, failed) if *sure && !failed.is_empty() => Err(Forgery::Mismatch),
                    // Only the first is suspect: a server that leaves out a tree shifts the rest.
                    (proven, failed) => Ok(Verdict::Proven(proven, failed.first().copied())),
                }
            }
            (Task::Codes(asked), _, Response::Codes(codes)) if codes.len() <= asked.len() => {
                let (proven, asked) =
                    (Proven::from_codes(codes), B256Set::from_iter(asked.iter().copied()));
                let all_asked = proven.codes().iter().all(|(hash, _)| asked.contains(hash));
                all_asked.then_some(Verdict::Proven(proven, None)).ok_or(Forgery::Mismatch)
            }
            (Task::Blocks(asked), _, Response::Blocks(blocks))
                if blocks.len() <= asked.clone().count() =>
            {
                let trusted =
                    asked.clone().zip(blocks).map(|(number, block)| self.trust(number, block));
                trusted.collect::<Option<_>>().map(Verdict::Blocks).ok_or(Forgery::Mismatch)
            }
            _ => Err(Forgery::Surplus),
        }
    }

    fn trust(
        &self,
        number: u64,
        (header, block): (SignedHeader, Bytes),
    ) -> Option<(TrustedHeader, Bytes)> {
        let header = self.network.trust(header).ok()?;
        // A copy, so that keeping one block does not keep the whole reply.
        (header.number == number && header.block_hash == keccak256(&block))
            .then(|| (header, Bytes::copy_from_slice(&block)))
    }
}

fn compare(nodes: &[ProvenNode], bytes: usize, reader: &Reader) -> Result<Verdict> {
    if nodes.is_empty() {
        return Ok(Verdict::Refusal);
    }
    Ok(Verdict::Compared(heal::compare(nodes, &mut reader.working().cursor())?, bytes))
}

impl Verdict {
    /// The size of what it proves, and whether that is all that `task` asked for.
    pub(crate) fn extent(&self, task: &Task) -> (usize, bool) {
        let reaches = |proven: &Proven, asked: &Span| {
            proven.ranges().first().is_some_and(|range| range.span.last >= asked.last)
        };
        match (self, task) {
            (Self::Proven(proven, _), Task::Accounts(span)) => {
                (proven.bytes(), reaches(proven, span))
            }
            (Self::Proven(proven, changed), Task::Storage { trees, span, .. }) => {
                let all = proven.ranges().len() == trees.len()
                    && proven.ranges().iter().all(|range| range.span.last >= span.last);
                (proven.bytes(), all || changed.is_some())
            }
            (Self::Proven(proven, _), Task::Codes(asked)) => {
                (proven.bytes(), proven.codes().len() == asked.len())
            }
            (Self::Proven(proven, _), _) => (proven.bytes(), true),
            (Self::Compared(compared, bytes), Task::Nodes { nodes, .. }) => {
                (*bytes, compared.len() == nodes.len())
            }
            (Self::Blocks(blocks), _) => (blocks.iter().map(|(_, block)| block.len()).sum(), true),
            _ => (0, false),
        }
    }
}

//! Verifying a reply against its request. This is where hashing happens, off the engine's thread.
//!
//! Three failures stay apart: the peer lied ([`Verdict::Lie`]), the peer lacks the data
//! ([`Verdict::Refusal`]), and our own disk failed (an error).

use std::sync::Arc;

use alloy_primitives::map::B256Set;
use alloy_primitives::{B256, Bytes};
use alloy_rlp::Encodable;
use larkspur_chain::TrustedHeader;
use larkspur_store::{Reader, Result};
use larkspur_trie::{Forgery, Proven, ProvenNode, Span, verify_accounts, verify_storage};
use larkspur_wire::{Inline, Raw, Request, Response};

use super::diff::{self, NodeDiff};
use super::headers::{verify_blocks, verify_handovers};
use crate::chain::{ChainReader, Handovers};
use crate::task::{Assignment, Task};

/// A reply that is waiting to be verified.
#[derive(Debug)]
pub struct Verify {
    id: u64,
    assignment: Arc<Assignment>,
    reply: Raw,
    chain: ChainReader,
}

/// What a [`Verify`] found.
#[derive(Debug)]
pub struct Verified {
    pub(crate) id: u64,
    pub(crate) verdict: Verdict,
}

/// What a reply turned out to be.
#[derive(Debug)]
pub(crate) enum Verdict {
    Lie(Forgery),
    /// The peer says that it lacks the root, the code or the blocks.
    Refusal,
    /// Ranges or code.
    Proven {
        proven: Proven,
        /// An account whose storage turned out not to be as last proven.
        changed: Option<B256>,
    },
    /// Healed nodes, and their size.
    TrieNodes {
        nodes: Vec<NodeDiff>,
        bytes: usize,
    },
    Blocks(Vec<(TrustedHeader, Bytes)>),
    Handovers(Handovers),
}

impl Verify {
    /// The verification of `reply`, which answers the request numbered `id`.
    pub(crate) fn new(
        id: u64,
        assignment: Arc<Assignment>,
        reply: Raw,
        chain: ChainReader,
    ) -> Self {
        Self { id, assignment, reply, chain }
    }

    /// Verifies the reply. Healed nodes are also compared with the local tree, through `reader`.
    pub fn run(self, reader: &Reader) -> Result<Verified> {
        let verdict = match (&self.assignment.task, Response::decode(&self.reply)) {
            (_, Err(malformed)) => Err(malformed.into()),
            (Task::StorageRanges { trees, proven: false, .. }, Ok(reply)) if reply.is_refusal() => {
                // An honest peer says the same if the first account is gone.
                let changed = trees.first().map(|(account, _)| *account);
                Ok(Verdict::Proven { proven: Proven::default(), changed })
            }
            (_, Ok(reply)) if reply.is_refusal() => Ok(Verdict::Refusal),
            (Task::TrieNodes { nodes: wanted, hurried, .. }, Ok(Response::TrieNodes(nodes))) => {
                let nodes: Vec<&[u8]> = nodes.iter().map(|node| &node[..]).collect();
                match ProvenNode::verify_all(wanted, &nodes) {
                    Ok(proven) => Ok(compare(&proven, *hurried, self.reply.payload.len(), reader)?),
                    Err(forgery) => Err(forgery),
                }
            }
            (_, Ok(reply)) => self.verify(reply),
        };
        Ok(Verified { id: self.id, verdict: verdict.unwrap_or_else(Verdict::Lie) })
    }

    fn verify(&self, reply: Response) -> Result<Verdict, Forgery> {
        match (&self.assignment.task, self.assignment.request(), reply) {
            (
                _,
                Request::GetAccountRange { root, span, .. },
                Response::AccountRange { accounts, inline, slots, proof },
            ) => {
                let inline: Vec<_> =
                    inline.iter().map(|&Inline { account, slots }| (account, slots)).collect();
                let proven = verify_accounts(root, span, &accounts, &inline, slots, &proof)?;
                refuse_overrun(&proven, span)?;
                Ok(Verdict::Proven { proven, changed: None })
            }
            (
                Task::StorageRanges { trees, proven: sure, .. },
                Request::GetStorageRanges { span, .. },
                Response::StorageRanges { slots, counts, proof },
            ) => {
                let (proven, failed) = verify_storage(trees, span, slots, &counts, &proof)?;
                refuse_overrun(&proven, span)?;
                if *sure && !failed.is_empty() {
                    return Err(Forgery::Mismatch);
                }
                // Only the first is suspect: a server that leaves out a tree shifts the rest.
                Ok(Verdict::Proven { proven, changed: failed.first().copied() })
            }
            (Task::ByteCodes(asked), _, Response::ByteCodes(codes)) => verify_codes(asked, codes),
            (Task::Blocks(asked), _, Response::Blocks(blocks)) => {
                let blocks = verify_blocks(asked.clone(), blocks, &self.chain)?;
                Ok(if blocks.is_empty() { Verdict::Refusal } else { Verdict::Blocks(blocks) })
            }
            (Task::Handovers(first), _, Response::Handovers(handovers)) => {
                verify_handovers(*first, handovers, &self.chain).map(Verdict::Handovers)
            }
            _ => Err(Forgery::Surplus),
        }
    }
}

/// A range must end with its first leaf at or past the end of `span`. Further leaves would be true,
/// but another peer is sending them too, so they could be used to fill our link.
fn refuse_overrun(proven: &Proven, span: Span) -> Result<(), Forgery> {
    let overruns = proven.ranges().first().is_some_and(|range| {
        let keys = &proven.leaves(range.tree).keys()[range.at.clone()];
        keys.iter().nth_back(1).is_some_and(|key| *key > span.last)
    });
    if overruns { Err(Forgery::Surplus) } else { Ok(()) }
}

fn verify_codes(asked: &[B256], codes: Vec<Bytes>) -> Result<Verdict, Forgery> {
    if codes.len() > asked.len() {
        return Err(Forgery::Surplus);
    }
    let proven = Proven::from_codes(codes);
    let asked: B256Set = asked.iter().copied().collect();
    if proven.codes().iter().any(|(hash, _)| !asked.contains(hash)) {
        return Err(Forgery::Mismatch);
    }
    Ok(Verdict::Proven { proven, changed: None })
}

fn compare(nodes: &[ProvenNode], hurried: bool, bytes: usize, reader: &Reader) -> Result<Verdict> {
    if nodes.is_empty() {
        return Ok(Verdict::Refusal);
    }
    let local = reader.working();
    let mut nodes = diff::nodes(nodes, &mut local.cursor())?;
    if hurried {
        diff::take_shortcuts(&mut nodes, &mut local.cursor())?;
    }
    Ok(Verdict::TrieNodes { nodes, bytes })
}

impl Verdict {
    /// The size of what it proves.
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Lie(_) | Self::Refusal => 0,
            Self::Proven { proven, .. } => proven.bytes(),
            Self::TrieNodes { bytes, .. } => *bytes,
            Self::Blocks(blocks) => blocks.iter().map(|(_, block)| block.len()).sum(),
            Self::Handovers(Handovers::Verified(all)) => {
                all.iter().map(|it| it.signed().length()).sum()
            }
            Self::Handovers(Handovers::OtherHistory) => 0,
        }
    }

    /// Whether it proves all that `task` asked for.
    pub(crate) fn completes(&self, task: &Task) -> bool {
        match (self, task) {
            (Self::Proven { proven, .. }, Task::AccountRange(span)) => {
                proven.ranges().first().is_some_and(|range| range.span.last >= span.last)
            }
            (Self::Proven { proven, changed }, Task::StorageRanges { trees, span, .. }) => {
                let all = proven.ranges().len() == trees.len()
                    && proven.ranges().iter().all(|range| range.span.last >= span.last);
                all || changed.is_some()
            }
            (Self::Proven { proven, .. }, Task::ByteCodes(asked)) => {
                proven.codes().len() == asked.len()
            }
            (Self::TrieNodes { nodes, .. }, Task::TrieNodes { nodes: asked, .. }) => {
                nodes.len() == asked.len()
            }
            (
                Self::Proven { .. } | Self::Blocks(_) | Self::Handovers(Handovers::Verified(_)),
                _,
            ) => true,
            _ => false,
        }
    }
}

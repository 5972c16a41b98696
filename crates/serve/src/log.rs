//! The request log: one line of JSON for each request for state or blocks that was answered.
//!
//! It records what was served, not what was asked. From the logs of its peers anyone can work out
//! what a joiner was sent twice, without taking the joiner's word.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_trie::{Fingerprints, Leaves, Path, Span, Tree, verify_named_nodes};
use larkspur_wire::{Request, Response};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A log that many threads can append to.
#[derive(Debug)]
pub struct RequestLog(Mutex<File>);

/// One line of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// When the answer was ready, in milliseconds since 1970.
    pub time_ms: u64,
    /// The node id of who asked.
    pub peer: String,
    /// What was asked for.
    pub kind: Subject,
    /// The root that was named. A request for code, for blocks or by hash names none.
    pub root: Option<B256>,
    /// The size of the answer, proof included.
    pub bytes: u64,
    /// What was in it. A refusal has nothing.
    pub pieces: Vec<Piece>,
}

/// The kinds of request that are logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Subject {
    /// A range of accounts.
    Accounts,
    /// Storage trees.
    Storage,
    /// Code.
    Codes,
    /// Trie nodes.
    Nodes,
    /// Diffs of subtrees.
    Diffs,
    /// Blocks.
    Blocks,
}

/// A part of an answer. `account` names a storage tree, and is `None` for the tree of accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Piece {
    /// Every leaf from `first` to `last`. The leaf that shows where a span ends is not counted.
    Range {
        /// Its tree.
        account: Option<B256>,
        /// The key at which it was asked to start.
        first: B256,
        /// The last key that it covers.
        last: B256,
        /// The size of its keys and values, with the storage that travelled with its accounts.
        bytes: u64,
    },
    /// A whole storage tree.
    Tree {
        /// Its account.
        account: B256,
        /// The size of its keys and values.
        bytes: u64,
    },
    /// One code.
    Code {
        /// Its hash.
        hash: B256,
        /// Its size.
        bytes: u64,
    },
    /// One trie node, or one diff of the subtree under it.
    Node {
        /// Its tree.
        account: Option<B256>,
        /// Its path, hex-prefix encoded.
        path: Bytes,
        /// The hash of what was sent.
        hash: B256,
        /// Its size.
        bytes: u64,
    },
    /// One block.
    Block {
        /// Its header's number.
        number: u64,
        /// Its size.
        bytes: u64,
    },
    /// One chunk of a block.
    Chunk {
        /// The block's number.
        number: u64,
        /// Its place in the block.
        index: usize,
        /// Its size.
        bytes: u64,
    },
}

impl RequestLog {
    /// Opens the file to append to it, and makes it if it is missing.
    pub fn open(path: impl AsRef<std::path::Path>) -> io::Result<Self> {
        Ok(Self(Mutex::new(File::options().create(true).append(true).open(path)?)))
    }

    /// Records our answer to a request. Call it before the answer is sent: the line is not
    /// buffered, so a node that is killed has then logged all that it sent.
    pub fn record(
        &self,
        peer: impl Display,
        request: &Request,
        response: &Response,
    ) -> io::Result<()> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let Some(entry) = Entry::new(now.as_millis() as u64, peer.to_string(), request, response)
        else {
            return Ok(());
        };
        let mut line = serde_json::to_vec(&entry)?;
        line.push(b'\n');
        self.0.lock().write_all(&line)
    }
}

impl Entry {
    /// Describes an honest answer to `request`, unless that is for handovers.
    pub fn new(time_ms: u64, peer: String, request: &Request, response: &Response) -> Option<Self> {
        let (kind, pieces) = match (request, response) {
            (
                Request::GetAccountRange { span, .. } | Request::GetPiece { span, .. },
                Response::AccountRange { accounts, slots, .. },
            ) => {
                let piece = range(None, *span, accounts, 0..accounts.len(), slots.bytes());
                (Subject::Accounts, if response.is_refusal() { Vec::new() } else { vec![piece] })
            }
            (
                Request::GetStorageRanges { accounts, span, .. },
                Response::StorageRanges { slots, counts, proof },
            ) => (Subject::Storage, trees(accounts, *span, slots, counts, !proof.is_empty())),
            (Request::GetPiece { node, span, .. }, Response::StorageRanges { slots, .. }) => {
                let piece = range(node.tree.account(), *span, slots, 0..slots.len(), 0);
                (Subject::Storage, if response.is_refusal() { Vec::new() } else { vec![piece] })
            }
            (
                Request::GetTrees { trees: asked, .. },
                Response::StorageRanges { slots, counts, proof },
            ) => {
                let sent = asked.iter().map(|(account, _)| account).zip(counts);
                let (accounts, counts): (Vec<B256>, Vec<u32>) = sent.filter(|it| *it.1 > 0).unzip();
                (Subject::Storage, trees(&accounts, Span::ALL, slots, &counts, !proof.is_empty()))
            }
            (Request::GetNodes { nodes, keys, .. }, Response::TrieNodes(items)) => {
                let named = verify_named_nodes(nodes, keys, items).unwrap_or_default();
                let placed = named.iter().map(|(name, item)| (Some((name.tree, name.path)), item));
                (Subject::Nodes, placed.filter_map(node).collect())
            }
            (Request::GetByteCodes { .. }, Response::ByteCodes(codes)) => {
                let piece =
                    |code: &Bytes| Piece::Code { hash: keccak256(code), bytes: code.len() as u64 };
                (Subject::Codes, codes.iter().map(piece).collect())
            }
            (Request::GetTrieNodes { paths, .. }, Response::TrieNodes(nodes)) => {
                (Subject::Nodes, paths.iter().copied().zip(nodes).filter_map(node).collect())
            }
            (
                Request::GetTrieDiffs { sketches, .. } | Request::GetNamedDiffs { sketches, .. },
                Response::TrieDiffs(diffs),
            ) => {
                let place = |(tree, sketch): &(Tree, Bytes)| {
                    Some((*tree, Fingerprints::decode(sketch).ok()?.path()))
                };
                (Subject::Diffs, sketches.iter().map(place).zip(diffs).filter_map(node).collect())
            }
            (Request::GetBlocks { first, .. }, Response::Blocks(blocks)) => {
                let piece = |(number, (_, block)): (u64, &(_, Bytes))| Piece::Block {
                    number,
                    bytes: block.len() as u64,
                };
                (Subject::Blocks, (*first..=u64::MAX).zip(blocks).map(piece).collect())
            }
            (Request::GetChunks { wanted, .. }, Response::Chunks(sent)) => {
                let piece = |(index, chunk): (usize, &Bytes)| Piece::Chunk {
                    number: wanted.number,
                    index,
                    bytes: chunk.len() as u64,
                };
                (Subject::Blocks, sent.indices.iter().zip(&sent.chunks).map(piece).collect())
            }
            _ => return None,
        };
        let bytes = response.bytes() as u64;
        Some(Self { time_ms, peer, kind, root: request.root(), bytes, pieces })
    }
}

/// The piece that the leaves `at` make of `span`, with `inline_bytes` of storage.
fn range(
    account: Option<B256>,
    span: Span,
    leaves: &Leaves,
    at: Range<usize>,
    inline_bytes: usize,
) -> Piece {
    let last = leaves.keys()[at.clone()].last().map_or(span.last, |key| span.last.min(*key));
    let bytes = size(leaves.slice(at).filter(|(key, _)| **key <= last)) + inline_bytes as u64;
    Piece::Range { account, first: span.first, last, bytes }
}

fn trees(
    accounts: &[B256],
    span: Span,
    slots: &Leaves,
    counts: &[u32],
    last_is_partial: bool,
) -> Vec<Piece> {
    let mut end = 0;
    let piece = |(index, (&account, &count)): (usize, (&B256, &u32))| {
        let at = end..end + count as usize;
        end = at.end;
        if last_is_partial && index + 1 == counts.len() {
            range(Some(account), if index == 0 { span } else { Span::ALL }, slots, at, 0)
        } else {
            Piece::Tree { account, bytes: size(slots.slice(at)) }
        }
    };
    accounts.iter().zip(counts).enumerate().map(piece).collect()
}

fn node((place, node): (Option<(Tree, Path)>, &Bytes)) -> Option<Piece> {
    if node.is_empty() {
        return None;
    }
    let (tree, path) = place?;
    let account = tree.account();
    let path = path.to_compact().into();
    Some(Piece::Node { account, path, hash: keccak256(node), bytes: node.len() as u64 })
}

fn size<'a>(leaves: impl Iterator<Item = (&'a B256, &'a [u8])>) -> u64 {
    leaves.map(|(key, value)| (key.len() + value.len()) as u64).sum()
}

//! `larkspur block`: turns a list of changes into the block after a node's newest.
//!
//! The result is a block file, which `sign` adds signatures to and `submit` hands to a node.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use alloy_primitives::{Address, Bytes};
use anyhow::{Context, Result, ensure};
use larkspur::changes::Changes;
use larkspur::units;
use larkspur_chain::{
    ChunkList, Chunking, Header, MAX_BLOCK_BYTES, MAX_VALIDATORS, Network, SecretKey, Signature,
    SignedHeader, address_of, validators_hash,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::signed::GivenUp;
use crate::store::Source;
use crate::vote::{ensure_may_vote, wait_for_node};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A JSON list of changes, or - for standard input. Each has an "address", and any of
    /// "balance", "nonce", "code", "storage", "clearStorage" and "delete"
    #[arg(value_name = "CHANGES")]
    changes: PathBuf,

    #[command(flatten)]
    source: Source,

    /// The network file. Only the first block after `larkspur network restart` needs it
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,

    /// A file with a validator's key to sign with; may be repeated
    #[arg(long = "key", value_name = "FILE")]
    keys: Vec<PathBuf>,

    #[command(flatten)]
    given_up: GivenUp,

    /// Make the block hand over to new validators, with this address among them; may be repeated
    #[arg(long = "next-validator", value_name = "ADDRESS", value_delimiter = ',')]
    #[arg(value_parser = larkspur::parse_address)]
    next_validators: Vec<Address>,
}

/// The parameters of `larkspur_submitBlock`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct BlockFile {
    /// The RLP of the signed header.
    pub header: Bytes,
    pub block: Bytes,
    /// Of the block's [`ChunkList`]. A block of one chunk needs none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub chunk_signatures: Vec<Signature>,
}

impl BlockFile {
    pub(crate) fn new(header: &SignedHeader, block: Bytes) -> Self {
        Self { header: alloy_rlp::encode(header).into(), block, chunk_signatures: Vec::new() }
    }

    /// Signs its chunks with those of `keys` that have not yet. `header` is its own, decoded.
    pub(crate) fn sign_chunks(mut self, header: &Header, keys: &[SecretKey]) -> Self {
        if Chunking::of(header).is_used() {
            for signature in ChunkList::sign(header, &self.block, keys).signatures {
                if !self.chunk_signatures.contains(&signature) {
                    self.chunk_signatures.push(signature);
                }
            }
        }
        self
    }

    pub(crate) fn print(&self) -> Result<()> {
        crate::print(serde_json::to_string_pretty(self)? + "\n")
    }
}

pub(crate) fn main(args: Args) -> Result<()> {
    let keys = args.keys.iter().map(|path| crate::key::read(path)).collect::<Result<Vec<_>>>()?;
    ensure!(are_distinct(keys.iter().map(address_of)), "one validator's key is given twice");
    let heirs = &args.next_validators;
    ensure!(are_distinct(heirs.iter().copied()), "--next-validator names an address twice");
    ensure!(heirs.len() <= MAX_VALIDATORS, "a network has at most {MAX_VALIDATORS} validators");
    let network = args.network.as_deref().map(crate::network::read).transpose()?;
    let changes: Changes = read_json(&args.changes)?;
    let voter = wait_for_node(&args.source.datadir());
    let (parent, root, block) = args.source.with(|store| {
        let (parent, state) = store.reader().latest().context("the node holds no complete root")?;
        ensure!(!parent.is_from_root_source(), "this node follows a root source, and no blocks");
        let epoch = network.as_ref().map(Network::epoch).unwrap_or_default();
        ensure_may_vote(store, &parent, voter?, epoch)?;
        let block = changes.to_block(&state)?;
        Ok((parent, store.prepare(std::slice::from_ref(&block))?.root(), block.encode()))
    })?;
    let [size, limit] = [block.len(), MAX_BLOCK_BYTES].map(|bytes| units::size(bytes as u64));
    ensure!(block.len() <= MAX_BLOCK_BYTES, "the block has {size}, and may have {limit}; split it");

    // The parent's time plays no part, or one wrong clock would misdate all later blocks.
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let header = match network {
        Some(network) => network.child(&parent, now_ms, root, &block),
        None => parent.child(now_ms, root, &block),
    };
    let header = Header { next_validators: validators_hash(heirs), ..header };
    let note = args.source.datadir().last_block();
    let header = crate::signed::as_before(header, &parent, &args.keys, &args.given_up, &note)?;
    crate::signed::record(&header, &args.keys, &args.given_up)?;
    let signed = SignedHeader::sign_handover(header, args.next_validators, &keys);
    note!("made block {} with root {root}; signatures: {}", header.number, keys.len());
    BlockFile::new(&signed, block).sign_chunks(&signed.header, &keys).print()
}

fn are_distinct(mut addresses: impl Iterator<Item = Address>) -> bool {
    let mut seen = HashSet::new();
    addresses.all(|address| seen.insert(address))
}

/// Reads a JSON file, or standard input for `-`.
pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || -> Result<T> {
        if path == Path::new("-") {
            return Ok(serde_json::from_reader(io::stdin().lock())?);
        }
        Ok(serde_json::from_reader(BufReader::new(File::open(path)?))?)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

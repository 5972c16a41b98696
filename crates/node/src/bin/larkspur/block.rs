//! `larkspur block`: turns a list of changes into the block after a node's newest.
//!
//! The result is a block file, which `sign` adds signatures to and `submit` hands to a node. A node that is
//! running checks the block as a proposal before any key signs it.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use alloy_primitives::{Address, B256};
use anyhow::{Context, Result, ensure};
use larkspur::changes::Changes;
use larkspur::proposals::ProposalError;
use larkspur::units;
use larkspur_chain::{Header, MAX_BLOCK_BYTES, MAX_VALIDATORS, SignedHeader, validators_hash};
use larkspur_validator::BlockFile;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::store::Source;
use crate::vote::{Voter, ensure_folder_may_vote, restarts_from};

/// A block that nobody has tried to make for an hour was only a preview. With that old date it would renew no trust.
const MAX_RETRY_PAUSE_MS: u64 = 3_600_000;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A JSON list of changes, or - for standard input. Each has an "address", and any of
    /// "balance", "nonce", "code", "storage", "clearStorage" and "delete"
    #[arg(value_name = "CHANGES")]
    changes: PathBuf,

    #[command(flatten)]
    source: Source,

    /// The network file. Only the first block after `larkspur network restart` needs it, and a handover
    /// from a folder in which this release has not run
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,

    #[command(flatten)]
    signing: crate::signed::Args,

    /// Make the block hand over to new validators, with this address among them; may be repeated
    #[arg(long = "next-validator", value_name = "ADDRESS", value_delimiter = ',')]
    #[arg(value_parser = larkspur::parse_address)]
    next_validators: Vec<Address>,
}

pub(crate) fn main(args: Args) -> Result<()> {
    let signers = args.signing.read()?;
    let heirs = &args.next_validators;
    ensure!(
        HashSet::<&Address>::from_iter(heirs).len() == heirs.len(),
        "--next-validator names an address twice"
    );
    ensure!(heirs.len() <= MAX_VALIDATORS, "a network has at most {MAX_VALIDATORS} validators");
    let given = args.network.as_deref().map(crate::network::read).transpose()?;
    let changes: Changes = read_json(&args.changes)?;
    args.source.ensure_no_damage_is_reported()?;
    let datadir = args.source.datadir();
    let voter = Voter::find(&datadir);
    let (parent, network, root, block) = args.source.with(|store| {
        let (parent, state) = store.reader().latest().context("the node holds no complete root")?;
        ensure!(!parent.is_from_root_source(), "this node follows a root source, and no blocks");
        // The node may not have the restart file yet, and then has no say.
        let restart = given.clone().filter(|network| restarts_from(network, &parent));
        let voter = if restart.is_some() { voter.unwrap_or(None) } else { voter? };
        let network = match &voter {
            Some(voter) => {
                restart.or(Some(voter.network.clone()))
            }
            None => ensure_folder_may_vote(&datadir, store, &parent, given)?,
        };
        if !heirs.is_empty() {
            let network = network.as_ref().context(
                "a handover needs a trust_period, and this folder does not say whether its network has \
                 one. Give --network, or start the node",
            )?;
            ensure!(network.trust_period.is_some(), ProposalError::NoTrustPeriod);
        }
        let block = changes.to_block(|key| anyhow::Ok(state.account(key)?.map(Into::into)))?;
        let encoded = block.encode();
        let [size, limit] = [encoded.len(), MAX_BLOCK_BYTES].map(|bytes| units::size(bytes as u64));
        ensure!(
            encoded.len() <= MAX_BLOCK_BYTES,
            "the block has {size}, and may have {limit}; split it"
        );
        let root = match voter {
            Some(voter) => voter.root_after(&parent, &encoded)?,
            None => store.prepare(std::slice::from_ref(&block))?.root(),
        };
        Ok((parent, network, root, encoded))
    })?;

    // The parent's time plays no part, or one wrong clock would misdate all later blocks.
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let header = match network {
        Some(network) => network.child(&parent, now_ms, root, &block),
        None => parent.child(now_ms, root, &block),
    };
    let header = Header { next_validators: validators_hash(heirs), ..header };
    let redated =
        |(hash, timestamp_ms)| redated(header, hash, timestamp_ms, &args.signing.instead_of);
    let header = if args.signing.keys.is_empty() {
        as_noted(header, &datadir.last_block(), redated)
    } else {
        signers.last_in_epoch_of(&header)?.into_iter().find_map(redated).unwrap_or(header)
    };
    let unsigned = BlockFile::new(&SignedHeader::unsigned(header, args.next_validators), block);
    let file = signers.sign_block(unsigned, args.signing.consent())?;
    note!("made block {} with root {root}; signatures: {}", header.number, args.signing.keys.len());
    print_block(&file)
}

/// `new` with this date, if that gives this `hash`. So a round that has failed can be repeated, and gives the same block.
fn redated(new: Header, hash: B256, timestamp_ms: u64, given_up: &[B256]) -> Option<Header> {
    let before = Header { timestamp_ms, ..new };
    if before.hash() != hash || given_up.contains(&hash) {
        return None;
    }
    note!(
        "block {} was made of these changes before, and keeps its date. If no node has taken that \
         block and you want another, add --instead-of {hash}",
        new.number
    );
    Some(before)
}

/// A proposer that has no key has no record either, and keeps the last date in the file `note`. That guards nothing.
/// So a date from the future is dropped, and a folder that cannot be written does without it.
fn as_noted(new: Header, note: &Path, redated: impl Fn((B256, u64)) -> Option<Header>) -> Header {
    let mut header = new;
    if let Ok((hash, timestamp_ms, tried_ms)) =
        serde_json::from_slice(&fs::read(note).unwrap_or_default())
        && timestamp_ms <= new.timestamp_ms
        && new.timestamp_ms.saturating_sub(tried_ms) <= MAX_RETRY_PAUSE_MS
    {
        header = redated((hash, timestamp_ms)).unwrap_or(new);
    }
    let noted = json!([header.hash(), header.timestamp_ms, new.timestamp_ms]);
    crate::network::replace(note, &noted.to_string()).ok();
    header
}

pub(crate) fn print_block(file: &BlockFile) -> Result<()> {
    crate::print(serde_json::to_string_pretty(file)? + "\n")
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

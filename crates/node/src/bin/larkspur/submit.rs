//! `larkspur submit`: hands signed blocks to a running node, which applies and spreads them.

use std::path::PathBuf;

use anyhow::{Context, Result};
use larkspur::{CallError, GO_ON, MAX_SUBMITTED_HEADERS};
use larkspur_validator::BlockFile;
use serde_json::json;

use crate::block::read_json;
use crate::client::{Client, NodeChoice};

const NO_ANSWER: &str =
    "it is not known whether the node took the block; submit the same one again";

/// The node neither confirms the block nor refuses it, and the same block would get the same answer.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) struct Unchecked(anyhow::Error);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A block file, as `block` or `sign` printed it, or - for standard input. Several are
    /// submitted in the order of their numbers, after all their headers
    #[arg(value_name = "BLOCK", required = true)]
    files: Vec<PathBuf>,

    #[command(flatten)]
    node: NodeChoice,
}

pub(crate) fn main(args: &Args) -> Result<()> {
    if let [path] = &args.files[..] {
        let file = read_json(path)?;
        return submit(&args.node.client()?, file);
    }
    let mut blocks = Vec::new();
    for path in &args.files {
        let file: BlockFile = read_json(path)?;
        let header = file.checked_header().with_context(|| path.display().to_string())?.header;
        // Blocks may be many and large, so only those that cannot be read again are kept.
        blocks.push((header.number, file.header.clone(), path, (!path.is_file()).then_some(file)));
    }
    blocks.sort_by_key(|(number, ..)| *number);

    // A node that is behind takes only blocks that headers link to the highest that it knows.
    let client = args.node.client()?;
    for page in blocks.rchunks(MAX_SUBMITTED_HEADERS) {
        let headers = Vec::from_iter(page.iter().map(|(_, header, ..)| header));
        client.call("larkspur_submitHeaders", json!([headers]))?;
    }
    let mut unchecked = 0;
    for (_, _, path, kept) in blocks {
        let file = kept.map_or_else(|| read_json(path), Ok)?;
        match submit(&client, file).with_context(|| path.display().to_string()) {
            Err(error) if error.is::<Unchecked>() => {
                note!("{error:#}");
                unchecked += 1;
            }
            outcome => outcome?,
        }
    }
    if unchecked > 0 {
        let count = args.files.len();
        return Err(Unchecked(anyhow::anyhow!(
            "the node could not check {unchecked} of the {count} blocks"
        ))
        .into());
    }
    Ok(())
}

fn submit(client: &Client, BlockFile { header, block, chunk_signatures }: BlockFile) -> Result<()> {
    let answer = client.call("larkspur_submitBlock", json!([header, block, chunk_signatures]));
    let hash = answer.map_err(|error| {
        // The node's own answers say what became of the block.
        if error.is::<CallError>() {
            error.context(NO_ANSWER)
        } else if error.to_string().ends_with(GO_ON) {
            Unchecked(error).into()
        } else {
            error
        }
    })?;
    crate::print(format!("the node took block {}\n", hash.as_str().unwrap_or_default()))
}

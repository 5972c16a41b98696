//! `larkspur submit`: hands a signed block to a running node, which applies and spreads it.

use std::path::PathBuf;

use anyhow::Result;
use larkspur::{CallError, GO_ON};
use larkspur_validator::BlockFile;
use serde_json::json;

use crate::block::read_json;
use crate::client::NodeChoice;

const NO_ANSWER: &str =
    "it is not known whether the node took the block; submit the same one again";

/// The node neither confirms the block nor refuses it, and the same block would get the same answer.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) struct Unchecked(anyhow::Error);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A block file, as `block` or `sign` printed it, or - for standard input
    #[arg(value_name = "BLOCK")]
    file: PathBuf,

    #[command(flatten)]
    node: NodeChoice,
}

pub(crate) fn main(args: &Args) -> Result<()> {
    let BlockFile { header, block, chunk_signatures } = read_json(&args.file)?;
    let params = json!([header, block, chunk_signatures]);
    let answer = args.node.client()?.call("larkspur_submitBlock", params);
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

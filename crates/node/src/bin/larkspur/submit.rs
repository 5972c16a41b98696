//! `larkspur submit`: hands a signed block to a running node, which applies and spreads it.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use crate::block::{BlockFile, read_json};
use crate::client::Target;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A block file, as `block` or `sign` printed it, or - for standard input
    #[arg(value_name = "BLOCK")]
    file: PathBuf,

    #[command(flatten)]
    node: Target,
}

pub(crate) fn main(args: &Args) -> Result<()> {
    let BlockFile { header, block } = read_json(&args.file)?;
    let hash = args.node.client()?.call("larkspur_submitBlock", json!([header, block]))?;
    crate::print(format!("the node took block {}\n", hash.as_str().unwrap_or_default()))
}

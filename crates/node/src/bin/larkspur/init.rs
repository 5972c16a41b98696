//! `larkspur init`: makes a node's store from a genesis file or a state dump.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use alloy_primitives::Bytes;
use anyhow::{Context, Result};
use indicatif::ProgressBar;
use larkspur::dump;
use serde_json::json;

use crate::display::bar;
use crate::run::read_network;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A genesis file, a dump by `geth dump` or by `larkspur export`, or - for standard input
    #[arg(value_name = "STATE")]
    state: PathBuf,

    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,

    /// The node's data folder, which must have no state yet; made if it is missing
    #[arg(long, value_name = "DIR")]
    datadir: PathBuf,

    /// The timestamp of header 0, in milliseconds since 1970; the same on every node
    #[arg(long, value_name = "N", default_value = "0")]
    timestamp_ms: u64,
}

pub(crate) fn main(args: &Args) -> Result<()> {
    let network = read_network(&args.network)?;
    let context = || format!("cannot load {}", args.state.display());
    let bar = bar("loading {wide_bar:.blue/dim} {decimal_bytes} read");
    let input = bar.wrap_read(open(&args.state, &bar).with_context(context)?);
    let loaded = dump::load(input, &(&args.datadir).into(), network.id, args.timestamp_ms);
    bar.finish_and_clear();
    let header = loaded.with_context(context)?;
    let encoded = Bytes::from(alloy_rlp::encode(header.signed()));
    let summary = json!({ "root": header.root, "hash": header.hash(), "header": encoded });
    crate::print(format!("{summary:#}\n"))
}

fn open(path: &Path, bar: &ProgressBar) -> io::Result<Box<dyn Read>> {
    if path == Path::new("-") {
        bar.unset_length();
        return Ok(Box::new(io::stdin()));
    }
    let file = File::open(path)?;
    bar.set_length(file.metadata()?.len());
    Ok(Box::new(file))
}

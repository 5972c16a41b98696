//! `larkspur init`: makes a node's store from a genesis file or a state dump.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use alloy_primitives::Bytes;
use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use larkspur::{dump, units};
use larkspur_chain::Header;
use serde_json::json;

use crate::display::bar;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A genesis file, a dump by `geth dump` or by `larkspur export`, or - for standard input
    #[arg(value_name = "STATE")]
    state: PathBuf,

    /// The network file. If it names validators and no genesis, this one is added to it
    #[arg(long, value_name = "FILE")]
    network: PathBuf,

    /// The node's data folder, which must have no state yet; made if it is missing
    #[arg(long, value_name = "DIR")]
    datadir: PathBuf,

    /// The timestamp of header 0, in milliseconds since 1970 [default: the network file's, or now]
    #[arg(long, value_name = "N")]
    timestamp_ms: Option<u64>,
}

pub(crate) fn main(args: &Args) -> Result<()> {
    let network = crate::network::read(&args.network)?;
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    // The first validators' trust counts from that time, and a genesis cannot be changed.
    let ahead = Duration::from_millis(args.timestamp_ms.unwrap_or(0).saturating_sub(now_ms));
    ensure!(
        network.genesis.is_some() || ahead <= network.root_interval,
        "--timestamp-ms is {} from now, and a network cannot begin in the future",
        units::time(ahead)
    );
    ensure!(
        network.genesis.is_some() || network.epoch.is_none(),
        "{} has an [epoch] table and no [genesis] table. A new chain begins in epoch 0, so also remove \
         [epoch] and `handovers`",
        args.network.display()
    );
    let context = || format!("cannot load {}", args.state.display());
    let bar = bar("loading {wide_bar:.blue/dim} {decimal_bytes} read");
    let input = bar.wrap_read(open(&args.state, &bar).with_context(context)?);
    // After a reset to the same state, only the timestamp makes the genesis a new one.
    let timestamp_ms = args.timestamp_ms.or(network.genesis.map(|genesis| genesis.timestamp_ms));
    let timestamp_ms = timestamp_ms.unwrap_or(now_ms);
    let is_new = network.genesis.is_none() && !network.validators.is_empty();
    let record = |header: &Header| if is_new { add_genesis(&args.network, header) } else { Ok(()) };
    let loaded =
        dump::load_and_record(input, &(&args.datadir).into(), &network, timestamp_ms, record);
    bar.finish_and_clear();
    let header = loaded.with_context(context)?;
    if is_new {
        note!("added the genesis to {}; give that file to every node", args.network.display());
    }
    let encoded = Bytes::from(alloy_rlp::encode(header.signed()));
    let summary = json!({ "root": header.root, "hash": header.hash(), "header": encoded });
    crate::print(format!("{summary:#}\n"))
}

/// Appends the table, so that the file's comments and order stay as they are.
fn add_genesis(path: &Path, header: &Header) -> io::Result<()> {
    let name = path.display();
    let Header { genesis, timestamp_ms, .. } = header;
    let table = format!("\n[genesis]\nhash = \"{genesis}\"\ntimestamp_ms = {timestamp_ms}\n");
    append(path, &table).map_err(|error| {
        io::Error::other(format!(
            "cannot write to {name}: {error}. If that stays so, you must add this to it before you try again:\n{table}"
        ))
    })
}

/// Adds all of `text` to the file, or none.
fn append(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::options().append(true).open(path)?;
    let len = file.metadata()?.len();
    file.write_all(text.as_bytes()).inspect_err(|_| _ = file.set_len(len))?;
    file.sync_all()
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

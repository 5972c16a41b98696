//! Network files: reading one, and `larkspur network`, which writes them.

use std::fs;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use alloy_primitives::Address;
use anyhow::{Context, Result};
use larkspur::units;
use larkspur_chain::Network;
use larkspur_net::NodeUrl;
use serde_json::json;

use crate::client::Target;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Print the file of a new network. `larkspur init` then adds its genesis
    New(New),
    /// Print a synced node's network file, with the validators now in office and a new trust period
    Current(Target),
}

#[derive(clap::Args)]
pub(crate) struct New {
    /// The number that tells it from other networks. Clients see it as the chain id
    #[arg(long, value_name = "N")]
    id: u64,

    /// A validator's address, as `larkspur key` prints it; may be repeated
    #[arg(long = "validator", value_name = "ADDRESS", value_delimiter = ',', required = true)]
    validators: Vec<Address>,

    /// A node through which others are found, as an enode URL or a record; may be repeated
    #[arg(long = "bootnode", value_name = "NODE", value_delimiter = ',')]
    bootnodes: Vec<String>,

    /// The time from one block to the next. After eight without one, nodes refuse reads
    #[arg(long, value_name = "TIME", default_value = "12s", value_parser = units::parse_time)]
    root_interval: Duration,

    /// How many of the newest roots and blocks a node keeps
    #[arg(long, value_name = "N", default_value = "128")]
    retained_roots: u32,

    /// For how long a set of validators is trusted, such as 14days. Without it the validators can
    /// never change
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    trust_period: Option<Duration>,
}

pub(crate) fn main(command: Command) -> Result<()> {
    match command {
        Command::New(args) => new(args),
        Command::Current(node) => current(&node),
    }
}

fn new(args: New) -> Result<()> {
    let New { id, validators, bootnodes, root_interval, retained_roots, trust_period } = args;
    let network = Network {
        id,
        root_interval,
        retained_roots,
        validators,
        trust_period,
        bootnodes,
        static_peers: Vec::new(),
        eth: None,
        genesis: None,
        epoch: None,
    };
    let text = network.to_toml();
    parse(&text)?;
    crate::print(text)
}

fn current(node: &Target) -> Result<()> {
    let answer = node.client()?.call("larkspur_networkFile", json!([]))?;
    let text =
        answer.as_str().context("the node follows a root source, and knows no validators")?;
    let network = parse(text)?;
    if let Some(period) = network.trust_period {
        let end = Duration::from_millis(network.epoch().timestamp_ms).checked_add(period);
        let left = end.unwrap_or(Duration::MAX).saturating_sub(UNIX_EPOCH.elapsed()?);
        eprintln!("a node can start from this file for the next {}", units::time(left));
    }
    crate::print(text)
}

/// Reads and checks the network file at `path`.
pub(crate) fn read(path: &Path) -> Result<Network> {
    let network = fs::read_to_string(path).map_err(Into::into).and_then(|text| parse(&text));
    network.with_context(|| format!("cannot use the network file {}", path.display()))
}

fn parse(text: &str) -> Result<Network> {
    let network = Network::parse(text)?;
    for url in &network.bootnodes {
        url.parse::<NodeUrl>().context("`bootnodes`")?;
    }
    for url in &network.static_peers {
        url.parse::<NodeUrl>().context("`static_peers`")?;
    }
    Ok(network)
}

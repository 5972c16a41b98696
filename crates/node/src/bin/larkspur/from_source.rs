//! `larkspur network from-source`: writes the network file of an Ethereum chain from one of its nodes, once.

use std::time::Duration;

use alloy_primitives::U64;
use anyhow::{Context, Result, anyhow};
use axum::http::Uri;
use larkspur::{RootSources, SecretUrl, units};
use larkspur_chain::Network;
use larkspur_gateway::{Description, SourceError, Upstream, forks_to_list, hashed_header};
use serde_json::json;

use crate::network::Output;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A JSON-RPC endpoint of the chain. It should be one node that is up to date, and not a load balancer
    #[arg(value_name = "URL", value_parser = SecretUrl)]
    source: Uri,

    /// The time from one block to the next. After eight without one, nodes refuse reads
    #[arg(long, value_name = "TIME", default_value = "12s", value_parser = units::parse_time)]
    root_interval: Duration,

    #[command(flatten)]
    output: Output,
}

pub(crate) fn main(args: Args) -> Result<()> {
    let source = RootSources::new([args.source]).context("no source is named")?;
    let mut network = ask(&source).map_err(|why| anyhow!("the source {why}"))?;
    network.root_interval = args.root_interval;
    // No source knows the peers that the operator has named in the file that this one replaces.
    let replaced = args.output.to.as_ref().filter(|path| path.is_file());
    let replaced =
        replaced.and_then(|path| Network::parse(&std::fs::read_to_string(path).ok()?).ok());
    if let Some(replaced) = replaced.filter(|it| it.id == network.id) {
        network.bootnodes = replaced.bootnodes;
        network.static_peers = replaced.static_peers;
    }
    if network.eth.is_none() || network.forks.is_empty() {
        note!(
            "warning: the source does not describe its forks as Ethereum's. Add the [eth] table and \
             [[forks]] by hand, as far as they are missing"
        );
    }
    let text = network.to_toml();
    Network::parse(&text)?;
    args.output.write(&text)
}

fn ask(source: &dyn Upstream) -> Result<Network, SourceError> {
    let id = source.ask::<U64>("eth_chainId", json!([]))?.to();
    let mut description = Description::ask_forks(source)?;
    description.complete(source)?;
    let head = hashed_header(&source.call("eth_getBlockByNumber", json!(["latest", false]))?);
    let forks = head.map(|head| forks_to_list(&description.config, id, &head));
    Ok(Network {
        id,
        root_interval: Duration::ZERO,
        // go-ethereum serves the states of so many blocks.
        retained_roots: 128,
        validators: Vec::new(),
        trust_period: None,
        bootnodes: Vec::new(),
        static_peers: Vec::new(),
        eth: description.chain(),
        forks: forks.unwrap_or_default(),
        genesis: None,
        epoch: None,
        handovers: Vec::new(),
    })
}

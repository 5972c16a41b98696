//! Network files: reading one, and `larkspur network`, which writes them.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use alloy_primitives::Address;
use anyhow::{Context, Result, ensure};
use larkspur::supervisor::read_validators;
use larkspur::units;
use larkspur_chain::{Network, TrustedHeader};
use larkspur_net::NodeUrl;
use larkspur_store::OsFileSystem;
use serde_json::json;

use crate::client::NodeChoice;
use crate::store::Source;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Print the file of a new network. `larkspur init` then adds its genesis
    New(New),
    /// Print the file of an Ethereum chain, from what one of its nodes says: its id, genesis and forks
    FromSource(crate::from_source::Args),
    /// Print a synced node's network file, with the current validators and a new trust period
    Current(Current),
    /// Print the file with which a halted network goes on from one node's newest block. No node need run
    Restart(Restart),
}

#[derive(clap::Args)]
pub(crate) struct Current {
    #[command(flatten)]
    node: NodeChoice,

    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub(crate) struct Restart {
    /// The network file so far
    #[arg(long, value_name = "FILE")]
    network: PathBuf,

    #[command(flatten)]
    source: Source,

    /// A validator from now on; may be repeated [default: those who were to sign the next block]
    #[arg(long = "validator", value_name = "ADDRESS", value_delimiter = ',')]
    #[arg(value_parser = larkspur::parse_address)]
    validators: Vec<Address>,

    /// Go on although damage has set this node back from that block. Give it only if no node or
    /// backup has the block any more
    #[arg(long, value_name = "BLOCK")]
    give_up: Option<u64>,

    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub(crate) struct Output {
    /// Replace this file in one step, and only on success [default: standard output]
    #[arg(long, value_name = "FILE")]
    pub to: Option<PathBuf>,
}

impl Output {
    pub(crate) fn write(&self, text: &str) -> Result<()> {
        let Some(path) = &self.to else { return crate::print(text) };
        // Replace the target of a symbolic link, not the link. Never replace a device.
        let file = path.canonicalize().unwrap_or_else(|_| path.clone());
        ensure!(!file.exists() || file.is_file(), "{} is not a file", path.display());
        replace(&file, text).with_context(|| format!("cannot write {}", path.display()))
    }
}

pub(crate) fn replace(path: &Path, text: &str) -> io::Result<()> {
    if !larkspur::replace_operators_file(path, text)? {
        note!("warning: {} cannot keep both its owner and its group", path.display());
    }
    Ok(())
}

#[derive(clap::Args)]
pub(crate) struct New {
    /// The number that tells it from other networks. Clients see it as the chain id
    #[arg(long, value_name = "N")]
    id: u64,

    /// A validator's address, as `larkspur key` prints it; may be repeated
    #[arg(long = "validator", value_name = "ADDRESS", value_delimiter = ',', required = true)]
    #[arg(value_parser = larkspur::parse_address)]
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
        Command::FromSource(args) => crate::from_source::main(args),
        Command::Current(args) => current(&args),
        Command::Restart(args) => restart(args),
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
        forks: Vec::new(),
        genesis: None,
        epoch: None,
        handovers: Vec::new(),
    };
    let text = network.to_toml();
    parse(&text)?;
    crate::print(text)
}

fn current(Current { node, output }: &Current) -> Result<()> {
    let node = node.client()?;
    let answer = node.call("larkspur_networkFile", json!([]))?;
    let text =
        answer.as_str().context("the node follows a root source, and knows no validators")?;
    let mut network = parse(text)?;
    network.add_older_handovers(|epoch| -> Result<_> {
        Ok(serde_json::from_value(node.call("larkspur_handovers", json!([epoch]))?)?)
    })?;
    let text = network.to_toml();
    parse(&text)?;
    if let Some(period) = network.trust_period {
        let end = Duration::from_millis(network.epoch().timestamp_ms).checked_add(period);
        let left = end.unwrap_or(Duration::MAX).saturating_sub(UNIX_EPOCH.elapsed()?);
        note!("a node can start from this file for the next {}", units::time(left));
    }
    output.write(&text)
}

fn restart(Restart { network, source, mut validators, give_up, output }: Restart) -> Result<()> {
    let network = read(&network)?;
    let (last, lost) = source.with(|store| {
        let last = store.head().context("the node holds no complete root")?;
        if let Some(lost) = store.lost_base().map(|header| header.number) {
            ensure!(
                give_up == Some(lost),
                "damage has set this node back from block {lost}, which it had confirmed or followed, to \
                 block {}. Start it and let it catch up, or choose another node or a backup. If nobody \
                 has block {lost} any more, add --give-up {lost}",
                last.number
            );
        }
        Ok((last, [store.submitted()?.map(|submitted| submitted.header), store.lost_base()]))
    })?;
    network.check_chain(&last).context("the node's newest block is not this network's")?;
    if validators.is_empty() {
        validators = in_office_after(&last, &network, &source)
            .context("cannot tell who the validators are; name them with --validator")?;
    }
    let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let mut network = network.restarted(&last, validators, now_ms);
    // `block` takes a lost block of a later epoch for one that was signed since the restart.
    let lost = lost.iter().flatten().filter(|it| it.number > last.number);
    if let Some(lost_epoch) = lost.map(|it| it.epoch).max()
        && let Some(epoch) = &mut network.epoch
    {
        epoch.number = epoch.number.max(lost_epoch.saturating_add(1));
    }
    let text = network.to_toml();
    parse(&text)?;
    output.write(&text)?;
    note!(
        "the network goes on from block {} ({}), with root {}; any later block is given up",
        last.number,
        last.hash(),
        last.root
    );
    note!("epoch {} has these validators: {:?}", network.epoch().number, network.validators);
    Ok(())
}

/// The validators who would sign the header after `last`.
fn in_office_after(
    last: &TrustedHeader,
    network: &Network,
    source: &Source,
) -> Result<Vec<Address>> {
    let history =
        read_validators(&OsFileSystem, &source.datadir().validators(), Arc::new(network.clone()))?;
    let newest = history.current_network();
    if newest.epoch().parent() == last.hash() {
        return Ok(newest.validators);
    }
    if last.is_handover() {
        return Ok(last.signed().next_validators.clone());
    }
    let is_by_newest = newest.epoch().handover == last.handover;
    ensure!(is_by_newest, "block {} is not by the newest known validators", last.number);
    Ok(newest.validators)
}

/// Reads and checks the network file at `path`.
pub(crate) fn read(path: &Path) -> Result<Network> {
    let network = fs::read_to_string(path).map_err(Into::into).and_then(|text| parse(&text));
    network.with_context(|| format!("cannot use the network file {}", path.display()))
}

fn parse(text: &str) -> Result<Network> {
    ensure!(!text.trim().is_empty(), "it is empty");
    let network = Network::parse(text)?;
    for url in &network.bootnodes {
        url.parse::<NodeUrl>().context("`bootnodes`")?;
    }
    for url in &network.static_peers {
        url.parse::<NodeUrl>().context("`static_peers`")?;
    }
    Ok(network)
}

//! Has another build of the node make its own copy of the first state, by joining a node of ours.
//!
//! The protocol is all that two builds are sure to have in common. Their stores' formats may differ,
//! and `larkspur init` would give the state another header 0 than the lab's.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use larkspur::DataDir;
use larkspur_chain::Network;
use larkspur_net::Contact;
use larkspur_state::clone_store;
use rustix::process::Signal;

use super::folder::publish;
use super::local_run::Interrupt;
use super::node::last_lines;
use super::process::Process;
use super::watch::{Awaited, Watch};
use super::{Context, Error, Result, now_ms};
use crate::link::Addresses;

/// Header 0 dates from 1970, and with these it is fresh for 272 years.
const ROOT_INTERVAL: Duration = Duration::from_secs(2);
const FRESH_INTERVALS: u32 = u32::MAX;

/// A build that has verified nothing more for this long never will.
const STUCK_MS: u64 = 120_000;

/// Has the `taker` fetch the state that is in `store` from the `giver`. Both work in `draft`.
/// Returns the taker's data folder.
pub(super) fn transfer(
    [giver, taker]: [&Path; 2],
    store: &Path,
    network: Network,
    draft: &Path,
    signal: &Interrupt,
) -> Result<DataDir> {
    let (addresses, file) = (Addresses::new(rand::random()), draft.join("network.toml"));
    publish(&file, &Network { root_interval: ROOT_INTERVAL, ..network }.to_toml())?;
    let datadirs = ["giver", "taker"].map(|name| DataDir::from(draft.join(name)));
    let log = |node: usize| datadirs[node].path().with_extension("log");
    let start = |program: &Path, node: usize, flags: &[&str]| {
        let mut command = Command::new(program);
        command.arg("run").arg("--network").arg(&file).arg("--datadir").arg(datadirs[node].path());
        command.args(["--listen", &addresses.listen(node).to_string()]);
        command.args(["--http", &addresses.http(node).to_string()]);
        command.args(["--fresh-intervals", &FRESH_INTERVALS.to_string()]).args(flags);
        Process::spawn(command, Some(&log(node))).at("start", program)
    };
    clone_store(store, &datadirs[0].state()).at("link to", store)?;
    let key = datadirs[0].key().trying("make a key")?;
    let enode = Contact::new(key.public_key(), addresses.listen(0)).to_string();
    let mut nodes = [start(giver, 0, &[])?, start(taker, 1, &["--peer", &enode])?];

    let failure = |node| {
        let (taker, why) = (taker.display(), last_lines(&log(node)));
        Error::NotUp(format!("{taker} could not fetch the first state: {why}"))
    };
    let watch = Watch::start(addresses.http(1), 1, Awaited::Synced);
    let (mut verified_bytes, mut deadline_ms) = (0, now_ms() + STUCK_MS);
    while watch.take_arrival().is_none() {
        signal.tick()?;
        if let Some(node) = nodes.iter_mut().position(|node| node.ended().is_some()) {
            return Err(failure(node));
        }
        let observation = watch.latest().unwrap_or_default();
        if observation.verified_bytes > verified_bytes {
            verified_bytes = observation.verified_bytes;
            deadline_ms = now_ms() + STUCK_MS;
        } else if now_ms() > deadline_ms {
            return Err(failure(1));
        }
    }
    nodes[1].signal(Signal::TERM);
    while nodes[1].ended().is_none() && now_ms() < deadline_ms {
        signal.tick()?;
    }
    Ok(DataDir::from(datadirs[1].path()))
}

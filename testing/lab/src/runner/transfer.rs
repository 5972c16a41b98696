//! Has another build of the node make its own copy of the first state, by joining a node of ours.
//!
//! The protocol is all that two builds are sure to have in common. Their stores' formats may differ,
//! and `larkspur init` would give the state another header 0 than the lab's.

use std::path::{Path, PathBuf};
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

/// The folders of the node that is given a store, and of one that fetches it from that node.
const NAMES: [&str; 2] = ["giver", "taker"];

/// A folder in which nodes prepare stores before a run. They are known by their numbers.
pub(super) struct Workshop<'a> {
    folder: &'a Path,
    pub(super) addresses: Addresses,
}

impl<'a> Workshop<'a> {
    pub(super) fn open(folder: &'a Path, network: Network) -> Result<Self> {
        let network = Network { root_interval: ROOT_INTERVAL, ..network };
        publish(&folder.join("network.toml"), &network.to_toml())?;
        Ok(Self { folder, addresses: Addresses::new(rand::random()) })
    }

    pub(super) fn datadir(&self, node: usize) -> DataDir {
        DataDir::from(self.folder.join(NAMES[node]))
    }

    fn log(&self, node: usize) -> PathBuf {
        self.datadir(node).path().with_extension("log")
    }

    /// Has a node begin with a clone of `store`, and says how it will be reached.
    pub(super) fn give_store(&self, node: usize, store: &Path) -> Result<Contact> {
        clone_store(store, &self.datadir(node).state()).at("link to", store)?;
        let key = self.datadir(node).key().trying("make a key")?;
        Ok(Contact::new(key.public_key(), self.addresses.listen(node)))
    }

    pub(super) fn start(&self, program: &Path, node: usize, flags: &[&str]) -> Result<Process> {
        let mut command = Command::new(program);
        command.arg("run").arg("--network").arg(self.folder.join("network.toml"));
        command.arg("--datadir").arg(self.datadir(node).path());
        command.args(["--listen", &self.addresses.listen(node).to_string()]);
        command.args(["--http", &self.addresses.http(node).to_string()]);
        command.args(["--fresh-intervals", &FRESH_INTERVALS.to_string()]).args(flags);
        Process::spawn(command, Some(&self.log(node))).at("start", program)
    }

    /// Stops a node cleanly, so that its store opens quickly.
    pub(super) fn stop(&self, node: &mut Process, signal: &Interrupt) -> Result<()> {
        node.signal(Signal::TERM);
        let deadline_ms = now_ms() + STUCK_MS;
        while node.ended().is_none() {
            signal.tick()?;
            if now_ms() > deadline_ms {
                return Err(Error::NotUp("a node that prepared a store does not stop".into()));
            }
        }
        Ok(())
    }

    /// Says that `program` could not do something, with the end of a node's log.
    pub(super) fn failure(&self, node: usize, program: &Path, to: &str) -> Error {
        let (program, why) = (program.display(), last_lines(&self.log(node)));
        Error::NotUp(format!("{program} could not {to}: {why}"))
    }
}

/// Has the `taker` fetch the state that is in `store` from the `giver`. Both work in `draft`.
/// Returns the taker's data folder.
pub(super) fn transfer(
    [giver, taker]: [&Path; 2],
    store: &Path,
    network: Network,
    draft: &Path,
    signal: &Interrupt,
) -> Result<DataDir> {
    let workshop = Workshop::open(draft, network)?;
    let enode = workshop.give_store(0, store)?.to_string();
    let mut nodes =
        [workshop.start(giver, 0, &[])?, workshop.start(taker, 1, &["--peer", &enode])?];

    let failure = |node| workshop.failure(node, taker, "fetch the first state");
    let watch = Watch::start(workshop.addresses.http(1), 1, Awaited::Synced);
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
    workshop.stop(&mut nodes[1], signal)?;
    Ok(workshop.datadir(1))
}

//! The relay processes of this machine. A run without one of them is no longer the scenario's.

use std::path::PathBuf;

use super::launch::Launcher;
use super::local_run::Interrupt;
use super::node::last_lines;
use super::process::Process;
use super::{Context, Result};
use crate::link::Links;

pub(super) struct Relays {
    processes: Vec<Process>,
    log: PathBuf,
}

impl Relays {
    /// Starts them, and waits until every door is open.
    pub(super) fn start(links: &Links, launcher: &Launcher, signal: &Interrupt) -> Result<Self> {
        let log = launcher.folder.own("relays.log");
        let commands = links.relay_commands(&launcher.lab, &launcher.folder.own("links.json"));
        let commands = commands.trying("describe the links")?.into_iter();
        let processes = commands.map(|command| Process::spawn(command, Some(&log)));
        let processes = processes.collect::<Result<_, _>>().trying("start a relay")?;
        let mut relays = Self { processes, log };
        while links.relays_ready() < relays.processes.len() {
            signal.tick()?;
            relays.check()?;
        }
        Ok(relays)
    }

    /// Fails if one has ended.
    pub(super) fn check(&mut self) -> Result<()> {
        let Some(status) = self.processes.iter_mut().find_map(Process::ended) else {
            return Ok(());
        };
        Err(format!("{status}: {}", last_lines(&self.log))).trying("relay the nodes' traffic")
    }

    /// What they have complained of, such as a lack of descriptors.
    pub(super) fn complaints(&self) -> Option<String> {
        Some(last_lines(&self.log)).filter(|lines| !lines.is_empty())
    }

    pub(super) fn cpu_seconds(&self) -> f64 {
        self.processes.iter().map(|process| process.usage().cpu_seconds).sum()
    }
}

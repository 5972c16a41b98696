//! The files through which a bad peer and the lab inform each other.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use larkspur_adversary::lies::{Act, Misbehaviour};
use larkspur_net::NodeId;
use larkspur_serve::RequestLog;
use larkspur_wire::{Request, Response};
use serde::de::DeserializeOwned;

pub(super) struct Records {
    tally_file: PathBuf,
    /// What it did before it was last started.
    earlier: BTreeMap<String, u64>,
    written: Option<BTreeMap<String, u64>>,
    progress_file: Option<PathBuf>,
    progress: BTreeMap<NodeId, f64>,
    log: Option<RequestLog>,
}

fn read<T: DeserializeOwned>(file: &Path) -> Option<T> {
    serde_json::from_slice(&fs::read(file).ok()?).ok()
}

impl Records {
    pub(super) fn open(
        tally_file: PathBuf,
        progress_file: Option<PathBuf>,
        log: Option<RequestLog>,
    ) -> Self {
        let earlier = read(&tally_file).unwrap_or_default();
        Self { tally_file, earlier, written: None, progress_file, progress: BTreeMap::new(), log }
    }

    /// Whether it did this before it was last started.
    pub(super) fn did_before(&self, misbehaviour: Misbehaviour) -> bool {
        self.earlier.contains_key(misbehaviour)
    }

    /// The share of the state that the joiner `node` has received, if the lab says.
    pub(super) fn progress(&self, node: NodeId) -> Option<f64> {
        self.progress.get(&node).copied()
    }

    /// Reads the joiners' progress, and writes the tally of all its runs if that has changed.
    pub(super) fn exchange(&mut self, tally: &BTreeMap<Misbehaviour, u64>) -> io::Result<()> {
        self.progress = self.progress_file.as_deref().and_then(read).unwrap_or_default();
        let mut all = self.earlier.clone();
        for (misbehaviour, count) in tally {
            *all.entry(misbehaviour.to_string()).or_default() += count;
        }
        if self.written.as_ref() != Some(&all) {
            let draft = self.tally_file.with_extension("draft");
            fs::write(&draft, serde_json::to_vec(&all)?)?;
            fs::rename(draft, &self.tally_file)?;
            self.written = Some(all);
        }
        Ok(())
    }

    /// Logs a truthful reply, if a log is kept.
    pub(super) fn served(&self, node: NodeId, request: &Request, reply: &Act) -> io::Result<()> {
        let (Some(log), Act::Send(raw)) = (&self.log, reply) else { return Ok(()) };
        Response::decode(raw).map_or(Ok(()), |response| log.record(node, request, &response))
    }
}

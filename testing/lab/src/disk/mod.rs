//! Disk faults, imposed on an unmodified program from outside and without privileges.
//!
//! A small library (`shim/`) is preloaded into the node. It slows, blocks or refuses the calls
//! that change its data folder, and keeps a ledger of what was synced. [`Disk`] is the lab's end of
//! it. Every fault counts what it did, so that a run in which nothing happened shows.

#[path = "../../shim/src/ledger.rs"]
mod ledger;
#[path = "../../shim/src/panel.rs"]
mod panel;
mod power;
mod rot;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use parking_lot::Mutex;
use serde::Serialize;

use ledger::Ledger;
pub(crate) use panel::EXIT_VARIABLE;
use panel::{DATA_VARIABLE, LEDGER_VARIABLE, PANEL_VARIABLE, WORDS, Word};
pub use power::Loss;
pub use rot::{Flip, rot};

/// The library that is preloaded.
pub(crate) const SHIM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));

/// What kind of disk a node has.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// The most bytes that it writes in a second.
    pub rate: Option<u64>,
    /// Whether to keep the ledger that [`Disk::lose_power`] needs. It slows each sync a little.
    pub may_lose_power: bool,
}

/// What a disk and its faults did, over all runs of its node.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Tally {
    /// Bytes that the node wrote.
    pub written_bytes: u64,
    /// Files and folders that it synced.
    pub syncs: u64,
    /// Calls that a stall held up.
    pub stalled_calls: u64,
    /// Calls that failed or were torn for lack of room.
    pub refused_calls: u64,
    /// How long writes waited for the rate, summed over threads.
    pub throttled_seconds: f64,
    /// What each power cut destroyed.
    pub power_losses: Vec<Loss>,
}

/// The disk under one node's data folder.
#[derive(Debug)]
pub struct Disk {
    data: PathBuf,
    scratch: PathBuf,
    pins: PathBuf,
    panel: File,
    ledger: Option<Ledger>,
    losses: Mutex<Vec<Loss>>,
}

impl Disk {
    /// Takes over `data`, whose contents count as synced. `scratch` is a folder for the disk's own
    /// use, outside `data`. `pins` is another, which must be on the file system of `data`.
    pub fn new(data: &Path, scratch: &Path, pins: &Path, options: Options) -> io::Result<Self> {
        fs::create_dir_all(data)?;
        fs::create_dir_all(scratch)?;
        let scratch = scratch.canonicalize()?;
        fs::write(scratch.join("shim.so"), SHIM)?;
        fs::write(scratch.join("panel"), [0; WORDS * 8])?;
        let disk = Self {
            data: data.canonicalize()?,
            panel: File::options().read(true).write(true).open(scratch.join("panel"))?,
            ledger: options.may_lose_power.then(|| Ledger { dir: scratch.join("ledger") }),
            scratch,
            pins: std::path::absolute(pins)?,
            losses: Mutex::default(),
        };
        disk.set(Word::Rate, options.rate.unwrap_or(0))?;
        disk.settle()?;
        Ok(disk)
    }

    /// Makes `command` run on this disk.
    pub fn mount(&self, command: &mut Command) {
        command
            .env("LD_PRELOAD", self.scratch.join("shim.so"))
            .env(DATA_VARIABLE, &self.data)
            .env(PANEL_VARIABLE, self.scratch.join("panel"))
            .envs(self.ledger.as_ref().map(|ledger| (LEDGER_VARIABLE, &ledger.dir)));
    }

    /// Blocks writes and syncs, or lets them go on.
    pub fn set_stalled(&self, stalled: bool) -> io::Result<()> {
        self.set(Word::Stalled, stalled.into())
    }

    /// Fails writes with `ENOSPC`, or makes room.
    pub fn set_full(&self, full: bool) -> io::Result<()> {
        self.set(Word::Full, full.into())
    }

    /// Undoes every write, creation, renaming and removal that was not synced. The node must be
    /// dead.
    pub fn lose_power(&self) -> io::Result<Loss> {
        let ledger = self.ledger.as_ref();
        let ledger = ledger.ok_or_else(|| io::Error::other("this disk has kept no ledger"))?;
        let loss = power::cut(ledger, &self.data)?;
        self.losses.lock().push(loss);
        self.settle()?;
        Ok(loss)
    }

    /// Counts all that is in the folder as synced. Call it after changing a dead node's files.
    pub fn settle(&self) -> io::Result<()> {
        self.ledger.as_ref().map_or(Ok(()), |ledger| power::settle(ledger, &self.pins, &self.data))
    }

    /// What has happened so far.
    pub fn tally(&self) -> io::Result<Tally> {
        Ok(Tally {
            written_bytes: self.get(Word::WrittenBytes)?,
            syncs: self.get(Word::Syncs)?,
            stalled_calls: self.get(Word::StalledCalls)?,
            refused_calls: self.get(Word::RefusedCalls)?,
            throttled_seconds: self.get(Word::ThrottledMicros)? as f64 / 1e6,
            power_losses: self.losses.lock().clone(),
        })
    }

    fn set(&self, word: Word, value: u64) -> io::Result<()> {
        self.panel.write_all_at(&value.to_ne_bytes(), word as u64 * 8)
    }

    fn get(&self, word: Word) -> io::Result<u64> {
        let mut bytes = [0; 8];
        self.panel.read_exact_at(&mut bytes, word as u64 * 8)?;
        Ok(u64::from_ne_bytes(bytes))
    }
}

/// Every file and folder under `folder`, in an order that depends on their names alone.
pub(crate) fn walk(folder: &Path) -> io::Result<Vec<(PathBuf, fs::Metadata)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_dir() {
            found.extend(walk(&entry.path())?);
        }
        found.push((entry.path(), metadata));
    }
    found.sort_by(|a, b| a.0.cmp(&b.0));
    Ok(found)
}

/// Puts a copy in the place of a file that has other names, so that harm to it stays here.
fn unshare(path: &Path) -> io::Result<()> {
    let own = path.with_extension("unshared");
    fs::copy(path, &own)?;
    fs::rename(own, path)
}

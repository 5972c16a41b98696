//! Opens a node's store for a command that looks at it, whether or not the node is running.
//!
//! It writes nothing to the node's folder but a report of damage.
//! No lock is held, so a command that takes hours keeps no node from starting.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use larkspur::DataDir;
use larkspur::supervisor::DamageReports;
use larkspur_store::{Error, OsFileSystem, Store};
use rustix::process::geteuid;

/// Which node's store.
#[derive(clap::Args)]
pub(crate) struct Source {
    /// The node's data folder
    #[arg(long, value_name = "DIR")]
    datadir: PathBuf,
}

/// Damage that only a read past the page cache has met.
#[derive(Debug, thiserror::Error)]
#[error(
    "the store is damaged on the disk: {0}. The kernel may still have the sound bytes in memory, so \
     make a backup to another disk before the machine restarts"
)]
pub(crate) struct DamagedOnDisk(pub String);

/// Fails if the store has had a complete root, and has none now.
pub(crate) fn ensure_has_base(store: &Store) -> Result<()> {
    let Some(base) = store.base().filter(|_| store.head().is_none()) else { return Ok(()) };
    let cause = if store.has_lost_records() { "damage" } else { "an unfinished heal" };
    bail!(
        "the store has no complete root: {cause} has cost it the state of block {}. Keep your \
         earlier backups. `larkspur run` fetches what is missing from peers",
        base.number
    )
}

/// Fails unless the store has the newest state that it has ever had whole, if any.
pub(crate) fn ensure_has_newest_state(store: &Store) -> Result<()> {
    if let Some(lost) = store.lost_base() {
        bail!(
            "damage has cost this node block {}, which it had confirmed or followed. Start the \
             node, which applies that block again or fetches its state",
            lost.number
        );
    }
    ensure_has_base(store)
}

fn damage_reports(datadir: &DataDir) -> DamageReports {
    DamageReports { fs: Arc::new(OsFileSystem), path: datadir.state() }
}

pub(crate) fn is_damage(error: &anyhow::Error) -> bool {
    error
        .chain()
        .any(|it| it.is::<DamagedOnDisk>() || matches!(it.downcast_ref(), Some(Error::Damaged(_))))
}

/// Tells the node of `datadir` if `error` is damage, and adds that to the error.
pub(crate) fn report_damage(datadir: &DataDir, error: anyhow::Error) -> anyhow::Error {
    if !is_damage(&error) {
        return error;
    }
    match damage_reports(datadir).leave() {
        Ok(()) => anyhow!(
            "{error:#}; the node has been told, so start it if it is stopped, and try again once it \
             has mended that"
        ),
        Err(why) => anyhow!(
            "{error:#}; the node could not be told ({why}). Make {} writable, and run this command \
             again before the node starts or a block is made",
            datadir.state().display()
        ),
    }
}

/// This process's command line, to be run as `user`.
fn sudo_line(user: u32) -> String {
    let users = fs::read_to_string("/etc/passwd").unwrap_or_default();
    let entry = users.lines().find(|line| line.split(':').nth(2) == Some(&user.to_string()));
    let name =
        entry.and_then(|line| line.split(':').next()).map_or(format!("#{user}"), str::to_owned);
    let words = std::env::args_os().map(|word| word.to_string_lossy().into_owned());
    let quoted =
        |word: String| match word.chars().all(|it| it.is_alphanumeric() || "/-_.=".contains(it)) {
            true => word,
            false => format!("'{}'", word.replace('\'', r"'\''")),
        };
    format!("sudo -u {}", Vec::from_iter([name].into_iter().chain(words).map(quoted)).join(" "))
}

impl Source {
    pub(crate) fn datadir(&self) -> DataDir {
        DataDir::from(&self.datadir)
    }

    /// Fails if a command has met damage that the node has yet to deal with.
    pub(crate) fn ensure_no_damage_is_reported(&self) -> Result<()> {
        ensure!(
            !damage_reports(&self.datadir()).is_any_left(),
            "a command has found the store in {} damaged. Start the node if it is stopped, and try \
             again once it has checked and mended its store",
            self.datadir.display()
        );
        Ok(())
    }

    /// Runs `look` on the store. The node is told of any damage.
    pub(crate) fn with<T>(&self, look: impl FnOnce(&Store) -> Result<T>) -> Result<T> {
        let state = self.datadir().state();
        let name = self.datadir.display();
        let owner =
            fs::metadata(&state).with_context(|| format!("found no store in {name}"))?.uid();
        // A backup made by another user could not be opened by the node.
        ensure!(
            owner == geteuid().as_raw(),
            "run this as the owner of {name}: {}",
            sudo_line(owner)
        );

        let store = Store::open_to_read(&state).with_context(|| format!("cannot open {name}"));
        store.and_then(|store| look(&store)).map_err(|error| report_damage(&self.datadir(), error))
    }
}

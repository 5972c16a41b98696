//! `larkspur backup`: a data folder that another node can start from, or the same as a stream.
//!
//! The key is left out, because two nodes with one identity would push each other off the network.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, ErrorKind, IsTerminal};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use larkspur::{DataDir, DataDirError, Forks, LastRun, supervisor, sync_name};
use larkspur_chain::TrustedHeader;
use larkspur_store::{Detached, LOCK_FILE, Lock, Options, OsFileSystem, Store};

use crate::archive::Files;
use crate::extras;
use crate::store::{Source, ensure_has_newest_state, is_damage};
use crate::verify::{audit, check_device};

/// A turn takes from milliseconds to a few seconds.
const LOCK_POLL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    source: Source,

    /// The data folder to make. On the same file system its files are hard links. With -, a tar
    /// archive for `larkspur restore` goes to standard output
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
}

pub(crate) fn main(Args { source, to }: &Args) -> Result<()> {
    if to == Path::new("-") {
        return stream(source);
    }
    let name = to.display();
    let head = source.with(|store| {
        ensure_has_newest_state(store)?;
        into_new_folder(to, DataDir::lock, |to| copy(store, &source.datadir(), to, check))
            .with_context(|| format!("cannot copy to {name}"))
    })?;
    crate::print(describe(name, head))
}

/// Makes a backup of hard links beside the store, and removes it as soon as its files are open. So the stream
/// has just what a folder would have, and a command that is killed hours later leaves nothing that takes room.
fn stream(source: &Source) -> Result<()> {
    ensure!(
        !io::stdout().is_terminal(),
        "standard output is a terminal; send it to a file or a pipe"
    );
    let from = source.datadir();
    let (files, head) = source.with(|store| {
        ensure_has_newest_state(store)?;
        let scratch = from.scratch("backup");
        let lock = wait_for_lock(&scratch)?;
        let scratch = Scratch::make(scratch)?;
        let head = copy(store, &from, &scratch.0, |_, _| Ok(())).with_context(|| {
            format!("cannot prepare the stream in {}", scratch.0.path().display())
        })?;
        let state = Detached::open(Arc::new(OsFileSystem), &scratch.0.state())?;
        let files = Files::open(scratch.0.path(), state.clone())?;
        let options = Options { read_only: true, ..Options::default() };
        let copy = Store::open_on(state, scratch.0.state(), options)?;
        drop((scratch, lock));
        check_root(&copy, store).context("the state does not verify")?;
        Ok((files, head))
    })?;
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let write = || -> Result<()> {
        files.write(&output)?;
        if output.metadata()?.is_file() {
            output.sync_all()?;
        }
        Ok(())
    };
    write().context("cannot write the whole stream, and what was written cannot be restored")?;
    note!("{}", describe("the stream", head).trim_end());
    Ok(())
}

/// Streams that begin together take turns, each for as long as it takes to open its files.
fn wait_for_lock(scratch: &DataDir) -> Result<Lock> {
    loop {
        if let Some(lock) = scratch.try_lock_scratch()? {
            return Ok(lock);
        }
        thread::sleep(LOCK_POLL);
    }
}

/// A data folder that is removed when this is dropped.
pub(crate) struct Scratch(pub DataDir);

impl Scratch {
    /// The caller must hold a lock that keeps others out of it.
    pub(crate) fn make(folder: DataDir) -> io::Result<Self> {
        fs::create_dir_all(folder.path())?;
        // A command that was killed may have left these.
        for entry in fs::read_dir(folder.path())? {
            let path = entry?.path();
            if !path.ends_with(LOCK_FILE) {
                fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path))?;
            }
        }
        Ok(Self(folder))
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        fs::remove_dir_all(self.0.path()).ok();
    }
}

/// Has `fill` give a store to the data folder at `path`, which must have none, and whose `lock` is held meanwhile.
pub(crate) fn into_new_folder<T>(
    path: &Path,
    lock: fn(&DataDir) -> Result<Lock, DataDirError>,
    fill: impl FnOnce(&DataDir) -> Result<T>,
) -> Result<T> {
    let to = DataDir::from(path);
    let has_no_store = || {
        ensure!(!to.state().exists(), "{} already has a store; name a new folder", path.display());
        Ok(())
    };
    has_no_store()?;
    let is_new = !path.exists();
    let lock = lock(&to)?;
    let filled = has_no_store().and_then(|()| fill(&to));
    drop(lock);
    if filled.is_err() && is_new {
        fs::remove_dir(path).ok();
    }
    filled
}

pub(crate) fn describe(name: impl Display, head: Option<TrustedHeader>) -> String {
    match head {
        Some(head) => {
            format!("{name} has the state at block {}, root {}\n", head.number, head.root)
        }
        None => format!(
            "{name} has an unfinished join, as far as it has come, and no complete root: it will \
             not verify, and a node that starts from it goes on with the join\n"
        ),
    }
}

/// Copies `store` and what goes with it into the locked folder `to`, and returns its head.
///
/// The store is written under a temporary name, and renamed once it has passed the `check`. So a backup that failed
/// or was killed is never mistaken for a complete one, and does not block the next.
pub(crate) fn copy(
    store: &Store,
    from: &DataDir,
    to: &DataDir,
    check: fn(&Path, &Store) -> Result<()>,
) -> Result<Option<TrustedHeader>> {
    let draft = to.state_draft();
    let validators = to.validators();
    // Beside a draft, the file is what a backup that was killed has left.
    let is_taken = validators.exists() && !draft.exists();
    ensure!(!is_taken, "it has a node's {}; name a new folder", validators.display());
    let clean_up = || {
        fs::remove_file(&validators).ok();
        fs::remove_file(to.forks()).ok();
        fs::remove_file(to.last_run()).ok();
        fs::remove_dir_all(&draft).ok();
    };
    clean_up();
    let write = || -> Result<()> {
        store.reader().clone_to(&draft)?;
        check(&draft, store)
            .map_err(|error| blame(error, store, from))
            .context("the copy does not verify, and has been removed")?;
        copy_validators(from, to)?;
        LastRun::of(from)?.save(to)?;
        Forks::pass_on(from, to)?;
        fs::rename(&draft, to.state())?;
        Ok(sync_name(&to.state()).inspect_err(|_| drop(fs::rename(to.state(), &draft)))?)
    };
    write().inspect_err(|_| clean_up())?;
    copy_peers(from, to).context("the copy has the state, but not the node's peers.txt")?;
    if let Some(head) = store.head() {
        extras::save(&head, from, to);
    }
    Ok(store.head())
}

/// A node that names no peer asks these whether its disk is an old copy, which a backup always is.
fn copy_peers(from: &DataDir, to: &DataDir) -> io::Result<()> {
    if !from.peers().exists() || to.peers().exists() {
        return Ok(());
    }
    fs::copy(from.peers(), to.peers())?;
    File::open(to.peers())?.sync_all()?;
    sync_name(&to.peers())
}

/// Damage that the copy has is reported to the node, so it must be that of the `original` too.
fn blame(error: anyhow::Error, original: &Store, from: &DataDir) -> anyhow::Error {
    if is_damage(&error)
        && check_root(original, original).and_then(|()| check_device(&from.state())).is_ok()
    {
        return anyhow!("its disk does not give back what was written. The original is sound");
    }
    error
}

/// A link or a copy has all the damage that the store has, and the node may not have found it yet.
pub(crate) fn check(draft: &Path, original: &Store) -> Result<()> {
    check_root(&Store::open_to_read(draft)?, original)?;
    check_device(draft)
}

fn check_root(copy: &Store, original: &Store) -> Result<()> {
    ensure!(copy.head() == original.head(), "it has another root than the store");
    if copy.head().is_some() {
        audit(copy)?;
    }
    Ok(())
}

/// With the handovers, a node that starts from the backup does not need a current network file.
fn copy_validators(from: &DataDir, to: &DataDir) -> io::Result<()> {
    match supervisor::copy_validators(&OsFileSystem, &from.validators(), &to.validators()) {
        // The node itself does without a file of which both copies are damaged.
        Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) => {
            let name = from.validators();
            note!(
                "warning: {} is damaged, so the backup may need a current network file",
                name.display()
            );
            Ok(())
        }
        copied => copied,
    }
}

#[cfg(test)]
mod tests {
    use larkspur_store::Error;

    use super::*;

    #[test]
    fn damage_to_a_copy_is_put_down_to_the_original_only_if_that_is_damaged_too() {
        let dir = tempfile::tempdir().unwrap();
        let from = DataDir::from(dir.path());
        Store::open(from.state(), Options::default()).unwrap().close().unwrap();
        let original = Store::open_to_read(from.state()).unwrap();
        let is_blamed = || is_damage(&blame(Error::Damaged("rot".into()).into(), &original, &from));
        assert!(!is_blamed());
        fs::write(from.state().join("00000001.log"), b"").unwrap();
        assert!(is_blamed());
    }
}

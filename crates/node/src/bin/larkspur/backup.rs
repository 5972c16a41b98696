//! `larkspur backup`: a data folder that another node can start from.
//!
//! The key is left out, because two nodes with one identity would push each other off the network.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use larkspur::{DataDir, Voter, supervisor, sync_name};
use larkspur_store::{OsFileSystem, Store};

use crate::extras;
use crate::store::{Source, ensure_has_newest_state};
use crate::verify::{audit, check_device};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    source: Source,

    /// The data folder to make. On the same file system its files are hard links
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
}

pub(crate) fn main(args: &Args) -> Result<()> {
    let state = DataDir::from(&args.to).state();
    let name = args.to.display();
    ensure!(!state.exists(), "{name} already has a store; name a new folder with --to");
    let head = args.source.with(|store| {
        ensure_has_newest_state(store)?;
        let is_new = !args.to.exists();
        let copied = copy(store, &args.source.datadir(), &DataDir::from(&args.to));
        if copied.is_err() && is_new {
            fs::remove_dir(&args.to).ok();
        }
        copied.with_context(|| format!("cannot copy to {name}"))?;
        Ok(store.head())
    })?;
    if let Some(head) = &head {
        extras::save(head, &args.source.datadir(), &DataDir::from(&args.to));
    }
    crate::print(match head {
        Some(head) => {
            format!("{name} has the state at block {}, root {}\n", head.number, head.root)
        }
        None => format!(
            "{name} has an unfinished join, as far as it has come, and no complete root: it will \
             not verify, and a node that starts from it goes on with the join\n"
        ),
    })
}

/// The store is written under a temporary name, and renamed last. So a backup that failed or was
/// killed is never mistaken for a complete one, and does not block the next.
fn copy(store: &Store, from: &DataDir, to: &DataDir) -> Result<()> {
    let _lock = to.lock()?;
    ensure!(!to.state().exists(), "it has just been given a store");
    let draft = to.state_draft();
    let validators = to.validators();
    // Beside a draft, the file is what a backup that was killed has left.
    let is_taken = validators.exists() && !draft.exists();
    ensure!(!is_taken, "it has a node's {}; name a new folder with --to", validators.display());
    let clean_up = || {
        fs::remove_file(&validators).ok();
        fs::remove_dir_all(&draft).ok();
    };
    clean_up();
    let write = || -> Result<()> {
        store.reader().clone_to(&draft)?;
        check(&draft, store).context("the copy does not verify, and has been removed")?;
        copy_validators(from, to)?;
        Voter::pass_on(from, to)?;
        Ok(fs::rename(&draft, to.state())?)
    };
    write().inspect_err(|_| clean_up())?;
    Ok(sync_name(&to.state())?)
}

/// A link or a copy has all the damage that the store has, and the node may not have found it yet.
fn check(draft: &Path, original: &Store) -> Result<()> {
    let copy = Store::open_to_read(draft)?;
    ensure!(copy.head() == original.head(), "it has another root than the store");
    if copy.head().is_some() {
        audit(&copy)?;
    }
    drop(copy);
    check_device(draft)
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

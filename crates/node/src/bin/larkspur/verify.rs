//! `larkspur verify`: rehashes all that is under the root, from the disk.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use larkspur_store::{Audit, Error, OsFileSystem, ParityCheck, Store};

use crate::display::{STEPS, bar};
use crate::store::{
    DamagedOnDisk, Source, ensure_has_base, ensure_has_newest_state, report_damage,
};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    source: Source,
}

pub(crate) fn main(args: &Args) -> Result<()> {
    let audit = args.source.with(|store| {
        let audit = verify(store)?;
        ensure_has_newest_state(store).with_context(|| {
            format!("the state of block {} is sound, but is not the newest", audit.header.number)
        })?;
        Ok(audit)
    })?;
    let datadir = args.source.datadir();
    let checked = Store::check_device_by_parity(Arc::new(OsFileSystem), &datadir.state());
    report_parity(&on_disk(checked).map_err(|error| report_damage(&datadir, error))?);
    report(audit)
}

/// Rehashes the newest root of `store`.
pub(crate) fn verify(store: &Store) -> Result<Audit> {
    ensure_has_base(store)?;
    if store.head().is_none() {
        bail!("the store has no complete root yet; `larkspur run` goes on with its join");
    }
    audit(store).context("the state does not verify")
}

/// Reads the store in `state` once more, past the page cache, which may hide damage until the next reboot.
pub(crate) fn check_device(state: &Path) -> Result<()> {
    on_disk(Store::check_device(Arc::new(OsFileSystem), state))
}

fn on_disk<T>(checked: larkspur_store::Result<T>) -> Result<T> {
    match checked {
        Err(Error::Damaged(why)) => Err(DamagedOnDisk(why).into()),
        checked => checked.context("cannot read the store from the disk"),
    }
}

/// Warns of files that the next bad sector could cost data. The root is sound all the same.
fn report_parity(check: &ParityCheck) {
    if !check.unlike_parity.is_empty() {
        note!(
            "warning: the disk has a bad sector in these files or in their parity: {}. Nothing is lost, and the node's scrub mends that",
            check.unlike_parity.join(", ")
        );
    }
    if !check.without_parity.is_empty() {
        note!(
            "warning: {} of the store's files have no parity yet; a running node makes it",
            check.without_parity.len()
        );
    }
}

/// Prints what has been verified.
pub(crate) fn report(Audit { header, accounts, slots }: Audit) -> Result<()> {
    crate::print(format!(
        "verified root {} of block {}: {accounts} accounts and {slots} slots\n",
        header.root, header.number
    ))
}

/// Rehashes the newest root of `store`, with a bar on a terminal.
pub(crate) fn audit(store: &Store) -> larkspur_store::Result<Audit> {
    let bar = bar("verifying {wide_bar:.blue/dim} {percent:>3}%, {eta} left");
    let audit = store.audit(|share| bar.set_position((share * STEPS) as u64));
    bar.finish_and_clear();
    audit
}

//! `larkspur verify`: rehashes all that is under the root, from the disk.

use anyhow::{Context, Result, bail};
use larkspur_store::{Audit, Store};

use crate::display::{STEPS, bar};
use crate::store::Source;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    source: Source,
}

pub(crate) fn main(args: &Args) -> Result<()> {
    args.source.with(verify)
}

/// Rehashes the newest root of `store`, and prints what it has verified.
pub(crate) fn verify(store: &Store) -> Result<()> {
    if store.head().is_none() {
        bail!("the store has no complete root yet; `larkspur run` goes on with its join");
    }
    let Audit { header, accounts, slots } = audit(store).context("the state does not verify")?;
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

//! `larkspur restore`: makes a data folder from the stream of `larkspur backup --to -`.
//!
//! The stream is unpacked beside the store, and is then backed up into its place. So it is verified as any backup is,
//! and whatever else it brings, such as a key, is left out.

use std::fs::File;
use std::io::{self, IsTerminal, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use larkspur::DataDir;
use larkspur_store::Store;

use crate::archive;
use crate::backup::{self, Scratch};
use crate::store::ensure_has_newest_state;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// What `larkspur backup --to -` wrote: a file, or - for standard input
    #[arg(long, value_name = "FILE")]
    from: PathBuf,

    /// The data folder to make. It may have a node.key, but no store
    #[arg(long, value_name = "DIR")]
    datadir: PathBuf,
}

pub(crate) fn main(Args { from, datadir }: &Args) -> Result<()> {
    let input: Box<dyn Read> = if from == Path::new("-") {
        ensure!(
            !io::stdin().is_terminal(),
            "standard input is a terminal; pipe the backup into it"
        );
        Box::new(io::stdin().lock())
    } else {
        ensure!(!from.is_dir(), "{} is a folder; copy it with `larkspur backup`", from.display());
        Box::new(File::open(from).with_context(|| format!("cannot read {}", from.display()))?)
    };
    let head = backup::into_new_folder(datadir, DataDir::lock_for_node, |to| {
        let unpacked = Scratch::make(to.scratch("restore"))?;
        let unpacked: &DataDir = &unpacked.0;
        archive::unpack(input, unpacked.path())?;
        let store =
            Store::open_to_read(unpacked.state()).context("the stream's store is unusable")?;
        ensure_has_newest_state(&store)?;
        backup::copy(&store, unpacked, to, backup::check)
    });
    let name = datadir.display();
    let head = head.with_context(|| format!("nothing is restored to {name}"))?;
    crate::print(backup::describe(name, head))
}

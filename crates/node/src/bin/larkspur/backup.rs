//! `larkspur backup`: a data folder that another node can start from.
//!
//! The key is left out, because two nodes with one identity would push each other off the network.

use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use larkspur::DataDir;

use crate::store::Source;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    source: Source,

    /// The data folder to make. On the same file system its files are hard links
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
}

pub(crate) fn main(args: &Args) -> Result<()> {
    let (state, name) = (DataDir::from(&args.to).state(), args.to.display());
    ensure!(!state.exists(), "{name} already has a store; name a new folder with --to");
    let head = args.source.with(|store| {
        fs::create_dir_all(&args.to).with_context(|| format!("cannot make {name}"))?;
        store.reader().clone_to(&state).with_context(|| format!("cannot copy to {name}"))?;
        copy_validators(&args.source.datadir(), &DataDir::from(&args.to))?;
        fs::File::open(&args.to)?.sync_all()?;
        Ok(store.head())
    })?;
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

/// With the handovers, a node that starts from the backup does not need a current network file.
fn copy_validators(from: &DataDir, to: &DataDir) -> io::Result<()> {
    match fs::copy(from.validators(), to.validators()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        copied => copied.and_then(|_| fs::File::open(to.validators())?.sync_all()),
    }
}

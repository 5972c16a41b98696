//! `larkspur-lab dump`. [`larkspur_state::dump`] has the format.

use std::io::{self, BufWriter};
use std::path::PathBuf;

use larkspur_state::dump::write;

use crate::scenario::{self, Scenario};

/// Writes a scenario's first state and blocks to standard output.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The scenario file.
    scenario: PathBuf,
    /// Multiplies the size of the state.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// How many blocks follow the first state.
    #[arg(long, default_value_t = 0)]
    blocks: u64,
}

/// Why a dump failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The scenario is bad.
    #[error(transparent)]
    Scenario(#[from] scenario::Error),
    /// The output cannot be written.
    #[error("cannot write the dump: {0}")]
    Output(#[from] io::Error),
}

/// Runs `larkspur-lab dump`.
pub fn main(args: Args) -> Result<(), Error> {
    let model = Scenario::load(&args.scenario, args.scale)?.model();
    Ok(write(model, args.blocks, BufWriter::new(io::stdout().lock()))?)
}

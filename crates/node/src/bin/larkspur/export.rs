//! `larkspur export`: writes a node's newest state to standard output.

use std::io::{self, BufWriter};

use anyhow::{Context, Result};
use larkspur::dump;

use crate::store::{Source, ensure_has_newest_state};

pub(crate) fn main(source: &Source) -> Result<()> {
    source.with(|store| {
        ensure_has_newest_state(store)?;
        let output = BufWriter::new(io::stdout().lock());
        dump::export(&store.reader(), output).context("cannot export the whole state")
    })
}

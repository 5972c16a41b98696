//! `larkspur export`: writes a node's newest state to standard output.

use std::io::{self, BufWriter, ErrorKind};

use anyhow::Result;
use larkspur::dump::{self, Error};

use crate::store::Source;

pub(crate) fn main(source: &Source) -> Result<()> {
    source.with(|store| match dump::export(&store.reader(), BufWriter::new(io::stdout().lock())) {
        Err(Error::Io(error)) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        outcome => Ok(outcome?),
    })
}

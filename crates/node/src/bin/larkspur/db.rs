//! `larkspur db`: looks at a node's store.

use anyhow::Result;
use larkspur::units;
use larkspur_store::{Column, Store};

use crate::store::Source;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Show what the store holds, and the room that each part takes
    Stats(Source),
}

pub(crate) fn main(Command::Stats(source): &Command) -> Result<()> {
    crate::print(
        source.with(|store| {
            Ok(crate::table(&contents(store)) + "\n" + &crate::table(&sizes(store)))
        })?,
    )
}

fn contents(store: &Store) -> Vec<(&'static str, String)> {
    let mut rows = vec![("network", store.network().to_string())];
    rows.extend(match store.head() {
        Some(head) => {
            [("whole at", format!("block {}", head.number)), ("root", head.root.to_string())]
        }
        None => {
            [("whole at", "no root yet".to_owned()), ("debts", store.debts().len().to_string())]
        }
    });
    rows.push((
        "stored",
        format!("about {} of leaves and code", units::size(store.stored_bytes())),
    ));
    rows
}

fn sizes(store: &Store) -> Vec<(&'static str, String)> {
    let sizes = store.reader().sizes();
    let row = |name, bytes, what| (name, format!("{:>9}  {what}", units::size(bytes)));
    let parts = sizes.iter().filter_map(|&(column, bytes)| match column {
        Column::Pages => Some(row("pages", bytes, "leaves, packed")),
        Column::Deltas => Some(row("deltas", bytes, "leaves changed since their page was written")),
        Column::Branches => Some(row("branches", bytes, "the hashes above the pages")),
        Column::Code => Some(row("code", bytes, "each contract's, once")),
        Column::Debts => Some(row("debts", bytes, "accounts that lack storage or code")),
        Column::Log => Some(row("log", bytes, "recent blocks")),
        Column::Meta => None,
    });
    parts.chain([row("total", sizes.iter().map(|(_, bytes)| bytes).sum(), "on disk")]).collect()
}

//! `larkspur db`: looks at a node's store.

use anyhow::Result;
use larkspur::units;
use larkspur_store::{Sizes, Store};

use crate::store::Source;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Show what the store holds, and the room that each part takes
    Stats(Source),
}

pub(crate) fn main(Command::Stats(source): &Command) -> Result<()> {
    crate::print(source.with(|store| {
        Ok(crate::table(&contents(store)) + "\n" + &crate::table(&sizes(store.reader().sizes()?)))
    })?)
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

fn sizes(sizes: Sizes) -> Vec<(&'static str, String)> {
    let Sizes { pages, deltas, code, garbage, index, reserve } = sizes;
    let rows = [
        ("pages", pages, "leaves, packed, and the hashes of small subtrees"),
        ("deltas", deltas, "leaves changed since their page was written"),
        ("code", code, "each contract's, once"),
        ("garbage", garbage, "replaced records, until they are cleaned"),
        ("index", index, "where the pages and code are"),
        ("reserve", reserve, "room for cleaning a full disk"),
        ("total", pages + deltas + code + garbage + index + reserve, "on disk"),
    ];
    rows.map(|(name, bytes, what)| (name, format!("{:>9}  {what}", units::size(bytes)))).into()
}

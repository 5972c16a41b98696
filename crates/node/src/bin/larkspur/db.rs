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
            [("complete at", format!("block {}", head.number)), ("root", head.root.to_string())]
        }
        None => {
            [("complete at", "no root yet".to_owned()), ("debts", store.debts().len().to_string())]
        }
    });
    rows.push((
        "stored",
        format!("about {} of accounts, storage and code", units::size(store.stored_bytes())),
    ));
    rows
}

fn sizes(sizes: Sizes) -> Vec<(&'static str, String)> {
    let Sizes { pages, deltas, code, garbage, index, reserve } = sizes;
    let rows = [
        ("pages", pages, "accounts and storage slots, packed, with some hashes"),
        ("deltas", deltas, "changes to pages that have not been rewritten yet"),
        ("code", code, "each contract's, once"),
        ("garbage", garbage, "replaced records, until they are compacted"),
        ("index", index, "where the pages and code are"),
        ("reserve", reserve, "kept free for compaction when the disk is full"),
        (
            "total",
            pages + deltas + code + garbage + index + reserve,
            "on disk, besides saved blocks",
        ),
    ];
    rows.map(|(name, bytes, what)| (name, format!("{:>9}  {what}", units::size(bytes)))).into()
}

//! The verifier against `alloy-trie`: what is true is accepted, and what is accepted is true.

mod diffs;
mod forgeries;
mod oracle;
mod pieces;
mod properties;
mod storage;
mod traps;

use alloy_primitives::{B256, keccak256};
use larkspur_trie::Span;

use oracle::Oracle;

/// The key that starts with these hex digits and goes on with zeros.
fn key(digits: &str) -> B256 {
    format!("{digits:0<64}").parse().unwrap()
}

/// The key that ends with these hex digits. Such keys share long prefixes.
fn deep(digits: &str) -> B256 {
    format!("{digits:5>64}").parse().unwrap()
}

fn from(first: B256) -> Span {
    Span { first, ..Span::ALL }
}

/// A storage tree with a value of one byte under each key.
fn tree_of(keys: impl IntoIterator<Item = B256>) -> Oracle {
    Oracle::slots(keys.into_iter().map(|key| (key, vec![1])))
}

/// A storage tree of `count` hashed keys.
fn hashed_tree(count: u32) -> Oracle {
    tree_of((0..count).map(|number| keccak256(number.to_be_bytes())))
}

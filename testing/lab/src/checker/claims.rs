//! What nodes said that only the chain's log can settle: which roots were signed, and when.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use serde::{Deserialize, Serialize};

use super::Violation;
use crate::chain::Entry;

/// Something that is true of the chain if the node that implied it keeps its promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Statement {
    /// One of the headers from `first` to `last` has this root.
    Root {
        /// The oldest that it can be.
        first: u64,
        /// The newest.
        last: u64,
        /// The root.
        root: B256,
    },
    /// The node served the root of a block that it had dropped, so one that it held has the same.
    Held {
        /// The oldest that it held.
        first: u64,
        /// The newest.
        last: u64,
        /// The root.
        root: B256,
    },
    /// This header has this hash.
    Hash(u64, B256),
    /// The node was synced at this header, which is therefore no older than the claim allows.
    Synced(u64),
    /// The node had caught up to this header when it served a peer, and the same follows.
    Served(u64),
    /// The node answered between two statuses that said syncing. So this header, its newest, was
    /// fresh when it was last asked, and stale when the visit ended.
    Lapsed {
        /// The header's number.
        number: u64,
        /// The timestamp below which a header was stale at the end.
        before_ms: u64,
    },
}

/// A statement, and who implied it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// What is claimed.
    pub statement: Statement,
    /// The oldest timestamp that the header may have, in milliseconds since 1970.
    pub not_before_ms: u64,
    /// Who claimed it. Of several nodes, the one whose claim is the boldest.
    pub node: String,
}

/// The boldest claim of each statement, so that their number grows with the chain alone.
#[derive(Default)]
pub(super) struct Claims(BTreeMap<Statement, Claim>);

impl Claims {
    pub(super) fn add(&mut self, node: &str, statement: Statement, not_before_ms: u64) {
        if self.0.get(&statement).is_none_or(|known| known.not_before_ms < not_before_ms) {
            self.0.insert(statement, Claim { statement, not_before_ms, node: node.into() });
        }
    }

    pub(super) fn to_vec(&self) -> Vec<Claim> {
        self.0.values().cloned().collect()
    }
}

/// Holds claims against the chain's log, which must have been read after they were made.
pub fn confirm(claims: &[Claim], log: &[Entry]) -> Vec<Violation> {
    let violation = |claim: &Claim| {
        let (promise, what) = claim.refute(log)?;
        Some(Violation { promise, node: claim.node.clone(), what })
    };
    claims.iter().filter_map(violation).collect()
}

impl Claim {
    fn refute(&self, log: &[Entry]) -> Option<(u8, String)> {
        let entry = |number: u64| log.get(usize::try_from(number).ok()?);
        let stale = |number, did| {
            let Some(entry) = entry(number) else {
                return Some((2, format!("{did} block {number}, which was never signed")));
            };
            let late_ms = self.not_before_ms.checked_sub(entry.timestamp_ms + 1)? + 1;
            Some((4, format!("{did} block {number}, {late_ms} ms after it stopped being fresh")))
        };
        let has_root =
            |first, last, root| (first..=last).map_while(entry).any(|it| it.root == root);
        match self.statement {
            Statement::Held { first, last, root } => (!has_root(first, last, root))
                .then(|| (5, format!("served {root}, having dropped all blocks before {first}"))),
            Statement::Root { first, last, root } => {
                if has_root(first, last, root) {
                    return None;
                }
                Some(match log.iter().find(|entry| entry.root == root) {
                    Some(real) => {
                        (1, format!("gave block {}'s root for block {last}", real.number))
                    }
                    None => (2, format!("gave {root}, never signed, as the root of block {last}")),
                })
            }
            Statement::Hash(number, hash) => entry(number)
                .is_none_or(|entry| entry.hash != hash)
                .then(|| (2, format!("gave {hash}, never signed, as the hash of block {number}"))),
            Statement::Synced(number) => stale(number, "was synced at"),
            Statement::Served(number) => stale(number, "started, and served peers while at"),
            Statement::Lapsed { number, before_ms } => entry(number)
                .is_none_or(|entry| !(self.not_before_ms..before_ms).contains(&entry.timestamp_ms))
                .then(|| {
                    (4, format!("answered at block {number} while it said that it is syncing"))
                }),
        }
    }
}

//! The checker: what clients send and get back while faults run, held against the five promises.
//!
//! It calls on each honest node over and over, as a client and as a peer, past the shaped links.
//! Each visit is recorded with its time, and judged in three ways:
//!
//! | by | against | promises |
//! |---|---|---|
//! | [`Checker`], as the run goes | the model, and proofs | 1, 4, 5 |
//! | [`confirm`], afterwards | the chain's log | 1, 2, 4 |
//! | [`refetched`], afterwards | the serving nodes' request logs | 3 |
//!
//! Only the second needs the chain's log, so a machine that has none can check its own nodes and
//! leave their [`Claim`]s to whoever merges the reports.

mod claims;
mod client;
mod judge;
mod pieces;
mod plan;
mod ranges;
mod reads;
mod refetch;
mod snap;
#[cfg(test)]
mod tests;
mod visit;
mod watch;

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

pub use claims::{Claim, Statement, confirm};
pub(crate) use client::Client;
pub use refetch::{Joiner, Outage, Refetch, refetched};
pub use watch::{Checker, Error};

use crate::scenario::Action;

/// A node that must keep the promises.
#[derive(Clone, Debug)]
pub struct Target {
    /// What notes and violations call it.
    pub name: String,
    /// Its HTTP interface.
    pub http: SocketAddr,
    /// Its enode URL, with the address that it listens on rather than that of its link.
    pub enode: String,
    /// Whether it starts with an empty disk.
    pub joiner: bool,
}

/// What the lab does to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Note {
    /// Its process is about to start. Until the first such note it is left alone.
    Started,
    /// A fault has killed it, or is about to do anything else to it.
    Struck(Action),
    /// A fault has been undone.
    Lifted(Action),
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// Which of the five.
    pub promise: u8,
    /// Who broke it.
    pub node: String,
    /// What was sent, and what came back.
    pub what: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "promise {}: {} {}", self.promise, self.node, self.what)
    }
}

/// What the checker saw.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// How many reads were answered, and compared with the model.
    pub reads_checked: u64,
    /// The first few violations of each promise by each node.
    pub violations: Vec<Violation>,
    /// How often each kind of call met with each outcome, so that an idle checker shows.
    pub counts: BTreeMap<String, u64>,
    /// What remains to be held against the chain's log, by [`confirm`].
    pub claims: Vec<Claim>,
    /// The number of the newest root that any node held.
    pub head: u64,
    /// The longest that `/status` took while the node's disk was stalled, if one was.
    pub stalled_status_ms: Option<u64>,
    /// The most roots of the window that any node had dropped for lack of memory or disk.
    #[serde(default)]
    pub roots_given_up: u64,
}

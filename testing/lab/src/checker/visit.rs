//! The record of one visit to a node: all that was sent, and all that came back.
//!
//! A node moves on while it is asked, and an answer at `latest` does not say which block that was.
//! So a visit asks for the node's status and newest number both before and after its other calls.

use std::collections::BTreeSet;

use alloy_primitives::B256;
use larkspur_wire::{Request, Response};
use serde::Deserialize;
use serde_json::Value;

use super::reads::Read;

/// What `/status` says.
#[derive(Clone, Debug, Deserialize)]
pub(super) struct Status {
    pub state: State,
    pub reason: String,
    /// The newest root that the node holds, and its number.
    pub root: Option<B256>,
    pub number: Option<u64>,
    /// The number of the oldest.
    #[serde(rename = "oldest_served")]
    pub oldest: Option<u64>,
    /// The number from which on it holds every root.
    pub unbroken_from: Option<u64>,
    /// How many roots of the window it has dropped for lack of memory, disk or time.
    #[serde(default)]
    pub roots_given_up: u64,
    /// How many of those it has only skipped after a join or an absence.
    #[serde(default)]
    pub roots_skipped_after_absence: u64,
    /// What it has passed on to nodes that are joining.
    #[serde(default)]
    pub to_joiners_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum State {
    Syncing,
    Synced,
}

/// How a JSON-RPC call ended.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Answer {
    Result(Value),
    Error {
        code: i64,
        message: String,
    },
    /// Nothing came back in time.
    Lost,
}

/// Requests for state at one root, as a peer makes them, and the answers that came.
#[derive(Clone, Debug)]
pub(super) struct Probe {
    pub root: B256,
    /// The root's number, unless we invented it.
    pub number: Option<u64>,
    pub exchanges: Vec<(Request, Response)>,
}

/// One visit, in the order of its calls. What is `None` was not answered.
#[derive(Clone, Debug, Default)]
pub(super) struct Visit {
    /// When the first call was sent, in milliseconds since 1970. All answers are later.
    pub sent_ms: u64,
    pub before: Option<Status>,
    /// How long that took.
    pub status_ms: u64,
    /// By `eth_blockNumber`.
    pub first: Option<u64>,
    /// Whether `/ready` said 200.
    pub ready: Option<bool>,
    /// A held block's number, and the hash that `eth_getBlockByNumber` gave it.
    pub named: Option<(u64, B256)>,
    pub reads: Vec<(Read, Answer)>,
    pub last: Option<u64>,
    /// When the last call was sent that it answered as only a synced node may.
    pub answered_ms: u64,
    pub probes: Vec<Probe>,
    /// Requests by hash, and their answers.
    pub pieces: Vec<(Request, Response)>,
    pub after: Option<Status>,
    /// When that came. All answers are earlier.
    pub ended_ms: u64,
}

impl Visit {
    pub(super) fn statuses(&self) -> impl Iterator<Item = &Status> {
        self.before.iter().chain(&self.after)
    }

    /// The newest number that the node gave for itself.
    pub(super) fn newest(&self) -> Option<u64> {
        self.statuses().map(|status| status.number).chain([self.first, self.last]).max()?
    }

    /// The number at which it said that it is synced, by its status or by `eth_blockNumber`.
    pub(super) fn synced_at(&self) -> impl Iterator<Item = u64> {
        let synced = self.statuses().filter(|status| status.state == State::Synced);
        synced.map(|status| status.number.unwrap_or(0)).chain(self.first).chain(self.last)
    }

    /// Whether block `number` was so far inside its window, before and after, that it cannot have
    /// left meanwhile. A heal skips roots, but none that the node is known to have `had`.
    pub(super) fn surely_held(&self, number: u64, had: &BTreeSet<u64>) -> bool {
        let holds = |status: &Status| match (status.oldest, status.number) {
            (Some(oldest), Some(newest)) => {
                let inside = oldest.midpoint(newest).saturating_add(1);
                let is_skipped = status.unbroken_from.is_some_and(|from| number < from)
                    && !had.contains(&number);
                (inside..=newest).contains(&number) && !is_skipped
            }
            _ => false,
        };
        self.statuses().filter(|status| holds(status)).count() == 2
    }

    /// The oldest block that it held when the visit began.
    pub(super) fn oldest(&self) -> u64 {
        self.before.as_ref().and_then(|status| status.oldest).unwrap_or(0)
    }
}

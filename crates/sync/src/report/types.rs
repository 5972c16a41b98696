//! The engine's reports, as plain facts. Rates and the time left are worked out from these.

use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{BlockRef, TrustedHeader, Untrusted};
use larkspur_wire::{PeerId, Reputation};
use serde::{Deserialize, Serialize};

/// The engine at one moment.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// How far the join has come.
    pub progress: Progress,
    /// Whether it would confirm the next block.
    pub voting: crate::Voting,
    /// Whether it needs no peer's answer to vote: it names none, and has heard from one that it remembers, if any.
    pub is_alone: bool,
    /// The newest trusted header.
    pub head: Option<TrustedHeader>,
    /// What was wrong with the last header for which a peer was called a liar.
    pub rejected_header: Option<Untrusted>,
    /// How many peers have sent a header by validators whose handover we have not seen.
    pub unknown_validators: usize,
    /// The node's own highest block, if nothing links that to the network's chain and the node may not leave it.
    pub unlinked_anchor: Option<BlockRef>,
    /// How long ago a peer last sent something that verified or a fair part of a long reply, or else the engine started.
    pub served_ago: Duration,
    /// Whether a long reply with state is arriving, which no counter shows until it ends.
    pub is_state_arriving: bool,
    /// Whether a large block is, whole or in chunks.
    pub is_block_arriving: bool,
    /// Whether the store applies blocks more slowly than the chain makes them.
    pub is_outrun: bool,
    /// For how long every peer that holds roots has been in the middle of one reply, behind which its headers wait.
    pub headers_held_up: Duration,
    /// Verified data that is not yet durable.
    pub undurable_bytes: u64,
    /// Checkpoints written.
    pub checkpoints: u64,
    /// Time for which requests or blocks were held back because checks, writes or checkpoints were behind.
    pub held_back: Duration,
    /// Proven lies, also of peers that have gone.
    pub lies: u64,
    /// Who is connected.
    pub peers: Vec<PeerReport>,
}

/// What the engine knows of a peer.
#[derive(Clone, Debug)]
pub struct PeerReport {
    /// Its connection.
    pub id: PeerId,
    /// What we think of it.
    pub reputation: Reputation,
    /// The bytes a second that its answers have come at.
    pub rate: Option<f64>,
    /// The size of its answers that have proved something new.
    pub delivered_bytes: u64,
    /// The least time that it has taken to answer.
    pub round_trip: Option<Duration>,
}

/// What the sync engine is mostly doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Fetching ranges and code.
    #[default]
    Download,
    /// Reconciling ranges from older pivots with one root.
    Heal,
    /// Blocks move the tree on from a complete root.
    Follow,
}

/// How far a join has come. Counters start at zero with the process, unless they say otherwise.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// What the engine is mostly doing.
    pub phase: Phase,
    /// Verified leaves and code.
    pub verified_bytes: u64,
    /// The size of the replies that brought those.
    pub reply_bytes: u64,
    /// How long half of their requests took at most, from being sent until the reply was here.
    pub request_p50_ms: Option<u64>,
    /// The same for all but the slowest 1%.
    pub request_p99_ms: Option<u64>,
    /// The leaves, trie nodes and code that verified, and came from peers which held no root.
    #[serde(default)]
    pub from_joiners_bytes: u64,
    /// The accounts among the leaves. One that is fetched again counts again.
    pub verified_accounts: u64,
    /// The storage slots among the leaves.
    pub verified_slots: u64,
    /// The contracts' codes.
    pub verified_codes: u64,
    /// Verified leaves and code in the store, those from before a restart included. It is not known
    /// while the store is closed.
    pub stored_bytes: Option<u64>,
    /// An estimate of the leaves and code still to download; none until there is a basis for one.
    pub remaining_bytes: Option<u64>,
    /// The least and the most that this may turn out to be.
    pub remaining_range: Option<(u64, u64)>,
    /// The share of the peers that hold no state. Those are mostly joining too, and will serve when they are done.
    pub joining_share: f64,
    /// How many different roots stored ranges were verified against.
    pub pivots: u64,
    /// Accounts whose storage or code does not match them yet.
    pub debts: u64,
    /// Bytes fetched by healing.
    pub heal_bytes: u64,
    /// Time spent healing.
    pub heal_seconds: f64,
    /// Heal passes begun. Each keeps one root.
    pub heal_passes: u64,
    /// The share of the account keys that the current pass has reconciled, from 0 to 1.
    pub heal_share: f64,
    /// The account of the first storage tree that the current pass is in, and the same share of that tree's keys.
    pub heal_storage: Option<(B256, f64)>,
    /// Trie nodes that the current pass has fetched.
    pub heal_fetched: u64,
    /// Trie nodes that the current pass knows it still has to fetch.
    pub heal_pending: u64,
    /// The account keys in 256 equal parts, in order; empty while the store is not open.
    pub map: Vec<Cell>,
    /// The largest storage trees that are being downloaded.
    pub giants: Vec<Giant>,
}

/// The account keys that share a first byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cell {
    /// The share of them that is downloaded, from 0 to 1.
    pub done: f32,
    /// The number of the root that their latest range was verified against, if it is known.
    pub pivot: Option<u64>,
}

/// A storage tree so large that many peers work on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Giant {
    /// The key of its account.
    pub account: B256,
    /// The share of its keys that is downloaded, from 0 to 1.
    pub done: f32,
    /// An estimate of its whole size.
    pub bytes: u64,
}

//! What a node knows about itself at one moment.
//!
//! These are facts and counters only. Rates, the time left and what limits a join come from
//! watching them change.

use std::net::SocketAddr;

use alloy_primitives::B256;

use serde::{Deserialize, Serialize};

use crate::{Equivocation, Progress, Reason, Reputation, Voting};

/// The name and version of this software, as clients and operators are told it.
pub const VERSION: &str = concat!("larkspur/v", env!("CARGO_PKG_VERSION"));

/// A node at one moment. Counters start at zero with the process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// What it is doing or waiting for, and with that whether it is synced.
    #[serde(skip)]
    pub reason: Reason,
    /// The number of the newest root at which it is complete.
    pub number: Option<u64>,
    /// That root.
    pub root: Option<B256>,
    /// Its age by our clock.
    pub root_age_seconds: Option<f64>,
    /// The age beyond which a root is not fresh.
    pub root_max_age_seconds: f64,
    /// The number of the oldest block that can be read.
    pub oldest: Option<u64>,
    /// That of the oldest root that it holds, and serves to peers. A heal may have left it unlinked to the newest.
    pub oldest_served: Option<u64>,
    /// It holds every root from this number on. Before that, a heal may have skipped some.
    pub unbroken_from: Option<u64>,
    /// How many more roots it would hold with more `--memory`, if the store were not near its
    /// size limit, or if it had not applied blocks together to catch up.
    pub roots_given_up: u64,
    /// How many of those it has skipped to catch up after a join or an absence.
    #[serde(default)]
    pub roots_skipped_after_absence: u64,
    /// How many of all it has given up for lack of memory or room.
    #[serde(skip)]
    pub roots_without_room: u64,
    /// Which root source is in use, by its place in the list from 1 on.
    pub root_source: Option<u64>,
    /// The number of the newest trusted header that it has heard of.
    pub head: Option<u64>,
    /// Whether it would confirm the next block from a validator.
    #[serde(default)]
    pub voting: Voting,
    /// The id of its network.
    pub network: u64,
    /// The name and version of its software.
    pub version: String,
    /// Where it listens for peers.
    pub listen: Option<SocketAddr>,
    /// How many handovers between validators there have been, as far as it knows.
    pub epoch: u64,
    /// The time until the newest validators are no longer trusted, unless they sign again. It is
    /// negative once that has happened, and absent if the network has no trust period.
    pub trust_left_seconds: Option<f64>,
    /// That period.
    pub trust_period_seconds: Option<f64>,
    /// How often the validators were seen to sign two headers that cannot both be in one chain.
    pub equivocations: u64,
    /// The latest such pair.
    pub last_equivocation: Option<Equivocation>,
    /// Its address as an enode URL.
    pub enode: String,
    /// Its discovery record.
    pub enr: String,
    /// Whether other nodes can connect to it, once it can tell.
    pub reachable: Option<bool>,
    /// How far its join has come.
    #[serde(flatten)]
    pub progress: Progress,
    /// Whether a long reply with state is arriving, which no counter shows until it ends.
    #[serde(skip)]
    pub is_state_arriving: bool,
    /// Whether a large block is.
    #[serde(skip)]
    pub is_block_arriving: bool,
    /// Whether it applies blocks more slowly than the chain makes them.
    #[serde(skip)]
    pub is_outrun: bool,
    /// Verified data that is not yet durable.
    pub undurable_bytes: u64,
    /// Checkpoints written.
    pub checkpoints: u64,
    /// Time for which requests or blocks were held back because the disk was behind.
    pub disk_wait_seconds: f64,
    /// State and blocks sent to other nodes.
    pub served_bytes: u64,
    /// The pieces among that, which joiners pass on to each other, and the code that it sent while it was one.
    #[serde(default)]
    pub to_joiners_bytes: u64,
    /// Proven lies, including those of peers that have since disconnected.
    pub lies: u64,
    /// Who is connected.
    pub peers: Vec<Peer>,
    /// The latest nodes to be caught lying, connected or not.
    pub liars: Vec<Liar>,
    /// The peers that have held up work in the last minute, the worst first.
    pub held_up_by: Vec<Staller>,
}

impl Status {
    /// Whether the node is complete at a fresh root, and so answers reads.
    pub fn synced(&self) -> bool {
        self.reason == Reason::Following
    }

    /// The state that has verified: ranges, code and healing, but no blocks.
    pub(crate) fn fetched_bytes(&self) -> u64 {
        self.progress.verified_bytes + self.progress.heal_bytes
    }
}

/// A connected peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Peer {
    /// Its node id.
    pub id: B256,
    /// Where it is.
    pub addr: SocketAddr,
    /// Its key and that address as an enode URL.
    pub enode: String,
    /// Whether it dialled us.
    pub inbound: bool,
    /// The protocols that both sides speak, such as `snap/1`.
    pub protocols: Vec<String>,
    /// The name that it gives its software. Peers can put anything here.
    pub client: String,
    /// What we think of it.
    pub reputation: Reputation,
    /// Bytes read from its socket.
    pub bytes: u64,
    /// Bytes a second that its answers have lately come at.
    pub rate: f64,
    /// Its round trip, once measured.
    pub round_trip_ms: Option<f64>,
    /// How often it was caught lying, on earlier connections too.
    pub lies: u64,
}

#[cfg(test)]
impl Peer {
    pub(crate) fn for_tests(id: u8, bytes: u64) -> Self {
        Self {
            id: B256::repeat_byte(id),
            addr: ([127, 0, 0, id], 1).into(),
            enode: String::new(),
            inbound: false,
            protocols: Vec::new(),
            client: String::new(),
            reputation: Reputation::Useful,
            bytes,
            rate: 0.0,
            round_trip_ms: None,
            lies: 0,
        }
    }
}

/// A node that was caught lying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Liar {
    /// Its node id.
    pub id: B256,
    /// Where it was then.
    pub addr: SocketAddr,
    /// How often it was caught.
    pub lies: u64,
}

/// A peer that kept requests, without answering them, while other peers were idle.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Staller {
    /// Its node id.
    pub id: B256,
    /// Where it was then.
    pub addr: SocketAddr,
    /// How many of its requests had to be asked of others.
    pub requests: u64,
    /// How long it had kept them, in all.
    pub seconds: f64,
}

//! The engine's settings.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{MAX_BLOCK_BYTES, Network};
use serde::{Deserialize, Serialize};

/// A late request times out once its peer has been silent for this long. The peer may then be asked again.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(20);

/// A request is forgotten this long after it became late, whatever its peer is sending. The largest code takes this
/// long at 14 kB a second.
pub const MAX_REPLY_DELAY: Duration = Duration::from_secs(600);

/// A complete node looks for more peers when its newest header is this many root intervals old, or
/// when it has waited as long for its next block.
pub(crate) const QUIET_ROOTS: u32 = 3;

/// A header is late at this many root intervals. By then a chain that runs has two newer ones.
pub(crate) const LATE_ROOTS: u32 = 2;

/// A node that has heard only of late headers waits this long after it has met its first peer. The others that
/// it dialled at the same time have connected by then.
pub(crate) const LISTENING: Duration = Duration::from_secs(2);

/// How long a witness has to answer, and a submitted block waits for that or for its parent.
pub(crate) const ANSWER_WAIT: Duration = Duration::from_secs(5);

/// Blocks are applied together up to this size, which takes ten times as much memory to work out.
pub(crate) const MERGED_BYTES: usize = MAX_BLOCK_BYTES;

/// No request asks for more than one part in this many of the checkpoint limit. A reply may be half
/// as large again as was asked, and many must fit within the limit at once.
const REQUESTS_IN_LIMIT: usize = 24;

/// Blocks that wait for an earlier one take at most one part in this many of the checkpoint limit.
const WAITING_BLOCKS_IN_LIMIT: usize = 3;

/// A write has as much memory as the recent blocks, and takes nearly this many times the size of its own. A larger
/// one would be made in pieces, which is slower and can cost the held roots.
const MERGED_DIVISOR: usize = 20;

/// A heal may have one node under way for this many debts, and always enough for a request to each of two peers.
const DEBTS_PER_SKETCH: usize = 5;
const MIN_SKETCHED_NODES: usize = 2048;

/// The pages that a heal works on take about a sixth of the machine's memory, at 27 KB each. The page cache of a small
/// machine has under half of that memory, and also keeps the gaps between those pages.
const MACHINE_BYTES_PER_PAGE: u64 = 160 << 10;
const MIN_HEAL_WINDOW: u64 = 800;

/// How an engine behaves.
#[derive(Clone, Debug)]
pub struct Config {
    /// Whose signatures are trusted, and how fast the root moves.
    pub network: Arc<Network>,
    /// A root is fresh for this many root intervals after its timestamp.
    pub fresh_intervals: u32,
    /// The most verified data that may be waiting to become durable.
    pub checkpoint_bytes: usize,
    /// The longest that it waits, on a healthy disk.
    pub checkpoint_interval: Duration,
    /// The most verified data that may be waiting in memory for its write.
    pub unwritten_bytes: usize,
    /// All memory of the machine or container. A larger state cannot be in the page cache.
    pub machine_bytes: u64,
    /// What trading brings a joiner of such a state, in bytes a second. With faster servers it trades nothing.
    pub cold_trade_rate: f64,
    /// The most memory that recent blocks take.
    pub block_cache_bytes: usize,
    /// The room on the disk for blocks that wait for an earlier one. See
    /// [`Options::saved_blocks_bytes`](larkspur_store::Options::saved_blocks_bytes).
    pub saved_blocks_bytes: usize,
    /// A cap on the size of requests, below what peers' rates call for.
    pub max_request_bytes: usize,
    /// No more accounts are asked for at this many debts, counting those that are on their way. It also sizes a heal's
    /// queues, so that all take about [`Self::DEBT_MEMORY_BYTES`] for each.
    pub max_debts: usize,
    /// Whether peers that speak lark/1 are asked for its ranges and code rather than snap/1's.
    pub packed: bool,
    /// Whether blocks are applied to a download that is not complete yet.
    pub roll_forward: RollForward,
    /// How many other nodes the operator and the network file name. They are its witnesses. With any, it also hears from a peer before it answers.
    pub named_peers: usize,
    /// How many peers an earlier run has saved. If it names none, one of these must answer before its first vote.
    pub remembered_peers: usize,
    /// The hashes of the node's own blocks that the operator gives up.
    pub give_up_blocks: Vec<B256>,
    /// Where the engine's random choices of peers come from. Peers must not be able to guess it.
    pub seed: u64,
}

impl Config {
    /// The memory for each of [`Self::max_debts`].
    pub const DEBT_MEMORY_BYTES: u64 = 2048;

    /// The default settings, with a random seed.
    pub fn new(network: Network) -> Self {
        Self {
            network: Arc::new(network),
            fresh_intervals: 8,
            checkpoint_bytes: 128 << 20,
            checkpoint_interval: Duration::from_secs(2),
            unwritten_bytes: usize::MAX,
            machine_bytes: u64::MAX,
            // A quarter of a cloud volume's bytes.
            cold_trade_rate: 32e6,
            // A window of 128 blocks with 10,000 changes each nearly fits.
            block_cache_bytes: 96 << 20,
            saved_blocks_bytes: larkspur_store::Options::default().saved_blocks_bytes(),
            max_request_bytes: usize::MAX,
            // This many keep the fastest link busy, and more would slow the writer.
            max_debts: 100_000,
            packed: true,
            roll_forward: RollForward::default(),
            named_peers: 0,
            remembered_peers: 0,
            give_up_blocks: Vec::new(),
            seed: rand::random(),
        }
    }

    /// The greatest age of a fresh root.
    pub fn max_age(&self) -> Duration {
        self.network.root_interval.saturating_mul(self.fresh_intervals)
    }

    /// The most verified data that may be neither written nor durable.
    fn pending_bytes(&self) -> usize {
        self.checkpoint_bytes.min(self.unwritten_bytes)
    }

    /// How many bytes of blocks may be fetched ahead of the one that is applied next. More than one
    /// write can take would gain nothing. Those that wait are saved, and so must fit the disk too.
    pub(crate) fn block_lookahead_bytes(&self) -> usize {
        (self.pending_bytes() / WAITING_BLOCKS_IN_LIMIT)
            .min(MERGED_BYTES)
            .min(self.saved_blocks_bytes)
    }

    /// How many bytes of blocks a follower applies together. Meanwhile as many more can be fetched.
    pub(crate) fn merged_bytes(&self) -> usize {
        (self.block_cache_bytes / MERGED_DIVISOR).min(MERGED_BYTES / 2)
    }

    /// The most nodes that a heal has sketched or asked for at once. A sketch takes up to a kilobyte, and each answer can
    /// open 16 nodes or debts. The default is more nodes in a round trip of 100 ms than four cores can compare and write.
    pub(crate) fn max_sketched_nodes(&self) -> usize {
        (self.max_debts / DEBTS_PER_SKETCH).max(MIN_SKETCHED_NODES)
    }

    /// The most nodes and unwritten leaves that a heal has in pages which it has had the disk read.
    pub(crate) fn heal_window(&self) -> usize {
        let cached = (self.machine_bytes / MACHINE_BYTES_PER_PAGE).max(MIN_HEAL_WINDOW);
        cached.min(self.max_sketched_nodes() as u64) as usize
    }

    /// The cap that these settings put on every request.
    pub(crate) fn request_limit_bytes(&self) -> usize {
        self.max_request_bytes.min(self.pending_bytes() / REQUESTS_IN_LIMIT).max(1)
    }
}

/// Whether blocks are applied to a download that is not complete yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RollForward {
    /// Ranges and healing alone.
    Never,
    /// Every few roots, so that the pivot keeps up with the head.
    #[default]
    Always,
}

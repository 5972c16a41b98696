//! What a node's work costs in processor time. It is counted and not timed, so that a seed repeats.
//!
//! `journal/many-nodes.md` compares these with real processes.

use std::time::Duration;

/// One side of a handshake, with its socket and its key exchange.
const HANDSHAKE_NS: f64 = 1_000_000.0;

/// A message that is read or written: a system call and a wake-up, and then its encryption.
const MESSAGE_NS: f64 = 40_000.0;
const MESSAGE_BYTE_NS: f64 = 0.5;

/// Any job of another thread, or a step of the engine, which also looks at every peer.
const JOB_NS: f64 = 40_000.0;
const PEER_NS: f64 = 1_000.0;

/// A byte of a reply that is decoded and hashed.
const VERIFIED_BYTE_NS: f64 = 5.0;

/// A byte of a block that is applied, besides the pages that it has read and written.
const BLOCK_BYTE_NS: f64 = 150.0;

/// A byte that the store reads from the page cache and works through, and one that it packs and writes.
const READ_BYTE_NS: f64 = 0.5;
const WRITTEN_BYTE_NS: f64 = 3.0;

/// A byte of state in an answer, and one of what the server [charges](larkspur_serve::cost) for that, which
/// counts its lookups.
const SERVED_BYTE_NS: f64 = 2.0;
const CHARGED_BYTE_NS: f64 = 0.25;

/// What a task does.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Work {
    pub(super) handshakes: u64,
    pub(super) messages: u64,
    pub(super) message_bytes: u64,
    pub(super) jobs: u64,
    pub(super) peers: u64,
    pub(super) verified_bytes: u64,
    pub(super) block_bytes: u64,
    pub(super) read_bytes: u64,
    pub(super) written_bytes: u64,
    pub(super) served_bytes: u64,
    pub(super) charged_bytes: u64,
}

impl Work {
    pub(super) fn job() -> Self {
        Self { jobs: 1, ..Self::default() }
    }

    pub(super) fn add_message(&mut self, bytes: usize) {
        self.messages += 1;
        self.message_bytes += bytes as u64;
    }

    /// How long that takes on one core, if each byte stands for `byte_weight`.
    pub(super) fn cost(self, byte_weight: f64) -> Duration {
        let sum = |parts: &[(u64, f64)]| parts.iter().map(|(n, ns)| *n as f64 * ns).sum::<f64>();
        let fixed = sum(&[
            (self.handshakes, HANDSHAKE_NS),
            (self.messages, MESSAGE_NS),
            (self.jobs, JOB_NS),
            (self.peers, PEER_NS),
        ]);
        let by_bytes = sum(&[
            (self.message_bytes, MESSAGE_BYTE_NS),
            (self.verified_bytes, VERIFIED_BYTE_NS),
            (self.block_bytes, BLOCK_BYTE_NS),
            (self.read_bytes, READ_BYTE_NS),
            (self.written_bytes, WRITTEN_BYTE_NS),
            (self.served_bytes, SERVED_BYTE_NS),
            (self.charged_bytes, CHARGED_BYTE_NS),
        ]);
        Duration::from_nanos((fixed + by_bytes * byte_weight) as u64)
    }
}

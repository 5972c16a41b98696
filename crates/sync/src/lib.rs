//! The sync engine. It decides what to fetch, from whom, and when a node may call itself synced.
//!
//! The [`Engine`] has no sockets, disk, threads or clock. [`Engine::step`] takes the [`Event`]s
//! that have happened and returns the [`Action`]s to carry out. Work that needs the processor or
//! the disk comes out as a [`Job`], which the caller runs where it likes, and whose result is the
//! next event.
//!
//! Every request has the same life:
//!
//! 1. The scheduler takes a `Task` from the free work and sends it to a peer.
//! 2. The reply is verified against the root that the request named.
//! 3. Whatever it proves that is still needed is written to the store.
//! 4. The rest of the task is freed again, as it is when the peer refuses, lies, leaves or is late.
//!
//! Each folder imports only from those above it. The `engine` joins them.
//!
//! | folder | owns |
//! |---|---|
//! | `crowd` | what fellow joiners say that they have, and what they are told |
//! | `peers` | what each peer holds, how fast it is, and how it has behaved |
//! | `chain` | the validators, the recent headers and blocks, and what peers have been told of them |
//! | `jobs` | verifying and writing, and the bound on data that is not yet durable |
//! | `requests` | the requests in flight, and the rules for who is asked and for how long |
//! | `snap` | the ranges, code and trie nodes that the store still lacks |
//! | `phase` | the choice between syncing and following, the pivot, and readiness |
//! | `report` | progress and statistics, which steer nothing |
//!
//! Nothing here decides what is true. A mistake in scheduling costs time. A root is declared only
//! by the store, when its own hashes say so.

mod chain;
mod clock;
mod config;
mod crowd;
mod earlier_roots;
mod engine;
mod event;
mod ewma;
mod held;
mod jobs;
mod peers;
mod phase;
mod rebuilder;
mod report;
mod requests;
mod resume;
mod snap;
mod task;
mod writer_load;

pub use chain::{
    Barred, CatchUp, ChainReader, Equivocations, Facts, Freshness, OldNews, Purpose, Voting,
};
pub use clock::{Now, TICK};
pub use config::{Config, MAX_REPLY_DELAY, REPLY_TIMEOUT, RollForward};
pub use engine::Engine;
pub use event::{Action, Event, Job, Offence};
pub use jobs::{
    BlockRead, Checkpoint, HeaderLogJob, LoggedHeaders, ReadAhead, ReadSketches, Sketches,
    Verified, Verify, Write, WriteResult,
};
pub use larkspur_wire::{PeerId, Reputation, Subnet};
pub use peers::Connection;
pub use phase::{Ready, Rejection, Submission};
pub use report::{Cell, Giant, PeerReport, Phase, Progress, Report};
pub use resume::Resume;

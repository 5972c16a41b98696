//! The sync engine: pivots, tasks, healing, following, and each peer's share of the work.
//!
//! The [`Engine`] has no sockets, disk, threads or clock. It is told [`Event`]s and asked for
//! [`Action`]s. The two actions that are real work come as values for the caller to run where it
//! likes: a [`Check`] verifies a reply, on any thread, and a [`Write`] changes the store, in order.
//!
//! Every request has the same life:
//!
//! 1. A peer with room is given a `Task`, which leaves the free work (`dispatch`, `work`).
//! 2. Its reply is checked against the root that the request named (`check`).
//! 3. What is proven and still open is accepted and written (`work`, `write`).
//! 4. What is left of the task is released, as it is when the peer refuses, lies, leaves or lags.
//!
//! | to change | see |
//! |---|---|
//! | which root is aimed at, and whether by blocks or by healing | `follow`, `pivot`, `roll` |
//! | what is still to be fetched | `work`, and its `ranges`, `debts`, `codes` and `heal` |
//! | who is asked, for how much, and for how long | `dispatch`, `peer`, `backlog` |
//! | what becomes of a reply | `replies`, `check`, `compare`, `write` |
//! | what is known of the chain | `gossip`, `headers`, `blocks`, `fresh` |
//! | what the engine says of itself | `report`, `progress` |
//!
//! Nothing here decides what is true. Mistakes in scheduling cost time; a root is declared only by
//! the store, when its own hashes say so.

mod backlog;
mod blocks;
mod check;
mod codes;
mod compare;
mod debts;
mod dispatch;
mod engine;
mod event;
mod follow;
mod fresh;
mod gossip;
mod headers;
mod heal;
mod peer;
mod pivot;
mod progress;
mod ranges;
mod ratio;
mod replies;
mod report;
mod roll;
mod task;
mod work;
mod write;

pub use blocks::Blocks;
pub use check::{Check, Checked};
pub use dispatch::REPLY_TIMEOUT;
pub use engine::{Config, Engine, TICK};
pub use event::{Action, Event, Resume};
pub use fresh::{CatchUp, Freshness};
pub use larkspur_wire::{PeerId, Reputation};
pub use progress::{Cell, Giant, Phase, Progress};
pub use report::{PeerReport, Report};
pub use roll::RollForward;
pub use write::{Stored, Write};

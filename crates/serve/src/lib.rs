//! Answers to other nodes' requests.
//!
//! A request waits its turn in the [`Queue`], and its [`cost`] decides when the same peer's next
//! turn comes. The [`RequestLog`] can record what each peer was given.

mod budget;
mod log;
mod queue;

pub use budget::cost;
pub use log::{Entry, Piece, RequestLog, Subject};
pub use queue::Queue;

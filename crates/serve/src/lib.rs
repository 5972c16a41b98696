//! Answers to other nodes' requests.
//!
//! A request waits its turn in the fair queue and gets its [`answer`], whose [`cost`] decides when
//! the same peer's next turn comes. The [`RequestLog`] can record what each peer was given.

mod answer;
mod budget;
mod diffs;
mod finder;
mod log;
mod owed;
mod pieces;
mod ranges;
mod recent;
mod sink;

pub use answer::{answer, answer_while_joining, answer_within};
pub use budget::cost;
pub use log::{Entry, Piece, RequestLog, Subject};
pub use recent::RecentPieces;

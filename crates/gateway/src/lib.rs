//! Follows an Ethereum chain through the operator's root sources.
//!
//! A root source is trusted for its head alone. Every other answer is proved against headers that hashes link to
//! that head, or it is an error. Nothing here has a clock, a thread or a socket.

mod error;
mod header;
mod upstream;

pub use error::SourceError;
pub use header::{hashed_header, vouched_header};
pub use upstream::Upstream;

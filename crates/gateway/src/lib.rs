//! Follows an Ethereum chain through the operator's root sources.
//!
//! A root source is trusted for its head alone. Every other answer is proved against headers that hashes link to
//! that head, or it is an error. Nothing here has a clock, a thread or a socket.

pub mod answers;
mod error;
mod forks;
mod handshake;
mod header;
mod heads;
mod upstream;

pub use error::SourceError;
pub use forks::{FORKS_FILE, ForkList, NoRules, forks_to_list};
pub use handshake::{DESCRIPTION_METHOD, Description};
pub use header::{encoded_header, hashed_header, vouched_header};
pub use heads::{
    BlockRef, Call, Canonical, Due, Follower, FollowerConfig, FollowerNotes, FollowerStatus, Run,
    Tag, link_tag, tagged_block,
};
pub use upstream::Upstream;

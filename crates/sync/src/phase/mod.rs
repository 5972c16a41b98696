//! How an open store gets to the next root, and when the node may answer from it.

mod follower;
mod pivot;
mod readiness;
mod syncer;

pub use self::readiness::{Freshness, Ready};
pub use self::syncer::Resume;
pub(crate) use self::syncer::{Surroundings, Syncer};

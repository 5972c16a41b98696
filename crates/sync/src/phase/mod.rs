//! How an open store gets to the next root, and when the node may answer from it.

mod blackouts;
mod block_pace;
mod follower;
mod grid;
mod patience;
mod pivot;
mod readiness;
mod submissions;
mod syncer;
mod unserved;
mod waits;

pub use self::readiness::Ready;
pub(crate) use self::submissions::Submissions;
pub use self::submissions::{Rejection, Submission};
pub(crate) use self::syncer::{Carried, Context, Syncer};

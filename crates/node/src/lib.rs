//! The Larkspur node: joins a network, follows it, serves other nodes and answers reads.

mod datadir;
mod progress;
mod reason;
mod settings;
mod status;
pub mod units;

pub use datadir::{DataDir, DataDirError};
pub use progress::{Cell, Giant, Phase, Progress};
pub use reason::Reason;
pub use settings::Settings;
pub use status::{Peer, Standing, Status};

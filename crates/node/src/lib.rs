//! The Larkspur node: joins a network, follows it, serves other nodes and answers reads.

mod datadir;
mod reason;
mod settings;
mod status;
pub mod units;

pub use datadir::{DataDir, DataDirError};
pub use larkspur_sync::{Cell, Giant, Phase, Progress, Standing};
pub use reason::Reason;
pub use settings::Settings;
pub use status::{Peer, Status};

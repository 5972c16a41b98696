//! What the engine can say about itself. Nothing here steers it.

mod recorder;
mod request_times;
mod types;

pub(crate) use self::recorder::{Contents, Recorder};
pub use self::types::{Cell, Giant, PeerReport, Phase, Progress, Report};

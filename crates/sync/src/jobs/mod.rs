//! The work that the engine hands to other threads, and the bound on how much is outstanding.

mod backlog;
mod header_log;
mod headers;
mod heal;
mod late;
mod outbox;
mod read_ahead;
mod sketch;
mod surplus;
mod undo;
mod verify;
mod waiting;
mod write;

pub(crate) use self::backlog::{Backlog, Usage};
pub(crate) use self::header_log::Walked;
pub use self::header_log::{HeaderLogJob, LoggedHeaders};
pub(crate) use self::heal::HealReply;
pub(crate) use self::late::LateKeys;
pub(crate) use self::outbox::Outbox;
pub(crate) use self::read_ahead::Reading;
pub use self::read_ahead::{BlockRead, ReadAhead};
pub(crate) use self::sketch::SketchStep;
pub use self::sketch::{ReadSketches, Sketches};
pub(crate) use self::verify::Verdict;
pub use self::verify::{Verified, Verify};
pub(crate) use self::waiting::WaitingBlocks;
pub(crate) use self::write::{Change, Outcome, Role};
pub use self::write::{Checkpoint, Write, WriteResult};

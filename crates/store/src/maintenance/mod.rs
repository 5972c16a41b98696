//! Giving space back, and keeping the next opening short.
//!
//! All of it runs on the writer's thread, in steps: one after each write, sized to keep up with it,
//! and more while there is nothing to write. Nothing here changes what any version reads.

mod bound;
mod choice;
mod collect;
mod compact;
mod repack;
mod reserve;
mod schedule;
mod snapshot;
mod snapshot_schedule;

pub use self::bound::DiskUse;
pub(crate) use self::repack::{Repacking, join_branches};
pub(crate) use self::schedule::Maintenance;
pub(crate) use self::snapshot::{Loaded, Snapshot, load_snapshot};

//! Which records a replay without a snapshot passes over, though what deleted them has been compacted away.

use super::inventory::Inventory;
use crate::files::{LogPosition, RecordKind};
use crate::write::Deletions;

/// The last word in the log on that.
#[derive(Debug)]
pub(super) enum Dead {
    Deleted(Deletions),
    /// In a folder of format 10.
    Unlisted(Inventory),
}

impl Dead {
    /// What the record `at` this place says, if it is of either kind.
    pub(super) fn take(at: LogPosition, kind: RecordKind, body: &[u8]) -> Option<Self> {
        match kind {
            RecordKind::Deletions => Deletions::take(body).ok().map(Self::Deleted),
            RecordKind::Inventory => Inventory::take(at, body).ok().map(Self::Unlisted),
            _ => None,
        }
    }

    /// Whether it speaks of the record of this kind at `record`.
    pub(super) fn covers(&self, kind: RecordKind, record: LogPosition) -> bool {
        match self {
            Self::Deleted(deletions) => record < deletions.until,
            Self::Unlisted(inventory) => inventory.covers(kind, record),
        }
    }

    /// Whether it knows a record that it covers to be dead by its place in the log.
    pub(super) fn has_record(&self, record: LogPosition) -> bool {
        match self {
            Self::Deleted(deletions) => deletions.last_in(record.file) < Some(record),
            Self::Unlisted(inventory) => !inventory.lists(record),
        }
    }

    /// Where the last record of a file starts that was live.
    pub(super) fn last_live_in(&self, file: u32) -> Option<LogPosition> {
        match self {
            Self::Deleted(deletions) => deletions.last_in(file),
            Self::Unlisted(inventory) => inventory.last_in(file),
        }
    }
}

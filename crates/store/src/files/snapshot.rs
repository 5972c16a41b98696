//! Where the snapshot of the index stands in the log, and so which files an opening needs.

use super::header::{FORMAT, HEADER_BYTES};
use super::record::LogPosition;

/// A complete snapshot.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Snapshot {
    /// Where replay starts. Earlier files of the log are needed only for their live records.
    pub position: LogPosition,
    pub bytes: u64,
    pub format: u64,
}

impl Snapshot {
    /// For a store that has no snapshot yet: replay starts at the beginning of the log.
    pub(crate) const NONE: Self =
        Self { position: LogPosition { file: 1, offset: HEADER_BYTES }, bytes: 0, format: FORMAT };

    /// The file with the spare copies of the deletions, for the snapshot that has `position`.
    pub(crate) fn spare_file(position: LogPosition) -> u32 {
        position.file.saturating_sub(1)
    }
}

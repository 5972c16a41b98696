//! Reading, while the store is open, what its next opening will read: both copies of the mark and of the index log.
//!
//! An open store needs none of it, and one bad copy costs the next opening nothing. But a second must not join it.
//! So the mark is replaced at once, and the writer is asked to mend the index log.

use super::ROUND_BYTES;
use crate::Result;
use crate::files::{Log, LogPosition, Name, Side};

/// Returns the names of the files in which it has found damage. It stops when `go_on` returns false.
pub(crate) fn rehearse_opening(log: &Log, go_on: &dyn Fn() -> bool) -> Result<Vec<String>> {
    let mut damaged = log.mend_mark()?;
    let durable = log.durable_index_end();
    // The rounds that have been read and not yet paused for.
    let mut bytes = 0;
    'files: for (file, offset) in log.index_files() {
        let end = LogPosition { file, offset };
        let end = if file == durable.file { end.min(durable) } else { end };
        for side in Side::BOTH.into_iter().filter(|_| file <= durable.file) {
            bytes += u64::from(end.offset);
            while bytes >= ROUND_BYTES {
                bytes -= ROUND_BYTES;
                if !go_on() {
                    break 'files;
                }
            }
            // A file that has been removed meanwhile is not needed any more.
            if !log.is_index_copy_sound(end, side)? && log.index_files().contains_key(&file) {
                log.report_bad_copy(file);
                damaged.push(Name::Index(file, side));
            }
        }
    }
    Ok(damaged.iter().map(Name::to_string).collect())
}

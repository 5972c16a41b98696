//! Finding the hashes of the [small codes](crate::code) that a snapshot lists, by reading them.
//!
//! A record that cannot be read need not be a loss: the log since may have moved or dropped its code.
//! Whether any is lost shows after the replay, in the digest of all code that each commit has.

use super::tail::LogFiles;
use crate::Result;
use crate::code::take_code;
use crate::files::{Location, RecordKind, read_scattered};
use crate::index::Index;

/// Adds the codes in `records`, which ascend, to `index`. Returns those that are there and cannot be read.
pub(super) fn read_small_codes(
    files: &LogFiles,
    salt: u64,
    records: &[Location],
    index: &mut Index,
) -> Result<Vec<Location>> {
    let mut unreadable = Vec::new();
    for records in records.chunk_by(|a, b| a.start.file == b.start.file) {
        let Some(file) = files.files.get(&records[0].start.file) else { continue };
        let size = file.size()?;
        let records = &records[..records.partition_point(|record| record.end() <= size)];
        read_scattered(&files.folder, file, salt, records, |record, found| {
            if let Some((RecordKind::Code, body)) = found
                && let Ok((hash, _)) = take_code(body)
            {
                index.set_code(hash, Some(record));
            } else {
                unreadable.push(record);
            }
        })?;
    }
    Ok(unreadable)
}

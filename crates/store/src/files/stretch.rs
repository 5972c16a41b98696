//! Reading adjoining records in one call. Each is still checked by itself, when it is used.
//!
//! Nothing here reports an error. A record that cannot be had in this way is read alone, so damage to its
//! neighbours costs it nothing, and its own is found in the usual way.

use std::ops::Range;

use super::log::Log;
use super::record::{self, Location, RecordKind};

/// Records that follow each other in one file.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stretch(Location);

impl Stretch {
    /// `first` and as many of `next` as adjoin it, in up to `most_bytes`.
    pub(crate) fn of(
        first: Location,
        next: impl Iterator<Item = Location>,
        most_bytes: usize,
    ) -> Self {
        let mut all = first;
        for record in next {
            let fits = all.bytes() + record.bytes() <= most_bytes as u64;
            if !fits || record.start != all.start.after(all.bytes()) {
                break;
            }
            all.len = all.len.saturating_add(record.len.get());
        }
        Self(all)
    }

    pub(crate) fn bytes(self) -> usize {
        self.0.bytes() as usize
    }

    /// Fills `buffer`, which is as long as it, and returns whether that worked.
    pub(crate) fn read(self, log: &Log, buffer: &mut [u8]) -> bool {
        let start = self.0.start;
        log.file(start.file).is_some_and(|file| file.read_at(buffer, start.offset.into()).is_ok())
    }

    pub(crate) fn contains(self, record: Location) -> bool {
        record.start.file == self.0.start.file
            && record.start >= self.0.start
            && record.end() <= self.0.end()
    }

    /// Where the body of `record` is in the `buffer` that was read, if it is there and intact.
    pub(crate) fn body(
        self,
        log: &Log,
        record: Location,
        kind: RecordKind,
        buffer: &[u8],
    ) -> Option<Range<usize>> {
        if !self.contains(record) {
            return None;
        }
        let start = (record.start.offset - self.0.start.offset) as usize;
        let end = start + record.bytes() as usize;
        let (found, body) = record::open(log.salt(), record.start, &buffer[start..end])?;
        (found.read_as() == kind).then(|| end - body.len()..end)
    }
}

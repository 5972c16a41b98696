//! Reading parts of records, for a caller that has checksums of its own.
//!
//! Nothing here reports an error. A caller whose check fails reads the whole record, which parity may mend, and
//! any damage is found in the usual way.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use super::log::Log;
use super::record::{FRAME_BYTES, Location, RecordKind, framed_length};

impl Log {
    /// Has records of up to `bytes` be read whole.
    pub(crate) fn set_whole_bytes(&mut self, bytes: u64) {
        self.whole_bytes = bytes;
    }

    /// Whether `record` is larger than that, and is not known to be of a format without checksums of parts.
    pub(crate) fn is_read_in_parts(&self, record: Location) -> bool {
        record.bytes() > self.whole_bytes
            && record.start.file > self.last_released_file.load(Relaxed)
    }

    /// The bytes `at` these offsets from the start of `record`, unchecked, if they can be read. They replace those in `buffer`.
    pub(crate) fn read_part<'a>(
        &self,
        record: Location,
        at: Range<usize>,
        buffer: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        let file = self.file(record.start.file).filter(|_| at.end as u64 <= record.bytes())?;
        buffer.resize(at.len(), 0);
        file.read_at(buffer, u64::from(record.start.offset) + at.start as u64).ok()?;
        Some(buffer)
    }

    /// The same for its first `len` bytes, if it has its frame and is of this very `kind`. Returns those of its body.
    pub(crate) fn read_front<'a>(
        &self,
        (record, kind): (Location, RecordKind),
        len: usize,
        buffer: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        let front = self.read_part(record, 0..len, buffer)?;
        let (found, body) = front.get(FRAME_BYTES..)?.split_first()?;
        let is_framed = framed_length(self.salt(), record.start, front) == Some(record.len.get());
        if is_framed && RecordKind::released(&[*found]).is_some() {
            self.last_released_file.fetch_max(record.start.file, Relaxed);
        }
        (is_framed && *found == kind as u8).then_some(body)
    }
}

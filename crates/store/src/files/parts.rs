//! Reading parts of records, for a caller that has checksums of its own.
//!
//! Nothing here reports an error. A caller whose check fails reads the whole record, which parity may mend, and
//! any damage is found in the usual way.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::log::Log;
use super::map::FileMap;
use super::record::{self, FRAME_BYTES, Location, RecordKind, framed_length};
use super::system::File;

impl Log {
    /// The bytes `at` these offsets from the start of `record`, unchecked, if they can be read. They replace those in `buffer`.
    pub(crate) fn read_part<'a>(
        &self,
        record: Location,
        at: Range<usize>,
        buffer: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        buffer.clear();
        append(&*self.file(record.start.file)?, in_file(record, at)?, buffer)?;
        Some(buffer)
    }

    /// The same for the first `len` bytes of a `base`, if it has its frame and today's format. Returns those of its body.
    pub(crate) fn read_front<'a>(
        &self,
        base: Location,
        len: usize,
        buffer: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        if self.is_released(base) {
            return None;
        }
        self.body_of_base(base, self.read_part(base, 0..len, buffer)?)
    }

    /// Whether `record` is known to be of formats 10 to 12, which have no table. Files ascend, and so do their formats.
    pub(crate) fn is_released(&self, record: Location) -> bool {
        crate::K[5] == 1 && record.start.file < self.released_files.load(Relaxed)
    }

    fn body_of_base<'a>(&self, base: Location, front: &'a [u8]) -> Option<&'a [u8]> {
        let (kind, body) = front.get(FRAME_BYTES..)?.split_first()?;
        if framed_length(self.salt(), base.start, front) != Some(base.len.get()) {
            return None;
        }
        if *kind == RecordKind::ReleasedPage as u8 {
            self.released_files.fetch_max(base.start.file.saturating_add(1), Relaxed);
        }
        (*kind == RecordKind::Page as u8).then_some(body)
    }
}

/// Where in its file the bytes `at` these offsets of `record` are, if it has them.
fn in_file(record: Location, at: Range<usize>) -> Option<Range<usize>> {
    let start = record.start.offset as usize;
    (at.end as u64 <= record.bytes()).then_some(start + at.start..start + at.end)
}

fn append(file: &dyn File, bytes: Range<usize>, out: &mut Vec<u8>) -> Option<()> {
    let start = out.len();
    out.resize(start + bytes.len(), 0);
    file.read_at(&mut out[start..], bytes.start as u64).ok()
}

/// The files that a log has now, for reading many parts. Threads share it without a lock.
///
/// Each read appends to a buffer, and returns where in that buffer the bytes are.
pub(crate) struct PartReader<'a> {
    log: &'a Log,
    /// Ascending.
    numbers: Vec<u32>,
    files: Vec<(Arc<dyn File>, Option<FileMap>)>,
    has_maps: bool,
    holds_deltas: bool,
}

impl<'a> PartReader<'a> {
    pub(crate) fn new(log: &'a Log, may_map: bool) -> Self {
        let (mut numbers, mut files) = (Vec::new(), Vec::new());
        for (number, file) in log.files() {
            let map = if may_map { file.map() } else { None };
            numbers.push(number);
            files.push((file, map));
        }
        let has_maps = files.iter().any(|(_, map)| map.is_some());
        Self { log, numbers, files, has_maps, holds_deltas: log.deltas().memory_bytes() > 0 }
    }

    pub(crate) fn log(&self) -> &Log {
        self.log
    }

    /// Whether a read takes no call to the kernel, as a rule.
    pub(crate) fn has_maps(&self) -> bool {
        self.has_maps
    }

    #[inline]
    fn file_of(&self, record: Location) -> Option<&(Arc<dyn File>, Option<FileMap>)> {
        Some(&self.files[self.numbers.binary_search(&record.start.file).ok()?])
    }

    /// Has the processor begin to load the bytes `at` these offsets of `record`, if its file is mapped.
    #[inline]
    pub(crate) fn warm(&self, record: Location, at: Range<usize>) {
        if self.has_maps
            && let Some((_, Some(map))) = self.file_of(record)
            && let Some(bytes) = in_file(record, at)
        {
            map.warm(bytes);
        }
    }

    /// The bytes `at` these offsets of `record`, unchecked.
    #[inline]
    pub(crate) fn part(
        &self,
        record: Location,
        at: Range<usize>,
        out: &mut Vec<u8>,
    ) -> Option<Range<usize>> {
        let (file, map) = self.file_of(record)?;
        let bytes = in_file(record, at)?;
        let start = out.len();
        if !map.as_ref().is_some_and(|map| map.append(bytes.clone(), out)) {
            append(&**file, bytes, out)?;
        }
        Some(start..out.len())
    }

    /// What [`Log::read_front`] returns.
    pub(crate) fn front(
        &self,
        base: Location,
        len: usize,
        out: &mut Vec<u8>,
    ) -> Option<Range<usize>> {
        let front = self.part(base, 0..len, out)?;
        Some(front.end - self.log.body_of_base(base, &out[front.clone()])?.len()..front.end)
    }

    /// The body of `record`, if that is intact and of this `kind`.
    pub(crate) fn body(
        &self,
        record: Location,
        kind: RecordKind,
        out: &mut Vec<u8>,
    ) -> Option<Range<usize>> {
        let (start, len) = (out.len(), record.bytes() as usize);
        let mut is_held = false;
        if self.holds_deltas && kind == RecordKind::Delta {
            out.resize(start + len, 0);
            is_held = self.log.deltas().read(record, &mut out[start..]);
        }
        if !is_held {
            out.truncate(start);
            self.part(record, 0..len, out)?;
        }
        let (found, body) = record::open(self.log.salt(), record.start, &out[start..])?;
        (found.read_as() == kind).then_some(out.len() - body.len()..out.len())
    }
}

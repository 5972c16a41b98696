//! Asking the device for many records at once, before they are read.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use super::log::Log;
use super::record::{self, Location, LogPosition, RecordKind};

/// Asking whether a record is cached costs about as much as prefetching it, so only some are asked.
const SAMPLE_ONE_IN: usize = 15;

/// Records that lie closer together than a block of the device are asked for as one.
const BLOCK_BYTES: u64 = 4 << 10;

/// The same where many records are read in order. A cloud volume reads this much in the time of one more I/O.
pub(crate) const GAP_BYTES: u64 = 32 << 10;

/// The largest I/O of a cloud volume. The kernel ignores what one call asks for beyond its own largest.
const ASKED_TOGETHER_BYTES: u64 = 256 << 10;

impl Log {
    /// Whether a sample of `records` is in memory.
    pub(crate) fn seems_cached(&self, records: impl Iterator<Item = Location>) -> bool {
        // The table at the start of a page is read so often that it outlasts the rest in the cache.
        let is_cached = |record: Location| {
            let middle = record.end() - record.bytes().div_ceil(2);
            self.deltas().has(record)
                || self.file(record.start.file).is_none_or(|file| file.is_cached(middle))
        };
        let seems_cached = records.step_by(SAMPLE_ONE_IN).all(is_cached);
        if !seems_cached {
            self.cold_reads.fetch_add(1, Relaxed);
        }
        seems_cached
    }

    /// How often that was not so.
    pub(crate) fn cold_reads(&self) -> u64 {
        self.cold_reads.load(Relaxed)
    }

    /// Has the device start on all of `records` at once. Read one by one, they take ten times as long.
    pub(crate) fn prefetch(&self, records: impl Iterator<Item = Location>) {
        self.prefetch_runs(records.filter(|record| !self.deltas().has(*record)), BLOCK_BYTES);
    }

    fn prefetch_runs(&self, records: impl Iterator<Item = Location>, gap_bytes: u64) {
        for (number, bytes) in runs(records, gap_bytes) {
            let Some(file) = self.file(number) else { continue };
            for start in bytes.clone().step_by(ASKED_TOGETHER_BYTES as usize) {
                file.prefetch(start..bytes.end.min(start + ASKED_TOGETHER_BYTES));
            }
        }
    }

    /// Reads the ascending `deltas`, which are all the live ones between `start` and those that it holds, and holds
    /// them too. One that is not intact is left out, so that its damage is found in the usual way.
    pub(crate) fn hold_deltas(&self, deltas: &[Location], start: LogPosition) {
        self.prefetch_runs(deltas.iter().copied(), GAP_BYTES);
        let read = |delta: &Location| {
            let mut bytes = vec![0; delta.bytes() as usize];
            self.file(delta.start.file)?.read_at(&mut bytes, delta.start.offset.into()).ok()?;
            let (kind, _) = record::open(self.salt(), delta.start, &bytes)?;
            (kind.read_as() == RecordKind::Delta).then_some((delta.start, bytes))
        };
        let intact = Vec::from_iter(deltas.iter().filter_map(read));
        self.deltas().prepend(intact.iter().map(|(start, bytes)| (*start, &bytes[..])), start);
    }
}

/// The file and the bytes of each run of `records` that are at most `gap_bytes` apart, ascending.
pub(super) fn runs(
    records: impl Iterator<Item = Location>,
    gap_bytes: u64,
) -> Vec<(u32, Range<u64>)> {
    let mut records = Vec::from_iter(records);
    records.sort_unstable();
    let adjoin = |a: &Location, b: &Location| {
        a.start.file == b.start.file && a.end() + gap_bytes >= b.start.offset.into()
    };
    let span = |run: &[Location]| run[0].start.offset.into()..run[run.len() - 1].end();
    records.chunk_by(adjoin).map(|run| (run[0].start.file, span(run))).collect()
}

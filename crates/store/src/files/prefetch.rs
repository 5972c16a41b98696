//! Asking the device for many records at once, before they are read.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use super::fetch::{DEPTH_BESIDE_ANSWERS, Extent};
use super::log::Log;
use super::record::{self, Location, LogPosition, RecordKind};

/// Asking whether a record is cached costs about as much as prefetching it, so only some are asked.
const SAMPLE_ONE_IN: usize = 15;

/// Records that lie closer together than a block of the device are asked for as one.
pub(super) const BLOCK_BYTES: u64 = 4 << 10;

/// The same where many records are read in order. A cloud volume reads this much in the time of one more I/O.
pub(crate) const GAP_BYTES: u64 = 32 << 10;

/// A cloud volume that does all the I/Os that it may moves all the bytes that it may, if each has this many.
const BYTES_PER_IO: u64 = 42_000;

/// The largest I/O of a cloud volume. The kernel ignores what one call asks for beyond its own largest.
pub(super) const ASKED_TOGETHER_BYTES: u64 = 256 << 10;

/// So many reads keep a device busy. With its whole queue full of them, each sync would take seconds.
const READS_UNDER_WAY: usize = 16;

/// One I/O, in the file of the log with this number.
pub(crate) struct Read {
    file: u32,
    bytes: Range<u64>,
}

impl Read {
    /// What it takes of the page cache.
    pub(crate) fn cached_bytes(&self) -> u64 {
        (self.bytes.end.div_ceil(BLOCK_BYTES) - self.bytes.start / BLOCK_BYTES) * BLOCK_BYTES
    }
}

impl Log {
    /// Whether a sample of `records` is in memory.
    pub(crate) fn seems_cached(&self, records: impl Iterator<Item = Location>) -> bool {
        let is_cached = |record| self.deltas().has(record) || !self.lacks_cached(record);
        let seems_cached = records.step_by(SAMPLE_ONE_IN).all(is_cached);
        if !seems_cached {
            self.cold_reads.fetch_add(1, Relaxed);
        }
        seems_cached
    }

    /// Whether the device would have to read some of `record`. Finding that out starts a read.
    pub(crate) fn lacks_cached(&self, record: Location) -> bool {
        // The table at the start of a page is read so often that it outlasts the rest in the cache.
        let middle = record.end() - record.bytes().div_ceil(2);
        self.file(record.start.file).is_some_and(|file| !file.is_cached(middle))
    }

    /// How often a sample was [not in memory](Self::seems_cached).
    pub(crate) fn cold_reads(&self) -> u64 {
        self.cold_reads.load(Relaxed)
    }

    /// Has the device start on all of `records` at once. Read one by one, they take ten times as long.
    /// While answers use the device too, this leaves them their share of its queue, and so has to wait.
    pub(crate) fn prefetch(&self, records: impl Iterator<Item = Location>) {
        let lacking = records.filter(|record| !self.deltas().has(*record));
        if self.answers().use_device() {
            self.fetch(lacking.map(Extent::of).collect(), BLOCK_BYTES, || DEPTH_BESIDE_ANSWERS);
        } else {
            self.prefetch_runs(lacking, BLOCK_BYTES);
        }
    }

    /// The same for records that are all about to be read, and lie close together.
    pub(crate) fn prefetch_in_order(&self, records: impl Iterator<Item = Location>) {
        self.prefetch_runs(records, GAP_BYTES);
    }

    /// The I/Os for very many `records`. They go over the gaps between those up to the size with which a cloud
    /// volume, which limits both I/Os and bytes, ends soonest.
    pub(crate) fn dense_reads(&self, records: &[Location]) -> Vec<Read> {
        let mut lacking =
            Vec::from_iter(records.iter().copied().filter(|it| !self.deltas().has(*it)));
        lacking.sort_unstable();
        let over_gaps = |gap_bytes| {
            let mut reads = Vec::new();
            for (file, run) in runs(lacking.iter().copied(), gap_bytes) {
                let starts = run.clone().step_by(ASKED_TOGETHER_BYTES as usize);
                let bytes = starts.map(|start| start..run.end.min(start + ASKED_TOGETHER_BYTES));
                reads.extend(bytes.map(|bytes| Read { file, bytes }));
            }
            reads
        };
        let cost = |reads: &Vec<Read>| {
            let bytes: u64 = reads.iter().map(Read::cached_bytes).sum();
            (bytes.max(reads.len() as u64 * BYTES_PER_IO), bytes)
        };
        let gaps = (BLOCK_BYTES..=GAP_BYTES).step_by(BLOCK_BYTES as usize);
        gaps.map(over_gaps).min_by_key(cost).unwrap_or_default()
    }

    /// Has the device do `reads`, a few at a time, and returns once it has begun the last.
    pub(crate) fn prefetch_in_turn(&self, reads: &[Read]) {
        for (at, read) in reads.iter().enumerate() {
            if let Some(earlier) = at.checked_sub(READS_UNDER_WAY).map(|at| &reads[at])
                && let Some(file) = self.file(earlier.file)
                && !file.is_cached(earlier.bytes.end - 1)
            {
                // Whoever needs the record finds out whether it can be read.
                file.read_at(&mut [0], earlier.bytes.end - 1).ok();
            }
            if let Some(file) = self.file(read.file) {
                file.prefetch(read.bytes.clone());
            }
        }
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

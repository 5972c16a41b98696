//! The part of the log that a scrub or a check reads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::Result;
use crate::files::{Log, LogPosition};

/// What a start after a crash reads of the end of the log: twice what may wait for a checkpoint.
const NEWEST_BYTES: u64 = 256 << 20;

/// Some of a log, as that was at one moment.
pub(crate) struct Extent {
    /// All of this is in it, with any file that is missing or cut short.
    span: Range<LogPosition>,
    /// The bytes that it has of each file, in the span or before.
    files: BTreeMap<u32, Range<u64>>,
    left_out: BTreeSet<u32>,
}

impl Extent {
    pub(crate) fn whole(log: &Log) -> Result<Self> {
        Self::newest(log, u64::MAX)
    }

    /// What is read after a crash. A crash harms only what was not synced, and rot is as likely after a clean stop.
    /// But rot in a file without parity costs data, so such a file is read too.
    pub(crate) fn after_crash(log: &Log) -> Result<Self> {
        let mut extent = Self::newest(log, NEWEST_BYTES)?;
        for (number, file) in log.files().range(..=extent.span.start.file) {
            if log.lacks_parity(*number, file)? {
                extent.files.insert(*number, 0..file.size()?);
            }
        }
        Ok(extent)
    }

    fn newest(log: &Log, mut bytes: u64) -> Result<Self> {
        let span = LogPosition::default()..log.end();
        let mut extent = Self { span, files: BTreeMap::new(), left_out: BTreeSet::new() };
        for (&number, file) in log.files().range(..=extent.span.end.file).rev() {
            let size = file.size()?;
            let first = size.saturating_sub(bytes);
            extent.files.insert(number, first..size);
            if size >= bytes {
                extent.span.start = LogPosition { file: number, offset: first as u32 };
                break;
            }
            bytes -= size;
        }
        Ok(extent)
    }

    /// Takes the file with this `number` out of it.
    pub(super) fn leave_out(&mut self, number: u32) {
        self.files.remove(&number);
        self.left_out.insert(number);
    }

    /// Whether it has the record that starts `at` this place.
    pub(super) fn contains(&self, at: LogPosition) -> bool {
        if at >= self.span.start {
            return at < self.span.end && !self.left_out.contains(&at.file);
        }
        self.files.get(&at.file).is_some_and(|bytes| bytes.start == 0)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.files.values().map(|bytes| bytes.end - bytes.start).sum()
    }

    /// How much of it lies before a place, from 0 to 1.
    pub(super) fn share_before(&self, at: LogPosition) -> f64 {
        let mut before = 0;
        for (number, bytes) in self.files.range(..=at.file) {
            let end = if *number == at.file { bytes.end.min(at.offset.into()) } else { bytes.end };
            before += end.saturating_sub(bytes.start);
        }
        before as f64 / self.bytes().max(1) as f64
    }

    /// The place before which this `share` of it lies.
    pub(super) fn place_at(&self, share: f64) -> LogPosition {
        let mut rest = (self.bytes() as f64 * share) as u64;
        for (&file, bytes) in &self.files {
            if bytes.start + rest < bytes.end {
                return LogPosition { file, offset: (bytes.start + rest) as u32 };
            }
            rest -= bytes.end - bytes.start;
        }
        self.span.end
    }
}

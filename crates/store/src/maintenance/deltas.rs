//! Keeping the live deltas [in memory](HeldDeltas), in a store that is larger than the page cache.
//!
//! The log holds those that it appends. The earlier ones are read in steps, which is *warming*. When they outgrow their
//! room, the files whose pages have the most in deltas are compacted, which *folds* those into the pages.
//!
//! A store that finds all its pages in the page cache does none of this.

use std::ops::Range;

use larkspur_trie::{Path, Tree};

use super::Maintenance;
use super::choice::files_to_fold;
use super::compact::Compaction;
use crate::files::{HeldDeltas, Location, LogPosition};
use crate::index::fold_pages;
use crate::write::Writer;

/// Folding moves at most 28 bytes for each that writes add to deltas, however little memory there is. That is about
/// 3.6 kB for a change, and holds deltas to about a 50th of the store.
const FOLD_COST: u64 = 28;

/// With less room than an 84th of the store, about half of the deltas would not fit even so, and nothing is folded.
const LEAST_ROOM_DIVISOR: u64 = 3 * FOLD_COST;

/// Folding waits for answers until deltas have grown by a sixteenth. At 1,000 changes a second that is longer than a join.
const WAITING_DIVISOR: u64 = 16;

/// Warming begins when an eighth of the room is free, so that it does not read again what each write has pushed out.
const FREE_ROOM_DIVISOR: usize = 8;

/// The deltas of a few files that are still to be read.
#[derive(Debug)]
pub(super) struct Warming {
    /// All that were live between `start` and `end` when it began, ascending.
    deltas: Vec<(Location, (Tree, Path))>,
    start: LogPosition,
    end: LogPosition,
}

impl Warming {
    fn begin(writer: &Writer, end: LogPosition) -> Self {
        let space = writer.space();
        let earlier = Vec::from_iter(space.files().filter(|(number, _)| *number < end.file));
        let mut start = LogPosition::default();
        let mut bytes = 0;
        for (number, file) in earlier.into_iter().rev() {
            bytes += file.bytes;
            if bytes >= space.compacted_together_bytes(writer.options()) {
                start = LogPosition { file: number, offset: 0 };
                break;
            }
        }
        let index = writer.shared().index.read();
        let deltas = fold_pages(&index, writer.options(), |deltas: &mut Vec<_>, page| {
            if let Some(delta) = page.stored.delta().filter(|it| (start..end).contains(&it.start)) {
                deltas.push((delta, (page.tree, page.path)));
            }
        });
        let mut deltas = deltas.concat();
        deltas.sort_unstable_by_key(|(delta, _)| *delta);
        Self { deltas, start, end }
    }

    /// Reads the last deltas that are still live: as many as lie in `bytes` of one file, and fit in `room_bytes`.
    /// Returns false if none fits.
    fn step(&mut self, writer: &Writer, bytes: u64, mut room_bytes: u64) -> bool {
        let index = writer.shared().index.read();
        let mut live = Vec::<Location>::new();
        let before = self.end;
        while let Some(&(delta, (tree, path))) = self.deltas.last() {
            let is_near = |last: &Location| last.start <= delta.start.after(bytes);
            if !live.first().is_none_or(is_near) || delta.bytes() > room_bytes {
                break;
            }
            if index.cell(tree, &path).stored().and_then(|it| it.delta()) == Some(delta) {
                room_bytes -= delta.bytes();
                live.push(delta);
            }
            self.deltas.pop();
            self.end = delta.start;
        }
        drop(index);
        if self.deltas.is_empty() {
            self.end = self.start;
        }
        live.reverse();
        writer.shared().log.hold_deltas(&live, self.end);
        self.end < before
    }
}

/// The pace of folding. Were each file folded once it is worth that, all files of a join would come due together.
#[derive(Debug)]
pub(super) struct Folding {
    /// What it may still move. It can be overdrawn by one compaction.
    credit_bytes: i64,
    /// The size of the deltas, and the log's count of cold reads, at the end of the last step of maintenance.
    delta_bytes: u64,
    cold_reads: u64,
    /// The size of the deltas when maintenance last had the device to itself, and nothing to compact.
    caught_up_bytes: u64,
}

impl Folding {
    pub(super) fn new(writer: &Writer) -> Self {
        let delta_bytes = writer.space().delta_bytes();
        let cold_reads = writer.shared().log.cold_reads();
        Self { credit_bytes: 0, delta_bytes, cold_reads, caught_up_bytes: delta_bytes }
    }

    pub(super) fn on_caught_up(&mut self) {
        self.caught_up_bytes = self.delta_bytes;
    }

    /// Whether it may leave the device to answers.
    pub(super) fn can_wait(&self, writer: &Writer) -> bool {
        let grown_bytes = writer.space().delta_bytes().saturating_sub(self.caught_up_bytes);
        grown_bytes <= self.caught_up_bytes / WAITING_DIVISOR
    }

    /// Whether pages have been read from the device since the last step of maintenance.
    pub(super) fn has_read_device(&self, writer: &Writer) -> bool {
        writer.shared().log.cold_reads() > self.cold_reads
    }

    /// Credits it for the writes since the last step, if pages have been read from the device meanwhile.
    pub(super) fn begin_step(&mut self, writer: &Writer) {
        let space = writer.space();
        if self.has_read_device(writer) {
            let earned_bytes = FOLD_COST * space.delta_bytes().saturating_sub(self.delta_bytes);
            let most_bytes = earned_bytes.max(space.compacted_together_bytes(writer.options()));
            self.credit_bytes = (self.credit_bytes + earned_bytes as i64).min(most_bytes as i64);
        }
    }

    pub(super) fn end_step(&mut self, writer: &Writer) {
        self.delta_bytes = writer.space().delta_bytes();
        self.cold_reads = writer.shared().log.cold_reads();
    }

    /// Whether deltas have outgrown their room, and it has credit.
    pub(super) fn is_due(&self, writer: &Writer) -> bool {
        self.credit_bytes > 0 && Self::is_needed(writer)
    }

    /// Whether it has waited for so long that it goes before the next block.
    pub(super) fn is_overdue(&self, writer: &Writer) -> bool {
        Self::is_needed(writer) && !self.can_wait(writer)
    }

    fn is_needed(writer: &Writer) -> bool {
        let space = writer.space();
        let room_bytes = writer.shared().log.deltas().room_bytes() as u64;
        writer.meta().position.head().is_some()
            && HeldDeltas::memory_for(space.delta_bytes()) > room_bytes
            && room_bytes >= space.live_bytes() / LEAST_ROOM_DIVISOR
    }

    /// Begins to fold some of the `removable` files, if any is worth it.
    pub(super) fn begin(&mut self, writer: &Writer, removable: Range<u32>) -> Option<Compaction> {
        let files = files_to_fold(writer, removable, LEAST_ROOM_DIVISOR, u64::MAX);
        let compaction = Compaction::begin(writer, files)?;
        self.credit_bytes -= compaction.bytes_left(writer.space()) as i64;
        Some(compaction)
    }
}

impl Maintenance {
    /// Gives deltas the memory that the history leaves. Until a root is held, the download has the history's.
    pub(crate) fn allow_deltas(&self, writer: &Writer, holds_root: bool) {
        let shared = writer.shared();
        let options = writer.options();
        let history_bytes = if holds_root {
            let other_bytes = self.collector.memory_bytes() + shared.blocks.replay_bytes();
            shared.index.read().history_bytes() + other_bytes as usize
        } else {
            options.history_bytes
        };
        if shared.log.cold_reads() > 0 {
            shared.log.deltas().allow(options.delta_bytes.saturating_sub(history_bytes));
        }
    }

    /// Reads deltas from about `bytes` of the log, and returns true, if any are lacking that there is room for.
    pub(super) fn warm(&mut self, writer: &Writer, bytes: u64) -> bool {
        let held = writer.shared().log.deltas();
        let start = held.start();
        let free_bytes = held.room_bytes().saturating_sub(held.memory_bytes());
        let mut warming = match self.warming.take() {
            Some(warming) if warming.end == start => warming,
            _ if start == LogPosition::default()
                || free_bytes <= held.room_bytes() / FREE_ROOM_DIVISOR =>
            {
                return false;
            }
            _ => Warming::begin(writer, start),
        };
        // Each delta takes more than its own bytes.
        let has_advanced = warming.step(writer, bytes, free_bytes as u64 / 2);
        let has_pushed_out = held.start() != warming.end;
        if !warming.deltas.is_empty() {
            self.warming = Some(warming);
        }
        has_advanced && !has_pushed_out
    }
}

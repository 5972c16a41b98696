//! When the next snapshot of the index is written.
//!
//! The log after the last snapshot is its *tail*. An opening replays the tail, and so none of its
//! files can be compacted. A new snapshot shortens it, at the cost of writing the whole index.

use super::bound::Pressure;
use super::choice::MAX_STEP_FILES;
use super::snapshot::{SnapshotDraft, next_snapshot_bytes};
use crate::Result;
use crate::debts::Debts;
use crate::files::{Name, Snapshot};
use crate::meta::Meta;
use crate::write::{FileUse, Writer};

/// A snapshot is due when the tail is this many times the size of the last one. Snapshots then add a
/// few percent to the writes.
const TAIL_SNAPSHOTS: u64 = 32;

/// The same in a download that the writer can hardly keep up with. That gets a snapshot each time
/// that the store has about doubled.
const BULK_TAIL_SNAPSHOTS: u64 = 96;

/// One is also due when the garbage in the tail is this many times its size. When room is short, its
/// own size in garbage is enough.
const TAIL_GARBAGE_SNAPSHOTS: u64 = 6;

/// A store that follows the chain also keeps its tail within this, or the size of its snapshot if that is more. A start
/// after a crash reads both, and a cloud volume reads this much in two seconds.
const SHORT_TAIL_BYTES: u64 = 256 << 20;

/// For that it begins a snapshot at most once in so many blocks, or on a heavy chain it would write little else.
const SHORT_TAIL_BLOCKS: u64 = 32;

/// The last snapshot, and the next one while it is written.
pub(super) struct SnapshotSchedule {
    last: Snapshot,
    /// What [`next_snapshot_bytes`] was when that was written.
    expected_bytes: u64,
    /// The number of the head when one was last begun in this opening.
    begun_at: u64,
    draft: Option<SnapshotDraft>,
    /// Whether an opening would meet damage in the last or in its tail.
    is_damaged: bool,
}

impl SnapshotSchedule {
    pub(super) fn new(last: Snapshot) -> Self {
        Self { last, expected_bytes: last.bytes, begun_at: 0, draft: None, is_damaged: false }
    }

    /// The first file of the tail.
    pub(super) fn tail_file(&self) -> u32 {
        self.last.position.file
    }

    /// The first file that compaction leaves alone.
    pub(super) fn first_kept_file(&self) -> u32 {
        Snapshot::spare_file(self.last.position)
    }

    /// The size of the last snapshot.
    pub(super) fn last_bytes(&self) -> u64 {
        self.last.bytes
    }

    /// The size of the next one so far.
    pub(super) fn draft_bytes(&self) -> u64 {
        self.draft.as_ref().map_or(0, SnapshotDraft::bytes)
    }

    /// The room that comes back when the last is replaced: none if a clone shares it.
    pub(super) fn own_bytes(&self, writer: &Writer) -> Result<u64> {
        match writer.shared().log.folder().open(Name::Snapshot)? {
            Some(file) if file.links()? == 1 => Ok(self.last.bytes),
            _ => Ok(0),
        }
    }

    /// Whether one is being written, or should be begun. `is_bulk` is true in a fast download.
    pub(super) fn is_due(&self, writer: &Writer, pressure: Pressure, is_bulk: bool) -> bool {
        let file_bytes = writer.options().file_bytes;
        // A snapshot ends the head. Its garbage is a reason for that only when room has run out.
        let ended = self.tail(writer).count().saturating_sub(1);
        let files = if pressure == Pressure::Critical { ended + 1 } else { ended };
        let garbage_bytes: u64 = self.tail(writer).take(files).map(FileUse::garbage_bytes).sum();
        let garbage_snapshots =
            if pressure == Pressure::Critical { 1 } else { TAIL_GARBAGE_SNAPSHOTS };
        let tail_snapshots = if is_bulk { BULK_TAIL_SNAPSHOTS } else { TAIL_SNAPSHOTS };
        // After a giant tree has gone, the snapshot may be the largest thing in the folder.
        let has_shrunk = self.expected_bytes > 2 * next_snapshot_bytes(writer) + file_bytes;
        // Format 10 has compacted its deletions away, and a snapshot puts them back in the log.
        let lacks_deletions = self.last.format == 10;
        self.draft.is_some()
            || lacks_deletions
            || has_shrunk
            || self.delays_start(writer)
            || self.tail_bytes(writer) > tail_snapshots * self.last.bytes + 4 * file_bytes
            || garbage_bytes > garbage_snapshots * self.last.bytes + file_bytes / 2
    }

    fn delays_start(&self, writer: &Writer) -> bool {
        let head = writer.meta().position.head();
        head.is_some_and(|head| head.number.abs_diff(self.begun_at) >= SHORT_TAIL_BLOCKS)
            && self.tail_bytes(writer) > SHORT_TAIL_BYTES.max(self.last.bytes)
    }

    /// Whether a new one would shorten the next opening by enough to be written at a clean stop.
    pub(super) fn is_due_at_stop(&self, writer: &Writer) -> bool {
        self.is_damaged
            || self.tail_bytes(writer) > 2 * self.last.bytes + writer.options().file_bytes
    }

    /// Whether a new one would let compaction free more room than it takes.
    pub(super) fn would_free_room(&self, writer: &Writer) -> bool {
        let garbage_bytes: u64 = self.tail(writer).map(FileUse::garbage_bytes).sum();
        garbage_bytes > self.last.bytes + writer.options().file_bytes
    }

    /// Whether the next snapshot lacks only its last step, which a clone is holding up.
    pub(super) fn waits_for_clone(&self) -> bool {
        self.draft.as_ref().is_some_and(SnapshotDraft::has_all_pages)
    }

    /// Begins the next snapshot, in place of any that is being written.
    pub(super) fn begin(&mut self, writer: &mut Writer) -> Result<()> {
        self.draft = None;
        self.begun_at = writer.meta().position.head().map_or(0, |head| head.number);
        self.draft = Some(SnapshotDraft::begin(writer)?);
        Ok(())
    }

    /// Begins one after which no opening reads the last, or any file that the log has now.
    pub(super) fn begin_after_damage(&mut self, writer: &mut Writer) -> Result<()> {
        self.is_damaged = true;
        self.begin(writer)
    }

    /// Whether such a one is being written.
    pub(super) fn is_replacing_damage(&self) -> bool {
        self.is_damaged && self.draft.is_some()
    }

    /// Writes about `bytes` of the next snapshot.
    pub(super) fn step(&mut self, writer: &mut Writer, bytes: u64) -> Result<()> {
        if self.draft.is_none() {
            self.begin(writer)?;
        }
        self.step_as(writer, bytes, writer.meta(), writer.debts())
    }

    /// Writes the rest of the one that has been begun, with `meta` and `debts` in place of the writer's.
    pub(super) fn finish(&mut self, writer: &Writer, meta: &Meta, debts: &Debts) -> Result<()> {
        loop {
            self.step_as(writer, writer.options().file_bytes * MAX_STEP_FILES, meta, debts)?;
            if self.draft.is_none() {
                return Ok(());
            }
            // Its last step waits for any clone that is being made.
            std::thread::yield_now();
        }
    }

    fn step_as(&mut self, writer: &Writer, bytes: u64, meta: &Meta, debts: &Debts) -> Result<()> {
        let mut draft = self.draft.take().expect("a snapshot has been begun");
        match draft.step(writer, bytes, meta, debts)? {
            Some(snapshot) => {
                self.last = snapshot;
                self.is_damaged = false;
                self.expected_bytes = next_snapshot_bytes(writer);
            }
            None => self.draft = Some(draft),
        }
        Ok(())
    }

    fn tail<'a>(&self, writer: &'a Writer) -> impl Iterator<Item = &'a FileUse> + use<'a> {
        let first = self.tail_file();
        writer.space().files().filter(move |(number, _)| *number >= first).map(|(_, file)| file)
    }

    fn tail_bytes(&self, writer: &Writer) -> u64 {
        let bytes: u64 = self.tail(writer).map(|file| file.bytes).sum();
        bytes.saturating_sub(self.last.position.offset.into())
    }
}

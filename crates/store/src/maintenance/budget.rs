//! How much room a store has, under its size limit, on its disk and in memory, and who may take it. Nothing here writes.

use std::collections::BTreeMap;

use super::Maintenance;
use super::bound::{Needs, Pressure};
use super::choice::{CompactionMode, URGENT_COST};
use super::snapshot::next_snapshot_bytes;
use crate::files::parity_bytes;
use crate::index::Version;
use crate::write::{FileUse, Writer};
use crate::{DiskUse, Result};

/// Earlier roots may always keep an eighth of the slack. Otherwise a store whose newest pages alone
/// reach the size limit would give up all of them, and gain next to nothing.
const HELD_DIVISOR: u64 = 8;

/// Old blocks take at most a 32nd of the flat size.
/// An opening in a large heal, in a replay or after damage reads them all, so they also take no more than this.
const OLD_BLOCKS_DIVISOR: u64 = 32;
const MAX_OLD_BLOCKS_BYTES: u64 = 512 << 20;

/// They leave room for an eighth of the live records in garbage. With less, compaction would work much harder for them.
const LEAST_GARBAGE_DIVISOR: u64 = 8;

impl Maintenance {
    /// The size of the store's files but for the undo log, and the bound on it.
    pub(crate) fn disk_use(&self, writer: &Writer) -> DiskUse {
        let log_bytes = writer.space().bytes();
        let mut index_bytes = self.snapshots.last_bytes() + self.snapshots.draft_bytes();
        if writer.meta().position.pinned_end().is_some() {
            index_bytes += self.pinned_snapshot_bytes;
        }
        let other_bytes = self.reserve.bytes()
            + writer.shared().blocks.bytes()
            + writer.shared().proofs.bytes()
            + writer.shared().log.mark_bytes()
            + self.parity_bytes(writer);
        DiskUse {
            bytes: log_bytes + index_bytes + other_bytes,
            limit_bytes: writer.options().disk_limit_bytes(self.recent_flat.peak_bytes()),
            kept_root: None,
            lost_root: None,
        }
    }

    /// The size of all parity. A file that has yet to get its parity counts as if it had it.
    fn parity_bytes(&self, writer: &Writer) -> u64 {
        let mut sizes = vec![self.snapshots.last_bytes(), self.snapshots.draft_bytes()];
        if writer.meta().position.pinned_end().is_some() {
            sizes.push(self.pinned_snapshot_bytes);
        }
        let sector_bytes = writer.options().parity_sector_bytes();
        let head = writer.shared().log.head_parity_bytes();
        let logs = writer.space().files().map(|(number, file)| match head {
            Some((head, bytes)) if head == number => bytes,
            _ => parity_bytes(file.bytes, sector_bytes),
        });
        logs.chain(sizes.into_iter().map(|bytes| parity_bytes(bytes, sector_bytes))).sum()
    }

    fn needs(&self, writer: &Writer) -> Needs {
        let largest = || writer.space().files().map(|(_, file)| file.live_bytes).max().unwrap_or(0);
        Needs {
            write_bytes: self.large_write_bytes,
            compaction_bytes: match &self.compaction {
                Some(compaction) => compaction.bytes_left(writer.space()),
                None => largest().max(writer.space().compacted_together_bytes(writer.options())),
            },
            snapshot_bytes: self
                .snapshots
                .last_bytes()
                .saturating_sub(self.snapshots.draft_bytes()),
        }
    }

    fn with_needs(&self, writer: &Writer, bytes: u64) -> u64 {
        bytes.saturating_add(self.needs(writer).bytes(writer.options()))
    }

    /// The size of the folder once all is compacted that is worth it, with the room that it must then have.
    pub(super) fn wanted_bytes(&self, writer: &Writer) -> u64 {
        let space = writer.space();
        let least_bytes = self.disk_use(writer).bytes.saturating_sub(garbage_bytes(writer))
            + space.live_bytes() / URGENT_COST;
        least_bytes + self.needs(writer).bytes(writer.options())
    }

    /// How short of room the store is, under its bound or on its disk, and how that is compacted.
    pub(super) fn pressure(&self, writer: &Writer) -> (Pressure, CompactionMode) {
        let needs = self.needs(writer);
        let pressure_at = |room_bytes| needs.pressure(room_bytes, writer.options());
        if let Some(free_bytes) = writer.shared().log.folder().free_bytes()
            && pressure_at(free_bytes) > Pressure::None
        {
            return (pressure_at(free_bytes), CompactionMode::DiskShort { free_bytes });
        }
        let DiskUse { bytes, limit_bytes, .. } = self.disk_use(writer);
        // Compacting harder would only slow a heal that is too large to fit beside its base, by more than its parity.
        if writer.meta().position.pinned_end().is_some()
            && bytes.saturating_sub(garbage_bytes(writer) + self.parity_bytes(writer)) > limit_bytes
        {
            return (Pressure::None, CompactionMode::Routine);
        }
        match pressure_at(limit_bytes.saturating_sub(bytes)) {
            Pressure::None => (Pressure::None, CompactionMode::Routine),
            pressure => (pressure, CompactionMode::NearBound),
        }
    }

    /// If the disk is short too, that decides which files can be moved.
    pub(super) fn urgent_mode(&self, writer: &Writer) -> CompactionMode {
        match self.pressure(writer).1 {
            CompactionMode::Routine => CompactionMode::NearBound,
            mode => mode,
        }
    }

    /// Whether compaction can wait until after a write of `bytes`, both for the disk and for the size limit.
    pub(crate) fn can_wait_for(&self, writer: &Writer, bytes: u64) -> bool {
        let DiskUse { bytes: used_bytes, limit_bytes, .. } = self.disk_use(writer);
        self.has_disk_for(writer, bytes)
            && self.with_needs(writer, writer.options().with_parity(bytes))
                <= limit_bytes.saturating_sub(used_bytes)
    }

    /// The same for the disk alone.
    pub(crate) fn has_disk_for(&self, writer: &Writer, bytes: u64) -> bool {
        let free_bytes = writer.shared().log.folder().free_bytes();
        free_bytes.is_none_or(|free_bytes| {
            self.with_needs(writer, writer.options().with_parity(bytes)) <= free_bytes
        })
    }

    /// Whether a write of `bytes` would take the folder past its size limit, or leave no room under that to
    /// compact after it. Room for a usual write is always kept.
    pub(crate) fn would_pass_limit(&self, writer: &Writer, bytes: u64) -> bool {
        bytes > writer.options().usual_write_bytes() && !self.fits_under_limit(writer, bytes)
    }

    /// Whether the size limit has room for a write of `bytes`, and to compact after it.
    pub(crate) fn fits_under_limit(&self, writer: &Writer, bytes: u64) -> bool {
        let DiskUse { bytes: used_bytes, limit_bytes, .. } = self.disk_use(writer);
        let Needs { compaction_bytes, snapshot_bytes, .. } = self.needs(writer);
        used_bytes + writer.options().with_parity(bytes + compaction_bytes + snapshot_bytes)
            <= limit_bytes
    }

    /// The most that can be written to the disk so that what it replaces can still be compacted.
    pub(crate) fn room_bytes(&self, writer: &Writer) -> u64 {
        let Some(free_bytes) = writer.shared().log.folder().free_bytes() else { return u64::MAX };
        let room_bytes = free_bytes.saturating_sub(self.kept_free_bytes(writer));
        room_bytes.saturating_sub(writer.options().with_parity(room_bytes) - room_bytes)
    }

    /// The room on the disk that it takes to compact one file, and to write a snapshot.
    pub(crate) fn kept_free_bytes(&self, writer: &Writer) -> u64 {
        let largest = writer.space().files().map(|(_, file)| file.live_bytes).max().unwrap_or(0);
        let compaction_bytes = largest.max(writer.space().file_bytes(writer.options()));
        // A file is moved only if there is room for somewhat more.
        writer
            .options()
            .with_parity(compaction_bytes + compaction_bytes / 8 + next_snapshot_bytes(writer))
    }

    /// Whether the disk or a quota has less room left than the slack, and compaction could give much back.
    pub(crate) fn is_crowded_by_garbage(&self, writer: &Writer) -> Result<bool> {
        let own = writer.space().files().filter(|(_, file)| !file.is_shared);
        let mut spare_bytes: u64 = own.map(|(_, file)| file.garbage_bytes()).sum();
        writer.shared().index.read().held_pages(|page| spare_bytes += page.stored.bytes());
        let DiskUse { bytes, limit_bytes, .. } = self.disk_use(writer);
        let wanted_bytes = writer.options().slack_bytes.min(limit_bytes.saturating_sub(bytes));
        Ok(spare_bytes >= writer.options().usual_write_bytes()
            && wanted_bytes > 0
            && !writer.shared().log.folder().has_room(wanted_bytes)?)
    }

    /// What the size limit leaves for the reserve.
    pub(super) fn room_for_reserve(&self, writer: &Writer) -> u64 {
        let DiskUse { bytes, limit_bytes, .. } = self.disk_use(writer);
        limit_bytes.saturating_sub(self.with_needs(writer, bytes - self.reserve.bytes()))
    }

    /// What old blocks may take. Under the size limit they outrank garbage, since that fills all room in a store
    /// that has followed for long. Of the disk they get only what is spare.
    pub(super) fn room_for_old_blocks(&self, writer: &Writer) -> u64 {
        let DiskUse { bytes, limit_bytes, .. } = self.disk_use(writer);
        let free_bytes = writer.shared().log.folder().free_bytes().unwrap_or(u64::MAX);
        let other_bytes = bytes.saturating_sub(writer.shared().blocks.extra_bytes());
        let kept_bytes = self.with_needs(writer, 0).saturating_mul(2);
        let spare_garbage_bytes = garbage_bytes(writer)
            .saturating_sub(writer.space().live_bytes() / LEAST_GARBAGE_DIVISOR);
        let under_limit_bytes = limit_bytes
            .saturating_sub(other_bytes)
            .saturating_sub(kept_bytes.saturating_sub(spare_garbage_bytes));
        let on_disk_bytes = bytes.saturating_add(free_bytes).saturating_sub(other_bytes);
        under_limit_bytes
            .min(on_disk_bytes.saturating_sub(kept_bytes))
            .min(writer.meta().stored_bytes / OLD_BLOCKS_DIVISOR)
            .min(MAX_OLD_BLOCKS_BYTES)
    }

    /// What blocks that wait for a replay may take: the memory that the held roots leave of theirs and of a heal's, and
    /// the most room that old blocks can have.
    pub(crate) fn room_for_replay(&self, writer: &Writer) -> usize {
        let held_bytes =
            writer.shared().index.read().history_bytes() + self.collector.memory_bytes() as usize;
        let bytes = (writer.meta().stored_bytes / OLD_BLOCKS_DIVISOR)
            .min(MAX_OLD_BLOCKS_BYTES)
            .min(writer.options().history_bytes as u64)
            .min(writer.options().undo_bytes().saturating_sub(held_bytes) as u64);
        let new_bytes = bytes.saturating_sub(writer.shared().blocks.extra_bytes());
        if self.has_disk_for(writer, new_bytes) { bytes as usize } else { 0 }
    }

    /// What the undo log may take. It makes way for any write to the log, so under the size limit it can have the room
    /// that is kept for those, and nothing is compacted for it. Of the disk it gets only what is plainly spare.
    pub(crate) fn room_for_undo_log(&self, writer: &Writer) -> u64 {
        let DiskUse { bytes, limit_bytes, .. } = self.disk_use(writer);
        let options = writer.options();
        if options.retained_roots <= 1 {
            return 0;
        }
        // The snapshot, the reserve and the block log grow without asking. Under a replay on trial only the last does.
        let upkeep_bytes = 2 * next_snapshot_bytes(writer) + writer.space().file_bytes(options);
        let growth_bytes = if writer.meta().position.is_on_trial() { 0 } else { upkeep_bytes }
            + options.block_log_bytes()
            + writer
                .shared()
                .blocks
                .replay_bytes()
                .saturating_sub(writer.shared().blocks.extra_bytes());
        let free_bytes = writer.shared().log.folder().free_bytes().unwrap_or(u64::MAX);
        let spare_bytes = (free_bytes.saturating_add(writer.undo_log().bytes()))
            .saturating_sub(self.with_needs(writer, 0).saturating_mul(3));
        limit_bytes.saturating_sub(bytes).min(spare_bytes).saturating_sub(growth_bytes)
    }

    /// The oldest version that fits the memory for history. Code that only earlier versions name
    /// may take half of that. A block in pieces takes all that a write may, and several times its own size
    /// besides, so it leaves only half for history.
    pub(crate) fn oldest_within_memory(&self, writer: &Writer) -> Version {
        let divisor = if self.writes_large_block { 2 } else { 1 };
        let mut replay_bytes = writer.shared().blocks.replay_bytes() as usize;
        // No heal is using its memory, so blocks that wait for a replay take that first.
        if writer.meta().position.head().is_some() {
            replay_bytes = replay_bytes.saturating_sub(writer.options().heal_bytes);
        }
        let history_bytes = writer.options().history_bytes.saturating_sub(replay_bytes) / divisor;
        let code_bytes = (history_bytes as u64 / 2).min(self.collector.memory_bytes());
        let index = writer.shared().index.read();
        let oldest = index.oldest_within(history_bytes - code_bytes as usize);
        oldest.max(self.collector.oldest_within(code_bytes))
    }

    /// The oldest version that fits under the size limit beside `write_bytes`. Records that only older versions
    /// read count as live, so compaction cannot free them until those versions are given up.
    pub(crate) fn oldest_within_bound(&mut self, writer: &Writer, write_bytes: u64) -> Version {
        self.observe_flat_size(writer);
        let limit_bytes = self.disk_use(writer).limit_bytes;
        let wanted_bytes = self.wanted_bytes(writer).saturating_add(write_bytes);
        if wanted_bytes <= limit_bytes {
            return 0;
        }
        let mut freed_at = BTreeMap::<Version, u64>::new();
        let mut add = |version, bytes| *freed_at.entry(version).or_default() += bytes;
        self.collector.waiting().for_each(|it| add(it.began_at, it.record_bytes));
        writer.shared().index.read().held_pages(|page| add(page.replaced_at, page.stored.bytes()));
        let mut held_bytes: u64 = freed_at.values().sum();
        let allowed_bytes = (held_bytes.saturating_sub(wanted_bytes - limit_bytes))
            .max(writer.options().slack_bytes / HELD_DIVISOR);
        let mut oldest = 0;
        for (version, bytes) in freed_at {
            if held_bytes > allowed_bytes {
                oldest = version;
                held_bytes -= bytes;
            }
        }
        oldest
    }
}

/// With its share of the parity.
fn garbage_bytes(writer: &Writer) -> u64 {
    let sector_bytes = writer.options().parity_sector_bytes();
    let with_parity = |file: &FileUse| {
        let parity_bytes = parity_bytes(file.bytes, sector_bytes);
        file.garbage_bytes() + file.garbage_bytes() * parity_bytes / file.bytes.max(1)
    };
    writer.space().files().map(|(_, file)| with_parity(file)).sum()
}

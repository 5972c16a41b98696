//! Making room at once, for a write that cannot wait for the usual steps, or on a disk that is full.

use super::Maintenance;
use super::choice::{CompactionMode, step_bytes};
use crate::Result;
use crate::files::LogPosition;
use crate::position::Step;
use crate::write::{Changes, Durability, Writer};

impl Maintenance {
    /// Compacts until a heal of `bytes` needs no more of that, or comes as near as it can. Room for a small
    /// one is always kept, unless the last heal has yet to give back what it took.
    pub(crate) fn compact_before_heal(
        &mut self,
        writer: &mut Writer,
        bytes: u64,
        go_on: &dyn Fn() -> bool,
    ) -> Result<()> {
        let disk_use = self.disk_use(writer);
        if bytes > writer.options().usual_write_bytes() || disk_use.bytes > disk_use.limit_bytes {
            self.compact_while(writer, |this, writer| {
                (!this.can_wait_for(writer, bytes) && go_on()).then(|| this.urgent_mode(writer))
            })?;
        }
        Ok(())
    }

    /// Compacts until all `bytes` of a replay fit under the size limit and on the disk, or comes as near as it can.
    pub(crate) fn compact_before_replay(
        &mut self,
        writer: &mut Writer,
        bytes: u64,
        go_on: &dyn Fn() -> bool,
    ) -> Result<()> {
        self.compact_while(writer, |this, writer| {
            let fits = this.fits_under_limit(writer, bytes) && bytes <= this.room_bytes(writer);
            (!fits && go_on()).then(|| this.urgent_mode(writer))
        })
    }

    /// Compacts after a replay until the blocks that were missed meanwhile need no more of that, or comes as near as it can.
    /// They write about as much as a short replay has. The files of the deltas that it has replaced are mostly garbage,
    /// so this is the cheapest time.
    pub(crate) fn compact_after_replay(
        &mut self,
        writer: &mut Writer,
        written_bytes: u64,
        go_on: &dyn Fn() -> bool,
    ) -> Result<()> {
        let bytes = written_bytes.min(writer.options().usual_write_bytes());
        self.compact_garbage_while(writer, |this, writer| {
            (!this.can_wait_for(writer, bytes) && go_on()).then(|| this.urgent_mode(writer))
        })?;
        self.skip_step(writer);
        // Folding the replay's deltas must not hold those blocks up either.
        self.folding.on_caught_up();
        Ok(())
    }

    /// Pins the base, whose log ends at `end`, if there is room for that. The heal over it can then be compacted.
    pub(crate) fn pin_base(&mut self, writer: &mut Writer, end: LogPosition) -> Result<()> {
        if writer.shared().log.pin_snapshot()? {
            // It was begun before the heal, on files that now stay.
            self.compaction = None;
            self.pinned_snapshot_bytes = self.snapshots.last_bytes();
            let meta = writer.meta().clone().after(Step::Pin(end));
            writer.apply(Changes::default(), meta, Durability::Now)?;
        }
        Ok(())
    }

    /// Compacts until that can wait until after a write of `bytes`, or comes as near as it can.
    pub(crate) fn compact_for(&mut self, writer: &mut Writer, bytes: u64) -> Result<()> {
        if writer.meta().position.is_provisional() {
            return Ok(());
        }
        self.compact_while(writer, |this, writer| {
            (!this.can_wait_for(writer, bytes)).then(|| this.urgent_mode(writer))
        })
    }

    /// Compacts until a write of `bytes` has room, unless all garbage is too little for that.
    pub(crate) fn make_room(&mut self, writer: &mut Writer, bytes: u64) -> Result<()> {
        writer.expire();
        if self.room_bytes(writer) < bytes {
            writer.allow_undo_log(0);
            writer.allow_old_blocks(0)?;
        }
        let own = writer.space().files().filter(|(_, file)| !file.is_shared);
        let garbage_bytes: u64 = own.map(|(_, file)| file.garbage_bytes()).sum();
        if writer.meta().position.is_provisional()
            || self.room_bytes(writer).saturating_add(garbage_bytes) < bytes
        {
            return Ok(());
        }
        self.compact_while(writer, |this, writer| {
            let free_bytes = writer.shared().log.folder().free_bytes().unwrap_or(u64::MAX);
            (this.room_bytes(writer) < bytes).then_some(CompactionMode::DiskShort { free_bytes })
        })
    }

    /// Compacts until a write of `bytes` fits under the size limit, or comes as near to that as it can.
    pub(crate) fn make_room_under_limit(&mut self, writer: &mut Writer, bytes: u64) -> Result<()> {
        if writer.meta().position.is_provisional() {
            return Ok(());
        }
        self.compact_while(writer, |this, writer| {
            this.would_pass_limit(writer, bytes).then(|| this.urgent_mode(writer))
        })
    }

    /// Gives up old blocks if `wanted` names a mode, and then compacts for as long as it does.
    fn compact_while(
        &mut self,
        writer: &mut Writer,
        wanted: impl Fn(&Self, &Writer) -> Option<CompactionMode>,
    ) -> Result<()> {
        if wanted(self, writer).is_some() {
            writer.allow_old_blocks(0)?;
        }
        self.compact_garbage_while(writer, wanted)
    }

    /// Compacts for as long as `wanted` names a mode, and anything is left to compact.
    fn compact_garbage_while(
        &mut self,
        writer: &mut Writer,
        wanted: impl Fn(&Self, &Writer) -> Option<CompactionMode>,
    ) -> Result<()> {
        let mut has_new_snapshot = false;
        while let Some(mode) = wanted(self, writer) {
            if self.compact(writer, step_bytes(writer), mode)? {
                continue;
            }
            if has_new_snapshot || !self.snapshots.would_free_room(writer) {
                break;
            }
            self.write_snapshot(writer)?;
            has_new_snapshot = true;
        }
        Ok(())
    }

    /// Frees all the room that it can, starting with none but the reserve. It asks `go_on` before each step.
    pub(crate) fn reclaim(&mut self, writer: &mut Writer, go_on: &dyn Fn() -> bool) -> Result<()> {
        writer.look_for_clones()?;
        // Without a reserve nothing is known of the room, and anything is worth a try.
        let room = if self.reserve.bytes() > 0 { self.reserve.bytes() } else { u64::MAX };
        let limit_bytes = room.saturating_add(writer.space().own_bytes());
        self.release_reserve(writer)?;
        writer.allow_undo_log(0);
        // Old blocks may be all that can bring lost records back.
        if !writer.is_set_back() {
            writer.shared().blocks.drop_history()?;
        }
        if writer.meta().position.is_provisional() {
            let meta = writer.meta().clone().after(Step::GiveUpBase);
            writer.apply(Changes::default(), meta, Durability::Now)?;
        }
        self.compact_within(writer, limit_bytes, go_on)?;
        if self.snapshots.would_free_room(writer) && go_on() {
            let limit_bytes = limit_bytes.saturating_add(self.snapshots.own_bytes(writer)?);
            self.write_snapshot(writer)?;
            let limit_bytes = limit_bytes.saturating_sub(self.snapshots.last_bytes());
            self.compact_within(writer, limit_bytes, go_on)?;
        }
        self.reserve.keep(writer, &self.snapshots, self.room_for_reserve(writer))
    }

    /// Compacts all that it can while the store's own files grow to at most `limit_bytes`.
    fn compact_within(
        &mut self,
        writer: &mut Writer,
        limit_bytes: u64,
        go_on: &dyn Fn() -> bool,
    ) -> Result<()> {
        let bytes = step_bytes(writer);
        while go_on() {
            let free_bytes = limit_bytes.saturating_sub(writer.space().own_bytes());
            if !self.compact(writer, bytes, CompactionMode::DiskShort { free_bytes })? {
                break;
            }
        }
        Ok(())
    }

    pub(crate) fn release_reserve(&mut self, writer: &Writer) -> Result<()> {
        self.reserve.release(writer.shared().log.folder())
    }
}

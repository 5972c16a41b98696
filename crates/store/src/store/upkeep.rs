//! What a store does between writes: maintenance, and freeing room on the disk.

use super::Store;
use crate::error::require;
use crate::index::Version;
use crate::meta::Meta;
use crate::write::{Changes, Durability};
use crate::{DiskUse, Result};

impl Store {
    /// Does a step of compaction, of repacking, of collecting code and of writing the index, as every write does.
    /// Call it while there is nothing to write, for as long as it returns true.
    pub fn maintain(&mut self) -> Result<bool> {
        self.publish();
        if self.position().is_on_trial() {
            return Ok(false);
        }
        self.drop_roots_without_room(0);
        let mut more = false;
        if !self.writer.options().read_only {
            self.maintenance.allow_deltas(&self.writer, self.reader.latest().is_some());
            more = self.maintenance.step(&mut self.writer)?;
            more |= self.repack(0)?;
        }
        self.drop_void_proposal();
        self.publish_disk_use();
        Ok(more)
    }

    /// Whether the last write has had to wait for the device, and has left compaction to [`Self::maintain`] so as not to
    /// hold up the next. Call that as soon as no write is waiting.
    pub fn has_put_off_compaction(&self) -> bool {
        self.maintenance.has_put_off_compaction()
    }

    /// The memory that [deltas](crate::Options::delta_bytes) take now.
    pub fn held_delta_bytes(&self) -> usize {
        self.writer.shared().log.deltas().memory_bytes()
    }

    /// Gives up the roots that the memory has no room for, or the size limit beside `write_bytes`.
    pub(super) fn drop_roots_without_room(&mut self, write_bytes: u64) {
        let oldest = self.maintenance.oldest_within_memory(&self.writer);
        self.reader.drop_roots_before(
            oldest.max(self.maintenance.oldest_within_bound(&self.writer, write_bytes)),
        );
        self.writer.expire();
    }

    /// Gives the undo log the room that is left, and tells readers what all files take.
    pub(super) fn publish_disk_use(&mut self) {
        if self.position().base().is_some() {
            self.remove_proofs();
        }
        self.writer.allow_undo_log(self.maintenance.room_for_undo_log(&self.writer));
        let kept_root = self.base().filter(|_| self.is_healing_over_base()).map(|base| base.number);
        let lost_root = self.writer.meta().dropped.as_ref().and(self.writer.kept_number());
        self.writer.shared().log.set_kept_base(self.unheld_base().map(|_| self.base_end()));
        let DiskUse { bytes, limit_bytes, .. } = self.maintenance.disk_use(&self.writer);
        let bytes = bytes + self.writer.undo_log().bytes();
        self.reader.set_disk_use(DiskUse { bytes, limit_bytes, kept_root, lost_root });
    }

    fn remove_proofs(&self) {
        let shared = self.writer.shared();
        shared.proofs.remove(shared.log.folder());
    }

    /// Frees all the room on disk that it can. It needs none to begin with, as it keeps a reserve.
    /// If a heal is under way, that costs the roots from before it. A disk that is short costs all but the newest.
    pub fn reclaim(&mut self) -> Result<()> {
        self.reclaim_while(&|| true)
    }

    fn reclaim_while(&mut self, go_on: &dyn Fn() -> bool) -> Result<()> {
        require(!self.must_reopen(), "after a rollback the store must first be opened again")?;
        self.reader.drop_pivot_views();
        self.remove_proofs();
        if !self.maintenance.has_disk_for(&self.writer, 0) {
            self.reader.drop_roots_before(Version::MAX);
        }
        if self.position().is_provisional() {
            self.reader.drop_held_roots();
        } else if self.position().pinned_end().is_some() {
            self.maintenance.release_reserve(&self.writer)?;
            self.give_up_base()?;
        }
        self.maintenance.reclaim(&mut self.writer, go_on)
    }

    /// [Reclaims](Self::reclaim) room after the disk was full, unless that would make a heal
    /// final which has taken no more than is kept for any write. Something else has then filled the disk.
    /// Fails with [`NeedsRoom`](crate::Error::NeedsRoom) if it would cost a base that has confirmed blocks.
    /// It asks `go_on` before each step.
    pub fn recover_room(&mut self, go_on: impl Fn() -> bool) -> Result<()> {
        // A quota does not show in the free room.
        self.reader.drop_roots_before(Version::MAX);
        self.writer.allow_undo_log(0);
        let is_small = self.provisional.disk_bytes <= self.writer.options().usual_write_bytes();
        let waits_for_dropped =
            self.writer.meta().dropped.is_some() && !self.writer.may_give_up_base();
        if self.position().is_provisional() {
            // A trial has found room before each write, and its blocks may be wrong.
            if is_small || self.position().is_on_trial() || !go_on() {
                return Ok(());
            }
            self.ensure_base_may_go(0)?;
        } else if waits_for_dropped && self.lacked_room && self.has_lost_records() {
            // The saved blocks have what it lacks, and it needs only the room to write that.
            self.maintenance.release_reserve(&self.writer)?;
            let meta = Meta { dropped: None, ..self.writer.meta().clone() };
            self.writer.apply(Changes::default(), meta, Durability::Now)?;
        } else if waits_for_dropped || self.position().pinned_end().is_some() {
            self.maintenance.reclaim(&mut self.writer, &go_on)?;
            // A compaction that has been cut short does not show that the base has to go.
            if !go_on()
                || self.writer.shared().log.folder().has_room(self.writer.options().slack_bytes)?
            {
                return Ok(());
            }
            self.ensure_base_may_go(0)?;
        }
        self.reclaim_while(&go_on)
    }
}

#[cfg(test)]
mod tests {
    use larkspur_trie::Proven;

    use crate::{Options, Store};

    #[test]
    fn maintenance_rests_while_a_snapshot_waits_for_a_clone() {
        let dir = tempfile::tempdir().unwrap();
        let options = Options { file_bytes: 2_000, ..Options::default() };
        let mut store = Store::open(dir.path(), options).unwrap();
        let shared = store.writer.shared().clone();
        let clone = shared.log.try_lock_names().unwrap();
        store.write(&Proven::from_codes(vec![vec![1; 20_000].into()])).unwrap();
        assert!((0..100).any(|_| !store.maintain().unwrap()));
        assert!(!dir.path().join("index").exists());

        drop(clone);
        while store.maintain().unwrap() {}
        assert!(dir.path().join("index").exists());
    }
}

//! The writes of a [replay](super::replay) whose root has not been compared yet. They are *on trial*.
//!
//! Such a write is made only if it can be taken back at no cost. Nothing is compacted, and the undo log keeps all that an
//! opening needs to hold every root again. So those roots may leave the memory meanwhile, as they do in a large heal.

use super::Store;
use super::pieces::Goal;
use crate::position::Step;
use crate::write::{Changes, Durability, WriteSet};
use crate::{DebtChange, Result};

/// More than the undo log takes for a changed page or branch, beside its revert.
const UNDO_BYTES_A_CELL: usize = 128;

impl Store {
    /// Writes `set`, and adds to `debts`. Returns false if that could cost a held root. It may then have written some of it.
    pub(super) fn write_on_trial(
        &mut self,
        set: &WriteSet<'_>,
        goal: Goal<'_>,
        debts: &mut Vec<DebtChange>,
    ) -> Result<bool> {
        // Its files would only take room.
        if self.head().is_some() && self.reader.held_versions().len() == 1 {
            self.writer.allow_undo_log(0);
        }
        self.write_pieces_by(set, |store, changes, meta| {
            if let Some(lack) = store.lack_for(&changes)? {
                tracing::info!(
                    "{lack} leaves no way to take more missed blocks back, so their root is worked out first"
                );
                return Ok(false);
            }
            store.heal_bytes += changes.bytes();
            if store.position().is_on_trial() && !store.has_memory_for_held_roots() {
                store.reader.drop_held_roots();
            }
            store.writer.expire();
            store.publish_disk_use();

            let holds_roots = store.reader.latest().is_some();
            let durability = if holds_roots { Durability::Now } else { Durability::Later };
            store.provisional = store.provisional().with(&changes);
            let meta = meta.after(Step::Write { keeps_base: true, progress: goal.progress() });
            debts.append(&mut store.writer.apply(changes, meta, durability)?);
            store.publish();
            store.maintenance.allow_deltas(&store.writer, holds_roots);
            Ok(true)
        })
    }

    /// They go all at once, since the undo log would drop the records of a root that went alone.
    fn has_memory_for_held_roots(&self) -> bool {
        let options = self.writer.options();
        let memory_bytes = options.undo_bytes().saturating_sub(self.replay_bytes());
        let oldest = self.writer.shared().index.read().oldest_within(memory_bytes);
        self.heal_bytes <= options.heal_bytes
            && self.reader.held_versions().iter().all(|version| *version >= oldest)
    }

    /// What has no room for `changes` beside the base and the undo log, if anything.
    fn lack_for(&self, changes: &Changes) -> Result<Option<&'static str>> {
        let Self { writer, maintenance, .. } = self;
        if let [oldest, _, ..] = self.reader.held_versions()[..]
            && self.head().is_some()
            && !writer.undo_log().reaches(oldest)
        {
            return Ok(Some("the undo log"));
        }
        // A plan leaves out its commit and the copies of its clear records, and the rollback is a write too.
        let options = writer.options();
        let record_bytes = changes.records.len() as u64;
        let bytes = 2 * record_bytes + 4 * options.sector_bytes() as u64;
        let cells = changes.pages.len() + changes.branches.len();
        let all_bytes =
            options.with_parity(bytes) + (changes.reverts.len() + cells * UNDO_BYTES_A_CELL) as u64;

        let undo_bytes = writer.undo_log().bytes();
        let displaces_undo_log =
            undo_bytes > 0 && undo_bytes + all_bytes > maintenance.room_for_undo_log(writer);
        if displaces_undo_log || !maintenance.fits_under_limit(writer, record_bytes) {
            return Ok(Some("the size limit"));
        }
        // A quota does not show in the free room.
        let has_disk =
            maintenance.has_disk_for(writer, bytes) && self.log().folder().has_room(all_bytes)?;
        Ok((!has_disk).then_some("the disk"))
    }
}

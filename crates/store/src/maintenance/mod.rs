//! Giving space back, and keeping the next opening short.
//!
//! All of it runs on the writer's thread, in steps: one after each write, sized to keep up with it,
//! and more while there is nothing to write. A store whose blocks wait for its device compacts only then, as long as it
//! has room. Nothing here changes what any version reads.

mod bound;
mod budget;
mod choice;
mod collect;
mod compact;
mod deltas;
mod reclaim;
mod repack;
mod reserve;
mod schedule;
mod snapshot;
mod snapshot_schedule;

use self::bound::RecentFlat;
use self::collect::Collector;
use self::compact::Compaction;
use self::deltas::{Folding, Warming};
pub(crate) use self::repack::{Repacking, join_branches};
use self::reserve::Reserve;
pub(crate) use self::snapshot::{Loaded, load_snapshot, write_base_snapshot};
use self::snapshot_schedule::SnapshotSchedule;
use crate::Result;
use crate::files::{Name, Snapshot};
use crate::write::Writer;

/// The maintenance of one store.
pub(crate) struct Maintenance {
    snapshots: SnapshotSchedule,
    compaction: Option<Compaction>,
    repacking: Option<Repacking>,
    /// What has been written and deleted since the last repacking began. At an opening that is not known.
    changed_bytes: u64,
    warming: Option<Warming>,
    folding: Folding,
    collector: Collector,
    reserve: Reserve,
    recent_flat: RecentFlat,
    /// What the writer had written at the end of the last step, and the flat size and the head then.
    written_bytes: u64,
    flat_bytes: u64,
    head: u32,
    /// The largest recent write. It fades by a 64th with each.
    large_write_bytes: u64,
    /// Whether the writer is between the pieces of a large block.
    writes_large_block: bool,
    /// Whether the last step has left compaction to one that follows no write.
    has_put_off_compaction: bool,
    /// The size of the snapshot of the base that was last pinned.
    pinned_snapshot_bytes: u64,
}

impl Maintenance {
    pub(crate) fn new(writer: &Writer, snapshot: Snapshot) -> Result<Self> {
        let log = &writer.shared().log;
        if !writer.options().read_only {
            // No opening goes on with the draft of an earlier one, and a full disk needs its room.
            log.folder().remove(Name::SnapshotDraft)?;
        }
        writer.make_way_for(0);
        let mut collector = Collector::default();
        let mut recent_flat = RecentFlat::default();
        recent_flat.observe(writer.meta(), collector.take_flat_bytes(writer.meta()));
        Ok(Self {
            snapshots: SnapshotSchedule::new(snapshot),
            compaction: None,
            repacking: None,
            changed_bytes: u64::MAX,
            warming: None,
            folding: Folding::new(writer),
            collector,
            reserve: Reserve::find(log.folder())?,
            recent_flat,
            written_bytes: 0,
            flat_bytes: 0,
            head: log.end().file,
            large_write_bytes: 0,
            writes_large_block: false,
            has_put_off_compaction: false,
            pinned_snapshot_bytes: log
                .folder()
                .open(Name::BaseSnapshot)?
                .map_or(Ok(0), |it| it.size())?,
        })
    }

    /// Counts the flat size of an earlier root toward the size limit, as it did before the store was closed.
    pub(crate) fn recall_flat_size(&mut self, number: u64, flat_bytes: u64) {
        self.recent_flat.recall(number, flat_bytes);
    }

    fn observe_flat_size(&mut self, writer: &Writer) {
        self.recent_flat.observe(writer.meta(), self.collector.take_flat_bytes(writer.meta()));
    }

    /// Has the next step keep up only with the writes from now on.
    fn skip_step(&mut self, writer: &Writer) {
        let written_bytes = writer.written_bytes() - self.written_bytes;
        self.changed_bytes = self.changed_bytes.saturating_add(written_bytes);
        self.written_bytes = writer.written_bytes();
        self.folding.end_step(writer);
    }

    pub(crate) fn has_put_off_compaction(&self) -> bool {
        self.has_put_off_compaction
    }

    pub(crate) fn set_writes_large_block(&mut self, is_so: bool) {
        self.writes_large_block = is_so;
    }
}

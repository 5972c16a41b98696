//! Room for a heal beside the last complete root, which outranks the size limit.
//!
//! The store compacts before the heal. A large heal writes only deltas, and once room is short the base is pinned,
//! so that the heal's own garbage can go. If that is too little, the heal takes the room that the disk has. If the
//! disk is too small as well, the root is given up, unless it has blocks that this node has confirmed:
//! there may be no other copy of those. The heal then waits, for room or for the operator.

use super::Store;
use crate::files;
use crate::index::Version;
use crate::position::Step;
use crate::write::{Changes, Durability, Layout};
use crate::{Error, Result, RoomNeeded};

/// A block of 4,000 changes is a sixteenth of the largest.
const USUAL_BLOCK_DIVISOR: u64 = 16;

impl Store {
    /// Compacts until a heal from the head to block `number` is likely to fit, under the size limit and on
    /// the disk. Once it has begun, the garbage in the head's files has to stay with them.
    /// It asks `go_on` before each step, and returns false if that has ended it.
    pub fn make_room_to_heal_to(&mut self, number: u64, go_on: impl Fn() -> bool) -> Result<bool> {
        let Some(head) = self.head() else { return Ok(true) };
        let blocks = number.saturating_sub(head.number);
        let bytes = blocks.saturating_mul(self.writer.options().largest_block_bytes());
        let is_large = bytes > self.writer.options().usual_write_bytes();
        if is_large {
            self.drop_roots_without_room(bytes);
        }
        // Freeing a byte of a cold store takes reading three and writing two, so it makes room only for usual blocks. A
        // heal writes each delta again, and what it writes more often than that can be compacted beside the base.
        let likely_bytes =
            (bytes / USUAL_BLOCK_DIVISOR).saturating_add(self.writer.space().delta_bytes());
        if is_large
            && self.log().cold_reads() > 0
            && self.maintenance.has_disk_for(&self.writer, bytes)
        {
            self.maintenance.compact_before_replay(
                &mut self.writer,
                likely_bytes.min(bytes),
                &go_on,
            )?;
        } else {
            self.maintenance.compact_before_heal(&mut self.writer, bytes, &go_on)?;
        }
        self.make_room_to_heal(&go_on)?;
        Ok(go_on())
    }

    /// A full disk does not make a small heal give up the base. So if the store's own garbage has taken
    /// the room for one, it is compacted away first.
    pub(super) fn make_room_to_heal(&mut self, go_on: &dyn Fn() -> bool) -> Result<()> {
        if !self.maintenance.is_crowded_by_garbage(&self.writer)? {
            return Ok(());
        }
        self.reader.drop_roots_before(Version::MAX);
        self.maintenance.reclaim(&mut self.writer, go_on)
    }

    /// A page that a heal writes again takes all of its room twice. A small heal can afford that, and a node that
    /// follows by such heals needs its deltas to stay short.
    pub(super) fn layout(&self) -> Layout {
        if self.is_in_large_heal() { Layout::Sparing } else { self.layout }
    }

    /// Whether a heal has cost the held roots, and not the base.
    fn is_in_large_heal(&self) -> bool {
        self.is_healing_over_base() && !self.must_reopen() && self.reader.latest().is_none()
    }

    /// Where the log ended at the base of a heal.
    pub(super) fn base_end(&self) -> files::LogPosition {
        self.position().pinned_end().unwrap_or(self.provisional.start)
    }

    /// Compacts a large heal's own garbage, if room is short for its next write of `bytes`. Returns whether
    /// that has made the plan void.
    pub(super) fn compact_beside_base(&mut self, bytes: u64) -> Result<bool> {
        if !self.is_in_large_heal() || self.maintenance.can_wait_for(&self.writer, bytes) {
            return Ok(false);
        }
        let version = self.writer.version();
        let end = self.base_end();
        if self.position().is_provisional() {
            self.maintenance.pin_base(&mut self.writer, end)?;
        } else if self.maintenance.has_disk_for(&self.writer, bytes) {
            // The step after each write sees to the size limit.
            return Ok(false);
        }
        self.maintenance.compact_for(&mut self.writer, bytes)?;
        if bytes > self.maintenance.room_bytes(&self.writer) {
            self.ensure_base_may_go(bytes)?;
        }
        Ok(self.writer.version() != version)
    }

    /// Lets all that the writes since the base have replaced be compacted.
    pub(super) fn give_up_base(&mut self) -> Result<()> {
        self.reader.drop_held_roots();
        let meta = self.writer.meta().clone().after(Step::GiveUpBase);
        self.writer.apply(Changes::default(), meta, Durability::Now).map(drop)
    }

    /// Whether the base is to stay on the disk beside a write of `bytes`.
    pub(super) fn keeps_base_beside(&self, bytes: u64) -> bool {
        self.has_base()
            && (self.maintenance.has_disk_for(&self.writer, bytes)
                || !self.writer.may_give_up_base())
    }

    /// Fails with [`Error::NeedsRoom`] unless the base may be given up for a write of `bytes`.
    pub(super) fn ensure_base_may_go(&self, bytes: u64) -> Result<()> {
        let is_kept = self.has_base() || self.writer.meta().dropped.is_some();
        if !is_kept || self.writer.may_give_up_base() {
            return Ok(());
        }
        let least_bytes = bytes
            + self.maintenance.kept_free_bytes(&self.writer)
            + self.writer.options().slack_bytes;
        Err(Error::NeedsRoom(RoomNeeded {
            block: self.writer.kept_number().expect("it has a base, or has dropped records"),
            least_bytes,
            most_bytes: least_bytes
                .max(self.writer.options().disk_limit_bytes(self.stored_bytes())),
        }))
    }
}

//! Room for a heal beside the last complete root, which outranks the size limit.
//!
//! The store cleans before the heal. If that is too little, the heal takes the room that the disk has. If the
//! disk is too small as well, the root is given up, unless it has blocks that this node has confirmed:
//! there may be no other copy of those. The heal then waits, for room or for the operator.

use super::Store;
use crate::index::Version;
use crate::{Error, Result, RoomNeeded};

impl Store {
    /// Cleans until a heal from the head to block `number` is likely to fit, under the size limit and on
    /// the disk. Once it has begun, the garbage in the head's files has to stay with them.
    pub fn make_room_to_heal_to(&mut self, number: u64) -> Result<()> {
        let Some(head) = self.head() else { return Ok(()) };
        let blocks = number.saturating_sub(head.number);
        let bytes = blocks.saturating_mul(self.writer.options().largest_block_bytes());
        self.maintenance.clean_before_heal(&mut self.writer, bytes)
    }

    /// A full disk does not make a small heal give up the base. So if the store's own garbage has taken
    /// the room for one, it is cleaned away first.
    pub(super) fn make_room_to_heal(&mut self) -> Result<()> {
        if !self.maintenance.is_crowded_by_garbage(&self.writer)? {
            return Ok(());
        }
        self.reader.drop_roots_before(Version::MAX);
        self.maintenance.reclaim(&mut self.writer)
    }

    /// Whether the base is to stay on the disk beside a write of `bytes`.
    pub(super) fn keeps_base_beside(&self, bytes: u64) -> Result<bool> {
        Ok(self.has_base()
            && (self.maintenance.has_disk_for(&self.writer, bytes) || self.must_keep_base()?))
    }

    /// Fails with [`Error::NeedsRoom`] unless the base may be given up for a write of `bytes`.
    pub(super) fn ensure_base_may_go(&self, bytes: u64) -> Result<()> {
        if !self.must_keep_base()? {
            return Ok(());
        }
        let least_bytes = bytes
            + self.maintenance.kept_free_bytes(&self.writer)
            + self.writer.options().slack_bytes;
        Err(Error::NeedsRoom(RoomNeeded {
            block: self.base().expect("it has its base").number,
            least_bytes,
            most_bytes: least_bytes
                .max(self.writer.options().disk_limit_bytes(self.stored_bytes())),
        }))
    }

    fn must_keep_base(&self) -> Result<bool> {
        let is_let_go = self.base().map(|base| base.number) == self.writer.options().give_up_root;
        Ok(self.has_base() && !is_let_go && self.has_confirmed_blocks()?)
    }

    fn has_confirmed_blocks(&self) -> Result<bool> {
        Ok(self.submitted()?.is_some())
    }
}

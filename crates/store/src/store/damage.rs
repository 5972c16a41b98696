//! Dropping what cannot be read: an open store is mended, and one that does not open is repaired.

use std::path::Path;
use std::sync::Arc;

use alloy_primitives::map::B256Set;

use super::Store;
use crate::files::{Folder, Name};
use crate::recovery::{self, Extent, LITTLE_BYTES, Loss, Repair, mend};
use crate::{Error, FileSystem, Options, OsFileSystem, Result};

impl Store {
    /// Repairs the store in `dir`, which must not be open, so that it opens again with all that
    /// can still be read. It reads the whole store, and writes little.
    /// It fails, and drops nothing, while the device reads nothing or if much would be lost.
    /// It gives up with an error as soon as `go_on` returns false, and can then be begun again.
    pub fn repair(
        dir: impl AsRef<Path>,
        options: Options,
        go_on: impl Fn() -> bool,
    ) -> Result<Repair> {
        Self::repair_on(Arc::new(OsFileSystem), dir, options, go_on)
    }

    /// Like [`Self::repair`], on any file system.
    pub fn repair_on(
        fs: Arc<dyn FileSystem>,
        dir: impl AsRef<Path>,
        options: Options,
        go_on: impl Fn() -> bool,
    ) -> Result<Repair> {
        options.check()?;
        let folder = Folder::new(fs, dir.as_ref()).with_sectors_of(options.parity_sector_bytes());
        recovery::repair(&folder, options, &go_on)
    }

    /// Rehashes every page, and fails with [`Error::Damaged`] if one is wrong. Returns false if `go_on` has ended that.
    pub fn check_hashes(&self, go_on: impl Fn() -> bool) -> Result<bool> {
        self.log().deltas().clear();
        recovery::check_pages(self.writer.shared(), &go_on)
    }

    /// Frees the room that the store in `dir` keeps for a full disk. The store may be open, and takes it again later.
    pub fn release_reserve(fs: Arc<dyn FileSystem>, dir: &Path) -> Result<()> {
        Folder::new(fs, dir).remove(Name::Reserve)
    }

    /// Mends the damage that reads or writes have reported, without closing the store or reading
    /// the rest of it. If all can be read again, nothing is lost and the roots stay held.
    ///
    /// Fails with [`Error::Locked`] while any other reader or view is left, and can then be tried
    /// again. After any other error the store must be dropped. [`Error::Damaged`] says that the
    /// damage is too large or too vague for this, and needs a [repair](Self::repair).
    pub fn mend(&mut self) -> Result<Repair> {
        self.reader.drop_pivot_views();
        if !self.reader.is_only_one() {
            return Err(Error::Locked);
        }
        self.reader.publish(self.writer.view());
        self.writer.expire();
        self.reader.checkpoint()?;
        self.log().deltas().clear();
        let suspects = self.log().take_suspects();
        let (loss, has_bad_held) = mend::find_loss(&self.writer, &suspects)?;
        self.log().take_suspects();
        let repair = Repair::of(&loss);
        let is_sound = loss.pages.is_empty() && loss.codes.is_empty() && !has_bad_held;
        self.mended_bytes += repair.lost_bytes;
        if suspects.is_empty() || self.mended_bytes > LITTLE_BYTES {
            return Err(Error::Damaged("all of it has to be read, to find what is lost".into()));
        }
        if is_sound && self.must_reopen() {
            return Err(Error::Io("its last writes have to be rolled back".into()));
        }
        if is_sound {
            return Ok(repair);
        }
        // Only a closed store can go back to its kept checkpoint.
        if self.is_healing_over_base() || self.position().is_tentative() {
            return Err(Error::Damaged("its unfinished writes have to be rolled back".into()));
        }
        if has_bad_held || !loss.pages.is_empty() {
            self.reader.drop_held_roots();
        }
        // If that fails halfway, code may be gone that the held roots name.
        self.drop_in_place(loss, &repair).inspect_err(|_| self.reader.drop_held_roots())?;
        // The repair that follows cannot know what has gone here.
        self.redo_lost_writes().map_err(|error| match error {
            Error::Damaged(why) => Error::Damaged(format!("it has {repair}; and {why}")),
            error => error,
        })?;
        self.hold_head();
        Ok(repair)
    }

    /// Goes on without `loss`, and gives up the held roots that name any of its code which no saved block has.
    fn drop_in_place(&mut self, loss: Loss, repair: &Repair) -> Result<()> {
        self.writer.allow_undo_log(0);
        loss.apply(&mut self.writer, &Extent::Near)?;
        self.restore_code()?;
        let index = self.writer.shared().index.read();
        let lost = B256Set::from_iter(index.codes().lacking(repair.lost_codes.iter()).copied());
        drop(index);
        if self.head().is_none() {
            self.reader.drop_held_roots();
        } else if let Some(version) = mend::last_earlier_root_naming(&self.reader, &lost)? {
            self.reader.drop_roots_before(version + 1);
        }
        self.publish();
        self.writer.expire();
        Ok(())
    }
}

//! Dropping what cannot be read: an open store is mended, and one that does not open is repaired.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use alloy_primitives::map::B256Set;

use super::Store;
use crate::files::{Folder, LogPosition, Name};
use crate::recovery::{self, LITTLE_BYTES, Reach, Repair, mend};
use crate::scrub::Live;
use crate::{Error, FileSystem, Options, OsFileSystem, Result};

impl Store {
    /// Repairs the store in `dir`, which must not be open, so that it opens again with all that
    /// can still be read. It reads the whole store, and writes little more than its index.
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
        fs.ensure_locks_are_shared(dir.as_ref())?;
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
        let log = &self.writer.shared().log;
        log.deltas().clear();
        let mut suspects = log.take_suspects();
        let bad = mend::find_bad(self.writer.shared(), &suspects)?;
        suspects.extend(log.take_suspects());
        let repair = mend::report(&bad, &suspects);
        self.mended_bytes += repair.lost_bytes;
        if suspects.is_empty() || self.mended_bytes > LITTLE_BYTES {
            return Err(Error::Damaged("all of it has to be read, to find what is lost".into()));
        }
        if bad.is_empty() && self.must_reopen() {
            return Err(Error::Io("its last writes have to be rolled back".into()));
        }
        if bad.is_empty() {
            return Ok(repair);
        }
        // Only a closed store can take the first two steps of a repair.
        if self.is_healing_over_base() || self.position().is_tentative() {
            return Err(Error::Damaged("its unfinished writes have to be rolled back".into()));
        }
        if self.has_state_before(&bad, &suspects)? {
            return Err(Error::Damaged("it may have to go back to an earlier state".into()));
        }
        // If that fails halfway, code may be gone that the held roots name.
        self.drop_in_place(&bad, &repair).inspect_err(|_| self.reader.drop_held_roots())?;
        self.maintenance.skip_in_replay(&mut self.writer, &suspects)?;
        // The repair that follows cannot know what has gone here.
        self.redo_lost_writes().map_err(|error| match error {
            Error::Damaged(why) => Error::Damaged(format!("it has {repair}; and {why}")),
            error => error,
        })?;
        self.hold_head();
        Ok(repair)
    }

    /// Drops `bad`, and the held roots that need any of it which no saved block has.
    fn drop_in_place(&mut self, bad: &[Live], repair: &Repair) -> Result<()> {
        if !bad.iter().all(|live| matches!(live, Live::Code(..))) {
            self.reader.drop_held_roots();
        }
        self.writer.allow_undo_log(0);
        mend::drop_lost(&mut self.writer, repair)?;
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

    /// Whether a repair could go back to before any of the `bad` pages was written. Code has no earlier state.
    fn has_state_before(&self, bad: &[Live], suspects: &BTreeSet<LogPosition>) -> Result<bool> {
        let mut places = BTreeSet::new();
        let mut without_base = Vec::new();
        for live in bad {
            if let Live::Page(page) = live {
                if suspects.contains(&page.stored.base().start) {
                    without_base.push(*page);
                }
                places.extend(page.stored.records().map(|record| record.start));
            }
        }
        let shared = self.writer.shared();
        let Some(reach) = Reach::of(shared, self.position().head(), self.writer.meta())? else {
            return Ok(false);
        };
        let damaged = &places & suspects;
        Ok(!reach.states_before(&shared.log, &damaged)?.is_empty()
            || reach.state_under_heal(&shared.log, &damaged)?.is_some()
            || recovery::is_any_split_off(shared, &without_base)?)
    }
}

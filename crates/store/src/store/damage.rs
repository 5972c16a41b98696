//! Dropping what cannot be read: an open store is mended, and one that does not open is repaired.

use std::path::Path;
use std::sync::Arc;

use super::Store;
use crate::files::Folder;
use crate::recovery::{self, LITTLE_BYTES, Repair, mend};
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
        recovery::repair(&Folder::new(fs, dir.as_ref()), options, &go_on)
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
        let mut suspects = log.take_suspects();
        let bad = mend::find_bad(self.writer.shared(), &suspects)?;
        suspects.extend(log.take_suspects());
        let repair = mend::report(&bad);
        self.mended_bytes += repair.lost_bytes;
        if suspects.is_empty() || self.mended_bytes > LITTLE_BYTES {
            return Err(Error::Damaged("all of it has to be read, to find what is lost".into()));
        }
        if bad.is_empty() && self.must_reopen() {
            return Err(Error::Io("its last writes have to be rolled back".into()));
        }
        if !bad.is_empty() {
            // Mending makes provisional writes final. A repair rolls them back, which is right if
            // the store is returning, and keeps a complete root if that needs nothing that is damaged.
            let is_base_sound = suspects.iter().all(|at| *at >= self.base_end())
                || bad.iter().all(|live| self.is_only_of_earlier_roots(live));
            if self.must_reopen() || (self.is_healing_over_base() && is_base_sound) {
                return Err(Error::Damaged("its unfinished writes have to be rolled back".into()));
            }
            if self.should_redo(&bad)? {
                return Err(Error::Damaged("its saved blocks have to be applied again".into()));
            }
            self.reader.drop_held_roots();
            self.writer.allow_undo_log(0);
            mend::drop_lost(&mut self.writer, &repair)?;
            self.reader.publish(self.writer.view());
            self.writer.expire();
            self.maintenance.skip_in_replay(&mut self.writer, &suspects)?;
            self.drop_orphans_if_complete()?;
            self.reader.publish(self.writer.view());
            if let Some(head) = self.head() {
                self.hold(head);
            }
        }
        Ok(repair)
    }

    /// Whether `live` is read by no root from the newest held one on.
    fn is_only_of_earlier_roots(&self, live: &Live) -> bool {
        match (live, self.reader.latest()) {
            (Live::Held(page), Some((_, newest))) => page.replaced_at <= newest.version(),
            _ => false,
        }
    }
}

//! When the store is opened, compacted, repaired, checked and closed, and who may read it meanwhile.
//!
//! Every failure of the disk has the same remedy as a crash: close, reopen, and resume from the
//! last checkpoint. On a full disk the store is compacted, and reopened when there is room. Damage
//! that a read has met is mended without closing the files. Any other takes a repair, which reads
//! them all.
//!
//! There are no threads or clocks here, and all files are behind a
//! [`FileSystem`](larkspur_store::FileSystem). The [driver](crate::driver) gives each call a
//! thread, and the simulator makes the same calls in virtual time:
//!
//! 1. [`Supervisor::open`], every [`RETRY`] until it succeeds.
//! 2. Side by side, for as long as [`Access::is_open`]: [`Supervisor::write`] or
//!    [`Supervisor::maintain`]; [`Access::checkpoint`]; [`Access::check_files`], then
//!    [`Access::load_old_blocks`] and then [`Access::scrub`]; and any number of reads.
//! 3. When all of those have returned, [`Supervisor::close`].
//!
//! [`Trust`] does the same for the other thing that a node keeps on disk: the validators that it
//! trusts.

mod access;
mod folder;
mod reports;
mod room;
mod trust;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use larkspur_store::{Error, Repair, Result, Store};
use larkspur_sync::{ChainReader, Event, Ready, Resume, Write};
use tracing::warn;

pub use self::access::Access;
use self::access::read_for_reported_damage;
pub use self::folder::Folder;
pub(crate) use self::folder::MARKERS;
pub use self::reports::DamageReports;
use self::room::Room;
pub use self::trust::{Trust, copy as copy_validators, is_halted, read as read_validators};

/// How often a disk that has failed is tried again.
pub const RETRY: Duration = Duration::from_millis(500);

/// While it waits for room, the store is compacted again after this many tries, which is half a minute.
/// Files become its own when a backup is deleted, and each compaction costs an opening.
const TRIES_BETWEEN_COMPACTIONS: u32 = 60;

/// The owner of a node's store, from one opening to the next.
pub struct Supervisor {
    folder: Folder,
    access: Arc<Access>,
    store: Option<Store>,
    remedy: Remedy,
    /// The failure that was last logged.
    logged: Option<Error>,
    last_repair: Option<Repair>,
    /// The number of the base that the store had when its files last needed a check.
    base_at_check: Option<u64>,
    room: Room,
}

/// What has to be done before the store is opened again.
#[derive(Default)]
struct Remedy {
    /// The failure for lack of room, until there is some.
    no_room: Option<Error>,
    tries_until_compaction: u32,
    /// The store that met damage, and whether its files had been checked by then.
    mend: Option<(Store, bool)>,
    repair: bool,
    /// Whether a command met damage before this start.
    is_reported: bool,
}

/// One opening of the store.
pub struct Opened {
    /// For [`Event::Opened`].
    pub resume: Resume,
    /// Where the engine's permission goes. One that comes after this opening has failed has no effect.
    pub ready: Arc<OnceLock<Ready>>,
}

impl Supervisor {
    /// Opens the store for the first time. It returns only those errors that the operator must put
    /// right. From damage and a full disk the node recovers by itself.
    pub fn start(folder: Folder, access: Arc<Access>) -> Result<Self> {
        let mut supervisor = Self {
            room: Room::new(folder.options.file_bytes, folder.room_bytes),
            folder,
            access,
            store: None,
            remedy: Remedy::default(),
            logged: None,
            last_repair: None,
            base_at_check: None,
        };
        supervisor.remedy.is_reported = supervisor.damage_reports().is_any_left();
        match supervisor.folder.open() {
            Ok(store) => supervisor.store = Some(store),
            Err(error @ (Error::Damaged(_) | Error::Full)) => supervisor.on_failure(error),
            Err(error) => return Err(error),
        }
        Ok(supervisor)
    }

    /// The store, unless it is closed.
    pub fn store(&self) -> Option<&Store> {
        self.store.as_ref()
    }

    /// Where commands report damage to its store.
    pub(crate) fn damage_reports(&self) -> DamageReports {
        DamageReports { fs: self.folder.fs.clone(), path: self.folder.path.clone() }
    }

    /// What a repair has dropped since this was last called, if there has been one.
    pub fn take_repair(&mut self) -> Option<Repair> {
        self.last_repair.take()
    }

    /// Tries once to make the store usable. A repair gives up when `go_on` returns false.
    pub fn open(&mut self, go_on: impl Fn() -> bool) -> Option<Opened> {
        self.try_open(go_on).unwrap_or_else(|error| {
            self.on_failure(error);
            None
        })
    }

    /// Makes one of the engine's writes. If `go_on` ends it, or the compaction before it, the store must be closed.
    pub fn write(&mut self, write: Write, go_on: impl Fn() -> bool) {
        if self.with_store(|store| write.make_room(store, &go_on)) == Some(false) {
            self.access.end(None);
        }
        if let Some(written) = self.with_store(|store| write.run_while(store, go_on)) {
            let Some(written) = written else { return self.access.end(None) };
            self.access.tell(Event::Written(written));
            if self.store().is_some_and(Store::must_reopen) {
                warn!("a block is being rolled back; the store will be reopened as it was before");
                self.access.end(None);
            }
        }
    }

    /// Saves the handovers that the next write may depend on. If that fails, so does the store, which then takes no write.
    pub fn save_handovers(&mut self, trust: &Trust, chain: &ChainReader) {
        self.with_store(|_| Ok(trust.save_before_write(chain)?));
    }

    /// Does a step of the store's own work. Call it while there is nothing to write, at once again
    /// if it returns true.
    pub fn maintain(&mut self) -> bool {
        self.with_store(Store::maintain).unwrap_or(false)
    }

    /// Ends an opening, because the store has failed or the node is stopping.
    pub fn close(&mut self) {
        self.access.tell(Event::Closed);
        let mut store = self.store.take();
        if let Some(store) = &store {
            self.room.on_base(store.base().map(|base| base.number));
        }
        let was_checked = self.access.is_checked();
        // The check does not read a base that is not held, and the store may yet be rolled back to it.
        let unheld_base = store.as_ref().and_then(Store::unheld_base).map(|base| base.number);
        let has_missed_base = unheld_base.is_some() && unheld_base == self.base_at_check;
        let closed = self.access.close();
        if let Err(Error::Damaged(_)) = closed {
            self.remedy.mend = store.take().map(|store| (store, was_checked));
        }
        let closed = closed.and_then(|is_checked| {
            store.map_or(Ok(()), Store::close)?;
            // If the check after an unclean stop did not finish, the next start must check again.
            if is_checked && !has_missed_base { self.folder.mark_stopped() } else { Ok(()) }
        });
        if let Err(error) = closed {
            self.on_failure(error);
        }
    }

    /// Runs `work` on the store, unless that is closed. A failure closes the store.
    pub(crate) fn with_store<T>(
        &mut self,
        work: impl FnOnce(&mut Store) -> Result<T>,
    ) -> Option<T> {
        if !self.access.is_open() {
            return None;
        }
        match work(self.store.as_mut()?) {
            Ok(outcome) => Some(outcome),
            Err(error) => {
                self.access.fail(error);
                None
            }
        }
    }

    fn try_open(&mut self, go_on: impl Fn() -> bool) -> Result<Option<Opened>> {
        let (store, is_checked) = if let Some(store) = self.store.take() {
            (store, false)
        } else if let Some(mended) = self.mend()? {
            mended
        } else if self.make_room(&go_on)? {
            let is_repaired = self.repair(&go_on)?;
            (self.folder.open()?, is_repaired)
        } else {
            return Ok(None);
        };
        self.room.on_base(store.base().map(|base| base.number));
        store.ensure_recovered()?;
        if self.remedy.is_reported && !self.check_reported(&store, is_checked, go_on)? {
            return Ok(None);
        }
        let resume = Resume::of(&store)?;
        let is_checked = self.folder.mark_running()? || is_checked;
        if !is_checked {
            self.base_at_check = store.base().map(|base| base.number);
        }
        let ready = self.access.open(store.reader(), is_checked);
        self.store = Some(store);
        Ok(Some(Opened { resume, ready }))
    }

    /// Looks for the damage that a command has reported, before anything is answered or confirmed. Returns false if
    /// `go_on` has ended that.
    fn check_reported(
        &mut self,
        store: &Store,
        is_repaired: bool,
        go_on: impl Fn() -> bool,
    ) -> Result<bool> {
        self.access
            .set_failure(Error::Damaged("a command has said so, and it is being checked".into()));
        // Only hashes show a page that was wrong when it was written.
        let is_done = read_for_reported_damage(&store.reader(), &go_on)?
            && (is_repaired || store.check_hashes(&go_on)?);
        if is_done {
            self.damage_reports().clear();
            self.remedy.is_reported = false;
        }
        Ok(is_done)
    }

    /// After the disk was full, compacts the store now and then. Returns whether there is room to go on.
    fn make_room(&mut self, go_on: impl Fn() -> bool) -> Result<bool> {
        let Some(no_room) = self.remedy.no_room.clone() else { return Ok(true) };
        let wanted_bytes = match no_room {
            Error::NeedsRoom(needed) => needed.least_bytes.max(self.folder.room_bytes),
            _ => self.room.room_to_try(),
        };
        if self.folder.has_room(wanted_bytes) {
            self.room.on_try();
            self.remedy.no_room = None;
            self.remedy.tries_until_compaction = 0;
            return Ok(true);
        }
        if self.remedy.tries_until_compaction > 0 {
            self.remedy.tries_until_compaction -= 1;
            return Ok(false);
        }
        self.remedy.tries_until_compaction = TRIES_BETWEEN_COMPACTIONS;
        // Damage keeps a store from being compacted, and the reserve has room for a repair.
        let is_repaired = self.repair(&go_on)?;
        match self.folder.reclaim(go_on) {
            Err(Error::Locked) => self.remedy.tries_until_compaction = 0,
            Err(error @ Error::Damaged(_)) => {
                if !is_repaired {
                    self.remedy.tries_until_compaction = 0;
                }
                return Err(error);
            }
            Err(error @ Error::NeedsRoom(_)) if no_room == Error::Full => return Err(error),
            _ => {}
        }
        self.access.set_failure(no_room);
        Ok(false)
    }

    /// Returns the store that met damage, if there is one and that could be mended.
    fn mend(&mut self) -> Result<Option<(Store, bool)>> {
        let Some((mut store, is_checked)) = self.remedy.mend.take() else { return Ok(None) };
        match store.mend() {
            Ok(repair) => {
                if repair.lost_bytes == 0 {
                    warn!("the store can be read again, and has lost nothing of its state");
                } else {
                    warn!(
                        "the store dropped the damaged records, and will fetch them again: {repair}"
                    );
                }
                self.last_repair = Some(repair);
                self.remedy.repair = false;
                self.logged = None;
                Ok(Some((store, is_checked)))
            }
            Err(Error::Damaged(why)) => {
                warn!("the store needs a full repair: {why}");
                Ok(None)
            }
            Err(Error::Locked) => {
                self.remedy.mend = Some((store, is_checked));
                Err(Error::Locked)
            }
            // If there is damage at all, a read or the scrub finds it again.
            Err(error) => {
                self.remedy.repair = false;
                Err(error)
            }
        }
    }

    /// Repairs the store if that is due, and returns whether it did. All its files are then sound.
    fn repair(&mut self, go_on: impl Fn() -> bool) -> Result<bool> {
        if !self.remedy.repair {
            return Ok(false);
        }
        self.access.set_failure(Error::Damaged("it is being repaired".into()));
        self.last_repair = Some(self.folder.repair(go_on)?);
        self.remedy.repair = false;
        Ok(true)
    }

    fn on_failure(&mut self, failure: Error) {
        match failure {
            // Reads that were under way keep the files locked for a moment.
            Error::Locked => return,
            Error::Damaged(_) => self.remedy.repair = true,
            Error::Full | Error::NeedsRoom(_) => self.remedy.no_room = Some(failure.clone()),
            _ => {}
        }
        if self.logged.as_ref() != Some(&failure) {
            let remedy =
                if self.remedy.repair { "repaired" } else { "reopened at its last checkpoint" };
            warn!("{failure}; the store will be {remedy}");
            self.logged = Some(failure.clone());
        }
        self.access.set_failure(failure);
    }
}

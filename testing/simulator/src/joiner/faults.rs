//! What is wrong with a joiner's machine, and until when.

use std::path::{Path, PathBuf};
use std::time::Duration;

use larkspur_simfs::SimFs;
use larkspur_simfs::Survives;
use larkspur_store::Error;

use crate::node::{FilesRead, Thread};
use crate::setup::{Fault, Kind};

/// When each lasting fault ends. A time in the past means that there is none.
#[derive(Default)]
pub(super) struct ActiveFaults {
    /// Its process is dead or stopped.
    stopped: Duration,
    cut: Duration,
    stalled: Duration,
    flush_stalled: Duration,
    full: Duration,
    nearly_full: Duration,
    validator_away: Duration,
    /// By how many milliseconds its clock is ahead, and until when.
    wrong_clock: (i64, Duration),
    /// The crash that its disk is set to cause: how long it lasts, and what the disk keeps.
    doom: Option<(Duration, Survives)>,
    has_had_io_errors: bool,
    closed_at: Duration,
    /// One may lie in a record that only the next opening reads, so this is never taken back.
    has_bad_sectors: bool,
    rot: Rot,
    /// Whether damage has ever struck anything but the mark, and one copy of each file of the index log.
    has_harmed_data: bool,
    harmed_files: Vec<PathBuf>,
}

/// Whether a disk may have rotten records, and by when a node must have found them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rot {
    #[default]
    None,
    /// They came with an unclean stop, so the node must find them before it answers anybody.
    AfterCrash,
    /// They came while it was stopped cleanly, so it may leave them to its background scrub.
    AtRest,
}

impl ActiveFaults {
    /// Notes a fault that lasts.
    pub(super) fn add(&mut self, fault: Fault, now: Duration) {
        let extend = |until: &mut Duration| *until = (now + fault.lasts).max(*until);
        match fault.kind {
            Kind::Pause => extend(&mut self.stopped),
            Kind::Cut => extend(&mut self.cut),
            Kind::DiskStall => extend(&mut self.stalled),
            Kind::FlushStall => extend(&mut self.flush_stalled),
            Kind::DiskFull => extend(&mut self.full),
            Kind::NearlyFull(_) => extend(&mut self.nearly_full),
            Kind::ValidatorAway => extend(&mut self.validator_away),
            Kind::BadSector => self.has_bad_sectors = true,
            Kind::WrongClock(ahead_ms) => self.wrong_clock = (ahead_ms, now + fault.lasts),
            Kind::CrashInWrite(_, survives) => self.doom = Some((fault.lasts, survives)),
            Kind::IoError(_) | Kind::ReadErrors(..) => self.has_had_io_errors = true,
            _ => {}
        }
    }

    pub(super) fn keep_down(&mut self, until: Duration) {
        self.stopped = self.stopped.max(until);
    }

    pub(super) fn take_doom(&mut self) -> Option<(Duration, Survives)> {
        self.doom.take()
    }

    pub(super) fn is_full(&self, now: Duration) -> bool {
        now < self.full
    }

    pub(super) fn is_nearly_full(&self, now: Duration) -> bool {
        now < self.nearly_full
    }

    pub(super) fn is_validator_away(&self, now: Duration) -> bool {
        now < self.validator_away
    }

    /// Whether all of its disk can be read, and is as it was written.
    pub(super) fn is_sound(&self) -> bool {
        self.rot == Rot::None && !self.has_bad_sectors
    }

    pub(super) fn on_harmed(&mut self, file: &Path) {
        let has_copy = SimFs::other_copy(file).is_some_and(|it| !self.harmed_files.contains(&it));
        self.has_harmed_data |= !SimFs::is_mark(file) && !has_copy;
        self.harmed_files.push(file.into());
    }

    /// Whether its data has ever been damaged, or a call to its disk has failed.
    pub(super) fn was_harmed(&self) -> bool {
        self.has_harmed_data || self.has_had_io_errors
    }

    /// Whether damage may cost it a root that it has held. That to the mark or to one copy of the index log may not.
    pub(super) fn may_lose_roots(&self) -> bool {
        self.has_harmed_data && !self.is_sound()
    }

    /// What its wall clock shows.
    pub(super) fn clock_ms(&self, now: Duration) -> u64 {
        let (ahead_ms, until) = self.wrong_clock;
        (now.as_millis() as u64).saturating_add_signed(if now < until { ahead_ms } else { 0 })
    }

    /// When the last of them ends.
    pub(super) fn until(&self) -> Duration {
        let (disk, (_, wrong_clock)) = (self.working_from(Thread::Checkpointer), self.wrong_clock);
        disk.max(self.cut).max(self.full).max(self.nearly_full).max(wrong_clock).max(self.closed_at)
    }

    pub(super) fn on_store_closed(&mut self, now: Duration) {
        self.closed_at = now;
    }

    pub(super) fn running_from(&self) -> Duration {
        self.stopped
    }

    pub(super) fn reachable_from(&self) -> Duration {
        self.stopped.max(self.cut)
    }

    /// Since when, or from when on, a thread's work goes through.
    pub(super) fn working_from(&self, thread: Thread) -> Duration {
        match thread {
            Thread::Pool => self.stopped,
            Thread::Writer => self.stopped.max(self.stalled),
            Thread::Checkpointer => self.stopped.max(self.stalled).max(self.flush_stalled),
        }
    }

    pub(super) fn rot(&self) -> Rot {
        self.rot
    }

    pub(super) fn set_rot(&mut self, rot: Rot) {
        self.rot = rot;
    }

    pub(super) fn on_files_read(&mut self, read: FilesRead) {
        if read == FilesRead::Scrubbed || self.rot == Rot::AfterCrash {
            self.rot = Rot::None;
        }
    }

    /// Whether a fault accounts for a failure of the store.
    pub(super) fn explain(&self, failure: &Error) -> bool {
        match failure {
            Error::Full | Error::NeedsRoom(_) => !self.full.max(self.nearly_full).is_zero(),
            Error::Damaged(_) => !self.is_sound() || self.has_had_io_errors,
            Error::Io(_) => self.has_had_io_errors || self.has_bad_sectors,
            _ => false,
        }
    }
}

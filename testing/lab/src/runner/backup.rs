//! The `backup` fault: `larkspur backup` of a running node, and then `larkspur verify` of that.
//!
//! On a volume the backup runs on the node's machine, with its budget. Verifying it there would be a load that the
//! scenario does not have, so that is put off until the run is over.

use std::io;
use std::path::PathBuf;

use super::child::Scheduling;
use super::launch::Launcher;
use super::node::last_lines;
use super::process::Process;
use super::topology::Member;
use super::{audit, folder};
use crate::report::Audit;

/// A backup that is being made or verified.
pub(super) struct Backup {
    process: Process,
    /// The number of its strike.
    number: usize,
    dir: PathBuf,
    log: PathBuf,
    is_made: bool,
    /// It was begun on a synced node, and no other fault has struck that before it was made.
    must_verify: bool,
}

/// How a backup ended.
pub(super) enum Outcome {
    /// Nothing is promised of it.
    Unchecked,
    Checked(Audit),
    /// It waits in this folder to be verified, for the strike with this number.
    PutOff(usize, PathBuf),
}

impl Backup {
    /// Starts the backup that the strike with this `number` makes.
    pub(super) fn begin(
        launcher: &Launcher,
        member: &Member,
        number: usize,
        must_verify: bool,
        scheduling: Scheduling,
    ) -> io::Result<Self> {
        let dir = launcher.home(member).join("backups").join(number.to_string());
        let log = launcher.log(member, "backup");
        folder::remove(&dir)?;
        folder::remove(&log)?;
        let process = Process::spawn_as(launcher.backup(member, &dir), Some(&log), scheduling)?;
        Ok(Self { process, number, dir, log, is_made: false, must_verify })
    }

    /// Notes that another fault strikes its node.
    pub(super) fn interrupt(&mut self) {
        if self.process.ended().is_none() && !self.is_made {
            self.must_verify = false;
        }
    }

    /// Takes its next step if the last is done, and says how it ended once it has.
    pub(super) fn advance(
        &mut self,
        launcher: &Launcher,
        member: &Member,
    ) -> io::Result<Option<Outcome>> {
        let Some(status) = self.process.ended() else { return Ok(None) };
        if self.is_made {
            return Ok(Some(Outcome::Checked(audit::outcome(status, &self.log))));
        }
        self.is_made = true;
        self.remove_older()?;
        if !self.must_verify {
            return Ok(Some(Outcome::Unchecked));
        }
        if !status.success() {
            let why = format!("{status}: {}", last_lines(&self.log));
            return Ok(Some(Outcome::Checked(Audit::Failed(why))));
        }
        if member.hardware().volume().is_some() {
            let kept = launcher.home(member).join(format!("backup-{}", self.number));
            std::fs::rename(&self.dir, &kept)?;
            return Ok(Some(Outcome::PutOff(self.number, kept)));
        }
        folder::remove(&self.log)?;
        self.process = Process::spawn(launcher.verify(member, &self.dir), Some(&self.log))?;
        Ok(None)
    }

    fn remove_older(&self) -> io::Result<()> {
        let all = self.dir.with_file_name("").read_dir().into_iter().flatten().flatten();
        all.filter(|it| it.path() != self.dir).try_for_each(|it| folder::remove(&it.path()))
    }
}

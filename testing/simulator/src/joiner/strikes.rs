//! What is done to a joiner: the faults that strike it, and its backups.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use larkspur_simfs::{Errno, SimFs, Survives};
use larkspur_store::{Options, Store};
use rand::Rng;

use super::faults::Rot;
use super::{Joiner, disk, memory};
use crate::links::End;
use crate::node::Process;
use crate::promises::{self, Verdict};
use crate::setup::Kind;
use crate::world::Env;

impl Joiner {
    /// Begins the fault of this index.
    pub(crate) fn strike(&mut self, index: usize, env: &mut Env<'_>) -> Verdict {
        let fault = env.setup.faults[index];
        self.active_faults.add(fault, env.time.now());
        match fault.kind {
            Kind::CrashInWrite(writes, _) => self.disk.die_after(writes),
            Kind::IoError(calls) => self.disk.fail_after(calls, Errno::IO),
            Kind::ReadErrors(first, count) => self.disk.fail_reads(first..first + count),
            Kind::BadSector => {
                let file = disk::break_sector(&self.disk, env.time.rng());
                if let Some(file) = &file {
                    env.time.trace(format_args!("{} has a bad sector", file.display()));
                    self.active_faults.on_harmed(file);
                }
                // The loss of any other file shows in a repair.
                if file.is_some_and(|it| SimFs::is_block_log(&it)) {
                    self.refetch.on_data_destroyed();
                }
            }
            Kind::NearlyFull(bytes) => self.disk.set_capacity(Some(self.disk.used_bytes() + bytes)),
            Kind::Restore => {
                if let Some((backup, rot)) = self.backup.clone() {
                    self.end_process(fault.lasts, None, env)?;
                    disk::restore(&self.disk, &backup);
                    self.active_faults.set_rot(rot);
                    self.on_data_destroyed();
                }
            }
            Kind::Backup => return self.back_up(index, env),
            Kind::Kill => self.end_process(fault.lasts, None, env)?,
            Kind::PowerLoss => self.end_process(fault.lasts, Some(Survives::Some), env)?,
            Kind::Restart | Kind::RotAtRest => {
                if let Some(process) = &mut self.process {
                    process.close(env.time.now());
                }
                self.after_disk_work(env)?;
                self.end_process(fault.lasts, None, env)?;
                if fault.kind == Kind::RotAtRest {
                    self.add_rot(Rot::AtRest, env);
                }
            }
            Kind::BitRot => {
                // Without a process there is no stop, and the last may have been clean.
                let rot = if self.store().is_some() { Rot::AfterCrash } else { Rot::AtRest };
                self.end_process(fault.lasts, Some(Survives::Some), env)?;
                self.add_rot(rot, env);
            }
            Kind::Wipe | Kind::Rollback => {
                self.end_process(fault.lasts, Some(Survives::Some), env)?;
                let (files, rot) = self.copies.remove(&index).unwrap_or_default();
                self.disk.restore(&files);
                self.backup = None;
                self.active_faults.set_rot(rot);
                self.on_data_destroyed();
            }
            _ => {}
        }
        Ok(())
    }

    /// Ends its process for a while. With `survives` the power goes too, and the disk keeps that much
    /// of what was not synced.
    pub(super) fn end_process(
        &mut self,
        lasts: Duration,
        survives: Option<Survives>,
        env: &mut Env<'_>,
    ) -> Verdict {
        self.refetch.on_stopped(self.active_faults.until(), env.setup, env.time.now());
        self.active_faults.keep_down((env.time.now() + lasts).min(env.setup.calm));
        self.active_faults.on_store_closed(env.time.now());
        self.count_work(env);
        self.drop_process(env)?;
        if let Some(survives) = survives {
            self.disk.cut_power(survives, env.time.rng());
        }
        env.links.close_all(End::Joiner(self.index), env.time);
        self.check_disk(env)
    }

    /// Frees its process, which shows how much memory that had.
    pub(super) fn drop_process(&mut self, env: &mut Env<'_>) -> Verdict {
        let Some(weights) = self.process.take().map(Process::weigh) else { return Ok(()) };
        // The weights themselves do not replay, since a hash table's size depends on its random keys.
        env.time.count("processes weighed", u64::from(weights.engine > 0));
        memory::is_within_bound(weights, env.setup, env.chain)
    }

    fn add_rot(&mut self, rot: Rot, env: &mut Env<'_>) {
        let count = env.time.rng().random_range(1..6);
        let files =
            Vec::from_iter((0..count).filter_map(|_| disk::rot(&self.disk, env.time.rng())));
        files.iter().for_each(|file| self.active_faults.on_harmed(file));
        self.active_faults.set_rot(rot.max(self.active_faults.rot()));
        self.operator.on_data_destroyed();
        if self.active_faults.may_lose_roots() {
            self.watch.on_data_destroyed();
            self.validator.on_data_destroyed();
        }
        // Any other loss shows in a repair. Without its mark a store cannot know what files it had.
        let has = |name| files.iter().any(|file| file.ends_with(name));
        let has_log = files.iter().any(|file| SimFs::is_index_log(file));
        if files.iter().any(|file| SimFs::is_block_log(file))
            || (has("mark.a") && has("mark.b") && has_log)
        {
            self.refetch.on_data_destroyed();
        }
    }

    pub(super) fn on_data_destroyed(&mut self) {
        self.operator.on_data_destroyed();
        self.validator.on_data_destroyed();
        self.watch.on_data_destroyed();
        self.refetch.on_data_destroyed();
    }

    /// Makes a backup beside the store, and deletes the one before. That of a synced node must verify.
    fn back_up(&mut self, fault: usize, env: &mut Env<'_>) -> Verdict {
        let (new, mut last) = (format!("/backup-{fault}"), self.backup.take());
        // A node that starts from it takes its files for sound.
        let rot = if self.may_be_rotten() { Rot::AtRest } else { Rot::None };
        let verdict = self.check(env, |_, it, env| {
            let frozen = Store::open_while_in_use_on(Arc::new(it.disk.clone()), SimFs::STORE);
            frozen?.reader().clone_to(Path::new(&new))?;
            if let Some((old, _)) = last.replace((new.clone(), rot)) {
                disk::files_in(it.disk, old).iter().for_each(|file| it.disk.replace(file, None));
            }
            if it.synced.is_none() || !it.is_sound {
                return Ok(());
            }
            let options = Options { read_only: true, ..env.setup.store.clone() };
            let backup = Store::open_on(Arc::new(it.disk.copy()), &new, options);
            promises::verifies(backup, env.chain).map(drop)
        });
        self.backup = last;
        verdict
    }
}

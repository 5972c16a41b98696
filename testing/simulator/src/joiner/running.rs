//! What a joiner's process does: it starts, opens its store, and runs its engine and its threads.

use std::time::Duration;

use larkspur_simfs::Survives;
use larkspur_sync::{Action, Now, TICK};
use rand::Rng;

use super::faults::Rot;
use super::watch::{Subject, Watch};
use super::{Joiner, JoinerEvent};
use crate::links::End;
use crate::node::{Process, Settings, Thread};
use crate::promises::{Verdict, Violation};
use crate::timeline::Event;
use crate::world::Env;

impl Joiner {
    pub(super) fn plan(&self, delay: Duration, event: JoinerEvent, env: &mut Env<'_>) {
        env.time.after(delay, Event::Joiner(self.index, event));
    }

    /// Gives its engine an event, as soon as that next runs.
    pub(super) fn tell(&self, event: larkspur_sync::Event, env: &mut Env<'_>) {
        if let Some(process) = &self.process {
            process.tell(event);
            self.plan(job_time(env) / 4, JoinerEvent::Think, env);
        }
    }

    /// Has the root source, if there is one, tell it of the newest header.
    pub(super) fn vouch(&self, env: &mut Env<'_>) {
        if env.setup.root_source {
            self.tell(larkspur_sync::Event::Header(env.chain.vouched.clone()), env);
        }
    }

    fn start(&mut self, env: &mut Env<'_>) -> Verdict {
        env.time.trace(format_args!("joiner {} starts", self.index));
        let settings = Settings {
            network: self.operator.network_file(env.chain),
            give_up_blocks: self.operator.given_up.clone(),
            named_peers: if self.names_peers(env.setup) { env.setup.named_peers() } else { 0 },
            id: End::Joiner(self.index).id(),
            peers_seed: env.time.rng().random(),
        };
        match Process::start(&self.disk, env.setup, settings, env.time.now()) {
            Err(larkspur_store::Error::OtherGenesis) => {
                return Err(Violation::Stuck("it disowns its store".into()));
            }
            Ok(process) => self.process = Some(process),
            // It exits, and is started again.
            Err(error) if self.disk.is_dead() || self.active_faults.explain(&error) => {
                return Ok(());
            }
            Err(error) => return Err(error.into()),
        }
        self.vouch(env);
        self.look_for_peers(env);
        env.time.after(Duration::ZERO, Event::Started(self.index));
        Ok(())
    }

    /// What it does by the clock: it starts, opens its store, reads its files, and compacts.
    pub(super) fn tend(&mut self, env: &mut Env<'_>) -> Verdict {
        let now = env.time.now();
        self.disk.set_full(self.active_faults.is_full(now));
        if !self.active_faults.is_nearly_full(now) {
            self.disk.set_capacity(None);
        }
        if self.process.is_none() {
            self.start(env)?;
        }
        self.open(env)?;
        if let Some(process) = &mut self.process {
            process.report_to_network(now);
        }
        if let Some(read) = self.process.as_mut().and_then(|process| process.read_files(now)) {
            self.active_faults.on_files_read(read);
        }
        if now >= self.wrote_at + TICK * 2 && self.store().is_some() {
            self.wrote_at = now.max(self.active_faults.working_from(Thread::Writer));
            self.plan(Duration::ZERO, JoinerEvent::Run(Thread::Writer), env);
        }
        let healthy_since = self.active_faults.working_from(Thread::Checkpointer);
        self.check(env, |watch, it, env| watch.on_tick(it, healthy_since, env))?;

        let (synced, clock_ms) = (self.synced(now), self.active_faults.clock_ms(now));
        let given_up = self.operator.given_up.last().copied();
        if let Some(process) = &self.process
            && self.operator.tend(process, synced, clock_ms, env)?
        {
            if self.operator.given_up.last() != given_up.as_ref() {
                self.validator.on_data_destroyed();
                self.refetch.on_data_destroyed();
            }
            self.end_process(Duration::ZERO, Some(Survives::All), env)?;
        }
        self.after_disk_work(env)
    }

    fn open(&mut self, env: &mut Env<'_>) -> Verdict {
        let had_rot = !self.active_faults.is_sound();
        let Some(process) = &mut self.process else { return Ok(()) };
        let is_damaged =
            matches!(process.access().failure(), Some(larkspur_store::Error::Damaged(_)));
        let is_opened = process.open(env.time.now(), env.time.some_millis(1..4_000));
        let repair = process.take_repair();
        // A repair in which the power goes reports nothing, and may have dropped what was damaged.
        let is_cut_short = is_damaged && self.disk.is_dead();
        if is_cut_short {
            env.time.trace(format_args!("joiner {}'s repair is cut short", self.index));
        }
        if (repair.is_some() || is_cut_short) && self.active_faults.may_lose_roots() {
            self.watch.on_data_destroyed();
            self.validator.on_data_destroyed();
        }
        if let Some(repair) = repair {
            env.time.trace(format_args!("joiner {} is repaired: {repair}", self.index));
            env.time.count("repairs", 1);
            Watch::on_repaired(&repair, had_rot)?;
            if had_rot && (repair.lost_bytes > 0 || !repair.log_damage.is_empty()) {
                self.refetch.on_data_destroyed();
            }
            if repair.has_read_all {
                self.active_faults.set_rot(Rot::None);
            }
        }
        if is_opened { self.check(env, |watch, it, env| watch.on_opened(it, env)) } else { Ok(()) }
    }

    pub(super) fn run(&mut self, thread: Thread, env: &mut Env<'_>) -> Verdict {
        let Some(process) = &mut self.process else { return Ok(()) };
        let (changes, writes) =
            (self.disk.changes(), thread == Thread::Writer && process.has_writes());
        if thread == Thread::Writer && process.writes_for_peers() {
            self.validator.on_peers_write();
        }
        let has_more = process.run(thread, env.time.rng());
        if let Some(store) = process.store().filter(|_| thread == Thread::Writer) {
            self.watch.overdraft.observe(
                store,
                !writes && !has_more,
                self.active_faults.was_harmed(),
            );
        }
        if has_more {
            self.plan(job_time(env), JoinerEvent::Run(thread), env);
        }
        if thread == Thread::Writer {
            self.wrote_at = env.time.now();
        }
        self.plan(job_time(env) / 4, JoinerEvent::Think, env);
        if self.disk.changes() == changes && thread != Thread::Checkpointer {
            return self.after_disk_work(env);
        }
        env.time.trace(format_args!("joiner {}'s {thread:?} has used the disk", self.index));
        self.check(env, |watch, it, env| watch.after_job(writes, it, env))
    }

    pub(super) fn think(&mut self, env: &mut Env<'_>) -> Verdict {
        let Some(process) = &mut self.process else { return Ok(()) };
        let now =
            Now { monotonic: env.time.now(), unix_ms: self.active_faults.clock_ms(env.time.now()) };
        let (threads, actions) = process.think(now);
        if let Some(synced) = self.synced(now.monotonic) {
            Watch::on_synced(&synced, now.unix_ms, env)?;
        }
        for thread in threads {
            self.plan(job_time(env), JoinerEvent::Run(thread), env);
        }
        for action in actions {
            match action {
                Action::Send(link, raw) => self.send(link, raw, env),
                Action::ReportPeer(link, reputation) => self.judge(link, reputation, env)?,
                // No memory fails here, so only a defect can have the engine ask by a wrong hash.
                Action::Pardon(link) => panic!("link {link} was blamed for the node's own mistake"),
                Action::Blame(link, offence) => {
                    env.time.trace(format_args!("link {link}: {offence:?}"))
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Makes a check, if the store is open. A read that fails is reported as a client's would be.
    pub(super) fn check(
        &mut self,
        env: &mut Env<'_>,
        check: impl FnOnce(&mut Watch, &Subject<'_>, &mut Env<'_>) -> Verdict,
    ) -> Verdict {
        let now = env.time.now();
        let (synced, is_sound) = (self.synced(now), self.active_faults.is_sound());
        let is_full = self.active_faults.is_full(now) || self.active_faults.is_nearly_full(now);
        let has_honest_server = self.has_honest_server(env);
        if let Some(process) = &self.process
            && let Some(store) = process.store().filter(|_| env.setup.timed.is_none())
        {
            match check(
                &mut self.watch,
                &Subject {
                    store,
                    disk: &self.disk,
                    known: process.engine().chain(),
                    is_sound,
                    may_lose_roots: self.active_faults.may_lose_roots(),
                    was_harmed: self.active_faults.was_harmed(),
                    has_honest_server,
                    is_full,
                    given_up: &self.operator.given_up,
                    has_confirmed: self.validator.has_confirmed(),
                    synced,
                },
                env,
            ) {
                Err(Violation::Store(error))
                    if self.disk.is_dead() || self.active_faults.explain(&error) =>
                {
                    process.access().read_failed(&error);
                }
                verdict => verdict?,
            }
        }
        self.after_disk_work(env)
    }

    /// Ends the process if the power has gone, and closes a store that has failed. A fault must account
    /// for that.
    pub(super) fn after_disk_work(&mut self, env: &mut Env<'_>) -> Verdict {
        if let Some(process) = self.process.as_mut().filter(|process| process.is_rolling_back()) {
            env.time.count("writes rolled back", 1);
            process.close(env.time.now());
            self.active_faults.on_store_closed(env.time.now());
            self.refetch.on_store_closed(env.time.now());
        }
        if self.disk.is_dead()
            && let Some((lasts, survives)) = self.active_faults.take_doom()
        {
            env.time.count("writes cut short", 1);
            self.end_process(lasts, Some(survives), env)?;
        }
        let Some(process) = &mut self.process else { return Ok(()) };
        let Some(failure) = process.access().failure() else { return Ok(()) };
        env.time.trace(format_args!("joiner {}: {failure}", self.index));
        process.close(env.time.now());
        self.active_faults.on_store_closed(env.time.now());
        self.refetch.on_store_closed(env.time.now());
        if let Some(file) = self.operator.file_to_delete(&failure, &self.disk, env.time.now()) {
            env.time.count("block logs deleted by the operator", 1);
            self.disk.replace(&file, None);
            self.on_data_destroyed();
        }
        if self.active_faults.explain(&failure) { Ok(()) } else { Err(failure.into()) }
    }

    pub(super) fn count_work(&self, env: &mut Env<'_>) {
        if let Some(report) = self.process.as_ref().map(|process| process.engine().report()) {
            env.time.count("pivots", report.progress.pivots);
            env.time.count("heal passes", report.progress.heal_passes);
            env.time.count("checkpoints", report.checkpoints);
        }
    }
}

/// Most jobs are quick, and some are overtaken by many others.
fn job_time(env: &mut Env<'_>) -> Duration {
    env.setup.job_time.mul_f64(env.time.rng().random::<f64>().powi(3))
}

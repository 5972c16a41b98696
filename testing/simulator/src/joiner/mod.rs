//! A machine that joins: its disk, the node's process on it, its faults, and the checks of it.

mod connections;
mod disk;
mod faults;
mod memory;
mod operator;
mod validator;
mod waste;
mod watch;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use larkspur_chain::{Distrust, Equivocation, TrustedHeader};
use larkspur_simfs::{Errno, SimFs, Survives};
use larkspur_store::{Options, Store};
use larkspur_sync::{Action, Now, PeerId, Progress, Reputation, TICK};
use rand::Rng;

pub(crate) use self::disk::synced_copy;
use self::faults::{ActiveFaults, Rot};
use self::operator::Operator;
use self::validator::Validator;
use self::waste::Waste;
pub(crate) use self::watch::FRESH_ROOTS;
use self::watch::{Subject, Watch};
use crate::chain::Chain;
use crate::links::End;
use crate::node::{Process, Refetch, Settings, Thread};
use crate::promises::{self, Verdict, Violation};
use crate::setup::{Kind, Setup};
use crate::timeline::{Event, Timeline};
use crate::world::Env;

#[derive(Clone, Copy, Debug)]
pub(crate) enum JoinerEvent {
    /// It does what it does by the clock, and starts if it is not running.
    Tick,
    /// Its engine takes a step.
    Think,
    Run(Thread),
    /// Its disk is copied, for the rollback that is the fault of this index.
    Remember(usize),
    Inspect,
    /// It is handed a block that does not give its root.
    SubmitWrongRoot,
    Discover(End),
    /// A message of this size begins to arrive.
    FirstByte(PeerId, usize),
    /// The pause in reading a link may be over.
    Read(PeerId),
    /// A message has said that it is longer than may be read.
    Oversized(PeerId),
    /// Its peer manager may be due to be asked.
    Poll,
}

#[derive(Default)]
pub(crate) struct Joiner {
    index: usize,
    disk: SimFs,
    operator: Operator,
    process: Option<Process>,
    active_faults: ActiveFaults,
    watch: Watch,
    refetch: Refetch,
    validator: Validator,
    /// How many changes its disk had had when that was last held against its validator's answers.
    checked_changes: u64,
    /// For each link to a bad peer.
    waste: BTreeMap<PeerId, Waste>,
    /// When its writer last had work.
    wrote_at: Duration,
    poll_at: Duration,
    /// The disks that rollbacks will bring back.
    copies: BTreeMap<usize, (SimFs, Rot)>,
    /// The folder of its last backup that was completed.
    backup: Option<(String, Rot)>,
}

/// What the world asks of it, and tells it.
impl Joiner {
    pub(crate) fn new(index: usize, setup: &Setup, time: &mut Timeline) -> Self {
        time.at(setup.joiners[index], Event::Joiner(index, JoinerEvent::Tick));
        if setup.timed.is_none() {
            time.at(setup.joiners[index], Event::Joiner(index, JoinerEvent::Inspect));
        }
        for (number, fault) in setup.faults.iter().enumerate() {
            if (fault.joiner, fault.kind) == (index, Kind::Rollback) {
                time.at(fault.at / 2, Event::Joiner(index, JoinerEvent::Remember(number)));
            }
        }
        Self { index, ..Self::default() }
    }

    /// Gives it a disk to start from.
    pub(crate) fn put_files(&self, files: &SimFs) {
        self.disk.restore(files);
    }

    pub(crate) fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub(crate) fn may_be_rotten(&self) -> bool {
        self.active_faults.rot() != Rot::None
    }

    pub(crate) fn store(&self) -> Option<&Store> {
        self.process.as_ref()?.store()
    }

    /// Whether it has had a complete root, and is on its way from that to another.
    pub(crate) fn is_half_healed(&self) -> bool {
        self.store().is_some_and(|store| store.base().is_some() && store.head().is_none())
    }

    pub(crate) fn has_lost_its_base(&self) -> bool {
        self.store().is_some_and(|store| !store.has_base())
    }

    fn has_validator(&self, setup: &Setup) -> bool {
        setup.submits && self.index == 0
    }

    pub(crate) fn stored_bytes(&self) -> u64 {
        self.store().map_or(0, Store::stored_bytes)
    }

    /// The root at which it says that it is synced, if it does.
    pub(crate) fn synced(&self, now: Duration) -> Option<TrustedHeader> {
        Some(self.process.as_ref()?.access().synced(self.active_faults.clock_ms(now))?.0)
    }

    /// The two headers for which it refuses reads, if it does and they are a reason to.
    pub(crate) fn conflict(&self, now: Duration, chain: &Chain) -> Option<Equivocation> {
        let known = self.process.as_ref()?.engine().chain();
        match known.distrust(self.active_faults.clock_ms(now))? {
            Distrust::Equivocated(pair) if operator::are_conflicting(&pair, chain) => Some(pair),
            _ => None,
        }
    }

    pub(crate) fn progress(&self) -> Option<Progress> {
        Some(Progress { map: Vec::new(), ..self.process.as_ref()?.engine().report().progress })
    }

    pub(crate) fn describe(&self) -> String {
        let held = self.store().map(|store| store.reader().held_numbers());
        let failure = self.process.as_ref().and_then(|process| process.access().failure());
        format!("holds {held:?}, failure {failure:?}, {:?}", self.progress())
    }

    /// When the last of its faults so far ends.
    pub(crate) fn troubled_until(&self) -> Duration {
        self.active_faults.until()
    }

    pub(crate) fn reachable_from(&self) -> Duration {
        self.active_faults.reachable_from()
    }

    /// The earliest time at which its faults let `event` happen.
    pub(crate) fn possible_from(&self, event: JoinerEvent) -> Duration {
        match event {
            JoinerEvent::Run(thread) => self.active_faults.working_from(thread),
            JoinerEvent::Remember(_) => Duration::ZERO,
            _ => self.active_faults.running_from(),
        }
    }

    pub(crate) fn handle(&mut self, event: JoinerEvent, env: &mut Env<'_>) -> Verdict {
        match event {
            JoinerEvent::Tick => {
                self.plan(TICK, event, env);
                self.tend(env)?;
                self.think(env)
            }
            JoinerEvent::Think => self.think(env),
            JoinerEvent::SubmitWrongRoot => self.submit_wrong_root(env),
            JoinerEvent::Discover(other) => {
                self.discover(other, env);
                Ok(())
            }
            JoinerEvent::FirstByte(link, bytes) => self.on_first_byte(link, bytes, env),
            JoinerEvent::Read(link) => self.read_on(link, env),
            JoinerEvent::Oversized(link) => self.judge(link, Reputation::Liar, env),
            JoinerEvent::Poll => {
                self.poll(env);
                Ok(())
            }
            JoinerEvent::Run(thread) => self.run(thread, env),
            JoinerEvent::Remember(fault) => {
                self.copies.insert(fault, (synced_copy(&self.disk), self.active_faults.rot()));
                Ok(())
            }
            JoinerEvent::Inspect => {
                let pause = env.time.some_millis(100..8_000);
                self.plan(pause, event, env);
                self.check(env, |watch, it, env| watch.inspect(it, env))
            }
        }
    }

    pub(crate) fn on_block(&mut self, env: &mut Env<'_>) -> Verdict {
        self.vouch(env);
        if self.has_validator(env.setup) {
            self.submit_head(env)?;
        }
        self.check(env, |watch, it, env| watch.inspect(it, env))
    }

    /// The last checks, and the count of what it has done.
    pub(crate) fn finish(&mut self, env: &mut Env<'_>) -> Verdict {
        self.check(env, |watch, it, env| watch.finish(it, env))?;
        self.count_work(env);
        env.time.count("writes", self.disk.changes());
        self.drop_process(env)
    }
}

/// What its process does.
impl Joiner {
    fn plan(&self, delay: Duration, event: JoinerEvent, env: &mut Env<'_>) {
        env.time.after(delay, Event::Joiner(self.index, event));
    }

    /// Gives its engine an event, as soon as that next runs.
    fn tell(&self, event: larkspur_sync::Event, env: &mut Env<'_>) {
        if let Some(process) = &self.process {
            process.tell(event);
            self.plan(job_time(env) / 4, JoinerEvent::Think, env);
        }
    }

    /// Has the root source, if there is one, tell it of the newest header.
    fn vouch(&self, env: &mut Env<'_>) {
        if env.setup.root_source {
            self.tell(larkspur_sync::Event::Header(env.chain.vouched.clone()), env);
        }
    }

    fn start(&mut self, env: &mut Env<'_>) -> Verdict {
        env.time.trace(format_args!("joiner {} starts", self.index));
        let settings = Settings {
            network: self.operator.network_file(env.chain),
            give_up_block: self.operator.given_up.last().copied(),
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
    fn tend(&mut self, env: &mut Env<'_>) -> Verdict {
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

    fn run(&mut self, thread: Thread, env: &mut Env<'_>) -> Verdict {
        let Some(process) = &mut self.process else { return Ok(()) };
        let (changes, writes) =
            (self.disk.changes(), thread == Thread::Writer && process.has_writes());
        if thread == Thread::Writer && process.writes_for_peers() {
            self.validator.on_peers_write();
        }
        let has_more = process.run(thread, env.time.rng());
        if let Some(store) = process.store().filter(|_| thread == Thread::Writer) {
            self.watch.overdraft.observe(store, !writes && !has_more);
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

    fn think(&mut self, env: &mut Env<'_>) -> Verdict {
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
    fn check(
        &mut self,
        env: &mut Env<'_>,
        check: impl FnOnce(&mut Watch, &Subject<'_>, &mut Env<'_>) -> Verdict,
    ) -> Verdict {
        let now = env.time.now();
        let (synced, is_sound) = (self.synced(now), self.active_faults.is_sound());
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
    fn after_disk_work(&mut self, env: &mut Env<'_>) -> Verdict {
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

    fn count_work(&self, env: &mut Env<'_>) {
        if let Some(report) = self.process.as_ref().map(|process| process.engine().report()) {
            env.time.count("pivots", report.progress.pivots);
            env.time.count("heal passes", report.progress.heal_passes);
            env.time.count("checkpoints", report.checkpoints);
        }
    }
}

/// What is done to it.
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
    fn end_process(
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
    fn drop_process(&mut self, env: &mut Env<'_>) -> Verdict {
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

    fn on_data_destroyed(&mut self) {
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

/// Most jobs are quick, and some are overtaken by many others.
fn job_time(env: &mut Env<'_>) -> Duration {
    env.setup.job_time.mul_f64(env.time.rng().random::<f64>().powi(3))
}

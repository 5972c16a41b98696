//! One node of this machine through all its restarts: its process, its disk and its figures.

use std::collections::HashMap;
use std::fs;
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use alloy_primitives::hex;
use larkspur::DataDir;
use larkspur::units::size;
use larkspur_net::NodeId;
use larkspur_state::{clone_store, clone_store_by};
use rustix::process::Signal;

use super::backup::{Backup, Outcome};
use super::child::Scheduling;
use super::comeback::Comeback;
use super::cores::Cores;
use super::heads::Heads;
use super::launch::Launcher;
use super::machines::{Machine, for_free, while_off};
use super::process::Process;
use super::topology::{Member, Role};
use super::watch::{Awaited, Observation, Watch};
use super::{Context, Result, first_state, folder, now_ms, processors};
use crate::checker::{Checker, Client, Note};
use crate::disk::{self, Disk};
use crate::link::Links;
use crate::machine::volume;
use crate::report::following::{self, Standing};
use crate::report::{Audit, Figures, InjectedFault, Joined, Limits, Packets, Record, Sample};
use crate::scenario::{Action, Rate};

/// A process that has not answered by now counts as up all the same, for a fault that waits its
/// turn.
const STARTUP_MS: u64 = 5_000;
/// A node whose last status is older than this does not answer. It is long enough for a crowded machine.
const SILENCE_MS: u64 = 15_000;
/// More nodes than this have thousands of threads, which would starve the few that carry the links
/// and make the roots. So they run at a lower priority.
const CROWD_NODES: usize = 64;
/// Enough of a log to show why its process ended.
const LAST_LINES: usize = 4;
/// A killed process ends only when its writes have, which can take this long on a busy disk.
const DYING_TIME: Duration = Duration::from_secs(10);

/// What the nodes of a machine share.
pub(super) struct NodeEnv {
    /// How many joiners there are, and honest peers.
    pub(super) joiners: usize,
    pub(super) honest_peers: usize,
    /// The names of all those, on any machine, by their ids.
    pub(super) honest_names: HashMap<NodeId, String>,
    pub(super) links: Links,
    pub(super) cores: Cores,
    pub(super) checker: Arc<Checker>,
    pub(super) launcher: Launcher,
}

/// A node of this machine.
pub(super) struct Node {
    pub(super) member: Member,
    pub(super) record: Record,
    /// The faults that it is under.
    pub(super) faults: Vec<Action>,
    /// When a fault was last lifted, if it has not been seen synced since.
    pub(super) lifted_ms: Option<u64>,
    /// The share of its join that it last said was done.
    pub(super) done: f64,
    pub(super) running: Option<Running>,
    /// The process of a joiner that does not stay, until that has stopped.
    leaving: Option<Process>,
    pub(super) backup: Option<Backup>,
    /// The backups that are verified after the run, each with the number of its strike.
    pub(super) unverified_backups: Vec<(usize, PathBuf)>,
    /// One for each fault that has been undone since it last answered a read.
    pub(super) comebacks: Vec<Comeback>,
    disk: Option<Disk>,
    datadir: DataDir,
    /// It comes after the processes, which must have ended before it is dropped.
    pub(super) machine: Option<Machine>,
}

/// One life of a node.
pub(super) struct Running {
    pub(super) process: Process,
    watch: Option<Watch>,
    heads: Option<Heads>,
    since_ms: u64,
    /// The node's figures, and its link's count, when this life began.
    figures_before: Figures,
    /// What its link had carried, in and out.
    link_bytes_before: (u64, u64),
}

impl Node {
    /// A node with its key, and with the first state if it begins with that.
    pub(super) fn new(member: &Member, machine: Option<Machine>, env: &NodeEnv) -> Result<Self> {
        let datadir = DataDir::from(env.launcher.datadir(member));
        lay_key(member, datadir.path()).at("make", datadir.path())?;
        // A volume has it already.
        if let Some(store) =
            env.launcher.first_states.get(&member.place).filter(|_| machine.is_none())
        {
            clone_store(store, &datadir.state())
                .trying("link to the first state (are --cache and --dir on one file system?)")?;
        }
        let (name, joiner) = (member.name.clone(), member.is_joiner());
        Self::resume(member, Record { name, joiner, ..Record::default() }, machine, env)
    }

    /// A node with what its folder holds.
    pub(super) fn resume(
        member: &Member,
        record: Record,
        machine: Option<Machine>,
        env: &NodeEnv,
    ) -> Result<Self> {
        if record.starts > 0 {
            wait_until_closed(env.launcher.addresses.http(member.place));
        }
        let datadir = DataDir::from(env.launcher.datadir(member));
        let scratch = env.launcher.folder.own("disks").join(&member.name);
        let pins = env.launcher.home(member).join("pins");
        let make = |options| Disk::new(datadir.path(), &scratch, &pins, options);
        let disk = while_off(machine.as_ref(), || disk_options(member, env).map(make).transpose());
        let disk = disk.at("make a disk at", &scratch)?;
        let (member, faults) = (member.clone(), Vec::new());
        Ok(Self {
            member,
            record,
            faults,
            lifted_ms: None,
            done: 0.0,
            running: None,
            leaving: None,
            backup: None,
            unverified_backups: Vec::new(),
            comebacks: Vec::new(),
            disk,
            datadir,
            machine,
        })
    }

    pub(super) fn start(&mut self, env: &NodeEnv) -> Result<()> {
        // A sybil's process is another member's, or its own that no fault has ended.
        if !self.member.has_process() || self.running.is_some() || self.record.left_ms.is_some() {
            return Ok(());
        }
        let Member { place, name, .. } = &self.member;
        let mut command = env.launcher.command(&self.member);
        if let Some(disk) = &self.disk {
            disk.mount(&mut command);
        }
        self.tell(env, Note::Started);
        let since_ms = now_ms();
        let link_bytes_before = (env.links.bytes_in(*place), env.links.bytes_out(*place));
        let log = env.launcher.log(&self.member, "log");
        let process = Process::spawn_as(command, Some(&log), self.scheduling(env))
            .trying(format!("start {name}"))?;

        let awaited = if !self.member.is_joiner() || self.record.joined.is_some() {
            Awaited::Nothing
        } else if env.checker.reads() {
            let (checker, name) = (env.checker.clone(), name.clone());
            Awaited::Read(Box::new(move || checker.first_read(&name)))
        } else {
            Awaited::Synced
        };
        let http = env.launcher.addresses.http(*place);
        let alike = if self.member.is_joiner() { env.joiners } else { env.honest_peers };
        let watch = self.member.is_larkspur().then(|| Watch::start(http, alike, awaited));
        let heads =
            (self.member.is_honest_peer() && env.checker.reads()).then(|| Heads::subscribe(http));
        let figures_before = self.record.figures;
        self.running =
            Some(Running { process, watch, heads, since_ms, figures_before, link_bytes_before });
        self.record.started_ms.get_or_insert(since_ms);
        self.record.starts += 1;
        Ok(())
    }

    /// Where the processes of its machine run.
    fn scheduling(&self, env: &NodeEnv) -> Scheduling {
        // The nodes of a heavy chain are all busy, and would starve the chain as a crowd does.
        let is_crowded =
            env.joiners + env.honest_peers > CROWD_NODES || env.launcher.known_roots.is_some();
        let memory = self.machine.as_ref().and_then(|machine| machine.memory.as_ref());
        Scheduling {
            cores: env.cores.of(self.member.place, self.member.is_joiner()),
            yields: is_crowded && !matches!(self.member.role, Role::Chain),
            group: memory.map(|memory| memory.folder().into()),
        }
    }

    /// Lets its volume run freely from now on, as the run is over.
    pub(super) fn lift_limits(&self) {
        if let Some(machine) = &self.machine {
            machine.volume.set_metered(false);
        }
    }

    fn tell(&self, env: &NodeEnv, note: Note) {
        if self.member.is_larkspur() {
            env.checker.note(&self.member.name, note);
        }
    }

    /// The last status of its present life.
    pub(super) fn observation(&self) -> Option<Observation> {
        self.running.as_ref()?.watch.as_ref()?.latest()
    }

    /// Whether it says that it is synced, and still answers.
    pub(super) fn is_ready(&self, now_ms: u64) -> bool {
        self.observation().is_some_and(|observation| {
            observation.synced() && now_ms < observation.at_ms + SILENCE_MS
        })
    }

    /// Notes how a joiner that has arrived stands.
    pub(super) fn note_standing(&mut self, now_ms: u64) {
        if self.record.joined.is_none() || self.record.left_ms.is_some() {
            return;
        }
        let (at_ms, standing) = match self
            .observation()
            .filter(|observation| now_ms < observation.at_ms + SILENCE_MS)
        {
            Some(observation) => (
                observation.at_ms,
                Standing { is_ready: observation.synced(), number: observation.number },
            ),
            None => (now_ms, Standing { is_ready: false, number: None }),
        };
        following::extend(&mut self.record.following, at_ms, standing);
    }

    /// Notes when an honest peer was first seen at each of its newest blocks.
    pub(super) fn note_heads(&mut self) {
        let heads = self.running.as_ref().and_then(|running| running.heads.as_ref());
        let mut seen = heads.map(Heads::take).unwrap_or_default();
        if let Some(Observation { number: Some(number), number_since_ms, .. }) = self.observation()
        {
            seen.entry(number).or_insert(number_since_ms);
        }
        for (number, at_ms) in seen {
            let first_ms = self.record.first_seen_at.entry(number).or_insert(at_ms);
            *first_ms = at_ms.min(*first_ms);
        }
    }

    /// Brings its figures up to date.
    pub(super) fn measure(&mut self, env: &NodeEnv) {
        let Some(running) = &self.running else { return };
        let seen = self.observation();
        self.done = seen.as_ref().map_or(self.done, |observation| observation.progress);
        let observation = seen.unwrap_or_default();
        let life = Figures {
            bytes_in: env.links.bytes_in(self.member.place) - running.link_bytes_before.0,
            bytes_out: env.links.bytes_out(self.member.place) - running.link_bytes_before.1,
            verified_bytes: observation.verified_bytes,
            pivots: observation.pivots,
            heal_bytes: observation.heal_bytes,
            heal_seconds: observation.heal_seconds,
            ..running.process.usage()
        };
        let device = self.machine.as_ref().map(|machine| machine.volume.usage());
        self.record.figures = Figures {
            device_reads: device.map(|device| device.reads),
            device_read_bytes: device.map(|device| device.read_bytes),
            ..running.figures_before.followed_by(life)
        };
        self.lifted_ms.take_if(|lifted_ms| observation.synced() && observation.at_ms > *lifted_ms);
    }

    /// How much of the state it has received. Packed replies are smaller than the state that they
    /// carry, so that is the larger of what its link delivered and what it verified.
    pub(super) fn progress(&self, env: &NodeEnv, flat_bytes: u64) -> f64 {
        let figures = self.record.figures;
        let bytes_in = self.running.as_ref().map_or(figures.bytes_in, |running| {
            running.figures_before.bytes_in + env.links.bytes_in(self.member.place)
                - running.link_bytes_before.0
        });
        let share = bytes_in.max(figures.verified_bytes) as f64 / flat_bytes.max(1) as f64;
        if self.record.joined.is_some() { share.max(1.0) } else { share }
    }

    /// Adds a point to a joiner's plot.
    pub(super) fn sample(&mut self, at_ms: u64) {
        if self.member.is_joiner() && self.record.starts > 0 && self.record.joined.is_none() {
            let Figures { bytes_in, verified_bytes, pivots, heal_bytes, .. } = self.record.figures;
            let said = self.observation().unwrap_or_default();
            self.record.request_ms = [said.request_p50_ms, said.request_p99_ms];
            self.record.samples.push(Sample {
                at_ms,
                bytes_in,
                verified_bytes,
                pivots,
                heal_bytes,
                stage: said.phase,
                disk_wait_seconds: said.disk_wait_seconds,
                is_short_of_cpu: said.limit.as_deref() == Some("cpu"),
            });
        }
    }

    /// Notes what its threads have cost, unless it is a joiner that has arrived.
    fn measure_threads(&mut self) {
        let is_due = self.member.is_larkspur() && self.record.joined.is_none();
        if let Some(running) = self.running.as_ref().filter(|_| is_due) {
            self.record.threads = processors::of_threads(running.process.id());
        }
    }

    /// Writes down its join if that has just ended, and says whether it has.
    pub(super) fn take_arrival(&mut self, env: &NodeEnv) -> bool {
        let watch = self.running.as_ref().and_then(|running| running.watch.as_ref());
        let Some(arrival) = watch.and_then(Watch::take_arrival) else { return false };
        self.measure(env);
        self.sample(arrival.at_ms);
        self.measure_threads();
        self.record.joined = Some(Joined {
            at_ms: arrival.at_ms,
            number: arrival.observation.number.unwrap_or_default(),
            root: arrival.observation.root.unwrap_or_default(),
            read: arrival.read,
            figures: self.record.figures,
            disk_bytes: self.disk_bytes(),
        });
        if matches!(&self.member.role, Role::Joiner(group, _) if !group.stays) {
            self.leave(env);
        }
        true
    }

    /// Stops it for good, as its operator would. Its disk stays for the audit.
    fn leave(&mut self, env: &NodeEnv) {
        self.record.left_ms = Some(now_ms());
        self.leaving = self.retire(env);
        if let Some(process) = &mut self.leaving {
            process.signal(Signal::TERM);
        }
        if let Some(backup) = &mut self.backup {
            backup.interrupt();
        }
    }

    /// What became of its process, if that has ended by itself.
    pub(super) fn crash(&mut self, env: &NodeEnv) -> Option<String> {
        self.leaving.take_if(|process| process.ended().is_some());
        let status = self.running.as_mut()?.process.ended()?;
        self.running = None;
        self.tell(env, Note::Struck(Action::Kill));
        let log = last_lines(&env.launcher.log(&self.member, "log"));
        let memory = self.machine.as_ref().and_then(|machine| machine.memory.as_ref());
        let lacked_memory = memory.is_some_and(|memory| memory.usage().kills > 0);
        let how = if lacked_memory { "was killed for lack of memory" } else { "ended by itself" };
        Some(format!("{} {how} ({status}): {log}", self.member.name))
    }

    /// Whether a fault can strike now, or has to wait its turn.
    pub(super) fn is_open_to(&self, action: Action) -> bool {
        let up = self.running.as_ref().is_some_and(|running| {
            running.watch.is_none()
                || self.observation().is_some()
                || now_ms() > running.since_ms + STARTUP_MS
        });
        if action == Action::Backup && self.backup.is_some() {
            return false;
        }
        (up || self.member.is_sybil())
            && !self.faults.iter().any(|fault| [action, Action::Pause].contains(fault))
    }

    /// Applies a fault. Returns what it destroyed, if anything.
    pub(super) fn strike(
        &mut self,
        fault: &InjectedFault,
        env: &NodeEnv,
    ) -> io::Result<Option<String>> {
        let action = fault.action;
        if action == Action::Partition {
            env.links.partition(self.member.place, &fault.side);
        }
        self.faults.push(action);
        if let Some(backup) = &mut self.backup {
            backup.interrupt();
        }
        if self.member.is_sybil() {
            return Ok(self.cut_sybil(env));
        }
        if action.kills() {
            self.take_arrival(env);
            self.measure(env);
            self.running = None;
        }
        self.tell(env, Note::Struck(action));
        self.switch(action, true, env)?;
        let disk = self.disk.as_ref().filter(|_| action == Action::PowerLoss);
        let loss = disk.map(|disk| while_off(self.machine.as_ref(), || disk.lose_power()));
        let loss = loss.transpose()?;
        Ok(loss.map(|loss| format!("{} and {} names lost", size(loss.bytes), loss.lost_names)))
    }

    /// Undoes a fault, but for the restart. A disk is damaged only now, just before it is used
    /// again, so that a node which stays down can still be audited. `fault` is the fault's number.
    pub(super) fn lift(
        &mut self,
        action: Action,
        fault: usize,
        env: &NodeEnv,
    ) -> io::Result<Option<String>> {
        self.faults.retain(|other| *other != action);
        if action == Action::Partition {
            env.links.rejoin(self.member.place);
        }
        if self.member.is_sybil() {
            return Ok(self.cut_sybil(env));
        }
        self.lifted_ms = Some(now_ms());
        self.switch(action, false, env)?;
        let damage = || while_off(self.machine.as_ref(), || self.damage(action, fault, env));
        let damage = action.destroys_data().then(damage).transpose()?;
        self.tell(env, Note::Lifted(action));
        Ok(damage)
    }

    /// Starts a backup, for the strike with this `number`. The node itself is not touched.
    pub(super) fn begin_backup(&mut self, number: usize, env: &NodeEnv) -> io::Result<()> {
        let must_verify = self.member.is_larkspur()
            && self.faults.is_empty()
            && Client::new(env.launcher.addresses.http(self.member.place)).ready() == Some(true);
        let scheduling = self.machine.as_ref().map(|_| self.scheduling(env)).unwrap_or_default();
        self.backup =
            Some(Backup::begin(&env.launcher, &self.member, number, must_verify, scheduling)?);
        Ok(())
    }

    /// Goes on with its backup, and says what became of that once it has ended.
    pub(super) fn advance_backup(&mut self, env: &NodeEnv) -> io::Result<Option<&'static str>> {
        let Some(backup) = &mut self.backup else { return Ok(None) };
        let Some(outcome) = backup.advance(&env.launcher, &self.member)? else { return Ok(None) };
        self.backup = None;
        Ok(Some(match outcome {
            Outcome::Unchecked => "not checked, as the node was syncing or under another fault",
            Outcome::Checked(audit) => self.note_backup(audit),
            Outcome::PutOff(strike, dir) => {
                self.unverified_backups.push((strike, dir));
                "made, and to be verified after the run"
            }
        }))
    }

    /// Writes down the audit of a backup, and says it in words.
    pub(super) fn note_backup(&mut self, audit: Audit) -> &'static str {
        let effect = if matches!(audit, Audit::Whole(_)) { "verified" } else { "does not verify" };
        self.record.backups.push(audit);
        effect
    }

    /// The room that its data folder takes, with the files that it shares in full.
    pub(super) fn disk_bytes(&self) -> u64 {
        first_state::size(self.datadir.path())
    }

    /// Notes its present memory under this minute of the run.
    pub(super) fn sample_memory(&mut self, minute: usize) {
        let Some(running) = &self.running else { return };
        let peaks = &mut self.record.rss_bytes_by_minute;
        peaks.resize(peaks.len().max(minute + 1), 0);
        peaks[minute] = peaks[minute].max(running.process.rss_bytes());
    }

    /// A sybil has no process or disk of its own, so any fault but a partition cuts its link.
    fn cut_sybil(&self, env: &NodeEnv) -> Option<String> {
        let cut = self.faults.iter().any(|fault| *fault != Action::Partition);
        env.links.cut(self.member.place, cut);
        cut.then(|| "its link was cut".into())
    }

    fn switch(&mut self, action: Action, on: bool, env: &NodeEnv) -> io::Result<()> {
        match (action, &self.disk, &mut self.running) {
            (Action::Cut, ..) => env.links.cut(self.member.place, on),
            (Action::Pause, _, Some(running)) => {
                running.process.signal(if on { Signal::STOP } else { Signal::CONT });
            }
            (Action::DiskStall, Some(disk), _) => disk.set_stalled(on)?,
            (Action::DiskFull, Some(disk), _) => disk.set_full(on)?,
            _ => {}
        }
        Ok(())
    }

    fn damage(&self, action: Action, fault: usize, env: &NodeEnv) -> io::Result<String> {
        let path = self.datadir.path();
        let what = if action == Action::BitRot {
            let place = (self.member.place as u64) << 32 | u64::from(self.record.starts);
            fs::create_dir_all(self.datadir.state())?;
            let flips = disk::rot(&self.datadir.state(), env.launcher.scenario.seed ^ place)?;
            format!("{} bytes flipped", flips.len())
        } else {
            let (before, copy) = (first_state::size(path), self.copy_for(fault, env));
            folder::remove(path)?;
            if action == Action::Rollback && copy.exists() {
                clone_store(&copy, path)?;
            }
            // It keeps its identity, or a bootnode could never be found again.
            lay_key(&self.member, path)?;
            format!("{} on disk became {}", size(before), size(first_state::size(path)))
        };
        self.disk.as_ref().map_or(Ok(()), Disk::settle).map(|()| what)
    }

    /// Copies its disk at one instant, for the rollback that has the number `fault`.
    pub(super) fn take_copy(&mut self, fault: usize, env: &NodeEnv) -> io::Result<()> {
        if self.member.is_sybil() {
            return Ok(());
        }
        let copy = self.copy_for(fault, env);
        folder::remove(&copy)?;
        let paused = self.faults.contains(&Action::Pause);
        let mut process = self.running.as_mut().filter(|_| !paused).map(|life| &mut life.process);
        process.iter_mut().for_each(|process| process.freeze());
        let copied = for_free(self.machine.as_ref(), || match self.machine {
            Some(_) => clone_store_by(self.datadir.path(), &copy, &volume::copy_uncached),
            None => clone_store(self.datadir.path(), &copy),
        });
        process.iter_mut().for_each(|process| process.signal(Signal::CONT));
        copied
    }

    fn copy_for(&self, fault: usize, env: &NodeEnv) -> PathBuf {
        env.launcher.home(&self.member).join(format!("copy-{fault}"))
    }

    /// Takes its process away at the end of the run, and writes down how it stood.
    pub(super) fn retire(&mut self, env: &NodeEnv) -> Option<Process> {
        if self.member.is_joiner() {
            self.record.reason = self.observation().map(|observation| observation.reason);
            self.record.disk_bytes = self.disk_bytes();
        }
        self.measure_threads();
        self.tell(env, Note::Struck(Action::Kill));
        self.running.take().map(|running| running.process).or_else(|| self.leaving.take())
    }

    /// Writes down what the node's behaviour and its disk have done so far.
    pub(super) fn count_deeds(&mut self, env: &NodeEnv) {
        let tally = fs::read(env.launcher.tally(&self.member)).ok();
        if let Some(misbehaviours) = tally.and_then(|tally| serde_json::from_slice(&tally).ok()) {
            self.record.misbehaviours = misbehaviours;
        }
        let tally = self.disk.as_ref().and_then(|disk| disk.tally().ok());
        self.record.disk = tally.and_then(|tally| serde_json::to_value(tally).ok());
        let machine = self.machine.as_ref();
        let packets = self.member.hardware().loss.map(|_| {
            let [lost, spared] = env.links.lost_and_spared_packets(self.member.place);
            Packets { lost, spared }
        });
        self.record.limits = Limits {
            volume: machine.map(|machine| machine.volume.usage()),
            memory: machine.and_then(|machine| Some(machine.memory.as_ref()?.usage())),
            packets,
        };
    }
}

/// The nodes of a lab that was killed take a moment to die, and keep their ports until then.
fn wait_until_closed(address: SocketAddr) {
    let began = Instant::now();
    while began.elapsed() < DYING_TIME && TcpStream::connect_timeout(&address, DYING_TIME).is_ok() {
        sleep(DYING_TIME / 100);
    }
}

fn lay_key(member: &Member, datadir: &Path) -> io::Result<()> {
    fs::create_dir_all(datadir)?;
    let path = datadir.join("node.key");
    fs::write(&path, hex::encode(member.key.to_secret_bytes()))?;
    fs::set_permissions(path, fs::Permissions::from_mode(0o600))
}

/// The disk that a member needs. Most need none but the machine's own, which costs nothing.
fn disk_options(member: &Member, env: &NodeEnv) -> Option<disk::Options> {
    let faults = &env.launcher.scenario.faults;
    let may = |action| faults.iter().any(|f| f.target == member.group() && f.action == action);
    let rate = match &member.role {
        Role::Joiner(group, _) => group.disk_rate.map(Rate::bytes_per_second),
        _ => None,
    };
    let may_lose_power = may(Action::PowerLoss);
    let needed =
        rate.is_some() || may_lose_power || may(Action::DiskStall) || may(Action::DiskFull);
    (needed && !member.is_sybil()).then_some(disk::Options { rate, may_lose_power })
}

/// The end of a log, on one line.
pub(super) fn last_lines(log: &Path) -> String {
    let text = String::from_utf8_lossy(&fs::read(log).unwrap_or_default()).into_owned();
    let lines: Vec<_> = text.lines().map(str::trim).filter(|line| !line.is_empty()).collect();
    lines[lines.len().saturating_sub(LAST_LINES)..].join(" | ")
}

//! A machine that joins: its disk, the node's process on it, its faults, and the checks of it.

mod connections;
mod disk;
mod faults;
mod memory;
mod operator;
mod running;
mod strikes;
mod validator;
mod votes;
mod waste;
mod watch;

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_chain::{Distrust, Equivocation, TrustedHeader};
use larkspur_simfs::SimFs;
use larkspur_store::Store;
use larkspur_sync::{PeerId, Progress, Reputation, TICK};

pub(crate) use self::disk::synced_copy;
use self::faults::{ActiveFaults, Rot};
use self::operator::Operator;
use self::validator::Validator;
use self::votes::Votes;
use self::waste::Waste;
pub(crate) use self::watch::FRESH_ROOTS;
use self::watch::Watch;
use crate::chain::Chain;
use crate::links::End;
use crate::node::{Process, Refetch, Thread};
use crate::promises::Verdict;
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
    votes: Votes,
    /// How many changes its disk had had when that was last held against its validator's answers.
    checked_changes: u64,
    /// For each link to a bad peer.
    waste: BTreeMap<PeerId, Waste>,
    /// When each link was admitted.
    admitted_at: BTreeMap<PeerId, Duration>,
    /// When its writer last had work.
    wrote_at: Duration,
    poll_at: Duration,
    /// The disks that rollbacks will bring back.
    copies: BTreeMap<usize, (SimFs, Rot)>,
    /// The folder of its last backup that was completed.
    backup: Option<(String, Rot)>,
}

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

    fn names_peers(&self, setup: &Setup) -> bool {
        self.has_validator(setup) && setup.named_peers() > 0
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

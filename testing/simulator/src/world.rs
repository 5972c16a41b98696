//! One run: a queue of things that will happen, taken in order of virtual time.
//!
//! This file moves the chain and the joiners. `links` carries their messages, and `faults` strikes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{DefaultHasher, Hash};
use std::time::Duration;

use larkspur_adversary::lies::Act;
use larkspur_sync::{Action, Event, PeerId, TICK};
use larkspur_wire::Raw;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::chain::Chain;
use super::downlink::Downlink;
use super::faults::Troubles;
use super::gang::Gangs;
use super::joiner::{Job, Joiner};
use super::links::{End, Link};
use super::peer::Peer;
use super::promises::{self, Verdict, Violation, promise};
use super::setup::Setup;
use super::{SeededRng, Tally};

/// How long after the calm every joiner must be synced: the largest state on the slowest link takes
/// two thirds of it.
const PATIENCE: Duration = Duration::from_secs(600);

/// A run ends when every joiner has been seen synced at this many roots that were made in the calm.
const CALM_ROOTS: usize = 4;

/// If blocks can be had, all must also have been this near the head at this many new roots in a
/// row. Without them a node waits four roots before each heal.
const NEAR_ROOTS: u64 = 3;
const STEADY_ROOTS: u32 = 3;

/// The engine says when it is synced, so its word is checked against the documented limit.
const FRESH_ROOTS: u32 = 8;

/// Something that will happen.
#[derive(Debug)]
pub(super) enum SimEvent {
    Block,
    /// A peer has the block of this number.
    Heard(usize, u64),
    /// The bad peers do what nobody asked for.
    Pester,
    /// A joiner's engine is polled, and again after every tick if this is one.
    Think {
        joiner: usize,
        tick: bool,
    },
    Run(usize, Job),
    Connect(usize, End),
    /// A message begins to reach a limited downlink. Without that, it would arrive at this time.
    Enter(PeerId, Raw, Duration),
    /// A message may be through that downlink.
    Drain,
    Arrive(PeerId, End, Raw),
    /// A peer's plan comes due.
    Perform(PeerId, Vec<Act>),
    Close(PeerId),
    /// The gang may have something to do to this joiner.
    Gang(usize),
    /// The fault of this index begins, or is about to be remembered for a rollback.
    Strike(usize),
    Remember(usize),
}

pub(super) struct World {
    pub(super) setup: Setup,
    pub(super) rng: SeededRng,
    pub(super) now: Duration,
    /// By time, and then in the order in which they were planned.
    future: BTreeMap<(Duration, u64), SimEvent>,
    planned: u64,
    pub(super) chain: Chain,
    pub(super) peers: Vec<Peer>,
    pub(super) gangs: Gangs,
    pub(super) joiners: Vec<Joiner>,
    /// The first joiner's, if it is limited.
    pub(super) downlink: Option<Downlink<(Raw, Duration)>>,
    pub(super) links: BTreeMap<PeerId, Link>,
    pub(super) links_made: PeerId,
    pub(super) troubles: Troubles,
    /// The numbers of those roots, for each joiner.
    calm_roots: Vec<BTreeSet<u64>>,
    steady_roots: u32,
    pub(super) tally: Tally,
    /// Of all that has happened, to show that a seed replays.
    pub(super) digest: DefaultHasher,
    pub(super) tracing: bool,
}

impl World {
    pub(super) fn new(setup: Setup, tracing: bool) -> Self {
        Self::on(Chain::new(&setup), setup, tracing)
    }

    pub(super) fn on(chain: Chain, setup: Setup, tracing: bool) -> Self {
        let mut rng = SeededRng::seed_from_u64(setup.seed);
        rng.set_stream(1);
        let peers = setup.peers.iter().map(|peer| Peer::new(peer.clone(), rng.random()));
        let mut world = Self {
            now: Duration::ZERO,
            future: BTreeMap::new(),
            planned: 0,
            chain,
            peers: peers.collect(),
            joiners: setup.joiners.iter().map(|_| Joiner::new()).collect(),
            gangs: Gangs::new(&setup),
            downlink: setup.timed.map(|timed| Downlink::new(timed.downlink)),
            links: BTreeMap::new(),
            links_made: 0,
            troubles: Troubles::new(&setup),
            calm_roots: vec![BTreeSet::new(); setup.joiners.len()],
            steady_roots: 0,
            tally: Tally::default(),
            digest: DefaultHasher::new(),
            tracing,
            rng,
            setup,
        };
        world.after(Duration::ZERO, SimEvent::Pester);
        world.after(Duration::ZERO, SimEvent::Block);
        for (index, fault) in world.setup.faults.clone().into_iter().enumerate() {
            world.after(fault.at / 2, SimEvent::Remember(index));
            world.after(fault.at, SimEvent::Strike(index));
        }
        for (joiner, start) in world.setup.joiners.clone().into_iter().enumerate() {
            world.after(start, SimEvent::Think { joiner, tick: true });
        }
        world
    }

    pub(super) fn after(&mut self, delay: Duration, event: SimEvent) {
        self.planned += 1;
        self.future.insert((self.now + delay, self.planned), event);
    }

    pub(super) fn trace(&self, what: fmt::Arguments<'_>) {
        if self.tracing {
            println!("{:9.4} {what}", self.now.as_secs_f64());
        }
    }

    /// Runs until every joiner follows the chain, with all faults lifted.
    pub(super) fn run(&mut self) -> Verdict {
        while self.steady_roots < STEADY_ROOTS
            || self.calm_roots.iter().any(|roots| roots.len() < CALM_ROOTS)
        {
            self.step()?;
            if self.now > self.setup.calm + PATIENCE {
                return Err(Violation::Stuck(self.describe()));
            }
        }
        self.finish()
    }

    /// Lets the next thing happen, or puts it off if a fault holds it up.
    pub(super) fn step(&mut self) -> Verdict {
        let ((at, _), event) = self.future.pop_first().expect("a next block is always planned");
        self.now = at;
        (at, std::mem::discriminant(&event)).hash(&mut self.digest);
        match self.troubles.holds_up(&event).checked_sub(at).filter(|it| !it.is_zero()) {
            Some(delay) => self.after(delay, event),
            None => self.happen(event)?,
        }
        Ok(())
    }

    pub(super) fn is_synced(&self, joiner: usize) -> bool {
        let process = self.joiners[joiner].process.as_ref();
        process.is_some_and(|process| process.synced(self.now).is_some())
    }

    fn happen(&mut self, event: SimEvent) -> Verdict {
        match event {
            SimEvent::Block => self.make_block()?,
            SimEvent::Heard(peer, number) => self.hear(peer, number),
            SimEvent::Pester => self.pester(),
            SimEvent::Think { joiner, tick } => {
                if tick {
                    self.after(TICK, SimEvent::Think { joiner, tick });
                    self.tend(joiner)?;
                    self.tend_trust(joiner)?;
                }
                self.think(joiner)?;
            }
            SimEvent::Run(joiner, job) => {
                self.trace(format_args!("joiner {joiner} runs a {job:?}"));
                let Self { now, setup, chain, rng, .. } = self;
                let ran = self.joiners[joiner].run(job, *now, setup, chain, rng);
                self.excuse(joiner, ran)?;
                self.wake(joiner);
            }
            SimEvent::Connect(joiner, end) => self.connect(joiner, end),
            SimEvent::Enter(link, raw, arrival) => self.enter(link, raw, arrival),
            SimEvent::Drain => self.drain(),
            SimEvent::Arrive(link, end, raw) => self.arrive(link, end, raw)?,
            SimEvent::Perform(link, acts) => self.perform(link, acts),
            SimEvent::Close(link) => self.close(link),
            SimEvent::Gang(joiner) => self.gang_acts(joiner),
            SimEvent::Strike(fault) => self.strike(fault),
            SimEvent::Remember(fault) => self.remember(fault),
        }
        Ok(())
    }

    fn make_block(&mut self) -> Verdict {
        self.after(self.setup.root_interval, SimEvent::Block);
        let (calm, head) = (self.now >= self.setup.calm, self.chain.head().number);
        for (joiner, roots) in self.joiners.iter().zip(&mut self.calm_roots) {
            let synced = joiner.process.as_ref().and_then(|it| it.synced(self.now));
            let calm_ms = self.setup.calm.as_millis() as u64;
            let counts = synced.filter(|header| !joiner.rotten && header.timestamp_ms >= calm_ms);
            roots.extend(counts.map(|header| header.number));
        }
        let near = |joiner: &Joiner| {
            let latest = joiner.store().and_then(|store| store.reader().latest());
            !joiner.rotten && latest.is_some_and(|(header, _)| header.number + NEAR_ROOTS > head)
        };
        let by_blocks = !self.setup.root_source && self.setup.peers[0].has_blocks;
        let steady = calm && (!by_blocks || self.joiners.iter().all(near));
        self.steady_roots = if steady { self.steady_roots + 1 } else { 0 };

        self.chain.advance(self.now.as_millis() as u64, calm);
        self.trace(format_args!("block {}: {:#}", head + 1, self.chain.head().root));
        for peer in 0..self.peers.len() {
            let lag = self.peers[peer].setup.lag * self.peers[peer].is_honest().into();
            self.after(lag, SimEvent::Heard(peer, head + 1));
        }
        self.abuse_keys();
        for joiner in 0..self.joiners.len() {
            self.vouch(joiner);
            let probed = self.probe(joiner);
            self.excuse(joiner, probed)?;
        }
        Ok(())
    }

    /// Has the root source, if there is one, tell a joiner of the newest header.
    fn vouch(&mut self, joiner: usize) {
        if self.setup.root_source {
            self.tell(joiner, Event::Header(self.chain.vouched.clone()));
        }
    }

    /// Reads from a joiner as a client or a peer might.
    fn probe(&mut self, joiner: usize) -> Verdict {
        let store = self.joiners[joiner].store().filter(|_| self.setup.timed.is_none());
        let Some(store) = store else { return Ok(()) };
        let reader = store.reader();
        promises::serves_truly(&reader, &self.chain, &mut self.rng)?;
        match (self.rng.random_range(0..24), reader.held().choose(&mut self.rng)) {
            (0, _) => promises::is_consistent(store, &self.chain),
            (1, Some(held)) => promises::reads_truly(&reader, held, &self.chain),
            _ => Ok(()),
        }
    }

    /// What a joiner does by the clock: it starts, opens its store, and checks its disk.
    fn tend(&mut self, index: usize) -> Verdict {
        if self.joiners[index].process.is_none() {
            self.trace(format_args!("joiner {index} starts"));
            self.joiners[index].start(&self.setup, &self.chain);
            self.vouch(index);
            self.dial_all(index);
        }
        self.arm(index);
        let joiner = &mut self.joiners[index];
        let mut tended = joiner.open(&self.setup, &self.chain);
        if tended.is_ok() && joiner.rotten && self.rng.random_ratio(1, 20) {
            tended = joiner.scrub();
        }
        self.excuse(index, tended)?;

        let process = self.joiners[index].process.as_ref();
        let Some(since) = process.and_then(|process| process.undurable_since) else {
            return Ok(());
        };
        let waited = self.now.saturating_sub(since.max(self.troubles.healthy_since(index)));
        promise(3, waited <= self.setup.checkpoint_interval, || {
            format!("a write waited {waited:?}")
        })
    }

    /// Gives a joiner's engine an event, as soon as it next runs.
    pub(super) fn tell(&mut self, joiner: usize, event: Event) {
        if let Some(process) = &mut self.joiners[joiner].process {
            process.inbox.push_back(event);
            self.wake(joiner);
        }
    }

    fn wake(&mut self, joiner: usize) {
        let delay = self.job_time() / 4;
        self.after(delay, SimEvent::Think { joiner, tick: false });
    }

    /// Most jobs are quick, and some are overtaken by many others.
    fn job_time(&mut self) -> Duration {
        self.setup.job_time.mul_f64(self.rng.random::<f64>().powi(3))
    }

    fn think(&mut self, joiner: usize) -> Verdict {
        let Some(process) = &mut self.joiners[joiner].process else { return Ok(()) };
        let (jobs, actions) = process.think(self.now);
        let synced = process.synced(self.now);
        let age_ms =
            synced.as_ref().map(|it| it.timestamp_ms.abs_diff(self.now.as_millis() as u64));
        let fresh_ms = (self.setup.root_interval * FRESH_ROOTS).as_millis() as u64;
        promise(4, age_ms <= Some(fresh_ms), || format!("it is synced at the stale {synced:?}"))?;
        let abandoned = synced.filter(|it| self.setup.reorganises && self.chain.is_abandoned(it));
        promise(1, abandoned.is_none(), || format!("it is synced at the abandoned {abandoned:?}"))?;
        for job in jobs {
            let delay = self.job_time();
            self.after(delay, SimEvent::Run(joiner, job));
        }
        for action in actions {
            match action {
                Action::Send(link, raw) => self.send(link, End::Joiner(joiner), raw),
                Action::ReportPeer(link, reputation) => self.judge(link, joiner, reputation)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// The last, full checks, and the count of what happened.
    fn finish(&mut self) -> Verdict {
        for joiner in &self.joiners {
            if let Some(store) = joiner.store() {
                promises::is_consistent(store, &self.chain)?;
                let (reader, held) = (store.reader(), store.reader().held());
                for header in held.first().into_iter().chain(held.last()) {
                    promises::reads_truly(&reader, header, &self.chain)?;
                }
                if let Some(head) = store.head() {
                    promises::is_stored(&joiner.disk, &self.setup.store, head.root, &self.chain)?;
                }
            }
            self.tally.count_joiner(joiner);
        }
        for (misbehaviour, count) in self.peers.iter().flat_map(|peer| peer.liar.tally()) {
            self.tally.add(misbehaviour, *count);
        }
        Ok(())
    }

    fn describe(&self) -> String {
        let describe = |joiner: &Joiner| {
            let report = joiner.process.as_ref().map(|process| process.engine.report());
            let progress =
                report.map(|report| larkspur_sync::Progress { map: Vec::new(), ..report.progress });
            let held = joiner.store().map(|store| store.reader().held_numbers());
            format!("holds {held:?}, {progress:?}")
        };
        let joiners: Vec<_> = self.joiners.iter().map(describe).collect();
        format!("the head is {}; {}", self.chain.head().number, joiners.join("; "))
    }
}

//! A simulated node: the real engine and store, with queues where the driver has threads.
//!
//! Whatever order the driver's threads could run in, a seed can choose.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_chain::TrustedHeader;
use larkspur_simfs::{SimFs, Survives};
use larkspur_store::{Error, Store};
use larkspur_sync::{Action, Config, Engine, Event, Now, Ready, Resume};
use larkspur_wire::{Encoding, Request, Response};
use rand::Rng;

use super::SeededRng;
use super::chain::Chain;
use super::disk::is_durable;
use super::promises::{self, Verdict, Violation, promise};
use super::setup::Setup;
use super::signers::TrustFiles;

/// Work that the driver gives to another thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Job {
    Check,
    Write,
    Checkpoint,
}

/// A node's process, from its start to its crash.
pub(super) struct Process {
    pub(super) engine: Engine,
    /// Absent after a failure, until it has been opened again.
    pub(super) store: Option<Store>,
    /// Whether the store was found damaged, and has not been repaired yet.
    is_damaged: bool,
    pub(super) inbox: VecDeque<Event>,
    checks: Vec<larkspur_sync::Job>,
    writes: VecDeque<larkspur_sync::Job>,
    checkpoint: Option<larkspur_sync::Job>,
    ready: Option<Ready>,
    /// The stored bytes at the last moment when all was durable, and since when some is not.
    durable_bytes: u64,
    pub(super) undurable_since: Option<Duration>,
}

/// A machine that joins.
pub(super) struct Joiner {
    pub(super) disk: SimFs,
    pub(super) trust: TrustFiles,
    pub(super) process: Option<Process>,
    /// Whether its disk may have rotten records.
    pub(super) rotten: bool,
    pub(super) repairs: u64,
    /// How many roots it reached by ranges and healing, and how many in all.
    pub(super) declarations: u64,
    pub(super) roots_held: u64,
    /// How many writes have healed the store while it held a root.
    writes_in_heals: u64,
}

impl Joiner {
    pub(super) fn new() -> Self {
        Self {
            disk: SimFs::default(),
            trust: TrustFiles::default(),
            process: None,
            rotten: false,
            repairs: 0,
            declarations: 0,
            roots_held: 0,
            writes_in_heals: 0,
        }
    }

    pub(super) fn start(&mut self, setup: &Setup, chain: &Chain) {
        let mut network = chain.network.clone();
        network.validators.retain(|_| !setup.root_source);
        let (network, history) = self.trust.read(network);
        let config = Config {
            checkpoint_bytes: setup.checkpoint_bytes,
            checkpoint_interval: setup.checkpoint_interval,
            max_request_bytes: setup.max_request_bytes,
            packed: setup.packed,
            roll_forward: setup.roll_forward(),
            seed: setup.seed,
            ..Config::new((*network).clone())
        };
        self.process = Some(Process {
            engine: Engine::with_validators(history, config),
            store: None,
            is_damaged: false,
            inbox: VecDeque::new(),
            checks: Vec::new(),
            writes: VecDeque::new(),
            checkpoint: None,
            ready: None,
            durable_bytes: 0,
            undurable_since: None,
        });
    }

    pub(super) fn store(&self) -> Option<&Store> {
        self.process.as_ref()?.store.as_ref()
    }

    /// Opens the store if it is closed, after repairing it if it is damaged.
    pub(super) fn open(&mut self, setup: &Setup, chain: &Chain) -> Verdict {
        let Some(process) = self.process.as_mut().filter(|it| it.store.is_none()) else {
            return Ok(());
        };
        if process.is_damaged {
            self.disk.repair_store(setup.store.clone())?;
            (process.is_damaged, self.rotten) = (false, false);
            self.repairs += 1;
        }
        let store = self.disk.open_store(setup.store.clone())?;
        if !self.rotten {
            promises::is_consistent(&store, chain)?;
            store
                .head()
                .map_or(Ok(()), |head| promises::reads_truly(&store.reader(), &head, chain))?;
        }
        process.inbox.push_back(Event::Opened(Resume::of(&store)));
        process.inbox.extend((!self.rotten).then_some(Event::FilesChecked));
        (process.durable_bytes, process.undurable_since) = (store.stored_bytes(), None);
        process.store = Some(store);
        Ok(())
    }

    /// Does as the driver does when the store fails: closes it, to be opened again.
    pub(super) fn recover(&mut self, error: Error, rng: &mut SeededRng) -> Verdict {
        let Some(process) = &mut self.process else { return Ok(()) };
        (process.store, process.checkpoint, process.ready) = (None, None, None);
        process.checks.clear();
        process.writes.clear();
        process.inbox.push_back(Event::Closed);
        match error {
            Error::Full => self.disk.cut_power(Survives::Some, rng),
            Error::Damaged(_) if self.rotten => process.is_damaged = true,
            error => return Err(error.into()),
        }
        Ok(())
    }

    /// Reads the whole disk, as a node does after an unclean stop.
    pub(super) fn scrub(&mut self) -> Verdict {
        if let Some(store) = self.store() {
            store.reader().scrub(|| true)?;
            self.rotten = false;
            self.process.iter_mut().for_each(|it| it.inbox.push_back(Event::FilesChecked));
        }
        Ok(())
    }

    /// Runs a job, if it still has one of that kind.
    pub(super) fn run(
        &mut self,
        job: Job,
        now: Duration,
        setup: &Setup,
        chain: &Chain,
        rng: &mut SeededRng,
    ) -> Verdict {
        let Some(process) = &mut self.process else { return Ok(()) };
        let Some(store) = &mut process.store else { return Ok(()) };
        let (reader, before) = (store.reader(), store.reader().latest().map(|(header, _)| header));
        let was_whole = store.head().is_some();
        let next = match job {
            Job::Check if process.checks.is_empty() => None,
            Job::Check => {
                Some(process.checks.swap_remove(rng.random_range(0..process.checks.len())))
            }
            Job::Write => process.writes.pop_front(),
            Job::Checkpoint => process.checkpoint.take(),
        };
        let Some(next) = next else { return Ok(()) };
        process.inbox.push_back(next.run(store)?);

        if setup.timed.is_some() {
            return Ok(());
        }
        if is_durable(&self.disk) {
            (process.durable_bytes, process.undurable_since) = (store.stored_bytes(), None);
        } else {
            process.undurable_since.get_or_insert(now);
        }
        let at_risk = store.stored_bytes().saturating_sub(process.durable_bytes) as usize;
        promise(3, at_risk <= setup.checkpoint_bytes, || {
            format!("{at_risk} bytes are not durable")
        })?;

        let latest = reader.latest().map(|(header, _)| header);
        promise(1, latest.is_none() || is_durable(&self.disk), || "a held root is at risk".into())?;
        if job == Job::Write && !self.rotten && rng.random_ratio(1, 64) {
            promises::is_consistent(store, chain)?;
        }
        let is_healing = job == Job::Write && store.head().is_none();
        if let Some(held) = &latest
            && is_healing
            && !self.rotten
            && self.writes_in_heals.is_multiple_of(16)
        {
            promises::is_stored(&self.disk, &setup.store, held.root, chain)?;
        }
        self.writes_in_heals += u64::from(is_healing && latest.is_some());
        let Some(header) = latest.filter(|header| before.as_ref() != Some(header)) else {
            return Ok(());
        };
        self.roots_held += 1;
        self.declarations += u64::from(!was_whole);
        promises::is_real(&header, chain)?;
        // A full check takes longer than all else, so most roots get one only by chance.
        if !self.rotten && (before.is_none() || rng.random_ratio(1, if was_whole { 16 } else { 4 }))
        {
            promises::is_stored(&self.disk, &setup.store, header.root, chain)?;
            promises::reads_truly(&reader, &header, chain)?;
        }
        Ok(())
    }
}

impl Process {
    /// The root at which it says that it is synced, if it does.
    pub(super) fn synced(&self, now: Duration) -> Option<TrustedHeader> {
        let (header, _) =
            self.ready.as_ref()?.synced(&self.store.as_ref()?.reader(), now.as_millis() as u64)?;
        Some(header)
    }

    /// Gives the engine its events. Returns the jobs that follow, and what concerns the network.
    pub(super) fn think(&mut self, now: Duration) -> (Vec<Job>, Vec<Action>) {
        let now = Now { monotonic: now, unix_ms: now.as_millis() as u64 };

        let (mut jobs, mut rest) = (Vec::new(), Vec::new());
        for action in self.engine.step(now, self.inbox.drain(..)) {
            match action {
                Action::Run(
                    check @ (larkspur_sync::Job::Verify(_) | larkspur_sync::Job::Sketch(_)),
                ) => {
                    self.checks.push(check);
                    jobs.push(Job::Check);
                }
                Action::Run(write @ larkspur_sync::Job::Write(_)) => {
                    self.writes.push_back(write);
                    jobs.push(Job::Write);
                }
                Action::Run(checkpoint @ larkspur_sync::Job::Checkpoint(_)) => {
                    self.checkpoint = Some(checkpoint);
                    jobs.push(Job::Checkpoint);
                }
                Action::Ready(ready) => self.ready = Some(ready),
                action => rest.push(action),
            }
        }
        (jobs, rest)
    }

    /// Its answer to another node.
    pub(super) fn serve(
        &self,
        request: &Request,
        encoding: Encoding,
    ) -> Result<Response, Violation> {
        let store = self.store.as_ref().filter(|_| self.ready.is_some());
        Ok(match (self.engine.chain().answer(request), store) {
            (Some(answer), _) => answer,
            (_, Some(store)) => larkspur_serve::answer(&store.reader(), request, encoding)?,
            (_, None) => Response::refusal(request),
        })
    }
}

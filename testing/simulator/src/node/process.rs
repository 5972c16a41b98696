//! A simulated node's process: the real engine, supervisor, store and peer manager, with queues where the driver
//! has threads. Whatever order those threads could run in, a seed can choose.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use larkspur::supervisor::{Access, Folder, Opened, RETRY, Supervisor, Trust};
use larkspur_adversary::SeededRng;
use larkspur_adversary::lies::Asked;
use larkspur_chain::Network;
use larkspur_net::NodeId;
use larkspur_simfs::SimFs;
use larkspur_store::{Options, Repair, Result, Store};
use larkspur_sync::{Action, Checkpoint, Engine, Event, Job, Now, Ready, Report, TICK, Write};
use larkspur_wire::Response;
use parking_lot::Mutex;
use rand::Rng;

use super::network::SimNetwork;
use crate::heap::weigh;
use crate::setup::Setup;

/// Where a node keeps its history of validators.
pub(crate) const VALIDATORS: &str = "/validators";

/// The pause between two passes of the background scrub.
const SCRUB_REST: Duration = Duration::from_secs(30);

/// Which of the driver's threads does a piece of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Thread {
    Pool,
    Writer,
    Checkpointer,
}

/// What reading the files has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FilesRead {
    /// The node has said that they are sound, as it must find out after an unclean stop.
    Checked,
    /// Its background scrub has been through all of them.
    Scrubbed,
}

/// What the parts of a process owned.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Weights {
    pub(crate) engine: usize,
    pub(crate) store: usize,
    pub(crate) network: usize,
    /// Whether the store may have been keeping what it takes to undo a heal.
    pub(crate) is_healing: bool,
}

/// What a process is started with, besides the setup.
pub(crate) struct Settings {
    /// Its network file.
    pub(crate) network: Network,
    /// The blocks that its operator gives up.
    pub(crate) give_up_blocks: Vec<alloy_primitives::B256>,
    pub(crate) named_peers: usize,
    pub(crate) id: NodeId,
    /// Where the choices of its peer manager come from.
    pub(crate) peers_seed: u64,
}

/// A node's process, from its start to its end.
pub(crate) struct Process {
    engine: Engine,
    supervisor: Supervisor,
    trust: Trust,
    network: SimNetwork,
    access: Arc<Access>,
    inbox: Arc<Mutex<Vec<Event>>>,
    pool: Vec<Job>,
    /// Present from when the store is opened until it is closed.
    opening: Option<Opening>,
    retry_at: Duration,
    /// When the engine wants its next step if nothing happens, and whether it has had one since the peer
    /// manager was last told of it.
    step_due: Duration,
    has_news: bool,
}

struct Opening {
    ready: Arc<OnceLock<Ready>>,
    writes: VecDeque<Write>,
    checkpoint: Option<Checkpoint>,
    /// When the files will next have been read, and whether that is for the first time.
    read_at: Duration,
    is_first_read: bool,
}

impl Process {
    /// An error is one at which a real node exits.
    pub(crate) fn start(
        disk: &SimFs,
        setup: &Setup,
        Settings { network, give_up_blocks, named_peers, id, peers_seed }: Settings,
        now: Duration,
    ) -> Result<Self> {
        let fs = Arc::new(disk.clone());
        let (trust, history) =
            Trust::open(fs.clone(), VALIDATORS.into(), network, setup.root_source);
        let config =
            larkspur_sync::Config { give_up_blocks, named_peers, ..setup.engine(trust.network()) };
        let folder = Folder {
            fs,
            path: SimFs::STORE.into(),
            options: Options { genesis: trust.network().signed_genesis(), ..setup.store.clone() },
            room_bytes: setup.store.file_bytes,
        };
        let inbox = Arc::new(Mutex::new(Vec::new()));
        let events = inbox.clone();
        let access = Arc::new(Access::new(move |event| events.lock().push(event)));
        let supervisor = Supervisor::start(folder, access.clone())?;
        let needs_peers = supervisor.store().is_none_or(|store| store.head().is_none());
        Ok(Self {
            engine: Engine::with_validators(history, config),
            supervisor,
            network: SimNetwork::new(id, setup, needs_peers, peers_seed, now),
            trust,
            access,
            inbox,
            pool: Vec::new(),
            opening: None,
            retry_at: Duration::ZERO,
            step_due: Duration::ZERO,
            has_news: false,
        })
    }

    /// Ends it.
    pub(crate) fn weigh(self) -> Weights {
        let is_healing = self.store().is_none_or(|store| store.head().is_none());
        let Self { engine, supervisor, trust, network, access, inbox, pool, opening, .. } = self;
        // Messages that wait for the engine have a budget of their own.
        *inbox.lock() = Vec::new();
        let network = network.weigh();
        let engine = weigh((engine, trust, pool, opening));
        Weights { engine, store: weigh((supervisor, access)), network, is_healing }
    }

    pub(crate) fn engine(&self) -> &Engine {
        &self.engine
    }

    pub(crate) fn access(&self) -> &Access {
        &self.access
    }

    pub(crate) fn network_mut(&mut self) -> &mut SimNetwork {
        &mut self.network
    }

    /// Passes on the engine's report and returns it, if there has been a step since the last.
    pub(crate) fn report_to_network(&mut self, now: Duration) -> Option<Report> {
        let report = std::mem::take(&mut self.has_news).then(|| self.engine.report())?;
        self.network.report(&report, now);
        Some(report)
    }

    pub(crate) fn trust(&self) -> &Trust {
        &self.trust
    }

    /// The store, while it is open and has not failed.
    pub(crate) fn store(&self) -> Option<&Store> {
        self.supervisor.store().filter(|_| self.access.is_open())
    }

    /// Whether the store is to be opened again without a failure.
    pub(crate) fn is_rolling_back(&self) -> bool {
        self.access.failure().is_none() && self.supervisor.store().is_some_and(Store::must_reopen)
    }

    pub(crate) fn tell(&self, event: Event) {
        self.inbox.lock().push(event);
    }

    /// Tries to open the store if that is due, and returns whether it did. Checking its files will take
    /// `check_time`, if they need that.
    pub(crate) fn open(&mut self, now: Duration, check_time: Duration) -> bool {
        if self.opening.is_some() || now < self.retry_at {
            return false;
        }
        self.retry_at = now + RETRY;
        let Some(Opened { resume, ready }) = self.supervisor.open(|| true) else { return false };
        self.tell(Event::Opened(resume));
        let read_at = if self.access.is_checked() { now } else { now + check_time };
        let writes = VecDeque::new();
        self.opening =
            Some(Opening { ready, writes, checkpoint: None, read_at, is_first_read: true });
        true
    }

    pub(crate) fn take_repair(&mut self) -> Option<Repair> {
        self.supervisor.take_repair()
    }

    /// Closes the store, unless it is closed.
    pub(crate) fn close(&mut self, now: Duration) {
        if self.opening.take().is_some() {
            self.supervisor.close();
            self.retry_at = now + RETRY;
        }
    }

    /// Reads the files if that is due. Returns nothing if it is not, or if they are damaged.
    pub(crate) fn read_files(&mut self, now: Duration) -> Option<FilesRead> {
        let opening = self.opening.as_mut().filter(|opening| now >= opening.read_at)?;
        opening.read_at = now + SCRUB_REST;
        let read = if std::mem::take(&mut opening.is_first_read) {
            self.access.check_files(|| true);
            FilesRead::Checked
        } else {
            self.access.scrub(|| true);
            FilesRead::Scrubbed
        };
        self.access.is_open().then_some(read)
    }

    /// Whether the engine has yet to hear that the store was opened.
    pub(crate) fn is_opening_unheard(&self) -> bool {
        self.inbox.lock().iter().any(|event| matches!(event, Event::Opened(_)))
    }

    pub(crate) fn has_writes(&self) -> bool {
        self.opening.as_ref().is_some_and(|opening| !opening.writes.is_empty())
    }

    /// Whether its writer's next job is anything else than a validator's block.
    pub(crate) fn writes_for_peers(&self) -> bool {
        let next = self.opening.as_ref().and_then(|opening| opening.writes.front());
        next.is_some_and(|write| !write.is_submitted())
    }

    /// Lets a thread do its next piece of work. Returns whether the writer, with nothing to write, has
    /// more of the store's own work to do.
    pub(crate) fn run(&mut self, thread: Thread, rng: &mut SeededRng) -> bool {
        self.run_with(thread, |pool| pool.swap_remove(rng.random_range(0..pool.len())))
    }

    /// The same with jobs in their order. It also returns their events, which the engine has not been told.
    pub(crate) fn run_oldest(&mut self, thread: Thread) -> (bool, Vec<Event>) {
        let earlier = self.inbox.lock().len();
        let has_more = self.run_with(thread, |pool| pool.remove(0));
        (has_more, self.inbox.lock().split_off(earlier))
    }

    /// If a job waits for `thread`: the size of the reply or of the blocks that the oldest is about.
    pub(crate) fn next_job_bytes(&self, thread: Thread) -> Option<usize> {
        match (thread, self.pool.first()) {
            (Thread::Pool, Some(Job::Verify(verify))) => Some(verify.reply_bytes()),
            (Thread::Pool, job) => job.map(|_| 0),
            (Thread::Writer, _) => self.opening.as_ref()?.writes.front().map(Write::block_bytes),
            (Thread::Checkpointer, _) => self.opening.as_ref()?.checkpoint.as_ref().map(|_| 0),
        }
    }

    fn run_with(&mut self, thread: Thread, take: impl FnOnce(&mut Vec<Job>) -> Job) -> bool {
        match (thread, &mut self.opening) {
            (Thread::Pool, _) if !self.pool.is_empty() => match take(&mut self.pool) {
                Job::Verify(verify) => self.access.verify(verify),
                Job::Sketch(sketches) => self.access.sketch(sketches),
                Job::ReadAhead(job) => self.access.read_ahead(job),
                Job::HeaderLog(job) => self.access.use_header_log(job),
                job => unreachable!("{job:?} has a thread of its own"),
            },
            (Thread::Writer, Some(opening)) => match opening.writes.pop_front() {
                Some(write) => {
                    self.supervisor.save_handovers(&self.trust, self.engine.chain());
                    self.supervisor.write(write, || true);
                }
                None => return self.supervisor.maintain(),
            },
            (Thread::Checkpointer, Some(opening)) => {
                if let Some(checkpoint) = opening.checkpoint.take() {
                    self.access.checkpoint(checkpoint);
                }
            }
            _ => {}
        }
        false
    }

    /// Whether the engine has events, or a step is due.
    pub(crate) fn wants_step(&self, now: Duration) -> bool {
        now >= self.step_due || !self.inbox.lock().is_empty()
    }

    /// Gives the engine its events, unless it has none and is resting. Returns a thread for each new job, and what concerns the network.
    pub(crate) fn think(&mut self, now: Now) -> (Vec<Thread>, Vec<Action>) {
        let (mut threads, mut rest) = (Vec::new(), Vec::new());
        if self.inbox.lock().is_empty() && now.monotonic + TICK <= self.step_due {
            return (threads, rest);
        }
        let events = std::mem::take(&mut *self.inbox.lock());
        let actions = self.engine.step(now, events);
        (self.step_due, self.has_news) = (now.monotonic + self.engine.next_step_in(), true);
        for action in actions {
            match (action, &mut self.opening) {
                (
                    Action::Run(
                        job @ (Job::Verify(_)
                        | Job::Sketch(_)
                        | Job::ReadAhead(_)
                        | Job::HeaderLog(_)),
                    ),
                    _,
                ) => {
                    self.pool.push(job);
                    threads.push(Thread::Pool);
                }
                (Action::Run(Job::Write(write)), Some(opening)) => {
                    opening.writes.push_back(write);
                    threads.push(Thread::Writer);
                }
                (Action::Run(Job::Checkpoint(checkpoint)), Some(opening)) => {
                    opening.checkpoint = Some(checkpoint);
                    threads.push(Thread::Checkpointer);
                }
                (Action::Ready(ready), Some(opening)) => {
                    opening.ready.set(ready).ok();
                    self.network.on_serving();
                }
                (Action::NeedPeers(needed), _) => self.network.set_needs_peers(needed),
                (Action::Share { pivot, nodes }, _) => self.access.share(pivot, nodes),
                (Action::Stale, _) => self.network.on_stale(),
                (action, _) => rest.push(action),
            }
        }
        (threads, rest)
    }

    /// Its answer to another node. No time passes while it is made.
    pub(crate) fn answer(&self, Asked { request, encoding, .. }: &Asked) -> Response {
        self.access.answer(self.engine.chain(), request, *encoding, Duration::MAX).into_response()
    }
}

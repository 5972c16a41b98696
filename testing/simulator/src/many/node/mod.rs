//! A machine that runs the real node: its disk, and the [`Process`] on it while it is up.

mod connections;
mod costs;
mod sender;
mod server;
mod threads;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_queue::{Requests, Service};
use larkspur_simfs::SimFs;
use larkspur_sync::{Report, TICK};
use larkspur_wire::{PeerId, Raw};
use rand::Rng;

use self::costs::Work;
use self::sender::Sender;
pub(super) use self::server::{Leeched, block_bytes};
use self::threads::{Kind, Outcome};
use super::wires::{Message, Socket};
use super::{Env, Event};
use crate::node::{Process, Refetch, Settings, Thread};
use crate::setup::Setup;
use crate::timeline::Alarm;

#[derive(Debug)]
pub(super) enum NodeEvent {
    /// It does what it does by the clock, and starts if it should be running.
    Tick,
    /// Its peer manager may be due to be asked.
    Poll,
    /// Its sending queue may be due.
    Send,
    /// The task of this number has had its processor time.
    Done(u64),
    /// A message has arrived, or a connection has ended.
    Read(Socket, Option<Message>),
    Writable(PeerId),
}

pub(super) struct Node {
    place: usize,
    pub(super) disk: SimFs,
    /// Whether a fault keeps it from starting.
    pub(super) is_down: bool,
    paused_since: Option<Duration>,
    running: Option<Running>,
    /// While it is down, what it had fetched.
    refetch: Refetch,
}

/// A node from its start to its end.
pub(super) struct Running {
    place: usize,
    setup: Setup,
    disk: SimFs,
    process: Process,
    sender: Sender,
    /// By [`Service`].
    requests: [Requests<Raw>; 2],
    /// What waits for the network's thread, and what that has sent since its last task.
    unread: Vec<(Socket, Option<Message>)>,
    unpaid: Work,
    /// What its threads are doing, each by its number.
    tasks: Vec<(u64, Kind, Outcome)>,
    /// Whether the store may have work of its own.
    may_compact: bool,
    /// The dials that are under way.
    dials: BTreeSet<PeerId>,
    poll_alarm: Alarm,
    discover_at: Duration,
    /// Each peer's verified bytes, and its heal passes, as of the last report.
    delivered_bytes: BTreeMap<PeerId, u64>,
    heal_passes: u64,
    refetch: Refetch,
}

impl Node {
    pub(super) fn new(place: usize, disk: SimFs) -> Self {
        let refetch = Refetch::default();
        Self { place, disk, is_down: false, paused_since: None, running: None, refetch }
    }

    pub(super) fn running(&self) -> Option<&Running> {
        self.running.as_ref()
    }

    pub(super) fn handle(&mut self, event: NodeEvent, env: &mut Env) {
        if let NodeEvent::Tick = event {
            env.time.after(TICK, Event::Node(self.place, NodeEvent::Tick));
            self.start_or_leave(env);
        }
        let Some(running) = &mut self.running else {
            if let NodeEvent::Read(socket, _) = event {
                env.wires.close(socket, &mut env.time);
            }
            return;
        };
        match event {
            NodeEvent::Tick if self.paused_since.is_some() => {}
            NodeEvent::Tick => running.tick(env),
            NodeEvent::Poll => running.poll(env),
            NodeEvent::Send => running.sender.on_alarm(env),
            NodeEvent::Done(number) => running.finish(number, env),
            NodeEvent::Read(socket, message) => running.unread.push((socket, message)),
            NodeEvent::Writable(peer) => running.sender.on_writable(peer, env),
        }
        if self.paused_since.is_none() {
            running.dispatch(env);
        }
    }

    fn start_or_leave(&mut self, env: &mut Env) {
        let has_joined = env.figures.nodes[self.place].synced_at.is_some();
        if has_joined && !env.plan.machines[self.place].stays {
            self.kill(env);
        } else if self.running.is_none() && !self.is_down {
            match self.start(env) {
                Ok(running) => self.running = Some(running),
                Err(error) => env.judge(self.place, Err(error.into())),
            }
        }
    }

    fn start(&mut self, env: &mut Env) -> larkspur_store::Result<Running> {
        let (place, (engine_seed, peers_seed)) = (self.place, env.time.rng().random());
        env.trace(place, format_args!("starts"));
        let setup = env.plan.setup_of(&env.plan.machines[place], engine_seed);
        let settings = Settings {
            network: env.chain.network.clone(),
            give_up_blocks: Vec::new(),
            named_peers: 0,
            id: env.ids[place],
            peers_seed,
        };
        let mut process = Process::start(&self.disk, &setup, settings, env.time.now())?;
        process.network_mut().set_own_contact(env.plan.contact(place));
        Ok(Running {
            process,
            place,
            setup,
            disk: self.disk.clone(),
            sender: Sender::new(place),
            requests: [Service::Blocks, Service::State].map(Requests::new),
            unread: Vec::new(),
            unpaid: Work::default(),
            tasks: Vec::new(),
            may_compact: false,
            dials: BTreeSet::new(),
            poll_alarm: Alarm::default(),
            discover_at: Duration::ZERO,
            delivered_bytes: BTreeMap::new(),
            heal_passes: 0,
            refetch: std::mem::take(&mut self.refetch),
        })
    }

    /// Stops its threads, or lets them go on.
    pub(super) fn set_paused(&mut self, is_paused: bool, now: Duration) {
        if let Some((since, running)) = self.paused_since.zip(self.running.as_mut()) {
            running.refetch.on_resumed(since, now);
        }
        self.paused_since = is_paused.then_some(now);
    }

    /// Ends its process, if it has one.
    pub(super) fn kill(&mut self, env: &mut Env) {
        if let Some(Running { mut refetch, setup, .. }) = self.running.take() {
            refetch.on_stopped(Duration::ZERO, &setup, env.time.now());
            self.refetch = refetch;
            env.wires.close_all(self.place, &mut env.time);
        }
    }

    /// Gives it an empty disk. It must be down.
    pub(super) fn wipe(&mut self) {
        self.disk = SimFs::default();
        self.refetch.on_data_destroyed();
    }
}

impl Running {
    pub(super) fn peers(&self) -> usize {
        self.sender.peers()
    }

    #[cfg(test)]
    pub(super) fn reader(&self) -> Option<larkspur_store::Reader> {
        Some(self.process.store()?.reader().clone())
    }

    pub(super) fn report(&self) -> Report {
        self.process.engine().report()
    }

    fn tick(&mut self, env: &mut Env) {
        self.tend_store(env);
        self.pass_on_report(env);
        self.discover(env);
        if self.busy(Kind::Store(Thread::Writer)) == 0 {
            self.watch(env);
        }
    }

    /// Closes the store if that is to be opened again, once no thread uses it, and opens it when that is due.
    fn tend_store(&mut self, env: &mut Env) {
        let (process, now) = (&mut self.process, env.time.now());
        let is_in_use = self.tasks.iter().any(|(_, kind, _)| matches!(kind, Kind::Store(_)));
        if let Some(failure) = process.access().failure() {
            env.judge(self.place, Err(failure.into()));
        }
        if !is_in_use && process.is_rolling_back() {
            process.close(now);
            self.refetch.on_store_closed(now);
        }
        if process.open(now, Duration::ZERO) {
            process.read_files(now);
            self.may_compact = true;
        }
    }

    /// Tells the peer manager and the sending queue what the engine has learnt.
    fn pass_on_report(&mut self, env: &mut Env) {
        let now = env.time.now();
        let Some(report) = self.process.report_to_network(now) else { return };
        for peer in &report.peers {
            let before = self.delivered_bytes.insert(peer.id, peer.delivered_bytes);
            if peer.delivered_bytes > before.unwrap_or(0) {
                self.sender.queue.handle_verified(peer.id, now);
            }
        }
        if let Some(head) = &report.head {
            self.sender.queue.handle_head(head.number);
            if self.process.network_mut().has_synced() {
                self.sender.queue.handle_synced();
            }
        }
        let before = std::mem::replace(&mut self.heal_passes, report.progress.heal_passes);
        env.figures.nodes[self.place].heal_passes += self.heal_passes.saturating_sub(before);
        self.check_backlog(&report, env);
    }
}

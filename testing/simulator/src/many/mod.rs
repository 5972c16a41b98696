//! Hundreds of real nodes in virtual time, to show what they do to each other.
//!
//! Each runs the real engine, supervisor, store, server, peer manager and sending queue. What is modelled
//! is what they compete for: links and processors. A [`Plan`] decides everything, so
//! it repeats exactly. Machines reach each other only through the wires.

mod bad_peers;
mod env;
mod faults;
mod feed;
mod figures;
mod greed;
mod node;
mod plan;
mod processor;
mod tcp;
#[cfg(test)]
mod tests;
mod wires;

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_simfs::SimFs;
use larkspur_state::{Genesis, Model, Validators};
use larkspur_sync::Report;

use self::bad_peers::{BadEvent, BadPeers};
use self::env::Env;
pub use self::faults::Fault;
use self::faults::FaultEvent;
use self::feed::{Feed, FeedEvent};
pub use self::figures::{BlockFigures, Figures, NodeFigures};
use self::node::{Node, NodeEvent};
pub use self::plan::{Access, Machine, Plan};
use self::wires::{Message, Readiness, Socket, WireEvent};
use crate::chain::Chain;
use crate::timeline::Timeline;
use crate::world::describe;

/// The most machines that a plan may have, since each is known by a port.
pub const MAX_MACHINES: usize = 30_000;

type Time = Timeline<Event>;

#[derive(Debug)]
enum Event {
    Wire(WireEvent),
    /// The owner of this socket learns that its connection has ended.
    Closed(Socket),
    /// The processor of this index may have finished a task.
    Processor(usize),
    Node(usize, NodeEvent),
    Bad(BadEvent),
    Feed(FeedEvent),
    NewBlock,
    Fault(FaultEvent),
}

/// Builds the network of `plan`, lets its peers find each other, and hands it to `script` as the clock starts.
/// Afterwards the disk of every node that is synced is checked whole.
pub fn simulate(
    plan: Plan,
    script: impl FnOnce(&mut World) + Send,
) -> larkspur_store::Result<Figures> {
    assert!(plan.machines.len() <= MAX_MACHINES, "the plan has too many machines");
    crate::on_one_thread(|| {
        let mut world = World::new(plan)?;
        world.run_until(Duration::ZERO);
        world.env.figures.on_started();
        script(&mut world);
        for running in world.nodes.iter().flatten().filter_map(Node::running) {
            running.audit(&mut world.env);
        }
        Ok(world.env.figures)
    })
}

/// A network that is being simulated.
pub struct World {
    env: Env,
    /// By place. A bad peer has none.
    nodes: Vec<Option<Node>>,
    bad: BadPeers,
    feed: Feed,
    /// The places that have a fault, and when each ends.
    faults_end: BTreeMap<usize, Option<Duration>>,
}

/// A real node at one moment.
#[derive(Debug)]
pub struct Status {
    /// Whether it says that it is synced.
    pub is_synced: bool,
    /// How many roots it lacks, if it has held any.
    pub lag: Option<u64>,
    /// How many peers it has.
    pub peers: usize,
    /// What its engine says.
    pub report: Report,
}

impl World {
    fn new(plan: Plan) -> larkspur_store::Result<Self> {
        let (setup, genesis, disk) =
            (plan.setup(), Genesis::new(plan.seed, &plan.state), SimFs::default());
        let mut store = disk.open_store(setup.store.clone())?;
        let first_state = genesis.import(&mut store, &drop)?;
        store.declare(Validators::new(plan.seed, &plan.chain).first(first_state.root))?;
        store.close()?;
        let feed = Feed::new(&plan, Model::new(genesis, &plan.chain));
        let mut env = Env::new(plan, Chain::of_disk(&setup, &disk)?, first_state.flat_bytes);
        let Env { plan, time, started_at, .. } = &mut env;
        time.after(Duration::ZERO, Event::Feed(FeedEvent::Block));
        time.after(Duration::from_secs(1), Event::Feed(FeedEvent::Seat));
        let mut nodes = Vec::new();
        for (place, machine) in plan.machines.iter().enumerate() {
            let start =
                machine.joins_at.map_or_else(|| time.some_millis(512..1024), |at| *started_at + at);
            if machine.is_real() {
                let disk = if machine.has_first_state { disk.copy() } else { SimFs::default() };
                nodes.push(Some(Node::new(place, disk)));
                time.at(start, Event::Node(place, NodeEvent::Tick));
            } else {
                nodes.push(None);
                time.at(start, Event::Bad(BadEvent::Pester(place)));
            }
        }
        let bad = BadPeers::new(plan, time);
        Ok(Self { env, nodes, bad, feed, faults_end: BTreeMap::new() })
    }

    /// The time since the clock started.
    pub fn now(&self) -> Duration {
        self.env.clock()
    }

    /// What has been measured so far.
    pub fn figures(&self) -> &Figures {
        &self.env.figures
    }

    /// The real node at `place`, if it is running.
    pub fn status(&self, place: usize) -> Option<Status> {
        let running = self.nodes.get(place)?.as_ref()?.running()?;
        let figures = &self.figures().nodes[place];
        Some(Status {
            is_synced: running.synced(&self.env).is_some(),
            lag: (!figures.reached_at.is_empty())
                .then(|| figures.lag(self.env.chain.head().number)),
            peers: running.peers(),
            report: running.report(),
        })
    }

    /// Prints from now on every message to or from the machine at `place`, and each root that it reaches.
    pub fn trace(&mut self, place: usize) {
        self.env.traced = Some(place);
    }

    /// Has `fault` strike the machine at `place` now, or when the one that it has ends.
    pub fn strike(&mut self, place: usize, fault: Fault, lasts: Option<Duration>) {
        self.handle_fault(FaultEvent::Strike(place, fault, lasts));
    }

    /// Runs all that happens before the clock shows `time`.
    pub fn run_until(&mut self, time: Duration) {
        while let Some(event) = self.env.time.advance_until(self.env.started_at + time) {
            self.handle(event);
        }
    }

    fn handle(&mut self, event: Event) {
        let env = &mut self.env;
        match event {
            Event::Wire(event) => match env.wires.handle(event, &mut env.time) {
                Some(Readiness::Readable(socket)) => {
                    while let Some(message) = self.env.wires.read(socket) {
                        self.record(socket, &message);
                        self.deliver(socket, Some(message));
                    }
                }
                Some(Readiness::Writable(it)) => self.tell(it.own, NodeEvent::Writable(it.id)),
                None => {}
            },
            Event::Closed(socket) => {
                env.trace(socket.own, format_args!("loses {}", socket.other));
                self.deliver(socket, None);
            }
            Event::Processor(index) => {
                for (place, number) in env.finish_tasks(index) {
                    self.tell(place, NodeEvent::Done(number));
                }
            }
            Event::Node(place, event) => self.tell(place, event),
            Event::Bad(event) => self.bad.handle(event, env),
            Event::Feed(event) => self.feed.handle(event, env),
            Event::NewBlock => {
                self.bad.on_block(env);
                self.nodes.iter().flatten().for_each(|node| node.disk.free_removed());
            }
            Event::Fault(event) => self.handle_fault(event),
        }
    }

    fn tell(&mut self, place: usize, event: NodeEvent) {
        if let Some(Some(node)) = self.nodes.get_mut(place) {
            node.handle(event, &mut self.env);
        }
    }

    fn deliver(&mut self, socket: Socket, message: Option<Message>) {
        match self.nodes.get_mut(socket.own) {
            Some(Some(node)) => node.handle(NodeEvent::Read(socket, message), &mut self.env),
            Some(None) => self.bad.read(socket, message, &mut self.env),
            None => self.feed.read(socket, message, &mut self.env),
        }
    }

    fn record(&mut self, Socket { own: to, other: from, .. }: Socket, message: &Message) {
        let env = &mut self.env;
        let block_bytes = match message {
            Message::Data(_, bytes) if env.plan.is_real(to) => *bytes as u64,
            _ => 0,
        };
        if let Some(receiver) = env.figures.nodes.get_mut(to) {
            receiver.bytes_in += message.bytes() as u64;
            receiver.block_bytes_in += block_bytes;
            let site = |place| env.plan.machines.get(place).and_then(|it: &Machine| it.site);
            if site(to).is_some() && site(to) != site(from) {
                receiver.site_bytes_in += message.bytes() as u64;
                receiver.site_block_bytes_in += block_bytes;
            }
        }
        if let Some(sender) = env.figures.nodes.get_mut(from) {
            sender.bytes_out += message.bytes() as u64;
            sender.block_bytes_out += block_bytes;
        }
        if env.traced.is_some_and(|traced| traced == to || traced == from) {
            let text = match message {
                Message::Data(raw, _) => describe(raw),
                handshake => format!("{handshake:?}"),
            };
            env.trace(to, format_args!("gets from {from}: {text:.200}"));
            env.trace(from, format_args!("has sent to {to}: {text:.200}"));
        }
    }
}

//! A scenario's first join on infinitely fast machines: the real engine, store, serving code and
//! liars, with only the links costing time. It shows what the scheduler and the protocol waste,
//! the same on every run and however busy this machine is. Faults and discovery are left out.
//!
//!     cargo run --release --example ideal_join -- testing/scenarios/treadmill.toml
//!
//! It also says how much processor time each side took. To measure a heal alone:
//!
//!     cargo run --release --example ideal_join -- testing/scenarios/returning.toml --changed 0.01

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use larkspur::Settings;
use larkspur_adversary::lies::{Act, Asked, Liar, Replica, Victim};
use larkspur_chain::{Block, TrustedHeader};
use larkspur_lab::chain::Validators;
use larkspur_lab::scenario::{Behaviour, Chain, Rate, Scenario};
use larkspur_state::{Base, clone_store};
use larkspur_store::{Options, Store};
use larkspur_sync::{
    Action, Config, Connection, Engine, Event, Now, PeerId, REPLY_TIMEOUT, Reputation, Resume,
    Subnet,
};
use larkspur_wire::{Raw, Request};
use rustix::time::{ClockId, clock_gettime};

/// The node's own allocator, so that processor times compare.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STEP: Duration = Duration::from_millis(5);

/// How long a peer that hung up, or was dropped for a lie, stays away.
const AWAY: Duration = Duration::from_secs(4);

/// What framing adds to a message.
const FRAME_BYTES: f64 = 24.0;

#[derive(Parser)]
struct Args {
    scenario: PathBuf,
    /// Multiplies the size of the state
    #[arg(long, default_value = "1")]
    scale: f64,
    /// This scenario's entry in the lab's cache, to save making the state
    #[arg(long)]
    base: Option<PathBuf>,
    /// Start the joiner on the first state, after this share of the leaves has changed and those
    /// blocks are gone. Later blocks are empty
    #[arg(long, value_name = "SHARE")]
    changed: Option<f64>,
    /// Print the joiner's progress every second
    #[arg(long)]
    trace: bool,
    #[command(flatten)]
    settings: Settings,
}

struct Peer {
    liar: Liar,
    uplink: f64,
    one_way: Duration,
    /// Its connection, or else when it comes back.
    connection: Result<PeerId, Duration>,
    /// What it has yet to send, and the bytes left of each.
    sending: VecDeque<(Raw, f64)>,
}

enum Due {
    Request(usize, Raw),
    Acts(usize, Vec<Act>),
    Event(Event),
}

struct World {
    now: Duration,
    engine: Engine,
    /// What the engine has yet to be told.
    events: Vec<Event>,
    store: Store,
    replica: Replica,
    peers: Vec<Peer>,
    /// By time and order, each with the connection that it belongs to.
    due: BTreeMap<(Duration, u64), (Option<PeerId>, Due)>,
    count: u64,
    /// Bytes that crossed the joiner's link, by message code.
    received: BTreeMap<String, f64>,
    sent: BTreeMap<String, f64>,
    /// The rate of the joiner's uplink, and when all that it has sent will have left.
    uplink: f64,
    sent_by: Duration,
    /// The processor time of the joiner, and of those who serve it.
    joining_seconds: f64,
    serving_seconds: f64,
    nearly_done: bool,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let scenario = Scenario::load(&args.scenario, args.scale)?;
    let scratch = tempfile::tempdir()?;
    let served = scratch.path().join("served");
    let base: Base = match &args.base {
        Some(cached) => {
            clone_store(&cached.join("state"), &served)?;
            serde_json::from_slice(&std::fs::read(cached.join("base.json"))?)?
        }
        None => scenario.generate(&served, &|_| {})?,
    };
    let joiner = scenario.joiners.first().context("there is no joiner")?;
    let joined = scratch.path().join("joined");
    if joiner.from_backup || args.changed.is_some() {
        clone_store(&served, &joined)?;
    }
    let validators = Validators::new(scenario.seed, &scenario.chain);
    let options = Options { retained_roots: scenario.chain.retained_roots, ..Options::default() };
    let Settings { plain_snap, roll_forward, .. } = args.settings;
    let config = Config {
        packed: !plain_snap,
        roll_forward,
        seed: scenario.seed,
        ..Config::new(validators.network().clone())
    };
    let replica = Replica::new(
        Store::open(served, options.clone())?,
        options.retained_roots,
        validators.clone(),
    );
    let mut world = World::new(&scenario, config, Store::open(joined, options)?, replica);

    let downlink = rate(joiner.downlink);
    world.uplink = rate(joiner.uplink);
    let honest = world.peers.iter().filter(|peer| peer.liar.behaviour() == Behaviour::Honest);
    let wire = base.flat_bytes as f64 / downlink.min(honest.map(|peer| peer.uplink).sum());
    let (mut model, mut head) = (scenario.model(), validators.first(base.root));
    let Chain { root_interval, retained_roots, changes_per_root, .. } = scenario.chain;
    let changing =
        args.changed.map(|share| (share * base.leaves as f64 / changes_per_root as f64) as u64);
    let missed = match changing {
        Some(blocks) => blocks + u64::from(retained_roots),
        None if joiner.from_backup => joiner.start.div_duration_f64(root_interval) as u64,
        None => 0,
    };
    let mut traced = 0.0;
    while head.number < missed
        || world.store.head().is_none_or(|ours| ours.number + 8 < head.number)
    {
        ensure!(world.now < scenario.timeout, "not synced after {:?}", world.now);
        while world.now >= root_interval * head.number.saturating_sub(missed) as u32 {
            let changes = changing.is_none_or(|blocks| head.number < blocks);
            let block = if changes { model.advance() } else { Block::default() };
            head = world.next_block(block, &validators, &head)?;
        }
        world.nearly_done = world.store.stored_bytes() > base.flat_bytes / 100 * 85;
        world.step(downlink)?;
        if args.trace && world.now.subsec_millis() == 0 {
            traced = world.trace(traced);
        }
    }
    let (seconds, progress) = (world.now.as_secs_f64(), world.engine.report().progress);
    println!("MB of {:.1} received: {}", base.flat_bytes as f64 / 1e6, megabytes(&world.received));
    println!("MB sent: {}", megabytes(&world.sent));
    println!("CPU: {:.1} s joining, {:.1} s serving", world.joining_seconds, world.serving_seconds);
    println!(
        "{seconds:.1} s, wire ratio {:.3}; received {:.3} of flat; healed {:.1} MB in {:.1} s and {} passes",
        seconds / wire,
        world.received.values().sum::<f64>() / base.flat_bytes as f64,
        progress.heal_bytes as f64 / 1e6,
        progress.heal_seconds,
        progress.heal_passes,
    );
    Ok(())
}

fn megabytes(by_message: &BTreeMap<String, f64>) -> String {
    let each = by_message.iter().map(|(code, bytes)| format!("{code} {:.1}", bytes / 1e6));
    format!("{:.1} ({})", by_message.values().sum::<f64>() / 1e6, Vec::from_iter(each).join(", "))
}

/// Adds to `seconds` the processor time that `work` takes, on whatever threads.
fn timed<T>(seconds: &mut f64, work: impl FnOnce() -> T) -> T {
    let before = clock_gettime(ClockId::ProcessCPUTime);
    let result = work();
    let spent = clock_gettime(ClockId::ProcessCPUTime) - before;
    *seconds += spent.tv_sec as f64 + spent.tv_nsec as f64 / 1e9;
    result
}

fn rate(limit: Option<Rate>) -> f64 {
    limit.map_or(1e10, |rate| rate.bytes_per_second() as f64)
}

impl World {
    fn new(scenario: &Scenario, config: Config, store: Store, replica: Replica) -> Self {
        let each = scenario.peers.iter().flat_map(|group| (0..group.count).map(move |_| group));
        let peers = each.zip(scenario.seed..).map(|(group, seed)| {
            // All peers share one state, so none can be behind it or beside it.
            let apart = matches!(group.behaviour, Behaviour::Stale | Behaviour::Forger);
            Peer {
                liar: Liar::new(
                    if apart { Behaviour::Refuser } else { group.behaviour },
                    seed,
                    1 << 20,
                ),
                uplink: rate(group.uplink),
                one_way: group.rtt / 2,
                connection: Err(group.rtt * 4),
                sending: VecDeque::new(),
            }
        });
        let (now, due, count, received, nearly_done) = Default::default();
        Self {
            now,
            engine: Engine::new(config),
            events: vec![Event::Opened(Resume::of(&store))],
            store,
            replica,
            peers: peers.collect(),
            due,
            count,
            received,
            sent: BTreeMap::new(),
            uplink: rate(None),
            sent_by: now,
            joining_seconds: 0.0,
            serving_seconds: 0.0,
            nearly_done,
        }
    }

    fn next_block(
        &mut self,
        block: Block,
        by: &Validators,
        head: &TrustedHeader,
    ) -> Result<TrustedHeader> {
        let bytes = block.encode();
        let head = by.next(head, 0, self.replica.root_after(&block)?, &bytes);
        self.replica.follow(vec![block], &head, false)?;
        (0..self.peers.len()).for_each(|index| self.announce(index));
        Ok(head)
    }

    fn announce(&mut self, index: usize) {
        let peer = &mut self.peers[index];
        let (Ok(id), one_way) = (peer.connection, peer.one_way) else { return };
        for gossip in peer.liar.announce(&self.replica) {
            self.later(one_way, Some(id), Due::Event(Event::Message(id, gossip.encode())));
        }
    }

    fn later(&mut self, after: Duration, on: Option<PeerId>, what: Due) {
        self.count += 1;
        self.due.insert((self.now + after, self.count), (on, what));
    }

    fn index_of(&self, id: PeerId) -> Option<usize> {
        self.peers.iter().position(|peer| peer.connection == Ok(id))
    }

    fn hang_up(&mut self, index: usize) {
        let peer = &mut self.peers[index];
        peer.sending.clear();
        if let Ok(id) = std::mem::replace(&mut peer.connection, Err(self.now + AWAY)) {
            self.events.push(Event::Disconnected(id));
        }
    }

    fn step(&mut self, downlink: f64) -> Result<()> {
        self.now += STEP;
        for index in 0..self.peers.len() {
            if self.peers[index].connection.is_err_and(|back| back <= self.now) {
                self.count += 1;
                self.peers[index].connection = Ok(self.count);
                let subnet = Subnet::of([10, (index >> 8) as u8, index as u8, 1].into());
                let connection = Connection { lark: true, subnet, dialled: true };
                self.events.push(Event::Connected(self.count, connection));
                self.announce(index);
            }
        }
        self.carry(downlink);
        while let Some(next) = self.due.first_entry().filter(|next| next.key().0 <= self.now) {
            let (on, what) = next.remove();
            if on.is_none_or(|id| self.index_of(id).is_some()) {
                self.happen(on, what)?;
            }
        }
        // Every header here has the timestamp zero.
        let now = Now { monotonic: self.now, unix_ms: 0 };
        let actions =
            timed(&mut self.joining_seconds, || self.engine.step(now, self.events.drain(..)));
        actions.into_iter().try_for_each(|action| self.act(action))
    }

    /// Shares the joiner's link equally among the peers that can use their share.
    fn carry(&mut self, downlink: f64) {
        let wants = |peer: &Peer| {
            peer.sending
                .iter()
                .map(|(_, left)| left)
                .sum::<f64>()
                .min(peer.uplink * STEP.as_secs_f64())
        };
        let mut wanted: Vec<_> = self.peers.iter().map(wants).enumerate().collect();
        wanted.sort_by(|a, b| a.1.total_cmp(&b.1));
        let (mut room, count) = (downlink * STEP.as_secs_f64(), wanted.len());
        for (served, (index, wanted)) in wanted.into_iter().enumerate() {
            let mut share = wanted.min(room / (count - served) as f64) + 1e-6;
            room -= share;
            while let Some((raw, left)) = self.peers[index].sending.front_mut() {
                let sent = share.min(*left);
                (share, *left) = (share - sent, *left - sent);
                *self.received.entry(format!("{:?}/{}", raw.protocol, raw.code)).or_default() +=
                    sent;
                let peer = &mut self.peers[index];
                let done = peer.sending.pop_front_if(|(_, left)| *left <= 0.0);
                let (Some((raw, _)), Ok(id), one_way) = (done, peer.connection, peer.one_way)
                else {
                    break;
                };
                self.later(one_way, Some(id), Due::Event(Event::Message(id, raw)));
            }
        }
    }

    fn happen(&mut self, on: Option<PeerId>, what: Due) -> Result<()> {
        match what {
            Due::Event(event) => self.events.push(event),
            Due::Request(index, raw) => {
                let Ok((id, encoding, request)) = Request::decode(&raw) else { return Ok(()) };
                let victim = Victim { nearly_done: self.nearly_done, patience: REPLY_TIMEOUT };
                let (liar, asked) = (&mut self.peers[index].liar, Asked { id, encoding, request });
                let plan =
                    timed(&mut self.serving_seconds, || liar.answer(&asked, victim, &self.replica));
                self.later(plan.after, on, Due::Acts(index, plan.acts));
            }
            Due::Acts(index, acts) => {
                for act in acts {
                    match act {
                        Act::Send(raw) => {
                            let bytes = raw.payload.len() as f64 + FRAME_BYTES;
                            self.peers[index].sending.push_back((raw, bytes));
                        }
                        _ => self.hang_up(index),
                    }
                }
            }
        }
        Ok(())
    }

    fn act(&mut self, action: Action) -> Result<()> {
        let done = match action {
            Action::Run(job) => timed(&mut self.joining_seconds, || job.run(&mut self.store))?,
            Action::Send(id, raw) => {
                let Some(index) = self.index_of(id) else { return Ok(()) };
                let bytes = raw.payload.len() as f64 + FRAME_BYTES;
                *self.sent.entry(format!("{:?}/{}", raw.protocol, raw.code)).or_default() += bytes;
                self.sent_by =
                    self.sent_by.max(self.now) + Duration::from_secs_f64(bytes / self.uplink);
                let delay = self.sent_by - self.now + self.peers[index].one_way;
                self.later(delay, Some(id), Due::Request(index, raw));
                return Ok(());
            }
            Action::ReportPeer(id, Reputation::Liar) => {
                self.index_of(id).into_iter().for_each(|index| self.hang_up(index));
                return Ok(());
            }
            Action::ReportPeer(..)
            | Action::Blame(..)
            | Action::NeedPeers(_)
            | Action::Ready(_) => return Ok(()),
        };
        self.later(STEP, None, Due::Event(done));
        Ok(())
    }

    /// Prints a line, and returns the bytes received so far.
    fn trace(&self, before: f64) -> f64 {
        let (received, progress) =
            (self.received.values().sum::<f64>(), self.engine.report().progress);
        println!(
            "{:>4} s {:>7.1} Mbit/s {:?}: {:.1} MB verified, {} pivots, {} debts, {:.1} MB healed, pass {}, {} nodes pending",
            self.now.as_secs(),
            (received - before) * 8e-6,
            progress.phase,
            progress.verified_bytes as f64 / 1e6,
            progress.pivots,
            progress.debts,
            progress.heal_bytes as f64 / 1e6,
            progress.heal_passes,
            progress.heal_pending,
        );
        received
    }
}

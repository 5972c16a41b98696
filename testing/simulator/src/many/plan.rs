//! What a network of many nodes is made of. Rates are in bytes a second, and `None` is no limit.

use std::net::IpAddr;
use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_adversary::gang::Strategy;
use larkspur_net::Contact;
use larkspur_state::spec;
use larkspur_store::Options;
use larkspur_sync::RollForward;
use larkspur_wire::Host;

use crate::links::identity;
use crate::setup::{PeerSetup, Setup, Timed};

/// No limit of a node is shrunk to less than this, which is eight pages.
const LEAST_LIMIT_BYTES: usize = 256 << 10;

/// A network to be simulated.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Decides the state, the blocks, and every choice that a node makes by chance.
    pub seed: u64,
    /// The first state.
    pub state: spec::State,
    /// How it changes.
    pub chain: spec::Chain,
    /// What each block carries besides its changes. These bytes load the links, and take the
    /// simulator a fiftieth of the time that changes do.
    pub padding_bytes: usize,
    /// All nodes, good and bad. Each is known by its place here, and the chain by the place after them.
    pub machines: Vec<Machine>,
    /// Links that several machines share. Among themselves those have no limit and no delay.
    pub sites: Vec<Access>,
    /// What those that are a gang do.
    pub gang: Strategy,
    /// How long a packet may wait at a limited link before the next is dropped.
    pub buffer: Duration,
    /// The cores of one host that runs all real nodes, in place of each one's own.
    pub shared_cores: Option<f64>,
    /// How many bytes each byte stands for when a processor works on it. See [`Self::shrink`].
    pub byte_weight: f64,
    /// Whether the sending queues learn what TCP knows. Otherwise they find no rate, and hold nothing back.
    pub is_paced: bool,
}

/// A link to the rest of the network.
#[derive(Clone, Copy, Debug, Default)]
pub struct Access {
    /// How fast it sends.
    pub uplink: Option<u64>,
    /// How fast it receives.
    pub downlink: Option<u64>,
}

/// One node.
#[derive(Clone, Debug)]
pub struct Machine {
    /// An honest one runs the real node.
    pub behaviour: Behaviour,
    /// A bad one is honest until then.
    pub turns_after: Duration,
    /// When it starts, if it is a joiner. Any other is up before the clock starts.
    pub joins_at: Option<Duration>,
    /// Whether it starts with the first state on its disk.
    pub has_first_state: bool,
    /// Whether it stays once it is synced.
    pub stays: bool,
    /// Its address, unless it has a subnet to itself.
    pub ip: Option<IpAddr>,
    /// Whether it can be dialled.
    pub is_reachable: bool,
    /// Its own link.
    pub access: Access,
    /// The place of its site, if it is in one.
    pub site: Option<usize>,
    /// Two machines are as far apart as the greater of theirs.
    pub round_trip: Duration,
    /// Its processor. A share of one core makes every job take longer.
    pub cores: f64,
    /// As for `larkspur run`.
    pub max_peers: usize,
    /// The same, if not the chain's.
    pub retained_roots: Option<u32>,
    /// The same, if not the default.
    pub checkpoint_bytes: Option<u64>,
    /// The same.
    pub checkpoint_interval: Option<Duration>,
    /// As for `larkspur run`.
    pub roll_forward: RollForward,
}

impl Default for Machine {
    /// An honest node that holds the state at the start, and has an unlimited link.
    fn default() -> Self {
        Self {
            behaviour: Behaviour::Honest,
            turns_after: Duration::ZERO,
            joins_at: None,
            has_first_state: true,
            stays: true,
            ip: None,
            is_reachable: true,
            access: Access::default(),
            site: None,
            round_trip: Duration::ZERO,
            cores: 2.0,
            max_peers: 50,
            retained_roots: None,
            checkpoint_bytes: None,
            checkpoint_interval: None,
            roll_forward: RollForward::default(),
        }
    }
}

impl Machine {
    /// Whether it runs the real node.
    pub fn is_real(&self) -> bool {
        self.behaviour == Behaviour::Honest
    }
}

impl Plan {
    /// These `machines`, behind the buffers of home routers.
    pub fn new(seed: u64, state: spec::State, chain: spec::Chain, machines: Vec<Machine>) -> Self {
        Self {
            seed,
            state,
            chain,
            padding_bytes: 0,
            machines,
            sites: Vec::new(),
            gang: Strategy::of_the_lab(),
            buffer: Duration::from_millis(200),
            shared_cores: None,
            byte_weight: 1.0,
            is_paced: true,
        }
    }

    /// Multiplies the blocks, the links' rates, the nodes' limits and the processors' speed with data by
    /// `factor`. With a state that is as much smaller, everything takes about as long as before.
    pub fn shrink(&mut self, factor: f64) {
        let shrunk = |size: u64| ((size as f64 * factor) as u64).max(size.min(1));
        self.chain.changes_per_root = shrunk(self.chain.changes_per_root.into()) as u32;
        self.padding_bytes = shrunk(self.padding_bytes as u64) as usize;
        self.byte_weight /= factor;
        for access in self.machines.iter_mut().map(|it| &mut it.access).chain(&mut self.sites) {
            access.uplink = access.uplink.map(shrunk);
            access.downlink = access.downlink.map(shrunk);
        }
    }

    /// The place of the chain.
    pub(super) fn feed(&self) -> usize {
        self.machines.len()
    }

    pub(super) fn is_real(&self, place: usize) -> bool {
        self.machines.get(place).is_some_and(Machine::is_real)
    }

    /// Whether it is a real node or the chain.
    pub(super) fn is_honest(&self, place: usize) -> bool {
        self.machines.get(place).is_none_or(Machine::is_real)
    }

    pub(super) fn contact(&self, place: usize) -> Contact {
        let own_subnet = [12, (place >> 8) as u8, place as u8, 1].into();
        let ip = self.machines.get(place).and_then(|it| it.ip).unwrap_or(own_subnet);
        let mut contact = identity(place as u16);
        contact.addr.set_ip(ip);
        contact
    }

    pub(super) fn host(&self, place: usize) -> Host {
        Host::of(self.contact(place).addr.ip())
    }

    /// The settings of the chain and of the bad peers.
    pub(super) fn setup(&self) -> Setup {
        let bad = self.machines.iter().filter(|machine| !machine.is_real());
        let peer = |machine: &Machine| PeerSetup {
            behaviour: machine.behaviour,
            turns_after: machine.turns_after,
            lark: true,
            round_trip: machine.round_trip,
            bytes_per_second: u32::MAX,
            lag: Duration::ZERO,
            window: machine.retained_roots.unwrap_or(self.chain.retained_roots),
            has_blocks: true,
        };
        Setup { peers: bad.map(peer).collect(), ..self.setup_of(&Machine::default(), self.seed) }
    }

    /// The settings of a real node, whose engine draws from `seed`.
    pub(super) fn setup_of(&self, machine: &Machine, seed: u64) -> Setup {
        let timed = Timed {
            downlink: u32::MAX,
            uplink: None,
            roll_forward: machine.roll_forward,
            gang_dials_after: Duration::ZERO,
        };
        let full = Setup::of_scenario(seed, &self.chain, timed);
        let shrunk = |bytes: usize| {
            ((bytes as f64 / self.byte_weight) as usize).max(bytes.min(LEAST_LIMIT_BYTES))
        };
        let checkpoint_bytes = machine.checkpoint_bytes.map(|bytes| bytes as usize);
        Setup {
            max_peers: machine.max_peers,
            checkpoint_bytes: shrunk(checkpoint_bytes.unwrap_or(full.checkpoint_bytes)),
            checkpoint_interval: machine.checkpoint_interval.unwrap_or(full.checkpoint_interval),
            block_cache_bytes: shrunk(full.block_cache_bytes),
            store: Options {
                retained_roots: machine.retained_roots.unwrap_or(self.chain.retained_roots),
                retained_blocks: self.chain.retained_roots.into(),
                history_bytes: shrunk(full.store.history_bytes),
                heal_bytes: shrunk(full.store.heal_bytes),
                file_bytes: shrunk(full.store.file_bytes as usize) as u64,
                slack_bytes: shrunk(full.store.slack_bytes as usize) as u64,
                ..full.store
            },
            ..full
        }
    }
}

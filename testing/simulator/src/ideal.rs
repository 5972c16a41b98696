//! One join of a scenario's state on infinitely fast machines, with only the links costing time.
//!
//! It shows what the scheduler and the protocol waste, the same on every run and however busy this
//! machine is. There are no faults, and no checks but the node's own. The joiner's disk is in memory.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_adversary::gang::Strategy;
use larkspur_simfs::SimFs;
use larkspur_state::{Model, spec};
use larkspur_store::Store;
use larkspur_sync::{Progress, RollForward};
use rustix::time::{ClockId, clock_gettime};

use crate::chain::Chain;
use crate::promises::Violation;
use crate::setup::{PeerSetup, Setup, Timed};
use crate::world::{Side, World};

/// A join to be measured. Rates are in bytes a second.
pub struct Join {
    /// The seed of the scenario.
    pub seed: u64,
    /// Its state and blocks.
    pub model: Model,
    /// Its `[chain]` table.
    pub chain: spec::Chain,
    /// A store that holds its first state, from which all peers answer.
    pub served: Store,
    /// Each peer's behaviour, uplink and round trip.
    pub peers: Vec<(Behaviour, u32, Duration)>,
    /// What those of them that are a gang do.
    pub gang: Strategy,
    /// How fast the joiner can receive.
    pub downlink: u32,
    /// How fast it can send.
    pub uplink: u32,
    /// How many peers it may have at once.
    pub max_peers: usize,
    /// Whether it asks for lark/1's ranges.
    pub packed: bool,
    /// Whether it applies blocks to its download.
    pub roll_forward: RollForward,
    /// If it starts with the first state on its disk: how many blocks it has missed.
    pub missed_blocks: Option<u32>,
    /// How many blocks change anything. Later ones are empty.
    pub changing_blocks: u64,
    /// The virtual time after which it has failed.
    pub timeout: Duration,
}

/// What a join has taken so far.
#[derive(Debug, Default)]
pub struct Cost {
    /// Virtual time.
    pub time: Duration,
    /// The bytes that have reached the joiner, by protocol and message code.
    pub received: BTreeMap<String, u64>,
    /// Those that it has sent.
    pub sent: BTreeMap<String, u64>,
    /// The joiner's processor time.
    pub joining_cpu: Duration,
    /// That of those who serve it.
    pub serving_cpu: Duration,
    /// As the joiner reports it.
    pub progress: Progress,
}

impl Join {
    /// Runs it until the joiner is synced. `each_second` is shown the cost so far.
    pub fn run(self, mut each_second: impl FnMut(&Cost)) -> anyhow::Result<Cost> {
        let (setup, timeout) = (self.setup(), self.timeout);
        let (start, disk) = (setup.joiners[0], SimFs::default());
        let first =
            self.served.head().ok_or(larkspur_store::Error::Incomplete(self.served.root()))?;
        if self.missed_blocks.is_some() {
            let mut store = disk.open_store(setup.store.clone())?;
            self.model.genesis().import(&mut store, &drop)?;
            store.declare(first.clone())?;
            store.close()?;
        }
        let chain = Chain::of_model(&setup, self.model, self.changing_blocks, first, self.served);
        let mut world = World::on(chain, setup, false);
        world.joiner(0).put_files(&disk);

        let (mut cost, mut before) = (Cost::default(), processor_time());
        while world.joiner(0).synced(world.now()).is_none() {
            if cost.time > timeout {
                return Err(Violation::Stuck(world.joiner(0).describe()).into());
            }
            let side = world.step()?;
            let last = std::mem::replace(&mut before, processor_time());
            match side {
                Side::Joiner => cost.joining_cpu += before - last,
                Side::Peers => cost.serving_cpu += before - last,
                Side::Neither => {}
            }
            let last = std::mem::replace(&mut cost.time, world.now().saturating_sub(start));
            if last.as_secs() < cost.time.as_secs() {
                cost.update(&world);
                each_second(&cost);
            }
        }
        cost.update(&world);
        Ok(cost)
    }

    fn setup(&self) -> Setup {
        let peer = |&(behaviour, bytes_per_second, round_trip)| PeerSetup {
            // All peers share one state, so none can be behind it or beside it.
            behaviour: match behaviour {
                Behaviour::Stale | Behaviour::Forger => Behaviour::Refuser,
                behaviour => behaviour,
            },
            turns_after: Duration::ZERO,
            lark: true,
            round_trip,
            bytes_per_second,
            lag: Duration::ZERO,
            window: self.chain.retained_roots,
            has_blocks: true,
        };
        let timed = Timed {
            downlink: self.downlink,
            uplink: Some(self.uplink),
            roll_forward: self.roll_forward,
            gang_dials_after: Duration::ZERO,
        };
        Setup {
            packed: self.packed,
            max_peers: self.max_peers,
            peers: self.peers.iter().map(peer).collect(),
            gang: self.gang.clone(),
            joiners: vec![self.chain.root_interval * self.missed_blocks.unwrap_or(0)],
            ..Setup::of_scenario(self.seed, &self.chain, timed)
        }
    }
}

impl Cost {
    fn update(&mut self, world: &World) {
        [self.received, self.sent] = world.links().traffic();
        self.progress = world.joiner(0).progress().unwrap_or_default();
    }
}

/// Of the whole process, since the store and the verifier have threads of their own.
fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

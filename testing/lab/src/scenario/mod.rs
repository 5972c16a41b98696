//! Scenario files: a whole test network in one TOML file.
//!
//! A [`Scenario`] that was loaded is possible: the lab can build and run it without further checks.
//! Anything else is refused with an error that names the key.

mod hardware;
mod limits;
mod moment;
mod nodes;
#[cfg(test)]
mod tests;
mod units;

use std::path::{Path, PathBuf};
use std::time::Duration;

use larkspur_state::{FirstState, Genesis, Model};
use serde::{Deserialize, Serialize};

pub use hardware::{Hardware, Volume};
pub use larkspur_adversary::Behaviour;
pub use larkspur_state::spec::{Chain, MAX_CODE_BYTES, State, Values};
pub use moment::Moment;
pub use nodes::{Action, CHAIN, Fault, Joiners, Node, Peers, Site};
pub use units::Rate;

/// The slots that a serving node has besides those for joiners: for other peers, the chain, the
/// checker and nodes started by hand.
const SPARE_SLOTS: u32 = 80;

/// A change costs the chain's store about 25 µs, much of it on one thread. From so many a second on, it has too
/// little slack to be sure of its pace.
const HEAVY_CHANGES_PER_SECOND: f64 = 20_000.0;
/// The chain runs for about this long beyond `timeout` and `linger`, while peers come up and nodes recover.
const RUN_MARGIN: Duration = Duration::from_secs(20);

/// Why a scenario was refused.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file cannot be read.
    #[error("cannot read {0:?}: {1}")]
    Unreadable(PathBuf, std::io::Error),
    /// It is not TOML.
    #[error("{0}")]
    Syntax(toml::de::Error),
    /// A key is unknown or missing, or its value is impossible.
    #[error("{key}: {why}")]
    Key {
        /// The key with the tables that it is in, such as `peers[0].uplink`.
        key: String,
        /// What is wrong with it.
        why: String,
    },
}

/// A whole test network.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Scenario {
    /// Decides the state, the blocks, the keys and whom the faults strike.
    pub seed: u64,
    /// How long the joins may take, once the state exists and the peers are up.
    #[serde(with = "humantime_serde")]
    pub timeout: Duration,
    /// How the joins must end.
    pub expect: Expect,
    /// How long the run goes on after the last joiner is synced.
    #[serde(with = "humantime_serde")]
    pub linger: Duration,
    /// Whether the lab reads from the nodes. Otherwise it only asks for their status, so that what
    /// they cost is their own work.
    pub client_reads: bool,
    /// How the nodes' addresses relate to each other.
    pub addressing: Addressing,
    /// How many bootnodes there are, if not as many as the size of the network calls for.
    pub bootnodes: Option<u32>,
    /// The congestion control of connections with `loss`, unless a node chooses its own. Default: this machine's.
    pub congestion_control: Option<String>,
    /// For how long a time the chain's roots are worked out before the run. See [`Self::last_root_ahead`].
    #[serde(with = "humantime_serde")]
    pub roots_ahead: Option<Duration>,
    /// The first state.
    pub state: State,
    /// How the state changes.
    pub chain: Chain,
    /// Settings for every node.
    pub node: Node,
    /// The places whose nodes share a link.
    pub sites: Vec<Site>,
    /// The nodes that hold the state at the start.
    pub peers: Vec<Peers>,
    /// The nodes that join while the network runs.
    pub joiners: Vec<Joiners>,
    /// What goes wrong.
    pub faults: Vec<Fault>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: 1,
            timeout: Duration::from_secs(15 * 60),
            expect: Expect::Synced,
            linger: Duration::ZERO,
            client_reads: true,
            addressing: Addressing::Subnets,
            bootnodes: None,
            congestion_control: None,
            roots_ahead: None,
            state: State::default(),
            chain: Chain::default(),
            node: Node::default(),
            sites: Vec::new(),
            peers: Vec::new(),
            joiners: Vec::new(),
            faults: Vec::new(),
        }
    }
}

impl Scenario {
    /// Reads a scenario file, and multiplies the size of its state by `scale`.
    pub fn load(path: &Path, scale: f64) -> Result<Self, Error> {
        let text =
            std::fs::read_to_string(path).map_err(|error| Error::Unreadable(path.into(), error))?;
        Self::parse(&text, scale)
    }

    /// Reads a scenario from text, and multiplies the size of its state by `scale`.
    pub fn parse(text: &str, scale: f64) -> Result<Self, Error> {
        let tables = toml::Deserializer::parse(text).map_err(Error::Syntax)?;
        let mut scenario: Self = serde_path_to_error::deserialize(tables).map_err(|error| {
            Error::Key { key: error.path().to_string(), why: error.inner().message().into() }
        })?;
        scenario.check()?;
        let missed = scenario.joiners.iter().map(|group| scenario.missed_blocks(group));
        scenario.chain.missed_blocks = missed.max().unwrap_or(0);
        scenario.state = limits::scaled(&scenario.state, scale)?;
        Ok(scenario)
    }

    /// The text of a file that loads as this scenario, at a scale of one.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a scenario holds nothing that TOML cannot")
    }

    /// Its state at block zero.
    pub fn model(&self) -> Model {
        Model::new(Genesis::new(self.seed, &self.state), &self.chain)
    }

    /// The number of the block that the peers have at the start. It is zero unless the state is aged, or a backup
    /// has missed changes.
    pub fn past_blocks(&self) -> u64 {
        u64::from(self.state.ageing_blocks()) + u64::from(self.chain.missed_blocks)
    }

    /// The number of the last block whose root is worked out before the run, if any of the run's is. Unless
    /// `roots_ahead` is set, a heavy chain has that done for the whole run, and any other not at all.
    pub fn last_root_ahead(&self) -> Option<u64> {
        let Chain { root_interval, changes_per_root, .. } = self.chain;
        let rate = f64::from(changes_per_root) * 1e3 / root_interval.as_millis() as f64;
        let whole_run = self.timeout.saturating_add(self.linger).saturating_add(RUN_MARGIN);
        let time = self.roots_ahead.or((rate >= HEAVY_CHANGES_PER_SECOND).then_some(whole_run))?;
        let roots = time.div_duration_f64(root_interval) as u32;
        (roots > 0).then(|| self.past_blocks() + u64::from(roots))
    }

    /// How many of the past blocks the backups of `group` lack. The chain makes one more before the clock starts.
    pub fn missed_blocks(&self, group: &Joiners) -> u32 {
        group.missed_changes.div_ceil(self.chain.changes_per_root.max(1)).saturating_sub(1)
    }

    /// Makes a store in `dir` that holds its first state. `progress` is told how many leaves are done.
    pub fn generate(
        &self,
        dir: &Path,
        progress: &dyn Fn(u64),
    ) -> larkspur_store::Result<FirstState> {
        larkspur_state::generate(self.seed, &self.state, &self.chain, dir, progress)
    }

    /// The `--checkpoint-bytes` of the joiners of `group`, if not the node's default.
    pub fn checkpoint_bytes(&self, group: &Joiners) -> Option<u64> {
        group.checkpoint_bytes.or(self.node.checkpoint_bytes)
    }

    /// The `--max-peers` of its peers. Each gets room for all joiners, or, in a network too large for
    /// that, for four times its even share of their connections.
    pub fn serving_slots(&self) -> u64 {
        let groups = self.joiners.iter();
        let joiners: u64 = groups.clone().map(|group| u64::from(group.count)).sum();
        let dials: u64 = groups.map(|g| u64::from(g.count) * u64::from(g.max_peers)).sum();
        let peers: u64 = self.peers.iter().map(|group| u64::from(group.count)).sum();
        u64::from(SPARE_SLOTS) + joiners.min(4 * dials.div_ceil(peers))
    }

    /// How many roots the peers of `group` keep.
    pub fn retained_roots(&self, group: &Peers) -> u32 {
        group.retained_roots.unwrap_or(self.chain.retained_roots)
    }
}

/// How the joins must end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Expect {
    /// Every joiner is synced before the timeout.
    Synced,
    /// No joiner claims completion before the timeout.
    Syncing,
}

/// How the addresses of a run's nodes relate to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Addressing {
    /// No two addresses share a subnet.
    Subnets,
    /// All addresses are in one /24, as in a single rack.
    OneSubnet,
    /// All nodes have the same address, as on a laptop.
    OneAddress,
    /// Each node has the real address of its machine, and the lab relays nothing.
    Direct,
}

//! Scenario files: a whole test network in one TOML file.
//!
//! A [`Scenario`] that was loaded is possible: the lab can build and run it without further checks.
//! Anything else is refused with an error that names the key.

mod limits;
mod nodes;
#[cfg(test)]
mod tests;
mod units;

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use nodes::{Action, Behaviour, CHAIN, Fault, Joiners, Node, Peers};
pub use units::{Moment, Rate};

/// The most bytes that Ethereum allows a contract's code.
pub const MAX_CODE_BYTES: u32 = 24_576;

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
    #[serde(with = "units::duration")]
    pub timeout: Duration,
    /// How the joins must end.
    pub expect: Expect,
    /// How long the run goes on after the last joiner is synced.
    #[serde(with = "units::duration")]
    pub linger: Duration,
    /// How the nodes' addresses relate to each other.
    pub addressing: Addressing,
    /// The first state.
    pub state: State,
    /// How the state changes.
    pub chain: Chain,
    /// Settings for every node.
    pub node: Node,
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
            addressing: Addressing::Subnets,
            state: State::default(),
            chain: Chain::default(),
            node: Node::default(),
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
        scenario.state = scenario.state.scaled(scale)?;
        Ok(scenario)
    }

    /// The text of a file that loads as this scenario, at a scale of one.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a scenario holds nothing that TOML cannot")
    }

    /// The `--checkpoint-bytes` of the joiners of `group`, if not the node's default.
    pub fn checkpoint_bytes(&self, group: &Joiners) -> Option<u64> {
        group.checkpoint_bytes.or(self.node.checkpoint_bytes)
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
}

/// The first state. Its leaves are its accounts and its slots.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct State {
    /// How many accounts there are, contracts included.
    pub accounts: u32,
    /// How many accounts have storage and code, giants included.
    pub contracts: u32,
    /// How many slots there are, the giants' included.
    pub slots: u32,
    /// Storage trees of exactly these sizes.
    pub giants: Vec<u32>,
    /// Every other contract has at least this many slots.
    pub min_slots: u32,
    /// The exponent of the Zipf law by which the slots left over are dealt.
    pub storage_skew: f64,
    /// How long slots' values are.
    pub values: Values,
    /// How many distinct code blobs the contracts share. More than one each cannot be used.
    pub codes: u32,
    /// Their mean size.
    pub code_bytes: u32,
    /// The share of the contracts whose storage is identical to another's.
    pub twins: f64,
    /// The share of each storage tree's keys that lie in clumps sharing 6 to 60 leading nibbles.
    pub clustered: f64,
}

impl Default for State {
    fn default() -> Self {
        Self {
            accounts: 0,
            contracts: 0,
            slots: 0,
            giants: Vec::new(),
            min_slots: 3,
            storage_skew: 1.0,
            values: Values::Mixed,
            codes: 1_000,
            code_bytes: 5_000,
            twins: 0.0,
            clustered: 0.0,
        }
    }
}

impl State {
    /// How many leaves it has.
    pub fn leaves(&self) -> u64 {
        u64::from(self.accounts) + u64::from(self.slots)
    }

    /// How many of its contracts are not giants.
    pub fn ordinary_contracts(&self) -> u32 {
        self.contracts.saturating_sub(self.giants.len() as u32)
    }

    /// How many slots the giants and `min_slots` take up.
    pub fn reserved_slots(&self) -> u64 {
        let giants: u64 = self.giants.iter().copied().map(u64::from).sum();
        giants + u64::from(self.ordinary_contracts()) * u64::from(self.min_slots)
    }
}

/// How long slots' values are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Values {
    /// One to four bytes.
    Small,
    /// 32 bytes.
    Full,
    /// Half have one to eight bytes, a quarter 20, and a quarter 32.
    Mixed,
}

/// How the state changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Chain {
    /// The time from one root to the next.
    #[serde(with = "units::duration")]
    pub root_interval: Duration,
    /// How many roots and blocks can be had.
    pub retained_roots: u32,
    /// How many leaves a block changes: a third accounts, two thirds slots.
    pub changes_per_root: u32,
    /// The exponent of the Zipf law for which leaves change; zero is uniform.
    pub hot_skew: f64,
    /// The share of the changes that add a leaf.
    pub inserts: f64,
    /// The share of the changes that remove one.
    pub deletes: f64,
    /// How many contracts a block destroys, on average. Half come back later, small.
    pub wipes_per_root: f64,
    /// How many validators sign.
    pub validators: u32,
    /// After how many roots a third of the validators is replaced, each time.
    pub handover_every: Option<u32>,
}

impl Default for Chain {
    fn default() -> Self {
        Self {
            root_interval: Duration::from_secs(2),
            retained_roots: 128,
            changes_per_root: 2_000,
            hot_skew: 1.0,
            inserts: 0.15,
            deletes: 0.05,
            wipes_per_root: 0.1,
            // The fewest of which one can be absent.
            validators: 4,
            handover_every: None,
        }
    }
}

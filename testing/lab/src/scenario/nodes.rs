//! The nodes of a scenario, and what goes wrong with them.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use larkspur_adversary::gang::Strategy;
use serde::{Deserialize, Serialize};

use super::units::{self, Rate};
use super::{Behaviour, Moment, Volume};

/// The target by which a fault names the chain process. No group may have this name.
pub const CHAIN: &str = "chain";

/// Settings for every node. What is left out keeps the node's default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Node {
    /// How much verified data may wait to become durable.
    #[serde(deserialize_with = "units::some_size")]
    pub checkpoint_bytes: Option<u64>,
    /// How long it may wait on a healthy disk.
    #[serde(with = "humantime_serde")]
    pub checkpoint_interval: Option<Duration>,
    /// How many root intervals a root stays fresh.
    pub fresh_intervals: Option<u32>,
    /// Whether it keeps blocks for as long as it does by default, and not only for the window of roots.
    pub keeps_old_blocks: bool,
}

/// Nodes that share one link to all others. Among themselves they have no limit and no delay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    /// What groups call it.
    pub name: String,
    /// How fast all its nodes together can receive from outside.
    pub downlink: Option<Rate>,
    /// How fast they can send there.
    pub uplink: Option<Rate>,
}

/// A group of nodes that hold the state at the start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Peers {
    /// What faults call the group. Its nodes are `name-0`, `name-1` and so on.
    pub name: String,
    /// How many nodes it has.
    pub count: u32,
    /// What they do.
    pub behaviour: Behaviour,
    /// They are honest until then.
    #[serde(with = "humantime_serde")]
    pub turns_after: Duration,
    /// How fast each can send.
    pub uplink: Option<Rate>,
    /// How fast each can receive.
    pub downlink: Option<Rate>,
    /// The round trip to each.
    #[serde(with = "humantime_serde")]
    pub rtt: Duration,
    /// How many roots each keeps, if not as many as the chain.
    pub retained_roots: Option<u32>,
    /// How many IP addresses the group shares, if fewer than one each.
    pub addresses: Option<u32>,
    /// The name of the site that they are in, if any.
    pub site: Option<String>,
    /// Whether they can be dialled. Otherwise they are behind NAT.
    pub reachable: bool,
    /// The node's program, if not the lab's own build.
    pub program: Option<PathBuf>,
    /// How many cores each may use, if not all.
    pub cores: Option<u32>,
    /// The volume that each has to itself.
    pub disk: Option<Volume>,
    /// All the memory that each may use, with its page cache.
    #[serde(deserialize_with = "units::some_size")]
    pub memory: Option<u64>,
    /// The share of its packets that is lost, each way. With this its connections are real TCP.
    pub loss: Option<f64>,
    /// What a `gang` does, if not what the lab's gangs usually do.
    pub strategy: Option<Strategy>,
    /// More flags for `larkspur run`.
    pub args: Vec<String>,
}

impl Default for Peers {
    fn default() -> Self {
        Self {
            name: "peer".into(),
            count: 1,
            behaviour: Behaviour::Honest,
            turns_after: Duration::ZERO,
            uplink: None,
            downlink: None,
            rtt: Duration::ZERO,
            retained_roots: None,
            addresses: None,
            site: None,
            reachable: true,
            program: None,
            cores: None,
            disk: None,
            memory: None,
            loss: None,
            strategy: None,
            args: Vec::new(),
        }
    }
}

/// A group of nodes that join the network while it runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Joiners {
    /// What faults call the group. Its nodes are `name-0`, `name-1` and so on.
    pub name: String,
    /// How many nodes it has.
    pub count: u32,
    /// What they do. Only honest ones are timed and audited.
    pub behaviour: Behaviour,
    /// When the first starts.
    #[serde(with = "humantime_serde")]
    pub start: Duration,
    /// The rest start evenly over this long.
    #[serde(with = "humantime_serde")]
    pub spread: Duration,
    /// How fast each can receive.
    pub downlink: Option<Rate>,
    /// How fast each can send.
    pub uplink: Option<Rate>,
    /// How many peers each may have at once.
    pub max_peers: u32,
    /// How many cores each may use, if not all.
    pub cores: Option<u32>,
    /// How fast each can write.
    pub disk_rate: Option<Rate>,
    /// The volume that each has to itself.
    pub disk: Option<Volume>,
    /// All the memory that each may use, with its page cache.
    #[serde(deserialize_with = "units::some_size")]
    pub memory: Option<u64>,
    /// The share of its packets that is lost, each way. With this its connections are real TCP.
    pub loss: Option<f64>,
    /// The round trip to each.
    #[serde(with = "humantime_serde")]
    pub rtt: Duration,
    /// Whether each starts with the first state on its disk, and not with an empty one.
    pub from_backup: bool,
    /// How many changes that backup is behind when the clock starts.
    pub missed_changes: u32,
    /// Whether each stays in the network once it is synced.
    pub stays: bool,
    /// The name of the site that they are in, if any.
    pub site: Option<String>,
    /// Whether they can be dialled. Otherwise they are behind NAT.
    pub reachable: bool,
    /// The node's program, if not the lab's own build.
    pub program: Option<PathBuf>,
    /// How much verified data may wait to become durable, if not as `[node]` says.
    #[serde(deserialize_with = "units::some_size")]
    pub checkpoint_bytes: Option<u64>,
    /// More flags for `larkspur run`.
    pub args: Vec<String>,
}

impl Default for Joiners {
    fn default() -> Self {
        Self {
            name: "joiner".into(),
            count: 1,
            behaviour: Behaviour::Honest,
            start: Duration::ZERO,
            spread: Duration::ZERO,
            downlink: None,
            uplink: None,
            max_peers: 50,
            cores: None,
            disk_rate: None,
            disk: None,
            memory: None,
            loss: None,
            rtt: Duration::ZERO,
            from_backup: false,
            missed_changes: 0,
            stays: true,
            site: None,
            reachable: true,
            program: None,

            checkpoint_bytes: None,
            args: Vec::new(),
        }
    }
}

impl Joiners {
    /// When the node at `index` starts: the first at `start`, and the last `spread` later.
    pub fn start_of(&self, index: u32) -> Duration {
        self.start + self.spread * index / self.count.saturating_sub(1).max(1)
    }
}

/// Something that goes wrong.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// When it first strikes.
    pub at: Moment,
    /// A group's name, or [`CHAIN`].
    pub target: String,
    /// The share of the group that it strikes, drawn anew each time.
    #[serde(default = "whole")]
    pub share: f64,
    /// What it does.
    #[serde(rename = "do")]
    pub action: Action,
    /// How long until it is undone, if ever.
    #[serde(rename = "for", default, with = "humantime_serde")]
    pub lasts: Option<Duration>,
    /// How long until it strikes again, if ever.
    #[serde(default, with = "humantime_serde")]
    pub every: Option<Duration>,
    /// How often it strikes at most.
    pub times: Option<u32>,
}

fn whole() -> f64 {
    1.0
}

impl Fault {
    /// How many nodes of a group of `count` it strikes: its share, rounded up.
    pub fn victims(&self, count: u32) -> u32 {
        // Without the allowance, 0.07 of 100 is 7.000000000000001 and rounds up to 8.
        (self.share * f64::from(count) * (1.0 - 1e-12)).ceil() as u32
    }
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    /// SIGKILL; restarted on the same disk.
    Kill,
    /// As `Kill`, and every write that was not synced is lost.
    PowerLoss,
    /// SIGSTOP; SIGCONT.
    Pause,
    /// All its traffic is dropped silently; restored.
    Cut,
    /// Its targets reach only each other; restored.
    Partition,
    /// Killed; restarted on an empty disk.
    Wipe,
    /// Killed; restarted on a copy of its disk taken at half of `at`.
    Rollback,
    /// Its writes and syncs block; they go on.
    DiskStall,
    /// Its writes fail with ENOSPC; room is made.
    DiskFull,
    /// Killed, and 16 bytes of its data files are flipped; restarted.
    BitRot,
    /// `larkspur backup` of the running node; then its backup before that is deleted.
    Backup,
}

impl Action {
    /// Whether it ends the process.
    pub fn kills(self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss) || self.destroys_data()
    }

    /// Whether it destroys durable data, so that the bound on refetching does not apply.
    pub fn destroys_data(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback | Self::BitRot)
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

//! What one machine writes down during a run. Times are Unix milliseconds.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fmt, fs, io};

use alloy_primitives::B256;
use larkspur_state::FirstState;
use serde::{Deserialize, Serialize};

use super::following::{Standing, Stretch};
use super::{Processors, Seconds, Stage};
use crate::chain::Entry;
use crate::checker::Findings;
use crate::link::PlainCopy;
use crate::machine::{memory, volume};
use crate::runner::schedule::Schedule;
use crate::scenario::{Action, Expect, Scenario};

/// What the parts of one run have in common, and those of any other do not.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub(crate) title: String,
    #[serde(with = "as_toml")]
    pub(crate) scenario: Scenario,
    pub(crate) machines: usize,
    pub(crate) joiner_machines: Option<usize>,
    /// The agreed start, on many machines.
    pub(crate) start_ms: Option<u64>,
}

/// A scenario is kept as the text of its file, the one form in which it is sure to be read back.
mod as_toml {
    use serde::{Deserialize, Deserializer, Serializer, de};

    use crate::scenario::Scenario;

    pub(super) fn serialize<S: Serializer>(scenario: &Scenario, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&scenario.to_toml())
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Scenario, D::Error> {
        Scenario::parse(&String::deserialize(from)?, 1.0).map_err(de::Error::custom)
    }
}

/// One machine's account of a run. It holds all that is needed to resume the run there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) run: Identity,
    pub(crate) machine: usize,
    /// When the scenario's clock started.
    pub(crate) clock_ms: u64,
    /// How far this account goes.
    pub(crate) saved_ms: Option<u64>,
    /// When the nodes were last looked at. The audits come after that.
    pub(crate) watched_until_ms: u64,
    pub(crate) finished: bool,
    pub(crate) first_state: Option<FirstState>,
    pub(crate) plain_copy: Option<PlainCopy>,
    pub(crate) nodes: Vec<Record>,
    pub(crate) schedule: Schedule,
    pub(crate) strikes: Vec<InjectedFault>,
    /// What the machine's cores have done so far, once a second.
    pub(crate) processors: Vec<(u64, Processors)>,
    /// The honest peers' processor seconds so far, over time.
    pub(crate) serving_cpu: Vec<(u64, f64)>,
    /// The bytes that they have sent so far, over time.
    pub(crate) serving_bytes_out: Vec<(u64, u64)>,
    /// The reads that their volumes have done so far, over time.
    pub(crate) serving_device_reads: Vec<(u64, u64)>,
    /// Whether an honest peer sent the oldest block that a backup has missed, when the clock started.
    pub(crate) missed_blocks_served: Option<bool>,
    /// What connections with `loss` used, unless a node chose its own.
    pub(crate) congestion_control: Option<String>,
    /// The bytes that have entered and left each site, if it is on this machine.
    pub(crate) site_bytes: Vec<[u64; 2]>,
    pub(crate) relay_cpu_seconds: f64,
    /// The size of the largest data folder of an honest node, over time.
    pub(crate) largest_folder: Vec<(u64, u64)>,
    /// For each block, the last time that an honest peer which no fault had touched was still
    /// there.
    pub(crate) last_seen_at: BTreeMap<u64, u64>,
    /// When any of those peers was ready.
    pub(crate) peer_was_ready: Vec<Stretch<bool>>,
    /// The chain's log, on the machine that has the chain.
    pub(crate) chain: Vec<Entry>,
    /// What the checker saw, for each time that the lab was started.
    pub(crate) findings: Vec<Findings>,
    /// Processes that ended by themselves.
    pub(crate) failures: Vec<String>,
}

impl Part {
    pub(crate) fn new(run: Identity, machine: usize) -> Self {
        Self {
            site_bytes: vec![[0; 2]; run.scenario.sites.len()],
            run,
            machine,
            clock_ms: 0,
            saved_ms: None,
            watched_until_ms: 0,
            finished: false,
            first_state: None,
            plain_copy: None,
            nodes: Vec::new(),
            schedule: Schedule::default(),
            strikes: Vec::new(),
            processors: Vec::new(),
            serving_cpu: Vec::new(),
            serving_bytes_out: Vec::new(),
            serving_device_reads: Vec::new(),
            missed_blocks_served: None,
            congestion_control: None,
            relay_cpu_seconds: 0.0,
            largest_folder: Vec::new(),
            last_seen_at: BTreeMap::new(),
            peer_was_ready: Vec::new(),
            chain: Vec::new(),
            findings: Vec::new(),
            failures: Vec::new(),
        }
    }

    pub(crate) fn load(path: &Path) -> io::Result<Self> {
        Ok(serde_json::from_slice(&fs::read(path)?)?)
    }

    /// Whether nothing has gone wrong that this machine can tell by itself.
    pub(crate) fn is_sound(&self) -> bool {
        let as_expected = |joiner: &Record| match self.run.scenario.expect {
            Expect::Synced => matches!(joiner.audit, Some(Audit::Whole(_))),
            Expect::Syncing => self.finished && joiner.joined.is_none(),
        };
        let mut backups = self.nodes.iter().flat_map(|node| &node.backups);
        self.failures.is_empty()
            && backups.all(|backup| matches!(backup, Audit::Whole(_)))
            && self.findings.iter().all(|findings| findings.violations.is_empty())
            && self.nodes.iter().filter(|node| node.joiner).all(as_expected)
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let joiners = self.nodes.iter().filter(|node| node.joiner).count();
        let synced = self.nodes.iter().filter(|node| node.joined.is_some()).count();
        let (machine, nodes) = (self.machine, super::count(self.nodes.len() as u64, "node"));
        writeln!(f, "Machine {machine}: {nodes}, {synced} of {joiners} joiners synced")?;
        let mut violations = self.findings.iter().flat_map(|findings| &findings.violations);
        violations.try_for_each(|violation| writeln!(f, "  {violation}"))?;
        self.failures.iter().try_for_each(|failure| writeln!(f, "  {failure}"))?;
        write!(f, "`larkspur-lab merge` gives the verdict, from the parts of all machines")
    }
}

/// What became of one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) name: String,
    pub(crate) joiner: bool,
    /// When it first started.
    pub(crate) started_ms: Option<u64>,
    pub(crate) starts: u32,
    pub(crate) figures: Figures,
    pub(crate) joined: Option<Joined>,
    /// When a joiner that does not stay was stopped.
    pub(crate) left_ms: Option<u64>,
    pub(crate) audit: Option<Audit>,
    /// The audits of those of its backups that must verify.
    pub(crate) backups: Vec<Audit>,
    /// The most memory that it was seen to have in each minute of the run.
    pub(crate) rss_bytes_by_minute: Vec<u64>,
    /// What a joiner last said that it was doing.
    pub(crate) reason: Option<String>,
    /// The size of a joiner's folder at the end.
    pub(crate) disk_bytes: u64,
    /// The course of its join.
    pub(crate) samples: Vec<Sample>,
    /// How long a joiner's typical request took, and its slowest 1%.
    pub(crate) request_ms: [Option<u64>; 2],
    /// The processor time of its last life by thread: a joiner's until it was synced, and an honest peer's to the end.
    pub(crate) threads: Seconds,
    /// How a joiner stood after its join.
    pub(crate) following: Vec<Stretch<Standing>>,
    /// When its last fault was lifted, if it was not synced again by the end of the run.
    pub(crate) unsynced_since_ms: Option<u64>,
    /// When an honest peer was first seen at each block.
    pub(crate) first_seen_at: BTreeMap<u64, u64>,
    /// What a bad peer did, and how often.
    pub(crate) misbehaviours: BTreeMap<String, u64>,
    /// What its disk did, if it had one of the lab's.
    pub(crate) disk: Option<serde_json::Value>,
    pub(crate) limits: Limits,
}

/// How a real machine's limits bore on its node over the whole run. Each is none if the node has no such limit.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Limits {
    pub(crate) volume: Option<volume::Usage>,
    pub(crate) memory: Option<memory::Usage>,
    pub(crate) packets: Option<Packets>,
}

/// What `loss` did to the packets to and from a node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Packets {
    pub(crate) lost: u64,
    pub(crate) spared: u64,
}

impl Record {
    pub(crate) fn join_seconds(&self) -> Option<f64> {
        Some(self.joined.as_ref()?.at_ms.saturating_sub(self.started_ms?) as f64 / 1e3)
    }
}

/// What a node has used and done, over all its restarts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Figures {
    /// What its link delivered.
    pub(crate) bytes_in: u64,
    /// What its link carried away.
    pub(crate) bytes_out: u64,
    /// Its processor time, by the kernel.
    pub(crate) cpu_seconds: f64,
    /// Its most resident memory, by the kernel.
    pub(crate) peak_rss_bytes: u64,
    /// What it sent to the disk, by the kernel.
    pub(crate) disk_written_bytes: u64,
    /// The reads of its volume, if it has one.
    pub(crate) device_reads: Option<u64>,
    /// Their bytes.
    pub(crate) device_read_bytes: Option<u64>,
    /// What it verified, by its own word, as are the rest.
    pub(crate) verified_bytes: u64,
    /// How many roots its stored ranges were verified against.
    pub(crate) pivots: u64,
    /// What healing fetched.
    pub(crate) heal_bytes: u64,
    /// How long it healed.
    pub(crate) heal_seconds: f64,
}

impl Figures {
    /// The figures of these lives and one more.
    pub(crate) fn followed_by(self, life: Self) -> Self {
        Self {
            bytes_in: self.bytes_in + life.bytes_in,
            bytes_out: self.bytes_out + life.bytes_out,
            cpu_seconds: self.cpu_seconds + life.cpu_seconds,
            peak_rss_bytes: self.peak_rss_bytes.max(life.peak_rss_bytes),
            disk_written_bytes: self.disk_written_bytes + life.disk_written_bytes,
            verified_bytes: self.verified_bytes + life.verified_bytes,
            pivots: self.pivots + life.pivots,
            heal_bytes: self.heal_bytes + life.heal_bytes,
            heal_seconds: self.heal_seconds + life.heal_seconds,
            // A volume counts over all lives.
            ..life
        }
    }
}

/// A joiner when it first was synced and answered a read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Joined {
    pub(crate) at_ms: u64,
    pub(crate) number: u64,
    pub(crate) root: B256,
    pub(crate) read: String,
    pub(crate) figures: Figures,
    pub(crate) disk_bytes: u64,
}

/// What `larkspur verify` found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Audit {
    Whole(B256),
    Failed(String),
}

/// A joiner at one moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub(crate) at_ms: u64,
    pub(crate) bytes_in: u64,
    pub(crate) verified_bytes: u64,
    pub(crate) pivots: u64,
    pub(crate) heal_bytes: u64,
    pub(crate) stage: Stage,
    /// This and the next are by its own word.
    pub(crate) disk_wait_seconds: f64,
    pub(crate) is_short_of_cpu: bool,
}

/// One fault on one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct InjectedFault {
    /// Its place among the scenario's faults. None if it came from outside the lab.
    pub(crate) fault: Option<usize>,
    pub(crate) node: String,
    pub(crate) action: Action,
    /// For a partition, the places of the nodes that it still reaches.
    pub(crate) side: Vec<usize>,
    /// None while it waits its turn.
    pub(crate) struck_ms: Option<u64>,
    pub(crate) lifted_ms: Option<u64>,
    /// Whether it has been undone on an honest node that had been synced before it.
    pub(crate) was_synced: bool,
    /// When that node first answered a read after that.
    pub(crate) answered_ms: Option<u64>,
    /// What it destroyed.
    pub(crate) effect: Option<String>,
}

impl InjectedFault {
    pub(crate) fn new(fault: Option<usize>, node: String, action: Action) -> Self {
        Self {
            fault,
            node,
            action,
            side: Vec::new(),
            struck_ms: None,
            lifted_ms: None,
            was_synced: false,
            answered_ms: None,
            effect: None,
        }
    }

    pub(crate) fn is_in_force(&self) -> bool {
        self.struck_ms.is_some() && self.lifted_ms.is_none()
    }
}

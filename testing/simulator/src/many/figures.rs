//! What is measured of a run. Times are by its clock, and counts begin when that starts.

use std::time::Duration;

/// Only this many violations are kept, since one defect repeats at every node and every tick.
const MAX_VIOLATIONS: usize = 20;

/// A run so far.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Figures {
    /// The size of the first state with nothing else.
    pub flat_bytes: u64,
    /// The blocks that were made since the clock started.
    pub blocks: Vec<BlockFigures>,
    /// By place.
    pub nodes: Vec<NodeFigures>,
    /// How many disks were checked whole.
    pub audits: u64,
    /// The first promises that were broken, each with the place of the node.
    pub violations: Vec<(usize, String)>,
}

/// One block.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BlockFigures {
    /// Its number.
    pub number: u64,
    /// Its size.
    pub bytes: u64,
    /// When it was made.
    pub made_at: Duration,
}

/// One machine. Of a bad peer only the bytes are counted.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct NodeFigures {
    /// Whether it is a real node that was there from the start, and that no fault has struck.
    pub is_steady: bool,
    /// When it was first synced.
    pub synced_at: Option<Duration>,
    /// When its last fault was lifted, and how long after that it was synced.
    pub recovery: Option<(Duration, Option<Duration>)>,
    /// When it first held each root or a later one, by number.
    pub reached_at: Vec<Duration>,
    /// The bytes of the messages that have reached it.
    pub bytes_in: u64,
    /// Those of its own that have reached others.
    pub bytes_out: u64,
    /// The bytes of blocks that have reached it.
    pub block_bytes_in: u64,
    /// Those that it has sent to real nodes.
    pub block_bytes_out: u64,
    /// What it has received over its site's link.
    pub site_bytes_in: u64,
    /// The bytes of blocks among that.
    pub site_block_bytes_in: u64,
    /// How often it has dialled.
    pub dials: u64,
    /// How many heal passes it has made.
    pub heal_passes: u64,
    /// Its processor time.
    pub cpu: Duration,
}

impl NodeFigures {
    /// How many roots it lacks, up to that of number `head`.
    pub fn lag(&self, head: u64) -> u64 {
        (head + 1).saturating_sub(self.reached_at.len() as u64)
    }
}

impl Figures {
    /// What has entered all sites: the copies of each block, and all else in copies of the state.
    pub fn site_copies(&self) -> (f64, f64) {
        let sum = |bytes: fn(&NodeFigures) -> u64| self.nodes.iter().map(bytes).sum::<u64>() as f64;
        let (all, blocks) = (sum(|it| it.site_bytes_in), sum(|it| it.site_block_bytes_in));
        let made: f64 = self.blocks.iter().map(|block| block.bytes as f64).sum();
        (blocks / made.max(1.0), (all - blocks) / self.flat_bytes as f64)
    }

    /// The nodes that are [steady](NodeFigures::is_steady).
    pub fn steady(&self) -> impl Iterator<Item = &NodeFigures> {
        self.nodes.iter().filter(|node| node.is_steady)
    }

    /// How long each root took to be applied by each steady node, in ascending order. The last root is left
    /// out. For one that has still not been applied, the time until the last is counted.
    pub fn root_delays(&self) -> Vec<Duration> {
        let Some((last, blocks)) = self.blocks.split_last() else { return Vec::new() };
        let delay = |node: &NodeFigures, block: &BlockFigures| {
            *node.reached_at.get(block.number as usize).unwrap_or(&last.made_at) - block.made_at
        };
        let delays = self.steady().flat_map(|node| blocks.iter().map(move |it| delay(node, it)));
        let mut delays = Vec::from_iter(delays);
        delays.sort();
        delays
    }

    /// The most roots that a steady node has lacked. It is one if each was applied before the next was made.
    pub fn worst_lag(&self) -> u64 {
        let lag = |node: &NodeFigures, block: &BlockFigures| {
            let reached = node.reached_at.partition_point(|at| *at <= block.made_at);
            (block.number + 1).saturating_sub(reached as u64)
        };
        let lags = self.steady().flat_map(|node| self.blocks.iter().map(move |it| lag(node, it)));
        lags.max().unwrap_or(0)
    }

    /// How many copies so many `bytes` are of the blocks up to the newest root of `node`, if there are any.
    pub fn copies(&self, node: &NodeFigures, bytes: u64) -> Option<f64> {
        let reached = self.blocks.iter().filter(|block| node.lag(block.number) == 0);
        let total: u64 = reached.map(|block| block.bytes).sum();
        (total > 0).then(|| bytes as f64 / total as f64)
    }

    /// How much of the state's size has reached the node at `place`.
    pub fn progress(&self, place: usize) -> f64 {
        self.nodes[place].bytes_in as f64 / self.flat_bytes.max(1) as f64
    }

    /// Forgets what was counted before the clock started.
    pub(super) fn on_started(&mut self) {
        for node in &mut self.nodes {
            let NodeFigures { is_steady, synced_at, reached_at, .. } = std::mem::take(node);
            *node = NodeFigures { is_steady, synced_at, reached_at, ..NodeFigures::default() };
        }
    }

    pub(super) fn on_block(&mut self, number: u64, bytes: usize, made_at: Duration) {
        self.blocks.push(BlockFigures { number, bytes: bytes as u64, made_at });
    }

    /// Returns whether the root of this `number` is the newest that the node has held.
    pub(super) fn on_held(&mut self, place: usize, number: u64, now: Duration) -> bool {
        let node = &mut self.nodes[place];
        let is_new = node.lag(number) > 0;
        if is_new {
            node.reached_at.resize(number as usize + 1, now);
        }
        is_new
    }

    /// Returns whether the node is synced for the first time.
    pub(super) fn on_synced(&mut self, place: usize, now: Duration) -> bool {
        let node = &mut self.nodes[place];
        if let Some((lifted_at, took @ None)) = &mut node.recovery {
            *took = Some(now - *lifted_at);
        }
        let is_first = node.synced_at.is_none();
        node.synced_at.get_or_insert(now);
        is_first
    }

    pub(super) fn on_violation(&mut self, place: usize, what: impl FnOnce() -> String) {
        if self.violations.len() < MAX_VIOLATIONS {
            self.violations.push((place, what()));
        }
    }
}

//! All that a seed decides before a run starts.
//!
//! Each setting is drawn from far below its production value, so that a state of a few hundred
//! leaves has many pages, requests, checkpoints, files and pivots.

use std::ops::Range;
use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_adversary::gang::Strategy;
use larkspur_chain::Network;
use larkspur_simfs::Survives;
use larkspur_state::{NETWORK_ID, spec};
use larkspur_store::Options;
use larkspur_sync::{Config, RollForward};
use rand::{Rng, SeedableRng};

use super::features::Feature;
use super::signers::Signers;
use super::state::Shape;
use super::{SeededRng, millis, spread};

/// A scenario's validators are trusted for longer than any run takes.
const SCENARIO_TRUST_PERIOD: Duration = Duration::from_secs(365 * 24 * 60 * 60);

/// The leech is missing: it asks and never answers, and here serving costs no time.
pub(crate) const BAD: [Behaviour; 13] = [
    Behaviour::Slow,
    Behaviour::Trickle,
    Behaviour::Silent,
    Behaviour::Flaky,
    Behaviour::Stale,
    Behaviour::Refuser,
    Behaviour::Corrupt,
    Behaviour::Gappy,
    Behaviour::WrongRoot,
    Behaviour::Forger,
    Behaviour::Garbage,
    Behaviour::Sly,
    Behaviour::Hoarder,
];

/// Stream 0 of a seed's rng draws the setup, and stream 1 the order of events. A setting that is
/// added later takes a stream of its own, so that every seed keeps the network that it had.
const FORGET_CODE_STREAM: u64 = 2;
const SIGNERS_STREAM: u64 = 11;
const COST_STREAM: u64 = 12;

/// The [cost](Setup::cost) of a run that takes about 10 ms.
const CHEAP_COST: f64 = 5_600.0;

/// The seeds before this have no gang, so that those which tests and the journal name keep their
/// networks.
pub(crate) const FIRST_SEED_WITH_GANGS: u64 = 1_000_000;

/// One simulated network.
#[derive(Clone, Debug)]
pub(crate) struct Setup {
    pub(crate) seed: u64,
    /// Those that have been added to a plain network. The other fields say all that they do.
    pub(crate) features: Vec<Feature>,
    pub(crate) shape: Shape,
    pub(crate) root_interval: Duration,
    /// Whether joiners get unsigned headers from a root source, and so must heal to every root.
    pub(crate) root_source: bool,
    /// Whether that source renumbers its blocks. Peers then speak only snap/1, which has no
    /// numbers.
    pub(crate) reorganises: bool,
    pub(crate) signers: Signers,
    /// Whether the first joiner is handed each block.
    pub(crate) submits: bool,
    /// The share of the numbers for which it is first handed a block with a wrong root.
    pub(crate) wrong_roots: f64,
    pub(crate) store: Options,
    /// By how much the folder may pass its size limit. Only the test of a known issue allows any.
    pub(crate) excess_percent: usize,
    pub(crate) block_cache_bytes: usize,
    pub(crate) checkpoint_bytes: usize,
    pub(crate) checkpoint_interval: Duration,
    pub(crate) max_request_bytes: usize,
    pub(crate) packed: bool,
    pub(crate) max_peers: usize,
    /// A joiner finds every other machine within this time.
    pub(crate) discovery_ms: u32,
    /// Whether laggards and wasters dial the joiners, and do not only wait to be dialled.
    pub(crate) freeloaders_dial: bool,
    /// The memory that a joiner has for all peers' messages.
    pub(crate) message_bytes: usize,
    /// The chance that a bad peer begins a message that it never ends, in each second.
    pub(crate) unfinished_share: f64,
    /// How long a joiner is charged for having handled a bad peer's gossip.
    pub(crate) bad_gossip_time: Duration,
    /// How many subnets the bad peers share, if they do, and how many hosts each of those has.
    pub(crate) bad_addresses: Option<(usize, usize)>,
    /// When all links are slower, and by what factor.
    pub(crate) slow_times: Vec<(Range<Duration>, u32)>,
    /// The longest that a check, a write or a checkpoint takes.
    pub(crate) job_time: Duration,
    /// The first is honest, and fast enough to outrun the chain.
    pub(crate) peers: Vec<PeerSetup>,
    /// Whether they have only the code that the roots in their windows name, as a node does that
    /// joined later or has collected its garbage.
    pub(crate) peers_forget_code: bool,
    /// What those of them that are a gang do.
    pub(crate) gang: Strategy,
    /// When each joiner starts. They are each other's peers too.
    pub(crate) joiners: Vec<Duration>,
    pub(crate) faults: Vec<Fault>,
    /// When every fault has been lifted. Bad peers stay bad.
    pub(crate) calm: Duration,
    /// Present if the run is to be timed. To be quick, such a run skips the checks of whole states.
    pub(crate) timed: Option<Timed>,
}

/// What a run that is timed has besides.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timed {
    /// The first joiner's downlink, in bytes a second.
    pub(crate) downlink: u32,
    /// Its uplink. Without one it sends to each peer as fast as that sends.
    pub(crate) uplink: Option<u32>,
    pub(crate) roll_forward: RollForward,
    /// How long after the joiner's start those of the gang who dial it first do so.
    pub(crate) gang_dials_after: Duration,
}

#[derive(Clone, Debug)]
pub(crate) struct PeerSetup {
    pub(crate) behaviour: Behaviour,
    pub(crate) turns_after: Duration,
    pub(crate) lark: bool,
    pub(crate) round_trip: Duration,
    pub(crate) bytes_per_second: u32,
    /// How long after a block it has that block, if it is honest.
    pub(crate) lag: Duration,
    /// How many roots it holds, and whether it serves blocks, if it is honest.
    pub(crate) window: u32,
    pub(crate) has_blocks: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Fault {
    pub(crate) at: Duration,
    pub(crate) lasts: Duration,
    pub(crate) joiner: usize,
    pub(crate) kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// It stops between two writes, and the disk keeps some of what was not synced.
    PowerLoss,
    /// It stops in the middle of a write or a sync, after this many more, and then the disk keeps this much.
    CrashInWrite(u64, Survives),
    Pause,
    Cut,
    Wipe,
    Rollback,
    DiskStall,
    /// Writes go on into memory, and checkpoints block.
    FlushStall,
    DiskFull,
    BitRot,
    /// No new roots.
    ChainPause,
    /// Every honest peer is out of reach.
    HonestDown,
    /// Its process ends, and what it wrote stays in the machine's memory.
    Kill,
    /// It is stopped cleanly.
    Restart,
    /// It is stopped cleanly, and then its files rot.
    RotAtRest,
    /// After this many more calls to its disk, one fails.
    IoError(u64),
    /// After the first number of reads from its disk, the second number of them fail.
    ReadErrors(u64, u64),
    /// Some bytes of one of its files can never be read again.
    BadSector,
    /// Its disk has only so many bytes more than are in use.
    NearlyFull(u64),
    Backup,
    /// It is stopped, and started from its last backup.
    Restore,
    /// Its clock is ahead by so many milliseconds.
    WrongClock(i64),
    /// Every honest peer is out of reach, from the first moment at which it is half healed.
    HonestDownInHeal,
    /// The honest peers get each block so much later.
    PeersLag(Duration),
    /// It is handed no blocks.
    ValidatorAway,
}

impl Kind {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::PowerLoss => "faults: power-loss",
            Self::CrashInWrite(..) => "faults: crash in a write",
            Self::Pause => "faults: pause",
            Self::Cut => "faults: cut",
            Self::Wipe => "faults: wipe",
            Self::Rollback => "faults: rollback",
            Self::DiskStall => "faults: disk-stall",
            Self::FlushStall => "faults: checkpoints stalled",
            Self::DiskFull => "faults: disk-full",
            Self::BitRot => "faults: bit-rot",
            Self::ChainPause => "faults: chain paused",
            Self::HonestDown => "faults: honest peers down",
            Self::Kill => "faults: kill",
            Self::Restart => "faults: restart",
            Self::RotAtRest => "faults: rot at rest",
            Self::IoError(_) => "faults: I/O error",
            Self::ReadErrors(..) => "faults: read errors",
            Self::BadSector => "faults: bad sector",
            Self::NearlyFull(_) => "faults: disk nearly full",
            Self::Restore => "faults: restored from a backup",
            Self::Backup => "faults: backup",
            Self::WrongClock(_) => "faults: wrong clock",
            Self::HonestDownInHeal => "faults: honest peers down in a heal",
            Self::PeersLag(_) => "faults: honest peers lag",
            Self::ValidatorAway => "faults: validator away",
        }
    }
}

impl Setup {
    /// A third of the runs heal without blocks.
    pub(crate) fn roll_forward(&self) -> RollForward {
        let ways = [RollForward::Never, RollForward::Always, RollForward::Always];
        self.timed.map_or(ways[self.checkpoint_bytes % 3], |timed| timed.roll_forward)
    }

    /// The settings of a joiner's engine.
    pub(crate) fn engine(&self, network: &Network) -> Config {
        Config {
            checkpoint_bytes: self.checkpoint_bytes,
            checkpoint_interval: self.checkpoint_interval,
            block_cache_bytes: self.block_cache_bytes,
            saved_blocks_bytes: self.store.saved_blocks_bytes(),
            max_request_bytes: self.max_request_bytes,
            packed: self.packed,
            roll_forward: self.roll_forward(),
            seed: self.seed,
            ..Config::new(network.clone())
        }
    }

    /// Whether the bound on a store's size is near enough to be checked.
    pub(crate) fn has_tight_disk(&self) -> bool {
        self.store.slack_bytes < Options::default().slack_bytes
    }

    /// Whether the bound on memory is.
    pub(crate) fn has_tight_memory(&self) -> bool {
        self.store.history_bytes < Options::default().history_bytes
    }

    /// An estimate of a run's processor time, fitted to 600 seeds. Two in three are within a factor of two.
    fn cost(&self) -> f64 {
        let Shape { accounts, giants, giant_slots, tide_leaves, .. } = self.shape;
        let state = 2 * accounts + giants.min(accounts) * giant_slots / 4 + tide_leaves / 2;
        let state = state + 4 * (self.shape.busy_changes + self.shape.growth_leaves);
        let per_root = (30 + state as usize + 5 * self.peers.len()) * (self.joiners.len() + 1);
        per_root as f64 * (self.calm.div_duration_f64(self.root_interval) + 8.0)
    }

    /// Whether a sweep that favours cheap seeds runs this one. Every seed has a chance, and a costly
    /// kind of network gets no more of the sweep's time than a cheap kind that is as common.
    pub(crate) fn is_kept_for_its_cost(&self) -> bool {
        own_rng(self.seed, COST_STREAM).random::<f64>() * self.cost() < CHEAP_COST
    }

    /// The most that a joiner's clock is ever wrong by.
    pub(crate) fn clock_error(&self) -> Duration {
        let error_ms = |fault: &Fault| match fault.kind {
            Kind::WrongClock(ahead_ms) => ahead_ms.unsigned_abs(),
            _ => 0,
        };
        Duration::from_millis(self.faults.iter().map(error_ms).max().unwrap_or(0))
    }

    /// A run that is timed, with a real node's settings. It has yet to be given peers and a joiner.
    pub(crate) fn timed(seed: u64, timed: Timed) -> Self {
        Self {
            excess_percent: 0,
            seed,
            features: Vec::new(),
            shape: Shape::EMPTY,
            root_interval: Duration::from_secs(2),
            root_source: false,
            reorganises: false,
            signers: Signers::ONE,
            submits: false,
            wrong_roots: 0.0,
            max_peers: 50,
            discovery_ms: 1_500,
            freeloaders_dial: true,
            message_bytes: usize::MAX,
            unfinished_share: 0.0,
            bad_gossip_time: Duration::ZERO,
            bad_addresses: None,
            slow_times: Vec::new(),
            store: Options { network: NETWORK_ID, ..Options::default() },
            block_cache_bytes: 96 << 20,
            checkpoint_bytes: 128 << 20,
            checkpoint_interval: Duration::from_secs(2),
            max_request_bytes: usize::MAX,
            packed: true,
            job_time: Duration::from_millis(4),
            peers: Vec::new(),
            peers_forget_code: false,
            gang: Strategy::default(),
            joiners: Vec::new(),
            faults: Vec::new(),
            calm: Duration::ZERO,
            timed: Some(timed),
        }
    }

    /// The same, for a scenario's `chain`.
    pub(crate) fn of_scenario(seed: u64, chain: &spec::Chain, timed: Timed) -> Self {
        let spec::Chain { root_interval, retained_roots, validators, handover_every, .. } = *chain;
        let handovers = handover_every.map(|every| (every, SCENARIO_TRUST_PERIOD));
        Self {
            root_interval,
            signers: Signers {
                count: validators,
                handovers,
                sign_chunks: chain.sign_chunks,
                ..Signers::ONE
            },
            store: Options { network: NETWORK_ID, retained_roots, ..Options::default() },
            ..Self::timed(seed, timed)
        }
    }

    /// A network to which no [`Feature`] has been added. Tests name some by their seeds, so what this
    /// draws must never change.
    pub(crate) fn plain(seed: u64) -> Self {
        let rng = &mut SeededRng::seed_from_u64(seed);
        let retained_roots = spread(4..24, rng);
        let calm = millis(2_000..40_000, rng);
        let joiners: Vec<_> =
            (0..spread(1..3, rng)).map(|_| calm.mul_f64(rng.random::<f64>() / 2.0)).collect();
        let peers = 0..spread(1..12, rng);
        let max_request_bytes = spread(400..40_000, rng) as usize;
        let mut setup = Self {
            excess_percent: 0,
            seed,
            features: Vec::new(),
            submits: false,
            wrong_roots: 0.0,
            max_peers: 50,
            discovery_ms: 1_500,
            freeloaders_dial: true,
            message_bytes: usize::MAX,
            unfinished_share: 0.0,
            bad_gossip_time: Duration::ZERO,
            bad_addresses: None,
            slow_times: Vec::new(),
            block_cache_bytes: 96 << 20,
            shape: Shape::draw(rng),
            root_interval: millis(500..2_000, rng),
            root_source: rng.random_ratio(1, 10),
            reorganises: seed.is_multiple_of(2),
            signers: Signers::draw(&mut own_rng(seed, SIGNERS_STREAM)),
            store: Options {
                network: NETWORK_ID,
                retained_roots,
                page_bytes: spread(150..9_000, rng) as usize,
                file_bytes: 2_000 * u64::from(spread(1..20, rng)),
                heal_bytes: spread(2_000..4_000_000, rng) as usize,
                ..Options::default()
            },
            checkpoint_bytes: spread(32_000..4_000_000, rng) as usize,
            checkpoint_interval: millis(500..4_000, rng),
            max_request_bytes,
            packed: rng.random_ratio(3, 4),
            job_time: millis(1..25, rng),
            peers: peers.map(|index| PeerSetup::draw(index == 0, retained_roots, rng)).collect(),
            faults: (1..spread(1..12, rng)).map(|_| Fault::draw(&joiners, calm, rng)).collect(),
            joiners,
            calm,
            peers_forget_code: own_rng(seed, FORGET_CODE_STREAM).random(),
            gang: Strategy::default(),
            timed: None,
        };
        setup.reorganises &= setup.root_source;
        if setup.root_source {
            setup.signers = Signers::ONE;
        }
        setup.peers.iter_mut().for_each(|peer| peer.lark &= !setup.reorganises);
        // One state in 32 is large enough for kept branches under kept branches in both kinds of
        // tree.
        if rng.random_ratio(1, 32) {
            setup.shape.accounts += 2_500;
            setup.shape.giant_slots += 2_500;
            // This keeps for each seed the way of rolling forward that it has always had.
            setup.checkpoint_bytes += 1;
        }
        if seed >= FIRST_SEED_WITH_GANGS && rng.random_ratio(1, 3) {
            setup.add_gang(rng);
        }
        setup
    }

    pub(crate) fn add_gang(&mut self, rng: &mut SeededRng) {
        self.gang = Strategy::draw(rng);
        for _ in 0..rng.random_range(0..4) {
            self.gang.mutate(&Strategy::of_the_lab(), rng);
        }
        let member = PeerSetup::draw(true, self.store.retained_roots, rng);
        let member = PeerSetup { behaviour: Behaviour::Gang, lark: !self.reorganises, ..member };
        self.peers.extend(vec![member; spread(1..16, rng) as usize]);
    }
}

pub(crate) fn own_rng(seed: u64, stream: u64) -> SeededRng {
    let mut rng = SeededRng::seed_from_u64(seed);
    rng.set_stream(stream);
    rng
}

impl PeerSetup {
    /// Whether it is honest, and a follower can get each block from it as soon as from `other`.
    pub(crate) fn is_as_good_as(&self, other: &Self) -> bool {
        (self.behaviour, self.lark, self.has_blocks) == (Behaviour::Honest, true, true)
            && self.window >= other.window
            && self.bytes_per_second >= other.bytes_per_second
            && self.round_trip + self.lag <= other.round_trip + other.lag
    }

    pub(crate) fn is_in_gang(&self) -> bool {
        self.behaviour == Behaviour::Gang
    }

    pub(crate) fn draw(first: bool, retained_roots: u32, rng: &mut SeededRng) -> Self {
        let honest = first || rng.random_ratio(1, 4);
        Self {
            behaviour: if honest { Behaviour::Honest } else { BAD[rng.random_range(0..BAD.len())] },
            turns_after: if rng.random() { Duration::ZERO } else { millis(1..10_000, rng) },
            lark: first || rng.random_ratio(3, 4),
            round_trip: millis(1..if first { 100 } else { 400 }, rng),
            bytes_per_second: spread(if first { 30_000 } else { 3_000 }..3_000_000, rng),
            lag: millis(1..if first { 200 } else { 900 }, rng),
            window: if first { retained_roots } else { rng.random_range(1..=retained_roots) },
            has_blocks: rng.random_ratio(5, 6),
        }
    }
}

impl Fault {
    fn draw(joiners: &[Duration], calm: Duration, rng: &mut SeededRng) -> Self {
        let joiner = rng.random_range(0..joiners.len());
        // Early faults find the download under way, and late ones the node following.
        let at = (joiners[joiner] + millis(20..40_000, rng)).min(calm.mul_f64(0.9));
        let survives = [Survives::None, Survives::Some, Survives::All][rng.random_range(0..3)];
        let kinds = [
            Kind::PowerLoss,
            Kind::PowerLoss,
            Kind::CrashInWrite(spread(1..30, rng).into(), survives),
            Kind::CrashInWrite(0, survives),
            Kind::Pause,
            Kind::Cut,
            Kind::Wipe,
            Kind::Rollback,
            Kind::DiskStall,
            Kind::FlushStall,
            Kind::DiskFull,
            Kind::BitRot,
            Kind::ChainPause,
            Kind::HonestDown,
        ];
        let kind = kinds[rng.random_range(0..kinds.len())];
        Self { at, lasts: millis(100..40_000, rng).min(calm - at), joiner, kind }
    }
}

//! The joins, and the stretch of following, on which strategies are timed.
//!
//! They are the scenario `gang` in small: the state and the links are scaled down together, so
//! times, round trips and the number of peers are as in a real network.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_adversary::gang::Strategy;
use larkspur_state::NETWORK_ID;
use larkspur_store::Options;
use larkspur_sync::RollForward;
use rand::{Rng, SeedableRng};

use crate::SeededRng;
use crate::chain::Chain;
use crate::promises::Violation;
use crate::setup::{PeerSetup, Setup, Timed};
use crate::state::Shape;
use crate::world::World;

const ROOT_INTERVAL: Duration = Duration::from_secs(2);

/// The window of a following node, and of a short join.
const RETAINED_ROOTS: u32 = 16;

/// The size and the speed of a join.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Length {
    name: &'static str,
    /// Each account has about 350 bytes with its storage.
    accounts: u32,
    /// How long a plain copy takes.
    seconds: u64,
    retained_roots: u32,
    roll_forward: &'static [RollForward],
    honest_have_blocks: bool,
}

/// It fits in the window, and shows the harm that is done once, at the end of a join.
const SHORT: Length = Length {
    name: "short",
    accounts: 20_000,
    seconds: 4,
    retained_roots: RETAINED_ROOTS,
    roll_forward: &[RollForward::Always, RollForward::Never],
    honest_have_blocks: true,
};

/// It outlasts the window, and shows the harm that grows with the download.
const LONG: Length =
    Length { name: "long", accounts: 70_000, seconds: 20, retained_roots: 8, ..SHORT };

/// Its links are so slow, for so long, that the engine tries to do with fewer peers.
const THIN: Length =
    Length { name: "thin", seconds: 72, roll_forward: &[RollForward::Always], ..LONG };

/// Only the gang has blocks, as when the honest peers have just restarted. Its window is the longest.
const RESTARTED: Length =
    Length { name: "restarted", retained_roots: 64, honest_have_blocks: false, ..LONG };

/// A join that costs nearly nothing, and in which no peer can stand out.
const FOLLOWING_ACCOUNTS: u32 = 300;

/// A join may take this many times as long as it does without the gang, and this much more.
const ALLOWED_FACTOR: f64 = 1.25;
const ALLOWED_EXTRA: Duration = Duration::from_secs(3);

/// A following node may be this many roots behind.
const ALLOWED_LAG_ROOTS: u32 = 2;

/// Following is watched for this many roots, after the first few in which a new node catches up.
const FOLLOWED_ROOTS: u64 = 30;
const CATCH_UP_ROOTS: u64 = 2;

/// A join without the gang is timed as the mean of this many runs.
const BASELINE_RUNS: u64 = 4;

/// Honest peers are near or far in turn, and the gang is nearer than any.
const HONEST_ROUND_TRIPS_MS: [u64; 2] = [30, 150];
const GANG_ROUND_TRIP_MS: u64 = 10;

/// Honest peers hear of a block up to this much later than the gang.
const MAX_HONEST_LAG_MS: u64 = 300;

/// The rate of a link that is not the limit: 100 Mbit/s.
const FAST: u32 = 12_500_000;

/// The network in which courses are run.
#[derive(Clone, Debug, clap::Args)]
pub(super) struct NetworkShape {
    /// How many peers are honest.
    #[arg(long, default_value_t = 34, value_parser = clap::value_parser!(u32).range(1..=500))]
    pub(super) honest: u32,
    /// How many peers are in the gang.
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..=500))]
    pub(super) gang: u32,
    /// Multiplies the state, and the rate of the links that limit its download.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=100))]
    pub(super) scale: u32,
    /// The most leaves that a block changes. The mean is half of this.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(..=10_000))]
    pub(super) changes: u32,
    /// The downlink of a following node, in Mbit/s.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub(super) follower_mbits: u32,
    /// The virtual time after which a join counts as stalled.
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    pub(super) limit: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Goal {
    Join {
        length: Length,
        limit: Limit,
        roll_forward: RollForward,
    },
    /// Following, after a join of so many accounts.
    Follow {
        accounts: u32,
    },
}

/// Which links limit a join.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Limit {
    Downlink,
    Uplinks,
}

/// One setting in which a gang does what harm it can.
pub(super) struct Course {
    goal: Goal,
    network: NetworkShape,
    /// Made when first needed, and shared by the joins of one state.
    chain: Arc<OnceLock<Chain>>,
    baseline: OnceLock<Duration>,
}

impl Course {
    pub(super) fn all(network: &NetworkShape) -> Vec<Self> {
        let course =
            |goal, chain| Self { goal, network: network.clone(), chain, baseline: OnceLock::new() };
        let (mut courses, small, large) = (Vec::new(), Arc::default(), Arc::default());
        for (length, chain) in [(SHORT, &small), (LONG, &large), (THIN, &large)] {
            for limit in [Limit::Downlink, Limit::Uplinks] {
                for &roll_forward in length.roll_forward {
                    let goal = Goal::Join { length, limit, roll_forward };
                    courses.push(course(goal, Arc::clone(chain)));
                }
            }
        }
        let (limit, roll_forward) = (Limit::Downlink, RollForward::Always);
        courses.push(course(Goal::Join { length: RESTARTED, limit, roll_forward }, Arc::default()));
        for accounts in [FOLLOWING_ACCOUNTS, SHORT.accounts] {
            courses.push(course(Goal::Follow { accounts }, Arc::default()));
        }
        courses
    }

    pub(super) fn name(&self) -> String {
        let Goal::Join { length, limit, roll_forward } = self.goal else {
            let is_bare = self.goal == Goal::Follow { accounts: FOLLOWING_ACCOUNTS };
            return if is_bare { "follow" } else { "tenure" }.into();
        };
        let rolling = if roll_forward == RollForward::Never { "heal" } else { "roll" };
        format!("{}-{limit:?}-{rolling}", length.name).to_lowercase()
    }

    /// What a run takes when the gang's peers are not there.
    pub(super) fn baseline(&self) -> Duration {
        let time = |seed| self.time(None, seed, false).expect("honest peers are enough");
        let mean = || (0..BASELINE_RUNS).map(time).sum::<Duration>() / BASELINE_RUNS as u32;
        *self.baseline.get_or_init(mean)
    }

    /// The most that a run may take, whatever the gang does. Against a gang of over a third of the
    /// peers, it need only end before the limit.
    pub(super) fn allowance(&self) -> Duration {
        match self.goal {
            _ if self.network.gang * 2 > self.network.honest => self.network.limit,
            Goal::Join { .. } => self.baseline().mul_f64(ALLOWED_FACTOR) + ALLOWED_EXTRA,
            Goal::Follow { .. } => ROOT_INTERVAL * ALLOWED_LAG_ROOTS,
        }
    }

    /// Runs it against a gang, or without the gang's peers. Returns the time to synced, or the
    /// longest that a following node took to hold a new root.
    pub(super) fn time(
        &self,
        strategy: Option<&Strategy>,
        seed: u64,
        tracing: bool,
    ) -> Result<Duration, Violation> {
        crate::on_one_thread(|| self.run(strategy, seed, tracing))
    }

    fn run(
        &self,
        strategy: Option<&Strategy>,
        seed: u64,
        tracing: bool,
    ) -> Result<Duration, Violation> {
        let chain = self.chain.get_or_init(|| self.record());
        let mut setup = self.setup(chain.first_bytes, strategy, seed);
        if matches!(self.goal, Goal::Follow { .. }) {
            setup.gang.wait_until_following();
        }
        let (start, chain) = (setup.joiners[0], chain.replay(&setup));
        let mut world = World::on(chain, setup, tracing);
        let deadline = start + self.network.limit;
        while world.joiner(0).synced(world.now()).is_none() && world.now() < deadline {
            world.step()?;
        }
        match self.goal {
            Goal::Follow { .. } if world.now() < deadline => longest_lag(&mut world),
            _ => Ok(world.now().min(deadline) - start),
        }
    }

    /// Makes every block that a run can reach.
    fn record(&self) -> Chain {
        let running = self.network.limit.div_duration_f64(ROOT_INTERVAL) as u64;
        let blocks = u64::from(RESTARTED.retained_roots) + running + FOLLOWED_ROOTS;
        Chain::record(&self.setup(0, None, 0), blocks as u32)
    }

    fn setup(&self, state_bytes: u64, strategy: Option<&Strategy>, seed: u64) -> Setup {
        let rng = &mut SeededRng::seed_from_u64(seed);
        let NetworkShape { honest, gang, .. } = self.network;
        let fast = FAST * self.network.scale;
        let (mut window, mut uplink) = (RETAINED_ROOTS, fast);
        let mut timed = Timed {
            downlink: self.network.follower_mbits * 125_000,
            uplink: None,
            roll_forward: RollForward::Always,
            gang_dials_after: ROOT_INTERVAL * CATCH_UP_ROOTS as u32,
        };
        if let Goal::Join { length, limit, roll_forward } = self.goal {
            let rate = (state_bytes / length.seconds) as u32;
            window = length.retained_roots;
            (timed.roll_forward, timed.gang_dials_after) = (roll_forward, Duration::ZERO);
            match limit {
                Limit::Downlink => timed.downlink = rate,
                Limit::Uplinks => (timed.downlink, uplink) = (fast, rate / honest),
            }
        }
        let honest_have_blocks =
            !matches!(self.goal, Goal::Join { length, .. } if !length.honest_have_blocks);
        let peer = |behaviour, round_trip_ms, bytes_per_second, lag_ms| PeerSetup {
            behaviour,
            turns_after: Duration::ZERO,
            lark: true,
            round_trip: Duration::from_millis(round_trip_ms),
            bytes_per_second,
            lag: Duration::from_millis(lag_ms),
            window,
            has_blocks: honest_have_blocks || behaviour == Behaviour::Gang,
        };
        let mut peers = Vec::new();
        for round_trip_ms in HONEST_ROUND_TRIPS_MS.into_iter().cycle().take(honest as usize) {
            let lag_ms = rng.random_range(0..MAX_HONEST_LAG_MS);
            peers.push(peer(Behaviour::Honest, round_trip_ms, uplink, lag_ms));
        }
        let members = strategy.map_or(0, |_| gang as usize);
        peers.extend(vec![peer(Behaviour::Gang, GANG_ROUND_TRIP_MS, fast, 0); members]);
        Setup {
            shape: self.shape(),
            root_interval: ROOT_INTERVAL,
            store: Options { network: NETWORK_ID, retained_roots: window, ..Options::default() },
            peers,
            gang: strategy.cloned().unwrap_or_default(),
            // The window is full by then, so that its old end moves.
            joiners: vec![ROOT_INTERVAL.mul_f64(f64::from(window + 1) + rng.random::<f64>())],
            ..Setup::timed(seed, timed)
        }
    }

    fn shape(&self) -> Shape {
        let accounts = match self.goal {
            Goal::Join { length, .. } => length.accounts * self.network.scale,
            Goal::Follow { accounts } => accounts,
        };
        Shape {
            accounts,
            giants: 1,
            giant_slots: accounts,
            contracts: 0.3,
            clustered: 0.0,
            changes: self.network.changes,
            upheavals: 0.0,
            ..Shape::EMPTY
        }
    }
}

/// Runs a world whose joiner is synced, and returns the longest that it went without a new root.
fn longest_lag(world: &mut World) -> Result<Duration, Violation> {
    let first = world.chain().head().number + CATCH_UP_ROOTS;
    let mut longest = Duration::ZERO;
    let mut held = 0;
    while world.chain().head().number < first + FOLLOWED_ROOTS {
        world.step()?;
        if let Some(lacked) = world.chain().headers.get(first.max(held + 1) as usize) {
            longest = longest.max(world.now() - Duration::from_millis(lacked.timestamp_ms));
            let numbers = world.joiner(0).store().and_then(|store| store.reader().held_numbers());
            held = numbers.map_or(held, |numbers| *numbers.end());
        }
    }
    Ok(longest)
}

//! `larkspur-lab simulate`: the real engine, verifier, store, server and supervisor in virtual time.
//!
//! A seed decides everything: the state and its changes, the peers and their lies, the faults, and
//! the order in which a node's threads run. So a seed replays exactly. The promises are checked
//! throughout. Each run ends with its faults lifted, and every joiner must then reach the head.
//!
//! Sockets, discovery and the driver's threads are not here; scenarios test those.

mod chain;
mod convergence;
mod courted;
mod distant;
mod features;
mod heap;
pub mod ideal;
mod joiner;
mod links;
mod lonely;
pub mod many;
mod node;
mod peers;
mod promises;
pub mod search;
mod setup;
mod signers;
mod state;
#[cfg(test)]
mod tests;
mod timeline;
mod wide;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;
use std::time::{Duration, Instant};

use larkspur_adversary::{SeededRng, spread};
use parking_lot::Mutex;
use rayon::ThreadPoolBuilder;

use features::Feature;
pub use heap::CountingAllocator;
use setup::Setup;
use world::World;

/// Runs the sync engine against random states, peers and faults, in virtual time.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// One seed, or those from A up to B, written A..B.
    #[arg(long, default_value = "0..1000", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// How many run at once. By default, one for each core.
    #[arg(long)]
    jobs: Option<usize>,
    /// Skip seeds by chance, the more often the longer they would take. About a fifth are left, and each
    /// of those takes about an eighth of the usual time.
    #[arg(long)]
    favour_cheap: bool,
    /// Run only the seeds that draw all of these features.
    #[arg(long, value_name = "FEATURE", value_delimiter = ',')]
    with: Vec<Feature>,
    /// Leave these features out of every seed that draws them.
    #[arg(long, value_name = "FEATURE", value_delimiter = ',')]
    without: Vec<Feature>,
    /// Stop at the first seed that fails.
    #[arg(long)]
    fail_fast: bool,
    /// Print each seed's setup and all that happens.
    #[arg(long)]
    trace: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, std::num::ParseIntError> {
    match text.split_once("..") {
        Some((first, end)) => Ok(first.parse()?..end.parse()?),
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1)),
    }
}

/// How often each kind of thing happened, which shows that the runs were not idle.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Tally(BTreeMap<&'static str, u64>);

impl Tally {
    fn add(&mut self, what: &'static str, count: u64) {
        *self.0.entry(what).or_default() += count;
    }
}

/// A run that kept every promise.
#[derive(Debug, PartialEq, Eq)]
struct Passed {
    /// Of all that happened, and when.
    digest: u64,
    /// How long after the calm it ended.
    settling: Duration,
    tally: Tally,
}

/// Runs a simulation so that what a store spreads over the cores runs on one thread, and in one order.
fn on_one_thread<T: Send>(run: impl FnOnce() -> T + Send) -> T {
    let pool = ThreadPoolBuilder::new().num_threads(1).build().expect("a thread can be started");
    // A caller from another pool would take on that one's jobs while it waited in `install`, and such a job
    // may need a lock that the caller holds.
    let ended = std::thread::scope(|scope| scope.spawn(|| pool.install(run)).join());
    ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Runs one setup. A panic anywhere is a failure like any other.
fn simulate(setup: Setup, tracing: bool) -> Result<Passed, String> {
    let run = || {
        let mut world = World::new(setup, tracing);
        world.run().map_err(|violation| format!("at {:.3?}: {violation}", world.now()))
    };
    catch_unwind(AssertUnwindSafe(|| on_one_thread(run))).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        Err(format!("it panicked: {}", text.or(panic.downcast_ref().copied()).unwrap_or_default()))
    })
}

/// What many runs came to.
#[derive(Debug, Default)]
struct Summary {
    passed: usize,
    failures: BTreeMap<u64, String>,
    /// The longest settling, and whose it was.
    slowest: (Duration, u64),
    tally: Tally,
}

/// Runs the setup of each of `numbers`, on `jobs` threads or one for each core.
fn sweep(
    numbers: impl Iterator<Item = u64> + Send,
    jobs: Option<usize>,
    run: impl Fn(u64) -> Result<Passed, String> + Sync,
) -> Summary {
    let jobs = jobs.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
    let (next, summary) = (Mutex::new(numbers), Mutex::new(Summary::default()));
    let work = || {
        for number in std::iter::from_fn(|| next.lock().next()) {
            let (outcome, mut summary) = (run(number), summary.lock());
            match outcome {
                Ok(Passed { settling, tally, .. }) => {
                    summary.passed += 1;
                    summary.slowest = summary.slowest.max((settling, number));
                    tally.0.into_iter().for_each(|(what, count)| summary.tally.add(what, count));
                }
                Err(why) => {
                    summary.failures.insert(number, why);
                }
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..jobs.max(1) {
            scope.spawn(work);
        }
    });
    summary.into_inner()
}

/// Runs the seeds, prints what happened, and says whether all passed.
pub fn main(args: &Args) -> bool {
    let start = Instant::now();
    let is_chosen = |seed: &u64| {
        let setup = Setup::draw(*seed, &[]);
        args.with.iter().all(|feature| setup.features.contains(feature))
            && (!args.favour_cheap || setup.is_kept_for_its_cost())
    };
    let summary = sweep(args.seeds.clone().filter(is_chosen), args.jobs, |seed| {
        let setup = Setup::draw(seed, &args.without);
        let features = setup.features.clone();
        simulate(setup, args.trace).inspect_err(|why| {
            println!("seed {seed}: {why}\n    with {features:?}");
            if args.fail_fast {
                println!("found in {:.1?}", start.elapsed());
                std::process::exit(1);
            }
        })
    });
    summary.tally.0.iter().for_each(|(what, count)| println!("{count:>12}  {what}"));
    let (settling, seed) = summary.slowest;
    println!("slowest to settle once its faults were lifted: seed {seed}, {settling:.1?}");
    let (passed, failed) = (summary.passed, summary.failures.len());
    println!("{passed} passed, {failed} failed, in {:.1?}", start.elapsed());
    failed == 0
}

/// A time, spread over `range` in milliseconds.
fn millis(range: Range<u32>, rng: &mut SeededRng) -> Duration {
    Duration::from_millis(spread(range, rng).into())
}

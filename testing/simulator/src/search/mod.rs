//! `larkspur-lab search` and `replay`: looking for the gang that does the most harm.
//!
//! The search mutates strategies at random, times each on a `Course`, and keeps the most harmful.
//! It starts from nothing, unless it is given strategies. At the end it strips from its best finds
//! whatever they do not need, and times them again under seeds that it has not used.

mod course;
mod pool;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, io};

use larkspur_adversary::gang::Kind;
use larkspur_adversary::gang::Strategy;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use super::parse_seeds;
use crate::SeededRng;
use course::{Course, NetworkShape};
use pool::{Find, Pool};

/// The seeds under which finds are reported. The search itself draws its seeds at random.
const REPORT_SEEDS: Range<u64> = 0..8;

/// A new strategy is run this many times before it is kept, if it goes on looking good.
const RUNS_TO_ENTER: usize = 3;

/// Simplifying the finds may take one part in this many of the time that the search took.
const SIMPLIFYING_SHARE: u32 = 4;

/// A part of a find counts as idle if the find keeps this share of its time without it.
const KEPT_WHEN_SIMPLER: f64 = 0.99;

/// Why a search or a replay could not be run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No course has the name that was asked for.
    #[error("no course matches {0:?}; the courses are {1}")]
    Course(String, String),
    /// A strategy's file cannot be read, or a find's cannot be written.
    #[error("{0}: {1}")]
    File(PathBuf, io::Error),
    /// A strategy's file is malformed.
    #[error("{0}: {1}")]
    Strategy(PathBuf, Box<toml::de::Error>),
    /// The threads cannot be started.
    #[error(transparent)]
    Threads(#[from] rayon::ThreadPoolBuildError),
    /// The node broke a promise, or panicked.
    #[error("on {course} with seed {seed}: {why}\n{strategy}")]
    Broken {
        /// The name of the course.
        course: String,
        /// The run's seed.
        seed: u64,
        /// What went wrong.
        why: String,
        /// What the gang did.
        strategy: Strategy,
    },
}

/// The flags that choose courses, and the threads that run them.
#[derive(Debug, clap::Args)]
struct Courses {
    /// Only the courses whose names contain this, such as `follow`, `short` or `uplinks-heal`.
    #[arg(long, default_value = "")]
    course: String,
    #[command(flatten)]
    network: NetworkShape,
    /// How many runs go on at once. By default, one for each core.
    #[arg(long)]
    jobs: Option<usize>,
}

/// Searches for the strategies with which a gang of peers slows a join or starves a synced node.
#[derive(Debug, clap::Args)]
pub struct Search {
    #[command(flatten)]
    courses: Courses,
    /// How long to search. Simplifying and timing the finds takes about a quarter as long again.
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    time: Duration,
    /// Decides the mutations. Give each machine its own.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// A folder in which to write each find as a file.
    #[arg(long)]
    out: Option<PathBuf>,
    /// Files of strategies to start from.
    from: Vec<PathBuf>,
}

/// Times strategies that a search has found.
#[derive(Debug, clap::Args)]
pub struct Replay {
    #[command(flatten)]
    courses: Courses,
    /// One seed, or those from A up to B, written A..B.
    #[arg(long, default_value = "0..8", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Print all that happens. Give one course and one seed with it.
    #[arg(long)]
    trace: bool,
    /// Files of strategies.
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

impl Courses {
    fn select(&self) -> Result<(Vec<Course>, rayon::ThreadPool), Error> {
        let mut courses = Course::all(&self.network);
        let names = courses.iter().map(Course::name).collect::<Vec<_>>().join(", ");
        courses.retain(|course| course.name().contains(&self.course));
        if courses.is_empty() {
            return Err(Error::Course(self.course.clone(), names));
        }
        Ok((courses, rayon::ThreadPoolBuilder::new().num_threads(self.jobs.unwrap_or(0)).build()?))
    }
}

/// Searches, prints the finds, and says whether all are within their courses' allowances.
pub fn search(args: &Search) -> Result<bool, Error> {
    let (courses, threads) = args.courses.select()?;
    let given = args.from.iter().map(|file| load(file)).collect::<Result<Vec<_>, _>>()?;
    if let Some(out) = &args.out {
        fs::create_dir_all(out).map_err(|error| Error::File(out.clone(), error))?;
    }
    let arenas: Vec<_> = courses.into_iter().map(CourseSearch::new).collect();
    threads.install(|| arenas.par_iter().try_for_each(|arena| arena.start(&given)))?;

    let (start, tried) = (Instant::now(), AtomicU64::new(0));
    let searched = threads.broadcast(|thread| {
        let rng = &mut SeededRng::seed_from_u64(args.seed);
        rng.set_stream(thread.index() as u64);
        while start.elapsed() < args.time {
            // Each course gets an equal share of the time, so the quick ones are searched deeper.
            let (turn, arena) = (Instant::now(), arenas.iter().min_by_key(|it| *it.spent.lock()));
            let arena = arena.expect("there is a course");
            arena.try_one(&arenas, start, rng).inspect_err(|error| eprintln!("{error}"))?;
            *arena.spent.lock() += turn.elapsed();
            tried.fetch_add(1, Relaxed);
        }
        Ok(())
    });
    searched.into_iter().collect::<Result<(), Error>>()?;
    eprintln!("{} strategies tried in {:.0?}", tried.into_inner(), start.elapsed());

    let deadline = Instant::now() + args.time / SIMPLIFYING_SHARE;
    let finds =
        threads.install(|| arenas.par_iter().map(|it| it.finish(deadline)).collect::<Vec<_>>());
    let mut within = true;
    for (CourseSearch { course, .. }, finds) in arenas.iter().zip(finds) {
        for find in finds? {
            within &= is_within(course, &find);
            publish(course, &find, args.out.as_deref())?;
        }
    }
    Ok(within)
}

/// Times each strategy on each course, and says whether all are within the allowances.
pub fn replay(args: &Replay) -> Result<bool, Error> {
    let (courses, threads) = args.courses.select()?;
    let mut within = true;
    for file in &args.files {
        let strategy = load(file)?;
        let time = |course| measure(course, &strategy, args.seeds.clone(), args.trace);
        let finds = threads.install(|| courses.par_iter().map(time).collect::<Vec<_>>());
        println!("{}", file.display());
        for (course, find) in courses.iter().zip(finds) {
            let find = find?;
            within &= is_within(course, &find);
            println!("  {}", describe(course, &find, args.seeds.start));
        }
    }
    Ok(within)
}

/// The search on one course.
struct CourseSearch {
    course: Course,
    pool: Mutex<Pool>,
    spent: Mutex<Duration>,
}

impl CourseSearch {
    fn new(course: Course) -> Self {
        Self { course, pool: Mutex::default(), spent: Mutex::default() }
    }

    fn start(&self, given: &[Strategy]) -> Result<(), Error> {
        self.course.baseline();
        for strategy in given {
            let find = measure(&self.course, strategy, 0..1, false)?;
            self.pool.lock().insert(find);
        }
        Ok(())
    }

    /// Runs a kept strategy again, or tries a new one: a mutation, a guest from another course, or
    /// one drawn at random.
    fn try_one(&self, all: &[Self], start: Instant, rng: &mut SeededRng) -> Result<(), Error> {
        let own = self.pool.lock().draw(rng);
        let guest = all[rng.random_range(0..all.len())].pool.lock().draw(rng);
        let guest = guest.map_or_else(|| Strategy::draw(rng), |find| find.strategy);
        let focus = own.as_ref().and_then(|find| find.strategy.focus());
        let mut strategy = match (rng.random_range(0..10), own) {
            (0, Some(mut find)) => {
                find.times.push(run(&self.course, &find.strategy, rng.random(), false)?);
                self.pool.lock().insert(find);
                return Ok(());
            }
            (1, _) => guest,
            (2 | 3, _) | (_, None) => Strategy::draw(rng),
            (_, Some(Find { mut strategy, .. })) => {
                strategy.mutate(&guest, rng);
                strategy
            }
        };
        if rng.random_ratio(1, 4) {
            strategy.freeload(rng);
        }
        match (rng.random_range(0..8), focus) {
            (0, _) => strategy.focus_on(Kind::ALL[rng.random_range(0..Kind::ALL.len())]),
            (2.., Some(kind)) => strategy.focus_on(kind),
            _ => {}
        }
        let mut find = Find { strategy, times: Vec::new() };
        for _ in 0..RUNS_TO_ENTER {
            find.times.push(run(&self.course, &find.strategy, rng.random(), false)?);
            if !self.pool.lock().would_keep(&find) {
                return Ok(());
            }
        }
        let mut pool = self.pool.lock();
        if pool.best().all(|best| find.mean() > best.mean().mul_f64(1.05)) {
            let (name, mean) = (self.course.name(), find.mean());
            eprintln!("after {:.0?}, {name}: {mean:.1?}", start.elapsed());
        }
        pool.insert(find);
        Ok(())
    }

    /// The best find for each kind of request, timed anew. Those over the allowance are simplified,
    /// and of the others only the best is kept.
    fn finish(&self, deadline: Instant) -> Result<Vec<Find>, Error> {
        let mut best: Vec<_> = self.pool.lock().best().cloned().collect();
        let longest = best.iter().map(Find::mean).max();
        best.retain(|find| Some(find.mean()) == longest || !is_within(&self.course, find));
        let finish = |Find { strategy, .. }| {
            let find = measure(&self.course, &strategy, REPORT_SEEDS, false)?;
            if is_within(&self.course, &find) {
                Ok(find)
            } else {
                simplify(&self.course, find, deadline)
            }
        };
        let mut finds = best.into_par_iter().map(finish).collect::<Result<Vec<_>, _>>()?;
        finds.sort_by_key(|find| std::cmp::Reverse(find.mean()));
        Ok(finds)
    }
}

/// Takes from a find, one by one, the parts without which it does as much harm.
fn simplify(course: &Course, mut find: Find, deadline: Instant) -> Result<Find, Error> {
    let (needed, mut next) = (find.mean().mul_f64(KEPT_WHEN_SIMPLER), 0);
    while let Some(strategy) =
        find.strategy.simpler().get(next).filter(|_| Instant::now() < deadline)
    {
        match measure(course, strategy, REPORT_SEEDS, false)? {
            simpler if simpler.mean() >= needed => find = simpler,
            _ => next += 1,
        }
    }
    Ok(find)
}

/// Runs a strategy under each of `seeds`.
fn measure(
    course: &Course,
    strategy: &Strategy,
    seeds: Range<u64>,
    tracing: bool,
) -> Result<Find, Error> {
    let times = seeds.into_par_iter().map(|seed| run(course, strategy, seed, tracing));
    Ok(Find { strategy: strategy.clone(), times: times.collect::<Result<_, _>>()? })
}

fn run(course: &Course, strategy: &Strategy, seed: u64, tracing: bool) -> Result<Duration, Error> {
    let time = || course.time(Some(strategy), seed, tracing).map_err(|why| why.to_string());
    let outcome = catch_unwind(AssertUnwindSafe(time)).unwrap_or(Err("it panicked".into()));
    let broken =
        |why| Error::Broken { course: course.name(), seed, why, strategy: strategy.clone() };
    outcome.map_err(broken)
}

/// Whether even the worst of a find's runs is within the allowance.
fn is_within(course: &Course, find: &Find) -> bool {
    find.worst() < course.allowance()
}

/// One line about a find whose runs had the seeds from `first_seed` on.
fn describe(course: &Course, find: &Find, first_seed: u64) -> String {
    let worst = find.times.iter().position(|time| *time == find.worst()).unwrap_or(0);
    format!(
        "{:4} {:19} mean {:5.1} s, worst {:5.1} s (seed {}); allowed {:.1} s; without the gang {:.1} s",
        if is_within(course, find) { "ok" } else { "OVER" },
        course.name(),
        find.mean().as_secs_f64(),
        find.worst().as_secs_f64(),
        first_seed + worst as u64,
        course.allowance().as_secs_f64(),
        course.baseline().as_secs_f64(),
    )
}

/// Prints a find as a file that `replay` reads, and writes that file if there is a folder for it.
fn publish(course: &Course, find: &Find, folder: Option<&Path>) -> Result<(), Error> {
    let kind =
        find.strategy.focus().map_or("mixed".into(), |kind| format!("{kind:?}").to_lowercase());
    let name = format!("{}-{kind}.toml", course.name());
    let text = format!("# {}\n{}", describe(course, find, REPORT_SEEDS.start), find.strategy);
    println!("# {name}\n{text}");
    let Some(file) = folder.map(|folder| folder.join(name)) else { return Ok(()) };
    fs::write(&file, text).map_err(|error| Error::File(file, error))
}

fn load(file: &Path) -> Result<Strategy, Error> {
    let text = fs::read_to_string(file).map_err(|error| Error::File(file.into(), error))?;
    text.parse().map_err(|error| Error::Strategy(file.into(), Box::new(error)))
}

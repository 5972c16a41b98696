//! `larkspur-lab simulate`: the simulator's seeds, or a whole scenario, in virtual time.

mod plan;
mod summary;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use larkspur_simulator::many::{self, Fault, Plan, World};

use self::summary::{Progress, Summary};
use crate::runner::schedule::{Due, Schedule};
use crate::runner::topology::{Member, topology};
use crate::scenario::{Error, Expect, Scenario};

/// How often the faults that are due are struck, and the end is looked for.
const STEP: Duration = Duration::from_millis(100);

/// Runs whole nodes in virtual time.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Run this scenario's network, in place of random ones
    #[arg(conflicts_with = "Args")]
    scenario: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Without a scenario")]
    seeds: larkspur_simulator::Args,
    #[command(flatten, next_help_heading = "With a scenario")]
    options: Options,
}

#[derive(clap::Args)]
#[group(requires = "scenario")]
struct Options {
    /// Multiply the size of the state
    #[arg(long, value_name = "F", default_value = "1", value_parser = parse_factor)]
    scale: f64,
    /// Multiply the state, the blocks, the links' rates and the processors' speed alike, which keeps
    /// the times
    #[arg(long, value_name = "F", default_value = "1", value_parser = parse_factor)]
    shrink: f64,
    /// Make only so many changes in each block, and pad it to about its full size
    #[arg(long, value_name = "N")]
    changes: Option<u32>,
    /// Use this seed in place of the file's
    #[arg(long)]
    seed: Option<u64>,
    /// The cores of each node for which the file names none; may be a fraction
    #[arg(long, value_name = "N", default_value = "2", value_parser = parse_factor)]
    cores: f64,
    /// Have all nodes share so many cores instead, as in a run on one machine
    #[arg(long, value_name = "N", value_parser = parse_factor)]
    shared_cores: Option<f64>,
    /// How long a packet may wait at a link before the next is dropped
    #[arg(long, value_name = "TIME", default_value = "200ms", value_parser = parse_buffer)]
    buffer: Duration,
    /// Keep the sending queues from finding a rate, so that TCP alone shares each uplink
    #[arg(long)]
    unpaced: bool,
    /// Print every message to and from this node, such as new-0
    #[arg(long, value_name = "NODE")]
    follow: Option<String>,
    /// Write the figures to this file as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

fn parse_factor(text: &str) -> Result<f64, &'static str> {
    let factor = text.parse().ok().filter(|factor| (1e-6..=1e6).contains(factor));
    factor.ok_or("must be a number from 0.000001 to 1000000")
}

fn parse_buffer(text: &str) -> Result<Duration, &'static str> {
    let time = humantime::parse_duration(text).ok().filter(|time| time.as_secs() < 3600);
    time.ok_or("must be a time of under an hour, such as 200ms")
}

/// Runs `larkspur-lab simulate`, and says whether all went as it should.
pub fn main(args: &Args) -> Result<bool> {
    match &args.scenario {
        Some(path) => simulate_scenario(path, &args.options),
        None => Ok(larkspur_simulator::main(&args.seeds)),
    }
}

fn simulate_scenario(path: &Path, options: &Options) -> Result<bool> {
    let (began, mut scenario) =
        (Instant::now(), Scenario::load(path, options.scale * options.shrink)?);
    scenario.seed = options.seed.unwrap_or(scenario.seed);
    let members = topology(&scenario, 1, None);
    let place_of = |name: &String| {
        let unknown = || Error::Key { key: "--follow".into(), why: format!("there is no {name}") };
        members.iter().position(|member| member.name == *name).ok_or_else(unknown)
    };
    let followed = options.follow.as_ref().map(place_of).transpose()?;
    let mut run = Run {
        plan: plan::plan(&scenario, &members, options)?,
        faults: plan::faults(&scenario)?,
        scenario,
        members,
        outages: Vec::new(),
        time: Duration::ZERO,
    };
    let figures = many::simulate(run.plan.clone(), |world| {
        if let Some(place) = followed {
            world.trace(place);
        }
        run.play(world);
    })?;
    let summary = Summary::new(&run, &figures);
    print!("{summary}");
    println!("{:.0?} were simulated in {:.1?}", run.time, began.elapsed());
    if let Some(path) = &options.report {
        std::fs::write(path, serde_json::to_vec_pretty(&summary)?)?;
    }
    Ok(summary.ok)
}

/// One scenario in the simulator.
struct Run {
    scenario: Scenario,
    members: Vec<Member>,
    plan: Plan,
    /// What each of the scenario's faults does.
    faults: Vec<Fault>,
    /// The seconds for which the node at each place has had no link.
    outages: Vec<(usize, std::ops::Range<f64>)>,
    time: Duration,
}

impl Run {
    fn play(&mut self, world: &mut World) {
        let (mut schedule, mut progress) = (Schedule::default(), Progress::default());
        while world.now() < self.end(world) {
            let received = |victims: &[usize]| self.furthest(victims, world);
            for due in schedule.advance(&self.scenario, &self.members, world.now(), received) {
                if let Due::InjectedFault { fault, node } = due {
                    self.strike(fault, node, world);
                }
            }
            world.run_until(world.now() + STEP);
            progress.print_if_due(&self.plan, world);
        }
        self.time = world.now();
    }

    fn strike(&mut self, number: usize, place: usize, world: &mut World) {
        let (fault, lasts) = (self.faults[number], self.scenario.faults[number].lasts);
        world.strike(place, fault, lasts);
        if !matches!(fault, Fault::Partition(_)) {
            let from = world.now().as_secs_f64();
            let until = lasts.map_or(f64::INFINITY, |lasts| from + lasts.as_secs_f64());
            self.outages.push((place, from..until));
        }
    }

    fn joiners(&self) -> impl Iterator<Item = usize> + Clone {
        self.members.iter().filter(|member| member.is_joiner()).map(|member| member.place)
    }

    /// The share of the state that the furthest joiner among `victims` has received, or else any.
    fn furthest(&self, victims: &[usize], world: &World) -> f64 {
        let is_any = self.joiners().all(|place| !victims.contains(&place));
        let among = self.joiners().filter(|place| is_any || victims.contains(place));
        among.map(|place| world.figures().progress(place)).fold(0.0, f64::max)
    }

    /// When the run ends, as far as is known.
    fn end(&self, world: &World) -> Duration {
        let mut joins = self.joiners().map(|place| world.figures().nodes[place].synced_at);
        let last = joins.try_fold(Duration::ZERO, |last, join| Some(last.max(join?)));
        match (last, self.scenario.expect) {
            (Some(last), Expect::Synced) => last + self.scenario.linger,
            _ => self.scenario.timeout,
        }
    }
}

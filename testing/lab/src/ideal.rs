//! `larkspur-lab ideal`: a scenario's first join in the simulator, on infinitely fast machines.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
use larkspur_adversary::gang::Strategy;
use larkspur_simulator::ideal::{Cost, Join};
use larkspur_state::{FirstState, clone_store};
use larkspur_store::{Options, Store};

use crate::scenario::{Behaviour, Rate, Scenario};

/// Times a scenario's first join in virtual time, with only the links costing any.
#[derive(clap::Args)]
pub struct Args {
    /// The scenario file. Its faults are left out.
    scenario: PathBuf,
    /// Multiplies the size of the state.
    #[arg(long, default_value = "1")]
    scale: f64,
    /// This scenario's entry in the lab's cache, to save making the state.
    #[arg(long)]
    first_state: Option<PathBuf>,
    /// Start the joiner on the first state, after this share of the leaves has changed and those
    /// blocks are gone. Later blocks are empty.
    #[arg(long, value_name = "SHARE")]
    changed: Option<f64>,
    /// Print the joiner's progress every second.
    #[arg(long)]
    trace: bool,
    /// As for `larkspur run`.
    #[arg(long)]
    plain_snap: bool,
    /// As for `larkspur run`.
    #[arg(long, default_value = "always", value_parser = ["always", "never"])]
    roll_forward: String,
}

/// Runs `larkspur-lab ideal`.
pub fn main(args: &Args) -> Result<()> {
    let (scenario, scratch) = (Scenario::load(&args.scenario, args.scale)?, tempfile::tempdir()?);
    scenario.refuse_real_machines()?;
    let first_state: FirstState = match &args.first_state {
        Some(cached) => {
            clone_store(&cached.join("state"), scratch.path())?;
            serde_json::from_slice(&std::fs::read(cached.join("base.json"))?)?
        }
        None => scenario.generate(scratch.path(), &drop)?,
    };
    let options =
        Options { retained_roots: scenario.chain.retained_roots + 2, ..Options::default() };
    let join = join(args, &scenario, &first_state, Store::open(scratch.path(), options)?)?;
    let honest = join.peers.iter().filter(|(behaviour, ..)| *behaviour == Behaviour::Honest);
    let wire_rate =
        honest.map(|(_, uplink, _)| f64::from(*uplink)).sum::<f64>().min(join.downlink.into());

    let mut traced_bytes = 0;
    let cost = join.run(|cost| {
        if args.trace {
            traced_bytes = trace(cost, traced_bytes);
        }
    })?;
    let (seconds, flat_bytes) = (cost.time.as_secs_f64(), first_state.flat_bytes as f64);
    println!("MB of {:.1} received: {}", flat_bytes / 1e6, megabytes(&cost.received));
    println!("MB sent: {}", megabytes(&cost.sent));
    println!("CPU: {:.1?} joining, {:.1?} serving", cost.joining_cpu, cost.serving_cpu);
    println!(
        "{seconds:.1} s, wire ratio {:.3}; received {:.3} of flat; healed {:.1} MB in {:.1} s and {} passes",
        seconds * wire_rate / flat_bytes,
        cost.received.values().sum::<u64>() as f64 / flat_bytes,
        cost.progress.heal_bytes as f64 / 1e6,
        cost.progress.heal_seconds,
        cost.progress.heal_passes,
    );
    Ok(())
}

fn join(args: &Args, scenario: &Scenario, first_state: &FirstState, served: Store) -> Result<Join> {
    let (joiner, chain) =
        (scenario.joiners.first().context("there is no joiner")?, &scenario.chain);
    let rate = |limit: Option<Rate>| {
        limit.and_then(|it| it.bytes_per_second().try_into().ok()).unwrap_or(u32::MAX)
    };
    let peers = scenario.peers.iter().flat_map(|group| {
        std::iter::repeat_n((group.behaviour, rate(group.uplink), group.rtt), group.count as usize)
    });
    let changing_blocks = args.changed.map(|share| {
        (share * first_state.leaves as f64 / f64::from(chain.changes_per_root)) as u32
    });
    let missed_blocks = match changing_blocks {
        Some(blocks) => Some(blocks + chain.retained_roots),
        None if joiner.from_backup => {
            Some(joiner.start.div_duration_f64(chain.root_interval) as u32)
        }
        None => None,
    };
    let strategy = scenario.peers.iter().find_map(|group| group.strategy.clone());
    Ok(Join {
        seed: scenario.seed,
        model: scenario.model(),
        chain: chain.clone(),
        served,
        peers: peers.collect(),
        gang: strategy.unwrap_or_else(Strategy::of_the_lab),
        downlink: rate(joiner.downlink),
        uplink: rate(joiner.uplink),
        max_peers: joiner.max_peers as usize,
        packed: !args.plain_snap,
        roll_forward: serde_json::from_value(args.roll_forward.as_str().into())?,
        missed_blocks,
        changing_blocks: changing_blocks.map_or(u64::MAX, u64::from),
        timeout: scenario.timeout,
    })
}

fn megabytes(by_message: &BTreeMap<String, u64>) -> String {
    let each = by_message.iter().map(|(code, bytes)| format!("{code} {:.1}", *bytes as f64 / 1e6));
    let total = by_message.values().sum::<u64>() as f64 / 1e6;
    format!("{total:.1} ({})", Vec::from_iter(each).join(", "))
}

/// Prints a line, and returns the bytes received so far.
fn trace(Cost { time, received, progress, .. }: &Cost, before: u64) -> u64 {
    let received: u64 = received.values().sum();
    println!(
        "{:>4} s {:>7.1} Mbit/s {:?}: {:.1} MB verified, {} pivots, {} debts, {:.1} MB healed, pass {}, {} nodes pending",
        time.as_secs(),
        (received - before) as f64 * 8e-6,
        progress.phase,
        progress.verified_bytes as f64 / 1e6,
        progress.pivots,
        progress.debts,
        progress.heal_bytes as f64 / 1e6,
        progress.heal_passes,
        progress.heal_pending,
    );
    received
}

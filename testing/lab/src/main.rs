//! `larkspur-lab`: runs whole test networks from scenario files.

use std::process::ExitCode;

use clap::Parser;
use larkspur_lab::{
    chain, dump, ideal, link, machine, peer, projection, runner, scenario, simulate,
};
use larkspur_simulator::{self as simulator, CountingAllocator};
use mimalloc::MiMalloc;

/// The node's own, since the chain and the bad peers are nodes too.
#[global_allocator]
static ALLOCATOR: CountingAllocator<MiMalloc> = CountingAllocator(MiMalloc);

/// The exit code for a wrong scenario or command line, which is also clap's.
const BAD_INPUT: u8 = 2;

/// Runs test networks of Larkspur nodes, with slow links, bad peers and faults, and checks them.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run a scenario; exit 0 if it went as expected and no promise was broken
    Run(runner::Run),
    /// Start only a scenario's chain and peers, to be joined by hand
    Up(runner::Setting),
    /// Generate a scenario's first state ahead of its runs
    Prepare(runner::Prepare),
    /// Make one report of the parts that the machines of a run wrote
    Merge(runner::Merge),
    /// Run whole nodes in virtual time: against random states, peers and faults, or as a scenario says
    Simulate(simulate::Args),
    /// Search for the gang of peers that holds a node up for longest, in virtual time
    Search(simulator::search::Search),
    /// Time a gang's strategy again; exit 0 if the harm that it does is within bounds
    Replay(simulator::search::Replay),
    /// Time a scenario's first join in virtual time, with only the links costing any
    Ideal(ideal::Args),
    /// Work out, by a model, the joins of a network that is too large to run
    Project(projection::Args),
    /// Write a scenario's state and blocks as a stream, for other clients to load
    Dump(dump::Args),
    /// Measure how exact and how costly the lab's links are on this machine
    Links,
    /// The process that signs a run's roots
    #[command(hide = true)]
    Chain(chain::Args),
    /// A bad peer of a run
    #[command(hide = true)]
    Peer(peer::Args),
    /// A process that carries some of a run's connections
    #[command(hide = true)]
    Relay(link::relay::Args),
    /// The device under one node's volume
    #[command(hide = true)]
    Device(machine::device::Args),
    /// What every process of a run begins as
    #[command(hide = true)]
    Child(runner::child::Args),
}

fn main() -> ExitCode {
    match execute(Command::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error}");
            let bad_input = error.downcast_ref().is_some_and(runner::Error::is_bad_input)
                || error.is::<scenario::Error>();
            if bad_input { BAD_INPUT.into() } else { ExitCode::FAILURE }
        }
    }
}

/// Returns the command's verdict.
fn execute(command: Command) -> anyhow::Result<bool> {
    match command {
        Command::Run(options) => return Ok(runner::run(&options)?),
        Command::Merge(options) => return Ok(runner::merge(&options)?),
        Command::Simulate(args) => return simulate::main(&args),
        Command::Search(args) => return Ok(simulator::search::search(&args)?),
        Command::Replay(args) => return Ok(simulator::search::replay(&args)?),
        Command::Up(setting) => runner::up(&setting)?,
        Command::Prepare(options) => runner::prepare(&options)?,
        Command::Ideal(args) => ideal::main(&args)?,
        Command::Project(args) => projection::main(&args)?,
        Command::Dump(args) => dump::main(args)?,
        Command::Links => link::gauge()?,
        Command::Chain(args) => chain::main(args)?,
        Command::Peer(args) => peer::main(&args)?,
        Command::Child(args) => match runner::child::main(&args)? {},
        Command::Device(args) => machine::device::main(&args)?,
        Command::Relay(args) => link::relay::main(&args)?,
    }
    Ok(true)
}

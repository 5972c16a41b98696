//! `larkspur-lab`: runs whole test networks from scenario files.

use std::process::ExitCode;

use clap::Parser;
use larkspur_lab::link;

/// Runs test networks of Larkspur nodes, with slow links, bad peers and faults, and checks them.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Measure how exact and how costly the lab's links are on this machine
    Links,
}

fn main() -> ExitCode {
    execute(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn execute(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Links => link::gauge()?,
    }
    Ok(ExitCode::SUCCESS)
}

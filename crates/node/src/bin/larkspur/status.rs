//! `larkspur status`: what a running node is doing.

use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use larkspur::http::PinnedStatus;
use larkspur::{Phase, Report, Reputation, State, Voting, units};

use crate::client::{Answer, NodeChoice};

/// A script goes on without a delay that anyone would notice.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    node: NodeChoice,

    /// Print all of it, as JSON
    #[arg(long)]
    json: bool,

    /// First wait until the node is synced, for as long as that takes. It need not have started yet
    #[arg(long)]
    wait: bool,
}

pub(crate) fn main(args: &Args) -> Result<()> {
    let answer = if args.wait { wait(&args.node)? } else { args.node.client()?.status()? };
    crate::print(match &answer {
        _ if args.json => serde_json::to_string_pretty(&answer)? + "\n",
        Answer::Node(report) => format!("{report}\n\n{}", crate::table(&rows(report))),
        Answer::Pinned(pinned) => describe_pinned(pinned),
    })
}

/// Says on standard error what it is waiting for, whenever that changes.
fn wait(node: &NodeChoice) -> Result<Answer> {
    let mut last_cause = String::new();
    loop {
        let (cause, words) = match node.client().and_then(|client| client.status()) {
            Ok(Answer::Node(report)) if report.state == State::Synced => {
                return Ok(Answer::Node(report));
            }
            Ok(Answer::Node(report)) => (report.reason_code, report.reason),
            Ok(Answer::Pinned(_)) => bail!("this is a pinned backup, which will never be synced"),
            Err(error) => (error.to_string(), format!("{error:#}")),
        };
        if cause != last_cause {
            note!("waiting: {words}");
            last_cause = cause;
        }
        thread::sleep(POLL_INTERVAL);
    }
}

fn describe_pinned(pinned: &PinnedStatus) -> String {
    let rows = [
        ("root", pinned.root.to_string()),
        ("network", pinned.network.to_string()),
        ("version", pinned.version.clone()),
    ];
    format!("a backup pinned at block {}, and not a node\n\n{}", pinned.number, crate::table(&rows))
}

fn rows(report: &Report) -> Vec<(&'static str, String)> {
    let status = &report.status;
    let progress = &report.status.progress;
    let mut rows = Vec::new();
    rows.extend(report.advice.iter().map(|advice| ("what to do", advice.clone())));
    let confirms = match report.status.voting {
        Voting::NoWitness => {
            Some("no block until a peer answers; start one, or see `larkspur go-on`")
        }
        Voting::WithWitness => Some("each block once a peer has answered for it"),
        Voting::OperatorsWord => Some("blocks at its operator's word"),
        Voting::Behind | Voting::Alone => None,
    };
    rows.extend(confirms.map(|it| ("confirms", it.to_owned())));
    rows.extend(report.warnings.iter().map(|warning| ("warning", warning.clone())));
    if let (Some(oldest), Some(number), Some(root)) =
        (status.unbroken_from, status.number, status.root)
    {
        rows.extend([
            ("root", root.to_string()),
            ("holds", format!("blocks {oldest} to {number}")),
        ]);
    }
    if let (State::Syncing, Some(stored), Some(remaining)) =
        (report.state, progress.stored_bytes, progress.remaining_bytes)
    {
        let [stored, remaining] = [stored, remaining].map(units::size);
        rows.push(("stored", format!("{stored}, and about {remaining} to come")));
    }
    let useful = status.peers.iter().filter(|peer| peer.reputation == Reputation::Useful).count();
    let [verified, healed, served] =
        [progress.verified_bytes, progress.heal_bytes, status.served_bytes].map(units::size);
    // A node that follows has had no occasion to try most of its peers.
    let useful =
        if progress.phase == Phase::Follow { String::new() } else { format!(", {useful} useful") };
    rows.push(("peers", format!("{}{useful}; {} lies caught", status.peers.len(), status.lies)));
    let traded = [progress.from_joiners_bytes, status.to_joiners_bytes];
    if traded != [0, 0] {
        let [from, to] = traded.map(units::size);
        rows.push(("joiners", format!("{from} came from them, {to} went to them")));
    }
    if let [worst, others @ ..] = &status.held_up_by[..] {
        rows.push((
            "held up by",
            format!("{} for {:.1} s, and {} others", worst.addr, worst.seconds, others.len()),
        ));
    }
    rows.extend([
        ("running", units::time(Duration::from_secs(report.uptime_seconds as u64))),
        ("downloaded", format!("{verified}: {}", report.downloaded())),
        ("pivots", progress.pivots.to_string()),
        ("healed", healed),
        ("served", served),
        ("network", status.network.to_string()),
        ("version", status.version.clone()),
        ("enode", status.enode.clone()),
        ("record", status.enr.clone()),
    ]);
    rows
}

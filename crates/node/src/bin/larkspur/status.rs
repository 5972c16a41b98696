//! `larkspur status`: what a running node is doing.

use std::time::Duration;

use larkspur::{Report, Reputation, State, units};

use crate::client::Target;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    node: Target,

    /// Print all of it, as JSON
    #[arg(long)]
    json: bool,
}

pub(crate) fn main(args: &Args) -> anyhow::Result<()> {
    let report = args.node.client()?.report()?;
    if args.json {
        return crate::print(serde_json::to_string_pretty(&report)? + "\n");
    }
    crate::print(format!("{report}\n\n{}", crate::table(&rows(&report))))
}

fn rows(report: &Report) -> Vec<(&'static str, String)> {
    let (status, progress) = (&report.status, &report.status.progress);
    let mut rows = Vec::new();
    rows.extend(report.advice.iter().map(|advice| ("what to do", advice.clone())));
    rows.extend(report.warnings.iter().map(|warning| ("warning", warning.clone())));
    if let (Some(oldest), Some(number), Some(root)) =
        (status.unbroken_from, status.number, status.root)
    {
        rows.extend([
            ("root", root.to_string()),
            ("holds", format!("blocks {oldest} to {number}")),
        ]);
    }
    if let (State::Syncing, Some(remaining)) = (report.state, progress.remaining_bytes) {
        let [stored, remaining] = [progress.stored_bytes, remaining].map(units::size);
        rows.push(("stored", format!("{stored}, and about {remaining} to come")));
    }
    let useful = status.peers.iter().filter(|peer| peer.reputation == Reputation::Useful).count();
    let [verified, healed, served] =
        [progress.verified_bytes, progress.heal_bytes, status.served_bytes].map(units::size);
    rows.push((
        "peers",
        format!("{}, {useful} useful; {} lies caught", status.peers.len(), status.lies),
    ));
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

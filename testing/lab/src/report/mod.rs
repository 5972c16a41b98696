//! The report of a run: its verdict and figures, as JSON, as a page and as a few lines of text.
//!
//! It is made of the parts that the machines wrote, in the same way for one machine as for a
//! thousand. A run is `ok` only on evidence: a part that is missing, or a joiner that was not
//! audited, fails it. `docs/testing/lab.md` describes each field.

pub(crate) mod bound;
pub(crate) mod following;
mod html;
mod load;
mod merge;
mod part;
mod plot;
#[cfg(test)]
mod tests;
mod text;
mod time;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use alloy_primitives::B256;
use serde::Serialize;

pub(crate) use part::{
    Audit, Figures, Identity, InjectedFault, Joined, Limits, Packets, Part, Record, Sample,
};
pub(crate) use text::count;
pub(crate) use time::{Processors, Seconds, Stage};

use crate::checker::Violation;
use crate::scenario::{Action, Scenario};

/// The verdict and figures of a run. Times are seconds on the scenario's clock.
#[derive(Debug, Serialize)]
pub(crate) struct Report {
    pub(crate) ok: bool,
    violations: Vec<Violation>,
    /// What else went wrong: an expectation not met, a crash, a missing part.
    failures: Vec<String>,
    title: String,
    leaves: u64,
    flat_bytes: u64,
    reads_checked: u64,
    join_seconds: Spread,
    bound_ratio: Spread,
    wire_ratio: Spread,
    plain_copy: Option<CopyFigures>,
    plain_copy_seconds: Option<f64>,
    missed_blocks_served: Option<bool>,
    congestion_control: Option<String>,
    serving_cpu_seconds: f64,
    serving_device_reads: Option<u64>,
    serving_bytes_out: u64,
    serving_max_lag_roots: u64,
    serving_timely_share: Option<f64>,
    serving_root_seconds: Spread,
    serving_return_seconds: Spread,
    serving_busiest_tenth_share: Option<f64>,
    serving_peak_rss_bytes: u64,
    honest_peak_rss_bytes: u64,
    peak_disk_ratio: Option<f64>,
    relay_cpu_seconds: f64,
    roots: u64,
    run_seconds: f64,
    machines: usize,
    missing_machines: Vec<usize>,
    time: time::Time,
    sites: Vec<Site>,
    joiners: Vec<Joiner>,
    faults: Vec<Fault>,
    returns: Vec<Return>,
    peers: Vec<Peer>,
    checks: BTreeMap<String, u64>,
    stalled_status_ms: Option<u64>,
    roots_given_up: u64,
    scenario: Scenario,
}

/// Percentiles by nearest rank, so that each is some joiner's own figure.
#[derive(Debug, Default, PartialEq, Serialize)]
pub(crate) struct Spread {
    pub(crate) p50: Option<f64>,
    pub(crate) p99: Option<f64>,
    pub(crate) max: Option<f64>,
}

impl Spread {
    pub(crate) fn of(values: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_by(f64::total_cmp);
        let rank = |percent: usize| (values.len() * percent).div_ceil(100).checked_sub(1);
        let at = |percent| rank(percent).map(|rank| values[rank]);
        Self { p50: at(50), p99: at(99), max: at(100) }
    }
}

#[derive(Debug, Serialize)]
struct CopyFigures {
    bytes: u64,
    seconds: f64,
    bytes_per_second: f64,
    /// How long the whole state would take at that rate.
    flat_seconds: f64,
    /// The slowest join over that.
    ratio: Option<f64>,
}

/// What crossed a site's link.
#[derive(Debug, Serialize)]
struct Site {
    name: String,
    bytes_in: u64,
    bytes_out: u64,
}

#[derive(Debug, Serialize)]
struct Joiner {
    name: String,
    machine: usize,
    synced: bool,
    root: Option<B256>,
    number: Option<u64>,
    audited: bool,
    started: Option<f64>,
    seconds: Option<f64>,
    bound_seconds: Option<f64>,
    bound_ratio: Option<f64>,
    wire_seconds: Option<f64>,
    wire_ratio: Option<f64>,
    max_lag_roots: u64,
    time: time::Spent,
    #[serde(flatten)]
    figures: Figures,
    disk_bytes: u64,
    refetched_bytes: Option<u64>,
    refetched_by_fault: Option<Vec<u64>>,
    in_flight_bytes: Option<u64>,
    hedged_bytes: Option<u64>,
    restarts: u32,
    first_read: Option<String>,
    reason: Option<String>,
    disk: Option<serde_json::Value>,
    #[serde(flatten)]
    limits: Limits,
    #[serde(skip)]
    course: Vec<(f64, Sample)>,
}

/// One of the scenario's faults, or an outage from outside, and what it did.
#[derive(Debug, Serialize)]
struct Fault {
    #[serde(rename = "do")]
    action: Action,
    target: String,
    strikes: Vec<FaultEffect>,
}

#[derive(Debug, Serialize)]
struct FaultEffect {
    node: String,
    at: f64,
    until: Option<f64>,
    effect: Option<String>,
}

#[derive(Debug, Serialize)]
struct Peer {
    name: String,
    behaviour: String,
    cpu_seconds: Option<f64>,
    bytes_out: Option<u64>,
    rss_bytes_by_minute: Vec<u64>,
    misbehaviours: BTreeMap<String, u64>,
    disk: Option<serde_json::Value>,
    #[serde(flatten)]
    limits: Limits,
}

/// How long a synced node took to answer a read again, once a fault on it was undone.
#[derive(Debug, Serialize)]
struct Return {
    name: String,
    fault: Action,
    /// When it was undone.
    at: f64,
    /// None if the node never answered.
    seconds: Option<f64>,
}

/// Where the report goes.
#[derive(Debug, clap::Args)]
pub(crate) struct Outputs {
    /// Write the report here as JSON; on many machines, this machine's part of it
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,
    /// Write the report here as one page that needs nothing else
    #[arg(long, value_name = "FILE.html")]
    html: Option<PathBuf>,
}

impl Outputs {
    /// Makes the files' folders now, so that a long run does not end in a mistyped name.
    pub(crate) fn check(&self) -> Result<(), String> {
        for (flag, path) in [("--report", &self.report), ("--html", &self.html)] {
            let Some(path) = path else { continue };
            let made = if path.is_dir() {
                Err(io::ErrorKind::IsADirectory.into())
            } else {
                make_parent(path)
            };
            made.map_err(|error| format!("{flag}: cannot write {}: {error}", path.display()))?;
        }
        Ok(())
    }

    pub(crate) fn write(&self, report: &Report) -> io::Result<()> {
        if let Some(path) = &self.report {
            fs::write(path, serde_json::to_string_pretty(report)? + "\n")?;
        }
        self.html.iter().try_for_each(|path| fs::write(path, html::page(report)))
    }

    pub(crate) fn write_part(&self, part: &Part) -> io::Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        fs::write(path, serde_json::to_vec(part)?)?;
        fs::File::open(path)?.sync_all()
    }

    /// The part that an earlier start of the same command wrote.
    pub(crate) fn read_part(&self) -> Option<Part> {
        Part::load(self.report.as_ref()?).ok()
    }
}

fn make_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)
}

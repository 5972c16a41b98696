//! The report in a few lines, and the wording that the page shares with them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use indicatif::HumanCount;
use larkspur::units::size;

use super::merge::sum_counts;
use super::{Fault, Joiner, Report, Return};

/// Lists in the text stop here. The JSON and the page have them whole.
const MAX_LINES: usize = 12;
const SLOWEST_RETURNS: usize = 3;
const SLOWEST_JOINERS: usize = 3;

/// The headings of [`Joiner::cells`].
pub(super) const HEADINGS: [&str; 14] = [
    "joiner",
    "seconds",
    "bound",
    "x bound",
    "wire",
    "x wire",
    "pivots",
    "healing",
    "healed",
    "received",
    "refetched",
    "CPU",
    "memory",
    "audit",
];

/// A figure that may be unknown.
pub(super) fn figure(value: Option<f64>, decimals: usize) -> String {
    value.map_or("-".into(), |value| format!("{value:.decimals$}"))
}

/// So many of something, in words.
pub(crate) fn count(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(number), if number == 1 { "" } else { "s" })
}

impl Joiner {
    pub(super) fn cells(&self) -> [String; 14] {
        let audit = if self.audited {
            "whole"
        } else if self.synced {
            "FAILED"
        } else {
            "-"
        };
        [
            self.name.clone(),
            figure(self.seconds, 1),
            figure(self.bound_seconds, 1),
            figure(self.bound_ratio, 3),
            figure(self.wire_seconds, 1),
            figure(self.wire_ratio, 3),
            self.figures.pivots.to_string(),
            format!("{:.1} s", self.figures.heal_seconds),
            size(self.figures.heal_bytes),
            size(self.figures.bytes_in),
            self.refetched_bytes.map_or("-".into(), size),
            format!("{:.1} s", self.figures.cpu_seconds),
            size(self.figures.peak_rss_bytes),
            audit.into(),
        ]
    }
}

impl Fault {
    pub(super) fn outcome(&self) -> String {
        match &self.strikes[..] {
            [] => "never struck".into(),
            [only] => format!("struck {} at {:.1} s", only.node, only.at),
            [first, ..] => format!("struck {} times, from {:.1} s", self.strikes.len(), first.at),
        }
    }
}

impl Report {
    pub(super) fn headline(&self) -> String {
        let (leaves, bytes, roots) =
            (HumanCount(self.leaves), size(self.flat_bytes), count(self.roots, "root"));
        let machines = if self.machines > 1 {
            format!(" on {} machines", self.machines)
        } else {
            String::new()
        };
        let (joiners, peers) = (self.joiners.len(), count(self.peers.len() as u64, "peer"));
        let synced = self.joiners.iter().filter(|joiner| joiner.synced).count();
        format!(
            "{leaves} leaves ({bytes}), {roots}, {peers}{machines}; {synced} of {joiners} joiners synced"
        )
    }

    /// For each bad behaviour, what its peers did.
    pub(super) fn misbehaviours(&self) -> Vec<(&str, String)> {
        let behaviours: BTreeSet<_> =
            self.peers.iter().map(|peer| peer.behaviour.as_str()).collect();
        let misbehaviours = behaviours.into_iter().filter(|name| *name != "honest").map(|name| {
            let peers = self.peers.iter().filter(|peer| peer.behaviour == name);
            (name, list(&sum_counts(peers.map(|peer| &peer.misbehaviours))))
        });
        misbehaviours.collect()
    }

    /// So many bytes, and how many copies of the state they are.
    pub(super) fn copies(&self, bytes: u64) -> String {
        format!("{} ({:.2} copies)", size(bytes), bytes as f64 / self.flat_bytes.max(1) as f64)
    }

    /// The joiners, slowest first.
    pub(super) fn slowest(&self) -> Vec<&Joiner> {
        let mut joiners: Vec<_> = self.joiners.iter().collect();
        let seconds = |joiner: &Joiner| joiner.seconds.unwrap_or(f64::INFINITY);
        joiners.sort_by(|a, b| seconds(b).total_cmp(&seconds(a)));
        joiners
    }

    /// The slowest returns, and what the real machines did.
    fn write_machines(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut returns: Vec<_> = self.returns.iter().collect();
        let seconds = |it: &Return| it.seconds.unwrap_or(f64::INFINITY);
        returns.sort_by(|a, b| seconds(b).total_cmp(&seconds(a)));
        for Return { name, fault, seconds, .. } in returns.into_iter().take(SLOWEST_RETURNS) {
            match seconds {
                Some(seconds) => writeln!(f, "  {name} answered {seconds:.1} s after its {fault}")?,
                None => writeln!(f, "  {name} never answered after its {fault}")?,
            }
        }
        let joiners = self.joiners.iter().map(|it| (&it.name, it.limits));
        let nodes = joiners.chain(self.peers.iter().map(|it| (&it.name, it.limits)));
        let volumes = nodes.filter_map(|(name, limits)| Some((name, limits.volume?)));
        for (name, volume) in volumes.take(MAX_LINES) {
            let (reads, writes) = (count(volume.reads, "read"), count(volume.writes, "write"));
            let [read, written] = [volume.read_bytes, volume.written_bytes].map(size);
            let late = HumanCount(volume.late_ios);
            writeln!(f, "Volume of {name}: {reads} of {read}, {writes} of {written}, {late} late")?;
        }
        if self.missed_blocks_served == Some(false) {
            writeln!(f, "No honest peer had kept all the blocks that the oldest backup missed")?;
        }
        match &self.congestion_control {
            Some(name) => writeln!(f, "Connections with loss: {name}, unless a node chose its own"),
            None => Ok(()),
        }
    }

    /// Why the last joiners were last.
    fn write_tail(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let tail = (self.joiners.len() / 10).min(SLOWEST_JOINERS);
        for Joiner { name, time, .. } in self.slowest().into_iter().take(tail) {
            writeln!(f, "{name}'s link: {}; its machine: {}", time.link, time.processors)?;
        }
        Ok(())
    }

    fn write_joiners(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let slowest = self.slowest().into_iter().take(MAX_LINES).map(Joiner::cells);
        let rows: Vec<_> = [HEADINGS.map(String::from)].into_iter().chain(slowest).collect();
        for row in &rows {
            for (column, cell) in row.iter().enumerate() {
                let width = rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
                write!(f, "  {cell:>width$}")?;
            }
            writeln!(f)?;
        }
        if self.joiners.len() > 1 {
            let [p50, p99] = [self.join_seconds.p50, self.join_seconds.p99].map(|s| figure(s, 1));
            let [median, most, wire] =
                [self.bound_ratio.p50, self.bound_ratio.max, self.wire_ratio.p99]
                    .map(|ratio| figure(ratio, 3));
            writeln!(
                f,
                "  all {}: p50 {p50} s, p99 {p99} s; over the bound {median} at p50 and {most} at most; \
                 wire ratio {wire} at p99",
                self.joiners.len()
            )?;
        }
        Ok(())
    }
}

fn list(counts: &BTreeMap<String, u64>) -> String {
    let counts: Vec<_> = counts.iter().map(|(name, count)| format!("{name} {count}")).collect();
    if counts.is_empty() { "did nothing".into() } else { counts.join(", ") }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n{}: {}\n", self.title, self.headline())?;
        if !self.joiners.is_empty() {
            self.write_joiners(f)?;
            writeln!(f, "\n{}", self.time)?;
            self.write_tail(f)?;
        }
        if let Some(copy) = &self.plain_copy {
            let (mbit, seconds) = (copy.bytes_per_second / 125e3, copy.flat_seconds);
            writeln!(f, "Plain copy: {mbit:.1} Mbit/s, or {seconds:.1} s for the state")?;
        }
        for site in &self.sites {
            writeln!(f, "Site {}: {} came in", site.name, self.copies(site.bytes_in))?;
        }
        for fault in &self.faults {
            writeln!(f, "Fault {} on {}: {}", fault.action, fault.target, fault.outcome())?;
        }
        self.write_machines(f)?;
        for (behaviour, misbehaviours) in self.misbehaviours() {
            writeln!(f, "Peers {behaviour}: {misbehaviours}")?;
        }
        let (cpu, lag) = (self.serving_cpu_seconds, self.serving_max_lag_roots);
        let memory = size(self.serving_peak_rss_bytes);
        writeln!(
            f,
            "Honest peers: {cpu:.1} s of CPU, {memory} at most; their greatest lag in roots was {lag}"
        )?;
        if self.serving_bytes_out > 0 {
            writeln!(f, "  they sent {} during the joins", self.copies(self.serving_bytes_out))?;
        }
        if let Some(timely) = self.serving_timely_share {
            let (timely, p99) = (100.0 * timely, figure(self.serving_root_seconds.p99, 2));
            writeln!(f, "  {timely:.2}% of roots reached them within an interval, 99% in {p99} s")?;
        }
        if let Some(last) = self.serving_return_seconds.max {
            let median = figure(self.serving_return_seconds.p50, 1);
            writeln!(
                f,
                "  after a fault half were back in {median} s, and the last took {last:.1} s"
            )?;
        }
        if let Some(share) = self.serving_busiest_tenth_share {
            writeln!(f, "  the busiest tenth sent {:.1}% of their bytes", 100.0 * share)?;
        }
        if let Some(lag) =
            self.joiners.iter().filter(|it| it.synced).map(|it| it.max_lag_roots).max()
        {
            writeln!(f, "Joiners: once synced, their greatest lag in roots was {lag}")?;
        }
        if let Some(ratio) = self.peak_disk_ratio.filter(|ratio| *ratio > 0.0) {
            writeln!(f, "Largest data folder: 128 MiB and {ratio:.3} times the flat size")?;
        }
        if self.roots_given_up > 0 {
            writeln!(
                f,
                "A node gave up {} roots of its window to save space",
                self.roots_given_up
            )?;
        }
        if let Some((joiner, read)) =
            self.joiners.iter().find_map(|j| Some((j, j.first_read.as_ref()?)))
        {
            writeln!(f, "First read from {}: {read}", joiner.name)?;
        }
        let violations = self.violations.iter().map(ToString::to_string);
        for wrong in violations.take(MAX_LINES).chain(self.failures.iter().take(MAX_LINES).cloned())
        {
            writeln!(f, "WRONG: {wrong}")?;
        }
        let verdict = if self.ok { "Passed" } else { "FAILED" };
        let (reads, violations) =
            (count(self.reads_checked, "read"), count(self.violations.len() as u64, "violation"));
        write!(f, "\n{verdict}: {reads} checked, {violations} of the promises")
    }
}

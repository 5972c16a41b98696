//! What is printed of a simulated scenario. Figures that a real run has too are named as in its report.

use std::fmt;
use std::time::Duration;

use larkspur_simulator::many::{Figures, NodeFigures, Plan, World};
use serde::Serialize;

use super::Run;
use crate::report::{Spread, bound};
use crate::scenario::Expect;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Serialize)]
pub(super) struct Summary {
    pub(super) ok: bool,
    violations: Vec<String>,
    flat_bytes: u64,
    roots: usize,
    block_bytes: Spread,
    joiners: usize,
    joined: usize,
    join_seconds: Spread,
    bound_seconds: Spread,
    bound_ratio: Spread,
    serving_root_seconds: Spread,
    serving_max_lag_roots: u64,
    /// Of each block, for each honest peer that no fault has struck.
    copies_received: Spread,
    copies_sent: Spread,
    /// All that the honest peers have sent, in copies of the state.
    state_copies_served: f64,
    /// What has entered all sites: the copies of each block, and all else in copies of the state.
    site_block_copies: f64,
    site_state_copies: f64,
    /// The nodes whose faults have ended, those of them that are synced again, and how long that took.
    struck: usize,
    recovered: usize,
    recovery_seconds: Spread,
    audits: u64,
}

impl Summary {
    pub(super) fn new(run: &Run, figures: &Figures) -> Self {
        let join = |place: usize| {
            let took = figures.nodes[place].synced_at? - run.plan.machines[place].joins_at?;
            Some(took.as_secs_f64())
        };
        let (joins, bounds) = (Vec::from_iter(run.joiners().map(join)), bounds(run, figures));
        let ratios =
            joins.iter().zip(&bounds).filter_map(|(join, bound)| Some((*join)? / (*bound)?));
        let joined = joins.iter().flatten().count();
        let expected = if run.scenario.expect == Expect::Synced { joins.len() } else { 0 };
        let copies = |bytes: fn(&NodeFigures) -> u64| {
            Spread::of(figures.steady().filter_map(|node| figures.copies(node, bytes(node))))
        };
        let peers = run.members.iter().filter(|member| member.is_honest_peer());
        let served_bytes: u64 = peers.map(|member| figures.nodes[member.place].bytes_out).sum();
        let recoveries = Vec::from_iter(figures.nodes.iter().filter_map(|it| Some(it.recovery?.1)));
        let (site_block_copies, site_state_copies) = figures.site_copies();
        let violations = figures.violations.iter();
        Self {
            ok: figures.violations.is_empty() && joined == expected,
            violations: violations
                .map(|(at, what)| format!("{} {what}", run.members[*at].name))
                .collect(),
            flat_bytes: figures.flat_bytes,
            roots: figures.blocks.len(),
            block_bytes: Spread::of(figures.blocks.iter().map(|block| block.bytes as f64)),
            joiners: joins.len(),
            joined,
            join_seconds: Spread::of(joins.iter().flatten().copied()),
            bound_seconds: Spread::of(bounds.iter().flatten().copied()),
            bound_ratio: Spread::of(ratios),
            serving_root_seconds: Spread::of(
                figures.root_delays().iter().map(Duration::as_secs_f64),
            ),
            serving_max_lag_roots: figures.worst_lag(),
            copies_received: copies(|node| node.block_bytes_in),
            copies_sent: copies(|node| node.block_bytes_out),
            state_copies_served: served_bytes as f64 / figures.flat_bytes as f64,
            site_block_copies,
            site_state_copies,
            struck: recoveries.len(),
            recovered: recoveries.iter().flatten().count(),
            recovery_seconds: Spread::of(recoveries.iter().flatten().map(Duration::as_secs_f64)),
            audits: figures.audits,
        }
    }
}

/// Each joiner's `bound_seconds`.
fn bounds(run: &Run, figures: &Figures) -> Vec<Option<f64>> {
    let rate = |rate: Option<u64>| rate.map_or(f64::INFINITY, |rate| rate as f64);
    let node = |place: usize| {
        let machine = &run.plan.machines[place];
        let outages = run.outages.iter().filter(|(struck, _)| *struck == place);
        let mut outages = Vec::from_iter(outages.map(|(_, outage)| outage.clone()));
        if let Some(left_at) = figures.nodes[place].synced_at.filter(|_| !machine.stays) {
            outages.push(left_at.as_secs_f64()..f64::INFINITY);
        }
        let site = machine.site.and_then(|site| run.plan.sites[site].downlink);
        bound::Node {
            start: machine.joins_at.unwrap_or_default().as_secs_f64(),
            outages,
            uplink: rate(machine.access.uplink),
            intake: rate(machine.access.downlink).min(rate(site)),
        }
    };
    let peers = run.members.iter().filter(|member| member.is_honest_peer());
    let peers = Vec::from_iter(peers.map(|member| node(member.place)));
    bound::bounds(figures.flat_bytes as f64, &peers, &Vec::from_iter(run.joiners().map(node)))
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { roots, joiners, joined, struck, recovered, audits, .. } = self;
        writeln!(f, "\n{:<36}{:>9}{:>9}{:>9}", "", "median", "99%", "most")?;
        for (name, spread) in [
            ("join, s", &self.join_seconds),
            ("its bound, s", &self.bound_seconds),
            ("join over its bound", &self.bound_ratio),
            ("root made until applied, s", &self.serving_root_seconds),
            ("copies of a block received", &self.copies_received),
            ("copies of a block sent", &self.copies_sent),
            ("end of a fault until synced, s", &self.recovery_seconds),
        ] {
            if let Spread { p50: Some(p50), p99: Some(p99), max: Some(max) } = spread {
                writeln!(f, "{name:<36}{p50:>9.2}{p99:>9.2}{max:>9.2}")?;
            }
        }
        let block_kb = self.block_bytes.p50.unwrap_or(0.0) / 1e3;
        writeln!(
            f,
            "\n{roots} blocks of {block_kb:.0} kB; the worst lag was {} roots",
            self.serving_max_lag_roots
        )?;
        writeln!(
            f,
            "{joined} of {joiners} joined; the peers sent {:.1} times the state's {:.1} MB",
            self.state_copies_served,
            self.flat_bytes as f64 / 1e6
        )?;
        if self.site_state_copies > 0.0 {
            let (state, blocks) = (self.site_state_copies, self.site_block_copies);
            writeln!(
                f,
                "sites took in {state:.2} copies of the state, and {blocks:.2} of each block"
            )?;
        }
        if *struck > 0 {
            writeln!(f, "{recovered} of {struck} came back after their faults")?;
        }
        self.violations.iter().try_for_each(|violation| writeln!(f, "violation: {violation}"))?;
        writeln!(f, "{audits} disks were audited; {}", if self.ok { "ok" } else { "FAILED" })
    }
}

/// The line that shows how the network stands.
#[derive(Default)]
pub(super) struct Progress {
    printed_at: Duration,
    /// The real nodes' dials, heal passes, bytes sent and processor seconds by then.
    totals: [f64; 4],
}

impl Progress {
    pub(super) fn print_if_due(&mut self, plan: &Plan, world: &World) {
        if world.now() < self.printed_at + PROGRESS_INTERVAL {
            return;
        }
        let real = (0..plan.machines.len()).filter(|place| plan.machines[*place].is_real());
        let sum = |of: fn(&NodeFigures) -> f64| {
            real.clone().map(|it| of(&world.figures().nodes[it])).sum()
        };
        let totals = [
            sum(|node| node.dials as f64),
            sum(|node| node.heal_passes as f64),
            sum(|node| node.bytes_out as f64),
            sum(|node| node.cpu.as_secs_f64()),
        ];
        let last = std::mem::replace(self, Self { printed_at: world.now(), totals });
        let seconds = (self.printed_at - last.printed_at).as_secs_f64();
        let [dials, heals, bytes, cores] =
            std::array::from_fn(|n| (totals[n] - last.totals[n]) / seconds);
        let running = Vec::from_iter(real.filter_map(|place| world.status(place)));
        let spread = |values: Vec<f64>| {
            let Spread { p50, max, .. } = Spread::of(values.into_iter());
            format!("{}/{}", p50.unwrap_or(0.0), max.unwrap_or(0.0))
        };
        println!(
            "{:>4} s: {:>3} of {} synced, lag {}, peers {}; {dials:.0} dials/s, {heals:.1} heal passes/s, {:.1} MB/s sent, {cores:.1} cores busy",
            world.now().as_secs(),
            running.iter().filter(|status| status.is_synced).count(),
            running.len(),
            spread(running.iter().filter_map(|status| Some(status.lag? as f64)).collect()),
            spread(running.iter().map(|status| status.peers as f64).collect()),
            bytes / 1e6,
        );
    }
}

//! Makes the report of the machines' parts, and passes the verdict.

use std::collections::{BTreeMap, HashMap};
use std::iter::Sum;
use std::ops::Sub;
use std::path::PathBuf;

use super::following::{Following, MAX_UNREADY_MS, calm_spells, lag};
use super::time::{Join, Time};
use super::{
    Audit, CopyFigures, Fault, FaultEffect, InjectedFault, Joiner, Part, Peer, Record, Report,
    Return, Site, Spread, bound, load,
};
use crate::chain::Entry;
use crate::checker::{self, Findings, Outage, Refetch, Violation};
use crate::runner::topology::{Member, Role, topology, wire_rate};
use crate::scenario::{Action, CHAIN, Expect, Rate, Scenario};

/// A data folder is held against this much, plus a multiple of the largest flat size of so many roots.
const DISK_SLACK_BYTES: f64 = (128 << 20) as f64;
const DISK_ROOTS: usize = 1_000;

/// Why there is no report.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Error {
    #[error("there is no part to merge")]
    NoParts,
    #[error("the parts of machines {0} and {1} are of different runs")]
    OtherRun(usize, usize),
    #[error("there are two parts of machine {0}")]
    Twice(usize),
    #[error("cannot read the request logs: {0}")]
    Logs(#[from] std::io::Error),
}

/// A peer has returned from a fault once it is at most so many roots behind.
const RETURNED_LAG: u64 = 3;

/// The parts of one run, laid side by side.
struct Run<'a> {
    parts: &'a [Part],
    scenario: &'a Scenario,
    topology: Vec<Member>,
    records: HashMap<&'a str, &'a Record>,
    clock_ms: u64,
    flat_bytes: u64,
    /// Empty if the chain's machine is missing.
    chain: &'a [Entry],
}

impl Report {
    /// Refetched bytes are worked out from `request_logs`, if there are any.
    pub(crate) fn merge(parts: &[Part], request_logs: &[PathBuf]) -> Result<Self, Error> {
        let run = Run::of(parts)?;
        let identity = &parts[0].run;
        let refetches = run.refetches(request_logs)?;
        let joiners = run.joiners().zip(run.bounds()).enumerate();
        let joiners: Vec<_> = joiners
            .map(|(n, (member, bound))| run.joiner(member, bound, refetches.get(n)))
            .collect();
        let join_seconds = Spread::of(joiners.iter().filter_map(|joiner| joiner.seconds));

        let mut violations = run.violations();
        violations.extend(refetches.into_iter().flat_map(|refetch| refetch.violations));
        let mut missing_machines: Vec<_> = (0..identity.machines).collect();
        missing_machines.retain(|machine| parts.iter().all(|part| part.machine != *machine));
        let failures = run.failures(&missing_machines);
        let root_delays = run.root_delays();
        let plain_copy = run.plain_copy(join_seconds.max);

        Ok(Self {
            ok: violations.is_empty() && failures.is_empty(),
            violations,
            failures,
            title: identity.title.clone(),
            leaves: run.scenario.state.leaves(),
            flat_bytes: run.flat_bytes,
            reads_checked: run.findings().map(|findings| findings.reads_checked).sum(),
            bound_ratio: Spread::of(joiners.iter().filter_map(|joiner| joiner.bound_ratio)),
            wire_ratio: Spread::of(joiners.iter().filter_map(|joiner| joiner.wire_ratio)),
            plain_copy_seconds: plain_copy.as_ref().map(|copy| copy.flat_seconds),
            plain_copy,
            missed_blocks_served: parts[0].missed_blocks_served,
            congestion_control: parts[0].congestion_control.clone(),
            serving_device_reads: run.serving_device_reads(),
            join_seconds,
            serving_cpu_seconds: run.during_joins(|part| &part.serving_cpu),
            serving_bytes_out: run.during_joins(|part| &part.serving_bytes_out),
            serving_max_lag_roots: run.lags().max().unwrap_or(0),
            serving_timely_share: run.timely_share(&root_delays),
            serving_root_seconds: Spread::of(root_delays.into_iter()),
            serving_return_seconds: Spread::of(run.return_times()),
            serving_busiest_tenth_share: run.busiest_tenth_share(),
            serving_peak_rss_bytes: run.peak_rss_bytes(Member::is_honest_peer),
            honest_peak_rss_bytes: run.peak_rss_bytes(Member::is_larkspur),
            peak_disk_ratio: run.peak_disk_ratio(),
            relay_cpu_seconds: parts.iter().map(|part| part.relay_cpu_seconds).sum(),
            roots: run.chain.last().map_or(0, |entry| entry.number - run.scenario.past_blocks()),
            run_seconds: run.seconds(run.end_ms()),
            machines: identity.machines,
            missing_machines,
            time: Time::of(&Vec::from_iter(run.joiners().filter_map(|it| run.join(it))), parts),
            sites: run.sites(),
            joiners,
            faults: run.faults(),
            returns: run.returns(),
            peers: run.peers(),
            checks: sum_counts(run.findings().map(|findings| &findings.counts)),
            stalled_status_ms: run.findings().filter_map(|f| f.stalled_status_ms).max(),
            roots_given_up: run.findings().map(|f| f.roots_given_up).max().unwrap_or(0),
            scenario: run.scenario.clone(),
        })
    }
}

impl<'a> Run<'a> {
    fn of(parts: &'a [Part]) -> Result<Self, Error> {
        let first = parts.first().ok_or(Error::NoParts)?;
        for (n, part) in parts.iter().enumerate() {
            if part.run != first.run {
                return Err(Error::OtherRun(first.machine, part.machine));
            }
            if parts[..n].iter().any(|other| other.machine == part.machine) {
                return Err(Error::Twice(part.machine));
            }
        }
        let records = parts.iter().flat_map(|part| &part.nodes);
        Ok(Self {
            parts,
            scenario: &first.run.scenario,
            topology: topology(
                &first.run.scenario,
                first.run.machines.max(1),
                first.run.joiner_machines,
            ),
            records: records.map(|record| (record.name.as_str(), record)).collect(),
            clock_ms: first.clock_ms,
            flat_bytes: parts
                .iter()
                .find_map(|part| Some(part.first_state.as_ref()?.flat_bytes))
                .unwrap_or(0),
            chain: parts.iter().find(|part| part.machine == 0).map_or(&[], |part| &part.chain),
        })
    }

    fn record(&self, member: &Member) -> Option<&'a Record> {
        self.records.get(member.name.as_str()).copied()
    }

    fn joiners(&self) -> impl Iterator<Item = &Member> {
        self.topology.iter().filter(|member| member.is_joiner())
    }

    fn join(&self, joiner: &Member) -> Option<Join<'a>> {
        let intake = Some(self.for_bound(joiner).intake).filter(|rate| rate.is_finite());
        let part = self.parts.iter().find(|part| part.machine == joiner.machine)?;
        Some(Join { record: self.record(joiner)?, part, intake })
    }

    fn findings(&self) -> impl Iterator<Item = &'a Findings> {
        self.parts.iter().flat_map(|part| &part.findings)
    }

    /// The strikes that did not wait their turn to the end, in the order in which they struck.
    fn strikes(&self) -> Vec<(u64, &'a InjectedFault)> {
        let strikes = self.parts.iter().flat_map(|part| &part.strikes);
        let mut strikes: Vec<_> = strikes.filter_map(|s| Some((s.struck_ms?, s))).collect();
        strikes.sort_by_key(|(struck_ms, _)| *struck_ms);
        strikes
    }

    fn seconds(&self, time_ms: u64) -> f64 {
        (time_ms as f64 - self.clock_ms as f64) / 1e3
    }

    fn end_ms(&self) -> u64 {
        self.parts.iter().filter_map(|part| part.saved_ms).fold(self.clock_ms, u64::max)
    }

    /// From the first joiner's start until the last was synced, or to the end if one never was.
    fn joins_ms(&self) -> (u64, u64) {
        let records = || self.joiners().filter_map(|member| self.record(member));
        let ends =
            records().map(|record| record.joined.as_ref().map_or(self.end_ms(), |j| j.at_ms));
        let from = records().filter_map(|record| record.started_ms).min().unwrap_or(self.clock_ms);
        (from, ends.fold(from, u64::max))
    }

    /// Each joiner's `bound_seconds`.
    fn bounds(&self) -> Vec<Option<f64>> {
        let nodes = |among: fn(&Member) -> bool| -> Vec<_> {
            self.topology.iter().filter(|it| among(it)).map(|it| self.for_bound(it)).collect()
        };
        bound::bounds(
            self.flat_bytes as f64,
            &nodes(Member::is_honest_peer),
            &nodes(Member::is_joiner),
        )
    }

    /// A node's links, and when they could carry anything.
    fn for_bound(&self, member: &Member) -> bound::Node {
        let moment = |at_ms: Option<u64>| at_ms.map_or(f64::INFINITY, |at_ms| self.seconds(at_ms));
        let rate = |rate: Option<u64>| rate.map_or(f64::INFINITY, |rate| rate as f64);
        let record = self.record(member);
        let left = moment(record.and_then(|record| record.left_ms))..f64::INFINITY;
        let strikes = self.parts.iter().flat_map(|part| &part.strikes).filter(|strike| {
            strike.node == member.name
                && (strike.action.kills() || matches!(strike.action, Action::Pause | Action::Cut))
        });
        let outages = strikes.map(|strike| moment(strike.struck_ms)..moment(strike.lifted_ms));
        let (start, intake) = match &member.role {
            Role::Joiner(group, _) => {
                let site = member.site.and_then(|site| self.scenario.sites[site].downlink);
                let least = [group.intake(), site].into_iter().flatten().min();
                (moment(record.and_then(|record| record.started_ms)), least)
            }
            _ => (0.0, None),
        };
        let uplink = match &member.role {
            Role::Peer(group) => group.serving_rate().map(Rate::bytes_per_second),
            _ => member.shape().uplink,
        };
        bound::Node {
            start,
            outages: outages.chain([left]).collect(),
            uplink: rate(uplink),
            intake: rate(intake.map(Rate::bytes_per_second)),
        }
    }

    fn sites(&self) -> Vec<Site> {
        let sites = self.scenario.sites.iter().enumerate().map(|(index, site)| {
            let sum = |way: usize| self.parts.iter().map(|part| part.site_bytes[index][way]).sum();
            Site { name: site.name.clone(), bytes_in: sum(0), bytes_out: sum(1) }
        });
        sites.collect()
    }

    fn joiner(
        &self,
        member: &Member,
        bound_seconds: Option<f64>,
        refetch: Option<&Refetch>,
    ) -> Joiner {
        let record = self.record(member).cloned().unwrap_or_default();
        let (joined, seconds) = (record.joined.as_ref(), record.join_seconds());
        let wire_seconds = match &member.role {
            Role::Joiner(group, _) => wire_rate(self.scenario, group),
            _ => None,
        };
        let wire_seconds = wire_seconds.map(|rate| self.flat_bytes as f64 / rate);
        // With no fault there is nothing to fetch again, and no need of logs to say so.
        let untouched = self.strikes().iter().all(|(_, strike)| strike.node != member.name);
        Joiner {
            name: member.name.clone(),
            machine: member.machine,
            synced: joined.is_some(),
            root: joined.map(|joined| joined.root),
            number: joined.map(|joined| joined.number),
            audited: record.audit.as_ref().is_some_and(|audit| self.flaw(audit).is_none()),
            started: record.started_ms.map(|started_ms| self.seconds(started_ms)),
            seconds,
            bound_seconds,
            bound_ratio: seconds.zip(bound_seconds).map(|(seconds, bound)| seconds / bound),
            wire_seconds,
            wire_ratio: seconds.zip(wire_seconds).map(|(seconds, wire)| seconds / wire),
            max_lag_roots: self.following(member).max_lag_roots(self.chain),
            time: self.join(member).map(|join| join.spent(u64::MAX)).unwrap_or_default(),
            figures: joined.map_or(record.figures, |joined| joined.figures),
            disk_bytes: joined.map_or(record.disk_bytes, |joined| joined.disk_bytes),
            refetched_bytes: refetch
                .map(|refetch| refetch.refetched_bytes)
                .or(untouched.then_some(0)),
            refetched_by_fault: refetch.map(|refetch| refetch.by_outage.clone()),
            in_flight_bytes: refetch.map(|refetch| refetch.in_flight_bytes),
            hedged_bytes: refetch.map(|refetch| refetch.hedged_bytes),
            restarts: record.starts.saturating_sub(1),
            first_read: joined.map(|joined| joined.read.clone()),
            course: record
                .samples
                .iter()
                .map(|sample| (self.seconds(sample.at_ms), *sample))
                .collect(),
            reason: record.reason,
            disk: record.disk,
            limits: record.limits,
        }
    }

    fn following(&self, joiner: &Member) -> Following {
        let strikes = self.parts.iter().flat_map(|part| &part.strikes);
        let is_excuse =
            |strike: &&InjectedFault| strike.node == joiner.name || strike.node == CHAIN;
        let stretches = self.record(joiner).map_or(&[][..], |record| &record.following);
        Following::new(stretches, &strikes.filter(is_excuse).collect::<Vec<_>>())
    }

    /// One for each joiner, or none if there are no logs.
    fn refetches(&self, logs: &[PathBuf]) -> std::io::Result<Vec<Refetch>> {
        if logs.is_empty() {
            return Ok(Vec::new());
        }
        let strikes = self.strikes();
        let joiners = self.joiners().map(|member| {
            let outages = strikes.iter().filter(|(_, strike)| strike.node == member.name);
            let outages = outages.filter(|(_, strike)| strike.action != Action::Backup);
            let outages = outages.map(|&(from_ms, strike)| Outage {
                action: strike.action,
                from_ms,
                until_ms: strike.lifted_ms,
            });
            checker::Joiner {
                name: member.name.clone(),
                id: larkspur_net::node_id(&member.key.public_key()).to_string(),
                checkpoint_bytes: match &member.role {
                    Role::Joiner(group, _) => self.scenario.checkpoint_bytes(group),
                    _ => None,
                },
                outages: outages.collect(),
            }
        });
        let roots: Vec<_> = self.chain.iter().map(|entry| entry.root).collect();
        checker::refetched(self.scenario, &roots, logs, &joiners.collect::<Vec<_>>())
    }

    /// What is wrong with an audited disk.
    fn flaw(&self, audit: &Audit) -> Option<String> {
        match audit {
            Audit::Failed(why) => Some(format!("was synced, and its audit failed with {why}")),
            Audit::Whole(root) if self.chain.iter().any(|entry| entry.root == *root) => None,
            Audit::Whole(root) => {
                Some(format!("holds {root}, which the chain's log does not have"))
            }
        }
    }

    fn violations(&self) -> Vec<Violation> {
        let mut violations: Vec<_> = self.findings().flat_map(|f| f.violations.clone()).collect();
        // Without the log nobody can be blamed. Its machine is missing, and that fails the run.
        if self.chain.is_empty() {
            return violations;
        }
        violations.extend(self.findings().flat_map(|f| checker::confirm(&f.claims, self.chain)));
        violations.extend(self.joiners().filter_map(|member| {
            let what = self.flaw(self.record(member)?.audit.as_ref()?)?;
            Some(Violation { promise: 1, node: member.name.clone(), what })
        }));
        for member in &self.topology {
            let backups = self.record(member).into_iter().flat_map(|record| &record.backups);
            violations.extend(backups.filter_map(|audit| {
                let what = format!("has a backup that {}", self.flaw(audit)?);
                Some(Violation { promise: 1, node: member.name.clone(), what })
            }));
        }
        violations
    }

    fn failures(&self, missing_machines: &[usize]) -> Vec<String> {
        let missing =
            missing_machines.iter().map(|n| format!("the part of machine {n} is missing"));
        // A machine that only serves may be stopped as soon as the joins are over.
        let needed_ms = match self.scenario.expect {
            Expect::Synced => self.joins_ms().1,
            Expect::Syncing => self.clock_ms + self.scenario.timeout.as_millis() as u64,
        };
        let short =
            self.parts.iter().filter(|part| !part.finished && part.saved_ms < Some(needed_ms));
        let short = short.map(|part| format!("the part of machine {} ends early", part.machine));
        let crashes = self.parts.iter().flat_map(|part| part.failures.clone());
        let joiners = self.joiners().filter_map(|member| {
            Some(format!("{} {}", member.name, self.letdown(self.record(member)?)?))
        });
        let peer_was_ready: Vec<_> =
            self.parts.iter().flat_map(|part| &part.peer_was_ready).copied().collect();
        let unready = self.joiners().filter_map(|member| {
            let at = self.seconds(self.following(member).unready_at(&peer_was_ready)?);
            Some(format!(
                "{} was unready for 30 s from {at:.1} s on, while an honest peer was ready",
                member.name
            ))
        });
        missing
            .chain(short)
            .chain(crashes)
            .chain(joiners)
            .chain(unready)
            .chain(self.lost_peers())
            .chain(self.missing_roots())
            .collect()
    }

    fn missing_roots(&self) -> Option<String> {
        let part = self.parts.iter().find(|part| part.machine == 0)?;
        let (interval_ms, time) =
            (self.root_interval_seconds() * 1e3, (self.clock_ms, part.watched_until_ms));
        load::shortfall(self.chain, interval_ms, time, part.strikes.iter())
    }

    /// The honest peers that never came back from a fault, although the chain went on.
    fn lost_peers(&self) -> Vec<String> {
        let chain_ended_ms = self.chain.last().map_or(0, |entry| entry.timestamp_ms);
        let mut lost = Vec::new();
        for record in self.parts.iter().flat_map(|part| &part.nodes).filter(|it| !it.joiner) {
            if let Some(since_ms) = record.unsynced_since_ms
                && chain_ended_ms >= since_ms + MAX_UNREADY_MS
            {
                let (name, at) = (&record.name, self.seconds(since_ms));
                lost.push(format!(
                    "{name} was not synced again after its fault ended at {at:.1} s"
                ));
            }
        }
        lost
    }

    /// How a joiner fell short of the scenario's expectation.
    fn letdown(&self, record: &Record) -> Option<String> {
        let timeout = self.scenario.timeout.as_secs_f64();
        let synced_at = record.joined.as_ref().map(|joined| self.seconds(joined.at_ms));
        match (self.scenario.expect, synced_at) {
            (Expect::Syncing, None) => None,
            (Expect::Syncing, Some(at)) => Some(format!("was synced at {at:.1} s")),
            (Expect::Synced, None) => {
                let reason = record.reason.as_deref().unwrap_or("it was not answering");
                Some(format!("did not become synced: {reason}"))
            }
            (Expect::Synced, Some(at)) if at > timeout => {
                Some(format!("was synced too late, at {at:.1} s"))
            }
            (Expect::Synced, Some(_)) => record.audit.is_none().then(|| "was not audited".into()),
        }
    }

    fn plain_copy(&self, slowest_join: Option<f64>) -> Option<CopyFigures> {
        let copy = self.parts.iter().find_map(|part| part.plain_copy)?;
        let flat_seconds = self.flat_bytes as f64 / copy.bytes_per_second();
        Some(CopyFigures {
            bytes: copy.bytes,
            seconds: copy.seconds,
            bytes_per_second: copy.bytes_per_second(),
            flat_seconds,
            ratio: slowest_join.map(|seconds| seconds / flat_seconds),
        })
    }

    /// The most memory that any of some nodes has had, over the whole run.
    fn peak_rss_bytes(&self, among: fn(&Member) -> bool) -> u64 {
        let records =
            self.topology.iter().filter(|member| among(member)).filter_map(|m| self.record(m));
        records.map(|record| record.figures.peak_rss_bytes).max().unwrap_or(0)
    }

    /// The largest data folder, less its slack, over the largest flat size of the roots before.
    fn peak_disk_ratio(&self) -> Option<f64> {
        let samples = self.parts.iter().flat_map(|part| &part.largest_folder);
        let ratios = samples.filter_map(|(at_ms, bytes)| {
            let made = self.chain.partition_point(|entry| entry.timestamp_ms <= *at_ms);
            let recent = &self.chain[made.saturating_sub(DISK_ROOTS)..made];
            let growth_bytes = recent.iter().map(|entry| entry.growth_bytes).max()?;
            let flat_bytes = self.flat_bytes.saturating_add_signed(growth_bytes).max(1);
            Some((*bytes as f64 - DISK_SLACK_BYTES) / flat_bytes as f64)
        });
        ratios.reduce(f64::max)
    }

    /// By how much a count grew on all machines while the joins ran. The samples just outside them
    /// are taken, so this errs against the node.
    fn during_joins<T: Copy + Sub<Output = T> + Sum>(
        &self,
        count: fn(&Part) -> &Vec<(u64, T)>,
    ) -> T {
        let (from_ms, until_ms) = self.joins_ms();
        let spent = self.parts.iter().filter_map(|part| {
            let samples = count(part);
            let before = samples.iter().rfind(|(at_ms, _)| *at_ms <= from_ms).or(samples.first())?;
            let after = samples.iter().find(|(at_ms, _)| *at_ms >= until_ms).or(samples.last())?;
            Some(after.1 - before.1)
        });
        spent.sum()
    }

    /// For each machine and block, how many newer blocks there were when a peer was last seen at
    /// it.
    fn lags(&self) -> impl Iterator<Item = u64> {
        let seen = self.parts.iter().flat_map(|part| &part.last_seen_at);
        seen.map(|(number, at_ms)| lag(self.chain, *number, *at_ms))
    }

    /// For each honest peer and each root that was made during the run, the seconds until the peer
    /// was seen to have it. A peer is watched until a fault touches it.
    fn root_delays(&self) -> Vec<f64> {
        let made = self.chain.iter().skip(1);
        let made = made.filter(|entry| entry.timestamp_ms >= self.clock_ms);
        let (strikes, mut delays) = (self.strikes(), Vec::new());
        for peer in self.topology.iter().filter(|member| member.is_honest_peer()) {
            let Some(record) = self.record(peer) else { continue };
            let part = self.parts.iter().find(|part| part.machine == peer.machine);
            let first_strike = strikes.iter().find(|(_, strike)| strike.node == peer.name);
            let end_ms =
                first_strike.map(|(at_ms, _)| *at_ms).or(part.map(|it| it.watched_until_ms));
            for entry in made.clone() {
                let seconds = |at_ms: u64| at_ms.saturating_sub(entry.timestamp_ms) as f64 / 1e3;
                let waited = seconds(end_ms.unwrap_or(0));
                let seen = record.first_seen_at.range(entry.number..).next();
                let is_untouched = |at_ms: u64| first_strike.is_none_or(|it| at_ms <= it.0);
                match seen.filter(|(_, at_ms)| is_untouched(**at_ms)) {
                    Some((_, at_ms)) => delays.push(seconds(*at_ms)),
                    None if waited > self.root_interval_seconds() => delays.push(waited),
                    None => {}
                }
            }
        }
        delays
    }

    /// For each fault on an honest peer, the seconds from its end until the peer was seen at a root that was at most
    /// [`RETURNED_LAG`] behind. One that was not counts until its next fault or the end of the run.
    fn return_times(&self) -> impl Iterator<Item = f64> {
        let (strikes, mut times) = (self.strikes(), Vec::new());
        for peer in self.topology.iter().filter(|member| member.is_honest_peer()) {
            let Some(record) = self.record(peer) else { continue };
            let own = strikes.iter().map(|(_, strike)| *strike).filter(|it| it.node == peer.name);
            for calm in calm_spells(own).into_iter().skip(1).filter(|calm| !calm.is_empty()) {
                let returned = record.first_seen_at.iter().find(|(number, at_ms)| {
                    calm.contains(at_ms) && lag(self.chain, **number, **at_ms) <= RETURNED_LAG
                });
                let at_ms = returned.map_or(calm.end.min(self.end_ms()), |(_, at_ms)| *at_ms);
                times.push(at_ms.saturating_sub(calm.start) as f64 / 1e3);
            }
        }
        times.into_iter()
    }

    fn returns(&self) -> Vec<Return> {
        let strikes = self.strikes().into_iter().filter(|(_, strike)| strike.was_synced);
        let returns = strikes.filter_map(|(_, strike)| {
            let lifted_ms = strike.lifted_ms?;
            Some(Return {
                name: strike.node.clone(),
                fault: strike.action,
                at: self.seconds(lifted_ms),
                seconds: strike
                    .answered_ms
                    .map(|at_ms| at_ms.saturating_sub(lifted_ms) as f64 / 1e3),
            })
        });
        returns.collect()
    }

    /// None if no honest peer has a volume, as only that counts reads.
    fn serving_device_reads(&self) -> Option<u64> {
        let mut peers = self.topology.iter().filter(|member| member.is_honest_peer());
        let is_counted = peers.any(|peer| peer.hardware().volume().is_some());
        is_counted.then(|| self.during_joins(|part| &part.serving_device_reads))
    }

    fn root_interval_seconds(&self) -> f64 {
        self.scenario.chain.root_interval.as_secs_f64()
    }

    /// The share of `delays` that are within one root interval.
    fn timely_share(&self, delays: &[f64]) -> Option<f64> {
        let timely = delays.iter().filter(|delay| **delay <= self.root_interval_seconds());
        (!delays.is_empty()).then(|| timely.count() as f64 / delays.len() as f64)
    }

    /// Of all that the honest peers sent, the share of the tenth of them that sent most.
    fn busiest_tenth_share(&self) -> Option<f64> {
        let peers = self.topology.iter().filter(|member| member.is_honest_peer());
        let mut sent: Vec<_> =
            peers.filter_map(|member| Some(self.record(member)?.figures.bytes_out)).collect();
        sent.sort_unstable();
        let all: u64 = sent.iter().sum();
        let busiest: u64 = sent.iter().rev().take(sent.len().div_ceil(10)).sum();
        (all > 0).then(|| busiest as f64 / all as f64)
    }

    fn faults(&self) -> Vec<Fault> {
        let strikes = self.strikes();
        let fault = |number, action, target: &str| {
            let strikes = strikes.iter().filter(|(_, strike)| strike.fault == number);
            let strikes = strikes.map(|(struck_ms, strike)| FaultEffect {
                node: strike.node.clone(),
                at: self.seconds(*struck_ms),
                until: strike.lifted_ms.map(|lifted_ms| self.seconds(lifted_ms)),
                effect: strike.effect.clone(),
            });
            Fault { action, target: target.into(), strikes: strikes.collect() }
        };
        let planned = self.scenario.faults.iter().enumerate();
        let planned = planned.map(|(n, planned)| fault(Some(n), planned.action, &planned.target));
        let outside = Some(fault(None, Action::PowerLoss, "whole machines"));
        planned.chain(outside.filter(|fault| !fault.strikes.is_empty())).collect()
    }

    fn peers(&self) -> Vec<Peer> {
        let peers = self
            .topology
            .iter()
            .filter(|member| matches!(member.role, Role::Peer(_) | Role::BadJoiner(..)));
        let peers = peers.filter_map(|member| {
            let record = self.record(member)?;
            Some(Peer {
                name: member.name.clone(),
                behaviour: member.behaviour(),
                cpu_seconds: member.is_honest_peer().then_some(record.figures.cpu_seconds),
                bytes_out: member.is_honest_peer().then_some(record.figures.bytes_out),
                rss_bytes_by_minute: record.rss_bytes_by_minute.clone(),
                misbehaviours: record.misbehaviours.clone(),
                disk: record.disk.clone(),
                limits: record.limits,
            })
        });
        peers.collect()
    }
}

/// Adds up counts by their names.
pub(super) fn sum_counts<'a>(
    all: impl Iterator<Item = &'a BTreeMap<String, u64>>,
) -> BTreeMap<String, u64> {
    let mut sums = BTreeMap::new();
    for (name, count) in all.flatten() {
        *sums.entry(name.clone()).or_default() += count;
    }
    sums
}

//! Where the time of the joins went: their phases, what their links waited for, and what the processors did.
//!
//! Shares count until nine tenths of the joiners were synced. The time after that is the tail, which each slow
//! joiner's own figures explain.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::text::figure;
use super::{Part, Record, Sample};

/// A machine that is idle for less than this share of its time is short of processor.
const SPARE_SHARE: f64 = 0.1;
/// A joiner whose requests its disk holds back for this share of the time waits for the disk.
const DISK_BOUND_SHARE: f64 = 0.25;
/// A list of shares leaves out those under this.
const NOTABLE_SHARE: f64 = 0.005;

/// What the cores of a machine have done since it started, in seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Processors {
    pub(crate) programs: f64,
    /// System calls and interrupts, and so nearly all the work of sending.
    pub(crate) kernel: f64,
    /// Idle, with a thread waiting for the disk.
    pub(crate) disk: f64,
    /// Taken by the host of a virtual machine.
    pub(crate) withheld: f64,
    pub(crate) idle: f64,
}

/// Seconds by what they went to.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seconds(pub(crate) BTreeMap<String, f64>);

impl Seconds {
    pub(crate) fn add(&mut self, name: &str, seconds: f64) {
        *self.0.entry(name.into()).or_default() += seconds;
    }

    fn sum(all: impl Iterator<Item = Self>) -> Self {
        let mut sum = Self::default();
        for (name, seconds) in all.flat_map(|each| each.0) {
            sum.add(&name, seconds);
        }
        sum
    }

    fn total(&self) -> f64 {
        self.0.values().sum()
    }

    fn share(&self, name: &str) -> f64 {
        self.0.get(name).map_or(0.0, |seconds| seconds / self.total())
    }
}

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut shares = Vec::from_iter(self.0.keys().map(|name| (name, self.share(name))));
        shares.retain(|(_, share)| *share >= NOTABLE_SHARE);
        shares.sort_by(|a, b| b.1.total_cmp(&a.1));
        let shares = shares.iter().map(|(name, share)| format!("{name} {:.0}%", 100.0 * share));
        f.write_str(&Vec::from_iter(shares).join(", "))
    }
}

/// One joiner, with its machine.
pub(super) struct Join<'a> {
    pub(super) record: &'a Record,
    pub(super) part: &'a Part,
    /// The bytes a second that its link and its disk can take, if they have a limit.
    pub(super) intake: Option<f64>,
}

/// Where one joiner's time went.
#[derive(Debug, Default, Serialize)]
pub(super) struct Spent {
    /// `receiving` is what its bytes take at its full rate. The rest is named by what the link waited for.
    pub(super) link: Seconds,
    pub(super) processors: Seconds,
}

impl Join<'_> {
    /// From its start until it was synced, or until `until_ms` if that is sooner.
    pub(super) fn spent(&self, until_ms: u64) -> Spent {
        let samples = &self.record.samples;
        let mut spent = Spent::default();
        let mut rest = &samples[..samples.partition_point(|sample| sample.at_ms <= until_ms)];
        while let [from, later @ ..] = rest {
            // The processors are sampled once a second.
            let step = later.partition_point(|sample| sample.at_ms < from.at_ms + 1_000);
            rest = &later[step.min(later.len().saturating_sub(1))..];
            let Some(to) = rest.first() else { break };
            let processors = processors_between(self.part, from.at_ms, to.at_ms);
            let seconds = to.at_ms.saturating_sub(from.at_ms) as f64 / 1e3;
            let bytes = to.bytes_in.saturating_sub(from.bytes_in) as f64;
            let receiving = self.intake.map_or(0.0, |rate| bytes / rate).min(seconds);
            spent.link.add("receiving", receiving);
            spent.link.add(cause_of_waiting(from, to, &processors), seconds - receiving);
        }
        if let (Some(first), Some(last)) = (samples.first(), samples.last()) {
            spent.processors = processors_between(self.part, first.at_ms, last.at_ms.min(until_ms));
        }
        spent
    }

    fn seconds_until(&self, at_ms: Option<u64>) -> Option<f64> {
        Some(at_ms?.saturating_sub(self.record.started_ms?) as f64 / 1e3)
    }

    fn first_state_ms(&self) -> Option<u64> {
        Some(self.record.samples.iter().find(|sample| sample.verified_bytes > 0)?.at_ms)
    }

    fn downloaded_ms(&self) -> Option<u64> {
        let is_downloaded = |it: &&Sample| it.verified_bytes > 0 && it.stage != Stage::Download;
        let sample = self.record.samples.iter().find(is_downloaded);
        sample.map(|sample| sample.at_ms).or(self.synced_ms())
    }

    fn synced_ms(&self) -> Option<u64> {
        Some(self.record.joined.as_ref()?.at_ms)
    }
}

/// The phase that a joiner says that it is in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Stage {
    Heal,
    Follow,
    #[default]
    #[serde(other)]
    Download,
}

fn cause_of_waiting(from: &Sample, to: &Sample, processors: &Seconds) -> &'static str {
    let seconds = to.at_ms.saturating_sub(from.at_ms) as f64 / 1e3;
    let is_machine_full = processors.total() > 0.0
        && processors.share("idle") + processors.share("disk") < SPARE_SHARE;
    match to.stage {
        Stage::Heal => "healing",
        Stage::Follow => "catching up",
        Stage::Download if from.verified_bytes == 0 => "starting",
        Stage::Download if is_machine_full || to.is_short_of_cpu => "processor",
        Stage::Download
            if to.disk_wait_seconds - from.disk_wait_seconds > DISK_BOUND_SHARE * seconds =>
        {
            "disk"
        }
        Stage::Download => "peers",
    }
}

/// Between the last samples at or before each of the two times.
fn processors_between(part: &Part, from_ms: u64, until_ms: u64) -> Seconds {
    let at = |at_ms| {
        let count = part.processors.partition_point(|(sampled_ms, _)| *sampled_ms <= at_ms);
        part.processors.get(count.saturating_sub(1)).map(|(_, processors)| *processors)
    };
    let mut seconds = Seconds::default();
    if let (Some(from), Some(to)) = (at(from_ms), at(until_ms)) {
        // A machine that has restarted counts from zero again.
        let mut add =
            |name, of: fn(Processors) -> f64| seconds.add(name, (of(to) - of(from)).max(0.0));
        add("programs", |it| it.programs);
        add("kernel", |it| it.kernel);
        add("disk", |it| it.disk);
        add("withheld", |it| it.withheld);
        add("idle", |it| it.idle);
    }
    seconds
}

/// The figures of the joiner at half, at nine tenths, and of the last. One who has none counts as last.
#[derive(Debug, Default, PartialEq, Serialize)]
pub(super) struct Ranks {
    pub(super) p50: Option<f64>,
    pub(super) p90: Option<f64>,
    pub(super) last: Option<f64>,
}

impl Ranks {
    fn of(joins: &[Join], value: impl Fn(&Join) -> Option<f64>) -> Self {
        let mut values = Vec::from_iter(joins.iter().filter_map(value));
        values.sort_by(f64::total_cmp);
        let at = |percent: usize| {
            values.get((joins.len() * percent).div_ceil(100).checked_sub(1)?).copied()
        };
        Self { p50: at(50), p90: at(90), last: at(100) }
    }
}

impl fmt::Display for Ranks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p90, last] = [self.p50, self.p90, self.last].map(|value| figure(value, 2));
        write!(f, "{p50} / {p90} / {last}")
    }
}

/// Where the time of all joins went.
#[derive(Debug, Serialize)]
pub(super) struct Time {
    pub(super) first_state_seconds: Ranks,
    pub(super) downloaded_seconds: Ranks,
    pub(super) synced_seconds: Ranks,
    request_p50_seconds: Ranks,
    request_p99_seconds: Ranks,
    pub(super) links: Seconds,
    pub(super) joining_processors: Seconds,
    serving_processors: Seconds,
    joining_threads: Seconds,
    serving_threads: Seconds,
}

impl Time {
    pub(super) fn of(joins: &[Join], parts: &[Part]) -> Self {
        let from_ms = joins.iter().filter_map(|join| join.record.started_ms).min().unwrap_or(0);
        let tail = Ranks::of(joins, |join| Some(join.synced_ms()? as f64));
        let tail_ms = tail.p90.map_or(u64::MAX, |at_ms| at_ms as u64);
        let (links, joining): (Vec<_>, Vec<_>) =
            joins.iter().map(|join| join.spent(tail_ms)).map(|it| (it.link, it.processors)).unzip();
        let serving = parts.iter().filter(|part| part.nodes.iter().all(|node| !node.joiner));
        let threads = |of_joiners| {
            let nodes = parts.iter().flat_map(|part| &part.nodes);
            Seconds::sum(nodes.filter(|it| it.joiner == of_joiners).map(|it| it.threads.clone()))
        };
        let request = |which: usize| {
            Ranks::of(joins, |join| Some(join.record.request_ms[which]? as f64 / 1e3))
        };
        Self {
            first_state_seconds: Ranks::of(joins, |it| it.seconds_until(it.first_state_ms())),
            downloaded_seconds: Ranks::of(joins, |it| it.seconds_until(it.downloaded_ms())),
            synced_seconds: Ranks::of(joins, |it| it.seconds_until(it.synced_ms())),
            request_p50_seconds: request(0),
            request_p99_seconds: request(1),
            links: Seconds::sum(links.into_iter()),
            joining_processors: Seconds::sum(joining.into_iter()),
            serving_processors: Seconds::sum(
                serving.map(|part| processors_between(part, from_ms, tail_ms)),
            ),
            joining_threads: threads(true),
            serving_threads: threads(false),
        }
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Seconds, for half of the joiners / nine tenths / all:")?;
        for (name, ranks) in [
            ("until the first state", &self.first_state_seconds),
            ("until the download's end", &self.downloaded_seconds),
            ("until synced", &self.synced_seconds),
            ("a typical request", &self.request_p50_seconds),
            ("the slowest 1% of requests", &self.request_p99_seconds),
        ] {
            writeln!(f, "  {name}: {ranks}")?;
        }
        for (name, seconds) in [
            ("Joiners' links", &self.links),
            ("Joiners' machines", &self.joining_processors),
            ("Joiners' threads", &self.joining_threads),
            ("Serving machines", &self.serving_processors),
            ("Servers' threads", &self.serving_threads),
        ] {
            if seconds.total() > 0.0 {
                writeln!(f, "{name}: {seconds}")?;
            }
        }
        Ok(())
    }
}

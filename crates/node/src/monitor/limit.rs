//! What holds a join back right now, told from counters alone.
//!
//! Our own limits can be measured. A full link cannot, but it has a signature: what one peer gives
//! up, the others take, so the peers' rates move and their sum does not.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;
use std::{fmt, mem};

use alloy_primitives::B256;
use serde::{Deserialize, Serialize};

use crate::{Peer, Phase, Reason, Status};

/// How many samples are judged together. Fewer would mistake one large reply for a trend.
const WINDOW: usize = 5;

/// A resource that is used to this share is the limit.
const SATURATED: f64 = 0.85;

/// Compressing adds up to half to a server's work. Below this share of the cores that still fits.
const SPARE_BELOW: f64 = 0.7;

/// The cores are the limit if work waits for each of them for this share of the time, and for longer than it runs.
const STARVED: f64 = 0.5;

/// The disk is the limit if it holds requests back for this share of the time.
const DISK_BOUND: f64 = 0.25;

/// The link is the limit if the total rate changes by less than this share of the changes in single
/// peers' rates. Measured: mostly 0.1 to 0.2 behind a full link, and 0.35 to 0.9 with slow peers.
const SHOWS_THROUGH: f64 = 0.3;

/// The changes of more peers than this cancel out by chance too, so the line falls in proportion. Measured with 32:
/// 0.01 to 0.03 behind a full link, and about 0.3 with slow peers.
const FEW_PEERS: usize = 8;

/// That share is noisy, so the median of this many is taken.
const SWINGS: usize = 15;

/// A download that any peers could supply is spread over this many. If the fastest were kept, a tenth of
/// the servers would send over a quarter of a crowd's bytes.
const QUOTA_DIVISOR: u64 = 128;

/// But each sends at least this much, since a swap loses about half a megabyte that was under way.
const MIN_QUOTA_BYTES: u64 = 64 << 20;

/// A peer that supplies more than this share of the rate may be hard to replace.
const REPLACEABLE_SHARE: f64 = 0.125;

/// A node at rest is sampled after so long, or after it has used so much processor time. Samples each second
/// would be a tenth of all that it does.
const RESTING_SECONDS: f64 = 10.0;
const RESTING_CPU_SECONDS: f64 = 0.1;

/// What holds a join back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// The peers could send more than reaches us.
    Link,
    /// The operator's `--download-rate`.
    Cap,
    /// The link has room, and the peers do not fill it.
    Peers,
    /// Requests wait for writes.
    Disk,
    /// The cores are busy, with this node or with other programs.
    Cpu,
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Link => "link",
            Self::Cap => "cap",
            Self::Peers => "peers",
            Self::Disk => "disk",
            Self::Cpu => "cpu",
        })
    }
}

/// A node's counters at one moment.
#[derive(Debug)]
pub(crate) struct Sample {
    pub seconds: f64,
    /// CPU time used, over the number of cores that we may use.
    pub busy_seconds: f64,
    /// That number.
    pub cores: f64,
    /// The time that verifying and writing have waited for a core, over that number too, if it was read.
    pub cpu_wait_seconds: Option<f64>,
    pub status: Status,
}

/// Watches the last few samples.
#[derive(Debug, Default)]
pub(crate) struct Gauge {
    cap: Option<u64>,
    samples: VecDeque<Sample>,
    /// Each peer's bytes a second between the last two samples.
    rates: HashMap<B256, f64>,
    /// For each of the last changes in those rates, the share that showed in their sum.
    swings: VecDeque<f64>,
    /// The last few sums of those rates.
    totals: VecDeque<f64>,
    /// The highest sum that has been kept up for a whole window.
    best_total: f64,
}

impl Gauge {
    pub(crate) fn new(cap: Option<u64>) -> Self {
        Self { cap, ..Self::default() }
    }

    pub(crate) fn last(&self) -> Option<&Sample> {
        self.samples.back()
    }

    pub(crate) fn observe(&mut self, sample: Sample) {
        if let Some(last) = self.samples.back() {
            let before = mem::replace(&mut self.rates, peer_rates(last, &sample));
            if let Some(share) = shown_in_sum(before, &self.rates) {
                self.swings.push_back(share);
            }
            self.totals.push_back(self.rates.values().sum());
            if self.totals.len() > WINDOW {
                self.totals.pop_front();
                let least = self.totals.iter().copied().fold(f64::INFINITY, f64::min);
                self.best_total = self.best_total.max(least);
            }
        }
        self.samples.push_back(sample);
        self.samples.drain(..self.samples.len().saturating_sub(WINDOW));
        self.swings.drain(..self.swings.len().saturating_sub(SWINGS));
    }

    /// Whether a sample can be left out: the node has been synced in all that are kept, its root is far from
    /// stale at this `root_age`, and its whole `cpu` time has hardly grown.
    pub(crate) fn is_at_rest(&self, seconds: f64, cpu: Duration, root_age: Duration) -> bool {
        let Some(last) = self.last() else { return false };
        self.samples.len() == WINDOW
            && self.samples.iter().all(|sample| sample.status.synced())
            && root_age.as_secs_f64() < last.status.root_max_age_seconds / 2.0
            && seconds - last.seconds < RESTING_SECONDS
            && cpu.as_secs_f64() - last.busy_seconds * last.cores < RESTING_CPU_SECONDS
    }

    /// How fast `counter` has lately been growing, a second.
    pub(crate) fn rate(&self, counter: impl Fn(&Sample) -> f64) -> f64 {
        match (self.samples.front(), self.samples.back()) {
            (Some(first), Some(last)) if last.seconds > first.seconds => {
                (counter(last) - counter(first)).max(0.0) / (last.seconds - first.seconds)
            }
            _ => 0.0,
        }
    }

    /// The bytes a second that have lately verified, of ranges, code and healing alike.
    pub(crate) fn verified_rate(&self) -> f64 {
        self.rate(|it| it.status.fetched_bytes() as f64)
    }

    /// The limit, if it can be told.
    pub(crate) fn limit(&self) -> Option<Limit> {
        let senders = self.rates.values().filter(|rate| **rate > 0.0).count().max(FEW_PEERS);
        let beyond_chance = SHOWS_THROUGH * FEW_PEERS as f64 / senders as f64;
        let has_room = self.totals.iter().all(|total| *total < self.best_total * SATURATED);
        self.likely_limit().filter(|limit| match limit {
            Limit::Link => self.swings_under(beyond_chance),
            // Among many peers the sum can waver as much on a full link.
            Limit::Peers => senders == FEW_PEERS || has_room,
            Limit::Cap | Limit::Disk | Limit::Cpu => true,
        })
    }

    fn swings_under(&self, share: f64) -> bool {
        self.swings.iter().filter(|swing| **swing < share).count() * 2 > self.swings.len()
    }

    /// The best guess, once a whole window has been seen.
    fn likely_limit(&self) -> Option<Limit> {
        if self.samples.len() < WINDOW {
            return None;
        }
        let received: f64 = self.rates.values().sum();
        let is_capped = self.cap.is_some_and(|cap| received > cap as f64 * SATURATED);
        let busy = self.rate(|sample| sample.busy_seconds);
        // Other programs may have the cores. Requests then wait for the writer, as they do for a slow disk.
        let is_starved = !is_capped
            && self.samples.iter().all(|sample| sample.cpu_wait_seconds.is_some())
            && self.rate(|sample| sample.cpu_wait_seconds.unwrap_or(0.0)) > busy.max(STARVED);
        Some(if is_starved || busy > SATURATED {
            Limit::Cpu
        } else if self.rate(|sample| sample.status.disk_wait_seconds) > DISK_BOUND {
            // A small block is applied by one core, however many there are.
            let last = self.last()?;
            let is_computing =
                last.status.progress.phase == Phase::Follow && busy * last.cores > SATURATED;
            if is_computing { Limit::Cpu } else { Limit::Disk }
        } else if is_capped {
            Limit::Cap
        } else if self.swings_under(SHOWS_THROUGH) {
            Limit::Link
        } else {
            Limit::Peers
        })
    }

    /// Whether more work for the processor would slow nothing down. The last two samples count by themselves, so that
    /// a load that has just begun shows within a second, or two after a rest.
    pub(crate) fn has_spare_cpu(&self) -> bool {
        let mut newest = self.samples.iter().rev();
        let (Some(last), Some(before)) = (newest.next(), newest.next()) else { return true };
        let busy = (last.busy_seconds - before.busy_seconds) / (last.seconds - before.seconds);
        busy < SPARE_BELOW && self.likely_limit() != Some(Limit::Cpu)
    }

    /// How much of the download one peer should supply, unless we need the speed of those that we have.
    pub(crate) fn peer_quota(&self) -> Option<u64> {
        let Status { reason, progress, .. } = &self.last()?.status;
        let received: f64 = self.rates.values().sum();
        let are_replaceable = self.limit()? != Limit::Peers
            && self.rates.values().all(|rate| *rate <= received * REPLACEABLE_SHARE);
        let state_bytes = progress.stored_bytes.unwrap_or(0) + progress.remaining_bytes?;
        (*reason == Reason::Downloading && are_replaceable)
            .then_some((state_bytes / QUOTA_DIVISOR).max(MIN_QUOTA_BYTES))
    }
}

fn peer_rates(before: &Sample, now: &Sample) -> HashMap<B256, f64> {
    let earlier: HashMap<_, _> = before.status.peers.iter().map(|p| (p.id, p.bytes)).collect();
    let rate = |peer: &Peer| {
        // A count that has fallen is that of a new connection.
        let earlier = earlier.get(&peer.id).filter(|bytes| **bytes <= peer.bytes).unwrap_or(&0);
        (peer.id, (peer.bytes - earlier) as f64 / (now.seconds - before.seconds))
    };
    now.status.peers.iter().map(rate).collect()
}

/// The change in the sum of the rates, over the sum of their changes; nothing if none changed.
fn shown_in_sum(mut falls: HashMap<B256, f64>, now: &HashMap<B256, f64>) -> Option<f64> {
    for (id, rate) in now {
        *falls.entry(*id).or_default() -= rate;
    }
    let moved: f64 = falls.values().map(|fall| fall.abs()).sum();
    (moved > 0.0).then(|| falls.values().sum::<f64>().abs() / moved)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit(cap: Option<u64>, bytes: fn(u64) -> [u64; 2], adjust: fn(&mut Sample)) -> Limit {
        gauge(cap, bytes, adjust).limit().unwrap()
    }

    /// A gauge after 20 s in which peers have sent `bytes(second)`, and `adjust` has had its way.
    fn gauge<const PEERS: usize>(
        cap: Option<u64>,
        bytes: fn(u64) -> [u64; PEERS],
        adjust: fn(&mut Sample),
    ) -> Gauge {
        let mut gauge = Gauge::new(cap);
        for second in 0..20 {
            let peers = (0..).zip(bytes(second)).map(|(id, bytes)| Peer::for_tests(id, bytes));
            let status = Status { peers: peers.collect(), ..Status::default() };
            let mut sample = Sample {
                seconds: second as f64,
                busy_seconds: 0.0,
                cores: 8.0,
                cpu_wait_seconds: None,
                status,
            };
            adjust(&mut sample);
            gauge.observe(sample);
        }
        gauge
    }

    const STEADY: fn(u64) -> [u64; 2] = |second| [second * 100; 2];

    #[test]
    fn the_rate_counts_what_is_healed_as_well_as_what_is_downloaded() {
        let gauge = gauge(None, STEADY, |sample| {
            sample.status.progress.verified_bytes = sample.seconds as u64 * 30;
            sample.status.progress.heal_bytes = sample.seconds as u64 * 100;
        });
        assert_eq!(gauge.verified_rate(), 130.0);
    }

    #[test]
    fn a_node_has_no_spare_cpu_once_it_is_busy_for_a_second_or_while_others_have_the_cores() {
        let has_spare = |adjust| gauge(None, STEADY, adjust).has_spare_cpu();
        assert!(has_spare(|it| it.busy_seconds = it.seconds / 2.0));
        assert!(!has_spare(|it| it.busy_seconds = (it.seconds - 18.0).max(0.0)));
        assert!(!has_spare(|it| it.cpu_wait_seconds = Some(it.seconds)));
    }

    #[test]
    fn samples_are_left_out_only_for_a_while_and_only_of_an_idle_follower_with_a_young_root() {
        let follower = |since| {
            let mut gauge = gauge(None, STEADY, |it| it.status.root_max_age_seconds = 16.0);
            for sample in gauge.samples.iter_mut().filter(|it| it.seconds >= since) {
                sample.status.reason = Reason::Following;
            }
            gauge
        };
        let ms = Duration::from_millis;
        assert!(follower(0.0).is_at_rest(25.0, ms(20), ms(1_000)));
        assert!(!follower(17.0).is_at_rest(25.0, ms(20), ms(1_000)));
        assert!(!follower(0.0).is_at_rest(30.0, ms(20), ms(1_000)));
        assert!(!follower(0.0).is_at_rest(25.0, ms(500), ms(1_000)));
        assert!(!follower(0.0).is_at_rest(25.0, ms(20), ms(9_000)));
    }

    #[test]
    fn the_peers_are_the_limit_if_nobody_takes_up_what_one_leaves() {
        assert_eq!(limit(None, |s| [s / 2 * 100, s * 100], |_| {}), Limit::Peers);
    }

    #[test]
    fn the_link_is_the_limit_if_one_peer_takes_up_what_another_leaves() {
        assert_eq!(limit(None, |s| [s / 2 * 100, s * 200 - s / 2 * 100], |_| {}), Limit::Link);
    }

    #[test]
    fn dozens_of_peers_whose_changes_cancel_out_no_more_than_by_chance_do_not_show_a_full_link() {
        // So many send in even seconds, and the others in odd ones.
        fn bytes<const EVEN: usize>(second: u64) -> [u64; 40] {
            std::array::from_fn(|peer| (second + u64::from(peer < EVEN)) / 2 * 100)
        }
        assert_eq!(gauge(None, bytes::<23>, |_| {}).limit(), None);
        assert_eq!(gauge(None, bytes::<20>, |_| {}).limit(), Some(Limit::Link));
    }

    #[test]
    fn dozens_of_peers_are_named_only_if_the_link_has_been_seen_to_carry_more() {
        // Their sum wavers by a tenth, as that on a full link can.
        fn wavering(second: u64) -> u64 {
            second * 100 + second / 2 * 10
        }
        assert_eq!(gauge(None, |s| [wavering(s); 40], |_| {}).limit(), None);
        let slowed = gauge(None, |s| [wavering(s) + s.min(8) * 100; 40], |_| {});
        assert_eq!(slowed.limit(), Some(Limit::Peers));
    }

    #[test]
    fn our_own_limits_are_named_before_anyone_elses() {
        assert_eq!(limit(Some(200), STEADY, |_| {}), Limit::Cap);
        assert_eq!(limit(None, STEADY, |s| s.busy_seconds = s.seconds), Limit::Cpu);
        assert_eq!(limit(None, STEADY, |s| s.status.disk_wait_seconds = s.seconds), Limit::Disk);
        let starved = |sample: &mut Sample| {
            sample.busy_seconds = sample.seconds;
            sample.status.disk_wait_seconds = sample.seconds;
        };
        assert_eq!(limit(None, STEADY, starved), Limit::Cpu);
    }

    #[test]
    fn a_follower_that_waits_for_its_writer_blames_the_disk_unless_a_whole_core_is_busy() {
        fn following(sample: &mut Sample, busy_cores: f64) {
            sample.status.progress.phase = Phase::Follow;
            sample.status.disk_wait_seconds = sample.seconds;
            sample.busy_seconds = sample.seconds * busy_cores / sample.cores;
        }
        assert_eq!(limit(None, STEADY, |sample| following(sample, 0.2)), Limit::Disk);
        assert_eq!(limit(None, STEADY, |sample| following(sample, 1.0)), Limit::Cpu);
    }

    #[test]
    fn a_store_that_other_programs_leave_no_core_is_not_a_slow_disk() {
        fn waiting(sample: &mut Sample, share_for_a_core: f64) {
            sample.status.disk_wait_seconds = sample.seconds;
            sample.cpu_wait_seconds = Some(sample.seconds * share_for_a_core);
        }
        assert_eq!(limit(None, STEADY, |sample| waiting(sample, 0.9)), Limit::Cpu);
        assert_eq!(limit(None, STEADY, |sample| waiting(sample, 0.1)), Limit::Disk);
    }

    #[test]
    fn peers_have_a_quota_only_if_the_limit_is_ours_and_no_one_of_them_matters() {
        fn downloading(sample: &mut Sample) {
            sample.status.reason = Reason::Downloading;
            sample.status.progress.remaining_bytes = Some(128 << 30);
        }
        fn busy(sample: &mut Sample) {
            downloading(sample);
            sample.busy_seconds = sample.seconds;
        }
        let (many, few) = (|second| [second * 100; 30], |second| [second * 100; 3]);
        assert_eq!(gauge(None, many, busy).peer_quota(), Some(1 << 30));
        assert_eq!(gauge(None, many, downloading).peer_quota(), None);
        assert_eq!(gauge(None, few, busy).peer_quota(), None);
    }
}

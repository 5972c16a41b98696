//! Estimates the uplink's rate from how long bytes queue, as delay-based congestion control does.
//!
//! There is no limit until bytes have queued for two rounds running, so a link that keeps up is never slowed.
//! What is delivered while they queue is the link's capacity. The limit stays under that until the queue has
//! gone, then rises ever faster, and is lifted if no queue comes back.
//!
//! A full link delays those most that send most, however it is shared. So the delay that counts is the *least*
//! among the busiest connections: peers that are slow, or pretend to be, are refuted by one that is not.

use std::time::Duration;

use crate::average::Average;
use crate::flight::{Delivery, FIRST_DELAY};
use crate::pacer::MIN_SLICE_BYTES;

/// Bytes may queue for this long, plus the time of two slices. Less would be lost in a host's own jitter.
const TARGET_DELAY: Duration = Duration::from_millis(20);

/// A round lasts a round trip, within these bounds. The upper one is also how long it waits for its bytes.
pub(crate) const MIN_ROUND: Duration = Duration::from_millis(100);
const MAX_ROUND: Duration = Duration::from_millis(400);

/// Fewer bytes than this give no rate to within a tenth.
const ROUND_BYTES: u64 = 10 * MIN_SLICE_BYTES as u64;

/// The limit is set to empty the queue in this many rounds, but to at least this share of the capacity.
const DRAIN_ROUNDS: f64 = 4.0;
const MIN_DRAIN_SHARE: f64 = 0.5;

/// The first step above the capacity, as a share of it. Each round without a queue doubles the step.
const FIRST_STEP_SHARE: f64 = 1.0 / 64.0;

/// It is halved instead if less than this share of what was granted is delivered.
const KEEPING_UP_SHARE: f64 = 0.95;

/// The capacity is averaged over about this long.
const MEMORY: Duration = Duration::from_secs(1);

/// While deliveries grow by this factor in a round, bytes wait for TCP's slow start and not for the link.
const SLOW_START_FACTOR: f64 = 1.25;

/// A queue of our own is gone within this time, plus so many times its length.
const DRAIN_TIME: Duration = Duration::from_secs(2);
const DRAIN_FACTOR: u32 = 4;

/// Any other queue is another program's, to which a limit would yield the whole link. So no limit is set for this long.
const COMPETING_TIME: Duration = Duration::from_secs(20);

/// A queue is also another program's if it has kept this share of its length, while deliveries fell to this share and enough was
/// withheld to halve it. While our own drains, the link delivers as much as before.
const KEPT_DELAY_SHARE: f64 = 0.75;
const FALLEN_RATE_SHARE: f64 = 0.8;

/// The least capacity, in bytes a second: 128 kbit/s.
const MIN_CAPACITY: f64 = 16_000.0;

/// What all connections together did in about one round trip.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Round {
    time: Duration,
    /// Bytes a second that were delivered, and that were granted.
    rate: f64,
    granted_rate: f64,
    /// The least delay among the busiest connections.
    delay: Duration,
    /// The least among all that have more to send.
    common_delay: Duration,
    /// Whether any of the busiest has more on its way. If not, the link may have been idle for part of the round.
    is_backlogged: bool,
}

impl Round {
    /// The round that has lasted for `time`, if that completes it. `deliveries` also says of each connection
    /// whether it has more on its way.
    pub(crate) fn complete(
        time: Duration,
        deliveries: impl Iterator<Item = (Delivery, bool)> + Clone,
    ) -> Option<Self> {
        let bytes: u64 = deliveries.clone().map(|(it, _)| it.bytes).sum();
        let most = deliveries.clone().map(|(it, _)| it.bytes).max()?;
        let mut busiest = deliveries.clone().filter(|(it, _)| 2 * it.bytes >= most);
        let rtt = busiest.clone().map(|(it, _)| it.min_rtt).min()?;
        if time < MAX_ROUND && (time < rtt || bytes < ROUND_BYTES) {
            return None;
        }
        let granted_bytes: u64 = deliveries.clone().map(|(it, _)| it.granted_bytes).sum();
        Some(Self {
            time,
            rate: bytes as f64 / time.as_secs_f64(),
            granted_rate: granted_bytes as f64 / time.as_secs_f64(),
            delay: least_delay(busiest.clone()),
            common_delay: least_delay(deliveries.filter(|(_, has_more)| *has_more)),
            is_backlogged: busiest.any(|(_, has_more)| has_more),
        })
    }
}

fn least_delay(deliveries: impl Iterator<Item = (Delivery, bool)>) -> Duration {
    let timed = deliveries.filter(|(it, _)| it.timed_bytes > 0);
    timed.map(|(it, _)| it.delay()).min().unwrap_or_default()
}

/// Whether the limit mattered in a round.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Demand {
    /// Whether the limit kept anyone waiting.
    pub was_limited: bool,
    /// Whether part of the limit is being left unused for a block.
    pub has_reserved: bool,
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    /// Nothing queues. The limit is `step` above the capacity, as a share of that.
    Rising { step: f64 },
    /// Bytes have queued in every round lately.
    Draining(Drain),
    /// Sending less did not shorten the queue.
    Competing { until: Duration },
}

/// An attempt to shorten a queue by sending less.
#[derive(Clone, Copy, Debug)]
struct Drain {
    /// The queue has been at most `longest` since then.
    since: Duration,
    longest: Duration,
    /// Its length when that last changed, the average rate then, and the link's time that was withheld since.
    delay: Duration,
    rate: f64,
    withheld: Duration,
}

/// All rates are in bytes a second.
#[derive(Debug)]
pub(crate) struct RateEstimator {
    phase: Phase,
    capacity: Option<f64>,
    /// The limit, as a multiple of the capacity.
    gain: f64,
    last: Round,
    /// What has lately been delivered.
    average: Average,
    /// The same over a few rounds.
    recent: Average,
}

impl RateEstimator {
    pub(crate) fn new() -> Self {
        Self {
            phase: Phase::Rising { step: 0.0 },
            capacity: None,
            gain: 1.0,
            last: Round::default(),
            average: Average::default(),
            recent: Average::default(),
        }
    }

    pub(crate) fn capacity(&self) -> Option<f64> {
        self.capacity
    }

    pub(crate) fn limit(&self) -> Option<f64> {
        self.capacity.map(|capacity| capacity * self.gain)
    }

    /// The delay beyond which bytes count as having queued.
    pub(crate) fn target(&self) -> Duration {
        let slices = |rate| Duration::from_secs_f64(2.0 * MIN_SLICE_BYTES as f64 / rate);
        self.capacity.map_or(FIRST_DELAY, |rate| TARGET_DELAY + slices(rate))
    }

    /// Notes that nothing has been sent for a while, so that any queue has gone.
    pub(crate) fn on_idle(&mut self) {
        self.last = Round::default();
        if matches!(self.phase, Phase::Draining(_)) {
            self.rise(0.0);
        }
    }

    pub(crate) fn on_round(&mut self, round: &Round, demand: Demand, now: Duration) {
        let last = std::mem::replace(&mut self.last, *round);
        // The connection that would refute the others may have had no turn in this round.
        let round = &Round { common_delay: round.common_delay.min(last.common_delay), ..*round };
        let has_queued = round.delay > self.target();
        let is_full = has_queued && round.is_backlogged;
        if is_full || (demand.was_limited && !demand.has_reserved) {
            self.measure(round);
        }
        if is_full && round.common_delay > self.target() && self.capacity.is_some() {
            self.capacity = Some(self.average.rate.max(MIN_CAPACITY));
        }
        match self.phase {
            Phase::Competing { until } if now < until => {}
            Phase::Competing { .. } => self.rise(0.0),
            Phase::Rising { .. } if is_full && round.rate <= SLOW_START_FACTOR * last.rate => {
                self.drain(round, self.begin_draining(now));
            }
            Phase::Rising { .. } if has_queued => self.rise(0.0),
            Phase::Rising { step } => self.rise_further(step, &last, demand),
            Phase::Draining(_) if !is_full => self.rise(0.0),
            Phase::Draining(drain) => match self.go_on_draining(drain, demand, now) {
                Some(drain) => {
                    self.capacity.get_or_insert(self.average.rate.max(MIN_CAPACITY));
                    self.drain(round, drain);
                }
                None => {
                    self.capacity = None;
                    self.phase = Phase::Competing { until: now + COMPETING_TIME };
                }
            },
        }
    }

    /// The `drain` after one more round, unless the queue is not ours: another program's, or one of
    /// acknowledgements on a full downlink.
    fn go_on_draining(&self, mut drain: Drain, demand: Demand, now: Duration) -> Option<Drain> {
        let round = self.last;
        let rate = self.recent.rate;
        let has_grown = round.delay > drain.longest + TARGET_DELAY / 2;
        if !demand.was_limited || has_grown {
            return Some(Drain {
                longest: drain.longest.max(round.delay),
                ..self.begin_draining(now)
            });
        }
        if round.delay < drain.delay.mul_f64(KEPT_DELAY_SHARE) {
            drain = Drain { delay: round.delay, rate, withheld: Duration::ZERO, ..drain };
        }
        drain.withheld += round.time.mul_f64(1.0 - self.gain);
        // Over the two or three rounds that halve a short queue, deliveries vary by as much anyway.
        let is_tried = drain.withheld > FIRST_DELAY.max(drain.delay / 2);
        let is_in_vain = is_tried && rate < FALLEN_RATE_SHARE * drain.rate;
        let is_overdue =
            now > drain.since + DRAIN_TIME + DRAIN_FACTOR * (drain.longest + round.time);
        (!is_in_vain && !is_overdue).then_some(drain)
    }

    fn begin_draining(&self, now: Duration) -> Drain {
        let delay = self.last.delay;
        let rate = self.recent.rate;
        Drain { since: now, longest: delay, delay, rate, withheld: Duration::ZERO }
    }

    /// Takes the next `step` after a round without a queue. `before` is the round before that.
    fn rise_further(&mut self, step: f64, before: &Round, demand: Demand) {
        let round = self.last;
        // Acknowledgements can come in a bunch, faster than anything was sent.
        let carried = round.rate.min(round.granted_rate.max(before.granted_rate));
        self.capacity = self.capacity.map(|capacity| capacity.max(carried));
        if !demand.was_limited {
            return;
        }
        let offered = round.granted_rate.min(before.granted_rate);
        let step = if round.delay > self.target() / 2 || round.rate < KEEPING_UP_SHARE * offered {
            step / 2.0
        } else if demand.has_reserved {
            // The reservation kept the link from being filled. But blocks that nobody reads must not keep the limit low for good.
            step + FIRST_STEP_SHARE
        } else {
            2.0 * step
        };
        self.rise(step.max(FIRST_STEP_SHARE));
    }

    /// Takes in a `round` in which more was wanted than was sent. Acknowledgements come in bunches, so picking
    /// only the rounds with a queue, or only the fast ones, would skew the average.
    fn measure(&mut self, round: &Round) {
        let memory = if self.capacity.is_some() { MEMORY } else { Duration::ZERO };
        self.average.add(round.rate, round.time, memory);
        self.recent.add(round.rate, round.time, memory / 5);
    }

    fn rise(&mut self, step: f64) {
        if step > 1.0 {
            self.capacity = None;
        }
        self.phase = Phase::Rising { step: step.min(1.0) };
        self.gain = 1.0 + step;
    }

    fn drain(&mut self, round: &Round, drain: Drain) {
        self.phase = Phase::Draining(drain);
        // A queue that only the busiest meet may be their own, so its length counts only up to a point.
        let delay = round.delay.min(round.common_delay + 2 * self.target());
        let excess = delay.div_duration_f64(round.time) / DRAIN_ROUNDS;
        self.gain = (1.0 - excess).max(MIN_DRAIN_SHARE);
    }
}

//! Finds the uplink's rate from how long bytes queue.
//!
//! There is no limit until bytes have queued for two rounds running, so a link that keeps up is never slowed.
//! What is delivered while they queue is the link's capacity. The limit stays under that until the queue has
//! gone, then rises ever faster, and is lifted if no queue comes back.
//!
//! A full link delays those most that send most, however it is shared. So the delay that counts is the *least*
//! among the busiest connections: peers that are slow, or pretend to be, are refuted by one that is not.

use std::time::Duration;

use crate::flight::Delivery;
use crate::pacer::MIN_SLICE_BYTES;

/// Bytes may queue for this long, plus the time of two slices. Less would be lost in a host's own jitter.
const TARGET_DELAY: Duration = Duration::from_millis(20);

/// A round lasts a round trip, within these bounds. The upper one is also how long it waits for its bytes.
const MIN_ROUND: Duration = Duration::from_millis(100);
const MAX_ROUND: Duration = Duration::from_millis(400);

/// Fewer bytes than this give no rate to within a tenth.
const ROUND_BYTES: u64 = 10 * MIN_SLICE_BYTES as u64;

/// The limit is set to empty the queue in this many rounds, but to at least this share of the capacity.
const DRAIN_ROUNDS: f64 = 4.0;
const MIN_DRAIN_SHARE: f64 = 0.5;

/// The first step above the capacity, as a share of it. Each round without a queue doubles the step.
const FIRST_STEP_SHARE: f64 = 1.0 / 64.0;

/// While deliveries grow by this factor in a round, bytes wait for TCP's slow start and not for the link.
const SLOW_START_FACTOR: f64 = 1.25;

/// A queue of our own is gone within this time, plus so many times its length.
const DRAIN_TIME: Duration = Duration::from_secs(1);
const DRAIN_FACTOR: u32 = 4;

/// Any other queue is another program's, to which a limit would yield the whole link. There is none for this long.
const COMPETING_TIME: Duration = Duration::from_secs(20);

/// The least capacity, in bytes a second: 128 kbit/s.
const MIN_CAPACITY: f64 = 16_000.0;

/// What all connections together did in about one round trip.
#[derive(Debug)]
pub(crate) struct Round {
    time: Duration,
    /// Bytes a second that were delivered.
    rate: f64,
    /// The least delay among the busiest connections.
    delay: Duration,
    /// The least among all.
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
        if time < MIN_ROUND {
            return None;
        }
        let bytes: u64 = deliveries.clone().map(|(it, _)| it.bytes).sum();
        let most = deliveries.clone().map(|(it, _)| it.bytes).max()?;
        let mut busiest = deliveries.clone().filter(|(it, _)| 2 * it.bytes >= most);
        let rtt = busiest.clone().map(|(it, _)| it.min_rtt).min()?;
        if time < MAX_ROUND && (time < rtt || bytes < ROUND_BYTES) {
            return None;
        }
        Some(Self {
            time,
            rate: bytes as f64 / time.as_secs_f64(),
            delay: busiest.clone().map(|(it, _)| it.delay()).min()?,
            common_delay: deliveries
                .filter(|(it, _)| it.bytes > 0)
                .map(|(it, _)| it.delay())
                .min()
                .unwrap_or_default(),
            is_backlogged: busiest.any(|(_, has_more)| has_more),
        })
    }
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    /// Nothing queues. The limit is `step` above the capacity, as a share of that.
    Rising { step: f64 },
    /// Bytes have queued in every round `since` then, for at most `longest`.
    Draining { since: Duration, longest: Duration },
    /// Sending less did not shorten the queue.
    Competing { until: Duration },
}

/// All rates are in bytes a second.
#[derive(Debug)]
pub(crate) struct RateFinder {
    phase: Phase,
    capacity: Option<f64>,
    /// The limit, as a multiple of the capacity.
    gain: f64,
    last_rate: f64,
}

impl RateFinder {
    pub(crate) fn new() -> Self {
        Self { phase: Phase::Rising { step: 0.0 }, capacity: None, gain: 1.0, last_rate: 0.0 }
    }

    pub(crate) fn capacity(&self) -> Option<f64> {
        self.capacity
    }

    pub(crate) fn limit(&self) -> Option<f64> {
        self.capacity.map(|capacity| capacity * self.gain)
    }

    /// The delay beyond which bytes count as having queued.
    pub(crate) fn target(&self) -> Duration {
        let slices = self.capacity.map_or(0.0, |rate| 2.0 * MIN_SLICE_BYTES as f64 / rate);
        TARGET_DELAY + Duration::from_secs_f64(slices)
    }

    /// Notes that nothing has been sent for a while, so that any queue has gone.
    pub(crate) fn on_idle(&mut self) {
        self.last_rate = 0.0;
        if matches!(self.phase, Phase::Draining { .. }) {
            self.rise(0.0);
        }
    }

    /// `was_limited` says whether the limit kept anyone waiting in this `round`.
    pub(crate) fn on_round(&mut self, round: &Round, was_limited: bool, now: Duration) {
        let is_growing = round.rate > SLOW_START_FACTOR * self.last_rate;
        self.last_rate = round.rate;
        let has_queued = round.delay > self.target();
        match self.phase {
            Phase::Competing { until } if now < until => {}
            Phase::Competing { .. } => self.rise(0.0),
            Phase::Rising { step } => {
                self.capacity = self.capacity.map(|capacity| capacity.max(round.rate));
                if has_queued && round.is_backlogged && !is_growing {
                    self.drain(round, now, round.delay);
                } else if has_queued {
                    self.rise(0.0);
                } else if was_limited && round.delay <= self.target() / 2 {
                    self.rise((2.0 * step).max(FIRST_STEP_SHARE));
                } else if was_limited {
                    self.rise(step.max(FIRST_STEP_SHARE));
                }
            }
            Phase::Draining { .. } if !has_queued || !round.is_backlogged => self.rise(0.0),
            Phase::Draining { since, longest } => {
                if now > since + DRAIN_TIME + DRAIN_FACTOR * (longest + round.time) {
                    self.capacity = None;
                    self.phase = Phase::Competing { until: now + COMPETING_TIME };
                    return;
                }
                let capacity = self.capacity.map_or(round.rate, |it| it.midpoint(round.rate));
                self.capacity = Some(capacity.max(MIN_CAPACITY));
                self.drain(round, since, longest.max(round.delay));
            }
        }
    }

    fn rise(&mut self, step: f64) {
        if step > 1.0 {
            self.capacity = None;
        }
        self.phase = Phase::Rising { step: step.min(1.0) };
        self.gain = 1.0 + step;
    }

    fn drain(&mut self, round: &Round, since: Duration, longest: Duration) {
        self.phase = Phase::Draining { since, longest };
        // A queue that only the busiest meet may be their own, so its length counts only up to a point.
        let delay = round.delay.min(round.common_delay + 2 * self.target());
        let excess = delay.div_duration_f64(round.time) / DRAIN_ROUNDS;
        self.gain = (1.0 - excess).max(MIN_DRAIN_SHARE);
    }
}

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

/// A limit is first set only for a longer queue than this, since TCP has a short one whenever it gains speed.
const FIRST_DELAY: Duration = Duration::from_millis(50);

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

/// Any other queue is another program's, to which a limit would yield the whole link. There is none for this long.
const COMPETING_TIME: Duration = Duration::from_secs(20);

/// The limit while a crowd yields, as a share of the capacity, and for how long at most. The rest is what a
/// crowd can lose to a peer that only pretends to want more.
const YIELDING_GAIN: f64 = 0.85;
const YIELDING_TIME: Duration = Duration::from_secs(3);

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
            delay: busiest.clone().map(|(it, _)| it.delay()).min()?,
            common_delay: deliveries
                .filter(|(it, has_more)| it.bytes > 0 && *has_more)
                .map(|(it, _)| it.delay())
                .min()
                .unwrap_or_default(),
            is_backlogged: busiest.any(|(_, has_more)| has_more),
        })
    }
}

/// Who was held back in a round.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Demand {
    /// Whether the limit kept anyone waiting.
    pub was_limited: bool,
    /// Whether part of the limit is being left unused for a block.
    pub has_reserved: bool,
    /// Whether a crowd of connections at one address may be taking the share of another.
    pub is_crowded_out: bool,
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    /// Nothing queues. The limit is `step` above the capacity, as a share of that.
    Rising { step: f64 },
    /// Bytes have queued in every round `since` then, for at most `longest`.
    Draining { since: Duration, longest: Duration },
    /// Part of the link is left free, for the TCP of a connection that was crowded out to grow into.
    Yielding { until: Duration },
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
    last: Round,
    /// What has lately been delivered, and over how long.
    average: f64,
    measured_for: Duration,
}

impl RateFinder {
    pub(crate) fn new() -> Self {
        Self {
            phase: Phase::Rising { step: 0.0 },
            capacity: None,
            gain: 1.0,
            last: Round::default(),
            average: 0.0,
            measured_for: Duration::ZERO,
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
        if matches!(self.phase, Phase::Draining { .. }) {
            self.rise(0.0);
        }
    }

    pub(crate) fn on_round(&mut self, round: &Round, demand: Demand, now: Duration) {
        let last = std::mem::replace(&mut self.last, *round);
        let has_queued = round.delay > self.target();
        let is_full = has_queued && round.is_backlogged;
        if is_full || (demand.was_limited && !demand.has_reserved) {
            self.measure(round);
        }
        if is_full && round.common_delay > self.target() && self.capacity.is_some() {
            self.capacity = Some(self.average.max(MIN_CAPACITY));
        }
        match self.phase {
            Phase::Competing { until } if now < until => {}
            Phase::Yielding { until } if now < until && demand.is_crowded_out => {}
            Phase::Competing { .. } | Phase::Yielding { .. } => self.rise(0.0),
            Phase::Rising { .. } if is_full && round.rate <= SLOW_START_FACTOR * last.rate => {
                self.drain(round, now, round.delay);
            }
            Phase::Rising { .. } if has_queued => self.rise(0.0),
            Phase::Rising { step } => self.rise_further(step, &last, demand),
            Phase::Draining { .. }
                if demand.is_crowded_out
                    && self.capacity.is_some()
                    && round.common_delay <= self.target() =>
            {
                self.phase = Phase::Yielding { until: now + YIELDING_TIME };
                self.gain = YIELDING_GAIN;
            }
            Phase::Draining { .. } if !is_full => self.rise(0.0),
            Phase::Draining { since, longest } => {
                let since = if demand.was_limited && round.delay <= longest { since } else { now };
                if now > since + DRAIN_TIME + DRAIN_FACTOR * (longest + round.time) {
                    self.capacity = None;
                    self.phase = Phase::Competing { until: now + COMPETING_TIME };
                } else {
                    self.capacity.get_or_insert(self.average.max(MIN_CAPACITY));
                    self.drain(round, since, longest.max(round.delay));
                }
            }
        }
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
            // The link was not tried. But blocks that nobody reads must not keep the limit low for good.
            step + FIRST_STEP_SHARE
        } else {
            2.0 * step
        };
        self.rise(step.max(FIRST_STEP_SHARE));
    }

    /// Takes in a `round` in which more was wanted than was sent. Acknowledgements come in bunches, so picking
    /// only the rounds with a queue, or only the fast ones, would skew the average.
    fn measure(&mut self, round: &Round) {
        let before = if self.capacity.is_some() { self.measured_for } else { Duration::ZERO };
        self.measured_for = before.min(MEMORY) + round.time;
        self.average +=
            (round.rate - self.average) * round.time.div_duration_f64(self.measured_for);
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

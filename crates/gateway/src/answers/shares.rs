//! How many calls to the source each client may cause. The node's own following is not counted, and never waits.
//!
//! All clients together have one rate, of which those that are asking get equal shares. The operator may state that
//! rate. The source lowers it each time that it asks for a pause, so that the next calls leave room for following.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

/// A client has a share for this long after its last call.
const ACTIVE_TIME: Duration = Duration::from_secs(10);

/// No pause is longer, and calls are remembered for as long.
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// Calls are counted in slots of this length.
const SLOT: Duration = Duration::from_millis(100);

/// A rate that was lowered doubles in this many times the pause. So a flood costs about a twentieth of the time in pauses.
const PAUSES_TO_DOUBLE: f64 = 20.0;

/// The source may have asked for a pause because of someone else with the same key.
const MIN_LEARNT_RATE: f64 = 2.0;

/// The shares of clients of type `C`. Each time is counted from one fixed moment.
pub struct Shares<C> {
    /// In calls a second.
    stated_rate: Option<f64>,
    last_pause: Option<Pause>,
    /// The start of each recent slot that had calls, and how many.
    calls: VecDeque<(Duration, u32)>,
    all: Bucket,
    clients: HashMap<C, (Bucket, Duration)>,
}

struct Pause {
    end: Duration,
    length: Duration,
    rate: f64,
}

/// The time by which the calls so far are paid for. A second's worth may be owed.
#[derive(Clone, Copy, Default)]
struct Bucket(Duration);

impl Bucket {
    fn wait(self, now: Duration) -> Duration {
        self.0.saturating_sub(now + SECOND)
    }

    fn charge(&mut self, now: Duration, rate: f64) {
        let cost = Duration::try_from_secs_f64(1.0 / rate).unwrap_or(Duration::MAX);
        self.0 = self.0.max(now).saturating_add(cost);
    }
}

impl<C: Eq + Hash> Shares<C> {
    /// Without a `stated_rate`, no call waits until the source has asked for a pause.
    pub fn new(stated_rate: Option<f64>) -> Self {
        Self {
            stated_rate,
            last_pause: None,
            calls: VecDeque::new(),
            all: Bucket::default(),
            clients: HashMap::new(),
        }
    }

    /// Counts one call of `client`, or says how long to wait before asking again.
    pub fn take(&mut self, client: C, now: Duration) -> Result<(), Duration> {
        if let Some(rate) = self.rate(now) {
            self.clients.retain(|_, (_, last_call)| now < *last_call + ACTIVE_TIME);
            let others = self.clients.len() - usize::from(self.clients.contains_key(&client));
            let (own, last_call) = self.clients.entry(client).or_default();
            *last_call = now;
            let wait = own.wait(now).max(self.all.wait(now));
            if !wait.is_zero() {
                return Err(wait.min(SECOND));
            }
            own.charge(now, rate / (others + 1) as f64);
            self.all.charge(now, rate);
        }
        match self.calls.back_mut() {
            Some((start, count)) if now < *start + SLOT => *count += 1,
            _ => self.calls.push_back((now, 1)),
        }
        while self.calls.front().is_some_and(|(start, _)| *start + MAX_PAUSE < now) {
            self.calls.pop_front();
        }
        Ok(())
    }

    /// Notes that the source wants no calls for this `length` of time. It has taken as many as it will in such a time,
    /// so the clients get half of that.
    pub fn note_pause(&mut self, now: Duration, length: Duration) {
        if length.is_zero() || self.last_pause.as_ref().is_some_and(|it| now < it.end) {
            return;
        }
        let span = length.clamp(SECOND, MAX_PAUSE);
        let recent = self.calls.iter().filter(|(start, _)| *start + SLOT + span > now);
        let rate =
            recent.map(|(_, count)| f64::from(*count)).sum::<f64>() / span.as_secs_f64() / 2.0;
        self.last_pause =
            Some(Pause { end: now + length, length: span, rate: rate.max(MIN_LEARNT_RATE) });
    }

    fn rate(&self, now: Duration) -> Option<f64> {
        let learnt = self.last_pause.as_ref().map(|pause| {
            let doublings =
                now.saturating_sub(pause.end).div_duration_f64(pause.length) / PAUSES_TO_DOUBLE;
            pause.rate * doublings.exp2()
        });
        [self.stated_rate, learnt].into_iter().flatten().reduce(f64::min)
    }
}

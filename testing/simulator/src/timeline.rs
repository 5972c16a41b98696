//! Virtual time: what will happen and when, the chance that orders it, and the record of it.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::time::Duration;

use larkspur_adversary::SeededRng;
use larkspur_sync::PeerId;
use larkspur_wire::Raw;
use rand::SeedableRng;

use crate::joiner::JoinerEvent;
use crate::links::{End, LinkEvent};
use crate::peers::PeerEvent;
use crate::{Tally, millis};

/// Something that will happen. One part of the world reaches another only by planning these.
#[derive(Debug)]
pub(crate) enum Event {
    Block,
    /// The fault of this index begins.
    Strike(usize),
    /// A joiner's process has started.
    Started(usize),
    /// A dial has had the time for its handshake. At least one of the two is a joiner.
    Dial {
        from: End,
        to: End,
    },
    /// A joiner's dial has had no answer.
    DialFailed(usize, End),
    /// The link between a joiner and somebody else has ended.
    Closed(PeerId, usize, End),
    Arrive(PeerId, End, Raw),
    /// The gang may have something to do to this joiner.
    Gang(usize),
    Joiner(usize, JoinerEvent),
    Peers(PeerEvent),
    Links(LinkEvent),
}

pub(crate) struct Timeline<E = Event> {
    now: Duration,
    /// By time, and then in the order in which they were planned.
    future: BTreeMap<(Duration, u64), E>,
    planned: u64,
    rng: SeededRng,
    tally: Tally,
    /// Of all that has happened, to show that a seed replays.
    digest: DefaultHasher,
    tracing: bool,
}

impl<E> Timeline<E> {
    pub(crate) fn new(seed: u64, tracing: bool) -> Self {
        let mut rng = SeededRng::seed_from_u64(seed);
        rng.set_stream(1);
        let (now, future, planned, tally, digest) = Default::default();
        Self { now, future, planned, rng, tally, digest, tracing }
    }

    pub(crate) fn now(&self) -> Duration {
        self.now
    }

    /// The true time, as headers have it.
    pub(crate) fn now_ms(&self) -> u64 {
        self.now.as_millis() as u64
    }

    pub(crate) fn rng(&mut self) -> &mut SeededRng {
        &mut self.rng
    }

    /// A random time, spread over `range` in milliseconds.
    pub(crate) fn some_millis(&mut self, range: Range<u32>) -> Duration {
        millis(range, &mut self.rng)
    }

    pub(crate) fn after(&mut self, delay: Duration, event: E) {
        self.at(self.now + delay, event);
    }

    /// A time in the past means now.
    pub(crate) fn at(&mut self, time: Duration, event: E) {
        self.planned += 1;
        self.future.insert((time.max(self.now), self.planned), event);
    }

    /// Moves on to the next event.
    pub(crate) fn advance(&mut self) -> E {
        let ((at, _), event) = self.future.pop_first().expect("a next block is always planned");
        self.now = at;
        self.note((at, std::mem::discriminant(&event)));
        event
    }

    /// Moves on to the next event if that is before `end`, and otherwise to `end`.
    pub(crate) fn advance_until(&mut self, end: Duration) -> Option<E> {
        if self.future.first_key_value().is_some_and(|((at, _), _)| *at < end) {
            return Some(self.advance());
        }
        self.now = self.now.max(end);
        None
    }

    /// Makes the digest depend on `detail`.
    pub(crate) fn note(&mut self, detail: impl Hash) {
        detail.hash(&mut self.digest);
    }

    pub(crate) fn count(&mut self, what: &'static str, times: u64) {
        self.tally.add(what, times);
    }

    pub(crate) fn is_tracing(&self) -> bool {
        self.tracing
    }

    pub(crate) fn trace(&self, what: fmt::Arguments<'_>) {
        if self.tracing {
            println!("{:9.4} {what}", self.now.as_secs_f64());
        }
    }

    /// The digest and the counts of all that has happened.
    pub(crate) fn record(&self) -> (u64, Tally) {
        (self.digest.finish(), self.tally.clone())
    }
}

/// An event that is wanted at the earliest of the times that are asked for. One that was planned for a
/// later time cannot be taken back, so its owner asks whether it still [rings](Self::rings).
#[derive(Default)]
pub(crate) struct Alarm(Option<Duration>);

impl Alarm {
    pub(crate) fn set<E>(&mut self, at: Duration, event: E, time: &mut Timeline<E>) {
        if self.0.is_none_or(|due| at < due) {
            self.0 = Some(at);
            time.at(at, event);
        }
    }

    /// Whether it is due. It is then no longer set.
    pub(crate) fn rings(&mut self, now: Duration) -> bool {
        self.0.take_if(|due| *due <= now).is_some()
    }
}

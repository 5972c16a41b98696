//! Holds back a crowd of connections while it takes the share of one that is due more.
//!
//! Where no rate has been found, the link is shared by connection. That is so behind a proxy, on a fast link, and
//! behind a modem with a short buffer. It does no harm among equals, who are then never slowed.
//!
//! While the crowd's sockets are full, what is delivered is the link's capacity. The crowd is held to what the
//! others leave of that. But a proxy goes on sending what it has taken already, and nothing shows when that is
//! gone. So the hold keeps count, and until then the crowd gets only its due. Nobody else is paced.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_wire::PeerId;

use crate::average::Average;

/// A crowd has this many connections. Beside fewer, a hold would cost about what it gains.
const MIN_CROWD: usize = 4;

/// Each is due at most one part in this many of what the claimant is.
const DUE_DIVISOR: f64 = 2.0;

/// A claimant that gets less than one part in this many of what a connection gets is not competing with it.
const SLOW_DIVISOR: f64 = 4.0;

/// A socket counts as full, or a claimant as measured, after this long. Any large answer fills one for a moment.
const SETTLING_TIME: Duration = Duration::from_millis(250);

/// A hold begins if a claimant has less than this share of its due.
const CLAIM_SHARE: f64 = 0.6;

/// A crowd that sends less than this share of what it may is not being limited by the hold.
const USED_SHARE: f64 = 0.8;

/// The link is measured for this long before anyone is held.
const MEASURING_TIME: Duration = Duration::from_secs(2);

/// What a proxy is taken to hold of each connection: two thirds of Linux's first receive buffer.
const PROXY_BYTES: f64 = 88_000.0;

/// The share by which the capacity may be too high. That much of the link is left free while there is a claimant,
/// and more while its socket is full behind a proxy, whose steps make the measurement rough.
const DOUBT_SHARE: f64 = 0.03;
const BLOCKED_DOUBT_SHARE: f64 = 0.1;

/// The link may have become faster. So the capacity grows by this share a second, unless claimants fill the link.
const GROWTH_SHARE: f64 = 0.005;

/// A hold outlasts its last claimant by this long, which spans the blocks of a slow chain.
const LINGER_TIME: Duration = Duration::from_secs(15);

/// One that alone delivers this many times what a crowd does is on another link, such as the local network.
const OTHER_LINK_FACTOR: f64 = 16.0;

/// Rates are averaged over about this long. A receiver's window opens in steps, so a moment's rate says little.
pub(crate) const RATE_MEMORY: Duration = Duration::from_secs(1);
const CAPACITY_MEMORY: Duration = Duration::from_secs(3);

/// The least rate of a crowd, in bytes a second.
const MIN_RATE: f64 = 16_000.0;

/// What a connection that has lately had answers has done since the last review.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub peer: PeerId,
    /// Its due, as a share of the link.
    pub share: f64,
    pub delivered_bytes: u64,
    /// Its rate over a longer time.
    pub average: Average,
    /// Whether its socket has been full.
    pub was_blocked: bool,
    /// Whether its bytes are acknowledged nearby, as by a proxy.
    pub is_near: bool,
}

/// The same, with its history.
#[derive(Clone, Copy, Debug, Default)]
struct Record {
    last: Usage,
    /// For how long its socket has been full in every review.
    blocked_for: Duration,
}

impl Record {
    fn after(mut self, usage: Usage, time: Duration) -> Self {
        self.last = usage;
        self.blocked_for = if usage.was_blocked { self.blocked_for + time } else { Duration::ZERO };
        self
    }

    fn is_full(&self) -> bool {
        self.blocked_for >= SETTLING_TIME
    }

    fn rate(&self) -> f64 {
        self.last.average.rate
    }
}

#[derive(Debug, Default)]
struct Hold {
    crowd: BTreeSet<PeerId>,
    /// In bytes a second: what the link carries, and what all of the crowd may send.
    capacity: f64,
    rate: f64,
    /// What it has lately been allowed.
    allowed: Average,
    /// How many of its bytes may still be waiting for the link.
    hidden_bytes: f64,
    unclaimed_for: Duration,
}

/// Decides who is held back, and to what rate.
#[derive(Debug, Default)]
pub(crate) struct Holds {
    records: BTreeMap<PeerId, Record>,
    /// What all connections have delivered since a crowd filled its sockets. The first bytes only fill buffers.
    total: Average,
    /// For how much longer that goes on if no crowd is seen.
    crowded_for: Duration,
    hold: Option<Hold>,
}

impl Holds {
    pub(crate) fn is_held(&self, peer: PeerId) -> bool {
        self.hold.as_ref().is_some_and(|hold| hold.crowd.contains(&peer))
    }

    /// The bytes a second for all that are held.
    pub(crate) fn rate(&self) -> Option<f64> {
        self.hold.as_ref().map(|hold| hold.rate)
    }

    /// Takes in the `usages` of the last `time`.
    pub(crate) fn review(&mut self, usages: impl Iterator<Item = Usage>, time: Duration) {
        let record = |peer| self.records.get(&peer).copied().unwrap_or_default();
        self.records = usages.map(|it| (it.peer, record(it.peer).after(it, time))).collect();
        let records = self.records_on_the_link();
        if self.hold.is_some() || records.iter().filter(|it| it.is_full()).count() >= MIN_CROWD {
            self.crowded_for = RATE_MEMORY;
        }
        self.crowded_for = self.crowded_for.saturating_sub(time);
        if self.crowded_for.is_zero() {
            self.total = Average::default();
            self.hold = None;
            return;
        }
        self.total.add(rate_of(records.iter(), time), time, CAPACITY_MEMORY);
        if self.total.measured_for < MEASURING_TIME {
            return;
        }
        let (claimants, crowd) = self.find_claims(&records);
        if !claimants.is_empty() {
            self.hold.get_or_insert_default().crowd = crowd;
        }
        if let Some(hold) = &mut self.hold {
            hold.steer(&records, &claimants, self.total.rate, time);
        }
        self.hold.take_if(|hold| {
            hold.unclaimed_for > LINGER_TIME || self.total.rate < hold.capacity / 2.0
        });
    }

    fn records_on_the_link(&self) -> Vec<Record> {
        let greedy = self.records.values().filter(|it| it.is_full() || self.is_held(it.last.peer));
        let mut rates = Vec::from_iter(greedy.map(Record::rate));
        rates.sort_by(f64::total_cmp);
        let crowd_rate = rates.get(rates.len() / 2).map(|median| median * rates.len() as f64);
        let most = crowd_rate.map_or(f64::INFINITY, |rate| OTHER_LINK_FACTOR * rate.max(MIN_RATE));
        self.records.values().filter(|it| it.rate() <= most).copied().collect()
    }

    /// The connections that a crowd would keep from their share, and that crowd.
    fn find_claims(&self, records: &[Record]) -> (Vec<Record>, BTreeSet<PeerId>) {
        let mut claimants = Vec::new();
        let mut crowd = BTreeSet::new();
        for claimant in records {
            let last = claimant.last;
            let lesser = records.iter().filter(|it| it.last.share * DUE_DIVISOR <= last.share);
            let is_short = last.average.measured_for >= SETTLING_TIME
                && last.average.rate < CLAIM_SHARE * last.share * self.total.rate;
            let competitors = lesser.clone().filter(|it| {
                let is_greedy = (is_short && it.is_full()) || self.is_held(it.last.peer);
                is_greedy && it.rate() < SLOW_DIVISOR * last.average.rate
            });
            if competitors.count() >= MIN_CROWD {
                claimants.push(*claimant);
                crowd.extend(lesser.map(|it| it.last.peer));
            }
        }
        (claimants, crowd)
    }
}

impl Hold {
    /// Sets the crowd's rate. All connections have lately delivered `total_rate`.
    fn steer(&mut self, records: &[Record], claimants: &[Record], total_rate: f64, time: Duration) {
        let crowd = records.iter().filter(|it| self.crowd.contains(&it.last.peer));
        let is_blocked = claimants.iter().any(|it| it.last.was_blocked);
        self.unclaimed_for =
            if claimants.is_empty() { self.unclaimed_for + time } else { Duration::ZERO };

        // If the crowd cannot send what it is allowed, the link is its limit and not the hold.
        self.allowed.add(self.rate, time, RATE_MEMORY);
        let sent: f64 = crowd.clone().map(Record::rate).sum();
        let full = crowd.clone().filter(|it| it.is_full()).count();
        let is_unused = sent < USED_SHARE * self.allowed.rate || full == self.crowd.len();
        let is_full = self.rate == 0.0 || (is_unused && full >= MIN_CROWD);
        let due_share: f64 = crowd.clone().map(|it| it.last.share).sum();
        let seconds = time.as_secs_f64();
        if is_full {
            self.capacity +=
                (total_rate - self.capacity) * time.div_duration_f64(RATE_MEMORY + time);
            self.hidden_bytes = competing_bytes(crowd.clone());
        } else if !is_blocked || self.rate > due_share * self.capacity {
            self.capacity *= 1.0 + GROWTH_SHARE * seconds;
        }
        self.capacity = self.capacity.max((1.0 - DOUBT_SHARE) * total_rate);

        let capacity = self.capacity;
        let rate = rate_of(records.iter(), time);
        let is_proxied = claimants.iter().any(|it| it.last.was_blocked && it.last.is_near);
        let doubt = capacity * if is_proxied { BLOCKED_DOUBT_SHARE } else { DOUBT_SHARE };
        let most_bytes = self.crowd.len() as f64 * PROXY_BYTES;
        self.hidden_bytes =
            (self.hidden_bytes + (rate + doubt - capacity) * seconds).clamp(0.0, most_bytes);

        let due = due_share * capacity;
        let taken = rate - rate_of(crowd, time);
        let left = match claimants {
            [] => capacity - taken,
            _ => capacity - doubt - taken.max(self.hidden_bytes / seconds),
        };
        self.rate = left.max(due).max(MIN_RATE);
    }
}

/// What a proxy holds of a `crowd` whose sockets are full. Those of a slow reader hardly compete for the link.
fn competing_bytes<'a>(crowd: impl Iterator<Item = &'a Record> + Clone) -> f64 {
    let fastest = crowd.clone().map(Record::rate).fold(1.0, f64::max);
    crowd
        .filter(|it| it.last.is_near && it.last.was_blocked)
        .map(|it| PROXY_BYTES * it.rate() / fastest)
        .sum()
}

/// The bytes a second that `records` have delivered in the last `time`.
fn rate_of<'a>(records: impl Iterator<Item = &'a Record>, time: Duration) -> f64 {
    records.map(|it| it.last.delivered_bytes).sum::<u64>() as f64 / time.as_secs_f64()
}

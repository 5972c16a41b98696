//! Throttles a group of low-priority connections while they take the share of one with a higher priority.
//!
//! Without an [estimated rate](crate::rate), nothing waits in our queue, and TCP shares the link equally by connection.
//! That happens behind a proxy, on a fast link, and behind a modem with a short buffer. It does no harm if all
//! are due about the same share, so those are never throttled. A connection that is due much more is *favoured*.
//!
//! While the group's sockets are full, the total that is delivered is the link's capacity. The group is limited to
//! what the others leave of that. But a proxy goes on sending what it has buffered, and we cannot see when that is
//! gone. So the throttle estimates those bytes, and until they have left the group gets only its own share.
//! No other connection is paced.
//!
//! Full sockets may also be those of slow readers, and a link may become faster. A group that is paced can show neither.
//! So the capacity is *probed*: now and then one member goes unpaced, and if far more is delivered the throttle ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_wire::PeerId;

use crate::average::Average;

/// A group has at least this many connections. Throttling fewer would cost about what it gains.
const MIN_GROUP: usize = 4;

/// A member's share of the link is at most that of the favoured connection, divided by this.
const DUE_DIVISOR: f64 = 2.0;

/// A favoured connection that is this many times slower than another is not competing with it for the link.
const SLOW_DIVISOR: f64 = 4.0;

/// A socket counts as full, or a rate as measured, after this long. Any large answer fills one for a moment.
const SETTLING_TIME: Duration = Duration::from_millis(250);

/// A throttle begins if a favoured connection gets less than this share of what it is due.
const STARVED_SHARE: f64 = 0.6;

/// A group that sends less than this share of what it may is not being limited by the throttle.
const USED_SHARE: f64 = 0.8;

/// The link is measured for this long before anyone is throttled.
const MEASURING_TIME: Duration = Duration::from_secs(2);

/// What a proxy is taken to buffer for each connection: two thirds of Linux's first receive buffer.
const PROXY_BYTES: f64 = 88_000.0;

/// The share by which the capacity may be too high. That much of the link is left free for a favoured connection,
/// and more while its socket is full behind a proxy, whose steps make the measurement rough.
const MARGIN_SHARE: f64 = 0.03;
const BLOCKED_MARGIN_SHARE: f64 = 0.1;

/// The link may have become faster. So the capacity grows by this share a second, unless favoured connections fill the link.
const GROWTH_SHARE: f64 = 0.005;

/// A probe lasts long enough for an asker to enlarge its requests. A favoured connection shares the link with one
/// more meanwhile, so probes take a small part of the time.
const PROBE_TIME: Duration = Duration::from_secs(1);
const PROBE_PAUSE: Duration = Duration::from_secs(7);

/// A throttle outlasts its last favoured connection by this long, which spans the blocks of a slow chain.
const LINGER_TIME: Duration = Duration::from_secs(15);

/// A connection that alone delivers this many times what a group does is on another link, such as the local network.
const OTHER_LINK_FACTOR: f64 = 16.0;

/// Rates are averaged over about this long. A receiver's window opens in steps, so a moment's rate says little.
pub(crate) const RATE_MEMORY: Duration = Duration::from_secs(1);
const CAPACITY_MEMORY: Duration = Duration::from_secs(3);

/// The least rate of a group, in bytes a second.
const MIN_RATE: f64 = 16_000.0;

/// What one active connection has delivered since the last review.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub peer: PeerId,
    /// The share of the link that it is due.
    pub share: f64,
    pub delivered_bytes: u64,
    /// Its rate over a longer time.
    pub average: Average,
    /// Whether its socket has been full.
    pub was_blocked: bool,
    /// Whether it is waiting for the throttle.
    pub is_held: bool,
    /// Whether its bytes are acknowledged nearby, as by a proxy.
    pub is_near: bool,
}

/// The same, with its history.
#[derive(Clone, Copy, Debug, Default)]
struct Record {
    last: Usage,
    /// For how long its socket has been full in every review.
    blocked_for: Duration,
    /// How long ago it showed how fast it can go, in a probe or by a full socket, if it ever has.
    shown_ago: Option<Duration>,
}

impl Record {
    fn after(mut self, usage: Usage, time: Duration) -> Self {
        self.last = usage;
        self.blocked_for = if usage.was_blocked { self.blocked_for + time } else { Duration::ZERO };
        self.shown_ago = self.shown_ago.map(|ago| ago + time);
        if self.blocked_for >= PROBE_TIME {
            self.shown_ago = Some(Duration::ZERO);
        }
        self
    }

    /// The highest is probed next: newcomers first, and the others in turns that follow their shares.
    fn probe_rank(&self) -> (bool, Duration) {
        (self.shown_ago.is_none(), self.shown_ago.unwrap_or(PROBE_PAUSE).mul_f64(self.last.share))
    }

    /// How early it may be probed. A newcomer need not wait, and the pause after its probe is that much longer.
    fn probe_advance(&self) -> Duration {
        if self.shown_ago.is_none() { PROBE_PAUSE } else { Duration::ZERO }
    }

    fn is_full(&self) -> bool {
        self.blocked_for >= SETTLING_TIME
    }

    fn outruns(&self, other: &Self) -> bool {
        self.rate() >= SLOW_DIVISOR * other.rate()
    }

    fn rate(&self) -> f64 {
        self.last.average.rate
    }
}

#[derive(Debug, Default)]
struct Throttle {
    group: BTreeSet<PeerId>,
    /// In bytes a second: what the link carries, and what all of the group may send.
    capacity: f64,
    rate: f64,
    /// What it has lately been allowed.
    allowed: Average,
    /// How many of its bytes may still be waiting for the link.
    buffered_bytes: f64,
    unneeded_for: Duration,
    probe: Option<Probe>,
    /// What is left of the pauses for the probes so far.
    pause_left: Duration,
}

/// A member of the group that is not paced for a moment.
#[derive(Debug)]
struct Probe {
    peer: PeerId,
    /// The capacity when it began.
    capacity: f64,
    /// What the link has delivered since.
    total: Average,
}

impl Probe {
    /// Whether the throttle leaves much of the link unused. The first bytes may only have filled a proxy.
    fn has_found_room(&self) -> bool {
        let bytes = self.total.rate * self.total.measured_for.as_secs_f64() - PROXY_BYTES;
        USED_SHARE * bytes > self.capacity * self.total.measured_for.max(PROBE_TIME).as_secs_f64()
    }
}

/// Decides who is throttled, and to what rate.
#[derive(Debug, Default)]
pub(crate) struct Throttler {
    records: BTreeMap<PeerId, Record>,
    /// What all connections have delivered since a group filled its sockets. The first bytes only fill buffers.
    total: Average,
    /// For how much longer that goes on if no group is seen.
    congested_for: Duration,
    throttle: Option<Throttle>,
}

impl Throttler {
    pub(crate) fn is_throttled(&self, peer: PeerId) -> bool {
        self.is_in_group(peer) && !self.is_probed(peer)
    }

    fn is_probed(&self, peer: PeerId) -> bool {
        self.probe().is_some_and(|probe| probe.peer == peer)
    }

    fn probe(&self) -> Option<&Probe> {
        self.throttle.as_ref()?.probe.as_ref()
    }

    fn is_in_group(&self, peer: PeerId) -> bool {
        self.throttle.as_ref().is_some_and(|throttle| throttle.group.contains(&peer))
    }

    /// The bytes a second for all that are throttled.
    pub(crate) fn rate(&self) -> Option<f64> {
        self.throttle.as_ref().map(|throttle| throttle.rate)
    }

    /// Takes in the `usages` of the last `time`.
    pub(crate) fn review(&mut self, usages: impl Iterator<Item = Usage>, time: Duration) {
        let record = |peer| self.records.get(&peer).copied().unwrap_or_default();
        self.records = usages.map(|it| (it.peer, record(it.peer).after(it, time))).collect();
        let records = self.records_on_the_link();
        if self.throttle.is_some() || records.iter().filter(|it| it.is_full()).count() >= MIN_GROUP
        {
            self.congested_for = RATE_MEMORY;
        }
        self.congested_for = self.congested_for.saturating_sub(time);
        if self.congested_for.is_zero() {
            self.total = Average::default();
            self.throttle = None;
            return;
        }
        self.total.add(rate_of(records.iter(), time), time, CAPACITY_MEMORY);
        if self.total.measured_for < MEASURING_TIME {
            return;
        }
        let (favoured, group) = self.find_favoured(&records);
        if !favoured.is_empty() {
            let new = || Throttle { pause_left: PROBE_PAUSE, ..Throttle::default() };
            self.throttle.get_or_insert_with(new).group = group;
        }
        if let Some(throttle) = &mut self.throttle {
            throttle.steer(&records, &favoured, self.total.rate, time);
            throttle.advance_probe(&mut self.records, rate_of(records.iter(), time), time);
        }
        if self.probe().is_some_and(Probe::has_found_room) {
            *self = Self::default();
        }
        self.throttle.take_if(|throttle| {
            throttle.unneeded_for > LINGER_TIME || self.total.rate < throttle.capacity / 2.0
        });
    }

    fn records_on_the_link(&self) -> Vec<Record> {
        let greedy =
            self.records.values().filter(|it| it.is_full() || self.is_in_group(it.last.peer));
        let mut rates = Vec::from_iter(greedy.map(Record::rate));
        rates.sort_by(f64::total_cmp);
        let group_rate = rates.get(rates.len() / 2).map(|median| median * rates.len() as f64);
        let most = group_rate.map_or(f64::INFINITY, |rate| OTHER_LINK_FACTOR * rate.max(MIN_RATE));
        self.records
            .values()
            .filter(|it| it.rate() <= most || self.is_probed(it.last.peer))
            .copied()
            .collect()
    }

    /// The favoured connections, and the group that would keep them from their share.
    fn find_favoured(&self, records: &[Record]) -> (Vec<Record>, BTreeSet<PeerId>) {
        let mut favoured = Vec::new();
        let mut group = BTreeSet::new();
        for record in records {
            let last = record.last;
            let lesser = records.iter().filter(|it| it.last.share * DUE_DIVISOR <= last.share);
            let is_short = last.average.measured_for >= SETTLING_TIME
                && last.average.rate < STARVED_SHARE * last.share * self.total.rate;
            let competitors = lesser.clone().filter(|it| {
                let is_greedy = (is_short && it.is_full()) || self.is_in_group(it.last.peer);
                is_greedy && !it.outruns(record)
            });
            // While nobody is paced, TCP gives no connection more of a full link than all those together.
            let held_up_rate = record.rate() + competitors.clone().map(Record::rate).sum::<f64>();
            let are_slow_readers = self.throttle.is_none()
                && lesser.clone().any(|it| it.outruns(record) && it.rate() > held_up_rate);
            if competitors.count() >= MIN_GROUP && !are_slow_readers {
                favoured.push(*record);
                group.extend(lesser.map(|it| it.last.peer));
            }
        }
        (favoured, group)
    }
}

impl Throttle {
    /// Notes that the link has delivered at `rate` for `time`, and begins or ends a probe if that is due.
    fn advance_probe(&mut self, records: &mut BTreeMap<PeerId, Record>, rate: f64, time: Duration) {
        self.probe.take_if(|probe| probe.total.measured_for >= PROBE_TIME);
        if let Some(probe) = &mut self.probe {
            return probe.total.add(rate, time, PROBE_TIME);
        }
        self.pause_left = self.pause_left.saturating_sub(time);
        let held = records.values_mut().filter(|it| it.last.is_held);
        if let Some(record) = held.rev().max_by_key(|it| it.probe_rank())
            && self.pause_left <= record.probe_advance()
        {
            record.shown_ago = Some(Duration::ZERO);
            self.pause_left += PROBE_PAUSE;
            let peer = record.last.peer;
            self.probe = Some(Probe { peer, capacity: self.capacity, total: Average::default() });
        }
    }

    /// Sets the group's rate. All connections have lately delivered `total_rate`.
    fn steer(&mut self, records: &[Record], favoured: &[Record], total_rate: f64, time: Duration) {
        let group = records.iter().filter(|it| self.group.contains(&it.last.peer));
        let is_blocked = favoured.iter().any(|it| it.last.was_blocked);
        self.unneeded_for =
            if favoured.is_empty() { self.unneeded_for + time } else { Duration::ZERO };

        // If the group cannot send what it is allowed, the link is its limit and not the throttle.
        self.allowed.add(self.rate, time, RATE_MEMORY);
        let sent: f64 = group.clone().map(Record::rate).sum();
        let full = group.clone().filter(|it| it.is_full()).count();
        let is_unused = sent < USED_SHARE * self.allowed.rate || full == self.group.len();
        let is_full = self.rate == 0.0 || (is_unused && full >= MIN_GROUP);
        let due_share: f64 = group.clone().map(|it| it.last.share).sum();
        let seconds = time.as_secs_f64();
        if is_full {
            self.capacity +=
                (total_rate - self.capacity) * time.div_duration_f64(RATE_MEMORY + time);
            self.buffered_bytes = competing_bytes(group.clone());
        } else if !is_blocked || self.rate > due_share * self.capacity {
            self.capacity *= 1.0 + GROWTH_SHARE * seconds;
        }
        self.capacity = self.capacity.max((1.0 - MARGIN_SHARE) * total_rate);

        let capacity = self.capacity;
        let rate = rate_of(records.iter(), time);
        let is_proxied = favoured.iter().any(|it| it.last.was_blocked && it.last.is_near);
        let margin = capacity * if is_proxied { BLOCKED_MARGIN_SHARE } else { MARGIN_SHARE };
        let most_bytes = self.group.len() as f64 * PROXY_BYTES;
        self.buffered_bytes =
            (self.buffered_bytes + (rate + margin - capacity) * seconds).clamp(0.0, most_bytes);

        let due = due_share * capacity;
        let taken = rate - rate_of(group, time);
        let left = match favoured {
            [] => capacity - taken,
            _ => capacity - margin - taken.max(self.buffered_bytes / seconds),
        };
        self.rate = left.max(due).max(MIN_RATE);
    }
}

/// What a proxy has buffered for a `group` whose sockets are full. Those of a slow reader hardly compete for the link.
fn competing_bytes<'a>(group: impl Iterator<Item = &'a Record> + Clone) -> f64 {
    let fastest = group.clone().map(Record::rate).fold(1.0, f64::max);
    group
        .filter(|it| it.last.is_near && it.last.was_blocked)
        .map(|it| PROXY_BYTES * it.rate() / fastest)
        .sum()
}

/// The bytes a second that `records` have delivered in the last `time`.
fn rate_of<'a>(records: impl Iterator<Item = &'a Record>, time: Duration) -> f64 {
    records.map(|it| it.last.delivered_bytes).sum::<u64>() as f64 / time.as_secs_f64()
}

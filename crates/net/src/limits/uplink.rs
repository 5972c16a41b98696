//! Shares the uplink by subnet. TCP shares it by connection, so one address with thirty connections
//! would otherwise take thirty times as much as an honest joiner.
//!
//! We are not told the uplink's rate, so we take what is sent in a second without any cap. Subnets
//! with far more busy connections than another are then capped, so that part of the link is left for
//! the others to grow into. The caps are lifted now and then to measure again. Where all busy
//! connections are of one subnet, hosts take the place of subnets.
//!
//! Busy connections may only be slow to read, so what is sent can be far less than the link would take.
//! A group is therefore first capped when the total has stopped growing, and the rate is raised to any
//! total that lasts.
//!
//! Nobody is capped in a network of distinct subnets, nor in one on a single address.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::{Host, Subnet};
use parking_lot::Mutex;

use super::throttle::Throttle;

/// How often the caps are reviewed. Over less, socket buffers would distort the rates.
pub(crate) const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// A connection is busy while this much waits to be sent on it, which is more than most gossip. So
/// is a host that has been sent this much in two intervals running: a joiner that is being starved
/// asks for so little that its socket takes it all at once.
pub(crate) const BUSY_BYTES: usize = 12 << 10;

/// A group is capped if it has this many times the busy connections of another.
const CROWDED_RATIO: usize = 4;

/// The caps leave one part in this many of the link unused, unless the others take it. That is also
/// about what a capped group can lose to peers that only pretend to want more.
const HEADROOM_DIVISOR: u64 = 4;

/// Two intervals give the link's rate if they differ by less than one part in this many. Otherwise
/// the load is still growing, or sockets were being filled.
const STEADY_DIVISOR: u64 = 4;

/// For this many reviews a capped group has only an equal share, so that what it has in its sockets
/// drains and the others feel the room at once.
const DRAINING_REVIEWS: u32 = 4;

/// After this many reviews the caps are lifted to measure again, if the others take little...
const IDLE_REVIEWS: u32 = 30;

/// ...and after this many in any case. Lifting them costs a joiner some seconds.
const MAX_REVIEWS: u32 = 120;

/// Caps outlast their reason by this many reviews. A peer that has its share is not always busy.
const GRACE_REVIEWS: u32 = 3;

/// Who shares one cap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Group {
    Subnet(Subnet),
    Host(Host),
}

/// What a group did in the last interval.
#[derive(Clone, Copy, Default)]
struct Usage {
    bytes: u64,
    busy_connections: usize,
}

#[derive(Clone, Copy)]
enum Phase {
    /// Nobody is capped.
    Measuring,
    Sharing {
        capacity: u64,
        reviews: u32,
        reviews_without_crowd: u32,
    },
}

pub(crate) struct Uplink(Mutex<State>);

struct State {
    phase: Phase,
    /// All that was sent in the interval before the last review, unless that review lifted the caps.
    last_bytes: Option<u64>,
    /// The bytes sent since the last review, whether or not their connections are still open.
    sent: HashMap<Host, u64>,
    /// The same for the interval before.
    sent_before: HashMap<Host, u64>,
    caps: HashMap<Group, Arc<Throttle>>,
}

impl Uplink {
    pub(crate) fn new() -> Self {
        let (last_bytes, sent, sent_before, caps) = Default::default();
        Self(Mutex::new(State { phase: Phase::Measuring, last_bytes, sent, sent_before, caps }))
    }

    pub(crate) fn count_sent(&self, host: Host, bytes: usize) {
        *self.0.lock().sent.entry(host).or_default() += bytes as u64;
    }

    /// The cap on what is sent to `host`, if there is one.
    pub(crate) fn cap(&self, host: Host) -> Option<Arc<Throttle>> {
        let state = self.0.lock();
        let groups = [Group::Subnet(host.subnet()), Group::Host(host)];
        groups.iter().find_map(|group| state.caps.get(group)).cloned()
    }

    /// Sets the caps for the next interval. `busy` has the host of each connection that has
    /// [`BUSY_BYTES`] waiting.
    pub(crate) fn review(&self, mut busy: Vec<Host>) {
        let mut state = self.0.lock();
        let sent = std::mem::take(&mut state.sent);
        for (host, bytes) in &sent {
            let least = state.sent_before.get(host).map_or(0, |before| *before.min(bytes));
            if least >= BUSY_BYTES as u64 && !busy.contains(host) {
                busy.push(*host);
            }
        }
        let usage = usage_by_group(&sent, &busy);
        state.sent_before = sent;
        let (bytes, crowded) = (usage.values().map(|it| it.bytes).sum(), crowded(&usage));
        let of_crowd: u64 = crowded.iter().map(|group| usage[group].bytes).sum();
        let steady = state.last_bytes.replace(bytes).and_then(|last| steady_bytes(last, bytes));
        state.phase = state.phase.next(bytes, steady, (!crowded.is_empty()).then_some(of_crowd));
        match state.phase {
            Phase::Measuring if state.caps.is_empty() => {}
            Phase::Measuring => {
                state.caps.clear();
                state.last_bytes = None;
            }
            Phase::Sharing { .. } if crowded.is_empty() => {}
            Phase::Sharing { capacity, reviews, .. } => {
                let spare = if reviews < DRAINING_REVIEWS { 0 } else { spare(capacity, &usage) };
                let busy_groups = usage.values().filter(|it| it.busy_connections > 0).count();
                let rate = spare.max(capacity / busy_groups as u64) / REVIEW_INTERVAL.as_secs();
                state.caps.retain(|group, _| crowded.contains(group));
                for group in crowded {
                    if let Some(cap) = state.caps.get(&group) {
                        cap.set_rate(rate);
                    } else if steady.is_some() {
                        state.caps.insert(group, Arc::new(Throttle::new(Some(rate))));
                    }
                }
            }
        }
    }
}

impl Phase {
    /// The phase after an interval in which `bytes` were sent, `of_crowd` to crowded groups if there
    /// are any. `steady` is the link's rate, if this interval and the last give one.
    fn next(self, bytes: u64, steady: Option<u64>, of_crowd: Option<u64>) -> Self {
        let has_crowd = of_crowd.is_some();
        match self {
            Self::Measuring => match steady {
                Some(capacity) if has_crowd => {
                    Self::Sharing { capacity, reviews: 0, reviews_without_crowd: 0 }
                }
                _ => Self::Measuring,
            },
            Self::Sharing { capacity, reviews, reviews_without_crowd } => {
                let reviews_without_crowd = if has_crowd { 0 } else { reviews_without_crowd + 1 };
                let others_are_idle = bytes - of_crowd.unwrap_or(0) < bytes / HEADROOM_DIVISOR;
                let limit = if others_are_idle { IDLE_REVIEWS } else { MAX_REVIEWS };
                if reviews >= limit || reviews_without_crowd > GRACE_REVIEWS {
                    return Self::Measuring;
                }
                let capacity = capacity.max(steady.unwrap_or(0));
                Self::Sharing { capacity, reviews: reviews + 1, reviews_without_crowd }
            }
        }
    }
}

/// What two intervals in a row have carried, if that is about the same.
fn steady_bytes(first: u64, second: u64) -> Option<u64> {
    let is_steady = first.abs_diff(second) < first.max(second) / STEADY_DIVISOR;
    is_steady.then_some(first.midpoint(second))
}

fn usage_by_group(sent: &HashMap<Host, u64>, busy: &[Host]) -> HashMap<Group, Usage> {
    let is_one_subnet = busy.windows(2).all(|pair| pair[0].subnet() == pair[1].subnet());
    let group =
        |host: Host| if is_one_subnet { Group::Host(host) } else { Group::Subnet(host.subnet()) };
    let mut usage = HashMap::<Group, Usage>::new();
    sent.iter().for_each(|(&host, bytes)| usage.entry(group(host)).or_default().bytes += bytes);
    busy.iter().for_each(|&host| usage.entry(group(host)).or_default().busy_connections += 1);
    usage
}

fn crowded(usage: &HashMap<Group, Usage>) -> Vec<Group> {
    let counts = usage.values().map(|it| it.busy_connections);
    let Some(fewest) = counts.filter(|&count| count > 0).min() else { return Vec::new() };
    let crowded = usage.iter().filter(|(_, it)| it.busy_connections >= CROWDED_RATIO * fewest);
    crowded.map(|(group, _)| *group).collect()
}

/// The bytes that are left of `capacity` for each crowded group, after the headroom and the groups
/// that take less.
fn spare(capacity: u64, usage: &HashMap<Group, Usage>) -> u64 {
    let mut taken: Vec<_> = usage.values().map(|it| it.bytes).collect();
    taken.sort_unstable();
    let (mut left, mut level) = (capacity - capacity / HEADROOM_DIVISOR, 0);
    for (groups, bytes) in (1..=taken.len() as u64).rev().zip(taken) {
        level = left / groups;
        left -= bytes.min(level);
    }
    level
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: u64 = 10_000_000;
    const SECONDS: u64 = 120;

    /// `count` connections of one host, each of which can receive `rate` bytes a second.
    struct Readers {
        ip: [u8; 4],
        count: u64,
        rate: u64,
    }

    fn readers(subnet: u8, host: u8, count: u64, rate: u64) -> Readers {
        Readers { ip: [10, 0, subnet, host], count, rate }
    }

    /// Shares a link as TCP would, by connection, and returns the percent of it that each host got.
    fn shares(mut all: [Readers; 2]) -> [u64; 2] {
        let (uplink, mut got) = (Uplink::new(), [0; 2]);
        let hosts = all.each_mut().map(|readers| Host::of(readers.ip.into()));
        let busy = [0, 1].map(|at| vec![hosts[at]; all[at].count as usize]).concat();
        for _ in 0..SECONDS {
            let wanted = [0, 1].map(|at| {
                let cap = uplink.cap(hosts[at]).and_then(|cap| cap.rate());
                cap.unwrap_or(u64::MAX).min(all[at].count * all[at].rate)
            });
            for at in [0, 1] {
                let by_connection = LINK * all[at].count / busy.len() as u64;
                let bytes = by_connection.max(LINK.saturating_sub(wanted[1 - at])).min(wanted[at]);
                uplink.count_sent(hosts[at], bytes as usize);
                got[at] += bytes;
            }
            uplink.review(busy.clone());
        }
        got.map(|bytes| 100 * bytes / (LINK * SECONDS))
    }

    #[test]
    fn a_joiner_gets_nearly_half_beside_thirty_leeches_of_another_subnet_or_host() {
        for subnet in [0, 1] {
            let [joiner, leeches] = shares([readers(0, 1, 1, LINK), readers(subnet, 2, 30, LINK)]);
            assert!(joiner >= 40 && joiner + leeches >= 99, "{joiner}% against {leeches}%");
        }
    }

    #[test]
    fn a_crowd_on_one_address_has_the_whole_link_to_itself() {
        let [one, others] = shares([readers(0, 1, 1, LINK), readers(0, 1, 30, LINK)]);
        assert_eq!((one, others), (3, 96));
    }

    #[test]
    fn a_crowd_is_not_held_to_the_trickle_that_idle_connections_took_before_it_came() {
        let uplink = Uplink::new();
        let [idlers, idler, crowd] = [1, 2, 3].map(|subnet| Host::of([10, 0, subnet, 1].into()));
        let mut busy = vec![idlers, idlers, idlers, idlers, idler];
        let mut got = 0;
        for second in 0..18 {
            uplink.count_sent(idler, 600);
            if second == 8 {
                busy.extend([crowd; 4]);
            }
            if second >= 8 {
                let bytes = uplink.cap(crowd).and_then(|cap| cap.rate()).unwrap_or(LINK);
                uplink.count_sent(crowd, bytes as usize);
                got += bytes;
            }
            uplink.review(busy.clone());
        }
        assert!(got >= 7 * LINK, "{got} bytes in ten seconds");
    }

    #[test]
    fn a_peer_that_never_reads_costs_a_crowd_about_a_quarter() {
        let [_, crowd] = shares([readers(0, 1, 1, 0), readers(1, 1, 30, LINK)]);
        assert!(crowd >= 70, "{crowd}%");
    }
}

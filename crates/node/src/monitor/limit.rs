//! What holds a join back right now, told from counters alone.

use std::collections::{HashMap, VecDeque};
use std::fmt;

use alloy_primitives::B256;
use serde::{Deserialize, Serialize};

use crate::{Standing, Status};

/// How many samples are judged together. Fewer would mistake one large reply for a trend.
const WINDOW: usize = 5;

/// A resource that is used to this share is the limit.
const SATURATED: f64 = 0.85;

/// The disk is the limit if it holds requests back for this share of the time.
const DISK_BOUND: f64 = 0.25;

/// Peers that have together shown this many times what now arrives are not the limit.
const SPARE: f64 = 1.25;

/// What holds a join back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// The peers could send more than reaches us.
    Link,
    /// The operator's `--download-rate`.
    Cap,
    /// The peers are sending all that they ever have.
    Peers,
    /// Requests wait for writes.
    Disk,
    /// The cores are busy.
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
    pub status: Status,
}

/// Watches the last few samples.
#[derive(Debug, Default)]
pub(crate) struct Gauge {
    cap: Option<u64>,
    samples: VecDeque<Sample>,
    /// The best rate that each connected peer has kept up for a whole window.
    peaks: HashMap<B256, f64>,
    /// Bytes a second from all peers together.
    wire_rate: f64,
}

impl Gauge {
    pub(crate) fn new(cap: Option<u64>) -> Self {
        Self { cap, ..Self::default() }
    }

    pub(crate) fn last(&self) -> Option<&Sample> {
        self.samples.back()
    }

    pub(crate) fn observe(&mut self, sample: Sample) {
        if self.samples.len() == WINDOW {
            self.samples.pop_front();
        }
        if let Some(first) = self.samples.front() {
            let before: HashMap<_, _> =
                first.status.peers.iter().map(|p| (p.id, p.bytes)).collect();
            let mut peaks = HashMap::new();
            self.wire_rate = 0.0;
            for peer in &sample.status.peers {
                let bytes = peer.bytes.saturating_sub(*before.get(&peer.id).unwrap_or(&0));
                let rate = bytes as f64 / (sample.seconds - first.seconds);
                self.wire_rate += rate;
                if peer.standing == Standing::Useful {
                    peaks.insert(peer.id, self.peaks.get(&peer.id).unwrap_or(&0.0).max(rate));
                }
            }
            self.peaks = peaks;
        }
        self.samples.push_back(sample);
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

    /// The limit, once a whole window has been seen. A full link cannot be seen from inside; what
    /// shows is that every peer is slower than it has been, as they crowd each other out.
    pub(crate) fn limit(&self) -> Option<Limit> {
        if self.samples.len() < WINDOW {
            return None;
        }
        Some(if self.rate(|sample| sample.status.disk_wait_seconds) > DISK_BOUND {
            Limit::Disk
        } else if self.rate(|sample| sample.busy_seconds) > SATURATED {
            Limit::Cpu
        } else if self.cap.is_some_and(|cap| self.wire_rate > cap as f64 * SATURATED) {
            Limit::Cap
        } else if self.peaks.values().sum::<f64>() > self.wire_rate * SPARE {
            Limit::Link
        } else {
            Limit::Peers
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Peer;

    /// The limit after 20 s in which peers have sent `bytes(second)`, and `adjust` has had its way.
    fn limit(cap: Option<u64>, bytes: fn(u64) -> [u64; 2], adjust: fn(&mut Sample)) -> Limit {
        let mut gauge = Gauge::new(cap);
        for second in 0..20 {
            let peers = (0..).zip(bytes(second)).map(|(id, bytes)| Peer {
                id: B256::repeat_byte(id),
                addr: ([127, 0, 0, id], 1).into(),
                client: String::new(),
                standing: Standing::Useful,
                bytes,
                rate: 0.0,
                round_trip_ms: None,
                lies: 0,
            });
            let status = Status { peers: peers.collect(), ..Status::default() };
            let mut sample = Sample { seconds: second as f64, busy_seconds: 0.0, status };
            adjust(&mut sample);
            gauge.observe(sample);
        }
        gauge.limit().unwrap()
    }

    const STEADY: fn(u64) -> [u64; 2] = |second| [second * 100; 2];

    #[test]
    fn peers_that_send_all_they_ever_have_are_the_limit() {
        assert_eq!(limit(None, STEADY, |_| {}), Limit::Peers);
    }

    #[test]
    fn a_peer_that_slows_when_another_starts_shows_a_full_link() {
        let shared = |s: u64| [s * 100 - s.saturating_sub(10) * 50, s.saturating_sub(10) * 50];
        assert_eq!(limit(None, shared, |_| {}), Limit::Link);
    }

    #[test]
    fn our_own_limits_are_named_before_anyone_elses() {
        assert_eq!(limit(Some(200), STEADY, |_| {}), Limit::Cap);
        assert_eq!(limit(None, STEADY, |s| s.busy_seconds = s.seconds), Limit::Cpu);
        assert_eq!(limit(None, STEADY, |s| s.status.disk_wait_seconds = s.seconds), Limit::Disk);
    }
}

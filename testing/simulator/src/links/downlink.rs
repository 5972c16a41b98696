//! A joiner's downlink, which its connections share equally while they have bytes to deliver.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use larkspur_sync::PeerId;

/// Messages of type `T` on their way through a link of limited rate.
pub(super) struct Downlink<T> {
    bytes_per_second: f64,
    /// How many bytes a connection would have delivered by `updated_at`, had it never been idle.
    served: f64,
    updated_at: Duration,
    /// The earliest time at which the caller has been told to look again.
    alarm: Duration,
    /// Each busy connection's messages, with the value of `served` at which each is through.
    queues: BTreeMap<PeerId, VecDeque<(f64, T)>>,
}

impl<T> Downlink<T> {
    pub(super) fn new(bytes_per_second: u32) -> Self {
        Self {
            bytes_per_second: bytes_per_second.into(),
            served: 0.0,
            updated_at: Duration::ZERO,
            alarm: Duration::ZERO,
            queues: BTreeMap::new(),
        }
    }

    /// Queues a message behind the others of its connection.
    pub(super) fn push(&mut self, link: PeerId, bytes: usize, message: T, now: Duration) {
        self.advance(now);
        let queue = self.queues.entry(link).or_default();
        let start = queue.back().map_or(self.served, |(through, _)| *through);
        queue.push_back((start + bytes as f64, message));
    }

    /// Drops what a closed connection had yet to deliver.
    pub(super) fn close(&mut self, link: PeerId, now: Duration) {
        self.advance(now);
        self.queues.remove(&link);
    }

    /// When to call [`Self::pop`] next, unless the caller is to call it by then anyway.
    pub(super) fn alarm(&mut self, now: Duration) -> Option<Duration> {
        self.alarm = self.next_through().filter(|at| self.alarm <= now || *at < self.alarm)?;
        Some(self.alarm)
    }

    /// When the next message is through, unless a connection becomes busy or closes first.
    fn next_through(&self) -> Option<Duration> {
        let (_, through) = self.next()?;
        let seconds = (through - self.served).max(0.0) / self.share();
        Some(self.updated_at + Duration::from_secs_f64(seconds))
    }

    /// Takes a message that is through.
    pub(super) fn pop(&mut self, now: Duration) -> Option<(PeerId, T)> {
        self.next_through().filter(|through| *through <= now)?;
        let (link, _) = self.next()?;
        self.advance(now);
        let queue = self.queues.get_mut(&link)?;
        let (_, message) = queue.pop_front()?;
        if queue.is_empty() {
            self.queues.remove(&link);
        }
        Some((link, message))
    }

    fn next(&self) -> Option<(PeerId, f64)> {
        let fronts = self.queues.iter().map(|(link, queue)| (*link, queue[0].0));
        fronts.min_by(|a, b| a.1.total_cmp(&b.1))
    }

    fn share(&self) -> f64 {
        self.bytes_per_second / self.queues.len().max(1) as f64
    }

    fn advance(&mut self, now: Duration) {
        self.served += (now - self.updated_at).as_secs_f64() * self.share();
        self.updated_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_connections_share_the_rate_equally_and_each_keeps_its_order() {
        let mut downlink = Downlink::new(1000);
        for (link, bytes, name) in [(1, 3000, "long"), (1, 1000, "behind it"), (2, 1000, "short")] {
            downlink.push(link, bytes, name, Duration::ZERO);
        }
        let mut now = Duration::ZERO;
        let arrivals: Vec<_> = std::iter::from_fn(|| {
            now = downlink.alarm(now)?;
            Some((now.as_secs(), downlink.pop(now)?.1))
        })
        .collect();
        assert_eq!(arrivals, [(2, "short"), (4, "long"), (5, "behind it")]);
    }
}

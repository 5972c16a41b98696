//! What the sending queue learns from each round of deliveries, and the limits that it then sets.

use std::time::Duration;

use super::{MAX_RESERVED_TIME, SendQueue};
use crate::connection::Connection;
use crate::lanes::shares;
use crate::rate::{Demand, MIN_ROUND, Round};

/// A connection without a queue is on our side of the modem if it delivers this many times as much as all that queue.
const OUTRUN_FACTOR: u64 = 2;

impl SendQueue {
    pub(super) fn apply_limits(&mut self) {
        self.estimated.set_rate(self.estimator.limit());
        self.throttled.set_rate(self.throttler.rate());
        self.waiting.clear();
        let waiting = self.connections.iter().filter(|(_, it)| it.wanted_bytes > 0);
        for (peer, bytes) in Vec::from_iter(waiting.map(|(peer, it)| (*peer, it.wanted_bytes))) {
            self.begin_waiting(peer, bytes);
        }
    }

    /// Compares what each connection gets with its share, if that is due.
    pub(super) fn try_to_review(&mut self, now: Duration) -> bool {
        let time = now.saturating_sub(self.reviewed_at);
        if time < MIN_ROUND {
            return false;
        }
        self.reviewed_at = now;
        let active =
            Vec::from_iter(self.connections.iter_mut().filter(|(_, it)| it.is_active(now)));
        let shares =
            shares(&Vec::from_iter(active.iter().map(|(_, it)| (it.answer_lane, it.host))));
        let mut delivered_bytes = 0;
        let usages = active.into_iter().zip(shares).filter_map(|((peer, connection), share)| {
            let usage = connection.take_usage(*peer, share, time);
            delivered_bytes += usage.delivered_bytes;
            // The lanes give those at the estimated rate their shares.
            (!connection.is_bound_by(self.estimator.capacity())).then_some(usage)
        });
        self.throttler.review(usages, time);
        self.underway.review(delivered_bytes, time, now);
        true
    }

    pub(super) fn try_to_end_round(&mut self, now: Duration) -> bool {
        let time = now.saturating_sub(self.round_began);
        if time < MIN_ROUND {
            return false;
        }
        self.note_who_outruns_the_modem();
        let far = self.connections.values().filter(|it| !it.is_near());
        let Some(round) = Round::complete(time, far.map(|it| (it.flight.delivery, it.has_more())))
        else {
            return false;
        };
        let has_reserved = self.reserved_bytes > 0 && !self.blocks_take_their_turns();
        self.estimator.on_round(
            &round,
            Demand { was_limited: self.was_limited, has_reserved },
            now,
        );
        self.note_who_saw_the_capacity(time);
        self.begin_round(now);
        true
    }

    /// Exempts the connections that deliver far more, without delay, than all whose bytes queue. The queue is then
    /// not on their path, and the estimated rate must limit only the others.
    fn note_who_outruns_the_modem(&mut self) {
        let target = self.estimator.target();
        let far = self.connections.values().filter(|it| !it.flight.is_near());
        let queued = far.map(|it| it.flight.delivery).filter(|it| it.delay() > target);
        let queued_bytes: u64 = queued.map(|it| it.bytes).sum();
        for connection in self.connections.values_mut() {
            let delivery = connection.flight.delivery;
            if delivery.delay() > target / 2 {
                connection.outruns_modem = false;
            } else if connection.seen_capacity.is_none()
                && queued_bytes > 0
                && delivery.bytes > OUTRUN_FACTOR * queued_bytes
            {
                connection.outruns_modem = true;
            }
        }
    }

    /// Updates the capacity that each connection has seen. If its own bytes queued, that is the present estimate.
    /// Otherwise it can only rise. It is never less than what the connection alone has just delivered.
    fn note_who_saw_the_capacity(&mut self, time: Duration) {
        let Some(capacity) = self.estimator.capacity() else { return };
        for connection in self.connections.values_mut() {
            let delivery = connection.flight.delivery;
            let capacity = capacity.max(delivery.bytes as f64 / time.as_secs_f64());
            if delivery.delay() > self.estimator.target() {
                connection.seen_capacity = Some(capacity);
            } else if delivery.bytes > 0 {
                connection.seen_capacity = connection.seen_capacity.map(|seen| seen.max(capacity));
            }
        }
    }

    pub(super) fn begin_round(&mut self, now: Duration) {
        self.round_began = now;
        self.was_limited = false;
        let unread = |it: &Connection| it.block_end.saturating_sub(it.flight.acked()) as usize;
        let unread_bytes = self.connections.values().map(unread).sum();
        let most_bytes = self.estimator.capacity().unwrap_or(0.0) * MAX_RESERVED_TIME.as_secs_f64();
        self.reserved_bytes = self.reserved_bytes.min(unread_bytes).min(most_bytes as usize);
        let ungranted = |it: &Connection| it.block_end.saturating_sub(it.flight.granted()) as usize;
        self.prepaid_bytes = self.prepaid_bytes.min(self.connections.values().map(ungranted).sum());
        for connection in self.connections.values_mut() {
            connection.flight.delivery = Default::default();
        }
    }
}

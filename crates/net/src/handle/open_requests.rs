//! The requests whose replies we still expect soon. A late reply is [let in](crate::limits::PeerBudget::take_reply) at any
//! time, but one that never comes must not count as a need for the downlink.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A reply that has not begun after this long has been asked for elsewhere.
const PATIENCE: Duration = Duration::from_secs(30);

/// Their ids and when they were sent, the oldest first.
#[derive(Default)]
pub(super) struct OpenRequests(VecDeque<(u64, Instant)>);

impl OpenRequests {
    pub(super) fn on_sent(&mut self, id: u64) {
        while self.0.pop_front_if(|(_, at)| at.elapsed() >= PATIENCE).is_some() {}
        self.0.push_back((id, Instant::now()));
    }

    pub(super) fn on_reply(&mut self, id: u64) {
        self.0.retain(|(open, _)| *open != id);
    }

    pub(super) fn has_any(&self) -> bool {
        self.0.back().is_some_and(|(_, at)| at.elapsed() < PATIENCE)
    }
}

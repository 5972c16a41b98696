//! Whose turn it is at an inbound slot, when none is free.
//!
//! Against an attacker with more subnets than we have slots, a joiner that dials now and then would
//! lose the race for each slot that is rotated. So a subnet that has not had its turn need not race:
//! it takes the slot of a peer that asks for nothing. If all peers ask, it waits in a queue.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_wire::Subnet;

use super::ROTATION_INTERVAL;
use crate::census::MAX_ADDRESSES;

/// How long a turn is remembered. A thousand subnets then displace fewer than two peers a second.
const MEMORY: Duration = Duration::from_secs(600);

/// A subnet that has not dialled for this long leaves the queue. It is twice the longest back-off.
const ABSENCE: Duration = Duration::from_secs(60);

/// When each subnet's turn is forgotten. While the table is full, every subnet counts as having had one.
#[derive(Default)]
pub(super) struct Turns(BTreeMap<Subnet, Duration>);

impl Turns {
    pub(super) fn is_due(&self, now: Duration, subnet: Subnet) -> bool {
        self.0.len() < MAX_ADDRESSES && self.0.get(&subnet).is_none_or(|until| now >= *until)
    }

    pub(super) fn on_admitted(&mut self, now: Duration, subnet: Subnet) {
        self.0.retain(|_, until| now < *until);
        if self.0.len() < MAX_ADDRESSES {
            self.0.insert(subnet, now + MEMORY);
        }
    }

    /// A subnet that uses its slot keeps its turn, so that a joiner that restarts gets back in.
    pub(super) fn on_request(&mut self, subnet: Subnet) {
        self.0.remove(&subnet);
    }
}

/// The subnets that were refused a slot, and keep dialling. We cannot call them when a slot is rotated,
/// so each is given a time: one rotation for every subnet that is waiting. No haste gets ahead of that.
#[derive(Default)]
pub(super) struct Queue(BTreeMap<Subnet, Place>);

#[derive(Clone, Copy)]
struct Place {
    due: Duration,
    last_dial: Duration,
}

impl Queue {
    pub(super) fn is_due(&self, now: Duration, subnet: Subnet) -> bool {
        self.0.get(&subnet).is_some_and(|place| now >= place.due && now < place.last_dial + ABSENCE)
    }

    pub(super) fn on_refused(&mut self, now: Duration, subnet: Subnet) {
        self.0.retain(|_, place| now < place.last_dial + ABSENCE);
        let given = match self.0.get(&subnet) {
            Some(place) => place.due,
            None if self.0.len() < MAX_ADDRESSES => Duration::MAX,
            None => return,
        };
        // It moves up when others leave, or one burst of dials would make it wait for hours.
        let is_ahead = |(other, place): &(&Subnet, &Place)| **other != subnet && place.due <= given;
        let ahead = self.0.iter().filter(is_ahead).count() as u32;
        let due = given.min(now + ROTATION_INTERVAL * (ahead + 1));
        self.0.insert(subnet, Place { due, last_dial: now });
    }

    pub(super) fn on_admitted(&mut self, subnet: Subnet) {
        self.0.remove(&subnet);
    }
}

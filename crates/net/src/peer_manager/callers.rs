//! Whose turn it is among the subnets that dial us, when their pool is full.
//!
//! Against an attacker with more subnets than we have slots, a joiner that dials now and then would lose the
//! race for each slot that changes hands. We cannot call it back, so each subnet that is refused is given a
//! time: one swap for every subnet that is waiting. No haste gets ahead of that.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_wire::Subnet;

use super::draw::CALLER_SWAP_INTERVAL;
use crate::census::MAX_ADDRESSES;

/// How long a call is remembered. A thousand subnets are then new less than twice a second.
const MEMORY: Duration = Duration::from_secs(600);

/// A subnet that has not dialled for this long leaves the queue. It is twice the longest back-off.
const ABSENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turn {
    /// The subnet has not called lately.
    First,
    NotYet,
    /// It has waited for as long as it was given.
    Due,
}

/// The last call of each subnet. While the table is full, no subnet is new.
#[derive(Default)]
pub(super) struct Callers(BTreeMap<Subnet, Call>);

#[derive(Clone, Copy)]
struct Call {
    at: Duration,
    /// When its turn comes, if it was refused.
    due: Option<Duration>,
}

impl Call {
    fn waits_until(&self, now: Duration) -> Option<Duration> {
        self.due.filter(|_| now < self.at + ABSENCE)
    }
}

impl Callers {
    pub(super) fn turn(&self, now: Duration, subnet: Subnet) -> Turn {
        match self.0.get(&subnet).filter(|call| now < call.at + MEMORY) {
            None if self.0.len() < MAX_ADDRESSES => Turn::First,
            Some(call) if call.waits_until(now).is_some_and(|due| now >= due) => Turn::Due,
            _ => Turn::NotYet,
        }
    }

    pub(super) fn on_admitted(&mut self, now: Duration, subnet: Subnet) {
        self.note(subnet, Call { at: now, due: None });
    }

    pub(super) fn on_refused(&mut self, now: Duration, subnet: Subnet) {
        let given = self.0.remove(&subnet).and_then(|call| call.waits_until(now));
        let given = given.unwrap_or(Duration::MAX);
        // It moves up when others leave, or one burst of dials would make it wait for hours.
        let others = self.0.values().filter_map(|call| call.waits_until(now));
        let ahead = others.filter(|due| *due <= given).count() as u32;
        let due = given.min(now + CALLER_SWAP_INTERVAL * (ahead + 1));
        self.note(subnet, Call { at: now, due: Some(due) });
    }

    /// A subnet that uses its slot is new again, so that a joiner that restarts gets back in.
    pub(super) fn on_request(&mut self, subnet: Subnet) {
        if self.0.get(&subnet).is_some_and(|call| call.due.is_none()) {
            self.0.remove(&subnet);
        }
    }

    /// A full table makes room only for a subnet that waits, and only by forgetting one that does not.
    fn note(&mut self, subnet: Subnet, call: Call) {
        self.0.retain(|_, other| call.at < other.at + MEMORY);
        if self.0.len() >= MAX_ADDRESSES
            && call.due.is_some()
            && let Some((&gone, _)) =
                self.0.iter().find(|(_, it)| it.waits_until(call.at).is_none())
        {
            self.0.remove(&gone);
        }
        if self.0.len() < MAX_ADDRESSES || self.0.contains_key(&subnet) {
            self.0.insert(subnet, call);
        }
    }
}

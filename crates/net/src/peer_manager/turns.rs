//! The subnets that have lately had an inbound slot and asked for nothing with it.
//!
//! Against an attacker with more subnets than we have slots, a joiner that dials now and then would
//! lose the race for each slot that is rotated. So a subnet that has not had its turn need not race:
//! it takes the slot of a peer that asks for nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_wire::Subnet;

use crate::census::MAX_ADDRESSES;

/// How long a turn is remembered. A thousand subnets then displace fewer than two peers a second.
const MEMORY: Duration = Duration::from_secs(600);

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

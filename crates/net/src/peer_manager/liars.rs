//! The addresses that lies have come from, and how long each must wait for another slot.
//!
//! A liar can take a new key at once, so the wait belongs to its host, and to its subnet once several
//! hosts there are waiting. It is waived for an address that at least half of our useful peers' bytes
//! come from. So it never shuts out a network that lives on one address, nor anyone at all while no
//! peer is useful.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_wire::{Host, Reputation, Subnet, wait_after_lies};

use super::table::Table;
use crate::census::Census;

/// A subnet waits when this many of its hosts do. In IPv6 it has 65,536.
const HOSTS_THAT_BAR_A_SUBNET: u64 = 4;

/// A host's lies are forgotten when its wait has been over for this long.
const MEMORY: Duration = Duration::from_secs(3600);

/// Beyond this many hosts, the one whose wait ends first is forgotten.
const MAX_HOSTS: usize = 1024;

#[derive(Default)]
pub(super) struct Liars(BTreeMap<Host, Record>);

#[derive(Clone, Copy, Default)]
struct Record {
    lies: u32,
    waits_until: Duration,
}

/// The addresses that get no slot at one moment.
pub(super) struct Barred {
    hosts: BTreeSet<Host>,
    subnets: BTreeSet<Subnet>,
}

impl Barred {
    pub(super) fn contains(&self, host: Host) -> bool {
        self.hosts.contains(&host) || self.subnets.contains(&host.subnet())
    }
}

impl Liars {
    pub(super) fn on_lie(&mut self, now: Duration, host: Host) {
        self.0.retain(|_, record| now < record.waits_until + MEMORY);
        let record = self.0.entry(host).or_default();
        // Connections that were open together count once.
        if now >= record.waits_until {
            record.lies += 1;
            record.waits_until = now + wait_after_lies(record.lies);
        }
        if self.0.len() > MAX_HOSTS
            && let Some((&first, _)) = self.0.iter().min_by_key(|(_, record)| record.waits_until)
        {
            self.0.remove(&first);
        }
    }

    pub(super) fn barred(&self, now: Duration, table: &Table) -> Barred {
        let (mut delivered, mut total) = (Census::default(), 0);
        for (_, peer) in table.connections().filter(|(_, it)| it.reputation == Reputation::Useful) {
            let rate = peer.rate.unwrap_or(0) + 1;
            delivered.add(peer.host, rate);
            total += rate;
        }
        let waiting = self.0.iter().filter(|(_, record)| now < record.waits_until);
        let waiting: Vec<Host> = waiting.map(|(host, _)| *host).collect();
        let census = Census::count(waiting.iter().copied());
        let bars_subnet = |host: &&Host| {
            census.share(**host).subnet >= HOSTS_THAT_BAR_A_SUBNET
                && 2 * delivered.share(**host).subnet < total
        };
        Barred {
            subnets: waiting.iter().filter(bars_subnet).map(|host| host.subnet()).collect(),
            hosts: waiting.into_iter().filter(|&it| 2 * delivered.share(it).host < total).collect(),
        }
    }
}

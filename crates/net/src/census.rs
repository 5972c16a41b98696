//! How much of something each subnet and each host has. Whenever a shared resource runs out, a
//! census says whom to take it from.

use std::collections::HashMap;
use std::hash::Hash;

use larkspur_wire::{Host, Subnet};

/// The most nodes in any table of them: many times the slots of any node, and few enough to look
/// through at every decision.
pub(crate) const MAX_NODES: usize = 1024;

/// The most hosts or subnets in any table of what they have done.
pub(crate) const MAX_ADDRESSES: usize = 4096;

/// What a host's subnet has in all, and what the host itself has. Subnets are compared first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Share {
    pub(crate) subnet: u64,
    pub(crate) host: u64,
}

/// Totals by subnet and by host.
#[derive(Clone, Debug, Default)]
pub(crate) struct Census {
    subnets: HashMap<Subnet, u64>,
    hosts: HashMap<Host, u64>,
}

impl Census {
    /// Counts each item of `hosts` as one.
    pub(crate) fn count(hosts: impl IntoIterator<Item = Host>) -> Self {
        let mut census = Self::default();
        hosts.into_iter().for_each(|host| census.add(host, 1));
        census
    }

    pub(crate) fn add(&mut self, host: Host, amount: u64) {
        *self.subnets.entry(host.subnet()).or_default() += amount;
        *self.hosts.entry(host).or_default() += amount;
    }

    /// Takes back one that was added for `host`.
    pub(crate) fn remove_one(&mut self, host: Host) {
        decrement(&mut self.subnets, host.subnet());
        decrement(&mut self.hosts, host);
    }

    pub(crate) fn share(&self, host: Host) -> Share {
        Share {
            subnet: self.subnets.get(&host.subnet()).copied().unwrap_or(0),
            host: self.hosts.get(&host).copied().unwrap_or(0),
        }
    }
}

fn decrement<K: Eq + Hash>(totals: &mut HashMap<K, u64>, key: K) {
    if let Some(total) = totals.remove(&key)
        && total > 1
    {
        totals.insert(key, total - 1);
    }
}

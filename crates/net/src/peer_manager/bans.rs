//! The addresses that must wait for another slot, for a lie or for bytes that nobody asked for.
//!
//! A new key costs nothing, so the wait belongs to the host, and to its subnet once several hosts
//! there are waiting. It is waived for an address that at least half of our useful peers are at. So it
//! never shuts out a network that lives on one address, and while no peer is useful we dial anyone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_wire::{Allowance, Baseline, Host, Reputation, Subnet, wait_after_lies};

use super::allowances::HEADERS_AT_ONCE;
use super::table::Table;
use crate::census::{Census, MAX_ADDRESSES};

/// A subnet waits when this many of its hosts do. In IPv6 it has 65,536.
const HOSTS_THAT_BAN_A_SUBNET: u64 = 4;

/// A host's lies are forgotten when its wait has been over for this long.
const MEMORY: Duration = Duration::from_secs(3600);

/// What a peer sends on connecting, apart from headers.
const GREETING_BYTES: usize = 1 << 10;

/// So many of the largest greetings are forgiven in a second, and ten seconds' worth at once.
const FREE_GREETINGS: usize = 8;

/// So many replies that a subnet breaks off are taken for crashes, and then one for each interval. That is how long one
/// that is charged makes its host wait, so hanging up on purpose gains little.
const FREE_BROKEN_REPLIES: u32 = 4;
const BROKEN_REPLY_INTERVAL: Duration = Duration::from_secs(90);

#[derive(Default)]
pub(super) struct Bans {
    /// When the broken replies that each subnet has been forgiven are forgotten.
    broken_replies: BTreeMap<Subnet, Duration>,
    records: BTreeMap<Host, Record>,
    /// The greetings that have been forgiven, of all addresses together.
    greetings: Allowance,
}

#[derive(Clone, Copy, Default)]
struct Record {
    lies: u32,
    /// What its connections still owed when they ended.
    unasked: Allowance,
    waits_until: Duration,
}

/// The addresses that get no slot at one moment.
pub(super) struct Banned {
    hosts: BTreeSet<Host>,
    subnets: BTreeSet<Subnet>,
}

impl Banned {
    pub(super) fn contains(&self, host: Host) -> bool {
        self.hosts.contains(&host) || self.subnets.contains(&host.subnet())
    }
}

impl Bans {
    /// Returns the host, if this lie is the one that it now waits for.
    pub(super) fn on_lie(&mut self, now: Duration, host: Host) -> Option<Host> {
        let record = self.record(now, host);
        // Connections that were open together count once.
        if now < record.waits_until {
            return None;
        }
        record.lies += 1;
        record.waits_until = now + wait_after_lies(record.lies);
        Some(host)
    }

    /// Takes back a lie that `host` was made to wait for.
    pub(super) fn on_pardon(&mut self, now: Duration, host: Host) {
        let record = self.record(now, host);
        record.lies = record.lies.saturating_sub(1);
        record.waits_until = now;
    }

    /// Whether a connection that has ended is let off its `owed_bytes`. An honest peer that keeps restarting
    /// cannot help greeting us each time. A flood can do the same, so all addresses share one small rate.
    pub(super) fn forgives(&mut self, now: Duration, owed_bytes: f64, header_bytes: usize) -> bool {
        let greeting_bytes = GREETING_BYTES + HEADERS_AT_ONCE * header_bytes;
        let bytes_per_second = FREE_GREETINGS * greeting_bytes;
        let baseline = Baseline { burst_bytes: 10 * bytes_per_second, bytes_per_second };
        if owed_bytes > greeting_bytes as f64 || self.greetings.is_overdrawn(baseline, now) {
            return false;
        }
        self.greetings.spend(owed_bytes as usize, baseline, now);
        true
    }

    /// Whether `subnet` is let off a reply that it has broken off. We asked for those bytes, and any node can be killed.
    pub(super) fn forgives_broken_reply(&mut self, now: Duration, subnet: Subnet) -> bool {
        self.broken_replies.retain(|_, forgotten_at| now < *forgotten_at);
        let before = self.broken_replies.get(&subnet).copied().unwrap_or(now);
        let forgotten_at = before + BROKEN_REPLY_INTERVAL;
        let latest = now + FREE_BROKEN_REPLIES * BROKEN_REPLY_INTERVAL;
        if self.broken_replies.len() >= MAX_ADDRESSES {
            return false;
        }
        self.broken_replies.insert(subnet, forgotten_at.min(latest + BROKEN_REPLY_INTERVAL));
        forgotten_at <= latest
    }

    /// Takes over the debt of a connection that has ended, so that a new one gains nothing. The host
    /// waits for as long as it is overdrawn.
    pub(super) fn on_closed(
        &mut self,
        now: Duration,
        host: Host,
        owed_bytes: f64,
        baseline: Baseline,
    ) {
        if owed_bytes <= 0.0 {
            return;
        }
        let record = self.record(now, host);
        record.unasked.spend(owed_bytes as usize, baseline, now);
        let overdraft = record.unasked.owed_bytes(baseline, now) - baseline.burst_bytes as f64;
        record.waits_until = record.waits_until.max(now + baseline.time_for(overdraft));
    }

    /// Who gets no slot by our dial, or if `inbound` by its own.
    pub(super) fn banned(&self, now: Duration, table: &Table, inbound: bool) -> Banned {
        let useful = table.connections().filter(|(_, it)| it.reputation == Reputation::Useful);
        let mut useful: Vec<Host> = useful.map(|(_, it)| it.host).collect();
        // A flood could keep every peer from becoming useful, and so lift its own ban.
        if useful.is_empty() && inbound {
            useful.extend(table.connections().map(|(_, it)| it.host));
        }
        let total = useful.len() as u64;
        let useful = Census::count(useful);
        let waiting = self.records.iter().filter(|(_, record)| now < record.waits_until);
        let waiting: Vec<Host> = waiting.map(|(host, _)| *host).collect();
        let census = Census::count(waiting.iter().copied());
        let bans_subnet = |host: &&Host| {
            census.share(**host).subnet >= HOSTS_THAT_BAN_A_SUBNET
                && 2 * useful.share(**host).subnet < total
        };
        Banned {
            subnets: waiting.iter().filter(bans_subnet).map(|host| host.subnet()).collect(),
            hosts: waiting.into_iter().filter(|&it| 2 * useful.share(it).host < total).collect(),
        }
    }

    /// In a full table, the host whose wait ends first makes room.
    fn record(&mut self, now: Duration, host: Host) -> &mut Record {
        self.records.retain(|_, record| now < record.waits_until + MEMORY);
        if self.records.len() >= MAX_ADDRESSES
            && !self.records.contains_key(&host)
            && let Some((&first, _)) =
                self.records.iter().min_by_key(|(_, record)| record.waits_until)
        {
            self.records.remove(&first);
        }
        self.records.entry(host).or_default()
    }
}

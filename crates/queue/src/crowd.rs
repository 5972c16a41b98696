//! Whether TCP, which shares a link by connection, is sharing it unfairly by address.

use std::collections::BTreeMap;

use larkspur_wire::Host;

use crate::flight::Delivery;

/// A crowd has this many times the connections of another address. With fewer, pacing would cost about what it gains.
const CROWD_FACTOR: usize = 4;

/// An address that gets this share of what a crowd gets has had enough.
const ENOUGH_SHARE: f64 = 0.75;

/// TCP gives even a far peer one part in this many of what it gives a connection of the crowd. One that gets
/// less is slow for reasons of its own.
const SLOW_DIVISOR: u64 = 16;

/// What the connections of one address did in a round.
#[derive(Default)]
struct Group {
    count: usize,
    bytes: u64,
    was_blocked: bool,
}

/// Whether a subnet has filled its socket, and yet got less than one with far more `connections`. If all are in one
/// subnet, its hosts are compared.
pub(crate) fn is_crowded_out(connections: impl Iterator<Item = (Host, Delivery)> + Clone) -> bool {
    let subnets = groups(connections.clone().map(|(host, delivery)| (host.subnet(), delivery)));
    let groups = if subnets.len() > 1 { subnets } else { groups(connections) };
    let Some(crowd) = groups.iter().max_by_key(|group| group.bytes) else { return false };
    groups.iter().any(|group| {
        group.was_blocked
            && crowd.count >= CROWD_FACTOR * group.count
            && group.bytes * SLOW_DIVISOR >= crowd.bytes / crowd.count as u64
            && (group.bytes as f64) < ENOUGH_SHARE * crowd.bytes as f64
    })
}

fn groups<T: Ord>(connections: impl Iterator<Item = (T, Delivery)>) -> Vec<Group> {
    let mut groups = BTreeMap::<T, Group>::new();
    for (address, delivery) in connections {
        let group = groups.entry(address).or_default();
        group.count += 1;
        group.bytes += delivery.bytes;
        group.was_blocked |= delivery.was_blocked;
    }
    groups.into_values().collect()
}

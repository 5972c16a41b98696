//! Which server is asked for which keys in a convoy.
//!
//! A server's cache helps a convoy only if its joiners ask that server for the same keys. So each region of a tree is
//! in the *lane* of one server, by a lot that comes out the same for all who have that server.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use alloy_primitives::{B256, U256};
use larkspur_trie::Span;
use larkspur_wire::PeerId;

use crate::Subnet;

/// A region has about this many bytes, which is a few requests.
const REGION_BYTES: f64 = 4e6;

/// A server runs ahead of the others by at most this many regions for each lane.
const REGIONS_AHEAD: usize = 4;

/// The servers that have lanes. Those of one subnet share theirs.
#[derive(Debug)]
pub(crate) struct Lanes(pub BTreeMap<PeerId, Subnet>);

impl Lanes {
    /// That of `peer`, if it has one.
    pub(super) fn of(&self, peer: PeerId) -> Option<Lane<'_>> {
        Some(Lane { lanes: self, own: *self.0.get(&peer)? })
    }
}

/// One server's share of all keys.
#[derive(Clone, Copy)]
pub(crate) struct Lane<'a> {
    lanes: &'a Lanes,
    own: Subnet,
}

impl Lane<'_> {
    /// Whether it has the region, small tree or code with this `name`.
    pub(super) fn has(&self, name: B256) -> bool {
        let lot = |it: &&Subnet| BuildHasherDefault::<DefaultHasher>::new().hash_one((it, name));
        self.lanes.0.values().max_by_key(lot) == Some(&self.own)
    }

    /// Among how many items of all lanes it looks for `count` of its own.
    pub(super) fn reach(&self, count: usize) -> usize {
        count * self.lanes.0.len()
    }

    /// Its regions from the one with key `first` on, as far as it may run ahead. They are of the tree of `account`,
    /// which has so many `bytes`.
    pub(super) fn regions(
        &self,
        account: B256,
        bytes: f64,
        first: B256,
    ) -> impl Iterator<Item = Span> {
        let bits = libm::log2(bytes / REGION_BYTES).round().clamp(0.0, 64.0) as usize;
        let region = move |key: B256| {
            let (key, low) = (U256::from_be_bytes(key.0), U256::MAX >> bits);
            Span { first: (key & !low).into(), last: (key | low).into() }
        };
        let next = move |span: &Span| Some(region(Span::ALL.after(&span.last)?.first));
        let all = std::iter::successors(Some(region(first)), next);
        all.take(self.reach(REGIONS_AHEAD)).filter(move |it| self.has(it.first ^ account))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lanes of a joiner whose servers are in these subnets, and have ids from `first_id` on.
    fn lanes(subnets: &[u8], first_id: PeerId) -> Lanes {
        let subnets = subnets.iter().map(|it| Subnet::of([10, 0, *it, 1].into()));
        Lanes((first_id..).zip(subnets).collect())
    }

    fn regions(lanes: &Lanes, peer: PeerId, bytes: f64) -> Vec<Span> {
        lanes.of(peer).unwrap().regions(B256::ZERO, bytes, B256::ZERO).collect()
    }

    #[test]
    fn each_region_is_in_one_lane_whatever_a_joiner_calls_the_servers_or_thinks_of_the_size() {
        let (ours, theirs) = (lanes(&[1, 2, 3, 4], 0), lanes(&[4, 3, 2, 1], 10));
        let mut all = Vec::new();
        for peer in 0..4 {
            assert_eq!(regions(&ours, peer, 1e9), regions(&theirs, 13 - peer, 1.1e9));
            all.extend(regions(&ours, peer, 1e9));
        }
        all.sort_by_key(|span| span.first);
        let first_keys = Vec::from_iter(all.iter().map(|span| span.first[0]));
        assert_eq!(first_keys, Vec::from_iter(0..16));
    }

    #[test]
    fn a_server_that_one_joiner_lacks_leaves_the_other_lanes_what_they_have() {
        let (all, fewer) = (lanes(&[1, 2, 3, 4], 0), lanes(&[1, 2, 3], 0));
        for name in (0..=255).map(B256::repeat_byte) {
            let keeps =
                |peer| !all.of(peer).unwrap().has(name) || fewer.of(peer).unwrap().has(name);
            assert!((0..3).all(keeps));
        }
    }
}

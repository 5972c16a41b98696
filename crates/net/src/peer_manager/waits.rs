//! How long each subnet has waited for a dial.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_wire::Subnet;

use super::dial_rate::DIAL_INTERVAL;
use super::table::Table;
use crate::order::FIRST_FEW;

/// With at most this many slots a round of a small network takes minutes, and new subnets go to the back so that it
/// ends. Elsewhere they do not, since a gang that is heard of first would have a whole round to itself.
const FEW_SLOTS: usize = 3;

/// The lowest has waited longest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Wait {
    since: Duration,
    /// Its place among the subnets that earlier runs dialled.
    earlier_turn: Option<usize>,
}

pub(super) struct Waits {
    has_few_slots: bool,
    /// What the last run [had tried](Self::tried).
    earlier: Vec<Subnet>,
}

impl Waits {
    pub(super) fn new(slots: usize) -> Self {
        Self { has_few_slots: slots <= FEW_SLOTS, earlier: Vec::new() }
    }

    /// Goes on with the round in which the last run had `tried` these subnets.
    pub(super) fn resume(&mut self, tried: &[Subnet]) {
        self.earlier = self.latest_round(tried);
    }

    pub(super) fn by_subnet(&self, table: &Table) -> BTreeMap<Subnet, Wait> {
        let subnets = heard_and_tried_at(table);
        let new_go_last = self.has_few_slots && subnets.len() <= FIRST_FEW;
        let wait = |(subnet, (heard_at, tried_at)): (Subnet, (Duration, Option<Duration>))| {
            let since = match tried_at {
                Some(at) => at + DIAL_INTERVAL,
                // In whole minutes, so that a gang cannot arrange its order.
                None if new_go_last => Duration::from_secs(heard_at.as_secs() / 60 * 60),
                None => Duration::ZERO,
            };
            (subnet, Wait { since, earlier_turn: self.earlier.iter().position(|it| *it == subnet) })
        };
        subnets.into_iter().map(wait).collect()
    }

    /// The subnets that have had their turn in this run or an earlier one, the latest last. Those of our present
    /// peers are left out, so that a restart does not put them at the back.
    pub(super) fn tried(&self, table: &Table) -> Vec<Subnet> {
        let times = heard_and_tried_at(table);
        let tried_at = |subnet: &Subnet| times.get(subnet).and_then(|(_, tried_at)| *tried_at);
        let earlier = self.earlier.iter().filter(|subnet| tried_at(subnet).is_none());
        let recent = times.keys().filter(|subnet| tried_at(subnet).is_some());
        let mut subnets = Vec::from_iter(earlier.chain(recent).copied());
        subnets.retain(|subnet| table.connections().all(|(_, it)| it.host.subnet() != *subnet));
        subnets.sort_by_key(tried_at);
        self.latest_round(&subnets)
    }

    /// Only a node with few slots goes round, and only so many subnets.
    fn latest_round(&self, subnets: &[Subnet]) -> Vec<Subnet> {
        let most = if self.has_few_slots { FIRST_FEW } else { 0 };
        subnets[subnets.len().saturating_sub(most)..].to_vec()
    }
}

/// When we first heard of each subnet, and last dialled it. Hearsay is left out, or others could use up its turns.
fn heard_and_tried_at(table: &Table) -> BTreeMap<Subnet, (Duration, Option<Duration>)> {
    let mut subnets = BTreeMap::new();
    for (_, node) in table.nodes().filter(|(_, node)| node.relay().is_none()) {
        let Some(host) = node.host() else { continue };
        let (heard_at, tried_at) = subnets.entry(host.subnet()).or_insert((Duration::MAX, None));
        *heard_at = node.known_since().min(*heard_at);
        *tried_at = node.tried_at().max(*tried_at);
    }
    subnets
}

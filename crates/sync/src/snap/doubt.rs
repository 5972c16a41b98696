//! Noticing that we, and not our peers, are wrong.
//!
//! A heal or storage request names nodes whose hashes we take to be true, and a reply that does not
//! match them is a lie. If a defect or a flipped bit has made one of those hashes wrong, every honest
//! peer lies. So when unrelated peers have all contradicted one node, all that led to it is dropped.
//! A node that has no others to ask goes by how often its few have done so.

use std::collections::{BTreeSet, VecDeque};

use super::pardons::premises;
use crate::Subnet;
use crate::task::{Place, Task};

/// How many subnets must contradict one node, the first time. It doubles each time, so liars who
/// agree on a node can have work dropped only three times before the store is next complete.
const FIRST_QUORUM: usize = 3;

/// How many forgeries are remembered, which bounds the quorum too.
const REMEMBERED: usize = 16;

/// The recent forgeries, each with the nodes that its request named.
#[derive(Debug, Default)]
pub(super) struct Doubt {
    forgeries: VecDeque<(Subnet, BTreeSet<Place>)>,
    times: usize,
}

impl Doubt {
    /// Notes that a reply to `task` from `subnet` did not verify. Returns whether the fault is more
    /// likely ours. `connected` are the subnets of all our peers.
    pub(super) fn on_forgery(
        &mut self,
        task: &Task,
        subnet: Subnet,
        connected: &BTreeSet<Subnet>,
    ) -> bool {
        let places: BTreeSet<Place> = premises(task).into_keys().collect();
        if places.is_empty() {
            return false;
        }
        let votes_against = |place| {
            let against = self.forgeries.iter().filter(|(_, places)| places.contains(place));
            let against = Vec::from_iter(against.map(|(subnet, _)| *subnet).chain([subnet]));
            let subnets = BTreeSet::from_iter(against.iter().copied());
            if connected.is_subset(&subnets) { against.len() } else { subnets.len() }
        };
        if places.iter().any(|place| votes_against(place) >= FIRST_QUORUM << self.times) {
            *self = Self { forgeries: VecDeque::new(), times: self.times + 1 };
            return true;
        }
        if self.forgeries.len() == REMEMBERED {
            self.forgeries.pop_front();
        }
        self.forgeries.push_back((subnet, places));
        false
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use alloy_primitives::B256;
    use larkspur_chain::Network;
    use larkspur_store::{Debt, DebtChange, Gaps, Written};
    use larkspur_trie::{EMPTY_ROOT, Span};

    use super::*;
    use crate::Config;
    use crate::jobs::{Backlog, Change};
    use crate::snap::SnapSync;
    use crate::task::{Capacity, Pivot};

    fn lie(doubt: &mut Doubt, account: u8, subnet: u8) -> bool {
        let trees = vec![(B256::repeat_byte(account), B256::ZERO)];
        let task = Task::StorageRanges { trees, span: Span::ALL };
        let other = Subnet::of([10, 1, 0, 1].into());
        let subnet = Subnet::of([10, 0, subnet, 1].into());
        doubt.on_forgery(&task, subnet, &[subnet, other].into())
    }

    #[test]
    fn lies_about_different_nodes_or_from_one_subnet_raise_no_doubt() {
        let mut doubt = Doubt::default();
        assert!((1..100).all(|at| !lie(&mut doubt, at, at) && !lie(&mut doubt, 0, 0)));
    }

    #[test]
    fn liars_who_agree_can_have_work_dropped_only_three_times() {
        let mut doubt = Doubt::default();
        let doubted = (1..=255).filter(|subnet| lie(&mut doubt, 0, *subnet));
        assert_eq!(Vec::from_iter(doubted), [3, 9, 21]);
    }

    #[test]
    fn a_storage_root_that_is_wrong_in_our_memory_is_read_again_after_a_doubt() {
        let [root, account, right, flipped] = [1, 2, 4, 5].map(B256::repeat_byte);
        let debt = |storage_root| Debt {
            storage_root,
            local_root: EMPTY_ROOT,
            gaps: Gaps::all(),
            code: None,
        };
        let network = Network::parse("id = 1\nroot_interval = '2s'\nretained_roots = 16").unwrap();
        let (config, debts) = (Config::new(network), vec![(account, debt(flipped))]);
        let mut snap =
            SnapSync::resume(root, 1, &Gaps::default(), debts, &config, Default::default());
        let backlog = Backlog::new(1 << 20, Duration::from_secs(1));
        let peer = Capacity {
            roots: Some(1..=1),
            bytes: 1,
            urgent_bytes: 1,
            hurried_bytes: 1,
            ..Capacity::default()
        };
        snap.set_pivot(Some(Pivot { number: 1, root }), &backlog);
        for expected in [flipped, right] {
            while let Some(write) = snap.advance_heal(None, &backlog) {
                assert!(matches!(write.change, Change::ReadDebts { are_doubted: true, .. }));
                let debts = vec![DebtChange { account, debt: Some(debt(right)), proven: false }];
                snap.on_written(
                    Written { root, debts, stored_bytes: 1, durable: false },
                    1,
                    1,
                    None,
                );
            }
            let task = snap.take(&peer).unwrap().task;
            assert_eq!(Vec::from_iter(premises(&task).into_values()), [expected]);
            snap.release(&task);
            for subnet in (0..3).map(|it| Subnet::of([10, 0, it, 1].into())) {
                snap.on_forgery(&task, subnet, &BTreeSet::new());
            }
        }
    }
}

//! The nodes that we listed until they stopped answering. It has no I/O and no clock.
//!
//! From here a dead node looks the same as a link that is cut or flooded, and then all nodes stop
//! at once. So we keep trying them, ever more seldom.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use enr::NodeId;

use super::record::Queryable;
use crate::census::Census;

/// About a routing table. One node that answers leads to all the others.
const MAX_LOST: usize = 128;

/// The pause between tries is this part of the time since the node was lost, within these limits.
const PAUSE_DIVISOR: u32 = 8;
const MIN_PAUSE: Duration = Duration::from_secs(4);
const MAX_PAUSE: Duration = Duration::from_secs(600);

/// After so long, the bootnodes are a better guess.
const LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

struct Entry {
    node: Queryable,
    since: Duration,
    next_try: Duration,
}

#[derive(Default)]
pub(super) struct Lost {
    entries: HashMap<NodeId, Entry>,
}

impl Lost {
    /// When there are too many, the subnet that has the most gives up its oldest.
    pub(super) fn insert(&mut self, now: Duration, node: Queryable) {
        self.entries.insert(node.id(), Entry { node, since: now, next_try: now });
        if self.entries.len() > MAX_LOST {
            let census = Census::count(self.entries.values().map(|entry| entry.node.host()));
            let least = (self.entries.values())
                .max_by_key(|entry| (census.share(entry.node.host()), Reverse(entry.since)));
            let id = least.expect("there are entries").node.id();
            self.entries.remove(&id);
        }
    }

    pub(super) fn remove(&mut self, id: NodeId) {
        self.entries.remove(&id);
    }

    /// At most `limit` nodes that are to be pinged now: those that have been due for longest.
    pub(super) fn take_due(&mut self, now: Duration, limit: usize) -> Vec<Queryable> {
        self.entries.retain(|_, entry| now < entry.since + LIFETIME);
        let mut due: Vec<_> = self.entries.values_mut().filter(|it| it.next_try <= now).collect();
        due.sort_by_key(|entry| entry.next_try);
        let take = |entry: &mut Entry| {
            entry.next_try =
                now + ((now - entry.since) / PAUSE_DIVISOR).clamp(MIN_PAUSE, MAX_PAUSE);
            entry.node.clone()
        };
        due.into_iter().take(limit).map(take).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::discovery::record::tests::node_at;

    #[test]
    fn a_lost_node_is_tried_ever_more_seldom_and_in_the_end_no_more() {
        let mut lost = Lost::default();
        lost.insert(Duration::ZERO, node_at("10.0.0.1"));
        let mut tries = |seconds: std::ops::Range<u64>| {
            seconds.flat_map(|now| lost.take_due(Duration::from_secs(now), 1)).count()
        };
        let end = LIFETIME.as_secs();
        assert_eq!(tries(0..32), 8);
        assert_eq!(tries(end - 3600..end), 6);
        assert_eq!(tries(end..end + 3600), 0);
    }

    #[test]
    fn many_identities_of_one_subnet_push_out_only_each_other() {
        let (mut lost, honest) = (Lost::default(), node_at("10.0.0.1"));
        lost.insert(Duration::ZERO, honest.clone());
        (0..2 * MAX_LOST).for_each(|_| lost.insert(MIN_PAUSE, node_at("10.0.1.1")));
        assert_eq!(lost.entries.len(), MAX_LOST);
        assert!(lost.entries.contains_key(&honest.id()));
    }
}

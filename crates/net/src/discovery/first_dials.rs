//! When a starting node may begin to fill its slots. It has no I/O and no clock.
//!
//! The peer manager dials whatever it hears of at once, and a gang is heard of first. So it is told of only a
//! few servers until most bootnodes have answered and, if they show a large network, until we have had
//! time to find the first subnets in our order. Meanwhile it has the bootnodes, saved peers and fellow joiners.

use std::collections::HashSet;
use std::time::Duration;

use enr::NodeId;

use super::crawl::Crawl;
use super::record::Node;

/// Enough for a join to begin, and a fifth of its slots.
const EARLY_SERVERS: usize = 8;

/// Most bootnodes may be down.
const WAIT_FOR_BOOTNODES: Duration = Duration::from_secs(1);

/// The pages, and a query of each node in them, take about twenty round trips.
const WAIT_FOR_SAMPLE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct FirstDials {
    early: HashSet<NodeId>,
    is_over: bool,
}

impl FirstDials {
    /// Whether the peer manager may hear of `node` now.
    pub(super) fn admits(&mut self, node: &Node) -> bool {
        if self.is_over || !node.holds_state() {
            return true;
        }
        if self.early.len() < EARLY_SERVERS {
            self.early.insert(node.id());
        }
        self.early.contains(&node.id())
    }

    /// Whether the wait ends now. The peer manager must then be told of all that the `crawl` has.
    pub(super) fn take_end(&mut self, now: Duration, crawl: &Crawl) -> bool {
        if self.is_over {
            return false;
        }
        self.is_over = if crawl.pages_show_large_network() {
            now >= WAIT_FOR_SAMPLE
        } else {
            now >= WAIT_FOR_BOOTNODES || crawl.have_most_bootnodes_answered()
        };
        self.is_over
    }
}

//! The pages that a heal pass has had the disk read, and who has answered for the nodes in them.
//!
//! A page takes several round trips: one for each level in it, and more for the storage that lies beside its accounts. Our
//! page cache keeps it meanwhile, since only a window of pages is worked on at a time. So does the page cache of the peer
//! that has answered first, and any other peer would have to read it too. So the page's other nodes are *kept* for that peer.

use std::collections::{BTreeMap, VecDeque};

use larkspur_wire::PeerId;

use crate::snap::frontier::Frontier;
use crate::task::{HealNode, Place};

/// This many windows of pages are remembered.
const REMEMBERED_WINDOWS: usize = 2;

/// What a pass knows of pages. It stays empty while they are all in the page cache.
#[derive(Debug, Default)]
pub(super) struct Pages {
    /// The page of each open node that has one.
    of_node: BTreeMap<Place, Place>,
    /// The pages that have lately been read, each with the last peer that has answered for a node in it.
    read: BTreeMap<Place, Option<PeerId>>,
    oldest_first: VecDeque<Place>,
    /// The nodes that are kept for each peer, each with how many nodes the pass had closed by then.
    kept: BTreeMap<PeerId, VecDeque<(u64, Place)>>,
    /// Whether the pass has met pages that are not cached, and whether a job is reading some.
    pub is_cold: bool,
    pub is_reading: bool,
}

impl Pages {
    /// Queues an open `node` that cannot be sketched without `page`.
    pub(super) fn on_needed(&mut self, node: Place, page: Place, frontier: &mut Frontier) {
        self.is_cold = true;
        self.of_node.insert(node, page);
        frontier.queue_for_page(node, self.read.contains_key(&page));
    }

    /// Notes that the pages of these `nodes` have been read.
    pub(super) fn on_read(&mut self, nodes: &[Place], window: usize, frontier: &mut Frontier) {
        self.is_reading = false;
        for node in nodes {
            frontier.queue_for_page(*node, true);
            if let Some(page) = self.of_node.get(node)
                && self.read.insert(*page, None).is_none()
            {
                self.oldest_first.push_back(*page);
            }
        }
        let surplus = self.oldest_first.len().saturating_sub(REMEMBERED_WINDOWS * window);
        for page in self.oldest_first.drain(..surplus) {
            self.read.remove(&page);
        }
    }

    /// Notes which `peer` has answered for a node, or that one has failed to.
    pub(super) fn set_peer(&mut self, node: &Place, peer: Option<PeerId>) {
        if let Some(last) = self.of_node.get(node).and_then(|page| self.read.get_mut(page)) {
            *last = peer;
        }
    }

    /// Forgets a node, and returns its page.
    pub(super) fn on_closed(&mut self, node: &Place) -> Option<Place> {
        self.of_node.remove(node)
    }

    /// Keeps a node that has just been sketched for the peer that has its page, if one has.
    pub(super) fn keep(&mut self, node: Place, frontier: &mut Frontier) {
        if let Some(Some(peer)) = self.of_node.get(&node).and_then(|page| self.read.get(page)) {
            frontier.set_aside(&node);
            self.kept.entry(*peer).or_default().push_back((frontier.closed(), node));
        }
    }

    pub(super) fn kept_count(&self) -> usize {
        self.kept.values().map(VecDeque::len).sum()
    }

    /// Takes up to `most` of the nodes that are kept for `peer`, in order.
    pub(super) fn take(&mut self, peer: PeerId, most: usize, frontier: &Frontier) -> Vec<HealNode> {
        let Some(kept) = self.kept.get_mut(&peer) else { return Vec::new() };
        let mut places = Vec::from_iter(kept.drain(..most.min(kept.len())).map(|(_, node)| node));
        places.sort_unstable();
        places.iter().filter_map(|place| frontier.undisputed(place)).collect()
    }

    /// Frees the nodes that a peer has not taken while the pass has closed a `window` of others. Frees all
    /// if the pass waits for nothing else. So a peer that has left or is slow holds up no node for long.
    pub(super) fn free_overdue(&mut self, window: usize, frontier: &mut Frontier) {
        let is_idle = frontier.under_way() <= self.kept_count();
        let closed = frontier.closed();
        for kept in self.kept.values_mut() {
            while let Some((_, place)) =
                kept.pop_front_if(|(since, _)| is_idle || closed - *since > window as u64)
            {
                if let Some(node) = frontier.undisputed(&place) {
                    frontier.release(&node);
                }
            }
        }
        self.kept.retain(|_, kept| !kept.is_empty());
    }
}

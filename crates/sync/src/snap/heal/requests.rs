//! Which of a pass's open nodes a peer is asked for next.

use std::sync::Arc;

use super::Heal;
use crate::crowd::{Item, Piece, Stock};
use crate::ewma::Ewma;
use crate::snap::debts::DebtQueue;
use crate::snap::picker::Picker;
use crate::task::{Assignment, Capacity, HEAL_RANGE_BYTES, HealNode, Place, Task};

/// A server reads about four nodes for each diff, and 4,096 for one request. This leaves it room
/// for denser changes, so that few sketches are sent in vain.
const MAX_NODES: usize = 768;

/// A guess for the first request: the top nodes are full branches in which every child differs.
const NODE_BYTES: f64 = 500.0;

/// Servers look up no more paths than this for one request. An answer that ends far short is a failure.
const MAX_HURRIED_PATHS: usize = 1024;

/// The most nodes of a request whose pages its peer may have to read. The pages of one read of our disk are then spread
/// over several peers' disks, and a cloud volume that also follows the chain reads its share in time.
const MAX_COLD_NODES: usize = 200;

impl Heal {
    /// Nodes for `peer`. A pass that `is_hurried` spends what the peer has to spare on saving round trips.
    /// It hands them out in small pieces, unless replies queue: more messages would then only add to the queue.
    pub(in crate::snap) fn take(
        &mut self,
        peer: &Capacity,
        is_hurried: bool,
        debts: &DebtQueue,
    ) -> Option<Assignment> {
        let among = self.asking(debts)?;
        let pass = self.pass.as_mut()?;
        let size = peer.urgent_bytes;
        let may_waste = is_hurried && peer.spare_bytes > 0;
        let piece = if may_waste { peer.hurried_bytes } else { size };
        let (count, each) = fit(&self.node_bytes, peer, piece);
        let mut nodes = pass.pages.take(peer.id, count, &pass.frontier);
        if nodes.is_empty() && peer.gathers && pass.frontier.is_trickling(count) {
            return None;
        }
        let is_unasked = |place: &Place| !self.prefetcher.asked().contains(place);
        let mut room = count - nodes.len();
        if pass.pages.is_cold {
            room = room.min(MAX_COLD_NODES);
        }
        let mut more = pass.take_new_to_fellows(room, among, debts);
        if more.is_empty() && nodes.is_empty() {
            more = pass.frontier.take(room, among, is_unasked);
        } else if more.is_empty() {
            more = pass.frontier.take_undisputed(room, among, is_unasked);
        }
        nodes.append(&mut more);
        if nodes.is_empty() {
            return if may_waste && peer.takes_prefetches {
                self.take_prefetches(peer)
            } else {
                None
            };
        }
        if may_waste {
            hurry(&mut nodes);
        }
        let expected = nodes.len() * each;
        let task = Task::Heal { pass: self.last_id, salt: pass.salt, nodes };
        Some(Assignment::new(task, pass.pivot, expected, size))
    }

    /// Nodes that a fellow has `healed`.
    pub(in crate::snap) fn take_from_fellow(
        &mut self,
        peer: &Capacity,
        healed: &Arc<Stock>,
        debts: &DebtQueue,
    ) -> Option<Assignment> {
        let among = self.asking(debts)?;
        let pass = self.pass.as_mut()?;
        let (count, each) = fit(&self.node_bytes, peer, peer.urgent_bytes);
        let nodes = pass.take_offered(count, among, healed, debts);
        if nodes.is_empty() {
            return None;
        }
        let expected = nodes.len() * each;
        let task = Task::Heal { pass: self.last_id, salt: pass.salt, nodes };
        Some(Assignment::new(task, pass.pivot, expected, peer.urgent_bytes))
    }

    /// Nodes that `picker` allows. A fellow has every node above the leaves that it offers.
    pub(in crate::snap) fn pick(
        &mut self,
        picker: &Picker<'_>,
        debts: &DebtQueue,
    ) -> Option<Assignment> {
        let among = self.asking(debts)?;
        let pass = self.pass.as_mut()?;
        let size = picker.peer.urgent_bytes;
        let pivot = pass.pivot;
        let piece = |(tree, path): Place| -> Piece {
            let tree = tree.account().map(|account| debts.item(&account, pivot));
            tree.unwrap_or(Item::accounts(pivot.number)).piece(path.span())
        };
        let (count, each) = fit(&self.node_bytes, picker.peer, size);
        let mut looks = 0..MAX_NODES;
        let nodes = pass.frontier.take(count, among, |place| {
            looks.next().is_some() && picker.allows_node(piece(*place), pivot)
        });
        if nodes.is_empty() {
            return None;
        }
        let pieces = nodes.iter().map(|node| piece(node.place())).collect();
        let expected = nodes.len() * each;
        let task = Task::Heal { pass: self.last_id, salt: pass.salt, nodes };
        Some(Assignment::new(task, pivot, expected, size).for_pieces(pieces))
    }

    fn take_prefetches(&mut self, peer: &Capacity) -> Option<Assignment> {
        // They must not get to a peer before the root does, which is still being sketched.
        let pass = self.pass.as_ref().filter(|pass| !pass.frontier.is_starting())?;
        let size = peer.hurried_bytes.min(peer.spare_bytes);
        let places = self.prefetcher.take(size.div_ceil(NODE_BYTES as usize));
        if places.is_empty() {
            return None;
        }
        let expected = places.len() * NODE_BYTES as usize;
        let task = Task::Prefetch { pass: self.last_id, places };
        Some(Assignment::new(task, pass.pivot, expected, peer.urgent_bytes))
    }

    pub(in crate::snap) fn release_prefetches(&mut self, pass: u64, places: &[Place]) {
        if pass == self.last_id {
            self.prefetcher.release(places);
        }
    }

    pub(in crate::snap) fn release(&mut self, pass: u64, nodes: &[HealNode]) {
        if let Some(pass) = self.current(pass) {
            for node in nodes {
                pass.pages.set_peer(&node.place(), None);
                pass.frontier.release(node);
            }
        }
    }

    /// Learns how large the answers for some nodes were.
    pub(in crate::snap) fn measure(&mut self, nodes: usize, bytes: usize) {
        self.node_bytes.add(bytes as f64, nodes as f64);
    }
}

/// How many nodes `peer` is asked for in about `bytes`, and the size of the answer for each.
fn fit(node_bytes: &Ewma, peer: &Capacity, bytes: usize) -> (usize, usize) {
    if peer.heals_by_ranges {
        return (1, 2 * HEAL_RANGE_BYTES);
    }
    node_bytes.fit(bytes, NODE_BYTES, MAX_NODES)
}

/// Hurries as many of the `nodes` as one request has room for.
fn hurry(nodes: &mut [HealNode]) {
    let mut paths: usize = nodes.iter().map(|node| node.target.paths().len()).sum();
    for node in nodes {
        paths += node.target.all_paths().len().saturating_sub(node.target.paths().len());
        node.is_hurried = paths <= MAX_HURRIED_PATHS;
    }
}

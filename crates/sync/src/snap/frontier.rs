//! The trie nodes that a heal pass knows to differ, and has yet to hear about from a peer.
//!
//! ```text
//!  unread ──▶ being sketched ──▶ free ◀──▶ asked for ──▶ closed
//!               │        ▲        ▲           │
//!               ▼        │        └─ disputed ┘
//!             cold ──▶ warm
//! ```
//!
//! A node is *sketched* before it is asked for: a job reads what the store has in its place. Nodes
//! are taken depth first, and storage before accounts, which would open more debts. So the frontier
//! stays small, and a pass that is cut short has finished whole subtrees.
//!
//! A node whose page is not cached is *cold*. It waits until the disk reads the pages of many such nodes together, and is
//! then *warm*, as are the nodes below it (see `heal/pages.rs`).
//!
//! A node is *due* if a debt waits for it: it is of storage, or leads to an account that is being confirmed. Due nodes
//! always have room to be sketched. So the others can wait for as long as there are too many debts.

mod queue;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alloy_primitives::B256;
use larkspur_trie::{NodeRef, Path, Span, Target, Tree};

use self::queue::Queue;
use crate::task::{Dispute, HealNode, MissingNode, Place};

/// Only due nodes may take the last part in this many of the room for sketches.
const DUE_ROOM_DIVISOR: usize = 4;

/// The nodes that one job sketches. That takes a few milliseconds, so even a narrow level of the
/// trie is spread over the cores.
const NODES_PER_JOB: usize = 128;

/// The disk reads between a quarter and half of the window at a time. The reads of fewer pages would seldom merge,
/// and after more it would be idle until peers have answered for them.
const LEAST_READ_DIVISOR: usize = 4;
const MOST_READ_DIVISOR: usize = 2;

/// Where every pass starts.
pub(super) const ROOT: Place = (Tree::Accounts, Path::ROOT);

/// The places of storage sort from this one on, after those of accounts.
const FIRST_STORAGE: Place = (Tree::Storage(B256::ZERO), Path::ROOT);

/// The nodes that may be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Among {
    Due,
    All,
}

/// The open nodes of one heal pass.
#[derive(Debug, Default)]
pub(super) struct Frontier {
    open: BTreeMap<Place, Open>,
    /// The open nodes of the account tree that are due.
    confirming: BTreeSet<Path>,
    /// Those that no job has been given yet.
    unread: Queue,
    /// Those that wait for the disk to read their pages, and those whose pages it has read.
    cold: Queue,
    warm: Queue,
    /// Those that are sketched, and that nobody is counted on to answer.
    free: Queue,
    /// The same for disputed nodes, which cannot share a request with the others. All are taken as if they were due.
    disputed: Queue,
    closed: u64,
}

#[derive(Debug)]
enum Open {
    Unsketched(NodeRef),
    Sketched(HealNode),
}

impl Frontier {
    pub(super) fn len(&self) -> usize {
        self.open.len()
    }

    /// How many are being sketched, or have been asked for.
    pub(super) fn under_way(&self) -> usize {
        self.sketched_count() - self.free.len() - self.disputed.len()
    }

    /// How many are being sketched, or have been.
    fn sketched_count(&self) -> usize {
        self.open.len() - self.unread.len() - self.cold.len() - self.warm.len()
    }

    pub(super) fn has_free(&self) -> bool {
        !self.free.is_empty() || !self.disputed.is_empty()
    }

    /// Whether the free nodes would not fill a request for `count`, and more than as many are on their way.
    pub(super) fn is_trickling(&self, count: usize) -> bool {
        self.disputed.is_empty()
            && self.free.len() < count.min(self.open.len() / 2)
            && self.under_way() > 0
    }

    pub(super) fn has_disputed(&self) -> bool {
        !self.disputed.is_empty()
    }

    pub(super) fn are_all_free(&self) -> bool {
        self.has_free() && self.free.len() == self.open.len()
    }

    pub(super) fn closed(&self) -> u64 {
        self.closed
    }

    /// Has accounts and their storage be taken in the order of their first bytes XOR `first_byte`. Two passes with different
    /// bytes then work on different subtrees until they have, between them, finished the least one that has both.
    pub(super) fn shuffle(&mut self, first_byte: u8) {
        for queue in [&mut self.unread, &mut self.cold, &mut self.warm, &mut self.free] {
            queue.shuffle(first_byte);
        }
    }

    pub(super) fn is_shuffled(&self) -> bool {
        self.free.is_shuffled()
    }

    pub(super) fn places(&self) -> impl Iterator<Item = &Place> {
        self.open.keys()
    }

    /// Whether the pass has yet to sketch its first node.
    pub(super) fn is_starting(&self) -> bool {
        matches!(self.open.get(&ROOT), Some(Open::Unsketched(_)))
    }

    /// The paths of the open nodes of `tree`, in order.
    pub(super) fn paths(&self, tree: Tree) -> impl Iterator<Item = &Path> {
        let from_root = self.open.range((tree, Path::ROOT)..).map(|(place, _)| place);
        from_root.take_while(move |place| place.0 == tree).map(|(_, path)| path)
    }

    /// Whether any node of `tree` at or under `path` is open.
    pub(super) fn has_open_under(&self, tree: Tree, path: &Path) -> bool {
        let next = self.open.range((tree, *path)..).next();
        next.is_some_and(|((its_tree, its_path), _)| *its_tree == tree && path.leads_to(its_path))
    }

    /// The account of the first storage tree that has open nodes.
    pub(super) fn first_storage(&self) -> Option<B256> {
        let ((tree, _), _) = self.open.range(FIRST_STORAGE..).next()?;
        tree.account()
    }

    /// The keys under the open nodes of `tree`.
    pub(super) fn spans(&self, tree: Tree) -> impl Iterator<Item = Span> {
        self.paths(tree).map(|path| path.span())
    }

    /// The keys under the open nodes that lead to accounts which are being confirmed, in order.
    pub(super) fn confirming_spans(&self) -> impl ExactSizeIterator<Item = Span> {
        self.confirming.iter().map(Path::span)
    }

    /// Opens a node, which `leads_to_debt` if it is above an account that is being confirmed.
    pub(super) fn open(&mut self, (tree, path, node): MissingNode, leads_to_debt: bool) {
        let place = (tree, path);
        if self.open.insert(place, Open::Unsketched(node)).is_some() {
            self.unqueue_unsketched(&place);
            self.free.remove(&place);
            self.disputed.remove(&place);
        }
        if leads_to_debt {
            self.confirming.insert(path);
        }
        self.unread.insert(place, self.is_due(&place));
    }

    fn unqueue_unsketched(&mut self, place: &Place) {
        for queue in [&mut self.unread, &mut self.cold, &mut self.warm] {
            queue.remove(place);
        }
    }

    /// Has an open node that is not sketched wait for its page, or go before the unread ones if that `is_read`.
    pub(super) fn queue_for_page(&mut self, place: Place, is_read: bool) {
        if matches!(self.open.get(&place), Some(Open::Unsketched(_))) {
            self.unqueue_unsketched(&place);
            let is_due = self.is_due(&place);
            let queue = if is_read { &mut self.warm } else { &mut self.cold };
            queue.insert(place, is_due);
        }
    }

    fn is_due(&self, (tree, path): &Place) -> bool {
        *tree != Tree::Accounts || self.confirming.contains(path)
    }

    /// Closes a node, and returns it if it was open and sketched.
    pub(super) fn close(&mut self, place: Place) -> Option<HealNode> {
        if place.0 == Tree::Accounts {
            self.confirming.remove(&place.1);
        }
        match self.open.remove(&place)? {
            Open::Sketched(node) => {
                let set = if node.dispute.is_some() { &mut self.disputed } else { &mut self.free };
                set.remove(&place);
                self.closed += 1;
                Some(node)
            }
            Open::Unsketched(_) => {
                self.unqueue_unsketched(&place);
                None
            }
        }
    }

    /// The unread nodes for the next job to sketch, if there is room for any. Only `max_sketched` may be past that stage.
    pub(super) fn next_unread(&mut self, max_sketched: usize) -> Vec<MissingNode> {
        let used = |among| self.sketched_count() + self.cold.count(among) + self.warm.count(among);
        let Some(among) = room_for_job(used, max_sketched) else { return Vec::new() };
        let places = self.unread.pop_first(NODES_PER_JOB, among, |_| true);
        self.missing_at(places)
    }

    /// The same for warm nodes.
    pub(super) fn next_warm(&mut self, max_sketched: usize) -> Vec<MissingNode> {
        let used = |_| self.sketched_count();
        let Some(among) = room_for_job(used, max_sketched) else { return Vec::new() };
        let places = self.warm.pop_first(NODES_PER_JOB, among, |_| true);
        self.missing_at(places)
    }

    /// The cold nodes whose pages the disk should read next, if a `window` has room for enough of them. The window also
    /// has the nodes that are further on, and the `unwritten` leaves.
    pub(super) fn next_cold(
        &mut self,
        window: usize,
        unwritten: usize,
        among: Among,
    ) -> Vec<MissingNode> {
        let used = self.warm.count(among) + self.free.count(among) + self.under_way() + unwritten;
        let room = window.saturating_sub(used);
        if room < self.cold.count(among).min(window / LEAST_READ_DIVISOR) {
            return Vec::new();
        }
        let places = self.cold.pop_first(room.min(window / MOST_READ_DIVISOR), among, |_| true);
        self.missing_at(places)
    }

    fn missing_at(&self, places: Vec<Place>) -> Vec<MissingNode> {
        let missing = |place @ (tree, path): Place| match self.open[&place] {
            Open::Unsketched(node) => (tree, path, node),
            Open::Sketched(_) => unreachable!("a node that waits for its sketch has none"),
        };
        places.into_iter().map(missing).collect()
    }

    pub(super) fn on_sketched(&mut self, target: Target) {
        let place = (target.tree, target.path);
        if let Some(open @ Open::Unsketched(_)) = self.open.get_mut(&place) {
            *open = Open::Sketched(HealNode {
                target: Arc::new(target),
                dispute: None,
                is_hurried: false,
            });
            self.unqueue_unsketched(&place);
            self.free.insert(place, self.is_due(&place));
        }
    }

    /// The node that is open at `place`, if it has been sketched.
    pub(super) fn sketched(&self, place: &Place) -> Option<&Target> {
        match self.open.get(place)? {
            Open::Sketched(node) => Some(&node.target),
            Open::Unsketched(_) => None,
        }
    }

    /// The same as a request would have it, unless it is disputed.
    pub(super) fn undisputed(&self, place: &Place) -> Option<HealNode> {
        match self.open.get(place)? {
            Open::Sketched(node @ HealNode { dispute: None, .. }) => Some(node.clone()),
            _ => None,
        }
    }

    /// Counts a free node as asked for, until it is [released](Self::release).
    pub(super) fn set_aside(&mut self, place: &Place) {
        self.free.remove(place);
    }

    /// All open nodes that have been sketched.
    pub(super) fn all_sketched(&self) -> impl Iterator<Item = &Target> + Clone {
        self.open.keys().filter_map(|place| self.sketched(place))
    }

    /// Takes up to `most` nodes for one request, of those that are `suitable`. Disputed ones are
    /// a round trip late, and go first.
    pub(super) fn take(
        &mut self,
        most: usize,
        among: Among,
        suitable: impl FnMut(&Place) -> bool,
    ) -> Vec<HealNode> {
        let set = if self.disputed.is_empty() { &mut self.free } else { &mut self.disputed };
        let places = set.pop_first(most, among, suitable);
        self.nodes_at(places)
    }

    /// The same, of the nodes that are not disputed.
    pub(super) fn take_undisputed(
        &mut self,
        most: usize,
        among: Among,
        suitable: impl FnMut(&Place) -> bool,
    ) -> Vec<HealNode> {
        let places = self.free.pop_first(most, among, suitable);
        self.nodes_at(places)
    }

    fn nodes_at(&self, places: Vec<Place>) -> Vec<HealNode> {
        let sketched = |place| match &self.open[&place] {
            Open::Sketched(node) => node.clone(),
            Open::Unsketched(_) => unreachable!("a free node has a sketch"),
        };
        places.into_iter().map(sketched).collect()
    }

    /// Closes the free roots of the storage trees of which we have only a few leaves, and returns their accounts.
    pub(super) fn close_small_trees(&mut self) -> Vec<B256> {
        let is_small = |place: &&Place| {
            place.1 == Path::ROOT
                && **place != ROOT
                && self.sketched(place).is_some_and(|it| it.local.is_of_leaves())
        };
        let roots = Vec::from_iter(self.free.iter().filter(is_small).copied());
        for root in &roots {
            self.close(*root);
        }
        roots.into_iter().filter_map(|(tree, _)| tree.account()).collect()
    }

    /// Frees a node that was asked for, unless it has been closed or disputed since.
    pub(super) fn release(&mut self, asked: &HealNode) {
        let place = asked.place();
        match (self.open.get(&place), &asked.dispute) {
            (Some(Open::Sketched(HealNode { dispute: None, .. })), _) => {
                self.free.insert(place, self.is_due(&place));
            }
            (Some(Open::Sketched(_)), Some(_)) => self.disputed.insert(place, true),
            _ => {}
        }
    }

    /// Queues a node to be asked for again as plain trie nodes, because a diff of it did not
    /// verify. A diff can only be judged by the sketch that it answered, so that must still be the
    /// node's.
    pub(super) fn dispute(&mut self, target: &Arc<Target>, dispute: Dispute) {
        let place = (target.tree, target.path);
        if let Some(Open::Sketched(node @ HealNode { dispute: None, .. })) =
            self.open.get_mut(&place)
            && Arc::ptr_eq(&node.target, target)
        {
            node.dispute = Some(dispute);
            self.free.remove(&place);
            self.disputed.insert(place, true);
        }
    }
}

/// Which nodes one more job may sketch, given how much of the room would be `used` by those.
fn room_for_job(used: impl Fn(Among) -> usize, max_sketched: usize) -> Option<Among> {
    if used(Among::All) + NODES_PER_JOB + max_sketched / DUE_ROOM_DIVISOR <= max_sketched {
        return Some(Among::All);
    }
    (used(Among::Due) + NODES_PER_JOB <= max_sketched).then_some(Among::Due)
}

//! What a joiner keeps for the fellows that it passes pieces on to.
//!
//! They move to a new pivot a little before or after it does. So the local tree stays readable as it was
//! when its last pivots were left. Such a view is never a held root, and is given up whenever those would be.

use std::collections::VecDeque;

use larkspur_trie::VerifiedNodes;

use super::view::View;
use crate::index::Version;

/// The pivots that are remembered: the present one, and two that have been left.
const PIVOTS: usize = 3;

/// A pivot is left again after ranges of it have come late. A node that is in no view costs a look into each.
const VIEWS_PER_PIVOT: usize = 6;

/// All that may have a node which is named by its hash.
#[derive(Debug)]
pub struct Sources {
    /// The held roots, newest first.
    pub complete: Vec<View>,
    /// The local tree as it is, and as it was at earlier pivots. An account's storage there may be incomplete.
    pub partial: Vec<View>,
    /// Nodes that have been verified, but of which the store may have only a part.
    pub nodes: Option<VerifiedNodes>,
}

#[derive(Debug, Default)]
pub(super) struct Sharing {
    /// Oldest first.
    pivots: VecDeque<Pivot>,
    nodes: Option<VerifiedNodes>,
}

#[derive(Debug)]
struct Pivot {
    number: u64,
    /// Whether the local tree has leaves of it that are in none of its views.
    is_present: bool,
    /// The local tree each time that it left this pivot, oldest first.
    views: Vec<View>,
}

impl Sharing {
    pub(super) fn add(&mut self, number: u64, nodes: VerifiedNodes) {
        self.nodes = Some(nodes);
        self.add_pivot(number);
    }

    /// Takes in a `view` that an earlier run had of pivot `number`.
    pub(super) fn restore(&mut self, number: u64, view: &View) {
        self.add_pivot(number);
        self.return_to(number);
        self.leave_pivots_before(u64::MAX, view);
    }

    fn add_pivot(&mut self, number: u64) {
        if self.pivots.iter().all(|pivot| pivot.number != number) {
            if self.pivots.len() == PIVOTS {
                self.pivots.pop_front();
            }
            self.pivots.push_back(Pivot { number, is_present: true, views: Vec::new() });
        }
    }

    pub(super) fn return_to(&mut self, number: u64) {
        if let Some(pivot) = self.pivots.iter_mut().find(|pivot| pivot.number == number) {
            pivot.is_present = true;
        }
    }

    /// Returns the newest pivot that `working` has become a view of.
    pub(super) fn leave_pivots_before(&mut self, next: u64, working: &View) -> Option<u64> {
        let mut newest = None;
        for pivot in self.pivots.iter_mut().filter(|it| it.number < next && it.is_present) {
            pivot.is_present = false;
            // The first has nearly all that there was of this pivot.
            if pivot.views.len() == VIEWS_PER_PIVOT {
                pivot.views.remove(1);
            }
            pivot.views.push(working.clone());
            newest = newest.max(Some(pivot.number));
        }
        newest
    }

    /// Drops the views of an earlier run, unless this one shares too. Nothing else would replace them.
    pub(super) fn drop_unless_shared(&mut self) {
        if self.nodes.is_none() {
            self.pivots.clear();
        }
    }

    /// Forgets the pivots before the window of a node that has synced, and with the last of them the nodes.
    pub(super) fn expire(&mut self, oldest: u64) {
        self.pivots.retain(|pivot| pivot.number >= oldest);
        if self.pivots.is_empty() {
            self.nodes = None;
        }
    }

    pub(super) fn drop_views_before(&mut self, version: Version) {
        for pivot in &mut self.pivots {
            pivot.views.retain(|view| view.version() >= version);
        }
    }

    /// The newest pivot's first.
    pub(super) fn views(&self) -> impl Iterator<Item = &View> {
        self.pivots.iter().rev().flat_map(|pivot| &pivot.views)
    }

    pub(super) fn nodes(&self) -> Option<&VerifiedNodes> {
        self.nodes.as_ref()
    }
}

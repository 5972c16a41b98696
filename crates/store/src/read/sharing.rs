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
    /// By number, oldest first.
    pivots: VecDeque<(u64, Pivot)>,
    nodes: Option<VerifiedNodes>,
}

#[derive(Debug)]
enum Pivot {
    /// The local tree is still at it.
    Present,
    Left(View),
    /// Its view cost too much memory or room.
    GivenUp,
}

impl Sharing {
    pub(super) fn add(&mut self, number: u64, nodes: VerifiedNodes) {
        self.nodes = Some(nodes);
        if self.pivots.iter().all(|(known, _)| *known != number) {
            if self.pivots.len() == PIVOTS {
                self.pivots.pop_front();
            }
            self.pivots.push_back((number, Pivot::Present));
        }
    }

    pub(super) fn leave_pivots_before(&mut self, next: u64, working: &View) {
        for (number, pivot) in &mut self.pivots {
            if *number < next && matches!(pivot, Pivot::Present) {
                *pivot = Pivot::Left(working.clone());
            }
        }
    }

    /// Forgets the pivots before the window of a node that has synced, and with the last of them the nodes.
    pub(super) fn expire(&mut self, oldest: u64) {
        self.pivots.retain(|(number, _)| *number >= oldest);
        if self.pivots.is_empty() {
            self.nodes = None;
        }
    }

    pub(super) fn drop_views_before(&mut self, version: Version) {
        for (_, pivot) in &mut self.pivots {
            if matches!(pivot, Pivot::Left(view) if view.version() < version) {
                *pivot = Pivot::GivenUp;
            }
        }
    }

    /// Newest first.
    pub(super) fn views(&self) -> impl Iterator<Item = &View> {
        self.pivots.iter().rev().filter_map(|(_, pivot)| match pivot {
            Pivot::Left(view) => Some(view),
            Pivot::Present | Pivot::GivenUp => None,
        })
    }

    pub(super) fn nodes(&self) -> Option<&VerifiedNodes> {
        self.nodes.as_ref()
    }
}

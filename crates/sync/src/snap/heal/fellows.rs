//! Nodes that heal to one pivot pass on the subtrees that they have finished.
//!
//! Each goes through the keys in an order of its own, and tells the others which cells are done. They ask it for
//! diffs by hash, so it does not matter which root each has come from. A server is asked first for what no fellow
//! has or is fetching. It is then asked for the rest too, so no false hint can hold a heal back.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::B256;
use larkspur_trie::{HealedSpan, Span, Tree};
use larkspur_wire::{Cells, MAX_PARTS, Part};

use super::{Heal, Pass};
use crate::crowd::{Item, Offer, Stock, union};
use crate::snap::debts::DebtQueue;
use crate::snap::frontier::{Among, ROOT};
use crate::snap::ranges::Ranges;
use crate::task::{HealNode, Pivot, Place};

/// A storage tree with this many open nodes is offered by its own cells. Any other is offered once it is finished.
const LARGE_TREE_NODES: usize = 12;

/// A pass may be given up for the sake of trade until it has been through this share of the accounts.
const BEGUN_SHARE: f64 = 0.25;

/// A node of this depth lies within one cell. Its parent has four, and is left to a fellow that is at work in any of them.
const CELL_DEPTH: usize = 3;

/// What a pass keeps for its fellows' sake.
#[derive(Debug, Default)]
pub(super) struct Fellows {
    stocks: Vec<Arc<Stock>>,
    /// The storage trees that have been offered by their own cells, and are not finished.
    large_trees: BTreeMap<B256, Part>,
    /// The cells of accounts that servers have been asked for, and those of them that have not been announced.
    brought: Cells,
    untold: Cells,
}

impl Heal {
    /// Notes what the peers that heal to the same pivot have finished. Once there are any, the pass goes on from
    /// the keys that begin with `first_byte`.
    pub(in crate::snap) fn set_fellows(&mut self, stocks: Vec<Arc<Stock>>, first_byte: u8) {
        let Some(pass) = &mut self.pass else { return };
        if !stocks.is_empty() {
            pass.frontier.shuffle(first_byte);
        }
        pass.fellows.stocks = stocks;
    }

    pub(crate) fn has_fellows(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| !pass.fellows.stocks.is_empty())
    }

    /// Whether little would be lost with the pass, if there is one.
    pub(crate) fn has_hardly_begun(&self) -> bool {
        self.pass.is_none() || self.share_done() < BEGUN_SHARE
    }

    /// The cells that the store has as they are at the pivot.
    pub(in crate::snap) fn offer(&mut self, accounts: &Ranges, debts: &DebtQueue) -> Option<Offer> {
        let pass = self.pass.as_mut()?;
        let mut open: BTreeMap<Tree, Vec<Span>> = BTreeMap::new();
        for (tree, path) in pass.frontier.places() {
            open.entry(*tree).or_default().push(path.span());
        }
        let large_trees = &mut pass.fellows.large_trees;
        for (tree, spans) in &open {
            if let Some(account) = tree.account()
                && spans.len() >= LARGE_TREE_NODES
                && large_trees.len() < MAX_PARTS - 2
            {
                large_trees.insert(account, debts.item(&account, pass.pivot).part);
            }
        }
        let writing = pass.progress.iter().flat_map(|progress| &progress.written).copied();
        for (tree, span) in pass.unwritten.iter().map(HealedSpan::place).chain(writing) {
            open.entry(tree).or_default().push(span);
        }
        let done = |tree: Tree, ranges: &Ranges| {
            let spans = open.get(&tree).map_or(&[][..], Vec::as_slice);
            !(Cells::touching(spans) | Cells::touching(ranges.open().spans()))
        };
        let finished = large_trees.extract_if(.., |account, _| debts.healing(account).is_none());
        let finished = finished.map(|(_, part)| part).collect();
        let accounts = done(Tree::Accounts, accounts);
        let owing = debts.owing_cells(&large_trees.keys().copied().collect());
        let mut cells = vec![(Part::ACCOUNTS, accounts), (Part::PAID, accounts & !owing)];
        for (account, part) in large_trees.iter() {
            if let Some(ranges) = debts.healing(account) {
                cells.push((*part, done(Tree::Storage(*account), ranges)));
            }
        }
        let untold = std::mem::take(&mut pass.fellows.untold);
        let fetching = if untold.is_empty() { Vec::new() } else { vec![(Part::ACCOUNTS, untold)] };
        Some(Offer { pivot: pass.pivot.number, cells, finished, fetching })
    }
}

impl Pass {
    /// Takes up to `most` of the nodes that a fellow has `healed`.
    pub(super) fn take_offered(
        &mut self,
        most: usize,
        among: Among,
        healed: &Arc<Stock>,
        debts: &DebtQueue,
    ) -> Vec<HealNode> {
        if self.fellows.stocks.is_empty() {
            return Vec::new();
        }
        let is_offered = offered_by(std::slice::from_ref(healed), self.pivot, debts);
        self.frontier.take_undisputed(most, among, is_offered)
    }

    /// Takes up to `most` nodes for a server, if there are fellows. Whoever brings an account also brings its
    /// storage, and only a large tree is everybody's work.
    pub(super) fn take_new_to_fellows(
        &mut self,
        most: usize,
        among: Among,
        debts: &DebtQueue,
    ) -> Vec<HealNode> {
        let Fellows { stocks, brought, untold, .. } = &mut self.fellows;
        if stocks.is_empty() || self.frontier.has_disputed() {
            return Vec::new();
        }
        let accounts = Item::accounts(self.pivot.number);
        let theirs = union(stocks, |stock| stock.covered(accounts)) & !*brought;
        let of_small_trees = theirs & !union(stocks, Stock::large_owners);
        let is_theirs = |(tree, path): &Place| match tree.account() {
            Some(account) => of_small_trees.contains(Cells::number(&account)),
            None => {
                path.depth() >= CELL_DEPTH - 1
                    && !(theirs & Cells::touching(&[path.span()])).is_empty()
            }
        };
        let mut is_offered = offered_by(stocks, self.pivot, debts);
        let nodes =
            self.frontier.take_undisputed(most, among, |it| !is_theirs(it) && !is_offered(it));
        for (tree, path) in nodes.iter().map(HealNode::place) {
            if tree == Tree::Accounts && path.depth() >= CELL_DEPTH {
                let cell = Cells::touching(&[path.span()]);
                *untold = *untold | (cell & !*brought);
                *brought = *brought | cell;
            }
        }
        nodes
    }
}

/// Tells whether one of `stocks` has all that is under a place. It is quick if the places of a tree come together.
fn offered_by(
    stocks: &[Arc<Stock>],
    pivot: Pivot,
    debts: &DebtQueue,
) -> impl FnMut(&Place) -> bool {
    let accounts = Item::accounts(pivot.number);
    let reached = union(stocks, |stock| stock.offered(accounts) | stock.large_owners());
    let mut last_tree = None;
    let mut offers = Vec::new();
    move |place @ &(tree, path)| {
        if !reached.contains(Cells::number(&tree.account().unwrap_or(*path.first_key()))) {
            return false;
        }
        if last_tree.replace(tree) != Some(tree) {
            let storage = tree.account().map(|account| debts.item(&account, pivot));
            let item = storage.unwrap_or(accounts);
            offers.clear();
            offers.extend(stocks.iter().map(|it| it.offered(item)).filter(|it| !it.is_empty()));
        }
        if offers.is_empty() || *place == ROOT {
            return false;
        }
        let cells = Cells::touching(&[path.span()]);
        offers.iter().any(|offered| *offered & cells == cells)
    }
}

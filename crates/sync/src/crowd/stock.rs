//! What one peer's `Have` messages add up to.

use std::ops::RangeInclusive;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_trie::Span;
use larkspur_wire::{Cells, Have, Part};

use super::KEPT_PIVOTS;
use super::parts::Parts;

/// A fellow's word that it is fetching something counts for once to twice this long, and so does its
/// refusal of something that it had offered. The time that a server takes to reply is added.
const GENERATION: Duration = Duration::from_millis(1500);

/// Something that is downloaded: the accounts, one storage tree or one code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Item {
    pub part: Part,
    /// The cell of an account that names it.
    pub owner: Option<u16>,
    /// The number of the pivot that it is wanted at. Code is the same at all.
    pivot: Option<u64>,
}

/// The cells of an item that a request is for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Piece {
    pub item: Item,
    pub cells: Cells,
}

impl Item {
    pub(crate) fn accounts(pivot: u64) -> Self {
        Self { part: Part::ACCOUNTS, owner: None, pivot: Some(pivot) }
    }

    pub(crate) fn tree(account: &B256, root: &B256, pivot: u64) -> Self {
        let owner = Some(Cells::number(account));
        Self { part: Part::tree(account, root), owner, pivot: Some(pivot) }
    }

    pub(crate) fn code(hash: &B256, owner: u16) -> Self {
        Self { part: Part::code(hash), owner: Some(owner), pivot: None }
    }

    pub(crate) fn piece(self, span: Span) -> Piece {
        Piece { item: self, cells: Cells::touching(&[span]) }
    }
}

/// One peer's hints.
#[derive(Clone, Debug, Default)]
pub(crate) struct Stock {
    is_joining: bool,
    pivot: Option<u64>,
    has: Parts,
    account_cells: usize,
    /// The pivots that it has left and still serves, newest first, and what it had at the first of those.
    earlier_pivots: Vec<u64>,
    had: Parts,
    /// These two have a newer generation and an older one.
    fetching: [Parts; 2],
    refused: [Parts; 2],
    generation_began: Duration,
    /// When it last named anything that it has.
    grown_at: Duration,
    /// The cell of accounts that it has last said it is fetching, in a message that offered nothing.
    place: Option<u16>,
}

impl Stock {
    pub(crate) fn is_joining(&self) -> bool {
        self.is_joining
    }

    pub(crate) fn pivot(&self) -> Option<u64> {
        self.pivot
    }

    pub(crate) fn has_had_pivot(&self, number: u64) -> bool {
        self.pivot == Some(number) || self.earlier_pivots.contains(&number)
    }

    pub(crate) fn grown_at(&self) -> Duration {
        self.grown_at
    }

    /// Where it is, if it is in a convoy.
    pub(crate) fn place(&self) -> Option<u16> {
        self.place
    }

    /// How many cells of accounts it offers.
    pub(crate) fn account_cells(&self) -> usize {
        self.account_cells
    }

    /// The cells of the accounts whose trees it is downloading.
    pub(crate) fn large_owners(&self) -> Cells {
        let accounts = self.has.partial().filter_map(|(part, _)| part.account());
        Cells::touching(&Vec::from_iter(accounts.map(Span::only)))
    }

    pub(crate) fn on_have(&mut self, have: Have, now: Duration) {
        self.is_joining = have.is_joining;
        self.place = match (&have.fetching[..], have.cells.is_empty()) {
            ([(Part::ACCOUNTS, cells)], true) => cells.numbers().next(),
            _ => None,
        };
        if have.pivot.is_some() {
            if let Some(left) = std::mem::replace(&mut self.pivot, have.pivot) {
                self.earlier_pivots.insert(0, left);
                self.earlier_pivots.truncate(KEPT_PIVOTS);
            }
            self.had = self.has.take_cells();
        }
        if !have.whole.is_empty() || have.cells.iter().any(|(_, cells)| !cells.is_empty()) {
            self.grown_at = now;
        }
        have.fetching.into_iter().for_each(|(part, cells)| self.fetching[0].add(part, cells));
        have.whole.into_iter().for_each(|part| self.has.add_whole(part));
        for (part, cells) in have.cells {
            // It asked for all of a tree, and that has proved too large for one reply.
            self.fetching.iter_mut().for_each(|parts| parts.remove_if_all(part));
            self.has.add(part, cells);
        }
        self.account_cells = self.has.get(Part::ACCOUNTS.versions()).map_or(0, |cells| cells.len());
    }

    pub(crate) fn on_refused(&mut self, pieces: &[Piece]) {
        for piece in pieces {
            match piece.cells {
                Cells::ALL => self.refused[0].add_whole(piece.item.part),
                cells => self.refused[0].add(piece.item.part, cells),
            }
        }
    }

    pub(crate) fn needs_ageing(&self, server_time: Duration, now: Duration) -> bool {
        now >= self.generation_began + GENERATION + server_time
    }

    /// Forgets what it was fetching, and what it refused, a while ago.
    pub(crate) fn age(&mut self, now: Duration) {
        self.generation_began = now;
        self.fetching[1] = std::mem::take(&mut self.fetching[0]);
        self.refused[1] = std::mem::take(&mut self.refused[0]);
    }

    /// Forgets what it had when it finished.
    pub(crate) fn expire(&mut self) {
        *self = Self { pivot: self.pivot, grown_at: self.grown_at, ..Self::default() };
    }

    /// The cells of `item` that it may be asked for.
    pub(crate) fn offered(&self, item: Item) -> Cells {
        let at = |pivot: Option<u64>, parts: &Parts| {
            let is_at_pivot = item.pivot.is_none() || item.pivot == pivot;
            match parts.get(item.part..=item.part) {
                // A tree's name has its root in it, and so holds at any pivot.
                Some(cells) if is_at_pivot || item.owner.is_some() => cells,
                None if is_at_pivot && !parts.has_cells_of(item.part) => paid(parts, item),
                _ => Cells::NONE,
            }
        };
        let cells = at(self.pivot, &self.has) | at(self.earlier_pivots.first().copied(), &self.had);
        if cells.is_empty() { cells } else { cells & !recent(&self.refused, item.part..=item.part) }
    }

    /// The cells of `item` that it has at any pivot.
    pub(super) fn held(&self, item: Item) -> Cells {
        let within =
            |parts: &Parts| parts.get(item.part.versions()).unwrap_or_else(|| paid(parts, item));
        within(&self.has) | within(&self.had)
    }

    /// Those, and the ones that it is fetching.
    pub(crate) fn covered(&self, item: Item) -> Cells {
        self.held(item) | recent(&self.fetching, item.part.versions())
    }
}

/// All cells if `parts` say that the owner of `item` owes nothing, and otherwise none.
fn paid(parts: &Parts, item: Item) -> Cells {
    if item.owner.is_some_and(|owner| parts.is_paid(owner)) { Cells::ALL } else { Cells::NONE }
}

fn recent(generations: &[Parts; 2], names: RangeInclusive<Part>) -> Cells {
    let cells = generations.iter().filter_map(|parts| parts.get(names.clone()));
    cells.fold(Cells::NONE, |all, cells| all | cells)
}

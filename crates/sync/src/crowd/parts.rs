//! The cells that one peer has named, of any parts of the state, in bounded memory.

use std::collections::VecDeque;
use std::mem::take;
use std::ops::{Range, RangeInclusive};

use larkspur_wire::{Cells, MAX_PARTS, MAX_WHOLE_PARTS, Part};

/// Parts with their cells. It never takes more than about 100 kB.
#[derive(Clone, Debug, Default)]
pub(super) struct Parts {
    /// The parts of which some cells have been named, and those cells. Each choice of a piece looks into all
    /// fellows' parts hundreds of times, so these and the whole ones are sorted arrays.
    partial: Vec<Part>,
    cells: Vec<Cells>,
    whole: Vec<Part>,
    /// The whole ones, oldest first.
    order: VecDeque<Part>,
}

impl Parts {
    /// Adds `cells` of `part`.
    pub(super) fn add(&mut self, part: Part, cells: Cells) {
        match self.partial.binary_search(&part) {
            Ok(at) => self.cells[at] = self.cells[at] | cells,
            // A sender names other trees as it goes on, and does not take the earlier ones back.
            Err(at) if self.partial.len() < 2 * MAX_PARTS => {
                self.partial.insert(at, part);
                self.cells.insert(at, cells);
            }
            Err(_) => {}
        }
    }

    pub(super) fn add_whole(&mut self, part: Part) {
        self.remove_cells(part, |_| true);
        if let Err(at) = self.whole.binary_search(&part) {
            self.whole.insert(at, part);
            self.order.push_back(part);
        }
        if let Some(oldest) = self.order.pop_front_if(|_| self.whole.len() > MAX_WHOLE_PARTS) {
            self.whole.drain(find(&self.whole, &(oldest..=oldest)));
        }
    }

    pub(super) fn remove_if_all(&mut self, part: Part) {
        self.remove_cells(part, |cells| cells == Cells::ALL);
    }

    fn remove_cells(&mut self, part: Part, is_due: impl Fn(Cells) -> bool) {
        if let Ok(at) = self.partial.binary_search(&part)
            && is_due(self.cells[at])
        {
            self.partial.remove(at);
            self.cells.remove(at);
        }
    }

    /// Takes out all but the whole parts.
    pub(super) fn take_cells(&mut self) -> Self {
        Self { partial: take(&mut self.partial), cells: take(&mut self.cells), ..Self::default() }
    }

    /// The cells of these `parts`, if any has been named.
    pub(super) fn get(&self, parts: RangeInclusive<Part>) -> Option<Cells> {
        if !find(&self.whole, &parts).is_empty() {
            return Some(Cells::ALL);
        }
        self.cells[find(&self.partial, &parts)].iter().copied().reduce(|all, cells| all | cells)
    }

    /// Whether `cell` is among the [paid](Part::PAID) ones.
    pub(super) fn is_paid(&self, cell: u16) -> bool {
        self.partial.binary_search(&Part::PAID).is_ok_and(|at| self.cells[at].contains(cell))
    }

    /// Whether only some cells of a version of `part` have been named.
    pub(super) fn has_cells_of(&self, part: Part) -> bool {
        !find(&self.partial, &part.versions()).is_empty()
    }

    pub(super) fn partial(&self) -> impl Iterator<Item = (Part, Cells)> {
        self.partial.iter().copied().zip(self.cells.iter().copied())
    }

    pub(super) fn whole(&self) -> impl Iterator<Item = Part> {
        self.order.iter().copied()
    }
}

/// Where the `wanted` parts are among the `sorted` ones.
fn find(sorted: &[Part], wanted: &RangeInclusive<Part>) -> Range<usize> {
    let start = sorted.partition_point(|part| part < wanted.start());
    start..start + sorted[start..].iter().take_while(|part| *part <= wanted.end()).count()
}

#[cfg(test)]
mod tests {
    use alloy_primitives::U256;

    use super::*;

    #[test]
    fn a_peer_that_names_parts_without_end_takes_bounded_memory_and_its_newest_whole_ones_count() {
        let (mut parts, part) =
            (Parts::default(), |it: u64| Part::code(&(U256::from(it) << 232_usize).into()));
        for number in 1..50_000 {
            parts.add(part(2 * number), Cells::NONE);
            parts.add_whole(part(2 * number + 1));
        }
        assert_eq!((parts.partial.len(), parts.whole.len()), (2 * MAX_PARTS, MAX_WHOLE_PARTS));
        assert_eq!([3, 99_999].map(|it| parts.get(part(it).versions())), [None, Some(Cells::ALL)]);
    }
}

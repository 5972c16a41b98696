//! The cells that one peer has named, of any parts of the state, in bounded memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use larkspur_wire::{Cells, MAX_PARTS, MAX_WHOLE_PARTS, Part};

/// Parts with their cells. It never takes more than about 100 kB.
#[derive(Clone, Debug, Default)]
pub(super) struct Parts {
    partial: BTreeMap<Part, Cells>,
    whole: BTreeSet<Part>,
    /// The whole ones, oldest first.
    order: VecDeque<Part>,
}

impl Parts {
    /// Adds `cells` of `part`.
    pub(super) fn add(&mut self, part: Part, cells: Cells) {
        let had = self.partial.get(&part).copied().unwrap_or_default();
        // A sender names other trees as it goes on, and does not take the earlier ones back.
        if self.partial.len() < 2 * MAX_PARTS || self.partial.contains_key(&part) {
            self.partial.insert(part, had | cells);
        }
    }

    pub(super) fn add_whole(&mut self, part: Part) {
        self.partial.remove(&part);
        if self.whole.insert(part) {
            self.order.push_back(part);
        }
        if let Some(oldest) = self.order.pop_front_if(|_| self.whole.len() > MAX_WHOLE_PARTS) {
            self.whole.remove(&oldest);
        }
    }

    pub(super) fn remove_if_all(&mut self, part: Part) {
        if self.partial.get(&part) == Some(&Cells::ALL) {
            self.partial.remove(&part);
        }
    }

    /// Takes out all but the whole parts.
    pub(super) fn take_cells(&mut self) -> Self {
        Self { partial: std::mem::take(&mut self.partial), ..Self::default() }
    }

    /// The cells of these `parts`, if any has been named.
    pub(super) fn get(&self, parts: RangeInclusive<Part>) -> Option<Cells> {
        if self.whole.range(parts.clone()).next().is_some() {
            return Some(Cells::ALL);
        }
        self.partial.range(parts).map(|(_, cells)| *cells).reduce(|all, cells| all | cells)
    }

    /// Whether only some cells of a version of `part` have been named.
    pub(super) fn has_cells_of(&self, part: Part) -> bool {
        self.partial.range(part.versions()).next().is_some()
    }

    pub(super) fn partial(&self) -> impl Iterator<Item = (Part, Cells)> {
        self.partial.iter().map(|(part, cells)| (*part, *cells))
    }

    pub(super) fn whole(&self) -> impl Iterator<Item = Part> {
        self.order.iter().copied()
    }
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

//! Sets of cells. A cell is one of 1,024 equal parts of a tree's keys.
//!
//! Their number is the same for a tree of any size, so what a joiner says of its download stays small.

use std::ops::{BitAnd, BitOr, Not, Range};

use alloy_primitives::B256;
use larkspur_trie::Span;

use crate::Malformed;

/// How many cells a tree has. A download in random order leaves a quarter as many gaps.
pub const CELLS: u16 = 1 << CELL_BITS;
const CELL_BITS: u32 = 10;

const WORDS: usize = CELLS as usize / 64;
const BITMAP_BYTES: usize = WORDS * 8;

/// Some of a tree's cells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cells([u64; WORDS]);

impl Cells {
    /// No cell.
    pub const NONE: Self = Self([0; WORDS]);
    /// Every cell.
    pub const ALL: Self = Self([u64::MAX; WORDS]);

    /// The number of the cell that has `key`.
    pub fn number(key: &B256) -> u16 {
        u16::from_be_bytes([key[0], key[1]]) >> (16 - CELL_BITS)
    }

    /// The keys of the cells with these `numbers`, of which there is at least one.
    pub fn span(numbers: Range<u16>) -> Span {
        let mut span = Span::ALL;
        let shift = 16 - CELL_BITS;
        span.first[..2].copy_from_slice(&(numbers.start << shift).to_be_bytes());
        span.last[..2].copy_from_slice(&(numbers.end << shift).wrapping_sub(1).to_be_bytes());
        span
    }

    /// The cells that have any key of `spans`.
    pub fn touching(spans: &[Span]) -> Self {
        let mut cells = Self::NONE;
        for span in spans {
            cells.insert(Self::number(&span.first)..Self::number(&span.last) + 1);
        }
        cells
    }

    fn insert(&mut self, numbers: Range<u16>) {
        let mut at = usize::from(numbers.start);
        let end = usize::from(numbers.end);
        while at < end {
            let count = (64 - at % 64).min(end - at);
            self.0[at / 64] |= (u64::MAX >> (64 - count)) << (at % 64);
            at += count;
        }
    }

    /// Whether it has the cell of this `number`.
    pub fn contains(&self, number: u16) -> bool {
        self.0.get(usize::from(number / 64)).is_some_and(|word| word >> (number % 64) & 1 == 1)
    }

    /// Whether it has no cell.
    pub fn is_empty(&self) -> bool {
        *self == Self::NONE
    }

    /// How many cells it has.
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// The numbers of its cells, ascending.
    pub fn numbers(self) -> impl Iterator<Item = u16> {
        (0..).zip(self.0).flat_map(|(index, mut word): (u16, u64)| {
            std::iter::from_fn(move || {
                let lowest = word.trailing_zeros() as u16;
                word &= word.checked_sub(1)?;
                Some(index * 64 + lowest)
            })
        })
    }

    /// The start and the end of each run, or a bitmap if that is no longer.
    pub(crate) fn to_bytes(self) -> Vec<u8> {
        let had_last = |at: u16| at > 0 && self.contains(at - 1);
        let edges = (0..=CELLS).filter(|at| self.contains(*at) != had_last(*at));
        let runs: Vec<u8> = edges.flat_map(u16::to_be_bytes).collect();
        if runs.len() < BITMAP_BYTES {
            return runs;
        }
        self.0.into_iter().flat_map(u64::to_le_bytes).collect()
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut cells = Self::NONE;
        if bytes.len() == BITMAP_BYTES {
            for (word, bytes) in cells.0.iter_mut().zip(bytes.as_chunks().0) {
                *word = u64::from_le_bytes(*bytes);
            }
            return Ok(cells);
        }
        let (runs, rest) = bytes.as_chunks();
        if bytes.len() > BITMAP_BYTES || !rest.is_empty() {
            return Err(Malformed);
        }
        for &[a, b, c, d] in runs {
            let run = u16::from_be_bytes([a, b])..u16::from_be_bytes([c, d]);
            if run.is_empty() || run.end > CELLS {
                return Err(Malformed);
            }
            cells.insert(run);
        }
        Ok(cells)
    }
}

impl BitAnd for Cells {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] & other.0[at]))
    }
}

impl BitOr for Cells {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] | other.0[at]))
    }
}

impl Not for Cells {
    type Output = Self;

    fn not(self) -> Self {
        Self(self.0.map(|word| !word))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_keys_of_some_cells_touch_just_those() {
        assert_eq!(Cells::span(0..CELLS), Span::ALL);
        for run in [0..1, 63..65, 100..900, 1023..CELLS] {
            assert!(Cells::touching(&[Cells::span(run.clone())]).numbers().eq(run));
        }
    }

    #[test]
    fn any_set_survives_its_encoding_and_takes_no_more_than_a_bitmap() {
        for step in 1..80 {
            let spans = Vec::from_iter((0..CELLS).step_by(step).map(|at| Cells::span(at..at + 1)));
            for cells in [Cells::touching(&spans), !Cells::touching(&spans)] {
                assert!(cells.to_bytes().len() <= BITMAP_BYTES);
                assert_eq!(Cells::from_bytes(&cells.to_bytes()), Ok(cells));
            }
        }
    }

    #[test]
    fn runs_that_are_empty_cut_short_too_many_or_past_the_last_cell_are_malformed() {
        for bytes in [&[0, 5, 0, 5][..], &[0, 0, 1], &[0, 0, 4, 1], &[0, 0, 0, 1].repeat(33)] {
            assert_eq!(Cells::from_bytes(bytes), Err(Malformed));
        }
    }
}

//! The links that have been worked out from headers, in bounded memory.
//!
//! A *line* is a set of blocks that are all ancestors of its highest, so any two of them are related at once. A long
//! line is thinned out. It keeps blocks at even distances, from which the rest can be read or fetched again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use alloy_primitives::B256;
use larkspur_chain::{BlockRef, Header};
use parking_lot::RwLock;

/// Only rival chains and gaps that are still open make further lines. The shortest makes way.
const MAX_LINES: usize = 16;

/// A line is thinned out when it has grown by this many blocks, which take a megabyte.
const GROWTH: usize = 16_384;

/// It then keeps so many blocks at its top, and from each number on that is in use.
pub(crate) const DENSE_BLOCKS: u64 = 2048;

/// It also keeps about this many at even distances.
const WAYPOINTS: u64 = 2048;

/// The known lines. Clones share them, so that a snapshot of the chain is cheap.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lines(Arc<RwLock<Vec<Line>>>);

#[derive(Debug)]
struct Line {
    hashes: BTreeMap<u64, B256>,
    /// How many it had when it was last thinned out.
    thinned_len: usize,
}

impl Lines {
    /// Takes in a `run` of headers, oldest first, that parent hashes lead to from `newest`. If a line is thinned
    /// out for it, the numbers `in_use` stay.
    pub(super) fn add(&self, run: &[Header], newest: BlockRef, in_use: &[RangeInclusive<u64>]) {
        let blocks = run.iter().filter_map(Header::parent_ref).chain([newest]);
        let hashes = blocks.map(|block| (block.number, block.hash)).collect();
        let mut new = Line { hashes, thinned_len: 0 };
        let lowest = new.numbers().into_inner().0;

        let mut lines = self.0.write();
        let mut joined = Vec::from_iter(lines.extract_if(.., |line| new.contains(line.top())));
        if let Some(above) = lines.iter().position(|line| line.contains(newest)) {
            joined.push(lines.remove(above));
        }
        for line in joined {
            new = new.join(line);
        }
        if new.hashes.len() > new.thinned_len + GROWTH {
            new.thin_out(&[in_use, &[dense_from(lowest)]].concat());
        }
        if lines.len() == MAX_LINES {
            lines.sort_by_key(|line| line.numbers().end() - line.numbers().start());
            lines.remove(0);
        }
        lines.push(new);
    }

    /// Whether the parent of `block` is known here.
    pub(super) fn has_parent_of(&self, block: BlockRef) -> bool {
        self.ancestor(block, block.number.saturating_sub(1)).is_some()
    }

    /// The lowest known ancestor of `block` that is not below number `least`.
    pub(super) fn ancestor(&self, block: BlockRef, least: u64) -> Option<BlockRef> {
        let lines = self.0.read();
        let lowest = |line: &Line| line.hashes.range(least..).next().map(block_ref);
        let found = lines.iter().filter(|line| line.contains(block)).filter_map(lowest).min();
        found.filter(|found| found.number < block.number)
    }
}

/// The numbers that stay when a line is thinned out, if `number` is in use.
pub(super) fn dense_from(number: u64) -> RangeInclusive<u64> {
    number..=number.saturating_add(DENSE_BLOCKS)
}

fn block_ref((&number, &hash): (&u64, &B256)) -> BlockRef {
    BlockRef { number, hash }
}

impl Line {
    fn contains(&self, block: BlockRef) -> bool {
        self.hashes.get(&block.number) == Some(&block.hash)
    }

    fn top(&self) -> BlockRef {
        block_ref(self.hashes.last_key_value().expect("no line is empty"))
    }

    fn numbers(&self) -> RangeInclusive<u64> {
        *self.hashes.keys().next().expect("no line is empty")..=self.top().number
    }

    /// One line of the two, which must be of one chain.
    fn join(self, other: Self) -> Self {
        let (mut large, small) =
            if self.hashes.len() > other.hashes.len() { (self, other) } else { (other, self) };
        large.hashes.extend(small.hashes);
        large
    }

    fn thin_out(&mut self, in_use: &[RangeInclusive<u64>]) {
        let (lowest, top) = self.numbers().into_inner();
        let distance = ((top - lowest) / WAYPOINTS).max(DENSE_BLOCKS).next_power_of_two();
        self.hashes.retain(|number, _| {
            *number == lowest
                || top - number < DENSE_BLOCKS
                || number % distance == 0
                || in_use.iter().any(|numbers| numbers.contains(number))
        });
        self.thinned_len = self.hashes.len();
    }
}

#[cfg(test)]
mod tests {
    use larkspur_chain::{Relation, relate};

    use super::*;

    /// Two branches, 0 and 1, share the blocks up to this number.
    const FORK: u64 = 100;

    fn block(branch: u8, number: u64) -> BlockRef {
        let mut hash = B256::left_padding_from(&number.to_be_bytes());
        hash[0] = if number > FORK { branch } else { 0 };
        BlockRef { number, hash }
    }

    fn add(lines: &Lines, branch: u8, numbers: RangeInclusive<u64>) {
        let header =
            |number| Header { number, parent: block(branch, number - 1).hash, ..Header::default() };
        let newest = block(branch, *numbers.end());
        lines.add(&Vec::from_iter(numbers.map(header)), newest, &[]);
    }

    fn relation(lines: &Lines, lower: BlockRef, upper: BlockRef) -> Relation {
        relate(lower, upper, |block, least| lines.ancestor(block, least))
    }

    #[test]
    fn a_gap_of_two_million_blocks_is_linked_in_one_line_of_bounded_size() {
        let lines = Lines::default();
        let (lower, upper) = (block(0, 7), block(0, 2_000_000));
        while let Relation::Unlinked(next) = relation(&lines, lower, upper) {
            add(&lines, 0, next.number.saturating_sub(9_999).max(lower.number + 1)..=next.number);
            let sizes = Vec::from_iter(lines.0.read().iter().map(|line| line.hashes.len()));
            assert!(matches!(sizes[..], [size] if size < 2 * GROWTH), "{sizes:?}");
        }
        assert_eq!(relation(&lines, lower, upper), Relation::Ancestor);
        let Relation::Unlinked(next) = relation(&lines, block(0, 1_000_001), upper) else {
            panic!("a block in the middle is still in memory");
        };
        assert!(next.number - 1_000_001 <= DENSE_BLOCKS);
    }

    #[test]
    fn a_run_below_a_fork_does_not_join_the_two_branches_above_it() {
        let lines = Lines::default();
        add(&lines, 0, 90..=120);
        add(&lines, 1, 90..=130);
        add(&lines, 0, 10..=95);
        assert_eq!(relation(&lines, block(0, 110), block(1, 130)), Relation::Conflict);
        assert_eq!(relation(&lines, block(1, 110), block(0, 120)), Relation::Conflict);
        for upper in [block(0, 120), block(1, 130)] {
            assert_eq!(relation(&lines, block(0, 9), upper), Relation::Ancestor);
        }
    }

    #[test]
    fn many_short_lines_do_not_displace_a_long_one() {
        let lines = Lines::default();
        add(&lines, 0, 1..=1000);
        (0..100).for_each(|at| add(&lines, 0, 2000 + 3 * at..=2000 + 3 * at));
        assert_eq!(lines.0.read().len(), MAX_LINES);
        assert_eq!(relation(&lines, block(0, 0), block(0, 1000)), Relation::Ancestor);
    }
}

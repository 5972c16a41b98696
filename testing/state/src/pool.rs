//! The leaves that a block can draw from, hottest first.

use alloy_primitives::map::HashMap;

use super::{Leaf, SplitMix};

/// A list of leaves that stores only how it differs from a shuffle of the first state's.
///
/// When a leaf is removed the last takes its rank, so the law over the ranks stays as it was.
#[derive(Clone)]
pub(super) struct Pool {
    len: u32,
    /// How many leaves it began with.
    first_len: u64,
    /// The leaf that began at rank `r` is the first state's `(r * stride + offset) % first_len`.
    stride: u64,
    offset: u64,
    moved: HashMap<u32, Leaf>,
}

impl Pool {
    pub(super) fn new(len: u32, mut rng: SplitMix) -> Self {
        let first_len = u64::from(len.max(1));
        // Steps of the golden ratio spread the hottest leaves most evenly over the contracts.
        let mut stride = first_len * 618_034 / 1_000_000;
        while gcd(stride, first_len) != 1 {
            stride += 1;
        }
        Self { len, first_len, stride, offset: rng.below(len).into(), moved: HashMap::default() }
    }

    pub(super) fn len(&self) -> u32 {
        self.len
    }

    /// The leaf at `rank`. `first` names the first state's leaves by their place in it.
    pub(super) fn get(&self, rank: u32, first: impl Fn(u32) -> Leaf) -> Leaf {
        let place = (u64::from(rank) * self.stride + self.offset) % self.first_len;
        self.moved.get(&rank).copied().unwrap_or_else(|| first(place as u32))
    }

    pub(super) fn push(&mut self, leaf: Leaf) {
        self.moved.insert(self.len, leaf);
        self.len += 1;
    }

    pub(super) fn remove(&mut self, rank: u32, first: impl Fn(u32) -> Leaf) {
        self.len -= 1;
        self.moved.insert(rank, self.get(self.len, first));
        self.moved.remove(&self.len);
    }
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}

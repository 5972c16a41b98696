//! The keys of the slots with small numbers.
//!
//! A slot's key is the hash of its number, and compilers number a contract's plain variables from
//! zero. So a few keys recur in almost every storage tree, and their numbers can stand for them.

use std::sync::LazyLock;

use alloy_primitives::map::B256Map;
use alloy_primitives::{B256, keccak256};

/// The greatest number that is sent in place of a key. Upgradeable contracts leave 50 slots for each
/// contract that they inherit from, which puts their own variables in the hundreds.
pub(super) const MAX_NUMBER: u32 = 1023;

pub(super) static SLOT_NUMBERS: LazyLock<SlotNumbers> = LazyLock::new(SlotNumbers::new);

pub(super) struct SlotNumbers {
    /// The key of each number.
    keys: Vec<B256>,
    numbers: B256Map<u32>,
    /// A bit for the first two bytes of each of those keys, which spares most others the lookup.
    starts: [u64; 1024],
}

/// The word and the mask of a key's bit in [`SlotNumbers::starts`].
#[inline]
fn start_bit(key: &B256) -> (usize, u64) {
    let start = usize::from(u16::from_le_bytes([key[0], key[1]]));
    (start / 64, 1 << (start % 64))
}

impl SlotNumbers {
    fn new() -> Self {
        let key = |number: u32| keccak256(B256::left_padding_from(&number.to_be_bytes()));
        let keys: Vec<_> = (0..=MAX_NUMBER).map(key).collect();
        let mut starts = [0; 1024];
        for (word, mask) in keys.iter().map(start_bit) {
            starts[word] |= mask;
        }
        Self { numbers: keys.iter().copied().zip(0..).collect(), keys, starts }
    }

    /// The key of slot `number`, which is at most [`MAX_NUMBER`].
    #[inline]
    pub(super) fn key(&self, number: u32) -> B256 {
        self.keys[number as usize]
    }

    /// The number of the slot with this key, if it is small.
    #[inline]
    pub(super) fn number(&self, key: &B256) -> Option<u32> {
        let (word, mask) = start_bit(key);
        if self.starts[word] & mask == 0 { None } else { self.numbers.get(key).copied() }
    }
}

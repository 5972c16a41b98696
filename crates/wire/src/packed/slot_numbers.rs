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
    /// A bit for the first two bytes of each key. It rules out 63 other keys in 64, and unlike a
    /// table it stays in the processor's cache while a reply passes through.
    filter: [u8; 1 << 13],
}

/// The byte of the filter that stands for `key`, and the bit of that.
#[inline]
fn place(key: &B256) -> (usize, u8) {
    let start = u16::from_be_bytes([key[0], key[1]]);
    (usize::from(start / 8), 1 << (start % 8))
}

impl SlotNumbers {
    fn new() -> Self {
        let key = |number: u32| keccak256(B256::left_padding_from(&number.to_be_bytes()));
        let keys: Vec<_> = (0..=MAX_NUMBER).map(key).collect();
        let mut filter = [0; _];
        for (byte, bit) in keys.iter().map(place) {
            filter[byte] |= bit;
        }
        Self { numbers: keys.iter().copied().zip(0..).collect(), keys, filter }
    }

    /// The key of slot `number`, which is at most [`MAX_NUMBER`].
    #[inline]
    pub(super) fn key(&self, number: u32) -> B256 {
        self.keys[number as usize]
    }

    /// The index of the first of `keys` that is of a slot with a small number, and that number.
    #[inline]
    pub(super) fn find(&self, keys: &[B256]) -> Option<(usize, u32)> {
        for (index, key) in keys.iter().enumerate() {
            let (byte, bit) = place(key);
            if self.filter[byte] & bit != 0
                && let Some(number) = self.numbers.get(key)
            {
                return Some((index, *number));
            }
        }
        None
    }
}

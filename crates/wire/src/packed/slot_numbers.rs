//! The keys of the slots with small numbers.
//!
//! A slot's key is the hash of its number, and compilers number a contract's plain variables from
//! zero. So a few keys recur in almost every storage tree, and their numbers can stand for them.

use std::sync::LazyLock;

use alloy_primitives::{B256, keccak256};

/// The greatest number that is sent in place of a key. Upgradeable contracts leave 50 slots for each
/// contract that they inherit from, which puts their own variables in the hundreds.
pub(super) const MAX_NUMBER: u32 = 1023;

pub(super) static SLOT_NUMBERS: LazyLock<SlotNumbers> = LazyLock::new(SlotNumbers::new);

pub(super) struct SlotNumbers {
    /// The key of each number.
    keys: Vec<B256>,
    /// One bit for each value of a key's first two bytes, set if one of `keys` starts so. It turns
    /// away 63 in 64 other keys, and is small enough to stay in the processor's nearest cache.
    prefixes: [u64; 1024],
    /// The first eight bytes of each key, which tell them apart, and its number. Sorted.
    numbers: Vec<(u64, u32)>,
}

impl SlotNumbers {
    fn new() -> Self {
        let key = |number: u32| keccak256(B256::left_padding_from(&number.to_be_bytes()));
        let keys: Vec<_> = (0..=MAX_NUMBER).map(key).collect();
        let mut numbers: Vec<_> = keys.iter().map(first_word).zip(0..).collect();
        numbers.sort_unstable();
        let mut prefixes = [0; 1024];
        for (word, _) in &numbers {
            let (index, bit) = prefix_bit(*word);
            prefixes[index] |= bit;
        }
        Self { keys, prefixes, numbers }
    }

    /// The key of slot `number`, which is at most [`MAX_NUMBER`].
    #[inline]
    pub(super) fn key(&self, number: u32) -> B256 {
        self.keys[number as usize]
    }

    /// The number of the slot with this key, if it is small.
    #[inline]
    pub(super) fn number(&self, key: &B256) -> Option<u32> {
        let word = first_word(key);
        let (index, bit) = prefix_bit(word);
        if self.prefixes[index] & bit == 0 {
            return None;
        }
        let at = self.numbers.binary_search_by_key(&word, |(word, _)| *word).ok()?;
        Some(self.numbers[at].1).filter(|number| self.key(*number) == *key)
    }
}

#[inline]
pub(super) fn first_word(key: &B256) -> u64 {
    u64::from_be_bytes(key.as_chunks::<8>().0[0])
}

#[inline]
fn prefix_bit(word: u64) -> (usize, u64) {
    ((word >> 54) as usize, 1 << (word >> 48 & 63))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_small_number_is_found_by_its_key_and_by_no_key_near_it() {
        for number in 0..=MAX_NUMBER {
            let mut key = SLOT_NUMBERS.key(number);
            assert_eq!(SLOT_NUMBERS.number(&key), Some(number));
            key[31] ^= 1;
            assert_eq!(SLOT_NUMBERS.number(&key), None);
        }
    }
}

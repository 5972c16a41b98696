//! The keys of the slots with small numbers.
//!
//! A slot's key is the hash of its number, and compilers number a contract's plain variables from
//! zero. So a few keys recur in almost every storage tree, and their numbers can stand for them.

use std::num::NonZeroU16;
use std::sync::LazyLock;

use alloy_primitives::{B256, keccak256};

/// The greatest number that is sent in place of a key. Upgradeable contracts leave 50 slots for each
/// contract that they inherit from, which puts their own variables in the hundreds.
pub(super) const MAX_NUMBER: u32 = 1023;

pub(super) static SLOT_NUMBERS: LazyLock<SlotNumbers> = LazyLock::new(SlotNumbers::new);

pub(super) struct SlotNumbers {
    /// The key of each number.
    keys: Vec<B256>,
    /// A hash table of each number plus one, by the first two bytes of its key. One whose place is taken
    /// is in the next free one. The keys of a large tree are sorted, and so read the table in order.
    numbers: Box<[Option<NonZeroU16>; 1 << 16]>,
}

#[inline]
fn place(key: &B256) -> u16 {
    u16::from_be_bytes([key[0], key[1]])
}

impl SlotNumbers {
    fn new() -> Self {
        let key = |number: u32| keccak256(B256::left_padding_from(&number.to_be_bytes()));
        let keys: Vec<_> = (0..=MAX_NUMBER).map(key).collect();
        let mut numbers = Box::new([None; 1 << 16]);
        for (number, key) in (1..).zip(&keys) {
            let mut at = place(key);
            while numbers[usize::from(at)].is_some() {
                at = at.wrapping_add(1);
            }
            numbers[usize::from(at)] = NonZeroU16::new(number);
        }
        Self { keys, numbers }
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
            let mut at = place(key);
            while let Some(number) = self.numbers[usize::from(at)] {
                let number = u32::from(number.get()) - 1;
                if self.key(number) == *key {
                    return Some((index, number));
                }
                at = at.wrapping_add(1);
            }
        }
        None
    }
}

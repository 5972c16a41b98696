//! The keys of the slots with small numbers.
//!
//! A slot's key is the hash of its number, and compilers number a contract's plain variables from
//! zero. So a few keys recur in almost every storage tree, and their numbers can stand for them.

use std::sync::LazyLock;

use alloy_primitives::{B256, keccak256};
use larkspur_trie::SplitKey;

/// The greatest number that is sent in place of a key. Upgradeable contracts leave 50 slots for each
/// contract that they inherit from, which puts their own variables in the hundreds.
pub(super) const MAX_NUMBER: u32 = 1023;

/// Four for each number, so that nearly all are in their own place.
const TABLE_PLACES: usize = 1 << 12;

/// A free place in the table.
const FREE: u16 = u16::MAX;

pub(super) static SLOT_NUMBERS: LazyLock<SlotNumbers> = LazyLock::new(SlotNumbers::new);

pub(super) struct SlotNumbers {
    /// The key of each number.
    keys: Vec<B256>,
    /// A bit for the first two bytes of each key. It rules out 63 other keys in 64, and unlike a
    /// table it stays in the processor's cache while a reply passes through.
    filter: [u8; 1 << 13],
    /// Each number, at the first twelve bits of its key or in the next free place after those.
    table: [u16; TABLE_PLACES],
}

/// The byte of the filter that stands for `key`, and the bit of that.
#[inline]
fn place(key: SplitKey<'_>) -> (usize, u8) {
    let start = (key.head >> 48) as u16;
    (usize::from(start / 8), 1 << (start % 8))
}

/// The places of the table in which `key` may be, in order.
#[inline]
fn places(key: SplitKey<'_>) -> impl Iterator<Item = usize> {
    let first = (key.head >> (64 - TABLE_PLACES.ilog2())) as usize;
    (first..).map(|place| place % TABLE_PLACES)
}

impl SlotNumbers {
    fn new() -> Self {
        let key = |number: u32| keccak256(B256::left_padding_from(&number.to_be_bytes()));
        let keys: Vec<_> = (0..=MAX_NUMBER).map(key).collect();
        let mut filter = [0; _];
        for (byte, bit) in keys.iter().map(|key| place(key.into())) {
            filter[byte] |= bit;
        }
        let mut table = [FREE; _];
        for (key, number) in keys.iter().zip(0..) {
            let free = places(key.into()).find(|place| table[*place] == FREE);
            table[free.expect("most places are free")] = number;
        }
        Self { table, keys, filter }
    }

    /// The key of slot `number`, which is at most [`MAX_NUMBER`].
    #[inline]
    pub(super) fn key(&self, number: u32) -> B256 {
        self.keys[number as usize]
    }

    /// The number of the slot with this key, if that is small.
    #[inline(always)]
    pub(super) fn number(&self, key: SplitKey<'_>) -> Option<u32> {
        let (byte, bit) = place(key);
        if self.filter[byte] & bit == 0 { None } else { self.look_up(key) }
    }

    fn look_up(&self, key: SplitKey<'_>) -> Option<u32> {
        let mut numbers = places(key).map(|place| self.table[place]).take_while(|it| *it != FREE);
        numbers.find(|number| key == (&self.keys[usize::from(*number)]).into()).map(u32::from)
    }
}

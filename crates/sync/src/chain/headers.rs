//! The recent trusted headers. Not all need be known: each is trusted by itself.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use alloy_primitives::B256;
use larkspur_chain::{Header, TrustedHeader};

/// The headers within one window of the newest.
#[derive(Debug)]
pub(crate) struct Headers {
    by_number: BTreeMap<u64, TrustedHeader>,
    retained: u64,
}

impl Headers {
    pub(super) fn new(retained_roots: u32) -> Self {
        Self { by_number: BTreeMap::new(), retained: retained_roots.max(1).into() }
    }

    pub(crate) fn newest(&self) -> Option<&TrustedHeader> {
        self.by_number.values().next_back()
    }

    /// Those whose roots peers may still hold, oldest first.
    pub(crate) fn window(&self) -> impl DoubleEndedIterator<Item = &TrustedHeader> {
        self.by_number.values()
    }

    /// The newest header with this root.
    pub(crate) fn with_root(&self, root: B256) -> Option<&TrustedHeader> {
        self.window().rfind(|header| header.root == root)
    }

    /// The least number within the window.
    pub(crate) fn oldest_number(&self) -> u64 {
        self.newest().map_or(0, |newest| newest.number.saturating_sub(self.retained - 1))
    }

    /// The numbers within the window, once a header is known.
    pub(crate) fn numbers(&self) -> Option<RangeInclusive<u64>> {
        self.newest().map(|newest| self.oldest_number()..=newest.number)
    }

    /// Whether there would be any point in checking this header's signatures.
    pub(super) fn is_news(&self, header: &Header) -> bool {
        header.number >= self.oldest_number()
            && self.by_number.get(&header.number).is_none_or(|known| **known != *header)
    }

    /// Signed headers are final, so the first for a number stays. A root source's latest word is
    /// the head, whatever it said before.
    pub(super) fn insert(&mut self, header: TrustedHeader) {
        if !header.is_signed() {
            self.by_number.split_off(&header.number);
            let forks = |last: &TrustedHeader| {
                last.number + 1 == header.number && last.hash() != header.parent
            };
            if self.newest().is_some_and(forks) {
                self.by_number.clear();
            }
        }
        self.by_number.entry(header.number).or_insert(header);
        self.by_number = self.by_number.split_off(&self.oldest_number());
    }
}

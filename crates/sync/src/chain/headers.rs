//! The recent trusted headers, and which of them is the head.
//!
//! Each signed header is trusted by itself, so not all need be known, and the highest is the head.
//! The exception is a header whose time is impossible: one that is above a fresh header, is not
//! fresh itself, and is not the child of a known one. A root source's headers can be reorganised away, so of those only the head and the
//! ancestors that are linked to it by parent hashes are kept.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use larkspur_chain::{Header, TrustedHeader};

use super::Freshness;

/// The headers within one window of the newest.
#[derive(Clone, Debug)]
pub(crate) struct Headers {
    by_number: BTreeMap<u64, TrustedHeader>,
    /// Those that the root source has left, by number.
    displaced: BTreeMap<u64, TrustedHeader>,
    retained: u64,
    freshness: Freshness,
}

impl Headers {
    pub(crate) fn new(retained_roots: u32, freshness: Freshness) -> Self {
        let retained = retained_roots.max(1).into();
        Self { by_number: BTreeMap::new(), displaced: BTreeMap::new(), retained, freshness }
    }

    pub(crate) fn newest(&self) -> Option<&TrustedHeader> {
        self.by_number.values().next_back()
    }

    pub(crate) fn len(&self) -> usize {
        self.by_number.len()
    }

    pub(crate) fn get(&self, number: u64) -> Option<&TrustedHeader> {
        self.by_number.get(&number)
    }

    pub(crate) fn contains(&self, header: &TrustedHeader) -> bool {
        self.get(header.number).is_some_and(|known| known.hash() == header.hash())
    }

    /// The header that `child` names, on the head's branch or on one that was left.
    pub(crate) fn parent_of(&self, child: &Header) -> Option<&TrustedHeader> {
        let number = child.number.checked_sub(1)?;
        let mut known = [self.get(number), self.displaced.get(&number)].into_iter().flatten();
        known.find(|header| header.hash() == child.parent)
    }

    /// The header with this number, if it has an access list.
    pub(super) fn with_list(&self, number: u64) -> Option<&TrustedHeader> {
        self.get(number).filter(|header| header.has_access_list())
    }

    /// The numbers of the newest headers that all have access lists, if the head has one.
    pub(crate) fn numbers_with_lists(&self) -> Option<RangeInclusive<u64>> {
        let oldest = self.window().rev().take_while(|header| header.has_access_list()).last()?;
        Some(oldest.number..=self.newest()?.number)
    }

    /// The header with this number, or else the last before it.
    pub(super) fn at_or_before(&self, number: u64) -> Option<&TrustedHeader> {
        self.by_number.range(..=number).next_back().map(|(_, header)| header)
    }

    /// Those whose roots peers may still hold, oldest first.
    pub(crate) fn window(&self) -> impl DoubleEndedIterator<Item = &TrustedHeader> {
        self.by_number.values()
    }

    /// How many numbers the window has.
    pub(super) fn retained(&self) -> u64 {
        self.retained
    }

    /// The least number within the window.
    pub(crate) fn oldest_number(&self) -> u64 {
        self.newest().map_or(0, |newest| newest.number.saturating_sub(self.retained - 1))
    }

    /// Whether root `number`, and its block, are in the older half of the window or have left it.
    pub(crate) fn is_old(&self, number: u64) -> bool {
        let age = self.newest().map_or(0, |newest| newest.number.saturating_sub(number));
        age >= self.retained.div_ceil(2)
    }

    /// The numbers within the window, once a header is known.
    pub(crate) fn numbers(&self) -> Option<RangeInclusive<u64>> {
        self.newest().map(|newest| self.oldest_number()..=newest.number)
    }

    /// Whether there would be any point in checking this header's signatures.
    pub(super) fn is_news(&self, header: &Header, unix_ms: u64) -> bool {
        if header.number >= self.oldest_number() {
            let is_known = self.get(header.number).is_some_and(|known| **known == *header);
            return !is_known && !self.is_impossible(header, unix_ms);
        }
        // A fresh header below the window may show that the head's time is impossible, or an
        // equivocation.
        self.freshness.admits(header, unix_ms)
            && self.fresh_head(unix_ms).is_none_or(|head| head.handover != header.handover)
    }

    /// Whether `header` would displace a fresh head, though it is neither fresh nor the child of a known header.
    pub(super) fn is_impossible(&self, header: &Header, unix_ms: u64) -> bool {
        !self.freshness.admits(header, unix_ms)
            && self.fresh_head(unix_ms).is_some_and(|head| header.number > head.number)
            && self.parent_of(header).is_none()
    }

    /// The known header that names `parent`.
    pub(super) fn child_of(&self, parent: &TrustedHeader) -> Option<&TrustedHeader> {
        self.get(parent.number.checked_add(1)?).filter(|child| child.parent == parent.hash())
    }

    /// Whether the next header names another parent than `header`.
    pub(super) fn has_other_child(&self, header: &TrustedHeader, unix_ms: u64) -> bool {
        let next = header.number.checked_add(1).and_then(|number| self.get(number));
        next.is_some_and(|next| {
            next.parent != header.hash() && !self.freshness.is_from_future(next, unix_ms)
        })
    }

    /// Takes in a signed header. The first for a number stays, unless the chain has gone on from the second, or only
    /// the second is fresh and the chain has gone on from neither.
    pub(super) fn insert_signed(&mut self, header: TrustedHeader, unix_ms: u64) {
        let is_fresh = |header: &Header| self.freshness.admits(header, unix_ms);
        let gives_way = |known: &TrustedHeader| {
            is_fresh(&header) && !is_fresh(known) && self.child_of(known).is_none()
        };
        if self.child_of(&header).is_some() || self.get(header.number).is_none_or(gives_way) {
            self.insert(header);
        }
    }

    /// Has the store's own `header` take the place of any other with its number.
    pub(super) fn put_first(&mut self, header: &TrustedHeader) {
        if self.get(header.number).is_some_and(|known| known.hash() != header.hash()) {
            self.insert(header.clone());
        }
    }

    pub(super) fn remove(&mut self, number: u64) {
        self.by_number.remove(&number);
    }

    /// If `header` is fresh, drops the stale headers above it, from the highest down to the first that is fresh, is not
    /// above the number `floor`, or is its child.
    pub(super) fn drop_impossible(&mut self, header: &TrustedHeader, floor: u64, unix_ms: u64) {
        while self.freshness.admits(header, unix_ms)
            && let Some(last) = self.by_number.last_entry()
            && *last.key() > header.number.max(floor)
            && !self.freshness.admits(last.get(), unix_ms)
            && last.get().parent != header.hash()
        {
            last.remove();
        }
    }

    /// Takes in a root source's latest header, which is the head whatever the source said before.
    pub(super) fn insert_vouched(&mut self, head: TrustedHeader) {
        self.displaced.extend(self.by_number.split_off(&head.number));
        self.displaced.split_off(&head.number.saturating_add(self.retained));
        if self.newest().is_some_and(|last| last.hash() != head.parent) {
            self.by_number.clear();
        }
        self.insert(head);
    }

    fn insert(&mut self, header: TrustedHeader) {
        self.by_number.insert(header.number, header);
        self.by_number = self.by_number.split_off(&self.oldest_number());
        self.displaced = self.displaced.split_off(&self.oldest_number());
    }

    pub(crate) fn fresh_head(&self, unix_ms: u64) -> Option<&TrustedHeader> {
        self.newest().filter(|newest| self.freshness.admits(newest, unix_ms))
    }
}

//! The recent trusted headers, and which of them is the head.
//!
//! Each signed header is trusted by itself, so not all need be known, and the highest is the head.
//! The exception is a header whose time is impossible: one that is above a fresh header and is not
//! fresh itself. A root source's headers can be reorganised away, so of those only the head and the
//! ancestors that are linked to it by parent hashes are kept.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use alloy_primitives::B256;
use larkspur_chain::{Header, TrustedHeader};

use super::Freshness;

/// The headers within one window of the newest.
#[derive(Clone, Debug)]
pub(crate) struct Headers {
    by_number: BTreeMap<u64, TrustedHeader>,
    /// Those that another was [put before](Self::put_first), or that the root source has left, by number.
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

    /// The newest header with this root.
    pub(crate) fn with_root(&self, root: B256) -> Option<&TrustedHeader> {
        self.window().rfind(|header| header.root == root)
    }

    /// Whether `header` is another with the number and root of `ours`, and no child is known to name it.
    pub(crate) fn is_harmless_conflict(
        &self,
        header: &TrustedHeader,
        ours: &TrustedHeader,
    ) -> bool {
        let child = header.number.checked_add(1).and_then(|number| self.get(number));
        (header.number, header.root) == (ours.number, ours.root)
            && header.hash() != ours.hash()
            && child.is_none_or(|child| child.parent != header.hash())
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

    /// Whether `header` would displace a fresh head without being fresh itself.
    pub(super) fn is_impossible(&self, header: &Header, unix_ms: u64) -> bool {
        !self.freshness.admits(header, unix_ms)
            && self.fresh_head(unix_ms).is_some_and(|head| header.number > head.number)
    }

    /// Whether the chain has another header in the place of this one. Under a root source that is
    /// any header which is not known to lead to the head. Under validators, so is a header that a
    /// root source gave in an earlier run.
    pub(super) fn is_abandoned(&self, header: &TrustedHeader, unix_ms: u64) -> bool {
        let is_same = self.get(header.number).map(|known| known.hash() == header.hash());
        if self.newest().is_some_and(|newest| !newest.is_final() || header.is_from_root_source()) {
            return is_same != Some(true);
        }
        let is_stale_beside_fresh_head =
            !self.freshness.admits(header, unix_ms) && self.fresh_head(unix_ms).is_some();
        is_stale_beside_fresh_head && is_same == Some(false)
    }

    /// Whether `header` cannot be in this chain, because epochs never fall as numbers rise.
    pub(super) fn has_epochs_out_of_order_with(&self, header: &Header) -> bool {
        let above = self.by_number.range(header.number..).next();
        self.at_or_before(header.number).is_some_and(|below| below.epoch > header.epoch)
            || above.is_some_and(|(_, above)| above.epoch < header.epoch)
    }

    pub(super) fn freshness(&self) -> Freshness {
        self.freshness
    }

    /// Takes in a signed header. The first for a number stays, unless only the second is fresh, or
    /// the chain has gone on from the second.
    pub(super) fn insert_signed(&mut self, header: TrustedHeader, unix_ms: u64) {
        let is_fresh = |header: &Header| self.freshness.admits(header, unix_ms);
        let child = header.number.checked_add(1).and_then(|number| self.get(number));
        let is_parent = child.is_some_and(|child| child.parent == header.hash());
        if is_parent
            || self.get(header.number).is_none_or(|known| is_fresh(&header) && !is_fresh(known))
        {
            let before = header.number.checked_sub(1).and_then(|it| self.displaced.get(&it));
            if let Some(parent) = before.filter(|it| it.hash() == header.parent).cloned() {
                self.insert(parent);
            }
            self.insert(header);
        }
    }

    /// Has a signed `header` count as the first for its number, if another is known. That one
    /// comes back if the chain goes on from it.
    pub(super) fn put_first(&mut self, header: &TrustedHeader, unix_ms: u64) {
        let is_conflicting =
            |known: &&TrustedHeader| known.is_signed() && known.hash() != header.hash();
        if let Some(conflicting) = self.get(header.number).filter(is_conflicting).cloned() {
            self.insert(header.clone());
            self.displaced.insert(conflicting.number, conflicting.clone());
            self.insert_signed(conflicting, unix_ms);
        }
    }

    /// If `header` is fresh, drops the stale headers above it, from the highest down to the first
    /// fresh one.
    pub(super) fn drop_impossible(&mut self, header: &Header, unix_ms: u64) {
        while self.freshness.admits(header, unix_ms)
            && let Some(last) = self.by_number.last_entry()
            && *last.key() > header.number
            && !self.freshness.admits(last.get(), unix_ms)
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

    pub(super) fn retain(&mut self, keep: impl Fn(&TrustedHeader) -> bool) {
        self.by_number.retain(|_, header| keep(header));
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

//! Which storage and code a peer is asked for next.

use alloy_primitives::B256;
use larkspur_trie::Span;
use larkspur_wire::{Cells, MAX_UNASKED_BYTES};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{DebtQueue, TREE_BYTES};
use crate::snap::lanes::Lane;
use crate::snap::picker::Picker;
use crate::snap::tasks::first_held;
use crate::task::{Assignment, Capacity, Pivot, Task};

/// As many as a request has room for by their accounts' keys, beside its other fields. One by hash takes half of them.
const MAX_TREES: usize = (MAX_UNASKED_BYTES - 128) / 33;

impl DebtQueue {
    /// Work for `peer`: code, or storage at a pivot that it holds.
    pub(crate) fn take(&mut self, peer: &Capacity) -> Option<Assignment> {
        self.take_in(None, peer)
    }

    /// The same from a `lane`, if one is given.
    pub(crate) fn take_in(
        &mut self,
        lane: Option<Lane<'_>>,
        peer: &Capacity,
    ) -> Option<Assignment> {
        self.codes.take(lane, peer).or_else(|| self.take_storage(lane, peer))
    }

    /// A batch of trees that nothing has been asked of, or else the next span of one tree.
    fn take_storage(&mut self, lane: Option<Lane<'_>>, peer: &Capacity) -> Option<Assignment> {
        let (pivot, accounts) = first_held(&self.storage.requestable, peer)?;
        let is_new = |account: &B256| self.entries[account].is_untouched();
        let is_own = |account: &B256| lane.is_none_or(|lane| lane.has(*account));
        let looks = if lane.is_some() { MAX_TREES } else { usize::MAX };
        let accounts = accounts.take(looks).filter(|account| !is_new(account) || is_own(account));
        let begun = Vec::from_iter(
            accounts.clone().take_while(|account| !is_new(account)).take(if lane.is_some() {
                looks
            } else {
                1
            }),
        );
        drop(accounts);
        for account in begun {
            let taken = self.edit(account, |entry| entry.ranges.take_in(lane, account, peer.bytes));
            if let Some((span, expected)) = taken? {
                return Some(Assignment::new(
                    self.task(&[account], span, pivot),
                    pivot,
                    expected,
                    peer.bytes,
                ));
            }
        }
        let (_, accounts) = first_held(&self.storage.requestable, peer)?;
        let new = accounts
            .take(looks)
            .filter(|account| self.entries[account].is_untouched() && is_own(account));
        let new = Vec::from_iter(new.take(self.fit(peer).0));
        (!new.is_empty()).then(|| self.take_trees(&new, pivot, peer))
    }

    /// Code or storage that is confirmed at `pivot`, as `picker` chooses.
    pub(in crate::snap) fn pick(
        &mut self,
        picker: &mut Picker<'_>,
        pivot: Pivot,
    ) -> Option<Assignment> {
        // Where joiners should not choose the same, a byte of code has the same chance as any other.
        let is_storage_first = picker.must_differ()
            && picker.rng.random::<f64>() * self.free_bytes() > self.codes.free_bytes();
        if is_storage_first {
            self.pick_storage(picker, pivot, pivot).or_else(|| self.codes.pick(picker, pivot))
        } else {
            self.codes.pick(picker, pivot).or_else(|| self.pick_storage(picker, pivot, pivot))
        }
    }

    /// Storage that was last `confirmed` at one pivot, as it is at `pivot`.
    pub(in crate::snap) fn pick_storage(
        &mut self,
        picker: &mut Picker<'_>,
        confirmed: Pivot,
        pivot: Pivot,
    ) -> Option<Assignment> {
        let (peer, (count, _)) = (picker.peer, self.fit(picker.peer));
        let sample = picker.sample(&self.storage.requestable, confirmed, count);
        let mut sample =
            Vec::from_iter(sample.filter(|it| self.entries[it].root_at(pivot).is_some()));
        picker.order(&mut sample, |account| self.entries[account].ranges.free_bytes());
        for (at, account) in sample.iter().enumerate() {
            let is_whole = |account: &B256| {
                self.entries[account].is_untouched()
                    && picker.cells(self.item(account, pivot), pivot) == Cells::ALL
            };
            if is_whole(account) {
                let mut accounts =
                    Vec::from_iter(sample[at..].iter().copied().filter(is_whole).take(count));
                accounts.sort_unstable();
                let pieces =
                    accounts.iter().map(|it| self.item(it, pivot).piece(Span::ALL)).collect();
                return Some(self.take_trees(&accounts, pivot, peer).for_pieces(pieces));
            }
            let item = self.item(account, pivot);
            let free = self.entries[account].ranges.free();
            if (picker.cells(item, pivot) & Cells::touching(free.spans())).is_empty() {
                continue;
            }
            let (span, expected) =
                self.edit(*account, |entry| entry.ranges.pick(picker, item, pivot, 1.0))??;
            let assignment =
                Assignment::new(self.task(&[*account], span, pivot), pivot, expected, peer.bytes);
            return Some(assignment.for_pieces(vec![item.piece(span)]));
        }
        None
    }

    /// The accounts that have storage ranges which nobody is counted on to send, from `start` on and then around.
    pub(in crate::snap) fn with_free_ranges(&self, start: B256) -> impl Iterator<Item = B256> {
        let all = self.entries.range(start..).chain(self.entries.range(..start));
        let free = all.filter(|(_, entry)| !entry.ranges.free().is_empty());
        free.map(|(account, _)| *account).take(self.storage.requestable.len())
    }

    /// Takes a random one of the free gaps in the storage of `account`, and says what is expected of it.
    pub(in crate::snap) fn take_gap(
        &mut self,
        account: B256,
        size: usize,
        rng: &mut impl Rng,
    ) -> Option<(Span, usize)> {
        let gap = *self.entries.get(&account)?.ranges.free().spans().choose(rng)?;
        self.edit(account, |entry| entry.ranges.take_span(gap, size))
    }

    /// How many whole trees `peer` is asked for at once, and the size of each.
    fn fit(&self, peer: &Capacity) -> (usize, usize) {
        self.tree_bytes.fit(peer.bytes, TREE_BYTES, MAX_TREES)
    }

    fn take_trees(&mut self, accounts: &[B256], pivot: Pivot, peer: &Capacity) -> Assignment {
        for account in accounts {
            self.edit(*account, |entry| entry.ranges.take_all());
        }
        let expected = accounts.len() * self.fit(peer).1;
        Assignment::new(self.task(accounts, Span::ALL, pivot), pivot, expected, peer.bytes)
    }

    fn task(&self, accounts: &[B256], span: Span, pivot: Pivot) -> Task {
        let root = |account| {
            self.entries[account].root_at(pivot).expect("only confirmed trees are chosen")
        };
        let trees = accounts.iter().map(|account| (*account, root(account)));
        Task::StorageRanges { trees: trees.collect(), span }
    }

    pub(crate) fn release_codes(&mut self, hashes: &[B256]) {
        self.codes.release(hashes);
    }

    pub(crate) fn on_codes_refused(&mut self, hashes: &[B256], peers: usize) {
        self.codes.on_refused(hashes, peers);
    }

    pub(crate) fn release_storage(&mut self, account: B256, span: Span) {
        self.edit(account, |entry| entry.ranges.release(span));
    }
}

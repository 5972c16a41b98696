//! What consecutive blocks do, as one step, handed out in portions that fit the memory.
//!
//! A change of 40 bytes takes over a kilobyte in the lists of a plan, before any page is read. So
//! those lists are made for one portion at a time. Nearly all blocks are a single portion.
//!
//! An account goes with each portion that has any of its slots, and its code goes with it, since code
//! that nothing names may be collected at any time.

use std::borrow::Cow;
use std::ops::Range;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{AccountEdit, AccountUpdate, BlockChanges};
use larkspur_trie::{Path, Proven, Span, Tree, head};

use super::set::Batch;
use crate::debts::Debts;
use crate::index::Index;
use crate::{Gaps, Options};

/// What is still to be handed out of some blocks.
pub(crate) struct Portions<'a, B> {
    blocks: &'a [B],
    /// The index of each change's block, and its index in that. By key, and then oldest first.
    /// A single block is in that order already, and has no such list.
    order: Option<Vec<(u32, u32)>>,
    count: usize,
    next_change: usize,
    /// The first slot that is left of the next account, if that has been begun.
    next_slot: Option<B256>,
    /// Ascending by hash, and for each whether it has been handed out.
    codes: Vec<(B256, Bytes)>,
    is_handed_out: Vec<bool>,
    next_code: usize,
    /// How many accounts, slots and codes a portion may have, and the one that is being filled still may.
    most_items: usize,
    room: usize,
}

impl<'a, B: BlockChanges> Portions<'a, B> {
    pub(crate) fn new(blocks: &'a [B], options: &Options) -> Self {
        let count = blocks.iter().map(B::account_count).sum();
        let codes = blocks.iter().flat_map(|block| block.codes().iter().cloned());
        let mut codes = Proven::from_codes(codes.collect()).codes().to_vec();
        codes.sort_unstable_by_key(|(hash, _)| *hash);
        codes.dedup_by_key(|(hash, _)| *hash);
        Self {
            blocks,
            order: (blocks.len() > 1).then(|| order(blocks, count)),
            count,
            next_change: 0,
            next_slot: None,
            is_handed_out: vec![false; codes.len()],
            codes,
            next_code: 0,
            most_items: options.portion_items(),
            room: 0,
        }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.next_change == self.count && self.next_code == self.codes.len()
    }

    /// The keys of the next account and of its next slot. The latter is zero if the account has not been begun.
    pub(crate) fn next_keys(&self) -> (B256, B256) {
        if self.next_change == self.count {
            return (B256::repeat_byte(u8::MAX), B256::ZERO);
        }
        (*self.key(self.next_change), self.next_slot.unwrap_or_default())
    }

    /// Leaves out all before those keys, which another has given for the same blocks.
    pub(crate) fn skip_to(&mut self, account: B256, slot: B256) {
        self.next_change = (0..self.count).take_while(|at| *self.key(*at) < account).count();
        self.next_slot = Some(slot).filter(|slot| !slot.is_zero());
    }

    /// Changes the size of the portions to come. The least is room for an account and its code, with some slots.
    pub(crate) fn set_most_items(&mut self, items: usize) {
        self.most_items = items.max(16);
    }

    /// How much has been handed out, from 0 to 1.
    pub(crate) fn share_taken(&self) -> f64 {
        self.next_change as f64 / self.count.max(1) as f64
    }

    /// How many changes of accounts there are in all.
    pub(super) fn count(&self) -> usize {
        self.count
    }

    /// The account of the change at this index. The accounts ascend.
    pub(super) fn key(&self, at: usize) -> &B256 {
        key(self.blocks, self.place(at))
    }

    fn place(&self, at: usize) -> (u32, u32) {
        self.order.as_ref().map_or((0, at as u32), |order| order[at])
    }

    /// The changes of one account, of which this is the first.
    fn of_account(&self, first: usize) -> Range<usize> {
        let account = self.key(first);
        first..(first + 1..self.count).find(|at| self.key(*at) != account).unwrap_or(self.count)
    }

    /// The changes `at` these indexes, by account.
    pub(super) fn by_account(&self, at: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let mut next = at.start;
        std::iter::from_fn(move || {
            let changes = (next < at.end).then(|| self.of_account(next))?;
            next = changes.end;
            Some(changes)
        })
    }

    pub(super) fn has_code(&self, hash: &B256) -> bool {
        self.codes.binary_search_by_key(hash, |(hash, _)| *hash).is_ok()
    }

    /// The next portion. Changes are left out where they fall into `gaps`, or into the gaps of the
    /// storage that `debts` owe.
    pub(crate) fn take(&mut self, gaps: &Gaps, debts: Option<&Debts>) -> Batch {
        let mut batch = Batch::default();
        self.room = self.most_items;
        while self.room > 0 && self.next_change < self.count {
            self.add_next(gaps, debts, &mut batch);
        }
        while self.next_change == self.count && self.next_code < self.codes.len() {
            if !self.is_handed_out[self.next_code] {
                if self.room == 0 {
                    break;
                }
                self.add_code(self.next_code, &mut batch);
            }
            self.next_code += 1;
        }
        batch
    }

    /// The next portion for a complete store, if one fits that ends with a page of accounts in `index`.
    /// No other portion then changes any of its pages. Most are a quarter as large as they may be.
    pub(super) fn take_whole_pages(&mut self, index: &Index) -> Option<Batch> {
        let page = |key| index.page_above(Tree::Accounts, &Path::new(&key, 64));
        let mut batch = Batch::default();
        self.room = self.most_items;
        while self.room > 0 {
            let next = self.next_change;
            let may_end = self.room < self.most_items * 3 / 4;
            if next == self.count() || may_end && page(*self.key(next - 1)) != page(*self.key(next))
            {
                return Some(batch);
            }
            self.add_next(&Gaps::default(), None, &mut batch);
        }
        None
    }

    /// How many of all [changes](Self::count) have been handed out.
    pub(super) fn taken(&self) -> usize {
        self.next_change
    }

    pub(super) fn codes(&self) -> &[(B256, Bytes)] {
        &self.codes
    }

    /// Adds the next account, with as many slots as there is room for.
    fn add_next(&mut self, gaps: &Gaps, debts: Option<&Debts>, batch: &mut Batch) {
        let changes = self.of_account(self.next_change);
        let account = key(self.blocks, self.place(changes.start));
        if !gaps.contains(account) {
            let debt = debts.and_then(|debts| debts.get(account));
            // Slots in the gaps of a debt take no room.
            let most_slots = if debt.is_some() { usize::MAX } else { self.room };
            let change = merge(self, changes.clone(), self.next_slot, most_slots);
            self.add_account(*account, &change, debt.map(|debt| &debt.gaps), batch);
        }
        if self.next_slot.is_none() {
            self.next_change = changes.end;
        }
    }

    fn add_code(&mut self, at: usize, batch: &mut Batch) {
        batch.push_code(&self.codes[at]);
        self.is_handed_out[at] = true;
        self.room = self.room.saturating_sub(1);
    }

    /// Adds the change to one account, with as many slots as there is room for.
    fn add_account(
        &mut self,
        key: B256,
        change: &AccountEdit<'_>,
        gaps: Option<&Gaps>,
        batch: &mut Batch,
    ) {
        let AccountEdit { update, wipe, .. } = *change;
        let first_slot = self.next_slot.take();
        batch.open_span(Tree::Accounts, Span::only(key));
        self.room -= 1;
        let code_hash = match update {
            AccountUpdate::Delete => return,
            AccountUpdate::Set(state) => {
                batch.push_account(key, state);
                Some(state.code_hash)
            }
            AccountUpdate::Patch(patch) => {
                batch.push_patch(key, patch);
                patch.code_hash
            }
        };
        if let Ok(at) = self.codes.binary_search_by_key(&code_hash, |(hash, _)| Some(*hash)) {
            self.add_code(at, batch);
        }

        let tree = Tree::Storage(key);
        let wipes = wipe && first_slot.is_none();
        if wipes {
            batch.open_span(tree, Span::ALL);
        }
        for (key, value) in change.slots.iter().filter(|(key, _)| Some(**key) >= first_slot) {
            if !wipe && gaps.is_some_and(|gaps| gaps.contains(key)) {
                continue;
            }
            if self.room == 0 {
                self.next_slot = Some(*key);
                return;
            }
            self.room -= 1;
            if !wipes {
                batch.open_span(tree, Span::only(*key));
            }
            if !value.is_empty() {
                batch.push(tree, *key, value);
            }
        }
    }
}

/// One change that does what these, oldest first, do to their account. Of its slots it has at least the first
/// `most_slots` from `first_slot` on, and not many more are ever decoded together.
pub(super) fn merge<'a, B: BlockChanges>(
    all: &Portions<'a, B>,
    changes: Range<usize>,
    first_slot: Option<B256>,
    most_slots: usize,
) -> AccountEdit<'a> {
    let change = |at| {
        let (block, at) = all.place(at);
        all.blocks[block as usize].account(at as usize)
    };
    if changes.len() == 1 {
        return change(changes.start);
    }
    let mut decoded = Vec::new();
    let mut slots = 0;
    for next in changes.map(change) {
        if slots > most_slots {
            decoded = vec![merge_decoded(&decoded, first_slot, most_slots)];
            slots = 0;
        }
        slots += next.slots.len();
        decoded.push(next);
    }
    merge_decoded(&decoded, first_slot, most_slots)
}

fn merge_decoded(
    changes: &[AccountEdit<'_>],
    first_slot: Option<B256>,
    most_slots: usize,
) -> AccountEdit<'static> {
    let update = changes[1..].iter().fold(changes[0].update, |all, next| all.then(next.update));
    let wipe =
        changes.iter().rposition(|change| change.wipe || change.update == AccountUpdate::Delete);
    let newest_first = changes[wipe.unwrap_or(0)..].iter().rev();
    let slots = newest_first.flat_map(|change| change.slots.iter());
    let mut slots = Vec::from_iter(slots.filter(|(key, _)| Some(**key) >= first_slot));
    slots.sort_by_key(|(key, _)| *key);
    slots.dedup_by_key(|(key, _)| *key);
    slots.truncate(most_slots);
    let slots = slots.into_iter().map(|(key, value)| (*key, value)).collect();
    AccountEdit { update, wipe: wipe.is_some(), slots: Cow::Owned(slots) }
}

/// Where each of the `count` changes of `blocks` is, by key and then oldest first.
fn order<B: BlockChanges>(blocks: &[B], count: usize) -> Vec<(u32, u32)> {
    let mut changes = Vec::with_capacity(count);
    for (index, block) in (0..).zip(blocks) {
        changes.extend((0..block.account_count() as u32).map(|at| (index, at)));
    }
    // Each block's ascend already, and this sort merges such runs.
    changes.sort_by(|a, b| {
        let a = key(blocks, *a);
        let b = key(blocks, *b);
        head(a).cmp(&head(b)).then_with(|| a.cmp(b))
    });
    changes
}

fn key<B: BlockChanges>(blocks: &[B], (block, at): (u32, u32)) -> &B256 {
    blocks[block as usize].key(at as usize)
}

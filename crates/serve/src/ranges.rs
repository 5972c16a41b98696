//! Ranges of accounts and of slots, with their proofs.
//!
//! A range ends with the first leaf at or past the end of its span, or with its tree, or where the
//! budget does. Its proof covers the key at which it was asked to start and its last leaf.

use alloy_primitives::{B256, Bytes};
use larkspur_store::{Cursor, Error, InlineSlots, View};
use larkspur_trie::{Account, EMPTY_ROOT, Leaves, Span, Tree, Value, precedes};
use larkspur_wire::{Encoding, Inline, Response};

use crate::budget::{Budget, CLOCK_BYTES};

/// The largest storage tree that travels with its account. At about 12 KB, asking for it apart
/// would cost under 1% more, and a larger one would be read this far in vain.
const MAX_INLINE_SLOTS: usize = 256;

/// A tree whose pages are larger than this has more slots than that, and is not read to find out.
const MAX_INLINE_PAGE_BYTES: u64 = 18 << 10;

/// The first accounts of `span`. In the packed encoding, small storage trees go with them.
pub(crate) fn accounts(
    view: &View,
    span: Span,
    known: u8,
    encoding: Encoding,
    mut budget: Budget,
) -> Result<Response, Error> {
    let mut cursor = view.cursor();
    let mut reply = Accounts::new(encoding, &budget);
    let mut storage = view.cursor();
    let mut added = Ok(());
    cursor.scan_accounts(&span.first, |key, value, beside| {
        if precedes(&span.last, key) {
            reply.add_alone(key, value, &mut budget);
        } else {
            added = reply.add((key, value, beside), &mut storage, &mut budget);
        }
        precedes(key, &span.last) && !budget.is_spent() && added.is_ok()
    })?;
    added?;
    // A whole tree would need no proof, but go-ethereum takes no accounts without one.
    let proof = prove(&mut cursor, Tree::Accounts, span.first, reply.accounts.keys(), known)?;
    Ok(reply.with_proof(proof))
}

/// The accounts of an answer, and the storage that travels with them.
pub(crate) struct Accounts {
    pub accounts: Leaves,
    pub inline: Vec<Inline>,
    pub slots: Leaves,
    encoding: Encoding,
    /// A buffer for an account without its storage root.
    rootless: Vec<u8>,
}

impl Accounts {
    pub(crate) fn new(encoding: Encoding, budget: &Budget) -> Self {
        let room = || Leaves::with_capacity(budget.bytes_left());
        Self { accounts: room(), inline: Vec::new(), slots: room(), encoding, rootless: Vec::new() }
    }

    /// Adds an account as a scan shows it. If its storage is small, that is read through `storage` and added too.
    #[inline(always)]
    pub(crate) fn add(
        &mut self,
        (key, value, beside): (&B256, Value<'_>, Option<&InlineSlots<'_>>),
        storage: &mut Cursor<'_>,
        budget: &mut Budget,
    ) -> Result<(), Error> {
        let slim = value.as_slice();
        let is_wanted = self.encoding == Encoding::Packed && Account::has_storage(slim);
        let count = if is_wanted { self.take(key, beside, storage, budget)? } else { 0 };
        if count > 0 {
            self.inline.push(Inline { account: self.accounts.len() as u32, slots: count as u32 });
            Account::with_storage_root(slim, &EMPTY_ROOT, &mut self.rootless);
            self.accounts.push(*key, &self.rootless);
            budget.add(key.len() + self.rootless.len());
        } else {
            self.add_alone(key, value, budget);
        }
        Ok(())
    }

    /// Adds an account without its storage.
    #[inline(always)]
    pub(crate) fn add_alone(&mut self, key: &B256, value: Value<'_>, budget: &mut Budget) {
        self.accounts.push_value(*key, value);
        budget.add(key.len() + value.as_slice().len());
    }

    pub(crate) fn with_proof(self, proof: Vec<Bytes>) -> Response {
        let Self { accounts, inline, slots, .. } = self;
        Response::AccountRange { accounts, inline, slots, proof }
    }

    /// Adds the storage of `account` if it is small, and counts the slots added.
    fn take(
        &mut self,
        account: &B256,
        beside: Option<&InlineSlots<'_>>,
        storage: &mut Cursor<'_>,
        budget: &mut Budget,
    ) -> Result<usize, Error> {
        let (start, start_bytes) = (self.slots.len(), self.slots.bytes());
        if let Some(slots) = beside {
            slots.append_to(&mut self.slots)?;
            budget.looked_up_in_page();
        } else {
            let bytes = storage.small_tree_bytes(Tree::Storage(*account))?;
            if bytes.is_some_and(|bytes| bytes <= MAX_INLINE_PAGE_BYTES) {
                storage.append_slots(*account, &B256::ZERO, &mut self.slots, |_| true)?;
            }
            budget.looked_up();
        }
        if self.slots.len() - start > MAX_INLINE_SLOTS {
            self.slots.truncate(start);
        }
        budget.add(self.slots.bytes() - start_bytes);
        Ok(self.slots.len() - start)
    }
}

/// The storage of the first of `accounts`. `span` and `known` are of the first tree, and only the
/// last has a proof.
pub(crate) fn storage(
    view: &View,
    accounts: &[B256],
    mut span: Span,
    mut known: u8,
    mut budget: Budget,
) -> Result<Response, Error> {
    let mut cursor = view.cursor();
    let mut slots = Leaves::with_capacity(budget.bytes_left());
    let (mut counts, mut proof) = (Vec::new(), Vec::new());
    for account in accounts {
        let (tree, start) = (Tree::Storage(*account), slots.len());
        let room = budget.bytes_left_in_tree();
        let must_end_at = |slots: &Leaves, end: usize| {
            end > start
                && (!precedes(&slots.keys()[end - 1], &span.last)
                    || slots.bytes_at(start..end) > room)
        };
        // Looking at one slot more than is sent spares the proof of a tree that just fits.
        let has_surplus = |slots: &Leaves, len: usize| must_end_at(slots, len.saturating_sub(1));
        let is_late =
            |slots: &Leaves| slots.bytes_at(start..slots.len()) >= CLOCK_BYTES && budget.is_late();
        let goes_on = |slots: &mut Leaves| !has_surplus(slots, slots.len()) && !is_late(slots);
        let has_seen_all = cursor.append_slots(*account, &span.first, &mut slots, goes_on)?;
        let mut end = slots.len();
        while has_surplus(&slots, end) {
            end -= 1;
        }
        let is_past_span = slots.keys()[start..end].last().is_some_and(|key| *key >= span.last);
        // No key can follow the last of all, so a tree that has it is whole.
        let cut = !has_seen_all || (is_past_span && span.last != Span::ALL.last);
        slots.truncate(end);
        budget.add(slots.bytes_at(start..end));
        budget.looked_up();
        counts.push((slots.len() - start) as u32);
        if cut || span.first != B256::ZERO {
            proof = prove(&mut cursor, tree, span.first, &slots.keys()[start..], known)?;
            break;
        }
        if budget.is_spent() {
            break;
        }
        (span, known) = (Span::ALL, 0);
    }
    Ok(Response::StorageRanges { slots, counts, proof })
}

/// The proof of a range, less the first `known` nodes on the path to `first`. One node always stays,
/// because an answer without any is a refusal or a whole tree.
fn prove(
    cursor: &mut Cursor,
    tree: Tree,
    first: B256,
    sent: &[B256],
    known: u8,
) -> Result<Vec<Bytes>, Error> {
    let mut proof = cursor.prove(tree, &[first, *sent.last().unwrap_or(&first)])?;
    proof.drain(..proof.len().saturating_sub(1).min(known.into()));
    Ok(proof)
}

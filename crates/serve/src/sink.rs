//! Where the leaves of a range go as they are read: into the packed encoding, or into plain lists.

use alloy_primitives::Bytes;
use larkspur_trie::{Account, EMPTY_ROOT, Leaves, SplitKey, Value};
use larkspur_wire::{Answer, Inline, LeafPacker, PackedRange, Response};

/// It takes accounts, and slots in *runs* of one tree each. [`LeafPacker`] says what each call does.
pub(crate) trait Sink {
    fn with_capacity(account_bytes: Option<usize>, slot_bytes: usize) -> Self;
    fn push_account(&mut self, key: SplitKey<'_>, slim: Value<'_>, keeps_root: bool) -> usize;
    fn push_slot(&mut self, key: SplitKey<'_>, value: Value<'_>);
    fn run_size(&self) -> (usize, usize);
    fn end_run(&mut self) -> usize;
    fn clear_run(&mut self);
    fn into_accounts(self, inline: Vec<Inline>, proof: Vec<Bytes>) -> Answer;
    fn into_storage(self, counts: Vec<u32>, proof: Vec<Bytes>) -> Answer;
}

impl Sink for LeafPacker {
    fn with_capacity(account_bytes: Option<usize>, slot_bytes: usize) -> Self {
        Self::with_capacity(account_bytes, slot_bytes)
    }

    #[inline(always)]
    fn push_account(&mut self, key: SplitKey<'_>, slim: Value<'_>, keeps_root: bool) -> usize {
        self.push_account(key, slim, keeps_root)
    }

    #[inline(always)]
    fn push_slot(&mut self, key: SplitKey<'_>, value: Value<'_>) {
        self.push_slot(key, value);
    }

    #[inline(always)]
    fn run_size(&self) -> (usize, usize) {
        self.run_size()
    }

    #[inline]
    fn end_run(&mut self) -> usize {
        self.end_run()
    }

    fn clear_run(&mut self) {
        self.clear_run();
    }

    fn into_accounts(self, inline: Vec<Inline>, proof: Vec<Bytes>) -> Answer {
        Answer::Packed(PackedRange::accounts(self.finish(), &inline, proof))
    }

    fn into_storage(self, counts: Vec<u32>, proof: Vec<Bytes>) -> Answer {
        Answer::Packed(PackedRange::storage(self.finish(), &counts, proof))
    }
}

/// The lists of a [`Response`].
pub(crate) struct Lists {
    accounts: Leaves,
    slots: Leaves,
    run_start: usize,
    /// A buffer for an account without its storage root.
    rootless: Vec<u8>,
}

impl Sink for Lists {
    fn with_capacity(account_bytes: Option<usize>, slot_bytes: usize) -> Self {
        let accounts = Leaves::with_capacity(account_bytes.unwrap_or(0));
        let slots = Leaves::with_capacity(slot_bytes);
        Self { accounts, slots, run_start: 0, rootless: Vec::new() }
    }

    #[inline(always)]
    fn push_account(&mut self, key: SplitKey<'_>, slim: Value<'_>, keeps_root: bool) -> usize {
        if keeps_root {
            self.accounts.push_value(key.join(), slim);
            return slim.as_slice().len();
        }
        Account::with_storage_root(slim.as_slice(), &EMPTY_ROOT, &mut self.rootless);
        self.accounts.push(key.join(), &self.rootless);
        self.rootless.len()
    }

    #[inline(always)]
    fn push_slot(&mut self, key: SplitKey<'_>, value: Value<'_>) {
        self.slots.push_value(key.join(), value);
    }

    #[inline]
    fn run_size(&self) -> (usize, usize) {
        let run = self.run_start..self.slots.len();
        (run.len(), self.slots.bytes_at(run))
    }

    fn end_run(&mut self) -> usize {
        self.slots.len() - std::mem::replace(&mut self.run_start, self.slots.len())
    }

    fn clear_run(&mut self) {
        self.slots.truncate(self.run_start);
    }

    fn into_accounts(self, inline: Vec<Inline>, proof: Vec<Bytes>) -> Answer {
        Response::AccountRange { accounts: self.accounts, inline, slots: self.slots, proof }.into()
    }

    fn into_storage(self, counts: Vec<u32>, proof: Vec<Bytes>) -> Answer {
        Response::StorageRanges { slots: self.slots, counts, proof }.into()
    }
}

//! The ranges that came after the blocks which change them had been applied, and those blocks' changes to them.

use std::borrow::Cow;
use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{AccountEdit, AccountUpdate, BlockBody, BlockChanges};
use larkspur_store::Gaps;
use larkspur_trie::{Span, Tree};

/// Some accounts with all their storage, and some of the storage of others.
#[derive(Clone, Debug, Default)]
pub(crate) struct LateKeys {
    accounts: Gaps,
    storage: BTreeMap<B256, Gaps>,
}

impl LateKeys {
    pub(crate) fn insert(&mut self, tree: Tree, span: Span) {
        match tree {
            Tree::Accounts => self.accounts.insert(span),
            Tree::Storage(account) if self.accounts.contains(&account) => {}
            Tree::Storage(account) => self.storage.entry(account).or_default().insert(span),
        }
    }

    /// What consecutive `blocks` do to these keys. All other keys must have had those blocks, and no later one.
    pub(crate) fn changes<'a>(&self, blocks: &'a [BlockBody]) -> Vec<LateChanges<'a>> {
        // A wipe also takes the slots that have had the blocks, so all of them are written again.
        let wipes = |edit: AccountEdit<'_>| edit.wipe || edit.update == AccountUpdate::Delete;
        let mut storage = self.storage.clone();
        for block in blocks {
            for at in 0..block.account_count() {
                if let Some(keys) = storage.get_mut(block.key(at))
                    && wipes(block.account(at))
                {
                    *keys = Gaps::all();
                }
            }
        }
        let of = |block: &'a BlockBody| {
            let late = |at| match block.key(at) {
                account if self.accounts.contains(account) => Some((at, None)),
                account => Some((at, Some(storage.get(account)?.clone()))),
            };
            LateChanges { block, accounts: (0..block.account_count()).filter_map(late).collect() }
        };
        blocks.iter().map(of).collect()
    }
}

/// A part of a block.
pub(crate) struct LateChanges<'a> {
    block: &'a BlockBody,
    /// The index of each of its accounts in the block, and the keys of its slots, unless it has all.
    accounts: Vec<(usize, Option<Gaps>)>,
}

impl BlockChanges for LateChanges<'_> {
    fn account_count(&self) -> usize {
        self.accounts.len()
    }

    fn key(&self, at: usize) -> &B256 {
        self.block.key(self.accounts[at].0)
    }

    fn account(&self, at: usize) -> AccountEdit<'_> {
        let (at, keys) = &self.accounts[at];
        let edit = self.block.account(*at);
        let Some(keys) = keys else { return edit };
        let slots = edit.slots.iter().filter(|(key, _)| keys.contains(key));
        let slots = slots.map(|(key, value)| (*key, value)).collect();
        AccountEdit { slots: Cow::Owned(slots), ..edit }
    }

    fn codes(&self) -> &[Bytes] {
        self.block.codes()
    }
}

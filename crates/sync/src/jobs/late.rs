//! The ranges that came after the blocks which change them had been applied, and those blocks' changes to them.

use std::borrow::Cow;
use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{AccountEdit, AccountUpdate, BlockChanges};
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
    pub(crate) fn changes<'a, B: BlockChanges>(&self, blocks: &'a [B]) -> Vec<LateChanges<'a, B>> {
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
        let of = |block: &'a B| {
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
pub(crate) struct LateChanges<'a, B> {
    block: &'a B,
    /// The index of each of its accounts in the block, and the keys of its slots, unless it has all.
    accounts: Vec<(usize, Option<Gaps>)>,
}

impl<B: BlockChanges> BlockChanges for LateChanges<'_, B> {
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

#[cfg(test)]
mod tests {
    use larkspur_chain::{AccountChange, AccountState, Block};

    use super::*;

    fn key(byte: u8) -> B256 {
        B256::repeat_byte(byte)
    }

    /// A block that sets the slots 1 and 2 of each of these accounts.
    fn block(accounts: &[u8], wipe: bool) -> Block {
        let change = |account: &u8| AccountChange {
            key: key(*account),
            state: Some(AccountState { nonce: 1, balance: Default::default(), code_hash: key(0) }),
            wipe,
            slots: [1, 2].map(|slot| (key(slot), [7])).into_iter().collect(),
        };
        Block { accounts: accounts.iter().map(change).collect(), codes: Vec::new() }
    }

    /// The accounts that each block has a late change to, with their slots. Account 5 is late, and so is slot 2 of account 7.
    fn late(blocks: &[Block]) -> Vec<Vec<(u8, Vec<u8>)>> {
        let mut keys = LateKeys::default();
        keys.insert(Tree::Accounts, Span::only(key(5)));
        keys.insert(Tree::Storage(key(7)), Span::only(key(2)));
        let listed = |part: &LateChanges<'_, Block>| {
            let slots = |at| part.account(at).slots.keys().iter().map(|key| key[0]).collect();
            (0..part.account_count()).map(|at| (part.key(at)[0], slots(at))).collect()
        };
        keys.changes(blocks).iter().map(listed).collect()
    }

    #[test]
    fn only_the_changes_to_late_ranges_are_applied_again() {
        assert_eq!(late(&[block(&[4, 5, 6, 7], false)]), [[(5, vec![1, 2]), (7, vec![2])]]);
    }

    #[test]
    fn all_slots_are_written_again_in_a_tree_that_any_of_the_blocks_wipes() {
        let blocks = [block(&[7], false), block(&[7], true), block(&[7], false)];
        assert_eq!(late(&blocks), vec![[(7, vec![1, 2])]; 3]);
    }
}

//! The root of blocks that have no header yet. Nothing here writes.
//!
//! On the head, the root comes from the plan of the write, and the store keeps that plan for the commit. On any other
//! held root, it comes from reading the trie along the changed keys, which needs no writer.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{AccountState, Block, BlockChanges, TrustedHeader};
use larkspur_trie::{
    Account, EMPTY_ROOT, Hasher, Leaves, Parts, Path, ReadTrie, Subtree, Tree, nibble,
};

use super::{Prepared, Store};
use crate::{Cursor, Error, Result, View};

/// Subtrees with no more leaves than this are hashed again from their leaves.
const FEW_LEAVES: usize = 32;

/// The newest block that was proposed on the head, and its plan.
pub(super) struct Proposed {
    encoded: Bytes,
    prepared: Prepared,
}

impl Store {
    /// The root that consecutive `blocks` give after the head, the last of which is `encoded`. It is `None` if the store
    /// has no head, if one write cannot hold the blocks, or if they leave an account without its code.
    ///
    /// The plan of a single block is kept. [`Self::apply`] uses it for that block, unless the store has changed meanwhile.
    pub fn propose(
        &mut self,
        blocks: &[impl BlockChanges],
        encoded: Bytes,
    ) -> Result<Option<B256>> {
        if self.head().is_none() {
            return Ok(None);
        }
        if blocks.len() == 1 {
            self.proposed = None;
        }
        let prepared = match self.prepare(blocks) {
            Ok(prepared) if prepared.changes.debts.is_empty() => prepared,
            Ok(_) | Err(Error::TooLarge) => return Ok(None),
            Err(error) => return Err(error),
        };
        let root = prepared.root();
        if blocks.len() == 1 {
            self.proposed = Some(Proposed { encoded, prepared });
        }
        Ok(Some(root))
    }

    /// The kept plan, if it is that of `run` and can be written as it is.
    pub(super) fn take_proposed(&mut self, run: &[(TrustedHeader, Bytes)]) -> Option<Prepared> {
        self.drop_void_proposal();
        let Proposed { encoded, prepared } = self.proposed.take()?;
        let is_of_run = matches!(run, [(_, block)] if *block == encoded);
        let has_room = !self.may_pass_limit(prepared.changes.records.len() as u64);
        (is_of_run && has_room).then_some(prepared)
    }

    /// Frees the kept plan once a write has made it void.
    pub(super) fn drop_void_proposal(&mut self) {
        let now = (self.writer.version(), self.writer.last_commit());
        self.proposed.take_if(|proposed| proposed.prepared.after != now);
    }
}

/// What consecutive blocks come to for one account.
#[derive(Default)]
struct Merged<'a> {
    state: Option<AccountState>,
    is_wiped: bool,
    slots: BTreeMap<B256, &'a [u8]>,
}

impl View {
    /// The root that consecutive `blocks` give after this state. It does not check that accounts have their code.
    pub fn root_after(&self, blocks: &[&Block]) -> Result<B256> {
        let mut merged = BTreeMap::<B256, Merged<'_>>::new();
        for block in blocks {
            super::blocks::check_form(std::slice::from_ref(*block))?;
            for change in &block.accounts {
                let account = merged.entry(change.key).or_default();
                account.state = change.state;
                if change.wipe || change.state.is_none() {
                    account.is_wiped = true;
                    account.slots.clear();
                }
                account.slots.extend(change.slots.iter().map(|(key, value)| (*key, value)));
            }
        }
        let mut cursor = self.cursor();
        let mut accounts = Leaves::default();
        for (key, Merged { state, is_wiped, slots }) in merged {
            let Some(AccountState { nonce, balance, code_hash }) = state else {
                accounts.push(key, &[]);
                continue;
            };
            let old = if is_wiped { None } else { self.account(&key)? };
            let old_root = old.map_or(EMPTY_ROOT, |old| old.storage_root);
            let storage_root = if slots.is_empty() {
                old_root
            } else {
                let old = (old_root != EMPTY_ROOT).then_some(&mut cursor);
                NewTree::root(Tree::Storage(key), old, &Vec::from_iter(slots))?
            };
            accounts.push(key, &Account { nonce, balance, storage_root, code_hash }.slim());
        }
        let changes = Vec::from_iter(accounts.iter().map(|(key, value)| (*key, value)));
        NewTree::root(Tree::Accounts, Some(&mut cursor), &changes)
    }
}

/// A key and its new value. An empty value deletes.
type Change<'a> = (B256, &'a [u8]);

/// A tree after changes: the leaves near them, and the subtrees that they leave as they were.
struct NewTree {
    tree: Tree,
    leaves: Leaves,
    subtrees: Vec<Subtree>,
}

impl NewTree {
    /// The root of `tree` after ascending `changes`. Without an `old` one to read, the tree was empty.
    fn root(tree: Tree, old: Option<&mut Cursor<'_>>, changes: &[Change<'_>]) -> Result<B256> {
        let mut new = Self { tree, leaves: Leaves::default(), subtrees: Vec::new() };
        match old {
            Some(old) => new.add_under(Path::ROOT, old, changes)?,
            None => new.add_leaves(&Leaves::default(), changes),
        }
        let mut hasher = Hasher::default();
        hasher.add(Parts { subtrees: &new.subtrees, ..Parts::of(tree.kind(), &new.leaves) }, 0);
        Ok(hasher.finish().root(0))
    }

    fn add_under(
        &mut self,
        path: Path,
        old: &mut Cursor<'_>,
        mut changes: &[Change<'_>],
    ) -> Result<()> {
        if let Some(leaves) = old.leaves_under(self.tree, &path, FEW_LEAVES)? {
            self.add_leaves(&leaves, changes);
            return Ok(());
        }
        let (leaves_before, subtrees_before) = (self.leaves.len(), self.subtrees.len());
        for (child, node) in (0..).zip(old.outline(self.tree, &path)?.children) {
            let count = changes.partition_point(|(key, _)| nibble(key, path.depth()) == child);
            if count > 0 {
                self.add_under(path.child(child), old, &changes[..count])?;
            } else if let Some(node) = node {
                self.subtrees.push(Subtree { path: path.child(child), node });
            }
            changes = &changes[count..];
        }
        // A subtree's node holds only beside a sibling, so a lone subtree is opened.
        if self.leaves.len() == leaves_before && self.subtrees.len() == subtrees_before + 1 {
            let lone = self.subtrees.remove(subtrees_before);
            self.add_under(lone.path, old, &[])?;
        }
        Ok(())
    }

    fn add_leaves(&mut self, old: &Leaves, changes: &[Change<'_>]) {
        let mut leaves = BTreeMap::from_iter(old.iter().map(|(key, value)| (*key, value)));
        leaves.extend(changes.iter().copied());
        for (key, value) in leaves.into_iter().filter(|(_, value)| !value.is_empty()) {
            self.leaves.push(key, value);
        }
    }
}

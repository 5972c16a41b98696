//! Applying blocks to a whole state.
//!
//! A block is first *prepared*, which computes its root and changes nothing, and is committed only
//! under a trusted header with that root.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_chain::{AccountState, Block, TrustedHeader};
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Tree};

use crate::changes::Changes;
use crate::keys::Position;
use crate::plan::Touched;
use crate::rehash::{Patch, in_chunks, rehash};
use crate::{Batch, Error, Result, Store};

/// Blocks that have been worked out against the store's state, and not yet made part of it.
#[derive(Debug)]
pub struct Prepared {
    base: B256,
    pub(crate) root: B256,
    pub(crate) changes: Changes,
    pub(crate) codes: Vec<Bytes>,
    /// The changed accounts that name code, or that had a debt.
    pub(crate) accounts: BTreeMap<B256, Touched>,
}

/// What the stored slots of an account with a debt are taken for, when blocks are applied to them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OwedStorage {
    /// Part of a download. The account keeps the storage root that it names, and its debt.
    Partial,
    /// All its slots, out of date only where blocks change them. The account takes their root.
    Outdated,
}

impl Prepared {
    /// The root that the state has after the blocks.
    pub fn root(&self) -> B256 {
        self.root
    }
}

impl Store {
    /// Works out consecutive blocks as one step, in which each touched node is hashed once.
    /// Changes to parts of the state that have not been downloaded are left out.
    pub fn prepare(&self, blocks: &[Block]) -> Result<Prepared> {
        self.prepare_with(blocks, OwedStorage::Partial)
    }

    pub(crate) fn prepare_with(&self, blocks: &[Block], owed: OwedStorage) -> Result<Prepared> {
        let partial = owed == OwedStorage::Partial;
        let (mut changes, states) = self.merge(blocks, partial);
        let patches = changes.patches();
        let roots = rehash(&self.view, &patches, &mut changes.branches)?;
        let roots: BTreeMap<_, _> = patches.iter().map(|patch| patch.tree).zip(roots).collect();
        let old_roots = self.old_storage_roots(&states, &roots, blocks.len() > 1)?;

        let (mut patch, mut accounts) = (Patch::new(Tree::Accounts), BTreeMap::new());
        for ((key, state), old_root) in states.into_iter().zip(old_roots) {
            let (wiped, debt) = (changes.wipes.contains(&key), self.debts.open.get(&key));
            // Most deleted accounts never had storage, and a wipe is dear to remember and fold.
            if old_root == Some(EMPTY_ROOT) {
                changes.wipes.remove(&key);
            }
            let new_root = roots.get(&Tree::Storage(key)).copied();
            let local_root = new_root.or(old_root.filter(|_| !wiped)).unwrap_or(EMPTY_ROOT);
            let mut touched = Touched::gone(local_root);
            let mut slim = Vec::new();
            if let Some(AccountState { nonce, balance, code_hash }) = state {
                // The root of storage that is only partly here cannot be computed.
                let owed = debt.filter(|debt| partial && debt.owes_storage() && !wiped);
                let storage_root = owed.map_or(local_root, |debt| debt.storage_root);
                (touched.storage_root, touched.code_hash) = (storage_root, code_hash);
                slim = Account { nonce, balance, storage_root, code_hash }.slim();
            }
            patch.set(key, &slim);
            changes.leaves.insert(Position { tree: Tree::Accounts, key }, slim);
            if debt.is_some() || touched.code_hash != EMPTY_CODE {
                accounts.insert(key, touched);
            }
        }
        let root = rehash(&self.view, &[patch], &mut changes.branches)?[0];
        let codes = blocks.iter().flat_map(|block| block.codes.iter().cloned()).collect();
        Ok(Prepared { base: self.meta.root, root, changes, codes, accounts })
    }

    /// What the blocks do to storage, and what each changed account ends up as.
    fn merge(
        &self,
        blocks: &[Block],
        partial: bool,
    ) -> (Changes, Vec<(B256, Option<AccountState>)>) {
        let (mut changes, mut states) = (Changes::default(), BTreeMap::new());
        let all = blocks.iter().flat_map(|block| &block.accounts);
        for change in all.filter(|change| !self.meta.gaps.contains(&change.key)) {
            if change.wipe || change.state.is_none() {
                changes.wipe(change.key);
            }
            let debt = self
                .debts
                .open
                .get(&change.key)
                .filter(|_| partial && !changes.wipes.contains(&change.key));
            let here = |(key, _): &(&B256, _)| debt.is_none_or(|debt| !debt.gaps.contains(key));
            for (key, value) in change.slots.iter().filter(here) {
                let at = Position { tree: Tree::Storage(change.key), key: *key };
                changes.leaves.insert(at, value.to_vec());
            }
            states.insert(change.key, change.state);
        }
        (changes, states.into_iter().collect())
    }

    /// The root of the slots that each account has now, except where the blocks give it a new one.
    fn old_storage_roots(
        &self,
        states: &[(B256, Option<AccountState>)],
        new: &BTreeMap<Tree, B256>,
        parallel: bool,
    ) -> Result<Vec<Option<B256>>> {
        let chunks = in_chunks(states, parallel, |states| {
            let mut cursor = self.view.cursor();
            let old_root = |(key, _): &(B256, _)| match self.debts.open.get(key) {
                _ if new.contains_key(&Tree::Storage(*key)) => Ok(None),
                Some(debt) => Ok(Some(debt.local_root)),
                None => Ok(Some(cursor.account(key)?.unwrap_or_default().storage_root)),
            };
            states.iter().map(old_root).collect::<Result<Vec<_>>>()
        })?;
        Ok(chunks.concat())
    }

    /// Makes prepared blocks durable, and then holds their root as `header`'s.
    ///
    /// Fails with [`Error::NotWhole`], and changes nothing, if they do not give all of that root.
    pub fn commit(&mut self, prepared: Prepared, header: TrustedHeader) -> Result<()> {
        let Prepared { base, root, changes, codes, accounts } = prepared;
        if root != header.root || self.head().is_none_or(|head| head.root != base) {
            return Err(Error::NotWhole(header.root));
        }
        let codes: BTreeMap<_, _> =
            codes.into_iter().map(|code| (keccak256(&code), code)).collect();
        let disk = self.reader.disk.snapshot();
        let named = accounts.values().map(|account| account.code_hash);
        for hash in named.filter(|hash| !codes.contains_key(hash)) {
            if self.debts.missing(hash, &*disk)?.is_some() {
                return Err(Error::NotWhole(header.root));
            }
        }
        // A fold under this snapshot would have to write out the log that it deletes.
        drop(disk);
        let mut batch = Batch::new();
        codes.iter().for_each(|(hash, code)| self.debts.add_code(*hash, code, &mut batch));
        (self.meta.root, self.meta.head, self.meta.base) = (root, Some(header.clone()), None);
        self.write_logged(&changes, batch)?;
        self.hold(header);
        self.fold_if_due()
    }
}

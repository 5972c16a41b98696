//! Applying blocks to a whole state.
//!
//! A block is first *prepared*, which computes its root and changes nothing, and is committed only
//! under a trusted header with that root.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_chain::{AccountState, Block, TrustedHeader};
use larkspur_trie::{Account, EMPTY_ROOT, Tree};

use crate::changes::Changes;
use crate::keys::Position;
use crate::rehash::{Patch, in_chunks, rehash};
use crate::{Batch, Error, Result, Store};

/// Blocks that have been worked out against the store's state, and not yet made part of it.
#[derive(Debug)]
pub struct Prepared {
    base: B256,
    root: B256,
    changes: Changes,
    codes: Vec<Bytes>,
    /// The code that the changed accounts name.
    named: Vec<B256>,
}

impl Prepared {
    /// The root that the state has after the blocks.
    pub fn root(&self) -> B256 {
        self.root
    }
}

impl Store {
    /// Works out consecutive blocks as one step, in which each touched node is hashed once.
    pub fn prepare(&self, blocks: &[Block]) -> Result<Prepared> {
        if !self.debts.open.is_empty() {
            return Err(Error::NotWhole(self.meta.root));
        }
        let mut changes = Changes::default();
        let mut states = BTreeMap::new();
        for change in blocks.iter().flat_map(|block| &block.accounts) {
            if change.wipe || change.state.is_none() {
                changes.wipe(change.key);
            }
            let at = |key: &B256| Position { tree: Tree::Storage(change.key), key: *key };
            changes
                .leaves
                .extend(change.slots.iter().map(|(key, value)| (at(key), value.to_vec())));
            states.insert(change.key, change.state);
        }
        let patches = changes.patches();
        let roots = rehash(&self.view, &patches, &mut changes.branches)?;
        let roots: BTreeMap<_, _> = patches.iter().map(|patch| patch.tree).zip(roots).collect();

        let states: Vec<_> = states.into_iter().collect();
        let old_roots = self.old_storage_roots(&states, &roots, blocks.len() > 1)?;
        let (mut accounts, mut named) = (Patch::new(Tree::Accounts), Vec::new());
        for ((key, state), old_root) in states.into_iter().zip(old_roots) {
            // Most deleted accounts never had storage, and a wipe is dear to remember and fold.
            if old_root == Some(EMPTY_ROOT) {
                changes.wipes.remove(&key);
            }
            let unchanged = old_root.filter(|_| !changes.wipes.contains(&key));
            let storage_root =
                roots.get(&Tree::Storage(key)).copied().or(unchanged).unwrap_or(EMPTY_ROOT);
            let slim = state.map_or(Vec::new(), |AccountState { nonce, balance, code_hash }| {
                named.push(code_hash);
                Account { nonce, balance, storage_root, code_hash }.slim()
            });
            accounts.set(key, &slim);
            changes.leaves.insert(Position { tree: Tree::Accounts, key }, slim);
        }
        let root = rehash(&self.view, &[accounts], &mut changes.branches)?[0];
        let codes = blocks.iter().flat_map(|block| block.codes.iter().cloned()).collect();
        Ok(Prepared { base: self.meta.root, root, changes, codes, named })
    }

    /// The storage root that each account has now, except where its slots have given it a new one.
    fn old_storage_roots(
        &self,
        states: &[(B256, Option<AccountState>)],
        new: &BTreeMap<Tree, B256>,
        parallel: bool,
    ) -> Result<Vec<Option<B256>>> {
        let chunks = in_chunks(states, parallel, |states| {
            let mut cursor = self.view.cursor();
            let old_root = |(key, _): &(B256, _)| match new.contains_key(&Tree::Storage(*key)) {
                true => Ok(None),
                false => Ok(Some(cursor.account(key)?.unwrap_or_default().storage_root)),
            };
            states.iter().map(old_root).collect::<Result<Vec<_>>>()
        })?;
        Ok(chunks.concat())
    }

    /// Makes prepared blocks durable, and then holds their root as `header`'s.
    ///
    /// Fails with [`Error::NotWhole`], and changes nothing, if they do not give all of that root.
    pub fn commit(&mut self, prepared: Prepared, header: TrustedHeader) -> Result<()> {
        let Prepared { base, root, changes, codes, named } = prepared;
        if root != header.root || self.head().is_none_or(|head| head.root != base) {
            return Err(Error::NotWhole(header.root));
        }
        let codes: BTreeMap<_, _> =
            codes.into_iter().map(|code| (keccak256(&code), code)).collect();
        let disk = self.reader.disk.snapshot();
        for hash in named.into_iter().filter(|hash| !codes.contains_key(hash)) {
            if self.debts.missing(hash, &*disk)?.is_some() {
                return Err(Error::NotWhole(header.root));
            }
        }
        let mut batch = Batch::new();
        codes.iter().for_each(|(hash, code)| self.debts.add_code(*hash, code, &mut batch));
        (self.meta.root, self.meta.head) = (root, Some(header.clone()));
        self.write_logged(&changes, batch)?;
        self.hold(header);
        self.fold_if_due()
    }
}

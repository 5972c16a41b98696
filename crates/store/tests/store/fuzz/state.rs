//! One state in plain maps. Its roots and proofs come from `alloy-trie`, and none from the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::{B256, Bytes};
use alloy_trie::proof::ProofRetainer;
use alloy_trie::{HashBuilder, Nibbles, TrieAccount};
use larkspur_chain::{AccountChange, AccountState, Block};
use larkspur_trie::{
    Account, EMPTY_ROOT, Leaves, Proven, Span, Tree, verify_accounts, verify_range,
};

/// A range of accounts brings the trees of up to this many slots with it.
const SMALL_TREE_SLOTS: usize = 40;

pub(super) type Slots = BTreeMap<B256, Vec<u8>>;

#[derive(Clone, Default)]
pub(super) struct State {
    pub accounts: BTreeMap<B256, Arc<(Account, Slots)>>,
    pub root: B256,
}

impl State {
    pub(super) fn empty() -> Self {
        Self { root: EMPTY_ROOT, ..Self::default() }
    }

    pub(super) fn after(&self, block: &Block) -> Self {
        let mut next = self.clone();
        for AccountChange { key, wipe, state, slots: changed } in &block.accounts {
            let old = next.accounts.remove(key).filter(|_| !wipe);
            let Some(AccountState { nonce, balance, code_hash }) = *state else { continue };
            let mut slots = old.as_ref().map_or(Slots::new(), |old| old.1.clone());
            slots.extend(changed.iter().map(|(key, value)| (*key, value.to_vec())));
            slots.retain(|_, value| !value.is_empty());
            let storage_root = match old {
                Some(old) if changed.is_empty() => old.0.storage_root,
                _ => hash(slots.iter().map(encode_slot), &[]).0,
            };
            let account = Account { nonce, balance, storage_root, code_hash };
            next.accounts.insert(*key, Arc::new((account, slots)));
        }
        next.root = next.prove(Tree::Accounts, &[]).0;
        next
    }

    /// The leaves of `tree` from the key `first` on.
    pub(super) fn leaves(&self, tree: Tree, first: B256) -> Leaves {
        match tree {
            Tree::Accounts => {
                self.accounts.range(first..).map(|(key, it)| (*key, it.0.slim())).collect()
            }
            Tree::Storage(key) => {
                let slots = self.accounts.get(&key).into_iter().flat_map(|it| it.1.range(first..));
                slots.map(|(key, value)| (*key, value)).collect()
            }
        }
    }

    /// The root of `tree`, and the proof of `keys`.
    pub(super) fn prove(&self, tree: Tree, keys: &[B256]) -> (B256, Vec<Bytes>) {
        match tree {
            Tree::Accounts => {
                hash(self.accounts.iter().map(|(key, it)| (*key, encode_account(it.0))), keys)
            }
            Tree::Storage(key) => hash(
                self.accounts.get(&key).into_iter().flat_map(|it| &it.1).map(encode_slot),
                keys,
            ),
        }
    }

    /// The first `most` leaves of `span`, in a tree that has some. Small trees come with their
    /// accounts if `with_storage`.
    pub(super) fn range(&self, tree: Tree, span: Span, most: usize, with_storage: bool) -> Proven {
        let mut leaves = self.leaves(tree, span.first);
        leaves.truncate(most.min(leaves.keys().partition_point(|key| *key < span.last) + 1));
        let ends = [span.first, *leaves.keys().last().unwrap_or(&span.first)];
        let (root, proof) = self.prove(tree, &ends);
        if tree != Tree::Accounts || !with_storage {
            return verify_range(tree, root, span, leaves, &proof).unwrap();
        }
        let (mut accounts, mut inline, mut slots) = (Leaves::default(), vec![], Leaves::default());
        for (index, key) in (0..).zip(leaves.keys()) {
            let (mut account, own) = (self.accounts[key].0, &self.accounts[key].1);
            if (1..=SMALL_TREE_SLOTS).contains(&own.len()) {
                account.storage_root = EMPTY_ROOT;
                inline.push((index, own.len() as u32));
                own.iter().for_each(|(key, value)| slots.push(*key, value));
            }
            accounts.push(*key, &account.slim());
        }
        verify_accounts(root, span, &accounts, &inline, slots, &proof).unwrap()
    }
}

fn encode_slot((key, value): (&B256, &Vec<u8>)) -> (B256, Vec<u8>) {
    (*key, alloy_rlp::encode(&value[..]))
}

fn encode_account(Account { nonce, balance, storage_root, code_hash }: Account) -> Vec<u8> {
    alloy_rlp::encode(TrieAccount { nonce, balance, storage_root, code_hash })
}

fn hash(leaves: impl Iterator<Item = (B256, Vec<u8>)>, keys: &[B256]) -> (B256, Vec<Bytes>) {
    let mut builder = HashBuilder::default();
    if !keys.is_empty() {
        let retainer = ProofRetainer::new(keys.iter().map(Nibbles::unpack).collect());
        builder = builder.with_proof_retainer(retainer);
    }
    leaves.for_each(|(key, value)| builder.add_leaf(Nibbles::unpack(key), &value));
    let root = builder.root();
    let nodes = builder.take_proof_nodes().into_nodes_sorted().into_iter().map(|(_, node)| node);
    (root, nodes.filter(|node| node.len() >= 32).collect())
}

//! How the flat size of the state changes from block to block. See [`FirstState::flat_bytes`].
//!
//! [`FirstState::flat_bytes`]: crate::Base::flat_bytes

use std::collections::BTreeSet;

use alloy_primitives::B256;
use alloy_primitives::map::HashMap;
use larkspur_chain::AccountState;
use larkspur_trie::{Account, EMPTY_ROOT};

use crate::{Leaf, Model};

/// Follows a model's blocks, from the first.
#[derive(Debug, Default)]
pub struct FlatGrowth {
    block: u32,
    bytes: i64,
    /// How many slots a contract has, and how many contracts have a code, once that has changed.
    slots: HashMap<u32, u32>,
    code_users: HashMap<u32, u32>,
}

impl FlatGrowth {
    /// Begins after the blocks that age the state, which have grown it by `bytes`. They add and remove no leaf, so
    /// nothing else need be known of them.
    pub fn after_ageing(model: &Model, bytes: i64) -> Self {
        Self { block: model.genesis.state.ageing_blocks(), bytes, ..Self::default() }
    }

    /// By how much the state is larger after the model's newest block than it was at first.
    pub fn catch_up(&mut self, model: &Model) -> i64 {
        while self.block < model.head {
            self.block += 1;
            self.add_block(model);
        }
        self.bytes
    }

    fn add_block(&mut self, model: &Model) {
        let (before, now) = (self.block - 1, self.block);
        let mut leaves = BTreeSet::from_iter(model.changes(now.into()));
        for leaf in leaves.clone() {
            if let Leaf::Contract(contract) = leaf {
                let slots = 0..model.draws.next_slot(&model.genesis, contract);
                leaves.extend(slots.map(|slot| Leaf::Slot(contract, slot)));
            }
        }
        let accounts = BTreeSet::from_iter(leaves.iter().map(|leaf| leaf.account()));
        accounts
            .iter()
            .for_each(|account| self.bytes -= self.account_bytes(model, *account, before));
        for leaf in leaves {
            if let Some(version) = model.version(leaf, before) {
                self.bytes -= self.count(model, leaf, version, -1);
            }
            if let Some(version) = model.version(leaf, now) {
                self.bytes += self.count(model, leaf, version, 1);
            }
        }
        accounts.iter().for_each(|account| self.bytes += self.account_bytes(model, *account, now));
    }

    /// Counts one more or one less of a slot, or of a code's contracts. Returns the bytes that come
    /// or go with it.
    fn count(&mut self, Model { genesis, .. }: &Model, leaf: Leaf, version: u32, by: i32) -> i64 {
        match leaf {
            Leaf::Account(_) => 0,
            Leaf::Slot(account, slot) => {
                let slots = self.slots.entry(account).or_insert_with(|| genesis.slots_of(account));
                *slots = slots.strict_add_signed(by);
                (B256::len_bytes() + genesis.value(account, slot, version).len()) as i64
            }
            Leaf::Contract(_) => {
                let users = self.code_users.entry(version).or_insert(genesis.users_of(version));
                let had_none = *users == 0;
                *users = users.strict_add_signed(by);
                if had_none || *users == 0 { genesis.code(version).len() as i64 } else { 0 }
            }
        }
    }

    /// The size of an account at `block`, up to which its slots must have been counted.
    fn account_bytes(&self, model: &Model, account: u32, block: u32) -> i64 {
        let Some(AccountState { nonce, balance, code_hash }) = model.account(account, block.into())
        else {
            return 0;
        };
        let slots = self.slots.get(&account).copied().unwrap_or(model.genesis.slots_of(account));
        // Any hash is as long as any other.
        let storage_root = if slots == 0 { EMPTY_ROOT } else { B256::ZERO };
        let slim = Account { nonce, balance, storage_root, code_hash }.slim();
        (B256::len_bytes() + slim.len()) as i64
    }
}

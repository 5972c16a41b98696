//! A state's root by `alloy-trie`, which shares no code with the tree that it is held against.

use alloy_primitives::B256;
use alloy_trie::{HashBuilder, Nibbles, TrieAccount};
use larkspur_chain::AccountState;

use super::Part;

/// Hashes a state as its parts go by.
#[derive(Default)]
pub(super) struct Oracle {
    accounts: HashBuilder,
    storage: HashBuilder,
}

impl Oracle {
    pub(super) fn take(&mut self, part: Part<'_>) {
        match part {
            Part::Code(_) => {}
            Part::Slots(_, slots) => {
                for (key, value) in slots.iter() {
                    self.storage.add_leaf(Nibbles::unpack(key), &alloy_rlp::encode(value));
                }
            }
            Part::Account(key, &AccountState { nonce, balance, code_hash }) => {
                let storage_root = std::mem::take(&mut self.storage).root();
                let account = TrieAccount { nonce, balance, storage_root, code_hash };
                self.accounts.add_leaf(Nibbles::unpack(key), &alloy_rlp::encode(account));
            }
        }
    }

    pub(super) fn root(mut self) -> B256 {
        self.accounts.root()
    }
}

//! The five reads: how each is asked, and whether an answer is right.
//!
//! Values are compared with the model, and proofs are checked by `alloy-trie`.

use alloy_primitives::{B256, Bytes, U64, U256, keccak256};
use alloy_trie::proof::verify_proof;
use alloy_trie::{EMPTY_ROOT_HASH, Nibbles, TrieAccount};
use larkspur_state::{Genesis, Model};
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Method {
    Balance,
    Nonce,
    Code,
    Storage,
    Proof,
}

/// The block that a read names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum At {
    Latest,
    Number(u64),
    /// A hash, and the number that the node gave it.
    Hash(B256, u64),
    /// A hash that no block has.
    Invented(B256),
}

/// A read of a numbered leaf. The slot has a position, and only two of the methods use it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Read {
    pub method: Method,
    pub account: u32,
    pub slot: u32,
    pub at: At,
}

/// An answer to `eth_getProof`.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Proof {
    account_proof: Vec<Bytes>,
    balance: U256,
    nonce: U64,
    code_hash: B256,
    storage_hash: B256,
    storage_proof: [SlotProof; 1],
}

#[derive(Deserialize)]
struct SlotProof {
    value: U256,
    proof: Vec<Bytes>,
}

impl Method {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Balance => "eth_getBalance",
            Self::Nonce => "eth_getTransactionCount",
            Self::Code => "eth_getCode",
            Self::Storage => "eth_getStorageAt",
            Self::Proof => "eth_getProof",
        }
    }
}

impl Read {
    fn position(&self, genesis: &Genesis) -> B256 {
        genesis.position(self.account, self.slot).unwrap_or_default()
    }

    /// The parameters of its call.
    pub(super) fn params(&self, genesis: &Genesis) -> Value {
        let (address, position) = (genesis.address(self.account), self.position(genesis));
        let block = match self.at {
            At::Latest => json!("latest"),
            At::Number(number) => json!(U64::from(number)),
            At::Hash(hash, _) | At::Invented(hash) => json!({ "blockHash": hash }),
        };
        match self.method {
            Method::Balance | Method::Nonce | Method::Code => json!([address, block]),
            Method::Storage => json!([address, position, block]),
            Method::Proof => json!([address, [position], block]),
        }
    }

    /// Whether `answer` is right after block `number`. A proof is held against its own first node,
    /// so its [`Self::root`] is yet to be confirmed.
    pub(super) fn is_right(&self, answer: &Value, model: &Model, number: u64) -> bool {
        let account = || model.account(self.account, number);
        let is = |expected: U256| U256::deserialize(answer).is_ok_and(|got| got == expected);
        match self.method {
            Method::Balance => is(account().map_or(U256::ZERO, |state| state.balance)),
            Method::Nonce => is(U256::from(account().map_or(0, |state| state.nonce))),
            Method::Storage => is(model.slot(self.account, self.slot, number)),
            Method::Code => {
                Bytes::deserialize(answer).is_ok_and(|got| got == model.code(self.account, number))
            }
            Method::Proof => Proof::deserialize(answer).is_ok_and(|proof| {
                self.proves_account(&proof, model, number)
                    && self.proves_slot(&proof, model, number)
            }),
        }
    }

    /// The root that `answer` starts from, if it is a proof.
    pub(super) fn root(answer: &Value) -> Option<B256> {
        Proof::deserialize(answer).ok().map(|proof| proof.root())
    }

    fn proves_account(&self, proof: &Proof, model: &Model, number: u64) -> bool {
        let leaf = match model.account(self.account, number) {
            None if proof.balance.is_zero() && proof.nonce.is_zero() => None,
            Some(state)
                if (state.nonce, state.balance, state.code_hash)
                    == (proof.nonce.to(), proof.balance, proof.code_hash) =>
            {
                Some(alloy_rlp::encode(TrieAccount {
                    nonce: state.nonce,
                    balance: state.balance,
                    storage_root: proof.storage_hash,
                    code_hash: state.code_hash,
                }))
            }
            _ => return false,
        };
        let key = Nibbles::unpack(keccak256(model.genesis().address(self.account)));
        verify_proof(proof.root(), key, leaf, &proof.account_proof).is_ok()
    }

    fn proves_slot(&self, proof: &Proof, model: &Model, number: u64) -> bool {
        let [SlotProof { value, proof: nodes }] = &proof.storage_proof;
        // An absent account's storage hash is spelled as zero.
        let root = if proof.storage_hash.is_zero() { EMPTY_ROOT_HASH } else { proof.storage_hash };
        let key = Nibbles::unpack(keccak256(self.position(model.genesis())));
        let leaf = (!value.is_zero()).then(|| alloy_rlp::encode(value));
        *value == model.slot(self.account, self.slot, number)
            && verify_proof(root, key, leaf, nodes).is_ok()
    }
}

impl Proof {
    fn root(&self) -> B256 {
        self.account_proof.first().map_or(EMPTY_ROOT_HASH, keccak256)
    }
}

//! Blocks: the leaves and code that changed from one root to the next.
//!
//! A block has exactly one encoding, and one that decodes is in order and well formed.

use alloy_primitives::{B256, Bytes, U256};
use alloy_rlp::{Decodable, Encodable, Header};
use larkspur_trie::{EMPTY_CODE, Kind, Leaves, Malformed};

use crate::rlp::put_list;

/// The largest encoded block on any network, and so the largest code too. With its header it fits
/// one devp2p message of 10 MiB. It holds about 100,000 changes, or 340 of Ethereum's largest codes.
pub const MAX_BLOCK_BYTES: usize = 8 << 20;

/// More codes than the accounts of the largest block could refer to. Without this limit, a block of
/// tiny codes would take fifty times its size in memory.
const MAX_CODES: usize = 1 << 17;

/// What turns the state at one root into the state at the next.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Block {
    /// The accounts that change, or whose storage does, by ascending key.
    pub accounts: Vec<AccountChange>,
    /// Every code that these accounts newly refer to, even if another account had it already.
    pub codes: Vec<Bytes>,
}

/// What happens to one account and its storage.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountChange {
    /// The account's key.
    pub key: B256,
    /// Whether all its storage is dropped before `slots` are written.
    pub wipe: bool,
    /// What it becomes. `None` deletes it with its storage, and then `slots` is empty.
    pub state: Option<AccountState>,
    /// The slots that change, by ascending key. An empty value deletes.
    pub slots: Leaves,
}

/// An account without its storage root, which whoever applies the block computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountState {
    /// How many transactions it has sent.
    pub nonce: u64,
    /// What it owns.
    pub balance: U256,
    /// The hash of its code.
    pub code_hash: B256,
}

impl Block {
    /// The bytes that travel, and that a header's `block_hash` is the hash of.
    pub fn encode(&self) -> Bytes {
        let mut out = Vec::new();
        put_list(&mut out, |out| {
            put_list(out, |out| self.accounts.iter().for_each(|change| change.encode(out)));
            self.codes.encode(out);
        });
        out.into()
    }

    /// Decodes a block, and checks its size, order and form.
    pub fn decode(mut input: &[u8]) -> Result<Self, Malformed> {
        require(input.len() <= MAX_BLOCK_BYTES)?;
        let mut fields = Header::decode_bytes(&mut input, true)?;
        let mut changes = Header::decode_bytes(&mut fields, true)?;
        let mut accounts = Vec::new();
        while !changes.is_empty() {
            accounts.push(AccountChange::decode(&mut changes)?);
        }
        let (mut list, mut codes) = (Header::decode_bytes(&mut fields, true)?, Vec::new());
        while !list.is_empty() {
            require(codes.len() < MAX_CODES)?;
            codes.push(Bytes::decode(&mut list)?);
        }
        require(input.is_empty() && fields.is_empty())?;
        require(accounts.is_sorted_by(|a, b| a.key < b.key))?;
        Ok(Self { accounts, codes })
    }
}

impl AccountChange {
    fn encode(&self, out: &mut Vec<u8>) {
        put_list(out, |out| {
            self.key.encode(out);
            self.wipe.encode(out);
            put_list(out, |out| {
                if let Some(state) = &self.state {
                    state.encode_fields(out);
                }
            });
            for (key, value) in self.slots.iter() {
                key.encode(out);
                value.encode(out);
            }
        });
    }

    fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
        let mut fields = Header::decode_bytes(input, true)?;
        let key = B256::decode(&mut fields)?;
        let wipe = bool::decode(&mut fields)?;
        let state = match Header::decode_bytes(&mut fields, true)? {
            [] => None,
            state => Some(AccountState::decode_fields(state)?),
        };
        let mut slots = Leaves::default();
        while !fields.is_empty() {
            let key = B256::decode(&mut fields)?;
            let value = Header::decode_bytes(&mut fields, false)?;
            require(value.is_empty() || Kind::Slot.admits(value))?;
            slots.push(key, value);
        }
        require(slots.keys().is_sorted_by(|a, b| a < b))?;
        require(state.is_some() || slots.is_empty())?;
        Ok(Self { key, wipe, state, slots })
    }
}

impl AccountState {
    fn encode_fields(&self, out: &mut Vec<u8>) {
        self.nonce.encode(out);
        self.balance.encode(out);
        if self.code_hash != EMPTY_CODE {
            self.code_hash.encode(out);
        }
    }

    fn decode_fields(mut fields: &[u8]) -> Result<Self, Malformed> {
        let nonce = u64::decode(&mut fields)?;
        let balance = U256::decode(&mut fields)?;
        let code_hash = if fields.is_empty() { None } else { Some(B256::decode(&mut fields)?) };
        require(fields.is_empty() && code_hash != Some(EMPTY_CODE))?;
        Ok(Self { nonce, balance, code_hash: code_hash.unwrap_or(EMPTY_CODE) })
    }
}

fn require(holds: bool) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed) }
}

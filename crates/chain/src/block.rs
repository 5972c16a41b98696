//! Blocks: the leaves and code that changed from one root to the next.
//!
//! A block has exactly one encoding, and one that decodes is in order and well formed.

use std::borrow::Cow;

use alloy_primitives::{B256, Bytes, U256};
use alloy_rlp::{Decodable, Encodable, Header};
use larkspur_trie::{EMPTY_CODE, Leaves, Malformed};

use crate::changes::check_slots;
use crate::rlp::put_list;
use crate::{AccountEdit, AccountState, BadBlock, BlockChanges};

/// The largest encoded block on any network, and so the largest code too. With its header it fits
/// one devp2p message of 10 MiB. It holds about 100,000 changes, or 340 of Ethereum's largest codes.
pub const MAX_BLOCK_BYTES: usize = 8 << 20;

/// More codes than the accounts of the largest block could refer to. Without this limit, a block of
/// tiny codes would take fifty times its size in memory.
const MAX_CODES: usize = 1 << 17;

const CHECKED: &str = "each change has been decoded once";

/// What turns the state at one root into the state at the next. The store refuses one that fails its
/// [check](BlockChanges::check).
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
    /// The slots that change, by ascending key. A value has no leading zeros, and an empty one deletes.
    pub slots: Leaves,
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
    pub fn decode(input: &[u8]) -> Result<Self, Malformed> {
        let block = EncodedBlock::new(Bytes::copy_from_slice(input))?;
        let accounts = (0..block.account_count()).map(|at| block.change(at));
        Ok(Self { accounts: accounts.collect(), codes: block.codes })
    }
}

impl BlockChanges for Block {
    fn account_count(&self) -> usize {
        self.accounts.len()
    }

    fn key(&self, at: usize) -> &B256 {
        &self.accounts[at].key
    }

    fn account(&self, at: usize) -> AccountEdit<'_> {
        let AccountChange { wipe, state, ref slots, .. } = self.accounts[at];
        AccountEdit { update: state.into(), wipe, slots: Cow::Borrowed(slots) }
    }

    fn codes(&self) -> &[Bytes] {
        &self.codes
    }
}

/// A well-formed block whose changes are decoded one at a time. All at once they can take six times its size.
#[derive(Debug)]
pub struct EncodedBlock {
    bytes: Bytes,
    /// Where each account's change starts.
    starts: Vec<u32>,
    codes: Vec<Bytes>,
}

impl EncodedBlock {
    /// Checks a block's size, order and form.
    pub fn new(bytes: Bytes) -> Result<Self, Malformed> {
        require(bytes.len() <= MAX_BLOCK_BYTES)?;
        let mut input = &bytes[..];
        let mut fields = Header::decode_bytes(&mut input, true)?;
        require(input.is_empty())?;
        let mut changes = Header::decode_bytes(&mut fields, true)?;
        let mut starts = Vec::new();
        let mut last = None;
        while !changes.is_empty() {
            starts.push((bytes.len() - fields.len() - changes.len()) as u32);
            let key = Some(AccountChange::decode(&mut changes)?.key);
            require(last < key)?;
            last = key;
        }
        let mut list = Header::decode_bytes(&mut fields, true)?;
        let mut codes = Vec::new();
        while !list.is_empty() {
            require(codes.len() < MAX_CODES)?;
            codes.push(bytes.slice_ref(Header::decode_bytes(&mut list, false)?));
        }
        require(fields.is_empty())?;
        Ok(Self { bytes, starts, codes })
    }

    fn change(&self, at: usize) -> AccountChange {
        AccountChange::decode(&mut self.change_at(at)).expect(CHECKED)
    }

    fn change_at(&self, at: usize) -> &[u8] {
        &self.bytes[self.starts[at] as usize..]
    }
}

impl BlockChanges for EncodedBlock {
    fn account_count(&self) -> usize {
        self.starts.len()
    }

    fn key(&self, at: usize) -> &B256 {
        let fields = Header::decode_bytes(&mut self.change_at(at), true).expect(CHECKED);
        // One byte gives the key's length.
        fields[1..=size_of::<B256>()].try_into().expect(CHECKED)
    }

    fn account(&self, at: usize) -> AccountEdit<'_> {
        let AccountChange { wipe, state, slots, .. } = self.change(at);
        AccountEdit { update: state.into(), wipe, slots: Cow::Owned(slots) }
    }

    fn codes(&self) -> &[Bytes] {
        &self.codes
    }

    fn check(&self) -> Result<(), BadBlock> {
        Ok(())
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
            slots.push(key, value);
        }
        require(check_slots(&slots, state.is_none()).is_ok())?;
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

//! What a block changes, in the one form in which the store takes it.
//!
//! Our own blocks say what each account becomes. An access list gives only the fields that changed.

use std::borrow::Cow;

use alloy_primitives::{B256, Bytes, U256};
use larkspur_trie::{Account, EMPTY_CODE, Kind, Leaves};

use crate::access_list::{BadBlock, malformed};

/// A block in any form, for whoever applies it.
pub trait BlockChanges: Sync {
    /// How many accounts it changes.
    fn account_count(&self) -> usize;

    /// The key of the account at this index. The keys ascend.
    fn key(&self, at: usize) -> &B256;

    /// What happens to that account.
    fn account(&self, at: usize) -> AccountEdit<'_>;

    /// See [`Block::codes`](crate::Block::codes).
    fn codes(&self) -> &[Bytes];

    /// Checks the order of its keys and the form of its values. The store does so before it takes a block. Only a
    /// type that cannot be made without that check may leave it out.
    fn check(&self) -> Result<(), BadBlock> {
        for at in 0..self.account_count() {
            let key = self.key(at);
            if at > 0 && self.key(at - 1) >= key {
                return Err(malformed(format!(
                    "its accounts must ascend by key, and {key} does not"
                )));
            }
            let AccountEdit { update, slots, .. } = self.account(at);
            check_slots(&slots, update == AccountUpdate::Delete)
                .map_err(|rule| malformed(format!("in account {key}, {rule}")))?;
        }
        Ok(())
    }
}

/// Returns the rule that the changes to one account's slots break, if any.
pub(crate) fn check_slots(slots: &Leaves, is_deleted: bool) -> Result<(), &'static str> {
    if !slots.keys().is_sorted_by(|a, b| a < b) {
        return Err("the slots must ascend by key");
    }
    if !slots.iter().all(|(_, value)| value.is_empty() || Kind::Slot.admits(value)) {
        return Err("a slot's value must have at most 32 bytes, and no leading zero");
    }
    if is_deleted && !slots.is_empty() {
        return Err("no slot may be written, since the account is deleted");
    }
    Ok(())
}

/// What happens to one account and its storage.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountEdit<'a> {
    /// What happens to the account itself.
    pub update: AccountUpdate,
    /// Whether all its storage is dropped before `slots` are written.
    pub wipe: bool,
    /// The slots that change, by ascending key. An empty value deletes.
    pub slots: Cow<'a, Leaves>,
}

/// What happens to an account's nonce, balance and code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccountUpdate {
    /// It is deleted, with its storage.
    Delete,
    /// It becomes this, even if that is empty.
    Set(AccountState),
    /// Some fields change.
    Patch(AccountPatch),
}

/// The new values of those fields of an account that change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AccountPatch {
    /// See [`AccountState::nonce`].
    pub nonce: Option<u64>,
    /// See [`AccountState::balance`].
    pub balance: Option<U256>,
    /// See [`AccountState::code_hash`].
    pub code_hash: Option<B256>,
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

impl AccountState {
    /// No nonce, no balance and no code. An account that does not exist reads as this.
    pub const EMPTY: Self = Self { nonce: 0, balance: U256::ZERO, code_hash: EMPTY_CODE };
}

impl From<Account> for AccountState {
    fn from(Account { nonce, balance, code_hash, .. }: Account) -> Self {
        Self { nonce, balance, code_hash }
    }
}

impl AccountPatch {
    /// What it makes of an `old` account. One that ends empty is deleted, as EIP-161 says.
    pub fn applied_to(&self, old: AccountState) -> Option<AccountState> {
        let new = AccountState {
            nonce: self.nonce.unwrap_or(old.nonce),
            balance: self.balance.unwrap_or(old.balance),
            code_hash: self.code_hash.unwrap_or(old.code_hash),
        };
        (new != AccountState::EMPTY).then_some(new)
    }
}

impl AccountUpdate {
    /// This and a `later` one, as one.
    pub fn then(self, later: Self) -> Self {
        let Self::Patch(patch) = later else { return later };
        match self {
            Self::Delete => patch.applied_to(AccountState::EMPTY).into(),
            Self::Set(state) => patch.applied_to(state).into(),
            Self::Patch(earlier) => Self::Patch(AccountPatch {
                nonce: patch.nonce.or(earlier.nonce),
                balance: patch.balance.or(earlier.balance),
                code_hash: patch.code_hash.or(earlier.code_hash),
            }),
        }
    }
}

impl From<Option<AccountState>> for AccountUpdate {
    fn from(state: Option<AccountState>) -> Self {
        state.map_or(Self::Delete, Self::Set)
    }
}

//! Debts: the accounts whose storage or code does not match them yet.
//!
//! An account without a debt has, locally, exactly the storage and code that it names. So what its
//! local storage root is can always be told without reading the tree.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::map::B256Set;
use alloy_primitives::{B256, Bytes};
use alloy_rlp::{RlpDecodable, RlpEncodable};
use larkspur_trie::{EMPTY_CODE, EMPTY_ROOT};

use crate::keys::take_hash;
use crate::{Batch, Column, Gaps, Op, Result, Snapshot};

/// The most hashes of code known to be stored that are remembered, in about 17 MB.
const KNOWN_CODES: usize = 450_000;

/// What an account names and the store does not have.
#[derive(Clone, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub struct Debt {
    /// The storage root that the account names.
    pub storage_root: B256,
    /// The root of the slots that are stored.
    pub local_root: B256,
    /// The slots still to download. Once there are none, roots that differ call for healing.
    pub gaps: Gaps,
    /// The hash of its code, if that is missing.
    pub code: Option<B256>,
}

impl Debt {
    /// What is owed for an account that has this storage locally, if anything is.
    pub(crate) fn owed(storage_root: B256, local_root: B256, code: Option<B256>) -> Option<Self> {
        let download = local_root == EMPTY_ROOT && storage_root != EMPTY_ROOT;
        let gaps = if download { Gaps::all() } else { Gaps::default() };
        let debt = Self { storage_root, local_root, gaps, code };
        (debt.owes_storage() || code.is_some()).then_some(debt)
    }

    /// Whether the stored slots are not the account's.
    pub fn owes_storage(&self) -> bool {
        self.storage_root != self.local_root
    }
}

/// All open debts. There are only as many as the sync engine lets accounts run ahead.
#[derive(Debug, Default)]
pub(crate) struct Debts {
    pub open: BTreeMap<B256, Debt>,
    /// Each missing code, with each account that waits for it.
    waiting: BTreeSet<(B256, B256)>,
    known_codes: B256Set,
}

impl Debts {
    pub(crate) fn load(snapshot: &dyn Snapshot) -> Result<Self> {
        let mut debts = Self::default();
        snapshot.for_each(Column::Debts, |mut account, debt| {
            debts.remember(take_hash(&mut account)?, Some(alloy_rlp::decode_exact(debt)?));
            Ok(())
        })?;
        Ok(debts)
    }

    /// Opens, changes or closes the debt of `account`.
    pub(crate) fn set(&mut self, account: B256, debt: Option<Debt>, batch: &mut Batch) {
        if self.open.get(&account) != debt.as_ref() {
            batch.push(match &debt {
                Some(debt) => Op::Put(Column::Debts, account.to_vec(), alloy_rlp::encode(debt)),
                None => Op::Delete(Column::Debts, account.to_vec()),
            });
            self.remember(account, debt);
        }
    }

    fn remember(&mut self, account: B256, debt: Option<Debt>) {
        if let Some(code) = self.open.remove(&account).and_then(|old| old.code) {
            self.waiting.remove(&(code, account));
        }
        let Some(debt) = debt else { return };
        if let Some(code) = debt.code {
            self.waiting.insert((code, account));
        }
        self.open.insert(account, debt);
    }

    /// The accounts whose debts name `code`.
    pub(crate) fn waiting_for(&self, code: B256) -> impl Iterator<Item = B256> {
        let all = (code, B256::ZERO)..=(code, B256::repeat_byte(0xff));
        self.waiting.range(all).map(|(_, account)| *account)
    }

    /// `code`, if `snapshot` lacks it.
    pub(crate) fn missing(&mut self, code: B256, snapshot: &dyn Snapshot) -> Result<Option<B256>> {
        if code == EMPTY_CODE || self.known_codes.contains(&code) {
            return Ok(None);
        }
        if self.waiting_for(code).next().is_some() || snapshot.get(Column::Code, &code.0)?.is_none()
        {
            return Ok(Some(code));
        }
        self.know(code);
        Ok(None)
    }

    /// Stores code that the store is not known to have.
    pub(crate) fn add_code(&mut self, hash: B256, code: &Bytes, batch: &mut Batch) {
        if self.know(hash) {
            batch.push(Op::Put(Column::Code, hash.to_vec(), code.to_vec()));
        }
    }

    fn know(&mut self, code: B256) -> bool {
        if self.known_codes.len() >= KNOWN_CODES {
            self.known_codes.clear();
        }
        self.known_codes.insert(code)
    }
}

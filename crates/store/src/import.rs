//! Loading a state that the operator trusts, such as a genesis file, in bounded memory.

use std::mem;

use alloy_primitives::{B256, Bytes, U256};
use larkspur_chain::AccountState;
use larkspur_trie::{EMPTY_CODE, EMPTY_ROOT, Kind, Tree};

use crate::error::require;
use crate::maintenance::Maintenance;
use crate::write::{Batch, Durability, StorageRoots, Writer, plan};
use crate::{Gaps, Reader, Result};

/// How much is gathered before it is hashed and written.
const BATCH_BYTES: usize = 4 << 20;

/// About what an account takes in a page.
const ACCOUNT_BYTES: usize = 56;

/// Written in place of an account whose slots span several batches, until the account itself comes.
const PLACEHOLDER: AccountState =
    AccountState { nonce: 0, balance: U256::ZERO, code_hash: EMPTY_CODE };

const ORDER: &str =
    "leaves must be loaded in ascending order, each account after its slots, none zero";

/// A bulk load into an empty store. Accounts come in ascending order, each after its slots.
pub struct Import<'a> {
    writer: &'a mut Writer,
    maintenance: &'a mut Maintenance,
    reader: &'a Reader,
    was_empty: bool,
    batch: Batch,
    codes: Vec<Bytes>,
    bytes: usize,
    last_account: Option<B256>,
    /// The account after that one, and the last of its slots so far.
    last_slot: Option<(B256, B256)>,
}

impl<'a> Import<'a> {
    pub(crate) fn new(
        writer: &'a mut Writer,
        maintenance: &'a mut Maintenance,
        reader: &'a Reader,
    ) -> Self {
        Self {
            was_empty: writer.meta().root == EMPTY_ROOT,
            writer,
            maintenance,
            reader,
            batch: Batch::default(),
            codes: Vec::new(),
            bytes: 0,
            last_account: None,
            last_slot: None,
        }
    }

    /// Adds a slot of the next account. Its value has no leading zeros, and so is not zero.
    pub fn slot(&mut self, account: B256, key: B256, value: &[u8]) -> Result<()> {
        let ascends = match self.last_slot {
            Some((owner, last)) => owner == account && last < key,
            None => self.last_account < Some(account),
        };
        require(ascends && Kind::Slot.admits(value), ORDER)?;
        self.last_slot = Some((account, key));
        self.batch.push(Tree::Storage(account), key, value);
        self.added(key.len() + value.len())
    }

    /// Adds an account, whose storage is the slots added since the account before it.
    pub fn account(&mut self, key: B256, nonce: u64, balance: U256, code_hash: B256) -> Result<()> {
        let owns_slots = self.last_slot.is_none_or(|(owner, _)| owner == key);
        require(self.last_account < Some(key) && owns_slots, ORDER)?;
        self.last_account = Some(key);
        self.last_slot = None;
        self.batch.push_account(key, AccountState { nonce, balance, code_hash });
        self.added(ACCOUNT_BYTES)
    }

    /// Adds code. An account that comes before its code is a debt until the code does.
    pub fn code(&mut self, code: &[u8]) -> Result<()> {
        self.codes.push(Bytes::copy_from_slice(code));
        self.added(code.len())
    }

    /// Makes it all durable, and returns the root.
    pub fn finish(mut self) -> Result<B256> {
        require(self.last_slot.is_none(), ORDER)?;
        self.write(Gaps::default())?;
        self.maintenance.settle(self.writer)?;
        Ok(self.writer.meta().root)
    }

    fn added(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        // A write is never cut across files, and compacting a file takes its room twice.
        let options = self.writer.options();
        let most_bytes = options.largest_block_bytes().max(options.file_bytes);
        if self.bytes >= BATCH_BYTES.min(most_bytes as usize) {
            self.write(self.writer.meta().gaps.clone())
        } else {
            Ok(())
        }
    }

    fn write(&mut self, gaps: Gaps) -> Result<()> {
        require(self.was_empty, "only an empty store can be loaded")?;
        let mut batch = mem::take(&mut self.batch);
        if let Some((owner, _)) = self.last_slot {
            batch.push_account(owner, PLACEHOLDER);
        }
        batch.set_codes(mem::take(&mut self.codes));
        let (mut changes, mut meta) = plan(self.writer, &batch.write_set(StorageRoots::Computed))?;
        meta.gaps = gaps;
        // Code may come long before the accounts that name it, so none counts as garbage.
        meta.released_code_bytes = 0;
        meta.released_codes = 0;
        changes.released_codes.clear();
        self.bytes = 0;
        self.writer.apply(changes, meta, Durability::Later)?;
        self.reader.publish(self.writer.view());
        self.writer.expire();
        Ok(())
    }
}

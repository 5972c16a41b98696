//! Loading a state that the operator trusts, such as a genesis file, in bounded memory.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_trie::{Account, EMPTY_ROOT, Kind, Leaves, Span, Tree};

use crate::changes::BranchChange;
use crate::keys::Position;
use crate::pages::PageBuilder;
use crate::rehash::{Patch, rehash};
use crate::{Batch, Debt, Error, Gaps, Result, Store};

/// How much is gathered before it is hashed and written.
const BATCH_BYTES: usize = 4 << 20;

/// About what an account takes in a page.
const ACCOUNT_BYTES: usize = 56;

/// A bulk load into an empty store. Accounts come in ascending order, each after its slots.
#[derive(Debug)]
pub struct Import<'a> {
    store: &'a mut Store,
    /// The slots gathered, a patch for each tree.
    storage: Vec<Patch>,
    /// The accounts gathered, each with whether it keeps the storage root that it names.
    accounts: Vec<(B256, Account, bool)>,
    /// The tree that the last batch ended in, and its root so far.
    unfinished: Option<(Tree, B256)>,
    last_account: Option<B256>,
    /// The last slot of the account after that one.
    last_slot: Option<Position>,
    codes: Batch,
    bytes: usize,
}

impl Store {
    /// Starts a bulk load. The store must be empty.
    pub fn import(&mut self) -> Import<'_> {
        Import {
            store: self,
            storage: Vec::new(),
            accounts: Vec::new(),
            unfinished: None,
            last_account: None,
            last_slot: None,
            codes: Batch::new(),
            bytes: 0,
        }
    }
}

impl Import<'_> {
    /// Adds a slot of the next account. Its value has no leading zeros, and so is not zero.
    pub fn slot(&mut self, account: B256, key: B256, value: &[u8]) -> Result<()> {
        let tree = Tree::Storage(account);
        let ascends = match self.last_slot {
            Some(last) => last.tree == tree && last.key < key,
            None => self.last_account < Some(account),
        };
        require(ascends && Kind::Slot.admits(value))?;
        self.last_slot = Some(Position { tree, key });
        Patch::of(tree, &mut self.storage).leaves.push(key, value);
        self.added(key.len() + value.len())
    }

    /// Adds an account, whose storage is the slots added since the account before it.
    pub fn account(&mut self, key: B256, nonce: u64, balance: U256, code_hash: B256) -> Result<()> {
        self.push(key, Account { nonce, balance, storage_root: EMPTY_ROOT, code_hash }, false)
    }

    /// Adds code. An account that comes before its code is a debt until the code does.
    pub fn code(&mut self, code: &[u8]) -> Result<()> {
        let (hash, debts) = (keccak256(code), &mut self.store.debts);
        debts.add_code(hash, &Bytes::copy_from_slice(code), &mut self.codes);
        for account in debts.waiting_for(hash).collect::<Vec<_>>() {
            let Debt { storage_root, local_root, .. } = debts.open[&account];
            debts.set(account, Debt::owed(storage_root, local_root, None), &mut self.codes);
        }
        self.added(code.len())
    }

    /// Makes it all durable, and returns the root.
    pub fn finish(mut self) -> Result<B256> {
        require(self.last_slot.is_none())?;
        self.store.meta.gaps = Gaps::default();
        self.write()?;
        self.store.reader.checkpoint()?;
        Ok(self.store.root())
    }

    /// Adds an account. If it `keeps_root`, slots that do not give its storage root are a debt.
    pub(crate) fn push(&mut self, key: B256, account: Account, keeps_root: bool) -> Result<()> {
        let owns_slots = self.last_slot.is_none_or(|last| last.tree == Tree::Storage(key));
        require(self.last_account < Some(key) && owns_slots)?;
        if self.last_account.is_none() && self.store.root() != EMPTY_ROOT {
            return Err(Error::Io("only an empty store can be loaded".into()));
        }
        (self.last_account, self.last_slot) = (Some(key), None);
        self.accounts.push((key, account, keeps_root));
        self.added(ACCOUNT_BYTES)
    }

    /// How many of the accounts written so far are debts.
    pub(crate) fn debts(&self) -> usize {
        self.store.debts.open.len()
    }

    fn added(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        if self.bytes >= BATCH_BYTES { self.write() } else { Ok(()) }
    }

    fn write(&mut self) -> Result<()> {
        // Code goes first, so that the accounts below find it on the disk.
        self.store.write_straight(std::mem::take(&mut self.codes))?;
        let (mut batch, mut branches) = (Batch::new(), Vec::new());
        let mut patches = std::mem::take(&mut self.storage);
        for patch in &mut patches {
            patch.from_nothing = self.unfinished.is_none_or(|(tree, _)| tree != patch.tree);
            patch.spans.extend(extent(&patch.leaves));
        }
        let roots = rehash(&self.store.view, &patches, &mut branches)?;
        let roots =
            self.unfinished.into_iter().chain(patches.iter().map(|patch| patch.tree).zip(roots));
        let roots: BTreeMap<_, _> = roots.collect();
        self.unfinished = roots.last_key_value().map(|(tree, root)| (*tree, *root));

        let mut accounts = Patch::new(Tree::Accounts);
        for (key, mut account, keeps_root) in self.accounts.drain(..) {
            let local_root = roots.get(&Tree::Storage(key)).copied().unwrap_or(EMPTY_ROOT);
            if !keeps_root {
                account.storage_root = local_root;
            }
            let code = self.store.debts.missing(account.code_hash, &*self.store.view.snapshot)?;
            if let Some(debt) = Debt::owed(account.storage_root, local_root, code) {
                self.store.debts.set(key, Some(debt), &mut batch);
            }
            accounts.leaves.push(key, &account.slim());
        }
        accounts.spans.extend(extent(&accounts.leaves));
        let accounts = [accounts];
        self.store.meta.root = rehash(&self.store.view, &accounts, &mut branches)?[0];

        for patches in [&accounts, &patches[..]] {
            let mut pages = PageBuilder::new(self.store.options.page_bytes);
            for Patch { tree, leaves, .. } in patches {
                leaves.iter().for_each(|(key, value)| pages.push(tree, key, value, &mut batch));
            }
            pages.end_page(&mut batch);
        }
        batch.extend(branches.into_iter().map(BranchChange::into_op));
        self.store.meta.stored_bytes += std::mem::take(&mut self.bytes) as u64;
        self.store.write_straight(batch)
    }
}

fn extent(leaves: &Leaves) -> Option<Span> {
    Some(Span { first: *leaves.keys().first()?, last: *leaves.keys().last()? })
}

fn require(holds: bool) -> Result<()> {
    let message =
        "leaves must be loaded in ascending order, each account after its slots, none zero";
    if holds { Ok(()) } else { Err(Error::Io(message.into())) }
}

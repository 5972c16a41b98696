//! The state as revm reads it.
//!
//! A read may wait for the disk, so the deadline is checked before each.

use std::cell::Cell;
use std::fmt;
use std::time::Instant;

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use larkspur_trie::Account;
use revm::DatabaseRef;
use revm::state::{AccountInfo, Bytecode};

use crate::{Error, Failure, Fork, MAX_SMALL_CODE_BYTES};

/// Room for a thousand contracts of the largest size before Amsterdam. Gas alone would allow 75 times that.
const MAX_CODE_BYTES: usize = 24 << 20;

/// A contract's code, made ready to run. That takes longer than many calls do, and clones share it.
#[derive(Clone, Debug)]
pub struct Code(Bytecode);

impl Code {
    /// Its length in bytes.
    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// Before Prague, code that has the form of a delegation is code like any other.
    pub(crate) fn at(self, fork: Fork) -> Bytecode {
        if fork < Fork::Prague && self.0.is_eip7702() {
            return Bytecode::new_legacy(self.0.original_bytes());
        }
        self.0
    }
}

impl From<Bytes> for Code {
    /// A state may hold any bytes as code, also some that only begin as an EIP-7702 delegation does.
    fn from(code: Bytes) -> Self {
        Self(Bytecode::new_raw_checked(code.clone()).unwrap_or_else(|_| Bytecode::new_legacy(code)))
    }
}

impl From<Code> for Bytecode {
    fn from(code: Code) -> Self {
        code.0
    }
}

/// One block's state. Keys are hashed, as in the tree.
pub trait State {
    /// Why a read failed.
    type Error: std::error::Error + Send + Sync + 'static;

    /// The account with this key, if there is one.
    fn account(&self, key: &B256) -> Result<Option<Account>, Self::Error>;

    /// The value of a slot; zero if there is none.
    fn slot(&self, account: &B256, key: &B256) -> Result<U256, Self::Error>;

    /// The code that an account names.
    fn code(&self, hash: &B256) -> Result<Code, Self::Error>;

    /// The hash of an earlier block of the same branch.
    fn block_hash(&self, number: u64) -> Result<B256, Self::Error>;
}

pub(crate) struct Database<S> {
    state: S,
    /// The number of the state's block.
    number: u64,
    /// The other number that an estimate takes that block to have.
    renumbered: Option<u64>,
    fork: Fork,
    pub deadline: Instant,
    pub is_small: bool,
    code_bytes: Cell<usize>,
}

impl<S> Database<S> {
    pub(crate) fn new(state: S, number: u64, fork: Fork, deadline: Instant) -> Self {
        Self {
            state,
            number,
            renumbered: None,
            fork,
            deadline,
            is_small: false,
            code_bytes: Cell::new(0),
        }
    }

    /// As in go-ethereum's estimates, a block under another `number` keeps its parent's hash, and has no earlier ones.
    pub(crate) fn renumber(&mut self, number: u64) {
        self.renumbered = (number != self.number).then_some(number);
    }

    pub(crate) fn check_deadline(&self) -> Result<(), Failure> {
        if Instant::now() < self.deadline { Ok(()) } else { Err(Failure::Timeout) }
    }
}

impl<S> fmt::Debug for Database<S> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Database").field("number", &self.number).finish_non_exhaustive()
    }
}

impl<S: State> DatabaseRef for Database<S> {
    type Error = Error<S::Error>;

    fn basic_ref(&self, address: Address) -> Result<Option<AccountInfo>, Self::Error> {
        self.check_deadline()?;
        let account = self.state.account(&keccak256(address)).map_err(Error::State)?;
        Ok(account.map(|Account { nonce, balance, code_hash, .. }| AccountInfo {
            nonce,
            balance,
            code_hash,
            code: None,
            ..AccountInfo::default()
        }))
    }

    fn code_by_hash_ref(&self, hash: B256) -> Result<Bytecode, Self::Error> {
        self.check_deadline()?;
        let code = self.state.code(&hash).map_err(Error::State)?;
        self.code_bytes.update(|bytes| bytes + code.size());
        if self.is_small && self.code_bytes.get() > MAX_SMALL_CODE_BYTES {
            return Err(Failure::NotSmall.into());
        }
        if self.code_bytes.get() > MAX_CODE_BYTES {
            return Err(Failure::Memory.into());
        }
        Ok(code.at(self.fork))
    }

    fn storage_ref(&self, address: Address, slot: U256) -> Result<U256, Self::Error> {
        self.check_deadline()?;
        self.state.slot(&keccak256(address), &keccak256(B256::from(slot))).map_err(Error::State)
    }

    fn block_hash_ref(&self, number: u64) -> Result<B256, Self::Error> {
        self.check_deadline()?;
        let number = match self.renumbered {
            None => number,
            Some(own) if own.checked_sub(1) == Some(number) => self.number.saturating_sub(1),
            Some(_) => return Ok(B256::ZERO),
        };
        // Only a call that overrides the block's number can ask for these.
        if number >= self.number {
            return Ok(B256::ZERO);
        }
        self.state.block_hash(number).map_err(Error::State)
    }
}

//! A held root, as the EVM reads it.

use std::cell::RefCell;
use std::time::Instant;

use alloy_primitives::{B256, U256};
use larkspur_evm::Code;
use larkspur_trie::Account;

use crate::http::rpc::error::Error;
use crate::http::rpc::hot::HotState;
use crate::http::rpc::source::StateSource;
use crate::source_client::Ancestors;

pub(super) struct HeldState<'a> {
    source: &'a dyn StateSource,
    state: HotState<'a>,
    deadline: Instant,
    /// Few calls need any.
    ancestors: RefCell<Option<Ancestors>>,
}

impl<'a> HeldState<'a> {
    pub(super) fn new(source: &'a dyn StateSource, state: HotState<'a>, deadline: Instant) -> Self {
        Self { source, state, deadline, ancestors: RefCell::default() }
    }
}

impl larkspur_evm::State for HeldState<'_> {
    type Error = Error;

    fn account(&self, key: &B256) -> Result<Option<Account>, Error> {
        self.state.account(key)
    }

    fn slot(&self, account: &B256, key: &B256) -> Result<U256, Error> {
        self.state.slot(account, key)
    }

    fn code(&self, hash: &B256) -> Result<Code, Error> {
        self.state.code(hash)
    }

    fn block_hash(&self, number: u64) -> Result<B256, Error> {
        let head = &self.state.header;
        if let Some(hash) = self.source.hash_at(number, head) {
            return Ok(hash);
        }
        let root_source = self.source.root_source().ok_or(Error::UnknownBlockHash(number))?;
        let begin = || Ancestors::new(root_source.through(head), self.deadline);
        Ok(self.ancestors.borrow_mut().get_or_insert_with(begin).hash_at(number)?)
    }
}

//! A held root, as the EVM reads it.

use alloy_primitives::{B256, U256};
use larkspur_evm::Code;
use larkspur_trie::Account;

use crate::http::rpc::error::Error;
use crate::http::rpc::hot::HotState;
use crate::http::rpc::source::StateSource;

pub(super) struct HeldState<'a> {
    source: &'a dyn StateSource,
    state: HotState<'a>,
}

impl<'a> HeldState<'a> {
    pub(super) fn new(source: &'a dyn StateSource, state: HotState<'a>) -> Self {
        Self { source, state }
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
        Ok(root_source.through(head).hash_at(number)?)
    }
}

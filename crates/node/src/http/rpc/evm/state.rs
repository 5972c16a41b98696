//! A held root, as the EVM reads it.

use std::cell::OnceCell;

use alloy_primitives::{B256, U64, U256};
use larkspur_chain::TrustedHeader;
use larkspur_evm::Code;
use larkspur_trie::Account;
use serde::Deserialize;
use serde_json::json;

use crate::http::rpc::error::Error;
use crate::http::rpc::hot::HotState;
use crate::http::rpc::source::StateSource;
use crate::source_client::SourceError;

pub(super) struct HeldState<'a> {
    source: &'a dyn StateSource,
    state: HotState<'a>,
    ancestors: OnceCell<Vec<TrustedHeader>>,
}

impl<'a> HeldState<'a> {
    pub(super) fn new(source: &'a dyn StateSource, state: HotState<'a>) -> Self {
        Self { source, state, ancestors: OnceCell::new() }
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
        #[derive(Deserialize)]
        struct Block {
            hash: B256,
        }
        let head = &self.state.header;
        let ancestors = self.ancestors.get_or_init(|| self.source.ancestors(head));
        for header in ancestors.iter().chain([head]) {
            if header.number == number {
                return Ok(header.hash());
            }
            if header.number == number + 1 {
                return Ok(header.parent);
            }
        }
        if !head.is_from_root_source()
            && let Some(child) = self.source.reader()?.old_blocks().read(number + 1, head)
        {
            return Ok(child.signed.header.parent);
        }
        let root_source = self.source.root_source().ok_or(Error::UnknownBlockHash(number))?;
        let params = json!([U64::from(number), false]);
        let block: Option<Block> =
            root_source.through(head).call("eth_getBlockByNumber", params)?;
        Ok(block.ok_or(SourceError::Lacks(number))?.hash)
    }
}

//! A held root, as the EVM reads it.

use std::cell::OnceCell;

use alloy_primitives::{B256, Bytes, U64, U256};
use larkspur_chain::TrustedHeader;
use larkspur_store::{Reader, View};
use larkspur_trie::Account;
use serde::Deserialize;
use serde_json::json;

use crate::http::rpc::error::Error;
use crate::http::rpc::reads::named_code;
use crate::http::rpc::source::StateSource;
use crate::source_client::SourceError;

pub(super) struct HeldState<'a> {
    source: &'a dyn StateSource,
    header: &'a TrustedHeader,
    view: &'a View,
    reader: Reader,
    ancestors: OnceCell<Vec<TrustedHeader>>,
}

impl<'a> HeldState<'a> {
    pub(super) fn new(
        source: &'a dyn StateSource,
        header: &'a TrustedHeader,
        view: &'a View,
    ) -> Result<Self, Error> {
        Ok(Self { source, header, view, reader: source.reader()?, ancestors: OnceCell::new() })
    }
}

impl larkspur_evm::State for HeldState<'_> {
    type Error = Error;

    fn account(&self, key: &B256) -> Result<Option<Account>, Error> {
        Ok(self.view.account(key)?)
    }

    fn slot(&self, account: &B256, key: &B256) -> Result<U256, Error> {
        Ok(self.view.slot(account, key)?)
    }

    fn code(&self, hash: &B256) -> Result<Bytes, Error> {
        named_code(&self.reader, hash)
    }

    fn block_hash(&self, number: u64) -> Result<B256, Error> {
        #[derive(Deserialize)]
        struct Block {
            hash: B256,
        }
        let ancestors = self.ancestors.get_or_init(|| self.source.ancestors(self.header));
        for header in ancestors.iter().chain([self.header]) {
            if header.number == number {
                return Ok(header.hash());
            }
            if header.number == number + 1 {
                return Ok(header.parent);
            }
        }
        if !self.header.is_from_root_source()
            && let Some(child) = self.reader.old_blocks().read(number + 1, self.header)
        {
            return Ok(child.signed.header.parent);
        }
        let root_source = self.source.root_source().ok_or(Error::UnknownBlockHash(number))?;
        let params = json!([U64::from(number), false]);
        let block: Option<Block> =
            root_source.through(self.header).call("eth_getBlockByNumber", params)?;
        Ok(block.ok_or(SourceError::Lacks(number))?.hash)
    }
}

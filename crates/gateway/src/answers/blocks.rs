//! The calls that name a block.
//!
//! A hash gets `null` only with a proof: the header that has this hash, and another block of ours with its number.

use std::sync::Arc;

use alloy_primitives::{B256, U64};
use serde_json::json;

use super::json::{self, Executed};
use super::links::{BY_HASH, Link};
use super::receipts::OF_BLOCK;
use super::{AnswerError, Chain, Result, Unproved, parse};

/// A block, as a client names it.
#[derive(Clone, Copy, Debug)]
pub enum BlockRef {
    /// The block of our chain with this number.
    Number(u64),
    /// The block with this hash, if it is on our chain.
    Hash(B256),
}

impl Chain<'_> {
    /// There is none if the chain has another block in its place.
    pub(super) fn find(&self, block: BlockRef) -> Result<Option<Arc<Link>>> {
        let hash = match block {
            BlockRef::Number(number) => return self.link_at(number).map(Some),
            BlockRef::Hash(hash) => hash,
        };
        match self.link(hash) {
            Ok(link) if link.number > self.head.number && self.is_of_another_branch(&link) => {
                Ok(None)
            }
            Ok(link) => Ok((self.hash_at(link.number)? == hash).then_some(link)),
            Err(AnswerError::Lacks(_)) => {
                self.or_trusted(Err(Unproved::UnknownBlock.into()), || {
                    let denial = self.pass_on(BY_HASH, json!([hash, false]))?;
                    parse::<()>(BY_HASH, denial.get()).map(|()| None)
                })
            }
            Err(failure) => Err(failure),
        }
    }

    /// What `prove` says of `block`. If that has no proof and the source is trusted, what `pass_on` says.
    fn of_block(
        &self,
        block: BlockRef,
        prove: impl FnOnce(&Link) -> Result<String>,
        pass_on: impl FnOnce(B256) -> Result<String>,
    ) -> Result<String> {
        let Some(link) = self.find(block)? else { return Ok("null".into()) };
        self.or_trusted(prove(&link), || pass_on(link.hash))
    }

    /// `eth_getBlockByNumber` and `eth_getBlockByHash`.
    pub fn block(&self, block: BlockRef, is_full: bool) -> Result<String> {
        let prove = |link: &Link| json::block(link, &*self.body(link)?, is_full);
        self.of_block(block, prove, |hash| self.block_as_given(hash, is_full))
    }

    fn block_as_given(&self, hash: B256, is_full: bool) -> Result<String> {
        let own = if is_full { self.known.whole_block(hash) } else { self.own_json(hash) };
        own.map_or_else(|| self.pass_on_by_hash(BY_HASH, json!([hash, is_full])), Ok)
    }

    /// `eth_getBlockTransactionCountByNumber` and `eth_getBlockTransactionCountByHash`.
    pub fn transaction_count(&self, block: BlockRef) -> Result<String> {
        let prove = |link: &Link| Ok(json::text(&U64::from(self.body(link)?.transactions.len())));
        self.of_block(block, prove, |hash| {
            let block: serde_json::Value = parse(BY_HASH, &self.block_as_given(hash, false)?)?;
            let listed = block["transactions"].as_array().ok_or(AnswerError::Lacks("a block"))?;
            Ok(json::text(&U64::from(listed.len())))
        })
    }

    /// `eth_getTransactionByBlockNumberAndIndex` and `eth_getTransactionByBlockHashAndIndex`.
    pub fn transaction_at(&self, block: BlockRef, index: U64) -> Result<String> {
        let prove = |link: &Link| {
            let (body, index) = (self.body(link)?, index.saturating_to());
            let found = body.transactions.get::<usize>(index);
            Ok(json::text(&found.map(|it| json::transaction(it, Some((link, index)))).transpose()?))
        };
        self.of_block(block, prove, |hash| {
            Ok(self
                .pass_on("eth_getTransactionByBlockHashAndIndex", json!([hash, index]))?
                .to_string())
        })
    }

    /// `eth_getBlockReceipts`.
    pub fn block_receipts(&self, block: BlockRef) -> Result<String> {
        let prove = |link: &Link| {
            let (body, receipts) = (self.body(link)?, self.receipts(link)?);
            let executed = Executed::new(link, &body, &receipts)?;
            let all = (0..receipts.0.len()).map(|index| executed.receipt(index, self));
            Ok(json::text(&all.collect::<Result<Vec<_>>>()?))
        };
        self.of_block(block, prove, |hash| self.pass_on_by_hash(OF_BLOCK, json!([hash])))
    }
}

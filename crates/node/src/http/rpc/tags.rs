//! Which blocks are `safe` and `finalized` under a root source.
//!
//! Only the source knows, and it is asked once in each request. The state is then read here, at the hash
//! that it names, so a block of another branch is never taken for it.

use alloy_primitives::{B256, U64};
use serde::Deserialize;
use serde_json::json;

use super::answer::{Question, pass_on};
use super::error::Error;
use super::params::BlockId;
use super::source::StateSource;
use crate::http::listener::{AnswerSize, Caller};

/// As much of a block of the source's as places it in the chain.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Link {
    pub number: U64,
    pub hash: B256,
    pub parent_hash: B256,
}

/// What the source has said during one request.
#[derive(Clone, Copy, Default)]
pub(super) struct Tags {
    safe: Option<BlockId>,
    finalized: Option<BlockId>,
}

impl Tags {
    /// The block that `block` stands for, as far as that is known.
    pub(super) fn resolve(&self, block: BlockId) -> BlockId {
        match block {
            BlockId::Safe => self.safe.unwrap_or(block),
            BlockId::Finalized => self.finalized.unwrap_or(block),
            _ => block,
        }
    }

    pub(super) async fn learn(
        &mut self,
        tag: BlockId,
        source: &dyn StateSource,
        caller: &Caller,
    ) -> Result<(), Error> {
        let (name, known) = match tag {
            BlockId::Safe => ("safe", &mut self.safe),
            _ => ("finalized", &mut self.finalized),
        };
        let root_source = source.root_source().ok_or(Error::NoTag(name))?;
        let ask = move || Ok(root_source.call("eth_getBlockByNumber", json!([name, false]))?);
        let block: Option<Link> = pass_on(Question::new(AnswerSize::Small, ask), caller).await?;
        let block = block.ok_or(Error::NoTag(name))?;
        *known = Some(BlockId::Exact(block.number.to(), block.hash));
        Ok(())
    }
}

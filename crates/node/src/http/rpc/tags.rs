//! `safe` and `finalized` under a root source, which is asked once in each request.
//!
//! The gateway links its answer to our head. The state is then read here, at that hash.

use std::sync::Arc;

use alloy_primitives::B256;
use larkspur_gateway::{BlockRef, Tag};

use super::answer::{Question, pass_on};
use super::error::Error;
use super::params::BlockId;
use super::source::StateSource;
use crate::http::listener::{AnswerSize, Caller};

/// What the source has said during one request.
#[derive(Clone, Copy, Default)]
pub(super) struct Tags {
    safe: Option<BlockId>,
    finalized: Option<BlockId>,
    /// The block for whose comparison the call that is being run has waited.
    pub probed: Option<B256>,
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
        source: Arc<dyn StateSource>,
        caller: &Caller,
    ) -> Result<(), Error> {
        let (tag, known) = match tag {
            BlockId::Safe => (Tag::Safe, &mut self.safe),
            _ => (Tag::Finalized, &mut self.finalized),
        };
        source.open(BlockId::Latest)?;
        let client = Some(caller.client);
        let ask = move || {
            let block =
                source.gateway().with_source(client, |upstream| source.tagged_block(tag, upstream));
            block.transpose()?.flatten().ok_or(Error::NoTag(tag.name()))
        };
        let BlockRef { number, hash } =
            pass_on(Question::new(AnswerSize::Small, ask), caller).await?;
        *known = Some(BlockId::Exact(number, hash));
        Ok(())
    }
}

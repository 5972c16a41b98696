//! Which blocks are `safe` and `finalized` under a root source.
//!
//! Only the source knows, and it is asked once in each request. The state is then read here, at the hash
//! that it names, so a block of another branch is never taken for it. Neither goes back while its block is on
//! our chain, whatever a late backend says.

use alloy_primitives::B256;
use serde_json::json;

use super::answer::{Question, pass_on};
use super::error::Error;
use super::params::BlockId;
use super::source::StateSource;
use crate::http::listener::{AnswerSize, Caller};
use crate::source_client::{Outline, SourceChain};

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
        let chain = root_source.through(&source.open(BlockId::Latest)?.0);
        let question = Question::new(AnswerSize::Small, move || ask(&chain, name));
        let (number, hash) = pass_on(question, caller).await?;
        *known = Some(BlockId::Exact(number, hash));
        Ok(())
    }
}

/// The highest block of our chain that the source has called `name`, now or before.
fn ask(chain: &SourceChain, name: &'static str) -> Result<(u64, B256), Error> {
    let judge = |block: Option<Outline>| {
        let Some(block) = block else { return Ok(None) };
        chain.ensure_has(block.number(), block.hash)?;
        Ok(Some((block.number(), block.hash)))
    };
    chain.source.check_chain()?;
    let named = chain.source.ask("eth_getBlockByNumber", json!([name, false]), judge)?;
    let named = named.ok_or(Error::NoTag(name))?;
    let tags = &chain.source.tags;
    let highest = if name == "safe" { &tags.safe } else { &tags.finalized };
    let before = *highest.lock();
    let is_abandoned = match before {
        Some((number, hash)) if (number, hash) > named => !chain.has(number, hash)?,
        _ => false,
    };
    let mut highest = highest.lock();
    highest.take_if(|highest| is_abandoned && Some(*highest) == before);
    let block = highest.map_or(named, |highest| highest.max(named));
    Ok(*highest.insert(block))
}

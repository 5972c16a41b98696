//! Which blocks are `safe` and `finalized` under a root source.
//!
//! Only the source knows, and it is asked once in each request. The state is then read here, at the hash
//! that it names, so a block of another branch is never taken for it. Neither goes back while its block is on
//! our chain, whatever a late backend says. So each is saved before it is given.

use std::sync::Arc;

use larkspur_store::{SourceNotes, Tagged};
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
        source: Arc<dyn StateSource>,
        caller: &Caller,
    ) -> Result<(), Error> {
        let (name, known) = match tag {
            BlockId::Safe => ("safe", &mut self.safe),
            _ => ("finalized", &mut self.finalized),
        };
        let root_source = source.root_source().ok_or(Error::NoTag(name))?;
        let chain = root_source.through(&source.open(BlockId::Latest)?.0);
        let question = Question::new(AnswerSize::Small, move || ask(&*source, &chain, name));
        let Tagged { number, hash } = pass_on(question, caller).await?;
        *known = Some(BlockId::Exact(number, hash));
        Ok(())
    }
}

/// The highest block of our chain that the source has called `name`, now or before.
fn ask(source: &dyn StateSource, chain: &SourceChain, name: &'static str) -> Result<Tagged, Error> {
    let judge = |block: Option<Outline>| {
        let Some(block) = block else { return Ok(None) };
        chain.ensure_has(block.number(), block.hash)?;
        Ok(Some(Tagged { number: block.number(), hash: block.hash }))
    };
    chain.source.check_chain()?;
    let named = chain.source.ask("eth_getBlockByNumber", json!([name, false]), judge)?;
    let mut named = named.ok_or(Error::NoTag(name))?;
    let finalized = source.reader()?.source_notes().finalized;
    if name == "safe"
        && let Some(finalized) = finalized
        && finalized > named
        && chain.has(finalized.number, finalized.hash)?
    {
        named = finalized;
    }
    let saved = || Ok::<_, Error>(*place_of(name, &mut source.reader()?.source_notes()));
    let before = saved()?;
    let is_abandoned = match before {
        Some(before) if before > named => !chain.has(before.number, before.hash)?,
        _ => false,
    };
    source.reader()?.change_source_notes(|notes| {
        let highest = place_of(name, notes);
        if *highest < Some(named) || (is_abandoned && *highest == before) {
            *highest = Some(named);
        }
    })?;
    Ok(saved()?.unwrap_or(named))
}

fn place_of<'a>(name: &str, notes: &'a mut SourceNotes) -> &'a mut Option<Tagged> {
    if name == "safe" { &mut notes.safe } else { &mut notes.finalized }
}

//! The chain that ends at one of our blocks, with the older headers that only the root source has.
//!
//! This decides whether a block that the source names is ours. It goes by parent hashes, so it does not
//! matter which backend gives a header. Below any reorganisation it takes the source's word.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, U64};
use larkspur_chain::TrustedHeader;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{Outline, SourceClient, SourceError};

/// How far from our block parent hashes are followed. Ethereum has finalized any block that is deeper.
pub(crate) const LINKED_BLOCKS: u64 = 128;

/// A longer walk fails. The next one goes on with the headers that it has fetched.
const WALK_TIME: Duration = Duration::from_secs(10);

/// How many blocks a node that has just joined fetches before it believes a denial. A client that waits for
/// a transaction has sent it lately, and a rate limit would not let a whole window through.
const FETCHED_FOR_DENIAL: u64 = 16;

#[derive(Clone)]
pub(crate) struct SourceChain {
    pub source: SourceClient,
    pub head: TrustedHeader,
}

impl SourceChain {
    /// [`SourceClient::ask`], [while the source has our block](Self::while_source_has_head).
    pub(crate) fn ask<T: DeserializeOwned, U>(
        &self,
        method: &'static str,
        params: Value,
        judge: impl Fn(T) -> Result<U, SourceError>,
    ) -> Result<U, SourceError> {
        self.while_source_has_head(|| self.source.ask(method, params, judge))
    }

    /// What `ask` gives, if the source has our block both before and after. That catches a failover where
    /// the answer itself shows nothing, though other backends of a balancer may answer those calls.
    pub(crate) fn while_source_has_head<T>(
        &self,
        ask: impl FnOnce() -> Result<T, SourceError>,
    ) -> Result<T, SourceError> {
        self.ensure_source_has_head()?;
        let answer = ask()?;
        self.ensure_source_has_head()?;
        Ok(answer)
    }

    fn ensure_source_has_head(&self) -> Result<(), SourceError> {
        let params = json!([U64::from(self.head.number), false]);
        let judge = |block: Option<Outline>| match block {
            Some(block) if block.hash == self.head.hash() => Ok(()),
            _ => Err(SourceError::OtherBranch(self.head.number)),
        };
        // Together they take one round trip.
        thread::scope(|scope| {
            let chain = scope.spawn(|| self.source.check_chain());
            let branch = self.source.ask("eth_getBlockByNumber", params, judge);
            chain.join().expect("a call does not panic").and(branch)
        })
    }

    /// Whether block `number` is so near ours that parent hashes decide which it is.
    pub(crate) fn is_near(&self, number: u64) -> bool {
        number.abs_diff(self.head.number) <= LINKED_BLOCKS
    }

    /// Whether `block` is given to a client that names its hash. That may be from a receipt of a block which a running
    /// node has yet to reach. A pinned state gives none after its own.
    pub(crate) fn gives(&self, block: &Outline) -> Result<bool, SourceError> {
        let may_give = block.number() <= self.head.number || self.source.own.heard_head().is_some();
        Ok(may_give && self.has(block.number(), block.hash)?)
    }

    /// Whether this block leads to ours, or descends from it on the branch that the node has last heard of.
    pub(crate) fn has(&self, number: u64, hash: B256) -> Result<bool, SourceError> {
        if number > self.head.number
            && let Some(heard) = self.source.own.heard_head()
            && heard.number > self.head.number
        {
            return self.source.clone().through(&heard).has(number, hash);
        }
        if number > self.head.number && self.is_near(number) {
            return Ok(self.walk(number, hash, self.head.number)? == self.head.hash());
        }
        Ok(self.hash_at(number)? == hash)
    }

    pub(crate) fn ensure_has(&self, number: u64, hash: B256) -> Result<(), SourceError> {
        if self.has(number, hash)? { Ok(()) } else { Err(SourceError::OtherBranch(number)) }
    }

    /// The hash of block `number`.
    pub(crate) fn hash_at(&self, number: u64) -> Result<B256, SourceError> {
        if let Some(hash) = self.source.own.hash_at(number, &self.head) {
            return Ok(hash);
        }
        if number < self.head.number && self.is_near(number) {
            return self.walk(self.head.number, self.head.hash(), number);
        }
        let params = json!([U64::from(number), false]);
        self.ask("eth_getBlockByNumber", params, |block: Option<Outline>| {
            Ok(block.filter(|it| it.number() == number).ok_or(SourceError::Lacks(number))?.hash)
        })
    }

    /// The ancestor with number `to` of block `from`, which has this `hash`.
    fn walk(&self, from: u64, mut hash: B256, to: u64) -> Result<B256, SourceError> {
        let start = Instant::now();
        for number in (to + 1..=from).rev() {
            if start.elapsed() > WALK_TIME {
                return Err(SourceError::SlowToLink(to));
            }
            hash = self.source.outline(hash)?.ok_or(SourceError::Lacks(number))?.parent_hash;
        }
        Ok(hash)
    }

    /// Fails if one of our recent blocks `shows` what the source has denied.
    pub(crate) fn ensure_none(&self, shows: impl Fn(&Outline) -> bool) -> Result<(), SourceError> {
        for block in self.blocks_down_from(self.head.number, self.head.hash()) {
            match block {
                Ok(block) if shows(&block) => return Err(SourceError::Incomplete(block.number())),
                Ok(_) | Err(SourceError::Lacks(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// One of our blocks and its ancestors, as far as they are near and are at hand or soon fetched. It ends at an error.
    pub(super) fn blocks_down_from(
        &self,
        last: u64,
        hash: B256,
    ) -> impl Iterator<Item = Result<Arc<Outline>, SourceError>> {
        let fetched = if self.is_near(last) { FETCHED_FOR_DENIAL } else { 1 };
        let mut next = Some(hash);
        (0..=LINKED_BLOCKS.min(last)).map_while(move |depth| {
            let hash = next.take()?;
            let block = if depth < fetched {
                self.source.outline(hash).and_then(|it| it.ok_or(SourceError::Lacks(last - depth)))
            } else {
                Ok(self.source.known_outline(hash)?)
            };
            next = block.as_ref().ok().map(|block| block.parent_hash);
            Some(block)
        })
    }
}

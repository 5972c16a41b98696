//! The chain that ends at one of our blocks, with the older headers that only the root source has.
//!
//! This decides whether a block that the source names is ours. It goes by parent hashes, so it does not
//! matter which backend gives a header. Below any reorganisation it takes the source's word, unless our state records the hash.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, U64};
use larkspur_chain::TrustedHeader;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::outline::KEPT_BYTES;
use super::{Outline, SourceClient, SourceError, UNKNOWN_BLOCK, until_not_late};

/// How far from our block parent hashes are followed. Ethereum has finalized any block that is deeper.
pub(crate) const LINKED_BLOCKS: u64 = 128;

/// A longer walk fails. The next one goes on with the headers that it has fetched.
const WALK_TIME: Duration = Duration::from_secs(10);

/// How many blocks a node that has just joined fetches before it believes a denial. A client that waits for
/// a transaction has sent it lately, and a rate limit would not let a whole window through.
pub(crate) const FETCHED_FOR_DENIAL: u64 = 16;

#[derive(Clone)]
pub(crate) struct SourceChain {
    pub source: SourceClient,
    pub head: TrustedHeader,
}

impl SourceChain {
    /// [`SourceClient::ask`], of a backend that has our block on its chain.
    pub(crate) fn ask<T: DeserializeOwned, U>(
        &self,
        method: &'static str,
        params: Value,
        judge: impl Fn(T) -> Result<U, SourceError>,
    ) -> Result<U, SourceError> {
        let probed = until_not_late(|| {
            let question = (method, params.clone());
            let Some(probed) = self.source.call_with_probe(self.probe(), question)? else {
                return Ok(None);
            };
            self.ensure_is_head(probed.probe)?;
            probed.answer.and_then(&judge).map(Some)
        });
        match probed {
            Ok(Some(answer)) => Ok(answer),
            // Without batches this catches a failover, though other backends of a balancer may answer the probes.
            Ok(None) => {
                self.ensure_source_has_head()?;
                let answer = self.source.ask(method, params, judge);
                self.ensure_source_has_head()?;
                answer
            }
            Err(late @ SourceError::OtherBranch(_)) => self.source.check_chain().and(Err(late)),
            Err(failure) => Err(failure),
        }
    }

    /// It goes by number, since a backend also has by hash the blocks that it has left or has yet to choose.
    fn probe(&self) -> (&'static str, Value) {
        ("eth_getBlockByNumber", json!([U64::from(self.head.number), false]))
    }

    fn ensure_is_head(&self, block: Option<Outline>) -> Result<(), SourceError> {
        match block {
            Some(block) if block.hash == self.head.hash() => Ok(()),
            _ => Err(SourceError::OtherBranch(self.head.number)),
        }
    }

    pub(super) fn ensure_source_has_head(&self) -> Result<(), SourceError> {
        let (method, params) = self.probe();
        // Together they take one round trip.
        thread::scope(|scope| {
            let chain = scope.spawn(|| self.source.check_chain());
            let branch = self.source.ask(method, params, |block| self.ensure_is_head(block));
            chain.join().expect("a call does not panic").and(branch)
        })
    }

    /// The block that a client has named by its `hash`, if that is [given](Self::gives).
    pub(crate) fn find(&self, hash: B256) -> Result<Option<Arc<Outline>>, SourceError> {
        let judge =
            |block: Option<Outline>| block.filter(|it| it.hash == hash).ok_or(UNKNOWN_BLOCK);
        let block = match self.source.known_outline(hash) {
            Some(known) => known,
            None => match self.ask("eth_getBlockByHash", json!([hash, false]), judge) {
                Ok(block) => self.source.keep(block),
                Err(SourceError::Objects { .. }) => {
                    self.ensure_none(|it| it.parent_hash == hash && it.number() > 0)?;
                    return Ok(None);
                }
                Err(failure) => return Err(failure),
            },
        };
        if !self.gives(&block)? {
            return Ok(None);
        }
        self.source.highest_given.fetch_max(block.number(), SeqCst);
        Ok(Some(block))
    }

    /// Whether the node has heard of block `number` or a later one, or a client has [found](Self::find) that.
    pub(crate) fn is_known(&self, number: u64) -> bool {
        number <= self.source.highest_given.load(SeqCst)
            || self.source.own.heard_head().is_some_and(|heard| number <= heard.number)
    }

    /// Whether one of our newest blocks lists this `transaction`. It reads no more of them than stay in the cache.
    pub(crate) fn is_known_to_list(&self, transaction: B256) -> bool {
        let mut hash = self.head.hash();
        let mut bytes = 0;
        for _ in 0..LINKED_BLOCKS {
            let Some(block) = self.source.known_outline(hash) else { break };
            if block.transactions.contains(&transaction) {
                return true;
            }
            bytes += size_of_val(&block.transactions[..]) as u64;
            if bytes > KEPT_BYTES / 2 {
                break;
            }
            hash = block.parent_hash;
        }
        false
    }

    /// Whether block `number` is so near ours that parent hashes decide which it is.
    pub(crate) fn is_near(&self, number: u64) -> bool {
        number.abs_diff(self.head.number) <= LINKED_BLOCKS
    }

    /// Whether `block` is given to a client that names its hash. That may be from a receipt of a block which a running
    /// node has yet to reach. A pinned state gives none after its own.
    fn gives(&self, block: &Outline) -> Result<bool, SourceError> {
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
        let own = &self.source.own;
        let known = own.hash_at(number, &self.head);
        if let Some(hash) = known.or_else(|| own.recorded_hash(number, &self.head)) {
            return Ok(hash);
        }
        if number < self.head.number && self.is_near(number) {
            return self.walk(self.head.number, self.head.hash(), number);
        }
        let params = json!([U64::from(number), false]);
        let hash = self.ask("eth_getBlockByNumber", params, |block: Option<Outline>| {
            Ok(block.filter(|it| it.number() == number).ok_or(SourceError::Lacks(number))?.hash)
        })?;
        self.ensure_no_failover()?;
        Ok(hash)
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

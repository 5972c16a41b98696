//! Calls to the root source.
//!
//! It may be many machines, so each answer is judged by its own content: see [`SourceClient::ask`].
//!
//! Its URL may hold a key, which its refusals may quote in any form. So no error here repeats a
//! word of what the source sent, nor any part of the URL. Only [`OBJECTIONS`] are told, in our own copy.

mod ancestors;
mod chain;
mod denials;
mod logs;
mod outline;
mod pace;
mod probes;
mod search;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256, U64};
use larkspur_chain::TrustedHeader;
pub(crate) use larkspur_gateway::SourceError;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

pub(crate) use self::ancestors::{Ancestors, recorded_hash};
use self::ancestors::{Parents, parents};
pub(crate) use self::chain::SourceChain;
use self::denials::{Unmined, unmined};
pub(crate) use self::logs::{Filter, Log, LogFields, ensure_are_all};
pub(crate) use self::outline::Outline;
use self::outline::{Outlines, outlines};
pub(crate) use self::pace::Pace;
use self::probes::Batches;
pub(crate) use self::search::MAX_SEARCHED_BLOCKS;
use crate::{CallError, RootSources, RpcClient};

/// How often a call is made whose answer is a late backend's. A load balancer gives the next to another.
pub(crate) const ATTEMPTS: usize = 3;

/// The most blocks that are asked for at once. One at a time, a source that takes a root interval to
/// answer would never be caught up with.
pub(crate) const BLOCKS_AT_ONCE: usize = 16;

/// go-ethereum's refusal of the logs of a block that it lacks.
pub(crate) const UNKNOWN_BLOCK: SourceError =
    SourceError::Objects { code: -32000, words: "unknown block" };

/// What we know without asking the source.
pub(crate) trait OwnChain: Send + Sync {
    fn header(&self, hash: B256) -> Option<TrustedHeader>;

    /// The newest header that a running node has heard of.
    fn heard_head(&self) -> Option<TrustedHeader> {
        None
    }

    /// See [`Backend::hash_at`](crate::Backend::hash_at).
    fn hash_at(&self, number: u64, head: &TrustedHeader) -> Option<B256> {
        head.hash_at(number)
    }

    /// See [`recorded_hash`]. There is none if that state cannot be read.
    fn recorded_hash(&self, _number: u64, _head: &TrustedHeader) -> Option<B256> {
        None
    }

    fn hidden_lag(&self) -> Option<u64> {
        None
    }

    /// An account's nonce after `head`, if that state can be read.
    fn nonce(&self, _address: Address, _head: &TrustedHeader) -> Option<u64> {
        None
    }
}

/// For a client that judges no answer by our headers.
impl OwnChain for () {
    fn header(&self, _hash: B256) -> Option<TrustedHeader> {
        None
    }
}

/// A blocking client of the root source. Clones share their connections, and what they have learnt.
#[derive(Clone)]
pub(crate) struct SourceClient {
    client: RpcClient,
    sources: RootSources,
    /// The chain that the source must be on.
    pub chain_id: u64,
    own: Arc<dyn OwnChain>,
    outlines: Arc<Outlines>,
    parents: Arc<Parents>,
    batches: Arc<Mutex<Batches>>,
    /// Until when the chain's id is asked for by itself, since a batch with it has failed.
    unbatched_until: Arc<Mutex<Option<Instant>>>,
    unmined: Arc<Unmined>,
    /// The number of the highest block that a client has been given by its hash.
    highest_given: Arc<AtomicU64>,
}

impl SourceClient {
    pub(crate) fn new(sources: RootSources, chain_id: u64, own: impl OwnChain + 'static) -> Self {
        let outlines = Arc::new(outlines());
        let unmined = Arc::new(unmined());
        Self {
            client: sources.in_use().client.clone(),
            sources,
            chain_id,
            own: Arc::new(own),
            outlines,
            parents: Arc::new(parents()),
            batches: Arc::default(),
            unbatched_until: Arc::default(),
            highest_given: Arc::default(),
            unmined,
        }
    }

    /// Our chain up to `head`, against which the source's answers are then judged.
    pub(crate) fn through(self, head: &TrustedHeader) -> SourceChain {
        SourceChain { source: self, head: head.clone() }
    }

    /// What `judge` makes of the result of `method`. It compares that with our headers.
    pub(crate) fn ask<T: DeserializeOwned, U>(
        &self,
        method: &'static str,
        params: Value,
        judge: impl Fn(T) -> Result<U, SourceError>,
    ) -> Result<U, SourceError> {
        until_not_late(|| self.call_unchecked(method, params.clone()).and_then(&judge))
    }

    /// The block with this hash, on whichever branch it is, unless neither we nor the source know it.
    pub(crate) fn outline(&self, hash: B256) -> Result<Option<Arc<Outline>>, SourceError> {
        if let Some(known) = self.known_outline(hash) {
            return Ok(Some(known));
        }
        let judge =
            |block: Option<Outline>| block.filter(|it| it.hash == hash).ok_or(UNKNOWN_BLOCK);
        match self.ask("eth_getBlockByHash", json!([hash, false]), judge) {
            Ok(block) => Ok(Some(self.keep(block))),
            Err(SourceError::Objects { .. }) => Ok(None),
            Err(failure) => Err(failure),
        }
    }

    fn known_outline(&self, hash: B256) -> Option<Arc<Outline>> {
        self.outlines.get(&hash).or_else(|| {
            let header = self.own.header(hash)?;
            Some(self.keep(serde_json::from_slice(&header.source_json()?).ok()?))
        })
    }

    fn keep(&self, block: Outline) -> Arc<Outline> {
        let block = Arc::new(block);
        self.outlines.insert(block.hash, block.clone());
        block
    }

    /// The result of `method`, from whichever chain the source is on.
    pub(crate) fn call_unchecked<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: Value,
    ) -> Result<T, SourceError> {
        self.client.call(method, params).map_err(|failure| self.explain(failure))
    }

    fn explain(&self, failure: CallError) -> SourceError {
        self.sources.in_use().explain(failure)
    }

    /// This is asked anew each time, because what stands behind a URL can change without a failed
    /// call.
    pub(crate) fn check_chain(&self) -> Result<(), SourceError> {
        self.ensure_is_our_chain(self.call_unchecked("eth_chainId", json!([]))?)
    }

    fn ensure_is_our_chain(&self, theirs: U64) -> Result<(), SourceError> {
        let theirs = theirs.to();
        if theirs != self.chain_id {
            return Err(SourceError::OtherChain { theirs, ours: self.chain_id });
        }
        Ok(())
    }

    /// For how much longer a call would fail without reaching the source, which has asked for a pause.
    pub(crate) fn pause_left(&self) -> Duration {
        self.client.pause_left()
    }
}

fn until_not_late<T>(ask: impl Fn() -> Result<T, SourceError>) -> Result<T, SourceError> {
    for _ in 1..ATTEMPTS {
        match ask() {
            Err(failure) if failure.may_be_late() => {}
            answer => return answer,
        }
    }
    ask()
}

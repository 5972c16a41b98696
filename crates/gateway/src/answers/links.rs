//! Which block has a number on our chain, and what its header says.
//!
//! A header counts only if its fields give its hash. A hash is ours only if the node has it, in its headers or in
//! its state, or if parent hashes lead to it from one that is ours.

use std::iter;
use std::sync::Arc;

use alloy_consensus::Header as EthHeader;
use alloy_primitives::{B256, U64};
use larkspur_chain::TrustedHeader;
use serde::Deserialize;
use serde_json::{Value, json};

use super::cache::Weighed;
use super::{ATTEMPTS, AnswerError, Chain, Result, Unproved, parse};
use crate::hashed_header;

pub(super) const BY_HASH: &str = "eth_getBlockByHash";
pub(super) const BY_NUMBER: &str = "eth_getBlockByNumber";

/// How far parent hashes are followed from a block that the node knows. `BLOCKHASH` reaches so far.
const WALKED_BLOCKS: u64 = 256;

/// How many headers are asked for together.
pub(super) const HEADERS_AT_ONCE: u64 = 16;

/// A block's place in its chain, and its header.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Link {
    #[serde(deserialize_with = "quantity")]
    pub number: u64,
    pub hash: B256,
    pub parent_hash: B256,
    /// There is none if the fields do not give the hash. The rest is then the word of a source that is trusted for it.
    #[serde(skip)]
    header: Option<EthHeader>,
}

fn quantity<'de, D: serde::Deserializer<'de>>(json: D) -> std::result::Result<u64, D::Error> {
    Ok(U64::deserialize(json)?.to())
}

impl Link {
    fn hashed(block: &Value) -> Option<Self> {
        let (header, hash) = hashed_header(block)?.into_parts();
        Some(Self {
            number: header.number,
            hash,
            parent_hash: header.parent_hash,
            header: Some(header),
        })
    }

    pub(super) fn header(&self) -> Result<&EthHeader> {
        Ok(self.header.as_ref().ok_or(Unproved::Encoding)?)
    }
}

impl Weighed for Link {
    fn bytes(&self) -> usize {
        self.header.as_ref().map_or(0, |it| it.extra_data.len())
    }
}

impl Chain<'_> {
    pub(super) fn own_header(&self, hash: B256) -> Option<TrustedHeader> {
        if hash == self.head.hash() { Some(self.head.clone()) } else { self.known.header(hash) }
    }

    /// The block with this hash, on any branch, if no call is needed for it.
    fn link_at_hand(&self, hash: B256) -> Option<Arc<Link>> {
        if let Some(link) = self.caches.headers.get(hash) {
            return Some(link);
        }
        let own = self.own_header(hash)?;
        let json = serde_json::from_slice(&own.source_json()?).ok()?;
        let unhashed = Link { number: own.number, hash, parent_hash: own.parent, header: None };
        let link = Link::hashed(&json).filter(|it| it.hash == hash).unwrap_or(unhashed);
        Some(self.caches.headers.keep(hash, link))
    }

    /// Whether this chain's headers can be hashed at all. A backend may have spoilt the JSON of a head or two.
    pub(super) fn has_ethereums_headers(&self) -> bool {
        let parent = |link: &Arc<Link>| self.link_at_hand(link.parent_hash);
        let newest = iter::successors(self.link_at_hand(self.head.hash()), parent);
        newest.take(ATTEMPTS).any(|link| link.header.is_some())
    }

    /// The block with this hash, on any branch.
    pub(super) fn link(&self, hash: B256) -> Result<Arc<Link>> {
        match self.link_at_hand(hash) {
            Some(link) if link.header.is_some() || !self.has_ethereums_headers() => Ok(link),
            // A fork may just have given headers a new field.
            Some(unhashed) => match self.fetch_link(hash) {
                Err(AnswerError::Contradicts(_)) => Ok(unhashed),
                link => link,
            },
            None => self.fetch_link(hash),
        }
    }

    fn fetch_link(&self, hash: B256) -> Result<Arc<Link>> {
        let is_hashable = self.has_ethereums_headers();
        if !is_hashable && !self.answers.trusts_source {
            return Err(Unproved::Encoding.into());
        }
        let link = self.ask(BY_HASH, json!([hash, false]), |text| {
            let block =
                parse::<Option<Value>>(BY_HASH, text)?.ok_or(AnswerError::Lacks("a header"))?;
            let link =
                if is_hashable { Link::hashed(&block) } else { Link::deserialize(&block).ok() };
            link.filter(|it| it.hash == hash).ok_or(AnswerError::Contradicts("a header"))
        })?;
        Ok(self.caches.headers.keep(hash, link))
    }

    /// Whether the headers at hand show that a `later` block does not descend from our head.
    pub(super) fn is_of_another_branch(&self, later: &Arc<Link>) -> bool {
        let ancestors =
            iter::successors(Some(later.clone()), |it| self.link_at_hand(it.parent_hash));
        let mut ancestors = ancestors.take(WALKED_BLOCKS as usize);
        ancestors
            .find(|it| it.number == self.head.number + 1)
            .is_some_and(|it| it.parent_hash != self.head.hash())
    }

    /// Our block with this number.
    pub(super) fn link_at(&self, number: u64) -> Result<Arc<Link>> {
        self.link(self.hash_at(number)?)
    }

    /// The hash of our block `number`.
    pub fn hash_at(&self, number: u64) -> Result<B256> {
        self.or_trusted(self.linked_hash(number), || {
            let block: Option<Link> =
                parse(BY_NUMBER, self.pass_on(BY_NUMBER, by_number(number))?.get())?;
            Ok(block.filter(|it| it.number == number).ok_or(AnswerError::Lacks("a header"))?.hash)
        })
    }

    /// The same, by hashes alone.
    pub(super) fn linked_hash(&self, number: u64) -> Result<B256> {
        if number > self.head.number {
            return Err(AnswerError::NotReached(number));
        }
        let known = |at: u64| {
            let linked = self.linked.borrow().get(&at).copied();
            Some((at, linked.or_else(|| self.known.hash_at(at, self.head))?))
        };
        let highest = self.head.number.min(number.saturating_add(WALKED_BLOCKS));
        let (mut at, mut hash) =
            (number..=highest).find_map(known).ok_or(Unproved::Unlinked(number))?;
        // Each number is asked for once. Where that gives another chain's header, ours is fetched by its hash.
        let mut lowest_asked = u64::MAX;
        while at > number {
            if (number + 2..lowest_asked).contains(&at)
                && self.link_at_hand(hash).is_none()
                && self.has_ethereums_headers()
            {
                lowest_asked = at.saturating_sub(HEADERS_AT_ONCE - 1).max(number + 1);
                // The first is asked for by its hash, so even a round that takes all of a call's time gets further.
                let below = (lowest_asked..at).rev().map(|it| (BY_NUMBER, by_number(it)));
                self.fetch_headers(
                    iter::once((BY_HASH, json!([hash, false]))).chain(below).collect(),
                )?;
            }
            hash = self.link(hash)?.parent_hash;
            at -= 1;
            self.linked.borrow_mut().insert(at, hash);
        }
        Ok(hash)
    }

    /// The blocks with these hashes, which are asked for together.
    pub(super) fn links(&self, hashes: &[B256]) -> Result<Vec<Arc<Link>>> {
        if self.has_ethereums_headers() {
            let missing = hashes.iter().filter(|hash| self.link_at_hand(**hash).is_none());
            self.fetch_headers(missing.map(|hash| (BY_HASH, json!([hash, false]))).collect())?;
        }
        hashes.iter().map(|hash| self.link(*hash)).collect()
    }

    /// Keeps each header that these calls give under its own hash, even if another call fails. One of another chain is never looked up.
    fn fetch_headers(&self, calls: Vec<(&'static str, Value)>) -> Result<()> {
        if calls.is_empty() {
            return Ok(());
        }
        let mut outcome = Ok(());
        for result in self.source()?.texts(calls) {
            match result.map_err(AnswerError::from) {
                Ok(text) => {
                    let block = serde_json::from_str(text.get()).unwrap_or_default();
                    if let Some(link) = Link::hashed(&block) {
                        self.caches.headers.keep(link.hash, link);
                    }
                }
                Err(failure) if failure.may_be_one_backends() => {}
                Err(failure) => outcome = outcome.and(Err(failure)),
            }
        }
        outcome
    }
}

pub(super) fn by_number(number: u64) -> Value {
    json!([U64::from(number), false])
}

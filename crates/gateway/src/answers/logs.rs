//! Logs, from the proved receipts of every block whose bloom allows a match, or is empty.
//!
//! Blooms count only once a block's proved logs have shown that the chain fills them as Ethereum does, and until one shows
//! that it does not. The source's own index of logs is not used, so a hole in it cannot hide one.

use std::ops::RangeInclusive;
use std::sync::Arc;

use alloy_consensus::EMPTY_ROOT_HASH;
use alloy_primitives::{B256, U64};
use serde_json::json;
use serde_json::value::RawValue;

use super::json::{self, Executed};
use super::links::{HEADERS_AT_ONCE, Link};
use super::receipts::{Receipts, batches};
use super::{AnswerError, BlockRef, Chain, Filter, Log, Result, Unproved, parse};
use crate::SourceError;

pub(super) const GET_LOGS: &str = "eth_getLogs";

/// The widest search that is passed on to a trusted source. Few providers take more.
pub const MAX_SEARCHED_BLOCKS: u64 = 10_000;

/// The most headers that one search reads, and the most blocks whose receipts it reads. Each may cost a call.
const MAX_HEADERS: u64 = 1_024;
const MAX_RECEIPTS: usize = 128;

/// The node's answers have room for so much.
const MAX_ANSWER_BYTES: usize = 16 << 20;

/// The most blocks that a subscription undoes and catches up on at once: a default window.
const MAX_STEPS: usize = 128;

/// A source that prunes still has the receipts of so many blocks.
const RECENT_BLOCKS: u64 = 32;

/// A block that the chain gains or loses.
#[derive(Clone)]
pub struct Step {
    /// Its hash.
    pub hash: B256,
    /// Whether the chain loses it.
    pub is_removed: bool,
}

impl Chain<'_> {
    /// `eth_getLogs` for a range of our blocks.
    pub fn logs_in_range(&self, numbers: RangeInclusive<u64>, filter: &Filter) -> Result<String> {
        let (first, last) = numbers.into_inner();
        let proved =
            self.candidates(first, last, filter).and_then(|it| self.search(&it, first, filter));
        self.or_trusted(proved, || {
            let range = json!({ "fromBlock": U64::from(first), "toBlock": U64::from(last) });
            let logs = self.pass_on(GET_LOGS, filter.params(range))?;
            parse::<Vec<&RawValue>>(GET_LOGS, logs.get())?;
            Ok(Box::<str>::from(logs).into())
        })
    }

    /// `eth_getLogs` for one block.
    pub fn logs_in_block(&self, hash: B256, filter: &Filter) -> Result<String> {
        let link = self.find(BlockRef::Hash(hash))?.ok_or(AnswerError::NotOnChain)?;
        let proved = self.may_match(&link, filter).and_then(|may_match| {
            let blocks = if may_match { std::slice::from_ref(&link) } else { &[] };
            self.search(blocks, link.number, filter)
        });
        self.or_trusted(proved, || {
            self.pass_on_by_hash(GET_LOGS, filter.params(json!({ "blockHash": hash })))
        })
    }

    /// Whether `block` may have a log that `filter` allows.
    fn may_match(&self, block: &Link, filter: &Filter) -> Result<bool> {
        let header = block.header()?;
        if header.receipts_root == EMPTY_ROOT_HASH || filter.may_match(header) {
            return Ok(header.receipts_root != EMPTY_ROOT_HASH);
        }
        let has_true_blooms = || *self.answers.has_true_blooms.lock();
        if has_true_blooms().is_none()
            && let Err(failure) = self.receipts(block)
        {
            // The source may have pruned the receipts of old blocks.
            self.prove_a_recent_bloom().ok();
            has_true_blooms().ok_or(failure)?;
        }
        Ok(has_true_blooms() == Some(false))
    }

    /// Proves the receipts of the newest block whose bloom is not empty, if that block is near the head.
    fn prove_a_recent_bloom(&self) -> Result<()> {
        let mut hash = self.head.hash();
        for _ in 0..self.head.number.min(RECENT_BLOCKS) {
            let link = self.link(hash)?;
            if !link.header()?.logs_bloom.is_zero() {
                return self.receipts(&link).map(drop);
            }
            hash = link.parent_hash;
        }
        Ok(())
    }

    /// The blocks of a range whose blooms allow a match.
    fn candidates(&self, first: u64, last: u64, filter: &Filter) -> Result<Vec<Arc<Link>>> {
        // A trusted source answers a wide search in one call, so no headers are fetched only to find that out.
        let most = if self.answers.trusts_source { MAX_RECEIPTS as u64 } else { MAX_HEADERS };
        if last.saturating_sub(first) >= most {
            return Err(Unproved::TooWide { first, last: first + most - 1 }.into());
        }
        if !self.has_ethereums_headers() {
            return Err(Unproved::Encoding.into());
        }
        let mut candidates = Vec::new();
        let mut counted = 0;
        for start in (first..=last).step_by(HEADERS_AT_ONCE as usize) {
            let numbers = (start..=last).take(HEADERS_AT_ONCE as usize);
            let hashes = numbers.map(|it| self.linked_hash(it)).collect::<Result<Vec<_>>>()?;
            for link in self.links(&hashes)? {
                if !self.may_match(&link, filter)? {
                    continue;
                }
                // Most blocks with an empty bloom have no logs, and a chain may have little else.
                counted += usize::from(!link.header()?.logs_bloom.is_zero());
                if counted > MAX_RECEIPTS {
                    return Err(Unproved::TooWide { first, last: link.number - 1 }.into());
                }
                candidates.push(link);
            }
        }
        Ok(candidates)
    }

    /// The list of the logs in `blocks` that `filter` allows, for a search that begins at `first`.
    fn search(&self, blocks: &[Arc<Link>], first: u64, filter: &Filter) -> Result<String> {
        let mut list = String::from("[");
        for some in batches(blocks) {
            let mut matching = Vec::from_iter(some.iter().zip(self.receipts_of_all(some)?));
            // Only a log's transaction hash needs the body, and a busy chain's blooms allow much that is not there.
            matching.retain(|(_, receipts)| {
                let mut logs = receipts.0.iter().flat_map(|it| it.logs());
                logs.any(|log| filter.matches(log.address, log.topics()))
            });
            self.prefetch_bodies(matching.iter().map(|(link, _)| link.as_ref()).collect())?;
            for (link, receipts) in matching {
                self.append_logs(link, &receipts, filter, &mut list)?;
                if list.len() > MAX_ANSWER_BYTES && link.number == first {
                    return Err(SourceError::TooLarge(GET_LOGS).into());
                }
                if list.len() > MAX_ANSWER_BYTES {
                    return Err(Unproved::TooWide { first, last: link.number - 1 }.into());
                }
            }
        }
        Ok(list + "]")
    }

    fn append_logs(
        &self,
        link: &Link,
        receipts: &Receipts,
        filter: &Filter,
        list: &mut String,
    ) -> Result<()> {
        let body = self.body(link)?;
        let executed = Executed::new(link, &body, receipts)?;
        for log in executed.logs().filter(|it| filter.matches(it.address, it.topics)) {
            if list.len() > "[".len() {
                list.push(',');
            }
            list.push_str(json::raw(&log).get());
        }
        Ok(())
    }

    /// All logs of a block that a subscriber gains or loses, on whichever branch it is.
    pub fn all_logs(&self, hash: B256) -> Result<Vec<Log>> {
        let proved = self.link(hash).and_then(|link| {
            let receipts = self.receipts(&link)?;
            if receipts.0.iter().all(|it| it.logs().is_empty()) {
                return Ok(Vec::new());
            }
            let body = self.body(&link)?;
            Ok(Executed::new(&link, &body, &receipts)?.logs().map(|it| Log::proved(&it)).collect())
        });
        self.or_trusted(proved, || {
            let logs = self.pass_on_by_hash(GET_LOGS, json!([{ "blockHash": hash }]))?;
            parse::<Vec<_>>(GET_LOGS, &logs)?.into_iter().map(Log::as_given).collect()
        })
    }

    /// The blocks that are lost between an earlier head and ours, and then those that are gained, each oldest first.
    pub fn steps_from(&self, earlier: &larkspur_chain::TrustedHeader) -> Result<Vec<Step>> {
        let parent_of = |hash: B256| match hash == earlier.hash() {
            true => Ok(earlier.parent),
            false => self.link(hash).map(|it| it.parent_hash),
        };
        let mut old = (earlier.number, earlier.hash());
        let mut new = (self.head.number, self.head.hash());
        let mut steps = Vec::new();
        while old != new {
            let is_removed = old.0 >= new.0;
            let (number, hash) = if is_removed { &mut old } else { &mut new };
            if steps.len() == MAX_STEPS || *number == 0 {
                return Err(Unproved::Unlinked(*number).into());
            }
            steps.push(Step { hash: *hash, is_removed });
            *hash = parent_of(*hash)?;
            *number -= 1;
        }
        steps.reverse();
        steps.sort_by_key(|step| !step.is_removed);
        Ok(steps)
    }
}

//! The hashes of blocks that are older than our headers, without taking the source's word for any.
//!
//! From the Prague fork on, a chain records them in its state, which is verified. Otherwise each is the parent
//! hash in the header of the block after it, so it does not matter which backend gives a header.

use std::thread;
use std::time::Instant;

use alloy_primitives::{B256, U64, U256, keccak256};
use larkspur_chain::TrustedHeader;
use larkspur_evm::eip2935::{HISTORY_SERVE_WINDOW, HISTORY_STORAGE_ADDRESS, HISTORY_STORAGE_CODE};
use larkspur_store::View;
use quick_cache::sync::Cache;
use serde::Deserialize;
use serde_json::json;

use super::{BLOCKS_AT_ONCE, Pace, SourceChain, SourceError};

/// How far back `BLOCKHASH` reaches.
const READABLE_BLOCKS: u64 = 256;

/// Room for what calls at all blocks of a default window can read, ten times over.
const KEPT_PARENTS: usize = 4_096;

/// The parent of each block by the block's hash. One of another branch or chain is never looked up.
pub(super) type Parents = Cache<B256, B256>;

pub(super) fn parents() -> Parents {
    Cache::new(KEPT_PARENTS)
}

/// The hash of block `number`, if the `state` after `head` records it (EIP-2935).
pub(crate) fn recorded_hash(
    state: &View,
    head: &TrustedHeader,
    number: u64,
) -> Result<Option<B256>, larkspur_store::Error> {
    let window = HISTORY_SERVE_WINDOW as u64;
    if number >= head.number || head.number - number > window {
        return Ok(None);
    }
    let contract = keccak256(HISTORY_STORAGE_ADDRESS);
    let read = |number: u64| {
        state.slot(&contract, &keccak256(B256::from(U256::from(number % window)))).map(B256::from)
    };
    // A chain may have another contract there, or have this one and not write to it.
    let code_hash = state.account(&contract)?.map(|it| it.code_hash);
    if code_hash != Some(keccak256(&HISTORY_STORAGE_CODE)) || read(head.number - 1)? != head.parent
    {
        return Ok(None);
    }
    Ok(Some(read(number)?).filter(|hash| !hash.is_zero()))
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Link {
    hash: B256,
    parent_hash: B256,
}

/// The hashes that one contract call reads.
pub(crate) struct Ancestors {
    chain: SourceChain,
    /// Of the call's block and those before it, newest first.
    hashes: Vec<B256>,
    pace: Pace,
    deadline: Instant,
}

impl Ancestors {
    pub(crate) fn new(chain: SourceChain, deadline: Instant) -> Self {
        Self { hashes: vec![chain.head.hash()], chain, pace: Pace::default(), deadline }
    }

    /// The hash of the earlier block `number`. After a failure, the next call goes on with what has been fetched.
    pub(crate) fn hash_at(&mut self, number: u64) -> Result<B256, SourceError> {
        if let Some(hash) = self.chain.source.own.recorded_hash(number, &self.chain.head) {
            return Ok(hash);
        }
        let depth = self.chain.head.number.saturating_sub(number) as usize;
        // Only a call that overrides its block's number gets further, and it may go millions of blocks back.
        if depth as u64 > READABLE_BLOCKS {
            return self.chain.hash_at(number);
        }
        while self.hashes.len() <= depth {
            match self.next_parent() {
                Ok(parent) => self.hashes.push(parent),
                Err(failure) => {
                    let pause = self.chain.source.pause_left();
                    if pause.is_zero() || Instant::now() + pause >= self.deadline {
                        return Err(failure);
                    }
                    thread::sleep(pause);
                }
            }
        }
        Ok(self.hashes[depth])
    }

    /// The parent of the oldest of `hashes`.
    fn next_parent(&mut self) -> Result<B256, SourceError> {
        let SourceChain { source, head } = &self.chain;
        let depth = self.hashes.len() - 1;
        let child = self.hashes[depth];
        let number = head.number - depth as u64;
        let known = source.parents.get(&child).or_else(|| source.own.hash_at(number - 1, head));
        let parent = match known {
            Some(parent) => parent,
            None => self.fetch_parent(number, child)?,
        };
        self.chain.source.parents.insert(child, parent);
        Ok(parent)
    }

    /// The parent of block `number`, which has this `hash`. If one by one would be too slow, some blocks before it
    /// are asked for meanwhile.
    fn fetch_parent(&mut self, number: u64, hash: B256) -> Result<B256, SourceError> {
        let SourceChain { source, head } = &self.chain;
        let start = Instant::now();
        if start >= self.deadline {
            return Err(SourceError::SlowToLink(number - 1));
        }
        let blocks_left = number.saturating_sub(head.number.saturating_sub(READABLE_BLOCKS));
        let width = self.pace.width(blocks_left as usize, self.deadline - start);
        let width = width.min(BLOCKS_AT_ONCE);
        let fetch_early = |number: u64| {
            let params = json!([U64::from(number), false]);
            if let Ok(link) = source.call_unchecked::<Link>("eth_getBlockByNumber", params) {
                source.parents.insert(link.hash, link.parent_hash);
            }
        };
        let block = thread::scope(|scope| {
            for earlier in (1..number).rev().take(width - 1) {
                scope.spawn(move || fetch_early(earlier));
            }
            source.outline(hash)
        });
        self.pace.note_round(start.elapsed(), width, block.is_ok());
        Ok(block?.ok_or(SourceError::Lacks(number))?.parent_hash)
    }
}

//! Promise 3 for blocks, judged from the wire: a stop costs none that had time to become durable.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{Chunking, Header, SignedHeader};
use larkspur_sync::PeerId;
use larkspur_wire::{Chunks, Class, Raw, Request, Response, WantedChunks};

use crate::chain::Chain;
use crate::promises::{Verdict, promise};
use crate::setup::Setup;

/// A node may have given up on a bad peer's answer that takes longer.
const PROMPT: Duration = Duration::from_secs(1);

/// A reply has been verified this long after it came.
const VERIFYING: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Refetch {
    /// The running process's requests for blocks or chunks and their times, by link and id.
    asked: BTreeMap<(PeerId, u64), (Request, Duration)>,
    /// The chunks that it has of blocks which have not come whole, by the header's hash.
    chunks: BTreeMap<B256, BTreeSet<usize>>,
    /// When each block first reached the running process, by its number and its header's hash.
    received: BTreeMap<(u64, B256), Duration>,
    /// Those that any process before it should have made durable.
    kept: BTreeSet<(u64, B256)>,
}

impl Refetch {
    pub(crate) fn on_sent(&mut self, link: PeerId, raw: &Raw, now: Duration) {
        if raw.asks_for_blocks()
            && let Ok((id, _, request)) = Request::decode(raw)
        {
            self.asked.insert((link, id), (request, now));
        }
    }

    /// Takes in a message. That of a bad peer counts if an honest one could have sent it.
    pub(crate) fn on_message(
        &mut self,
        (link, is_honest): (PeerId, bool),
        raw: &Raw,
        chain: &Chain,
        now: Duration,
    ) -> Verdict {
        let Ok(Class::Response { id }) = raw.class() else { return Ok(()) };
        let Some((request, asked_at)) = self.asked.remove(&(link, id)) else { return Ok(()) };
        match (request, Response::decode(raw)) {
            (Request::GetBlocks { first, count, .. }, Ok(Response::Blocks(blocks))) => {
                let numbers = first..first + u64::from(count);
                if is_honest || (now < asked_at + PROMPT && are_true(&blocks, numbers, chain)) {
                    self.on_blocks(&blocks, chain, now)?;
                }
            }
            (Request::GetChunks { wanted, .. }, Ok(Response::Chunks(chunks))) if is_honest => {
                self.on_chunks(&wanted, &chunks, chain, now)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn on_blocks(
        &mut self,
        blocks: &[(SignedHeader, Bytes)],
        chain: &Chain,
        now: Duration,
    ) -> Verdict {
        for (signed, block) in blocks {
            // A block that is too large for its request is answered by its header alone.
            if signed.header.names_block(block) {
                self.on_whole_block(&signed.header, chain, now)?;
            }
        }
        Ok(())
    }

    /// A block counts once honest peers have sent all of its chunks.
    fn on_chunks(
        &mut self,
        wanted: &WantedChunks,
        sent: &Chunks,
        chain: &Chain,
        now: Duration,
    ) -> Verdict {
        let Some(real) = chain.headers.get(wanted.number as usize) else { return Ok(()) };
        let header = &real.signed().header;
        if sent.chunks.is_empty() || header.block_hash != wanted.block_hash {
            return Ok(());
        }
        let held = self.chunks.entry(header.hash()).or_default();
        held.extend(sent.indices.iter());
        if held.len() < Chunking::of(header).count() {
            return Ok(());
        }
        self.chunks.remove(&header.hash());
        self.on_whole_block(header, chain, now)
    }

    fn on_whole_block(&mut self, header: &Header, chain: &Chain, now: Duration) -> Verdict {
        // The block of a header that another has replaced is of no use.
        if chain.is_replaced(header) {
            return Ok(());
        }
        let block = (header.number, header.hash());
        promise(3, !self.kept.contains(&block), || {
            format!("a stop has cost block {}", header.number)
        })?;
        self.received.entry(block).or_insert(now);
        Ok(())
    }

    /// Its threads have stood still from `since` until now, which gave no block time to become durable.
    pub(crate) fn on_resumed(&mut self, since: Duration, now: Duration) {
        for at in self.received.values_mut() {
            *at += now - since.max(*at);
        }
    }

    /// Its store has failed. No reply to an earlier request is verified any more.
    pub(crate) fn on_store_closed(&mut self, now: Duration) {
        self.asked.clear();
        self.chunks.clear();
        self.received.retain(|_, at| *at + VERIFYING < now);
    }

    /// A fault has destroyed what was durable, and any block so far may have been in that.
    pub(crate) fn on_data_destroyed(&mut self) {
        *self = Self::default();
    }

    /// Its process ends. Nothing has held it or its disk up since `healthy_since`.
    pub(crate) fn on_stopped(&mut self, healthy_since: Duration, setup: &Setup, now: Duration) {
        let grace = setup.checkpoint_interval + VERIFYING;
        self.received.retain(|_, at| healthy_since.max(*at) + grace < now);
        self.asked.clear();
        self.chunks.clear();
        self.kept.extend(std::mem::take(&mut self.received).into_keys());
    }
}

/// Whether an honest peer could have sent these `blocks` when it was asked for `numbers`.
fn are_true(blocks: &[(SignedHeader, Bytes)], numbers: Range<u64>, chain: &Chain) -> bool {
    blocks.iter().zip(numbers.start..).all(|((signed, block), number)| {
        let real = chain.headers.get(number as usize).filter(|_| numbers.contains(&number));
        real.is_some_and(|real| real.signed() == signed && real.names_block(block))
    })
}

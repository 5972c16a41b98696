//! Promise 3 for blocks, judged from the wire: a stop costs none that had time to become durable.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::SignedHeader;
use larkspur_sync::PeerId;
use larkspur_wire::{Class, Raw, Request, Response};

use crate::chain::Chain;
use crate::promises::{Verdict, promise};
use crate::setup::Setup;

/// A node may have given up on a bad peer's answer that takes longer.
const PROMPT: Duration = Duration::from_secs(1);

/// A reply has been verified this long after it came.
const VERIFYING: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Refetch {
    /// The blocks that the running process has asked for and when, by link and request.
    asked: BTreeMap<(PeerId, u64), (Range<u64>, Duration)>,
    /// When each block first reached the running process, by its number and its header's hash.
    received: BTreeMap<(u64, B256), Duration>,
    /// Those that any process before it should have made durable.
    kept: BTreeSet<(u64, B256)>,
}

impl Refetch {
    pub(crate) fn on_sent(&mut self, link: PeerId, raw: &Raw, now: Duration) {
        if raw.asks_for_blocks()
            && let Ok((id, _, Request::GetBlocks { first, count, .. })) = Request::decode(raw)
        {
            self.asked.insert((link, id), (first..first + u64::from(count), now));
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
        let Some((numbers, asked_at)) = self.asked.remove(&(link, id)) else { return Ok(()) };
        let Ok(Response::Blocks(blocks)) = Response::decode(raw) else { return Ok(()) };
        let is_true = |((signed, block), number): (&(SignedHeader, Bytes), u64)| {
            let real = chain.headers.get(number as usize).filter(|_| numbers.contains(&number));
            real.is_some_and(|real| real.signed() == signed && real.names_block(block))
        };
        let is_prompt = now < asked_at + PROMPT;
        if !(is_honest || (is_prompt && blocks.iter().zip(numbers.start..).all(is_true))) {
            return Ok(());
        }
        // A block that is too large for its request is answered by its header alone.
        let sent = blocks.iter().filter(|(signed, block)| signed.header.names_block(block));
        // The block of a header that another has replaced is of no use.
        for (signed, _) in sent.filter(|(it, _)| !chain.is_replaced(&it.header)) {
            let block @ (number, _) = (signed.header.number, signed.header.hash());
            promise(3, !self.kept.contains(&block), || format!("a stop has cost block {number}"))?;
            self.received.entry(block).or_insert(now);
        }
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
        self.kept.extend(std::mem::take(&mut self.received).into_keys());
    }
}

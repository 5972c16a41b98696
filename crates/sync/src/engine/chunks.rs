//! Where the fetching of chunks meets the rest of the engine.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use larkspur_chain::Chunking;
use larkspur_wire::{ChunkSet, MAX_CHUNKED_BLOCKS, PeerId};

use super::Engine;
use crate::chain::Received;
use crate::event::Action;
use crate::phase::Syncer;

impl Engine {
    pub(super) fn on_have_chunks(&mut self, from: PeerId, chunks: Vec<(u64, ChunkSet)>) {
        self.chunks.add_peer(from);
        self.announcer.on_chunks(from, chunks.clone());
        self.peers[from].holdings_mut().announced_chunks(chunks);
    }

    /// Passes on what a reply with chunks of block `number` has brought.
    pub(super) fn on_chunks(
        &mut self,
        number: u64,
        Received { new_bytes, block, liars }: Received,
    ) {
        self.blame_for_chunks(liars);
        if let Some(syncer) = self.syncer.as_mut().filter(|_| new_bytes > 0) {
            syncer.on_chunks(number, self.clock.now());
            self.recorder.on_chunks(self.clock.now());
        }
        let Some((header, block)) = block else { return };
        if let Some(syncer) = &mut self.syncer {
            syncer.on_block(&header, self.clock.now());
        }
        self.chain.insert_block(header, block);
        self.chain.reader().chunks().remove_chunks(number);
        self.on_offers_changed();
    }

    /// Asks for chunks of the blocks that the store wants. This comes before the scheduler's turn, and decides
    /// which blocks are left to that.
    pub(super) fn fetch_chunks(&mut self) {
        let wanted = self.syncer.as_ref().map_or(0..0, Syncer::wanted_blocks);
        let liars = self.chunks.want(wanted, &self.chain, self.clock.now());
        self.blame_for_chunks(liars);
        self.chunks.resume(&self.chain);
        let requests = self.chunks.dispatch(&mut self.peers, self.clock.now());
        self.actions.extend(requests.into_iter().map(|(peer, raw)| Action::Send(peer, raw)));
    }

    fn blame_for_chunks(&mut self, liars: BTreeSet<PeerId>) {
        for liar in liars {
            self.on_lie(liar, &"false chunks of a block");
        }
    }

    /// The blocks that `Holding` names. One that has overtaken an earlier one must not hide all before that.
    pub(super) fn offered_blocks(&self) -> Option<RangeInclusive<u64>> {
        let blocks = self.chain.blocks();
        let before_gap = self.chunks.first_number().and_then(|first| first.checked_sub(1));
        before_gap.and_then(|last| blocks.numbers_to(last)).or_else(|| blocks.numbers())
    }

    /// The chunks that we have from the first block on that is being put together.
    pub(super) fn offered_chunks(&self) -> Vec<(u64, ChunkSet)> {
        let Some(first) = self.chunks.first_number() else { return Vec::new() };
        let chunks_of = |number| match self.chain.blocks().bytes(number) {
            Some(bytes) => (number, ChunkSet::all(Chunking::new(bytes))),
            None => (number, self.chunks.to_announce(number)),
        };
        let numbers = (first..=u64::MAX).take(MAX_CHUNKED_BLOCKS);
        numbers.map(chunks_of).filter(|(_, chunks)| !chunks.is_empty()).collect()
    }
}

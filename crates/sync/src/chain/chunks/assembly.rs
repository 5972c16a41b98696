//! One block that is being put together, and who sent each part.
//!
//! Nothing is passed on that does not match a signed list, and a false chunk is blamed on its sender alone.
//! Without a list that has to wait until the true block has come.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::{Chunking, TrustedChunkList, TrustedHeader};
use larkspur_trie::keccak_all;
use larkspur_wire::{ChunkSet, Chunks, PeerId};

use super::ServedChunks;
use crate::chain::Chain;

/// The chunks of one block that have come. They never take more memory than the block.
#[derive(Debug)]
pub(super) struct Assembly {
    pub header: TrustedHeader,
    pub began_at: Duration,
    /// A random number from 0 to 1, by which nodes that want the same blocks differ in which they finish first.
    pub lot: f64,
    /// How many suppliers have the whole block, and when that number last grew.
    pub holders: usize,
    pub spread_at: Duration,
    /// The chunks that have ever been asked for.
    pub asked: ChunkSet,
    /// The peers that have answered without the list, and those that have refused.
    pub without_list: BTreeSet<PeerId>,
    pub refusers: BTreeSet<PeerId>,
    list: Option<TrustedChunkList>,
    /// By index, each with its sender unless an earlier run has saved it.
    chunks: BTreeMap<usize, (Bytes, Option<PeerId>)>,
    /// Those of them that match the list.
    checked: ChunkSet,
}

impl Assembly {
    pub(super) fn new(header: TrustedHeader, lot: f64, now: Duration) -> Self {
        Self {
            header,
            began_at: now,
            lot,
            holders: 0,
            spread_at: now,
            asked: ChunkSet::NONE,
            without_list: BTreeSet::new(),
            refusers: BTreeSet::new(),
            list: None,
            chunks: BTreeMap::new(),
            checked: ChunkSet::NONE,
        }
    }

    pub(super) fn chunking(&self) -> Chunking {
        Chunking::of(&self.header)
    }

    pub(super) fn lacking(&self) -> ChunkSet {
        ChunkSet::all(self.chunking()) - self.chunks.keys().copied().collect()
    }

    pub(super) fn checked(&self) -> ChunkSet {
        self.checked
    }

    /// The share of the chunks that has come.
    pub(super) fn progress(&self) -> f64 {
        self.chunks.len() as f64 / self.chunking().count() as f64
    }

    /// Whether every chunk has come. If it is still kept then, they did not give the block.
    pub(super) fn is_full(&self) -> bool {
        self.chunks.len() == self.chunking().count()
    }

    pub(super) fn has_list(&self) -> bool {
        self.list.is_some()
    }

    pub(super) fn set_list(&mut self, list: TrustedChunkList, served: &ServedChunks) {
        if list.hashes.len() == self.chunking().count() {
            served.insert_list(&self.header, list.clone());
            self.list = Some(list);
        }
    }

    /// Keeps `chunk` unless one has come for its `index`.
    pub(super) fn insert(&mut self, index: usize, chunk: &[u8], sender: PeerId) {
        // A copy, so that keeping one chunk does not keep the whole reply.
        self.chunks.entry(index).or_insert_with(|| (Bytes::copy_from_slice(chunk), Some(sender)));
    }

    /// Takes in those of the `saved` chunks that are true. One chunk is always left to fetch, since a reply
    /// is what completes a block.
    pub(super) fn resume(&mut self, saved: Chunks, chain: &Chain) {
        let Some((list, validators)) = saved.list.zip(chain.signers(&self.header)) else { return };
        let Ok(list) = list.verify(&self.header, validators) else { return };
        let served = chain.reader().chunks();
        self.set_list(list, served);
        if !self.has_list() {
            return;
        }
        let count = self.chunking().count();
        for (index, chunk) in saved.indices.iter().zip(saved.chunks) {
            if index < count && self.chunks.len() + 1 < count {
                self.chunks.entry(index).or_insert((chunk, None));
            }
        }
        self.check(served);
    }

    /// The block, if all chunks have come and the header names what they give.
    pub(super) fn block(&self) -> Option<Bytes> {
        if !self.is_full() {
            return None;
        }
        let block = Vec::from_iter(self.chunks.values().map(|(chunk, _)| &chunk[..])).concat();
        self.header.names_block(&block).then(|| block.into())
    }

    /// Compares the new chunks with the list, if there is one. Those that match are `served`, and the others
    /// are dropped. Returns who sent the others.
    pub(super) fn check(&mut self, served: &ServedChunks) -> BTreeSet<PeerId> {
        let mut liars = BTreeSet::new();
        let Some(list) = &self.list else { return liars };
        let new = self.chunks.keys().copied().collect::<ChunkSet>() - self.checked;
        let hashes =
            keccak_all(&Vec::from_iter(new.iter().map(|index| &self.chunks[&index].0[..])));
        for (index, hash) in new.iter().zip(hashes) {
            let (chunk, sender) = &self.chunks[&index];
            if hash == list.hashes[index] {
                served.insert_chunk(&self.header, index, chunk.clone());
            } else {
                if let Some(sender) = sender {
                    liars.insert(*sender);
                }
                self.chunks.remove(&index);
            }
        }
        self.checked = self.chunks.keys().copied().collect();
        liars
    }

    /// Drops what `liar` has sent, as far as that has not been checked.
    pub(super) fn distrust(&mut self, liar: PeerId) {
        if !self.has_list() {
            self.chunks.retain(|_, (_, sender)| *sender != Some(liar));
        }
    }

    /// The peer that has sent every chunk so far, if one has.
    pub(super) fn only_sender(&self) -> Option<PeerId> {
        let mut senders = self.chunks.values().map(|(_, sender)| *sender);
        let first = senders.next()??;
        senders.all(|sender| sender == Some(first)).then_some(first)
    }

    /// Who has sent chunks that the true `block` refutes.
    pub(super) fn refuted_by(&self, block: &[u8]) -> BTreeSet<PeerId> {
        let is_false = |index, chunk: &[u8]| block.get(self.chunking().range(index)) != Some(chunk);
        let refuted = self.chunks.iter().filter(|(index, (chunk, _))| is_false(**index, chunk));
        refuted.filter_map(|(_, (_, sender))| *sender).collect()
    }
}

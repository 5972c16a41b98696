//! The chunks that are passed on before their block is whole, and the signed lists of recent blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{ChunkList, Chunking, Header, TrustedChunkList};
use larkspur_wire::{Chunks, MAX_CHUNKED_BLOCKS, Response, WantedChunks};
use parking_lot::RwLock;

use crate::chain::Blocks;

/// By block number. Clones share them, so that serving threads can answer.
#[derive(Clone, Debug, Default)]
pub(crate) struct ServedChunks(Arc<RwLock<BTreeMap<u64, Listed>>>);

#[derive(Debug)]
struct Listed {
    block_hash: B256,
    list: TrustedChunkList,
    /// Those that match the list, by index, while the block is being fetched.
    chunks: BTreeMap<usize, Bytes>,
}

impl ServedChunks {
    /// The answer in about `bytes`, from the whole block if `blocks` has that, in memory or on disk.
    pub(crate) fn answer(&self, wanted: &WantedChunks, bytes: u64, blocks: &Blocks) -> Response {
        if self.reads_disk(wanted, blocks) {
            let block = blocks.open_old(wanted.number, wanted.block_hash);
            let chunk_at = |index| {
                let block = block.as_ref()?;
                block.read(Chunking::new(block.bytes()).range(index))
            };
            return wanted.answer(bytes, chunk_at, || None);
        }
        // A block enters `blocks` before its chunks leave here, so under this lock it is in one or the other.
        let all = self.0.read();
        let listed = all.get(&wanted.number).filter(|it| it.block_hash == wanted.block_hash);
        let list = || listed.map(|it| ChunkList::clone(&it.list));
        match blocks.with_hash(wanted.number, wanted.block_hash) {
            Some(block) => wanted.answer_from(bytes, &block, list),
            None => wanted.answer(bytes, |index| listed?.chunks.get(&index).cloned(), list),
        }
    }

    /// Whether the `wanted` chunks can only be on disk.
    pub(crate) fn reads_disk(&self, wanted: &WantedChunks, blocks: &Blocks) -> bool {
        let is_arriving = self.0.read().get(&wanted.number).is_some_and(|it| !it.chunks.is_empty());
        !is_arriving && blocks.reads_disk(wanted.number, 1)
    }

    /// Keeps the `list` of the block that `header` names, in the place of the oldest if need be.
    pub(crate) fn insert_list(&self, header: &Header, list: TrustedChunkList) {
        let mut all = self.0.write();
        if all.len() >= MAX_CHUNKED_BLOCKS {
            all.pop_first();
        }
        let listed = Listed { block_hash: header.block_hash, list, chunks: BTreeMap::new() };
        all.insert(header.number, listed);
    }

    /// Serves a `chunk` that matches the list of `header`.
    pub(super) fn insert_chunk(&self, header: &Header, index: usize, chunk: Bytes) {
        let mut all = self.0.write();
        if let Some(listed) =
            all.get_mut(&header.number).filter(|it| it.block_hash == header.block_hash)
        {
            listed.chunks.insert(index, chunk);
        }
    }

    /// The chunks of each block that is not whole yet, with its list.
    pub(crate) fn unfinished(&self) -> Vec<Chunks> {
        let all = self.0.read();
        let unfinished = all.iter().filter(|(_, listed)| !listed.chunks.is_empty());
        let chunks = unfinished.map(|(number, listed)| Chunks {
            number: *number,
            indices: listed.chunks.keys().copied().collect(),
            chunks: listed.chunks.values().cloned().collect(),
            list: Some(ChunkList::clone(&listed.list)),
        });
        chunks.collect()
    }

    /// Drops the chunks of block `number`, which is whole or no longer wanted.
    pub(crate) fn remove_chunks(&self, number: u64) {
        if let Some(listed) = self.0.write().get_mut(&number) {
            listed.chunks.clear();
        }
    }
}

//! Hashing trie nodes as they are encoded, while they are still in the processor's first cache.
//!
//! Nodes wait until eight have the same number of blocks, and then fill the lanes in step.

use std::ops::Range;

use alloy_primitives::B256;

use super::{LANES, RATE, keccak_each, keccak_padded};
use crate::NodeRef;

/// The longest node, a full branch, has 532 bytes.
const MAX_BLOCKS: usize = 4;

/// A node is encoded anywhere in the first 600 bytes. The rest is for its padding.
pub(crate) type Buffer = [u8; 768];

/// An encoded node, and the index of its reference.
#[derive(Clone, Copy, Debug, Default)]
struct Waiting {
    buffer: usize,
    start: usize,
    len: usize,
    index: usize,
}

/// The nodes that have been encoded, and not all of them hashed.
#[derive(Debug, Default)]
pub(crate) struct NodeBatch {
    buffers: Vec<Buffer>,
    free: Vec<usize>,
    /// By their number of blocks, less one.
    waiting: [[Waiting; LANES]; MAX_BLOCKS],
    counts: [usize; MAX_BLOCKS],
    /// A reference to every node. Those of the waiting ones are wrong until [`Self::flush`].
    refs: Vec<NodeRef>,
}

impl NodeBatch {
    pub(crate) fn with_capacity(nodes: usize) -> Self {
        let buffers = nodes.min(MAX_BLOCKS * LANES);
        Self {
            buffers: Vec::with_capacity(buffers),
            free: Vec::with_capacity(buffers),
            refs: Vec::with_capacity(nodes),
            ..Self::default()
        }
    }

    pub(crate) fn refs(&self) -> &[NodeRef] {
        &self.refs
    }

    /// Adds a node whose reference is known, and returns the index of that.
    #[inline]
    pub(crate) fn push_ref(&mut self, node: NodeRef) -> u32 {
        self.refs.push(node);
        self.refs.len() as u32 - 1
    }

    /// Adds a node, and returns the index of its reference. `encode` is given a buffer and the
    /// references so far, and says where in the buffer it has put the node.
    #[inline(always)]
    pub(crate) fn push(
        &mut self,
        encode: impl FnOnce(&mut Buffer, &[NodeRef]) -> Range<usize>,
    ) -> u32 {
        let buffer = self.free.pop().unwrap_or_else(|| self.new_buffer());
        let bytes = &mut self.buffers[buffer];
        let Range { start, end } = encode(bytes, &self.refs);
        let len = end - start;
        if len < 32 {
            let embedded = NodeRef::from_slice(&bytes[start..end]);
            self.free.push(buffer);
            return self.push_ref(embedded);
        }
        let queue = len / RATE;
        bytes[end..][..RATE].fill(0);
        bytes[end] = 0x01;
        bytes[start + queue * RATE + RATE - 1] |= 0x80;
        let index = self.push_ref(B256::ZERO.into());
        let count = &mut self.counts[queue];
        self.waiting[queue][*count] = Waiting { buffer, start, len, index: index as usize };
        *count += 1;
        if *count == LANES {
            self.hash_queue(queue);
        }
        index
    }

    #[cold]
    fn new_buffer(&mut self) -> usize {
        self.buffers.push([0; _]);
        self.buffers.len() - 1
    }

    fn hash_queue(&mut self, queue: usize) {
        let waiting = &self.waiting[queue];
        let padded = std::array::from_fn(|lane| {
            let Waiting { buffer, start, .. } = waiting[lane];
            &self.buffers[buffer][start..].as_chunks().0[..=queue]
        });
        for (node, hash) in waiting.iter().zip(keccak_padded(padded)) {
            self.refs[node.index] = hash.into();
        }
        self.free.extend(waiting.iter().map(|node| node.buffer));
        self.counts[queue] = 0;
    }

    /// Hashes the nodes that are still waiting.
    pub(crate) fn flush(&mut self) {
        if self.counts == [0; MAX_BLOCKS] {
            return;
        }
        // The longest go first, so that the lanes finish together.
        let queues = self.waiting.iter().zip(std::mem::take(&mut self.counts)).rev();
        let waiting = queues.flat_map(|(queue, count)| &queue[..count]);
        let encoded = |node: &Waiting| &self.buffers[node.buffer][node.start..][..node.len];
        let mut hashes = [B256::ZERO; MAX_BLOCKS * LANES];
        keccak_each(waiting.clone().map(encoded), &mut hashes);
        for (node, hash) in waiting.zip(hashes) {
            self.refs[node.index] = hash.into();
            self.free.push(node.buffer);
        }
    }
}

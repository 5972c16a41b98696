//! Hashing nodes as they are encoded, while they are still in the processor's first cache.
//!
//! A node's length is known before its children's hashes are. So it is encoded with room for them,
//! and each hash is written straight into its parent. Each turn hashes the leaves first, so an inner
//! node is *ready* once it has the hashes of the others. Ready nodes wait until enough have the same number
//! of blocks, and then fill the lanes in step.

use std::hint::select_unpredictable;
use std::ops::Range;

use alloy_primitives::B256;

use super::leaves::{LeafBatch, TURN_LEAVES};
use super::{LANES, RATE, keccak_each, keccak_padded};
use crate::NodeRef;

/// The longest node, a full branch, has 532 bytes.
const MAX_BLOCKS: usize = 4;

/// Nodes that are sealed between two turns of hashing. Their buffers fit the first cache.
const TURN_NODES: usize = 32;

/// About the most nodes that wait at once: those of one turn, and what earlier turns have left.
const USUAL_NODES: usize = TURN_NODES + MAX_BLOCKS * LANES;

/// A node is encoded anywhere in the first 540 bytes. The rest is for its padding.
pub(crate) type Buffer = [u8; 676];

/// Names a node until it is sealed or discarded.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct NodeId(u32);

/// Where a node's hash goes.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Place {
    /// At this offset of its parent's buffer.
    Parent(NodeId, u16),
    /// At this index of [`NodeBatch::refs`].
    Ref(u32),
}

#[derive(Debug)]
#[repr(C)]
struct Node {
    place: Place,
    /// Where in [`NodeBatch::kept`] a copy of it goes.
    kept_at: Option<u32>,
    /// The next in its stack, once it is ready.
    ready_before: NodeId,
    start: u16,
    len: u16,
    /// Its number of blocks, less one.
    queue: u16,
    /// The hashes that it waits for, and one more until it is sealed.
    missing: u16,
    bytes: Buffer,
}

impl Node {
    #[inline(always)]
    fn put(&mut self, at: u16, hash: &B256) {
        self.bytes[usize::from(at)..usize::from(at) + 32].copy_from_slice(&hash.0);
    }

    fn encoded(&self) -> &[u8] {
        &self.bytes[self.start.into()..][..self.len.into()]
    }
}

/// The ready nodes, by their number of blocks, less one.
#[derive(Debug, Default)]
struct Ready {
    /// The top of each stack, unless that is empty.
    last: [NodeId; MAX_BLOCKS],
    counts: [usize; MAX_BLOCKS],
}

impl Ready {
    /// Notes that `node` misses one thing less. Whether that was the last cannot be predicted, so this has no branch.
    #[inline(always)]
    fn count_down(&mut self, id: NodeId, node: &mut Node) {
        node.missing -= 1;
        let queue = usize::from(node.queue) % MAX_BLOCKS;
        node.ready_before = self.last[queue];
        self.last[queue] = select_unpredictable(node.missing == 0, id, self.last[queue]);
        self.counts[queue] += usize::from(node.missing == 0);
    }

    /// Moves `count` of one stack to `out`.
    #[inline(always)]
    fn take(&mut self, queue: usize, count: usize, nodes: &[Node], out: &mut Vec<NodeId>) {
        self.counts[queue] -= count;
        let last = &mut self.last[queue];
        out.extend(
            (0..count).map(|_| std::mem::replace(last, nodes[last.0 as usize].ready_before)),
        );
    }
}

/// The nodes that have been begun and not yet hashed.
#[derive(Debug, Default)]
pub(crate) struct NodeBatch {
    pub leaves: LeafBatch,
    nodes: Vec<Node>,
    free: Vec<NodeId>,
    ready: Ready,
    sealed_in_turn: usize,
    /// Both of these are complete only after [`Self::flush`].
    refs: Vec<NodeRef>,
    kept: Vec<u8>,
}

impl NodeBatch {
    pub(crate) fn with_capacity(leaves: usize, nodes: usize) -> Self {
        let nodes = nodes.min(USUAL_NODES);
        Self {
            leaves: LeafBatch::with_capacity(leaves),
            nodes: Vec::with_capacity(nodes),
            free: Vec::with_capacity(nodes),
            ..Self::default()
        }
    }

    /// The references to the nodes that have no parent.
    pub(crate) fn refs(&self) -> &[NodeRef] {
        &self.refs
    }

    /// Adds one of those, and returns its index.
    #[inline]
    pub(crate) fn push_ref(&mut self, node: NodeRef) -> u32 {
        self.refs.push(node);
        self.refs.len() as u32 - 1
    }

    /// The copies that [`Self::keep`] has made.
    pub(crate) fn kept(&self) -> &[u8] {
        &self.kept
    }

    /// Begins a node. Its buffer has whatever the last one left there.
    #[inline(always)]
    pub(crate) fn begin(&mut self) -> NodeId {
        let id = self.free.pop().unwrap_or_else(|| self.new_node());
        let node = &mut self.nodes[id.0 as usize];
        node.missing = 1;
        node.kept_at = None;
        id
    }

    #[cold]
    fn new_node(&mut self) -> NodeId {
        let place = Place::Ref(0);
        self.nodes.push(Node {
            place,
            kept_at: None,
            ready_before: NodeId(0),
            start: 0,
            len: 0,
            queue: 0,
            missing: 0,
            bytes: [0; _],
        });
        NodeId(self.nodes.len() as u32 - 1)
    }

    #[inline(always)]
    pub(crate) fn buffer(&mut self, id: NodeId) -> &mut Buffer {
        &mut self.nodes[id.0 as usize].bytes
    }

    /// Has a node copied once it is complete, and returns where in [`Self::kept`] it will be.
    pub(crate) fn keep(&mut self, id: NodeId, encoded: Range<usize>) -> Range<usize> {
        let node = &mut self.nodes[id.0 as usize];
        let start = *node.kept_at.get_or_insert_with(|| {
            self.kept.extend_from_slice(&node.bytes[encoded.clone()]);
            u32::try_from(self.kept.len() - encoded.len()).expect("the kept nodes are under 4 GiB")
        });
        start as usize..start as usize + encoded.len()
    }

    /// Keeps a node that is complete, and was encoded elsewhere.
    pub(crate) fn keep_copy(&mut self, node: &[u8]) -> Range<usize> {
        self.kept.extend_from_slice(node);
        self.kept.len() - node.len()..self.kept.len()
    }

    /// Ends a node that is too short to be hashed, and returns the reference that embeds it.
    #[cold]
    pub(crate) fn embed(&mut self, id: NodeId, encoded: Range<usize>) -> NodeRef {
        self.free.push(id);
        NodeRef::from_slice(&self.buffer(id)[encoded])
    }

    /// Ends a node that has no parent, and adds its reference.
    pub(crate) fn seal_top(&mut self, id: NodeId, encoded: Range<usize>) {
        if encoded.len() < 32 {
            let embedded = self.embed(id, encoded);
            self.push_ref(embedded);
        } else {
            let index = self.push_ref(B256::ZERO.into());
            self.seal(id, encoded, Place::Ref(index));
            self.hash_if_due();
        }
    }

    /// Ends a node of 32 bytes or more, which is `encoded` at these offsets of its buffer.
    #[inline(always)]
    pub(crate) fn seal(&mut self, id: NodeId, encoded: Range<usize>, place: Place) {
        if let Place::Parent(parent, _) = place {
            self.nodes[parent.0 as usize].missing += 1;
        }
        let Range { start, end } = encoded;
        let node = &mut self.nodes[id.0 as usize];
        node.place = place;
        node.start = start as u16;
        node.len = (end - start) as u16;
        node.queue = node.len / RATE as u16;
        node.bytes[end..end + RATE].fill(0);
        node.bytes[start + usize::from(node.queue) * RATE + RATE - 1] = 0x80;
        node.bytes[end] = if usize::from(node.len) % RATE == RATE - 1 { 0x81 } else { 0x01 };
        self.ready.count_down(id, node);
        self.sealed_in_turn += 1;
    }

    /// Hashes what it can, if enough has been added. Every leaf must have been given its place.
    #[inline(always)]
    pub(crate) fn hash_if_due(&mut self) {
        if self.leaves.len() == TURN_LEAVES || self.sealed_in_turn >= TURN_NODES {
            self.hash_leaves();
            self.hash_alike(LANES);
        }
    }

    #[inline(never)]
    fn hash_leaves(&mut self) {
        let nodes = &mut self.nodes[..];
        let refs = &mut self.refs[..];
        self.leaves.flush(|place, hash| match place {
            Place::Ref(index) => refs[index as usize] = (*hash).into(),
            Place::Parent(id, at) => nodes[id.0 as usize].put(at, hash),
        });
    }

    /// Hashes ready nodes for as long as `count` are alike.
    #[inline(never)]
    fn hash_alike(&mut self, count: usize) {
        self.sealed_in_turn = 0;
        while let Some(queue) = self.ready.counts.iter().position(|ready| *ready >= count) {
            let first = self.free.len();
            self.ready.take(queue, count, &self.nodes, &mut self.free);
            let mut padded = [&[0; MAX_BLOCKS * RATE][..]; LANES];
            for (message, id) in padded.iter_mut().zip(&self.free[first..]) {
                let node = &self.nodes[id.0 as usize];
                *message = &node.bytes[node.start.into()..];
            }
            let mut hashes = [B256::ZERO; LANES];
            keccak_padded(&padded, count, queue + 1, &mut hashes);
            self.deliver_all(first, &hashes);
        }
    }

    /// Delivers the hashes of the nodes that have been freed from the index `first` on.
    #[inline(always)]
    fn deliver_all(&mut self, first: usize, hashes: &[B256]) {
        for (index, hash) in (first..self.free.len()).zip(hashes) {
            self.deliver(self.free[index], hash);
        }
    }

    /// Puts the hash of a node in its place.
    #[inline(always)]
    fn deliver(&mut self, id: NodeId, hash: &B256) {
        let node = &self.nodes[id.0 as usize];
        if let Some(at) = node.kept_at {
            self.kept[at as usize..][..node.len.into()].copy_from_slice(node.encoded());
        }
        match node.place {
            Place::Ref(index) => self.refs[index as usize] = (*hash).into(),
            Place::Parent(id, at) => {
                let parent = &mut self.nodes[id.0 as usize];
                parent.put(at, hash);
                self.ready.count_down(id, parent);
            }
        }
    }

    /// Hashes all leaves, and all nodes that have been sealed.
    pub(crate) fn flush(&mut self) {
        self.hash_leaves();
        self.hash_alike(LANES);
        let mut hashes = [B256::ZERO; MAX_BLOCKS * LANES / 2];
        loop {
            self.hash_alike(LANES / 2);
            // The longest go first, so that the lanes finish together.
            let first = self.free.len();
            for queue in (0..MAX_BLOCKS).rev() {
                self.ready.take(queue, self.ready.counts[queue], &self.nodes, &mut self.free);
            }
            if self.free.len() == first {
                return;
            }
            keccak_each(
                self.free[first..].iter().map(|id| self.nodes[id.0 as usize].encoded()),
                &mut hashes,
            );
            self.deliver_all(first, &hashes);
        }
    }
}

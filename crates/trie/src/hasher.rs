//! Hashing trees, many nodes at a time.
//!
//! A node's length is known before its children's hashes are. So every node of every tree is first
//! encoded with holes for those hashes, and then all nodes of one height are hashed together, which
//! keeps the processor's lanes full even when each tree has three leaves.

use std::ops::Range;

use alloy_primitives::B256;

use crate::account::Fields;
use crate::keccak::keccak_each;
use crate::node::{HASH, LIST, LONG_LIST, LONG_STRING, STRING};
use crate::path::{hex_prefix, nibble, precedes, shared_nibbles};
use crate::{EMPTY_ROOT, Kind, Leaves, NodeRef, Path};

/// The most leaves of a *small subtree*, which is rehashed from its leaves whenever one of them
/// changes. The store keeps the hash of each, which costs about 5 bytes a leaf.
pub const SMALL_SUBTREE: usize = 32;

/// About what a leaf and a subtree take in the arena, with their shares of the branches.
const LEAF_BYTES: usize = 140;
const SUBTREE_BYTES: usize = 70;

/// The root of the tree of these leaves, which must be well formed and in ascending order.
pub fn root(kind: Kind, leaves: &Leaves) -> B256 {
    let mut hasher = Hasher::default();
    hasher.add(Parts::of(kind, leaves), 0);
    hasher.finish().root(0)
}

/// A part of a tree known by its top node alone. That node depends on where it starts, so a subtree
/// can only be hashed into a tree in which it has a sibling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subtree {
    /// Where the node starts.
    pub path: Path,
    /// The node.
    pub node: NodeRef,
}

/// What a tree is made of. Leaves must be well formed, both lists must ascend, and no part may lie
/// under another.
#[derive(Clone, Debug)]
pub struct Parts<'a> {
    /// What the leaves are.
    pub kind: Kind,
    /// The list that the leaves are in.
    pub leaves: &'a Leaves,
    /// Which of that list they are.
    pub at: Range<usize>,
    /// The rest of the tree.
    pub subtrees: &'a [Subtree],
}

impl<'a> Parts<'a> {
    /// A tree of leaves alone.
    pub fn of(kind: Kind, leaves: &'a Leaves) -> Self {
        Self { kind, leaves, at: 0..leaves.len(), subtrees: &[] }
    }

    #[inline]
    fn keys(&self) -> &'a [B256] {
        &self.leaves.keys()[self.at.clone()]
    }

    #[inline]
    fn is_small(&self) -> bool {
        self.at.len() <= SMALL_SUBTREE && self.subtrees.is_empty()
    }

    #[inline]
    fn first_key(&self) -> Option<&'a B256> {
        match (self.keys().first(), self.subtrees.first()) {
            (Some(key), Some(subtree)) => Some(if precedes(key, subtree.path.first_key()) {
                key
            } else {
                subtree.path.first_key()
            }),
            (key, subtree) => key.or(subtree.map(|subtree| subtree.path.first_key())),
        }
    }

    #[inline]
    fn last_key(&self) -> Option<&'a B256> {
        self.keys().last().max(self.subtrees.last().map(|subtree| subtree.path.first_key()))
    }

    /// Splits off the parts that have the same nibble at `depth` as the first.
    #[inline]
    fn next_child(&mut self, depth: usize) -> Option<(usize, Self)> {
        let child = nibble(self.first_key()?, depth);
        let leaves = self.keys().iter().take_while(|key| nibble(key, depth) == child).count();
        let subtrees = self.subtrees.iter().take_while(|s| s.path.nibble(depth) == child).count();
        let (subtrees, rest) = self.subtrees.split_at(subtrees);
        let at = self.at.start..self.at.start + leaves;
        (self.at.start, self.subtrees) = (at.end, rest);
        Some((child.into(), Self { at, subtrees, ..*self }))
    }
}

/// A node in the arena, or the hash of one that was given as a subtree.
#[derive(Clone, Copy, Debug, Default)]
struct Handle {
    at: u32,
    /// Zero for no node.
    len: u16,
    /// The round after which its hash is known. Zero if the arena holds its reference already.
    height: u8,
    /// Its place in that round.
    index: u32,
}

impl Handle {
    fn bytes(self, arena: &[u8]) -> &[u8] {
        &arena[self.at as usize..][..self.len.into()]
    }

    /// The length of its reference in a parent.
    fn ref_len(self) -> usize {
        usize::from(self.len).min(32) + usize::from(self.len >= 32)
    }
}

/// A node that is waiting to be hashed.
#[derive(Clone, Copy, Debug)]
struct Unhashed {
    node: Handle,
    /// Where its hash goes in its parent. Zero is no hole: no node starts with a hash.
    hole: u32,
}

/// The nodes of one height.
#[derive(Debug, Default)]
struct Round {
    nodes: Vec<Unhashed>,
    hashes: Vec<B256>,
}

/// Hashes any number of trees together.
#[derive(Debug, Default)]
pub struct Hasher {
    /// The encodings of all nodes.
    arena: Vec<u8>,
    rounds: Vec<Round>,
    /// The largest subtrees that are small, each with the tree that it belongs to.
    small: Vec<(usize, Path, Handle)>,
    /// The top node of each tree.
    tops: Vec<Handle>,
    /// Every node, if it is tracing.
    nodes: Option<Vec<(Path, Handle)>>,
}

impl Hasher {
    /// A hasher with room for trees of about this many leaves.
    pub fn with_capacity(leaves: usize) -> Self {
        Self {
            arena: Vec::with_capacity((leaves * LEAF_BYTES).next_power_of_two()),
            ..Self::default()
        }
    }

    /// A hasher that also remembers every node, for [`Hashed::nodes`].
    pub fn tracing(leaves: usize) -> Self {
        Self { nodes: Some(Vec::with_capacity(2 * leaves)), ..Self::with_capacity(leaves) }
    }

    /// Adds a tree, or a subtree `depth` nibbles down. Trees are numbered from zero as added.
    pub fn add(&mut self, parts: Parts<'_>, depth: usize) {
        self.arena.reserve(parts.at.len() * LEAF_BYTES + parts.subtrees.len() * SUBTREE_BYTES);
        let top = self.build(parts, depth);
        self.tops.push(top);
    }

    /// Computes all hashes.
    pub fn finish(mut self) -> Hashed {
        for round in &mut self.rounds {
            round.hashes.resize(round.nodes.len(), B256::ZERO);
            let nodes = round.nodes.iter().map(|unhashed| unhashed.node.bytes(&self.arena));
            keccak_each(nodes, &mut round.hashes);
            for (&Unhashed { hole, .. }, hash) in round.nodes.iter().zip(&round.hashes) {
                if hole != 0 {
                    self.arena[hole as usize..][..32].copy_from_slice(&hash.0);
                }
            }
        }
        Hashed(self)
    }

    #[inline(always)]
    fn build(&mut self, parts: Parts<'_>, depth: usize) -> Handle {
        let ([key], []) = (parts.keys(), parts.subtrees) else { return self.inner(parts, depth) };
        self.leaf(parts.kind, key, depth, parts.leaves.value(parts.at.start))
    }

    /// Builds what is not a single leaf: a branch or a given subtree, and any extension to it.
    fn inner(&mut self, parts: Parts<'_>, depth: usize) -> Handle {
        let Some(first) = parts.first_key() else { return Handle::default() };
        let (below, inner) = match (parts.at.len(), parts.subtrees) {
            (0, [subtree]) => (subtree.path.depth(), self.given(subtree)),
            _ => {
                let below = shared_nibbles(first, parts.last_key().unwrap_or(first));
                (below, self.branch(parts, first, below))
            }
        };
        if below == depth { inner } else { self.extension(first, depth..below, inner) }
    }

    fn given(&mut self, subtree: &Subtree) -> Handle {
        let (at, bytes) = (self.arena.len() as u32, subtree.node.as_slice());
        match <&[u8; 32]>::try_from(bytes) {
            Ok(hash) => self.arena.extend_from_slice(hash),
            Err(_) => self.arena.extend_from_slice(bytes),
        }
        Handle { at, len: bytes.len() as u16, height: 0, index: 0 }
    }

    #[inline]
    fn leaf(&mut self, kind: Kind, key: &B256, depth: usize, value: &[u8]) -> Handle {
        let at = self.arena.len();
        match kind {
            Kind::Account => {
                let Fields { numbers, storage_root, code_hash } = Fields::of(value);
                // The value is a long list of the numbers and two hashes, inside a long string.
                let len = numbers.len() as u8 + 2 * 33;
                self.start_pair(key, depth..64, true, usize::from(len) + 4);
                self.arena.extend_from_slice(&[LONG_STRING, len + 2, LONG_LIST, len]);
                self.arena.extend_from_slice(numbers);
                for hash in [storage_root, code_hash] {
                    self.arena.push(HASH);
                    self.arena.extend_from_slice(hash);
                }
            }
            Kind::Slot => {
                // The value is a string inside a string, unless it is one byte that stands for
                // itself.
                let wrapped = !matches!(value, [..STRING]);
                self.start_pair(key, depth..64, true, value.len() + 2 * usize::from(wrapped));
                if wrapped {
                    let len = value.len() as u8;
                    self.arena.extend_from_slice(&[STRING + len + 1, STRING + len]);
                }
                self.arena.extend_from_slice(value);
            }
        }
        self.seal(at, 0, key, depth)
    }

    fn extension(&mut self, key: &B256, nibbles: Range<usize>, child: Handle) -> Handle {
        let at = self.arena.len();
        self.start_pair(key, nibbles.clone(), false, child.ref_len());
        let slot = self.arena.len();
        self.arena.resize(slot + child.ref_len(), 0);
        self.refer(child, slot);
        self.seal(at, child.height, key, nibbles.start)
    }

    fn branch(&mut self, mut parts: Parts<'_>, key: &B256, depth: usize) -> Handle {
        let is_large = !parts.is_small();
        let (mut children, mut present) = ([Handle::default(); 16], 0u16);
        // Each of the 16 slots, and the value that no branch here has, takes a byte while it is
        // empty.
        let (mut len, mut height) = (17, 0);
        while let Some((nibble, parts)) = parts.next_child(depth) {
            let small = parts.keys().first().filter(|_| is_large && parts.is_small());
            let child = self.build(parts, depth + 1);
            if let Some(key) = small {
                self.small.push((self.tops.len(), Path::new(key, depth + 1), child));
            }
            len += child.ref_len() - 1;
            height = height.max(child.height);
            (children[nibble], present) = (child, present | 1 << nibble);
        }
        let at = self.arena.len();
        self.start_list(len);
        // Most branches have two children, so all slots start out empty and only those are visited.
        let mut slot_zero = self.arena.len();
        self.arena.resize(slot_zero + len, STRING);
        while present != 0 {
            let nibble = present.trailing_zeros() as usize;
            self.refer(children[nibble], slot_zero + nibble);
            slot_zero += children[nibble].ref_len() - 1;
            present &= present - 1;
        }
        self.seal(at, height, key, depth)
    }

    #[inline]
    fn start_list(&mut self, len: usize) {
        match len {
            ..56 => self.arena.push(LIST + len as u8),
            56..256 => self.arena.extend_from_slice(&[LONG_LIST, len as u8]),
            _ => self.arena.extend_from_slice(&[LONG_LIST + 1, (len >> 8) as u8, len as u8]),
        }
    }

    /// Writes a leaf or an extension up to its second item, which has `second_len` bytes.
    ///
    /// `is_leaf` does not follow from `nibbles`: a liar can describe an extension to depth 64, and
    /// without the flag that would hash as a leaf does.
    #[inline(always)]
    fn start_pair(&mut self, key: &B256, nibbles: Range<usize>, is_leaf: bool, second_len: usize) {
        let len = nibbles.len() / 2 + 1;
        self.start_list(usize::from(len > 1) + len + second_len);
        if len > 1 {
            self.arena.push(STRING + len as u8);
        }
        hex_prefix(key, nibbles.start, nibbles.end, is_leaf, &mut self.arena);
    }

    /// Writes the reference to `child` at `at`, or has it written once the child is hashed.
    #[inline(always)]
    fn refer(&mut self, child: Handle, mut at: usize) {
        if child.len >= 32 {
            self.arena[at] = HASH;
            at += 1;
        }
        let from = child.at as usize;
        match child.height.checked_sub(1) {
            Some(round) => {
                self.rounds[usize::from(round)].nodes[child.index as usize].hole = at as u32;
            }
            None if child.len == 32 => self.arena.copy_within(from..from + 32, at),
            None => self.arena.copy_within(from..from + usize::from(child.len), at),
        }
    }

    /// Ends the node begun at `at`, to be hashed after its tallest child unless it is embedded.
    #[inline(always)]
    fn seal(&mut self, at: usize, tallest: u8, key: &B256, depth: usize) -> Handle {
        let len = (self.arena.len() - at) as u16;
        let at = u32::try_from(at).expect("trees are hashed in batches of under 4 GiB");
        let mut node = Handle { at, len, height: 0, index: 0 };
        if len >= 32 {
            if self.rounds.len() == usize::from(tallest) {
                self.rounds.push(Round::default());
            }
            let round = &mut self.rounds[usize::from(tallest)].nodes;
            (node.height, node.index) = (tallest + 1, round.len() as u32);
            round.push(Unhashed { node, hole: 0 });
        }
        if let Some(nodes) = &mut self.nodes {
            nodes.push((Path::new(key, depth), node));
        }
        node
    }
}

/// What a [`Hasher`] found.
#[derive(Debug)]
pub struct Hashed(Hasher);

impl Hashed {
    /// The top node of a tree, unless it is empty.
    pub fn top(&self, tree: usize) -> Option<NodeRef> {
        self.node_ref(self.0.tops[tree])
    }

    /// The root of a tree.
    pub fn root(&self, tree: usize) -> B256 {
        self.top(tree).map_or(EMPTY_ROOT, |top| top.hash())
    }

    /// The small subtrees of a tree whose parents are not small, in ascending order.
    pub fn small_subtrees(&self, tree: usize) -> impl Iterator<Item = Subtree> {
        let all = &self.0.small;
        let own = all[all.partition_point(|(of, ..)| *of < tree)..].iter();
        own.take_while(move |(of, ..)| *of == tree)
            .filter_map(|&(_, path, node)| Some(Subtree { path, node: self.node_ref(node)? }))
    }

    /// Every node that a [`Hasher::tracing`] built, children first.
    pub fn nodes(&self) -> impl DoubleEndedIterator<Item = (&Path, &[u8])> {
        self.0.nodes.iter().flatten().map(|(path, node)| (path, node.bytes(&self.0.arena)))
    }

    fn node_ref(&self, node: Handle) -> Option<NodeRef> {
        (node.len != 0).then(|| match node.height.checked_sub(1) {
            Some(round) => self.0.rounds[usize::from(round)].hashes[node.index as usize].into(),
            None => NodeRef::from_slice(node.bytes(&self.0.arena)),
        })
    }
}

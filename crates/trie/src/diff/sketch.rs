//! What the healing node has under a path, and the short form of that which it sends.

use alloy_primitives::B256;

use super::{ReadTrie, fingerprint, inner_paths, read_node, top_node, under};
use crate::path::{precedes, shared_nibbles};
use crate::{Hasher, Kind, Leaves, Node, NodeRef, Parts, Path, Span, Tree};

/// A subtree of up to this many leaves is sketched leaf by leaf, and so is healed in one round trip
/// however deep it is. More would save few round trips, and lengthen requests, which often have the
/// slower direction of a link. It is less than 16, so that a full branch is known to have more, unread.
const FEW_LEAVES: usize = 15;

/// A larger subtree is sketched level by level until it has this many parts. With hashed keys that
/// is one level. Where keys share long prefixes it is many, which then cost one round trip.
const ENOUGH_PARTS: usize = 12;

/// A snap/1 peer cannot be sent a sketch. It is asked at once for every node that has more than the
/// sketch's parts divided by this below it, since those nodes are likely to differ too.
const LIKELY_DIVISOR: usize = 2;

/// The local leaves under a path, as the top nodes of disjoint subtrees in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sketch {
    parts: Vec<(Path, NodeRef)>,
    /// Whether each part is one leaf.
    is_of_leaves: bool,
}

/// A [`Sketch`] as it is sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fingerprints {
    /// The path of the node that is asked for.
    pub(super) path: Path,
    /// The parts below that path.
    pub(super) parts: Vec<(Path, u8)>,
}

impl Sketch {
    /// Reads what `trie` has under `path`.
    pub fn read<R: ReadTrie>(trie: &mut R, tree: Tree, path: Path) -> Result<Self, R::Error> {
        if let Some(leaves) = trie.leaves_under(tree, &path, FEW_LEAVES)? {
            return Ok(Self::of_leaves(tree.kind(), &leaves, path));
        }
        // If a local extension passes through `path`, no node starts there. The one part that is
        // left then says only that there are leaves, and matches no node.
        let mut unopened = std::collections::VecDeque::from([(path, B256::ZERO.into())]);
        let mut parts = Vec::with_capacity(16);
        while parts.len() + unopened.len() < ENOUGH_PARTS
            && let Some(part) = unopened.pop_front()
        {
            match read_node(trie, tree, part.0)? {
                Some(Node::Inner(children)) => unopened.extend(children),
                Some(Node::Leaf(..)) | None => parts.push(part),
            }
        }
        parts.extend(unopened);
        parts.sort_by_key(|(path, _)| *path);
        Ok(Self { parts, is_of_leaves: false })
    }

    /// Has one part for each leaf, at the depth where its key parts from its neighbours'.
    fn of_leaves(kind: Kind, leaves: &Leaves, path: Path) -> Self {
        let keys = leaves.keys();
        let mut hasher = Hasher::with_capacity(leaves.len());
        let mut paths = Vec::with_capacity(keys.len());
        for (index, key) in keys.iter().enumerate() {
            let neighbours = [index.wrapping_sub(1), index + 1].map(|other| keys.get(other));
            let parting = neighbours.into_iter().flatten().map(|it| shared_nibbles(key, it) + 1);
            let depth = parting.max().unwrap_or(path.depth());
            hasher.add(Parts { at: index..index + 1, ..Parts::of(kind, leaves) }, depth);
            paths.push(Path::new(key, depth));
        }
        let hashed = hasher.finish();
        let parts = paths.into_iter().zip((0..).map_while(|index| hashed.top(index))).collect();
        Self { parts, is_of_leaves: true }
    }

    /// Whether there are no local leaves.
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Whether there are so few local leaves that each is a part.
    pub fn is_of_leaves(&self) -> bool {
        self.is_of_leaves
    }

    /// What is sent of the sketch that was read at `path`.
    pub fn fingerprints(&self, path: Path, salt: u8) -> Fingerprints {
        let below = self.parts.iter().filter(|(at, _)| *at != path);
        Fingerprints {
            path,
            parts: below.map(|(at, node)| (*at, fingerprint(node, salt))).collect(),
        }
    }

    /// Appends the paths of the nodes at and under `path` that hold much of the sketch.
    pub(crate) fn likely_paths(&self, path: Path, out: &mut Vec<Path>) {
        inner_paths(&self.parts, path, self.parts.len() / LIKELY_DIVISOR + 1, out);
    }

    /// Appends the paths of all the nodes at and under `path` whose children the sketch has, and then
    /// those of its leaves. Where it has one leaf or none, new leaves may be in any child.
    pub(crate) fn possible_paths(&self, path: Path, out: &mut Vec<Path>) {
        inner_paths(&self.parts, path, 1, out);
        if !self.is_of_leaves {
            return;
        }
        if self.parts.len() > 1 {
            out.extend(self.parts.iter().map(|(at, _)| *at));
        } else if path.depth() < 64 {
            out.extend((0..16).map(|nibble| path.child(nibble)));
        }
    }

    /// The part at exactly `path`.
    pub(crate) fn part(&self, path: &Path) -> Option<NodeRef> {
        // A linear search is faster here than a binary one: a sketch is short, and no longer in the
        // cache.
        self.parts.iter().find(|(at, _)| at == path).map(|(_, node)| *node)
    }

    /// The local node at `path`, which may have several parts below it.
    pub(crate) fn node(&self, kind: Kind, path: &Path) -> Option<NodeRef> {
        if let Some(part) = self.part(path) {
            return Some(part);
        }
        let parts = under(&self.parts, path);
        if parts.len() < 2 {
            return None;
        }
        top_node(kind, path, parts, &Leaves::default())
    }

    /// Whether any part has a longer path that starts with `path`.
    pub(crate) fn has_parts_below(&self, path: &Path) -> bool {
        under(&self.parts, path).iter().any(|(at, _)| at != path)
    }

    /// Whether `span` may have local leaves.
    pub(crate) fn overlaps(&self, span: &Span) -> bool {
        let up_to_end = &self.parts
            [..self.parts.partition_point(|(path, _)| !precedes(&span.last, path.first_key()))];
        up_to_end.last().is_some_and(|(path, _)| path.span().last >= span.first)
    }
}

impl Fingerprints {
    /// The path of the node that is asked for.
    pub fn path(&self) -> Path {
        self.path
    }
}

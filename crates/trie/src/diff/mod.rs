//! Comparing a local subtree with a peer's in few bytes. `docs/design/lark.md` has the wire format.
//!
//! A branch node has up to 16 hashes, of which a healing node usually lacks one or two. So it sends
//! a [`Sketch`] of what it has under the node: one byte for each part. The peer answers with a
//! [`Diff`], which says "same" where that byte matches its own, and gives a hash or the leaves
//! where it does not. The receiver puts its own hashes in place of "same", and the result must hash
//! to the node that it asked for (see [`Target`](crate::Target)). So a byte that matches by chance
//! costs a second request, and can never let a wrong leaf in.

mod answer;
mod encoding;
mod sketch;

use alloy_primitives::{B256, Bytes};

pub use self::sketch::{Fingerprints, Sketch};
use crate::path::shared_nibbles;
use crate::{Hasher, Kind, Leaves, Malformed, Node, NodeRef, Parts, Path, Subtree, Tree};

/// The reads that sketches and diffs are made from.
pub trait ReadTrie {
    /// Why a read failed.
    type Error: From<Malformed>;

    /// The encoding of the node that starts at `path`, if one does.
    fn node_at(&mut self, tree: Tree, path: &Path) -> Result<Option<Bytes>, Self::Error>;

    /// All the leaves under `path`, unless there are more than `most`.
    fn leaves_under(
        &mut self,
        tree: Tree,
        path: &Path,
        most: usize,
    ) -> Result<Option<Leaves>, Self::Error>;

    /// Whether `path` probably has more than a few leaves under it, and counting them might take a read of the disk.
    fn seems_large(&mut self, _tree: Tree, _path: &Path) -> Result<bool, Self::Error> {
        Ok(false)
    }
}

/// A subtree as a list of disjoint parts in ascending order. Every other key under it is absent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Diff(pub Vec<(Path, Entry)>);

/// What a [`Diff`] says of the node at one path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    /// Its fingerprint is the one that the sketch has for this path.
    Same,
    /// Its hash.
    Hash(B256),
    /// All the leaves under it.
    Leaves(Leaves),
}

/// One byte of a node's hash. The asker chooses which, so that nobody can prepare a state in which
/// the fingerprints of every asker collide.
pub(crate) fn fingerprint(node: &NodeRef, salt: u8) -> u8 {
    node.hash()[usize::from(salt % 32)]
}

fn read_node<R: ReadTrie>(trie: &mut R, tree: Tree, path: Path) -> Result<Option<Node>, R::Error> {
    let encoded = trie.node_at(tree, &path)?;
    Ok(encoded.map(|encoded| Node::decode(tree.kind(), path, &encoded)).transpose()?)
}

/// The node that `subtrees` and `leaves`, which lie under `path`, make there.
pub(crate) fn top_node(
    kind: Kind,
    path: &Path,
    subtrees: &[(Path, NodeRef)],
    leaves: &Leaves,
) -> Option<NodeRef> {
    let subtree = |&(path, node): &(Path, NodeRef)| Subtree { path, node };
    let subtrees: Vec<_> = subtrees.iter().map(subtree).collect();
    let mut hasher = Hasher::default();
    hasher.add(Parts { subtrees: &subtrees, ..Parts::of(kind, leaves) }, path.depth());
    hasher.finish().top(0)
}

/// Those of the disjoint, ascending `parts` that are at `path` or under it.
pub(crate) fn under<'a, T>(parts: &'a [(Path, T)], path: &Path) -> &'a [(Path, T)] {
    let rest = &parts[parts.partition_point(|(at, _)| at < path)..];
    &rest[..rest.partition_point(|(at, _)| path.leads_to(at))]
}

/// The part at exactly `path`, if that is all of `parts`.
fn only<'a, T>(parts: &'a [(Path, T)], path: &Path) -> Option<&'a T> {
    match parts {
        [(at, part)] if at == path => Some(part),
        _ => None,
    }
}

/// The children of the node at `path` in a trie made of `parts`, which must lie below it, each with
/// its own parts. An extension has one child, and a branch several.
fn children<T>(parts: &[(Path, T)], path: Path) -> impl Iterator<Item = (Path, &[(Path, T)])> {
    let shared = parts.first().zip(parts.last()).map_or(0, |((first, _), (last, _))| {
        shared_nibbles(first.first_key(), last.first_key()).min(first.depth())
    });
    let depth = shared.max(path.depth() + 1);
    let child = move |(at, _): &(Path, T)| Path::new(at.first_key(), depth);
    parts.chunk_by(move |a, b| child(a) == child(b)).map(move |parts| (child(&parts[0]), parts))
}

/// Appends the paths of the inner nodes that have at least `least` of `parts` below them, in a trie
/// that starts at `path`. Parents come first.
pub(crate) fn inner_paths<T>(parts: &[(Path, T)], path: Path, least: usize, out: &mut Vec<Path>) {
    if parts.len() >= least.max(1) && only(parts, &path).is_none() {
        out.push(path);
        children(parts, path).for_each(|(child, parts)| inner_paths(parts, child, least, out));
    }
}

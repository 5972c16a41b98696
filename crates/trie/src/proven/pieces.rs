//! Checking pieces: ranges under a node that is named by its hash, whole trees, and such nodes themselves.
//!
//! As with any range, a tree is built from the leaves and from the subtrees that the proof shows beside
//! them. If it has the anchor's hash it is the true one, so the piece has every leaf up to the first
//! subtree on its right. No leaf past the span is needed for that, which a joiner might not have.
//!
//! A hash says nothing of the path above its node, so every key is checked to lie under that path.

use std::ops::Range;

use alloy_primitives::map::B256Map;
use alloy_primitives::{B256, Bytes};

use super::ranges::{check_form, cut, verify_with_inline, whole_trees};
use super::{Proven, ProvenRange};
use crate::proof::check_near_miss;
use crate::{
    Anchor, Forgery, Hasher, Kind, Leaves, Node, NodeName, NodeRef, Parts, Path, Span, Subtree,
    Tree, keccak_all,
};

/// Checks that `accounts` are the first of `span` under `anchor`. `inline` and `slots` are as for
/// [`verify_accounts`](super::verify_accounts).
pub fn verify_piece(
    anchor: &Anchor,
    span: Span,
    accounts: &Leaves,
    inline: &[(u32, u32)],
    slots: Leaves,
    proof: &[Bytes],
) -> Result<Proven, Forgery> {
    if anchor.name().tree != Tree::Accounts {
        return Err(Forgery::Surplus);
    }
    verify_with_inline(span, accounts, inline, slots, |whole| {
        check_piece(anchor, span, whole, 0..whole.len(), proof)
    })
}

/// The same for a storage tree. The reply's `counts` must be of that one tree.
pub fn verify_storage_piece(
    anchor: &Anchor,
    span: Span,
    slots: Leaves,
    counts: &[u32],
    proof: &[Bytes],
) -> Result<Proven, Forgery> {
    if anchor.name().tree == Tree::Accounts || counts != [slots.len() as u32] {
        return Err(Forgery::Surplus);
    }
    let range = check_piece(anchor, span, &slots, 0..slots.len(), proof)?;
    Ok(Proven { slots, ranges: vec![range], ..Proven::default() })
}

/// Checks some of `trees`, each an account's key and storage root, ascending. A count of zero skips a
/// tree. All are whole, except that with a `proof` the last is a piece.
pub fn verify_trees(
    trees: &[(B256, B256)],
    slots: Leaves,
    counts: &[u32],
    proof: &[Bytes],
) -> Result<Proven, Forgery> {
    let ends_with_a_tree = counts.last().is_some_and(|count| *count > 0);
    if !ends_with_a_tree || counts.len() > trees.len() || !trees.is_sorted_by(|a, b| a.0 < b.0) {
        return Err(Forgery::Surplus);
    }
    let sent = trees.iter().copied().zip(cut(&slots, counts.iter().copied())?);
    let (trees, mut whole): (Vec<_>, Vec<_>) = sent.filter(|(_, at)| !at.is_empty()).unzip();
    let partial = whole.pop_if(|_| !proof.is_empty());
    let mut ranges = whole_trees(&trees, &slots, whole)?;
    if let Some(at) = partial {
        let (account, root) = trees[ranges.len()];
        let anchor = Anchor::root(Tree::Storage(account), root);
        ranges.push(check_piece(&anchor, Span::ALL, &slots, at, proof)?);
    }
    Ok(Proven { slots, ranges, ..Proven::default() })
}

/// Checks that each of `items` is one of `names`, or lies below such an item on the way to one of `keys`.
/// Returns them with their names, parents first.
pub fn verify_named_nodes(
    names: &[NodeName],
    keys: &[B256],
    items: &[Bytes],
) -> Result<Vec<(NodeName, Bytes)>, Forgery> {
    let mut keys = keys.to_vec();
    keys.sort_unstable();
    let mut sent = Sent::new(items)?;
    let mut verified = Vec::new();
    let mut find = |name: &NodeName| {
        let Some(node) = sent.take(&name.hash) else { return Ok::<_, Forgery>(None) };
        verified.push((*name, node.clone()));
        Ok(Some(node.clone()))
    };
    for name in names {
        name.descend(&|path| path.covers_any(&keys), &mut find)?;
    }
    for hash in sent.unused() {
        names.iter().try_for_each(|name| check_near_miss(hash, &name.hash))?;
    }
    if sent.unused().next().is_some() {
        return Err(Forgery::Mismatch);
    }
    Ok(verified)
}

/// The proof of a piece of `asked` under the node `name`, whose last leaf is `last_key`, and which has
/// every leaf up to `end`. `None` if `find` lacks one of its nodes.
///
/// It has only the nodes that reach beyond the piece. So all that is under one node needs no proof.
pub fn prove_piece<E>(
    name: &NodeName,
    asked: Span,
    last_key: Option<&B256>,
    end: B256,
    mut find: impl FnMut(&NodeName) -> Result<Option<Bytes>, E>,
) -> Result<Option<Vec<Bytes>>, E> {
    let last_key = *last_key.unwrap_or(&asked.first);
    let edges = [asked.first, last_key, if end == asked.last { end } else { last_key }];
    let covered = Span { last: end, ..asked };
    let is_needed = |path: &Path| path.covers_any(&edges) && !covered.encloses(&path.span());
    let mut proof = Vec::new();
    let mut is_whole = true;
    if is_needed(&name.path) {
        name.descend(&is_needed, &mut |name| {
            let found = find(name)?;
            match &found {
                Some(node) if proof.contains(node) => {}
                Some(node) => proof.push(node.clone()),
                None => is_whole = false,
            }
            Ok::<_, E>(found)
        })?;
    }
    Ok(is_whole.then_some(proof))
}

/// Builds a subtree from the leaves `at` and what `proof` shows beside them. It must be the anchor.
fn check_piece(
    anchor: &Anchor,
    asked: Span,
    leaves: &Leaves,
    at: Range<usize>,
    proof: &[Bytes],
) -> Result<ProvenRange, Forgery> {
    let NodeName { tree, path, hash } = anchor.name();
    let parts = Parts { at: at.clone(), ..Parts::of(tree.kind(), leaves) };
    check_form(&parts)?;
    let keys = &leaves.keys()[at.clone()];
    let are_inside = keys.first().into_iter().chain(keys.last()).all(|key| asked.contains(key));
    if asked.first > asked.last || !path.span().encloses(&asked) || !are_inside {
        return Err(Forgery::Disorder);
    }
    let proof = Sent::new(proof)?;
    proof.0.keys().try_for_each(|found| check_near_miss(found, &hash))?;
    let edges = [asked.first, *keys.last().unwrap_or(&asked.first), asked.last];
    let mut sides =
        Sides { kind: tree.kind(), proof, keys, edges, subtrees: Vec::new(), next_key: None };
    sides.walk(path, hash.into())?;

    let mut hasher = Hasher::with_capacity(keys.len());
    hasher.add(Parts { subtrees: &sides.subtrees, ..parts }, path.depth());
    let hashed = hasher.finish();
    if hashed.root(0) != hash {
        check_near_miss(&hashed.root(0), &hash)?;
        return Err(Forgery::Mismatch);
    }
    if sides.proof.unused().next().is_some() {
        return Err(Forgery::Surplus);
    }
    let span = match sides.next_key {
        Some(next) => asked.before(&next).ok_or(Forgery::Incomplete)?,
        None => asked,
    };
    // Otherwise a peer could answer without end, each time with a few more empty keys.
    if keys.is_empty() && span != asked {
        return Err(Forgery::Incomplete);
    }
    Ok(ProvenRange {
        root: Some(anchor.root),
        ..ProvenRange::new(tree, span, at).hashed(&hashed, 0)
    })
}

/// The nodes of a reply by their hashes, each with whether a trusted hash has led to it.
struct Sent<'a>(B256Map<(&'a Bytes, bool)>);

impl<'a> Sent<'a> {
    fn new(nodes: &'a [Bytes]) -> Result<Self, Forgery> {
        let hashes = keccak_all(&Vec::from_iter(nodes.iter().map(|node| &node[..])));
        let unused = nodes.iter().map(|node| (node, false));
        let by_hash: B256Map<_> = hashes.into_iter().zip(unused).collect();
        if by_hash.len() == nodes.len() { Ok(Self(by_hash)) } else { Err(Forgery::Surplus) }
    }

    fn take(&mut self, hash: &B256) -> Option<&'a Bytes> {
        let (node, is_used) = self.0.get_mut(hash)?;
        *is_used = true;
        Some(node)
    }

    fn unused(&self) -> impl Iterator<Item = &B256> {
        self.0.iter().filter(|(_, (_, is_used))| !is_used).map(|(hash, _)| hash)
    }
}

/// What a proof shows on either side of the leaves with these `keys`.
struct Sides<'a> {
    kind: Kind,
    proof: Sent<'a>,
    keys: &'a [B256],
    /// The span's first key, the last leaf's, and the span's last. A proof has only nodes on the way to these.
    edges: [B256; 3],
    /// None has one of `keys` under its path.
    subtrees: Vec<Subtree>,
    /// The least key that those can have which do not lie before the span. It is past every leaf.
    next_key: Option<B256>,
}

impl Sides<'_> {
    fn walk(&mut self, path: Path, node: NodeRef) -> Result<(), Forgery> {
        let mut possible = path.span();
        if path.covers_any(&self.edges)
            && let Some(encoded) = node.embedded().or_else(|| Some(self.proof.take(&node.hash())?))
        {
            match Node::decode(self.kind, path, encoded)? {
                Node::Leaf(key, _) => possible = Span::only(key),
                Node::Inner(children) => {
                    return children.into_iter().try_for_each(|(at, to)| self.walk(at, to));
                }
            }
        }
        // The leaves take its place, and so must be all that it has.
        if path.covers_any(self.keys) {
            return Ok(());
        }
        if possible.last >= self.edges[0] {
            if self.keys.last().is_some_and(|last| possible.first < *last) {
                return Err(Forgery::Incomplete);
            }
            self.next_key.get_or_insert(possible.first);
        }
        self.subtrees.push(Subtree { path, node });
        Ok(())
    }
}

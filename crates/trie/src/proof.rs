//! Reading Merkle proofs.
//!
//! A range is checked by building a tree from its leaves and from the subtrees that the proof shows
//! on either side. If that tree has the trusted root, it *is* the trusted tree. So all that must be
//! right here is that no subtree taken from a proof holds a key inside the range.

use alloy_primitives::{B256, Bytes};

use crate::{EMPTY_ROOT, Kind, Malformed, Node, NodeRef, Path, Span, Subtree, keccak_all};

/// A hash is a near miss of another if they differ in no more bytes than this, which is a word of memory.
/// To find data whose hash is that near to a given one takes about 2^168 tries.
const NEAR_BYTES: usize = 8;

/// Why a reply proves nothing. Against a root that the peer was asked for, each but the last is a lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Forgery {
    /// Keys are out of order, repeated, or before the origin.
    #[error("keys are out of order")]
    Disorder,
    /// A value or a node is not well formed.
    #[error("a value or node is malformed")]
    Malformed,
    /// The proof lacks a node.
    #[error("the proof is incomplete")]
    Incomplete,
    /// There are more items than were asked for, or their counts do not add up.
    #[error("the reply does not fit the request")]
    Surplus,
    /// The data does not hash to the trusted root.
    #[error("the data does not match the root")]
    Mismatch,
    /// The data hashes to nearly the trusted hash. No peer can bring that about, so our copy of that hash is damaged.
    #[error("the hash that the data was checked against is damaged")]
    NearMiss,
}

/// Fails if `found`, which has been hashed from a peer's data, is a near miss of the `trusted` hash.
pub(crate) fn check_near_miss(found: &B256, trusted: &B256) -> Result<(), Forgery> {
    let differing = found.iter().zip(trusted).filter(|(a, b)| a != b).count();
    if (1..=NEAR_BYTES).contains(&differing) { Err(Forgery::NearMiss) } else { Ok(()) }
}

impl From<Malformed> for Forgery {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
}

/// The value that `proof` shows `key` to have under `root`; `None` if it shows that it has none.
pub fn verify_key(
    kind: Kind,
    root: B256,
    key: &B256,
    proof: &[Bytes],
) -> Result<Option<Vec<u8>>, Forgery> {
    let proof = Proof::new(kind, proof);
    let mut next = (root != EMPTY_ROOT).then_some((Path::ROOT, root.into()));
    while let Some((path, node)) = next {
        match proof.open(path, &node)? {
            Node::Leaf(found, value) => return Ok((found == *key).then_some(value)),
            Node::Inner(children) => next = children.into_iter().find(|(at, _)| at.covers(key)),
        }
    }
    Ok(None)
}

/// The size of the nodes of `proof` that lie on the path from `root` to each of `keys`. A node on
/// several of the paths counts for each.
pub fn proof_path_bytes<'a>(
    kind: Kind,
    root: B256,
    keys: impl Iterator<Item = &'a B256>,
    proof: &[Bytes],
) -> usize {
    let proof = Proof::new(kind, proof);
    let mut bytes = 0;
    for key in keys {
        let mut next = Some((Path::ROOT, NodeRef::from(root)));
        while let Some((path, node)) = next.take() {
            bytes += proof.encoding(&node).map_or(0, <[u8]>::len);
            if let Ok(Node::Inner(children)) = proof.open(path, &node) {
                next = children.into_iter().find(|(at, _)| at.covers(key));
            }
        }
    }
    bytes
}

/// What a tree has outside a span.
#[derive(Debug, Default)]
pub(crate) struct Outside {
    pub subtrees: Vec<Subtree>,
    /// Whether any of it is to the right.
    pub more: bool,
}

/// Nodes, found by their hashes.
pub(crate) struct Proof<'a> {
    kind: Kind,
    nodes: &'a [Bytes],
    hashes: Vec<B256>,
}

impl<'a> Proof<'a> {
    pub(crate) fn new(kind: Kind, nodes: &'a [Bytes]) -> Self {
        let hashes = keccak_all(&nodes.iter().map(|node| &node[..]).collect::<Vec<_>>());
        Self { kind, nodes, hashes }
    }

    /// What the tree has outside `span`. No proof at all claims that it has nothing there.
    pub(crate) fn outside(&self, root: B256, span: &Span) -> Result<Outside, Forgery> {
        let mut outside = Outside::default();
        if !self.nodes.is_empty() && root != EMPTY_ROOT {
            self.hashes.iter().try_for_each(|hash| check_near_miss(hash, &root))?;
            self.walk(Path::ROOT, root.into(), span, &mut outside)?;
        }
        Ok(outside)
    }

    fn walk(
        &self,
        path: Path,
        node: NodeRef,
        span: &Span,
        out: &mut Outside,
    ) -> Result<(), Forgery> {
        let mut keys = path.span();
        if span.encloses(&keys) {
            return Ok(());
        }
        if span.overlaps(&keys) {
            match self.open(path, &node)? {
                Node::Leaf(key, _) if span.contains(&key) => return Ok(()),
                Node::Leaf(key, _) => keys = Span::only(key),
                Node::Inner(children) => {
                    return children
                        .into_iter()
                        .try_for_each(|(at, to)| self.walk(at, to, span, out));
                }
            }
        }
        out.more |= keys.first > span.last;
        out.subtrees.push(Subtree { path, node });
        Ok(())
    }

    fn open(&self, path: Path, node: &NodeRef) -> Result<Node, Forgery> {
        Ok(Node::decode(self.kind, path, self.encoding(node).ok_or(Forgery::Incomplete)?)?)
    }

    fn encoding<'b>(&'b self, node: &'b NodeRef) -> Option<&'b [u8]> {
        let by_hash = || {
            let wanted = node.hash();
            Some(&self.nodes[self.hashes.iter().position(|hash| *hash == wanted)?][..])
        };
        node.embedded().or_else(by_hash)
    }
}

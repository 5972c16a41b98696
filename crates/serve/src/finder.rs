//! Finding what is under a node that is named by its hash.
//!
//! Where some view of the store has a node with that hash, it has all of that node's leaves. Where none has,
//! a verified copy of the node names its children, and those are looked for in turn. So whatever is found is
//! exactly what the hash stands for, however partial or mixed the store is.

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_store::{Cursor, Error, Sources, View};
use larkspur_trie::{Node, NodeName, NodeRef, Path, Span, Tree, VerifiedNodes};

/// The most nodes and views that one answer looks into. A node that is in no view costs a look into each.
const MAX_LOOKS: usize = 16_384;

/// Looks for nodes in all of some [`Sources`].
pub(crate) struct Finder<'a> {
    /// The one that last had a node is first.
    candidates: Vec<Candidate<'a>>,
    nodes: Option<&'a VerifiedNodes>,
    looks: usize,
}

/// One view of the store.
pub(crate) struct Candidate<'a> {
    pub view: &'a View,
    /// Whether every account has its storage there.
    pub is_complete: bool,
    cursor: Option<Box<Cursor<'a>>>,
}

impl<'a> Candidate<'a> {
    pub(crate) fn cursor(&mut self) -> &mut Cursor<'a> {
        self.cursor.get_or_insert_with(|| Box::new(self.view.cursor()))
    }
}

/// What comes next in a span.
pub(crate) enum Part<'f, 'a> {
    /// This view has exactly the true leaves of these keys.
    Stored(&'f mut Candidate<'a>, Span),
    /// A leaf of a verified node.
    Leaf(B256, Vec<u8>),
    /// Nothing is known from this key on, or it would cost too much to find out.
    Unknown(B256),
    /// The span has no more leaves.
    End,
}

/// How far the search of a span has come.
pub(crate) struct Walk {
    tree: Tree,
    span: Span,
    /// The nodes to come, last first.
    open: Vec<(Path, NodeRef)>,
}

impl Walk {
    pub(crate) fn new(top: &NodeName, span: Span) -> Self {
        Self { tree: top.tree, span, open: vec![(top.path, top.hash.into())] }
    }
}

impl<'a> Finder<'a> {
    pub(crate) fn new(sources: &'a Sources) -> Self {
        let candidate = |is_complete| move |view| Candidate { view, is_complete, cursor: None };
        let complete = sources.complete.iter().map(candidate(true));
        let candidates = complete.chain(sources.partial.iter().map(candidate(false))).collect();
        Self { candidates, nodes: sources.nodes.as_ref(), looks: 0 }
    }

    /// Whether the answer has cost enough.
    pub(crate) fn is_spent(&self) -> bool {
        self.looks >= MAX_LOOKS
    }

    /// The encoding of a node.
    pub(crate) fn node(&mut self, name: &NodeName) -> Result<Option<Bytes>, Error> {
        match self.verified(name) {
            Some(node) => Ok(Some(node)),
            None => self.stored(name),
        }
    }

    /// A cursor in a view that has all that is under a node.
    pub(crate) fn cursor_with(
        &mut self,
        name: &NodeName,
    ) -> Result<Option<&mut Cursor<'a>>, Error> {
        Ok(self.stored(name)?.map(|_| self.candidates[0].cursor()))
    }

    /// The next part of a span, in the order of keys.
    pub(crate) fn next(&mut self, walk: &mut Walk) -> Result<Part<'_, 'a>, Error> {
        while let Some((path, node)) = walk.open.pop() {
            let Some(span) = walk.span.intersection(&path.span()) else { continue };
            // Hashes can name one node in many places, so a few nodes can stand for any number.
            if self.is_spent() {
                return Ok(Part::Unknown(span.first));
            }
            self.looks += 1;
            let name = NodeName { tree: walk.tree, path, hash: node.hash() };
            let encoded = if let Some(embedded) = node.embedded() {
                Bytes::copy_from_slice(embedded)
            } else if self.stored(&name)?.is_some() {
                return Ok(Part::Stored(&mut self.candidates[0], span));
            } else if let Some(verified) = self.verified(&name) {
                verified
            } else {
                return Ok(Part::Unknown(span.first));
            };
            // A peer may name a real node in a place where it makes no sense.
            let Ok(decoded) = Node::decode(walk.tree.kind(), path, &encoded) else {
                return Ok(Part::Unknown(span.first));
            };
            match decoded {
                Node::Inner(children) => walk.open.extend(children.into_iter().rev()),
                Node::Leaf(key, value) if span.contains(&key) => return Ok(Part::Leaf(key, value)),
                Node::Leaf(..) => {}
            }
        }
        Ok(Part::End)
    }

    fn verified(&self, name: &NodeName) -> Option<Bytes> {
        self.nodes?.get(&name.hash)
    }

    /// The node, if a view has all that is under it. That view becomes the first.
    fn stored(&mut self, name: &NodeName) -> Result<Option<Bytes>, Error> {
        for index in 0..self.candidates.len() {
            self.looks += 1;
            let node = self.candidates[index].cursor().top_node(name.tree, &name.path)?;
            if node.as_ref().is_some_and(|node| keccak256(node) == name.hash) {
                self.candidates[..=index].rotate_right(1);
                return Ok(node);
            }
        }
        Ok(None)
    }
}

//! Comparing healed nodes with the local tree.
//!
//! Children that match are done, children that differ are wanted in turn, and the rest of what a
//! node says (a leaf, or that a span is empty) is to be written.

use larkspur_store::{Cursor, Result};
use larkspur_trie::{Hasher, HealedSpan, NodeRef, Path, ProvenNode, SMALL_SUBTREE, Span, Tree};

use crate::task::MissingNode;

/// A branch this full has dozens of leaves or more. If we have none of them, ranges are cheaper.
const RANGE_CHILDREN: usize = 14;

/// This many leaves are fewer bytes than the proof that comes with them.
const SHORTCUT_LEAVES: usize = 32;

/// The local subtrees under this many nodes are hashed at once: enough to fill the processor's
/// lanes, and few enough to stay in its cache.
const HASHED_TOGETHER: usize = 32;

/// What follows from one fetched node.
#[derive(Debug)]
pub(crate) struct NodeDiff {
    pub place: (Tree, Path),
    /// Children that differ.
    pub missing: Vec<MissingNode>,
    /// What has to be written.
    pub healed: Vec<HealedSpan>,
    /// The node's keys, if they are better fetched as a range.
    pub range: Option<Span>,
}

/// Compares fetched nodes with the local tree.
pub(crate) fn nodes(nodes: &[ProvenNode], local: &mut Cursor<'_>) -> Result<Vec<NodeDiff>> {
    let mut compared = Vec::with_capacity(nodes.len());
    for nodes in nodes.chunks(HASHED_TOGETHER) {
        let mut hasher = Hasher::with_capacity(nodes.len() * SMALL_SUBTREE / 4);
        let first = compared.len();
        for node in nodes {
            let children = node.children().iter().map(|(path, _)| path);
            local.hash_children(node.place(), children, &mut hasher)?;
            let healed = news(node, local)?;
            compared.push(NodeDiff {
                place: node.place(),
                missing: Vec::new(),
                healed,
                range: None,
            });
        }
        let hashed = hasher.finish();
        let mut tops = (0..).map(|index| hashed.top(index));
        for (node, compared) in nodes.iter().zip(&mut compared[first..]) {
            let ours: Vec<_> = tops.by_ref().take(node.children().len()).collect();
            compared.add_children(node, &ours, local)?;
        }
    }
    Ok(compared)
}

/// Where we have only a few leaves under a node that differs, has it fetched as a range: ten times
/// the bytes, but one round trip however deep those leaves lie.
pub(crate) fn take_shortcuts(compared: &mut [NodeDiff], local: &mut Cursor<'_>) -> Result<()> {
    for compared in compared.iter_mut().filter(|compared| !compared.missing.is_empty()) {
        let ((tree, path), mut leaves) = (compared.place, 0);
        let is_small = local.scan_span(tree, path.span(), |_, _| {
            leaves += 1;
            leaves <= SHORTCUT_LEAVES
        })?;
        if is_small {
            (compared.missing, compared.healed) = (Vec::new(), Vec::new());
            compared.range = Some(path.span());
        }
    }
    Ok(())
}

/// What the node says of its keys, apart from spans that are empty in our tree too.
fn news(node: &ProvenNode, local: &mut Cursor<'_>) -> Result<Vec<HealedSpan>> {
    let mut news = Vec::new();
    for healed in node.healed_spans() {
        let (tree, span) = healed.place();
        if healed.leaf().is_some() || !local.is_empty(tree, span)? {
            news.push(healed);
        }
    }
    Ok(news)
}

impl NodeDiff {
    /// Adds what follows from the node's children, given ours in their places.
    fn add_children(
        &mut self,
        node: &ProvenNode,
        ours: &[Option<NodeRef>],
        local: &mut Cursor<'_>,
    ) -> Result<()> {
        let (tree, path) = self.place;
        if ours.len() >= RANGE_CHILDREN && ours.iter().all(Option::is_none) {
            (self.healed, self.range) = (Vec::new(), Some(path.span()));
            return Ok(());
        }
        for (&(path, theirs), ours) in node.children().iter().zip(ours) {
            if *ours == Some(theirs) {
                continue;
            }
            match theirs.embedded() {
                None => self.missing.push((tree, path, theirs)),
                // It is too short to name a node by hash, so all that is under it is here.
                Some(embedded) => {
                    let child = ProvenNode::verify_all(&[(tree, path, theirs)], &[embedded]);
                    let below = nodes(&child.unwrap_or_default(), local)?;
                    self.healed.extend(below.into_iter().flat_map(|below| below.healed));
                }
            }
        }
        Ok(())
    }
}

//! Answers that say how subtrees differ from the asker's.

use alloy_primitives::{B256, Bytes};
use larkspur_store::{Cursor, Error, Reader, Sources, View};
use larkspur_trie::{Fingerprints, NodeName, Path, Tree};
use larkspur_wire::{DIFF_OVERSHOOT_BYTES, Response};

use crate::budget::{Budget, MAX_BLOBS};
use crate::finder::Finder;

/// Has the disk read the pages for all `sketches` together.
pub(crate) fn read_ahead(reader: &Reader, sketches: &[(Tree, Bytes)], budget: &mut Budget) {
    let place = |(tree, sketch): &(Tree, Bytes)| Some((*tree, Fingerprints::path_in(sketch).ok()?));
    let places = Vec::from_iter(sketches.iter().take(MAX_BLOBS).filter_map(place));
    budget.read_ahead(|_, go_on| reader.read_nodes_ahead(&places, go_on));
}

/// The diffs to the state of `view`. That of a malformed sketch is empty.
pub(crate) fn at_root(
    view: &View,
    salt: u8,
    sketches: &[(Tree, Bytes)],
    mut budget: Budget,
) -> Result<Response, Error> {
    let mut cursor = view.cursor();
    let mut diffs = Vec::new();
    for (tree, sketch) in sketches.iter().take(MAX_BLOBS) {
        let diff = match Fingerprints::decode(sketch) {
            Ok(theirs) => encoded_diff(&mut cursor, *tree, &theirs, salt, &mut budget)?,
            Err(_) => Bytes::new(),
        };
        budget.looked_up();
        diffs.push(diff);
        if budget.is_spent() {
            break;
        }
    }
    Ok(Response::TrieDiffs(diffs))
}

/// The diffs to the nodes with these `hashes`, up to the first that no view has whole. A node that is
/// still healing may send these. So the top node of the accounts is left out, since its hash names a root.
pub(crate) fn by_hash(
    sources: &Sources,
    salt: u8,
    sketches: &[(Tree, Bytes)],
    hashes: &[B256],
    mut budget: Budget,
) -> Result<Response, Error> {
    let mut finder = Finder::new(sources);
    let mut diffs = Vec::new();
    for ((tree, sketch), hash) in sketches.iter().zip(hashes).take(MAX_BLOBS) {
        let Ok(theirs) = Fingerprints::decode(sketch) else { break };
        let name = NodeName { tree: *tree, path: theirs.path(), hash: *hash };
        if (name.tree, name.path) == (Tree::Accounts, Path::ROOT) {
            break;
        }
        let Some(cursor) = finder.cursor_with(&name)? else { break };
        let diff = encoded_diff(cursor, *tree, &theirs, salt, &mut budget)?;
        // A partial tree may have the node's leaves, and lack the siblings that make a node start there.
        if diff.is_empty() {
            break;
        }
        diffs.push(diff);
        budget.looked_up();
        if budget.is_spent() || finder.is_spent() {
            break;
        }
    }
    Ok(Response::TrieDiffs(diffs))
}

fn encoded_diff(
    cursor: &mut Cursor<'_>,
    tree: Tree,
    theirs: &Fingerprints,
    salt: u8,
    budget: &mut Budget,
) -> Result<Bytes, Error> {
    let may_read = || {
        budget.looked_up();
        !budget.is_spent()
    };
    let mut encoded =
        theirs.answer(cursor, tree, salt, may_read)?.encode(tree.kind(), theirs.path());
    if encoded.len() > budget.bytes_left() + DIFF_OVERSHOOT_BYTES {
        let top_only = theirs.answer(cursor, tree, salt, || false)?;
        encoded = top_only.encode(tree.kind(), theirs.path());
    }
    budget.add(encoded.len());
    Ok(encoded.into())
}

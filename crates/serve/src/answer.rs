//! A request and a store in, an answer out.
//!
//! All of an answer is read from one view of one root, which stays complete even if the root leaves
//! the window meanwhile. A root that is not held is refused. A root that is held never is, however
//! small the budget: other clients stop asking a peer that refuses. Requests by hash are in `pieces.rs`.

use std::time::Duration;

use alloy_primitives::{B256, Bytes};
use larkspur_store::{Error, Reader, Scans, View};
use larkspur_trie::{EMPTY_CODE, Path, Tree};
use larkspur_wire::{Answer, Encoding, LARGE_ITEM_BYTES, LeafPacker, Request, Response};

use crate::budget::{Budget, MAX_BLOBS, MAX_LOOKUPS};
use crate::ranges::MAX_INLINE_PAGE_BYTES;
use crate::sink::{Lists, Sink};
use crate::{RecentPieces, diffs, pieces, ranges};

/// Answers a request within bounds on bytes and lookups. The same store gives the same answer, except that
/// one which has had to read its disk sends a hash in a diff where it might have sent two leaves.
///
/// Blocks are not in the store, so a request for them is refused.
pub fn answer(reader: &Reader, request: &Request, encoding: Encoding) -> Result<Response, Error> {
    answer_on::<Lists>(
        Budget::new(request, Duration::MAX),
        reader,
        &RecentPieces::default(),
        request,
        encoding,
    )
    .map(Answer::into_response)
}

/// Answers like [`answer`], but starts no new lookup once `time` has passed, and soon ends a range.
/// A packed range goes from its pages straight into its encoding.
pub fn answer_within(
    reader: &Reader,
    recent: &RecentPieces,
    request: &Request,
    encoding: Encoding,
    time: Duration,
) -> Result<Answer, Error> {
    let budget = Budget::new(request, time);
    match encoding {
        Encoding::Snap => answer_on::<Lists>(budget, reader, recent, request, encoding),
        Encoding::Packed => answer_on::<LeafPacker>(budget, reader, recent, request, encoding),
    }
}

/// The same for a node that has not caught up. It answers only lark's requests that name no root, since the asker
/// checks those against a hash of its own. It answers no request for the leaves under a root of the state.
pub fn answer_while_joining(
    reader: &Reader,
    recent: &RecentPieces,
    request: &Request,
    encoding: Encoding,
    time: Duration,
) -> Result<Answer, Error> {
    let budget = Budget::new(request, time);
    match request {
        _ if encoding == Encoding::Snap || request.root().is_some() => {
            Ok(Response::refusal(request).into())
        }
        Request::GetPiece { node, .. }
            if (node.tree, node.path) == (Tree::Accounts, Path::ROOT) =>
        {
            Ok(Response::refusal(request).into())
        }
        // Its slots are hashed before they go with their accounts, which takes their list.
        _ => answer_on::<Lists>(budget, reader, recent, request, encoding),
    }
}

fn answer_on<S: Sink>(
    mut budget: Budget,
    reader: &Reader,
    recent: &RecentPieces,
    request: &Request,
    encoding: Encoding,
) -> Result<Answer, Error> {
    match (request, request.root().and_then(|root| reader.at(&root))) {
        (Request::GetAccountRange { span, known, .. }, Some(view)) => {
            let tree_bytes = if encoding == Encoding::Packed { MAX_INLINE_PAGE_BYTES } else { 0 };
            let scans = Scans::Accounts(*span, tree_bytes);
            budget.read_ahead(|bytes, go_on| reader.read_scans_ahead(scans, bytes, go_on));
            ranges::accounts::<S>(&view, *span, *known, encoding, budget)
        }
        (Request::GetStorageRanges { accounts, span, known, .. }, Some(view)) => {
            let scans = Scans::Storage(&accounts[..accounts.len().min(MAX_LOOKUPS)], *span);
            budget.read_ahead(|bytes, go_on| reader.read_scans_ahead(scans, bytes, go_on));
            ranges::storage::<S>(&view, accounts, *span, *known, encoding, budget)
        }
        (Request::GetTrieNodes { paths, .. }, Some(view)) => {
            let places = Vec::from_iter(paths.iter().take(MAX_BLOBS).flatten().copied());
            budget.read_ahead(|_, go_on| reader.read_nodes_ahead(&places, go_on));
            nodes(&view, paths, budget).map(Answer::from)
        }
        (Request::GetTrieDiffs { salt, sketches, .. }, Some(view)) => {
            diffs::read_ahead(reader, sketches, &mut budget);
            diffs::at_root(&view, *salt, sketches, budget).map(Answer::from)
        }
        (Request::GetNamedDiffs { salt, sketches, hashes, .. }, _) => {
            diffs::read_ahead(reader, sketches, &mut budget);
            diffs::by_hash(&reader.sources(), *salt, sketches, hashes, budget).map(Answer::from)
        }
        (Request::GetByteCodes { hashes, bytes }, _) => {
            codes(reader, hashes, *bytes, budget).map(Answer::from)
        }
        (Request::GetOutlines { tree, paths, .. }, _) => {
            outlines(&reader.working().with_orphans(), *tree, paths, budget).map(Answer::from)
        }
        _ if request.is_for_pieces() => {
            pieces::answer::<S>(reader, recent, request, encoding, budget)
        }
        _ => Ok(Response::refusal(request).into()),
    }
}

fn codes(
    reader: &Reader,
    hashes: &[B256],
    bytes: u64,
    mut budget: Budget,
) -> Result<Response, Error> {
    let mut codes = Vec::new();
    let largest = LARGE_ITEM_BYTES.max(bytes as usize);
    let hashes = &hashes[..hashes.len().min(MAX_BLOBS)];
    budget.read_ahead(|bytes, go_on| reader.read_codes_ahead(hashes, bytes, go_on));
    for (hash, code) in hashes.iter().zip(reader.codes(hashes)) {
        let code = if *hash == EMPTY_CODE { Some(Bytes::new()) } else { code? };
        budget.looked_up();
        if let Some(code) = code.filter(|code| code.len() <= largest) {
            if !budget.has_room_for(code.len()) {
                break;
            }
            budget.add(code.len());
            codes.push(code);
        }
        if budget.is_spent() {
            break;
        }
    }
    Ok(Response::ByteCodes(codes))
}

fn nodes(
    view: &View,
    paths: &[Option<(Tree, Path)>],
    mut budget: Budget,
) -> Result<Response, Error> {
    let mut cursor = view.cursor();
    let mut nodes = Vec::new();
    for place in paths.iter().take(MAX_BLOBS) {
        let node = match place {
            Some((tree, path)) => cursor.node(*tree, path)?,
            None => None,
        };
        // snap/1 has no item for a path under a missing account. Ending here keeps every node in
        // the position of its path.
        if let (None, Some((Tree::Storage(account), _))) = (&node, place)
            && cursor.account(account)?.is_none()
        {
            break;
        }
        let node = node.unwrap_or_default();
        budget.looked_up();
        budget.add(node.len());
        nodes.push(node);
        if budget.is_spent() {
            break;
        }
    }
    Ok(Response::TrieNodes(nodes))
}

fn outlines(
    view: &View,
    tree: Tree,
    paths: &[Path],
    mut budget: Budget,
) -> Result<Response, Error> {
    let mut cursor = view.cursor();
    let mut outlines = Vec::new();
    for path in paths.iter().take(MAX_BLOBS) {
        let outline = cursor.outline(tree, path)?;
        outline.children.iter().for_each(|_| budget.looked_up());
        let encoded = outline.encode();
        budget.add(encoded.len());
        outlines.push(encoded);
        if budget.is_spent() {
            break;
        }
    }
    Ok(Response::TrieNodes(outlines))
}

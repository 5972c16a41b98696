//! Comparing the work that requests ask for, and resizing their answers.

use larkspur_trie::Span;
use larkspur_wire::{Request, Response};

/// Whether one request asks for some of what the other does. Of two lists it looks only at the
/// first item of each, which is enough when work that has come back is asked for first.
pub(super) fn same_work(a: &Request, b: &Request) -> bool {
    use Request::*;
    match (a, b) {
        (GetAccountRange { span: a, .. }, GetAccountRange { span: b, .. }) => a.overlaps(b),
        (
            GetStorageRanges { accounts: a, span: span_a, .. },
            GetStorageRanges { accounts: b, span: span_b, .. },
        ) => share_a_first(a, b) && span_a.overlaps(span_b),
        (GetPiece { node: a, span: span_a, .. }, GetPiece { node: b, span: span_b, .. }) => {
            a.tree == b.tree && span_a.overlaps(span_b)
        }
        (GetTrees { trees: a, .. }, GetTrees { trees: b, .. }) => share_a_first(a, b),
        (GetNodes { nodes: a, .. }, GetNodes { nodes: b, .. }) => share_a_first(a, b),
        (GetByteCodes { hashes: a, .. }, GetByteCodes { hashes: b, .. }) => share_a_first(a, b),
        (GetTrieNodes { paths: ours, .. }, GetTrieNodes { paths: theirs, .. }) => {
            a.root() == b.root() && share_a_first(ours, theirs)
        }
        (GetTrieDiffs { sketches: ours, .. }, GetTrieDiffs { sketches: theirs, .. }) => {
            a.root() == b.root() && share_a_first(ours, theirs)
        }
        (GetBlocks { first: a, .. }, GetBlocks { first: b, .. })
        | (GetHandovers { first: a, .. }, GetHandovers { first: b, .. }) => a == b,
        (GetAncestors { block: a, .. }, GetAncestors { block: b, .. }) => a == b,
        (GetChunks { wanted: a, .. }, GetChunks { wanted: b, .. }) => {
            a.number == b.number && !(a.indices & b.indices).is_empty()
        }
        _ => false,
    }
}

/// Where among the accounts a request for a range starts, from 0 to 99.
pub(super) fn start(request: &Request) -> Option<u32> {
    let account = match request {
        Request::GetAccountRange { span, .. } => span.first,
        Request::GetStorageRanges { accounts, .. } => *accounts.first()?,
        Request::GetPiece { node, span, .. } => node.tree.account().unwrap_or(span.first),
        Request::GetTrees { trees, .. } => trees.first()?.0,
        _ => return None,
    };
    Some(u32::from(account[0]) * 100 / 256)
}

/// A request that is short, and still asks for the same work.
pub fn first_item(request: &Request) -> Request {
    let mut short = request.clone();
    match &mut short {
        Request::GetStorageRanges { accounts: list, .. }
        | Request::GetAccessLists { hashes: list, .. }
        | Request::GetByteCodes { hashes: list, .. } => list.truncate(1),
        Request::GetTrieNodes { paths, .. } => paths.truncate(1),
        Request::GetTrieDiffs { sketches, .. } => sketches.truncate(1),
        Request::GetNamedDiffs { sketches, hashes, .. } => {
            sketches.truncate(1);
            hashes.truncate(1);
        }
        Request::GetOutlines { paths, .. } => paths.truncate(1),
        Request::GetTrees { trees, .. } => trees.truncate(1),
        Request::GetNodes { nodes, keys, .. } => {
            nodes.truncate(1);
            keys.clear();
        }
        Request::GetAccountRange { .. }
        | Request::GetPiece { .. }
        | Request::GetBlocks { .. }
        | Request::GetChunks { .. }
        | Request::GetAncestors { .. }
        | Request::GetTip { .. }
        | Request::GetHandovers { .. } => {}
    }
    short
}

fn share_a_first<T: PartialEq>(a: &[T], b: &[T]) -> bool {
    a.first().is_some_and(|first| b.contains(first))
        || b.first().is_some_and(|first| a.contains(first))
}

/// A request whose honest answer has about `percent` of the `whole_bytes` that `request`'s has.
pub(super) fn resized(request: &Request, whole_bytes: usize, percent: u32) -> Request {
    let mut resized = request.clone();
    resized.set_bytes(whole_bytes as u64 * u64::from(percent) / 100);
    if let Request::GetAccountRange { span, .. } | Request::GetStorageRanges { span, .. } =
        &mut resized
        && percent > 100
    {
        span.last = Span::ALL.last;
    }
    resized
}

/// `response` with the largest node of its proof, if it has one, `copies` more times.
pub(super) fn padded(mut response: Response, copies: u32) -> Response {
    if let Response::AccountRange { proof, .. } | Response::StorageRanges { proof, .. } =
        &mut response
        && let Some(largest) = proof.iter().max_by_key(|node| node.len()).cloned()
    {
        proof.extend(std::iter::repeat_n(largest, copies as usize));
    }
    response
}

//! Judging an answer to a request by hash, for the checkers of the lab and the simulator.

use larkspur_trie::{
    Anchor, Forgery, verify_named_nodes, verify_piece, verify_storage_piece, verify_trees,
};
use larkspur_wire::{Request, Response};

/// Fails unless `response` is a refusal, or has only what the hashes in `request` stand for.
pub fn check_pieces(request: &Request, response: &Response) -> Result<(), Forgery> {
    match (request, response.clone()) {
        _ if *response == Response::refusal(request) => Ok(()),
        (
            Request::GetPiece { node, span, .. },
            Response::AccountRange { accounts, inline, slots, proof },
        ) => {
            let inline = Vec::from_iter(inline.iter().map(|tree| (tree.account, tree.slots)));
            let anchor = Anchor::trusted(*node, node.hash);
            verify_piece(&anchor, *span, &accounts, &inline, slots, &proof).map(drop)
        }
        (
            Request::GetPiece { node, span, .. },
            Response::StorageRanges { slots, counts, proof },
        ) => {
            let anchor = Anchor::trusted(*node, node.hash);
            verify_storage_piece(&anchor, *span, slots, &counts, &proof).map(drop)
        }
        (Request::GetTrees { trees, .. }, Response::StorageRanges { slots, counts, proof }) => {
            verify_trees(trees, slots, &counts, &proof).map(drop)
        }
        (Request::GetNodes { nodes, keys, .. }, Response::TrieNodes(items)) => {
            verify_named_nodes(nodes, keys, &items).map(drop)
        }
        // Only the asker's own store can check a diff.
        (Request::GetNamedDiffs { hashes, .. }, Response::TrieDiffs(diffs))
            if diffs.len() <= hashes.len() =>
        {
            Ok(())
        }
        _ => Err(Forgery::Surplus),
    }
}

//! What a probe asks by hash. A node that is still joining may answer these too.

use alloy_primitives::B256;
use larkspur_trie::{
    Account, Anchor, EMPTY_ROOT, NodeName, Path, ProvenNodes, Span, Tree, VerifiedNodes,
};
use larkspur_wire::{Request, Response};

use super::ranges::BYTES;

/// Finds a top node that the node has among those of `roots`. It then asks for the accounts under that from `key`
/// on, and for their storage. `ask` returns nothing once the call has ended.
pub(super) fn exchanges(
    roots: &[B256],
    key: B256,
    mut ask: impl FnMut(Request) -> Option<(Request, Response)>,
) -> Vec<(Request, Response)> {
    let mut exchanges = Vec::new();
    let mut ask = |request| {
        let (request, response) = ask(request)?;
        exchanges.push((request, response.clone()));
        Some(response)
    };
    let tops = roots.iter().map(|root| NodeName::top(Tree::Accounts, *root)).collect();
    let nodes = VerifiedNodes::default();
    let request = Request::GetNodes { nodes: tops, keys: vec![key], bytes: BYTES };
    if let Some(Response::TrieNodes(items)) = ask(request) {
        let tops = roots.iter().map(|root| Anchor::root(Tree::Accounts, *root));
        nodes.insert(&ProvenNodes::under(tops, &items));
    }
    let span = Span { first: key, ..Path::new(&key, 1).span() };
    if let Some(root) = roots.iter().find(|root| nodes.get(root).is_some())
        && let node = nodes.anchor(Tree::Accounts, *root, span).name()
        && let Some(Response::AccountRange { accounts, .. }) =
            ask(Request::GetPiece { node, span, bytes: BYTES })
    {
        let named = accounts
            .iter()
            .filter_map(|(key, slim)| Some((*key, Account::from_slim(slim).ok()?.storage_root)));
        let trees = named.filter(|(_, root)| *root != EMPTY_ROOT).collect();
        ask(Request::GetTrees { trees, bytes: BYTES });
    }
    exchanges
}

//! What a probe asks as a peer, and whether the answers belong to the root that it named.

use alloy_primitives::{B256, keccak256};
use larkspur_state::{Leaf, Model};
use larkspur_trie::{Account, EMPTY_ROOT, Path, Span, Tree, verify_accounts, verify_storage};
use larkspur_wire::{Request, Response};

use super::visit::Probe;

/// A few dozen leaves: enough to cross from one page to the next, and no load on the node.
pub(super) const BYTES: u64 = 2_048;

/// One request of each kind about `leaf`, which was last seen after block `number`. The accounts
/// come first, since they prove the storage root that the others are held against.
pub(super) fn requests(model: &Model, leaf: Leaf, root: B256, number: u64) -> Vec<Request> {
    let (genesis, account) = (model.genesis(), leaf.account());
    let key = genesis.account_keys(&[account])[0];
    let first_slot = match leaf {
        Leaf::Slot(_, slot) => genesis.slot_keys(account, &[slot])[0],
        Leaf::Account(_) | Leaf::Contract(_) => B256::ZERO,
    };
    let from = |first| Span { first, ..Span::ALL };
    let paths = [Tree::Accounts, Tree::Storage(key)].map(|tree| Some((tree, Path::ROOT)));
    vec![
        Request::GetAccountRange { root, span: from(key), bytes: BYTES, known: 0 },
        Request::GetStorageRanges {
            root,
            accounts: vec![key],
            span: from(first_slot),
            bytes: BYTES,
            known: 0,
        },
        Request::GetTrieNodes { root, paths: paths.into(), bytes: BYTES },
        Request::GetByteCodes {
            hashes: vec![keccak256(model.code(account, number))],
            bytes: BYTES,
        },
    ]
}

impl Probe {
    /// Whether any request that names the root was answered.
    pub(super) fn served(&self) -> bool {
        let mut exchanges = self.exchanges.iter();
        exchanges.any(|(request, response)| request.root().is_some() && !response.is_refusal())
    }

    /// Whether the request for accounts was refused. In a state without any, it has to look so.
    pub(super) fn refused(&self) -> bool {
        let refusal = |response: &Response| {
            matches!(response, Response::AccountRange { .. }) && response.is_refusal()
        };
        self.root != EMPTY_ROOT && self.exchanges.iter().any(|(_, response)| refusal(response))
    }

    /// The first request whose answer is neither a refusal nor proven by the root.
    pub(super) fn mismatch(&self) -> Option<&Request> {
        let mut storage_root = None;
        let mut exchanges = self.exchanges.iter().filter(|(_, response)| !response.is_refusal());
        let found =
            exchanges.find(|(request, response)| !fits(request, response, &mut storage_root));
        found.map(|(request, _)| request)
    }
}

/// Whether `response` is a right answer. One with accounts sets the `storage_root` of the account
/// at the start of its span; while that is unknown, storage cannot be judged and passes.
fn fits(request: &Request, response: &Response, storage_root: &mut Option<B256>) -> bool {
    match (request, response.clone()) {
        (
            Request::GetAccountRange { root, span, .. },
            Response::AccountRange { accounts, inline, slots, proof },
        ) => {
            let inline: Vec<_> = inline.iter().map(|tree| (tree.account, tree.slots)).collect();
            verify_accounts(*root, *span, &accounts, &inline, slots, &proof).is_ok_and(|proven| {
                let first = proven.leaves(Tree::Accounts).iter().next();
                let found = first.filter(|(key, _)| **key == span.first);
                *storage_root = Some(found.map_or(EMPTY_ROOT, |(_, slim)| Account::links(slim).0));
                true
            })
        }
        (
            Request::GetStorageRanges { accounts, span, .. },
            Response::StorageRanges { slots, counts, proof },
        ) => storage_root.is_none_or(|root| {
            if root == EMPTY_ROOT {
                return slots.is_empty();
            }
            verify_storage(&[(accounts[0], root)], *span, slots, &counts, &proof).is_ok()
        }),
        (Request::GetTrieNodes { root, .. }, Response::TrieNodes(nodes)) => {
            let hash = |node: &[u8]| if node.is_empty() { EMPTY_ROOT } else { keccak256(node) };
            let mut pairs = nodes.iter().zip([Some(*root), *storage_root]);
            nodes.len() <= 2 && pairs.all(|(node, root)| root.is_none_or(|root| hash(node) == root))
        }
        (Request::GetByteCodes { hashes, .. }, Response::ByteCodes(codes)) => {
            codes.iter().map(keccak256).eq(hashes.iter().copied())
        }
        _ => false,
    }
}

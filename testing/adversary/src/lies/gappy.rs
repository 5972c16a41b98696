//! The `gappy` peer: true leaves and true proofs, put together wrongly.

use alloy_primitives::{B256, Bytes, U256};
use larkspur_trie::{Diff, Entry, Fingerprints, Span};
use larkspur_wire::{Request, Response};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::draft::{Draft, place};
use super::{Asked, Misbehaviour, Replica, SeededRng, with_budget};

/// Not every trick fits every answer. This many draws nearly always find one that does.
const DRAWS: usize = 16;

/// Leaves out, adds, repeats or reorders something, or says that a range is empty or ends early.
pub(super) fn rearrange(
    asked: &Asked,
    replica: &Replica,
    rng: &mut SeededRng,
) -> Option<(Misbehaviour, Response)> {
    let truth = replica.answer(&asked.request, asked.encoding);
    (0..DRAWS).find_map(|_| {
        let (misbehaviour, lie) = match Draft::of(&truth) {
            Some(mut draft) => (edit_range(&mut draft, asked, replica, rng)?, draft.finish()),
            None => edit_items(&asked.request, truth.clone(), rng)?,
        };
        (lie != truth).then_some((misbehaviour, lie))
    })
}

fn edit_items(
    request: &Request,
    mut response: Response,
    rng: &mut SeededRng,
) -> Option<(Misbehaviour, Response)> {
    let misbehaviour = match &mut response {
        Response::TrieNodes(nodes) if !nodes.is_empty() && rng.random() => {
            let at = place(nodes.len(), rng);
            nodes[at] = Bytes::new();
            "nodes said not to exist"
        }
        Response::TrieDiffs(diffs) if rng.random_ratio(3, 4) => edit_diff(request, diffs, rng)?,
        Response::TrieNodes(blobs)
        | Response::TrieDiffs(blobs)
        | Response::ByteCodes(blobs)
        | Response::AccessLists(blobs) => shuffle(blobs, rng)?,
        Response::Blocks(blocks) => shuffle(blocks, rng)?,
        Response::Chunks(reply) => shuffle(&mut reply.chunks, rng)?,
        Response::Handovers(handovers) => shuffle(handovers, rng)?,
        Response::Ancestors(headers) => shuffle(headers, rng)?,
        Response::AccountRange { .. } | Response::StorageRanges { .. } | Response::Tip(..) => {
            return None;
        }
    };
    Some((misbehaviour, response))
}

/// Changes one entry of one diff. The result looks like a collision of fingerprints, so only the
/// true nodes show that it is a lie.
fn edit_diff(request: &Request, diffs: &mut [Bytes], rng: &mut SeededRng) -> Option<Misbehaviour> {
    let Request::GetTrieDiffs { sketches, .. } = request else { return None };
    let ((tree, sketch), encoded) = sketches.iter().zip(diffs).choose(rng)?;
    let path = Fingerprints::decode(sketch).ok()?.path();
    let mut diff = Diff::decode(tree.kind(), path, encoded).ok()?;
    let at = (0..diff.0.len()).filter(|at| diff.0[*at].1 != Entry::Same).choose(rng)?;
    let misbehaviour = if rng.random() {
        diff.0[at].1 = Entry::Same;
        "changes hidden"
    } else {
        diff.0.remove(at);
        "subtrees left out"
    };
    *encoded = diff.encode(tree.kind(), path).into();
    Some(misbehaviour)
}

fn edit_range(
    draft: &mut Draft,
    asked: &Asked,
    replica: &Replica,
    rng: &mut SeededRng,
) -> Option<Misbehaviour> {
    let ask = |request: &Request| Draft::of(&replica.answer(request, asked.encoding));
    match rng.random_range(0..10) {
        0..3 => shuffle(draft.any_list(rng)?.1, rng),
        3 => {
            let (_, leaves) = draft.any_list(rng)?;
            let at = place(leaves.len(), rng);
            let mut added = leaves[at].clone();
            added.key = B256::from(U256::from_be_bytes(added.key.0).checked_add(U256::ONE)?);
            leaves.insert(at + 1, added);
            Some("leaves added")
        }
        // The proof of the origin alone is all that a truly empty range would come with.
        4 => {
            draft.proof = ask(&with_budget(&asked.request, 0))?.proof;
            draft.trees = vec![Vec::new(); rng.random_range(0..2)];
            Some("ranges said to be empty")
        }
        // Without a proof, a reply claims to be the whole tree.
        5 => {
            let last = draft.trees.last_mut()?;
            last.truncate(last.len().div_ceil(2));
            if rng.random() {
                draft.proof.clear();
            }
            Some("ranges said to end early")
        }
        // A sound proof of a range that starts one leaf too late, with the origin's proof added.
        6 => {
            let skipped = draft.trees.first()?.first()?.key;
            let mut later = asked.request.clone();
            if let Request::GetAccountRange { span, .. }
            | Request::GetPiece { span, .. }
            | Request::GetStorageRanges { span, .. } = &mut later
            {
                span.first = Span::ALL.after(&skipped)?.first;
            }
            let mut origin = ask(&with_budget(&asked.request, 0))?.proof;
            *draft = ask(&later)?;
            origin.retain(|node| !draft.proof.contains(node));
            draft.proof.extend(origin);
            Some("ranges started late")
        }
        7 => {
            let accounts = draft.trees.first_mut()?;
            accounts.iter_mut().find(|leaf| !leaf.inline.is_empty())?.inline.clear();
            Some("inline trees left out")
        }
        8 if draft.trees.len() > 1 => {
            let at = place(draft.trees.len() - 1, rng);
            let moved = draft.trees[at].pop()?;
            draft.trees[at + 1].insert(0, moved);
            Some("leaves moved to the next tree")
        }
        _ => shuffle(&mut draft.trees, rng),
    }
}

/// Leaves out one item, repeats one, or swaps two.
fn shuffle<T: Clone>(items: &mut Vec<T>, rng: &mut SeededRng) -> Option<Misbehaviour> {
    if items.is_empty() {
        return None;
    }
    let at = place(items.len(), rng);
    Some(match rng.random_range(0..4) {
        0 => {
            items.insert(at, items[at].clone());
            "items repeated"
        }
        1 => {
            let next = (at + 1) % items.len();
            items.swap(at, next);
            "items reordered"
        }
        _ => {
            items.remove(at);
            "items left out"
        }
    })
}

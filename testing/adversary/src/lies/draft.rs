//! A range reply in a form that is easy to edit. However it is edited, it still encodes.

use alloy_primitives::{B256, Bytes};
use larkspur_trie::{Kind, Leaves};
use larkspur_wire::{Inline, Response};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::SeededRng;

#[derive(Clone)]
pub(super) struct Leaf {
    pub(super) key: B256,
    pub(super) value: Vec<u8>,
    /// The storage that travels with an account.
    pub(super) inline: Vec<Leaf>,
}

pub(super) struct Draft {
    kind: Kind,
    /// One list of accounts, or one list of slots for each tree.
    pub(super) trees: Vec<Vec<Leaf>>,
    pub(super) proof: Vec<Bytes>,
}

fn list(leaves: &Leaves) -> impl Iterator<Item = Leaf> {
    leaves.iter().map(|(key, value)| Leaf { key: *key, value: value.to_vec(), inline: Vec::new() })
}

fn flatten<'a>(leaves: impl Iterator<Item = &'a Leaf>) -> Leaves {
    leaves.map(|leaf| (leaf.key, &leaf.value)).collect()
}

impl Draft {
    /// The draft of a reply, if that is a range.
    pub(super) fn of(response: &Response) -> Option<Self> {
        match response {
            Response::AccountRange { accounts, inline, slots, proof } => {
                let (mut accounts, mut slots) = (list(accounts).collect::<Vec<_>>(), list(slots));
                for tree in inline {
                    let storage = slots.by_ref().take(tree.slots as usize);
                    accounts[tree.account as usize].inline = storage.collect();
                }
                Some(Self { kind: Kind::Account, trees: vec![accounts], proof: proof.clone() })
            }
            Response::StorageRanges { slots, counts, proof } => {
                let mut slots = list(slots);
                let trees = counts.iter().map(|n| slots.by_ref().take(*n as usize).collect());
                Some(Self { kind: Kind::Slot, trees: trees.collect(), proof: proof.clone() })
            }
            Response::ByteCodes(_)
            | Response::TrieNodes(_)
            | Response::TrieDiffs(_)
            | Response::Blocks(_)
            | Response::AccessLists(_)
            | Response::Chunks(_)
            | Response::Ancestors(_)
            | Response::Tip(..)
            | Response::Handovers(_) => None,
        }
    }

    /// One of its lists that has leaves, inline ones included, and what those leaves are.
    pub(super) fn any_list(&mut self, rng: &mut SeededRng) -> Option<(Kind, &mut Vec<Leaf>)> {
        let tree = self.trees.iter_mut().filter(|tree| !tree.is_empty()).choose(rng)?;
        match (0..tree.len()).filter(|at| !tree[*at].inline.is_empty()).choose(rng) {
            Some(at) if rng.random() => Some((Kind::Slot, &mut tree[at].inline)),
            _ => Some((self.kind, tree)),
        }
    }

    pub(super) fn finish(self) -> Response {
        let Self { kind, trees, proof } = self;
        let leaves = || trees.iter().flatten();
        if kind == Kind::Slot {
            let counts = trees.iter().map(|tree| tree.len() as u32).collect();
            return Response::StorageRanges { slots: flatten(leaves()), counts, proof };
        }
        let inline = (0..)
            .zip(leaves())
            .filter(|(_, leaf)| !leaf.inline.is_empty())
            .map(|(account, leaf)| Inline { account, slots: leaf.inline.len() as u32 });
        Response::AccountRange {
            accounts: flatten(leaves()),
            inline: inline.collect(),
            slots: flatten(leaves().flat_map(|leaf| &leaf.inline)),
            proof,
        }
    }
}

/// An index under `len`. Checks go wrong at the edges, so those come up two times in three.
pub(super) fn place(len: usize, rng: &mut SeededRng) -> usize {
    match rng.random_range(0..3) {
        0 => 0,
        1 => len - 1,
        _ => rng.random_range(0..len),
    }
}

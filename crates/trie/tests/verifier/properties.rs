//! Random trees, most of whose keys share long prefixes.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Bytes, U256};
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Hasher, Parts, Path, Span, Tree, verify_key};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::oracle::Oracle;

/// Random keys, and clumps that leave one of three keys at a few depths, the last nibble among
/// them.
pub(crate) fn keys() -> impl Strategy<Value = B256> {
    let stem = prop::sample::select(&[0x00, 0x5a, 0xff][..]);
    let depth = prop_oneof![Just(0), Just(5), Just(61), Just(62), 0..64usize];
    (stem, depth, any::<[u8; 32]>()).prop_map(|(stem, depth, random)| {
        let Span { first, last } = Path::new(&B256::repeat_byte(stem), depth).span();
        first | (B256::from(random) & last)
    })
}

fn slots() -> impl Strategy<Value = Vec<u8>> {
    prop_oneof![vec(1..=255u8, 1), vec(1..=255u8, 1..=32)]
}

fn accounts() -> impl Strategy<Value = Vec<u8>> {
    let (nonce, balance) = (prop_oneof![0..200u64, any::<u64>()], vec(any::<u8>(), 0..=32));
    (nonce, balance, option::of(keys()), option::of(keys())).prop_map(|(nonce, wei, root, code)| {
        let (storage_root, code_hash) = (root.unwrap_or(EMPTY_ROOT), code.unwrap_or(EMPTY_CODE));
        Account { nonce, balance: U256::from_be_slice(&wei), storage_root, code_hash }.slim()
    })
}

pub(crate) fn trees() -> impl Strategy<Value = Oracle> {
    prop_oneof![1..8usize, 1..100usize, 100..900usize].prop_flat_map(|size| {
        prop_oneof![
            vec((keys(), slots()), size).prop_map(Oracle::slots),
            vec((keys(), accounts()), size).prop_map(|all| Oracle::new(Tree::Accounts, all)),
        ]
    })
}

/// A key of the tree, one just beside it, or any other.
#[derive(Clone, Debug)]
struct Edge(Index, u8, B256);

impl Edge {
    fn any() -> impl Strategy<Value = Self> {
        (any::<Index>(), 0..5u8, keys()).prop_map(|(index, how, other)| Self(index, how, other))
    }

    fn of(&self, tree: &Oracle) -> B256 {
        let near = U256::from_be_bytes(self.0.get(&tree.leaves).0.0);
        match self.1 {
            0 => near.into(),
            1 => near.saturating_sub(U256::ONE).into(),
            2 => near.saturating_add(U256::ONE).into(),
            3 => B256::repeat_byte(if self.2[31] < 0x80 { 0 } else { 0xff }),
            _ => self.2,
        }
    }
}

fn span_of(tree: &Oracle, edges: &(Edge, Edge)) -> Span {
    let (a, b) = (edges.0.of(tree), edges.1.of(tree));
    Span { first: a.min(b), last: a.max(b) }
}

proptest! {
    #[test]
    fn the_root_and_every_node_are_those_of_alloy_trie(tree in trees()) {
        let leaves = tree.leaves.iter().cloned().collect();
        let mut hasher = Hasher::tracing(0);
        hasher.add(Parts::of(tree.tree.kind(), &leaves), 0);
        let hashed = hasher.finish();
        let nodes = hashed.nodes().map(|(path, node)| (*path, Bytes::copy_from_slice(node)));
        prop_assert_eq!(hashed.root(0), tree.root);
        prop_assert_eq!(BTreeMap::from_iter(nodes), tree.nodes);
    }

    #[test]
    fn honest_replies_of_any_size_verify_and_cover_a_span_exactly(
        tree in trees(),
        spans in vec(((Edge::any(), Edge::any()), 1..6usize), 8),
    ) {
        for (edges, replies) in spans {
            let mut rest = Some(span_of(&tree, &edges));
            for _ in 0..=replies {
                let Some(span) = rest else { break };
                let reply = tree.reply(span, tree.leaves.len().div_ceil(replies));
                rest = span.after(&tree.verify(&reply)?.last);
            }
            prop_assert_eq!(rest, None);
        }
    }

    #[test]
    fn honest_pieces_under_any_anchor_cover_a_span_exactly_and_gaps_in_them_are_refused(
        tree in trees(),
        spans in vec(((Edge::any(), Edge::any()), 1..6usize, any::<bool>(), any::<Index>()), 8),
    ) {
        for (edges, replies, is_deep, gap) in spans {
            let mut rest = Some(span_of(&tree, &edges));
            for _ in 0..replies {
                let Some(span) = rest else { break };
                let anchor = tree.anchor(if is_deep { span } else { Span::ALL });
                let mut reply = tree.piece(&anchor, span, tree.leaves.len().div_ceil(replies));
                rest = span.after(&tree.verify_piece(&anchor, &reply)?.last);
                if reply.leaves.len() > 1 {
                    reply.leaves.remove(gap.index(reply.leaves.len() - 1));
                    prop_assert!(tree.verify_piece(&anchor, &reply).is_err());
                }
            }
            prop_assert_eq!(rest, None);
        }
    }

    #[test]
    fn a_gap_or_an_invented_leaf_is_refused_under_real_proofs(
        tree in trees(),
        lies in vec(((Edge::any(), Edge::any()), Edge::any(), any::<Index>()), 8),
    ) {
        for (edges, invented, at) in lies {
            let span = span_of(&tree, &edges);
            let mut leaves = tree.reply(span, usize::MAX).leaves;
            if leaves.len() > 1 {
                let mut gappy = leaves.clone();
                gappy.remove(at.index(leaves.len() - 1));
                prop_assert!(tree.verify(&tree.prove(span, gappy)).is_err());
            }
            let invented = invented.of(&tree);
            if tree.leaves.iter().all(|(key, _)| *key != invented) {
                leaves.push((invented, at.get(&tree.leaves).1.clone()));
                leaves.sort();
                prop_assert!(tree.verify(&tree.prove(span, leaves)).is_err());
            }
        }
    }

    #[test]
    fn a_proof_shows_the_value_of_a_key_or_its_absence(tree in trees(), keys in vec(Edge::any(), 16)) {
        for key in keys.iter().map(|edge| edge.of(&tree)) {
            let value = tree.leaves.iter().find(|leaf| leaf.0 == key).map(|leaf| leaf.1.clone());
            let shown = verify_key(tree.tree.kind(), tree.root, &key, &tree.proof(&[key]));
            prop_assert_eq!(shown, Ok(value));
        }
    }
}

//! Pieces under a path and a hash: what is true is accepted, and one test for each way to lie.

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_trie::{
    Anchor, Forgery, Leaves, NodeName, Path, Span, verify_named_nodes, verify_trees,
};

use crate::oracle::{Oracle, Reply};
use crate::{deep, hashed_tree, key, tree_of};

/// Asserts that no piece from the middle of a subtree survives `forge` at any of its leaves but the last.
/// The trees have hashed nodes, embedded ones, and extensions.
fn assert_refused(forge: impl Fn(&Oracle, &Anchor, &mut Reply, usize)) {
    let numbers = || (0..400u32).map(|number| format!("{:03x}", number * 7));
    for tree in [
        hashed_tree(800),
        tree_of(numbers().map(|digits| deep(&digits))),
        tree_of(numbers().map(|digits| key(&digits.replace('0', "00000")))),
    ] {
        let span = Span { first: tree.leaves[5].0, last: tree.leaves[30].0 };
        let anchor = tree.anchor(span);
        let honest = tree.piece(&anchor, span, 20);
        assert!(anchor.name().path != Path::ROOT && tree.verify_piece(&anchor, &honest).is_ok());
        for at in 0..honest.leaves.len() - 1 {
            let mut reply = honest.clone();
            forge(&tree, &anchor, &mut reply, at);
            assert!(tree.verify_piece(&anchor, &reply).is_err(), "at {at}: {reply:?}");
        }
    }
}

/// A tree, its first sixteenth, and all of that.
fn whole_node() -> (Oracle, Anchor, Reply) {
    let (tree, span) = (hashed_tree(800), Path::ROOT.child(0).span());
    let anchor = tree.anchor(span);
    let reply = tree.piece(&anchor, span, usize::MAX);
    (tree, anchor, reply)
}

#[test]
fn all_that_is_under_a_node_needs_no_proof() {
    let (tree, anchor, reply) = whole_node();
    assert!(reply.proof.is_empty());
    assert_eq!(tree.verify_piece(&anchor, &reply), Ok(reply.span));
}

#[test]
fn the_same_leaves_under_another_path_are_refused_though_they_have_the_same_hash() {
    let (tree, anchor, mut reply) = whole_node();
    reply.leaves.iter_mut().for_each(|(key, _)| key[0] |= 0x10);
    assert_eq!(tree.verify_piece(&anchor, &reply), Err(Forgery::Disorder));
}

#[test]
fn a_node_cannot_speak_for_keys_that_are_not_under_it() {
    let (tree, anchor, reply) = whole_node();
    assert!(tree.verify_piece(&anchor, &Reply { span: Span::ALL, ..reply }).is_err());
}

#[test]
fn a_part_of_a_node_that_is_passed_off_as_all_of_it_is_refused() {
    let (tree, anchor, mut reply) = whole_node();
    reply.leaves.pop();
    assert_eq!(tree.verify_piece(&anchor, &reply), Err(Forgery::Mismatch));
}

#[test]
fn an_anchor_that_is_damaged_in_memory_makes_no_liar() {
    let (tree, anchor, whole) = whole_node();
    let mut name = anchor.name();
    name.hash[3] ^= 1;
    for reply in [tree.piece(&anchor, whole.span, 3), whole] {
        let damaged = Anchor::trusted(name, tree.root);
        assert_eq!(tree.verify_piece(&damaged, &reply), Err(Forgery::NearMiss));
    }
}

#[test]
fn a_leaf_left_out_of_a_piece_is_refused() {
    assert_refused(|_, _, reply, at| drop(reply.leaves.remove(at)));
}

#[test]
fn a_leaf_left_out_is_refused_with_the_proof_of_its_own_place() {
    assert_refused(|tree, _, reply, at| {
        let mut more = tree.proof(&[reply.leaves.remove(at).0]);
        more.retain(|node| !reply.proof.contains(node));
        reply.proof.extend(more);
    });
}

#[test]
fn a_piece_that_starts_late_is_refused_under_the_real_proof_of_its_own_edges() {
    assert_refused(|tree, anchor, reply, at| {
        let late = Span { first: reply.leaves[at + 1].0, ..reply.span };
        *reply = Reply { span: reply.span, ..tree.piece(anchor, late, 5) };
    });
}

#[test]
fn a_span_that_is_said_to_be_empty_is_refused() {
    assert_refused(|tree, anchor, reply, _| {
        *reply = tree.prove_piece(anchor, reply.span, Vec::new(), reply.span.last);
    });
}

#[test]
fn a_piece_that_is_said_to_end_early_speaks_for_no_later_leaf() {
    let (tree, anchor, whole) = whole_node();
    for count in 1..whole.leaves.len() {
        let proven = tree.verify_piece(&anchor, &tree.piece(&anchor, whole.span, count));
        assert!(proven.unwrap().last < whole.leaves[count].0);
    }
}

#[test]
fn an_altered_value_in_a_piece_is_refused() {
    assert_refused(|_, _, reply, at| reply.leaves[at].1 = vec![2]);
}

#[test]
fn an_invented_leaf_in_a_piece_is_refused() {
    assert_refused(|_, _, reply, at| {
        let next = Span::ALL.after(&reply.leaves[at].0).unwrap().first;
        reply.leaves.insert(at + 1, (next, vec![1]));
    });
}

#[test]
fn leaves_of_a_piece_that_are_swapped_or_repeated_are_refused() {
    assert_refused(|_, _, reply, at| reply.leaves.swap(at, at + 1));
    assert_refused(|_, _, reply, at| reply.leaves.insert(at, reply.leaves[at].clone()));
}

#[test]
fn true_leaves_past_the_span_are_refused() {
    assert_refused(|_, _, reply, at| reply.span.last = reply.leaves[at].0);
}

#[test]
fn a_proof_that_is_padded_is_refused() {
    assert_refused(|_, _, reply, _| reply.proof.push(reply.proof[0].clone()));
    assert_refused(|tree, _, reply, _| reply.proof.push(tree.nodes[&Path::ROOT].clone()));
}

#[test]
fn a_proof_without_the_anchor_is_refused() {
    assert_refused(|_, _, reply, _| drop(reply.proof.remove(0)));
}

#[test]
fn a_piece_of_another_version_of_the_tree_is_refused() {
    assert_refused(|tree, _, reply, _| {
        let mut leaves = tree.leaves.clone();
        leaves[29].1 = vec![2];
        let other = Oracle::slots(leaves);
        *reply = other.piece(&other.anchor(reply.span), reply.span, 20);
    });
}

#[test]
fn trees_may_be_skipped_but_not_swapped_cut_or_invented() {
    let all = [3, 40, 50].map(hashed_tree);
    let asked = Vec::from_iter((0..).zip(&all).map(|(n, it)| (B256::repeat_byte(n), it.root)));
    let verify = |sent: [&[_]; 3]| {
        let counts = sent.map(|leaves| leaves.len() as u32);
        let proven = verify_trees(&asked, Leaves::from_iter(sent.concat()), &counts, &[])?;
        Ok(Vec::from_iter(proven.ranges().iter().filter_map(|range| range.tree.account())))
    };
    let [a, b, c] = all.each_ref().map(|tree| &tree.leaves[..]);
    assert_eq!(verify([a, &[], c]), Ok(vec![asked[0].0, asked[2].0]));
    assert_eq!(verify([a, &[], b]), Err(Forgery::Mismatch));
    assert_eq!(verify([a, &b[1..], c]), Err(Forgery::Mismatch));
    assert_eq!(verify([a, b, &c[..49]]), Err(Forgery::Mismatch));
    assert_eq!(verify([&[], &[], &[]]), Err(Forgery::Surplus));
}

#[test]
fn a_node_is_accepted_only_if_a_named_hash_leads_to_it_on_the_way_to_a_key() {
    let tree = hashed_tree(800);
    let (name, wanted) = (NodeName::top(tree.tree, tree.root), tree.leaves[7].0);
    let verify = |items: &[Bytes]| verify_named_nodes(&[name], &[wanted], items);
    let path = tree.proof(&[wanted]);
    let verified = verify(&path).unwrap();
    assert_eq!(verified.len(), path.len());
    assert!(verified.iter().all(|(name, _)| keccak256(&tree.nodes[&name.path]) == name.hash));

    assert_eq!(verify(&path[..1]).unwrap().len(), 1);
    assert_eq!(verify(&path[1..]), Err(Forgery::Mismatch));
    assert_eq!(verify(&tree.proof(&[tree.leaves[700].0])), Err(Forgery::Mismatch));
    assert_eq!(verify(&[path[0].clone(), path[0].clone()]), Err(Forgery::Surplus));
}

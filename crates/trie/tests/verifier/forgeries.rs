//! One test for each way to lie about a range, a key or a node.

use alloy_primitives::{B256, Bytes, U256, hex};
use larkspur_trie::{
    Account, EMPTY_CODE, EMPTY_ROOT, Forgery, Kind, Node, Path, Span, Tree, verify_key,
};

use crate::oracle::{Oracle, Reply};
use crate::{deep, from, hashed_tree, key, tree_of};

/// Trees with hashed nodes, with embedded ones, and with extensions.
fn trees() -> [Oracle; 3] {
    let numbers = || (0..40u32).map(|number| format!("{:03x}", number * 7));
    [
        hashed_tree(40),
        tree_of(numbers().map(|digits| deep(&digits))),
        tree_of(numbers().map(|digits| key(&digits.replace('0', "00000")))),
    ]
}

/// Asserts that no reply from the middle of a tree survives `forge` at any of its leaves.
fn assert_refused(forge: impl Fn(&Oracle, &mut Reply, usize)) {
    for tree in trees() {
        let honest = tree.reply(from(tree.leaves[10].0), 20);
        assert!(tree.verify(&honest).is_ok());
        for at in 0..honest.leaves.len() - 1 {
            let mut reply = honest.clone();
            forge(&tree, &mut reply, at);
            assert!(tree.verify(&reply).is_err(), "at {at}: {reply:?}");
        }
    }
}

fn next(key: B256) -> B256 {
    (U256::from_be_bytes(key.0) + U256::ONE).into()
}

#[test]
fn a_leaf_left_out_is_refused() {
    assert_refused(|_, reply, at| drop(reply.leaves.remove(at)));
}

#[test]
fn a_leaf_left_out_is_refused_even_with_every_node_of_the_tree_as_proof() {
    assert_refused(|tree, reply, at| {
        reply.leaves.remove(at);
        reply.proof = tree.nodes.values().cloned().collect();
    });
}

#[test]
fn a_range_that_starts_late_is_refused_under_the_real_proof_of_its_own_edges() {
    assert_refused(|tree, reply, at| {
        *reply = Reply { span: reply.span, ..tree.reply(from(reply.leaves[at + 1].0), 5) };
    });
}

#[test]
fn an_invented_leaf_is_refused() {
    assert_refused(|_, reply, at| reply.leaves.insert(at + 1, (next(reply.leaves[at].0), vec![1])));
}

#[test]
fn an_invented_last_leaf_is_refused_under_the_proof_of_its_absence() {
    assert_refused(|tree, reply, at| {
        let invented = (next(reply.leaves[at].0), vec![1]);
        *reply = tree.prove(reply.span, [&reply.leaves[..=at], &[invented]].concat());
    });
}

#[test]
fn an_invented_first_leaf_is_refused_beside_a_real_one_just_before_the_origin() {
    assert_refused(|tree, reply, at| {
        let origin = next(reply.leaves[at].0);
        *reply = tree.reply(from(origin), 5);
        reply.leaves.insert(0, (origin, vec![1]));
    });
}

#[test]
fn invented_leaves_are_refused_on_the_path_of_a_real_one_outside_the_range() {
    for others in [&[][..], &["1"], &["f"], &["1", "f"], &["80009"]] {
        let tree = tree_of(others.iter().chain(&["80005"]).map(|digits| key(digits)));
        for invented in [&["8"][..], &["80002"], &["80007"], &["8", "80003"], &["80006", "80007"]] {
            let leaves = Vec::from_iter(invented.iter().map(|digits| (key(digits), vec![1])));
            let reply = tree.prove(from(leaves[0].0), leaves);
            assert!(tree.verify(&reply).is_err(), "{invented:?} beside {others:?}");
        }
    }
}

#[test]
fn an_altered_value_is_refused_also_on_the_edge_that_the_proof_shows() {
    assert_refused(|_, reply, at| reply.leaves[at].1[0] ^= 2);
    assert_refused(|_, reply, _| reply.leaves[19].1[0] ^= 2);
}

#[test]
fn an_altered_key_is_refused() {
    assert_refused(|_, reply, at| reply.leaves[at].0 = next(reply.leaves[at].0));
}

#[test]
fn a_slot_with_a_leading_zero_or_of_over_32_bytes_is_refused() {
    assert_refused(|_, reply, at| reply.leaves[at].1.insert(0, 0));
    assert_refused(|_, reply, at| reply.leaves[at].1.resize(33 + at * 4000, 1));
}

#[test]
fn a_claim_that_a_range_is_empty_is_refused() {
    assert_refused(|tree, reply, at| *reply = tree.prove(from(reply.leaves[at].0), Vec::new()));
    assert_refused(|tree, reply, at| {
        *reply = tree.prove(Span::only(reply.leaves[at].0), Vec::new());
    });
}

#[test]
fn a_part_of_a_tree_is_not_taken_for_the_whole() {
    assert_refused(|tree, reply, at| {
        *reply = Reply { proof: Vec::new(), ..tree.reply(Span::ALL, at) };
    });
}

#[test]
fn a_proof_that_lacks_a_node_or_has_an_altered_one_is_refused() {
    let tree = hashed_tree(500);
    let origin = next(tree.leaves[100].0);
    let honest = tree.reply(from(origin), 200);
    for at in 0..honest.proof.len() {
        let (mut lacking, mut altered) = (honest.clone(), honest.clone());
        let node = lacking.proof.remove(at);
        altered.proof[at] = [&node[..], &[0]].concat().into();
        assert_eq!(tree.verify(&lacking), Err(Forgery::Incomplete));
        assert_eq!(tree.verify(&altered), Err(Forgery::Incomplete));
    }
}

#[test]
fn a_proof_in_any_order_and_with_nodes_to_spare_changes_nothing() {
    for tree in trees() {
        let honest = tree.reply(from(tree.leaves[10].0), 20);
        let mut noisy = honest.clone();
        noisy.proof.extend(tree.nodes.values().cloned().chain([Bytes::new(), hex!("c0").into()]));
        noisy.proof.reverse();
        assert_eq!(tree.verify(&noisy), tree.verify(&honest));
    }
}

#[test]
fn a_true_range_of_another_root_is_refused_even_where_the_two_agree() {
    assert_refused(|tree, reply, _| {
        *reply = Oracle::slots(tree.leaves[1..].to_vec()).reply(reply.span, 20);
    });
}

#[test]
fn a_subtree_is_not_taken_for_the_tree() {
    let tree = hashed_tree(500);
    let under = Path::ROOT.child(3);
    let mut reply = tree.reply(under.span(), 5);
    reply.proof.remove(0);
    assert_eq!(tree.verify(&reply), Err(Forgery::Incomplete));
}

#[test]
fn the_empty_tree_has_no_leaves_whatever_the_proof() {
    let empty = tree_of([]);
    assert_eq!(empty.root, EMPTY_ROOT);
    assert_eq!(empty.verify(&empty.reply(Span::ALL, 1)), Ok(Span::ALL));
    assert_eq!(empty.verify(&hashed_tree(3).reply(Span::ALL, 2)), Err(Forgery::Mismatch));
}

#[test]
fn a_span_that_ends_before_it_starts_proves_nothing() {
    let tree = hashed_tree(40);
    let backwards = Span { first: key("8"), last: key("4") };
    assert!(tree.verify(&tree.reply(backwards, 1)).is_err());
    assert!(tree.verify(&tree.prove(backwards, Vec::new())).is_err());
}

#[test]
fn another_spelling_of_an_account_is_refused_though_it_would_hash_alike() {
    let tree = Oracle::new(Tree::Accounts, [(key("1"), Account::default().slim())]);
    for spelling in [
        [&hex!("e48080a0")[..], &EMPTY_ROOT.0, &hex!("80")].concat(),
        [&hex!("e4808080a0")[..], &EMPTY_CODE.0].concat(),
        hex!("f80480808080").to_vec(),
        hex!("c48080808080").to_vec(),
        hex!("c58080808080").to_vec(),
        hex!("c400808080").to_vec(),
        hex!("c480008080").to_vec(),
        hex!("c3808080").to_vec(),
        vec![1],
    ] {
        let reply = tree.prove(Span::ALL, vec![(key("1"), spelling)]);
        assert_eq!(tree.verify(&reply), Err(Forgery::Malformed));
    }
}

#[test]
fn a_key_is_not_shown_absent_by_a_proof_cut_short_or_by_that_of_another_key() {
    let tree = hashed_tree(500);
    let (present, far) = (tree.leaves[100].0, tree.leaves[400].0);
    let proof = tree.proof(&[present]);
    let verify = |proof: &[Bytes]| verify_key(Kind::Slot, tree.root, &present, proof);
    assert_eq!(verify(&proof), Ok(Some(vec![1])));
    assert_eq!(verify(&tree.proof(&[far])), Err(Forgery::Incomplete));
    for len in 0..proof.len() {
        assert_eq!(verify(&proof[..len]), Err(Forgery::Incomplete));
    }
}

#[test]
fn a_node_that_no_tree_can_have_does_not_decode() {
    let branch = |last: &str| format!("d1{}{last}", "80".repeat(16));
    let at = |depth| Path::new(&B256::ZERO, depth);
    for (what, path, node) in [
        ("a leaf whose key is short", at(60), "c22001".to_owned()),
        ("a leaf whose key is long", at(64), "c23101".into()),
        ("a leaf without a value", at(64), "c22080".into()),
        ("a slot of zero", at(64), "c3208180".into()),
        ("an extension of no nibbles", at(63), "c400c22001".into()),
        ("an extension to the last nibble", at(63), "c411c22001".into()),
        ("an extension to nothing", at(0), "c21180".into()),
        ("a child that is neither hash nor node", at(0), "c21101".into()),
        ("a branch with a value", at(0), branch("01")),
        ("a branch below the last nibble", at(64), branch("80")),
        ("bytes after the node", at(64), "c2200100".into()),
    ] {
        assert!(Node::decode(Kind::Slot, path, &hex::decode(node).unwrap()).is_err(), "{what}");
    }
}

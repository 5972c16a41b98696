//! Cases of range proofs that production clients have got wrong.

use alloy_primitives::{B256, U256};
use larkspur_trie::{Forgery, Path, Span};

use crate::oracle::{Oracle, Reply};
use crate::{deep, from, hashed_tree, key, tree_of};

const ROOMY: usize = usize::MAX;

#[test]
fn keys_out_of_order_are_refused() {
    let tree = hashed_tree(50);
    let mut reply = tree.reply(Span::ALL, 20);
    reply.leaves.swap(7, 8);
    assert_eq!(tree.verify(&reply), Err(Forgery::Disorder));
}

#[test]
fn a_repeated_key_is_refused_whichever_value_comes_first() {
    let tree = hashed_tree(50);
    for (at, value) in [(7, 1), (7, 2), (8, 2)] {
        let mut reply = tree.reply(Span::ALL, 20);
        reply.leaves.insert(at, (reply.leaves[7].0, vec![value]));
        assert_eq!(tree.verify(&reply), Err(Forgery::Disorder));
    }
}

#[test]
fn a_real_leaf_before_the_origin_is_refused() {
    let tree = hashed_tree(50);
    let reply = Reply { span: from(tree.leaves[11].0), ..tree.reply(from(tree.leaves[10].0), 20) };
    assert_eq!(tree.verify(&reply), Err(Forgery::Disorder));
}

#[test]
fn an_empty_value_is_refused_where_it_would_delete_a_leaf_and_where_it_would_not() {
    let tree = tree_of(["1", "3", "5"].map(key));
    let mut deleting = tree.reply(Span::ALL, ROOMY);
    let mut padding = deleting.clone();
    deleting.leaves[1].1.clear();
    padding.leaves.insert(1, (key("2"), Vec::new()));
    assert_eq!(tree.verify(&deleting), Err(Forgery::Malformed));
    assert_eq!(tree.verify(&padding), Err(Forgery::Malformed));
}

#[test]
fn an_origin_that_leaves_the_tree_in_the_middle_of_an_extension_verifies() {
    let tree = tree_of(["1", "555551", "555552", "9"].map(key));
    for (origin, leaves) in [("5554", 3), ("5556", 1), ("555", 3)] {
        let reply = tree.reply(from(key(origin)), ROOMY);
        assert_eq!(reply.leaves.len(), leaves);
        assert_eq!(tree.verify(&reply), Ok(reply.span));
    }
}

#[test]
fn a_tree_of_one_leaf_verifies_without_a_proof_and_as_its_own_proof() {
    for only in [B256::ZERO, key("5"), Span::ALL.last] {
        let tree = tree_of([only]);
        for span in [Span::ALL, from(only), Span::only(only)] {
            let reply = tree.reply(span, 1);
            assert_eq!((reply.leaves.len(), reply.proof.len()), (1, 1));
            assert_eq!(tree.verify(&reply), Ok(span));
            assert_eq!(tree.verify(&Reply { proof: Vec::new(), ..reply }), Ok(span));
        }
    }
}

#[test]
fn whether_there_is_more_to_the_right_comes_from_the_proof() {
    for tree in [hashed_tree(50), tree_of(["0", "1", "2", "f"].map(deep))] {
        let count = tree.leaves.len();
        for sent in 1..count {
            let short = Span { last: tree.leaves[sent - 1].0, ..Span::ALL };
            assert_eq!(tree.verify(&tree.reply(Span::ALL, sent)), Ok(short));
        }
        let tiny = tree.reply(from(tree.leaves[count - 1].0), 1);
        assert_eq!(tree.verify(&tiny), Ok(tiny.span));
    }
}

#[test]
fn no_leaves_with_a_proof_is_an_empty_tail_and_without_one_proves_nothing() {
    let tree = tree_of(["1", "51", "52"].map(key));
    for origin in ["5201", "53", "6", "ffff"] {
        let reply = tree.reply(from(key(origin)), ROOMY);
        assert!(reply.leaves.is_empty());
        assert_eq!(tree.verify(&reply), Ok(reply.span));
        assert!(tree.verify(&Reply { proof: Vec::new(), ..reply }).is_err());
    }
}

#[test]
fn a_key_at_the_limit_or_past_it_ends_the_span_and_is_counted_once() {
    let tree = hashed_tree(50);
    let twentieth = U256::from_be_bytes(tree.leaves[20].0.0);
    for limit in [twentieth - U256::ONE, twentieth, twentieth + U256::ONE].map(B256::from) {
        // Each accepted range has exactly the leaves of its span, and the spans do not overlap.
        for span in [Span { last: limit, ..Span::ALL }, Span::ALL.after(&limit).unwrap()] {
            assert_eq!(tree.verify(&tree.reply(span, ROOMY)), Ok(span));
        }
    }
}

#[test]
fn many_leaves_past_the_limit_are_not_taken_and_nor_are_their_hashes() {
    let tree = hashed_tree(1000);
    let span = Span { last: key("48"), ..Span::ALL };
    assert_eq!(tree.verify(&Reply { span, ..tree.reply(Span::ALL, ROOMY) }), Ok(span));
}

#[test]
fn a_node_of_31_bytes_is_embedded_and_one_of_32_is_not() {
    for (value_len, node_len) in [(26, 30), (27, 31), (28, 32), (29, 33)] {
        let tree = Oracle::slots(["1", "2", "3"].map(|last| (deep(last), vec![7; value_len])));
        assert_eq!(tree.nodes[&Path::new(&deep("2"), 64)].len(), node_len);
        for sent in 1..=3 {
            assert!(tree.verify(&tree.reply(Span::ALL, sent)).is_ok());
            assert!(tree.verify(&tree.reply(from(deep("2")), sent)).is_ok());
        }
    }
}

#[test]
fn embedded_leaves_and_branches_can_sit_on_either_edge() {
    let tree = tree_of(["110", "112", "13f", "200", "201"].map(deep));
    assert!(tree.nodes[&Path::new(&deep("110"), 63)].len() < 32);
    let edges = ["10f", "110", "111", "112", "113", "130", "13f", "140", "200", "201", "202"];
    for (index, first) in edges.iter().enumerate() {
        for last in &edges[index..] {
            let span = Span { first: deep(first), last: deep(last) };
            assert_eq!(tree.verify(&tree.reply(span, ROOMY)), Ok(span));
        }
    }
}

#[test]
fn a_short_reply_speaks_for_no_key_past_its_last_and_an_empty_range_for_all_its_own() {
    let tree = tree_of(["1", "2", "8"].map(key));
    let short = Span { last: key("2"), ..Span::ALL };
    assert_eq!(tree.verify(&tree.reply(Span::ALL, 2)), Ok(short));
    let gap = Span { first: key("3"), last: key("7") };
    assert_eq!(tree.verify(&tree.reply(gap, 1)), Ok(gap));
}

#[test]
fn a_node_on_the_edge_of_a_range_is_never_given_as_complete() {
    // The oracle refuses any subtree or branch that reaches outside the proven span.
    let tree = hashed_tree(3000);
    for (first, sent) in [("0", 2999), ("0001", 3000), ("1", 129), ("18", 400), ("e", 3000)] {
        assert!(tree.verify(&tree.reply(from(key(first)), sent)).is_ok());
    }
}

#[test]
fn leaves_that_are_out_of_order_or_malformed_have_no_root() {
    use larkspur_trie::{Kind, Leaves, Malformed, try_root};

    let root_of = |slots: [(u8, &[u8]); 2]| {
        let mut leaves = Leaves::default();
        slots.iter().for_each(|(key, value)| leaves.push([*key; 32].into(), value));
        try_root(Kind::Slot, &leaves)
    };
    assert!(root_of([(1, &[1]), (2, &[1])]).is_ok());
    for (key, value) in [(0, &[1][..]), (1, &[1]), (2, &[0, 1]), (2, &[]), (2, &[1; 33])] {
        assert_eq!(root_of([(1, &[1]), (key, value)]), Err(Malformed));
    }
}

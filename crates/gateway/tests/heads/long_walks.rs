//! Heads that are far from the node's blocks: after an absence, of another chain with the same id, or from the future.

use alloy_primitives::B256;
use larkspur_gateway::{BlockRef, FollowerNotes};

use crate::staged::{Chain, Node, SECOND};
use crate::world::CHAIN_ID;

fn with_floor(chain: &Chain) -> FollowerNotes {
    let head = chain.head();
    let finalized = Some(BlockRef { number: head.number, hash: head.hash() });
    FollowerNotes { finalized, ..FollowerNotes::default() }
}

#[test]
fn no_head_of_another_chain_with_the_same_id_is_taken() {
    // The node knows the genesis, or its own blocks reach block 0, or it has many blocks of a long chain.
    for (first, held, has_genesis) in [(0, 2, true), (0, 200, false), (1_000_000, 129, false)] {
        let mut ours = Chain::new(1, CHAIN_ID, first);
        let mut other = Chain::new(2, CHAIN_ID, first);
        ours.grow(200, 1);
        other.grow(600, 2);
        let genesis = has_genesis.then(|| ours.header(0).hash());
        let mut node = Node::at(&ours, held, genesis, FollowerNotes::default());
        node.run(10, &ours, &[]);
        for _ in 0..3 {
            node.run(200, other.grow(1, 2), &[&ours]);
            assert_eq!(node.head, Some(ours.head().hash()), "with {held} held");
            assert!(!node.reads_at(&ours));
        }
        node.run(20, ours.grow(1, 3), &[&other]);
        assert!(node.reads_at(&ours));
    }
}

#[test]
fn a_node_that_has_just_joined_a_long_chain_follows_a_reorg_below_its_first_block() {
    let mut left = Chain::new(1, CHAIN_ID, 1_000_000);
    let mut new = left.grow(5, 1).clone();
    left.grow(3, 2);
    let mut node = Node::at(&left, 1, Some(B256::ZERO), FollowerNotes::default());
    node.run(20, new.grow(4, 3), &[]);
    assert!(node.reads_at(&new));
}

#[test]
fn a_node_with_a_floor_follows_its_chain_while_a_backend_has_a_much_longer_one() {
    for id in [CHAIN_ID, CHAIN_ID + 1] {
        let mut ours = Chain::new(1, CHAIN_ID, 0);
        let mut other = Chain::new(2, id, 20_000_000);
        ours.grow(5, 1);
        other.grow(2_000, 1);
        let mut node = Node::at(&ours, 2, None, with_floor(&ours));
        for second in 2..5 {
            node.run(10, other.grow(1, second), &[&ours]);
            node.run(20, ours.grow(1, second), &[&other]);
            assert!(node.reads_at(&ours), "beside chain {id}, in second {second}");
        }
        assert!(id == CHAIN_ID || node.calls < 100, "{} calls", node.calls);
    }
}

#[test]
fn a_long_walk_goes_on_where_it_was_after_a_new_head_and_after_a_restart() {
    const MISSED: usize = 2_000;
    let mut chain = Chain::new(1, CHAIN_ID, 0);
    let before = chain.grow(5, 1).clone();
    chain.grow(MISSED as u64, 2);
    let mut node = Node::at(&before, 2, None, with_floor(&before));
    while node.calls < MISSED / 2 {
        node.run(25, chain.grow(1, 2), &[]);
    }
    let calls = node.calls;
    node = Node::at(&before, 2, None, node.follower.notes(node.now));
    while !node.reads_at(&chain) {
        node.run(25, chain.grow(1, 2), &[]);
        assert!(calls + node.calls < MISSED * 4 / 3, "{calls} and {} calls", node.calls);
    }
}

#[test]
fn a_source_that_has_pruned_the_way_to_the_floor_is_reported_with_the_way_out() {
    let mut chain = Chain::new(1, CHAIN_ID, 0);
    let before = chain.grow(5, 1).clone();
    chain.grow(200, 2).blocks.drain(..100);
    let mut node = Node::at(&before, 2, None, with_floor(&before));
    node.run(200, &chain, &[]);
    let way_out = format!("--forget-finalized {}", before.head().hash());
    assert!(node.trouble().contains(&way_out), "{}", node.trouble());

    // Without a floor it comes back within a third of a root interval.
    let mut node = Node::with_sources((1, 30 * SECOND), &before, 2, None, FollowerNotes::default());
    node.run(500, &chain, &[]);
    assert!(node.reads_at(&chain));
}

#[test]
fn a_head_from_the_future_gives_way_to_a_branch_that_is_as_long() {
    let mut chain = Chain::new(1, CHAIN_ID, 0);
    chain.grow(5, 1);
    let mut node = Node::at(&chain, 2, None, FollowerNotes::default());
    node.follower.on_clock(10_000);
    let mut early = chain.clone();
    node.run(20, early.grow(1, 86_400), &[]);
    node.run(20, &chain, &[]);
    assert_eq!(node.head, Some(early.head().hash()));
    node.run(20, chain.grow(1, 2), &[]);
    assert!(node.reads_at(&chain));
    assert_ne!(node.follower.notes(node.now).newest, Some(early.head()));
}

#[test]
fn reads_go_on_while_a_second_source_of_a_much_longer_chain_is_walked() {
    let mut ours = Chain::new(1, CHAIN_ID, 0);
    let mut other = Chain::new(2, CHAIN_ID, 20_000_000);
    ours.grow(5, 1);
    other.grow(2_000, 2);
    let mut node = Node::with_sources((2, SECOND), &ours, 2, None, FollowerNotes::default());
    for step in 0..120 {
        node.run(1, &ours, &[]);
        node.serve(1, &other, &[]);
        assert!(step < 80 || (node.follower.is_linking(1) && node.reads_at(&ours)), "step {step}");
    }
}

#[test]
#[should_panic = "it has taken the other chain's head"]
fn known_issue_a_pruned_backend_of_another_chain_with_the_same_id_gives_no_head() {
    let mut ours = Chain::new(1, CHAIN_ID, 0);
    let mut other = Chain::new(2, CHAIN_ID, 1_000);
    ours.grow(200, 1);
    other.grow(50, 2);
    let head_after = |notes| {
        let mut node = Node::at(&ours, 200, Some(ours.header(0).hash()), notes);
        node.run(400, &other, &[]);
        node.head
    };
    assert_eq!(head_after(with_floor(&ours)), None);
    assert_eq!(head_after(FollowerNotes::default()), None, "it has taken the other chain's head");
}

#[test]
fn a_walk_that_goes_on_from_an_earlier_one_keeps_what_that_had_shown_of_the_chain() {
    let mut other = Chain::new(2, CHAIN_ID + 1, 0);
    other.grow(30, 1);
    // Only block 5 has a transaction.
    for (number, block) in other.blocks.iter_mut().enumerate() {
        if number != 5 {
            block["transactions"] = serde_json::json!([]);
        }
    }
    let mut node = Node::at(&other, 0, None, FollowerNotes::default());
    node.run(300, &other, &[]);
    assert_eq!(node.head, None);
    assert!(node.trouble().contains("is on chain 8"), "{}", node.trouble());
}

#[test]
fn a_chain_that_has_none_of_the_nodes_blocks_is_not_taken_because_its_oldest_are_pruned() {
    for (held, pruned) in [(2, 1), (150, 10)] {
        let (mut ours, mut other) = (Chain::new(1, CHAIN_ID, 0), Chain::new(2, CHAIN_ID, 0));
        ours.grow(200, 1);
        other.grow(300, 2).blocks.drain(..pruned);
        let genesis = Some(ours.header(0).hash());
        let mut node = Node::at(&ours, held, genesis, FollowerNotes::default());
        node.run(600, &other, &[]);
        assert_eq!(node.head, None, "with {held} held");
    }
}

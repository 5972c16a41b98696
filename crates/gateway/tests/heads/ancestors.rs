//! Far heads that one call links to the node's blocks, and those that it must not.

use larkspur_gateway::{BlockRef, FollowerNotes};

use crate::staged::{Calls, Chain, Node};
use crate::world::CHAIN_ID;

const BOTH_WAYS: [Calls; 2] = [Calls::ByRecord, Calls::ByOverride];

fn chain(name: u8, first: u64, calls: Calls) -> Chain {
    let mut chain = Chain::new(name, CHAIN_ID, first);
    chain.calls = calls;
    chain
}

#[test]
fn a_node_that_has_missed_many_blocks_comes_back_with_a_few_calls() {
    for (calls, missed) in
        [(Calls::ByRecord, 1_200), (Calls::ByOverride, 1_200), (Calls::ByOverride, 10_000)]
    {
        let mut chain = chain(1, 1_000_000, calls);
        let mut node = Node::at(chain.grow(5, 1), 2, None, FollowerNotes::default());
        node.run(6, chain.grow(missed, 2), &[]);
        assert!(node.reads_at(&chain) && node.calls < 6, "{calls:?}: {} calls", node.calls);
    }
}

#[test]
fn a_call_for_an_ancestor_that_has_failed_is_made_again_during_the_walk() {
    let mut chain = chain(1, 1_000_000, Calls::ByRecord);
    let mut node = Node::at(chain.grow(5, 1), 2, None, FollowerNotes::default());
    chain.grow(5_000, 2).fails = "eth_call";
    node.run(12, &chain, &[]);
    chain.fails = "";
    node.run(20, &chain, &[]);
    assert!(node.reads_at(&chain));
}

#[test]
fn a_node_comes_back_through_a_source_whose_calls_hang() {
    let mut chain = chain(1, 1_000_000, Calls::Hanging);
    let mut node = Node::at(chain.grow(5, 1), 2, None, FollowerNotes::default());
    for block in &mut chain.grow(1_200, 2).blocks {
        block["transactions"] = serde_json::json!([]);
    }
    node.run(300, &chain, &[]);
    assert!(node.reads_at(&chain));
}

#[test]
fn a_node_that_has_come_back_by_a_call_takes_no_head_of_another_chain_with_its_id() {
    for calls in BOTH_WAYS {
        let (mut ours, mut other) = (chain(1, 1_000_000, calls), chain(2, 1_000_000, calls));
        let mut node = Node::at(ours.grow(5, 1), 2, None, FollowerNotes::default());
        node.run(6, ours.grow(600, 2), &[]);
        node.follower.on_held(vec![ours.head()]);
        node.run(300, other.grow(700, 3), &[&ours]);
        assert_eq!(node.head, Some(ours.head().hash()));
        assert!(node.trouble().contains("has none of this node's blocks"), "{}", node.trouble());
    }
}

#[test]
fn a_call_does_not_stand_for_the_link_to_a_floor() {
    let mut chain = chain(1, 0, Calls::ByRecord);
    let floor = chain.grow(5, 1).head();
    let finalized = Some(BlockRef { number: floor.number, hash: floor.hash() });
    let mut node = Node::at(&chain, 2, None, FollowerNotes { finalized, ..Default::default() });
    chain.grow(300, 2).blocks.remove(100);
    node.run(300, &chain, &[]);
    assert_eq!(node.head, None);
}

/// The heads that a node without state takes of another chain with its id, and then of its own. Both have so many `blocks`.
fn joins(blocks: u64, calls: Calls) -> (bool, bool) {
    let (mut ours, mut other) = (chain(1, 0, calls), chain(2, 0, calls));
    let mut node = Node::at(&ours, 0, Some(ours.header(0).hash()), FollowerNotes::default());
    ours.grow(blocks, 2);
    // A good backend gives block 0 by its number.
    other.grow(blocks, 1).blocks[0]["number"] = "none".into();
    node.run(100, &other, &[&ours]);
    let takes_other = node.head.is_some();
    node.run(100, &ours, &[]);
    (takes_other, node.reads_at(&ours))
}

#[test]
fn a_first_join_takes_no_head_of_a_young_chain_with_the_same_id() {
    for calls in [Calls::NotOffered, Calls::ByRecord, Calls::ByOverride] {
        assert_eq!(joins(300, calls), (false, true), "{calls:?}");
    }
}

#[test]
#[should_panic = "it has taken the other chain's head"]
fn known_issue_a_first_join_takes_no_head_of_a_long_chain_with_the_same_id() {
    let (takes_other, reads_own) = joins(5_000, Calls::ByOverride);
    assert!(reads_own);
    assert!(!takes_other, "it has taken the other chain's head");
}

//! What a source that has failed, now or earlier, means for reads beside another source.

use larkspur_gateway::FollowerNotes;

use crate::staged::{Chain, Node, SECOND};
use crate::world::CHAIN_ID;

/// Two root intervals.
const STEPS: usize = 100;

/// A node whose two sources are at block 5 of the chain.
fn start() -> (Node, Chain) {
    let mut chain = Chain::new(1, CHAIN_ID, 0);
    let mut node =
        Node::with_sources((2, SECOND), chain.grow(5, 1), 2, None, FollowerNotes::default());
    limit_after(STEPS, &mut node, [&chain, &chain]);
    (node, chain)
}

fn limit_after(steps: usize, node: &mut Node, [first, second]: [&Chain; 2]) -> Option<u64> {
    for _ in 0..steps {
        node.run(1, first, &[]);
        node.serve(1, second, &[]);
    }
    node.follower.status(node.now).limit
}

fn down(chain: &Chain) -> Chain {
    let mut chain = chain.clone();
    chain.is_down = true;
    chain
}

#[test]
fn a_source_that_is_down_keeps_no_block_readable_that_it_has_never_named() {
    let (mut node, mut chain) = start();
    let (dead, earlier) = (down(&chain), chain.grow(1, 2).clone());
    assert_eq!(limit_after(STEPS, &mut node, [chain.grow(3, 3), &dead]), Some(u64::MAX));
    assert_eq!(limit_after(STEPS, &mut node, [&earlier, &dead]), Some(6));
}

#[test]
fn a_source_that_died_on_a_branch_which_the_chain_has_left_stops_no_later_reads() {
    let (mut node, mut left) = start();
    let mut chain = left.clone();
    left.grow(1, 2);
    limit_after(STEPS, &mut node, [&left, &left]);
    limit_after(STEPS, &mut node, [chain.grow(1, 3), &left]);
    limit_after(STEPS, &mut node, [chain.grow(1, 4), &down(&left)]);
    assert_eq!(limit_after(STEPS, &mut node, [&down(&chain), &down(&left)]), Some(u64::MAX));
}

#[test]
fn reads_wait_for_the_reorg_of_a_source_that_has_failed_a_walk_and_recovered() {
    let (mut node, mut left) = start();
    let without_parents = |chain: &Chain| {
        let mut chain = chain.clone();
        chain.blocks.drain(..chain.blocks.len() - 1);
        chain
    };
    let mut chain = left.clone();
    left.grow(3, 2);
    limit_after(STEPS * 3 / 4, &mut node, [&without_parents(&left), &chain]);
    assert_eq!(limit_after(STEPS, &mut node, [&left, &left]), Some(u64::MAX));
    assert_eq!(limit_after(20, &mut node, [&without_parents(chain.grow(4, 3)), &left]), None);
}

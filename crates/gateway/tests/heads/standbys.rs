//! What a source that has failed, now or earlier, means for reads beside another source.

use larkspur_gateway::FollowerNotes;

use crate::staged::{Calls, Chain, Node, SECOND};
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

#[test]
fn a_standby_whose_head_is_from_the_future_does_not_displace_a_sound_source() {
    let (mut node, mut chain) = start();
    node.follower.on_clock(10_000);
    let mut early = chain.clone();
    early.grow(1, 86_400);
    chain.grow(2, 2);
    limit_after(STEPS, &mut node, [&chain, &down(&early)]);
    for _ in 0..STEPS {
        limit_after(1, &mut node, [&chain, &early]);
        assert!(node.reads_at(&chain));
    }
}

#[test]
fn reads_wait_for_a_standby_of_a_much_longer_chain_only_during_its_first_walk() {
    let (mut node, mut chain) = start();
    let mut other = Chain::new(2, CHAIN_ID, 20_000_000);
    other.grow(3_000, 2);
    limit_after(STEPS, &mut node, [&chain, &other]);
    for second in 2..5 {
        chain.grow(1, 2 * second);
        limit_after(20, &mut node, [&chain, &other]);
        other.grow(1, 2 * second + 1);
        assert!((0..60).all(|_| limit_after(1, &mut node, [&chain, &other]).is_some()));
    }
}

/// A node whose first source has just named a reorg and then failed `eth_chainId`, that source's chain, and the abandoned one.
fn after_a_failed_check() -> (Node, Chain, Chain) {
    let (mut node, mut left) = start();
    let mut chain = left.clone();
    left.grow(2, 2);
    limit_after(STEPS, &mut node, [&left, &left]);
    chain.grow(3, 3).fails = "eth_chainId";
    limit_after(6, &mut node, [&chain, &left]);
    (node, chain, left)
}

#[test]
fn reads_wait_for_a_reorg_whose_source_has_failed_to_give_its_chain_id() {
    let (mut node, mut chain, left) = after_a_failed_check();
    assert!((0..30).all(|_| limit_after(1, &mut node, [&chain, &left]).is_none()));
    chain.fails = "";
    limit_after(20, &mut node, [&chain, &left]);
    assert!(node.reads_at(&chain));
}

/// For how many steps a node reads the abandoned branch after its first source has named a reorganisation of 1,000 blocks.
fn steps_on_the_abandoned_branch(calls: Calls) -> usize {
    let (mut node, mut left) = start();
    let mut chain = left.clone();
    left.grow(1_000, 2);
    while !node.reads_at(&left) {
        limit_after(STEPS, &mut node, [&left, &left]);
    }
    limit_after(STEPS, &mut node, [&left, &left]);
    chain.grow(1_001, 3).calls = calls;
    while !node.follower.is_linking(0) {
        limit_after(1, &mut node, [&chain, &left]);
    }
    let reads_left = |_: &usize| {
        limit_after(1, &mut node, [&chain, &left]);
        node.reads_at(&left)
    };
    let steps = (0..2 * STEPS).filter(reads_left).count();
    assert!(node.reads_at(&chain));
    steps
}

#[test]
fn reads_wait_for_a_very_deep_reorg_beside_a_standby_that_lags() {
    assert_eq!(steps_on_the_abandoned_branch(Calls::ByRecord), 0);
}

#[test]
#[should_panic = "it has read the abandoned branch"]
fn known_issue_reads_wait_for_a_very_deep_reorg_although_its_source_runs_no_calls() {
    let steps = steps_on_the_abandoned_branch(Calls::NotOffered);
    assert!(steps < STEPS);
    assert_eq!(steps, 0, "it has read the abandoned branch");
}

#[test]
#[should_panic = "it has read the abandoned branch"]
fn known_issue_reads_wait_for_a_reorg_although_its_source_keeps_failing() {
    let (mut node, chain, left) = after_a_failed_check();
    assert_eq!(limit_after(STEPS / 4, &mut node, [&down(&chain), &left]), None);
    let limit = limit_after(STEPS, &mut node, [&down(&chain), &left]);
    assert_eq!(limit, None, "it has read the abandoned branch");
}

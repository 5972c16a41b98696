//! Where a node is still wrong about whether a witness has its chain from the node itself.

use super::*;

/// A node at block 1 that names two peers, of which peer 5 has connected and said that it holds nothing.
fn beside_a_witness_without_a_state() -> (Joiner, Chain, Tip) {
    let (mut joiner, chain) = back_at_block_1(2);
    joiner.connect_quietly(5);
    joiner.gossip(5, &EMPTY);
    let own = Tip::At(chain.headers[1].block_ref());
    (joiner, chain, own)
}

#[test]
#[should_panic = "the copy has vouched"]
fn known_issue_a_wiped_witness_does_not_count_after_it_has_joined_and_connected_again() {
    let (mut joiner, chain, own) = beside_a_witness_without_a_state();
    joiner.run_for(&chain, A_WHILE, |it| it.show_tip(Tip::Unknown));
    joiner.gossip(5, &COMPLETE);
    let new = signed_again(&joiner, &chain, 2);
    let before = submit_among(&mut joiner, &chain, &new, |it| it.show_tip(own));
    assert_eq!(before, Err(Rejection::NotHeard(1)), "it has become worse");
    joiner.disconnect(5);
    meet(&mut joiner, &chain, &chain.headers[1]);
    let after = submit_among(&mut joiner, &chain, &new, |it| it.show_tip(own));
    assert!(after.is_err(), "the copy has vouched");
}

#[test]
#[should_panic = "the healed witness does not count"]
fn known_issue_a_witness_counts_though_its_heal_has_ended_before_its_first_answer() {
    let (mut joiner, chain, own) = beside_a_witness_without_a_state();
    joiner.gossip(5, &COMPLETE);
    let verdict = verdict_in_a_while(&mut joiner, &chain);
    go_on(&mut joiner, &chain, 1).unwrap();
    let new = signed_again(&joiner, &chain, 2);
    let answer = submit_among(&mut joiner, &chain, &new, |it| it.show_tip(own));
    assert_eq!(answer, Ok(()), "it has become worse");
    assert_eq!(verdict, CatchUp::CaughtUp, "the healed witness does not count");
}

#[test]
#[should_panic = "the new witness does not count"]
fn known_issue_a_witness_that_joins_while_another_vouches_counts_when_that_one_stops() {
    let (mut joiner, chain) = back_at_block_1(2);
    joiner.witnesses = vec![5, 6];
    meet(&mut joiner, &chain, &chain.headers[1]);
    joiner.connect_quietly(6);
    joiner.gossip(6, &EMPTY);
    let empty = Tip::Empty(chain.network.genesis_hash());
    joiner.run_for(&chain, Duration::from_millis(200), |it| it.peer == 6 && it.show_tip(empty));
    joiner.gossip(6, &COMPLETE);
    joiner.disconnect(5);
    let verdict = verdict_in_a_while(&mut joiner, &chain);
    meet(&mut joiner, &chain, &chain.headers[1]);
    assert_eq!(joiner.engine.catch_up(), Some(CatchUp::CaughtUp), "it has become worse");
    assert_eq!(verdict, CatchUp::CaughtUp, "the new witness does not count");
}

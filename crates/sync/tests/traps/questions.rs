//! Before a node writes a block that nothing shows to be in the chain, it asks its witnesses for that number.

use larkspur_chain::Header;
use larkspur_sync::Rejection;
use larkspur_wire::{Request, Response};

use crate::blocks::{left_behind, submit};
use crate::chain::Chain;
use crate::floor::date;
use crate::joiner::{Exchange, Joiner};
use crate::votes::{
    COMPLETE, back_at_block_1, come_back, hear_of, meet, signed_again, submit_among,
    submit_and_wait,
};

#[test]
fn a_node_that_has_not_noticed_a_cut_writes_no_new_block() {
    let (mut joiner, chain) = back_at_block_1(1);
    meet(&mut joiner, &chain, &chain.headers[1]);
    let new = signed_again(&joiner, &chain, 2);
    let is_held_up = |exchange: &mut Exchange| !exchange.show_header(&chain.headers[..2]);
    assert_eq!(submit_among(&mut joiner, &chain, &new, is_held_up), Err(Rejection::NotHeard(1)));

    // This answer was made before the block came again.
    joiner.deliver_withheld();
    assert_eq!(submit_among(&mut joiner, &chain, &new, is_held_up), Err(Rejection::NotHeard(1)));
    assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[1]));

    joiner.deliver_withheld();
    assert_eq!(submit(&mut joiner, &chain, new), Ok(()));
}

#[test]
fn a_block_that_a_witness_has_not_announced_yet_is_not_replaced() {
    let (mut joiner, chain) = back_at_block_1(1);
    meet(&mut joiner, &chain, &chain.headers[1]);
    let second = signed_again(&joiner, &chain, 2);
    for _ in 0..3 {
        assert!(
            submit_among(&mut joiner, &chain, &second, |it| it.show_header(&chain.headers))
                .is_err()
        );
    }
    assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[1]));
}

#[test]
fn the_answer_of_one_witness_is_enough_and_that_of_an_empty_joiner_is_not() {
    for (known, expected) in [(2, Ok(())), (0, Err(Rejection::NotHeard(1)))] {
        let (mut joiner, chain) = back_at_block_1(2);
        joiner.witnesses = vec![5, 6];
        meet(&mut joiner, &chain, &chain.headers[1]);
        joiner.connect_quietly(6);
        let new = signed_again(&joiner, &chain, 2);
        let answer = submit_among(&mut joiner, &chain, &new, |it| {
            it.peer == 6 && it.show_header(&chain.headers[..known])
        });
        assert_eq!(answer, expected);
    }
}

#[test]
fn a_second_block_that_was_refused_does_not_vouch_for_itself_when_it_is_sent_again() {
    for head in 1..=4 {
        let (mut joiner, chain) = left_behind();
        come_back(&mut joiner, &chain);
        joiner.unix_ms = 900_000;
        (1..=head).for_each(|number| hear_of(&mut joiner, &chain, &chain.headers[number]));
        let second = signed_again(&joiner, &chain, 1);
        for _ in 0..3 {
            assert!(submit_and_wait(&mut joiner, &chain, &second).is_err(), "{head}");
        }
    }
}

/// A node at block 0 beside peer 5, which has shown it only header 4.
fn far_behind() -> (Joiner, Chain) {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[1_000, 2_000, 3_000, 4_000]);
    joiner.unix_ms = 4_000;
    come_back(&mut joiner, &chain);
    meet(&mut joiner, &chain, chain.head());
    (joiner, chain)
}

#[test]
fn a_node_that_is_behind_confirms_no_early_second_block_if_any_witness_has_the_real_header() {
    let (mut joiner, chain) = far_behind();
    joiner.connect_quietly(4);
    joiner.gossip(4, &COMPLETE);
    joiner.answers_per_turn = 1;
    joiner.disconnect(5);
    joiner.connect_quietly(5);
    joiner.gossip(5, &COMPLETE);
    let only_5_knows = |it: &mut Exchange| match &mut it.response {
        Response::Ancestors(headers) => {
            headers.retain(|_| it.peer == 5);
            true
        }
        _ => it.show_header(if it.peer == 5 { &chain.headers } else { &[] }),
    };
    let second = chain.sign(Header { timestamp_ms: 1_500, ..*chain.headers[1] });
    for _ in 0..2 {
        assert!(submit_among(&mut joiner, &chain, &second, only_5_knows).is_err());
    }
    for header in &chain.headers[1..] {
        assert_eq!(submit_among(&mut joiner, &chain, header, only_5_knows), Ok(()));
    }
}

#[test]
fn a_witness_that_never_answers_holds_up_no_replay_whose_headers_are_handed_over() {
    let (mut joiner, chain) = far_behind();
    assert_eq!(submit_and_wait(&mut joiner, &chain, &chain.headers[1]), Err(Rejection::Behind(4)));
    crate::blocks::hand_over_headers(&mut joiner, &chain);
    for header in &chain.headers[1..] {
        assert_eq!(submit(&mut joiner, &chain, header.clone()), Ok(()));
    }
}

#[test]
fn a_node_shows_a_header_whose_block_it_lacks_only_to_a_peer_that_wants_no_bytes() {
    let (joiner, chain) = far_behind();
    let ask =
        |bytes| joiner.engine.chain().answer(&Request::GetBlocks { first: 4, count: 1, bytes });
    let bare = (chain.head().signed().clone(), Default::default());
    assert_eq!(ask(0), Some(Response::Blocks(vec![bare])));
    assert_eq!(ask(1), Some(Response::Blocks(Vec::new())));
}

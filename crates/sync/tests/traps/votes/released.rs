//! Witnesses without lark/4, which answer by the parent's header together with what they announce.

use super::*;

/// A node at block 1 whose only witness is a released one, and has said that it has this `holding`.
fn beside_a_released_witness(holding: &Gossip) -> (Joiner, Chain) {
    let (mut joiner, chain) = back_at_block_1(1);
    joiner.released.push(5);
    joiner.connect_quietly(5);
    joiner.gossip(5, holding);
    (joiner, chain)
}

fn holding_roots(newest: u64) -> Gossip {
    Gossip::Holding { roots: Some(0..=newest), blocks: None, state_bytes: None }
}

#[test]
fn a_released_witness_allows_a_vote_only_if_it_shows_the_parent_and_announces_nothing_later() {
    let later_blocks = Gossip::Holding { roots: None, blocks: Some(3..=4), state_bytes: Some(1) };
    for (holding, shows_parent, allows) in [
        (holding_roots(1), true, true),
        (holding_roots(0), true, true),
        (COMPLETE, true, true),
        (holding_roots(1), false, false),
        (holding_roots(2), true, false),
        (holding_roots(1 << 62), false, false),
        (later_blocks, true, false),
        (EMPTY, true, false),
    ] {
        let (mut joiner, chain) = beside_a_released_witness(&holding);
        let new = signed_again(&joiner, &chain, 2);
        let shown = &chain.headers[..if shows_parent { 2 } else { 0 }];
        let answer = submit_among(&mut joiner, &chain, &new, |it| it.show_header(shown));
        assert_eq!(answer.is_ok(), allows, "{holding:?}, {shows_parent}");
    }
}

#[test]
fn a_released_witness_that_shows_another_parent_allows_no_vote() {
    let (mut joiner, chain) = beside_a_released_witness(&holding_roots(1));
    let signed = SignedHeader::sign(Header { epoch: 2, ..*chain.headers[1] }, &[chain.validator]);
    let other = [TrustedHeader::of_own_disk(signed.clone(), signed.header.hash())];
    let new = signed_again(&joiner, &chain, 2);
    let answer = submit_among(&mut joiner, &chain, &new, |it| it.show_header(&other));
    assert_eq!(answer, Err(Rejection::NotHeard(1)));
}

/// A peer of 0.1.0 says just what an empty one does, until its store is open and while it repairs that.
#[test]
fn a_released_witness_that_says_that_it_holds_nothing_counts_only_once_it_is_complete() {
    let (mut joiner, chain) = beside_a_released_witness(&EMPTY);
    let greeting = Gossip::Have(Have { is_joining: true, ..Have::default() });
    for gossip in [Gossip::NO_CHUNKS, greeting, Gossip::Stored(None), COMPLETE] {
        joiner.gossip(5, &gossip);
        joiner.run_for(&chain, A_WHILE, |it| it.show_header(&chain.headers[..2]));
        let has_caught_up = joiner.engine.catch_up() == Some(CatchUp::CaughtUp);
        assert_eq!(has_caught_up, gossip == COMPLETE, "{gossip:?}");
    }
}

#[test]
fn a_released_witness_that_is_joining_allows_block_1_and_no_other() {
    let (mut joiner, chain) = left_behind();
    joiner.config.named_peers = 1;
    joiner.released.push(5);
    come_back(&mut joiner, &chain);
    joiner.connect_quietly(5);
    joiner.gossip(5, &EMPTY);
    let first = signed_again(&joiner, &chain, 1);
    let empty = |it: &mut Exchange| it.show_header(&[]);
    assert_eq!(submit_among(&mut joiner, &chain, &first, empty), Err(Rejection::NotHeard(0)));
    joiner.gossip(5, &Gossip::Have(Have { is_joining: true, ..Have::default() }));
    assert_eq!(submit_among(&mut joiner, &chain, &first, empty), Ok(()));
    let next = chain.sign(Header { parent: first.hash(), ..*signed_again(&joiner, &chain, 2) });
    assert_eq!(submit_beside_a_follower(&mut joiner, &chain, &next), Err(Rejection::NotHeard(1)));
}

#[test]
fn a_later_header_of_a_released_witness_that_says_that_it_holds_nothing_bars_the_vote() {
    let (mut joiner, chain) = beside_a_released_witness(&EMPTY);
    joiner.gossip(5, &Gossip::Headers(vec![chain.headers[2].signed().clone()]));
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::Behind(2));
}

#[test]
fn a_released_witness_counts_without_the_others_only_if_it_came_with_a_state_or_blocks() {
    let healing = Gossip::Holding { roots: None, blocks: Some(1..=1), state_bytes: None };
    for (first_holding, counts) in [(COMPLETE, true), (healing, true), (EMPTY, false)] {
        let (mut joiner, chain) = back_at_block_1(2);
        joiner.witnesses = vec![5, 6];
        joiner.released.push(6);
        joiner.connect_quietly(6);
        joiner.gossip(6, &first_holding);
        joiner.gossip(6, &COMPLETE);
        let new = signed_again(&joiner, &chain, 2);
        let answer = submit_beside_a_follower(&mut joiner, &chain, &new);
        assert_eq!(answer.is_ok(), counts, "{first_holding:?}");
        if !counts {
            hear_of(&mut joiner, &chain, &chain.headers[1]);
            assert_eq!(submit_beside_a_follower(&mut joiner, &chain, &new), Ok(()));
        }
    }
}

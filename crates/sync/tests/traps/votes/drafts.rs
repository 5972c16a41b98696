//! Blocks that come before the node has heard from a peer.

use super::*;

/// A node that was sent a draft of block 1 before it heard from a peer, and that draft.
fn after_a_draft() -> (Joiner, Chain, TrustedHeader) {
    let (mut joiner, chain) = left_behind();
    joiner.config.named_peers = 1;
    come_back(&mut joiner, &chain);
    let genesis = &chain.headers[0];
    let draft = chain.sign(Header { timestamp_ms: 1, ..*chain.headers[1] });
    assert_eq!(submit_and_wait(&mut joiner, &chain, &draft), Err(Rejection::NotHeard(0)));
    assert_eq!(joiner.store().head().as_ref(), Some(genesis));
    (joiner, chain, draft)
}

#[test]
fn a_draft_from_before_a_peer_was_heard_does_not_keep_the_node_from_that_peers_chain() {
    for peer_at in [1, 2, 4] {
        for crashes in [false, true] {
            let (mut joiner, mut chain, draft) = after_a_draft();
            if crashes {
                come_back(&mut joiner, &chain);
            }
            hear_of(&mut joiner, &chain, &chain.headers[peer_at]);
            assert!(submit_and_wait(&mut joiner, &chain, &draft).is_err());
            assert!(matches!(joiner.engine.catch_up(), Some(CatchUp::Behind(_))));

            chain.headers.truncate(peer_at + 1);
            chain.window = 0..=peer_at as u64;
            joiner.connect(0);
            joiner.run(&chain, |_| true, |it| it.store().head().as_ref() == Some(chain.head()));
            assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
            assert!(submit_and_wait(&mut joiner, &chain, &draft).is_err());
            come_back(&mut joiner, &chain);
            assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
            assert_eq!(joiner.store().head().as_ref(), Some(chain.head()));
        }
    }
}

#[test]
fn such_a_block_is_shown_to_no_peer_and_is_kept_once_it_has_been_confirmed() {
    let (mut joiner, chain, draft) = after_a_draft();
    joiner.connect_quietly(6);
    joiner.gossip(6, &EMPTY);
    assert_eq!(submit_and_wait(&mut joiner, &chain, &draft), Err(Rejection::NotHeard(0)));
    assert!(joiner.announced.iter().all(|(_, header)| *header != *draft));
    // So all that the peer can echo is the node's own header.
    joiner.gossip(6, &Gossip::Headers(vec![chain.headers[0].signed().clone()]));
    assert_eq!(submit_and_wait(&mut joiner, &chain, &draft), Err(Rejection::NotHeard(0)));
    hear_of(&mut joiner, &chain, &draft);
    assert_eq!(submit_and_wait(&mut joiner, &chain, &draft), Ok(()));
    come_back(&mut joiner, &chain);
    hear_of(&mut joiner, &chain, &chain.headers[1]);
    assert_eq!(submit_and_wait(&mut joiner, &chain, &draft), Ok(()));
}

/// The validators have signed block 1 twice. The node cannot tell a peer that was handed the draft from one that has
/// heard it from the network.
#[test]
#[should_panic = "the draft was confirmed"]
fn known_issue_a_draft_is_not_confirmed_for_an_empty_peer_that_shows_its_header() {
    let (mut joiner, chain, draft) = after_a_draft();
    joiner.connect_quietly(6);
    joiner.gossip(6, &EMPTY);
    joiner.gossip(6, &Gossip::Headers(vec![draft.signed().clone()]));
    if submit_and_wait(&mut joiner, &chain, &draft).is_err() {
        return;
    }
    // The node stands by its answer, and halts when it meets the other chain.
    meet(&mut joiner, &chain, &chain.headers[2]);
    crate::going_back::assert_halts_at(&mut joiner, &chain, &draft);
    panic!("the draft was confirmed");
}

#[test]
fn such_a_block_is_not_held_up_by_a_header_that_a_peer_has_refused() {
    let (mut joiner, chain, draft) = after_a_draft();
    meet(&mut joiner, &chain, &draft);
    let proof = [&draft, &chain.headers[1]].map(|it| it.signed().clone());
    joiner.gossip(5, &Gossip::Headers(proof.into()));
    assert_eq!(submit_and_wait(&mut joiner, &chain, &draft), Ok(()));
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
}

#[test]
fn a_longer_chain_of_such_blocks_is_not_confirmed_against_a_peers() {
    let (mut joiner, chain, first) = after_a_draft();
    let child = |last: &TrustedHeader| {
        Some(chain.sign(Header { parent: last.hash(), ..*chain.headers[last.number as usize + 1] }))
    };
    let drafts = Vec::from_iter(std::iter::successors(Some(first), child).take(3));
    let send_all_twice = |joiner: &mut Joiner| {
        for draft in drafts.iter().chain(&drafts) {
            assert!(submit_and_wait(joiner, &chain, draft).is_err(), "{}", draft.number);
        }
    };
    send_all_twice(&mut joiner);
    meet(&mut joiner, &chain, &chain.headers[1]);
    send_all_twice(&mut joiner);
    assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[0]));
}

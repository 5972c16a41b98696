//! Whose word counts as word of the network, and for how long.

use super::*;

#[test]
fn a_peer_that_has_only_what_it_got_from_us_is_no_word_of_the_network() {
    let (mut joiner, chain) = back_at_block_1(1);
    joiner.connect_quietly(6);
    let echo = Gossip::Headers(vec![chain.headers[1].signed().clone()]);
    for gossip in [EMPTY, echo, Gossip::Stored(None), COMPLETE] {
        joiner.gossip(6, &gossip);
        assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::NotHeard, "{gossip:?}");
    }
    meet(&mut joiner, &chain, &chain.headers[1]);
    assert_eq!(joiner.engine.catch_up(), Some(CatchUp::CaughtUp));
}

#[test]
fn a_named_peer_that_was_empty_counts_only_once_all_named_peers_have_a_root() {
    let (mut joiner, chain) = back_at_block_1(2);
    for peer in [4, 5, 6] {
        joiner.connect_quietly(peer);
        if peer != 4 {
            joiner.handle(Event::Named(peer));
        }
        joiner.gossip(peer, &EMPTY);
    }
    for peer in [4, 5, 6] {
        assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::NotHeard);
        joiner.gossip(peer, &COMPLETE);
    }
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
}

#[test]
fn a_released_peer_that_connects_before_its_store_is_open_counts_afterwards() {
    let (mut joiner, chain) = back_at_block_1(1);
    joiner.connect_quietly(5);
    joiner.handle(Event::Named(5));
    for (gossip, verdict) in [(EMPTY, CatchUp::NotHeard), (COMPLETE, CatchUp::CaughtUp)] {
        joiner.gossip(5, &gossip);
        assert_eq!(verdict_in_a_while(&mut joiner, &chain), verdict);
    }
}

#[test]
fn a_new_network_begins_among_empty_peers_once_all_named_ones_have_said_that_they_are_joining() {
    let (mut joiner, chain) = left_behind();
    joiner.config.named_peers = 2;
    come_back(&mut joiner, &chain);
    let first = signed_again(&joiner, &chain, 1);
    for peer in [4, 5, 6] {
        joiner.connect_quietly(peer);
        if peer != 4 {
            joiner.handle(Event::Named(peer));
        }
        joiner.gossip(peer, &EMPTY);
        let answer = submit_beside_a_follower(&mut joiner, &chain, &first);
        assert_eq!(answer, Err(Rejection::NotHeard(0)));
        joiner.gossip(peer, &Gossip::Have(Have { is_joining: true, ..Have::default() }));
    }
    assert_eq!(submit_beside_a_follower(&mut joiner, &chain, &first), Ok(()));
    let next = chain.sign(Header { parent: first.hash(), ..*signed_again(&joiner, &chain, 2) });
    assert_eq!(submit_beside_a_follower(&mut joiner, &chain, &next), Err(Rejection::NotHeard(1)));
}

#[test]
fn a_node_says_nothing_of_what_it_holds_until_its_store_has_been_open() {
    let (mut joiner, chain) = left_behind();
    joiner.turn(&chain, |_| false);
    joiner.engine = Engine::new(joiner.config.clone());
    joiner.sent = Some(Vec::new());
    meet(&mut joiner, &chain, &chain.headers[1]);
    assert!(joiner.sent.unwrap().iter().all(|(_, raw)| Gossip::decode(raw) != Ok(EMPTY)));
}

#[test]
fn after_a_pause_a_node_votes_only_if_a_peer_stays_or_comes_back() {
    for (is_suspended, stays) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut joiner, chain) = back_at_block_1(1);
        meet(&mut joiner, &chain, &chain.headers[1]);
        joiner.unix_ms += 30_000;
        if !is_suspended {
            joiner.now += Duration::from_secs(30);
        }
        joiner.turn(&chain, |_| false);
        assert_eq!(joiner.engine.catch_up(), Some(CatchUp::NotHeard));
        let new = signed_again(&joiner, &chain, 2);
        if !stays {
            joiner.disconnect(5);
            assert_eq!(submit_and_wait(&mut joiner, &chain, &new), Err(Rejection::NotHeard(1)));
            meet(&mut joiner, &chain, &chain.headers[1]);
        }
        let answer = submit_beside_a_follower(&mut joiner, &chain, &new);
        assert_eq!(answer, Ok(()));
    }
}

#[test]
fn of_two_nodes_that_lose_each_other_neither_goes_on() {
    for has_followed in [false, true] {
        let (mut joiner, chain) = back_at_block_1(1);
        meet(&mut joiner, &chain, &chain.headers[1]);
        if has_followed {
            follow(&mut joiner, &chain, 2);
        }
        submit_real(&mut joiner, &chain, 2).unwrap();
        joiner.disconnect(5);
        assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::NotHeard);
        assert_eq!(joiner.engine.report().voting, Voting::NoWitness);
        let new = signed_again(&joiner, &chain, 3);
        assert_eq!(submit_and_wait(&mut joiner, &chain, &new), Err(Rejection::NotHeard(2)));
    }
}

#[test]
fn a_named_peer_that_holds_nothing_is_no_witness_whatever_else_it_says() {
    let (mut joiner, chain) = back_at_block_1(1);
    joiner.connect_quietly(5);
    joiner.handle(Event::Named(5));
    let greeting = Gossip::Have(Have { is_joining: true, ..Have::default() });
    let new = signed_again(&joiner, &chain, 2);
    for gossip in [EMPTY, Gossip::NO_CHUNKS, greeting, Gossip::Stored(None)] {
        joiner.gossip(5, &gossip);
        let answer = submit_beside_a_follower(&mut joiner, &chain, &new);
        assert_eq!(answer, Err(Rejection::NotHeard(1)), "{gossip:?}");
    }
}

#[test]
fn the_answer_of_a_witness_counts_only_once_that_witness_holds_the_parent() {
    let (mut joiner, chain) = back_at_block_1(1);
    meet(&mut joiner, &chain, &chain.headers[1]);
    let new = signed_again(&joiner, &chain, 2);
    let answer = submit_among(&mut joiner, &chain, &new, |it| it.show_header(&chain.headers[..1]));
    assert_eq!(answer, Err(Rejection::NotHeard(1)));

    // The parent reaches it while the block waits.
    let mut requests = 0;
    let answer = submit_among(&mut joiner, &chain, &new, |it| {
        requests += 1;
        it.show_header(&chain.headers[..if requests < 10 { 1 } else { 2 }])
    });
    assert_eq!(answer, Ok(()));
}

#[test]
fn the_operators_word_lasts_until_a_peer_answers_or_has_news_or_the_node_is_paused_or_restarted() {
    let ends: [fn(&mut Joiner, &Chain); 5] = [
        |joiner, chain| {
            meet(joiner, chain, &chain.headers[2]);
            submit_real(joiner, chain, 3).unwrap();
            joiner.disconnect(5);
        },
        |joiner, chain| {
            hear_of(joiner, chain, &chain.headers[3]);
            submit_real(joiner, chain, 3).unwrap();
        },
        |joiner, _| joiner.now += Duration::from_secs(30),
        |joiner, _| joiner.unix_ms += 30_000,
        come_back,
    ];
    for end in ends {
        let (mut joiner, chain) = back_at_block_1(1);
        assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::NotHeard);
        go_on(&mut joiner, &chain, 1).unwrap();
        assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
        assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
        end(&mut joiner, &chain);
        let base = joiner.store().head().unwrap().number;
        let answer = submit_and_wait(&mut joiner, &chain, &chain.headers[base as usize + 1]);
        assert_eq!(answer, Err(Rejection::NotHeard(base)));
    }
}

#[test]
fn at_the_operators_word_a_silent_witness_holds_up_one_block_and_one_that_knows_better_is_heard() {
    for knows_better in [false, true] {
        let (mut joiner, chain) = back_at_block_1(1);
        meet(&mut joiner, &chain, &chain.headers[1]);
        go_on(&mut joiner, &chain, 1).unwrap();
        if knows_better {
            let second = signed_again(&joiner, &chain, 2);
            let answer =
                submit_among(&mut joiner, &chain, &second, |it| it.show_header(&chain.headers));
            assert_eq!(answer, Err(Rejection::Equivocation(chain.headers[2].hash())));
        } else {
            assert_eq!(submit_and_wait(&mut joiner, &chain, &chain.headers[2]), Ok(()));
            assert_eq!(submit_real(&mut joiner, &chain, 3), Ok(()));
        }
    }
}

#[test]
fn a_header_from_the_future_bars_the_vote_only_while_a_named_peer_holds_roots_after_ours() {
    for (is_named, newest, verdict) in
        [(true, 4, CatchUp::Behind(4)), (true, 1, CatchUp::CaughtUp), (false, 4, CatchUp::CaughtUp)]
    {
        for our_root_is_fresh in [false, true] {
            let (mut joiner, chain) = back_at_block_1(1);
            if our_root_is_fresh {
                joiner.unix_ms = 0;
            }
            meet(&mut joiner, &chain, &chain.headers[1]);
            if is_named {
                joiner.handle(Event::Named(5));
            }
            let roots = Some(newest..=newest);
            joiner.gossip(5, &Gossip::Holding { roots, blocks: None, state_bytes: None });
            assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
            let early = chain.sign(Header { timestamp_ms: 3_600_000, ..**chain.head() });
            joiner.gossip(5, &Gossip::Headers(vec![early.signed().clone()]));
            assert_eq!(verdict_in_a_while(&mut joiner, &chain), verdict);
            let new = signed_again(&joiner, &chain, 2);
            assert_eq!(submit(&mut joiner, &chain, new).is_ok(), verdict == CatchUp::CaughtUp);
        }
    }
}

/// A node whose store has been restored to block 1, and that still has the handover of block 4.
fn below_a_saved_handover() -> (Joiner, Chain) {
    let (mut joiner, chain) = with_a_trust_period();
    let old = joiner.disk.copy();
    (2..=3).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    let heirs = vec![address_of(&chain.validator)];
    let signed = SignedHeader::unsigned(*chain.headers[4], heirs).signed_by(&[chain.validator]);
    submit(&mut joiner, &chain, chain.network.trust(signed).unwrap()).unwrap();
    joiner.validators = Some(joiner.engine.chain().validators().to_record());
    joiner.restart(|disk| {
        disk.restore(&old);
        disk.open_store(options()).unwrap()
    });
    (joiner, chain)
}

/// Until the answer comes, that looks just like a cut.
#[test]
fn a_block_whose_only_witness_takes_six_seconds_to_answer_is_confirmed_when_it_is_sent_again() {
    let (mut joiner, chain) = back_at_block_1(1);
    meet(&mut joiner, &chain, &chain.headers[1]);
    assert!(submit_and_wait(&mut joiner, &chain, &chain.headers[2]).is_err());
    joiner.withheld.retain_mut(|exchange| exchange.show_header(&chain.headers[..2]));
    joiner.deliver_withheld();
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
}

#[test]
fn a_saved_handover_is_no_word_from_a_peer() {
    let (mut joiner, chain) = below_a_saved_handover();
    joiner.config.named_peers = 1;
    for _ in 0..2 {
        come_back(&mut joiner, &chain);
        crate::blocks::hand_over_headers(&mut joiner, &chain);
        assert_eq!(
            submit_and_wait(&mut joiner, &chain, &chain.headers[2]),
            Err(Rejection::NotHeard(1))
        );
    }
    meet(&mut joiner, &chain, &chain.headers[1]);
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
}

#[test]
fn a_node_whose_store_is_older_than_a_handover_that_it_has_saved_is_behind() {
    let (mut joiner, chain) = below_a_saved_handover();
    joiner.unix_ms += 1;
    let second = signed_again(&joiner, &chain, 2);
    assert_eq!(submit(&mut joiner, &chain, second), Err(Rejection::Behind(4)));
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
}

/// A peer of 0.1.0 then says just what an empty one does.
#[test]
fn the_only_named_peer_is_no_word_while_a_released_version_repairs_it() {
    let (mut joiner, chain) = back_at_block_1(1);
    joiner.connect_quietly(5);
    joiner.handle(Event::Named(5));
    joiner.gossip(5, &EMPTY);
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::NotHeard);
    joiner.gossip(5, &Gossip::Headers(vec![chain.headers[2].signed().clone()]));
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::Behind(2));
}

#[test]
fn a_node_that_names_nobody_goes_on_after_a_pause_and_when_a_visitor_falls_silent() {
    let (mut joiner, chain) = back_at_block_1(0);
    meet(&mut joiner, &chain, &chain.headers[1]);
    joiner.now += Duration::from_secs(30);
    joiner.disconnect(5);
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
}

#[test]
fn a_node_that_names_nobody_gives_the_peers_that_it_remembers_a_moment_after_its_start() {
    for peer_comes in [false, true] {
        let (mut joiner, chain) = back_at_block_1(0);
        joiner.config.remembers_peers = true;
        come_back(&mut joiner, &chain);
        let new = signed_again(&joiner, &chain, 2);
        let (submission, answer) = Submission::new(new, chain.blocks[2].clone()).unwrap();
        joiner.handle(Event::Submitted(submission));
        joiner.run_for(&chain, Duration::from_secs(1), |_| false);
        if peer_comes {
            meet(&mut joiner, &chain, chain.head());
        }
        joiner.run_for(&chain, A_WHILE, |_| false);
        let expected = if peer_comes { Err(Rejection::Behind(4)) } else { Ok(()) };
        assert_eq!(answer.try_recv().unwrap(), expected);
    }
}

#[test]
fn a_follower_that_has_only_the_last_header_takes_over_with_that_block_and_the_operators_word() {
    let (mut joiner, chain) = back_at_block_1(1);
    hear_of(&mut joiner, &chain, &chain.headers[2]);
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::Behind(2));
    assert_eq!(go_on(&mut joiner, &chain, 1), Ok(Voting::Behind));
    let second = signed_again(&joiner, &chain, 2);
    assert!(submit_and_wait(&mut joiner, &chain, &second).is_err());
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
}

/// It cannot tell that from an old disk, which must catch up first. It takes the block as soon as a peer is heard.
#[test]
fn a_node_whose_named_peers_are_all_down_confirms_no_block_until_one_answers() {
    let (mut joiner, chain) = back_at_block_1(1);
    let next = signed_again(&joiner, &chain, 2);
    assert_eq!(submit_and_wait(&mut joiner, &chain, &next), Err(Rejection::NotHeard(1)));
    meet(&mut joiner, &chain, &chain.headers[1]);
    assert_eq!(submit(&mut joiner, &chain, next), Ok(()));
}

#[test]
fn a_second_block_below_a_saved_handover_is_refused_for_that_whatever_the_operator_says() {
    for has_word in [false, true] {
        let (mut joiner, chain) = below_a_saved_handover();
        joiner.config.named_peers = 1;
        joiner.crash();
        if has_word {
            joiner.turn(&chain, |_| false);
            assert_eq!(go_on(&mut joiner, &chain, 1), Ok(Voting::Behind));
        }
        // The handover is still fresh, so its signers do not count as retired.
        joiner.unix_ms += 1;
        let second = signed_again(&joiner, &chain, 2);
        assert_eq!(submit_and_wait(&mut joiner, &chain, &second), Err(Rejection::Behind(4)));
    }
}

#[test]
#[should_panic = "a stop would not wait"]
fn known_issue_a_stop_waits_for_a_follower_that_has_yet_to_say_that_it_is_complete() {
    let (mut joiner, chain) = back_at_block_1(0);
    joiner.connect_quietly(5);
    let [before, after] = [EMPTY, COMPLETE].map(|offer| {
        joiner.gossip(5, &offer);
        joiner.turn(&chain, |_| false);
        joiner.engine.unshared_block().is_some()
    });
    assert!(after, "it has become worse");
    assert!(before, "a stop would not wait");
}

/// The witness is up, but a large code on the same connection holds its answer back for 6 s.
#[test]
#[should_panic = "the first submission was refused"]
fn known_issue_a_block_is_confirmed_while_a_large_message_holds_up_its_only_witness() {
    let (mut joiner, chain) = back_at_block_1(1);
    meet(&mut joiner, &chain, &chain.headers[1]);
    let first = submit_and_wait(&mut joiner, &chain, &chain.headers[2]);
    let is_written = joiner.store().head().as_ref() == Some(&chain.headers[2]);
    assert_eq!(is_written, first.is_ok(), "it has become worse");
    joiner.withheld.retain_mut(|exchange| exchange.show_header(&chain.headers[..2]));
    joiner.deliver_withheld();
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()), "it has become worse");
    assert_eq!(first, Ok(()), "the first submission was refused");
}

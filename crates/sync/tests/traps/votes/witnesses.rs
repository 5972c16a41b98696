//! Whose answer allows a vote, and for how long.

use super::*;

#[test]
fn a_peer_that_is_not_named_allows_no_vote_whatever_it_holds_and_answers() {
    let (mut joiner, chain) = back_at_block_1(1);
    joiner.connect_quietly(6);
    joiner.gossip(6, &Gossip::Holding { roots: Some(0..=1), blocks: None, state_bytes: None });
    joiner.gossip(6, &Gossip::Headers(vec![chain.headers[1].signed().clone()]));
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::NotHeard);
    let new = signed_again(&joiner, &chain, 2);
    assert_eq!(submit_beside_a_follower(&mut joiner, &chain, &new), Err(Rejection::NotHeard(1)));
    meet(&mut joiner, &chain, &chain.headers[1]);
    assert_eq!(submit_beside_a_follower(&mut joiner, &chain, &new), Ok(()));
}

#[test]
fn a_witness_allows_a_vote_only_if_it_names_the_hash_of_the_parent_or_of_the_block() {
    let (joiner, chain) = back_at_block_1(1);
    let new = signed_again(&joiner, &chain, 2);
    let at = |header: &TrustedHeader| Tip::At(header.block_ref());
    let other_parent = signed_again(&joiner, &chain, 1);
    let genesis = chain.network.genesis_hash();
    for (tip, allows) in [
        (at(&chain.headers[1]), true),
        (at(&new), true),
        (at(&chain.headers[0]), false),
        (at(&other_parent), false),
        (at(&chain.headers[2]), false),
        (at(&chain.headers[4]), false),
        (Tip::Unknown, false),
        (Tip::Empty(genesis), false),
        (Tip::Restarted(B256::ZERO), false),
    ] {
        let (mut joiner, chain) = back_at_block_1(1);
        meet(&mut joiner, &chain, &chain.headers[1]);
        joiner.gossip(5, &Gossip::Holding { roots: Some(0..=1), blocks: None, state_bytes: None });
        let answer = submit_among(&mut joiner, &chain, &new, |it| it.show_tip(tip));
        assert_eq!(answer, if allows { Ok(()) } else { Err(Rejection::NotHeard(1)) }, "{tip:?}");
        assert!(allows || joiner.engine.report().voting == Voting::NoWitness, "{tip:?}");
    }
}

#[test]
fn the_only_witness_counts_once_its_chain_ends_at_the_parent_though_it_connected_with_nothing() {
    let (mut joiner, chain) = back_at_block_1(1);
    joiner.connect_quietly(5);
    joiner.gossip(5, &EMPTY);
    joiner.run_for(&chain, A_WHILE, |it| it.show_tip(Tip::Unknown));
    assert_eq!(joiner.engine.report().voting, Voting::NoWitness);
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
}

#[test]
fn an_answer_from_before_the_store_was_opened_again_allows_no_vote() {
    let (mut joiner, chain) = back_at_block_1(1);
    meet(&mut joiner, &chain, &chain.headers[1]);
    joiner.reopen();
    joiner.disk_stalled = true;
    let (first, _answer) =
        Submission::new(chain.headers[2].clone(), chain.blocks[2].clone()).unwrap();
    joiner.handle(Event::Submitted(first));
    joiner.run_for(&chain, Duration::from_secs(1), |it| it.show_header(&chain.headers[..2]));
    joiner.reopen();
    joiner.disk_stalled = false;
    let second = signed_again(&joiner, &chain, 2);
    assert_eq!(submit_and_wait(&mut joiner, &chain, &second), Err(Rejection::NotHeard(1)));
}

#[test]
fn a_new_network_begins_among_empty_peers_once_all_named_ones_have_said_that_they_are_empty() {
    let (mut joiner, chain) = left_behind();
    joiner.config.named_peers = 2;
    joiner.witnesses = vec![5, 6];
    come_back(&mut joiner, &chain);
    let first = signed_again(&joiner, &chain, 1);
    let empty = |it: &mut Exchange| it.show_tip(Tip::Empty(chain.network.genesis_hash()));
    for peer in [4, 5, 6] {
        assert_eq!(submit_among(&mut joiner, &chain, &first, empty), Err(Rejection::NotHeard(0)));
        joiner.connect_quietly(peer);
    }
    let of_another_chain = |it: &mut Exchange| it.show_tip(Tip::Empty(B256::repeat_byte(1)));
    assert!(submit_among(&mut joiner, &chain, &first, of_another_chain).is_err());
    assert_eq!(submit_among(&mut joiner, &chain, &first, empty), Ok(()));
    let next = chain.sign(Header { parent: first.hash(), ..*signed_again(&joiner, &chain, 2) });
    assert_eq!(submit_among(&mut joiner, &chain, &next, empty), Err(Rejection::NotHeard(1)));
}

#[test]
fn the_first_block_after_a_restart_of_the_network_needs_only_a_witness_with_the_same_file() {
    let (mut joiner, chain) = back_at_block_1(1);
    let network = restart_from(&mut joiner, &chain, 1);
    joiner.connect_quietly(5);
    let header = |parent: &Header, number: usize| {
        let (root, block) = (chain.headers[number].root, &chain.blocks[number]);
        let signed =
            SignedHeader::sign(network.child(parent, 120_000, root, block), &[chain.validator]);
        network.trust(signed).unwrap()
    };
    let first = header(&chain.headers[1], 2);
    let with_file = |hash| move |it: &mut Exchange| it.show_tip(Tip::Restarted(hash));
    let same_file = with_file(network.epoch().handover);
    let answer = submit_among(&mut joiner, &chain, &first, with_file(B256::repeat_byte(1)));
    assert_eq!(answer, Err(Rejection::NotHeard(1)));
    assert_eq!(submit_among(&mut joiner, &chain, &first, same_file), Ok(()));
    let second = header(&first, 3);
    assert_eq!(submit_among(&mut joiner, &chain, &second, same_file), Err(Rejection::NotHeard(2)));
}

#[test]
fn a_higher_header_of_unknown_validators_bars_the_vote_only_if_a_witness_shows_it() {
    for (peer, expected) in [(6, Err(Rejection::NotHeard(1))), (7, Ok(()))] {
        let (mut joiner, chain) = back_at_block_1(2);
        joiner.witnesses = vec![5, 6];
        meet(&mut joiner, &chain, &chain.headers[1]);
        show_unverifiable_header(&mut joiner, &chain, peer);
        let new = signed_again(&joiner, &chain, 2);
        let answer = submit_among(&mut joiner, &chain, &new, |it| {
            it.peer == 5 && it.show_header(&chain.headers[..2])
        });
        assert_eq!(answer, expected);
    }
}

#[test]
fn a_node_that_names_nobody_votes_after_its_start_only_once_a_peer_that_it_remembers_has_answered()
{
    for is_told_by_operator in [false, true] {
        let (mut joiner, chain) = back_at_block_1(0);
        joiner.config.remembered_peers = 2;
        come_back(&mut joiner, &chain);
        joiner.connect_quietly(6);
        joiner.gossip(6, &COMPLETE);
        let new = signed_again(&joiner, &chain, 2);
        assert_eq!(
            submit_beside_a_follower(&mut joiner, &chain, &new),
            Err(Rejection::NotHeard(1))
        );
        assert_eq!(joiner.engine.report().voting, Voting::NoWitness);
        if is_told_by_operator {
            assert_eq!(go_on(&mut joiner, &chain, 1), Ok(Voting::Alone));
        } else {
            hear_of(&mut joiner, &chain, &chain.headers[1]);
        }
        assert_eq!(submit_and_wait(&mut joiner, &chain, &new), Ok(()));
    }
}

#[test]
fn a_halted_node_does_not_say_that_it_votes() {
    let (joiner, _) = halted();
    assert_eq!(joiner.engine.report().voting, Voting::Behind);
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
fn a_header_from_the_future_bars_the_vote_only_while_a_named_peer_holds_roots_after_ours() {
    for (is_named, newest, verdict) in
        [(true, 4, CatchUp::Behind(4)), (true, 1, CatchUp::CaughtUp), (false, 4, CatchUp::CaughtUp)]
    {
        for our_root_is_fresh in [false, true] {
            let (mut joiner, chain) = back_at_block_1(1);
            if our_root_is_fresh {
                joiner.unix_ms = 0;
            }
            joiner.witnesses = if is_named { vec![5, 6] } else { vec![5] };
            meet(&mut joiner, &chain, &chain.headers[1]);
            joiner.connect_quietly(6);
            let roots = Some(newest..=newest);
            joiner.gossip(6, &Gossip::Holding { roots, blocks: None, state_bytes: None });
            assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
            let early = chain.sign(Header { timestamp_ms: 3_600_000, ..**chain.head() });
            joiner.gossip(6, &Gossip::Headers(vec![early.signed().clone()]));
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

#[test]
fn a_node_that_names_nobody_goes_on_after_a_pause_and_when_a_visitor_falls_silent() {
    let (mut joiner, chain) = back_at_block_1(0);
    meet(&mut joiner, &chain, &chain.headers[1]);
    joiner.now += Duration::from_secs(30);
    joiner.disconnect(5);
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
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

#[test]
fn a_node_looks_for_a_witness_only_while_a_validator_wants_a_vote_and_none_vouches() {
    let (mut joiner, chain) = back_at_block_1(1);
    joiner.turn(&chain, |_| false);
    assert!(!joiner.engine.needs_witness());
    let ask_to_sign = |joiner: &Joiner| {
        let reader = joiner.store().reader();
        joiner
            .engine
            .chain()
            .head_for(larkspur_sync::Purpose::Sign, &reader, joiner.unix_ms)
            .is_ok()
    };
    assert!(!ask_to_sign(&joiner));
    assert!(joiner.engine.needs_witness());
    assert!(!joiner.engine.needs_witness());

    let block = chain.blocks[2].clone();
    let (submission, _answer) = Submission::new(chain.headers[2].clone(), block).unwrap();
    joiner.handle(Event::Submitted(submission));
    joiner.turn(&chain, |_| false);
    assert!(joiner.engine.needs_witness());
    joiner.run_for(&chain, A_WHILE, |_| false);

    meet(&mut joiner, &chain, &chain.headers[1]);
    assert!(ask_to_sign(&joiner));
    assert!(!joiner.engine.needs_witness());
}

#[test]
fn a_block_that_waits_at_a_nodes_start_is_refused_when_a_peer_that_it_remembers_turns_out_to_be_ahead()
 {
    let (mut joiner, chain) = back_at_block_1(0);
    joiner.config.remembered_peers = 1;
    come_back(&mut joiner, &chain);
    let new = signed_again(&joiner, &chain, 2);
    let (submission, answer) = Submission::new(new, chain.blocks[2].clone()).unwrap();
    joiner.handle(Event::Submitted(submission));
    joiner.run_for(&chain, Duration::from_secs(1), |_| false);
    meet(&mut joiner, &chain, chain.head());
    assert_eq!(answer.try_recv().unwrap(), Err(Rejection::Behind(4)));
}

#[test]
fn a_node_that_nobody_has_vouched_for_asks_about_its_next_block_at_once() {
    let (mut joiner, chain) = back_at_block_1(2);
    joiner.connect_quietly(5);
    let has_asked = |joiner: &Joiner, next: u64| {
        let is_it =
            |it: &Exchange| matches!(it.request, Request::GetTip { number, .. } if number == next);
        joiner.answered.iter().any(is_it)
    };
    let answer = |it: &mut Exchange| it.show_tip(Tip::Unknown);
    joiner.run(&chain, answer, |joiner| has_asked(joiner, 2));
    let asked_at = joiner.now;
    follow(&mut joiner, &chain, 2);
    joiner.run(&chain, answer, |joiner| has_asked(joiner, 3));
    assert!(joiner.now < asked_at + Duration::from_millis(900), "{:?}", joiner.now - asked_at);
}

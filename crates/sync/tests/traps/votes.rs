//! A node catches up before it confirms a block that nothing shows to be in the chain, and before it answers.

use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{Header, SecretKey, SignedHeader, TrustedHeader, address_of};
use larkspur_sync::{CatchUp, Engine, Event, Parting, Rejection, Submission};
use larkspur_wire::{Gossip, Have, Request, Response};

use crate::blocks::{follow, left_behind, submit, submit_real};
use crate::chain::Chain;
use crate::floor::date;
use crate::joiner::{Exchange, Joiner, options};

/// Longer than a node listens, or keeps a block waiting.
pub(crate) const A_WHILE: Duration = Duration::from_secs(6);

/// Another header for block `number`, which is made at the node's present time.
pub(crate) fn signed_again(joiner: &Joiner, chain: &Chain, number: usize) -> TrustedHeader {
    chain.sign(Header { timestamp_ms: joiner.unix_ms, ..*chain.headers[number] })
}

pub(crate) fn submit_and_wait(
    joiner: &mut Joiner,
    chain: &Chain,
    header: &TrustedHeader,
) -> Result<(), Rejection> {
    submit_among(joiner, chain, header, |_| false)
}

/// Submits the block of `header` among peers that answer as `send` says.
pub(crate) fn submit_among(
    joiner: &mut Joiner,
    chain: &Chain,
    header: &TrustedHeader,
    send: impl FnMut(&mut Exchange) -> bool,
) -> Result<(), Rejection> {
    let block = chain.blocks[header.number as usize].clone();
    let (submission, answer) = Submission::new(header.clone(), block)?;
    joiner.handle(Event::Submitted(submission));
    joiner.run_for(chain, A_WHILE, send);
    answer.try_recv().unwrap()
}

/// What a peer says that has no store, and one that has restarted with a complete root and does not serve it yet.
const EMPTY: Gossip = Gossip::Holding { roots: None, blocks: None, state_bytes: None };
pub(crate) const COMPLETE: Gossip =
    Gossip::Holding { roots: None, blocks: None, state_bytes: Some(1) };

/// Has peer 5, which is complete and serves nothing, show `header`.
pub(crate) fn meet(joiner: &mut Joiner, chain: &Chain, header: &TrustedHeader) {
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![header.signed().clone()]));
    joiner.gossip(5, &COMPLETE);
    joiner.run_for(chain, A_WHILE, |_| false);
}

fn part(joiner: &mut Joiner, parting: Parting) {
    joiner.handle(Event::Parting(5, parting));
    joiner.disconnect(5);
}

/// Has that peer show `header`, and stop.
pub(crate) fn hear_of(joiner: &mut Joiner, chain: &Chain, header: &TrustedHeader) {
    meet(joiner, chain, header);
    part(joiner, Parting::Goodbye);
}

fn verdict_in_a_while(joiner: &mut Joiner, chain: &Chain) -> CatchUp {
    joiner.run_for(chain, A_WHILE, |_| false);
    joiner.engine.catch_up().unwrap()
}

/// A node that has confirmed block 1, and has come back with so many named peers.
pub(crate) fn back_at_block_1(named_peers: usize) -> (Joiner, Chain) {
    let (mut joiner, chain) = left_behind();
    submit_real(&mut joiner, &chain, 1).unwrap();
    joiner.config.named_peers = named_peers;
    come_back(&mut joiner, &chain);
    (joiner, chain)
}

/// Restarts it a minute later, and lets another pass.
pub(crate) fn come_back(joiner: &mut Joiner, chain: &Chain) {
    joiner.unix_ms += 60_000;
    joiner.crash();
    joiner.turn(chain, |_| false);
    joiner.unix_ms += 60_000;
}

#[test]
fn a_node_that_knows_of_a_later_block_takes_only_the_chains_own_even_after_restarts() {
    let (mut joiner, chain) = left_behind();
    hear_of(&mut joiner, &chain, chain.head());
    for number in 1..=4 {
        come_back(&mut joiner, &chain);
        let second = signed_again(&joiner, &chain, number);
        let superseded = Rejection::Superseded(chain.headers[number].hash());
        let expected = if number < 3 { Rejection::Behind(4) } else { superseded };
        assert_eq!(submit(&mut joiner, &chain, second), Err(expected));
        assert_eq!(submit_real(&mut joiner, &chain, number), Ok(()));
    }
    assert_eq!(joiner.engine.catch_up(), Some(CatchUp::CaughtUp));
}

#[test]
fn a_block_that_is_sent_again_does_not_pass_for_an_old_one_when_the_head_has_moved_on() {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[0, 0, 0, 2_000]);
    hear_of(&mut joiner, &chain, &chain.headers[3]);
    joiner.unix_ms = 1_000;
    let second = signed_again(&joiner, &chain, 1);
    assert_eq!(submit(&mut joiner, &chain, second.clone()), Err(Rejection::Behind(3)));
    hear_of(&mut joiner, &chain, chain.head());
    assert_eq!(submit(&mut joiner, &chain, second), Err(Rejection::Behind(4)));
}

#[test]
fn a_node_that_was_given_peers_votes_once_it_has_heard_from_one_or_from_its_operator() {
    for is_told_by_operator in [false, true] {
        let (mut joiner, chain) = left_behind();
        submit_real(&mut joiner, &chain, 1).unwrap();
        joiner.config.named_peers = 1;
        joiner.config.go_on_from = Some(0);
        come_back(&mut joiner, &chain);
        let new = signed_again(&joiner, &chain, 2);
        assert_eq!(submit_and_wait(&mut joiner, &chain, &new), Err(Rejection::NotHeard(1)));
        if is_told_by_operator {
            joiner.config.go_on_from = Some(1);
            come_back(&mut joiner, &chain);
        } else {
            hear_of(&mut joiner, &chain, &chain.headers[1]);
        }
        let new = signed_again(&joiner, &chain, 2);
        assert_eq!(submit_and_wait(&mut joiner, &chain, &new), Ok(()));
        assert_eq!(joiner.synced_at(), Some(new));
    }
}

#[test]
fn a_fresh_block_that_is_sent_again_is_not_read_by_a_node_that_has_not_heard_or_was_shown_a_later_one()
 {
    for was_given_peers in [false, true] {
        let (mut joiner, chain) = left_behind();
        joiner.config.named_peers = was_given_peers.into();
        joiner.crash();
        if !was_given_peers {
            assert_eq!(submit_real(&mut joiner, &chain, 4), Err(Rejection::MissingParent(0)));
        }
        for number in 1..=3 {
            assert_eq!(joiner.synced_at(), None);
            let expected = match number {
                _ if !was_given_peers => Ok(()),
                1 => Err(Rejection::NotHeard(0)),
                _ => Err(Rejection::MissingParent(0)),
            };
            let answer = if was_given_peers {
                submit_and_wait(&mut joiner, &chain, &chain.headers[number])
            } else {
                submit_real(&mut joiner, &chain, number)
            };
            assert_eq!(answer, expected);
        }
        assert_eq!(joiner.synced_at().is_none(), was_given_peers);
    }
}

#[test]
fn a_misdated_header_bars_no_vote() {
    for timestamp_ms in [0, 900_000] {
        let (mut joiner, mut chain) = left_behind();
        date(&mut chain, &[100_000, 200_000]);
        joiner.unix_ms = 200_000;
        submit_real(&mut joiner, &chain, 1).unwrap();
        hear_of(&mut joiner, &chain, &chain.sign(Header { timestamp_ms, ..**chain.head() }));
        assert_eq!(joiner.engine.catch_up(), Some(CatchUp::CaughtUp));
        assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
    }
}

#[test]
fn validators_may_sign_again_after_a_refusal_and_after_all_that_they_had_built_on_a_wrong_root() {
    let (mut joiner, chain) = left_behind();
    let wrong = chain.sign(Header { root: B256::repeat_byte(1), ..*chain.headers[1] });
    let child = chain.sign(Header { parent: wrong.hash(), ..*chain.headers[2] });
    for header in [child.clone(), wrong, child] {
        assert!(submit(&mut joiner, &chain, header).is_err());
    }
    assert_eq!(joiner.engine.catch_up(), Some(CatchUp::CaughtUp));

    assert_eq!(submit_real(&mut joiner, &chain, 2), Err(Rejection::MissingParent(0)));
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
    joiner.unix_ms = 1_000;
    let second = signed_again(&joiner, &chain, 2);
    assert_eq!(submit(&mut joiner, &chain, second), Ok(()));
}

#[test]
fn a_node_that_was_shown_the_winner_and_its_child_confirms_no_child_of_the_loser() {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[0, 2_000]);
    joiner.unix_ms = 1_000;
    let loser = signed_again(&joiner, &chain, 1);
    submit(&mut joiner, &chain, loser.clone()).unwrap();
    assert_eq!(submit_real(&mut joiner, &chain, 1), Err(Rejection::Equivocation(loser.hash())));
    assert_eq!(submit_real(&mut joiner, &chain, 2), Err(Rejection::WrongParent(loser.hash())));
    joiner.run_for(&chain, A_WHILE, |_| false);
    come_back(&mut joiner, &chain);
    let child = chain.sign(Header { parent: loser.hash(), ..*signed_again(&joiner, &chain, 2) });
    assert_eq!(
        submit(&mut joiner, &chain, child),
        Err(Rejection::Superseded(chain.headers[2].hash()))
    );
}

#[test]
fn a_block_by_other_validators_than_its_parent_leaves_in_office_is_never_written() {
    let (mut joiner, mut chain) = left_behind();
    chain.network.trust_period = Some(Duration::from_secs(1_000_000));
    joiner.config.network = chain.network.clone().into();
    joiner.crash();
    joiner.unix_ms = 100_000;
    let heir = SecretKey::from_secret_bytes([9; 32]).unwrap();
    let trusted =
        |signed: SignedHeader| TrustedHeader::of_own_disk(signed.clone(), signed.header.hash());
    let first = *signed_again(&joiner, &chain, 1);
    let handover =
        trusted(SignedHeader::sign_handover(first, vec![address_of(&heir)], &[chain.validator]));
    submit(&mut joiner, &chain, handover.clone()).unwrap();

    // The chain stands still, and the retired key dates its block long before the handover.
    joiner.unix_ms = 200_000;
    let retired = chain.sign(Header { parent: handover.hash(), ..*chain.headers[2] });
    assert_eq!(submit(&mut joiner, &chain, retired), Err(Rejection::OutOfOffice));
    let next = handover.child(joiner.unix_ms, chain.headers[2].root, &chain.blocks[2]);
    assert_eq!(submit(&mut joiner, &chain, trusted(SignedHeader::sign(next, &[heir]))), Ok(()));
}

#[test]
fn a_block_from_before_the_start_is_confirmed_only_once_the_node_has_heard_from_a_peer() {
    let (mut joiner, chain) = left_behind();
    joiner.config.named_peers = 1;
    for _ in 0..2 {
        come_back(&mut joiner, &chain);
        for _ in 0..2 {
            let answer = submit_and_wait(&mut joiner, &chain, &chain.headers[1]);
            assert_eq!(answer, Err(Rejection::NotHeard(0)));
        }
    }
    hear_of(&mut joiner, &chain, &chain.headers[1]);
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
}

/// With no peer to ask, nothing tells it from the real one, which the node must be able to take. A later date is refused.
#[test]
fn known_issue_a_node_that_is_far_behind_confirms_a_second_block_that_is_dated_before_its_head() {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[1_000, 2_000, 3_000, 4_000]);
    joiner.unix_ms = 4_000;
    hear_of(&mut joiner, &chain, chain.head());
    come_back(&mut joiner, &chain);
    for (timestamp_ms, answer) in [(4_001, Err(Rejection::Behind(4))), (1_500, Ok(()))] {
        let second = chain.sign(Header { timestamp_ms, ..*chain.headers[1] });
        assert_eq!(submit_and_wait(&mut joiner, &chain, &second), answer);
    }
}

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
fn a_named_peer_that_is_empty_counts_once_it_has_said_so_and_nobody_else_is_left_to_ask() {
    let (mut joiner, chain) = back_at_block_1(2);
    for peer in [5, 6] {
        joiner.connect_quietly(peer);
        joiner.handle(Event::Named(peer));
        assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::NotHeard);
        joiner.gossip(peer, &EMPTY);
    }
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
}

#[test]
fn a_released_peer_that_connects_before_its_store_is_open_counts_afterwards() {
    let (mut joiner, chain) = back_at_block_1(1);
    joiner.connect_quietly(5);
    for (gossip, verdict) in [(EMPTY, CatchUp::NotHeard), (COMPLETE, CatchUp::CaughtUp)] {
        joiner.gossip(5, &gossip);
        assert_eq!(verdict_in_a_while(&mut joiner, &chain), verdict);
    }
}

#[test]
fn a_new_network_begins_among_empty_peers_once_all_named_ones_have_answered() {
    let (mut joiner, chain) = left_behind();
    joiner.config.named_peers = 2;
    come_back(&mut joiner, &chain);
    for peer in [4, 5, 6] {
        assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::NotHeard);
        joiner.connect_quietly(peer);
        if peer != 4 {
            joiner.handle(Event::Named(peer));
        }
        joiner.gossip(peer, &EMPTY);
    }
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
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
            part(&mut joiner, Parting::Goodbye);
            assert_eq!(submit_and_wait(&mut joiner, &chain, &new), Err(Rejection::NotHeard(1)));
            meet(&mut joiner, &chain, &chain.headers[1]);
        }
        let answer = submit_among(&mut joiner, &chain, &new, |it| it.show_header(&[]));
        assert_eq!(answer, Ok(()));
    }
}

#[test]
fn of_two_nodes_that_lose_each_other_at_most_the_one_that_validators_use_goes_on() {
    for (parting, of_the_used, of_the_follower) in [
        (Parting::Goodbye, CatchUp::CaughtUp, CatchUp::CaughtUp),
        (Parting::HungUp, CatchUp::CaughtUp, CatchUp::NotHeard),
        (Parting::Silence, CatchUp::NotHeard, CatchUp::NotHeard),
    ] {
        for (has_followed, verdict) in [(false, of_the_used), (true, of_the_follower)] {
            let (mut joiner, chain) = back_at_block_1(1);
            meet(&mut joiner, &chain, &chain.headers[1]);
            if has_followed {
                follow(&mut joiner, &chain, 2);
            }
            submit_real(&mut joiner, &chain, 2).unwrap();
            part(&mut joiner, parting);
            assert_eq!(verdict_in_a_while(&mut joiner, &chain), verdict, "{parting:?}");
            let new = signed_again(&joiner, &chain, 3);
            let is_confirmed = submit_and_wait(&mut joiner, &chain, &new).is_ok();
            assert_eq!(is_confirmed, verdict != CatchUp::NotHeard);
        }
    }
}

#[test]
fn a_named_peer_of_lark_2_that_has_nothing_counts_only_once_it_has_shown_that_its_store_is_open() {
    let greeting = Gossip::Have(Have { is_joining: true, ..Have::default() });
    let blocks = Gossip::Holding { roots: None, blocks: Some(1..=1), state_bytes: None };
    for sign in [greeting, Gossip::Stored(None), blocks] {
        let (mut joiner, chain) = back_at_block_1(1);
        joiner.connect_quietly(5);
        joiner.handle(Event::Named(5));
        joiner.gossip(5, &Gossip::NO_CHUNKS);
        joiner.gossip(5, &EMPTY);
        assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::NotHeard);
        joiner.gossip(5, &sign);
        assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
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
    let signed = SignedHeader::sign_handover(*chain.headers[4], heirs, &[chain.validator]);
    submit(&mut joiner, &chain, chain.network.trust(signed).unwrap()).unwrap();
    joiner.validators = Some(joiner.engine.chain().validators().to_record());
    joiner.restart(|disk| {
        disk.restore(&old);
        disk.open_store(options()).unwrap()
    });
    (joiner, chain)
}

#[test]
fn a_saved_handover_does_not_overrule_the_operator() {
    for (go_on_from, verdict) in [(1, CatchUp::CaughtUp), (0, CatchUp::Behind(4))] {
        let (mut joiner, chain) = below_a_saved_handover();
        joiner.config.named_peers = 1;
        joiner.config.go_on_from = Some(go_on_from);
        come_back(&mut joiner, &chain);
        assert_eq!(verdict_in_a_while(&mut joiner, &chain), verdict);
    }
}

/// That looks just like a cut. The block is confirmed when it is sent again.
#[test]
fn known_issue_a_block_is_confirmed_though_the_only_witness_takes_six_seconds_to_answer() {
    let (mut joiner, chain) = back_at_block_1(1);
    meet(&mut joiner, &chain, &chain.headers[1]);
    assert!(submit_and_wait(&mut joiner, &chain, &chain.headers[2]).is_err());
    joiner.withheld.retain_mut(|exchange| exchange.show_header(&[]));
    joiner.deliver_withheld();
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
}

#[test]
fn a_saved_handover_is_no_word_from_a_peer() {
    let (mut joiner, chain) = below_a_saved_handover();
    joiner.config.named_peers = 1;
    for _ in 0..2 {
        come_back(&mut joiner, &chain);
        let early = chain.sign(Header { timestamp_ms: 899_999, ..*chain.headers[2] });
        assert_eq!(submit_and_wait(&mut joiner, &chain, &early), Err(Rejection::NotHeard(1)));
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

/// A peer of 0.1.0 then says just what an empty one does. The node is behind as soon as the peer's store is open.
#[test]
fn known_issue_the_only_named_peer_is_no_word_while_a_released_version_repairs_it() {
    let (mut joiner, chain) = back_at_block_1(1);
    joiner.connect_quietly(5);
    joiner.handle(Event::Named(5));
    joiner.gossip(5, &EMPTY);
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
    joiner.gossip(5, &Gossip::Headers(vec![chain.headers[2].signed().clone()]));
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::Behind(2));
}

#[test]
fn a_node_that_names_nobody_goes_on_after_a_pause_and_when_a_visitor_falls_silent() {
    let (mut joiner, chain) = back_at_block_1(0);
    meet(&mut joiner, &chain, &chain.headers[1]);
    joiner.now += Duration::from_secs(30);
    part(&mut joiner, Parting::Silence);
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
fn a_refused_handover_that_is_sent_again_halts_nothing() {
    for has_wrong_root in [false, true] {
        let (mut joiner, mut chain) = left_behind();
        chain.network.trust_period = Some(Duration::from_secs(1_000_000));
        joiner.config.network = chain.network.clone().into();
        date(&mut chain, &[900_000; 4]);
        joiner.unix_ms = 900_000;
        joiner.crash();
        submit_real(&mut joiner, &chain, 1).unwrap();
        let stray = if has_wrong_root {
            Header { root: B256::repeat_byte(1), ..*chain.headers[2] }
        } else {
            Header { timestamp_ms: 1_000, ..*chain.headers[2] }
        };
        let heirs = vec![address_of(&SecretKey::from_secret_bytes([9; 32]).unwrap())];
        let signed = SignedHeader::sign_handover(stray, heirs, &[chain.validator]);
        let stray = TrustedHeader::of_own_disk(signed.clone(), signed.header.hash());
        for number in 2..=4 {
            let expected = match number {
                2 if has_wrong_root => Rejection::WrongRoot,
                2 => Rejection::ImpossibleTime,
                _ => Rejection::Equivocation(chain.headers[2].hash()),
            };
            assert_eq!(submit(&mut joiner, &chain, stray.clone()), Err(expected));
            assert_eq!(submit_real(&mut joiner, &chain, number), Ok(()));
        }
        assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
    }
}

/// A node at block 1 of a network that can hand over, at the time of all the chain's blocks.
fn with_a_trust_period() -> (Joiner, Chain) {
    let (mut joiner, mut chain) = left_behind();
    chain.network.trust_period = Some(Duration::from_secs(1_000_000));
    joiner.config.network = chain.network.clone().into();
    date(&mut chain, &[900_000; 4]);
    joiner.unix_ms = 900_000;
    joiner.crash();
    submit_real(&mut joiner, &chain, 1).unwrap();
    (joiner, chain)
}

/// Block 2 as a handover to the same validator.
fn handover_at(timestamp_ms: u64, chain: &Chain) -> TrustedHeader {
    let header = Header { timestamp_ms, ..*chain.headers[2] };
    let heirs = vec![address_of(&chain.validator)];
    let signed = SignedHeader::sign_handover(header, heirs, &[chain.validator]);
    TrustedHeader::of_own_disk(signed.clone(), signed.header.hash())
}

#[test]
fn a_handover_that_was_refused_as_early_halts_nothing_once_its_date_has_come() {
    let (mut joiner, chain) = with_a_trust_period();
    let early = [1_900_000, 1_900_001].map(|timestamp_ms| handover_at(timestamp_ms, &chain));
    for (unix_ms, refusal) in
        [(900_000, Rejection::ImpossibleTime), (1_400_000, Rejection::FromFuture)]
    {
        joiner.unix_ms = unix_ms;
        for early in early.clone() {
            assert_eq!(submit(&mut joiner, &chain, early), Err(refusal));
        }
    }
    submit_real(&mut joiner, &chain, 2).unwrap();
    joiner.unix_ms = 1_900_000;
    for number in [3, 4] {
        for early in early.clone() {
            let refusal = Rejection::Equivocation(chain.headers[2].hash());
            assert_eq!(submit(&mut joiner, &chain, early), Err(refusal));
        }
        assert_eq!(submit_real(&mut joiner, &chain, number), Ok(()));
        joiner.crash();
    }
}

#[test]
fn a_draft_that_is_submitted_after_a_handover_of_its_number_halts_nothing() {
    let (mut joiner, chain) = with_a_trust_period();
    let handover = handover_at(900_000, &chain);
    submit(&mut joiner, &chain, handover.clone()).unwrap();
    for draft in [chain.headers[2].clone(), handover_at(900_001, &chain)] {
        assert_eq!(
            submit(&mut joiner, &chain, draft),
            Err(Rejection::Equivocation(handover.hash()))
        );
        assert_eq!(joiner.synced_at().as_ref(), Some(&handover));
    }
    assert_eq!(joiner.engine.chain().equivocations().count(), 2);
}

#[test]
fn a_misdated_handover_that_a_peer_shows_in_place_of_our_block_halts_nothing() {
    for timestamp_ms in [1_000, 1_900_000] {
        let (mut joiner, chain) = with_a_trust_period();
        submit_real(&mut joiner, &chain, 2).unwrap();
        hear_of(&mut joiner, &chain, &handover_at(timestamp_ms, &chain));
        assert_eq!(submit_real(&mut joiner, &chain, 3), Ok(()));
    }
}

#[test]
fn such_a_handover_is_a_second_history_once_its_heirs_have_signed() {
    let (mut joiner, chain) = with_a_trust_period();
    submit_real(&mut joiner, &chain, 2).unwrap();
    let stray = handover_at(1_000, &chain);
    let child = SignedHeader::sign(stray.child(900_000, stray.root, &[]), &[chain.validator]);
    meet(&mut joiner, &chain, &stray);
    joiner.gossip(5, &Gossip::Headers(vec![child]));
    joiner.run_for(&chain, A_WHILE, |exchange| {
        exchange.response = Response::Handovers(vec![stray.signed().clone()]);
        matches!(exchange.request, Request::GetHandovers { .. })
    });
    assert!(joiner.engine.chain().validators().equivocation().is_some());
}

/// Nothing tells it from a handover that was refused as early, and is sent again. That must halt nobody.
#[test]
fn known_issue_a_second_handover_that_is_only_submitted_stops_reads() {
    let (mut joiner, chain) = with_a_trust_period();
    let first = handover_at(900_000, &chain);
    submit(&mut joiner, &chain, first.clone()).unwrap();
    assert!(submit(&mut joiner, &chain, handover_at(900_001, &chain)).is_err());
    assert_eq!(joiner.synced_at(), Some(first));
    hear_of(&mut joiner, &chain, &handover_at(900_001, &chain));
    assert_eq!(joiner.synced_at(), None);
}

/// It goes on once the validators have submitted that block to it too.
#[test]
fn known_issue_a_follower_takes_over_from_a_node_that_stopped_before_it_sent_its_block() {
    let (mut joiner, chain) = back_at_block_1(1);
    hear_of(&mut joiner, &chain, &chain.headers[2]);
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::Behind(2));
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
}

/// It cannot tell that from an old disk, which must catch up first. It takes the block as soon as a peer is heard.
#[test]
fn known_issue_a_node_whose_named_peers_are_all_down_takes_the_block_after_its_own() {
    let (mut joiner, chain) = back_at_block_1(1);
    let next = signed_again(&joiner, &chain, 2);
    assert_eq!(submit_and_wait(&mut joiner, &chain, &next), Err(Rejection::NotHeard(1)));
    meet(&mut joiner, &chain, &chain.headers[1]);
    assert_eq!(submit(&mut joiner, &chain, next), Ok(()));
}

/// Nothing tells it from the proof that our own chain is a thief's.
#[test]
fn known_issue_a_stray_handover_that_a_peer_shows_once_its_date_has_come_halts_nothing() {
    let (mut joiner, chain) = with_a_trust_period();
    submit_real(&mut joiner, &chain, 2).unwrap();
    joiner.unix_ms = 1_900_000;
    let next = signed_again(&joiner, &chain, 3);
    submit(&mut joiner, &chain, next.clone()).unwrap();
    hear_of(&mut joiner, &chain, &handover_at(1_900_000, &chain));
    assert!(joiner.engine.chain().validators().equivocation().is_some());
    assert_eq!(joiner.store().head(), Some(next));
}

#[test]
fn a_draft_that_came_before_a_peer_was_heard_halts_nothing_though_it_or_the_real_block_is_a_handover()
 {
    for draft_is_handover in [false, true] {
        let (mut joiner, chain) = with_a_trust_period();
        joiner.config.named_peers = 1;
        come_back(&mut joiner, &chain);
        let mut pair = [chain.headers[2].clone(), handover_at(900_000, &chain)];
        if draft_is_handover {
            pair.reverse();
        }
        let [draft, real] = pair;
        assert!(submit_and_wait(&mut joiner, &chain, &draft).is_err());
        hear_of(&mut joiner, &chain, &real);
        assert!(submit_and_wait(&mut joiner, &chain, &draft).is_err());
        assert!(joiner.engine.chain().validators().equivocation().is_none());
        assert_eq!(submit(&mut joiner, &chain, real), Ok(()));
    }
}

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

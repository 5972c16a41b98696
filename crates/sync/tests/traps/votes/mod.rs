//! A node catches up before it confirms a block that nothing shows to be in the chain, and before it answers.

mod drafts;
mod handovers;
mod operator;
mod origins;
mod released;
mod tips;
mod witnesses;

use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{Header, Network, SecretKey, SignedHeader, TrustedHeader, address_of};
use larkspur_sync::{CatchUp, Engine, Event, Rejection, Submission, Voting};
use larkspur_wire::{Gossip, Have, Request, Response, Tip};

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

/// Has peer 5, which is complete and serves nothing, show `header`. It says that its chain ends there, if it is asked.
pub(crate) fn meet(joiner: &mut Joiner, chain: &Chain, header: &TrustedHeader) {
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![header.signed().clone()]));
    joiner.gossip(5, &COMPLETE);
    joiner.run_for(chain, A_WHILE, |it| it.show_tip(Tip::At(header.block_ref())));
}

/// Gives the operator's word.
pub(crate) fn go_on(
    joiner: &mut Joiner,
    chain: &Chain,
    number: u64,
) -> Result<Voting, Option<u64>> {
    let (sender, answer) = std::sync::mpsc::sync_channel(1);
    joiner.handle(Event::GoOn(number, sender));
    joiner.turn(chain, |_| false);
    answer.try_recv().unwrap()
}

/// Submits the block of `header` among peers that are at the node's own block, and answer at once.
fn submit_beside_a_follower(
    joiner: &mut Joiner,
    chain: &Chain,
    header: &TrustedHeader,
) -> Result<(), Rejection> {
    let parent = Vec::from_iter(joiner.store().head());
    submit_among(joiner, chain, header, |it| it.show_header(&parent))
}

/// Has that peer show `header`, and stop.
pub(crate) fn hear_of(joiner: &mut Joiner, chain: &Chain, header: &TrustedHeader) {
    meet(joiner, chain, header);
    joiner.disconnect(5);
}

/// How the node stands after a while among peers that are at its own block.
fn verdict_in_a_while(joiner: &mut Joiner, chain: &Chain) -> CatchUp {
    let own = Tip::At(joiner.store().head().unwrap().block_ref());
    joiner.run_for(chain, A_WHILE, |it| it.show_tip(own));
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

/// Gives the node a file that restarts the network from block `number`, and returns that file.
fn restart_from(joiner: &mut Joiner, chain: &Chain, number: usize) -> Network {
    let validators = chain.network.validators.clone();
    let network =
        chain.network.clone().restarted(&chain.headers[number], validators, joiner.unix_ms);
    joiner.config.network = network.clone().into();
    joiner.crash();
    joiner.turn(chain, |_| false);
    network
}

/// Has `peer` connect, and show a header 4 by validators that the node does not know.
fn show_unverifiable_header(joiner: &mut Joiner, chain: &Chain, peer: u64) {
    let header = Header { epoch: 2, ..**chain.head() };
    joiner.connect_quietly(peer);
    joiner.gossip(peer, &Gossip::Headers(vec![SignedHeader::sign(header, &[chain.validator])]));
    joiner.turn(chain, |_| false);
}

/// A node at block 1 that has been shown a second chain.
fn halted() -> (Joiner, Chain) {
    let (mut joiner, chain) = back_at_block_1(1);
    let rival = signed_again(&joiner, &chain, 1);
    meet(&mut joiner, &chain, &chain.sign(Header { parent: rival.hash(), ..*chain.headers[2] }));
    assert!(joiner.is_halted());
    (joiner, chain)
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
        come_back(&mut joiner, &chain);
        let new = signed_again(&joiner, &chain, 2);
        assert_eq!(submit_and_wait(&mut joiner, &chain, &new), Err(Rejection::NotHeard(1)));
        if is_told_by_operator {
            assert_eq!(go_on(&mut joiner, &chain, 0), Err(Some(1)));
            assert_eq!(submit_and_wait(&mut joiner, &chain, &new), Err(Rejection::NotHeard(1)));
            assert_eq!(go_on(&mut joiner, &chain, 1), Ok(Voting::OperatorsWord));
        } else {
            meet(&mut joiner, &chain, &chain.headers[1]);
        }
        let new = signed_again(&joiner, &chain, 2);
        assert_eq!(submit_beside_a_follower(&mut joiner, &chain, &new), Ok(()));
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
fn a_higher_header_bars_a_vote_however_old_it_is_unless_it_is_from_the_future() {
    for (timestamp_ms, verdict) in [(0, CatchUp::Behind(4)), (900_000, CatchUp::CaughtUp)] {
        let (mut joiner, mut chain) = left_behind();
        date(&mut chain, &[100_000, 200_000]);
        joiner.unix_ms = 200_000;
        submit_real(&mut joiner, &chain, 1).unwrap();
        hear_of(&mut joiner, &chain, &chain.sign(Header { timestamp_ms, ..**chain.head() }));
        assert_eq!(joiner.engine.catch_up(), Some(verdict));
        assert_eq!(submit_real(&mut joiner, &chain, 2).is_ok(), verdict == CatchUp::CaughtUp);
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
    let handover = trusted(
        SignedHeader::unsigned(first, vec![address_of(&heir)]).signed_by(&[chain.validator]),
    );
    submit(&mut joiner, &chain, handover.clone()).unwrap();

    // The chain stands still, and the retired key dates its block long before the handover.
    joiner.unix_ms = 200_000;
    let retired = chain.sign(Header { parent: handover.hash(), ..*chain.headers[2] });
    assert_eq!(submit(&mut joiner, &chain, retired), Err(Rejection::OutOfOffice));
    let next = handover.child(joiner.unix_ms, chain.headers[2].root, &chain.blocks[2]);
    assert_eq!(
        submit(&mut joiner, &chain, trusted(SignedHeader::sign(next, &[heir]))),
        Err(Rejection::Halted)
    );
    assert_eq!(joiner.store().head(), Some(handover));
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

#[test]
fn a_node_that_is_far_behind_confirms_no_second_block_whatever_its_date() {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[1_000, 2_000, 3_000, 4_000]);
    joiner.unix_ms = 4_000;
    hear_of(&mut joiner, &chain, chain.head());
    come_back(&mut joiner, &chain);
    for timestamp_ms in [4_001, 1_500] {
        let second = chain.sign(Header { timestamp_ms, ..*chain.headers[1] });
        assert_eq!(submit_and_wait(&mut joiner, &chain, &second), Err(Rejection::Behind(4)));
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

#[test]
fn no_header_may_be_signed_between_a_pause_and_the_engines_next_step() {
    let (mut joiner, chain) = back_at_block_1(0);
    joiner.run_for(&chain, A_WHILE, |_| false);
    let refusal_after = |pause_ms| {
        let (gate, store) = (joiner.engine.chain(), joiner.store().reader());
        gate.head_for(larkspur_sync::Purpose::Sign, &store, joiner.unix_ms + pause_ms).err()
    };
    assert_eq!(refusal_after(0), None);
    assert_eq!(refusal_after(3_000), Some(larkspur_sync::Barred::NotHeard(1)));
}

//! Validators who begin again from an old disk. A node that is further on may have the only copy of what they had confirmed.

use std::time::Duration;

use larkspur_chain::{Distrust, Header, SignedHeader, TrustedHeader, address_of};
use larkspur_sync::CatchUp;
use larkspur_wire::Gossip;

use crate::blocks::{follow, left_behind, submit_real};
use crate::chain::Chain;
use crate::floor::{assert_keeps, date, meet_peer_at};
use crate::joiner::{Joiner, options};
use crate::losses::lose_the_block_log;
use crate::votes::hear_of;

const RESTARTS: [fn(&mut Joiner); 3] = [|_| {}, Joiner::crash, restore_a_backup];

fn restore_a_backup(joiner: &mut Joiner) {
    joiner.restart(|disk| {
        lose_the_block_log(disk);
        disk.open_store(options()).unwrap()
    })
}

fn reported(joiner: &Joiner) -> Option<TrustedHeader> {
    joiner.engine.chain().equivocations().latest().map(|it| it.first.clone())
}

/// Shows a node at block 4 the second chain, which has got to block 2. Returns the block that it must keep.
fn go_back(joiner: &mut Joiner, chain: &mut Chain, restart: fn(&mut Joiner)) -> TrustedHeader {
    let last = chain.head().clone();
    joiner.unix_ms = 900_000;
    restart(joiner);
    date(chain, &[900_000; 4]);
    meet_peer_at(joiner, chain, 2);
    joiner.disconnect(5);
    assert_keeps(joiner, &last);
    assert_eq!(reported(joiner).as_ref(), Some(&last));
    last
}

#[test]
fn a_follower_keeps_its_blocks_when_the_validators_begin_again_from_an_old_disk() {
    for restart in RESTARTS {
        let (mut joiner, mut chain) = left_behind();
        (1..=4).for_each(|number| follow(&mut joiner, &chain, number));
        go_back(&mut joiner, &mut chain, restart);
    }
}

#[test]
fn a_follower_that_has_just_healed_keeps_its_block_when_the_validators_go_back() {
    for (restart, shown) in RESTARTS.into_iter().zip([3..=4, 4..=4, 4..=4]) {
        let (mut joiner, mut chain) = left_behind();
        let shown = chain.headers[shown].iter().map(|it| it.signed().clone());
        joiner.connect_quietly(6);
        joiner.gossip(6, &Gossip::Headers(shown.collect()));
        meet_peer_at(&mut joiner, &mut chain, 4);
        [5, 6].into_iter().for_each(|peer| joiner.disconnect(peer));
        go_back(&mut joiner, &mut chain, restart);
    }
}

#[test]
fn a_node_that_has_confirmed_the_first_chain_reports_the_second() {
    let (mut joiner, mut chain) = left_behind();
    (1..=4).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    go_back(&mut joiner, &mut chain, Joiner::crash);
}

#[test]
fn a_restored_follower_does_not_report_the_ancestor_of_its_misdated_block() {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[900_000, 900_000, 100_000, 100_000]);
    for number in 1..=4 {
        joiner.unix_ms = chain.headers[number].timestamp_ms;
        follow(&mut joiner, &chain, number);
    }
    joiner.unix_ms = 901_000;
    restore_a_backup(&mut joiner);
    meet_peer_at(&mut joiner, &mut chain, 2);
    assert_keeps(&joiner, chain.head());
    assert_eq!(reported(&joiner), None);
}

#[test]
fn a_follower_that_saw_the_validators_go_back_stops_when_their_second_chain_gets_as_far() {
    for shown in [4, 5, 6] {
        let (mut joiner, mut chain) = left_behind();
        (1..=4).for_each(|number| follow(&mut joiner, &chain, number));
        let last = go_back(&mut joiner, &mut chain, |_| {});
        (chain.unix_ms, chain.offers_blocks) = (900_000, true);
        chain.change_every(5);
        chain.change_every(7);
        joiner.connect_quietly(6);
        let blocks = Some(1..=shown);
        joiner.gossip(6, &Gossip::Holding { roots: None, blocks, state_bytes: None });
        for number in [shown, 6] {
            meet_peer_at(&mut joiner, &mut chain, number);
            assert_keeps(&joiner, &last);
            let distrust = joiner.engine.chain().distrust(joiner.unix_ms);
            assert!(matches!(distrust, Some(Distrust::Equivocated(_))), "{shown}");
            joiner.validators = Some(joiner.engine.chain().validators().to_record());
            joiner.crash();
        }
    }
}

/// All were refused for their dates, and anybody can show them.
#[test]
fn strays_do_not_pass_for_a_second_chain() {
    let (mut joiner, mut chain) = left_behind();
    (1..=4).for_each(|number| follow(&mut joiner, &chain, number));
    (joiner.unix_ms, chain.unix_ms) = (900_000, 900_000);
    for (number, timestamp_ms) in [(2, 900_000), (4, 1), (4, 900_001), (4, 2_000_000)] {
        hear_of(
            &mut joiner,
            &chain,
            &chain.sign(Header { timestamp_ms, ..*chain.headers[number] }),
        );
    }
    chain.change_every(5);
    meet_peer_at(&mut joiner, &mut chain, 5);
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
}

#[test]
fn a_header_with_a_made_up_number_is_given_up_when_the_chain_goes_on_below_it() {
    let (mut joiner, mut chain) = left_behind();
    let stray = chain.sign(Header { number: 5_000, ..*chain.headers[0] });
    hear_of(&mut joiner, &chain, &stray);
    joiner.run(&chain, |_| true, |joiner| joiner.store().head().as_ref() == Some(&stray));
    joiner.unix_ms = 900_000;
    date(&mut chain, &[900_000; 2]);
    meet_peer_at(&mut joiner, &mut chain, 2);
    assert_eq!(joiner.synced_at().as_ref(), Some(&chain.headers[2]));
}

/// It takes its own chain for the loser of two headers, or sees no link between the two at all.
#[test]
fn known_issue_a_follower_that_was_away_until_the_second_chain_was_longer_keeps_its_blocks() {
    let (mut joiner, mut chain) = left_behind();
    (1..=3).for_each(|number| follow(&mut joiner, &chain, number));
    joiner.unix_ms = 900_000;
    date(&mut chain, &[900_000; 4]);
    meet_peer_at(&mut joiner, &mut chain, 4);
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
    assert!(reported(&joiner).is_some());
}

/// A header with a made-up number looks the same. Peers show four headers if they have them.
#[test]
fn known_issue_a_follower_that_was_shown_no_parent_of_its_block_keeps_it_when_validators_go_back() {
    let (mut joiner, mut chain) = left_behind();
    meet_peer_at(&mut joiner, &mut chain, 4);
    joiner.disconnect(5);
    joiner.unix_ms = 900_000;
    date(&mut chain, &[900_000; 2]);
    meet_peer_at(&mut joiner, &mut chain, 2);
    assert_eq!(joiner.synced_at().as_ref(), Some(&chain.headers[2]));
}

/// Nothing links the head to the base, or parts it from that.
#[test]
fn known_issue_a_follower_that_saw_the_validators_go_back_does_not_heal_to_their_second_chain() {
    let (mut joiner, mut chain) = left_behind();
    (1..=4).for_each(|number| follow(&mut joiner, &chain, number));
    go_back(&mut joiner, &mut chain, |_| {});
    chain.unix_ms = 900_000;
    chain.change_every(5);
    chain.change_every(7);
    meet_peer_at(&mut joiner, &mut chain, 6);
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
    assert!(reported(&joiner).is_some());
}

/// Its base then counts as a misdated header by retired validators.
#[test]
fn known_issue_a_handover_in_the_second_chain_does_not_cost_a_follower_its_block() {
    let (mut joiner, mut chain) = left_behind();
    chain.network.trust_period = Some(Duration::from_secs(1_000_000));
    joiner.config.network = chain.network.clone().into();
    joiner.crash();
    (1..=4).for_each(|number| follow(&mut joiner, &chain, number));
    let last = go_back(&mut joiner, &mut chain, |_| {});
    assert!(!joiner.engine.chain().is_abandoned(&last));
    let heirs = vec![address_of(&chain.validator)];
    let signed = SignedHeader::sign_handover(*chain.headers[3], heirs, &[chain.validator]);
    hear_of(&mut joiner, &chain, &chain.network.trust(signed).unwrap());
    assert!(joiner.engine.chain().is_abandoned(&last));
}

/// The first chain's head is dated before its base, and so counts as misdated.
#[test]
fn known_issue_a_node_that_has_begun_a_second_chain_is_behind_a_peer_with_the_first() {
    let (mut joiner, mut chain) = left_behind();
    joiner.unix_ms = 900_000;
    date(&mut chain, &[900_000]);
    submit_real(&mut joiner, &chain, 1).unwrap();
    joiner.config.named_peers = 1;
    joiner.unix_ms = 1_000_000;
    joiner.crash();
    meet_peer_at(&mut joiner, &mut chain, 4);
    assert_eq!(joiner.engine.catch_up(), Some(CatchUp::CaughtUp));
}

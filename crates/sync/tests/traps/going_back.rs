//! Validators who begin again from an old disk. A node that is further on may have the only copy of what they had confirmed.

use std::sync::Arc;
use std::time::Duration;

use larkspur_chain::{Epoch, Header, Network, SignedHeader, TrustedHeader, address_of};
use larkspur_sync::{CatchUp, Rejection};
use larkspur_wire::{Gossip, Request, Response};

use crate::blocks::{follow, left_behind, submit, submit_real};
use crate::chain::Chain;
use crate::floor::{assert_keeps, date, meet_peer_at};
use crate::joiner::{Exchange, Joiner, options};
use crate::losses::lose_the_block_log;
use crate::votes::hear_of;

const RESTARTS: [fn(&mut Joiner); 3] = [|_| {}, Joiner::crash, restore_a_backup];

/// The time of the second chain.
pub(crate) const LATER_MS: u64 = 900_000;

fn restore_a_backup(joiner: &mut Joiner) {
    joiner.restart(|disk| {
        lose_the_block_log(disk);
        disk.open_store(options()).unwrap()
    })
}

/// A node that has followed or confirmed the blocks up to `last`.
pub(crate) fn at_block(last: usize, has_confirmed: bool) -> (Joiner, Chain) {
    let (mut joiner, chain) = left_behind();
    for number in 1..=last {
        match has_confirmed {
            true => submit_real(&mut joiner, &chain, number).unwrap(),
            false => follow(&mut joiner, &chain, number),
        }
    }
    (joiner, chain)
}

/// Has the validators sign blocks 1 to 4 again, `later_ms` after the first time, and go on to block 12.
pub(crate) fn sign_a_second_chain(joiner: &mut Joiner, chain: &mut Chain, later_ms: u64) {
    date(chain, &[later_ms; 4]);
    (joiner.unix_ms, chain.unix_ms) = (later_ms, later_ms);
    (5..=12).for_each(|step| chain.change_every(step));
}

/// It keeps `last` and its proof over a restart, reads and confirms nothing, and shows the proof to a new peer.
pub(crate) fn assert_halts_at(joiner: &mut Joiner, chain: &Chain, last: &TrustedHeader) {
    for _ in 0..2 {
        assert!(joiner.is_halted());
        assert_eq!((joiner.store().head().as_ref(), joiner.synced_at()), (Some(last), None));
        let block = &chain.blocks[last.number as usize + 1];
        let root = chain.headers[last.number as usize + 1].root;
        let next = chain.sign(last.child(joiner.unix_ms, root, block));
        assert_eq!(submit(joiner, chain, next), Err(Rejection::Halted));
        joiner.announced.clear();
        joiner.connect_quietly(9);
        joiner.turn(chain, |_| true);
        assert!(joiner.announced.contains(&(9, **last)));
        joiner.disconnect(9);
        joiner.crash_with_its_history();
    }
}

#[test]
fn a_node_halts_and_keeps_its_blocks_however_long_the_second_chain_is_and_whenever_it_began() {
    for (has_confirmed, offers_blocks) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        for (shown, later_ms) in [(2, LATER_MS), (4, 1), (5, LATER_MS), (12, 1), (12, LATER_MS)] {
            let (mut joiner, mut chain) = at_block(4, has_confirmed);
            let last = chain.head().clone();
            sign_a_second_chain(&mut joiner, &mut chain, later_ms);
            chain.offers_blocks = offers_blocks;
            joiner.connect_quietly(6);
            joiner.gossip(
                6,
                &Gossip::Holding { roots: None, blocks: Some(1..=shown), state_bytes: None },
            );
            meet_peer_at(&mut joiner, &mut chain, shown);
            assert_halts_at(&mut joiner, &chain, &last);
        }
    }
}

#[test]
fn a_node_that_has_restarted_or_been_restored_halts_at_a_second_chain() {
    for (restart, shown) in RESTARTS.into_iter().flat_map(|it| [(it, 4), (it, 12)]) {
        let (mut joiner, mut chain) = at_block(4, false);
        let last = chain.head().clone();
        sign_a_second_chain(&mut joiner, &mut chain, LATER_MS);
        restart(&mut joiner);
        meet_peer_at(&mut joiner, &mut chain, shown);
        assert_halts_at(&mut joiner, &chain, &last);
    }
}

#[test]
fn a_node_halts_at_a_second_chain_that_it_is_shown_while_its_store_opens() {
    for shown in [2, 4, 6] {
        let (mut joiner, mut chain) = at_block(4, true);
        let last = chain.head().clone();
        sign_a_second_chain(&mut joiner, &mut chain, LATER_MS);
        joiner.crash();
        joiner.connect_quietly(5);
        joiner.gossip(5, &Gossip::Headers(vec![chain.headers[shown].signed().clone()]));
        joiner.open_late();
        joiner.run_for(&chain, Duration::from_secs(1), |_| true);
        assert_halts_at(&mut joiner, &chain, &last);
    }
}

#[test]
fn a_follower_that_has_healed_to_its_block_halts_when_the_validators_go_back() {
    for restart in RESTARTS {
        let (mut joiner, mut chain) = left_behind();
        meet_peer_at(&mut joiner, &mut chain, 4);
        joiner.disconnect(5);
        let last = chain.head().clone();
        sign_a_second_chain(&mut joiner, &mut chain, LATER_MS);
        restart(&mut joiner);
        for shown in [2, 6] {
            meet_peer_at(&mut joiner, &mut chain, shown);
            joiner.disconnect(5);
            assert_keeps(&joiner, &last);
        }
        assert_halts_at(&mut joiner, &chain, &last);
    }
}

#[test]
fn a_handover_in_the_second_chain_halts_a_follower_and_does_not_cost_it_its_block() {
    for number in [1, 3, 5] {
        let (mut joiner, mut chain) = left_behind();
        chain.network.trust_period = Some(Duration::from_secs(1_000_000));
        joiner.config.network = chain.network.clone().into();
        joiner.crash();
        (1..=4).for_each(|number| follow(&mut joiner, &chain, number));
        let last = chain.head().clone();
        sign_a_second_chain(&mut joiner, &mut chain, LATER_MS);
        let heirs = vec![address_of(&chain.validator)];
        let signed =
            SignedHeader::unsigned(*chain.headers[number], heirs).signed_by(&[chain.validator]);
        hear_of(&mut joiner, &chain, &chain.network.trust(signed).unwrap());
        assert!(!joiner.engine.chain().is_abandoned(&last));
        assert_halts_at(&mut joiner, &chain, &last);
    }
}

#[test]
fn a_node_that_has_begun_a_second_chain_halts_beside_a_peer_with_the_first() {
    for unix_ms in [LATER_MS, 1_000_000] {
        let (mut joiner, mut chain) = left_behind();
        joiner.unix_ms = LATER_MS;
        let own = chain.sign(Header { timestamp_ms: LATER_MS, ..*chain.headers[1] });
        submit(&mut joiner, &chain, own.clone()).unwrap();
        joiner.unix_ms = unix_ms;
        joiner.crash();
        meet_peer_at(&mut joiner, &mut chain, 4);
        assert_ne!(joiner.engine.catch_up(), Some(CatchUp::CaughtUp));
        assert_halts_at(&mut joiner, &chain, &own);
    }
}

#[test]
fn the_operator_gives_up_the_block_that_is_named_and_no_other() {
    let (mut joiner, mut chain) = at_block(4, true);
    let (earlier, last) = (chain.headers[3].clone(), chain.head().clone());
    sign_a_second_chain(&mut joiner, &mut chain, LATER_MS);
    meet_peer_at(&mut joiner, &mut chain, 3);
    joiner.give_up(&earlier);
    assert_halts_at(&mut joiner, &chain, &last);

    joiner.give_up(&last);
    meet_peer_at(&mut joiner, &mut chain, 3);
    let second = chain.headers[3].clone();
    assert_eq!(joiner.synced_at().as_ref(), Some(&second));
    // A small disk must not cost it its root any more than before.
    assert!(joiner.store().has_confirmed());

    // The word stays in its settings while the validators go back again.
    joiner.crash_with_its_history();
    date(&mut chain, &[LATER_MS + 1; 6]);
    meet_peer_at(&mut joiner, &mut chain, 6);
    assert_halts_at(&mut joiner, &chain, &second);
}

/// Answers as a peer that has no header but the newest.
fn without_links(exchange: &mut Exchange) -> bool {
    if let Response::Ancestors(headers) = &mut exchange.response {
        headers.clear();
    }
    true
}

/// Connects peer 5, which holds the chain's newest root and shows only that header.
pub(crate) fn connect_at_head(joiner: &mut Joiner, chain: &Chain) {
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![chain.head().signed().clone()]));
    let roots = Some(chain.window.clone());
    joiner.gossip(5, &Gossip::Holding { roots, blocks: None, state_bytes: None });
}

#[test]
fn a_node_waits_at_a_gap_that_no_peer_fills_and_looks_for_other_peers() {
    let is_silent = |it: &mut Exchange| !matches!(it.request, Request::GetAncestors { .. });
    for has_confirmed in [false, true] {
        for send in [without_links, is_silent] {
            let (mut joiner, chain) = at_block(1, has_confirmed);
            connect_at_head(&mut joiner, &chain);
            joiner.run_for(&chain, Duration::from_secs(1), send);
            assert_keeps(&joiner, &chain.headers[1]);
            joiner.run_for(&chain, Duration::from_secs(15), send);
            assert_eq!(joiner.engine.report().unlinked_anchor, Some(chain.headers[1].block_ref()));
            assert_keeps(&joiner, &chain.headers[1]);
            assert!(joiner.needs_peers);
            joiner.connect(0);
            joiner.finish(&chain);
        }
    }
}

#[test]
fn only_a_follower_whose_trust_had_expired_before_its_new_network_file_crosses_a_gap() {
    for (has_confirmed, period_ms, crosses) in
        [(false, LATER_MS / 2, true), (true, LATER_MS / 2, false), (false, LATER_MS * 2, false)]
    {
        let (mut joiner, mut chain) = at_block(1, has_confirmed);
        (joiner.unix_ms, chain.unix_ms) = (LATER_MS, LATER_MS);
        chain.change_every(5);
        joiner.config.network = Arc::new(Network {
            trust_period: Some(Duration::from_millis(period_ms)),
            epoch: Some(Epoch { timestamp_ms: LATER_MS, ..chain.network.epoch() }),
            ..chain.network.clone()
        });
        joiner.crash();
        connect_at_head(&mut joiner, &chain);
        joiner.run_for(&chain, Duration::from_secs(15), without_links);
        assert_keeps(&joiner, &chain.headers[if crosses { 5 } else { 1 }]);
        assert_eq!(joiner.engine.report().unlinked_anchor.is_some(), !crosses);
    }
}

#[test]
fn no_gap_is_crossed_to_a_stale_header() {
    let (mut joiner, chain) = at_block(1, false);
    joiner.unix_ms = LATER_MS;
    connect_at_head(&mut joiner, &chain);
    joiner.run_for(&chain, Duration::from_secs(30), without_links);
    assert_keeps(&joiner, &chain.headers[1]);
}

#[test]
fn a_linked_descendant_is_preferred_to_a_higher_header_that_no_peer_links() {
    let (mut joiner, mut chain) = at_block(1, false);
    meet_peer_at(&mut joiner, &mut chain, 4);
    let stray = chain.sign(Header { number: 50, ..**chain.head() });
    chain.change_every(5);
    joiner.gossip(5, &Gossip::Headers(vec![chain.head().signed().clone(), stray.signed().clone()]));
    joiner.run_for(&chain, Duration::from_secs(30), |_| true);
    assert_keeps(&joiner, &chain.headers[4]);
    meet_peer_at(&mut joiner, &mut chain, 5);
    assert_keeps(&joiner, &chain.headers[5]);
}

#[test]
fn a_peer_cannot_lead_a_node_that_is_behind_onto_a_block_that_was_replaced() {
    let (mut joiner, mut chain) = at_block(1, false);
    chain.offers_blocks = true;
    let loser = chain.sign(Header { timestamp_ms: 1, ..*chain.headers[2] });
    joiner.connect_quietly(6);
    joiner.gossip(6, &Gossip::Headers(vec![chain.head().signed().clone()]));
    joiner.gossip(6, &Gossip::Holding { roots: None, blocks: Some(2..=2), state_bytes: None });
    joiner.run_for(&chain, Duration::from_secs(3), |exchange| {
        if let Request::GetBlocks { first: 2, .. } = exchange.request {
            exchange.response =
                Response::Blocks(vec![(loser.signed().clone(), chain.blocks[2].clone())]);
        }
        true
    });
    assert_keeps(&joiner, &chain.headers[1]);
    joiner.disconnect(6);
    joiner.connect(0);
    joiner.finish(&chain);
    assert!(!joiner.is_halted());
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
    assert_eq!(joiner.engine.chain().equivocations().count(), 0);
}

/// None has a child, and anybody can show them.
#[test]
fn strays_do_not_pass_for_a_second_chain() {
    let (mut joiner, mut chain) = at_block(4, false);
    (joiner.unix_ms, chain.unix_ms) = (900_000, 900_000);
    for (number, timestamp_ms) in [(2, 900_000), (4, 1), (4, 900_001), (4, 2_000_000)] {
        hear_of(
            &mut joiner,
            &chain,
            &chain.sign(Header { timestamp_ms, ..*chain.headers[number] }),
        );
        assert_keeps(&joiner, &chain.headers[4]);
    }
    chain.change_every(5);
    meet_peer_at(&mut joiner, &mut chain, 5);
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
}

#[test]
fn a_header_with_a_made_up_number_is_left_only_once_the_operator_gives_it_up() {
    let (mut joiner, mut chain) = left_behind();
    let stray = chain.sign(Header { number: 5_000, ..*chain.headers[0] });
    hear_of(&mut joiner, &chain, &stray);
    joiner.run(&chain, |_| true, |joiner| joiner.store().head().as_ref() == Some(&stray));
    joiner.unix_ms = 900_000;
    date(&mut chain, &[900_000; 2]);
    meet_peer_at(&mut joiner, &mut chain, 2);
    assert_eq!((joiner.store().head().as_ref(), joiner.synced_at()), (Some(&stray), None));
    joiner.give_up(&stray);
    meet_peer_at(&mut joiner, &mut chain, 2);
    assert_eq!(joiner.synced_at().as_ref(), Some(&chain.headers[2]));
}

#[test]
fn a_start_with_the_clock_past_the_trust_period_does_not_forget_the_confirmed_block() {
    let (mut joiner, mut chain) = left_behind();
    chain.network.trust_period = Some(Duration::from_secs(1_000));
    joiner.config.network = chain.network.clone().into();
    joiner.crash();
    submit_real(&mut joiner, &chain, 1).unwrap();
    joiner.unix_ms = 2_000_000;
    joiner.crash();
    joiner.connect_quietly(6);
    joiner.gossip(6, &Gossip::Holding { roots: Some(0..=0), blocks: None, state_bytes: None });
    joiner.turn(&chain, |_| false);
    joiner.unix_ms = 0;
    joiner.turn(&chain, |_| false);
    assert_eq!(joiner.engine.unshared_block(), Some(*chain.headers[1]));
    connect_at_head(&mut joiner, &chain);
    joiner.run_for(&chain, Duration::from_secs(30), without_links);
    assert_keeps(&joiner, &chain.headers[1]);
}

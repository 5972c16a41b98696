//! Peers that tell no lie which can be proven, and only waste our link or our time.

use std::time::Duration;

use alloy_primitives::{Address, B256};
use larkspur_chain::{Header, Signature, SignedHeader};
use larkspur_sync::{MAX_REPLY_DELAY, REPLY_TIMEOUT, Reputation};
use larkspur_trie::{Diff, Entry, Kind, Leaves, Tree};
use larkspur_wire::{Encoding, Gossip, Request, Response};

use crate::chain::{Chain, Contents, GIANT, LONG_VALUE, hashed};
use crate::joiner::{Exchange, Joiner, REQUEST_BYTES, TURN};

/// The floor of a peer's allowance over a minute, and the one answer that overdraws it.
const MAX_WASTE_BYTES: usize = 90_000;

fn received_from(joiner: &Joiner, peer: u64) -> usize {
    let answers = joiner.answered.iter().filter(|it| it.peer == peer);
    answers.map(|it| it.response.encode(it.id, it.encoding).payload.len()).sum()
}

#[test]
fn claims_of_unknown_validators_buy_few_answers_however_often_their_sender_comes_back() {
    let chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    let unknown = B256::repeat_byte(1);
    let claim = Header { number: 9, epoch: 5, handover: unknown, ..**chain.head() };
    let answer = |exchange: &mut Exchange| {
        if let Request::GetHandovers { first, .. } = exchange.request {
            exchange.response = Response::Handovers(vec![SignedHeader {
                header: Header { epoch: first, next_validators: unknown, ..claim },
                signatures: vec![Signature::repeat_byte(1); 100],
                next_validators: vec![Address::ZERO; 100],
            }]);
        }
        true
    };
    for _ in 0..60 {
        joiner.connect_quietly(2);
        joiner.gossip(2, &Gossip::Headers(vec![SignedHeader::sign(claim, &[])]));
        joiner.run_for(&chain, Duration::from_secs(1), answer);
        joiner.disconnect(2);
    }
    assert!((1..MAX_WASTE_BYTES).contains(&received_from(&joiner, 2)));
    assert!(!joiner.has_judged(Reputation::Liar));
}

/// Makes each diff of the account tree false, and too long to be kept and judged.
fn spoil_diffs(exchange: &mut Exchange) {
    let places = exchange.nodes_asked();
    let Response::TrieDiffs(diffs) = &mut exchange.response else { return };
    let account = larkspur_trie::Account {
        nonce: 1,
        balance: Default::default(),
        storage_root: hashed(1),
        code_hash: hashed(2),
    };
    // The first stays true, so that every answer is of some use.
    for (encoded, (tree, path)) in diffs.iter_mut().zip(places).skip(1).take(1) {
        let Ok(mut diff) = Diff::decode(tree.kind(), path, encoded) else { continue };
        let same = diff.0.iter().position(|(_, entry)| *entry == Entry::Same);
        let Some(same) = same.filter(|_| tree == Tree::Accounts) else { continue };
        for (_, (path, entry)) in diff.0.iter_mut().enumerate().filter(|(at, _)| *at != same) {
            let mut leaves = Leaves::default();
            for last in 0..8 {
                let mut key = *path.first_key();
                key[31] = last;
                leaves.push(key, &account.slim());
            }
            *entry = Entry::Leaves(leaves);
        }
        let spoilt = diff.encode(Kind::Account, path);
        if spoilt.len() > 2048 {
            *encoded = spoilt.into();
        }
    }
}

#[test]
fn a_peer_whose_diffs_fail_and_cannot_be_judged_is_soon_asked_for_no_more() {
    let more = (1000..9000).map(|number| (hashed(number), Contents::default()));
    let mut chain = Chain::with(|state| state.extend(more));
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    chain.change_every(20);
    let mut spoilt = 0;
    joiner.finish_with(&chain, |exchange| {
        if exchange.peer == 0 {
            spoil_diffs(exchange);
            spoilt += usize::from(exchange.response.bytes() > 2 * REQUEST_BYTES);
        }
        true
    });
    // Those that it had been asked for by the time that the first was verified: two pipelines.
    assert!((1..=24).contains(&spoilt), "{spoilt}");
    assert!(!joiner.has_judged(Reputation::Liar));
}

#[test]
fn an_only_peer_is_still_asked_whatever_it_has_wasted() {
    let more = (1000..9000).map(|number| (hashed(number), Contents::default()));
    let mut chain = Chain::with(|state| state.extend(more));
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    joiner.disconnect(1);
    chain.change_every(20);
    let start = joiner.now;
    joiner.finish_with(&chain, |exchange| {
        spoil_diffs(exchange);
        true
    });
    assert!(received_from(&joiner, 0) > MAX_WASTE_BYTES);
    assert!(joiner.now - start < Duration::from_secs(60), "{:?}", joiner.now - start);
}

#[test]
fn a_peer_that_trickles_is_useless_but_fifty_that_share_two_megabits_are_not() {
    // Every answer takes as long as it would at this many bytes a second.
    for (peers, rate, is_useless) in [(1, 1_000.0, true), (50, 5_000.0, false)] {
        let more = (1000..9000).map(|number| (hashed(number), Contents::default()));
        let chain = Chain::with(|state| state.extend(more));
        let mut joiner = Joiner::with(&chain, peers, |config| config.max_request_bytes = 16_000);
        let mut due = Vec::new();
        while joiner.store().head().is_none() && joiner.now < Duration::from_secs(60) {
            joiner.turn(&chain, |_| false);
            for exchange in std::mem::take(&mut joiner.withheld) {
                let time = Duration::from_secs_f64(exchange.response.bytes() as f64 / rate);
                due.push((joiner.now + time, exchange));
            }
            let now = joiner.now;
            due.extract_if(.., |(at, _)| *at <= now).for_each(|(_, it)| joiner.deliver(it));
        }
        assert_eq!(joiner.has_judged(Reputation::Useless), is_useless);
    }
}

#[test]
fn a_synced_node_looks_for_other_peers_while_its_headers_come_steadily_but_old() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    joiner.run_for(&chain, Duration::from_secs(1), |_| true);
    assert!(!joiner.needs_peers);

    joiner.unix_ms = 5 * chain.network.root_interval.as_millis() as u64;
    chain.change_every(100);
    joiner.finish(&chain);
    joiner.run_for(&chain, Duration::from_secs(1), |_| true);
    assert!(joiner.needs_peers);
}

#[test]
fn peers_that_offer_blocks_and_never_send_them_are_still_asked_for_a_heal() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    chain.change_every(10);
    joiner.turn(&chain, |_| true);
    let holding = Gossip::Holding {
        roots: Some(chain.window.clone()),
        blocks: Some(0..=9),
        state_bytes: None,
    };
    (0..2).for_each(|peer| joiner.gossip(peer, &holding));
    let start = joiner.now;
    joiner.finish_with(&chain, |exchange| !matches!(exchange.request, Request::GetBlocks { .. }));
    assert!(!joiner.withheld.is_empty());
    assert!(joiner.now - start < REPLY_TIMEOUT, "it waited for the blocks to time out");
}

#[test]
fn replies_that_our_own_outage_made_late_do_not_leave_a_join_to_a_peer_that_trickles() {
    const TRICKLER: u64 = 2;
    let slots = (0..40_000).map(|number| (hashed(number), LONG_VALUE));
    let chain = Chain::with(|state| state.get_mut(&GIANT).unwrap().slots.extend(slots));
    let mut joiner = Joiner::with(&chain, 3, |config| config.max_request_bytes = 40_000);
    joiner.run(&chain, |_| true, |joiner| joiner.received() > 300_000);
    joiner.run_for(&chain, Duration::from_secs(7), |_| false);

    // It alone owes nothing afterwards, and it answers just often enough to count as useful.
    for exchange in joiner.withheld.iter_mut().filter(|it| it.peer == TRICKLER) {
        exchange.response = Response::refusal(&exchange.request);
    }
    let start = joiner.now;
    while joiner.store().head().is_none() {
        std::mem::take(&mut joiner.withheld).into_iter().for_each(|late| joiner.deliver(late));
        joiner.run_for(&chain, Duration::from_secs(1), |exchange| exchange.peer != TRICKLER);
    }
    assert!(joiner.now - start <= Duration::from_secs(3), "{:?}", joiner.now - start);
}

#[test]
fn a_node_whose_own_root_is_stale_looks_for_peers_even_once_it_has_a_new_header() {
    let chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    joiner.unix_ms = 1_000_000;
    let newest = chain.sign(Header { number: 20, timestamp_ms: joiner.unix_ms, ..**chain.head() });
    joiner.gossip(0, &Gossip::Headers(vec![newest.signed().clone()]));
    joiner.turn(&chain, |_| false);
    assert!(joiner.needs_peers);
}

#[test]
fn the_engine_says_when_its_complete_root_is_stale() {
    let chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    assert!(!joiner.was_stale);
    joiner.unix_ms = 1_000_000;
    joiner.run_for(&chain, Duration::from_secs(1), |_| true);
    assert!(joiner.was_stale);
}

#[test]
fn a_peer_that_is_first_to_offer_a_block_and_sits_on_it_delays_it_no_longer_than_the_next_offer() {
    const SITTER: u64 = 5;
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    chain.offers_blocks = true;
    let is_at_head =
        |joiner: &Joiner, chain: &Chain| joiner.synced_at().as_ref() == Some(chain.head());
    let change = |chain: &mut Chain| {
        chain.change_slots(GIANT, |slots| slots.values_mut().for_each(|value| *value += 1));
    };
    change(&mut chain);
    joiner.run(&chain, |_| true, |joiner| is_at_head(joiner, &chain));

    change(&mut chain);
    joiner.claims.extend([(0, 0..=1), (1, 0..=1)]);
    joiner.connect(SITTER);
    joiner.run(&chain, |exchange| exchange.peer != SITTER, |joiner| !joiner.withheld.is_empty());
    joiner.claims.clear();
    (0..3).for_each(|_| joiner.turn(&chain, |exchange| exchange.peer != SITTER));
    assert!(is_at_head(&joiner, &chain));
    let is_blocks = |exchange: &&Exchange| matches!(exchange.request, Request::GetBlocks { .. });
    assert_eq!(joiner.answered.iter().filter(is_blocks).count(), 2, "one for each block");
}

#[test]
fn a_peer_that_claims_roots_which_nobody_has_signed_does_not_make_a_follower_heal() {
    const BOASTER: u64 = 5;
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    joiner.claims.extend([(0, 0..=0), (1, 0..=0)]);
    chain.change_every(40);
    joiner.connect_quietly(BOASTER);
    joiner.gossip(BOASTER, &Gossip::Headers(vec![chain.head().signed().clone()]));
    let claim = Gossip::Holding { roots: Some(0..=2), blocks: None, state_bytes: None };
    joiner.gossip(BOASTER, &claim);
    joiner.run_for(&chain, Duration::from_millis(1_500), |_| true);

    chain.offers_blocks = true;
    joiner.claims.clear();
    joiner.finish(&chain);
    assert!(!joiner.answered.iter().any(Exchange::is_nodes));
}

#[test]
fn a_peer_that_has_overdrawn_its_allowance_is_not_asked_for_the_blocks_that_it_offers() {
    const WASTER: u64 = 5;
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    chain.offers_blocks = true;
    let mut offer_next_block = |joiner: &mut Joiner, time: Duration| {
        let head = chain.head().number;
        joiner.claims.extend([(0, 0..=head), (1, 0..=head)]);
        chain.change_slots(GIANT, |slots| slots.values_mut().for_each(|value| *value += 1));
        joiner.run_for(&chain, TURN * 5, |exchange| exchange.peer != WASTER);
        joiner.claims.clear();
        for _ in 0..time.as_millis() / TURN.as_millis() {
            joiner.turn(&chain, |exchange| exchange.peer != WASTER);
        }
        assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
    };
    joiner.connect(WASTER);
    offer_next_block(&mut joiner, REPLY_TIMEOUT * 4 + MAX_REPLY_DELAY);

    // An answer whose request has been forgotten is never looked at, and so is all waste.
    let mut late = joiner.withheld.pop().expect("it was asked for the first block");
    late.response = Response::ByteCodes(vec![vec![0; 64 << 10].into()]);
    late.encoding = Encoding::Snap;
    joiner.deliver(late);
    offer_next_block(&mut joiner, Duration::from_secs(1));
    assert!(!joiner.has_judged(Reputation::Liar));
    assert_eq!(joiner.withheld.len(), 0);
}

/// A node that has been away for `blocks` blocks, all of which its peers offer.
fn back_after(blocks: usize) -> (Chain, Joiner) {
    let mut chain = Chain::new();
    chain.offers_blocks = true;
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    joiner.unix_ms = 20 * chain.network.root_interval.as_millis() as u64;
    (0..blocks).for_each(|_| chain.change_every(100));
    chain.window = 0..=blocks as u64;
    (chain, joiner)
}

#[test]
fn a_node_that_is_behind_asks_for_more_peers_only_while_it_is_not_waiting_for_its_own_writer() {
    let (chain, mut joiner) = back_after(3);
    joiner.disk_stalled = true;
    joiner.turn(&chain, |_| true);
    assert!(joiner.needs_peers);
    joiner.run_for(&chain, Duration::from_secs(2), |_| true);
    assert!(!joiner.needs_peers);
    assert!(joiner.engine.next_step_in() > larkspur_sync::TICK, "it has nothing to do");

    joiner.disk_stalled = false;
    joiner.finish(&chain);
    joiner.run_for(&chain, Duration::from_secs(2), |_| true);
    assert!(joiner.needs_peers, "its root is still stale");
}

#[test]
fn peers_that_feed_a_stale_node_one_block_at_a_time_do_not_keep_it_from_looking_for_others() {
    let (mut chain, mut joiner) = back_after(0);
    for _ in 0..10 {
        chain.change_every(100);
        for disk_stalled in [true, false] {
            joiner.disk_stalled = disk_stalled;
            joiner.run_for(&chain, Duration::from_millis(500), |_| true);
            assert!(joiner.needs_peers);
        }
    }
}

#[test]
fn a_node_whose_busy_writer_outlasts_its_peers_asks_for_others_soon_after_its_last_block() {
    let (mut chain, mut joiner) = back_after(20);
    joiner.disk_stalled = true;
    let apply_slowly = |joiner: &mut Joiner, chain: &Chain| {
        joiner.run_for(chain, Duration::from_secs(2), |_| true);
        joiner.do_one_disk_job(chain);
    };
    // It applies its backlog together, so only new blocks keep the writer busy.
    for _ in 0..8 {
        chain.change_every(100);
        chain.window = 0..=chain.head().number;
        apply_slowly(&mut joiner, &chain);
    }
    (0..2).for_each(|peer| joiner.disconnect(peer));
    assert!(!joiner.needs_peers);
    while joiner.store().head().is_some_and(|head| head.number < 28) {
        apply_slowly(&mut joiner, &chain);
    }
    joiner.run_for(&chain, Duration::from_millis(2_100), |_| true);
    assert!(joiner.needs_peers);

    joiner.disk_stalled = false;
    chain.change_every(100);
    joiner.connect(5);
    joiner.finish(&chain);
}

#[test]
fn peers_that_answer_truly_but_only_when_it_is_too_late_stop_neither_a_join_nor_a_follower() {
    const HONEST: u64 = 0;
    let mut chain = Chain::new();
    chain.offers_blocks = true;
    let mut joiner = Joiner::with(&chain, 12, |_| {});
    let mut late_answers = 0;
    for _ in 0..20 {
        let deadline = joiner.now + REPLY_TIMEOUT;
        while joiner.synced_at().as_ref() != Some(chain.head()) {
            assert!(joiner.now < deadline, "it is not at root {}", chain.head().number);
            joiner.turn(&chain, |exchange| exchange.peer == HONEST);
            // They answer whenever the honest peer has, and so has taken over from them.
            if !std::mem::take(&mut joiner.answered).is_empty() {
                joiner.run_for(&chain, Duration::from_millis(200), |it| it.peer == HONEST);
                late_answers += joiner.withheld.len();
                std::mem::take(&mut joiner.withheld).into_iter().for_each(|it| joiner.deliver(it));
                joiner.answered.clear();
            }
        }
        chain.change_every(10);
    }
    assert!(late_answers >= 11, "not all of them were asked");
}

#[test]
fn a_header_goes_on_at_once_with_its_block_and_else_after_half_an_interval_whatever_the_disk_does()
{
    const HEARER: u64 = 5;
    for (is_stalled, has_block) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut chain = Chain::new();
        let mut joiner = Joiner::synced(&chain, Encoding::Packed);
        joiner.connect_quietly(HEARER);
        joiner.turn(&chain, |_| true);
        (joiner.disk_stalled, chain.offers_blocks) = (is_stalled, has_block);
        chain.change_every(100);
        let (start, told) = (joiner.now, (HEARER, **chain.head()));
        joiner.run(&chain, |_| true, |joiner| joiner.announced.contains(&told));
        let delay = if has_block { Duration::ZERO } else { chain.network.root_interval / 2 };
        assert!(
            (delay..delay + TURN * 5).contains(&(joiner.now - start)),
            "{:?}",
            joiner.now - start
        );
    }
}

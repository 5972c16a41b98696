//! A node that has been away catches up, by old blocks or by a heal.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_wire::{Encoding, Gossip, Request, Response, WantedChunks};

use super::{
    Live, SECOND, WINDOW, back_after, bury, honest, is_synced, last, stopped_download, touch_small,
};
use crate::chain::{Chain, SMALL, State};
use crate::joiner::{Exchange, TURN};
use crate::lost_blocks::blocks_sent;

#[test]
fn a_node_that_is_catching_up_by_blocks_or_by_a_heal_asks_for_no_more_peers() {
    for seconds in [100, 140] {
        let mut live = back_after(seconds, 200);
        let is_for_links = |it: &Exchange| matches!(it.request, Request::GetAncestors { .. });
        live.run(5, |joiner| !joiner.answered.iter().all(is_for_links)).unwrap();
        live.turn();
        live.run(60, |joiner| joiner.needs_peers || is_synced(joiner)).unwrap();
        assert!(is_synced(&live.joiner), "it asked for peers, {seconds} roots behind");
    }
}

#[test]
fn a_node_whose_writer_is_the_limit_does_not_heal_from_a_peer_that_is_far_ahead() {
    let mut live = back_after(10, 100);
    live.connect(1, Box::new(|head| (last(WINDOW, head), None)));
    live.joiner.disk_stalled = true;
    for _ in 0..20 {
        live.wait(3);
        live.joiner.do_one_disk_job(&live.chain);
    }
    assert!(!live.joiner.answered.iter().any(Exchange::is_nodes));
}

#[test]
fn a_node_that_was_away_for_several_windows_catches_up_by_blocks_and_has_them_for_others() {
    for is_restarted in [false, true] {
        let mut live = back_after(300, 100);
        live.disconnect_all();
        let first = live.joiner.store().base().unwrap().number + 1;
        if is_restarted {
            live.joiner.crash();
        }
        live.connect(0, honest());
        (1..3)
            .for_each(|it| live.connect(it, Box::new(|head| (last(WINDOW, head), Some(0..=head)))));
        live.run(30, is_synced).unwrap();
        assert!(!live.joiner.answered.iter().any(Exchange::is_nodes));
        assert_eq!(
            blocks_sent(&live.joiner, first)[..290],
            live.chain.blocks[first as usize..][..290]
        );

        live.joiner.sent = Some(Vec::new());
        live.joiner.connect_quietly(9);
        live.turn();
        assert!(live.joiner.sent.iter().flatten().any(|(_, raw)| matches!(Gossip::decode(raw),
            Ok(Gossip::Holding { blocks: Some(blocks), .. }) if blocks.contains(&first))));
        let is_old = |first| {
            let request = Request::GetBlocks { first, count: 2, bytes: 1 << 20 };
            live.joiner.engine.chain().asks_for_old_blocks(&request.encode(0, Encoding::Packed))
        };
        assert_eq!([first, first + 290].map(is_old), [true, false]);
    }
}

#[test]
fn chunks_of_a_block_that_is_only_on_disk_are_served_and_hold_up_no_new_block() {
    let mut live = back_after(300, 100);
    let first = live.joiner.store().base().unwrap().number + 1;
    live.connect(1, Box::new(|head| (last(WINDOW, head), Some(0..=head))));
    live.connect(2, Box::new(|head| (last(WINDOW, head), Some(0..=head))));
    live.run(30, is_synced).unwrap();

    let served = live.joiner.engine.chain();
    let request = |number: u64, hash_of: u64| {
        let block_hash = live.chain.headers[hash_of as usize].block_hash;
        let indices = [0].into_iter().collect();
        let wanted = WantedChunks { number, block_hash, indices, with_list: false };
        Request::GetChunks { wanted, bytes: 1 << 20 }
    };
    for (number, is_on_disk) in [(first, true), (first + 290, false)] {
        let request = request(number, number);
        assert_eq!(served.answer(&request), Some(live.chain.answer(&request, Encoding::Packed)));
        assert_eq!(served.asks_for_old_blocks(&request.encode(0, Encoding::Packed)), is_on_disk);
    }
    assert!(served.answer(&request(first, first + 1)).unwrap().is_refusal());
}

#[test]
fn peers_that_offer_blocks_from_before_the_window_and_send_none_only_put_off_a_heal() {
    for liars in [1, 5] {
        let mut live = back_after(140, 100);
        for peer in 1..=liars {
            live.connect(peer, Box::new(|head| (last(WINDOW, head), Some(0..=head))));
        }
        let start = live.joiner.now;
        while !is_synced(&live.joiner) {
            assert!(live.joiner.now < start + SECOND * 15, "{liars} have kept it from healing");
            live.turn();
            live.on_the_way.retain(|(_, it)| it.peer == 0);
        }
    }
}

/// The honest peer offers the next block too, but cannot read it from its disk.
#[test]
fn a_peer_that_answers_for_an_old_block_with_its_header_alone_only_puts_off_a_heal() {
    let mut live = back_after(140, 100);
    live.disconnect_all();
    for peer in 0..2 {
        live.connect(peer, Box::new(|head| (last(WINDOW, head), Some(0..=head))));
    }
    let (start, next) = (live.joiner.now, live.joiner.store().base().unwrap().number + 1);
    while !is_synced(&live.joiner) {
        assert!(live.joiner.now < start + SECOND * 15, "it has not healed");
        live.turn();
        for (_, exchange) in &mut live.on_the_way {
            if matches!(exchange.request, Request::GetBlocks { first, .. } if first == next) {
                let header =
                    (live.chain.headers[next as usize].signed().clone(), Default::default());
                exchange.response = Response::Blocks(vec![header; exchange.peer as usize]);
            }
        }
    }
}

#[test]
fn a_download_that_was_stopped_for_longer_than_the_window_is_rolled_forward_by_old_blocks() {
    let mut live = stopped_download();
    let next = live.joiner.store().next_block().unwrap().number;
    live.joiner.config.max_request_bytes = 20_000;
    live.joiner.crash();
    live.wait(140);
    live.joiner.answered.clear();
    live.connect(0, Box::new(|head| (last(WINDOW, head), Some(0..=head))));
    live.run(200, is_synced).unwrap();
    let delivered = live.blocks_delivered();
    assert!((next..next + 140).all(|number| delivered.contains(&number)), "{delivered:?}");
}

#[test]
fn a_majority_that_hands_out_old_blocks_at_thrice_the_chains_pace_does_not_put_off_a_heal() {
    let mut live = back_after(140, 100);
    let start = live.chain.head().number;
    for peer in 1..4 {
        live.connect(
            peer,
            Box::new(move |head| (last(WINDOW, head), Some(0..=3 * (head - start + 1)))),
        );
    }
    assert!(live.run(6, is_synced).is_some());
}

#[test]
fn when_all_servers_turn_slow_at_once_a_heal_asks_no_more_than_three_for_the_same_nodes() {
    let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), 60, touch_small);
    (0..12).for_each(|peer| live.connect(peer, Box::new(|head| (last(WINDOW, head), None))));
    live.wait(20);
    let (mut delayed, mut copies) = (BTreeSet::new(), BTreeMap::<_, u32>::new());
    for _ in 0..3_000 / TURN.as_millis() {
        live.turn();
        for (due, exchange) in &mut live.on_the_way {
            if exchange.is_nodes() && delayed.insert(exchange.id) {
                *due += SECOND * 9 / 10;
                *copies.entry((exchange.request.root(), exchange.nodes_asked())).or_default() += 1;
            }
        }
    }
    assert_eq!(copies.into_values().max(), Some(3));
}

/// Three honest peers hold every root and block, and are slow only with their first answers. A fourth has no blocks,
/// begins a heal, and then drags it out. Too few blocks fit in memory to reach that heal's root.
#[test]
fn peers_are_not_spared_a_heal_for_the_sake_of_blocks_that_are_no_longer_fetched() {
    let edit = |state: &mut State| state.values_mut().take(100).for_each(|it| it.nonce += 1);
    let mut live = Live::new(Chain::with(|state| bury(state, SMALL)), 60, edit);
    live.connect(0, honest());
    live.run(60, is_synced).unwrap();
    live.disconnect_all();
    live.wait(20);
    live.joiner.config.saved_blocks_bytes = 3 * live.chain.blocks.last().unwrap().len();
    live.joiner.crash();
    (0..3).for_each(|peer| live.connect(peer, honest()));
    live.connect(3, Box::new(|head| (last(WINDOW, head), None)));
    let (start, mut delayed) = (live.joiner.now, BTreeSet::new());
    while !is_synced(&live.joiner) {
        assert!(live.joiner.now < start + SECOND * 15, "one peer has kept it syncing");
        live.turn();
        let is_healing = live.joiner.store().head().is_none();
        for (due, exchange) in &mut live.on_the_way {
            if exchange.peer != 3 {
                *due = (start + SECOND * 3).max(*due);
            } else if is_healing && delayed.insert(exchange.id) {
                *due += SECOND * 3;
            }
        }
    }
    assert!(!delayed.is_empty(), "no heal was begun");
}

/// How many blocks that had been applied are fetched again, if the first peer after a stop is `lag` roots behind.
fn blocks_fetched_again(lag: u64) -> usize {
    let mut live = stopped_download();
    let next = live.joiner.store().next_block().unwrap().number;
    live.joiner.answered.clear();

    live.connect(1, Box::new(move |head| (last(1, head - lag), None)));
    live.run(1, |joiner| !joiner.answered.is_empty());
    live.connect(0, honest());
    live.wait(30);
    live.blocks_delivered().into_iter().filter(|number| *number < next).count()
}

#[test]
fn a_first_peer_that_is_far_behind_costs_no_blocks_that_were_applied_before_a_crash() {
    assert_eq!(blocks_fetched_again(0), 0, "the control");
    assert_eq!(blocks_fetched_again(90), 0);
}

#[test]
fn peers_whose_first_request_is_for_blocks_that_never_come_are_soon_asked_for_the_heal() {
    let mut live = Live::new(Chain::new(), 20, touch_small);
    live.connect(0, honest());
    live.run(60, is_synced).unwrap();
    live.disconnect_all();
    live.wait(10);
    live.joiner.crash();
    // It has no headers for those blocks, and so takes them to be large.
    (0..2).for_each(|peer| live.connect(peer, honest()));
    let (start, head) = (live.joiner.now, live.chain.head().number);
    while live.joiner.store().head().is_none_or(|it| it.number < head) {
        assert!(live.joiner.now < start + SECOND * 10, "it has not healed");
        live.turn();
        live.on_the_way.retain(|(_, it)| !matches!(it.request, Request::GetBlocks { .. }));
    }
}

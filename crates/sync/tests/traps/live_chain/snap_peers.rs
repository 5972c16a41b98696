//! Peers that speak only snap/1, and so cannot say which roots they hold.

use std::time::Duration;

use larkspur_sync::Reputation;
use larkspur_wire::{Gossip, Response};

use super::{Live, SECOND, is_synced, last, touch_small};
use crate::chain::{Chain, Contents, SMALL, hashed};
use crate::joiner::{Exchange, Joiner, TURN};

/// Is shown an exchange in each turn, may change it and when it is due, and says whether it goes on.
type Answers = fn(&mut (Duration, Exchange), &Chain) -> bool;

/// The only peer with state speaks snap/1 alone, and has each root `lag` roots after the node hears of it.
/// Roots are 12 s apart. Returns how long the join takes.
fn join_from_a_snap_peer(lag: u64) -> Option<Duration> {
    let mut chain = Chain::new();
    chain.network.root_interval = SECOND * 12;
    (0..10).for_each(|_| chain.change(touch_small));
    let mut joiner = Joiner::with(&chain, 0, |_| {});
    joiner.connect_snap(0);
    joiner.connect_quietly(1);
    for _ in 0..300 {
        chain.unix_ms = joiner.unix_ms;
        chain.change(touch_small);
        let newest = chain.head().number - lag;
        chain.window = last(100, newest).unwrap();
        let headers = chain.headers.iter().rev().take(8).map(|header| header.signed().clone());
        joiner.gossip(1, &Gossip::Headers(headers.collect()));
        for _ in 0..12_000 / TURN.as_millis() {
            joiner.unix_ms += TURN.as_millis() as u64;
            joiner.turn(&chain, |_| true);
            if is_synced(&joiner) {
                println!("{lag} roots behind: synced after {:?}", joiner.now);
                return Some(joiner.now);
            }
        }
    }
    let refused = joiner.answered.iter().filter(|it| it.response.is_refusal()).count();
    println!("{lag} roots behind: {refused} of {} requests were refused", joiner.answered.len());
    None
}

#[test]
fn an_honest_snap_peer_that_is_two_roots_behind_is_enough() {
    assert!(join_from_a_snap_peer(0).is_some(), "the control");
    assert!(join_from_a_snap_peer(2).is_some(), "not synced after an hour");
}

#[test]
fn a_snap_peer_that_has_each_root_late_stays_useful_until_it_stops_getting_them() {
    let mut live = Live::new(Chain::new(), 20, touch_small);
    live.connect(0, Box::new(|_| (None, None)));
    live.joiner.connect_snap(1);
    live.run(60, is_synced).unwrap();
    let is_useless = |joiner: &Joiner| joiner.judged.contains(&(1, Reputation::Useless));
    live.state_lag = Box::new(|_| 2);
    assert_eq!(live.run(60, is_useless), None);
    assert!(is_synced(&live.joiner));

    let last = live.chain.head().number;
    live.state_lag = Box::new(move |head| head - last);
    assert!(live.run(60, is_useless).is_some());
}

/// Each block changes a few of 3,000 accounts, and the honest peer keeps four roots and no blocks. So the
/// first passes are lost, and the heal ends only if each follows soon on the last. A snap/1 peer, which
/// might always be about to get the pivot, has its exchanges passed to `answers`. Returns how long the join takes.
fn join_beside_a_snap_peer(answers: Option<Answers>) -> Option<Duration> {
    let chain = Chain::with(|state| {
        state.extend((1_000..4_000).map(|number| (hashed(number), Contents::default())));
    });
    let mut live = Live::new(chain, 400, |state| {
        touch_small(state);
        let first = state[&SMALL].nonce * 16;
        for number in first..first + 16 {
            state.get_mut(&hashed(1_000 + number % 3_000)).unwrap().nonce += 1;
        }
    });
    live.joiner.config.packed = false;
    live.joiner.config.max_request_bytes = 600;
    live.joiner.answers_per_turn = 1;
    live.joiner.crash();
    live.connect(0, Box::new(|head| (last(4, head), None)));
    if answers.is_some() {
        live.joiner.connect_snap(1);
    }
    while !is_synced(&live.joiner) {
        if live.joiner.now > SECOND * 600 {
            return None;
        }
        live.turn();
        let chain = &live.chain;
        live.on_the_way
            .retain_mut(|it| it.1.peer == 0 || answers.is_some_and(|send| send(it, chain)));
    }
    println!("synced after {:?}", live.joiner.now);
    Some(live.joiner.now)
}

#[test]
fn a_silent_snap_peer_cannot_have_every_pivot_wait_for_it() {
    assert!(join_beside_a_snap_peer(None).is_some(), "the control");
    assert!(join_beside_a_snap_peer(Some(|_, _| false)).is_some(), "not synced after ten minutes");
}

#[test]
fn a_snap_peer_that_refuses_everything_cannot_have_every_pivot_wait_for_it() {
    let refuse: Answers = |(_, exchange), _| {
        exchange.response = Response::refusal(&exchange.request);
        true
    };
    assert!(join_beside_a_snap_peer(Some(refuse)).is_some(), "not synced after ten minutes");
}

/// Holds each answer until its root is 18 roots old, and sends one trie node at a time.
fn tease((due, exchange): &mut (Duration, Exchange), chain: &Chain) -> bool {
    let header = chain.headers.iter().rfind(|it| Some(it.root) == exchange.request.root());
    if header.is_some_and(|it| chain.head().number < it.number + 18) {
        *due += TURN;
    }
    if let Response::TrieNodes(nodes) = &mut exchange.response {
        nodes.truncate(1);
    }
    true
}

#[test]
fn a_snap_peer_that_serves_a_little_of_each_pivot_late_cannot_have_every_pivot_wait_for_it() {
    assert!(join_beside_a_snap_peer(Some(tease)).is_some(), "not synced after ten minutes");
}

/// The times are virtual.
#[test]
#[should_panic = "the late peer has doubled the time"]
fn known_issue_that_peer_does_not_double_the_time_of_a_join() {
    let alone = join_beside_a_snap_peer(None).unwrap();
    let teased = join_beside_a_snap_peer(Some(tease)).unwrap();
    assert!(
        teased < (alone * 6).min(SECOND * 235),
        "it has become worse: {teased:?} against {alone:?}"
    );
    assert!(
        teased <= alone * 2,
        "the late peer has doubled the time: {teased:?} against {alone:?}"
    );
}

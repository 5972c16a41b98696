//! Who gets how much of a link that is full.

use std::time::Duration;

use larkspur_queue::{Class, Grant, SendQueue, Service, Unsent};
use larkspur_wire::Host;

use crate::link::{Link, Peer, peer};

const RATE: usize = 2_000_000;

/// Checks the percent that each of the first peers gets, both under a cap and at the rate that is found.
fn assert_shares(peers: &[Peer], givers: &[u64], expected: &[f64]) {
    for cap in [Some(RATE as u64), None] {
        let mut link = Link::new(RATE, cap, peers.to_vec());
        givers.iter().for_each(|peer| link.queue.handle_verified(*peer, link.now));
        link.run(30);
        let shares = link.run(20).shares;
        let is_near = shares.iter().zip(expected).all(|(got, due)| (got - due).abs() < 3.0);
        assert!(is_near, "{shares:?} under a cap of {cap:?}");
    }
}

#[test]
fn blocks_get_three_quarters_beside_nine_leeches() {
    let mut peers = vec![Peer { class: Class::Block, ..peer(0) }];
    peers.extend((1..10).map(peer));
    assert_shares(&peers, &[], &[75.0]);
}

#[test]
fn a_joiner_keeps_a_quarter_however_many_want_blocks() {
    let mut peers = vec![peer(0)];
    peers.extend((1..10).map(|n| Peer { class: Class::Block, dialled: true, ..peer(n) }));
    assert_shares(&peers, &[1, 2], &[25.0]);
}

#[test]
fn givers_and_dialled_peers_get_four_and_three_eighths_of_blocks_however_many_others_there_are() {
    let peers = (0..12).map(|n| Peer { class: Class::Block, dialled: n == 1, ..peer(n) });
    assert_shares(&Vec::from_iter(peers), &[0], &[50.0, 37.5]);
}

#[test]
fn with_state_only_giving_counts_and_dialled_leeches_do_not_go_before_a_joiner() {
    let peers = Vec::from_iter((0..12).map(|n| Peer { dialled: n > 0, ..peer(n) }));
    assert_shares(&peers, &[0], &[80.0]);
    assert_shares(&peers[..2], &[], &[50.0]);
}

#[test]
fn each_of_many_givers_goes_before_one_that_only_takes() {
    let peers = Vec::from_iter((0..9).map(peer));
    assert_shares(&peers, &Vec::from_iter(1..9), &[3.0, 12.0, 12.0]);
}

#[test]
fn an_answer_that_allows_busy_is_made_only_if_it_can_begin_soon_at_the_peers_share() {
    let piece = Unsent { writing: Some((Class::State, 100_000)), ..Unsent::default() };
    let has_room = |peers, service, allows_busy| {
        let mut link = Link::new(RATE, None, (0..peers).map(peer));
        link.run(10);
        link.queue.room(0, service, allows_busy).admits(&piece, true)
    };
    assert!(has_room(2, Service::State, true) && !has_room(20, Service::State, true));
    assert!(has_room(20, Service::State, false) && has_room(20, Service::Blocks, true));
}

#[test]
fn an_address_with_several_connections_gains_nothing_by_being_dialled() {
    let peers = [peer(0), Peer { dialled: true, ..peer(1) }, peer(1)];
    assert_shares(&peers, &[], &[50.0]);
}

#[test]
fn a_peer_that_has_stopped_giving_loses_its_rank() {
    let mut link = Link::new(RATE, Some(RATE as u64), [peer(0), peer(1)]);
    link.queue.handle_verified(0, link.now);
    assert!(link.run(120).shares[0] > 75.0);
    assert!(link.run(20).shares[0] < 53.0);
}

#[test]
fn a_joiner_gets_half_beside_thirty_leeches_of_another_subnet_or_host() {
    for (ip, message_bytes) in [([10, 0, 1, 1], 60_000), ([10, 0, 0, 2], 1000)] {
        let mut peers = vec![peer(0)];
        peers.extend(vec![Peer { ip, message_bytes, ..peer(1) }; 30]);
        assert_shares(&peers, &[], &[50.0]);
    }
}

#[test]
fn a_joiner_gets_its_share_of_a_fast_link_on_which_nothing_queues_for_long() {
    let near = |subnet| Peer { rtt: Duration::from_millis(1), ..peer(subnet) };
    let mut link = Link::new(60 * RATE, None, [0, 1, 1, 1, 1, 1, 1, 1, 1].map(near));
    let outcome = link.run(10);
    assert!(outcome.shares[0] > 35.0 && outcome.used() > 90.0, "{outcome:?}");
}

#[test]
fn a_crowd_on_one_address_has_the_whole_link_to_itself_in_equal_shares() {
    let outcome = Link::new(RATE, None, vec![peer(0); 31]).run(120);
    let is_equal = outcome.shares.iter().all(|share| (3.0..4.0).contains(share));
    assert!(is_equal && outcome.used() >= 99.0, "{outcome:?}");
}

#[test]
fn a_joiners_share_beside_thirty_leeches_leaves_none_of_the_link_idle() {
    let mut peers = vec![peer(0)];
    peers.extend(vec![peer(1); 30]);
    let outcome = Link::new(RATE, None, peers).run(120);
    assert!(outcome.shares[0] >= 40.0 && outcome.used() >= 99.0, "{outcome:?}");
}

#[test]
fn a_crowd_has_the_whole_link_beside_a_peer_that_never_reads() {
    let mut peers = vec![Peer { read_rate: 0, ..peer(0) }];
    peers.extend(vec![peer(1); 30]);
    assert!(Link::new(RATE, None, peers).run(60).used() > 93.0);
}

#[test]
fn a_block_to_a_peer_that_is_not_paced_yet_has_state_make_room() {
    let mut link = Link::new(RATE, None, (0..9).map(peer));
    link.run(10);
    link.queue.handle_connected(99, Host::of([10, 0, 99, 1].into()), false);
    link.queue.handle_ready(99, Class::Block, RATE * 3 / 4, link.now);
    let grant = link.queue.poll_grant(link.now).unwrap();
    link.queue.handle_blocked(99, grant.bytes);
    let [during, after] = [1, 2].map(|seconds| link.run(seconds).used());
    assert!(during < 50.0 && after > 90.0, "state had {during}% and then {after}%");
}

#[test]
fn a_control_message_is_granted_at_once_on_a_full_link() {
    let mut link = Link::new(RATE, None, (0..9).map(peer));
    link.run(10);
    link.queue.handle_connected(99, Host::of([10, 0, 0, 1].into()), false);
    link.queue.handle_ready(99, Class::Control, 5000, link.now);
    assert_eq!(link.queue.poll_grant(link.now), Some(Grant { peer: 99, bytes: 5000 }));
}

#[test]
fn a_flood_of_control_messages_stays_under_the_cap_and_starves_nobody() {
    let flood = Peer { class: Class::Control, message_bytes: 100, ..peer(1) };
    let outcome = Link::new(RATE, Some(RATE as u64 / 2), [peer(0), flood]).run(10);
    assert!(outcome.used() < 50.5 && outcome.shares[0] > 3.5, "{outcome:?}");
}

#[test]
fn only_the_first_copy_of_a_new_block_goes_before_state() {
    let mut queue = SendQueue::new(None);
    (0..2).for_each(|peer| queue.handle_connected(peer, Host::of([10, 0, 0, 1].into()), false));
    queue.handle_head(100);
    assert_eq!(queue.classify_blocks(0, [100]), Class::Block);
    assert_eq!(queue.classify_blocks(0, [100]), Class::State);
    assert_eq!(queue.classify_blocks(0, [98, 99]), Class::Block);
    assert_eq!(queue.classify_blocks(1, [100]), Class::Block);
    assert_eq!(queue.classify_blocks(1, 60..100), Class::State);
    assert_eq!(queue.classify_blocks(1, []), Class::State);
}

#[test]
fn replies_are_short_only_on_a_slow_link() {
    let max_reply_bytes = |rate| {
        let mut link = Link::new(rate, None, (0..4).map(peer));
        link.run(10);
        link.queue.max_reply_bytes(0)
    };
    assert!((1_700_000..2_300_000).contains(&max_reply_bytes(RATE)));
    assert_eq!(max_reply_bytes(100 * RATE), u64::MAX);
}

#[test]
fn an_idle_queue_sets_no_timer() {
    let mut queue = SendQueue::new(None);
    queue.handle_connected(0, Host::of([10, 0, 0, 1].into()), false);
    queue.handle_ready(0, Class::State, 1000, Duration::ZERO);
    assert!(queue.poll_grant(Duration::ZERO).is_some());
    queue.handle_timeout(queue.poll_timeout().unwrap(), |_| Default::default());
    assert_eq!(queue.poll_timeout(), None);
}

//! Whether the queue fills the link and leaves the modem empty.

use std::time::Duration;

use larkspur_queue::Class;

use crate::link::{Link, Peer, peer};

const RATE: usize = 2_000_000;

fn assert_full_and_quick(link: &mut Link, most_ms: u128) {
    let outcome = link.run(30);
    let is_good = outcome.used() > 93.0 && outcome.delay.as_millis() < most_ms;
    assert!(is_good, "{}% of {}: {outcome:?}", outcome.used(), link.rate);
}

/// Peers that make the link look full: by late acknowledgements, by reading slowly, and by not reading.
fn pretenders(subnet: u8) -> [Peer; 3] {
    [
        Peer { ack_delay: Duration::from_millis(300), ..peer(subnet) },
        Peer { read_rate: 30_000, ..peer(subnet) },
        Peer { read_rate: 0, ..peer(subnet) },
    ]
}

#[test]
fn the_rate_of_any_link_is_found_with_few_or_many_connections() {
    for (rate, most_ms) in [(125_000, 150), (RATE, 60), (12_500_000, 60)] {
        for count in [1, 8, 50] {
            let window_bytes = 2 * rate / usize::from(count);
            let peers = (0..count).map(|n| Peer { window_bytes, ..peer(n) });
            let mut link = Link::new(rate, None, peers);
            link.run(15);
            assert_full_and_quick(&mut link, most_ms);
        }
    }
}

#[test]
fn a_full_downlink_that_delays_every_acknowledgement_leaves_the_uplink_in_use() {
    for delay_ms in [0, 30, 70, 150, 400] {
        let ack_delay = Duration::from_millis(delay_ms);
        let peers = (0..30).map(|n| Peer { ack_delay, window_bytes: 100_000, ..peer(n) });
        let used = Link::new(3_750_000, None, peers).run(30).used();
        assert!(used > 95.0, "{used}% at {delay_ms} ms");
    }
}

#[test]
#[should_panic = "a block waits behind state"]
fn known_issue_such_a_downlink_leaves_the_modem_empty_for_blocks() {
    let ack_delay = Duration::from_millis(70);
    let mut link = Link::new(RATE, None, (0..8).map(|n| Peer { ack_delay, ..peer(n) }));
    link.run(10);
    let delay_ms = link.run(60).delay.as_millis();
    assert!(delay_ms < 1500, "it has become worse: {delay_ms} ms");
    assert!(delay_ms < 60, "a block waits behind state for {delay_ms} ms");
}

#[test]
fn blocks_that_take_many_seconds_are_paced_to_their_end() {
    let asker = |n| Peer { class: Class::Block, message_bytes: 4_000_000, ..peer(n) };
    let mut link = Link::new(RATE, None, (0..8).map(asker));
    link.run(10);
    assert_full_and_quick(&mut link, 60);
}

#[test]
fn a_rate_that_halves_and_doubles_is_followed() {
    let mut link = Link::new(RATE, None, (0..8).map(peer));
    for rate in [RATE, RATE / 2, RATE, 4 * RATE] {
        link.rate = rate;
        link.run(4);
        assert_full_and_quick(&mut link, 60);
    }
}

#[test]
fn a_link_that_keeps_up_is_never_limited() {
    let mut link = Link::new(100 * RATE, None, (0..4).map(peer));
    for _ in 0..5 {
        link.run(1);
        assert_eq!(link.queue.rate(), None);
    }
}

#[test]
fn no_number_of_slow_peers_keeps_one_quick_peer_from_the_rest_of_the_link() {
    for kind in 0..3 {
        for count in [1, 10] {
            let slow = (1..=count).map(|n| pretenders(n)[kind].clone());
            let mut link = Link::new(RATE, None, slow.chain([peer(0)]));
            link.run(10);
            assert_full_and_quick(&mut link, 60);
        }
    }
}

#[test]
fn peers_that_were_slow_while_they_were_alone_do_not_slow_the_next() {
    for pretender in pretenders(1) {
        for seconds in 1..8 {
            let mut link = Link::new(RATE, None, [pretender.clone()]);
            link.run(seconds);
            link.add(peer(0));
            let outcome = link.run(2);
            assert!(outcome.used() > 90.0, "after {seconds} s: {outcome:?}");
        }
    }
}

#[test]
fn a_crowd_is_not_held_to_the_trickle_that_idle_connections_took_before_it_came() {
    let idlers = [1, 1, 1, 1, 2].map(|n| Peer { read_rate: 1000, ..peer(n) });
    let mut link = Link::new(RATE, None, idlers);
    link.run(8);
    (0..4).for_each(|_| link.add(peer(3)));
    let outcome = link.run(10);
    assert!(outcome.used() > 90.0, "{outcome:?}");
}

#[test]
fn a_slow_peer_with_the_largest_share_does_not_talk_the_rate_down() {
    for pretender in pretenders(9) {
        let mut link = Link::new(RATE, None, (0..4).map(peer));
        link.run(10);
        link.add(Peer { class: Class::Block, ..pretender });
        let outcome = link.run(30);
        assert!(outcome.used() > 90.0, "{outcome:?}");
    }
}

#[test]
fn a_busy_peer_on_our_side_of_the_modem_does_not_hide_a_full_uplink() {
    let local = Peer { is_local: true, ..peer(0) };
    let mut link = Link::new(RATE, None, (1..5).map(peer).chain([local]));
    link.run(10);
    let outcome = link.run(10);
    assert!(outcome.used() > 99.0 && outcome.delay.as_millis() < 800, "{outcome:?}");
    assert!(outcome.delay.as_millis() < 60, "the modem is full");
}

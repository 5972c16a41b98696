//! What a peer may send unasked, and what becomes of one that sends more.

use std::time::Duration;

use larkspur_wire::Reputation::{Unknown, Useful};
use larkspur_wire::{Baseline, Host, PeerId};

use super::world::{STEP, World, contact};

/// A synced node with one useful peer, which is node 0. Each node has a subnet of its own.
fn world() -> World {
    let mut world = World::new(50, false);
    world.address = |n| n << 8;
    world.inbound(0).unwrap();
    pass(&mut world, 1);
    world
}

fn pass(world: &mut World, seconds: u32) {
    world.run(seconds, |n| Some(if n == 0 { Useful } else { Unknown }));
}

/// Returns whether the peer has kept its slot.
fn send(world: &mut World, peer: PeerId, bytes: usize) -> bool {
    world.manager.on_unasked(world.now, peer, bytes).is_ok()
}

#[test]
fn an_address_gains_nothing_by_leaving_before_it_is_dropped_or_by_new_keys() {
    for message_bytes in [30_000, 40_000] {
        let (mut world, mut sent) = (world(), 0);
        for key in 1..1000 {
            if let Ok(peer) = world.arrive(key, 7 << 8, true) {
                send(&mut world, peer, message_bytes);
                world.manager.closed(world.now, peer);
                sent += message_bytes;
            }
            pass(&mut world, 1);
        }
        let Baseline { burst_bytes, bytes_per_second } = Baseline::LEAST;
        let allowed = burst_bytes + message_bytes + 1000 * bytes_per_second;
        assert!((allowed / 2..=allowed).contains(&sent), "{sent}");
    }
}

#[test]
fn a_peer_is_dropped_only_for_what_it_has_sent_itself() {
    let mut world = world();
    let [honest, neighbour] = [1, 2].map(|n| world.arrive(n, 7 << 8, true).unwrap());
    let others: Vec<_> = (10..26).map(|n| world.inbound(n).unwrap()).collect();
    for peer in others.into_iter().chain([neighbour]) {
        assert!(!send(&mut world, peer, 90_000));
    }
    assert!(send(&mut world, honest, 30_000));
}

#[test]
fn every_header_may_be_announced_however_large_and_frequent_they_are() {
    let (mut world, header_bytes) = (world(), 23_000);
    world.manager.report_head(world.now, 1, header_bytes);
    let peer = world.inbound(1).unwrap();
    assert!(send(&mut world, peer, 4 * header_bytes));
    for number in 2..1000 {
        assert!(send(&mut world, peer, header_bytes + 200));
        world.manager.report_head(world.now, number, header_bytes);
    }
    assert!((0..1000).any(|_| !send(&mut world, peer, header_bytes)));
}

#[test]
fn only_a_peer_that_was_connected_meanwhile_may_announce_every_header_that_we_have_missed() {
    let (mut world, header_bytes) = (world(), 17_000);
    let old = world.inbound(1).unwrap();
    world.manager.report_head(world.now, 1, header_bytes);
    pass(&mut world, 9);
    let new = world.inbound(2).unwrap();
    world.manager.report_head(world.now, 91, header_bytes);
    let stays = [old, new].map(|peer| (0..90).all(|_| send(&mut world, peer, header_bytes)));
    assert_eq!(stays, [true, false]);
}

#[test]
fn a_peer_that_delivers_may_gossip_in_proportion() {
    let mut world = world();
    let peer = world.inbound(1).unwrap();
    for second in 1..100 {
        world.manager.report_delivered(world.now, peer, second * 1_000_000);
        assert!(send(&mut world, peer, 30_000));
        pass(&mut world, 1);
    }
    assert!((0..10).any(|_| !send(&mut world, peer, 30_000)));
}

#[test]
fn the_only_useful_peer_and_a_static_one_stay_whatever_they_send() {
    let mut world = world();
    world.manager.add_static(contact(1));
    pass(&mut world, 1);
    for peer in world.peers.keys().copied().collect::<Vec<_>>() {
        assert!((0..100).all(|_| send(&mut world, peer, 90_000)));
    }
    assert_eq!(world.connected(), [0, 1].into());
}

#[test]
fn a_peer_in_a_crash_loop_is_not_banned_for_its_greetings() {
    for header_bytes in [300, 23_000] {
        let mut world = world();
        world.manager.report_head(world.now, 1, header_bytes);
        for _ in 0..1000 {
            let peer = world.inbound(1).expect("it is banned");
            assert!(send(&mut world, peer, 4 * header_bytes + 300));
            world.manager.closed(world.now, peer);
            world.now += STEP;
        }
    }
}

#[test]
fn a_flood_in_the_shape_of_greetings_gains_only_a_few_a_second() {
    let (mut world, mut sent) = (world(), 0);
    for key in 0..10_000 {
        if let Ok(peer) = world.arrive(key + 1, (7 + key % 2) << 8, true) {
            send(&mut world, peer, 1000);
            world.manager.closed(world.now, peer);
            sent += 1000;
        }
        world.now += STEP / 25;
    }
    // In these 100 s each address may send 84 kB, and 880 greetings are free.
    assert!(sent < 2 * 85_000 + 880 * 1024, "{sent}");
}

#[test]
fn a_subnet_that_keeps_breaking_off_replies_is_forgiven_only_the_first_few_until_it_stops() {
    let mut world = world();
    let mut breaks_off = |host: u8, after_seconds| {
        world.now += Duration::from_secs(after_seconds);
        world.manager.forgives_broken_reply(world.now, Host::of([10, 0, 0, host].into()))
    };
    assert_eq!((0..200).filter(|host| breaks_off(*host, 10)).count(), 4);
    assert!(breaks_off(0, 180));
}

/// All addresses share the greetings that are forgiven, so a flood can use them up.
#[test]
#[should_panic = "the peer had to wait"]
fn known_issue_a_flood_of_connections_makes_a_peer_in_a_crash_loop_wait() {
    let mut world = world();
    let mut greet = |key, address| {
        world.now += STEP / 25;
        let Ok(peer) = world.arrive(key, address, true) else { return false };
        send(&mut world, peer, 1000);
        world.manager.closed(world.now, peer);
        true
    };
    let starts = Vec::from_iter((0..100).map(|round| {
        for subnet in (0..24).map(|n| 10 + (24 * round + n) % 240) {
            greet(2, subnet << 8);
        }
        greet(1, 1 << 8)
    }));
    let first_refusal = starts.iter().position(|is_admitted| !is_admitted);
    assert!(first_refusal.is_none_or(|start| start >= 30), "it has become worse");
    let waits_are_short = starts.windows(12).all(|three_seconds| three_seconds.contains(&true));
    assert!(waits_are_short, "it has become worse");
    assert_eq!(first_refusal, None, "the peer had to wait");
}

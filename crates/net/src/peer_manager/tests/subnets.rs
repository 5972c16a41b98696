//! What many identities on few addresses cannot do, and that honest nodes may share an address.

use std::ops::Range;

use larkspur_wire::Host;
use larkspur_wire::Reputation::{Liar, Unknown, Useful, Useless};

use super::world::{World, contact, discovered};
use crate::peer_manager::{Action, Discovered, Pool};

const HONEST: Range<u32> = 0..100;
const SYBILS: Range<u32> = 1000..1400;

/// Honest nodes have a subnet each, and the sybils share `SUBNETS`, each on a host of its own.
fn sybils_in<const SUBNETS: u32>(n: u32) -> u32 {
    if HONEST.contains(&n) { n << 8 } else { ((1000 + n % SUBNETS) << 8) + n / SUBNETS % 256 }
}

/// The honest nodes share one address, and every other node has a subnet of its own.
fn honest_on_one_address(n: u32) -> u32 {
    if HONEST.contains(&n) { 1 } else { n << 8 }
}

fn world(max_peers: usize, needs_peers: bool, address: fn(u32) -> u32) -> World {
    let mut world = World::new(max_peers, needs_peers);
    world.address = address;
    world
}

fn honest_peers(world: &World) -> usize {
    world.connected().range(HONEST).count()
}

#[test]
fn joiners_get_into_a_server_that_sybils_have_filled_and_are_not_rotated_out_by_them() {
    for address in [sybils_in::<3>, sybils_in::<48>] {
        let mut world = world(150, false, address);
        let knock = |world: &mut World| {
            let connected = world.connected();
            SYBILS.filter(|n| !connected.contains(n)).for_each(|n| _ = world.inbound(n));
            world.run(1, |n| Some(if HONEST.contains(&n) { Unknown } else { Useful }));
        };
        knock(&mut world);
        assert_eq!(world.connected().len(), 138);
        assert!((0..20).all(|n| world.inbound(n).is_ok()));
        (0..30).for_each(|_| knock(&mut world));
        assert_eq!(honest_peers(&world), 20);
    }
}

#[test]
fn joiners_get_in_and_stay_although_idle_sybils_have_more_subnets_than_there_are_slots() {
    let mut world = world(150, false, sybils_in::<400>);
    let knock = |world: &mut World| {
        let connected = world.connected();
        SYBILS.filter(|n| !connected.contains(n)).for_each(|n| _ = world.inbound(n));
        for (peer, _) in world.peers.iter().filter(|(_, n)| (10..20).contains(*n)) {
            world.manager.on_request(world.now, *peer);
        }
        world.run(1, |_| Some(Unknown));
    };
    // These were here first, and ask for nothing.
    assert!((0..10).all(|n| world.inbound(n).is_ok()));
    (0..40).for_each(|_| knock(&mut world));
    assert!((10..20).all(|n| world.inbound(n).is_ok()));
    (0..60).for_each(|_| knock(&mut world));
    assert_eq!(honest_peers(&world), 20);
}

#[test]
fn a_joiner_that_useful_sybils_have_filled_takes_on_every_honest_server_that_it_learns_of() {
    for address in [sybils_in::<1>, sybils_in::<24>] {
        let mut world = world(50, true, address);
        world.discover(0..12, true);
        world.discover(SYBILS, true);
        world.run(20, |n| Some(Useful).filter(|_| SYBILS.contains(&n)));
        assert_eq!((world.connected().len(), honest_peers(&world)), (50, 0));
        world.run(20, |_| Some(Useful));
        assert_eq!(honest_peers(&world), 12);
    }
}

#[test]
fn a_subnet_of_useless_servers_is_seldom_tried_and_cannot_displace_a_busy_honest_one() {
    let mut world = world(50, true, sybils_in::<3>);
    world.discover(SYBILS.chain(0..12), true);
    world.run(1, |n| Some(if n < 12 { Useful } else { Useless }));
    world.run(60, |n| Some(if n < 6 { Useful } else { Useless }));
    assert!((0..12).all(|n| world.dials_of(n) == 1));
    assert!(world.dials.len() <= 50 + 12);
}

#[test]
fn honest_servers_that_were_late_keep_their_slots_or_get_them_back_from_sybils_not_yet_judged() {
    let mut world = world(50, true, sybils_in::<3>);
    world.discover(SYBILS.chain(0..12), true);
    world.run(10, |n| {
        Some(if n == 0 {
            Useful
        } else if n < 12 {
            Useless
        } else {
            Unknown
        })
    });
    assert_eq!(honest_peers(&world), 12);

    world.run(5, |_| Some(Useless));
    world.run(20, |n| Some(if n < 12 { Useful } else { Unknown }));
    assert_eq!(honest_peers(&world), 12);
}

#[test]
fn a_liar_cannot_dial_us_again_because_our_other_peers_are_not_useful_yet() {
    let mut world = world(50, true, sybils_in::<1>);
    world.discover(0..3, true);
    world.run(1, |_| Some(Unknown));
    let liar = world.arrive(1000, 7 << 8, true).unwrap();
    world.manager.report_peer(world.now, liar, Liar);
    assert!(world.arrive(1001, 7 << 8, true).is_err());
}

#[test]
fn bad_peers_whose_records_name_another_subnet_do_not_get_that_one_banned() {
    let mut world = world(50, true, honest_on_one_address);
    world.discover(0..10, true);
    for n in 0..10 {
        let peer = world.arrive(n, 7 << 8, true).unwrap();
        world.manager.report_peer(world.now, peer, Liar);
        world.manager.closed(world.now, peer);
    }
    let (named, real) = (Host::of([0, 0, 0, 1].into()), Host::of([0, 0, 7, 0].into()));
    world.discover([1000], true);
    world.run(1, |n| Some(Useful).filter(|_| n == 1000));
    assert!(!world.manager.is_banned(world.now, named) && world.manager.is_banned(world.now, real));
}

#[test]
fn a_liar_waits_whatever_key_it_takes_and_soon_whatever_host_of_its_subnet() {
    let mut world = world(50, true, sybils_in::<1>);
    world.discover([0], true);
    world.run(1, |_| Some(Useful));
    let lie_from = |world: &mut World, n, host| {
        let peer = world.arrive(n, (7 << 8) + host, true).ok()?;
        world.manager.report_peer(world.now, peer, Liar);
        Some(())
    };
    assert_eq!(SYBILS.filter_map(|n| lie_from(&mut world, n, 1)).count(), 1);
    world.run(29, |_| Some(Useful));
    assert_eq!(SYBILS.filter_map(|n| lie_from(&mut world, n, n % 256)).count(), 3);
    world.run(1, |_| Some(Useful));
    assert!(lie_from(&mut world, 2000, 1).is_some());
}

#[test]
fn a_lie_does_not_shut_out_the_address_that_our_useful_peers_are_on() {
    let mut world = world(50, false, honest_on_one_address);
    world.discover(0..3, true);
    world.run(2, |n| Some(if n == 0 { Liar } else { Useful }));
    assert!((50..70).all(|n| world.inbound(n).is_ok()));
}

#[test]
fn records_of_nodes_that_never_answer_do_not_delay_the_dial_to_another_subnet() {
    let mut world = world(150, true, sybils_in::<1>);
    world.discover(SYBILS, true);
    world.manager.poll(world.now);
    world.discover([1], true);
    let actions = world.manager.poll(world.now);
    assert!(matches!(actions[..], [Action::Dial(dialled)] if dialled.key == contact(1).key));
}

#[test]
fn the_first_dials_go_to_as_many_subnets_as_there_are() {
    for (max_peers, needs_peers, honest) in [(50, true, 12), (150, false, 8)] {
        let mut world = world(max_peers, needs_peers, sybils_in::<3>);
        world.discover(SYBILS.chain(0..honest), true);
        world.run(1, |_| Some(Useful));
        let first = &world.dials[..world.manager.demand.size(Pool::Servers).most];
        assert!((0..honest).all(|n| first.contains(&n)));
    }
}

#[test]
fn a_synced_node_that_has_dialled_only_sybils_replaces_them_all() {
    let mut world = world(150, false, sybils_in::<1>);
    world.discover(SYBILS, true);
    world.run(20, |_| Some(Useful));
    world.discover(0..12, true);
    world.run(20, |_| Some(Useful));
    assert_eq!((world.connected().len(), honest_peers(&world)), (12, 12));
}

#[test]
fn a_node_that_falls_behind_takes_back_half_of_its_slots_from_useful_inbound_peers() {
    let mut world = world(30, false, sybils_in::<400>);
    assert_eq!(SYBILS.filter(|&n| world.inbound(n).is_ok()).count(), 20);
    world.run(1, |_| Some(Useful));
    world.manager.set_needs_peers(true);
    world.discover(HONEST, true);
    world.run(2, |_| Some(Useful));
    assert_eq!(honest_peers(&world), 15);
}

#[test]
fn peers_that_turn_useless_are_swapped_for_good_ones_even_if_each_has_a_subnet() {
    let mut world = world(50, true, sybils_in::<400>);
    world.rate = |n| Some(if HONEST.contains(&n) { 500_000 } else { 1000 });
    world.discover(SYBILS, true);
    world.run(1, |_| Some(Useful));
    world.discover(0..12, true);
    world.run(180, |n| Some(if HONEST.contains(&n) { Useful } else { Useless }));
    assert_eq!(honest_peers(&world), 12);
}

#[test]
fn of_equally_good_peers_one_is_swapped_now_and_then() {
    let mut world = world(10, true, sybils_in::<1>);
    world.rate = |n| Some(500_000 + u64::from(n));
    world.discover(HONEST, true);
    world.run(300, |_| Some(Useful));
    assert_eq!(world.dials.len(), 10 + 9);
}

#[test]
fn a_network_on_one_address_fills_every_slot_and_loses_peers_only_to_swaps() {
    let mut world = world(50, true, honest_on_one_address);
    world.discover(HONEST, true);
    world.run(60, |_| Some(Useful));
    assert_eq!((world.connected().len(), world.dials.len()), (50, 50 + 9));
}

#[test]
fn servers_on_one_address_yield_to_no_joiner_and_the_fastest_half_to_nobody() {
    let mut world = world(50, true, honest_on_one_address);
    world.rate = |n| Some(if HONEST.contains(&n) { 500_000 + u64::from(n) } else { 100_000 });
    world.discover(0..50, true);
    world.run(1, |_| Some(Useful));
    assert!(SYBILS.clone().all(|n| world.inbound(n).is_err()));
    world.discover(SYBILS, true);
    world.run(60, |_| Some(Useful));
    assert!((25..50).all(|n| world.connected().contains(&n) && world.dials_of(n) == 1));
}

#[test]
fn a_flood_of_records_from_few_subnets_does_not_make_us_forget_a_stranger() {
    let mut world = world(50, true, sybils_in::<24>);
    world.discover(0..12, true);
    world.now += super::STEP;
    world.discover(1000..4000, true);
    world.run(1, |_| Some(Useful));
    assert_eq!(honest_peers(&world), 12);
}

#[test]
fn the_peers_saved_for_the_next_run_are_of_as_many_subnets_as_possible() {
    let mut world = world(150, true, sybils_in::<3>);
    world.discover(SYBILS.chain(0..12), true);
    world.run(2, |n| Some(if HONEST.contains(&n) { Unknown } else { Useful }));
    let saved = world.manager.known_peers();
    assert!((0..12).all(|n| saved.contains(&n.to_string())));
}

#[test]
fn a_joiner_gets_in_and_stays_although_sybils_with_more_subnets_than_slots_keep_asking() {
    for reputation in [Unknown, Useful] {
        let mut world = world(30, false, sybils_in::<400>);
        // The sybils dial just before the joiner, so they win every race.
        let second = |world: &mut World| {
            world.peers.keys().for_each(|peer| world.manager.on_request(world.now, *peer));
            world.run(1, |n| Some(if HONEST.contains(&n) { Unknown } else { reputation }));
            let connected = world.connected();
            (1000..1060).filter(|n| !connected.contains(n)).for_each(|n| _ = world.inbound(n));
        };
        (0..100).for_each(|_| second(&mut world));
        let mut dial = |_| {
            (0..4).for_each(|_| second(&mut world));
            world.inbound(0).is_ok()
        };
        // Forty subnets are before it, and each takes two seconds.
        assert!((0..23).any(&mut dial), "it never gets in");
        // Fifteen slots are rotated, one every two seconds.
        (0..20).for_each(|_| second(&mut world));
        assert_eq!(honest_peers(&world), 1, "it does not stay");
    }
}

#[test]
fn sybils_that_queue_do_not_rotate_out_the_inbound_peer_that_brings_a_follower_its_blocks() {
    let mut world = world(30, false, |n| n << 8);
    world.rate = |n| (n == 0).then_some(1000);
    // It comes too late to be one of the seniors.
    (1000..1010).for_each(|n| _ = world.inbound(n));
    world.inbound(0).unwrap();
    for second in 0..300 {
        world.peers.keys().for_each(|peer| world.manager.on_request(world.now, *peer));
        world.run(1, |n| Some(if n == 0 { Useful } else { Unknown }));
        let connected = world.connected();
        assert!(connected.contains(&0), "it is gone after {second} s");
        (1000..1060).filter(|n| !connected.contains(n)).for_each(|n| _ = world.inbound(n));
    }
}

#[test]
fn a_joiner_does_not_wait_for_subnets_that_have_left_the_queue() {
    let mut world = world(30, false, |n| n << 8);
    let second = |world: &mut World| {
        world.peers.keys().for_each(|peer| world.manager.on_request(world.now, *peer));
        world.run(1, |_| Some(Unknown));
        let connected = world.connected();
        (1000..1060).filter(|n| !connected.contains(n)).for_each(|n| _ = world.inbound(n));
    };
    (0..100).for_each(|_| second(&mut world));
    // Each of these dials once.
    (2000..4000).for_each(|n| _ = world.inbound(n));
    let mut dial = |_| {
        (0..4).for_each(|_| second(&mut world));
        world.inbound(0).is_ok()
    };
    // They are gone in a minute, and then forty subnets are before it.
    assert!((0..15 + 23).any(&mut dial), "it still waits");
}

#[test]
fn a_record_that_names_another_address_than_its_peer_has_is_neither_passed_on_nor_saved() {
    let mut world = world(50, true, |n| n);
    for (n, from) in [(1, 1), (2, 7 << 8)] {
        world.arrive(n, from, true).unwrap();
        let relay = Some(Host::of(from.to_be_bytes().into()));
        world.manager.on_discovered(world.now, Discovered { relay, ..discovered(n) });
    }
    assert_eq!(world.manager.known_peers(), ["1"]);
}

#[test]
fn a_crowded_subnet_takes_the_slots_of_useless_servers_only_if_its_own_are_useful() {
    for (sybils, is_replaced) in [(Unknown, false), (Useful, true)] {
        let mut world = world(10, true, sybils_in::<1>);
        world.discover(SYBILS.chain(0..2), true);
        world.run(20, |n| Some([Useful, Useless].get(n as usize).copied().unwrap_or(sybils)));
        assert_eq!(world.dials.len() > 10, is_replaced);
    }
}

#[test]
fn a_joiner_swaps_no_useful_server_for_one_that_it_has_found_useless() {
    let mut world = world(4, true, |n| n << 8);
    world.discover([0], true);
    let behaviour = |n| Some(if n == 0 { Useless } else { Useful });
    world.run(1, behaviour);
    world.discover(1..5, true);
    world.run(120, behaviour);
    assert_eq!((world.connected(), world.dials.len()), ((1..5).collect(), 5));
}

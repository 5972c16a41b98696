//! A node that needs peers swaps one for another: who gets the slot, and who must not lose it.

use std::time::Duration;

use larkspur_wire::Host;
use larkspur_wire::Reputation::{Unknown, Useful, Useless};

use super::tenure::joiner;
use super::two_slots::beside_a_caller;
use super::world::{STEP, World, contact, discovered};
use crate::peer_manager::Action;
use crate::peer_manager::Discovered;

#[test]
fn a_joiner_whose_only_dialled_peer_is_protected_swaps_an_inbound_one() {
    let mut world = World::new(2, true);
    world.address = |n| n << 8;
    world.inbound(100).unwrap();
    world.discover([101], true);
    world.run(1, |_| Some(Useful));
    world.discover([0], true);
    world.run(30, |_| Some(Useful));
    assert!(world.connected().contains(&0));
}

#[test]
fn a_node_with_few_slots_that_has_fallen_behind_tries_ten_others_in_a_minute() {
    let mut world = World::new(3, false);
    world.discover(0..30, true);
    world.manager.set_needs_peers(true);
    world.run(65, |_| Some(Useful));
    assert_eq!(world.dials.len(), 3 + 10);
}

#[test]
fn a_node_that_has_fallen_behind_tries_again_a_server_that_it_once_found_useless() {
    let mut world = World::new(2, false);
    world.manager.set_needs_peers(true);
    world.discover([0], true);
    world.run(1, |_| Some(Useless));
    world.discover([1, 2], true);
    world.run(1, |n| Some(Useful).filter(|_| n > 0));
    assert!(!world.connected().contains(&0));
    let dials = world.dials_of(0);
    world.run(60, |_| Some(Useful));
    assert!(world.dials_of(0) > dials);
}

#[test]
fn a_follower_with_few_slots_keeps_the_only_peer_that_brings_it_blocks() {
    for (max_peers, seed) in [2, 3, 4].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut world = World::with_seed(max_peers, true, seed);
        world.address = |n| n << 8;
        world.rate = |n| Some(if n == 0 { 1000 } else { 0 });
        world.discover(0..max_peers as u32, true);
        world.run(2, |_| Some(Useful));
        world.discover(0..19, true);
        world.manager.set_needs_peers(false);
        world.run(600, |_| Some(Useful));
        assert!(world.connected().contains(&0) && world.dials_of(0) == 1, "{max_peers} slots");
    }
}

#[test]
fn a_peer_whose_header_ends_the_need_for_peers_is_not_dropped_before_it_can_deliver() {
    let mut world = World::new(2, false);
    world.address = |n| n << 8;
    world.rate = |n| Some(if n == 0 { 1000 } else { 0 });
    world.manager.set_needs_peers(true);
    world.discover([0, 1], true);
    world.run(10, |_| Some(Useful));
    world.discover([2], true);
    assert_eq!(world.manager.poll(world.now).len(), 1, "a swap is due");
    let newcomer = world.arrive(2, 2 << 8, false).unwrap();

    world.manager.set_needs_peers(false);
    world.manager.poll(world.now);
    world.now += STEP;
    world.manager.report_peer(world.now, newcomer, Useful);
    world.manager.report_delivered(world.now, newcomer, 1000);
    world.rate = |_| None;
    world.run(5, |_| Some(Useful));
    assert_eq!(beside_a_caller(&mut world), [2].into());
}

/// For how many seconds of an hour a follower is stale, if one of 19 servers is honest and the others pass on
/// nothing new, and so are never asked and never judged.
/// Roots are 2 s apart, so it needs peers after 6 s without the honest one, and is stale after 16.
fn stale_seconds(max_peers: usize) -> u32 {
    let mut world = World::with_seed(max_peers, true, 0);
    world.address = |n| n << 8;
    world.discover(0..19, true);
    let behaviour = |n| Some(if n == 18 { Useful } else { Unknown });
    while !world.connected().contains(&18) {
        world.run(1, behaviour);
    }
    let (mut without, mut stale) = (0, 0);
    for _ in 0..3600 {
        world.manager.set_needs_peers(without > 6);
        world.run(1, behaviour);
        without = if world.connected().contains(&18) { 0 } else { without + 1 };
        stale += u32::from(without > 16);
    }
    stale
}

#[test]
fn a_follower_with_two_slots_does_not_swap_its_only_useful_peer_for_a_silent_one() {
    assert_eq!(stale_seconds(150), 0, "the control");
    assert_eq!([2, 3, 4].map(stale_seconds), [0; 3]);
}

#[test]
fn a_useful_peer_that_was_lost_takes_no_slot_from_one_that_has_shown_its_worth() {
    let mut world = World::new(3, true);
    world.discover(0..3, true);
    world.run(2, |_| Some(Useful));
    world.discover([3], true);
    world.run(5, |n| Some(Useful).filter(|_| n != 0));
    world.run(10, |_| Some(Useful));
    assert_eq!(world.connected(), [1, 2, 3].into());
}

#[test]
fn a_far_server_gets_the_swap_that_it_was_dialled_for_though_a_near_one_has_answered_first() {
    let mut world = World::new(3, false);
    world.address = |n| n << 8;
    world.manager.set_needs_peers(true);
    world.discover(1..10, true);
    world.run(5, |_| Some(Useful));
    world.now += Duration::from_secs(5);
    let [Action::Dial(far)] = world.manager.poll(world.now)[..] else { panic!("a swap is due") };
    let (far, dials) = (u32::from(far.addr.port()), world.dials.len());

    world.run(2, |_| Some(Useful));
    assert_eq!(world.dials.len(), dials + 1, "a slow dial holds up no other");
    world.arrive(far, far << 8, false).unwrap();
    assert_eq!(world.connected().len(), 3);
}

/// A joiner that knows 200 servers, and the one of them that is last in its order.
fn joiner_and_its_last_server() -> (World, u32) {
    let world = joiner(200, 0);
    let place = |n: &u32| world.manager.order().place(Host::of((n << 8).to_be_bytes().into()));
    let last = (0..200).max_by_key(place).unwrap();
    (world, last)
}

#[test]
fn a_gang_that_has_all_the_first_places_does_not_keep_a_joiner_from_a_bootnode() {
    let (mut world, bootnode) = joiner_and_its_last_server();
    world.manager.add_bootnode(contact(bootnode).id());
    world.run(630, |_| Some(Useful));
    assert_eq!(world.dials_of(bootnode), 1);
}

#[test]
fn a_joiner_that_never_finishes_dials_even_the_last_server_in_its_order() {
    let (mut world, last) = joiner_and_its_last_server();
    // One swap in four is for those that were passed over, and a swap takes 6 s.
    world.run(600 + 200 * 4 * 6, |_| Some(Useful));
    assert!(world.dials_of(last) > 0);
}

#[test]
fn a_slow_dial_does_not_throw_out_a_server_that_was_dialled_before_it_and_has_just_come() {
    let mut world = World::new(2, false);
    world.address = |n| n << 8;
    world.manager.set_needs_peers(true);
    world.discover(1..10, true);
    world.run(5, |_| Some(Useful));
    world.now += Duration::from_secs(5);
    let [first, second] = [(); 2].map(|()| {
        let [Action::Dial(far)] = world.manager.poll(world.now)[..] else { panic!("no dial") };
        world.now += Duration::from_secs(1);
        u32::from(far.addr.port())
    });

    world.arrive(first, first << 8, false).unwrap();
    world.now += Duration::from_secs(1);
    world.arrive(second, second << 8, false).ok();
    assert!(world.connected().contains(&first));
}

#[test]
fn a_server_that_answered_too_late_for_one_swap_is_dialled_first_for_the_next() {
    let mut world = World::new(2, false);
    world.address = |n| n << 8;
    world.manager.set_needs_peers(true);
    world.discover(1..10, true);
    world.run(5, |_| Some(Useful));
    world.now += Duration::from_secs(5);
    let mut turned_away = None;
    for _ in 0..20 {
        let dialled = [(); 2].map(|()| {
            let actions = world.manager.poll(world.now);
            let Some(&Action::Dial(far)) = actions.last() else { panic!("no dial") };
            world.now += Duration::from_secs(1);
            u32::from(far.addr.port())
        });
        assert_eq!(dialled[0], turned_away.unwrap_or(dialled[0]));

        let peers = dialled.map(|n| {
            let peer = world.arrive(n, n << 8, false);
            world.manager.dial_ended(world.now, contact(n).id());
            peer
        });
        world.manager.report_peer(world.now, peers[0].unwrap(), Useful);
        assert!(peers[1].is_err());
        turned_away = Some(dialled[1]);
        world.now += Duration::from_secs(6);
    }
}

/// Each signs a record without state just before it answers, and one with state again afterwards.
#[test]
fn two_nodes_that_have_themselves_turned_away_cannot_keep_every_swap_from_the_others() {
    let mut world = World::new(2, false);
    world.address = |n| n << 8;
    world.manager.set_needs_peers(true);
    world.discover([1, 2], true);
    world.run(5, |_| Some(Useful));
    let mut sequence = 2;
    let mut sign = |world: &mut World, n: u32, holds_state| {
        sequence += 1;
        let mut record = Discovered { sequence, holds_state, ..discovered(n) };
        record.contact.addr.set_ip(std::net::Ipv4Addr::from(n << 8).into());
        world.manager.on_discovered(world.now, record);
    };
    world.now += Duration::from_secs(6);
    world.discover([3], true);
    for turn in 0..100 {
        let actions = world.manager.poll(world.now);
        let [Action::Dial(dialled)] = actions[..] else { panic!("{actions:?}") };
        let n = u32::from(dialled.addr.port());
        if n > 4 {
            return;
        }
        world.now += STEP;
        sign(&mut world, 7 - n, true);
        sign(&mut world, n, false);
        assert!(world.arrive(n, n << 8, false).is_err());
        world.manager.dial_ended(world.now, dialled.id());
        if turn == 1 {
            world.discover(5..20, true);
        }
    }
    panic!("no other server was dialled");
}

#[test]
fn a_gang_that_hands_an_inbound_slot_on_cannot_keep_it_from_a_server_that_we_dial() {
    let mut world = World::new(2, true);
    world.address = |n| n << 8;
    world.discover([1, 100], true);
    world.inbound(100).unwrap();
    world.run(1, |n| Some(if n == 1 { Useful } else { Unknown }));
    world.discover([2], true);
    world.now += Duration::from_secs(30);
    assert_eq!(world.manager.poll(world.now).len(), 1, "a swap is due");

    world.discover([101], true);
    world.inbound(101).unwrap();
    world.now += STEP;
    world.arrive(2, 2 << 8, false).unwrap();
    assert_eq!(world.connected(), [1, 2].into());
}

#[test]
fn a_joiner_whose_root_is_stale_swaps_as_often_as_a_node_that_has_fallen_behind() {
    let dials = |prepare: fn(&mut World)| {
        let mut world = World::new(4, true);
        world.address = |n| n << 8;
        prepare(&mut world);
        world.discover(1..8, true);
        world.run(120, |_| Some(Useful));
        world.dials.len()
    };
    let stale = dials(|world| world.manager.on_stale());
    assert_eq!(stale, dials(|world| world.manager.on_serving()));
    assert!(stale > 2 * dials(|_| {}));
}

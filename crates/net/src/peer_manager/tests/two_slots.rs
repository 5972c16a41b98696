//! A node that dials only one peer: whom it keeps, and in which order it tries the others.

use std::collections::BTreeSet;

use larkspur_wire::PeerId;
use larkspur_wire::Reputation::Useful;

use super::tenure::is_gang;
use super::world::{STEP, World};

/// A follower with two slots has had data from node 0. It needs peers for a moment, and gets node 1, which
/// delivers once. Returns the world and those two connections.
fn follower_with_a_newcomer() -> (World, [PeerId; 2]) {
    let mut world = World::new(2, false);
    world.address = |n| n << 8;
    world.discover([0], true);
    world.rate = |_| Some(10);
    world.run(60, |_| Some(Useful));
    world.rate = |_| None;
    world.discover([1], true);
    world.manager.set_needs_peers(true);
    world.run(1, |_| Some(Useful));
    let peers: [PeerId; 2] = Vec::from_iter(world.peers.keys().copied()).try_into().unwrap();
    world.manager.report_delivered(world.now, peers[1], 1000);
    world.manager.set_needs_peers(false);
    world.discover(2..20, true);
    (world, peers)
}

/// The peers that are left once a caller has been given a slot.
pub(super) fn beside_a_caller(world: &mut World) -> BTreeSet<u32> {
    world.inbound(100).unwrap();
    &world.connected() - &[100].into()
}

#[test]
fn a_second_server_stays_while_nobody_wants_its_slot() {
    let (mut world, _) = follower_with_a_newcomer();
    world.run(60, |_| Some(Useful));
    assert_eq!(world.connected().len(), 2);
}

#[test]
fn one_reply_does_not_win_a_newcomer_the_only_dialled_slot_from_a_peer_that_still_delivers() {
    let (mut world, [old, _]) = follower_with_a_newcomer();
    world.run(3, |_| Some(Useful));
    world.manager.report_delivered(world.now, old, 2000);
    world.run(60, |_| Some(Useful));
    assert_eq!(beside_a_caller(&mut world), [0].into());
}

#[test]
fn a_peer_that_still_delivers_gives_way_to_a_newcomer_that_keeps_being_last_to() {
    let (mut world, peers) = follower_with_a_newcomer();
    for turn in 0..10 {
        assert!(turn > 8 || world.connected().len() == 2);
        world.manager.report_delivered(world.now, peers[0], 2000 + turn);
        world.manager.report_delivered(world.now + STEP, peers[1], 2000 + turn);
        world.run(1, |_| Some(Useful));
    }
    assert_eq!(beside_a_caller(&mut world), [1].into());
}

/// A node with two slots that is behind, and knows of 44 subnets whose servers all seem useful.
fn behind_among_44(seed: u64) -> World {
    let mut world = World::with_seed(2, false, seed);
    world.address = |n| ((n % 44) << 8) + n / 44;
    world.manager.set_needs_peers(true);
    world.discover(0..44, true);
    world
}

#[test]
fn a_node_that_is_behind_tries_every_subnet_in_one_round_however_many_keys_a_gang_makes() {
    for seed in 0..5 {
        let mut world = behind_among_44(seed);
        // A dial takes 6 s, and those of the first minute may go to a subnet again.
        for made in 1..=44 + 10 {
            world.discover((0..44).filter(|n| is_gang(*n)).take(5).map(|n| n + 44 * made), true);
            world.run(6, |_| Some(Useful));
        }
        let subnets: BTreeSet<_> = world.dials.iter().map(|n| n % 44).collect();
        assert_eq!(subnets.len(), 44, "seed {seed}");
    }
}

#[test]
fn a_restart_does_not_begin_that_round_anew() {
    let (mut subnets, mut saved) = (BTreeSet::new(), Vec::new());
    for start in 0..5 {
        let mut world = behind_among_44(start);
        world.manager.set_tried_subnets(&saved);
        world.run(66, |_| Some(Useful));
        saved = world.manager.tried_subnets();
        let mut peers = world.manager.table.connections();
        assert!(peers.all(|(_, it)| !saved.contains(&it.host.subnet())));
        subnets.extend(world.dials.clone());
    }
    assert_eq!(subnets.len(), 44);
}

#[test]
fn a_gang_with_ever_new_subnets_does_not_get_the_turns_of_those_that_have_waited() {
    let mut world = behind_among_44(0);
    world.run(60, |_| Some(Useful));
    world.address = |n| n << 8;
    for new in 100..130 {
        world.discover([new], true);
        world.run(6, |_| Some(Useful));
    }
    assert!(world.dials.iter().all(|n| *n < 44));
}

#[test]
fn a_gang_that_is_heard_of_first_does_not_get_all_the_dials_of_a_node_that_is_behind() {
    for (slots, gang, honest) in [(2, 90, 180), (50, 90, 180), (4, 30, 60)] {
        for seed in 0..5 {
            let mut world = World::with_seed(slots, false, seed);
            world.address = |n| n << 8;
            world.manager.set_needs_peers(true);
            world.discover(0..gang, true);
            world.run(61, |_| Some(Useful));
            world.discover(100..100 + honest, true);
            world.run(60, |_| Some(Useful));
            assert!(world.dials.iter().any(|n| *n >= 100), "{slots} slots, seed {seed}");
        }
    }
}

/// The only honest peer may be in the last.
#[test]
#[should_panic = "it takes minutes"]
fn known_issue_a_node_with_two_slots_tries_44_subnets_within_a_minute() {
    let mut world = behind_among_44(0);
    let tried = [60, 300].map(|seconds| {
        world.run(seconds, |_| Some(Useful));
        BTreeSet::from_iter(&world.dials).len()
    });
    assert_eq!(tried[1], 44, "it has become worse");
    assert_eq!(tried[0], 44, "it takes minutes");
}

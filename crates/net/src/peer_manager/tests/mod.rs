//! The peer manager's promises, in virtual time. Here all nodes but a few share one subnet.

mod allowance;
mod crowds;
mod subnets;
mod swaps;
mod tenure;
mod two_slots;
mod world;

use std::collections::BTreeSet;

use larkspur_wire::Reputation::{Liar, Unknown, Useful, Useless};
use proptest::prelude::*;

use self::world::{STEP, World, contact, discovered};
use super::*;
use crate::census::MAX_NODES;

#[test]
fn a_joiner_dials_for_every_slot_at_once() {
    let mut world = World::new(50, true);
    world.discover(0..80, true);
    assert_eq!(world.manager.poll(world.now).len(), 50);
    assert_eq!(world.manager.poll(world.now), []);
}

#[test]
fn a_node_that_filled_its_slots_while_the_chain_stalled_soon_has_room_again() {
    let mut world = World::new(100, true);
    world.discover(0..100, true);
    world.run(2, |_| Some(Useful));
    world.manager.set_needs_peers(false);
    world.run(1, |_| Some(Useful));
    assert!((100..140).all(|n| world.inbound(n).is_ok()));
}

#[test]
fn dials_that_hang_do_not_keep_their_slots_and_are_bounded() {
    let mut world = World::new(10, true);
    world.discover(0..500, true);
    let dials: Vec<_> = (0..9).map(|s| world.manager.poll(Duration::from_secs(s)).len()).collect();
    assert_eq!(dials, [10, 10, 10, 10, 10, 10, 4, 0, 0]);
}

#[test]
fn the_one_honest_node_among_48_bad_ones_is_found_and_kept_in_ten_slots() {
    for honest in 0..49 {
        let mut world = World::new(10, true);
        world.discover(0..49, true);
        let behaviour =
            |n| Some(if n == honest { Useful } else { [Useless, Liar][n as usize % 2] });
        world.run(6, behaviour);
        assert!(world.connected().contains(&honest));
        world.run(60, behaviour);
        assert_eq!(world.dials_of(honest), 1);
    }
}

#[test]
fn peers_that_never_show_their_worth_give_way_in_the_end() {
    let mut world = World::new(5, true);
    world.discover(0..5, true);
    world.run(1, |_| Some(Unknown));
    world.discover([5], true);
    world.run(21, |n| Some(if n == 5 { Useful } else { Unknown }));
    assert!(world.connected().contains(&5));
}

#[test]
fn an_endless_stream_of_promising_strangers_does_not_keep_a_misjudged_node_out() {
    let mut world = World::new(4, true);
    world.discover([0], false);
    world.run(1, |_| Some(Liar));
    for second in 1..20 {
        world.discover(second * 20..second * 20 + 20, true);
        world.run(1, |n| Some(if n == 0 { Useful } else { Useless }));
    }
    assert!(world.connected().contains(&0));
}

#[test]
fn a_joiner_in_a_crowd_of_joiners_ends_up_with_all_the_servers() {
    for other_joiners in [Unknown, Useless] {
        let mut world = World::new(50, true);
        let behaviour = |n| Some(if n < 30 { Useful } else { other_joiners });
        world.discover(100..200, false);
        world.discover([0], true);
        world.run(1, behaviour);
        world.discover(1..30, true);
        world.run(1, behaviour);
        assert!((0..30).all(|server| world.connected().contains(&server)));
    }
}

#[test]
fn a_busy_server_is_swapped_for_a_joiner_only_when_no_peer_is_useful() {
    let mut world = World::new(4, true);
    world.discover(0..3, true);
    world.discover(100..120, false);
    world.run(60, |n| Some(if n == 0 { Useful } else { Useless }));
    assert_eq!([0, 1, 2].map(|server| world.dials_of(server)), [1; 3]);
    world.run(60, |_| Some(Useless));
    assert!(world.dials_of(1) > 1);
}

#[test]
fn the_only_peer_is_tried_again_within_seconds_however_often_it_has_lied_or_been_down() {
    for past in [Some(Liar), None] {
        let mut world = World::new(10, true);
        world.discover([0], true);
        world.run(3600, |_| past);
        world.run(5, |_| Some(Useful));
        assert_eq!(world.connected(), [0].into());
    }
}

#[test]
fn beside_a_useful_peer_a_liar_is_tried_ever_more_rarely_but_not_never() {
    let mut world = World::new(10, true);
    world.discover(0..2, true);
    let behaviour = |n| Some(if n == 0 { Useful } else { Liar });
    world.run(300, behaviour);
    assert_eq!(world.dials_of(1), 4);
    world.run(1200, behaviour);
    assert_eq!(world.dials_of(1), 6);
}

#[test]
fn a_peer_that_is_pardoned_gets_a_slot_again_at_once_and_other_liars_still_wait() {
    let mut world = World::new(10, false);
    let [useful, honest, liar] = [0, 1, 2].map(|n| world.inbound(n).unwrap());
    world.manager.report_peer(world.now, useful, Useful);
    world.manager.report_peer(world.now, honest, Liar);
    world.manager.report_peer(world.now, liar, Liar);
    assert!(world.inbound(1).is_err());
    world.manager.pardon(world.now, honest);
    assert!(world.inbound(1).is_ok() && world.inbound(2).is_err());
}

#[test]
fn a_liar_cannot_dial_its_way_around_its_back_off() {
    let mut world = World::new(10, false);
    let peer = world.inbound(0).unwrap();
    world.manager.report_peer(world.now, peer, Liar);
    assert_eq!(
        world.manager.poll(world.now),
        [Action::Disconnect(peer, DisconnectReason::PROTOCOL_BREACH)]
    );
    assert_eq!(world.inbound(0), Err(DisconnectReason::USELESS_PEER));
    world.run(2, |_| None);
    assert!(world.inbound(0).is_ok());
}

/// One of a joiner's three useful peers is gone for 40 s. The other nodes never show their worth.
fn assert_lost_peer_is_back_in_two_seconds(others_claim_state: bool) {
    let mut world = World::new(3, true);
    world.discover(0..3, true);
    world.run(2, |_| Some(Useful));
    world.discover(3..20, others_claim_state);
    let behaviour = |n| Some(if n < 3 { Useful } else { Unknown });
    world.run(40, |n| behaviour(n).filter(|_| n != 0));
    world.run(2, behaviour);
    assert_eq!(world.connected(), [0, 1, 2].into(), "it is not back");
}

#[test]
fn a_useful_peer_that_was_lost_is_back_within_two_seconds_of_its_return() {
    assert_lost_peer_is_back_in_two_seconds(false);
}

#[test]
fn a_useful_peer_that_was_lost_is_back_as_soon_among_nodes_that_claim_state() {
    assert_lost_peer_is_back_in_two_seconds(true);
}

#[test]
fn the_only_useful_peer_is_back_within_two_seconds_however_many_useless_nodes_claim_state() {
    for seed in 0..20 {
        let mut world = World::with_seed(3, true, seed);
        world.discover([0], true);
        world.run(2, |_| Some(Useful));
        world.discover(1..20, true);
        let behaviour = |n| Some(if n == 0 { Useful } else { Useless });
        world.run(40, |n| behaviour(n).filter(|_| n != 0));
        world.run(2, behaviour);
        assert!(world.connected().contains(&0), "seed {seed}");
    }
}

#[test]
fn inbound_peers_cannot_take_the_slots_that_a_joiner_dials_for() {
    let mut world = World::new(10, true);
    assert_eq!((100..200).filter(|&n| world.inbound(n).is_ok()).count(), 3);
    world.discover(0..10, true);
    world.run(1, |_| Some(Unknown));
    assert_eq!(world.connected(), (0..10).collect());
}

#[test]
fn one_address_may_fill_the_inbound_slots_but_not_keep_another_out() {
    let mut world = World::new(30, false);
    assert_eq!((0..40).filter(|&n| world.arrive(n, 7, true).is_ok()).count(), 20);
    assert_eq!((100..140).filter(|&n| world.inbound(n).is_ok()).count(), 19);
}

#[test]
fn a_full_node_makes_room_for_a_newcomer_now_and_then() {
    let mut world = World::new(6, false);
    assert_eq!((0..10).filter(|&n| world.inbound(n).is_ok()).count(), 4);
    world.run(10, |n| Some(if n == 0 { Useful } else { Unknown }));
    assert_eq!((10..20).filter(|&n| world.inbound(n).is_ok()).count(), 1);
    world.run(2, |n| Some(if n == 0 { Useful } else { Unknown }));
    assert!(world.inbound(20).is_ok());
    assert_eq!(world.connected(), [0, 3, 10, 20].into());
    world.run(10, |_| Some(Useful));
    assert!(world.inbound(30).is_ok());
}

#[test]
fn a_synced_node_with_peers_enough_dials_only_nodes_that_hold_state() {
    let mut world = World::new(50, false);
    assert!((100..120).all(|n| world.inbound(n).is_ok()));
    world.discover(0..5, false);
    world.discover(5..8, true);
    world.run(1, |_| Some(Unknown));
    assert_eq!(world.dials.iter().copied().collect::<BTreeSet<_>>(), (5..8).collect());
}

#[test]
fn static_and_invited_peers_get_a_slot_even_when_there_is_none() {
    let mut world = World::new(0, false);
    world.manager.add_static(contact(0));
    world.manager.invite(world.now, contact(1));
    world.run(20, |_| Some(Useless));
    assert_eq!(world.connected(), [0, 1].into());
    world.run(1, |_| None);
    world.run(5, |_| Some(Unknown));
    assert_eq!(world.connected(), [0].into());
}

#[test]
fn static_peers_that_are_down_share_the_rate_of_dials_with_each_other_and_with_the_rest() {
    for others in [0, 100] {
        let mut world = World::new(50, true);
        (0..40).for_each(|n| world.manager.add_static(contact(n)));
        world.discover(100..100 + others, true);
        world.run(1, |_| None);
        assert!((0..40).all(|n| world.dials_of(n) > 0));
        world.run(60, |_| None);
        world.dials.clear();
        world.run(100, |_| None);
        assert!((395..=402).contains(&world.dials.len()), "{} dials", world.dials.len());
        assert!((0..40).all(|n| world.dials_of(n) >= 4));
        assert!((100..100 + others).all(|n| world.dials_of(n) > 0));
    }
}

#[test]
fn a_static_peer_that_restarts_does_not_wait_behind_those_that_have_long_been_down() {
    for (reputation, have_served) in [(Useful, false), (Useful, true), (Unknown, false)] {
        let mut world = World::new(50, false);
        (0..=60).for_each(|n| world.manager.add_static(contact(n)));
        world.run(15, |n| (n == 0 || have_served).then_some(reputation));
        world.run(if have_served { 120 } else { 0 }, |n| (n == 0).then_some(reputation));
        for seconds in [1, 3, 10] {
            world.run(seconds, |_| None);
            world.run(2, |n| (n == 0).then_some(reputation));
            assert_eq!(world.connected(), [0].into(), "after {seconds} s");
            world.run(5, |n| (n == 0).then_some(reputation));
        }
    }
}

#[test]
fn both_ends_of_two_dials_that_cross_keep_the_same_connection() {
    for (first_at_0, first_at_1) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        // Each connection is named by the node that dialled it.
        let kept = |local: u32, first: u64| {
            let mut manager = PeerManager::new(contact(local).id(), 10, true, None, 0);
            let remote = contact(1 - local);
            for peer in [first, 1 - first] {
                let (node, host, inbound) =
                    (remote.id(), Host::of(remote.addr.ip()), peer != u64::from(local));
                let _ = manager.admit(Duration::ZERO, Arrival { peer, node, host, inbound });
            }
            manager.table.connections().map(|(_, it)| it.peer).collect::<Vec<_>>()
        };
        assert_eq!(kept(0, first_at_0).len(), 1);
        assert_eq!(kept(0, first_at_0), kept(1, first_at_1));
    }
}

#[test]
fn the_next_run_is_told_of_useful_nodes_first_and_of_no_bad_ones() {
    let mut world = World::new(10, true);
    world.discover(0..5, true);
    world.run(1, |n| [None, Some(Liar), Some(Useless), Some(Unknown), Some(Useful)][n as usize]);
    assert_eq!(world.manager.known_peers(), ["4", "3"]);
}

#[test]
fn an_old_record_does_not_move_a_node() {
    let mut world = World::new(10, true);
    world.discover([0], true);
    let elsewhere = Contact { addr: contact(9).addr, ..contact(0) };
    world.manager.on_discovered(world.now, Discovered { contact: elsewhere, ..discovered(0) });
    assert_eq!(world.manager.poll(world.now), [Action::Dial(contact(0))]);
}

#[test]
fn a_flood_of_strangers_is_bounded_and_does_not_make_us_forget_a_useful_node() {
    let mut world = World::new(1, true);
    world.discover([0], true);
    world.run(2, |_| Some(Useful));
    world.run(1, |_| None);
    world.discover(1..2 * MAX_NODES as u32, true);
    assert_eq!(world.manager.table.nodes().count(), MAX_NODES);
    assert!(world.manager.table.nodes().any(|(id, _)| id == contact(0).id()));
}

#[test]
fn records_that_lead_nowhere_are_not_dialled_for_ever() {
    let mut world = World::new(10, false);
    world.discover(0..100, true);
    world.run(3500, |_| None);
    world.discover([0], true);
    world.run(200, |_| None);
    world.dials.clear();
    world.run(30, |_| None);
    assert!(world.dials.len() <= 32, "{} dials", world.dials.len());
    assert_eq!(world.dials_of(0), 1, "discovery has heard from that one since");
}

#[test]
fn a_bootnode_is_still_dialled_after_an_outage_of_an_hour_or_a_flood_of_records() {
    let is_dialled = |is_bootnode, records, outage| {
        let mut world = World::new(10, true);
        if is_bootnode {
            world.manager.add_bootnode(contact(0).id());
        }
        world.discover([0], true);
        world.run(60, |_| None);
        world.discover(1..records, true);
        world.now += Duration::from_secs(outage);
        world.run(60, |_| None);
        world.run(200, |n| Some(Useful).filter(|_| n == 0));
        world.connected().contains(&0)
    };
    for (records, outage) in [(100, 3500), (3000, 0)] {
        assert!(!is_dialled(false, records, outage), "the control, with {records} records");
        assert!(is_dialled(true, records, outage), "with {records} records");
    }
}

#[test]
fn a_full_node_dials_its_bootnode_on_demand_and_waits_a_moment_after_a_failure() {
    let mut world = World::new(4, false);
    world.discover(1..20, true);
    world.run(10, |_| Some(Useful));
    world.manager.add_bootnode(contact(0).id());
    world.discover([0], true);
    let is_dialled = |world: &mut World| {
        world.manager.invite_bootnodes(world.now);
        world.manager.poll(world.now).contains(&Action::Dial(contact(0)))
    };
    assert!(is_dialled(&mut world));
    assert!(!is_dialled(&mut world), "a dial is under way");
    world.manager.dial_ended(world.now, contact(0).id());
    assert!(!is_dialled(&mut world), "it has just failed");
    world.now += Duration::from_secs(4);
    assert!(is_dialled(&mut world));
}

#[test]
fn a_bootnode_that_has_moved_is_dialled_where_its_name_leads_as_well_as_at_its_record() {
    let mut world = World::new(10, true);
    world.manager.on_located(world.now, contact(1));
    world.manager.on_discovered(world.now, Discovered { sequence: 1 << 40, ..discovered(1) });
    world.manager.on_located(world.now, Contact { addr: contact(2).addr, ..contact(1) });
    world.run(60, |_| None);
    assert!(world.dials_of(1) > 1 && world.dials_of(2) > 1, "{:?}", world.dials);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn whatever_happens_the_slots_are_not_exceeded_and_a_joiner_keeps_half_as_many_useful_peers(
        max_peers in 1..8usize,
        steps in prop::collection::vec((0..5u8, 0..16u32, any::<u64>()), 0..60),
    ) {
        let mut world = World::new(max_peers, true);
        for (kind, n, dice) in steps {
            let useful: Vec<_> = world.connected().into_iter().filter(|&n| n < 4).collect();
            let others = [None, Some(Unknown), Some(Useless), Some(Liar)];
            let behaviour = |n| if n < 4 { Some(Useful) } else { others[(dice >> (2 * n)) as usize % 4] };
            match kind {
                0 => world.discover([n], dice % 2 == 0),
                1 if n >= 4 => _ = world.arrive(n, n % 2, true),
                2 => world.manager.set_needs_peers(dice % 4 != 0),
                _ => world.run(n + 1, behaviour),
            }
            // A step that ends with a dial leaves that peer unjudged.
            for (peer, _) in world.peers.iter().filter(|(_, n)| **n < 4) {
                world.manager.report_peer(world.now, *peer, Useful);
            }
            prop_assert!(world.connected().len() <= max_peers);
            prop_assert_eq!(world.connected().len(), world.manager.table.nodes().filter_map(|(_, it)| it.connection()).count());
            prop_assert!(!world.manager.demand.needs_peers || world.connected().range(..4).count() >= useful.len().min(max_peers.div_ceil(2)));
        }
    }
}

#[test]
fn a_liar_that_has_hung_up_waits_like_any_other_and_can_be_pardoned() {
    let mut world = World::new(10, false);
    let [useful, liar] = [0, 1].map(|n| world.inbound(n).unwrap());
    world.manager.report_peer(world.now, useful, Useful);
    let connected = world.manager.table.nodes().filter_map(|(id, it)| Some((id, it.connection()?)));
    let (id, connection) = { connected }.find(|(_, it)| it.peer == liar).unwrap();
    world.manager.closed(world.now, liar);
    world.manager.report_departed_liar(world.now, liar, id, connection.host);
    assert!(world.inbound(1).is_err());
    world.manager.pardon(world.now, liar);
    assert!(world.inbound(1).is_ok());
}

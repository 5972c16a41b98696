//! A follower gets each list, whatever its peers do, and through crashes.

use super::*;

#[test]
fn a_follower_needs_one_request_and_one_round_trip_for_each_block() {
    let mut network = Network::following(3);
    for _ in 0..10 {
        network.mine();
        assert_eq!(network.reach(|_| true), TURN);
    }
    // The first time that a peer is asked, so is one that is known to be punctual.
    assert!(network.node.answered.len() <= 10 + 2 && network.node.answered.iter().all(is_lists));
    assert_eq!(network.node.store().reader().held_numbers(), Some(0..=10));
}

#[test]
fn a_peer_that_forges_cuts_swaps_or_pads_lists_is_a_liar_and_another_is_asked() {
    let forgeries: [fn(&mut Vec<Bytes>); 5] = [
        |lists| lists[0] = [&lists[0][..10], &[0xee], &lists[0][11..]].concat().into(),
        |lists| lists[1].truncate(100),
        |lists| lists[0] = [0xc0].into(),
        |lists| lists.swap(0, 1),
        |lists| lists.push(lists[0].clone()),
    ];
    for forge in forgeries {
        let mut network = Network::following(3);
        network.mine();
        network.reach(|_| true);
        network.mine();
        network.mine();
        let mut liar = None;
        network.reach(|exchange| {
            if let (Response::AccessLists(lists), None) = (&mut exchange.response, liar) {
                forge(lists);
                liar = Some(exchange.peer);
            }
            true
        });
        assert_eq!(network.liars(), [liar.unwrap()]);
        assert!(network.node.answered.iter().all(is_lists));
    }
}

#[test]
fn lists_that_some_peers_deny_or_sit_on_come_from_another() {
    for is_silent in [false, true] {
        let mut network = Network::following(3);
        for honest in [0, 1, 2, 2, 2, 2] {
            network.mine();
            network.reach(|exchange| {
                if exchange.peer != honest {
                    exchange.response = Response::refusal(&exchange.request);
                }
                exchange.peer == honest || !is_silent
            });
            for late in std::mem::take(&mut network.node.withheld) {
                network.node.deliver(late);
            }
        }
        assert!(network.node.answered.iter().all(is_lists) && network.liars().is_empty());
    }
}

#[test]
fn a_list_that_nobody_has_is_healed_over_at_once_and_one_that_nobody_sends_in_the_end() {
    for (is_silent, limit) in [(false, Duration::from_secs(1)), (true, Duration::from_secs(7))] {
        let mut network = Network::following(1);
        network.mine();
        let took = network.reach(|exchange| {
            if is_lists(exchange) {
                exchange.response = Response::AccessLists(vec![Bytes::new()]);
            }
            !(is_lists(exchange) && is_silent)
        });
        assert!(took < limit && network.liars().is_empty(), "{took:?}");
        if is_silent {
            network.node.deliver_withheld();
        }
        network.assert_follows_by_lists();
    }
}

#[test]
fn a_peer_that_gets_each_block_after_the_source_is_asked_for_its_list_again() {
    let mut network = Network::following(1);
    for _ in 0..12 {
        network.mine();
        for _ in 0..20 {
            network.turn(|exchange| {
                exchange.response = Response::refusal(&exchange.request);
                true
            });
        }
        network.node.answered.clear();
        network.reach(|_| true);
        // The root node, and at most its children.
        let nodes: usize = network.node.answered.iter().map(|it| it.nodes_asked().len()).sum();
        assert!(nodes <= 17 && network.node.answered.iter().any(is_lists), "{nodes}");
    }
}

#[test]
fn a_list_that_its_header_names_and_that_cannot_give_the_root_is_healed_over_without_blame() {
    let mut network = Network::following(2);
    let too_large = alloy_rlp::encode(vec![Bytes::from(vec![0; MAX_BLOCK_BYTES])]);
    for bad in [None, Some(vec![0xc1, 0x01]), Some(too_large)] {
        let before = network.head().clone();
        let without_first_account = alloy_rlp::encode(network.execute().split_off(1));
        network.announce(bad.unwrap_or(without_first_account).into());
        for _ in 0..3 {
            network.turn(|exchange| is_lists(exchange));
        }
        assert_eq!(network.node.synced_at(), Some(before));
        network.node.deliver_withheld();
        assert!(network.reach(|_| true) < Duration::from_secs(1));
        assert!(network.liars().is_empty() && !network.node.has_judged(Reputation::Useless));
        network.assert_follows_by_lists();
    }
}

#[test]
fn a_follower_that_crashes_with_lists_unwritten_goes_on_by_lists() {
    let mut network = Network::following(2);
    network.assert_follows_by_lists();
    network.node.disk_stalled = true;
    for _ in 0..4 {
        network.mine();
        network.turn(|_| true);
    }
    network.node.crash();
    network.node.disk_stalled = false;
    network.connect();
    network.reach(|_| true);
    assert!(network.node.answered.iter().all(is_lists));
}

#[test]
fn a_list_that_waits_for_an_earlier_one_outlasts_a_crash_unless_its_branch_is_abandoned() {
    for (reorganises, lists_fetched) in [(false, 1), (true, 2)] {
        let mut network = Network::following(2);
        network.mine();
        network.turn(|_| true);
        let earlier = Request::access_lists(vec![network.head().hash()]);
        network.mine();
        for _ in 0..network.node.config.checkpoint_interval.div_duration_f64(TURN) as u32 + 5 {
            network.turn(|exchange| exchange.request != earlier);
        }
        assert_eq!(std::mem::take(&mut network.node.answered).len(), 1);
        network.node.crash();
        if reorganises {
            network.headers.pop();
            network.connect();
            network.mine();
        } else {
            network.connect();
        }
        network.reach(|_| true);
        let lists = network.node.answered.iter().map(|it| match &it.response {
            Response::AccessLists(lists) => lists.len(),
            _ => 0,
        });
        assert_eq!(lists.sum::<usize>(), lists_fetched);
    }
}

#[test]
fn a_peer_without_eth_71_is_not_asked_for_lists_whatever_it_announces() {
    let mut network = Network::following(1);
    network.node.disconnect(0);
    network.node.connect_snap(1);
    network.node.connect_quietly(2);
    let holding = Gossip::Holding { roots: Some(0..=1), blocks: Some(0..=1), state_bytes: None };
    network.node.gossip(2, &holding);
    network.mine();
    assert!(network.reach(|_| true) < Duration::from_secs(1));
    assert!(!network.node.answered.iter().any(is_lists));
}

#[test]
fn a_list_that_ends_every_connection_on_which_it_is_asked_for_is_healed_over() {
    assert_heals_over_a_cut_list(Network::following(1));
    assert_heals_over_a_cut_list(Network::following(1).with_only_snap_2());
}

fn assert_heals_over_a_cut_list(mut network: Network) {
    network.mine();
    let mut lost = 0;
    for _ in 0..STUCK_TURNS {
        network.turn(|exchange| !is_lists(exchange));
        if network.node.withheld.drain(..).any(|exchange| is_lists(&exchange)) {
            lost += 1;
            network.node.disconnect(0);
            network.connect();
        }
    }
    assert_eq!(lost, 2);
    assert_eq!(network.node.store().head().unwrap().hash(), network.head().hash());
    network.assert_follows_by_lists();
}

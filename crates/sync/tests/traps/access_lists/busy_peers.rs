//! Peers that answer empty when they are busy.

use super::*;

/// As reth does. A turn is a round trip.
#[test]
fn a_heal_ends_though_its_only_peer_answers_all_but_two_open_requests_empty() {
    let mut network = Network::following(1).with_only_snap_2();
    (0..140).for_each(|_| {
        network.chain.change_every(40);
        network.announce(Bytes::from_static(&[0xc0]));
    });
    let last_without_list = network.head().number;
    for list in network.lists.values_mut() {
        *list = Bytes::new();
    }
    let mut refused = 0;
    for turn in 0..STUCK_TURNS {
        if turn % 10 == 0 {
            network.mine();
        }
        let mut open = 0;
        network.turn(|exchange| {
            open += usize::from(!is_lists(exchange));
            if open > 2 && !is_lists(exchange) {
                refused += 1;
                exchange.response = Response::refusal(&exchange.request);
            }
            true
        });
        if network.node.synced_at().is_some_and(|it| it.number >= last_without_list) {
            assert!(refused < 20, "{refused} were refused");
            return;
        }
    }
    panic!("stuck after {refused} refusals");
}

/// Other callers can fill such a peer, so it may refuse a request that has none beside it.
#[test]
fn a_peer_that_twice_has_no_room_for_a_list_is_asked_for_it_again() {
    let mut network = Network::following(1).with_only_snap_2();
    network.mine();
    // Its first refusal may mean that it lacks the block. The root that it then serves shows that it does not.
    let mut refusals = 0..1 + 2;
    network.node.answers_per_turn = 1;
    network.reach(|exchange| {
        if is_lists(exchange) && refusals.next().is_some() {
            exchange.response = Response::refusal(&exchange.request);
        }
        true
    });
    assert!(network.node.answered.iter().any(|it| is_lists(it) && !it.response.is_refusal()));
}

#[test]
fn a_peer_that_never_has_room_for_a_list_is_healed_from() {
    let mut network = Network::following(1).with_only_snap_2();
    for _ in 0..5 {
        network.mine();
        let took = network.reach(|exchange| {
            if is_lists(exchange) {
                exchange.response = Response::refusal(&exchange.request);
            }
            true
        });
        assert!(took < Duration::from_secs(3), "{took:?}");
    }
    network.assert_follows_by_lists();
}

#[test]
fn a_heal_keeps_its_pivot_while_its_only_peer_admits_one_request_and_refuses_every_fifth() {
    let mut network = Network::following(1).with_only_snap_2();
    network.chain.change_every(2);
    network.announce(Bytes::from_static(&[0xc0]));
    let pivot = network.head().clone();
    network.lists.insert(pivot.hash(), Bytes::new());
    let mut admitted = 0;
    for turn in 1..STUCK_TURNS {
        if turn % 10 == 0 && admitted > 5 {
            network.mine();
        }
        let mut open = 0;
        network.turn(|exchange| {
            assert!(exchange.request.root().is_none_or(|root| root == pivot.root), "it has moved");
            open += 1;
            admitted += usize::from(open == 1);
            if open > 1 || admitted % 5 == 0 {
                exchange.response = Response::refusal(&exchange.request);
            }
            true
        });
        if network.node.synced_at().is_some_and(|it| it.number >= pivot.number) {
            return assert!(network.head().number > pivot.number, "it had no other root to take");
        }
    }
    panic!("stuck at {:?}", network.node.engine.report().peers);
}

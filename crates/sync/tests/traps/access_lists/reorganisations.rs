//! A follower goes back to the common ancestor, and on by the new branch's lists.

use super::*;

#[test]
fn lists_of_an_abandoned_branch_are_not_applied_whether_they_have_come_or_are_on_their_way() {
    let mut network = Network::following(2);
    network.mine();
    network.turn(|_| true);
    network.turn(|_| false);
    network.mine();
    network.turn(|_| true);
    network.turn(|_| true);
    assert_eq!((network.node.withheld.len(), network.node.answered.len()), (1, 1));
    let abandoned = network.headers[1..].to_vec();
    network.reorganise(2);
    network.mine();
    network.node.deliver_withheld();
    network.reach(|_| true);
    assert!(abandoned.iter().all(|it| network.node.store().reader().at(&it.root).is_none()));
    assert!(network.liars().is_empty());

    network.assert_follows_by_lists();
    network.reorganise(1);
    network.reach(|_| true);
    network.assert_follows_by_lists();
}

/// A node that holds the roots 0 to 5.
fn at_block_5(peers: PeerId) -> Network {
    let mut network = Network::following(peers);
    (0..5).for_each(|_| network.assert_follows_by_lists());
    network.node.answered.clear();
    network
}

#[test]
fn a_reorganisation_within_the_held_roots_takes_one_round_trip_for_the_new_lists() {
    let mut network = at_block_5(2);
    for (dropped, mined) in [(1, 1), (2, 3), (4, 1), (3, 5)] {
        network.fork(dropped, mined);
        assert_eq!(network.reach(|_| true), TURN);
        let held = network.node.store().reader().held();
        assert!(held == network.headers && network.node.answered.iter().all(is_lists));
        network.node.store().audit(|_| {}).unwrap();
    }
}

#[test]
fn until_the_new_lists_come_reads_are_at_the_common_ancestor_and_so_is_the_disk() {
    let mut network = at_block_5(1);
    let ancestor = network.fork(3, 4);
    network.turn(|_| false);
    assert_eq!(network.node.synced_at().as_ref(), Some(&ancestor));
    network.node.crash();
    assert_eq!(network.node.store().head(), Some(ancestor));
    network.chain.assert_is(2, &network.node.store().reader().latest().unwrap().1);
    network.connect();
    network.reach(|_| true);
    assert!(network.node.answered.iter().all(is_lists));
}

fn refuse_lists(exchange: &mut Exchange) -> bool {
    if is_lists(exchange) {
        exchange.response = Response::refusal(&exchange.request);
    }
    true
}

/// A node that holds the roots 0 to 5, and 8.
fn healed_to_block_8() -> Network {
    let mut network = at_block_5(1);
    (0..3).for_each(|_| network.mine());
    network.reach(refuse_lists);
    network.node.answered.clear();
    network
}

#[test]
fn reads_go_back_to_a_held_ancestor_across_blocks_that_a_heal_has_skipped() {
    for dropped in [3, 5] {
        let mut network = healed_to_block_8();
        let ancestor = network.fork(dropped, 2);
        while network.node.withheld.is_empty() {
            network.turn(|_| false);
            assert_eq!(network.node.synced_at().as_ref(), Some(&ancestor));
            assert!(network.node.now < TURN * STUCK_TURNS);
        }
        network.node.deliver_withheld();
        network.reach(|_| true);
        assert!(network.node.answered.iter().all(is_lists));
        network.node.store().audit(|_| {}).unwrap();
    }
}

#[test]
fn a_node_that_has_healed_past_the_common_ancestor_is_not_read_at_an_earlier_root() {
    let mut network = healed_to_block_8();
    let ancestor = network.fork(1, 1);
    assert!(!network.node.store().reader().held().contains(&ancestor));
    for _ in 0..5 {
        network.turn(|_| false);
        assert_eq!(network.node.synced_at(), None);
    }
    network.reach(|_| true);
}

#[test]
fn a_source_that_returns_to_the_first_branch_while_the_store_goes_back_is_followed_by_lists() {
    let mut network = at_block_5(1);
    let first = network.headers.clone();
    network.node.disk_stalled = true;
    network.fork(2, 2);
    (0..3).for_each(|_| network.turn(|_| true));
    network.headers = first.clone();
    network.node.handle(Event::Branch(first[4..].to_vec()));
    network.node.disk_stalled = false;
    (0..5).for_each(|_| network.turn(|_| true));
    assert_eq!(network.node.synced_at().as_ref(), first.last());
    assert!(network.node.answered.iter().all(is_lists));
}

#[test]
fn a_peer_that_gets_the_new_branch_after_the_source_is_asked_for_its_lists_again() {
    let mut network = at_block_5(1);
    let ancestor = network.fork(2, 2);
    for _ in 0..20 {
        network.turn(|exchange| {
            exchange.response = Response::refusal(&exchange.request);
            true
        });
        assert_eq!(network.node.synced_at().as_ref(), Some(&ancestor));
    }
    network.node.answered.clear();
    network.reach(|_| true);
    let nodes: usize = network.node.answered.iter().map(|it| it.nodes_asked().len()).sum();
    assert!(nodes <= 17 && network.node.answered.iter().any(is_lists), "{nodes}");
}

#[test]
fn a_store_that_cannot_get_back_to_the_ancestor_heals_to_the_new_branch() {
    for is_disk_full in [false, true] {
        let mut network = Network::following(1);
        if !is_disk_full {
            network.node.options.heal_bytes = 1;
        }
        network.node.crash();
        network.connect();
        (0..5).for_each(|_| network.assert_follows_by_lists());
        if is_disk_full {
            network.node.disk.set_capacity(Some(0));
        }
        network.fork(3, 4);
        network.reach(|_| true);
        assert!(network.node.answered.iter().any(Exchange::is_nodes), "{is_disk_full}");
        network.node.store().audit(|_| {}).unwrap();
        network.assert_follows_by_lists();
    }
}

/// While no peer answers, the node must be read at the common ancestor, and have that on its disk.
fn assert_goes_back_alone(mut network: Network, dropped: usize) {
    let ancestor = network.fork(dropped, 4);
    (0..3).for_each(|_| network.turn(|_| false));
    assert_eq!(network.node.synced_at().expect("reads have stopped"), ancestor);
    assert_eq!(network.node.store().head().as_ref(), Some(&ancestor));
    network.chain.assert_is(ancestor.number, &network.node.store().reader().latest().unwrap().1);
    network.node.store().audit(|_| {}).unwrap();

    if !network.node.withheld.is_empty() {
        network.node.deliver_withheld();
    }
    network.reach(|_| true);
    assert!(network.liars().is_empty());
    network.node.store().audit(|_| {}).unwrap();
}

#[test]
#[should_panic = "reads have stopped"]
fn known_issue_reads_go_back_to_the_common_ancestor_on_a_chain_without_lists() {
    let without_lists = || {
        let mut network = Network::following(1);
        network.has_lists = false;
        for _ in 0..5 {
            network.mine();
            network.reach(|_| true);
        }
        network
    };
    // No read is of the abandoned branch, and reads go on once the node has healed.
    let mut network = without_lists();
    let ancestor = network.fork(3, 4);
    (0..3).for_each(|_| network.turn(|_| false));
    assert!(network.node.synced_at().is_none_or(|it| it == ancestor), "it has become worse");
    network.node.deliver_withheld();
    network.reach(|_| true);
    assert_goes_back_alone(without_lists(), 3);
}

#[test]
fn reads_go_back_to_the_common_ancestor_from_every_step_of_a_heal() {
    let mut has_had_debts = false;
    for turns in 0..STUCK_TURNS {
        let mut network = at_block_5(1);
        network.mine();
        while !network.node.answered.iter().any(Exchange::is_nodes) {
            network.turn(refuse_lists);
            assert!(network.node.now < TURN * STUCK_TURNS);
        }
        (0..turns).for_each(|_| network.turn(refuse_lists));
        if network.node.synced_at().as_ref() == Some(network.head()) {
            break;
        }
        has_had_debts |= network.node.store().debts().next().is_some();
        assert_goes_back_alone(network, 3);
    }
    assert!(has_had_debts);
}

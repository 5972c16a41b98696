//! Lists roll a download forward.

use super::*;

#[test]
fn storage_that_has_been_downloaded_is_rolled_forward_and_not_healed() {
    let tree = Tree::Storage(account(CONTRACT));
    let is_healed = [RollForward::Always, RollForward::Never].map(|roll_forward| {
        let mut network = Network::new(2, roll_forward);
        network.node.answers_per_turn = 1;
        while network.node.stored(tree) < SLOTS.into() {
            network.turn(|_| true);
        }
        (0..10).for_each(|_| network.mine());
        network.chain.window = 10..=10;
        network.reach(|_| true);
        network.node.answered.iter().flat_map(Exchange::nodes_asked).any(|(of, _)| of == tree)
    });
    assert_eq!(is_healed, [false, true]);
}

#[test]
fn a_join_ends_rightly_through_a_reorganisation_and_a_crash_at_any_point() {
    for blocks in [3, 6, 9, 12] {
        let mut network = Network::new(2, RollForward::Always);
        network.mine_during_join(blocks);
        network.reorganise(3);
        network.mine_during_join(5);
        network.node.crash();
        network.connect();
        network.mine_during_join(5);
        network.reach(|_| true);
        assert!(network.liars().is_empty() && network.node.answered.iter().any(is_lists));
        network.node.store().audit(|_| {}).unwrap();
    }
}

#[test]
fn a_join_by_snap_2_keeps_what_it_has_when_its_pivot_is_reorganised_away() {
    let tree = Tree::Storage(account(CONTRACT));
    for least_slots in [1, 80, 140, 160] {
        let mut network = Network::new(2, RollForward::Always).with_only_snap_2();
        network.node.answers_per_turn = 1;
        (0..10).for_each(|_| network.mine());
        while network.node.stored(tree) < least_slots {
            assert!(network.node.now < TURN * STUCK_TURNS);
            network.turn(Exchange::without_code);
        }
        let accounts = network.node.stored(Tree::Accounts);
        assert!(
            network
                .node
                .answered
                .iter()
                .all(|it| it.request.root() != Some(network.headers[0].root))
        );
        network.reorganise(10);
        (0..10).for_each(|_| network.mine());
        network.chain.window = 11..=21;
        for _ in 0..100 {
            network.turn(|_| true);
            // Account 0 comes and goes.
            assert!(network.node.stored(Tree::Accounts) + 1 >= accounts);
        }
        network.reach(|_| true);
        assert!(network.liars().is_empty());
        network.node.store().audit(|_| {}).unwrap();
        (0..50).for_each(|_| network.turn(|_| true));
        network.assert_follows_by_lists();
    }
}

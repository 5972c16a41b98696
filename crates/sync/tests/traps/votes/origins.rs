//! Witnesses that may have a mere copy of a stale chain, and what a node says of its own store.

use std::sync::Arc;

use larkspur_store::Store;
use larkspur_wire::{Credentials, Encoding, Have};

use super::*;
use crate::chain::VETERAN;

/// A peer that has lost its store and joined again, and one that a third node has then vouched for.
const WIPED: Credentials = Credentials { born_ms: 2, is_vouched_for: false, can_vote: false };
const WIPED_AND_VOUCHED_FOR: Credentials = Credentials { born_ms: 2, ..VETERAN };

/// A peer that has kept its store, but may be behind.
const CUT_OFF: Credentials = Credentials { can_vote: false, ..VETERAN };

/// A node at block 1 that names peers 5 and 6. Peer 5 has vouched for it in an earlier run.
fn one_of_three() -> (Joiner, Chain) {
    let (mut joiner, chain) = back_at_block_1(2);
    joiner.witnesses = vec![5, 6];
    hear_of(&mut joiner, &chain, &chain.headers[1]);
    come_back(&mut joiner, &chain);
    (joiner, chain)
}

/// Has the `peers` say for a while that their chains end at the node's block.
fn agree(joiner: &mut Joiner, chain: &Chain, peers: &[(u64, Credentials)]) {
    let own = Tip::At(joiner.store().head().unwrap().block_ref());
    joiner.run_for(chain, A_WHILE, |it| {
        let peer = peers.iter().find(|(peer, _)| *peer == it.peer);
        peer.is_some_and(|(_, credentials)| it.show_tip_as(own, *credentials))
    });
}

/// Whether the node would sign and confirms block 2, when peer 6 alone answers with these `credentials`.
fn votes_beside(joiner: &mut Joiner, chain: &Chain, credentials: Credentials) -> bool {
    agree(joiner, chain, &[(6, credentials)]);
    let would_sign = joiner.engine.catch_up() == Some(CatchUp::CaughtUp);
    let parent = Tip::At(chain.headers[1].block_ref());
    let new = signed_again(joiner, chain, 2);
    let answer =
        submit_among(joiner, chain, &new, |it| it.peer == 6 && it.show_tip_as(parent, credentials));
    assert_eq!(answer, if would_sign { Ok(()) } else { Err(Rejection::NotHeard(1)) });
    would_sign
}

fn own_credentials(joiner: &Joiner) -> Credentials {
    match joiner.engine.chain().answer(&Request::GetTip { number: 1, bytes: 0 }) {
        Some(Response::Tip(_, Some(credentials), _)) => credentials,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_wiped_witness_does_not_count_after_it_has_joined_and_connected_again() {
    let (mut joiner, chain) = one_of_three();
    for first_holding in [EMPTY, COMPLETE] {
        joiner.connect_quietly(6);
        joiner.gossip(6, &first_holding);
        joiner.gossip(6, &COMPLETE);
        assert!(!votes_beside(&mut joiner, &chain, WIPED));
        joiner.disconnect(6);
    }
}

/// Has peer 6 connect, show that it is empty, by its greeting or else by an answer, and join.
fn see_join(joiner: &mut Joiner, chain: &Chain, greets: bool) {
    joiner.connect_quietly(6);
    joiner.gossip(6, &EMPTY);
    if greets {
        joiner.gossip(6, &Gossip::Have(Have { is_joining: true, ..Have::default() }));
    } else {
        let empty = Tip::Empty(chain.network.genesis_hash());
        joiner.run_for(chain, A_WHILE, |it| it.peer == 6 && it.show_tip_as(empty, WIPED));
    }
    joiner.gossip(6, &COMPLETE);
}

#[test]
fn an_unrecorded_witness_that_was_seen_empty_counts_only_once_another_has_vouched_for_this_node() {
    for greets in [false, true] {
        for credentials in [WIPED, WIPED_AND_VOUCHED_FOR] {
            let (mut joiner, chain) = one_of_three();
            see_join(&mut joiner, &chain, greets);
            assert!(!votes_beside(&mut joiner, &chain, credentials));

            joiner.connect_quietly(5);
            agree(&mut joiner, &chain, &[(5, VETERAN)]);
            joiner.disconnect(5);
            assert!(votes_beside(&mut joiner, &chain, credentials));
        }
    }
}

#[test]
fn a_witness_that_goes_on_joining_into_its_recorded_store_counts() {
    for greets in [false, true] {
        let (mut joiner, chain) = one_of_three();
        joiner.connect_quietly(5);
        joiner.connect_quietly(6);
        agree(&mut joiner, &chain, &[(5, VETERAN), (6, WIPED)]);
        come_back(&mut joiner, &chain);
        see_join(&mut joiner, &chain, greets);
        assert!(votes_beside(&mut joiner, &chain, WIPED));
    }
}

#[test]
fn a_wiped_witness_that_names_a_chain_while_it_offers_no_state_does_not_pass_for_a_healer() {
    let (mut joiner, chain) = one_of_three();
    joiner.connect_quietly(6);
    joiner.gossip(6, &EMPTY);
    assert!(!votes_beside(&mut joiner, &chain, WIPED));
}

#[test]
fn a_witness_with_another_store_than_the_recorded_one_does_not_count_whoever_has_vouched_for_it() {
    for (credentials, counts) in [(WIPED_AND_VOUCHED_FOR, false), (CUT_OFF, true)] {
        let (mut joiner, chain) = one_of_three();
        joiner.connect_quietly(6);
        agree(&mut joiner, &chain, &[(6, VETERAN)]);
        come_back(&mut joiner, &chain);
        joiner.connect_quietly(6);
        assert_eq!(votes_beside(&mut joiner, &chain, credentials), counts);
    }
}

#[test]
fn a_witness_whose_store_changes_during_a_connection_stops_counting() {
    let (mut joiner, chain) = one_of_three();
    joiner.connect_quietly(6);
    agree(&mut joiner, &chain, &[(6, VETERAN)]);
    assert!(!votes_beside(&mut joiner, &chain, WIPED));
}

#[test]
fn a_witness_counts_though_its_heal_has_ended_before_its_first_answer() {
    let (mut joiner, chain) = one_of_three();
    joiner.connect_quietly(6);
    joiner.gossip(6, &EMPTY);
    joiner.gossip(6, &COMPLETE);
    assert!(votes_beside(&mut joiner, &chain, CUT_OFF));
}

#[test]
fn a_witness_that_joins_while_another_vouches_counts_when_that_one_stops_and_after_a_restart() {
    for restarts in [false, true] {
        let (mut joiner, chain) = one_of_three();
        meet(&mut joiner, &chain, &chain.headers[1]);
        joiner.connect_quietly(6);
        joiner.gossip(6, &EMPTY);
        let own = Tip::At(chain.headers[1].block_ref());
        let empty = Tip::Empty(chain.network.genesis_hash());
        joiner.run_for(&chain, Duration::from_millis(200), |it| match it.peer {
            6 => it.show_tip_as(empty, WIPED),
            _ => it.show_tip(own),
        });
        joiner.disconnect(5);
        if restarts {
            come_back(&mut joiner, &chain);
            joiner.connect_quietly(6);
        }
        assert!(votes_beside(&mut joiner, &chain, WIPED));
    }
}

#[test]
fn an_answer_from_before_a_wiped_witness_came_does_not_make_that_witness_count() {
    let (mut joiner, chain) = one_of_three();
    meet(&mut joiner, &chain, &chain.headers[1]);
    joiner.connect_quietly(6);
    assert!(!votes_beside(&mut joiner, &chain, WIPED));
}

#[test]
fn a_node_that_has_recorded_a_wiped_witness_while_it_was_behind_is_still_behind_after_a_crash() {
    let (mut joiner, chain) = one_of_three();
    // It saves this header, and so would not save another for a checkpoint interval.
    joiner.connect_quietly(7);
    joiner.gossip(7, &Gossip::Headers(vec![chain.headers[2].signed().clone()]));
    joiner.turn(&chain, |_| false);
    submit_real(&mut joiner, &chain, 2).unwrap();

    [5, 6].into_iter().for_each(|peer| joiner.connect_quietly(peer));
    joiner.run(&chain, |_| false, |joiner| joiner.withheld.iter().any(|it| it.peer == 6));
    joiner.gossip(5, &Gossip::Headers(vec![chain.head().signed().clone()]));
    joiner.withheld.retain_mut(|it| match it.peer {
        5 => it.show_tip(Tip::At(chain.head().block_ref())),
        _ => it.show_tip_as(Tip::At(chain.headers[2].block_ref()), WIPED),
    });
    joiner.deliver_withheld();
    joiner.turn(&chain, |_| false);

    come_back(&mut joiner, &chain);
    joiner.connect_quietly(6);
    agree(&mut joiner, &chain, &[(6, WIPED)]);
    assert_eq!(joiner.engine.catch_up(), Some(CatchUp::Behind(4)));
}

#[test]
fn a_node_whose_only_witness_has_lost_its_store_says_that_it_can_vote_only_once_that_one_can() {
    let (mut joiner, chain) = back_at_block_1(1);
    hear_of(&mut joiner, &chain, &chain.headers[1]);
    joiner.connect_quietly(5);
    agree(&mut joiner, &chain, &[(5, WIPED)]);
    assert_eq!(joiner.engine.catch_up(), Some(CatchUp::CaughtUp));
    assert!(!own_credentials(&joiner).can_vote);

    joiner.disconnect(5);
    joiner.connect_quietly(5);
    agree(&mut joiner, &chain, &[(5, Credentials { can_vote: true, ..WIPED })]);
    assert!(own_credentials(&joiner).can_vote);
}

#[test]
fn wiped_witnesses_count_once_all_agree_or_the_operator_has_given_the_word() {
    for has_word in [false, true] {
        let (mut joiner, chain) = one_of_three();
        joiner.connect_quietly(6);
        if has_word {
            go_on(&mut joiner, &chain, 1).unwrap();
        } else {
            joiner.connect_quietly(5);
        }
        agree(&mut joiner, &chain, &[(5, WIPED), (6, WIPED)]);
        come_back(&mut joiner, &chain);
        joiner.connect_quietly(6);
        assert!(votes_beside(&mut joiner, &chain, WIPED));
    }
}

/// A node that names peers 5 and 6, has joined from others, and has restarted since.
fn joined_from_strangers() -> (Joiner, Chain) {
    let mut chain = Chain::new();
    chain.change_every(2);
    let mut joiner = Joiner::new(&chain, Encoding::Snap);
    joiner.finish(&chain);
    joiner.config.named_peers = 2;
    joiner.witnesses = vec![5, 6];
    come_back(&mut joiner, &chain);
    joiner.connect_quietly(6);
    (joiner, chain)
}

#[test]
fn a_node_that_has_joined_neither_votes_nor_counts_until_a_witness_that_can_vote_has_vouched() {
    let (mut joiner, chain) = joined_from_strangers();
    agree(&mut joiner, &chain, &[(6, CUT_OFF)]);
    assert_eq!(joiner.engine.catch_up(), Some(CatchUp::NotHeard));
    let before = own_credentials(&joiner);
    assert!(!before.is_vouched_for && !before.can_vote);

    agree(&mut joiner, &chain, &[(6, VETERAN)]);
    assert_eq!(joiner.engine.catch_up(), Some(CatchUp::CaughtUp));
    assert_eq!(own_credentials(&joiner), Credentials { born_ms: before.born_ms, ..VETERAN });
    come_back(&mut joiner, &chain);
    assert_eq!(own_credentials(&joiner), Credentials { born_ms: before.born_ms, ..CUT_OFF });
}

#[test]
fn a_node_that_has_joined_votes_when_all_its_witnesses_agree_but_is_not_vouched_for_by_that() {
    let (mut joiner, chain) = joined_from_strangers();
    joiner.connect_quietly(5);
    agree(&mut joiner, &chain, &[(5, CUT_OFF), (6, CUT_OFF)]);
    assert_eq!(joiner.engine.catch_up(), Some(CatchUp::CaughtUp));
    assert!(!own_credentials(&joiner).is_vouched_for);
}

#[test]
fn a_node_fresh_from_init_goes_by_one_witness_that_cannot_vote_only_if_both_are_new_at_block_0() {
    for (is_at_block_0, credentials, counts) in
        [(true, WIPED, true), (true, CUT_OFF, false), (false, CUT_OFF, false)]
    {
        let (mut joiner, chain) = left_behind();
        joiner.config.named_peers = 2;
        joiner.witnesses = vec![5, 6];
        joiner.crash_and_forget_the_head();
        joiner.turn(&chain, |_| false);
        if !is_at_block_0 {
            follow(&mut joiner, &chain, 1);
        }
        joiner.connect_quietly(6);
        agree(&mut joiner, &chain, &[(6, credentials)]);
        assert_eq!(joiner.engine.catch_up() == Some(CatchUp::CaughtUp), counts);
        assert_eq!(own_credentials(&joiner).is_vouched_for, counts);
    }
}

#[test]
fn a_backup_is_another_store_that_nobody_has_vouched_for() {
    let (mut joiner, chain) = one_of_three();
    let before = own_credentials(&joiner);
    assert!(before.is_vouched_for);
    joiner.store().reader().clone_to("/backup".as_ref()).unwrap();
    joiner.restart(|disk| Store::open_on(Arc::new(disk.clone()), "/backup", options()).unwrap());
    joiner.turn(&chain, |_| false);
    let after = own_credentials(&joiner);
    assert!(!after.is_vouched_for && after.born_ms != before.born_ms);
}

/// Peer 6 cannot vote, since its own only witness is peer 5, which is down. Other nodes go on with the chain.
#[test]
fn a_new_store_is_vouched_for_by_a_block_that_is_younger_and_came_after_a_witness_had_agreed() {
    for (block_ms, has_agreed, counts) in
        [(2_000, true, true), (500, true, false), (2_000, false, false)]
    {
        let (mut joiner, mut chain) = left_behind();
        date(&mut chain, &[0, block_ms]);
        joiner.config.named_peers = 2;
        joiner.witnesses = vec![5, 6];
        joiner.unix_ms = 1_000;
        joiner.crash_and_forget_the_head();
        joiner.turn(&chain, |_| false);
        follow(&mut joiner, &chain, 1);
        if has_agreed {
            joiner.connect_quietly(6);
            agree(&mut joiner, &chain, &[(6, CUT_OFF)]);
            assert_eq!(joiner.engine.catch_up(), Some(CatchUp::NotHeard));
            joiner.disconnect(6);
        }
        joiner.unix_ms = 2_000;
        follow(&mut joiner, &chain, 2);
        joiner.connect_quietly(6);
        agree(&mut joiner, &chain, &[(6, CUT_OFF)]);
        assert_eq!(joiner.engine.catch_up() == Some(CatchUp::CaughtUp), counts);
        assert_eq!(own_credentials(&joiner).is_vouched_for, counts);
    }
}

#[test]
#[should_panic = "the backup passes for the original"]
fn known_issue_a_backup_of_a_folder_of_an_earlier_release_is_not_vouched_for() {
    let (mut joiner, chain) = one_of_three();
    let before = own_credentials(&joiner);
    joiner.store().reader().save_chain_notes(Default::default()).unwrap();
    joiner.store().reader().clone_to("/backup".as_ref()).unwrap();
    joiner.restart(|disk| Store::open_on(Arc::new(disk.clone()), "/backup", options()).unwrap());
    joiner.turn(&chain, |_| false);
    let after = own_credentials(&joiner);
    assert!(!after.can_vote && after.born_ms != before.born_ms, "it has become worse");
    assert!(!after.is_vouched_for, "the backup passes for the original");
}

#[test]
#[should_panic = "it goes by that witness alone"]
fn known_issue_a_node_that_has_joined_does_not_go_by_one_witness_of_an_earlier_release() {
    let (mut joiner, chain) = joined_from_strangers();
    joiner.disconnect(6);
    joiner.released.push(6);
    joiner.connect_quietly(6);
    joiner.gossip(6, &COMPLETE);
    joiner.run_for(&chain, A_WHILE, |it| it.show_header(&[]));
    assert_eq!(joiner.engine.catch_up(), Some(CatchUp::NotHeard), "it has become worse");
    joiner.run_for(&chain, A_WHILE, |it| it.show_header(&chain.headers));
    assert_eq!(joiner.engine.catch_up(), Some(CatchUp::NotHeard), "it goes by that witness alone");
}

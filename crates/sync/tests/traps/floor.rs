//! A node never goes back behind a block that it has confirmed, beside peers that have only older ones.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{Block, Header, SecretKey, SignedHeader, TrustedHeader, address_of};
use larkspur_store::{Options, SavedBlock};
use larkspur_sync::{Rejection, RollForward};
use larkspur_wire::{Encoding, Gossip, Request, Response};

use crate::blocks::{follow, left_behind, submit, submit_real};
use crate::chain::Chain;
use crate::damage::{PLACES, rot};
use crate::joiner::{Exchange, Joiner, options};
use crate::losses::{lose_saved_block, lose_the_block_log};
use crate::votes::submit_among;

/// Long enough for any heal here.
const A_WHILE: Duration = Duration::from_secs(10);

/// Connects a peer that is at block `number`, and knows of no later one.
pub(crate) fn meet_peer_at(joiner: &mut Joiner, chain: &mut Chain, number: u64) {
    let roots = Some(number..=number);
    chain.window = number..=number;
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![chain.headers[number as usize].signed().clone()]));
    joiner.gossip(5, &Gossip::Holding { roots, blocks: None, state_bytes: None });
    joiner.run_for(chain, A_WHILE, |_| true);
}

/// Gives the blocks from 1 on these times.
pub(crate) fn date(chain: &mut Chain, times_ms: &[u64]) {
    for (number, timestamp_ms) in (1..).zip(times_ms.iter().copied()) {
        let parent = chain.headers[number - 1].hash();
        chain.headers[number] =
            chain.sign(Header { parent, timestamp_ms, ..*chain.headers[number] });
    }
}

pub(crate) fn assert_keeps(joiner: &Joiner, header: &TrustedHeader) {
    assert_eq!(joiner.store().head().as_ref(), Some(header));
    assert!(joiner.synced_at().is_none_or(|synced| synced == *header));
}

#[test]
fn a_misdated_block_that_is_submitted_is_applied_and_not_read_and_the_next_goes_on_from_it() {
    for timestamp_ms in [0, u64::MAX] {
        let (mut joiner, mut chain) = left_behind();
        date(&mut chain, &[100_000, timestamp_ms, 100_001]);
        joiner.unix_ms = 100_000;
        for number in 1..=3 {
            submit_real(&mut joiner, &chain, number).unwrap();
            joiner.turn(&chain, |_| false);
            assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[number]));
            assert_eq!(joiner.synced_at(), (number != 2).then(|| chain.headers[number].clone()));
            joiner.crash();
        }
    }
}

/// A follower at the fresh block 1, whose peer has offered it a block 2 with this date, and that root.
fn offered_a_misdated_block(timestamp_ms: u64) -> (Joiner, Chain) {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[100_000, timestamp_ms, 104_000]);
    (joiner.unix_ms, chain.offers_blocks) = (100_000, true);
    follow(&mut joiner, &chain, 1);
    joiner.connect_quietly(6);
    joiner.gossip(6, &Gossip::Holding { roots: None, blocks: Some(2..=2), state_bytes: None });
    meet_peer_at(&mut joiner, &mut chain, 2);
    assert_eq!(joiner.synced_at().as_ref(), Some(&chain.headers[1]));
    (joiner, chain)
}

#[test]
fn a_peers_misdated_block_displaces_no_fresh_root_and_is_applied_with_its_child_or_once_that_root_is_stale()
 {
    for (timestamp_ms, has_child) in [(0, true), (0, false), (u64::MAX, true), (u64::MAX, false)] {
        let (mut joiner, chain) = offered_a_misdated_block(timestamp_ms);
        if !has_child {
            joiner.unix_ms = 109_000;
            joiner.run_for(&chain, A_WHILE, |_| true);
            assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[2]));
            assert_eq!(joiner.synced_at(), None);
            joiner.crash();
        }
        follow(&mut joiner, &chain, 3);
        joiner.run_for(&chain, A_WHILE, |_| true);
        assert_eq!(joiner.synced_at().as_ref(), Some(&chain.headers[3]));
    }
}

#[test]
fn a_peer_does_not_halt_a_follower_with_a_block_that_the_validators_have_replaced_for_its_date() {
    for timestamp_ms in [0, u64::MAX] {
        let (mut joiner, mut chain) = offered_a_misdated_block(timestamp_ms);
        [5, 6].into_iter().for_each(|peer| joiner.disconnect(peer));
        date(&mut chain, &[100_000, 100_001, 100_002]);
        for number in [2, 3] {
            follow(&mut joiner, &chain, number);
            assert_eq!(joiner.synced_at().as_ref(), Some(&chain.headers[number]));
        }
    }
}

#[test]
fn a_confirmed_block_that_is_dated_before_its_parent_is_kept_when_only_that_is_fresh() {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[105_000, 100_000, 109_000]);
    joiner.unix_ms = 100_000;
    (1..=2).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    joiner.unix_ms = 109_000;
    joiner.crash();
    meet_peer_at(&mut joiner, &mut chain, 1);
    assert_keeps(&joiner, &chain.headers[2]);
    assert_eq!(submit_real(&mut joiner, &chain, 3), Ok(()));
}

#[test]
fn confirmed_blocks_are_kept_when_an_ancestor_from_the_future_becomes_fresh() {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[900_000, 100_000, 100_000]);
    joiner.unix_ms = 900_000;
    submit_real(&mut joiner, &chain, 1).unwrap();
    joiner.unix_ms = 100_000;
    (2..=3).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    joiner.unix_ms = 900_000;
    joiner.crash();
    meet_peer_at(&mut joiner, &mut chain, 1);
    assert_keeps(&joiner, &chain.headers[3]);
}

#[test]
fn a_root_that_is_dated_far_ahead_is_not_given_up_for_its_ancestor() {
    for made_ms in [100_000, 104_000] {
        let (mut joiner, mut chain) = left_behind();
        date(&mut chain, &[made_ms, 101_000, 900_000]);
        joiner.unix_ms = 900_000;
        meet_peer_at(&mut joiner, &mut chain, 3);
        assert_keeps(&joiner, &chain.headers[3]);
        joiner.disconnect(5);
        joiner.unix_ms = 103_000;
        joiner.crash();
        meet_peer_at(&mut joiner, &mut chain, 1);
        assert_keeps(&joiner, &chain.headers[3]);
    }
}

#[test]
fn refusing_a_block_in_pieces_does_not_send_a_node_back_to_a_peer_that_is_behind() {
    let (mut joiner, mut chain) = left_behind();
    submit_real(&mut joiner, &chain, 1).unwrap();
    joiner.options = Options { write_bytes: 5_000, ..options() };
    joiner.crash();
    meet_peer_at(&mut joiner, &mut chain, 0);
    let wrong = chain.sign(Header { root: B256::repeat_byte(1), ..*chain.headers[2] });
    assert_eq!(submit(&mut joiner, &chain, wrong), Err(Rejection::WrongRoot));
    joiner.run_for(&chain, A_WHILE, |_| true);
    assert_keeps(&joiner, &chain.headers[1]);
}

#[test]
fn a_node_that_has_lost_its_handovers_keeps_the_blocks_after_them() {
    let (mut joiner, mut chain) = left_behind();
    Arc::make_mut(&mut joiner.config.network).trust_period = Some(Duration::from_secs(1_000));
    joiner.crash();
    let [first, heir] = [1, 2].map(|byte| SecretKey::from_secret_bytes([byte; 32]).unwrap());
    let handover =
        SignedHeader::unsigned(*chain.headers[1], vec![address_of(&heir)]).signed_by(&[first]);
    let after = handover.header.child(0, chain.headers[2].root, &chain.blocks[2]);
    for signed in [handover.clone(), SignedHeader::sign(after, &[heir])] {
        let header = joiner.engine.chain().validators().verify(signed, 0).unwrap();
        submit(&mut joiner, &chain, header).unwrap();
    }
    lose_saved_block(&joiner, &handover.header);
    // This keeps no history of validators.
    joiner.crash();
    meet_peer_at(&mut joiner, &mut chain, 0);
    assert_eq!(joiner.store().head().map(|head| *head), Some(after));
    assert_eq!(joiner.synced_at(), None);
}

fn assert_passes_on(joiner: &mut Joiner, chain: &Chain, number: usize) {
    joiner.connect_quietly(5);
    joiner.turn(chain, |_| false);
    assert!(joiner.announced.contains(&(5, *chain.headers[number])));
    let request = Request::GetBlocks { first: number as u64, count: 1, bytes: u64::MAX };
    let block = (chain.headers[number].signed().clone(), chain.blocks[number].clone());
    assert_eq!(
        joiner.engine.chain().answer(&request),
        Some(Response::blocks([block].into_iter(), 1, u64::MAX))
    );
}

#[test]
fn a_confirmed_block_is_passed_on_after_a_restart() {
    let (mut joiner, chain) = left_behind();
    submit_real(&mut joiner, &chain, 1).unwrap();
    joiner.crash();
    assert_passes_on(&mut joiner, &chain, 1);
}

#[test]
fn a_block_that_is_confirmed_only_when_it_is_submitted_again_is_passed_on_after_a_restart() {
    let (mut joiner, chain) = left_behind();
    submit_real(&mut joiner, &chain, 1).unwrap();
    // It is as if it had been killed between applying the block and saving it, before any answer.
    joiner.restart(|disk| {
        lose_the_block_log(disk);
        disk.open_store(options()).unwrap()
    });
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
    joiner.crash();
    assert_passes_on(&mut joiner, &chain, 1);
}

#[test]
fn a_block_that_came_from_a_peer_with_other_signatures_is_passed_on_once_it_is_confirmed() {
    let (mut joiner, mut chain) = left_behind();
    let keys = [1, 2, 3, 4].map(|byte| SecretKey::from_secret_bytes([byte; 32]).unwrap());
    chain.network.validators = keys.iter().map(address_of).collect();
    joiner.config.network = Arc::new(chain.network.clone());
    let [theirs, ours] = [&keys[..3], &keys[1..]]
        .map(|keys| chain.network.trust(SignedHeader::sign(*chain.headers[1], keys)).unwrap());
    joiner.restart(|disk| {
        let mut store = disk.open_store(options()).unwrap();
        let prepared = store.prepare(&[Block::decode(&chain.blocks[1]).unwrap()]).unwrap();
        store.commit(prepared, theirs).unwrap();
        store
    });
    chain.headers[1] = ours;
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
    joiner.crash();
    assert_passes_on(&mut joiner, &chain, 1);
}

#[test]
fn a_block_that_is_confirmed_on_the_winner_over_a_confirmed_loser_is_passed_on_after_a_restart() {
    let (mut joiner, mut chain) = left_behind();
    let loser = chain.sign(Header { timestamp_ms: 1, ..*chain.headers[1] });
    submit(&mut joiner, &chain, loser.clone()).unwrap();
    joiner.unix_ms = 100_000;
    date(&mut chain, &[100_000, 100_001]);
    joiner.give_up(&loser);
    meet_peer_at(&mut joiner, &mut chain, 1);
    assert_eq!(submit_real(&mut joiner, &chain, 1), Err(Rejection::Passed(1)));
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
    joiner.crash();
    assert_passes_on(&mut joiner, &chain, 2);
}

#[test]
fn a_node_does_not_leave_its_block_for_another_of_that_number_that_it_only_heard_of_first() {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[1_000, 2_000, 3_000, 200_000]);
    (joiner.unix_ms, chain.offers_blocks, chain.window) = (200_000, true, 0..=0);
    let loser = chain.sign(Header { timestamp_ms: 999, ..*chain.headers[1] });
    let heard = [chain.head().signed().clone(), loser.signed().clone()];
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(heard.into()));
    joiner.gossip(5, &Gossip::Holding { roots: None, blocks: Some(1..=1), state_bytes: None });
    joiner.run_for(&chain, A_WHILE, |_| true);
    assert_keeps(&joiner, &chain.headers[1]);
    assert_eq!(joiner.synced_at(), None);
    chain.window = 0..=4;
    joiner.connect(0);
    joiner.finish(&chain);
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
}

#[test]
fn a_node_that_heals_back_to_its_block_does_not_declare_another_that_it_only_heard_of_first() {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[1_000, 2_000, 3_000, 200_000]);
    (joiner.unix_ms, chain.offers_blocks) = (200_000, true);
    let loser = chain.sign(Header { timestamp_ms: 999, ..*chain.headers[1] });
    let heard = [chain.head().signed().clone(), loser.signed().clone()];
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(heard.into()));
    joiner.gossip(5, &Gossip::Holding { roots: None, blocks: Some(1..=1), state_bytes: None });
    joiner.run_for(&chain, Duration::from_secs(2), |_| true);
    joiner.gossip(5, &Gossip::Holding { roots: Some(4..=4), blocks: None, state_bytes: None });
    joiner.run(&chain, |_| true, |joiner| joiner.store().head().is_none());
    joiner.disconnect(5);
    meet_peer_at(&mut joiner, &mut chain, 1);
    assert_keeps(&joiner, &chain.headers[1]);
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
}

/// A node that has confirmed block 1, and had first heard of another with the root of block `root_of`. Both are stale.
fn beside_a_loser(root_of: usize) -> (Joiner, Chain, TrustedHeader) {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[1_000, 2_000, 3_000, 200_000]);
    (joiner.unix_ms, chain.offers_blocks) = (200_000, true);
    let root = chain.headers[root_of].root;
    let loser = chain.sign(Header { timestamp_ms: 999, root, ..*chain.headers[1] });
    let heard = [chain.head().signed().clone(), loser.signed().clone()];
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(heard.into()));
    joiner.gossip(5, &Gossip::Holding { roots: None, blocks: Some(1..=1), state_bytes: None });
    joiner.run_for(&chain, Duration::from_secs(2), |_| true);
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
    (joiner, chain, loser)
}

#[test]
fn a_node_in_a_heal_does_not_give_up_its_block_for_another_root_that_it_only_heard_of_first() {
    let (mut joiner, mut chain, loser) = beside_a_loser(2);
    joiner.gossip(5, &Gossip::Holding { roots: Some(4..=4), blocks: None, state_bytes: None });
    joiner.run(&chain, |_| true, |joiner| joiner.store().head().is_none());
    joiner.disconnect(5);
    let winner = std::mem::replace(&mut chain.headers[1], loser);
    meet_peer_at(&mut joiner, &mut chain, 1);
    assert_eq!(joiner.store().base(), Some(winner));
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
}

#[test]
fn a_node_that_heals_its_damage_does_not_declare_another_block_that_it_only_heard_of_first() {
    let (mut joiner, mut chain, _) = beside_a_loser(1);
    joiner.disconnect(5);
    let is_damaged = (0..PLACES).any(|place| {
        joiner.repair_after(|disk| rot(disk, place));
        joiner.store().has_lost_records()
    });
    assert!(is_damaged && joiner.store().base().as_ref() == Some(&chain.headers[1]));
    meet_peer_at(&mut joiner, &mut chain, 1);
    assert_keeps(&joiner, &chain.headers[1]);
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
}

/// The same node without its peer, once damage has cost it records. The loser has another root.
fn damaged_beside_a_loser() -> (Joiner, Chain, TrustedHeader) {
    let (mut joiner, chain, loser) = beside_a_loser(2);
    joiner.disconnect(5);
    let is_damaged = (0..PLACES).any(|place| {
        joiner.repair_after(|disk| rot(disk, place));
        joiner.store().has_lost_records()
    });
    assert!(is_damaged && joiner.store().base().as_ref() == Some(&chain.headers[1]));
    (joiner, chain, loser)
}

#[test]
fn a_damaged_node_heals_to_its_confirmed_block_though_it_heard_of_another_root_first() {
    let (mut joiner, mut chain, _) = damaged_beside_a_loser();
    meet_peer_at(&mut joiner, &mut chain, 1);
    assert_keeps(&joiner, &chain.headers[1]);
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
}

#[test]
fn a_damaged_node_does_not_give_up_its_confirmed_block_for_a_root_that_it_heard_of_first() {
    let (mut joiner, mut chain, loser) = damaged_beside_a_loser();
    let winner = std::mem::replace(&mut chain.headers[1], loser);
    meet_peer_at(&mut joiner, &mut chain, 1);
    assert_eq!(joiner.store().base(), Some(winner));
    joiner.disconnect(5);
    meet_peer_at(&mut joiner, &mut chain, 4);
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
}

/// A node that has lost records at block 0, has replayed blocks 1 to 3, which are fresh, and has then been served
/// a little of root 4.
fn damaged_and_served_after_its_blocks() -> (Joiner, Chain) {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[100_000; 4]);
    (joiner.unix_ms, chain.offers_blocks) = (100_000, true);
    let is_damaged = (0..PLACES).any(|place| {
        joiner.repair_after(|disk| rot(disk, place));
        joiner.store().has_lost_records()
    });
    assert!(is_damaged);
    let last = chain.headers.pop().unwrap();
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![chain.head().signed().clone()]));
    joiner.gossip(5, &Gossip::Holding { roots: None, blocks: Some(1..=3), state_bytes: None });
    joiner.run_for(&chain, Duration::from_secs(2), |_| true);

    joiner.gossip(5, &Gossip::Headers(vec![last.signed().clone()]));
    joiner.gossip(5, &Gossip::Holding { roots: Some(4..=4), blocks: None, state_bytes: None });
    chain.headers.push(last);
    chain.offers_blocks = false;
    joiner.run(&chain, |_| true, |joiner| joiner.answered.iter().any(Exchange::is_nodes));
    joiner.disconnect(5);
    (joiner, chain)
}

#[test]
fn a_node_that_has_lost_records_does_not_heal_back_to_before_the_blocks_that_it_has_replayed() {
    let (mut joiner, mut chain) = damaged_and_served_after_its_blocks();
    meet_peer_at(&mut joiner, &mut chain, 2);
    assert_eq!(joiner.store().head(), None);
    meet_peer_at(&mut joiner, &mut chain, 3);
    assert_keeps(&joiner, &chain.headers[3]);
}

/// Its validator can make the next block only once it has the state.
#[test]
fn a_node_that_has_lost_records_heals_back_once_the_chain_stands_still_and_takes_the_next_block() {
    let (mut joiner, mut chain) = damaged_and_served_after_its_blocks();
    meet_peer_at(&mut joiner, &mut chain, 2);
    joiner.unix_ms = 200_000;
    joiner.run_for(&chain, A_WHILE, |_| true);
    assert_keeps(&joiner, &chain.headers[3]);
    assert_eq!(submit_real(&mut joiner, &chain, 4), Ok(()));
}

#[test]
fn a_node_that_has_lost_records_does_not_heal_to_a_chain_that_has_gone_back() {
    let (mut joiner, mut chain) = damaged_and_served_after_its_blocks();
    let last = chain.headers[3].clone();
    date(&mut chain, &[200_000; 2]);
    joiner.unix_ms = 200_000;
    joiner.connect_quietly(6);
    joiner.gossip(6, &Gossip::Headers(vec![chain.headers[2].signed().clone()]));
    meet_peer_at(&mut joiner, &mut chain, 1);
    assert_keeps(&joiner, &last);
}

#[test]
fn a_confirmed_block_is_left_only_by_the_operator_once_the_chain_goes_on_from_its_rival() {
    let (mut joiner, mut chain, conflicting) = beside_a_loser(2);
    chain.blocks[2] = Block::default().encode();
    chain.headers[2] = chain.sign(conflicting.child(2_000, conflicting.root, &chain.blocks[2]));
    let confirmed = std::mem::replace(&mut chain.headers[1], conflicting);
    joiner.gossip(5, &Gossip::Headers(vec![chain.headers[2].signed().clone()]));
    joiner.disconnect(5);
    meet_peer_at(&mut joiner, &mut chain, 1);
    assert!(joiner.is_halted());
    assert_keeps(&joiner, &confirmed);
    joiner.give_up(&confirmed);
    meet_peer_at(&mut joiner, &mut chain, 2);
    assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[2]));
    assert_eq!(submit_real(&mut joiner, &chain, 2), Err(Rejection::Passed(2)));
}

#[test]
fn a_saved_block_does_not_count_as_news_of_where_the_network_is() {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[100_000]);
    joiner.unix_ms = 100_000;
    joiner.restart(|disk| {
        let store = disk.open_store(options()).unwrap();
        let signed = chain.headers[1].signed().clone();
        store
            .reader()
            .save_blocks(&[SavedBlock { signed, block: chain.blocks[1].clone() }])
            .unwrap();
        store
    });
    meet_peer_at(&mut joiner, &mut chain, 0);
    assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[1]));
    assert_eq!(joiner.synced_at(), None);

    joiner.gossip(5, &Gossip::Headers(vec![chain.headers[1].signed().clone()]));
    joiner.turn(&chain, |_| true);
    assert_eq!(joiner.synced_at().as_ref(), Some(&chain.headers[1]));
}

#[test]
fn a_restarted_node_answers_once_a_peer_has_sent_its_header_back_and_not_before() {
    let chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    [0, 1].into_iter().for_each(|peer| joiner.disconnect(peer));
    joiner.crash();
    joiner.connect_quietly(5);
    joiner.run_for(&chain, Duration::from_secs(1), |_| true);
    assert!(joiner.announced.contains(&(5, **chain.head())));
    assert_eq!((joiner.synced_at(), joiner.engine.chain().head_number(None, 0)), (None, None));

    joiner.gossip(5, &Gossip::Headers(vec![chain.head().signed().clone()]));
    joiner.turn(&chain, |_| true);
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
}

/// A node that stopped at block 0 and starts five root intervals later. Its first peer has done the same.
fn restarted_beside_a_conflicting_header(chain: &Chain) -> Joiner {
    let mut joiner = Joiner::synced(chain, Encoding::Packed);
    [0, 1].into_iter().for_each(|peer| joiner.disconnect(peer));
    joiner.crash();
    joiner.unix_ms = 5_000;
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![chain.head().signed().clone()]));
    joiner
}

#[test]
fn nodes_that_restart_together_do_not_take_each_others_old_root_for_the_networks() {
    let mut chain = Chain::new();
    let mut joiner = restarted_beside_a_conflicting_header(&chain);
    joiner.run_for(&chain, Duration::from_secs(1), |_| true);
    assert_eq!(joiner.synced_at(), None);

    chain.unix_ms = 5_000;
    chain.change_every(50);
    joiner.connect(0);
    joiner.run_for(&chain, A_WHILE, |_| false);
    assert_eq!(joiner.synced_at(), None);
    joiner.run(&chain, |_| true, |joiner| joiner.synced_at().is_some());
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
}

#[test]
fn nodes_that_restart_together_answer_at_their_old_root_if_nobody_has_a_newer_one() {
    let chain = Chain::new();
    let mut joiner = restarted_beside_a_conflicting_header(&chain);
    joiner.run_for(&chain, Duration::from_secs(3), |_| true);
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
}

#[test]
fn a_confirmed_block_whose_write_is_lost_to_damage_is_applied_again() {
    let (mut joiner, mut chain) = left_behind();
    joiner.crash();
    chain.blocks[1] = Block::default().encode();
    let header = chain.sign(chain.headers[0].child(0, chain.headers[0].root, &chain.blocks[1]));
    submit(&mut joiner, &chain, header.clone()).unwrap();
    joiner.restart(|disk| {
        let mut logs = disk.files();
        logs.retain(|file| file.extension().is_some_and(|kind| kind == "log"));
        disk.replace(logs.last().unwrap(), None);
        disk.repair_store(options()).unwrap();
        disk.open_store(options()).unwrap()
    });
    joiner.turn(&chain, |_| false);
    assert_eq!(joiner.store().head(), Some(header));
}

#[test]
fn a_header_from_a_peer_that_serves_nothing_is_sent_back_to_it() {
    for has_been_greeted in [false, true] {
        let (mut joiner, chain) = left_behind();
        joiner.connect_quietly(5);
        if has_been_greeted {
            joiner.turn(&chain, |_| false);
        }
        joiner.gossip(5, &Gossip::Headers(vec![chain.head().signed().clone()]));
        joiner.run_for(&chain, Duration::from_secs(2), |_| false);
        assert!(joiner.announced.contains(&(5, **chain.head())));
    }
}

#[test]
fn a_download_without_blocks_that_restarts_beside_a_peer_with_a_very_old_root_is_kept() {
    let mut chain = Chain::new();
    chain.unix_ms = 100_000;
    chain.change_every(1);
    let mut joiner = Joiner::with(&chain, 1, |config| config.roll_forward = RollForward::Never);
    joiner.unix_ms = chain.unix_ms;
    joiner.run(&chain, Exchange::without_code, |joiner| joiner.has_all_leaves(&chain));
    joiner.run_for(&chain, A_WHILE, Exchange::without_code);

    joiner.disconnect(0);
    joiner.crash();
    meet_peer_at(&mut joiner, &mut chain, 0);
    let window = chain.network.root_interval * chain.network.retained_roots;
    joiner.run_for(&chain, window * 2, |_| true);
    assert!(joiner.has_all_leaves(&chain));
    chain.unix_ms = joiner.unix_ms;
    chain.change(|_| {});
    meet_peer_at(&mut joiner, &mut chain, 2);
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
}

#[test]
fn a_download_without_blocks_does_not_go_back_to_its_first_pivot_after_a_restart() {
    for roll_forward in [RollForward::Never, RollForward::Always] {
        let mut chain = Chain::new();
        let mut joiner = Joiner::with(&chain, 1, |config| config.roll_forward = roll_forward);
        for number in [1, 2] {
            chain.unix_ms += 1_000_000;
            chain.change_every(1);
            (joiner.unix_ms, chain.window) = (chain.unix_ms, number..=number);
            joiner.run(&chain, Exchange::without_code, |joiner| joiner.has_all_leaves(&chain));
            joiner.run_for(&chain, A_WHILE, Exchange::without_code);
        }

        joiner.disconnect(0);
        joiner.crash();
        meet_peer_at(&mut joiner, &mut chain, 1);
        assert!(joiner.has_all_leaves(&chain), "{roll_forward:?}");
        meet_peer_at(&mut joiner, &mut chain, 2);
        assert_eq!(joiner.store().head().as_ref(), Some(chain.head()));
    }
}

/// Its validator can make the next block only once it has the state.
#[test]
fn a_download_that_restarts_while_the_chain_stands_still_ends_and_takes_the_next_block() {
    for roll_forward in [RollForward::Always, RollForward::Never] {
        let mut chain = Chain::new();
        chain.change_every(1);
        let mut joiner = Joiner::with(&chain, 1, |config| config.roll_forward = roll_forward);
        joiner.unix_ms = 1_000_000;
        joiner.run(&chain, Exchange::without_code, |joiner| joiner.has_all_leaves(&chain));
        joiner.run_for(&chain, A_WHILE, Exchange::without_code);

        joiner.crash();
        joiner.finish(&chain);
        chain.unix_ms = joiner.unix_ms;
        chain.change_every(2);
        assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
    }
}

#[test]
fn a_loser_that_the_node_has_healed_away_from_is_not_confirmed_again() {
    let (mut joiner, mut chain) = left_behind();
    let loser = chain.sign(Header { timestamp_ms: 1, ..*chain.headers[1] });
    submit(&mut joiner, &chain, loser.clone()).unwrap();
    joiner.give_up(&loser);
    meet_peer_at(&mut joiner, &mut chain, 4);
    let answer = submit_among(&mut joiner, &chain, &loser, |it| it.show_header(&chain.headers));
    assert_eq!(answer, Err(Rejection::Equivocation(chain.headers[1].hash())));
}

#[test]
fn a_confirmed_block_is_confirmed_again_after_a_heal_and_a_crash_without_any_peer() {
    let (mut joiner, mut chain) = left_behind();
    submit_real(&mut joiner, &chain, 1).unwrap();
    meet_peer_at(&mut joiner, &mut chain, 4);
    joiner.disconnect(5);
    joiner.crash();
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
}

#[test]
fn a_confirmed_block_is_confirmed_again_after_a_heal_once_the_headers_between_are_announced() {
    let (mut joiner, mut chain) = left_behind();
    submit_real(&mut joiner, &chain, 1).unwrap();
    meet_peer_at(&mut joiner, &mut chain, 4);
    let between = chain.headers[2..4].iter().map(|it| it.signed().clone());
    joiner.gossip(5, &Gossip::Headers(between.collect()));
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
}

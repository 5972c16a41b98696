//! A submitted block is either confirmed and whole, or leaves the state before it whole. No peer is
//! there to heal a mistake.

use std::sync::mpsc::TryRecvError;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{Block, Header, TrustedHeader};
use larkspur_simfs::SimFs;
use larkspur_store::Options;
use larkspur_sync::{Event, Rejection, Submission};
use larkspur_wire::{Encoding, Gossip};

use crate::blocks::{in_small_heal, left_behind, submit, submit_real};
use crate::chain::Chain;
use crate::damage::{PLACES, rot};
use crate::joiner::{Joiner, options};

/// A node at block 0 that needs pieces for block 1, and cannot hold a root through them.
fn with_little_memory() -> (Joiner, Chain) {
    let (mut joiner, chain) = left_behind();
    joiner.options =
        Options { write_bytes: 5_000, heal_bytes: 1_000, history_bytes: 1_000, ..options() };
    joiner.crash();
    assert!(joiner.store().prepare(&[Block::decode(&chain.blocks[1]).unwrap()]).is_err());
    (joiner, chain)
}

fn with_wrong_root(chain: &Chain, number: usize) -> TrustedHeader {
    chain.sign(Header { root: B256::repeat_byte(1), ..*chain.headers[number] })
}

/// The block that `verify`, `backup` and `block` would go by.
fn seen_by_commands(disk: &SimFs) -> Option<TrustedHeader> {
    let store = disk.copy().open_store(Options { read_only: true, ..options() }).unwrap();
    store.audit(|_| {}).ok()?;
    store.head()
}

fn assert_is_at(joiner: &Joiner, header: &TrustedHeader) {
    assert_eq!(joiner.store().head().as_ref(), Some(header));
    assert_eq!(seen_by_commands(&joiner.disk).as_ref(), Some(header));
}

#[test]
fn a_block_in_pieces_with_a_wrong_root_is_rolled_back_and_the_right_one_is_then_taken() {
    let (mut joiner, chain) = with_little_memory();
    joiner.connect_quietly(5);
    let wrong = with_wrong_root(&chain, 1);
    for _ in 0..2 {
        assert_eq!(submit(&mut joiner, &chain, wrong.clone()), Err(Rejection::WrongRoot));
        assert_is_at(&joiner, &chain.headers[0]);
        joiner.crash();
    }
    assert!(joiner.announced.iter().all(|(_, header)| header.number == 0));
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
    assert_is_at(&joiner, &chain.headers[1]);
}

#[test]
fn a_disk_that_fills_during_the_pieces_leaves_the_state_before_them() {
    let (mut joiner, chain) = with_little_memory();
    joiner.disk.set_capacity(Some(joiner.disk.used_bytes() + 20_000));
    let submitted = Submission::new(chain.headers[1].clone(), chain.blocks[1].clone());
    let (submission, answer) = submitted.unwrap();
    joiner.handle(Event::Submitted(submission));
    joiner.turn(&chain, |_| false);
    assert_eq!(answer.try_recv(), Err(TryRecvError::Disconnected));
    assert_is_at(&joiner, &chain.headers[0]);
}

#[test]
fn a_block_that_does_not_fit_on_the_disk_is_refused_and_is_taken_once_there_is_room() {
    let (mut joiner, chain) = left_behind();
    joiner.options = Options { slack_bytes: 10_000, ..options() };
    joiner.crash();
    joiner.disk.set_capacity(Some(joiner.disk.used_bytes() + 20_000));
    assert_eq!(submit_real(&mut joiner, &chain, 1), Err(Rejection::NoRoom));
    assert_is_at(&joiner, &chain.headers[0]);
    joiner.disk.set_capacity(None);
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
}

#[test]
fn a_submitted_block_that_is_too_large_for_the_slack_is_refused_before_it_is_written() {
    let (mut joiner, chain) = left_behind();
    joiner.options = Options { file_bytes: 4_000, slack_bytes: 60_000, ..options() };
    joiner.crash();
    assert_eq!(submit_real(&mut joiner, &chain, 1), Err(Rejection::NoRoom));
    assert_is_at(&joiner, &chain.headers[0]);
    assert!(Options::default().saved_blocks_bytes() >= larkspur_chain::MAX_BLOCK_BYTES);
}

#[test]
fn after_a_kill_at_any_point_of_the_pieces_another_block_for_that_number_is_confirmed_and_whole() {
    let (mut joiner, mut chain) = with_little_memory();
    let (answer, kills) = joiner.disk.clone().record(|| submit_real(&mut joiner, &chain, 1));
    assert_eq!(answer, Ok(()));
    let (first, large) = (chain.headers[0].clone(), chain.headers[1].clone());
    chain.blocks[1] = Block::default().encode();
    let other = chain.sign(first.child(0, first.root, &chain.blocks[1]));
    let mut unfinished = 0;
    for killed in kills.iter().step_by(3) {
        if seen_by_commands(killed).as_ref() == Some(&large) {
            continue;
        }
        unfinished += 1;
        let options = joiner.options.clone();
        joiner.restart(|disk| {
            disk.restore(killed);
            disk.open_store(options).unwrap()
        });
        assert_is_at(&joiner, &first);
        assert_eq!(submit(&mut joiner, &chain, other.clone()), Ok(()));
        assert_is_at(&joiner, &other);
    }
    assert!(unfinished > 5);
}

#[test]
fn a_block_in_pieces_is_declared_by_the_time_that_it_is_confirmed() {
    let (mut joiner, chain) = left_behind();
    joiner.options.write_bytes = 5_000;
    joiner.crash();
    let submitted = Submission::new(chain.headers[1].clone(), chain.blocks[1].clone());
    let (submission, answer) = submitted.unwrap();
    joiner.handle(Event::Submitted(submission));
    joiner.disk_stalled = true;
    while answer.try_recv() != Ok(Ok(())) {
        joiner.do_one_disk_job(&chain);
        joiner.turn(&chain, |_| false);
    }
    assert_is_at(&joiner, &chain.headers[1]);
}

/// Has a peer send block 1 with a wrong root, and lets the node deal with it.
fn get_wrong_block(joiner: &mut Joiner, chain: &mut Chain) {
    chain.headers[1] = with_wrong_root(chain, 1);
    chain.headers.truncate(2);
    (chain.offers_blocks, chain.window) = (true, 0..=0);
    joiner.answered.clear();
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![chain.headers[1].signed().clone()]));
    joiner.gossip(5, &Gossip::Holding { roots: None, blocks: Some(1..=1), state_bytes: None });
    joiner.run(chain, |_| true, |joiner| !joiner.answered.is_empty());
    joiner.run_for(chain, Duration::from_secs(5), |_| true);
}

#[test]
fn a_peers_block_in_pieces_with_a_wrong_root_is_rolled_back_once() {
    let (mut joiner, mut chain) = with_little_memory();
    get_wrong_block(&mut joiner, &mut chain);
    assert_is_at(&joiner, &chain.headers[0]);
}

#[test]
fn a_peers_block_with_a_wrong_root_that_fills_a_quota_leaves_the_state_before_it() {
    let (mut joiner, mut chain) = with_little_memory();
    joiner.options.slack_bytes = 10_000;
    joiner.crash();
    joiner.disk.set_capacity(Some(joiner.disk.used_bytes() + 40_000));
    joiner.disk.hide_capacity();
    get_wrong_block(&mut joiner, &mut chain);
    assert_is_at(&joiner, &chain.headers[0]);
}

#[test]
fn a_peers_block_with_a_wrong_root_that_comes_again_after_a_kill_leaves_the_state_before_it() {
    let (mut joiner, mut chain) = with_little_memory();
    joiner.options.slack_bytes = 10_000;
    joiner.crash();
    let (_, kills) = joiner.disk.clone().record(|| get_wrong_block(&mut joiner, &mut chain));
    let fullest = kills.iter().max_by_key(|disk| disk.used_bytes()).unwrap();
    let almost = fullest.used_bytes() - 10_000;
    let killed = kills.iter().find(|disk| disk.used_bytes() > almost).unwrap();
    joiner.disk.set_capacity(Some(fullest.used_bytes()));
    let options = joiner.options.clone();
    joiner.restart(|disk| {
        disk.restore(killed);
        disk.open_store(options).unwrap()
    });
    get_wrong_block(&mut joiner, &mut chain);
    assert_is_at(&joiner, &chain.headers[0]);
}

#[test]
fn a_node_in_a_small_heal_checks_each_block_and_commands_see_what_it_confirms() {
    for has_lagging_peer in [false, true] {
        let (mut joiner, chain) = in_small_heal();
        joiner.crash();
        if has_lagging_peer {
            joiner.connect_quietly(5);
            joiner.gossip(5, &Gossip::Headers(vec![chain.headers[0].signed().clone()]));
            let roots = Some(0..=0);
            joiner.gossip(5, &Gossip::Holding { roots, blocks: None, state_bytes: None });
            joiner.turn(&chain, |_| false);
        }
        assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
        assert_is_at(&joiner, &chain.headers[1]);
    }

    let (mut joiner, chain) = in_small_heal();
    joiner.crash();
    let superseded = Rejection::Superseded(chain.headers[1].hash());
    assert_eq!(submit(&mut joiner, &chain, with_wrong_root(&chain, 1)), Err(superseded));
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
    assert_is_at(&joiner, &chain.headers[1]);

    let (mut joiner, chain) = in_small_heal();
    joiner.crash_and_forget_the_head();
    assert_eq!(submit(&mut joiner, &chain, with_wrong_root(&chain, 1)), Err(Rejection::WrongRoot));
    assert_is_at(&joiner, &chain.headers[0]);
}

#[test]
fn a_node_that_has_lost_records_neither_confirms_nor_blames_a_block_until_it_has_healed() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    [0, 1].into_iter().for_each(|peer| joiner.disconnect(peer));
    let sound = joiner.disk.copy();
    let is_damaged = (0..PLACES).any(|place| {
        joiner.restart(|disk| {
            disk.restore(&sound);
            rot(disk, place);
            disk.repair_store(options()).unwrap();
            disk.open_store(options()).unwrap()
        });
        joiner.store().head().is_none()
    });
    assert!(is_damaged);
    let first = chain.head().clone();
    chain.blocks.push(Block::default().encode());
    let right = chain.sign(first.child(0, first.root, &chain.blocks[1]));
    let wrong = chain.sign(Header { root: B256::repeat_byte(1), ..*right });

    for has_peer in [false, true] {
        if has_peer {
            joiner.connect(0);
            joiner.turn(&chain, |_| false);
        }
        for header in [&wrong, &right] {
            assert_eq!(submit(&mut joiner, &chain, header.clone()), Err(Rejection::NoState));
        }
    }
    joiner.finish(&chain);
    assert_eq!(submit(&mut joiner, &chain, right), Ok(()));
}

#[test]
fn a_peers_block_whose_pieces_do_not_fit_costs_the_base_only_if_its_root_is_served() {
    for is_right in [false, true] {
        let (mut joiner, mut chain) = with_little_memory();
        joiner.options.slack_bytes = 10_000;
        joiner.crash();
        joiner.disk.set_capacity(Some(joiner.disk.used_bytes() + 20_000));
        if !is_right {
            chain.headers[1] = with_wrong_root(&chain, 1);
        }
        chain.headers.truncate(2);
        chain.offers_blocks = true;
        chain.window = 0..=is_right.into();
        joiner.connect_quietly(5);
        joiner.gossip(5, &Gossip::Headers(vec![chain.headers[1].signed().clone()]));
        let (roots, blocks) = (Some(1..=1), Some(1..=1));
        joiner.gossip(5, &Gossip::Holding { roots, blocks, state_bytes: None });
        joiner.run_for(&chain, Duration::from_secs(20), |_| true);
        assert_is_at(&joiner, &chain.headers[usize::from(is_right)]);
    }
}

#[test]
fn a_refused_block_is_not_confirmed_once_the_node_has_healed_past_its_number() {
    let (mut joiner, chain) = left_behind();
    let wrong = with_wrong_root(&chain, 1);
    assert_eq!(submit(&mut joiner, &chain, wrong.clone()), Err(Rejection::WrongRoot));
    joiner.unix_ms = 100_000;
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![wrong.signed().clone()]));
    joiner.gossip(5, &Gossip::Headers(vec![chain.head().signed().clone()]));
    joiner.gossip(5, &Gossip::Holding { roots: Some(4..=4), blocks: None, state_bytes: None });
    joiner.finish(&chain);
    assert_eq!(
        submit(&mut joiner, &chain, wrong),
        Err(Rejection::Equivocation(chain.headers[1].hash()))
    );
}

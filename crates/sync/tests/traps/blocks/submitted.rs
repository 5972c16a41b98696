//! Blocks at a node that is not healing: which it waits for, applies and refuses.

use std::time::Duration;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{Block, Header, MAX_BLOCK_BYTES};
use larkspur_store::Options;
use larkspur_sync::{Event, Rejection, Submission};
use larkspur_wire::{Encoding, Gossip};

use super::{left_behind, submit, submit_real};
use crate::chain::Chain;
use crate::joiner::{Exchange, Joiner, options};

#[test]
fn a_node_whose_peers_have_no_blocks_waits_for_one_only_once_until_it_gets_one() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    let heals_at_once = |joiner: &mut Joiner, chain: &mut Chain| {
        chain.change_every(100);
        chain.window = 0..=chain.head().number;
        joiner.answered.clear();
        joiner.run_for(chain, Duration::from_millis(500), |_| true);
        joiner.answered.iter().any(Exchange::is_nodes)
    };
    assert!(!heals_at_once(&mut joiner, &mut chain));
    assert!(!heals_at_once(&mut joiner, &mut chain));
    joiner.finish(&chain);
    assert!(heals_at_once(&mut joiner, &mut chain));
    joiner.finish(&chain);

    chain.change_every(100);
    submit_real(&mut joiner, &chain, 4).unwrap();
    assert!(!heals_at_once(&mut joiner, &mut chain), "its validator's next block may be late");
}

#[test]
fn a_header_from_the_future_while_no_root_is_fresh_does_not_make_a_node_refuse_the_next_block() {
    let timestamp_ms = u64::MAX;
    let chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    let extend = |joiner: &mut Joiner, parent: &Header| {
        let block = Block::default().encode();
        let header = chain.sign(parent.child(joiner.unix_ms, parent.root, &block));
        let (submission, answer) = Submission::new(header.clone(), block).unwrap();
        joiner.handle(Event::Submitted(submission));
        joiner.turn(&chain, |_| false);
        assert_eq!(answer.try_recv(), Ok(Ok(())));
        assert_eq!(joiner.synced_at().as_ref(), Some(&header));
        header
    };
    joiner.unix_ms = 1_000;
    let last = extend(&mut joiner, chain.head());

    joiner.unix_ms = 100_000;
    let stray = chain.sign(Header { number: 5_000, timestamp_ms, ..*last });
    joiner.gossip(0, &Gossip::Headers(vec![stray.signed().clone()]));
    joiner.run_for(&chain, Duration::from_secs(10), |_| true);
    extend(&mut joiner, &last);
}

#[test]
fn a_node_that_is_synced_at_a_submitted_block_names_it_as_the_head_before_the_engine_hears() {
    let chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    joiner.unix_ms = 100_000;
    let submitted = chain.sign(chain.head().child(joiner.unix_ms, chain.head().root, &[]));
    let head = |joiner: &Joiner, synced| joiner.engine.chain().head_number(synced, joiner.unix_ms);
    assert_eq!([None, Some(&submitted)].map(|synced| head(&joiner, synced)), [Some(0), Some(1)]);

    let stray = chain.sign(Header { number: 5_000, timestamp_ms: u64::MAX, ..**chain.head() });
    joiner.gossip(0, &Gossip::Headers(vec![stray.signed().clone()]));
    joiner.turn(&chain, |_| false);
    assert_eq!(
        [None, Some(&submitted)].map(|synced| head(&joiner, synced)),
        [Some(5_000), Some(1)]
    );
}

#[test]
fn blocks_that_are_too_large_for_one_write_are_applied_without_a_heal_however_they_come() {
    for is_submitted in [true, false] {
        let (mut joiner, mut chain) = left_behind();
        joiner
            .restart(|disk| disk.open_store(Options { write_bytes: 5_000, ..options() }).unwrap());
        let first = Block::decode(&chain.blocks[1]).unwrap();
        assert!(joiner.store().prepare(&[first]).is_err());
        if is_submitted {
            (1..=4).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
        } else {
            chain.offers_blocks = true;
            chain.window = 0..=4;
            joiner.connect(0);
        }
        joiner.finish(&chain);
        assert!(!joiner.answered.iter().any(Exchange::is_nodes));
        assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
    }
}

#[test]
fn a_block_that_is_not_applied_is_refused_with_the_reason_and_is_not_passed_on() {
    let (mut joiner, chain) = left_behind();
    joiner.connect_quietly(5);
    let (first, other) = (*chain.headers[1], B256::repeat_byte(1));
    for (header, rejection) in [
        (Header { root: other, ..first }, Rejection::WrongRoot),
        (Header { block_bytes: 1, ..first }, Rejection::Malformed),
        (*chain.headers[2], Rejection::MissingParent(0)),
    ] {
        assert_eq!(submit(&mut joiner, &chain, chain.sign(header)), Err(rejection));
    }
    assert!(joiner.announced.iter().all(|(_, header)| header.number == 0));

    (0..2).for_each(|_| assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(())));
    assert!(joiner.announced.contains(&(5, first)));
    let equivocating = chain.sign(Header { timestamp_ms: 1, ..first });
    assert_eq!(
        submit(&mut joiner, &chain, equivocating),
        Err(Rejection::Equivocation(first.hash()))
    );
    assert_eq!(joiner.engine.chain().equivocations().count(), 1);

    let too_large = Bytes::from(vec![0; MAX_BLOCK_BYTES + 1]);
    let refused = Submission::new(chain.sign(first.with_block(&too_large)), too_large);
    assert_eq!(refused.err(), Some(Rejection::TooLarge(MAX_BLOCK_BYTES + 1)));

    let of_second_chain = chain.sign(Header { parent: other, ..*chain.headers[2] });
    assert_eq!(
        submit(&mut joiner, &chain, of_second_chain),
        Err(Rejection::WrongParent(first.hash()))
    );
    assert_eq!(submit_real(&mut joiner, &chain, 2), Err(Rejection::Halted));
}

#[test]
fn a_node_without_a_state_refuses_a_block_and_one_with_a_stalled_disk_does_not_answer_yet() {
    let (mut joiner, chain) = left_behind();
    let mut empty = Joiner::with(&chain, 0, |_| {});
    assert_eq!(submit_real(&mut empty, &chain, 1), Err(Rejection::NoState));

    joiner.disk_stalled = true;
    let answers = [2, 1].map(|at| {
        let submitted = Submission::new(chain.headers[at].clone(), chain.blocks[at].clone());
        let (submission, answer) = submitted.unwrap();
        joiner.handle(Event::Submitted(submission));
        answer
    });
    joiner.run_for(&chain, Duration::from_secs(1), |_| true);
    assert!(answers.iter().all(|answer| answer.try_recv().is_err()));
    joiner.disk_stalled = false;
    joiner.turn(&chain, |_| true);
    assert!(answers.iter().all(|answer| answer.try_recv() == Ok(Ok(()))));
}

#[test]
fn a_submitted_block_displaces_a_head_whose_time_is_impossible() {
    let (mut joiner, chain) = left_behind();
    joiner.crash();
    joiner.connect_quietly(5);
    let wrong = Header { number: 5_000, timestamp_ms: u64::MAX, ..*chain.headers[4] };
    joiner.gossip(5, &Gossip::Headers(vec![chain.sign(wrong).signed().clone()]));
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
    assert_eq!(joiner.synced_at().as_ref(), Some(&chain.headers[1]));
}

#[test]
fn the_size_that_is_reported_follows_the_blocks() {
    let mut chain = Chain::new();
    chain.offers_blocks = true;
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    let before = joiner.store().stored_bytes();
    chain.change(|state| drop(state.remove(&crate::chain::GIANT)));
    joiner.finish(&chain);
    assert!(joiner.store().stored_bytes() < before);
    assert_eq!(joiner.engine.report().progress.stored_bytes, Some(joiner.store().stored_bytes()));
}

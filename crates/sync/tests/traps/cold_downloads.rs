//! A download that is larger than the page cache has the pages of each block read before it applies that block.

use alloy_primitives::B256;
use larkspur_sync::{Event, Job};
use larkspur_trie::Tree;
use larkspur_wire::{Encoding, Request};

use crate::chain::{Chain, Contents, hashed};
use crate::joiner::{Exchange, Joiner, TURN};

/// A slow download that has just begun, and whose reads ahead the test runs.
fn cold_download() -> (Chain, Joiner) {
    let mut chain = Chain::with(|state| {
        state.extend((1_000..13_000).map(|number| (hashed(number), Contents::default())));
    });
    (chain.offers_blocks, chain.network.retained_roots) = (true, 16);
    let mut joiner = Joiner::new(&chain, Encoding::Packed);
    joiner.disk.make_cold();
    joiner.answers_per_turn = 1;
    joiner.held_reads = Some(Vec::new());
    joiner.run(&chain, |_| true, |it| it.store().is_cold_download());
    joiner.run_for(&chain, TURN * 10, |_| true);
    (chain, joiner)
}

fn add_block(chain: &mut Chain) {
    chain.change_every(100);
    chain.window = 0..=chain.head().number;
}

fn next_block(joiner: &Joiner) -> u64 {
    joiner.store().position().progress().next_block.unwrap().number
}

fn finish_read(joiner: &mut Joiner) {
    let Some(Job::ReadAhead(job)) = joiner.held_reads.as_mut().unwrap().pop() else {
        panic!("no block is being read")
    };
    joiner.handle(Event::ReadAhead(job.run(&joiner.store().reader())));
}

#[test]
fn a_cold_download_goes_on_while_a_block_is_read_and_then_rolls_to_each_root() {
    let (mut chain, mut joiner) = cold_download();
    for number in 1..=2 {
        add_block(&mut chain);
        let accounts = joiner.stored(Tree::Accounts);
        joiner.run_for(&chain, TURN * 40, |_| true);
        assert!(joiner.stored(Tree::Accounts) > accounts);
        assert_eq!(next_block(&joiner), number);
        finish_read(&mut joiner);
        joiner.run_for(&chain, TURN * 2, |_| true);
        assert_eq!(next_block(&joiner), number + 1);
    }
    joiner.answers_per_turn = usize::MAX;
    joiner.finish(&chain);
    assert_eq!(joiner.engine.report().progress.heal_bytes, 0);
}

#[test]
fn a_block_that_is_rolled_onto_a_cold_download_outlasts_a_power_cut_at_once() {
    let (mut chain, mut joiner) = cold_download();
    add_block(&mut chain);
    joiner.run_for(&chain, TURN * 40, |_| true);
    finish_read(&mut joiner);
    joiner.run(&chain, |_| true, |joiner| next_block(joiner) == 2);
    joiner.crash();
    assert_eq!(next_block(&joiner), 2);
    joiner.finish(&chain);
}

#[test]
fn a_block_that_a_later_one_has_overtaken_is_still_read_before_it_is_applied() {
    let (mut chain, mut joiner) = cold_download();
    add_block(&mut chain);
    let is_first_block = |it: &Exchange| matches!(it.request, Request::GetBlocks { first: 1, .. });
    joiner.run(&chain, |it| !is_first_block(it), |joiner| !joiner.withheld.is_empty());
    add_block(&mut chain);
    let is_reading = |joiner: &Joiner| joiner.held_reads.as_ref().is_some_and(|it| !it.is_empty());
    joiner.run(&chain, |it| !is_first_block(it), is_reading);
    finish_read(&mut joiner);
    joiner.deliver_withheld();
    joiner.run(&chain, |_| true, is_reading);
    assert_eq!(next_block(&joiner), 1);
}

#[test]
fn a_read_ahead_that_never_ends_does_not_keep_a_join_from_ending() {
    let (mut chain, mut joiner) = cold_download();
    for _ in 0..5 {
        add_block(&mut chain);
        joiner.run_for(&chain, TURN * 5, |_| true);
    }
    joiner.finish(&chain);
}

#[test]
fn the_last_blocks_of_a_join_that_have_been_read_ahead_are_not_merged_with_later_ones() {
    let (mut chain, mut joiner) = cold_download();
    let is_not_last = |it: &mut Exchange| !it.is_accounts_with(B256::repeat_byte(0xff));
    joiner.answers_per_turn = usize::MAX;
    joiner.run(&chain, is_not_last, |joiner| !joiner.withheld.is_empty());
    for _ in 0..3 {
        add_block(&mut chain);
        joiner.run_for(&chain, TURN * 5, is_not_last);
    }
    finish_read(&mut joiner);
    joiner.deliver_withheld();
    joiner.finish(&chain);
    let held = joiner.store().reader().held();
    assert_eq!(Vec::from_iter(held.iter().map(|header| header.number)), [0, 1, 3]);
}

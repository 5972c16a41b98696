//! Blocks that validators submit, and blocks that turn up after a heal has begun.

mod during_heals;
mod rivals;
mod submitted;

use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::TrustedHeader;
use larkspur_sync::{Event, Rejection, Submission};
use larkspur_wire::{Encoding, Gossip, Request, Response};

use crate::chain::{Chain, Contents, GIANT, SMALL, hashed};
use crate::joiner::{Exchange, Joiner};

pub(crate) fn submit(
    joiner: &mut Joiner,
    chain: &Chain,
    header: TrustedHeader,
) -> Result<(), Rejection> {
    let block = chain.blocks[header.number as usize].clone();
    submit_block(joiner, chain, header, block)
}

fn submit_block(
    joiner: &mut Joiner,
    chain: &Chain,
    header: TrustedHeader,
    block: Bytes,
) -> Result<(), Rejection> {
    let (submission, answer) = Submission::new(header, block)?;
    joiner.handle(Event::Submitted(submission));
    joiner.turn(chain, |_| false);
    // A witness may first have to answer an earlier question.
    let parent = Vec::from_iter(joiner.store().head());
    for _ in 0..2 {
        if joiner.has_asked_for_a_header() {
            joiner.turn(chain, |exchange| exchange.show_header(&parent));
        }
    }
    answer.try_recv().expect("it is answered once the disk has done its work")
}

/// Hands over the chain's headers, as `larkspur submit` does for several files.
pub(crate) fn hand_over_headers(joiner: &mut Joiner, chain: &Chain) {
    joiner.handle(Event::Links(chain.headers.iter().map(|header| **header).collect()));
}

/// Submits one of the chain's blocks. A node that is behind is given the headers first.
pub(crate) fn submit_real(
    joiner: &mut Joiner,
    chain: &Chain,
    number: usize,
) -> Result<(), Rejection> {
    if joiner.engine.catch_up().is_none_or(|it| matches!(it, larkspur_sync::CatchUp::Behind(_))) {
        hand_over_headers(joiner, chain);
    }
    submit(joiner, chain, chain.headers[number].clone())
}

/// A node that is complete at block 0 and has no peers, and a chain that has gone on to block 4.
pub(crate) fn left_behind() -> (Joiner, Chain) {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    [0, 1].into_iter().for_each(|peer| joiner.disconnect(peer));
    chain.change_every(2);
    chain.change(|state| {
        state.remove(&SMALL);
        state.insert(hashed(1_000), Contents { code: Some(2), ..Contents::contract(600) });
    });
    chain.change_slots(GIANT, |slots| slots.values_mut().step_by(3).for_each(|value| *value += 1));
    chain.change_every(3);
    (joiner, chain)
}

/// The same, but the node has healed toward block 4 for `writes` changes of its root or debts.
/// Nothing if that is enough to finish.
pub(crate) fn half_healed(writes: usize) -> Option<(Joiner, Chain)> {
    heal_for(writes, left_behind())
}

pub(crate) fn left_behind_without_slack() -> (Joiner, Chain) {
    let (mut joiner, chain) = left_behind();
    (joiner.options.heal_bytes, joiner.options.slack_bytes) = (0, 0);
    joiner.crash();
    (joiner, chain)
}

fn heal_for(writes: usize, (mut joiner, chain): (Joiner, Chain)) -> Option<(Joiner, Chain)> {
    joiner.connect(0);
    joiner.answers_per_turn = 1;
    let state = |joiner: &Joiner| (joiner.store().root(), joiner.store().debts().len());
    for _ in 0..writes {
        let before = state(&joiner);
        let is_done = |joiner: &Joiner| joiner.store().is_complete_at(chain.head().root);
        joiner.run(&chain, |_| true, |joiner| state(joiner) != before || is_done(joiner));
        if is_done(&joiner) {
            return None;
        }
    }
    joiner.disconnect(0);
    Some((joiner, chain))
}

/// Answers as a peer that has the blocks up to `last`, and no root.
fn serve_only_blocks(chain: &Chain, last: usize, exchange: &mut Exchange) -> bool {
    let Request::GetBlocks { first, count, bytes } = exchange.request else { return false };
    let all = chain.headers.iter().map(|it| it.signed().clone()).zip(chain.blocks.clone());
    exchange.response = Response::blocks(all.take(last + 1).skip(first as usize), count, bytes);
    true
}

/// Has a peer with no root bring the blocks up to `last`, and leave.
pub(crate) fn follow(joiner: &mut Joiner, chain: &Chain, last: usize) {
    let header = &chain.headers[last];
    joiner.connect_quietly(7);
    joiner.gossip(7, &Gossip::Headers(vec![header.signed().clone()]));
    joiner.gossip(
        7,
        &Gossip::Holding { roots: None, blocks: Some(1..=header.number), state_bytes: None },
    );
    let is_there = |joiner: &Joiner| joiner.store().head().as_ref() == Some(header);
    joiner.run(chain, |exchange| serve_only_blocks(chain, last, exchange), is_there);
    joiner.disconnect(7);
}

#[test]
fn the_headers_of_blocks_that_wait_for_an_earlier_one_count_toward_their_memory() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    [0, 1].into_iter().for_each(|peer| joiner.disconnect(peer));
    joiner.config.saved_blocks_bytes = 30_000;
    joiner.crash();
    chain.offers_blocks = true;
    chain.add_empty_blocks(3_000);
    joiner.connect_quietly(7);
    joiner.gossip(7, &Gossip::Headers(vec![chain.head().signed().clone()]));
    joiner.gossip(7, &Gossip::Holding { roots: None, blocks: Some(1..=3_000), state_bytes: None });
    // The first blocks are fetched and never written, so all later ones wait.
    joiner.disk_stalled = true;
    joiner.run_for(&chain, Duration::from_secs(10), |_| true);
    let blocks =
        joiner.answered.iter().filter(|it| matches!(it.request, Request::GetBlocks { .. }));
    let bytes: usize = blocks.map(|it| it.response.bytes()).sum();
    assert!((15_000..90_000).contains(&bytes), "{bytes} bytes");
}

/// A node without peers that has begun to heal from block 0 to block 2, and still holds its root.
pub(crate) fn in_small_heal() -> (Joiner, Chain) {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    chain.change_every(40);
    chain.change_every(17);
    joiner.answers_per_turn = 1;
    let before = joiner.store().root();
    joiner.run(&chain, |_| true, |joiner| joiner.store().root() != before);
    [0, 1].into_iter().for_each(|peer| joiner.disconnect(peer));
    assert_eq!(joiner.synced_at().unwrap().root, before);
    (joiner, chain)
}

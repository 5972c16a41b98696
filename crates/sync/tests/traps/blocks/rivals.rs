//! A block that ends a large heal needs only the right root. A rival of the chain's block has that root too.

use std::time::Duration;

use larkspur_chain::Header;

use super::during_heals::{Head, restarted_without_its_root};
use super::*;
use crate::floor::meet_peer_at;
use crate::votes::{COMPLETE, hear_of};

/// A node without peers that was stopped in a large heal from block 0 toward block 4, and has since heard of block 9.
fn in_a_large_heal() -> (Joiner, Chain) {
    let (mut joiner, mut chain) = restarted_without_its_root(Head::Forgotten);
    (5..=9).for_each(|step| chain.change_every(step));
    hear_of(&mut joiner, &chain, chain.head());
    (joiner, chain)
}

#[test]
fn a_rival_with_the_root_of_a_large_heal_is_refused_beside_a_peer_that_has_the_links() {
    let (mut joiner, chain) = in_a_large_heal();
    for number in 1..=3 {
        let answer = submit(&mut joiner, &chain, chain.headers[number].clone());
        assert_eq!(answer, Err(Rejection::Unchecked(number as u64 + 1)));
    }
    joiner.connect_quietly(5);
    joiner.gossip(5, &COMPLETE);
    joiner.turn(&chain, |_| false);
    let rival = chain.sign(Header { timestamp_ms: 1, ..*chain.headers[4] });
    let (submission, answer) = Submission::new(rival, chain.blocks[4].clone()).unwrap();
    joiner.handle(Event::Submitted(submission));
    // The links come only after the block.
    joiner.turn(&chain, |_| false);
    joiner.deliver_withheld();
    joiner.turn(&chain, |_| true);
    assert_eq!(answer.try_recv().unwrap(), Err(Rejection::Superseded(chain.headers[4].hash())));
    assert_eq!(joiner.store().base().as_ref(), Some(&chain.headers[0]));
}

/// With no peer, nothing tells the rival from the block by which a network that has stopped in a heal goes on.
#[test]
fn a_rival_that_ends_a_large_heal_without_any_peer_is_neither_confirmed_nor_read_nor_built_on() {
    let (mut joiner, mut chain) = in_a_large_heal();
    let rival = chain.sign(Header { timestamp_ms: 1, ..*chain.headers[4] });
    for header in chain.headers[1..4].iter().chain([&rival]) {
        let answer = submit(&mut joiner, &chain, header.clone());
        assert_eq!(answer, Err(Rejection::Unchecked(header.number + 1)));
    }
    let child = chain.sign(Header { parent: rival.hash(), ..*chain.headers[5] });
    assert_eq!(submit(&mut joiner, &chain, child), Err(Rejection::Behind(9)));
    assert_eq!(joiner.synced_at(), None);
    meet_peer_at(&mut joiner, &mut chain, 9);
    assert!(joiner.is_halted());
}

/// An earlier release kept peers' blocks by their numbers alone.
#[test]
fn waiting_blocks_of_a_second_chain_do_not_lead_a_submitted_block_past_the_anchor() {
    let (mut joiner, chain) = restarted_without_its_root(Head::Forgotten);
    let mut last = Header { timestamp_ms: 1, ..*chain.headers[0] };
    let mut second = Vec::new();
    for number in 1..=4 {
        last = Header { parent: last.hash(), ..*chain.headers[number] };
        second.push((chain.sign(last), chain.blocks[number].clone()));
    }
    let (last, _) = second.pop().unwrap();
    joiner.store().save_unchecked(&second).unwrap();
    joiner.crash_and_forget_the_head();
    joiner.run_for(&chain, Duration::from_secs(1), |_| false);
    assert_eq!(submit(&mut joiner, &chain, last), Err(Rejection::MissingParent(0)));
    assert_eq!(joiner.store().base().as_ref(), Some(&chain.headers[0]));
}

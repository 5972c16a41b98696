//! What parent hashes have once shown to be on a node's chain stays so after a restart.

use std::time::Duration;

use larkspur_chain::Header;
use larkspur_sync::{Event, Rejection, Submission};
use larkspur_wire::Encoding;

use crate::blocks::{follow, left_behind, submit_real};
use crate::chain::Chain;
use crate::floor::{date, meet_peer_at};
use crate::joiner::Joiner;
use crate::losses::{files_of_both_logs, lose_the_end_of_the_log};

#[test]
fn a_follower_does_not_go_back_to_an_ancestor_from_the_future_that_becomes_fresh() {
    let (mut joiner, mut chain) = left_behind();
    date(&mut chain, &[900_000, 100_000, 100_000, 100_000]);
    joiner.unix_ms = 100_000;
    follow(&mut joiner, &chain, 4);
    joiner.unix_ms = 900_000;
    joiner.crash();
    meet_peer_at(&mut joiner, &mut chain, 1);
    assert_eq!(joiner.store().head().as_ref(), Some(chain.head()));
    assert_eq!(joiner.synced_at(), None);
}

#[test]
fn a_second_header_is_an_equivocation_just_after_a_restart_too() {
    let (mut joiner, mut chain) = left_behind();
    (0..10).for_each(|_| chain.change_every(500));
    (1..=14).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    joiner.crash();
    let second = chain.sign(Header { timestamp_ms: 1, ..*chain.headers[5] });
    let first = chain.headers[5].hash();
    let (submission, answer) = Submission::new(second, chain.blocks[5].clone()).unwrap();
    joiner.turn(&chain, |_| false);
    joiner.handle(Event::Submitted(submission.with_own_header(joiner.engine.chain())));
    joiner.turn(&chain, |_| false);
    assert_eq!(answer.try_recv(), Ok(Err(Rejection::Equivocation(first))));
    assert_eq!(joiner.engine.chain().equivocations().count(), 1);
    assert_eq!(joiner.synced_at(), None);
}

#[test]
fn blocks_from_before_a_gap_are_read_and_confirmed_after_a_restart() {
    for is_healed in [false, true] {
        let mut chain = Chain::new();
        let mut joiner = Joiner::synced(&chain, Encoding::Packed);
        [0, 1].into_iter().for_each(|peer| joiner.disconnect(peer));
        (0..14).for_each(|_| chain.change_every(500));
        (1..=2).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
        if is_healed {
            joiner.connect(0);
            joiner.finish(&chain);
            joiner.disconnect(0);
        } else {
            joiner.crash();
            follow(&mut joiner, &chain, 14);
        }
        joiner.stop_and_start();
        joiner.turn(&chain, |_| false);
        let held = joiner.store().reader().held();
        let numbers = Vec::from_iter(held.iter().map(|header| header.number));
        assert!(numbers.contains(&2) && !numbers.contains(&7), "{numbers:?}");
        let read = joiner.engine.chain().ancestors(chain.head(), held.clone());
        assert_eq!(read, held[..held.len() - 1]);
        assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
    }
}

#[test]
fn saved_blocks_that_lead_to_the_floor_are_applied_even_if_their_signers_are_no_longer_trusted() {
    let (mut joiner, mut chain) = left_behind();
    let kept = files_of_both_logs(&joiner.disk);
    joiner.crash();
    (1..=3).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    chain.network.trust_period = Some(Duration::from_secs(100));
    joiner.config.network = chain.network.clone().into();
    joiner.unix_ms = 900_000;
    lose_the_end_of_the_log(&mut joiner, &kept);
    joiner.run_for(&chain, Duration::from_secs(1), |_| false);
    assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[3]));
}

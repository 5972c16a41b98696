//! Validators who err: headers with impossible times, and two headers for one number.

use alloy_primitives::B256;
use larkspur_chain::{Header, TrustedHeader};
use larkspur_sync::Reputation;
use larkspur_wire::{Encoding, Gossip};

use crate::chain::Chain;
use crate::joiner::{Joiner, TURN};

/// The peer that passes on what the validators should not have signed.
const CARRIER: u64 = 9;

/// The tests begin at this time, at which the chain's own headers, of time zero, are still fresh.
const NOW_MS: u64 = 1_000;
const LATER_MS: u64 = 100_000;

fn hear(joiner: &mut Joiner, chain: &Chain, header: Header) -> TrustedHeader {
    let header = chain.sign(header);
    joiner.gossip(CARRIER, &Gossip::Headers(vec![header.signed().clone()]));
    joiner.turn(chain, |_| true);
    header
}

fn synced(chain: &Chain) -> Joiner {
    let mut joiner = Joiner::synced(chain, Encoding::Packed);
    joiner.unix_ms = NOW_MS;
    joiner.connect_quietly(CARRIER);
    joiner
}

#[test]
fn a_header_from_long_ago_or_from_the_future_does_not_displace_a_fresh_one() {
    let chain = Chain::new();
    let mut joiner = synced(&chain);
    joiner.unix_ms = LATER_MS;
    let fresh = hear(&mut joiner, &chain, chain.head().child(LATER_MS, chain.head().root, &[]));
    for (number, timestamp_ms) in [(5_000, 0), (2, u64::MAX), (u64::MAX, 2 * LATER_MS)] {
        hear(&mut joiner, &chain, Header { number, timestamp_ms, ..*fresh });
        assert_eq!(joiner.engine.head(), Some(&fresh));
    }
    // The peer that sent those needs the real ones more than any other.
    let next = chain.sign(fresh.child(LATER_MS, fresh.root, &[]));
    joiner.gossip(0, &Gossip::Headers(vec![next.signed().clone()]));
    // A header whose block does not come is passed on after half a root interval.
    joiner.run_for(&chain, chain.network.root_interval / 2 + TURN, |_| true);
    assert!(joiner.announced.contains(&(CARRIER, *next)));
    assert!(!joiner.has_judged(Reputation::Liar));
}

#[test]
fn a_declared_header_with_an_impossible_time_gives_way_to_a_fresh_one_once_it_is_given_up() {
    let mut chain = Chain::new();
    let mut joiner = synced(&chain);
    let from_the_future = Header { number: 5_000, timestamp_ms: u64::MAX, ..**chain.head() };
    // Only a node whose own clock is as wrong leaves its root for such a header.
    joiner.unix_ms = from_the_future.timestamp_ms;
    let wrong = hear(&mut joiner, &chain, from_the_future);
    joiner.run(&chain, |_| true, |joiner| joiner.store().head().as_ref() == Some(&wrong));
    joiner.unix_ms = NOW_MS;
    chain.change_every(5);
    joiner.run_for(&chain, std::time::Duration::from_secs(20), |_| true);
    assert_eq!((joiner.store().head().as_ref(), joiner.synced_at()), (Some(&wrong), None));
    joiner.give_up(&wrong);
    joiner.announced.clear();
    joiner.finish(&chain);
    joiner.turn(&chain, |_| true);
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
    joiner.connect_quietly(CARRIER);
    joiner.turn(&chain, |_| true);
    assert!(joiner.announced.contains(&(CARRIER, **chain.head())));
}

#[test]
fn two_fresh_headers_for_one_number_are_reported_once_passed_on_and_stop_reads_while_they_last() {
    for restarts in [false, true] {
        let chain = Chain::new();
        let mut joiner = synced(&chain);
        if restarts {
            [0, 1].into_iter().for_each(|peer| joiner.disconnect(peer));
            joiner.crash();
            [0, CARRIER].into_iter().for_each(|peer| joiner.connect_quietly(peer));
        }
        let equivocating = Header { root: B256::repeat_byte(1), ..**chain.head() };
        (0..3).for_each(|_| drop(hear(&mut joiner, &chain, equivocating)));
        let equivocations = joiner.engine.chain().equivocations();
        assert_eq!(
            (equivocations.count(), &equivocations.latest().unwrap().first),
            (1, chain.head())
        );
        assert!(
            [equivocating, **chain.head()].iter().all(|it| joiner.announced.contains(&(0, *it)))
        );
        assert_eq!(joiner.synced_at(), None);

        joiner.unix_ms = LATER_MS;
        let next = hear(&mut joiner, &chain, chain.head().child(LATER_MS, chain.head().root, &[]));
        joiner.run(&chain, |_| true, |joiner| joiner.synced_at().as_ref() == Some(&next));
    }
}

#[test]
fn a_second_header_that_is_not_fresh_is_reported_and_changes_nothing() {
    let chain = Chain::new();
    let mut joiner = synced(&chain);
    hear(&mut joiner, &chain, Header { timestamp_ms: u64::MAX, ..**chain.head() });
    assert_eq!(joiner.engine.chain().equivocations().count(), 1);
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
}

#[test]
fn a_fresh_header_that_names_another_parent_than_ours_shows_two_histories_too() {
    let chain = Chain::new();
    let mut joiner = synced(&chain);
    let unheard = Header { root: B256::repeat_byte(1), ..**chain.head() };
    hear(&mut joiner, &chain, unheard.child(NOW_MS, unheard.root, &[]));
    assert_eq!((joiner.engine.chain().equivocations().count(), joiner.synced_at()), (1, None));
}

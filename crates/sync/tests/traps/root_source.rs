//! Under a root source, nothing is read from a branch that the node has heard was abandoned.

use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{Header, TrustedHeader};
use larkspur_sync::Event;

use crate::chain::{Chain, State};
use crate::joiner::{Exchange, Joiner};

/// Long enough for any heal here, had it been allowed to go on.
const A_WHILE: Duration = Duration::from_secs(5);

/// Peers hold the roots 0 to 5 under every number. Any of them can stand for a block of any branch.
fn chain() -> Chain {
    let mut chain = Chain::new();
    (0..5).for_each(|_| chain.change_every(3));
    chain.window = 0..=5;
    chain
}

/// The block `name`, such as 0xa2, whose last digit is its number. It has the chain's root `state`.
fn block(chain: &Chain, name: u8, parent: u8, state: usize) -> TrustedHeader {
    let (number, parent) = ((name & 0xf).into(), B256::repeat_byte(parent));
    let header = Header { number, parent, root: chain.headers[state].root, ..Header::default() };
    TrustedHeader::vouched(header, B256::repeat_byte(name))
}

fn tell(joiner: &mut Joiner, chain: &Chain, header: &TrustedHeader) {
    joiner.handle(Event::Header(header.clone()));
    joiner.turn(chain, |_| true);
}

fn reach(joiner: &mut Joiner, chain: &Chain, header: &TrustedHeader) {
    tell(joiner, chain, header);
    joiner.run(chain, |_| true, |joiner| joiner.synced_at().as_ref() == Some(header));
}

/// A node that is synced at A1.
fn at_a1(chain: &Chain) -> Joiner {
    let mut joiner = Joiner::with(chain, 2, |config| {
        std::sync::Arc::make_mut(&mut config.network).validators.clear();
    });
    reach(&mut joiner, chain, &block(chain, 0xa1, 0xa0, 0));
    joiner
}

/// Answers everything but what is asked at `head`'s root.
fn all_but(head: &TrustedHeader) -> impl Fn(&mut Exchange) -> bool {
    |exchange| exchange.request.root() != Some(head.root)
}

#[test]
fn a_pivot_is_given_up_when_the_source_moves_to_a_head_that_is_not_linked_to_it() {
    let chain = chain();
    let (a2, b4) = (block(&chain, 0xa2, 0xa1, 1), block(&chain, 0xb4, 0xb3, 2));
    let mut joiner = at_a1(&chain);
    // Only the abandoned number is on offer, so nothing else draws the pivot away.
    joiner.claims.extend([(0, 2..=2), (1, 2..=2)]);
    tell(&mut joiner, &chain, &a2);
    tell(&mut joiner, &chain, &b4);
    joiner.run_for(&chain, A_WHILE, |_| true);
    assert_eq!(joiner.synced_at(), None);
    assert!(joiner.store().reader().at(&a2.root).is_none());
    joiner.claims.clear();
    reach(&mut joiner, &chain, &b4);
}

#[test]
fn reads_stop_while_the_disk_has_an_abandoned_root_and_go_on_if_the_source_returns_to_it() {
    let chain = chain();
    let (a2, b2) = (block(&chain, 0xa2, 0xa1, 1), block(&chain, 0xb2, 0xa1, 2));
    // The same state as its parent's, so that the store keeps holding both.
    let a3 = block(&chain, 0xa3, 0xa2, 1);
    let b3 = block(&chain, 0xb3, 0xa2, 3);
    let mut joiner = at_a1(&chain);
    reach(&mut joiner, &chain, &a2);
    reach(&mut joiner, &chain, &a3);
    tell(&mut joiner, &chain, &b3);
    assert_eq!(joiner.synced_at(), None);
    tell(&mut joiner, &chain, &a3);
    joiner.run(&chain, |_| true, |joiner| joiner.store().head().as_ref() == Some(&a3));
    assert_eq!(joiner.synced_at(), Some(a3));
    tell(&mut joiner, &chain, &b2);
    assert_eq!(joiner.synced_at(), None);
    reach(&mut joiner, &chain, &b2);
}

#[test]
fn a_root_whose_declaration_was_under_way_when_it_was_abandoned_is_never_read() {
    let chain = chain();
    let (a2, b2) = (block(&chain, 0xa2, 0xa1, 0), block(&chain, 0xb2, 0xb1, 2));
    let mut joiner = at_a1(&chain);
    joiner.disk_stalled = true;
    tell(&mut joiner, &chain, &a2);
    tell(&mut joiner, &chain, &b2);
    joiner.disk_stalled = false;
    joiner.run_for(&chain, A_WHILE, all_but(&b2));
    assert_eq!(joiner.store().head(), Some(a2));
    assert_eq!(joiner.synced_at(), None);
    reach(&mut joiner, &chain, &b2);
}

#[test]
fn a_node_that_restarts_on_a_longer_abandoned_branch_answers_nothing_until_it_has_left_it() {
    let chain = chain();
    let a5 = block(&chain, 0xa5, 0xa4, 1);
    // Only its date shows that it is no ancestor.
    let b3 = Header { timestamp_ms: 1, ..*block(&chain, 0xb3, 0xb2, 2) };
    let b3 = TrustedHeader::vouched(b3, B256::repeat_byte(0xb3));
    let mut joiner = at_a1(&chain);
    reach(&mut joiner, &chain, &a5);
    joiner.crash();
    tell(&mut joiner, &chain, &b3);
    joiner.run_for(&chain, A_WHILE, all_but(&b3));
    assert_eq!(joiner.synced_at(), None);
    reach(&mut joiner, &chain, &b3);
}

#[test]
fn a_shorter_branch_takes_a_node_no_further_back_than_the_common_ancestor() {
    let chain = chain();
    let mut joiner = at_a1(&chain);
    for (name, state) in [(0xa2, 1), (0xa3, 2), (0xa4, 3), (0xa5, 4)] {
        reach(&mut joiner, &chain, &block(&chain, name, name - 1, state));
    }
    assert_goes_to_a_shorter_branch_and_no_lower(&mut joiner, &chain);
}

/// The source goes to B4, a child of A3, while the peers offer only the blocks before that.
fn assert_goes_to_a_shorter_branch_and_no_lower(joiner: &mut Joiner, chain: &Chain) {
    let b4 = Header { timestamp_ms: 1, ..*block(chain, 0xb4, 0xa3, 5) };
    let b4 = TrustedHeader::vouched(b4, B256::repeat_byte(0xb4));
    joiner.claims.extend([(0, 1..=2), (1, 1..=2)]);
    joiner.turn(chain, |_| true);
    tell(joiner, chain, &b4);
    joiner.run_for(chain, A_WHILE, all_but(&b4));
    assert_eq!(joiner.synced_at(), None);
    joiner.claims.clear();
    reach(joiner, chain, &b4);
}

#[test]
fn nor_does_it_if_a_heal_has_skipped_that_ancestor() {
    let chain = chain();
    let mut joiner = at_a1(&chain);
    for (name, state) in [(0xa2, 1), (0xa3, 2), (0xa4, 3)] {
        joiner.handle(Event::Header(block(&chain, name, name - 1, state)));
    }
    reach(&mut joiner, &chain, &block(&chain, 0xa5, 0xa4, 4));
    assert_goes_to_a_shorter_branch_and_no_lower(&mut joiner, &chain);
}

#[test]
fn a_source_that_falls_back_to_an_old_block_stops_reads_and_costs_no_state() {
    let chain = chain();
    let mut joiner = at_a1(&chain);
    joiner.unix_ms = 100_000;
    let a5 = Header { timestamp_ms: joiner.unix_ms, ..*block(&chain, 0xa5, 0xa4, 5) };
    let a5 = TrustedHeader::vouched(a5, B256::repeat_byte(0xa5));
    reach(&mut joiner, &chain, &a5);

    tell(&mut joiner, &chain, &block(&chain, 0xa0, 0, 2));
    joiner.run_for(&chain, A_WHILE, |_| true);
    assert_eq!((joiner.store().head(), joiner.synced_at()), (Some(a5.clone()), None));
    reach(&mut joiner, &chain, &a5);
}

#[test]
fn a_download_that_restarts_beside_a_source_at_its_first_block_is_kept() {
    let mut state = State::new();
    let mut chain = Chain::with(|first| state = std::mem::take(first));
    chain.change(|empty| *empty = state);
    chain.window = 0..=1;
    let a5 = Header { timestamp_ms: 100_000, ..*block(&chain, 0xa5, 0xa4, 1) };
    let a5 = TrustedHeader::vouched(a5, B256::repeat_byte(0xa5));
    let mut joiner = Joiner::with(&chain, 2, |config| {
        std::sync::Arc::make_mut(&mut config.network).validators.clear();
    });
    joiner.claims.extend([(0, 0..=5), (1, 0..=5)]);
    joiner.unix_ms = a5.timestamp_ms;
    joiner.handle(Event::Header(a5.clone()));
    joiner.run(&chain, Exchange::without_code, |joiner| joiner.has_all_leaves(&chain));
    joiner.run_for(&chain, A_WHILE, Exchange::without_code);

    joiner.crash();
    tell(&mut joiner, &chain, &block(&chain, 0xa0, 0, 0));
    joiner.run_for(&chain, A_WHILE, |_| true);
    assert!(joiner.has_all_leaves(&chain));
    reach(&mut joiner, &chain, &a5);
}

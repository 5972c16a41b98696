//! Joiners of a state that is larger than their memory trade nothing while their servers are fast, and go side by side.

use larkspur_sync::{Config, PeerId};
use larkspur_trie::Span;
use larkspur_wire::{CELLS, Cells, Gossip, Have, Part, Request};

use crate::chain::{Chain, Contents, hashed};
use crate::joiner::{Exchange, Joiner, TURN};

const FELLOW: PeerId = 9;
const MIDDLE: u16 = CELLS / 2;

fn chain() -> Chain {
    Chain::with(|state| {
        state.extend((1_000..13_000).map(|number| (hashed(number), Contents::default())));
    })
}

/// The settings of a joiner whose memory is smaller than that chain's state, and whose servers count as fast.
fn cold(config: &mut Config) {
    (config.machine_bytes, config.cold_trade_rate) = (300_000, 1_000.0);
}

fn place(cell: u16) -> Gossip {
    let fetching = vec![(Part::ACCOUNTS, Cells::touching(&[Cells::span(cell..cell + 1)]))];
    Gossip::Have(Have { is_joining: true, fetching, ..Have::default() })
}

/// A download that has just begun, and has a fellow which says that it is at `cell`.
fn beside_fellow(chain: &Chain, cell: u16, configure: impl FnOnce(&mut Config)) -> Joiner {
    let mut joiner = Joiner::with(chain, 2, configure);
    (joiner.answers_per_turn, joiner.checks_each_write) = (1, false);
    joiner.run_for(chain, TURN * 10, |_| true);
    joiner.connect_quietly(FELLOW);
    joiner.gossip(FELLOW, &place(cell));
    joiner
}

fn account_spans(answered: &[Exchange]) -> impl Iterator<Item = Span> {
    answered.iter().filter_map(|exchange| match exchange.request {
        Request::GetAccountRange { span, .. } => Some(span),
        _ => None,
    })
}

/// The last hint that it sends to its fellow in the next turns.
fn last_hint(joiner: &mut Joiner, chain: &Chain) -> Have {
    joiner.sent = Some(Vec::new());
    joiner.run_for(chain, TURN * 15, |_| true);
    let sent = joiner.sent.take().unwrap().into_iter().filter(|(peer, _)| *peer == FELLOW);
    let mut hints = sent.filter_map(|(_, raw)| match Gossip::decode(&raw) {
        Ok(Gossip::Have(have)) => Some(have),
        _ => None,
    });
    hints.next_back().unwrap()
}

#[test]
fn a_cold_joiner_goes_on_from_where_its_fellow_is_and_fetches_the_earlier_keys_last() {
    let chain = chain();
    let mut joiner = beside_fellow(&chain, MIDDLE, cold);
    joiner.finish(&chain);
    let cells = Vec::from_iter(account_spans(&joiner.answered).map(|it| Cells::number(&it.first)));
    let first_with =
        |is_wanted: fn(u16) -> bool| cells.iter().position(|it| is_wanted(*it)).unwrap();
    let skipped = first_with(|cell| (MIDDLE / 2..MIDDLE).contains(&cell));
    assert!(first_with(|cell| cell > CELLS - 32) < skipped, "{cells:?}");
}

#[test]
fn a_cold_joiner_does_not_skip_to_a_fellow_that_is_just_ahead() {
    let chain = chain();
    let mut joiner = beside_fellow(&chain, 0, cold);
    joiner.run_for(&chain, TURN * 10, |_| true);
    let asked = account_spans(&joiner.answered).map(|it| Cells::number(&it.last)).max().unwrap();
    joiner.gossip(FELLOW, &place(asked + 48));
    let before = joiner.answered.len();
    joiner.finish(&chain);
    let later = account_spans(&joiner.answered[before..]).map(|it| Cells::number(&it.first));
    let later = Vec::from_iter(later.skip_while(|cell| *cell < MIDDLE));
    assert!(later.iter().all(|cell| *cell > MIDDLE / 2), "{later:?}");
}

#[test]
fn a_cold_joiner_tells_its_fellow_where_it_is_and_offers_nothing() {
    let chain = chain();
    let mut joiner = beside_fellow(&chain, MIDDLE, cold);
    joiner.run_for(&chain, TURN * 20, |_| true);
    let have = Gossip::Have(last_hint(&mut joiner, &chain));
    assert!((MIDDLE..CELLS).any(|cell| have == place(cell)), "{have:?}");
}

#[test]
fn a_convoy_keeps_the_stores_invariant_while_blocks_come() {
    let mut chain = Chain::with(|_| {});
    (chain.offers_blocks, chain.network.retained_roots) = (true, 16);
    let mut joiner = beside_fellow(&chain, MIDDLE, |config| {
        (config.machine_bytes, config.cold_trade_rate) = (1_000, 1_000.0);
    });
    joiner.checks_each_write = true;
    for _ in 0..5 {
        chain.change_every(10);
        chain.window = 0..=chain.head().number;
        joiner.run_for(&chain, TURN * 5, |_| true);
    }
    joiner.finish(&chain);
}

#[test]
fn a_convoy_ends_though_a_server_that_has_a_lane_falls_silent() {
    let chain = chain();
    let mut joiner = beside_fellow(&chain, MIDDLE, cold);
    joiner.run_for(&chain, TURN * 20, |_| true);
    joiner.finish_with(&chain, |exchange| exchange.peer != 0);
}

#[test]
fn a_joiner_trades_if_the_state_fits_its_memory_or_its_servers_are_slow() {
    let chain = chain();
    for (machine_bytes, trade_rate) in [(u64::MAX, 1_000.0), (10_000, 1e9)] {
        let mut joiner = beside_fellow(&chain, MIDDLE, |config| {
            (config.machine_bytes, config.cold_trade_rate) = (machine_bytes, trade_rate);
        });
        assert!(!last_hint(&mut joiner, &chain).cells.is_empty());
    }
}

#[test]
fn a_fellow_that_names_a_new_place_at_every_turn_cannot_have_anything_fetched_twice() {
    let chain = chain();
    let mut alone = Joiner::with(&chain, 2, cold);
    alone.checks_each_write = false;
    alone.finish(&chain);
    let mut joiner = beside_fellow(&chain, 0, cold);
    for turn in 0..400 {
        joiner.gossip(FELLOW, &place(turn * 97 % CELLS));
        joiner.turn(&chain, |_| true);
    }
    joiner.finish(&chain);
    assert!(joiner.received() < alone.received() * 11 / 10);
}

//! A node that has missed the window, beside peers that say they are healing too.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_sync::{PeerId, Reputation};
use larkspur_wire::{Cells, Encoding, Gossip, Have, Part, Request, Response};

use crate::chain::{Chain, Contents, hashed};
use crate::debts::without_storage;
use crate::joiner::{Exchange, Joiner};

/// The peers 0 and 1 are servers.
const FELLOWS: std::ops::Range<PeerId> = 2..8;

/// A node whose root is stale, and a chain on which only the last three roots are held.
fn far_behind() -> (Chain, Joiner) {
    let more = (1000..3558).map(|number| (hashed(number), Contents::default()));
    let mut chain = Chain::with(|state| state.extend(more));
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    chain.unix_ms = 3_600_000;
    joiner.unix_ms = chain.unix_ms;
    chain.change_every(3);
    chain.add_empty_blocks(chain.network.retained_roots.into());
    chain.change_every(7);
    chain.change_every(11);
    chain.window = chain.head().number - 2..=chain.head().number;
    (chain, joiner)
}

/// Connects the fellows, which say that they have all of root `pivot`.
fn meet_fellows(joiner: &mut Joiner, pivot: u64) {
    let cells = vec![(Part::ACCOUNTS, Cells::ALL), (Part::PAID, Cells::ALL)];
    let have = Gossip::Have(Have { pivot: Some(pivot), cells, ..Have::default() });
    for peer in FELLOWS {
        joiner.connect_quietly(peer);
        joiner.gossip(peer, &have);
    }
}

fn is_named(exchange: &Exchange) -> bool {
    matches!(exchange.request, Request::GetNamedDiffs { .. })
}

/// Heals while the servers answer only five times a second. `edit` may alter the fellows' answers.
fn finish_beside_slow_servers(joiner: &mut Joiner, chain: &Chain, edit: impl Fn(&mut Exchange)) {
    let limit = joiner.now + Duration::from_secs(60);
    while joiner.store().root() != chain.head().root {
        assert!(joiner.now < limit, "the heal is stuck");
        joiner.run_for(chain, Duration::from_millis(200), |exchange| {
            edit(exchange);
            !exchange.is_nodes()
        });
        if !joiner.withheld.is_empty() {
            joiner.deliver_withheld();
        }
    }
    joiner.finish_with(chain, |_| true);
}

#[test]
fn a_heal_asks_fellows_for_diffs_by_hash_and_names_no_root_to_them() {
    let (chain, mut joiner) = far_behind();
    meet_fellows(&mut joiner, chain.head().number);
    finish_beside_slow_servers(&mut joiner, &chain, |_| {});
    assert!(!joiner.has_judged(Reputation::Liar));
    let of_fellows = || joiner.answered.iter().filter(|it| FELLOWS.contains(&it.peer));
    assert!(of_fellows().all(|it| it.request.root().is_none()));
    let bytes: usize = of_fellows().filter(|it| is_named(it)).map(|it| it.response.bytes()).sum();
    assert!(bytes * 3 > joiner.received(), "{bytes} of {} bytes", joiner.received());
}

#[test]
fn fellows_bring_no_more_accounts_than_the_limit_on_debts_allows_while_the_servers_send_no_storage()
{
    let (mut chain, mut joiner) = far_behind();
    chain.change(|state| state.extend((1000..3558).map(|at| (hashed(at), Contents::contract(20)))));
    chain.window = chain.head().number..=chain.head().number;
    joiner.config.max_debts = 50;
    joiner.answers_per_turn = 1;
    joiner.stop_and_start();
    meet_fellows(&mut joiner, chain.head().number);
    joiner.run_for(&chain, Duration::from_secs(15), without_storage);
    assert!(joiner.answered.iter().any(is_named));
    let debts = joiner.store().debts().len();
    assert!((50..1_500).contains(&debts), "{debts} debts");
    joiner.finish(&chain);
}

#[test]
fn a_released_peer_is_never_asked_for_diffs_by_hash() {
    let (chain, mut joiner) = far_behind();
    joiner.released = FELLOWS.collect();
    meet_fellows(&mut joiner, chain.head().number);
    joiner.finish(&chain);
    assert!(!joiner.answered.iter().any(is_named));
}

#[test]
fn fellows_that_offer_everything_and_are_silent_or_refuse_cost_a_heal_only_a_deadline_or_two() {
    let (chain, mut alone) = far_behind();
    alone.finish(&chain);
    for is_silent in [true, false] {
        let (chain, mut joiner) = far_behind();
        meet_fellows(&mut joiner, chain.head().number);
        joiner.finish_with(&chain, |exchange| {
            if is_named(exchange) {
                exchange.response = Response::refusal(&exchange.request);
            }
            !(is_silent && is_named(exchange))
        });
        assert!(joiner.answered.iter().chain(&joiner.withheld).any(is_named));
        assert!(joiner.now < alone.now + Duration::from_secs(2), "{:?}", joiner.now - alone.now);
    }
}

#[test]
fn a_fellow_that_sends_the_diffs_of_another_root_is_called_a_liar() {
    let (chain, mut joiner) = far_behind();
    meet_fellows(&mut joiner, chain.head().number);
    let root = chain.headers[chain.headers.len() - 2].root;
    finish_beside_slow_servers(&mut joiner, &chain, |exchange| {
        if let Request::GetNamedDiffs { salt, sketches, bytes, .. } = exchange.request.clone()
            && exchange.peer == FELLOWS.start
        {
            let other = Request::GetTrieDiffs { root, salt, sketches, bytes };
            exchange.response = chain.answer(&other, Encoding::Packed);
            assert!(!exchange.response.is_refusal());
        }
    });
    let liars = joiner.judged.iter().filter(|(_, judged)| *judged == Reputation::Liar);
    assert_eq!(BTreeSet::from_iter(liars.map(|(peer, _)| *peer)), [FELLOWS.start].into());
}

#[test]
fn a_heal_goes_back_to_the_pivot_of_its_fellows_only_once() {
    let (chain, mut joiner) = far_behind();
    let head = chain.head().number;
    let roots = |joiner: &Joiner| {
        let mut roots = Vec::from_iter(joiner.withheld.iter().filter_map(|it| it.request.root()));
        roots.dedup();
        roots
    };
    for pivot in [head, head - 1, head - 2] {
        meet_fellows(&mut joiner, pivot);
        joiner.connect(10 + head - pivot);
        let before = joiner.withheld.len();
        joiner.run(&chain, |it| !it.is_nodes(), |joiner| joiner.withheld.len() > before);
    }
    assert_eq!(roots(&joiner), [head, head - 1].map(|it| chain.headers[it as usize].root));
}

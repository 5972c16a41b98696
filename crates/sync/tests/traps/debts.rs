//! A join is resumed with debts that the chain has changed or made void meanwhile.

use std::cell::Cell;
use std::time::Duration;

use alloy_primitives::{B256, U256, keccak256};
use larkspur_sync::Reputation;
use larkspur_trie::Tree;
use larkspur_wire::{Encoding, Gossip, Request, Response};

use crate::chain::{Chain, Contents, GIANT, hashed};
use crate::joiner::{ENCODINGS, Exchange, Joiner};

/// The accounts that these tests add to the state.
fn added() -> impl Iterator<Item = B256> {
    (1000..1100).map(hashed)
}

/// A node that was stopped when it had all accounts, and had paid none of their debts.
fn stopped(chain: &Chain, encoding: Encoding) -> Joiner {
    let mut joiner = Joiner::new(chain, encoding);
    // Until the accounts are written, it does not know what they owe.
    joiner.disk_stalled = true;
    joiner.run_for(chain, Duration::from_secs(10), |_| true);
    joiner.disk_stalled = false;
    joiner.run(chain, |_| false, |joiner| joiner.store().gaps().is_empty());
    joiner.store().reader().checkpoint().unwrap();
    joiner.crash();
    joiner.answered.clear();
    assert!(joiner.store().debts().len() >= 100);
    joiner
}

#[test]
fn a_resumed_join_never_asks_for_code_that_the_chain_has_dropped() {
    for encoding in ENCODINGS {
        let own_code = |code| Contents { code: Some(code), ..Contents::default() };
        let mut chain = Chain::with(|state| state.extend(added().zip((100..).map(own_code))));
        let mut joiner = stopped(&chain, encoding);
        chain.change(|state| {
            added().take(30).for_each(|key| drop(state.remove(&key)));
            state.extend(added().skip(30).take(30).map(|key| (key, own_code(2))));
        });
        let dropped: Vec<_> = (100..160).map(|byte| keccak256([byte; 50])).collect();
        joiner.finish_with(&chain, |exchange| {
            if let Request::GetByteCodes { hashes, .. } = &exchange.request {
                assert!(hashes.iter().all(|hash| !dropped.contains(hash)));
            }
            true
        });
    }
}

#[test]
fn a_resumed_join_whose_owed_trees_have_all_changed_fetches_no_more_than_an_empty_node() {
    for encoding in ENCODINGS {
        // These trees are too large to travel with their accounts.
        let mut chain =
            Chain::with(|state| state.extend(added().map(|key| (key, Contents::contract(260)))));
        let mut joiner = stopped(&chain, encoding);
        chain.change(|state| {
            added().for_each(|key| _ = state.get_mut(&key).unwrap().slots.insert(hashed(1), 0xff));
        });
        let mut empty = Joiner::new(&chain, encoding);
        joiner.finish(&chain);
        empty.finish(&chain);
        assert!(
            joiner.received() <= empty.received(),
            "{} of {}",
            joiner.received(),
            empty.received()
        );
        let is_accounts = |it: &Exchange| matches!(it.request, Request::GetAccountRange { .. });
        assert!(!joiner.answered.iter().any(is_accounts), "verified accounts were fetched again");
    }
}

#[test]
fn the_slots_of_a_half_downloaded_tree_are_kept_when_it_changes() {
    for encoding in ENCODINGS {
        let mut chain = Chain::new();
        let mut joiner = Joiner::new(&chain, encoding);
        joiner.run(&chain, |_| true, |joiner| joiner.stored(Tree::Storage(GIANT)) > 1000);
        joiner.store().reader().checkpoint().unwrap();
        joiner.crash();
        joiner.answered.clear();
        let kept = joiner.stored(Tree::Storage(GIANT));
        chain.change_slots(GIANT, |slots| slots.values_mut().step_by(100).for_each(|it| *it += 1));
        joiner.finish(&chain);
        let slots_sent = |exchange: &Exchange| match &exchange.response {
            Response::StorageRanges { slots, .. } if exchange.is_storage_of(GIANT) => slots.len(),
            _ => 0,
        };
        // Each range also brings the first slot past its end.
        let fetched: usize = joiner.answered.iter().map(slots_sent).sum();
        assert!(fetched < 2000 - kept + 100, "{fetched} after {kept}");
    }
}

#[test]
fn a_state_with_many_large_codes_does_not_cost_a_refusal_for_each() {
    let chain = Chain::with(|state| {
        state.values_mut().zip(200..220).for_each(|(account, code)| account.code = Some(code));
    });
    for encoding in ENCODINGS {
        let mut joiner = Joiner::with(&chain, 1, |config| {
            (config.packed, config.max_request_bytes) = (encoding == Encoding::Packed, usize::MAX);
        });
        joiner.finish(&chain);
        let refusals = joiner.answered.iter().filter(|it| it.response.is_refusal()).count();
        assert!(refusals < 20, "{refusals} refusals");
    }
}

/// The most debts that a join of `chain` has with a limit of 200, if its disk is slower than its link.
fn most_debts(chain: &Chain, encoding: Encoding) -> usize {
    let mut joiner = Joiner::with(chain, 2, |config| {
        config.packed = encoding == Encoding::Packed;
        config.max_debts = 200;
    });
    let mut most = 0;
    for turn in 0..100_000 {
        joiner.disk_stalled = turn % 20 > 0;
        joiner.turn(chain, |_| true);
        most = most.max(joiner.store().debts().len());
        if joiner.store().head().is_some() {
            return most;
        }
    }
    panic!("the join did not end");
}

/// Contracts under `keys`, each with a slot. Their code is one of a hundred.
fn with_contracts(keys: impl Iterator<Item = B256>) -> Chain {
    let contract = |key: B256| Contents { code: Some(key[31] % 100), ..Contents::contract(1) };
    Chain::with(|state| state.extend(keys.map(|key| (key, contract(key)))))
}

#[test]
fn accounts_that_are_on_their_way_to_the_store_count_toward_the_limit_on_debts() {
    let chain = with_contracts((1_000..2_500).map(hashed));
    for encoding in ENCODINGS {
        let most = most_debts(&chain, encoding);
        assert!(most < 300, "{most} debts");
    }
}

#[test]
fn contracts_that_crowd_a_few_keys_open_little_more_than_twice_the_limit_on_debts() {
    let keys = (1_000..).map(hashed).filter(|key| (0x40..0x80).contains(&key[0]));
    let most = most_debts(&with_contracts(keys.take(1_500)), Encoding::Snap);
    assert!(most < 450, "{most} debts");
}

#[test]
fn a_snap_peer_may_send_a_large_code_to_a_request_that_has_no_room_for_it() {
    let large = Contents { code: Some(200), ..Contents::default() };
    let chain = Chain::with(|state| drop(state.insert(hashed(1_000), large)));
    let mut joiner = Joiner::with(&chain, 1, |config| config.packed = false);
    joiner.finish_with(&chain, |exchange| {
        if let Request::GetByteCodes { hashes, .. } = exchange.request.clone() {
            let roomy = Request::GetByteCodes { hashes, bytes: 1 << 20 };
            exchange.response = chain.answer(&roomy, exchange.encoding);
        }
        true
    });
    assert!(!joiner.has_judged(Reputation::Liar));
}

#[test]
fn a_large_code_from_a_snap_peer_may_take_a_minute_to_arrive() {
    let large = Contents { code: Some(200), ..Contents::default() };
    let chain = Chain::with(|state| drop(state.insert(hashed(1_000), large)));
    let mut joiner = Joiner::with(&chain, 0, |_| {});
    joiner.connect_snap(0);
    joiner.connect_quietly(1);
    joiner.gossip(1, &Gossip::Headers(vec![chain.head().signed().clone()]));
    let mut send = |exchange: &mut Exchange| {
        let Request::GetByteCodes { hashes, .. } = exchange.request.clone() else { return true };
        let roomy = Request::GetByteCodes { hashes, bytes: 1 << 20 };
        exchange.response = chain.answer(&roomy, exchange.encoding);
        exchange.response.bytes() < 600_000
    };
    joiner.run(&chain, &mut send, |joiner| !joiner.withheld.is_empty());
    joiner.run_for(&chain, Duration::from_secs(60), &mut send);
    let first = joiner.withheld.remove(0);
    joiner.deliver(first);
    joiner.finish_with(&chain, &mut send);
}

/// The most debts that a node has while a heal brings it 3,200 contracts.
fn most_debts_in_a_heal(max_debts: usize) -> usize {
    let all = |contents: Contents| (0..3_200).map(move |at| (hashed(at), contents.clone()));
    let mut chain = Chain::with(|state| state.extend(all(Contents::default())));
    let mut joiner = Joiner::with(&chain, 1, |config| config.max_debts = max_debts);
    joiner.finish(&chain);
    chain.change(|state| state.extend(all(Contents::contract(20))));
    let most = Cell::new(0);
    let is_done = |joiner: &Joiner| {
        most.set(most.get().max(joiner.store().debts().len()));
        joiner.store().head().as_ref() == Some(chain.head())
    };
    joiner.run(&chain, |_| true, is_done);
    most.get()
}

#[test]
fn a_heal_that_brings_many_contracts_waits_for_their_debts_to_be_paid() {
    let [limited, control] = [50, 10_000].map(most_debts_in_a_heal);
    println!("{limited} debts, and {control} without the limit");
    // The answers that are on their way can bring about 800 accounts, however many there are.
    assert!(limited < 1_000 && control > 2_000);
}

/// Sends all but storage.
pub(crate) fn without_storage(exchange: &mut Exchange) -> bool {
    !matches!(exchange.request, Request::GetStorageRanges { .. })
}

/// A node that has had as long as it likes to heal 3,200 accounts into contracts, and has got none of their storage.
fn healed_without_storage() -> (Chain, Joiner) {
    let all = |contents: Contents| (0..3_200).map(move |at| (hashed(at), contents.clone()));
    let mut chain = Chain::with(|state| state.extend(all(Contents::default())));
    let mut joiner = Joiner::with(&chain, 1, |config| config.max_debts = 50);
    joiner.finish(&chain);
    chain.change(|state| state.extend(all(Contents::contract(20))));
    joiner.run_for(&chain, Duration::from_secs(15), without_storage);
    (chain, joiner)
}

#[test]
fn a_heal_at_the_limit_on_debts_confirms_them_at_a_new_pivot() {
    let (mut chain, mut joiner) = healed_without_storage();
    assert!(joiner.store().debts().len() >= 50);
    joiner.crash();
    chain.change_every(2);
    chain.window = chain.head().number..=chain.head().number;
    joiner.finish(&chain);
}

#[test]
fn a_store_with_more_debts_than_the_limit_pays_them_a_batch_at_a_time() {
    let chain = with_contracts((1_000..2_500).map(hashed));
    let mut joiner = stopped(&chain, Encoding::Snap);
    (joiner.config.max_debts, joiner.config.max_request_bytes) = (50, usize::MAX);
    joiner.stop_and_start();
    assert!(joiner.store().debts().len() >= 1_500);
    joiner.finish(&chain);
    let trees = joiner.answered.iter().filter_map(|exchange| match &exchange.request {
        Request::GetStorageRanges { accounts, .. } => Some(accounts.len()),
        _ => None,
    });
    let most = trees.max().unwrap();
    assert!(most <= 50, "it knew of {most} trees at once");
}

/// The store has more than the peers say, as it may if the state has shrunk.
#[test]
fn keys_that_lie_close_together_do_not_make_more_seem_left_than_the_whole_state() {
    const SAID_BYTES: u64 = 10_000;
    let slots = (1..=2000).map(|number| (B256::from(U256::from(number)), number)).collect();
    let chain = Chain::with(|state| state.get_mut(&GIANT).unwrap().slots = slots);
    let mut joiner = Joiner::with(&chain, 0, |_| {});
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![chain.head().signed().clone()]));
    let state_bytes = Some(SAID_BYTES);
    joiner.gossip(5, &Gossip::Holding { roots: Some(0..=0), blocks: None, state_bytes });
    let is_done = |joiner: &Joiner| {
        let left = joiner.engine.report().progress.remaining_bytes;
        assert!(left <= state_bytes, "{left:?}");
        joiner.store().head().is_some()
    };
    joiner.run(&chain, |_| true, is_done);
}

/// `Joiner` checks the size of every message.
#[test]
fn no_request_for_thousands_of_small_trees_is_larger_than_a_joiner_takes() {
    let chain = with_contracts((1_000..13_000).map(hashed));
    let mut joiner = Joiner::with(&chain, 1, |config| {
        config.packed = false;
        config.max_request_bytes = usize::MAX;
    });
    joiner.finish(&chain);
    let trees = joiner.answered.iter().filter_map(|exchange| match &exchange.request {
        Request::GetStorageRanges { accounts, .. } => Some(accounts.len()),
        _ => None,
    });
    assert!(trees.max() > Some(2_900), "no request came near the limit");
}

#[test]
fn a_joiner_that_has_a_fellow_finds_out_after_a_few_refusals_that_its_codes_are_large() {
    let chain = Chain::with(|state| {
        state.values_mut().for_each(|account| account.code = None);
        state.values_mut().zip(200..=255).for_each(|(account, code)| account.code = Some(code));
    });
    let mut joiner = Joiner::with(&chain, 1, |config| config.max_request_bytes = usize::MAX);
    joiner.run(&chain, |_| true, |joiner| joiner.store().debts().len() >= 56);
    joiner.config.max_request_bytes = crate::joiner::REQUEST_BYTES;
    joiner.stop_and_start();
    joiner.answered.clear();
    joiner.connect_quietly(1);
    let have = larkspur_wire::Have { is_joining: true, ..Default::default() };
    joiner.gossip(1, &Gossip::Have(have));
    let is_code =
        |it: &&Exchange| it.peer == 0 && matches!(it.request, Request::GetByteCodes { .. });
    let has_code = |joiner: &Joiner| {
        joiner.answered.iter().filter(is_code).any(|it| !it.response.is_refusal())
    };
    joiner.run(&chain, |_| true, has_code);
    let refusals = joiner.answered.iter().filter(is_code).count() - 1;
    // Three for each request that is open at once.
    assert!(refusals <= 9, "{refusals} refusals");
    joiner.finish(&chain);
}

#[test]
fn a_joiner_without_a_server_gets_the_trees_and_codes_that_its_fellow_has_and_has_not_named() {
    use larkspur_wire::{Cells, Have, Part};
    let chain = Chain::with(|state| {
        state
            .insert(B256::repeat_byte(0xff), Contents { code: Some(2), ..Contents::contract(900) });
    });
    let mut joiner = Joiner::with(&chain, 1, |config| config.max_request_bytes = usize::MAX);
    joiner.run(&chain, |_| true, |joiner| joiner.store().root() == chain.head().root);
    assert!(joiner.store().debts().any(|(_, debt)| debt.owes_storage() && debt.code.is_some()));
    joiner.connect_quietly(1);
    let cells = vec![(Part::ACCOUNTS, Cells::ALL)];
    let have = Have { is_joining: true, pivot: Some(0), cells, ..Have::default() };
    joiner.gossip(1, &Gossip::Have(have));
    joiner.disconnect(0);
    joiner.finish(&chain);
}

#[test]
fn a_joiner_without_a_server_gets_large_codes_from_its_fellow_whether_or_not_that_names_them() {
    use larkspur_wire::{Cells, Have, Part};
    let chain = Chain::with(|state| {
        state
            .values_mut()
            .rev()
            .zip(200..=205)
            .for_each(|(account, code)| account.code = Some(code));
    });
    for paid in [Cells::ALL, Cells::NONE] {
        let mut joiner = Joiner::with(&chain, 1, |config| config.max_request_bytes = usize::MAX);
        joiner.run(&chain, |_| true, |joiner| joiner.store().root() == chain.head().root);
        assert!(joiner.store().debts().filter(|(_, debt)| debt.code.is_some()).count() >= 6);
        joiner.connect_quietly(1);
        let cells = vec![(Part::ACCOUNTS, Cells::ALL), (Part::PAID, paid)];
        let have = Have { is_joining: true, pivot: Some(0), cells, ..Have::default() };
        joiner.gossip(1, &Gossip::Have(have));
        joiner.disconnect(0);
        joiner.finish(&chain);
    }
}

#[test]
fn fellows_do_not_add_to_how_often_the_only_server_must_refuse_a_large_code() {
    let chain = Chain::with(|state| state.values_mut().last().unwrap().code = Some(200));
    let mut joiner = Joiner::with(&chain, 1, |_| {});
    for fellow in 1..24 {
        joiner.connect_quietly(fellow);
        let have = larkspur_wire::Have { is_joining: true, ..Default::default() };
        joiner.gossip(fellow, &Gossip::Have(have));
    }
    joiner.finish(&chain);
    let is_refused = |it: &&Exchange| {
        matches!(it.request, Request::GetByteCodes { .. }) && it.response.is_refusal()
    };
    assert_eq!(joiner.answered.iter().filter(is_refused).count(), 3);
}

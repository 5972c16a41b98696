//! The root moves while the download is under way.

use std::time::Duration;

use alloy_primitives::B256;
use larkspur_sync::{REPLY_TIMEOUT, RollForward};
use larkspur_trie::{Span, Tree};
use larkspur_wire::{Encoding, Gossip, Request, Response};

use crate::chain::{Chain, Contents, GIANT, SMALL, Slots, State, hashed};
use crate::joiner::{ENCODINGS, Exchange, Joiner, TURN};

/// Runs until at least `slots` of the giant's 2,000 are stored, and not yet all.
fn download_giant(joiner: &mut Joiner, chain: &Chain, slots: usize) {
    joiner.run(chain, |_| true, |joiner| joiner.stored(Tree::Storage(GIANT)) >= slots);
    assert!(joiner.store().debts().any(|(account, _)| *account == GIANT));
}

#[test]
fn the_nodes_on_the_edges_of_ranges_never_make_a_tree_with_a_gap_look_complete() {
    let last_slot = *Contents::contract(2000).slots.keys().last().unwrap();
    let with_last_slot = |exchange: &Exchange| matches!(&exchange.response, Response::StorageRanges { slots, .. } if slots.keys().contains(&last_slot));
    let gaps: [&dyn Fn(&Exchange) -> bool; 2] =
        [&|exchange| exchange.is_accounts_with(hashed(7)), &with_last_slot];
    let chain = Chain::new();
    for in_gap in gaps {
        let mut joiner = Joiner::with(&chain, 4, |_| {});
        joiner.run_for(&chain, Duration::from_secs(60), |exchange| !in_gap(exchange));
        assert!(joiner.stored(Tree::Accounts) > 300 && joiner.store().head().is_none());
        assert!(!joiner.store().is_complete_at(chain.head().root));
        joiner.finish(&chain);
    }
}

#[test]
fn two_accounts_with_one_storage_root_both_get_their_slots() {
    let chain = Chain::with(|state| {
        state.insert(hashed(1), state[&SMALL].clone());
        state.insert(hashed(2), state[&GIANT].clone());
    });
    for encoding in ENCODINGS {
        let joiner = Joiner::synced(&chain, encoding);
        assert_eq!([1, 2].map(|twin| joiner.stored(Tree::Storage(hashed(twin)))), [5, 2000]);
    }
}

#[test]
fn a_storage_root_that_goes_a_b_a_during_the_download_still_heals() {
    for encoding in ENCODINGS {
        let mut chain = Chain::new();
        let mut joiner = Joiner::new(&chain, encoding);
        download_giant(&mut joiner, &chain, 300);
        chain.change_slots(GIANT, |slots| slots.values_mut().for_each(|value| *value += 1));
        download_giant(&mut joiner, &chain, 1200);
        chain.change_slots(GIANT, |slots| slots.values_mut().for_each(|value| *value -= 1));
        assert_eq!(chain.head().root, chain.headers[0].root);
        joiner.finish(&chain);
    }
}

#[test]
fn storage_finished_before_the_pivot_moved_is_kept_and_checked_against_the_new_account() {
    let edited = B256::repeat_byte(2);
    let mut chain = Chain::with(|state| drop(state.insert(edited, Contents::contract(100))));
    let mut joiner = Joiner::new(&chain, Encoding::Snap);
    let both_stored =
        |joiner: &Joiner| [SMALL, edited].map(|key| joiner.stored(Tree::Storage(key))) == [5, 100];
    joiner.run(&chain, |_| true, both_stored);
    assert!(joiner.store().head().is_none());
    chain.change(|state| {
        state.get_mut(&SMALL).unwrap().nonce += 1;
        state.get_mut(&edited).unwrap().slots.insert(hashed(1), 77);
    });
    joiner.answered.clear();
    joiner.finish(&chain);
    let again =
        |exchange: &Exchange| exchange.is_storage_of(SMALL) || exchange.is_storage_of(edited);
    assert!(!joiner.answered.iter().any(again));
}

#[test]
fn a_contract_that_is_destroyed_or_shrinks_while_its_giant_tree_is_downloaded_ends_right() {
    let fates: [fn(&mut State); 4] = [
        |state| drop(state.remove(&GIANT)),
        |state| drop(state.insert(GIANT, Contents::default())),
        |state| drop(state.insert(GIANT, Contents::contract(3))),
        |state| state.get_mut(&GIANT).unwrap().slots = Slots::from([(B256::ZERO, 1)]),
    ];
    for (fate, encoding) in fates.into_iter().flat_map(|fate| ENCODINGS.map(|e| (fate, e))) {
        let mut chain = Chain::new();
        let mut joiner = Joiner::new(&chain, encoding);
        download_giant(&mut joiner, &chain, 700);
        chain.change(fate);
        joiner.finish(&chain);
    }
}

#[test]
fn storage_that_has_changed_since_its_account_was_proven_is_no_lie() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::new(&chain, Encoding::Snap);
    joiner.run(
        &chain,
        |exchange| !exchange.is_storage_of(SMALL),
        |joiner| !joiner.withheld.is_empty(),
    );
    chain.change(|state| {
        state
            .values_mut()
            .flat_map(|account| account.slots.values_mut())
            .for_each(|value| *value += 1)
    });
    joiner.finish(&chain);
}

#[test]
fn code_that_no_peer_has_any_more_does_not_hold_up_the_join() {
    let mut chain = Chain::with(|state| state.get_mut(&SMALL).unwrap().code = Some(9));
    let mut joiner = Joiner::new(&chain, Encoding::Packed);
    let without_old_code = |exchange: &mut Exchange| {
        if let Response::ByteCodes(codes) = &mut exchange.response {
            codes.retain(|code| code[0] != 9);
        }
        true
    };
    joiner.run_for(&chain, Duration::from_secs(10), without_old_code);
    assert!(joiner.store().debts().map(|(account, _)| *account).eq([SMALL]));
    chain.change(|state| state.get_mut(&SMALL).unwrap().code = Some(8));
    joiner.finish_with(&chain, without_old_code);
}

#[test]
fn a_reply_at_a_pivot_that_has_been_left_still_counts() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::new(&chain, Encoding::Packed);
    joiner.run(&chain, |_| false, |joiner| joiner.withheld.len() == 2);
    chain.change_every(50);
    joiner.turn(&chain, |_| false);
    joiner.deliver_withheld();
    joiner.turn(&chain, |_| false);
    assert!(joiner.stored(Tree::Accounts) > 0);
    joiner.finish(&chain);
}

#[test]
fn a_late_range_from_an_old_pivot_does_not_undo_a_healed_tree_or_bring_back_a_contracts_slots() {
    let late: [fn(&Exchange) -> bool; 3] = [
        |exchange| exchange.is_accounts_with(SMALL),
        |exchange| exchange.is_storage_of(SMALL),
        |exchange| exchange.is_storage_of(GIANT),
    ];
    for is_late in late {
        let mut chain = Chain::new();
        let mut joiner = Joiner::with(&chain, 4, |config| config.packed = false);
        joiner.run(&chain, |exchange| !is_late(exchange), |joiner| !joiner.withheld.is_empty());
        chain.change(|state| {
            state.remove(&SMALL);
            let giant = state.get_mut(&GIANT).unwrap();
            giant.slots.values_mut().for_each(|value| *value += 1);
            giant.code = Some(7);
        });
        joiner.run(&chain, Exchange::without_code, |joiner| joiner.has_all_leaves(&chain));
        assert!(joiner.now < REPLY_TIMEOUT, "the late request has timed out");
        joiner.deliver_withheld();
        joiner.turn(&chain, Exchange::without_code);
        assert!(joiner.has_all_leaves(&chain));
        joiner.finish(&chain);
    }
}

#[test]
fn a_late_reply_to_an_old_request_is_never_taken_for_the_answer_to_a_new_one() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::with(&chain, 1, |_| {});
    joiner.run(&chain, |_| false, |joiner| joiner.withheld.len() == 1);
    chain.change_every(1);
    joiner.run(&chain, |_| false, |joiner| joiner.withheld.len() == 2);

    let [old, new] = [0, 1].map(|at| joiner.withheld[at].clone());
    assert!(old.id != new.id && [&old, &new].iter().all(|e| e.is_accounts_with(Span::ALL.first)));
    joiner.deliver(old);
    joiner.turn(&chain, |_| false);
    // Had it been taken for the new request's answer, it would not have verified.
    let report = joiner.engine.report();
    assert_eq!((report.progress.map[0].pivot, report.lies), (Some(0), 0));
    joiner.deliver(new);
    joiner.finish(&chain);
}

#[test]
fn what_older_pivots_left_is_healed_while_the_last_accounts_are_still_on_their_way() {
    for encoding in ENCODINGS {
        let mut chain = Chain::new();
        let mut joiner = Joiner::new(&chain, encoding);
        joiner.answers_per_turn = 1;
        joiner.run(&chain, |_| true, |joiner| joiner.stored(Tree::Storage(SMALL)) > 0);
        chain.change(|state| state.get_mut(&SMALL).unwrap().nonce = 77);
        // Each answer has one account, so that the end of the download takes a while.
        let trickle = |exchange: &mut Exchange| {
            if matches!(exchange.response, Response::AccountRange { .. }) {
                exchange.request.limit(0);
                exchange.response = chain.answer(&exchange.request, exchange.encoding);
            }
            true
        };
        let is_healed = |joiner: &Joiner| {
            joiner.store().reader().working().account(&SMALL).unwrap().unwrap().nonce == 77
        };
        joiner.run(&chain, |_| true, |joiner| joiner.store().gaps().share() < 0.3);
        joiner.run(&chain, trickle, is_healed);
        assert!(!joiner.store().gaps().is_empty());
        joiner.finish(&chain);
    }
}

#[test]
fn a_join_that_ends_some_roots_behind_fetches_their_blocks_first_unless_they_are_withheld() {
    for (is_withheld, expected) in [(false, 3), (true, 0)] {
        let mut chain = Chain::new();
        chain.offers_blocks = true;
        let mut joiner = Joiner::new(&chain, Encoding::Packed);
        let is_code = |exchange: &Exchange| matches!(exchange.response, Response::ByteCodes(_));
        joiner.run(&chain, |exchange| !is_code(exchange), |joiner| joiner.has_all_leaves(&chain));
        (0..3).for_each(|_| chain.change_every(50));
        chain.window = 0..=3;
        joiner.deliver_withheld();
        let send = |it: &mut Exchange| !(is_withheld && matches!(it.response, Response::Blocks(_)));
        joiner.run(&chain, send, |joiner| joiner.synced_at().is_some());
        assert_eq!(joiner.synced_at().unwrap().number, expected);
    }
}

/// A slow download that has debts and most of its accounts to go, under a window of 16 roots.
fn rolling_download() -> (Chain, Joiner) {
    let mut chain = Chain::with(|state| {
        state.extend((1_000..5_000).map(|number| (hashed(number), Contents::contract(1))));
    });
    (chain.offers_blocks, chain.network.retained_roots) = (true, 16);
    let mut joiner = Joiner::new(&chain, Encoding::Packed);
    joiner.answers_per_turn = 1;
    joiner.run(&chain, Exchange::without_code, |joiner| joiner.store().debts().len() > 0);
    joiner.answers_per_turn = usize::MAX;
    (chain, joiner)
}

/// Makes roots, while peers answer nothing but requests for blocks, until `joiner` makes one of those.
/// Returns how many roots that took, unless the pivot was about to expire first.
fn roots_until_blocks_are_fetched(chain: &mut Chain, joiner: &mut Joiner) -> Option<u32> {
    joiner.answered.clear();
    (1..chain.network.retained_roots - 2).find(|_| {
        chain.change(|state| state.get_mut(&SMALL).unwrap().nonce += 1);
        chain.window = 0..=chain.head().number;
        joiner.run_for(chain, TURN * 2, |it| matches!(it.request, Request::GetBlocks { .. }));
        !joiner.answered.is_empty()
    })
}

#[test]
fn a_roll_waits_for_old_ranges_for_half_of_the_window() {
    let (mut chain, mut joiner) = rolling_download();
    // The other peers will be busy with the ranges that they withhold.
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Holding { roots: None, blocks: Some(0..=16), state_bytes: None });
    assert_eq!(roots_until_blocks_are_fetched(&mut chain, &mut joiner), Some(8));
}

#[test]
fn a_peer_that_sits_on_an_old_range_does_not_keep_a_busy_download_from_rolling() {
    let mut chain = Chain::with(|state| {
        state.extend((1_000..9_000).map(|number| (hashed(number), Contents::default())));
    });
    (chain.offers_blocks, chain.network.retained_roots) = (true, 16);
    let mut joiner = Joiner::new(&chain, Encoding::Packed);
    joiner.answers_per_turn = 1;
    joiner.run(&chain, |it| it.peer == 0, |joiner| !joiner.withheld.is_empty());
    for _ in 0..4 {
        chain.change(|state| state.get_mut(&SMALL).unwrap().nonce += 1);
    }
    chain.window = 0..=4;
    let has_rolled = |joiner: &Joiner| {
        joiner.answered.iter().any(|it| matches!(it.request, Request::GetBlocks { .. }))
    };
    joiner.run(&chain, |it| it.peer == 0, has_rolled);
    assert!(joiner.stored(Tree::Accounts) < 7_000, "the download was over first");
}

#[test]
fn a_joiner_that_is_still_applying_blocks_is_not_synced_at_the_first_fresh_root() {
    let mut chain = Chain::new();
    (chain.offers_blocks, chain.network.retained_roots) = (true, 16);
    let mut joiner = Joiner::with(&chain, 2, |config| config.roll_forward = RollForward::Never);
    download_giant(&mut joiner, &chain, 300);
    for _ in 0..6 {
        chain.change(|state| state.get_mut(&SMALL).unwrap().nonce += 1);
    }
    chain.window = 0..=6;
    joiner.run(&chain, |_| true, |joiner| joiner.store().head().is_some());
    joiner.disk_stalled = true;
    joiner.run_for(&chain, Duration::from_secs(2), |_| true);
    assert_eq!(joiner.synced_at(), None);
    joiner.disk_stalled = false;
    joiner.run(&chain, |_| true, |joiner| joiner.synced_at().is_some());
    assert_eq!(joiner.synced_at().unwrap().number, 6);
}

#[test]
fn a_pass_that_confirms_debts_keeps_the_pivot_for_half_of_the_window_and_the_next_for_all_of_it() {
    let (mut chain, mut joiner) = rolling_download();
    joiner.store().reader().checkpoint().unwrap();
    joiner.crash();
    joiner.run(
        &chain,
        |it| !it.is_nodes(),
        |joiner| !joiner.answered.is_empty() && !joiner.withheld.is_empty(),
    );
    assert_eq!(roots_until_blocks_are_fetched(&mut chain, &mut joiner), Some(8));
    joiner.run_for(&chain, TURN * 20, |it| matches!(it.request, Request::GetBlocks { .. }));
    assert_eq!(roots_until_blocks_are_fetched(&mut chain, &mut joiner), None);
}

#[test]
fn a_join_from_a_peer_that_keeps_skipping_roots_keeps_its_pivot() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::with(&chain, 1, |_| {});
    joiner.claims.insert(0, 0..=0);
    download_giant(&mut joiner, &chain, 300);
    for newest in [2, 4, 6] {
        (0..2).for_each(|_| chain.change_every(3));
        chain.window = 0..=newest;
        joiner.claims.insert(0, newest..=newest);
        joiner.turn(&chain, |_| true);
    }
    joiner.run(&chain, |_| true, |joiner| joiner.store().head().is_some());
    assert_eq!(joiner.store().head().unwrap().number, 0);
}

#[test]
fn a_join_that_has_begun_ends_when_the_state_has_become_empty() {
    // A debt would have a heal pass begin anyway.
    let mut chain = Chain::with(|state| state.retain(|_, contents| contents.code.is_none()));
    let mut joiner = Joiner::new(&chain, Encoding::Packed);
    joiner.run(&chain, |_| true, |joiner| joiner.stored(Tree::Accounts) > 0);
    chain.change(|state| state.clear());
    chain.window = 1..=1;
    joiner.finish(&chain);
}

#[test]
fn the_blocks_after_the_pivot_are_fetched_while_the_last_ranges_are_on_their_way() {
    let mut chain = Chain::new();
    chain.offers_blocks = true;
    let mut joiner = Joiner::new(&chain, Encoding::Packed);
    let send = |it: &mut Exchange| !matches!(it.request, Request::GetByteCodes { .. });
    joiner.run(&chain, send, |joiner| !joiner.withheld.is_empty());
    let all_else_in_at = joiner.now + Duration::from_secs(3);
    joiner.run(&chain, send, |joiner| joiner.now > all_else_in_at);
    chain.change(|state| state.get_mut(&SMALL).unwrap().nonce += 1);
    chain.window = 0..=1;
    joiner.run(&chain, send, |joiner| {
        joiner.answered.iter().any(|it| matches!(it.request, Request::GetBlocks { first: 1, .. }))
    });
}

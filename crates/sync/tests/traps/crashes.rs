//! The node dies, and loses all that was not durable.

use std::time::Duration;

use larkspur_sync::RollForward;
use larkspur_trie::{Span, Tree};
use larkspur_wire::{Encoding, Request, Response};

use crate::chain::{Chain, GIANT, SMALL, hashed, leaves};
use crate::joiner::{ENCODINGS, Exchange, Joiner, REQUEST_BYTES};

#[test]
fn a_slot_written_before_a_crash_and_deleted_during_the_outage_is_gone_afterwards() {
    for encoding in ENCODINGS {
        let mut chain = Chain::new();
        let mut joiner = Joiner::new(&chain, encoding);
        joiner.run(&chain, |_| true, |joiner| joiner.stored(Tree::Storage(GIANT)) > 500);
        joiner.store().reader().checkpoint().unwrap();
        joiner.crash();
        let written = leaves(&joiner.store().reader().working(), Tree::Storage(GIANT)).keys()[0];
        assert_eq!(joiner.stored(Tree::Storage(SMALL)), 5);
        chain.change(|state| {
            state.get_mut(&GIANT).unwrap().slots.remove(&written);
            state.get_mut(&SMALL).unwrap().slots.remove(&hashed(1));
        });
        joiner.finish(&chain);
    }
}

#[test]
fn progress_never_runs_ahead_of_the_data_that_it_describes() {
    let chain = Chain::new();
    let real = chain.view(0);
    let mut joiner =
        Joiner::with(&chain, 2, |config| config.checkpoint_interval = Duration::from_millis(100));
    let mut losses = 0;
    for turns in (3..9).cycle().take(1000) {
        (0..turns).for_each(|_| joiner.turn(&chain, |_| true));
        if joiner.store().head().is_some() {
            break;
        }
        let before = joiner.store().stored_bytes();
        joiner.crash();
        losses += usize::from(joiner.store().stored_bytes() < before);
        joiner.assert_invariant(&chain);

        let (store, local) = (joiner.store(), joiner.store().reader().working());
        let storage = store.debts().map(|(account, debt)| (Tree::Storage(*account), &debt.gaps));
        for (tree, gaps) in storage.chain([(Tree::Accounts, store.gaps())]) {
            let in_gap = |key| gaps.spans().iter().any(|gap: &Span| gap.contains(key));
            let (all, stored) = (leaves(&real, tree), leaves(&local, tree));
            assert!(all.keys().iter().all(|key| in_gap(key) || stored.keys().contains(key)));
        }
    }
    assert!(joiner.store().head().is_some(), "it never finished between crashes");
    assert!(losses > 2, "the crashes lost nothing");
    joiner.finish(&chain);
}

#[test]
fn a_restart_loses_at_most_one_checkpoint_of_a_download_that_was_nearly_done() {
    const CHECKPOINT_BYTES: usize = 6 * REQUEST_BYTES;
    let chain = Chain::new();
    let mut joiner = Joiner::with(&chain, 2, |config| {
        (config.checkpoint_bytes, config.checkpoint_interval) =
            (CHECKPOINT_BYTES, Duration::from_secs(3600));
    });
    let whole = Joiner::synced(&chain, Encoding::Packed).store().stored_bytes();
    joiner.run(&chain, |_| true, |joiner| joiner.store().stored_bytes() > whole * 80 / 100);
    // Several answers in one turn could carry it from under 97% to the end.
    joiner.answers_per_turn = 1;
    joiner.run(&chain, |_| true, |joiner| joiner.store().stored_bytes() > whole * 97 / 100);
    assert!(joiner.store().head().is_none());
    joiner.answers_per_turn = usize::MAX;
    joiner.crash();
    joiner.finish(&chain);
    let fetched_after = joiner.engine.report().progress.verified_bytes;
    assert!(
        fetched_after <= whole * 3 / 100 + CHECKPOINT_BYTES as u64,
        "{fetched_after} of {whole}"
    );
}

#[test]
fn a_crash_at_any_turn_of_a_heal_leaves_no_root_held_that_is_not_complete() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    chain.change(|state| {
        state.remove(&SMALL);
        state.values_mut().step_by(4).for_each(|account| account.code = Some(2));
        state.get_mut(&GIANT).unwrap().slots.retain(|_, value| *value % 50 != 0);
    });
    for _ in 0..1000 {
        let before = (joiner.store().root(), joiner.store().stored_bytes());
        joiner.run(
            &chain,
            |_| true,
            |joiner| {
                (joiner.store().root(), joiner.store().stored_bytes()) != before
                    || joiner.store().is_complete_at(chain.head().root)
            },
        );
        joiner.crash();
        joiner.assert_invariant(&chain);
        if let Some((header, view)) = joiner.store().reader().latest() {
            chain.assert_is(header.number, &view);
        }
        if joiner.store().is_complete_at(chain.head().root) {
            break;
        }
    }
    joiner.finish(&chain);
}

#[test]
fn the_root_at_which_a_healing_follower_is_synced_outlasts_a_power_cut_and_so_does_the_heal() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    chain.change_every(20);
    joiner.answers_per_turn = 1;
    let before = joiner.store().root();
    joiner.run(&chain, |_| true, |joiner| joiner.store().root() != before);
    let (synced, healed) = (joiner.synced_at().unwrap(), joiner.store().root());
    assert_eq!(synced.root, before);

    joiner.crash();
    chain.assert_is(synced.number, &joiner.store().reader().at(&before).expect("it is lost"));
    assert_eq!(joiner.store().root(), healed);
    joiner.finish(&chain);
}

#[test]
fn a_crash_loses_no_block_that_was_fetched_to_roll_a_download_forward() {
    for crash_at in [2, 6, 11] {
        let mut chain = Chain::new();
        chain.offers_blocks = true;
        let mut joiner = Joiner::new(&chain, Encoding::Packed);
        joiner.answers_per_turn = 1;
        joiner.run(&chain, |_| true, |joiner| joiner.stored(Tree::Storage(SMALL)) > 0);
        for number in 1..=12 {
            chain.change(|state| {
                state.get_mut(&SMALL).unwrap().slots.extend([(hashed(99 + number), 1)])
            });
            chain.window = 0..=number;
            (0..3).for_each(|_| joiner.turn(&chain, |_| true));
            if number == crash_at {
                assert!(joiner.store().head().is_none());
                joiner.store().reader().checkpoint().unwrap();
                joiner.crash();
            }
        }
        joiner.finish(&chain);

        // Each block reached the store as a block, so no heal had to look at the contract.
        let mut nodes = joiner.answered.iter().flat_map(|exchange| exchange.nodes_asked());
        assert!(nodes.all(|(tree, _)| tree != Tree::Storage(SMALL)), "after block {crash_at}");
        let sent = joiner.answered.iter().flat_map(|exchange| match &exchange.response {
            Response::Blocks(blocks) => blocks.as_slice(),
            _ => &[],
        });
        let sent: Vec<_> = sent.map(|(signed, _)| signed.header.number).collect();
        assert!((1..=12).all(|number| sent.contains(&number)), "{sent:?}");
    }
}

#[test]
fn a_download_that_is_not_to_roll_forward_takes_no_block_though_they_are_on_offer() {
    for roll_forward in [RollForward::Always, RollForward::Never] {
        let mut chain = Chain::new();
        chain.offers_blocks = true;
        let mut joiner = Joiner::with(&chain, 2, |config| config.roll_forward = roll_forward);
        joiner.answers_per_turn = 1;
        joiner.run(&chain, |_| true, |joiner| joiner.stored(Tree::Storage(SMALL)) > 0);
        for _ in 0..12 {
            chain.change_every(100);
            joiner.turn(&chain, |_| true);
        }
        joiner.run(&chain, |_| true, |joiner| joiner.store().head().is_some());
        let took = joiner.answered.iter().any(|it| matches!(it.response, Response::Blocks(_)));
        assert_eq!(took, roll_forward == RollForward::Always);
    }
}

fn asks_for(exchange: &Exchange, number: u64) -> bool {
    matches!(exchange.request, Request::GetBlocks { first, count, .. }
        if (first..first + u64::from(count)).contains(&number))
}

#[test]
fn a_crash_loses_no_block_that_waits_for_an_earlier_one_which_peers_withhold() {
    for is_complete in [true, false] {
        let mut chain = Chain::new();
        chain.offers_blocks = true;
        let mut joiner = Joiner::with(&chain, 8, |_| {});
        joiner.answers_per_turn = 1;
        joiner.run(&chain, |_| true, |joiner| joiner.stored(Tree::Storage(SMALL)) > 0);
        if is_complete {
            joiner.finish(&chain);
        }
        // Each is too large to share a request.
        (0..4).for_each(|_| chain.change_every(3));
        chain.window = 1..=4;
        let has_last = |joiner: &Joiner| joiner.answered.iter().any(|it| asks_for(it, 4));
        joiner.run(&chain, |exchange| !asks_for(exchange, 1), has_last);
        joiner.run_for(&chain, Duration::from_secs(2), |_| false);
        assert_eq!(joiner.store().head().map(|head| head.number), is_complete.then_some(0));

        joiner.crash();
        joiner.answered.clear();
        joiner.finish(&chain);
        assert!(joiner.answered.iter().any(|it| asks_for(it, 1)));
        assert!(!has_last(&joiner));

        joiner.run_for(&chain, Duration::from_secs(1), |_| true);
        chain.change_every(3);
        joiner.finish(&chain);
        assert!(joiner.store().reader().waiting_blocks().unwrap().is_empty());
    }
}

/// No peer can then send the earlier one, but a validator still can.
#[test]
fn a_block_stays_saved_when_the_one_that_it_waits_for_leaves_the_window() {
    for saving_time in [Duration::ZERO, Duration::from_secs(2)] {
        let mut chain = Chain::new();
        let mut joiner = Joiner::with(&chain, 8, |_| {});
        joiner.finish(&chain);
        chain.offers_blocks = true;
        (0..4).for_each(|_| chain.change_every(3));
        chain.window = 1..=4;
        let has_last = |joiner: &Joiner| joiner.answered.iter().any(|it| asks_for(it, 4));
        joiner.run(&chain, |exchange| !asks_for(exchange, 1), has_last);
        joiner.run_for(&chain, saving_time, |_| false);
        let is_saved = |joiner: &Joiner, chain: &Chain| {
            joiner.last_waiting_block().as_ref() == Some(&chain.blocks[4])
        };

        (5..=130).for_each(|_| chain.change_every(500));
        joiner.run_for(&chain, Duration::from_secs(2), |_| false);
        assert!(is_saved(&joiner, &chain), "after {saving_time:?}");

        (0..2).for_each(|_| chain.change_every(500));
        joiner.run_for(&chain, Duration::from_secs(2), |_| false);
        assert!(is_saved(&joiner, &chain), "a peer's block log may still lead to it");

        chain.window = 5..=132;
        joiner.finish(&chain);
        joiner.run_for(&chain, Duration::from_secs(2), |_| true);
        assert!(joiner.last_waiting_block().is_none(), "the node is past it");
    }
}

#[test]
fn time_spent_waiting_for_the_writer_counts_toward_a_checkpoint_and_stops_more_being_verified() {
    let chain = Chain::new();
    let mut joiner = Joiner::new(&chain, Encoding::Packed);
    (joiner.disk_stalled, joiner.answers_per_turn) = (true, 1);
    joiner.run(&chain, |_| true, |joiner| joiner.engine.report().undurable_bytes > 0);
    joiner.run_for(&chain, Duration::from_secs(1), |_| false);
    let verified_bytes = joiner.engine.report().progress.verified_bytes;
    joiner.deliver_withheld();
    joiner.turn(&chain, |_| false);
    assert_eq!(joiner.engine.report().progress.verified_bytes, verified_bytes);

    joiner.disk_stalled = false;
    joiner.turn(&chain, |_| false);
    assert!(joiner.engine.report().checkpoints > 0);
    joiner.finish(&chain);
}

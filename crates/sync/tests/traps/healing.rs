//! A store that has all its ranges is taken to another root.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use larkspur_sync::{Event, Job, Phase, Reputation, Resume};
use larkspur_trie::{Path, Span, Tree};
use larkspur_wire::{Encoding, Request, Response};

use crate::chain::{Chain, Contents, GIANT, SMALL, State, hashed, leaves};
use crate::joiner::{ENCODINGS, Exchange, Joiner, REQUEST_BYTES};

/// Heals over each of `edits` in turn, once as a node that is complete and serves its old root, and
/// once as one that still owed code and so never was.
fn assert_heals(first: fn(&mut State), edits: &[fn(&mut State)]) {
    let mut chain = Chain::with(first);
    let mut whole = Joiner::synced(&chain, Encoding::Packed);
    for edit in edits {
        let mut unfinished = Joiner::with(&chain, 8, |_| {});
        unfinished.run(&chain, Exchange::without_code, |joiner| joiner.has_all_leaves(&chain));
        chain.change(edit);
        whole.finish(&chain);
        unfinished.finish(&chain);
    }
}

/// A key that starts with `0xcccc` and ends with `number`.
fn clustered(number: u16) -> B256 {
    B256::right_padding_from(&[0xcc, 0xcc]) | B256::left_padding_from(&number.to_be_bytes())
}

/// The nodes that were served, as they are or as diffs.
fn nodes_served(joiner: &Joiner) -> Vec<(Tree, Path)> {
    let served = joiner.answered.iter().filter(|exchange| !exchange.response.is_refusal());
    served.flat_map(Exchange::nodes_asked).collect()
}

/// Heals until `count` accounts are as they are at root `number`, having not been at root 0.
fn heal_accounts(joiner: &mut Joiner, chain: &Chain, number: u64, count: usize) {
    let [old, new] = [0, number].map(|number| leaves(&chain.view(number), Tree::Accounts));
    joiner.run(
        chain,
        |_| true,
        |joiner| {
            let local = leaves(&joiner.store().reader().working(), Tree::Accounts);
            let healed =
                |at: &usize| local.value(*at) == new.value(*at) && new.value(*at) != old.value(*at);
            (0..local.len()).filter(healed).count() >= count
        },
    );
    assert_ne!(joiner.store().root(), chain.headers[number as usize].root);
}

#[test]
fn when_an_extension_replaces_a_branch_or_a_branch_an_extension_nothing_of_the_old_is_left() {
    assert_heals(
        |state| {
            state.extend((0..300).map(|number| (clustered(number), Contents::default())));
            state
                .get_mut(&GIANT)
                .unwrap()
                .slots
                .extend((0..300).map(|number| (clustered(number), 1)));
        },
        &[
            |state| {
                state.retain(|key, _| key[0] >> 4 != 0xc || key[1] == 0xcc);
                state.get_mut(&GIANT).unwrap().slots.retain(|key, _| key[..2] == [0xcc, 0xcc]);
            },
            |state| {
                let beside = B256::right_padding_from(&[0xcc, 0xcc, 0, 0, 1]);
                state.insert(beside, Contents::default());
                state.get_mut(&GIANT).unwrap().slots.extend([(beside, 1), (hashed(1), 1)]);
            },
        ],
    );
}

#[test]
fn when_a_subtree_disappears_nothing_of_it_is_left() {
    assert_heals(
        |_| {},
        &[
            |state| state.get_mut(&GIANT).unwrap().slots.retain(|key, _| key[0] >= 0x50),
            |state| state.retain(|key, _| key[0] < 0x90),
            |state| state.retain(|key, _| *key == SMALL),
            State::clear,
        ],
    );
}

#[test]
fn a_destroyed_contract_leaves_no_slot_even_if_it_comes_back() {
    assert_heals(
        |_| {},
        &[
            |state| state.retain(|key, _| ![SMALL, GIANT].contains(key)),
            |state| {
                state.extend([(SMALL, Contents::contract(900)), (GIANT, Contents::contract(2))])
            },
            |state| state.extend([(SMALL, Contents::default())]),
        ],
    );
}

#[test]
fn a_heal_that_is_abandoned_halfway_and_aimed_at_an_older_root_ends_right() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    chain.change_every(3);
    chain.change_every(2);
    heal_accounts(&mut joiner, &chain, 2, 100);
    chain.window = 1..=1;
    joiner.finish(&chain);
}

#[test]
fn a_heal_pass_keeps_its_root_for_as_long_as_that_is_served() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    chain.change_every(2);
    chain.window = 0..=1;
    heal_accounts(&mut joiner, &chain, 1, 20);
    let has_ended = |joiner: &Joiner| joiner.store().head().is_some_and(|head| head.number > 0);
    assert!(!has_ended(&joiner));
    for newest in 2..5 {
        chain.change_every(2);
        chain.window = 0..=newest;
        // The next pass begins at once.
        if !has_ended(&joiner) {
            joiner.turn(&chain, |_| true);
        }
    }
    joiner.run(&chain, |_| true, has_ended);
    let roots = joiner.answered.iter().filter(|e| e.is_nodes()).filter_map(|e| e.request.root());
    assert_eq!(BTreeSet::from_iter(roots), BTreeSet::from([chain.headers[1].root]));
}

/// A complete node behind a thin link, and a chain on which all of its 3,000 accounts have changed.
/// That is many times more nodes than its peers' pipelines hold.
fn far_behind(encoding: Encoding) -> (Chain, Joiner) {
    let more = (1000..3558).map(|number| (hashed(number), Contents::default()));
    let mut chain = Chain::with(|state| state.extend(more));
    // Diffs take a third of the bytes, so their link is thinner by as much.
    let is_packed = encoding == Encoding::Packed;
    let mut joiner = Joiner::with(&chain, 2, |config| {
        config.packed = is_packed;
        config.max_request_bytes = if is_packed { REQUEST_BYTES / 3 } else { REQUEST_BYTES };
    });
    joiner.finish(&chain);
    joiner.answered.clear();
    joiner.answers_per_turn = 2;
    chain.change_every(1);
    (chain, joiner)
}

#[test]
fn the_next_pass_skips_the_subtrees_that_the_last_one_finished() {
    for encoding in ENCODINGS {
        let (mut chain, mut joiner) = far_behind(encoding);
        heal_accounts(&mut joiner, &chain, 1, 1500);
        chain.change(|state| state.last_entry().unwrap().get_mut().nonce += 1);
        joiner.answered.clear();
        joiner.finish(&chain);
        assert!(!nodes_served(&joiner).is_empty(), "there was no second pass");
        let again = nodes_served(&joiner)
            .into_iter()
            .filter(|(_, path)| path.depth() > 0 && path.nibble(0) < 4);
        assert_eq!(again.count(), 0);
    }
}

#[test]
fn healing_converges_on_a_root_that_keeps_moving_and_says_how_far_it_is() {
    for encoding in ENCODINGS {
        let (mut chain, mut joiner) = far_behind(encoding);
        joiner.run(&chain, |_| true, |joiner| joiner.engine.report().progress.heal_pending > 1);

        let mut shares = Vec::new();
        while joiner.store().head().is_none_or(|head| head.number == 0) {
            assert!(chain.head().number < 20, "healing does not converge: {shares:?}");
            chain.change_every(150);
            joiner.run_for(&chain, chain.network.root_interval, |_| true);
            let progress = joiner.engine.report().progress;
            shares.extend((progress.phase == Phase::Heal).then_some(progress.heal_share));
        }
        assert!(shares.len() > 2 && shares.first() < shares.last(), "{shares:?}");
    }
}

#[test]
fn a_heal_says_how_far_it_is_in_a_large_storage_tree() {
    let mut chain = Chain::with(|state| _ = state.insert(GIANT, Contents::contract(5000)));
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    chain.change_slots(GIANT, |slots| slots.values_mut().step_by(3).for_each(|it| *it += 1));
    joiner.answers_per_turn = 1;
    let mut places = Vec::new();
    for _ in 0..1000 {
        joiner.turn(&chain, |_| true);
        places.extend(joiner.engine.report().progress.heal_storage);
    }
    places.dedup();
    assert!(places.iter().all(|(account, _)| *account == GIANT));
    assert!(places.len() > 5 && places.is_sorted(), "{places:?}");
    joiner.finish(&chain);
}

#[test]
fn a_held_root_reads_the_same_all_through_a_heal_or_is_no_longer_held() {
    let small: fn(&mut State) =
        |state| state.values_mut().step_by(20).for_each(|account| *account = Contents::contract(2));
    let large: fn(&mut State) = |state| drop(state.insert(SMALL, Contents::contract(8000)));
    for (edit, stays_held) in [(small, true), (large, false)] {
        let mut chain = Chain::new();
        let mut joiner = Joiner::with(&chain, 2, |config| config.max_request_bytes = usize::MAX);
        joiner.finish(&chain);
        let (reader, old) = (joiner.store().reader(), chain.head().root);
        let kept = reader.at(&old).unwrap();
        chain.change(edit);
        joiner.run(&chain, |_| true, |joiner| joiner.engine.report().progress.phase == Phase::Heal);
        joiner.run(
            &chain,
            |_| true,
            |joiner| {
                reader.at(&old).iter().for_each(|view| chain.assert_is(0, view));
                joiner.store().head().is_some_and(|head| head.number == 1)
            },
        );
        assert_eq!(reader.at(&old).is_some(), stays_held);
        chain.assert_is(0, &kept);
        joiner.finish(&chain);
    }
}

#[test]
fn the_missing_first_part_of_a_storage_tree_is_not_fetched_with_all_the_rest() {
    for encoding in ENCODINGS {
        let mut chain = Chain::with(|state| {
            state.get_mut(&GIANT).unwrap().slots.retain(|key, _| key[0] >= 0x10)
        });
        let mut joiner = Joiner::synced(&chain, encoding);
        chain.change(|state| state.get_mut(&GIANT).unwrap().slots = Contents::contract(2000).slots);
        joiner.finish(&chain);
        let has_no_end = |exchange: &Exchange| {
            matches!(exchange.request, Request::GetStorageRanges { span: Span::ALL, .. })
        };
        assert!(!joiner.answered.iter().any(has_no_end));
    }
}

/// The new account turns the leaf of an old one into a branch, so the first write of a heal by trie
/// nodes only empties spans that were empty.
#[test]
fn a_heal_whose_first_write_changes_nothing_goes_on() {
    for encoding in ENCODINGS {
        let mut chain = Chain::new();
        let mut joiner = Joiner::synced(&chain, encoding);
        chain.change(|state| {
            let splits =
                |key: &_| state.keys().any(|old| larkspur_trie::shared_nibbles(old, key) == 4);
            let key = (1_000..).map(hashed).find(splits).unwrap();
            state.insert(key, Contents::default());
        });
        joiner.finish(&chain);
    }
}

#[test]
fn a_sketch_that_was_asked_for_before_the_store_was_reopened_is_not_used() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    joiner.handle(Event::Closed);
    let begin_heal = |joiner: &mut Joiner, chain: &mut Chain| {
        joiner.handle(Event::Opened(Resume::of(joiner.store()).unwrap()));
        joiner.held_sketches = Some(Vec::new());
        chain.change_every(10);
        let is_reading = |joiner: &Joiner| joiner.held_sketches.iter().flatten().count() > 0;
        joiner.run(chain, |_| true, is_reading);
        joiner.held_sketches.take().unwrap()
    };
    let earlier = begin_heal(&mut joiner, &mut chain);
    joiner.handle(Event::Closed);
    let later = begin_heal(&mut joiner, &mut chain);
    for job in earlier.into_iter().chain(later) {
        let Job::Sketch(sketch) = job else { unreachable!() };
        joiner.handle(Event::Sketched(sketch.run(&joiner.store().reader()).unwrap()));
    }
    joiner.finish(&chain);
}

/// A full disk and a rollback both close the store. `/status` goes by the last report until the next is made.
#[test]
#[should_panic = "it says that it is downloading"]
fn known_issue_a_complete_node_is_not_said_to_download_while_its_store_is_reopened() {
    let chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    let mut phase_after = |event: fn(&Joiner) -> Event| {
        joiner.handle(event(&joiner));
        joiner.turn(&chain, |_| true);
        joiner.engine.report().progress.phase
    };
    let closed = phase_after(|_| Event::Closed);
    let opened = phase_after(|joiner| Event::Opened(Resume::of(joiner.store()).unwrap()));
    assert_eq!(opened, Phase::Follow, "it is worse: the wrong phase outlasts the opening");
    assert_ne!(closed, Phase::Download, "it says that it is downloading");
}

/// The only peer contradicts the first node of a heal, as it would if our copy of that were wrong.
fn contradict_until_it_doubts(joiner: &mut Joiner, chain: &Chain) {
    let passes = |joiner: &Joiner| joiner.engine.report().progress.heal_passes;
    let before = passes(joiner);
    let contradict = |exchange: &mut Exchange| {
        if let Response::TrieNodes(nodes) = &mut exchange.response {
            nodes[0] = vec![0xc2, 0x20, 0x01].into();
        }
        true
    };
    joiner.run(chain, contradict, |joiner| passes(joiner) > before + 1);
}

#[test]
fn a_node_with_one_peer_comes_to_doubt_itself() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::with(&chain, 1, |config| config.packed = false);
    joiner.finish(&chain);
    chain.change_every(10);
    contradict_until_it_doubts(&mut joiner, &chain);
    joiner.finish_with(&chain, |_| true);
}

/// How many peers are liars by the last that was said of them.
fn liars(joiner: &Joiner) -> usize {
    let verdicts = BTreeMap::from_iter(joiner.judged.iter().copied());
    verdicts.values().filter(|it| **it == Reputation::Liar).count()
}

#[test]
fn liars_who_agree_can_make_a_node_doubt_itself_but_stay_blamed() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::with(&chain, 3, |config| config.packed = false);
    joiner.finish(&chain);
    chain.change_every(10);
    contradict_until_it_doubts(&mut joiner, &chain);
    joiner.finish_with(&chain, |_| true);
    assert_eq!(liars(&joiner), 2);
}

/// Flips these `bits` in the hash of the first node at `depth` that a heal asks for.
fn flip(joiner: &mut Joiner, chain: &Chain, depth: usize, bits: B256) {
    let mut is_flipped = false;
    while !is_flipped {
        joiner.held_sketches = Some(Vec::new());
        joiner.run(chain, |_| true, |joiner| joiner.held_sketches.iter().flatten().count() > 0);
        for job in joiner.held_sketches.take().unwrap() {
            let Job::Sketch(sketch) = job else { unreachable!() };
            let mut sketches = sketch.run(&joiner.store().reader()).unwrap();
            let target = &mut sketches.targets[0];
            if target.path.depth() == depth && !is_flipped {
                target.node = (target.node.hash() ^ bits).into();
                is_flipped = true;
            }
            joiner.handle(Event::Sketched(sketches));
        }
    }
}

#[test]
fn no_peer_stays_blamed_for_a_true_answer_to_a_hash_that_was_wrong_in_our_memory() {
    for (peers, depth) in [(3, 0), (3, 1), (8, 2)] {
        let mut chain = Chain::new();
        let mut joiner = Joiner::with(&chain, peers, |config| config.packed = false);
        joiner.finish(&chain);
        chain.change_every(10);
        flip(&mut joiner, &chain, depth, B256::repeat_byte(0xff));
        joiner.finish_with(&chain, |_| true);
        assert!(joiner.has_judged(Reputation::Liar), "the wrong hash did no harm");
        assert_eq!(liars(&joiner), 0, "peers stay blamed");
    }
}

#[test]
fn no_peer_is_blamed_for_a_flipped_bit_of_ours_even_if_the_pivot_moves_at_once() {
    let passes = |joiner: &Joiner| joiner.engine.report().progress.heal_passes;
    for (packed, peers, depth) in [(false, 3, 0), (false, 1, 1), (true, 3, 0), (true, 8, 1)] {
        let mut chain = Chain::new();
        let mut joiner = Joiner::with(&chain, peers, |config| config.packed = packed);
        joiner.finish(&chain);
        chain.change_every(10);
        flip(&mut joiner, &chain, depth, B256::with_last_byte(1));
        let before = passes(&joiner);
        joiner.run(&chain, |_| true, |joiner| liars(joiner) > 0 || passes(joiner) > before);
        chain.change_every(10);
        chain.window = 2..=2;
        joiner.finish_with(&chain, |_| true);
        assert!(!joiner.has_judged(Reputation::Liar), "a peer was blamed");
    }
}

//! Peers that are silent, behind, wrong or too fast, and a node that is slow itself.

use std::time::Duration;

use larkspur_sync::Reputation;
use larkspur_trie::{Span, Tree};
use larkspur_wire::{Encoding, Request, Response};

use crate::chain::{Chain, Contents, GIANT, SMALL, hashed};
use crate::joiner::{ENCODINGS, Exchange, Joiner, REQUEST_BYTES, TURN};

/// Long enough for every timeout to pass many times, and any back-off to reach its longest.
const LONG: Duration = Duration::from_secs(240);

/// Finishes with an only peer that has begun to behave, and asserts that it was soon asked again.
fn assert_recovers(joiner: &mut Joiner, chain: &Chain) {
    let start = joiner.now;
    joiner.finish_with(chain, |_| true);
    assert!(joiner.now - start < Duration::from_secs(40), "{:?}", joiner.now - start);
}

#[test]
fn a_peer_that_timed_out_comes_back_into_use() {
    let chain = Chain::new();
    let mut joiner = Joiner::with(&chain, 1, |_| {});
    joiner.run_for(&chain, LONG, |_| false);
    assert!(joiner.has_judged(Reputation::Useless) && !joiner.has_judged(Reputation::Liar));
    assert_recovers(&mut joiner, &chain);
    assert_eq!(joiner.judged.last(), Some(&(0, Reputation::Useful)));
}

#[test]
fn the_request_of_a_peer_that_is_silent_or_has_gone_is_asked_of_another() {
    let chain = Chain::new();
    let mut joiner = Joiner::with(&chain, 3, |_| {});
    joiner.run(&chain, |exchange| exchange.peer == 0, |joiner| joiner.withheld.len() == 2);
    joiner.disconnect(2);
    joiner.finish_with(&chain, |exchange| exchange.peer == 0);
    assert!(joiner.now < Duration::from_secs(10), "it waited for a timeout");
}

#[test]
fn the_only_peer_is_not_punished_for_good_however_long_it_refused_or_lied() {
    let refuse: fn(&mut Exchange) =
        |exchange| exchange.response = Response::refusal(&exchange.request);
    let lie: fn(&mut Exchange) =
        |exchange| exchange.response = Response::TrieNodes(vec![[1].into()]);
    let chain = Chain::new();
    for (misbehave, reputation) in [(refuse, Reputation::Useless), (lie, Reputation::Liar)] {
        let mut joiner = Joiner::with(&chain, 1, |_| {});
        joiner.run_for(&chain, LONG, |exchange| {
            misbehave(exchange);
            true
        });
        assert!(joiner.has_judged(reputation));
        assert_recovers(&mut joiner, &chain);
    }
}

#[test]
fn a_peer_that_cuts_every_range_short_is_asked_again_at_once_unless_another_does_better() {
    let more = (1000..9000).map(|number| (hashed(number), Contents::default()));
    let chain = Chain::with(|state| state.extend(more));
    let join = |peers| {
        let mut joiner = Joiner::with(&chain, peers, |config| config.max_request_bytes = 16_000);
        joiner.finish_with(&chain, |exchange| {
            if exchange.peer == 0 {
                let mut request = exchange.request.clone();
                request.limit(2_000);
                exchange.response = chain.answer(&request, exchange.encoding);
            }
            true
        });
        assert!(!joiner.has_judged(Reputation::Liar));
        let short_answers = joiner.answered.iter().filter(|it| it.peer == 0).count();
        (short_answers as f64, joiner.now.div_duration_f64(TURN))
    };
    let (short_answers, turns) = join(1);
    assert!(short_answers > turns / 2.0, "{short_answers} answers in {turns} turns");
    let (beside_another, _) = join(2);
    assert!(beside_another < short_answers / 10.0, "{beside_another} of {short_answers} answers");
}

#[test]
fn a_peer_that_is_a_block_behind_or_has_just_dropped_our_root_is_no_liar() {
    for other in [0, 1] {
        let mut chain = Chain::new();
        chain.change_every(10);
        let mut joiner = Joiner::new(&chain, Encoding::Packed);
        joiner.claims.extend([(0, 0..=0), (1, 1..=1)]);
        joiner.run(&chain, |_| true, |joiner| joiner.stored(Tree::Accounts) > 50);
        chain.change_every(10);
        joiner.run_for(&chain, Duration::from_secs(5), |_| true);
        assert!(joiner.answered.iter().any(|exchange| exchange.response.is_refusal()));

        joiner.claims.clear();
        joiner.disconnect(other);
        joiner.finish(&chain);
    }
}

#[test]
fn a_pivot_that_the_only_honest_peer_never_reaches_is_given_up() {
    let mut chain = Chain::new();
    chain.change_every(10);
    chain.window = 0..=0;
    let mut joiner = Joiner::with(&chain, 1, |_| {});
    joiner.claims.insert(0, 1..=1);
    joiner.run(&chain, |_| true, |joiner| !joiner.answered.is_empty());
    joiner.connect(1);
    joiner.finish(&chain);
}

/// Asserts that the first answer that `spoil` changes gets its peer called a liar, and that the
/// join still ends.
fn assert_survives(spoil: impl Fn(&mut Exchange) -> bool) {
    let chain = Chain::new();
    let (mut joiner, mut liar) = (Joiner::new(&chain, Encoding::Snap), None);
    joiner.finish_with(&chain, |exchange| {
        liar = liar.or_else(|| spoil(exchange).then_some(exchange.peer));
        true
    });
    let accused = joiner.judged.iter().filter(|(_, reputation)| *reputation == Reputation::Liar);
    assert!(accused.map(|(peer, _)| *peer).eq([liar.unwrap()]));
}

#[test]
fn a_proof_that_cannot_be_decoded_does_not_strand_its_range() {
    for giant in [false, true] {
        for nodes in [1, 1000] {
            assert_survives(|exchange| {
                let chosen = if giant {
                    exchange.is_storage_of(GIANT)
                } else {
                    exchange.is_accounts_with(SMALL)
                };
                match &mut exchange.response {
                    Response::AccountRange { proof, .. }
                    | Response::StorageRanges { proof, .. }
                        if chosen && !proof.is_empty() =>
                    {
                        *proof = vec![[0xff; 40].into(); nodes];
                        true
                    }
                    _ => false,
                }
            });
        }
    }
}

#[test]
fn surplus_lists_and_codes_are_refused() {
    assert_survives(|exchange| {
        let Response::StorageRanges { counts, .. } = &mut exchange.response else { return false };
        counts.extend([0; 100]);
        true
    });
    assert_survives(|exchange| {
        let Response::ByteCodes(codes) = &mut exchange.response else { return false };
        codes.push([0x60].into());
        true
    });
}

#[test]
fn a_reply_under_the_id_of_another_peers_request_neither_answers_it_nor_blames_that_peer() {
    let chain = Chain::new();
    let mut joiner = Joiner::new(&chain, Encoding::Packed);
    joiner.run(&chain, |exchange| exchange.peer == 1, |joiner| !joiner.withheld.is_empty());
    let response = Response::TrieNodes(vec![[1].into()]);
    joiner.deliver(Exchange { peer: 1, response, ..joiner.withheld[0].clone() });
    joiner.deliver_withheld();
    joiner.finish_with(&chain, |_| true);
    assert!(
        joiner.judged.contains(&(1, Reputation::Liar))
            && !joiner.judged.contains(&(0, Reputation::Liar))
    );
}

#[test]
fn fast_peers_and_a_stalled_disk_grow_no_queue_and_make_no_peer_look_slow() {
    const CHECKPOINT_BYTES: usize = 5 * REQUEST_BYTES;
    let chain = Chain::new();
    let mut joiner = Joiner::with(&chain, 8, |config| config.checkpoint_bytes = CHECKPOINT_BYTES);
    joiner.disk_stalled = true;
    joiner.run_for(&chain, Duration::from_secs(10), |_| true);
    let received = joiner.received();
    joiner.run_for(&chain, LONG, |_| true);
    assert_eq!(joiner.received(), received);
    assert!(
        (1..=CHECKPOINT_BYTES as u64).contains(&joiner.engine.report().progress.verified_bytes)
    );
    assert!(!joiner.has_judged(Reputation::Useless));
    joiner.disk_stalled = false;
    joiner.finish(&chain);
}

#[test]
fn a_short_reply_counts_for_all_that_it_would_unpack_to() {
    // The first must wait for room, like any reply. The others are more than may be sent at all.
    for (unpacked_bytes, is_dropped_unread) in
        [(102_000, false), (120_000, true), (2_000_000, true)]
    {
        let chain = Chain::new();
        let mut joiner = Joiner::with(&chain, 2, |config| config.checkpoint_bytes = 100_000);
        joiner.disk_stalled = true;
        joiner.run_for(&chain, Duration::from_secs(1), |exchange| exchange.peer == 1);
        let response = Response::ByteCodes(vec![vec![0; unpacked_bytes].into()]);
        joiner.deliver(Exchange { response, ..joiner.withheld[0].clone() });
        joiner.run_for(&chain, Duration::from_secs(1), |_| true);
        assert_eq!(joiner.has_judged(Reputation::Liar), is_dropped_unread);
        joiner.disk_stalled = false;
        joiner.finish_with(&chain, |_| true);
        assert!(joiner.has_judged(Reputation::Liar));
    }
}

#[test]
fn our_own_pause_is_held_against_no_peer() {
    let chain = Chain::new();
    let mut joiner = Joiner::new(&chain, Encoding::Packed);
    joiner.run(&chain, |_| true, |joiner| joiner.stored(Tree::Accounts) > 50);
    joiner.now += LONG;
    joiner.turn(&chain, |_| false);
    joiner.deliver_withheld();
    joiner.finish(&chain);
    assert!(!joiner.has_judged(Reputation::Useless));
}

#[test]
fn a_peer_that_drops_our_root_under_a_full_pipeline_has_failed_once_and_not_once_a_request() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::with(&chain, 1, |_| {});
    joiner.run(&chain, |_| true, |joiner| joiner.stored(Tree::Storage(GIANT)) > 300);
    chain.change_every(100);
    joiner.turn(&chain, |_| true);
    assert!(joiner.answered.iter().filter(|exchange| exchange.response.is_refusal()).count() > 4);

    joiner.answered.clear();
    joiner.run_for(&chain, Duration::from_millis(500), |_| true);
    assert!(joiner.received() > 0 && !joiner.has_judged(Reputation::Useless));
}

#[test]
fn a_true_range_that_runs_on_past_its_span_is_refused() {
    let chain = Chain::new();
    assert_survives(|exchange| {
        let Request::GetAccountRange { root, span, .. } = exchange.request else { return false };
        let span = Span { first: span.first, ..Span::ALL };
        let longer =
            Request::GetAccountRange { root, span, bytes: REQUEST_BYTES as u64 * 4, known: 0 };
        exchange.response = chain.answer(&longer, exchange.encoding);
        true
    });
}

#[test]
fn a_proof_that_is_padded_with_true_nodes_is_refused() {
    for giant in [false, true] {
        assert_survives(|exchange| {
            let chosen = exchange.is_storage_of(GIANT) == giant;
            match &mut exchange.response {
                Response::AccountRange { proof, .. } | Response::StorageRanges { proof, .. }
                    if chosen && !proof.is_empty() =>
                {
                    *proof = proof.iter().cycle().take(proof.len() * 4).cloned().collect();
                    true
                }
                _ => false,
            }
        });
    }
}

/// The size of the proofs in a join by lark/1, whose peers may take no notice of what we have.
fn proof_bytes_of_a_join(peers_send_whole_proofs: bool) -> usize {
    let chain = Chain::new();
    let (mut joiner, mut bytes) = (Joiner::with(&chain, 2, |_| {}), 0);
    joiner.finish_with(&chain, |exchange| {
        if let Request::GetAccountRange { known, .. } | Request::GetStorageRanges { known, .. } =
            &mut exchange.request
            && peers_send_whole_proofs
        {
            *known = 0;
            exchange.response = chain.answer(&exchange.request, exchange.encoding);
        }
        if let Response::AccountRange { proof, .. } | Response::StorageRanges { proof, .. } =
            &exchange.response
        {
            bytes += proof.iter().map(|node| node.len()).sum::<usize>();
        }
        true
    });
    assert!(!joiner.has_judged(Reputation::Liar));
    bytes
}

#[test]
fn a_proof_may_leave_out_the_nodes_that_we_have_and_need_not() {
    let [short, whole] = [false, true].map(proof_bytes_of_a_join);
    assert!(short * 10 < whole * 9, "{short} and {whole}");
}

/// Whether the only peer, which speaks snap/1 alone, is called a liar if the last slot is missing from
/// its first `count` answers with whole trees.
fn is_liar_after_cutting(count: usize) -> bool {
    let chain = Chain::new();
    let mut joiner = Joiner::with(&chain, 1, |_| {});
    joiner.claims.insert(0, 1..=1);
    joiner.connect_snap(1);
    let mut left = count;
    joiner.finish_with(&chain, |exchange| {
        if let Response::StorageRanges { slots, counts, proof } = &mut exchange.response
            && proof.is_empty()
            && left > 0
        {
            left -= 1;
            slots.truncate(slots.len() - 1);
            *counts.last_mut().unwrap() -= 1;
        }
        true
    });
    assert_eq!(left, 0);
    joiner.has_judged(Reputation::Liar)
}

#[test]
fn a_snap_peer_that_cuts_storage_short_without_a_proof_is_a_liar_only_if_it_keeps_doing_so() {
    assert_eq!([1, 20].map(is_liar_after_cutting), [false, true]);
}

#[test]
fn a_peer_whose_answers_to_a_heal_are_always_short_is_asked_for_less_and_not_rested() {
    for encoding in ENCODINGS {
        let mut chain = Chain::with(|state| {
            state.extend((1_000..1_200).map(|number| (hashed(number), Contents::contract(3))));
        });
        let mut joiner = Joiner::with(&chain, 1, |config| {
            config.packed = encoding == Encoding::Packed;
            config.max_request_bytes = usize::MAX;
        });
        joiner.finish(&chain);
        chain.change(|state| {
            for number in 1_000..1_200 {
                state.get_mut(&hashed(number)).unwrap().slots.insert(hashed(1), 7);
            }
        });
        let began = joiner.now;
        joiner.finish_with(&chain, |exchange| {
            if let Response::TrieDiffs(items) | Response::TrieNodes(items) = &mut exchange.response
            {
                items.truncate(20);
            }
            true
        });
        assert!(!joiner.has_judged(Reputation::Useless), "after {:?}", joiner.now - began);
    }
}

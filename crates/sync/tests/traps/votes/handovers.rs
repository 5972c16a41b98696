//! Two headers for one number halt a node if either is a handover.

use larkspur_wire::{Request, Response};

use super::*;

/// Block 2 as a handover to the same validator.
fn handover_at(timestamp_ms: u64, chain: &Chain) -> TrustedHeader {
    let header = Header { timestamp_ms, ..*chain.headers[2] };
    let heirs = vec![address_of(&chain.validator)];
    let signed = SignedHeader::unsigned(header, heirs).signed_by(&[chain.validator]);
    TrustedHeader::of_own_disk(signed.clone(), signed.header.hash())
}

#[test]
fn a_rival_halts_the_node_if_either_header_is_a_handover_whether_it_is_submitted_or_shown() {
    for is_submitted in [false, true] {
        for (ours, rival) in [(0, 1), (1, 0), (1, 2), (0, 3)] {
            let (mut joiner, chain) = with_a_trust_period();
            let handovers = [900_000, 900_001, 1_000].map(|ms| handover_at(ms, &chain));
            let headers = [&chain.headers[2..3], &handovers].concat();
            submit(&mut joiner, &chain, headers[ours].clone()).unwrap();
            if is_submitted {
                let refusal = Rejection::Equivocation(headers[ours].hash());
                assert_eq!(submit(&mut joiner, &chain, headers[rival].clone()), Err(refusal));
            } else {
                hear_of(&mut joiner, &chain, &headers[rival]);
            }
            assert!(joiner.is_halted(), "{ours} and {rival}");
            assert_eq!(
                (joiner.store().head().as_ref(), joiner.synced_at()),
                (Some(&headers[ours]), None)
            );
        }
    }
}

#[test]
fn a_rival_handover_from_the_future_halts_the_node_only_once_its_date_has_come() {
    let (mut joiner, chain) = with_a_trust_period();
    let early = handover_at(1_900_000, &chain);
    for number in [2, 3] {
        submit_real(&mut joiner, &chain, number).unwrap();
        hear_of(&mut joiner, &chain, &early);
        assert!(submit(&mut joiner, &chain, early.clone()).is_err());
    }
    assert_eq!(joiner.synced_at().as_ref(), Some(&chain.headers[3]));
    joiner.unix_ms = 1_900_000;
    hear_of(&mut joiner, &chain, &early);
    assert!(joiner.is_halted());
    assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[3]));
}

#[test]
fn a_rival_handover_from_the_future_halts_nothing_when_it_is_fetched_for_its_child() {
    let (mut joiner, chain) = with_a_trust_period();
    (2..=3).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    let early = handover_at(1_900_000, &chain);
    let child = SignedHeader::sign(early.child(1_900_001, early.root, &[]), &[chain.validator]);
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![child]));
    let mut fetches = 0;
    joiner.run_for(&chain, Duration::from_secs(2), |exchange| {
        if matches!(exchange.request, Request::GetHandovers { .. }) {
            exchange.response = Response::Handovers(vec![early.signed().clone()]);
            fetches += 1;
        }
        true
    });
    assert_eq!((fetches, joiner.is_halted()), (1, false));
}

#[test]
fn a_handover_with_a_wrong_root_is_refused_and_halts_nothing_by_itself() {
    let (mut joiner, chain) = with_a_trust_period();
    let wrong = Header { root: B256::repeat_byte(1), ..*chain.headers[2] };
    let signed = SignedHeader::unsigned(wrong, vec![address_of(&chain.validator)])
        .signed_by(&[chain.validator]);
    let wrong = TrustedHeader::of_own_disk(signed.clone(), signed.header.hash());
    assert_eq!(submit(&mut joiner, &chain, wrong), Err(Rejection::WrongRoot));
    (2..=4).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
}

#[test]
fn a_block_that_is_dated_a_trust_period_too_early_ends_no_trust() {
    for is_submitted in [true, false] {
        let (mut joiner, mut chain) = with_a_trust_period();
        date(&mut chain, &[900_000, 0, 1_000_000_000]);
        joiner.unix_ms = 1_000_000_000;
        for number in [2, 3] {
            match is_submitted {
                true => submit_real(&mut joiner, &chain, number).unwrap(),
                false => follow(&mut joiner, &chain, number),
            }
            joiner.crash_with_its_history();
            joiner.turn(&chain, |_| false);
            assert_eq!(joiner.engine.chain().distrust(joiner.unix_ms), None);
        }
        assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[3]));
    }
}

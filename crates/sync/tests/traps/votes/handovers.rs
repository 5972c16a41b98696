//! A handover that is not in the chain should halt nobody.

use super::*;

#[test]
fn a_refused_handover_that_is_sent_again_halts_nothing() {
    for has_wrong_root in [false, true] {
        let (mut joiner, mut chain) = left_behind();
        chain.network.trust_period = Some(Duration::from_secs(1_000_000));
        joiner.config.network = chain.network.clone().into();
        date(&mut chain, &[900_000; 4]);
        joiner.unix_ms = 900_000;
        joiner.crash();
        submit_real(&mut joiner, &chain, 1).unwrap();
        let stray = if has_wrong_root {
            Header { root: B256::repeat_byte(1), ..*chain.headers[2] }
        } else {
            Header { timestamp_ms: 1_000, ..*chain.headers[2] }
        };
        let heirs = vec![address_of(&SecretKey::from_secret_bytes([9; 32]).unwrap())];
        let signed = SignedHeader::sign_handover(stray, heirs, &[chain.validator]);
        let stray = TrustedHeader::of_own_disk(signed.clone(), signed.header.hash());
        for number in 2..=4 {
            let expected = match number {
                2 if has_wrong_root => Rejection::WrongRoot,
                2 => Rejection::ImpossibleTime,
                _ => Rejection::Equivocation(chain.headers[2].hash()),
            };
            assert_eq!(submit(&mut joiner, &chain, stray.clone()), Err(expected));
            assert_eq!(submit_real(&mut joiner, &chain, number), Ok(()));
        }
        assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
    }
}

/// Block 2 as a handover to the same validator.
fn handover_at(timestamp_ms: u64, chain: &Chain) -> TrustedHeader {
    let header = Header { timestamp_ms, ..*chain.headers[2] };
    let heirs = vec![address_of(&chain.validator)];
    let signed = SignedHeader::sign_handover(header, heirs, &[chain.validator]);
    TrustedHeader::of_own_disk(signed.clone(), signed.header.hash())
}

#[test]
fn a_handover_that_was_refused_as_early_halts_nothing_once_its_date_has_come() {
    let (mut joiner, chain) = with_a_trust_period();
    let early = [1_900_000, 1_900_001].map(|timestamp_ms| handover_at(timestamp_ms, &chain));
    for (unix_ms, refusal) in
        [(900_000, Rejection::ImpossibleTime), (1_400_000, Rejection::ImpossibleTime)]
    {
        joiner.unix_ms = unix_ms;
        for early in early.clone() {
            assert_eq!(submit(&mut joiner, &chain, early), Err(refusal));
        }
    }
    submit_real(&mut joiner, &chain, 2).unwrap();
    joiner.unix_ms = 1_900_000;
    for number in [3, 4] {
        for early in early.clone() {
            let refusal = Rejection::Equivocation(chain.headers[2].hash());
            assert_eq!(submit(&mut joiner, &chain, early), Err(refusal));
        }
        assert_eq!(submit_real(&mut joiner, &chain, number), Ok(()));
        joiner.crash();
    }
}

#[test]
fn a_draft_that_is_submitted_after_a_handover_of_its_number_halts_nothing() {
    let (mut joiner, chain) = with_a_trust_period();
    let handover = handover_at(900_000, &chain);
    submit(&mut joiner, &chain, handover.clone()).unwrap();
    for draft in [chain.headers[2].clone(), handover_at(900_001, &chain)] {
        assert_eq!(
            submit(&mut joiner, &chain, draft),
            Err(Rejection::Equivocation(handover.hash()))
        );
        assert_eq!(joiner.synced_at().as_ref(), Some(&handover));
    }
    assert_eq!(joiner.engine.chain().equivocations().count(), 2);
}

#[test]
fn a_misdated_handover_that_a_peer_shows_in_place_of_our_block_halts_nothing() {
    for timestamp_ms in [1_000, 1_900_000] {
        let (mut joiner, chain) = with_a_trust_period();
        submit_real(&mut joiner, &chain, 2).unwrap();
        hear_of(&mut joiner, &chain, &handover_at(timestamp_ms, &chain));
        assert_eq!(submit_real(&mut joiner, &chain, 3), Ok(()));
    }
}

#[test]
fn such_a_handover_is_a_second_history_once_its_heirs_have_signed() {
    let (mut joiner, chain) = with_a_trust_period();
    submit_real(&mut joiner, &chain, 2).unwrap();
    let stray = handover_at(1_000, &chain);
    let child = SignedHeader::sign(stray.child(900_000, stray.root, &[]), &[chain.validator]);
    meet(&mut joiner, &chain, &stray);
    joiner.gossip(5, &Gossip::Headers(vec![child]));
    joiner.run_for(&chain, A_WHILE, |exchange| {
        exchange.response = Response::Handovers(vec![stray.signed().clone()]);
        matches!(exchange.request, Request::GetHandovers { .. })
    });
    assert!(joiner.engine.chain().validators().equivocation().is_some());
}

/// Nothing tells it from a handover that was refused as early, and is sent again. That must halt nobody.
#[test]
fn known_issue_a_second_handover_that_is_only_submitted_stops_reads() {
    let (mut joiner, chain) = with_a_trust_period();
    let first = handover_at(900_000, &chain);
    submit(&mut joiner, &chain, first.clone()).unwrap();
    assert!(submit(&mut joiner, &chain, handover_at(900_001, &chain)).is_err());
    assert_eq!(joiner.synced_at(), Some(first));
    hear_of(&mut joiner, &chain, &handover_at(900_001, &chain));
    assert_eq!(joiner.synced_at(), None);
}

/// Nothing tells it from the proof that our own chain is a thief's.
#[test]
fn known_issue_a_stray_handover_that_a_peer_shows_once_its_date_has_come_halts_nothing() {
    let (mut joiner, chain) = with_a_trust_period();
    submit_real(&mut joiner, &chain, 2).unwrap();
    joiner.unix_ms = 1_900_000;
    let next = signed_again(&joiner, &chain, 3);
    submit(&mut joiner, &chain, next.clone()).unwrap();
    hear_of(&mut joiner, &chain, &handover_at(1_900_000, &chain));
    assert!(joiner.engine.chain().validators().equivocation().is_some());
    assert_eq!(joiner.store().head(), Some(next));
}

#[test]
fn a_draft_that_came_before_a_peer_was_heard_halts_nothing_though_it_or_the_real_block_is_a_handover()
 {
    for draft_is_handover in [false, true] {
        let (mut joiner, chain) = with_a_trust_period();
        joiner.config.named_peers = 1;
        come_back(&mut joiner, &chain);
        let mut pair = [chain.headers[2].clone(), handover_at(900_000, &chain)];
        if draft_is_handover {
            pair.reverse();
        }
        let [draft, real] = pair;
        assert!(submit_and_wait(&mut joiner, &chain, &draft).is_err());
        hear_of(&mut joiner, &chain, &real);
        assert!(submit_and_wait(&mut joiner, &chain, &draft).is_err());
        assert!(joiner.engine.chain().validators().equivocation().is_none());
        assert_eq!(submit(&mut joiner, &chain, real), Ok(()));
    }
}

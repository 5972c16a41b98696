//! Following handovers, and finding a second chain among them.

use super::*;

#[test]
fn a_header_is_trusted_once_every_handover_before_it_has_been_checked() {
    let chain = chain();
    for known in 0..2 {
        let refusal = history(network(), &chain[..known]).verify(chain[2].clone(), 60).unwrap_err();
        assert_eq!((refusal, refusal.is_lie()), (Untrusted::UnknownValidators(2), false));
    }
    let history = history(network(), &chain);
    assert!(history.handovers_from(1).iter().map(|it| it.signed()).eq(&chain[1..2]));
    assert!(history.handovers_from(u64::MAX).is_empty());
    let by_the_old_set = header(chain[1].header, 61, 2, None);
    assert_eq!(history.verify(by_the_old_set, 61), Err(Untrusted::BadSignature));
}

#[test]
fn validators_whose_period_has_ended_cannot_sign_another_history_and_are_forgotten() {
    let (chain, now_ms) = (chain(), 10 + PERIOD_MS);
    let mut history = history(network(), &chain);
    let equivocating = header(Header::default(), now_ms, 1, Some(9));
    for signed in [header(equivocating.header, now_ms + 1, 9, None), equivocating] {
        assert!(matches!(history.verify(signed, now_ms), Err(Untrusted::ExpiredValidators(_))));
    }
    take(&mut history, &header(chain[2].header, now_ms, 3, Some(4)), now_ms);
    assert_eq!([0, 1].map(|first| history.handovers_from(first).len()), [0, 2]);
    assert_eq!(restored(&history, network()).epoch().number, 3);
}

#[test]
fn two_histories_end_all_trust_in_whichever_order_they_come_until_a_newer_network_file() {
    let chain = chain();
    let [other_heir, stays_on] = [Some(9), None].map(|next| header(Header::default(), 20, 1, next));
    for equivocating in [other_heir, stays_on] {
        for pair in [[chain[0].clone(), equivocating.clone()], [equivocating, chain[0].clone()]] {
            let equivocated = restored(&history(network(), &pair), network());
            let Some(Distrust::Equivocated(Equivocation { first, second })) =
                equivocated.distrust(60)
            else {
                panic!("no equivocation is seen")
            };
            assert_eq!([first.signed(), second.signed()], pair.each_ref());
            assert!(equivocated.verify(chain[1].clone(), 60).is_err());

            let mut mended =
                restored(&equivocated, history(network(), &chain[..1]).current_network());
            chain[1..].iter().for_each(|signed| take(&mut mended, signed, 60));
            assert!(pair.iter().all(|old| mended.verify(old.clone(), 60).is_err()));
        }
    }
}

#[test]
fn a_header_from_before_a_handover_is_no_second_history() {
    let (chain, earlier) = (chain(), header(Header::default(), 9, 1, None));
    assert_eq!(
        history(network(), &[chain[0].clone(), earlier, chain[0].clone()]).distrust(60),
        None
    );
}

#[test]
fn without_a_trust_period_the_first_validators_are_trusted_for_ever_and_no_others_are() {
    let network = Network { trust_period: None, ..network() };
    assert_eq!(history(network.clone(), &[]).distrust(u64::MAX), None);
    let history = history(network, &chain()[..1]);
    assert_eq!(history.distrust(60), Some(Distrust::NoTrustPeriod));
    assert!(history.verify(chain()[1].clone(), 60).is_err());
}

#[test]
fn a_handover_below_the_latest_header_is_an_equivocation_whatever_else_was_seen() {
    let [early, late] = [18, 22].map(|number| header(Header::default(), number, 1, None));
    let handover = header(Header::default(), 20, 1, Some(2));
    for seen in [[early.clone(), late.clone()], [late, early]] {
        let mut history = history(network(), &seen);
        take(&mut history, &handover, 60);
        assert!(matches!(history.distrust(60), Some(Distrust::Equivocated(_))));
    }
}

//! Each set of validators signs for the next, and is trusted only for a while after it retires.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{
    Distrust, Equivocation, Header, Network, SecretKey, SignedHeader, TrustedHeader, Untrusted,
    ValidatorHistory, Verdict, address_of,
};

/// The trust period. In these tests header `n` is made at time `n`, and one key is a whole set.
const PERIOD_MS: u64 = 100;

const DRIFT: Duration = Duration::from_millis(8);

fn key(byte: u8) -> SecretKey {
    SecretKey::from_secret_bytes([byte; 32]).unwrap()
}

fn network() -> Network {
    let text = "id = 0\nroot_interval = '1ms'\nretained_roots = 8\ntrust_period = '100ms'";
    Network { validators: vec![address_of(&key(1))], ..Network::parse(text).unwrap() }
}

/// Header `number`, some time after `before`. With `next` it hands over to that key.
fn header(before: Header, number: u64, signer: u8, next: Option<u8>) -> SignedHeader {
    let header = Header { number, ..before.child(number, B256::ZERO, &[]) };
    let next = next.iter().map(|byte| address_of(&key(*byte))).collect();
    SignedHeader::sign_handover(header, next, &[key(signer)])
}

/// Key 1 hands over to key 2 at header 10, which hands over to key 3 at 50, which signs 60.
fn chain() -> [SignedHeader; 3] {
    let first = header(Header::default(), 10, 1, Some(2));
    let second = header(first.header, 50, 2, Some(3));
    let head = header(second.header, 60, 3, None);
    [first, second, head]
}

fn take(history: &mut ValidatorHistory, signed: &SignedHeader, now_ms: u64) {
    history.record(&history.verify(signed.clone(), now_ms).unwrap(), now_ms, DRIFT);
}

fn history(network: Network, headers: &[SignedHeader]) -> ValidatorHistory {
    let mut history = ValidatorHistory::new(Arc::new(network));
    headers.iter().for_each(|signed| take(&mut history, signed, 60));
    history
}

fn restored(history: &ValidatorHistory, network: Network) -> ValidatorHistory {
    ValidatorHistory::restore(Arc::new(network), &history.to_record()).unwrap().0
}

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
fn a_network_file_expires_unless_newer_headers_renew_the_trust() {
    let (chain, expired) = (chain(), Some(Distrust::Expired(Duration::from_millis(5))));
    let idle = history(network(), &[]);
    assert_eq!(
        (idle.distrust(PERIOD_MS - 1), idle.distrust(PERIOD_MS + 5)),
        (None, expired.clone())
    );
    assert_eq!(idle.verify(chain[0].clone(), PERIOD_MS), Err(Untrusted::ExpiredValidators(0)));

    let following = history(network(), &chain);
    let from_its_file = history(following.current_network(), &[]);
    for history in [restored(&following, network()), following, from_its_file] {
        assert!(history.verify(chain[2].clone(), 59 + PERIOD_MS).is_ok());
        assert_eq!(history.distrust(65 + PERIOD_MS), expired);
    }
}

#[test]
fn a_header_from_the_future_does_not_lengthen_the_trust() {
    for heir in [None, Some(2)] {
        let history = history(network(), &[header(Header::default(), 1_000_000, 1, heir)]);
        assert!(history.distrust(PERIOD_MS).is_some());
    }
}

#[test]
fn a_header_that_is_ahead_by_less_than_clocks_may_differ_is_trusted_from_now_and_not_from_its_time()
{
    let history = history(network(), &[header(Header::default(), 67, 1, None)]);
    assert!(history.distrust(59 + PERIOD_MS).is_none());
    assert!(history.distrust(60 + PERIOD_MS).is_some());
}

#[test]
fn a_clock_that_was_once_ahead_lengthens_no_trust() {
    for heir in [None, Some(2)] {
        let early = dated(&header(Header::default(), 10, 1, heir), 70);
        let mut known = history(network(), &[]);
        take(&mut known, &early, 70);
        let mut known = restored(&known, network());
        take(&mut known, &header(early.header, 11, heir.unwrap_or(1), None), 11);
        assert_eq!(known.current_network().epoch().timestamp_ms, 11);
        assert!(known.distrust(10 + PERIOD_MS).is_none());
        assert!(known.distrust(11 + PERIOD_MS).is_some());

        take(&mut known, &header(early.header, 90, heir.unwrap_or(1), None), 90);
        assert_eq!(known.oldest_trusted_epoch(11 + PERIOD_MS), Some(known.newest_epoch()));
    }
}

#[test]
fn a_clock_that_was_once_ahead_dates_no_network_file_in_the_future() {
    for heir in [None, Some(2)] {
        let early = dated(&header(Header::default(), 10, 1, heir), 70);
        let mut known = history(network(), &[]);
        take(&mut known, &early, 70);
        let next = header(early.header, 11, heir.unwrap_or(1), None);
        take(&mut known, &next, 11);
        let file = known.network_to_join_at(&known.verify(next, 11).unwrap(), 11);
        assert_eq!(file.epoch().timestamp_ms, 11);
    }
}

#[test]
fn a_clock_that_was_once_ahead_hides_no_second_chain() {
    let early = dated(&header(Header::default(), 10, 1, None), 70);
    let mut known = history(network(), &[]);
    take(&mut known, &early, 70);
    take(&mut known, &header(early.header, 11, 1, Some(2)), 11);
    take(&mut known, &header(early.header, 12, 1, None), 30);
    assert!(known.equivocation().is_some());
}

#[test]
fn a_clock_that_was_ahead_for_the_handover_itself_hides_no_second_chain_that_goes_on() {
    let mut known = history(network(), &[]);
    take(&mut known, &dated(&header(Header::default(), 10, 1, Some(2)), 70), 70);
    take(&mut known, &header(Header::default(), 30, 1, None), 30);
    assert!(known.equivocation().is_some());
}

#[test]
fn a_block_in_the_place_of_a_handover_is_a_second_chain_whatever_the_clock_says() {
    let mut known = history(network(), &[header(Header::default(), 60, 1, Some(2))]);
    take(&mut known, &dated(&header(Header::default(), 60, 1, None), 30), 30);
    assert!(known.equivocation().is_some());
}

#[test]
fn a_handover_that_was_dated_ahead_hides_no_second_chain_that_has_stopped() {
    let mut known = history(network(), &[]);
    take(&mut known, &dated(&header(Header::default(), 10, 1, Some(2)), 70), 70);
    take(&mut known, &header(Header::default(), 12, 1, None), 30);
    assert!(known.equivocation().is_some());
}

#[test]
fn trust_counts_from_the_date_of_the_highest_header_and_no_lower_one_changes_that() {
    let last = header(Header::default(), 60, 1, None);
    let mut known = history(network(), std::slice::from_ref(&last));
    take(&mut known, &dated(&header(last.header, 61, 1, None), 11), 11);
    take(&mut known, &last, 60);
    assert!(known.distrust(10 + PERIOD_MS).is_none() && known.distrust(11 + PERIOD_MS).is_some());
    take(&mut known, &header(last.header, 62, 1, None), 62);
    assert!(known.distrust(61 + PERIOD_MS).is_none());
}

#[test]
fn a_clock_that_is_behind_and_an_old_header_shorten_no_trust() {
    let mut known = history(network(), &[header(Header::default(), 60, 1, None)]);
    take(&mut known, &header(Header::default(), 11, 1, None), 11);
    assert!(known.distrust(59 + PERIOD_MS).is_none());
}

/// The same header with another time, signed by key 1.
fn dated(signed: &SignedHeader, timestamp_ms: u64) -> SignedHeader {
    let header = Header { timestamp_ms, ..signed.header };
    SignedHeader::sign_handover(header, signed.next_validators.clone(), &[key(1)])
}

#[test]
fn a_header_above_a_handover_is_a_second_history_whichever_comes_first_unless_it_is_from_the_future()
 {
    let handover = header(Header::default(), 50, 1, Some(2));
    for timestamp_ms in [0, u64::MAX] {
        let stray = dated(&header(Header::default(), 5_000, 1, None), timestamp_ms);
        for pair in [[stray.clone(), handover.clone()], [handover.clone(), stray]] {
            let history = history(network(), &pair);
            assert_eq!(history.distrust(60).is_some(), timestamp_ms == 0);
            assert_eq!(history.equivocation().is_some(), timestamp_ms == 0);
        }
    }
}

#[test]
fn a_set_that_misdates_its_handover_is_trusted_for_one_period_after_it_was_last_seen() {
    let last = header(Header::default(), 40, 1, None);
    for timestamp_ms in [0, u64::MAX] {
        let handover = dated(&header(last.header, 50, 1, Some(2)), timestamp_ms);
        let mut history = history(network(), &[last.clone(), handover.clone()]);
        take(&mut history, &header(handover.header, 120, 2, Some(3)), 120);
        let history = restored(&history, network());
        assert_eq!(history.handovers_from(0).len(), 2, "joiners still need it");
        assert!(history.verify(last.clone(), 39 + PERIOD_MS).is_ok());
        let late = history.verify(last.clone(), 40 + PERIOD_MS);
        assert_eq!(late, Err(Untrusted::ExpiredValidators(0)));
    }
}

#[test]
fn a_fresh_header_from_before_a_misdated_handover_renews_the_trust_whichever_comes_first() {
    let seen = header(Header::default(), 40, 1, None);
    let last = header(seen.header, 45, 1, None);
    let handover = dated(&header(last.header, 46, 1, Some(2)), 0);
    for headers in [[&seen, &last, &handover], [&seen, &handover, &last]] {
        let mut history = history(network(), &[]);
        headers.into_iter().for_each(|signed| take(&mut history, signed, 46));
        assert_eq!(history.distrust(44 + PERIOD_MS), None);
        // A set that retired longer ago renews nothing.
        take(&mut history, &dated(&last, 90), 90);
        assert_eq!(history.distrust(45 + PERIOD_MS), Some(Distrust::Expired(Duration::ZERO)));
    }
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
fn a_network_file_that_shows_its_validators_still_in_office_overrules_a_recorded_handover() {
    let file = history(network(), &[header(Header::default(), 20, 1, None)]).current_network();
    let mut recorded = history(network(), &chain());
    assert_eq!(restored(&recorded, file.clone()).epoch().number, 0);
    // Also once that handover is too old to be kept.
    take(&mut recorded, &header(chain()[2].header, 120, 3, Some(4)), 120);
    assert_eq!(restored(&recorded, file).epoch().number, 0);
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
fn the_handovers_of_a_network_that_was_reset_are_not_restored() {
    let genesis = Some(larkspur_chain::Genesis::new(0, 0, B256::repeat_byte(1)));
    let reset = restored(&history(network(), &chain()), Network { genesis, ..network() });
    assert_eq!(reset.epoch().number, 0);
}

#[test]
fn only_headers_of_the_files_epoch_or_of_later_ones_that_it_leads_to_follow_from_it() {
    let chain = chain();
    let recorded = history(network(), &chain);
    assert!(chain.iter().all(|signed| recorded.follows_from_file(&signed.header)));
    let other_handover = header(Header::default(), 10, 1, Some(9));
    assert!(!recorded.follows_from_file(&header(other_handover.header, 11, 9, None).header));

    let under_a_newer_file = restored(&recorded, history(network(), &chain[..1]).current_network());
    let follow = chain.map(|signed| under_a_newer_file.follows_from_file(&signed.header));
    assert_eq!(follow, [false, true, true]);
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

#[test]
fn a_file_that_names_other_validators_for_the_oldest_recorded_epoch_overrules_the_record() {
    let other = Network { validators: vec![address_of(&key(9))], ..network() };
    let history = restored(&history(network(), &chain()), other);
    assert_eq!(history.newest_epoch(), 0);
    assert!(history.verify(chain()[0].clone(), 60).is_err());
}

/// `signed` as a store gives it back, whoever has signed it.
fn on_disk(signed: &SignedHeader, signer: u8) -> TrustedHeader {
    let Header { epoch: number, handover, .. } = signed.header;
    let epoch =
        Some(larkspur_chain::Epoch { number, handover, timestamp_ms: 0, restarted_from: None });
    let file = Network { validators: vec![address_of(&key(signer))], epoch, ..network() };
    file.trust(signed.clone()).unwrap()
}

#[test]
fn a_header_on_disk_is_vouched_for_once_the_handovers_before_it_are_known() {
    let chain = chain();
    let head = on_disk(&chain[2], 3);
    let verdicts = [0, 1, 2].map(|known| history(network(), &chain[..known]).verdict(&head));
    assert_eq!(verdicts, [Verdict::Unknown, Verdict::Unknown, Verdict::Vouched]);
    assert_eq!(history(network(), &chain).verdict(&on_disk(&chain[0], 1)), Verdict::Vouched);
    assert_eq!(history(network().without_validators(), &[]).verdict(&head), Verdict::Unknown);
}

#[test]
fn a_header_on_disk_is_contradicted_by_other_keys_another_handover_or_the_end_of_its_epoch() {
    let known = history(network(), &chain());
    let other_handover = header(Header::default(), 10, 1, Some(9));
    for (signed, signer) in [
        (header(Header::default(), 5, 9, None), 9),
        (header(Header::default(), 11, 1, None), 1),
        (header(other_handover.header, 11, 2, None), 2),
        (other_handover, 1),
    ] {
        assert_eq!(known.verdict(&on_disk(&signed, signer)), Verdict::Contradicted);
    }
    let other_network = history(Network { id: 1, ..network() }, &[]);
    assert_eq!(other_network.verdict(&on_disk(&chain()[0], 1)), Verdict::Contradicted);
}

#[test]
fn a_restarted_network_vouches_for_no_earlier_header_but_the_one_that_it_goes_on_from() {
    let [before, last, after] = [4, 5, 6].map(|number| header(Header::default(), number, 1, None));
    let restarted = history(network().restarted(&last.header, network().validators, 60), &[]);
    let verdicts = [before, last, after].map(|signed| restarted.verdict(&on_disk(&signed, 1)));
    assert_eq!(verdicts, [Verdict::Unknown, Verdict::Vouched, Verdict::Unknown]);
}

#[test]
fn a_restart_gives_up_the_blocks_of_an_earlier_restart_and_never_those_of_a_later_one() {
    let restart = |file: Network, last: &Header, now_ms| {
        let file = file.restarted(last, network().validators, now_ms);
        let first = file.child(last, now_ms + 1, B256::ZERO, &[]);
        (file, on_disk(&SignedHeader::sign(first, &[key(1)]), 1))
    };
    let last = header(Header::default(), 5, 1, None).header;
    let (earlier, of_earlier) = restart(network(), &last, 20);
    // The second restart goes on from the first one's block, or is from the same block as the first.
    for (later, of_later) in
        [restart(earlier.clone(), &of_earlier, 40), restart(network(), &last, 40)]
    {
        let put_back = restored(&history(later.clone(), &[]), earlier.clone());
        assert!(!put_back.is_before_restart(&of_later));
    }
    let (later, _) = restart(network(), &last, 40);
    assert!(restored(&history(earlier, &[]), later).is_before_restart(&of_earlier));
}

#[test]
fn the_unsigned_first_header_is_vouched_for_if_the_genesis_names_its_root() {
    let genesis = larkspur_chain::Genesis::new(0, 0, B256::repeat_byte(1));
    let history = history(Network { genesis: Some(genesis), ..network() }, &[]);
    let verdicts = [1, 2].map(|byte| {
        let root = B256::repeat_byte(byte);
        let header = Header { genesis: genesis.hash, root, ..Header::default() };
        history.verdict(&TrustedHeader::vouched(header, header.hash()))
    });
    assert_eq!(verdicts, [Verdict::Vouched, Verdict::Unknown]);
}

/// Somebody else's file for the same genesis, which names key 9 for a later epoch.
fn wrong_file(timestamp_ms: u64) -> Network {
    network().restarted(&Header::default(), vec![address_of(&key(9))], timestamp_ms)
}

#[test]
fn a_history_from_a_wrong_file_counts_under_no_other_and_its_headers_are_contradicted() {
    let wrong = wrong_file(20);
    let forged =
        SignedHeader::sign(wrong.child(&Header::default(), 30, B256::ZERO, &[]), &[key(9)]);
    let mut known = history(wrong, std::slice::from_ref(&forged));
    for is_first_run in [true, false] {
        let has_set_aside;
        (known, has_set_aside) =
            ValidatorHistory::restore(Arc::new(network()), &known.to_record()).unwrap();
        assert_eq!(has_set_aside, is_first_run);
        assert_eq!(known.current_network().validators, network().validators);
        assert!(known.verify(forged.clone(), 60).is_err());
        // It could be a later file of this chain, until the first validators are seen after its time.
        let mut later = known.clone();
        for (time, verdict) in [(19, Verdict::Unknown), (21, Verdict::Contradicted)] {
            later.record(&on_disk(&header(Header::default(), time, 1, None), 1), 60, DRIFT);
            assert_eq!(later.verdict(&on_disk(&forged, 9)), verdict);
        }
    }
}

#[test]
fn a_history_counts_under_any_file_of_its_own_past_and_under_no_lookalike() {
    let mut known = history(network(), &[]);
    let (mut last, mut files) = (Header::default(), Vec::new());
    for signer in 1..9 {
        let now_ms = 60 * u64::from(signer);
        let handover = header(last, now_ms, signer, Some(signer + 1));
        take(&mut known, &handover, now_ms);
        last = handover.header;
        files.push(known.current_network());
    }
    assert!(known.handovers_from(1).len() < 7);
    for file in files {
        assert_eq!(restored(&known, file.clone()).newest_epoch(), 8);
        let lookalike = Network { validators: vec![address_of(&key(20))], ..file.clone() };
        assert_eq!(
            restored(&known, lookalike).current_network().validators,
            [address_of(&key(20))]
        );
    }
}

#[test]
fn wrong_files_cost_no_handover_once_the_right_one_is_put_back() {
    let mut known = history(network(), &chain());
    for number in 1..20 {
        let last = Header { number, ..Header::default() };
        known = restored(&known, network().restarted(&last, vec![address_of(&key(9))], 60));
    }
    assert_eq!(restored(&known, network()).handovers_from(0).len(), 2);
}

#[test]
fn a_file_from_a_thief_of_retired_keys_is_undone_though_its_history_is_the_longer_one() {
    let real = history(network(), &chain()[..1]);
    let file = history(network(), &[header(Header::default(), 20, 1, None)]).current_network();
    let mut fooled = restored(&real, file);
    let stolen = header(Header::default(), 21, 1, Some(8));
    take(&mut fooled, &stolen, 60);
    take(&mut fooled, &header(stolen.header, 22, 8, Some(9)), 60);
    assert_eq!(restored(&fooled, network()).epoch(), real.epoch());
}

#[test]
fn a_history_that_was_set_aside_counts_again_once_handovers_prove_its_descent() {
    let chain = chain();
    let later_file = history(network(), &chain[..1]).current_network();
    let mut known = restored(&history(later_file, &chain[1..]), network());
    assert_eq!(known.newest_epoch(), 0);
    take(&mut known, &chain[0], 60);
    assert_eq!(known.verdict(&on_disk(&chain[2], 3)), Verdict::Vouched);
}

#[test]
fn a_header_that_is_dated_a_little_ahead_does_not_contradict_the_file_from_after_its_epoch() {
    let chain = chain();
    let later_file = history(network(), &chain[..1]).current_network();
    let known = restored(&history(later_file, &chain[1..]), network());
    for (time_ms, verdict) in [(18, Verdict::Unknown), (19, Verdict::Contradicted)] {
        let mut known = known.clone();
        take(&mut known, &dated(&header(Header::default(), 9, 1, None), time_ms), 60);
        assert_eq!(known.verdict(&on_disk(&chain[2], 3)), verdict);
    }
}

#[test]
fn the_time_of_a_network_file_renews_the_trust_only_while_it_is_the_file() {
    let epoch = Some(larkspur_chain::Epoch { timestamp_ms: 90, ..Default::default() });
    let renewed = history(Network { epoch, ..network() }, &[]);
    assert_eq!(renewed.distrust(PERIOD_MS), None);
    assert!(restored(&renewed, network()).distrust(PERIOD_MS).is_some());
}

#[test]
fn a_later_file_of_the_same_epoch_does_not_end_the_proof_of_two_chains() {
    let stays_on = header(Header::default(), 20, 1, None);
    let equivocated = history(network(), &[chain()[0].clone(), stays_on.clone()]);
    let of_the_false_chain = history(network(), &[stays_on]).current_network();
    assert!(restored(&equivocated, of_the_false_chain).equivocation().is_some());
}

#[test]
fn a_clock_that_is_ahead_makes_a_node_forget_no_handover() {
    let (chain, ahead_ms) = (chain(), 10 + PERIOD_MS);
    let mut known = history(network(), &chain);
    take(&mut known, &header(chain[2].header, 61, 3, Some(4)), ahead_ms);
    assert_eq!(known.handovers_from(0).len(), 3);
}

#[test]
fn the_header_on_disk_renews_the_trust_only_if_it_is_vouched_for_and_not_from_the_future() {
    for (signer, now_ms, is_renewed) in [(1, 110, true), (9, 110, false), (1, 30, false)] {
        let mut known = history(network(), &[]);
        known.recall(&on_disk(&header(Header::default(), 40, signer, None), signer), now_ms);
        assert_eq!(known.distrust(39 + PERIOD_MS).is_none(), is_renewed);
    }
}

/// Two headers of number zero, which are made at these times.
fn conflict(times_ms: [u64; 2]) -> Equivocation {
    let signed = header(Header::default(), 0, 1, None);
    let [first, second] = times_ms.map(|time_ms| on_disk(&dated(&signed, time_ms), 1));
    Equivocation { first, second }
}

#[test]
fn two_fresh_headers_conflict_until_both_are_stale_also_over_a_restart() {
    for pair in [conflict([100, 105]), conflict([105, 100])] {
        let mut known = history(network(), &[]);
        known.record_conflict(&pair, 105, DRIFT);
        known.record_conflict(&conflict([98, 99]), 105, DRIFT);
        for known in [restored(&known, network()), known] {
            assert_eq!(known.fresh_conflict(113, DRIFT), Some(&pair));
            assert_eq!(known.fresh_conflict(114, DRIFT), None);
        }
    }
}

#[test]
fn a_stale_header_is_no_conflict() {
    for pair in [conflict([50, 100]), conflict([100, 50])] {
        let mut known = history(network(), &[]);
        known.record_conflict(&pair, 100, DRIFT);
        assert_eq!(known.fresh_conflict(100, DRIFT), None);
    }
}

#[test]
fn a_file_does_not_overrule_a_handover_for_a_clock_as_slow_as_the_node_allowed() {
    let (drift, slow_ms) = (Duration::from_millis(40), 20);
    let mut known = history(network(), &[]);
    for signed in
        [header(Header::default(), 49, 1, None), header(Header::default(), 50, 1, Some(2))]
    {
        known.record(&known.verify(signed, slow_ms).unwrap(), slow_ms, drift);
    }
    for (timestamp_ms, newest_epoch) in [(49, 1), (60, 1), (61, 0)] {
        let epoch = Some(larkspur_chain::Epoch { timestamp_ms, ..Default::default() });
        assert_eq!(restored(&known, Network { epoch, ..network() }).newest_epoch(), newest_epoch);
    }
}

#[test]
fn a_network_file_passes_on_the_handovers_of_one_trust_period() {
    let chain = chain();
    let file = Network::parse(&history(network(), &chain).current_network().to_toml()).unwrap();
    let mut later = history(file.clone(), &[]);
    assert!(later.handovers_from(0).iter().map(|it| it.signed()).eq(&chain[..2]));
    assert_eq!(later.oldest_trusted_epoch(60), Some(2), "their signers are not trusted for it");

    take(&mut later, &header(chain[2].header, 120, 3, None), 120);
    assert_eq!(later.current_network().handovers, file.handovers[1..]);
    assert!(file.clone().restarted(&chain[2].header, Vec::new(), 70).handovers.is_empty());

    let of_another_epoch = Network { handovers: file.handovers[..1].to_vec(), ..file };
    assert!(
        Network::parse(&of_another_epoch.to_toml()).unwrap_err().to_string().contains("handovers")
    );
}

#[test]
fn a_network_file_with_one_wrong_bit_in_its_handovers_is_refused() {
    let file = history(network(), &chain()).current_network();
    for (index, carried) in file.handovers.iter().enumerate() {
        for at in 0..carried.len() {
            let (mut damaged, mut bytes) = (file.clone(), carried.to_vec());
            bytes[at] ^= 1;
            damaged.handovers[index] = bytes.into();
            assert!(Network::parse(&damaged.to_toml()).is_err(), "byte {at} of handover {index}");
        }
    }
    let [first, second] = [0, 1].map(|index| file.handovers[index].clone());
    for handovers in [vec![second.clone(), first], vec![second.clone(), second], vec![[].into()]] {
        assert!(Network::parse(&Network { handovers, ..file.clone() }.to_toml()).is_err());
    }
}

#[test]
fn a_handover_that_is_dated_back_is_passed_from_file_to_file_for_its_whole_trust_period() {
    let in_office = header(Header::default(), 90, 1, None);
    let dated_back = Header { timestamp_ms: 1, ..in_office.header.child(91, B256::ZERO, &[]) };
    let handover = SignedHeader::sign_handover(dated_back, vec![address_of(&key(2))], &[key(1)]);
    let mut follower = history(network(), &[]);
    take(&mut follower, &in_office, 90);
    take(&mut follower, &handover, 91);

    let mut file = follower.current_network();
    for (now_ms, carried) in [(120, 1), (189, 1), (190, 0)] {
        let mut joiner = history(file, &[]);
        take(&mut joiner, &header(handover.header, now_ms, 2, None), now_ms);
        file = joiner.current_network();
        assert_eq!(file.handovers.len(), carried, "at {now_ms}");
    }
}

#[test]
fn a_file_from_just_after_a_handover_names_its_signers_though_its_block_has_yet_to_be_applied() {
    let before = header(Header::default(), 9, 1, None);
    let first = header(before.header, 10, 1, Some(2));
    let second = header(first.header, 11, 2, Some(3));
    let chain = [before, first, second];
    for heard in 1..=2 {
        let known = history(network(), &chain[..=heard]);
        for applied in &chain[..=heard] {
            let file = known.network_to_join_at(&known.verify(applied.clone(), 60).unwrap(), 60);
            assert_eq!(file.epoch().timestamp_ms, chain[heard].header.timestamp_ms);
            history(Network::parse(&file.to_toml()).unwrap(), &chain[heard..=heard]);
        }
    }
}

#[test]
fn a_network_file_passes_on_very_many_handovers() {
    let (mut history, mut last) = (history(network(), &[]), Header::default());
    for _ in 0..1_000 {
        let next = vec![address_of(&key(1))];
        let handover = SignedHeader::sign_handover(last.child(1, B256::ZERO, &[]), next, &[key(1)]);
        take(&mut history, &handover, 1);
        last = handover.header;
    }
    let mut file = history.current_network();
    file.add_older_handovers(|epoch| Ok::<_, ()>(history.handovers_before(epoch))).unwrap();
    let later = ValidatorHistory::new(Arc::new(file));
    assert_eq!(later.handovers_from(0).len(), 1_000, "the first handover is lost");
}

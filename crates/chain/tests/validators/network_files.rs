//! What a history of validators counts for under another network file, and the files that it writes.

use super::*;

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
fn a_file_that_names_other_validators_for_the_oldest_recorded_epoch_overrules_the_record() {
    let other = Network { validators: vec![address_of(&key(9))], ..network() };
    let history = restored(&history(network(), &chain()), other);
    assert_eq!(history.newest_epoch(), 0);
    assert!(history.verify(chain()[0].clone(), 60).is_err());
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
    let handover =
        SignedHeader::unsigned(dated_back, vec![address_of(&key(2))]).signed_by(&[key(1)]);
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
        let handover =
            SignedHeader::unsigned(last.child(1, B256::ZERO, &[]), next).signed_by(&[key(1)]);
        take(&mut history, &handover, 1);
        last = handover.header;
    }
    let mut file = history.current_network();
    file.add_older_handovers(|epoch| Ok::<_, ()>(history.handovers_before(epoch))).unwrap();
    let later = ValidatorHistory::new(Arc::new(file));
    assert_eq!(later.handovers_from(0).len(), 1_000, "the first handover is lost");
}

//! What the dates of headers, and wrong clocks, do to trust.

use super::*;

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
fn a_header_that_is_dated_too_early_neither_shortens_trust_nor_keeps_it_from_being_renewed() {
    let last = header(Header::default(), 60, 1, None);
    for number in [61, 5_000] {
        let mut known = history(network(), std::slice::from_ref(&last));
        take(&mut known, &dated(&header(last.header, number, 1, None), 0), 61);
        assert!(known.distrust(59 + PERIOD_MS).is_none());
        take(&mut known, &header(last.header, 90, 1, None), 90);
        assert!(
            known.distrust(89 + PERIOD_MS).is_none() && known.distrust(90 + PERIOD_MS).is_some()
        );
    }
}

#[test]
fn a_clock_that_is_behind_and_an_old_header_shorten_no_trust() {
    let mut known = history(network(), &[header(Header::default(), 60, 1, None)]);
    take(&mut known, &header(Header::default(), 11, 1, None), 11);
    assert!(known.distrust(59 + PERIOD_MS).is_none());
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
fn a_clock_that_is_ahead_makes_a_node_forget_no_handover() {
    let (chain, ahead_ms) = (chain(), 10 + PERIOD_MS);
    let mut known = history(network(), &chain);
    take(&mut known, &header(chain[2].header, 61, 3, Some(4)), ahead_ms);
    assert_eq!(known.handovers_from(0).len(), 3);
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
#[should_panic = "a lower header has shortened the trust"]
fn known_issue_a_lagging_peer_does_not_shorten_the_trust_of_a_node_that_has_given_up_its_block() {
    let at = |number| header(Header::default(), number, 1, None);
    let mut history = history(network(), &[at(60)]);
    history.forget_two_chains();
    take(&mut history, &at(40), 60);
    assert!(history.distrust(59 + PERIOD_MS).is_none(), "it is worse: a stale header counts");

    take(&mut history, &at(55), 60);
    assert!(history.distrust(54 + PERIOD_MS).is_none(), "it is worse: trust ends before that");
    let is_shortened = history.distrust(59 + PERIOD_MS).is_some();
    take(&mut history, &at(60), 60);
    assert!(history.distrust(59 + PERIOD_MS).is_none(), "it is worse: trust is not renewed");
    assert!(!is_shortened, "a lower header has shortened the trust");
}

//! What a network file says of the header on a node's own disk.

use super::*;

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

/// The file of a restart from `last`, and the first block under that file.
fn restart(file: Network, last: &Header, now_ms: u64) -> (Network, TrustedHeader) {
    let file = file.restarted(last, network().validators, now_ms);
    let first = file.child(last, now_ms + 1, B256::ZERO, &[]);
    (file, on_disk(&SignedHeader::sign(first, &[key(1)]), 1))
}

#[test]
fn a_restart_gives_up_no_block_of_a_later_one_if_its_file_is_renewed_or_misdated_or_the_history_is_lost()
 {
    let last = header(Header::default(), 5, 1, None).header;
    let (earlier, of_earlier) = restart(network(), &last, 20);
    let (later, of_later) = restart(network(), &last, 40);
    assert!(!history(earlier.clone(), &[]).is_before_restart(&of_later));

    let went_on = SignedHeader::sign(of_earlier.child(60, B256::ZERO, &[]), &[key(1)]);
    let renewed = history(earlier.clone(), &[went_on]).current_network();
    assert!(!restored(&history(later, &[]), renewed).is_before_restart(&of_later));

    let (by_a_slow_clock, of_later) = restart(earlier.clone(), &of_earlier, 10);
    assert!(!restored(&history(by_a_slow_clock, &[]), earlier).is_before_restart(&of_later));
}

#[test]
fn a_restart_gives_up_the_blocks_of_an_earlier_restart_and_never_those_of_a_later_one() {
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

#[test]
fn the_header_on_disk_renews_the_trust_only_if_it_is_vouched_for_and_not_from_the_future() {
    for (signer, now_ms, is_renewed) in [(1, 110, true), (9, 110, false), (1, 30, false)] {
        let mut known = history(network(), &[]);
        known.recall(&on_disk(&header(Header::default(), 40, signer, None), signer), now_ms);
        assert_eq!(known.distrust(39 + PERIOD_MS).is_none(), is_renewed);
    }
}

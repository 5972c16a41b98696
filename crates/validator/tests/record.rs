//! What a key's record lets it sign.

use alloy_primitives::{Address, B256};
use larkspur_chain::Header;
use larkspur_validator::{BadRecord, Consent, Record, Refusal};
use serde_json::json;

const KEY: Address = Address::repeat_byte(1);
const ALONE: Consent<'_> = Consent { instead_of: &[], sign_below: &[] };

fn block(number: u64) -> Header {
    Header { number, genesis: B256::repeat_byte(7), ..Header::default() }
}

fn handover(number: u64) -> Header {
    Header { next_validators: B256::repeat_byte(9), ..block(number) }
}

fn child(parent: Header) -> Header {
    parent.child(0, B256::ZERO, &[])
}

fn rival(header: Header) -> Header {
    Header { timestamp_ms: header.timestamp_ms + 1, ..header }
}

/// The first block of a restart, which has an epoch of its own.
fn restarted(number: u64) -> Header {
    Header { epoch: 1, handover: B256::repeat_byte(5), ..block(number) }
}

/// The record after these headers, as it is read from its file.
fn after(headers: &[Header]) -> Record {
    let mut record = Record::new(KEY, 0);
    for header in headers {
        record.add(header, ALONE).unwrap();
    }
    Record::parse(record.to_text().as_bytes(), KEY).unwrap()
}

#[test]
fn a_key_signs_onward_and_the_same_header_again_and_counts_each_genesis_apart() {
    let elsewhere = Header { genesis: B256::repeat_byte(8), ..block(1) };
    let next = child(handover(10));
    let mut record = after(&[block(0), block(5), block(5), handover(10), next, elsewhere]);
    assert_eq!(record.add(&rival(next), ALONE), Err(Refusal::Second(11, next.hash())));
    assert_eq!(record.add(&child(next), ALONE), Ok(()));
}

#[test]
fn a_key_that_has_signed_in_the_next_epoch_signs_nothing_more_in_the_old_one() {
    let next = child(handover(10));
    let both = Consent { instead_of: &[next.hash()], sign_below: &[next.hash()] };
    for number in [9, 10, 11, 12] {
        for consent in [ALONE, both] {
            let refused = after(&[handover(10), next]).add(&block(number), consent);
            assert_eq!(refused, Err(Refusal::Handover(10)));
        }
        // This key missed the handover.
        for mut record in [after(&[next]), after(&[block(8), next])] {
            assert_eq!(record.add(&block(number), ALONE), Err(Refusal::Below(11, next.hash())));
        }
    }
}

#[test]
fn no_consent_gets_two_headers_of_one_number_signed_if_either_is_a_handover() {
    for (first, second) in
        [(handover(4), block(4)), (block(4), handover(4)), (handover(4), rival(handover(4)))]
    {
        let both = Consent { instead_of: &[first.hash()], sign_below: &[first.hash()] };
        assert_eq!(after(&[first]).add(&second, both), Err(Refusal::Handover(4)));
    }
}

#[test]
fn consent_to_a_second_block_counts_once_and_not_for_a_lower_number() {
    let mut record = after(&[block(4)]);
    let consent = Consent { instead_of: &[block(4).hash()], ..ALONE };
    assert_eq!(record.add(&block(3), consent), Err(Refusal::Below(4, block(4).hash())));
    let second = rival(block(4));
    assert_eq!(record.add(&second, consent), Ok(()));
    assert_eq!(record.add(&rival(second), consent), Err(Refusal::Second(4, second.hash())));
}

#[test]
fn a_restart_below_the_highest_number_takes_consent_and_the_old_chain_is_then_closed() {
    for first in [restarted(8), restarted(12)] {
        let mut record = after(&[block(11), handover(12)]);
        let hash = handover(12).hash();
        assert_eq!(record.add(&first, ALONE), Err(Refusal::Below(12, hash)));
        let consent = Consent { sign_below: &[hash], ..ALONE };
        assert_eq!(record.add(&first, consent), Ok(()));
        assert_eq!(record.add(&child(first), ALONE), Ok(()));
        for header in [block(11), block(20), rival(first)] {
            assert!(record.add(&header, consent).is_err());
        }
    }
}

#[test]
#[should_panic = "a rehearsal has closed the real chain"]
fn known_issue_a_key_that_has_signed_in_a_rehearsal_signs_the_real_chains_next_block() {
    let mut record = after(&[block(1), restarted(2)]);
    let Err(refusal) = record.add(&block(2), ALONE) else { return };
    let consent = Consent { sign_below: &[restarted(2).hash()], ..ALONE };
    assert_eq!(
        record.add(&block(2), consent),
        Ok(()),
        "it is worse: no person can lift {refusal:?}"
    );
    panic!("a rehearsal has closed the real chain");
}

#[test]
fn the_number_that_a_person_gave_for_an_old_key_holds_on_every_network() {
    for genesis in [1, 2].map(B256::repeat_byte) {
        let at = |number| Header { genesis, ..block(number) };
        assert_eq!(Record::new(KEY, 7).add(&at(8), ALONE), Ok(()));
        let mut record = Record::new(KEY, 7);
        let Err(Refusal::Below(7, name)) = record.add(&at(7), ALONE) else { panic!() };
        assert_eq!(record.add(&at(1), Consent { sign_below: &[name], ..ALONE }), Ok(()));
    }
}

#[test]
fn a_record_of_the_last_release_is_read_and_its_highest_number_holds() {
    let entry = |header: Header| {
        json!({ "genesis": header.genesis, "handover": header.handover, "number": header.number,
            "hash": header.hash(), "timestamp_ms": 0, "handovers": [] })
    };
    let text = json!([entry(block(3)), entry(restarted(9))]).to_string();
    assert_eq!(Record::parse(text.as_bytes(), KEY), Err(BadRecord::Unnamed));
    let mut record = Record::parse_beside(text.as_bytes(), KEY).unwrap();
    assert_eq!(record.add(&block(4), ALONE), Err(Refusal::Below(9, restarted(9).hash())));
    assert_eq!(record.add(&restarted(10), ALONE), Ok(()));
    let other = Record::parse(record.to_text().as_bytes(), Address::ZERO);
    assert_eq!(other, Err(BadRecord::OtherKey(KEY)));
}

#[test]
fn no_flipped_bit_and_no_cut_gives_another_record() {
    let record = after(&[block(19), handover(20)]);
    let text = record.to_text().into_bytes();
    for at in 0..text.len() {
        let flips =
            (0..8).map(|bit| [&text[..at], &[text[at] ^ (1 << bit)], &text[at + 1..]].concat());
        for damaged in flips.chain([text[..at].to_vec(), b"[]".to_vec()]) {
            let read = Record::parse_beside(&damaged, KEY);
            assert!(read == Err(BadRecord::Damaged) || read.as_ref() == Ok(&record), "{at}");
        }
    }
}

#[test]
fn a_thousand_epochs_on_one_network_do_not_make_a_key_forget_another() {
    let mut record = after(&[block(5)]);
    let mut header = Header { genesis: B256::ZERO, ..handover(1) };
    for _ in 0..1_100 {
        record.add(&header, ALONE).unwrap();
        header = Header { next_validators: header.next_validators, ..child(header) };
    }
    assert_eq!(record.add(&block(4), ALONE), Err(Refusal::Below(5, block(5).hash())));
}

#[test]
fn a_key_signs_nothing_after_its_own_handover_in_the_epoch_that_this_ends() {
    let hash = handover(10).hash();
    let both = Consent { instead_of: &[hash], sign_below: &[hash] };
    for later in [block(11), handover(11), block(500)] {
        for consent in [ALONE, both] {
            assert_eq!(after(&[handover(10)]).add(&later, consent), Err(Refusal::Handover(10)));
        }
    }
}

#[test]
fn a_key_that_has_gone_back_signs_no_handover_in_the_place_of_a_block_that_it_gave_up() {
    let mut record = after(&[block(10)]);
    record.add(&block(8), Consent { sign_below: &[block(10).hash()], ..ALONE }).unwrap();
    record.add(&block(9), ALONE).unwrap();
    let mut record = Record::parse(record.to_text().as_bytes(), KEY).unwrap();
    assert_eq!(record.add(&handover(10), ALONE), Err(Refusal::Handover(10)));
    assert_eq!(record.add(&handover(11), ALONE), Ok(()));
}

#[test]
fn a_key_that_an_earlier_release_let_past_its_handover_goes_on_and_never_back() {
    let last = block(11);
    let text = json!([{ "genesis": last.genesis, "handover": last.handover, "number": 11,
        "hash": last.hash(), "timestamp_ms": 0, "handovers": [handover(10).hash()] }]);
    let mut record = Record::parse_beside(text.to_string().as_bytes(), KEY).unwrap();
    let consent = Consent { sign_below: &[last.hash()], ..ALONE };
    assert_eq!(record.add(&block(10), consent), Err(Refusal::Handover(11)));
    assert_eq!(record.add(&block(12), ALONE), Ok(()));
}

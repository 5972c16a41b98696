//! Packed ranges and code: what they leave out, and that a short message cannot cost more than it says.

use alloy_primitives::{B256, Bytes, U256, keccak256};
use alloy_rlp::{Encodable, Header, PayloadView};
use larkspur_chain::MAX_BLOCK_BYTES;
use larkspur_trie::{Account, Leaves};
use larkspur_wire::{Answer, Encoding, Inline, MAX_MESSAGE_BYTES, Malformed, Raw, Response};
use proptest::prelude::*;

/// The places of these fields in an Accounts or a Storage message.
const SIZE: usize = 1;
const COUNTS: usize = 2;
const BYTES: usize = 3;
const BITS: usize = 4;
const VALUES: usize = 5;

/// The place of the frame in a Codes message, whose size is where the others' is.
const FRAME: usize = 2;

fn slot_key(number: u64) -> B256 {
    keccak256(B256::from(U256::from(number)))
}

fn sorted_keys(numbers: impl Iterator<Item = u64>) -> Vec<B256> {
    let mut keys: Vec<_> = numbers.map(slot_key).collect();
    keys.sort();
    keys
}

/// Trees that each have these keys, with values of one byte.
fn storage(keys: &[B256], trees: usize) -> Response {
    let slots = (0..trees).flat_map(|_| keys).map(|key| (*key, [1])).collect();
    Response::StorageRanges { slots, counts: vec![keys.len() as u32; trees], proof: vec![] }
}

/// Contracts with these codes. Those named by `inline` bring the slots numbered 0, 1, and so on.
fn contracts(codes: &[B256], inline: &[Inline]) -> Response {
    let slim = |code_hash: &B256| Account { code_hash: *code_hash, ..Account::default() }.slim();
    let keys = sorted_keys(0..codes.len() as u64);
    let slots = inline.iter().flat_map(|tree| sorted_keys(0..tree.slots.into()));
    Response::AccountRange {
        accounts: keys.into_iter().zip(codes.iter().map(slim)).collect(),
        inline: inline.to_vec(),
        slots: slots.map(|key| (key, [1])).collect(),
        proof: vec![],
    }
}

/// Encodes `response`, and checks that it decodes to the same.
fn packed(response: &Response) -> Raw {
    let raw = response.encode(1, Encoding::Packed);
    assert!(Response::decode(&raw).as_ref() == Ok(response));
    raw
}

fn with_field(raw: &Raw, place: usize, field: impl Encodable) -> Raw {
    let Ok(PayloadView::List(mut fields)) = Header::decode_raw(&mut &raw.payload[..]) else {
        panic!("a message is a list");
    };
    let (field, mut payload) = (alloy_rlp::encode(field), Vec::new());
    fields[place] = &field;
    larkspur_chain::rlp::put_list(&mut payload, |out| out.extend(fields.concat()));
    Raw { payload: payload.into(), ..*raw }
}

#[test]
fn a_slot_with_a_small_number_is_sent_without_its_key() {
    assert!(packed(&storage(&sorted_keys(0..3), 1000)).payload.len() < 3000 * 3);
    assert!(packed(&storage(&sorted_keys(0..1024), 1)).payload.len() < 1024 * 5);
}

#[test]
fn a_code_hash_is_sent_once_in_a_reply() {
    let codes = sorted_keys(0..100).repeat(10);
    let without_code = packed(&contracts(&[larkspur_trie::EMPTY_CODE; 1000], &[])).payload.len();
    assert!(packed(&contracts(&codes, &[])).payload.len() <= without_code + 100 * 32 + 1000);
}

#[test]
fn keys_cost_no_more_than_their_order_leaves_unknown() {
    let count = 1 << 16;
    let bits = packed(&storage(&sorted_keys(count..2 * count), 1)).payload.len() * 8;
    // The order of n keys is worth log2(n / e) bits each. A value has 8, and its length 5.
    let least = 256.0 - (16.0 - std::f64::consts::LOG2_E) + 8.0 + 5.0;
    assert!(bits as f64 / (count as f64) < least + 0.2);
}

#[test]
fn keys_that_are_clustered_or_out_of_order_cost_about_their_full_length() {
    let mut clustered: Vec<_> = (0..1000).map(|n| B256::from(U256::from(n))).collect();
    clustered.push(B256::repeat_byte(0xff));
    let unordered: Vec<_> = (2000..3000).map(slot_key).collect();
    for keys in [clustered, unordered] {
        assert!(packed(&storage(&keys, 1)).payload.len() < keys.len() * 34);
    }
}

#[test]
fn the_unpacked_size_is_known_before_decoding_and_covers_the_storage_roots() {
    let trees = storage(&sorted_keys(0..3), 1000);
    assert_eq!(packed(&trees).unpacked_bytes(), trees.bytes());
    let range = contracts(&[slot_key(0); 2], &[Inline { account: 1, slots: 9 }]);
    assert_eq!(packed(&range).unpacked_bytes(), range.bytes() + 33);
}

#[test]
fn a_reply_that_misstates_its_size_is_refused() {
    let range = contracts(&[slot_key(0); 9], &[Inline { account: 1, slots: 9 }]);
    let (trees, accounts) = (storage(&sorted_keys(0..3), 9), contracts(&[slot_key(0); 9], &[]));
    for response in [trees, accounts, range, Response::ByteCodes(vec![vec![1; 999].into()])] {
        let raw = packed(&response);
        let size = raw.unpacked_bytes();
        assert!(Response::decode(&with_field(&raw, SIZE, size)).is_ok());
        for wrong in [0, size - 1, size + 1, usize::MAX] {
            assert_eq!(Response::decode(&with_field(&raw, SIZE, wrong)), Err(Malformed));
        }
    }
}

#[test]
fn no_reply_unpacks_to_more_than_the_largest_message() {
    let slots = storage(&sorted_keys(0..32), MAX_MESSAGE_BYTES / (32 * 32));
    for response in [slots, Response::ByteCodes(vec![vec![0; MAX_MESSAGE_BYTES + 1].into()])] {
        let raw = response.encode(1, Encoding::Packed);
        assert!(raw.payload.len() < MAX_MESSAGE_BYTES / 10 && response.bytes() > MAX_MESSAGE_BYTES);
        assert!(Response::decode(&raw) == Err(Malformed));
    }
}

#[test]
fn what_the_codes_of_a_reply_have_in_common_is_sent_once() {
    let shared = sorted_keys(0..100).concat();
    let codes = (0..20).map(|own| [&slot_key(own)[..], &shared].concat().into()).collect();
    assert!(packed(&Response::ByteCodes(codes)).payload.len() < 2 * shared.len());
}

#[test]
fn the_largest_code_fits_a_message_although_it_does_not_compress() {
    let random = (0..MAX_BLOCK_BYTES as u64 / 32).flat_map(slot_key).collect();
    packed(&Response::ByteCodes(vec![random]));
}

#[test]
fn compressed_code_cannot_be_padded() {
    let raw = packed(&Response::ByteCodes(vec![Bytes::from([1])]));
    let with_skipped = |count: u8| {
        let skippable_frame =
            [&[0x50, 0x2a, 0x4d, 0x18, count, 0, 0, 0][..], &vec![0; count.into()]];
        let frames = [skippable_frame.concat(), zstd::bulk::compress(&[1], 1).unwrap()];
        Response::decode(&with_field(&raw, FRAME, &frames.concat()[..]))
    };
    assert!(with_skipped(1).is_ok() && with_skipped(100).is_err());
}

/// The same as [`packed`], for a peer that wants its values compressed.
fn compressed(response: &Response) -> Raw {
    let raw = Answer::from(response.clone()).compressed().encode(1, Encoding::Packed);
    assert!(Response::decode(&raw).as_ref() == Ok(response));
    raw
}

/// One tree of 2,000 slots, which have so many different values of 32 bytes.
fn tree_with_values(different: u64) -> Response {
    let values = (0..different).cycle().map(|number| slot_key(number).0);
    let slots = sorted_keys(2000..4000).into_iter().zip(values).collect();
    Response::StorageRanges { slots, counts: vec![2000], proof: vec![] }
}

#[test]
fn values_that_repeat_are_sent_once_and_the_stated_size_stays() {
    let inline = contracts(&[slot_key(0); 2], &[Inline { account: 1, slots: 1000 }]);
    for (response, saved_bytes) in [(tree_with_values(20), 1950 * 32), (inline, 900)] {
        let (plain, compressed) = (packed(&response), compressed(&response));
        assert!(compressed.payload.len() + saved_bytes < plain.payload.len());
        assert_eq!(compressed.unpacked_bytes(), plain.unpacked_bytes());
    }
}

#[test]
fn values_that_do_not_shrink_are_sent_as_they_are() {
    for response in [tree_with_values(2000), storage(&sorted_keys(0..3), 1), storage(&[], 0)] {
        assert_eq!(compressed(&response), packed(&response));
    }
}

#[test]
fn compressed_values_must_unpack_to_what_the_size_and_the_lengths_say() {
    let raw = compressed(&storage(&sorted_keys(0..1000), 1));
    let frame = |count| Bytes::from(zstd::bulk::compress(&vec![1; count], 1).unwrap());
    let with_frames = |frames: Vec<Bytes>| with_field(&raw, VALUES, frames);
    assert_eq!(with_frames(vec![frame(1000)]), raw);
    let wrong = [
        with_frames(vec![]),
        with_frames(vec![Bytes::new()]),
        with_frames(vec![frame(999)]),
        with_frames(vec![frame(1001)]),
        with_frames(vec![frame(4 * MAX_MESSAGE_BYTES)]),
        with_frames(vec![frame(1000), frame(0)]),
        with_field(&with_frames(vec![frame(1001)]), SIZE, 1000 * 33 + 1usize),
        with_field(&raw, SIZE, 1000 * 32 - 1usize),
    ];
    for (index, raw) in wrong.iter().enumerate() {
        assert_eq!(Response::decode(raw), Err(Malformed), "{index}");
    }
}

#[test]
fn compressed_values_cannot_be_padded_to_the_length_of_plain_ones() {
    let raw = compressed(&storage(&sorted_keys(0..256), 1));
    let frame = zstd::bulk::compress(&[1; 256], 1).unwrap();
    let padded_to = |bytes: usize| {
        let count = bytes - 8 - frame.len();
        let skippable_head = [0x50, 0x2a, 0x4d, 0x18, count as u8, 0, 0, 0];
        let frames = [&skippable_head[..], &vec![0; count], &frame].concat();
        Response::decode(&with_field(&raw, VALUES, vec![Bytes::from(frames)]))
    };
    assert!(padded_to(255).is_ok() && padded_to(256).is_err());
}

#[test]
fn a_frame_that_asks_for_a_huge_window_is_unpacked_without_one() {
    let response = storage(&sorted_keys(0..1000), 1);
    // No stated size, a window of 2 GiB, and a last block that repeats the byte 1 a thousand times.
    let frame = Bytes::from_static(&[0x28, 0xb5, 0x2f, 0xfd, 0, 21 << 3, 0x43, 0x1f, 0, 1]);
    let raw = with_field(&compressed(&response), VALUES, vec![frame]);
    // A decoder that kept a window of its own would refuse any of over 128 MiB.
    assert_eq!(Response::decode(&raw), Ok(response));
}

#[test]
fn inline_storage_must_add_up() {
    let inline = [0, 1].map(|account| Inline { account, slots: 1 });
    let raw = packed(&contracts(&[slot_key(0); 3], &inline));
    let decodes =
        |numbers: &[u32]| Response::decode(&with_field(&raw, COUNTS, numbers.to_vec())).is_ok();
    assert!(decodes(&[0, 1, 0, 1]) && decodes(&[1, 1, 0, 1]));
    let most = u32::MAX;
    let wrong: [&[u32]; 9] = [
        &[],
        &[0],
        &[0, 1],
        &[0, 3],
        &[2, 1, 0, 1],
        &[0, 0, 0, 2],
        &[0, 1, 0, most],
        &[0, 1, most, 1],
        &[0, 1, most - 1, 1],
    ];
    for numbers in wrong {
        assert!(!decodes(numbers), "{numbers:?}");
    }
}

#[test]
fn a_reply_cannot_be_padded() {
    let raw = packed(&storage(&[B256::ZERO; 2], 1));
    // No accounts, a width of 0, two slots by their keys, a length, a gap, a length.
    let with_gap = |zeros: usize, end: &str| {
        let text = format!("1{}{}00000{}100000{end}", "00000100010", "011", "0".repeat(zeros));
        let byte = |bits: &[u8]| bits.iter().rfold(0, |byte, bit| byte << 1 | bit & 1);
        let bits: Bytes = text.as_bytes().chunks(8).map(byte).collect();
        with_field(&raw, BITS, bits)
    };
    assert_eq!(with_gap(0, ""), raw);
    assert!(Response::decode(&with_gap(4, "")).is_ok());
    let spare_byte = with_field(&raw, BYTES, Bytes::from(vec![1; 32 + 27 + 1]));
    let spare_value = with_field(&with_field(&raw, VALUES, [1u8; 3]), SIZE, 2 * 32 + 3usize);
    let spare_bits = [with_gap(5, ""), with_gap(0, "1"), with_gap(0, "00000000")];
    for padded in spare_bits.into_iter().chain([spare_byte, spare_value]) {
        assert_eq!(Response::decode(&padded), Err(Malformed));
    }
}

#[test]
fn a_value_that_is_no_account_or_slot_makes_a_malformed_message() {
    let (key, slim) = (B256::ZERO, Account::default().slim());
    for value in [&[][..], &slim[..4], &[&slim[..], &[0]].concat(), &[0xc4, 1, 1, 1, 1]] {
        let (accounts, slots) = (Leaves::from_iter([(key, value)]), Leaves::default());
        let response = Response::AccountRange { accounts, inline: vec![], slots, proof: vec![] };
        assert_eq!(Response::decode(&response.encode(1, Encoding::Packed)), Err(Malformed));
    }
    for value in [&[][..], &[1; 33]] {
        let slots = Leaves::from_iter([(key, value)]);
        let response = Response::StorageRanges { slots, counts: vec![1], proof: vec![] };
        assert_eq!(Response::decode(&response.encode(1, Encoding::Packed)), Err(Malformed));
    }
}

proptest! {
    #[test]
    fn whichever_bytes_of_a_compressed_range_change_no_more_is_unpacked_than_was_stated(
        edits: [(prop::sample::Index, u8); 2],
    ) {
        let raw = compressed(&storage(&sorted_keys(0..1), 300));
        let mut payload = raw.payload.to_vec();
        for (at, byte) in edits {
            *at.get_mut(&mut payload) = byte;
        }
        let raw = Raw { payload: payload.into(), ..raw };
        prop_assert!(Response::decode(&raw).map_or(0, |it| it.bytes()) <= raw.unpacked_bytes());
    }

    #[test]
    fn whatever_the_bits_say_no_more_is_unpacked_than_was_stated(bits: Vec<u8>) {
        let range = contracts(&[slot_key(0); 2], &[Inline { account: 1, slots: 2 }]);
        for response in [range, storage(&sorted_keys(1023..1025), 1)] {
            let raw = with_field(&packed(&response), BITS, &bits[..]);
            prop_assert!(Response::decode(&raw).map_or(0, |it| it.bytes()) <= raw.unpacked_bytes());
        }
    }
}

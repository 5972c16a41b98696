//! Messages written out by hand: the bytes that other clients send, and those that liars do.

use alloy_primitives::{B256, Bytes, hex, keccak256};
use larkspur_chain::rlp::put_list;
use larkspur_chain::{Header, MAX_BLOCK_BYTES, MAX_VALIDATORS, Signature, SignedHeader};
use larkspur_trie::{Account, Leaves, Path, Span, Tree};
use larkspur_wire::Protocol::{Lark, Snap};
use larkspur_wire::{
    Class, Encoding, Gossip, Inline, MAX_HEADERS, MAX_ITEMS, MAX_MESSAGE_BYTES, Malformed,
    Protocol, Raw, Request, Response,
};

const KEY: B256 = B256::repeat_byte(0x11);

fn string(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    alloy_rlp::encode(bytes.as_ref())
}

fn list(items: &[Vec<u8>]) -> Vec<u8> {
    let mut out = Vec::new();
    put_list(&mut out, |out| out.extend(items.concat()));
    out
}

/// A request or reply with the id 1.
fn message(protocol: Protocol, code: u8, fields: &[Vec<u8>]) -> Raw {
    Raw { protocol, code, payload: list(&[vec![1], fields.concat()]).into() }
}

fn get_nodes(sets: &[Vec<u8>]) -> Result<Vec<Option<(Tree, Path)>>, Malformed> {
    match Request::decode(&message(Snap, 6, &[string(KEY), list(sets), vec![1]]))? {
        (_, _, Request::GetTrieNodes { paths, .. }) => Ok(paths),
        other => panic!("{other:?}"),
    }
}

#[test]
fn snap_carries_an_account_as_a_list_and_a_slot_as_a_string_of_its_rlp() {
    let slim = Account::default().slim();
    let (accounts, slots) = (Leaves::from_iter([(KEY, &slim)]), Leaves::default());
    let response = Response::AccountRange { accounts, inline: vec![], slots, proof: vec![] };
    let pairs = list(&[list(&[string(KEY), slim])]);
    assert_eq!(response.encode(1, Encoding::Snap), message(Snap, 1, &[pairs, list(&[])]));

    for (value, body) in [([0x7f], &hex!("7f")[..]), ([0x80], &hex!("828180"))] {
        let slots = Leaves::from_iter([(KEY, value)]);
        let response = Response::StorageRanges { slots, counts: vec![1], proof: vec![] };
        let trees = list(&[list(&[list(&[string(KEY), body.to_vec()])])]);
        assert_eq!(response.encode(1, Encoding::Snap), message(Snap, 3, &[trees, list(&[])]));
    }
}

#[test]
fn the_example_in_the_specification_is_what_is_sent() {
    let key = |second| B256::right_padding_from(&[0xaa, second]);
    let slim = Account { nonce: 1, ..Account::default() }.slim();
    let response = Response::AccountRange {
        accounts: Leaves::from_iter([(key(1), &slim), (key(2), &slim)]),
        inline: vec![Inline { account: 1, slots: 1 }],
        slots: Leaves::from_iter([(keccak256(B256::ZERO), [0x12, 0x34])]),
        proof: vec![],
    };
    let expected = "f853 07 818d c20101 b83f aa01000000Z 0180 Z 0180 87 86800000001c00 821234 c0";
    let expected = expected.replace('Z', &"00".repeat(27)).replace(' ', "");
    assert_eq!(hex::encode(response.encode(7, Encoding::Packed).payload), expected);
}

#[test]
fn an_answer_whose_lists_and_strings_are_all_empty_is_a_refusal() {
    let none = string([]);
    let packed = [&none, &list(&[]), &none, &none, &none, &list(&[])].map(Vec::clone);
    let (plain, codes) = ([list(&[])], [none.clone(), none]);
    for (code, fields) in [
        (0x04, &plain[..]),
        (0x06, &packed),
        (0x08, &packed),
        (0x0a, &plain),
        (0x0c, &plain),
        (0x0e, &codes),
    ] {
        let response = Response::decode(&message(Lark, code, fields));
        assert_eq!(response.map(|it| it.is_refusal()), Ok(true), "{code}");
    }
}

#[test]
fn the_bounds_of_a_storage_request_may_be_empty_or_short_but_not_long() {
    let span = |first: &[u8], last: &[u8]| {
        let fields = [string(KEY), list(&[]), string(first), string(last), vec![1]];
        Request::decode(&message(Snap, 2, &fields)).map(|(_, _, request)| match request {
            Request::GetStorageRanges { span, .. } => span,
            other => panic!("{other:?}"),
        })
    };
    assert_eq!(span(&[], &[]), Ok(Span::ALL));
    assert_eq!(span(&[5], &[5]), Ok(Span::only(B256::with_last_byte(5))));
    assert_eq!(span(&[5; 33], &[]), Err(Malformed));
}

#[test]
fn a_path_that_no_tree_can_have_keeps_its_place_in_a_request() {
    let paths: [&[u8]; 5] = [&[], &[0; 54], &[0x20], &[0xff], &[0]];
    let root = Some((Tree::Accounts, Path::ROOT));
    let sets = paths.map(|path| list(&[string(path)]));
    assert_eq!(get_nodes(&sets), Ok(vec![root, None, None, None, root]));
}

#[test]
fn a_path_set_that_is_empty_or_nested_is_refused() {
    assert_eq!(get_nodes(&[list(&[])]), Err(Malformed));
    assert_eq!(get_nodes(&[list(&[list(&[])])]), Err(Malformed));
}

#[test]
fn a_request_is_cut_at_the_most_items_that_could_be_answered() {
    let set = list(&[string(KEY), vec![0; MAX_ITEMS - 1]]);
    assert_eq!(get_nodes(&[set.clone(), set.clone(), set]).unwrap().len(), MAX_ITEMS);
}

#[test]
fn a_reply_is_matched_to_its_request_before_it_is_decoded() {
    let raw = message(Snap, 1, &[vec![0xff; 1000]]);
    assert_eq!(raw.class(), Ok(Class::Response { id: 1 }));
    assert_eq!(Response::decode(&raw), Err(Malformed));
}

#[test]
fn a_message_that_is_too_large_or_has_an_unknown_code_is_refused_unread() {
    let large = Response::ByteCodes(vec![vec![1; MAX_MESSAGE_BYTES].into()]);
    assert_eq!(large.encode(1, Encoding::Snap).class(), Err(Malformed));
    assert_eq!(message(Snap, Snap.ids(2), &[]).class(), Err(Malformed));
    assert_eq!(message(Lark, Lark.ids(4), &[]).class(), Err(Malformed));
}

#[test]
fn lists_of_countless_empty_items_are_refused() {
    let many = MAX_ITEMS + 1;
    for response in [
        Response::ByteCodes(vec![Bytes::new(); many]),
        Response::TrieNodes(vec![Bytes::new(); many]),
        Response::StorageRanges { slots: Leaves::default(), counts: vec![0; many], proof: vec![] },
        Response::StorageRanges {
            slots: Leaves::default(),
            counts: vec![],
            proof: vec![Bytes::new(); 130],
        },
    ] {
        for encoding in [Encoding::Snap, Encoding::Packed] {
            assert_eq!(Response::decode(&response.encode(1, encoding)), Err(Malformed));
        }
    }
    let header = SignedHeader::sign(Header::default(), &[]);
    let headers = Gossip::Headers(vec![header; MAX_HEADERS + 1]);
    assert_eq!(Gossip::decode(&headers.encode()), Err(Malformed));
}

#[test]
fn a_key_of_the_wrong_length_is_refused() {
    for length in [0, 31, 33] {
        let pairs = list(&[list(&[string(vec![1; length]), Account::default().slim()])]);
        assert_eq!(Response::decode(&message(Snap, 1, &[pairs, list(&[])])), Err(Malformed));
    }
}

#[test]
fn deep_nesting_is_refused_without_recursion() {
    let nested = [(0..20_000).fold(vec![], |inner, _| list(&[inner]))];
    for code in 0..Lark.ids(3) {
        for raw in [message(Snap, code, &nested), message(Lark, code, &nested)] {
            assert!(Request::decode(&raw).is_err());
            match Response::decode(&raw) {
                // An access list is opened only once it has its header's hash.
                Ok(Response::AccessLists(lists)) if (raw.protocol, code) == (Snap, 9) => {
                    assert!(larkspur_chain::AccessList::decode(&lists[0]).is_err())
                }
                response => assert!(response.is_err()),
            }
            assert!(Gossip::decode(&raw).is_err());
        }
    }
}

#[test]
fn the_largest_block_is_sent_by_itself_and_fits_a_message_with_the_largest_header() {
    let signed = SignedHeader::sign(Header::default(), &[]);
    let signed = SignedHeader {
        signatures: vec![Signature::ZERO; MAX_VALIDATORS],
        next_validators: vec![Default::default(); MAX_VALIDATORS],
        ..signed
    };
    let blocks = [(2 << 20) - (32 << 10), MAX_BLOCK_BYTES, 1];
    let blocks = blocks.map(|bytes| (signed.clone(), vec![1; bytes].into()));
    for first in 0..3 {
        let answer = Response::blocks(blocks[first..].iter().cloned(), u32::MAX, u64::MAX);
        assert!(answer == Response::Blocks(blocks[first..=first].to_vec()));
        assert!(Response::decode(&answer.encode(u64::MAX, Encoding::Packed)) == Ok(answer));
    }
}

#[test]
fn a_large_block_for_which_the_request_has_no_room_is_answered_by_its_header() {
    let signed = SignedHeader::sign(Header::default(), &[]);
    let [small, large, none] = [1, 1 << 20, 0].map(|bytes| (signed.clone(), vec![1; bytes].into()));
    let answer = |bytes| Response::blocks([&small, &large, &small].into_iter().cloned(), 3, bytes);
    assert!(answer((1 << 20) - 1) == Response::Blocks(vec![small.clone(), none]));
    assert!(answer(1 << 20) == Response::Blocks(vec![small.clone(), large.clone()]));
}

//! Packed ranges, which random bytes seldom add up to. Any leaves in any order, compressed or not, decode to what was
//! encoded. After edits they decode to no more than the message says, or not at all.

#![no_main]

use alloy_primitives::{B256, U256, keccak256};
use larkspur_fuzz::{Edit, Key, Value, edited};
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Kind};
use larkspur_wire::{Answer, Encoding, Inline, Raw, Response};

/// A slot's key, or its number.
type Slot = (Result<Key, u16>, Value);

/// An account's key, nonce, storage root and code hash, and its slots.
type Contract = (Key, u64, Option<Key>, Option<Key>, Vec<Slot>);

libfuzzer_sys::fuzz_target!(|input: (Vec<Contract>, Vec<Edit>)| {
    let (contracts, edits) = input;
    let in_both_forms = |response: Response| {
        let compressed = Answer::from(response.clone()).compressed().encode(1, Encoding::Packed);
        [(response.encode(1, Encoding::Packed), response.clone()), (compressed, response)]
    };
    for (raw, response) in responses(&contracts).into_iter().flat_map(in_both_forms) {
        assert_eq!(Response::decode(&raw), Ok(response));
        let raw = Raw { payload: edited(&raw.payload, &edits).into(), ..raw };
        let leaf_bytes = match Response::decode(&raw) {
            Ok(Response::AccountRange { accounts, slots, .. }) => accounts.bytes() + slots.bytes(),
            Ok(Response::StorageRanges { slots, .. }) => slots.bytes(),
            _ => 0,
        };
        assert!(leaf_bytes <= raw.unpacked_bytes());
    }
});

fn responses(contracts: &[Contract]) -> [Response; 2] {
    let account = |(key, nonce, root, code, _): &Contract| {
        let storage_root = root.map_or(EMPTY_ROOT, Key::full);
        let code_hash = code.map_or(EMPTY_CODE, Key::full);
        (
            key.full(),
            Account { nonce: *nonce, storage_root, code_hash, ..Account::default() }.slim(),
        )
    };
    let slot = |(key, value): &Slot| {
        let numbered = |number| keccak256(B256::from(U256::from(number)));
        (key.map_or_else(numbered, Key::full), value.full(Kind::Slot))
    };
    let slots = || contracts.iter().flat_map(|(.., slots)| slots).map(slot).collect();
    let counts: Vec<_> = contracts.iter().map(|(.., slots)| slots.len() as u32).collect();
    let inline = (0..).zip(counts.clone()).map(|(account, slots)| Inline { account, slots });
    let accounts = Response::AccountRange {
        accounts: contracts.iter().map(account).collect(),
        inline: inline.filter(|tree| tree.slots > 0).collect(),
        slots: slots(),
        proof: Vec::new(),
    };
    [accounts, Response::StorageRanges { slots: slots(), counts, proof: Vec::new() }]
}

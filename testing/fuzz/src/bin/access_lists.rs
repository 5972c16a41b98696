//! Ethereum's access lists. One that decodes has a single encoding, and its changes are in the order and
//! the form that the store relies on.

#![no_main]

use std::sync::LazyLock;

use alloy_eip7928::AccountChanges;
use alloy_primitives::{hex, keccak256};
use arbitrary::Arbitrary;
use larkspur_chain::{AccessList, AccountUpdate, BlockChanges};
use larkspur_fuzz::{Edit, Item, edited};
use larkspur_trie::{EMPTY_CODE, Kind};

#[derive(Arbitrary, Debug)]
enum Input {
    Encoding(Item),
    Real(Vec<Edit>),
}

static REAL: LazyLock<Vec<u8>> = LazyLock::new(|| {
    hex::decode(include_str!("../../../../crates/chain/tests/access_list.hex").trim()).unwrap()
});

libfuzzer_sys::fuzz_target!(|input: Input| {
    let bytes = match input {
        Input::Encoding(item) => item.encode(),
        Input::Real(edits) => edited(&REAL, &edits),
    };
    let Ok(list) = AccessList::decode(&bytes) else { return };
    let entries: Vec<AccountChanges> = alloy_rlp::decode_exact(&bytes).unwrap();
    assert_eq!(alloy_rlp::encode(entries), bytes);
    assert!((0..list.account_count()).map(|at| list.key(at)).is_sorted_by(|a, b| a < b));
    for edit in (0..list.account_count()).map(|at| list.account(at)) {
        assert!(edit.slots.keys().is_sorted_by(|a, b| a < b));
        assert!(edit.slots.iter().all(|(_, value)| value.is_empty() || Kind::Slot.admits(value)));
        let AccountUpdate::Patch(patch) = edit.update else { panic!("{edit:?}") };
        if let Some(hash) = patch.code_hash.filter(|hash| *hash != EMPTY_CODE) {
            assert!(list.codes().iter().any(|code| keccak256(code) == hash));
        }
    }
});

//! Blocks have one encoding, and only well-formed ones decode.

use alloy_primitives::{B256, Bytes, U256};
use larkspur_chain::{AccountChange, AccountState, Block, MAX_BLOCK_BYTES};
use larkspur_trie::{EMPTY_CODE, Malformed};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;

fn blocks() -> impl Strategy<Value = Block> {
    let key = || any::<[u8; 32]>().prop_map(B256::from);
    let code_hash = prop_oneof![Just(EMPTY_CODE), key()];
    let state = (any::<u64>(), any::<u128>(), code_hash).prop_map(|(nonce, balance, code_hash)| {
        AccountState { nonce, balance: U256::from(balance), code_hash }
    });
    let slots = btree_map(key(), vec(1..=255u8, 0..=32), 0..5);
    let changes = btree_map(key(), (any::<bool>(), prop::option::of((state, slots))), 0..8);
    let codes = vec(vec(any::<u8>(), 1..100).prop_map(Bytes::from), 0..3);
    (changes, codes).prop_map(|(changes, codes)| {
        let accounts = changes.into_iter().map(|(key, (wipe, alive))| {
            let (state, slots) = alive.unzip();
            AccountChange { key, wipe, state, slots: slots.into_iter().flatten().collect() }
        });
        Block { accounts: accounts.collect(), codes }
    })
}

proptest! {
    #[test]
    fn a_block_decodes_to_what_was_encoded(block in blocks()) {
        prop_assert_eq!(Block::decode(&block.encode()), Ok(block));
    }
}

fn change(key: u8, slots: &[(u8, &[u8])]) -> AccountChange {
    AccountChange {
        key: B256::with_last_byte(key),
        wipe: false,
        state: Some(AccountState { nonce: 1, balance: U256::ZERO, code_hash: EMPTY_CODE }),
        slots: slots.iter().map(|(key, value)| (B256::with_last_byte(*key), value)).collect(),
    }
}

fn assert_refused(accounts: &[AccountChange]) {
    let block = Block { accounts: accounts.to_vec(), codes: Vec::new() };
    assert_eq!(Block::decode(&block.encode()), Err(Malformed));
}

#[test]
fn keys_out_of_order_or_repeated_are_refused() {
    for second in [1, 2] {
        assert_refused(&[change(2, &[]), change(second, &[])]);
        assert_refused(&[change(1, &[(2, &[1]), (second, &[1])])]);
    }
}

#[test]
fn a_slot_with_a_leading_zero_or_over_32_bytes_is_refused() {
    assert_refused(&[change(1, &[(1, &[0, 1])])]);
    assert_refused(&[change(1, &[(1, &[1; 33])])]);
}

#[test]
fn a_deleted_account_cannot_have_slots() {
    assert_refused(&[AccountChange { state: None, ..change(1, &[(1, &[1])]) }]);
}

#[test]
fn bytes_after_a_block_are_refused() {
    assert_eq!(Block::decode(&[&Block::default().encode()[..], &[0]].concat()), Err(Malformed));
}

#[test]
fn a_block_decodes_up_to_the_largest_size_and_with_no_absurd_number_of_codes() {
    let encoded = |codes| Block { accounts: Vec::new(), codes }.encode();
    let largest = encoded(vec![vec![1; MAX_BLOCK_BYTES - 13].into()]);
    assert_eq!(largest.len(), MAX_BLOCK_BYTES);
    assert!(Block::decode(&largest).is_ok());
    assert!(Block::decode(&encoded(vec![vec![1; MAX_BLOCK_BYTES - 12].into()])).is_err());
    assert!(Block::decode(&encoded(vec![Bytes::from_static(&[1]); 200_000])).is_err());
}

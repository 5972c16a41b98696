//! Reading Ethereum's access lists.

use alloy_eip7928::{AccountChanges, BalanceChange, BlockAccessIndex, SlotChanges, StorageChange};
use alloy_primitives::{Address, B256, U256, address, b256, hex, keccak256};
use larkspur_chain::{
    AccessList, AccountEdit, AccountPatch, AccountUpdate, BadBlock, BlockBody, BlockChanges,
    Header, MAX_BLOCK_BYTES, MAX_LIST_CHANGES, SecretKey, SignedHeader,
};
use larkspur_trie::EMPTY_CODE;

/// Of a block that go-ethereum 1.17.12 made. It destroys an account, makes a contract and ends a delegation.
fn geths_list() -> Vec<u8> {
    hex::decode(include_str!("access_list.hex").trim()).unwrap()
}

fn edit_of(list: &AccessList, address: Address) -> Option<AccountEdit<'_>> {
    let at = (0..list.account_count()).find(|at| *list.key(*at) == keccak256(address))?;
    Some(list.account(at))
}

fn write(slot: usize, values: &[(u64, u64)]) -> SlotChanges {
    let change =
        |&(at, value)| StorageChange::new(BlockAccessIndex::new(at), U256::from::<u64>(value));
    SlotChanges::new(U256::from(slot), values.iter().map(change).collect())
}

fn entry(address: u8, storage_changes: Vec<SlotChanges>) -> AccountChanges {
    AccountChanges { storage_changes, ..AccountChanges::new(Address::repeat_byte(address)) }
}

fn decode(entries: Vec<AccountChanges>) -> Result<AccessList, BadBlock> {
    AccessList::decode(&alloy_rlp::encode(entries))
}

#[test]
fn a_list_of_geths_gives_the_fields_that_changed_and_nothing_that_was_only_read() {
    let hash = b256!("f2f37018cf51ba4e97a16b6a0716547e72836277f7e39ee3730b262b6d8c0af3");
    assert_eq!(keccak256(geths_list()), hash);
    let list = AccessList::decode(&geths_list()).unwrap();
    assert_eq!((list.account_count(), list.codes().len()), (9, 1));
    assert!((0..9).map(|at| list.key(at)).is_sorted());

    assert_eq!(edit_of(&list, address!("00000961ef480eb55e80d19ad83579a64c007002")), None);
    let destroyed = edit_of(&list, address!("2e8f09c8fb026929498a20e7aaf4a76e2ce584b5")).unwrap();
    let patch = AccountPatch { balance: Some(U256::ZERO), ..Default::default() };
    assert_eq!(destroyed.update, AccountUpdate::Patch(patch));
    let authority = edit_of(&list, address!("344f9314deb3fa379aa21df40f3e39fb7ea513b5")).unwrap();
    let patch = AccountPatch { nonce: Some(2), balance: None, code_hash: Some(EMPTY_CODE) };
    assert_eq!(authority.update, AccountUpdate::Patch(patch));
}

#[test]
fn only_the_last_value_counts_and_zero_deletes_a_slot() {
    let balance = |at, wei: u64| BalanceChange::new(BlockAccessIndex::new(at), U256::from(wei));
    let entry = entry(1, vec![write(1, &[(1, 5), (2, 0x180)]), write(2, &[(1, 5), (3, 0)])]);
    let entry = entry.with_balance_change(balance(1, 9)).with_balance_change(balance(4, 7));
    let list = decode(vec![entry]).unwrap();
    let edit = list.account(0);
    let patch = AccountPatch { balance: Some(U256::from(7)), ..Default::default() };
    assert_eq!(edit.update, AccountUpdate::Patch(patch));
    let [one, two] = [1, 2].map(|slot| keccak256(B256::with_last_byte(slot)));
    assert!(edit.slots.iter().eq([(&two, &[][..]), (&one, &[1, 0x80])]));
}

#[test]
fn a_list_that_is_cut_short_padded_or_out_of_order_is_malformed() {
    let whole = geths_list();
    let mut refusals =
        Vec::from_iter((0..whole.len()).map(|len| AccessList::decode(&whole[..len])));
    refusals.extend([
        AccessList::decode(&[&whole[..], &[0]].concat()),
        decode(vec![entry(2, vec![]), entry(1, vec![])]),
        decode(vec![entry(1, vec![]), entry(1, vec![])]),
        decode(vec![entry(1, vec![write(1, &[(1, 1)]), write(1, &[(2, 1)])])]),
        decode(vec![entry(1, vec![write(1, &[(2, 1), (1, 1)])])]),
        decode(vec![entry(1, vec![write(1, &[])])]),
    ]);
    for refusal in refusals {
        assert!(matches!(refusal, Err(BadBlock::Malformed(_))), "{refusal:?}");
    }
}

#[test]
fn a_list_is_refused_just_past_either_limit() {
    let with_slots = |count| vec![entry(1, (0..count).map(|at| write(at, &[(1, 1)])).collect())];
    assert!(decode(with_slots(MAX_LIST_CHANGES - 1)).is_ok());
    assert_eq!(decode(with_slots(MAX_LIST_CHANGES)).unwrap_err(), BadBlock::TooManyChanges);
    let refusal = AccessList::decode(&vec![0; MAX_BLOCK_BYTES + 1]).unwrap_err();
    assert_eq!(refusal, BadBlock::TooLarge(MAX_BLOCK_BYTES + 1));
}

#[test]
fn validators_cannot_sign_an_access_list_as_a_block() {
    let header = Header { block_hash: keccak256(geths_list()), ..Header::default() };
    let key = SecretKey::from_secret_bytes([1; 32]).unwrap();
    assert!(BlockBody::new(&SignedHeader::sign(header, &[]), geths_list().into()).is_ok());
    assert!(BlockBody::new(&SignedHeader::sign(header, &[key]), geths_list().into()).is_err());
}

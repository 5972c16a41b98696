//! Valid blocks that leave the pages in an unusual shape. None may stop the store.

use alloy_primitives::{B256, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_simfs::{SimFs, StoreFile};
use larkspur_store::{Options, Store};
use larkspur_trie::EMPTY_CODE;

use crate::crashes::is_log;

pub(crate) fn key(number: u64) -> B256 {
    keccak256(number.to_be_bytes())
}

/// Gives these slots of an account one value. An empty one deletes them.
pub(crate) fn change(
    account: B256,
    slots: impl IntoIterator<Item = B256>,
    value: &[u8],
) -> AccountChange {
    let mut slots = Vec::from_iter(slots);
    slots.sort();
    let state = Some(AccountState { nonce: 1, balance: U256::ZERO, code_hash: EMPTY_CODE });
    let slots = slots.into_iter().map(|key| (key, value)).collect();
    AccountChange { key: account, wipe: false, state, slots }
}

pub(crate) fn with_code(account: B256, code: &[u8]) -> AccountChange {
    let state = Some(AccountState { nonce: 1, balance: U256::ZERO, code_hash: keccak256(code) });
    AccountChange { state, ..change(account, [], &[]) }
}

pub(crate) fn next_header(store: &Store, root: B256) -> TrustedHeader {
    let number = store.base().map_or(0, |base| base.number + 1);
    let header = Header { number, root, parent: key(number.wrapping_sub(1)), ..Header::default() };
    TrustedHeader::vouched(header, key(number))
}

/// Commits a block under whichever root it gives.
pub(crate) fn commit_block(store: &mut Store, mut block: Block) {
    block.accounts.sort_by_key(|change| change.key);
    if store.base().is_none() {
        store.declare(next_header(store, store.root())).unwrap();
    }
    let prepared = store.prepare(&[block]).unwrap();
    let header = next_header(store, prepared.root());
    store.replace_head(prepared, header).unwrap();
}

pub(crate) fn commit(store: &mut Store, accounts: impl IntoIterator<Item = AccountChange>) {
    commit_block(store, Block { accounts: Vec::from_iter(accounts), codes: Vec::new() });
}

/// Commits blocks that change an unrelated account, until `file` has been compacted away.
pub(crate) fn follow_until_compacted(store: &mut Store, disk: &SimFs, file: &str) {
    for round in 1..=255 {
        if !disk.files().contains(&file.into()) {
            return;
        }
        commit(store, [change(B256::repeat_byte(0xff), (0..1000).map(key), &[round; 32])]);
    }
    panic!("{file} was not compacted");
}

/// Pages of the usual size, in small files.
pub(crate) fn options() -> Options {
    Options { retained_roots: 2, file_bytes: 256 << 10, ..Options::default() }
}

/// Compaction can make a branch that small, by folding deltas in. Larger pages do it whatever the rules for
/// deltas are.
#[test]
fn the_last_sibling_of_a_branch_that_is_small_enough_to_merge_can_be_deleted() {
    let (disk, account) = (SimFs::default(), key(1));
    let mut store = disk.open_store(options()).unwrap();
    let under = |byte| Vec::from_iter((0..).map(key).filter(|key| key[0] == byte).take(33));
    let sibling = under(0x80)[0];
    commit(&mut store, [change(account, (0..16).flat_map(under).chain([sibling]), &[9; 32])]);
    store.close().unwrap();

    let mut store = disk.open_store(Options { page_bytes: 256 << 10, ..options() }).unwrap();
    commit(&mut store, [change(account, [sibling], &[])]);
    store.audit(|_| {}).unwrap();
}

/// Compaction writes a page and its delta as one, so nothing else would ever split such a page. It
/// could be grown until the index cannot hold its length.
#[test]
fn slots_that_lie_beside_their_accounts_do_not_make_a_page_grow_past_its_limit() {
    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    commit(&mut store, (0..600).map(|account| change(key(account), [], &[])));
    commit(&mut store, (0..60).map(|account| change(key(account), (0..60).map(key), &[9; 32])));
    for path in disk.files().iter().filter(|path| is_log(path)) {
        let sizes = StoreFile::read(&disk, path).records.into_iter().map(|record| record.at.len());
        assert!(sizes.max() < Some(2 * options().page_bytes));
    }
}

#[test]
fn no_layout_of_the_trees_that_are_destroyed_makes_the_flat_size_drift() {
    let mut store = SimFs::default().open_store(crate::world::options()).unwrap();
    commit(&mut store, [change(B256::ZERO, (0..30_000).map(key), &[1; 8])]);
    let (first_bytes, mut made_bytes) = (store.stored_bytes(), 0);
    for round in 0..8 {
        // Of 512 pages, every other one has a single leaf, and is mostly its heading.
        let slots = |page: u64| {
            let slot = move |slot| {
                let mut key = key(page * 100 + slot);
                key[..2].copy_from_slice(&((page as u16) << 4).to_be_bytes());
                key
            };
            (0..if page.is_multiple_of(2) { 1 } else { 12 }).map(slot)
        };
        let tree = change(key(round), (0..512).flat_map(slots), &[1; 8]);
        let before = store.stored_bytes();
        commit_block(&mut store, Block { accounts: vec![tree], codes: Vec::new() });
        made_bytes += store.stored_bytes() - before;
        let gone = AccountChange { key: key(round), ..Default::default() };
        commit_block(&mut store, Block { accounts: vec![gone], codes: Vec::new() });
    }
    let drift_bytes = store.stored_bytes().abs_diff(first_bytes);
    assert!(drift_bytes < made_bytes / 50, "{drift_bytes} of {made_bytes}");
}

//! What a store that is larger than the page cache asks of its device, for answers and for the blocks of a download.

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_chain::Block;
use larkspur_simfs::SimFs;
use larkspur_store::{NextBlock, Options, Scans, Store};
use larkspur_trie::{Account, Leaves, Path, Span, Tree, verify_accounts, verify_storage};

use crate::layout::{change, commit, commit_block, key, with_code};

const ACCOUNT: B256 = B256::repeat_byte(7);
const TREE: Tree = Tree::Storage(ACCOUNT);

/// They make 256 pages of 24 kB.
const SLOTS: u64 = 92_000;

/// A store with no memory for deltas. Its pages lie in the order of their keys, and their deltas in eight blocks.
fn aged(disk: &SimFs) -> Store {
    let mut store = disk.open_store(Options { delta_bytes: 0, ..Options::default() }).unwrap();
    commit(&mut store, [change(ACCOUNT, (0..SLOTS).map(key), &[0xff; 32])]);
    for first in (0..800).step_by(100) {
        commit(&mut store, [change(ACCOUNT, (first..first + 100).map(key), &[1; 32])]);
    }
    store
}

#[test]
fn ranges_are_read_in_a_few_large_reads_that_leave_their_scans_nothing_to_wait_for() {
    let disk = SimFs::cold();
    let store = aged(&disk);
    let (reader, sizes) = (store.reader(), store.reader().sizes().unwrap());
    let (_, view) = reader.latest().unwrap();
    let device = disk.watch_prefetches(|| {
        for span in (0..16).map(|nibble| Path::ROOT.child(nibble).span()) {
            reader.read_scans_ahead(Scans::Storage(&[ACCOUNT], span), 2 << 20, || true);
            view.cursor().scan_span(TREE, span, |_, _| true).unwrap();
        }
    });
    assert_eq!(device.missed_reads, 0);
    assert!(device.ios < 60, "{} for 256 pages, nearly all with deltas", device.ios);
    assert!(device.bytes < (sizes.pages + sizes.deltas) * 3 / 2, "{}", device.bytes);
}

#[test]
fn a_server_that_gets_every_fourth_range_reads_little_of_the_pages_between_them() {
    let disk = SimFs::cold();
    let store = aged(&disk);
    let (reader, sizes) = (store.reader(), store.reader().sizes().unwrap());
    let device = disk.watch_prefetches(|| {
        for span in (0..16).step_by(4).map(|nibble| Path::ROOT.child(nibble).span()) {
            reader.read_scans_ahead(Scans::Storage(&[ACCOUNT], span), 2 << 20, || true);
        }
    });
    assert!(
        device.bytes < sizes.pages * 11 / 40 + sizes.deltas * 2,
        "{} of {sizes:?}",
        device.bytes
    );
}

#[test]
fn nothing_is_read_ahead_past_a_requests_size_or_time_or_in_a_store_that_is_cached() {
    let device = |disk: SimFs, bytes, go_on: bool| {
        let reader = aged(&disk).reader();
        let scans = Scans::Storage(&[ACCOUNT], Span::ALL);
        disk.watch_prefetches(|| reader.read_scans_ahead(scans, bytes, || go_on)).bytes
    };
    assert!((100_000..600_000).contains(&device(SimFs::cold(), 100_000, true)));
    assert_eq!(device(SimFs::cold(), usize::MAX, false), 0);
    assert_eq!(device(SimFs::default(), usize::MAX, true), 0);
}

#[test]
fn codes_that_are_asked_for_in_any_order_share_their_reads() {
    let disk = SimFs::cold();
    let mut store = disk.open_store(Options::default()).unwrap();
    let codes = Vec::from_iter((0..400).map(|number| Bytes::from(key(number).repeat(160))));
    let accounts = codes.iter().map(|code| with_code(keccak256(code), code)).collect();
    let hashes = Vec::from_iter(codes.iter().map(keccak256));
    commit_block(&mut store, Block { accounts, codes });
    let reader = store.reader();
    let device = disk.watch_prefetches(|| {
        for hashes in hashes.chunks(10) {
            reader.read_codes_ahead(hashes, 1 << 20, || true);
            assert!(reader.codes(hashes).all(|code| code.unwrap().is_some()));
        }
    });
    assert_eq!(device.missed_reads, 0);
    assert!(device.ios < 80, "{} for 400 codes", device.ios);
}

/// A download that has all of `source`, and has not been declared.
fn downloaded(disk: &SimFs, source: &Store) -> Store {
    let (_, view) = source.reader().latest().unwrap();
    let leaves = |tree| {
        let mut leaves = Leaves::default();
        let push = |key: &B256, value: &[u8]| {
            leaves.push(*key, value);
            true
        };
        view.cursor().scan(tree, &B256::ZERO, push).unwrap();
        leaves
    };
    let mut store = disk.open_store(Options { delta_bytes: 0, ..Options::default() }).unwrap();
    let accounts = leaves(Tree::Accounts);
    let proven = verify_accounts(source.root(), Span::ALL, &accounts, &[], Leaves::default(), &[]);
    store.write(&proven.unwrap()).unwrap();
    let trees = [(ACCOUNT, Account::links(accounts.value(0)).0)];
    let proven = verify_storage(&trees, Span::ALL, leaves(TREE), &[SLOTS as u32], &[]);
    store.write(&proven.unwrap()).unwrap();
    store
}

#[test]
fn blocks_that_are_read_in_parts_take_a_fraction_of_their_pages_and_wait_for_no_other_read() {
    let mut source = aged(&SimFs::default());
    let disk = SimFs::cold();
    let mut store = downloaded(&disk, &source);
    assert!(store.is_cold_download());
    // The two blocks of a run change different sections of some pages, and the second run meets deltas.
    for first in [1_000, 2_000] {
        let blocks = [first..first + 25, first + 25..first + 50].map(|slots| Block {
            accounts: vec![change(ACCOUNT, slots.map(key), &[2; 32])],
            codes: Vec::new(),
        });
        let device = disk.watch_prefetches(|| {
            let roll = |store: &mut Store| store.roll_forward(&blocks, NextBlock::default());
            store.with_parts_of(&blocks, roll).unwrap();
        });
        assert!(device.bytes < 50 * 10_000, "{} for pages of 24 kB", device.bytes);
        assert_eq!(device.missed_reads, 0);
        for block in blocks {
            commit_block(&mut source, block);
        }
        assert_eq!(store.root(), source.root());
    }
}

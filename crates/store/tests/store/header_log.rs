//! The header log: what it keeps, what that costs, and what crashes, damage and a full disk do to it.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use alloy_primitives::B256;
use larkspur_chain::{Header, Signature, SignedHeader, TrustedHeader};
use larkspur_simfs::{Errno, SimFs};
use larkspur_store::{HEADER_FILE_NUMBERS, Options, SavedBlock, Store};
use larkspur_trie::EMPTY_ROOT;

use crate::crashes::{CRASHES, crashed, without_unsynced};
use crate::world::options;

const BLOCK: &[u8] = &[1; 100];

/// The headers of an empty state up to number `last`.
fn chain(last: u64) -> Vec<Header> {
    grown(&[Header { root: EMPTY_ROOT, ..Header::default() }.with_block(BLOCK)], last, |it| it)
}

/// `start`, and then headers up to number `last` with an `edit` made to each.
fn grown(start: &[Header], last: u64, edit: impl Fn(Header) -> Header) -> Vec<Header> {
    let mut headers = start.to_vec();
    while let Some(parent) = headers.last().filter(|it| it.number < last) {
        headers.push(edit(parent.child(parent.timestamp_ms + 1, EMPTY_ROOT, BLOCK)));
    }
    headers
}

/// The store checks no signature.
fn signed(header: Header) -> TrustedHeader {
    let signatures = vec![Signature::ZERO];
    TrustedHeader::of_own_disk(
        SignedHeader { header, signatures, next_validators: Vec::new() },
        header.hash(),
    )
}

fn follow(store: &mut Store, headers: &[Header]) {
    for header in headers.iter().copied().map(signed) {
        store.declare(header.clone()).unwrap();
        store.save_applied(&[SavedBlock::of(&(header, BLOCK.into()))]).unwrap();
    }
}

fn followed(headers: &[Header], options: Options) -> (SimFs, Store) {
    let disk = SimFs::default();
    let mut store = disk.open_store(options).unwrap();
    follow(&mut store, headers);
    (disk, store)
}

fn file(number: u64) -> PathBuf {
    Path::new(SimFs::STORE).join(format!("headers.{number:08}"))
}

/// The run that the log has up to `last`.
fn read(store: &Store, last: &Header) -> Vec<Header> {
    store.reader().old_blocks().headers(last.block_ref(), usize::MAX, |_| None)
}

/// A store that has been given `headers` without their blocks.
fn with_saved(headers: &[Header]) -> (SimFs, Store) {
    let (disk, store) = followed(&[], options());
    store.reader().save_headers(headers);
    (disk, store)
}

fn numbers(run: &[Header]) -> Option<RangeInclusive<u64>> {
    Some(run.first()?.number..=run.last()?.number)
}

#[test]
fn headers_outlast_their_blocks_and_no_block_waits_for_them_to_be_synced() {
    let chain = chain(1_999);
    let (disk, store) = followed(&chain, Options { slack_bytes: 400_000, ..options() });
    assert!(store.saved_blocks(..1_000).unwrap().is_empty());
    assert_eq!(read(&store, &chain[1_999]), chain);
    assert!(!disk.is_synced(&file(0)));
    assert_eq!(disk.size(&file(0)) / chain.len(), 81);
    store.close().unwrap();
    assert!(disk.is_synced(&file(0)));
}

#[test]
fn an_opening_refills_the_log_from_the_block_log_after_a_power_cut_or_the_loss_of_its_file() {
    let chain = chain(120);
    let (disk, store) = followed(&chain, options());
    drop(store);
    let without_file = disk.copy();
    without_file.replace(&file(0), None);
    for disk in (0..CRASHES.len()).map(|way| crashed(&disk, way, 0)).chain([without_file]) {
        assert_eq!(read(&disk.open_store(options()).unwrap(), &chain[120]), chain);
    }
}

#[test]
fn a_bad_sector_or_a_flipped_bit_costs_only_the_fifty_headers_of_its_page() {
    let chain = chain(199);
    let harms: [fn(&SimFs); 2] = [
        |disk| disk.make_unreadable(&file(0), 5_000..5_001),
        |disk| disk.flip_bit(&file(0), 5_000),
    ];
    for harm in harms {
        let (disk, store) = with_saved(&chain);
        harm(&disk);
        let runs = [199, 75, 49].map(|last| numbers(&read(&store, &chain[last])));
        assert_eq!(runs, [Some(100..=199), None, Some(0..=49)]);
        store.reader().clone_to(Path::new("/backup")).unwrap();
        let backup = Store::open_on(Arc::new(disk.clone()), "/backup", options()).unwrap();
        assert_eq!(read(&backup, &chain[199]), chain[100..]);
    }
}

#[test]
fn a_moment_of_failed_reads_does_not_make_a_write_drop_the_rest_of_its_page() {
    let chain = chain(20);
    let (disk, store) = with_saved(&chain[..20]);
    disk.fail_reads(0..u64::MAX);
    store.reader().save_headers(&chain[20..]);
    disk.fail_reads(0..0);
    assert_eq!(read(&store, &chain[19]), chain[..20]);
}

#[test]
fn headers_that_did_not_fit_on_a_full_disk_are_served_meanwhile_and_written_later() {
    let chain = chain(149);
    let (disk, store) = with_saved(&chain[..50]);
    disk.set_full(true);
    store.reader().save_headers(&chain[50..100]);
    assert_eq!(read(&store, &chain[99]), chain[..100]);
    disk.set_full(false);
    store.reader().save_headers(&chain[100..]);
    let store = without_unsynced(&disk).open_store(options()).unwrap();
    assert_eq!(read(&store, &chain[149]), chain);
}

#[test]
fn the_failure_of_any_call_costs_the_header_log_no_header() {
    let chain = chain(120);
    for call in 0..12 {
        let (disk, store) = with_saved(&chain[..40]);
        disk.fail_after(call, Errno::IO);
        chain[40..].chunks(20).for_each(|headers| store.reader().save_headers(headers));
        let store = without_unsynced(&disk).open_store(options()).unwrap();
        assert_eq!(numbers(&read(&store, &chain[120])), Some(0..=120), "call {call}");
    }
}

#[test]
fn an_unreadable_page_is_written_over_once_all_its_headers_have_come_again() {
    let chain = chain(199);
    let (disk, store) = with_saved(&chain);
    disk.flip_bit(&file(0), 5_000);
    disk.fail_reads(0..u64::MAX);
    store.reader().save_headers(&chain[50..100]);
    disk.fail_reads(0..0);
    let store = without_unsynced(&disk).open_store(options()).unwrap();
    assert_eq!(read(&store, &chain[199]), chain);
}

#[test]
fn a_chain_in_which_every_header_is_a_handover_is_kept_whole() {
    let next_validators = B256::repeat_byte(1);
    let chain = grown(&chain(0), 120, |header| Header { next_validators, ..header });
    assert_eq!(read(&with_saved(&chain).1, &chain[120]), chain);
}

#[test]
fn a_restarted_network_s_headers_displace_the_old_ones_and_are_never_linked_to_them() {
    let old = chain(80);
    let restart = |header| Header { epoch: 2, handover: B256::repeat_byte(2), ..header };
    let new = grown(&old[..=30], 60, restart);
    let (disk, mut store) = followed(&old, options());
    let before = disk.read(&file(0));
    follow(&mut store, &new[31..]);
    assert_eq!(read(&store, &new[60]), new);
    assert_eq!(read(&store, &old[80]), old[61..]);

    // A power cut has undone the writes.
    drop(store);
    disk.replace(&file(0), Some(before));
    assert_eq!(read(&disk.open_store(options()).unwrap(), &new[60]), new);
}

#[test]
fn a_backup_has_the_headers_and_shares_no_later_write() {
    let chain = chain(70);
    let (disk, mut store) = followed(&chain[..=60], options());
    store.reader().save_headers(&chain[61..=65]);
    let in_use = Store::open_while_in_use_on(Arc::new(disk.clone()), SimFs::STORE).unwrap();
    in_use.reader().clone_to(Path::new("/backup")).unwrap();
    follow(&mut store, &chain[61..]);
    let backup = Store::open_on(Arc::new(disk), "/backup", options()).unwrap();
    assert_eq!(read(&backup, &chain[65]), chain[..=65]);
    assert_eq!(read(&backup, &chain[70]), []);
}

#[test]
fn a_root_source_s_headers_stay_out() {
    let (disk, mut store) = followed(&[], options());
    for header in chain(3) {
        store.declare(TrustedHeader::vouched(header, header.hash())).unwrap();
        store.save_applied(&[]).unwrap();
    }
    drop(store);
    disk.open_store(options()).unwrap();
    assert!(!disk.files().contains(&file(0)));
}

#[test]
fn a_file_expires_only_when_all_its_headers_are_old_and_it_is_well_below_the_base() {
    let last_of = |file: u64| {
        let number = (file + 1) * HEADER_FILE_NUMBERS - 1;
        Header { number, timestamp_ms: 100 * file, ..Header::default() }
    };
    let (disk, store) = with_saved(&[0, 1, 2, 3].map(last_of));
    let left = |unix_ms| {
        store.reader().expire_headers(unix_ms, last_of(3).block_ref());
        Vec::from_iter((0..4).filter(|number| disk.files().contains(&file(*number))))
    };
    assert_eq!([0, 100, 999].map(left), [vec![0, 1, 2, 3], vec![1, 2, 3], vec![2, 3]]);
}

//! The memory that a block takes. This is a process of its own, so that no other test's is counted.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use alloy_primitives::{U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_store::{Options, Sender, Store, mapped_buffer_bytes};
use larkspur_trie::EMPTY_CODE;

/// What is allocated now, and the most that has been.
static BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

/// The process's own peak would also have the threads' stacks and the allocator's slack, which vary from run to run.
struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(bytes: usize) {
    PEAK_BYTES.fetch_max(BYTES.fetch_add(bytes, Relaxed) + bytes, Relaxed);
}

// SAFETY: every call is passed on unchanged, and counting neither allocates nor panics.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size());
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        BYTES.fetch_sub(layout.size(), Relaxed);
        count(new_size);
        // SAFETY: as above.
        unsafe { System.realloc(old, layout, new_size) }
    }

    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: as above.
        unsafe { System.dealloc(old, layout) }
    }
}

#[test]
fn a_block_of_many_changes_takes_no_more_memory_than_a_write_may() {
    let dir = tempfile::tempdir().unwrap();
    let write_bytes = 1 << 20;
    let mut store = Store::open(dir.path(), Options { write_bytes, ..Options::default() }).unwrap();
    let header = Header { root: store.root(), ..Header::default() };
    let header = TrustedHeader::vouched(header, header.hash());
    store.declare(header.clone()).unwrap();
    let state = Some(AccountState { nonce: 1, balance: U256::ONE, code_hash: EMPTY_CODE });
    let change =
        |at: u32| AccountChange { key: keccak256(at.to_be_bytes()), state, ..Default::default() };
    let mut accounts = Vec::from_iter((0..100_000).map(change));
    accounts.sort_unstable_by_key(|change| change.key);
    let blocks = [Block { accounts, codes: Vec::new() }];
    let encoded = blocks[0].encode();

    let before = BYTES.load(Relaxed);
    PEAK_BYTES.store(before, Relaxed);
    let header = Header { root: store.root_after(&blocks).unwrap().unwrap(), number: 1, ..*header };
    let header = TrustedHeader::vouched(header, header.hash());
    store.apply(&[(header.clone(), encoded)], Sender::Peer).unwrap();
    assert_eq!(store.head(), Some(header));
    let taken = PEAK_BYTES.load(Relaxed) - before + mapped_buffer_bytes();
    assert!(taken <= 4 * write_bytes, "the block has taken {taken} bytes, more than a write may");
}

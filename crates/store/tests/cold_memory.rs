//! The memory of a store that is larger than the page cache. This is a process of its own, so that no other
//! test's is counted.
#![cfg(target_os = "linux")]

use std::io::Result;
use std::path::Path;
use std::sync::Arc;

use alloy_primitives::{B256, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_store::{File, FileSystem, Lock, Options, OsFileSystem, Store};
use larkspur_trie::EMPTY_CODE;

/// They make 4,096 pages of 12 kB.
const SLOTS: u32 = 750_000;

/// The real file system, or one of its files, with nothing cached. Syncs are left out.
struct Cold<T>(T);

impl FileSystem for Cold<OsFileSystem> {
    fn create_dir(&self, dir: &Path) -> Result<()> {
        self.0.create_dir(dir)
    }

    fn list(&self, dir: &Path) -> Result<Vec<String>> {
        self.0.list(dir)
    }

    fn sync_dir(&self, _: &Path) -> Result<()> {
        Ok(())
    }

    fn lock(&self, dir: &Path, shared: bool) -> Result<Option<Lock>> {
        self.0.lock(dir, shared)
    }

    fn create(&self, path: &Path) -> Result<Arc<dyn File>> {
        Ok(Arc::new(Cold(self.0.create(path)?)))
    }

    fn open(&self, path: &Path) -> Result<Arc<dyn File>> {
        Ok(Arc::new(Cold(self.0.open(path)?)))
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        self.0.rename(from, to)
    }

    fn link(&self, from: &Path, to: &Path) -> Result<()> {
        self.0.link(from, to)
    }

    fn remove(&self, path: &Path) -> Result<()> {
        self.0.remove(path)
    }

    fn random(&self) -> u64 {
        1
    }
}

impl File for Cold<Arc<dyn File>> {
    fn size(&self) -> Result<u64> {
        self.0.size()
    }

    fn links(&self) -> Result<u64> {
        self.0.links()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        self.0.read_at(buffer, offset)
    }

    fn is_cached(&self, _: u64) -> bool {
        false
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        self.0.write_at(bytes, offset)
    }

    fn allocate(&self, len: u64) -> Result<()> {
        self.0.allocate(len)
    }

    fn sync(&self) -> Result<()> {
        Ok(())
    }
}

fn peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

/// Keys that ascend evenly with the slot's number.
fn key(slot: u32) -> B256 {
    let mut key = keccak256(slot.to_be_bytes());
    key[..4].copy_from_slice(&(slot * (u32::MAX / SLOTS)).to_be_bytes());
    key
}

fn header(store: &Store, root: B256) -> TrustedHeader {
    let (number, parent) = store.head().map_or((0, B256::ZERO), |it| (it.number + 1, it.hash()));
    let header = Header { number, parent, root, ..Header::default() };
    TrustedHeader::vouched(header, header.hash())
}

fn commit(store: &mut Store, slots: impl Iterator<Item = u32>, value: u8) {
    let mut keys = Vec::from_iter(slots.map(key));
    keys.sort_unstable();
    keys.dedup();
    let change = AccountChange {
        state: Some(AccountState { nonce: 1, balance: U256::ONE, code_hash: EMPTY_CODE }),
        slots: keys.iter().map(|key| (*key, [value; 32])).collect(),
        ..AccountChange::default()
    };
    let prepared = store.prepare(&[Block { accounts: vec![change], codes: Vec::new() }]).unwrap();
    let header = header(store, prepared.root());
    store.commit(prepared, header).unwrap();
}

#[test]
fn deltas_a_block_and_the_compaction_after_it_together_keep_within_the_memory_for_deltas() {
    let dir = tempfile::tempdir().unwrap();
    let open = |delta_bytes| {
        // A write may take what it may in a node with the least memory allowed.
        let write_bytes = (176 << 20) / 10;
        let options = Options { retained_roots: 1, write_bytes, delta_bytes, ..Options::default() };
        Store::open_on(Arc::new(Cold(OsFileSystem)), dir.path(), options).unwrap()
    };
    let mut store = open(0);
    store.declare(header(&store, store.root())).unwrap();
    for first in (0..SLOTS).step_by(500) {
        commit(&mut store, first..first + 500, 1);
    }
    store.close().unwrap();

    let delta_bytes = 16 << 20;
    let mut store = open(delta_bytes);
    // The index, and whatever a first block sets up, are not counted.
    commit(&mut store, 0..1, 2);
    std::fs::write("/proc/self/clear_refs", "5").unwrap();
    let before = peak_bytes();
    let mut most_deltas = 0;
    for block in 0..50 {
        let slots =
            (0..2_000).map(|at: u32| (block * 2_000 + at).wrapping_mul(0x9e37_79b9) % SLOTS);
        commit(&mut store, slots, 3);
        most_deltas = most_deltas.max(store.reader().sizes().unwrap().deltas);
    }
    let bytes = peak_bytes().saturating_sub(before);
    println!("{bytes} bytes, with {most_deltas} in deltas");
    assert!(most_deltas > 2 << 20, "deltas of {most_deltas} bytes do not fill their room");
    assert!(bytes <= delta_bytes, "it has taken {bytes} bytes");
}

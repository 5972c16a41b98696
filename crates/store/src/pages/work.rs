//! How much one change has decoded and hashed, in pages of the real size whose keys were chosen to make that most.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use alloy_primitives::{B256, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_trie::{EMPTY_CODE, Kind, Leaves, root};

use crate::files::{File, FileSystem, Lock, OsFileSystem};
use crate::{Options, Store};

/// The slots of the largest page that hashed keys can make.
const MOST_SLOTS: usize = (256 << 10) / 33;

thread_local! {
    static DECODED_LEAVES: Cell<usize> = const { Cell::new(0) };
    static HASHED_NODES: Cell<usize> = const { Cell::new(0) };
}

/// Counts leaves that this thread unpacks.
pub(super) fn count_decoded(leaves: usize) {
    DECODED_LEAVES.set(DECODED_LEAVES.get() + leaves);
}

/// Counts leaves that this thread hashes, and nodes above the subtrees of a page.
pub(super) fn count_hashed(nodes: usize) {
    HASHED_NODES.set(HASHED_NODES.get() + nodes);
}

/// The key that has these nibbles, and then zeros.
fn key(path: &[u8]) -> B256 {
    let mut key = B256::ZERO;
    for (depth, nibble) in path.iter().enumerate() {
        key[depth / 2] |= nibble << if depth % 2 == 0 { 4 } else { 0 };
    }
    key
}

/// `count` keys under `path`, evenly spread.
fn spread(path: &[u8], count: usize) -> Vec<B256> {
    let nibbles = |at: usize| [0, 4, 8, 12].map(|shift| (at >> shift & 0xf) as u8);
    (0..count).map(|at| key(&[path, &nibbles(at)].concat())).collect()
}

/// `count` lone keys beside `path` at each of `depths`, where it has zeros.
fn beside(path: &[u8], depths: impl Iterator<Item = usize>, count: u8) -> Vec<B256> {
    let at = |depth| (1..=count).map(move |nibble| key(&[&path[..depth], &[nibble]].concat()));
    depths.flat_map(at).collect()
}

/// The real file system, on which every store has the same salt. That decides when a delta is full.
struct FixedSalt;

impl FileSystem for FixedSalt {
    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        OsFileSystem.create_dir(dir)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        OsFileSystem.list(dir)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        OsFileSystem.sync_dir(dir)
    }

    fn lock(&self, dir: &Path, shared: bool) -> io::Result<Option<Lock>> {
        OsFileSystem.lock(dir, shared)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        OsFileSystem.create(path)
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        OsFileSystem.open(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        OsFileSystem.rename(from, to)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        OsFileSystem.link(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.remove(path)
    }

    fn random(&self) -> u64 {
        1
    }
}

/// A store with one contract, and the slots that this should have.
struct Contract {
    store: Store,
    slots: BTreeMap<B256, Vec<u8>>,
    dir: tempfile::TempDir,
}

impl Contract {
    fn with(steps: &[Vec<B256>]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open_on(Arc::new(FixedSalt), dir.path(), Options::default()).unwrap();
        let mut contract = Self { store, slots: BTreeMap::new(), dir };
        let header = contract.next_header(contract.store.root());
        contract.store.declare(header).unwrap();
        for keys in steps {
            contract.set(keys, &[1]);
        }
        contract
    }

    fn next_header(&self, root: B256) -> TrustedHeader {
        let hash = |number: u64| keccak256(number.to_be_bytes());
        let number = self.store.base().map_or(0, |base| base.number + 1);
        let parent = hash(number.wrapping_sub(1));
        TrustedHeader::vouched(Header { number, root, parent, ..Header::default() }, hash(number))
    }

    /// Commits a block that gives these slots one value.
    fn set(&mut self, keys: &[B256], value: &[u8]) {
        let slots = BTreeMap::from_iter(keys.iter().map(|key| (*key, value.to_vec())));
        for (key, value) in slots.clone() {
            if value.is_empty() {
                self.slots.remove(&key);
            } else {
                self.slots.insert(key, value);
            }
        }
        let state = Some(AccountState { nonce: 1, balance: U256::ZERO, code_hash: EMPTY_CODE });
        let slots = Leaves::from_iter(slots);
        let accounts = vec![AccountChange { key: B256::ZERO, wipe: false, state, slots }];
        let prepared = self.store.prepare(&[Block { accounts, ..Block::default() }]).unwrap();
        let header = self.next_header(prepared.root());
        self.store.commit(prepared, header).unwrap();
    }

    /// The size of its log.
    fn log_bytes(&self) -> u64 {
        let files = std::fs::read_dir(self.dir.path()).unwrap().map(|file| file.unwrap().path());
        let logs = files.filter(|path| path.extension().is_some_and(|it| it == "log"));
        logs.map(|path| path.metadata().unwrap().len()).sum()
    }

    /// Changes, deletes and adds slots one at a time.
    ///
    /// A change that fills the delta has the page written again, and may take more. The salt decides which do,
    /// and those are a few in a hundred.
    fn assert_changes_are_cheap(&mut self) {
        let keys = Vec::from_iter(self.slots.keys().copied());
        let mut changes = Vec::new();
        for round in 0..30 {
            // The last keys are the lone ones.
            for key in [keys[round * 7_919 % keys.len()], keys[keys.len() - 1 - 7 * round]] {
                let near = key ^ B256::with_last_byte(1);
                changes.extend([(key, &[2][..]), (key, &[]), (near, &[3])]);
            }
        }
        let mut new_bases = 0;
        for (key, value) in &changes {
            let before = self.log_bytes();
            DECODED_LEAVES.set(0);
            HASHED_NODES.set(0);
            self.set(&[*key], value);
            if self.log_bytes() - before > 192 << 10 {
                new_bases += 1;
                continue;
            }
            let leaves = DECODED_LEAVES.get();
            let nodes = HASHED_NODES.get();
            assert!(nodes <= MOST_SLOTS, "a change has to hash {nodes} nodes");
            // A page of hashed keys is decoded in part and then whole, for a change that reshapes it.
            assert!(leaves <= 2 * MOST_SLOTS, "a change has to decode {leaves} leaves");
        }
        assert!(new_bases <= changes.len() / 4, "{new_bases} new bases");
        self.assert_is_right();
    }

    fn assert_is_right(&self) {
        let account = self.store.reader().working().account(&B256::ZERO).unwrap().unwrap();
        assert_eq!(account.storage_root, root(Kind::Slot, &Leaves::from_iter(self.slots.clone())));
        self.store.audit(|_| {}).unwrap();
    }
}

#[test]
fn a_change_under_a_long_path_with_lone_slots_takes_no_more_than_in_a_page_of_hashed_keys() {
    let path = [0; 58];
    for count in [10_000, 30_000] {
        Contract::with(&[spread(&path, count), beside(&path, 0..58, 15)])
            .assert_changes_are_cheap();
    }
}

#[test]
fn a_change_among_several_such_paths_takes_no_more_than_in_a_page_of_hashed_keys() {
    // Each has a subtree that is just small enough to be hashed whole, or just too large.
    for count in [3_960, 3_980] {
        let mut steps = [beside(&[0; 7], 0..7, 15), Vec::new()];
        for nibble in 0..5 {
            let mut path = [0; 58];
            path[7] = nibble;
            steps[1].extend(spread(&path, count));
            steps[1].extend(beside(&path, 8..58, 15));
        }
        Contract::with(&steps).assert_changes_are_cheap();
    }
}

#[test]
fn a_change_above_thousands_of_small_subtrees_takes_no_more_than_in_a_page_of_hashed_keys() {
    let mut keys = Vec::new();
    for number in 0..=u8::MAX {
        let mut path = [0; 60];
        path[14..16].copy_from_slice(&[number >> 4, number & 0xf]);
        keys.extend(beside(&path, (17..60).step_by(2), 1));
        keys.extend(spread(&path, 170));
    }
    Contract::with(&[beside(&[0; 14], 0..14, 15), keys]).assert_changes_are_cheap();
}

#[test]
fn a_coarse_subtree_that_loses_its_last_sibling_is_decoded_with_it_and_no_other_is() {
    let mut steps = [beside(&[0; 7], 0..7, 15), Vec::new()];
    let path = |nibble| [&[0; 7][..], &[nibble], &[0; 50]].concat();
    for nibble in 0..5 {
        // The lone slots are just too many for one subtree with the others.
        steps[1].extend(spread(&path(nibble), 3_971));
        steps[1].extend(beside(&path(nibble), 8..40, 15));
        steps[1].extend(beside(&path(nibble), 50..51, 1));
    }
    let mut contract = Contract::with(&steps);
    for nibble in 0..5 {
        for value in [&[][..], &[1]] {
            let before = contract.log_bytes();
            DECODED_LEAVES.set(0);
            contract.set(&beside(&path(nibble), 50..51, 1), value);
            if contract.log_bytes() - before < 192 << 10 {
                assert!((3_971..=2 * MOST_SLOTS).contains(&DECODED_LEAVES.get()));
            }
            contract.assert_is_right();
        }
    }
}

#[test]
fn a_change_to_a_page_without_room_for_hashes_decodes_it_once() {
    // Sixteen subtrees of these would take more than the page may spend on hashes.
    let keys = spread(&[0], 40);
    let others = (1..16).flat_map(|nibble| spread(&[nibble], 100));
    let mut contract = Contract::with(&[Vec::from_iter(others.chain(keys.clone()))]);
    DECODED_LEAVES.set(0);
    contract.set(&keys[..1], &[2]);
    let decoded = DECODED_LEAVES.get();
    assert!((keys.len()..2 * keys.len()).contains(&decoded), "{decoded}");
    contract.assert_is_right();
    for key in &keys {
        contract.set(&[*key], &[]);
    }
    contract.assert_is_right();
}

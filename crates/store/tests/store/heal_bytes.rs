//! A heal takes room in proportion to what has changed.
//!
//! The pages have their real size, and the slack is to the state as 128 MiB are to 10 GB.

use std::collections::BTreeMap;

use alloy_primitives::{B256, U256};
use larkspur_chain::{AccountChange, AccountState};
use larkspur_simfs::SimFs;
use larkspur_store::{Options, Store};
use larkspur_trie::{EMPTY_CODE, NodeRef, NodeSet, Path, Proven, ProvenDiff, Sketch, Target, Tree};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::layout::{change, commit, key};

const FLAT_BYTES: u64 = 8_000_000;

const SLOTS_PER_WRITE: usize = 1_000;

/// The nodes that are asked for together, and whose leaves make one write.
const NODES_PER_WRITE: usize = 128;

fn options() -> Options {
    Options {
        file_bytes: 16_000,
        slack_bytes: 100_000,
        heal_bytes: 50_000,
        write_bytes: 66_000,
        ..Options::default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Case {
    /// Of each account.
    slots: u64,
    value_bytes: usize,
    /// Whether a third of the changes are inserts, and a third deletes.
    churns: bool,
    by_diffs: bool,
    /// Each pass is to another pivot, and finds its share of the changes all over the state.
    passes: u64,
}

impl Case {
    fn accounts(&self) -> u64 {
        (FLAT_BYTES / (70 + self.slots * (32 + self.value_bytes as u64))).max(1)
    }

    /// The block of a `round` in which each slot changes with these `odds`. Round zero makes the state.
    fn changes(&self, round: u64, odds: f64) -> Vec<AccountChange> {
        let mut rng = ChaCha8Rng::seed_from_u64(round);
        let value = vec![round as u8 + 1; self.value_bytes];
        let state = Some(AccountState { nonce: 1, balance: U256::ZERO, code_hash: EMPTY_CODE });
        let mut changes = Vec::new();
        for account in 0..self.accounts() {
            let mut slots = BTreeMap::<B256, &[u8]>::new();
            for slot in 0..self.slots {
                if rng.random_bool(odds) {
                    match rng.random_range(0..if self.churns && round > 0 { 3 } else { 1 }) {
                        0 => slots.insert(key(slot), &value),
                        1 => slots.insert(key(round << 32 | slot), &value),
                        _ => slots.insert(key(slot), &[]),
                    };
                }
            }
            if !slots.is_empty() {
                let slots = slots.into_iter().collect();
                changes.push(AccountChange { key: key(account), wipe: false, state, slots });
            }
        }
        changes
    }

    fn ask(&self, source: &Store, target: &Target) -> ProvenDiff {
        let view = source.reader().working();
        let mut cursor = view.cursor();
        if !self.by_diffs {
            let nodes = [cursor.node(target.tree, &target.path).unwrap().unwrap()];
            let mut nodes = NodeSet::new(&nodes, 1).unwrap();
            return target.verify_nodes(vec![target.path], &mut nodes).unwrap().unwrap();
        }
        // Fingerprints can be equal by chance.
        let with_salt = |salt| {
            let diff = target.fingerprints(salt).answer(&mut cursor, target.tree, salt, || true);
            target.verify_diff(&diff.unwrap()).unwrap()
        };
        (0..=u8::MAX).find_map(with_salt).unwrap()
    }

    /// Heals `store` to `source` as the engine does, depth first and storage before accounts.
    fn pass(&self, source: &Store, store: &mut Store, mut after_write: impl FnMut(&Store)) {
        let place = |tree, path| (tree == Tree::Accounts, tree, path);
        let top = place(Tree::Accounts, Path::ROOT);
        let mut open = BTreeMap::from([(top, NodeRef::from(source.root()))]);
        while !open.is_empty() {
            let asked = Vec::from_iter((0..NODES_PER_WRITE).map_while(|_| open.pop_first()));
            let mut healed = Vec::new();
            for ((_, tree, path), node) in asked {
                let local = Sketch::read(&mut store.reader().working().cursor(), tree, path);
                let diff = self.ask(source, &Target { tree, path, node, local: local.unwrap() });
                open.extend(diff.missing.iter().map(|&(path, node)| (place(tree, path), node)));
                healed.extend(diff.healed);
            }
            for change in store.write(&Proven::from_healed(healed)).unwrap().debts {
                if let Some(debt) = change.debt.filter(|_| change.proven) {
                    let tree = Tree::Storage(change.account);
                    open.insert(place(tree, Path::ROOT), debt.storage_root.into());
                }
            }
            after_write(store);
        }
        assert!(store.is_complete_at(source.root()));
    }

    /// An import would put half of so small a state into one file.
    fn before(&self) -> (SimFs, Store) {
        let disk = SimFs::default();
        let mut store = disk.open_store(Options { write_bytes: usize::MAX, ..options() }).unwrap();
        let mut accounts = self.changes(0, 1.0);
        accounts.sort_by_key(|account| account.key);
        for accounts in accounts.chunks((SLOTS_PER_WRITE / self.slots as usize).max(1)) {
            for first in (0..self.slots as usize).step_by(SLOTS_PER_WRITE) {
                let part = |&AccountChange { key, state, ref slots, .. }: &AccountChange| {
                    let slots = slots.slice(first..slots.len().min(first + SLOTS_PER_WRITE));
                    let slots = slots.map(|(key, value)| (*key, value)).collect();
                    AccountChange { key, wipe: false, state, slots }
                };
                commit(&mut store, accounts.iter().map(part));
            }
        }
        drop(store);
        let store = disk.open_store(options()).unwrap();
        (disk, store)
    }

    /// Heals a quarter of the slots. Returns the largest size of the folder, and its limit.
    fn heal(&self) -> (u64, u64) {
        let (disk, mut store) = self.before();
        let base = store.head();
        let limit_bytes = options().disk_limit_bytes(store.stored_bytes());
        let mut source = disk.copy().open_store(Options::default()).unwrap();

        let mut most_bytes = 0;
        store.make_room_to_heal_to(u64::MAX, || true).unwrap();
        for round in 1..=self.passes {
            commit(&mut source, self.changes(round, 0.25 / self.passes as f64));
            self.pass(&source, &mut store, |_| most_bytes = most_bytes.max(disk.used_bytes()));
        }
        let read_only = Options { read_only: true, ..options() };
        assert_eq!(disk.copy().open_store(read_only).unwrap().head(), base);
        store.declare(source.head().unwrap()).unwrap();
        store.audit(|_| {}).unwrap();
        (most_bytes, limit_bytes)
    }
}

/// A tree of short values whose pages are about to split, so that they have the most slots.
const SHORT_VALUES: Case =
    Case { slots: 235_000, value_bytes: 2, churns: false, by_diffs: true, passes: 1 };

#[test]
fn a_heal_of_a_quarter_of_the_slots_fits_under_the_size_limit_beside_the_last_root() {
    let mut cases = Vec::new();
    for slots in [1, 55, 300, 125_000] {
        for (churns, by_diffs, passes) in [(false, true, 1), (true, false, 1), (true, true, 4)] {
            cases.push(Case { slots, value_bytes: 32, churns, by_diffs, passes });
        }
    }
    cases.push(SHORT_VALUES);
    cases.push(Case { slots: 55, value_bytes: 2, churns: true, by_diffs: false, passes: 2 });
    cases.into_par_iter().for_each(|case| {
        let (bytes, limit_bytes) = case.heal();
        assert!(bytes <= limit_bytes, "{case:?} takes {bytes} of {limit_bytes}");
    });
}

#[test]
fn a_follower_whose_deltas_have_filled_the_disk_gives_up_its_root_and_finishes_the_heal() {
    [55, 300].into_par_iter().for_each(|slots| {
        let case = Case { slots, value_bytes: 32, churns: false, by_diffs: true, passes: 1 };
        let (disk, mut store) = case.before();
        let mut source = disk.copy().open_store(Options::default()).unwrap();
        commit(&mut source, case.changes(1, 0.25));
        // What is healed last is new, so the heal needs more room even without the root.
        let new_slots = (0..15_000).map(key);
        commit(&mut source, [change(B256::repeat_byte(0xff), new_slots, &[1; 32])]);
        store.make_room_to_heal_to(u64::MAX, || true).unwrap();
        disk.set_capacity(Some(store.stored_bytes() * 7 / 5));
        case.pass(&source, &mut store, |_| {});
        assert!(!store.has_base());
    });
}

//! Harm to the files of a store that is open.

use std::path::PathBuf;

use larkspur_simfs::{Holds, Record, StoreFile};
use larkspur_store::Store;
use larkspur_trie::Tree;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::life::Life;
use crate::crashes::is_log;

impl Life {
    /// At times flips bits in the log, and returns whether it has.
    pub(super) fn rot(&mut self, store: &Store) -> bool {
        if !self.features.rot.is_some_and(|rot| rot.hits(&mut self.rng)) {
            return false;
        }
        // A bit that flips in a write that is not durable yet is a torn write.
        if store.reader().checkpoint().is_err() {
            return false;
        }
        let mut records = Vec::new();
        for path in self.files().into_iter().filter(|path| is_log(path)) {
            let of_file = StoreFile::sound_records(&self.disk, &path);
            records.extend(of_file.into_iter().map(|record| (path.clone(), record)));
        }
        let victims = if self.rng.random() {
            self.of_one_contract(records)
        } else {
            let count = self.rng.random_range(1..4);
            records.into_iter().choose_multiple(&mut self.rng, count)
        };
        for (path, record) in victims {
            self.disk.flip_bit(&path, record.at.end - 1);
        }
        self.is_harmed = true;
        true
    }

    /// The records that have some contract's account or its slots, which depend on each other.
    fn of_one_contract(&mut self, mut records: Vec<(PathBuf, Record)>) -> Vec<(PathBuf, Record)> {
        let owners = records.iter().filter_map(|(_, record)| match record.holds() {
            Holds::Leaves(tree, _) => tree.account(),
            _ => None,
        });
        let Some(contract) = owners.choose(&mut self.rng) else { return Vec::new() };
        records.retain(|(_, record)| match record.holds() {
            Holds::Leaves(Tree::Accounts, path) => path.covers(&contract),
            Holds::Leaves(Tree::Storage(owner), _) => owner == contract,
            _ => false,
        });
        records
    }
}

//! Validators' blocks and heals that are rolled back, beside another process that reads the files.

use std::path::Path;
use std::sync::Arc;

use alloy_primitives::B256;
use larkspur_simfs::SimFs;
use larkspur_store::{Applied, FileSystem, Options, Result, Store};
use rand::Rng;

use super::chain::header;
use super::checks::check_a_held_root;
use super::life::Life;
use crate::world::{submit, write_pieces};

const BACKUP: &str = "/backup-of-a-reader";

impl Life {
    /// Rolls back a store's heal, or hands it right or wrong blocks of a validator.
    pub(super) fn submit(&mut self, store: &mut Store) -> Result<()> {
        let base = store.base().unwrap().number;
        // The blocks that wait for the heal go with it.
        self.confirmed = Some(base);
        if self.rng.random_ratio(1, 5) {
            return store.roll_back();
        }
        let last = base + self.rng.random_range(1..4);
        while self.chain.tip() < last {
            self.chain.grow();
        }
        let blocks = self.chain.blocks(base, last);
        if self.rng.random_ratio(1, 3) {
            return write_pieces(store, &blocks);
        }
        let is_right = self.rng.random();
        let claimed = if is_right { self.chain.header(last) } else { header(last, B256::ZERO) };
        let before = store.head();
        match submit(store, &blocks, claimed.clone())? {
            Applied::Checked => {
                assert!(is_right && store.head() == Some(claimed) && !store.must_reopen());
                (self.confirmed, self.is_replayable) = (Some(last), true);
            }
            Applied::WrongRoot => assert!(!is_right && before.is_some() && store.head() == before),
            Applied::NoRoom => {
                assert!(before.is_some() && store.head() == before);
                let bytes: usize = blocks.iter().map(|block| block.encode().len()).sum();
                let is_large = bytes > self.features.options.saved_blocks_bytes();
                let is_disk_small = self.disk.free_bytes(Path::new(SimFs::STORE)).is_some();
                assert!(is_large || is_disk_small, "block {last} has room");
            }
            Applied::MustReopen => assert!(store.must_reopen() && before.is_none(), "block {last}"),
            applied => panic!("a store that has its base says {applied:?}"),
        }
        Ok(())
    }

    /// Opens the store again on the same disk, which must bring it back to its base.
    pub(super) fn roll_back(&mut self, store: Store) -> Result<Store> {
        let base = store.base();
        self.held = store.reader().latest().map(|(header, _)| header.number);
        if self.rng.random() {
            store.close()?;
        } else {
            drop(store);
        }
        let store = self.disk.open_store(self.features.options.clone())?;
        let numbers =
            [&base, &store.head(), &store.tip()].map(|it| it.as_ref().map(|it| it.number));
        assert!(store.head() == base && store.tip() == base, "base, head and tip are {numbers:?}");
        self.is_replayable = true;
        Ok(store)
    }

    /// Opens the files as a command does while the node runs.
    pub(super) fn freeze(&self, store: &Store) -> Result<Store> {
        let frozen = Store::open_while_in_use_on(Arc::new(self.disk.clone()), SimFs::STORE)?;
        assert_eq!(frozen.head(), store.base(), "a command does not see the base");
        Ok(frozen)
    }

    /// Checks a `frozen` store and its backup, after the numbers of its files may have been used again.
    pub(super) fn check_frozen(&mut self, frozen: &Store) -> Result<()> {
        let files = self.disk.files();
        let earlier = files.iter().filter(|path| path.starts_with(BACKUP));
        earlier.for_each(|path| self.disk.replace(path, None));
        let dir = Path::new(BACKUP).join(self.steps_left.to_string());
        frozen.reader().clone_to(&dir)?;
        let options = Options { read_only: true, ..self.features.options.clone() };
        let backup = Store::open_on(Arc::new(self.disk.clone()), &dir, options)?;
        assert_eq!(backup.head(), frozen.head());
        backup.audit(|_| {})?;
        check_a_held_root(&frozen.reader(), &self.chain.truth, &mut self.rng)
    }
}

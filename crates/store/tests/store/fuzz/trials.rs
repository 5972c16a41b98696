//! Blocks on trial and heals that are taken back, beside another process that reads the files.

use std::path::Path;
use std::sync::Arc;

use alloy_primitives::B256;
use larkspur_simfs::SimFs;
use larkspur_store::{Error, Options, Result, Store};
use rand::Rng;

use super::chain::header;
use super::checks::check_a_held_root;
use super::life::Life;

const BACKUP: &str = "/backup-of-a-reader";

impl Life {
    /// Takes back a store's heal, or tries right or wrong blocks on it.
    pub(super) fn try_blocks(&mut self, store: &mut Store) -> Result<()> {
        let (base, tip) = (store.base().unwrap().number, store.tip().unwrap().number);
        // Replays are taken back too.
        self.confirmed = Some(base);
        if self.rng.random_ratio(1, 5) {
            return store.take_back();
        }
        let parent = if self.rng.random() { base } else { tip };
        let last = parent + self.rng.random_range(1..4);
        while self.chain.tip() < last {
            self.chain.grow();
        }
        let is_right = self.rng.random();
        let claimed = if is_right { self.chain.header(last) } else { header(last, B256::ZERO) };
        let was_complete = store.head().is_some();
        let blocks = self.chain.blocks(parent, last);
        if self.features.makes_room {
            store.make_room_to_try(&blocks)?;
        }
        match store.try_blocks(&blocks, claimed.clone()) {
            Ok(_) => {
                assert!(is_right && store.head() == Some(claimed) && !store.must_reopen());
                (self.confirmed, self.is_replayable) = (Some(last), true);
            }
            Err(Error::Incomplete(_)) => {
                assert!(store.must_reopen() && !(is_right && was_complete), "block {last}");
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Opens the store again on the same disk, which must bring it back to its base.
    pub(super) fn take_back(&mut self, store: Store) -> Result<Store> {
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
        // Blocks that change nothing may have been replayed for good, and never declared.
        let is_tip_at_base = store.tip().zip(base.as_ref()).is_some_and(|(tip, base)| {
            tip.root == base.root
                && tip.number >= base.number
                && tip == self.chain.header(tip.number)
        });
        assert!(store.head() == base && is_tip_at_base, "base, head and tip are {numbers:?}");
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

//! One seed: a store that is opened again and again, and what each opening must find.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, Thread};

use larkspur_simfs::SimFs;
use larkspur_store::{Error, FileSystem, Options, Result, Store};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::chain::Chain;
use super::checks::{check_a_held_root, read_along};
use super::features::{Features, PAGE_SIZES, pick};
use super::steps::Session;
use crate::crashes::is_log;
use crate::snapshots;
use crate::world::{self};

pub(super) struct Life {
    pub features: Features,
    pub rng: ChaCha8Rng,
    pub chain: Chain,
    pub disk: SimFs,
    pub steps_left: usize,
    /// The newest tip that the store has called durable.
    pub confirmed: Option<u64>,
    /// The newest root that had been declared or committed when it stopped.
    pub declared: Option<u64>,
    /// The newest root that it held then.
    pub held: Option<u64>,
    /// Whether its files may have damage that no repair has dropped.
    pub is_harmed: bool,
    /// Whether harm or a full disk may have left a file without parity.
    pub may_lack_parity: bool,
    /// Whether the block log has been harmed since the last opening.
    pub is_block_log_harmed: bool,
    /// The same for the mark, since the last repair. A store that only reads leaves the mark as it is.
    pub is_mark_harmed: bool,
    /// The newest root that a kill may cost: the base when it was last told to free all room, in this opening.
    pub last_without_undo: Option<u64>,
    /// Whether only heals have changed it since its base, so that blocks must make it whole.
    pub is_replayable: bool,
    /// The folder of the last backup that was finished.
    pub backup: Option<String>,
}

pub(super) fn live(seed: u64, features: Features) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(2);
    let mut life = Life {
        chain: Chain::new(seed, &features),
        steps_left: features.steps,
        disk: if features.is_cold { SimFs::cold() } else { SimFs::default() },
        features,
        rng,
        confirmed: None,
        declared: None,
        held: None,
        is_harmed: false,
        may_lack_parity: false,
        is_block_log_harmed: false,
        is_mark_harmed: false,
        last_without_undo: None,
        is_replayable: false,
        backup: None,
    };
    // It follows from the empty state, or has something to join.
    (0..life.rng.random_range(0..2) * 20).for_each(|_| life.chain.grow());
    let mut found_damage = false;
    while life.steps_left > 0 {
        let store = life.open(found_damage);
        found_damage = life.run(store);
        life.assert_outlasts_a_bad_sector();
        life.suffer_while_closed();
        life.may_lack_parity |= life.is_harmed;
        if life.features.restore.is_some_and(|restore| restore.hits(&mut life.rng)) {
            life.disk = life.disk.copy_unsynced();
            // Only the store is opened, so a power cut may take the copy of the backup.
            life.backup = None;
        }
        if life.features.resize.is_some_and(|resize| resize.hits(&mut life.rng)) {
            life.features.options.page_bytes = pick(&mut life.rng, PAGE_SIZES);
        }
    }
    life.features.skip_scrub = Default::default();
    let mut store = life.open(found_damage);
    Session::new(&mut life, &mut store).finish().unwrap();
    // With only one root held, compaction can take every record that deleted anything.
    drop(store);
    let options = Options { retained_roots: 1, ..life.features.options.clone() };
    let mut store = life.disk.open_store(options).unwrap();
    store.reclaim().unwrap();
    life.assert_log_is_enough(&store);
}

impl Life {
    /// Opens the store as a node does, and checks that it has lost nothing, or has said so.
    fn open(&mut self, found_damage: bool) -> Store {
        let options = self.features.options.clone();
        let scrubs = !self.features.skip_scrub.hits(&mut self.rng);
        let open = |disk: &SimFs| {
            let store = disk.open_store(options.clone())?;
            store.reader().scrub(|| scrubs).map(|_| store)
        };
        let mut has_warned = self
            .meet_outage(|disk| disk.open_store(options.clone()).map(|it| it.has_lost_mark()))
            == Some(true);
        let mut opened = open(&self.disk);
        if let Err(error) = &opened {
            assert!(self.is_harmed && matches!(error, Error::Damaged(_)), "{error}");
        }
        has_warned |= opened.as_ref().is_ok_and(Store::has_lost_mark);
        let is_repaired = found_damage || opened.is_err();
        if is_repaired {
            drop(opened);
            self.meet_outage(|disk| disk.repair_store(options.clone()));
            self.repair();
            opened = open(&self.disk);
        }
        let store = opened.unwrap();

        let [base, tip] = [store.base(), store.tip()].map(|it| it.map(|header| header.number));
        let may_have_lost = self.is_harmed && (has_warned || is_repaired || tip.is_none());
        if may_have_lost {
            self.is_replayable = false;
        } else {
            // A repair rolls back blocks that were replayed provisionally, for the complete root under them.
            let is_rolled_back = is_repaired
                && (store.head().is_some() || self.features.unchecked.is_some() && tip >= base);
            // Blocks that only wait are fetched again if they rot, and that is not reported.
            let is_kept = tip >= self.confirmed || is_rolled_back || self.is_block_log_harmed;
            assert!(is_kept, "it is back at {tip:?} from {:?}", self.confirmed);
            assert!(base >= self.declared, "its base is back at {base:?} from {:?}", self.declared);
            let held = store.reader().latest().map(|(header, _)| header.number);
            // A repair takes the writes of an unfinished heal for final.
            assert!(
                held >= self.held || is_repaired,
                "it holds {held:?}, and held {:?}",
                self.held
            );
        }
        if store
            .tip()
            .is_some_and(|tip| !tip.root.is_zero() && tip != self.chain.header(tip.number))
        {
            // It has lost all that came after a twin's file, and is on another chain.
            assert!(may_have_lost, "it has silently become its twin");
            (self.disk, self.confirmed, self.declared, self.held) = Default::default();
            return self.open(false);
        }
        assert!(!store.must_reopen(), "a trial has outlasted an opening");
        self.confirmed = tip.map(|_| self.right_tip(&store));
        self.is_block_log_harmed = false;
        self.last_without_undo = None;
        self.is_harmed =
            self.is_harmed && !(is_repaired || (scrubs && self.has_no_damage_under_heal(&store)));
        if !self.is_harmed || scrubs {
            world::assert_consistent(&store);
            self.assert_log_is_enough(&store);
        }
        store
    }

    /// Repairs the store. If it rightly refuses to guess how far it had got, this does what it tells the operator.
    fn repair(&mut self) {
        while let Err(error) = self.disk.repair_store(self.features.options.clone()) {
            let blocks = self.disk.block_log_files().pop().unwrap_or_else(|| panic!("{error}"));
            let advice = format!("or delete {} to go on", blocks.file_name().unwrap().display());
            assert!(matches!(&error, Error::Io(why) if why.contains(&advice)), "{error}");
            // A file that a power cut has left without its header is no part of the log.
            let has_header =
                |path: &PathBuf| self.disk.read(path).iter().take(8).any(|it| *it != 0);
            let last = self.files().into_iter().rfind(|it| is_log(it) && has_header(it)).unwrap();
            let are_unreadable = [&last, &blocks].map(|path| !self.disk.is_readable(path));
            assert!(
                self.is_mark_harmed && are_unreadable == [true; 2],
                "{are_unreadable:?}: {error}"
            );
            self.disk.replace(&blocks, None);
            self.is_block_log_harmed = true;
        }
        self.is_mark_harmed = false;
    }

    /// The scrub leaves out a base that is not held. A node checks that after a rollback, as this does on a copy.
    fn has_no_damage_under_heal(&self, store: &Store) -> bool {
        let scrub_base = || {
            let (copy, options) = (self.disk.copy(), &self.features.options);
            copy.open_store(options.clone())?.roll_back()?;
            copy.open_store(options.clone())?.reader().scrub(|| true)
        };
        store.unheld_base().is_none() || scrub_base().is_ok()
    }

    /// All do in a complete store that has the room for them.
    fn assert_roots_outlast_a_kill(&self, store: &Store) {
        let (options, usual) = (&self.features.options, Options::default());
        let reader = self.disk.copy().open_store(options.clone()).unwrap().reader();
        let mut rng = self.rng.clone();
        for _ in 1..reader.held().len().min(4) {
            check_a_held_root(&reader, &self.chain.truth, &mut rng).unwrap();
        }
        if store.head().is_some()
            && options.slack_bytes >= usual.slack_bytes
            && options.history_bytes >= usual.history_bytes
        {
            let [mut before, after] = [store.reader().held(), reader.held()]
                .map(|held| Vec::from_iter(held.iter().map(|header| header.number)));
            before.retain(|number| Some(*number) > self.last_without_undo);
            assert!(after.ends_with(&before), "it held {before:?}, and would hold {after:?}");
        }
    }

    /// The loss of the snapshot would cost a complete store nothing.
    fn assert_log_is_enough(&self, store: &Store) {
        let (copy, options) = (self.disk.copy(), &self.features.options);
        // The deletions may have rotted, which no opening reads.
        let is_sound = || {
            let reader = copy.open_store(options.clone()).unwrap().reader();
            reader.rehearse_opening(|| true).unwrap().is_empty()
        };
        if store.head().is_some() && !self.has_bad_sector() && is_sound() {
            let rebuilt = snapshots::rebuilt(&self.disk, options);
            assert_eq!(rebuilt.head(), store.head());
            rebuilt.audit(|_| {}).unwrap();
        }
    }

    /// A scan or a copy loses all 4 KiB around a bad sector, as reads through Linux do. Here other
    /// reads do not.
    fn has_bad_sector(&self) -> bool {
        let copy = self.disk.copy();
        let is_readable = |path: &PathBuf| {
            let mut bytes = vec![0; copy.size(path)];
            copy.open(path).unwrap().read_at(&mut bytes, 0).is_ok()
        };
        !self.files().iter().all(is_readable)
    }

    /// Takes steps until the store stops or fails. Returns whether it said that it is damaged.
    fn run(&mut self, mut store: Store) -> bool {
        let is_faulty = self.plan_faults();
        let mut errors = self.beside_readers(&mut store);
        while errors.is_empty() && store.must_reopen() && self.rng.random_ratio(3, 4) {
            self.declared = store.base().map(|base| base.number);
            let frozen = (!self.has_bad_sector()).then(|| self.freeze(&store));
            store = match self.roll_back(store) {
                Ok(store) => store,
                Err(error) => return self.end(&[error], is_faulty),
            };
            errors = self.beside_readers(&mut store);
            if let Some(frozen) = frozen {
                errors.extend(frozen.and_then(|frozen| self.check_frozen(&frozen)).err());
            }
        }
        while errors.first().is_some_and(is_damage) && self.features.mend.hits(&mut self.rng) {
            assert!(is_faulty || self.is_harmed, "{errors:?}");
            if let Err(error) = self.mend(&mut store, is_faulty) {
                // A store on trial is only opened again, and any damage is then met again.
                if !(store.must_reopen() && matches!(error, Error::Io(_))) {
                    errors = vec![error];
                }
                break;
            }
            errors = self.beside_readers(&mut store);
        }
        self.declared = store.base().map(|base| base.number);
        self.held = store.reader().latest().map(|(header, _)| header.number);
        if errors.is_empty() && !is_faulty && !self.is_harmed {
            self.assert_roots_outlast_a_kill(&store);
        }
        if errors.is_empty() && self.rng.random() {
            errors.extend(store.close().err());
        } else {
            drop(store);
        }
        self.end(&errors, is_faulty)
    }

    /// Ends an opening that has met these errors, and returns whether any says that the store is damaged.
    fn end(&mut self, errors: &[Error], is_faulty: bool) -> bool {
        for error in errors {
            assert!(is_faulty || (self.is_harmed && is_damage(error)), "{error}");
        }
        self.stop(errors.contains(&Error::Full));
        errors.iter().any(is_damage)
    }

    fn mend(&mut self, store: &mut Store, is_faulty: bool) -> Result<()> {
        let (root, was_replayable) = (store.root(), std::mem::take(&mut self.is_replayable));
        let lost_bytes = store.mend()?.lost_bytes;
        assert!(!store.must_reopen(), "a trial has outlasted a mending");
        assert!(self.is_harmed || (lost_bytes == 0 && store.root() == root), "it lost sound data");
        self.is_replayable = was_replayable && lost_bytes == 0;
        if is_faulty {
            return Ok(());
        }
        if store.reader().scrub(|| true).is_ok() {
            world::assert_consistent(store);
        } else if self.features.rot.is_some() && self.rng.random() {
            // As in the check after an unclean stop, one mending follows another with no heal between.
            return self.mend(store, is_faulty);
        }
        Ok(())
    }

    /// Runs a session, and returns the errors that ended it or a reader's thread.
    fn beside_readers(&mut self, store: &mut Store) -> Vec<Error> {
        let (truth, is_over) = (&*self.chain.truth.clone(), &AtomicBool::new(false));
        let reader = &store.reader();
        thread::scope(|scope| {
            let rngs = (0..self.features.readers).map(|_| ChaCha8Rng::from_rng(&mut self.rng));
            let spawn = |rng| scope.spawn(move || read_along(reader, truth, is_over, rng));
            let threads = Vec::from_iter(rngs.map(spawn));
            let readers = Readers {
                threads: threads.iter().map(|it| it.thread().clone()).collect(),
                is_over,
            };
            let written = Session::new(self, store).run(|| readers.wake());
            drop(readers);
            let read = threads.into_iter().map(|thread| thread.join().unwrap());
            [written].into_iter().chain(read).filter_map(Result::err).collect()
        })
    }
}

fn is_damage(error: &Error) -> bool {
    matches!(error, Error::Damaged(_))
}

/// Ends the readers' threads when it is dropped, so also when the writer panics.
struct Readers<'a> {
    threads: Vec<Thread>,
    is_over: &'a AtomicBool,
}

impl Readers<'_> {
    fn wake(&self) {
        self.threads.iter().for_each(Thread::unpark);
    }
}

impl Drop for Readers<'_> {
    fn drop(&mut self) {
        self.is_over.store(true, SeqCst);
        self.wake();
    }
}

//! Harm to every record of every file, and what it costs.
//!
//! After each harm nothing wrong is read. Either the store is as it was, or it says that it is
//! damaged. A repair then needs no free room, says what was lost, and loses no leaf or code but
//! those that the harmed records were about.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use alloy_primitives::{B256, keccak256};
use larkspur_simfs::{Errno, Holds, SimFs, StoreFile};
use larkspur_store::{Error, Repair, Store};
use larkspur_trie::{Proven, Span, Tree};
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed, is_log, without_unsynced};
use crate::world::{self, Summary, World, in_case, open_checked, options, sweep_seeds};

const SECTOR_BYTES: usize = 512;

/// Linux reads a file in pages, and fails all of one that has a bad sector.
const CACHE_PAGE_BYTES: usize = 4096;

#[derive(Clone, Debug)]
enum Harm {
    Flip(usize),
    Zero(Range<usize>),
    Unreadable(Range<usize>),
    /// A record is also written at another offset, as by a device that misdirects a write.
    Misplace(Range<usize>, usize),
    Truncate(usize),
    Lose,
}

impl Harm {
    /// Harm to each word of the header, to each part of each record, and to each sector.
    fn all(file: &StoreFile, len: usize) -> Vec<Self> {
        let mut harms = vec![Self::Lose, Self::Truncate(0), Self::Truncate(20)];
        harms.extend((0..48).step_by(8).map(Self::Flip));
        for (index, at) in file.records.iter().map(|record| record.at.clone()).enumerate() {
            let frame = at.start + [0, 3, 4, 8, 16, 17][index % 6];
            harms.extend([frame, at.start.midpoint(at.end), at.end - 1].map(Self::Flip));
            harms.push(Self::Truncate([at.start, at.end - 1][index % 2]));
            let twin = file.records[..index].iter().find(|other| other.at.len() == at.len());
            harms.extend(twin.map(|twin| Self::Misplace(twin.at.clone(), at.start)));
        }
        let units = |bytes| (0..len).step_by(bytes).map(move |at| at..len.min(at + bytes));
        harms.extend(units(SECTOR_BYTES).map(Self::Zero));
        harms.extend(units(CACHE_PAGE_BYTES).map(Self::Unreadable));
        harms
    }

    /// Does it, and returns the bytes that it has touched.
    fn apply(&self, disk: &SimFs, path: &Path) -> Range<usize> {
        let mut bytes = disk.read(path);
        let touched = match self.clone() {
            Self::Flip(at) => at..at + 1,
            Self::Zero(at) | Self::Unreadable(at) => at,
            Self::Misplace(from, to) => to..to + from.len(),
            Self::Truncate(at) => at..bytes.len(),
            Self::Lose => 0..bytes.len(),
        };
        match self.clone() {
            Self::Flip(at) => bytes[at] ^= 1 << (at % 8),
            Self::Zero(at) => bytes[at].fill(0),
            Self::Misplace(from, to) => bytes.copy_within(from, to),
            Self::Truncate(at) => bytes.truncate(at),
            Self::Unreadable(_) | Self::Lose => {}
        }
        disk.replace(path, Some(bytes).filter(|_| !matches!(self, Self::Lose)));
        if let Self::Unreadable(at) = self {
            disk.make_unreadable(path, at.clone());
        }
        touched
    }

    fn name(&self) -> &'static str {
        match self {
            Self::Flip(_) => "flipped bit",
            Self::Zero(_) => "zeroed sector",
            Self::Unreadable(_) => "unreadable sector",
            Self::Misplace(..) => "misplaced record",
            Self::Truncate(_) => "truncation",
            Self::Lose => "lost file",
        }
    }
}

type Leaves = BTreeMap<(Tree, B256), Vec<u8>>;

/// Every leaf of a store, or the error that reading them gave.
pub(crate) fn leaves(store: &Store) -> Result<Leaves, Error> {
    let (view, mut all, mut trees) =
        (store.reader().working(), Leaves::new(), vec![Tree::Accounts]);
    let mut cursor = view.cursor();
    while let Some(tree) = trees.pop() {
        cursor.scan(tree, &B256::ZERO, |key, value| {
            trees.extend((tree == Tree::Accounts).then_some(Tree::Storage(*key)));
            all.insert((tree, *key), value.to_vec());
            true
        })?;
    }
    Ok(all)
}

/// A store that has lost its power with everything durable, and a peer that has all its state.
struct Victim {
    world: World,
    source: Store,
    disk: SimFs,
    summary: Summary,
    leaves: Leaves,
}

impl Victim {
    fn new(world: World, disk: &SimFs, store: &Store) -> Self {
        store.reader().checkpoint().unwrap();
        let source = world.import(&SimFs::default(), options());
        let (summary, leaves) = (Summary::of(store), leaves(store).unwrap());
        Self { world, source, disk: without_unsynced(disk), summary, leaves }
    }

    /// One that has followed until files were compacted away, and was restarted on the way.
    fn following(seed: u64) -> Self {
        let (mut world, disk) = (World::sized(seed, 60, 100), SimFs::default());
        let mut store = world.import(&disk, options());
        (0..3).for_each(|_| world.follow(&mut store).unwrap());
        drop(store);
        disk.open_store(options()).unwrap().reclaim().unwrap();
        let mut store = disk.open_store(options()).unwrap();
        world.follow(&mut store).unwrap();
        assert!(!disk.files().contains(&"/state/00000001.log".into()));
        Self::new(world, &disk, &store)
    }

    /// One in the middle of a join, with gaps and debts.
    fn joining(seed: u64) -> Self {
        let (world, disk) = (World::sized(seed, 150, 200), SimFs::default());
        let source = world.import(&SimFs::default(), options());
        let mut store = disk.open_store(options()).unwrap();
        for round in 0..20 {
            let owed = store.debts().filter(|(_, debt)| !debt.gaps.is_empty()).last();
            let (tree, gaps) = match owed.filter(|_| round % 8 > 0) {
                Some((account, debt)) => (Tree::Storage(*account), &debt.gaps),
                None => (Tree::Accounts, store.gaps()),
            };
            let Some(&span) = gaps.spans().first() else { continue };
            store.write(&world.range(&source, tree, span, 50)).unwrap();
        }
        store.write(&Proven::from_codes(world.codes[..2].to_vec())).unwrap();
        Self::new(world, &disk, &store)
    }

    fn files(&self) -> Vec<PathBuf> {
        self.disk.files().into_iter().filter(|path| !path.ends_with("reserve")).collect()
    }

    /// Whatever a harmed store answers before it is repaired is right.
    fn assert_nothing_wrong_is_read(&self, disk: &SimFs) {
        let Ok(store) = disk.copy().open_store(options()) else { return };
        assert!(Summary::of(&store) == self.summary, "it went back, and reports no damage");
        assert_eq!(store.torn_bytes(), 0, "damage passed for a torn write");
        let is_scrub_clean = store.reader().scrub(|| true).is_ok();
        match leaves(&store) {
            Ok(leaves) => assert!(leaves == self.leaves, "wrong leaves were read"),
            Err(error) => assert!(matches!(error, Error::Damaged(_)) && !is_scrub_clean),
        }
        for code in &self.world.codes {
            match store.reader().code(&keccak256(code)) {
                Ok(found) => assert!(found.is_none_or(|found| found == *code)),
                Err(error) => assert!(matches!(error, Error::Damaged(_)) && !is_scrub_clean),
            }
        }
    }

    /// Harms a file, repairs the store and heals it. Returns the size of the records that were
    /// harmed, and of the leaves and code that had to be fetched again.
    fn suffer(&self, path: &Path, file: &StoreFile, harm: &Harm) -> (usize, usize) {
        let disk = self.disk.copy();
        let room = disk.used_bytes();
        let touched = harm.apply(&disk, path);
        let is_touched = |at: &Range<usize>| at.start < touched.end && touched.start < at.end;
        let harmed = Vec::from_iter(file.records.iter().filter(|record| is_touched(&record.at)));
        let held = Vec::from_iter(harmed.iter().map(|record| record.holds()));
        self.assert_nothing_wrong_is_read(&disk);

        let mut repair = Repair::default();
        if let Err(error) = open_checked(&disk) {
            assert!(matches!(error, Error::Damaged(_)), "{error}");
            disk.set_capacity(Some(room));
            repair = disk.repair_store(options()).unwrap();
            disk.set_capacity(None);
            assert!(repair.lost_bytes > 0 || !repair.log_damage.is_empty(), "it names no loss");
        }
        let mut store = open_checked(&disk).unwrap();
        world::assert_consistent(&store);
        assert!(*store.gaps() == self.summary.gaps && store.tip() == self.summary.tip);
        assert_eq!(store.base(), self.summary.base);
        if !is_log(path) {
            assert!(
                !repair.has_read_all && Summary::of(&store) == self.summary,
                "it has a second copy"
            );
        }
        let fetched = self.fetch_again(&mut store, &held, &repair);
        self.world.finish(&self.source, &mut store);
        store.declare(self.world.header()).unwrap();
        store.audit(|_| {}).unwrap();
        (harmed.iter().map(|record| record.at.len()).sum(), fetched)
    }

    /// Counts the leaves and code that `store` had and now lacks, all of which must be `held` by
    /// the harmed records. Accounts are fetched first, as one that is back may find its storage.
    fn fetch_again(&self, store: &mut Store, held: &[Holds], repair: &Repair) -> usize {
        let mut now = leaves(store).unwrap();
        now.retain(|(tree, _), _| *tree == Tree::Accounts);
        let accounts = self.world.range(&self.source, Tree::Accounts, Span::ALL, usize::MAX);
        store.write(&accounts).unwrap();
        now.extend(
            leaves(store).unwrap().into_iter().filter(|((tree, _), _)| *tree != Tree::Accounts),
        );

        let reported =
            Vec::from_iter(repair.lost_pages.iter().map(|&(tree, path)| Holds::Leaves(tree, path)));
        let mut bytes = 0;
        for (&(tree, key), value) in
            self.leaves.iter().filter(|(at, value)| now.get(at) != Some(value))
        {
            assert!(
                self.is_among(held, tree, key),
                "{tree:?} lost {key}, and the harm was to {held:?}"
            );
            assert!(
                self.is_among(&reported, tree, key) || !repair.log_damage.is_empty(),
                "{repair}"
            );
            bytes += key.len() + value.len();
        }
        let sound = self.disk.copy().open_store(options()).unwrap();
        for (hash, code) in self.world.codes.iter().map(|code| (keccak256(code), code)) {
            if store.reader().code(&hash) != sound.reader().code(&hash) {
                assert!(held.contains(&Holds::Code(hash)), "it lost the code {hash}");
                assert!(repair.lost_codes.contains(&hash) || !repair.log_damage.is_empty());
                bytes += code.len();
            }
        }
        bytes
    }

    /// Whether a leaf is in one of these places. A small storage tree may lie beside its account.
    fn is_among(&self, places: &[Holds], tree: Tree, key: B256) -> bool {
        let has = |tree, key| {
            let covers = |it: &Holds| matches!(it, Holds::Leaves(of, path) if *of == tree && path.covers(&key));
            places.iter().any(covers)
        };
        let slots = self.leaves.range((tree, B256::ZERO)..=(tree, B256::repeat_byte(0xff)));
        let is_small =
            slots.map(|(_, value)| 32 + value.len()).sum::<usize>() <= options().page_bytes / 4;
        has(tree, key) || tree.account().is_some_and(|owner| is_small && has(Tree::Accounts, owner))
    }

    fn suffer_every_harm(&self, seed: u64) {
        let mut costs = BTreeMap::new();
        for path in self.files() {
            let file = StoreFile::read(&self.disk, &path);
            let harms = Harm::all(&file, self.disk.read(&path).len());
            let suffer = |harm| {
                in_case(format_args!("seed {seed}, {path:?}, {harm:?}"), || {
                    self.suffer(&path, &file, harm)
                })
            };
            let kind = path.extension().or(path.file_name()).unwrap().display().to_string();
            for (harm, (held, fetched)) in
                harms.iter().zip(harms.par_iter().map(suffer).collect::<Vec<_>>())
            {
                let sums: &mut [usize; 4] = costs.entry((kind.clone(), harm.name())).or_default();
                *sums = [sums[0] + 1, sums[1] + held, sums[2] + fetched, sums[3].max(fetched)];
            }
        }
        println!(
            "of {} bytes on disk: harms, bytes of their records, bytes fetched again, most for one",
            self.disk.used_bytes()
        );
        costs.iter().for_each(|((kind, harm), sums)| println!("{kind}, {harm}: {sums:?}"));
    }
}

#[test]
fn no_harm_to_a_following_store_costs_more_than_the_harmed_records_held() {
    sweep_seeds().for_each(|seed| Victim::following(seed).suffer_every_harm(seed));
}

#[test]
fn no_harm_to_a_joining_store_costs_more_than_the_harmed_records_held() {
    sweep_seeds().for_each(|seed| Victim::joining(seed).suffer_every_harm(seed));
}

/// Copies of a following store with each of its files lost, and with a sector of each zeroed,
/// if that is damage.
fn damaged_stores(seed: u64) -> Vec<(String, SimFs)> {
    let victim = Victim::following(seed);
    let mut stores = Vec::new();
    for path in victim.files() {
        let len = victim.disk.read(&path).len();
        for harm in [Harm::Lose, Harm::Zero(len / 2..len.min(len / 2 + SECTOR_BYTES))] {
            let disk = victim.disk.copy();
            harm.apply(&disk, &path);
            stores.push((format!("seed {seed}, {path:?}, {harm:?}"), disk));
        }
    }
    stores.retain(|(_, disk)| open_checked(&disk.copy()).is_err());
    stores
}

/// What a node ends up with when it starts on `disk`, and whether that took a repair.
fn restart(disk: &SimFs) -> (Summary, bool) {
    let is_damaged = matches!(open_checked(disk), Err(Error::Damaged(_)));
    if is_damaged {
        disk.repair_store(options()).unwrap();
    }
    let store = open_checked(disk).unwrap();
    world::assert_consistent(&store);
    (Summary::of(&store), is_damaged)
}

/// A repair of `damaged` that crashes or fails at any call, and is begun again, ends as any other.
pub(crate) fn assert_repair_can_be_interrupted(case: &str, damaged: &SimFs) {
    let disk = damaged.copy();
    let (_, moments) = disk.record(|| disk.repair_store(options()).unwrap());
    let calls = disk.calls();
    let (repaired, is_damaged) = restart(&without_unsynced(&disk));
    assert!(!is_damaged, "{case}: the repair was not durable");
    for (at, moment) in moments.iter().enumerate() {
        for way in 0..CRASHES.len() {
            in_case(format_args!("{case}, change {at}, crash {way}"), || {
                assert!(restart(&crashed(moment, way, at)).0 == repaired);
            });
        }
    }
    for call in 0..calls {
        in_case(format_args!("{case}, call {call}"), || {
            let disk = damaged.copy();
            // `EIO` would say that more is damaged.
            disk.fail_after(call, [Errno::NOSPC, Errno::NOMEM][call as usize % 2]);
            disk.repair_store(options()).ok();
            assert!(restart(&disk).0 == repaired);
            assert!(restart(&without_unsynced(&disk)) == (repaired.clone(), false));
        });
    }
}

#[test]
fn a_repair_that_crashes_or_fails_at_any_call_ends_as_one_that_does_not() {
    // Making a store uses the pool, and so could deadlock under the lock that `par_bridge` holds.
    let stores = Vec::from_iter(sweep_seeds().flat_map(damaged_stores)).into_par_iter();
    stores.for_each(|(case, damaged)| assert_repair_can_be_interrupted(&case, &damaged));
}

//! Held roots outlast a stop or a kill. Whatever happens to the files that keep them costs only old roots.

use std::path::PathBuf;

use larkspur_chain::AccountChange;
use larkspur_simfs::{SimFs, StoreFile};
use larkspur_store::{Error, Options, Result, Store};
use larkspur_trie::Proven;
use rayon::prelude::*;

use crate::crashes::{CRASHES, ERRORS, crashed, is_log, without_unsynced};
use crate::mending::for_each_bad_record;
use crate::world::{self, Summary, World, in_case, open_checked, options};

/// A disk, and the world at each block that its store has been given.
#[derive(Clone)]
struct Story {
    disk: SimFs,
    worlds: Vec<World>,
}

impl Story {
    fn new(blocks: usize, options: Options) -> (Self, Store) {
        let (world, disk) = (World::sized(0, 100, 200), SimFs::default());
        let mut store = world.import(&disk, options);
        let mut story = Self { disk, worlds: vec![world] };
        story.follow(&mut store, blocks).unwrap();
        (story, store)
    }

    fn follow(&mut self, store: &mut Store, blocks: usize) -> Result<()> {
        for _ in 0..blocks {
            let mut world = self.worlds.last().unwrap().clone();
            let followed = world.follow(store);
            self.worlds.push(world);
            followed?;
        }
        Ok(())
    }

    /// Reads all of every root that `store` holds, and returns their numbers.
    fn read_held(&self, store: &Store) -> Vec<u64> {
        let held = store.reader().held();
        for header in &held {
            let view = store.reader().at(&header.root).unwrap();
            self.worlds[header.number as usize].state.assert_read_by(&view);
        }
        store.reader().scrub(|| true).unwrap();
        held.iter().map(|header| header.number).collect()
    }
}

pub(crate) fn undo_files(disk: &SimFs) -> Vec<PathBuf> {
    disk.files().into_iter().filter(|path| path.file_stem() == Some("undo".as_ref())).collect()
}

#[test]
fn every_held_root_outlasts_any_number_of_stops_and_kills_while_its_pages_are_compacted() {
    let (mut story, mut store) = Story::new(5, options());
    for number in 6..40 {
        story.follow(&mut store, 1).unwrap();
        while store.maintain().unwrap() {}
        if number % 3 == 0 {
            store.close().unwrap();
        } else {
            drop(store);
        }
        store = story.disk.open_store(options()).unwrap();
        assert_eq!(story.read_held(&store), Vec::from_iter(number - 5..=number));
    }
    store.audit(|_| {}).unwrap();
}

#[test]
fn a_crash_at_any_call_leaves_right_roots_and_most_kills_leave_all() {
    let (mut story, mut store) = Story::new(6, options());
    let disk = story.disk.clone();
    let (followed, moments) = disk.record(|| story.follow(&mut store, 2));
    followed.unwrap();
    let count_held = |at: usize, way| {
        let store = crashed(&moments[at], way, at).open_store(options()).unwrap();
        in_case(format_args!("{at}, {way}"), || story.read_held(&store).len())
    };
    let losses = (0..moments.len()).into_par_iter().filter(|at| {
        assert!(count_held(*at, 1 + at % (CRASHES.len() - 1)) > 0);
        count_held(*at, 0) < 6
    });
    assert!(losses.count() < moments.len() / 4);
}

/// The kill falls between a write and its undo record.
#[test]
#[should_panic = "kills have cost the older roots"]
fn known_issue_every_held_root_outlasts_a_kill_at_any_call() {
    let (mut story, mut store) = Story::new(6, options());
    let disk = story.disk.clone();
    let (followed, moments) = disk.record(|| story.follow(&mut store, 2));
    followed.unwrap();
    let losses = moments.iter().enumerate().filter(|(at, moment)| {
        let held = story.read_held(&crashed(moment, 0, *at).open_store(options()).unwrap());
        assert!(held.last() >= Some(&6), "it has become worse: {held:?}");
        held.len() < 6
    });
    let (losses, kills) = (losses.count(), moments.len());
    assert!(losses <= kills / 20, "it has become worse: {losses} of {kills}");
    assert!(losses == 0, "{losses} of {kills} kills have cost the older roots");
}

/// An undo record names about 8,000 pages at most.
#[test]
#[should_panic = "the roots before the deletion are lost"]
fn known_issue_every_held_root_outlasts_a_stop_after_a_block_that_destroys_many_pages() {
    use crate::layout::{change, commit, key};

    let (disk, options) = (SimFs::default(), Options { file_bytes: 1 << 20, ..options() });
    let mut store = disk.open_store(options.clone()).unwrap();
    commit(&mut store, [change(key(0), (0..100_000).map(key), &[1; 32])]);
    commit(&mut store, [AccountChange { key: key(0), ..AccountChange::default() }]);
    commit(&mut store, [change(key(1), [], &[])]);
    let numbers = |store: &Store| Vec::from_iter(store.reader().held().iter().map(|it| it.number));
    let before = numbers(&store);
    assert!(before.ends_with(&[1, 2, 3]), "it has become worse: {before:?}");
    store.close().unwrap();
    let after = numbers(&disk.open_store(options).unwrap());
    assert!(after.ends_with(&[2, 3]), "it has become worse: {after:?}");
    assert_eq!(after, before, "the roots before the deletion are lost");
}

#[test]
fn the_failure_of_any_call_leaves_right_roots() {
    let (story, store) = Story::new(6, options());
    drop(store);
    let run = |disk: &SimFs| {
        let mut story = story.clone();
        disk.open_store(options()).and_then(|mut store| story.follow(&mut store, 2)).ok();
        story
    };
    let counted = story.disk.copy();
    run(&counted);
    (0..counted.calls() as usize).into_par_iter().step_by(7).for_each(|calls| {
        let disk = story.disk.copy();
        disk.fail_after(calls as u64, ERRORS[calls % ERRORS.len()]);
        let story = run(&disk);
        in_case(calls, || story.read_held(&disk.copy().open_store(options()).unwrap()));
    });
}

#[test]
fn damage_to_the_undo_log_costs_only_the_roots_before_it() {
    let (story, store) = Story::new(5, options());
    drop(store);
    let [path] = &undo_files(&story.disk)[..] else { panic!("one file has room for all") };
    let mut counts = Vec::new();
    for at in (0..story.disk.size(path)).step_by(997) {
        let (flipped, unreadable) = (story.disk.copy(), story.disk.copy());
        flipped.flip_bit(path, at);
        unreadable.make_unreadable(path, at..at + 1);
        assert_eq!(story.read_held(&unreadable.open_store(options()).unwrap()).last(), Some(&5));
        counts.push(story.read_held(&flipped.open_store(options()).unwrap()).len());
    }
    counts.dedup();
    assert_eq!(counts, [6, 5, 4, 3, 2, 1]);
}

#[test]
fn a_flipped_bit_in_the_frame_or_at_either_end_of_a_record_costs_exactly_the_roots_before_it() {
    let (mut story, mut store) = Story::new(0, options());
    let mut blocks_of_records = Vec::new();
    for number in 1..=5 {
        story.follow(&mut store, 1).unwrap();
        let records = StoreFile::read(&story.disk, &undo_files(&story.disk)[0]).records;
        blocks_of_records.resize(records.len(), number);
    }
    drop(store);
    let [path] = &undo_files(&story.disk)[..] else { panic!("one file has room for all") };
    let records = StoreFile::read(&story.disk, path).records;
    records.par_iter().zip(blocks_of_records).for_each(|(record, number)| {
        // Its length, the check of that, its checksum, its kind, and its body.
        for offset in [0, 4, 8, 16, 17, record.at.len() - 1] {
            let disk = story.disk.copy();
            disk.flip_bit(path, record.at.start + offset);
            let held = story.read_held(&disk.open_store(options()).unwrap());
            assert_eq!(held, Vec::from_iter(number..=5), "byte {offset} of {:?}", record.at);
        }
    });
}

#[test]
fn the_undo_log_of_a_copy_with_the_same_roots_and_other_pages_is_not_used() {
    let (mut story, store) = Story::new(0, options());
    drop(store);
    let mut copy = Story { disk: story.disk.copy(), ..story.clone() };
    for (story, page_bytes) in [(&mut story, 600), (&mut copy, 900)] {
        let mut store = story.disk.open_store(Options { page_bytes, ..options() }).unwrap();
        story.follow(&mut store, 4).unwrap();
    }
    for path in undo_files(&copy.disk) {
        story.disk.replace(&path, Some(copy.disk.read(&path)));
    }
    assert_eq!(story.read_held(&story.disk.open_store(options()).unwrap()), [4]);
}

#[test]
fn held_roots_outlast_a_stop_in_a_heal_whether_that_is_finished_or_rolled_back() {
    for is_rolled_back in [false, true] {
        let (mut story, mut store) = Story::new(4, options());
        let mut next = story.worlds[4].clone();
        let block = [next.block()];
        store.roll_forward(&block, Default::default()).unwrap();
        if is_rolled_back {
            store.roll_back().unwrap();
        }
        drop(store);
        let mut store = story.disk.open_store(options()).unwrap();
        assert_eq!(story.read_held(&store), [0, 1, 2, 3, 4]);

        world::apply(&mut store, &block, next.header()).unwrap();
        story.worlds.push(next);
        drop(store);
        assert_eq!(story.read_held(&story.disk.open_store(options()).unwrap()), [0, 1, 2, 3, 4, 5]);
    }
}

#[test]
fn roots_that_are_held_after_a_power_cut_in_a_heal_outlast_the_next_stop() {
    let (mut story, store) = Story::new(4, options());
    store.close().unwrap();
    let mut store = story.disk.open_store(options()).unwrap();
    let mut next = story.worlds[4].clone();
    let block = [next.block()];
    store.roll_forward(&block, Default::default()).unwrap();

    let disk = without_unsynced(&story.disk);
    let mut store = disk.open_store(options()).unwrap();
    assert_eq!(story.read_held(&store), [0, 1, 2, 3, 4]);
    world::apply(&mut store, &block, next.header()).unwrap();
    story.worlds.push(next);
    while store.maintain().unwrap() {}
    store.close().unwrap();
    assert_eq!(story.read_held(&disk.open_store(options()).unwrap()), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn no_restart_brings_back_a_root_that_damage_has_cost() {
    let (story, store) = Story::new(2, options());
    drop(store);
    for_each_bad_record(&story.disk, |disk, mut store| {
        let repaired = disk.copy();
        repaired.repair_store(options()).unwrap();
        store.mend().unwrap();
        for disk in [repaired, disk.copy()] {
            let held = story.read_held(&disk.open_store(options()).unwrap());
            assert!(held.len() <= 1, "{held:?}");
        }
    });
}

#[test]
fn whichever_record_goes_bad_under_restored_roots_at_most_that_is_lost() {
    let (story, source) = Story::new(4, options());
    let world = &story.worlds[4];
    for_each_bad_record(&story.disk.copy(), |disk, mut store| {
        let repair = store.mend().unwrap();
        let lost = repair.lost_pages.len() + repair.lost_codes.len();
        assert!(lost == 1 || (lost == 0 && store.audit(|_| {}).is_ok()), "{repair}");
        world::assert_consistent(&store);
        let reopened = open_checked(&without_unsynced(disk)).unwrap();
        assert!(Summary::of(&reopened) == Summary::of(&store));

        world.finish(&source, &mut store);
        store.declare(world.header()).unwrap();
        store.audit(|_| {}).unwrap();
    });
}

/// A bit is flipped, since a repair gives up the whole sector of a record that cannot be read.
#[test]
fn damage_in_a_heal_over_restored_roots_costs_the_base_only_if_that_needs_the_record() {
    let (story, store) = Story::new(4, options());
    drop(store);
    let mut repairs = 0;
    for path in story.disk.files().into_iter().filter(|path| is_log(path)) {
        let records = StoreFile::read(&story.disk, &path).records;
        let repaired = records.into_par_iter().filter(|record| {
            let disk = story.disk.copy();
            let mut store = disk.open_store(options()).unwrap();
            disk.flip_bit(&path, record.at.end - 1);
            if store.reader().scrub(|| true).is_ok() {
                return false;
            }
            store.write(&Proven::from_codes(vec![[1].into()])).unwrap();
            assert!(matches!(store.mend(), Err(Error::Damaged(_))));
            drop(store);
            disk.repair_store(options()).unwrap();
            let held = story.read_held(&open_checked(&disk).unwrap());
            if held.is_empty() {
                let copy = story.disk.copy();
                let base = copy.open_store(Options { read_only: true, ..options() }).unwrap();
                copy.flip_bit(&path, record.at.end - 1);
                assert!(base.audit(|_| {}).is_err(), "the base did not need that record");
                return false;
            }
            assert_eq!(held, [4]);
            true
        });
        repairs += repaired.count();
    }
    assert!(repairs > 0);
}

#[test]
fn an_opening_holds_no_more_roots_than_its_settings_allow() {
    let (story, store) = Story::new(5, options());
    drop(store);
    let held = |options| story.read_held(&story.disk.copy().open_store(options).unwrap());
    assert_eq!(held(Options { retained_roots: 2, ..options() }), [4, 5]);
    assert_eq!(held(Options { history_bytes: 100, ..options() }), [5]);
    assert_eq!(held(Options { read_only: true, ..options() }), [5]);
}

#[test]
fn the_undo_log_keeps_the_newest_roots_that_the_size_limit_has_room_for() {
    let options =
        Options { slack_bytes: 300_000, page_bytes: 4_000, retained_roots: 100, ..options() };
    let (mut story, mut store) = Story::new(1, options.clone());
    let disk = story.disk.clone();
    let mut was_cut_short = false;
    for _ in 0..60 {
        let (followed, moments) = disk.record(|| story.follow(&mut store, 1));
        followed.unwrap();
        let limit_bytes = store.reader().disk_use().unwrap().limit_bytes;
        assert!(moments.iter().all(|moment| moment.used_bytes() <= limit_bytes));
        let restored = disk.copy().open_store(options.clone()).unwrap().reader().held().len();
        was_cut_short |= (3..store.reader().held().len()).contains(&restored);
    }
    assert!(was_cut_short);
}

//! Blocks over a store that has lost its base to a heal. Each can be taken back until the next is built on it.

use larkspur_chain::Block;
use larkspur_simfs::{SimFs, StoreFile};
use larkspur_store::{Options, Result, Store};
use rayon::prelude::*;

use crate::crashes::{CRASHES, ERRORS, crashed, is_log};
use crate::pieces::small_writes;
use crate::world::{self, Summary, World, in_case};

/// Blocks are written in pieces here, and a file has room for several.
fn options() -> Options {
    Options { file_bytes: 30_000, ..small_writes() }
}

/// A store whose last writes are final and have left its base, and the state that it has.
fn without_base(options: &Options) -> (SimFs, World) {
    let (mut world, disk) = (World::sized(0, 50, 0), SimFs::default());
    world.large_block(2_000, 0, 0);
    let mut store = world.import(&disk, options.clone());
    store.replay(&[world.block()], world.header()).unwrap();
    store.reclaim().unwrap();
    assert!(!store.has_base() && !store.has_unchecked_block());
    (disk, world)
}

/// A wrong block is replayed and taken back. Then the right one makes the store whole.
struct Story {
    disk: SimFs,
    before: Summary,
    wrong: (World, [Block; 1]),
    right: (World, [Block; 1]),
}

impl Story {
    fn new() -> Self {
        let (disk, world) = without_base(&options());
        let before = Summary::of(&disk.copy().open_store(options()).unwrap());
        let (mut wrong, mut right) = (world.clone(), world);
        let blocks = ([wrong.large_block(100, 0, 9)], [right.large_block(0, 100, 0)]);
        Self { disk, before, wrong: (wrong, blocks.0), right: (right, blocks.1) }
    }

    fn run(&self, disk: &SimFs) -> Result<()> {
        self.finish(disk, self.with_wrong_block(disk)?)
    }

    fn with_wrong_block(&self, disk: &SimFs) -> Result<Store> {
        let mut store = disk.open_store(options())?;
        // This begins a file, so that the block can share one with a final write.
        store.roll_forward(&[Block::default()], Default::default())?;
        store.replay_unchecked(&self.wrong.1, self.wrong.0.header())?;
        Ok(store)
    }

    fn finish(&self, disk: &SimFs, mut store: Store) -> Result<()> {
        if store.has_unchecked_block() {
            store.take_back()?;
            store.close()?;
            store = disk.open_store(options())?;
        }
        store.replay_unchecked(&self.right.1, self.right.0.header())?;
        store.declare(self.right.0.header())
    }

    /// Asserts that commands find nothing of an unchecked block, and that the story can be finished.
    fn assert_can_end(&self, disk: &SimFs) {
        let head = Some(self.right.0.header());
        let read = disk.open_store(Options { read_only: true, ..options() }).unwrap();
        assert!(read.head() == head || Summary::of(&read) == self.before);
        drop(read);
        let store = disk.open_store(options()).unwrap();
        world::assert_consistent(&store);
        if store.head() == head {
            drop(store);
        } else {
            self.finish(disk, store).unwrap();
        }
        let store = disk.open_store(options()).unwrap();
        assert_eq!(store.head(), head);
        store.audit(|_| {}).unwrap();
    }
}

#[test]
fn a_crash_at_any_call_leaves_nothing_of_a_wrong_block_that_cannot_be_taken_back() {
    let story = Story::new();
    let (ran, disks) = story.disk.record(|| story.run(&story.disk));
    ran.unwrap();
    disks.par_iter().enumerate().for_each(|(at, disk)| {
        in_case(at, || story.assert_can_end(&crashed(disk, at % CRASHES.len(), at)));
    });
}

#[test]
fn the_failure_of_any_call_leaves_nothing_of_a_wrong_block_that_cannot_be_taken_back() {
    let story = Story::new();
    let counted = story.disk.copy();
    story.run(&counted).unwrap();
    (0..counted.calls() as usize).into_par_iter().step_by(5).for_each(|calls| {
        let disk = story.disk.copy();
        disk.fail_after(calls as u64, ERRORS[calls % ERRORS.len()]);
        story.run(&disk).ok();
        in_case(calls, || story.assert_can_end(&disk.copy()));
    });
}

#[test]
fn a_store_whose_unchecked_block_has_filled_a_quota_opens_without_more_room() {
    let story = Story::new();
    (0..150).into_par_iter().for_each(|step| {
        let disk = story.disk.copy();
        disk.replace("/state/reserve".as_ref(), None);
        disk.set_capacity(Some(disk.used_bytes() + step * 1_000));
        disk.hide_capacity();
        story.run(&disk).ok();
        in_case(step, || {
            disk.open_store(options()).unwrap();
            story.assert_can_end(&disk.copy());
        });
    });
}

#[test]
fn damage_to_an_unchecked_block_costs_nothing_of_the_state_before_it() {
    let story = Story::new();
    let sound = story.disk.copy();
    drop(story.with_wrong_block(&sound).unwrap());
    let mut records = Vec::new();
    for path in
        sound.files().into_iter().filter(|it| is_log(it) && !story.disk.files().contains(it))
    {
        let found = StoreFile::read(&sound, &path).records.into_iter();
        records.extend(found.map(|record| (path.clone(), record.at)));
    }
    // The first is the commit of the final write.
    records[1..].par_iter().step_by(3).for_each(|(path, at)| {
        in_case(format_args!("{path:?}, {at:?}"), || {
            let disk = sound.copy();
            disk.flip_bit(path, at.end - 1);
            disk.repair_store(options()).unwrap();
            story.assert_can_end(&disk);
        });
    });
}

#[test]
fn a_wrong_block_is_taken_back_on_a_disk_that_is_full() {
    let story = Story::new();
    let disk = story.disk.copy();
    let mut store = story.with_wrong_block(&disk).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    let taken_back = store.take_back();
    drop(store);
    // This is what a node does after a write has found the disk full.
    if taken_back.is_err() {
        disk.open_store(options()).unwrap().recover_room().unwrap();
    }
    assert_eq!(Summary::of(&disk.open_store(options()).unwrap()), story.before);
}

#[test]
fn the_files_of_a_block_that_is_taken_back_make_room_for_the_rest_of_that_opening() {
    let story = Story::new();
    let disk = story.disk.copy();
    let mut store = story.with_wrong_block(&disk).unwrap();
    store.take_back().unwrap();
    drop(store);
    disk.set_capacity(Some(disk.used_bytes()));
    assert_eq!(Summary::of(&disk.open_store(options()).unwrap()), story.before);
}

#[test]
fn a_disk_that_something_else_has_filled_does_not_make_a_wrong_block_final() {
    let story = Story::new();
    let disk = story.disk.copy();
    let mut store = story.with_wrong_block(&disk).unwrap();
    disk.set_full(true);
    store.take_back().unwrap_err();
    drop(store);
    // A node cleans again and again while it waits for room.
    disk.set_full(false);
    disk.open_store(options()).unwrap().recover_room().unwrap();
    story.assert_can_end(&disk);
}

/// A store keeps all of its files open, and a process may have only so many.
#[test]
fn many_small_unchecked_blocks_share_a_file() {
    let options = Options { network: 1, ..Options::default() };
    let (disk, mut world) = without_base(&options);
    let mut store = disk.open_store(options.clone()).unwrap();
    for _ in 0..100 {
        store.replay_unchecked(&[world.large_block(1, 0, 0)], world.header()).unwrap();
    }
    assert!(disk.files().len() < 10, "it has {} files", disk.files().len());

    let before = Summary::of(&store);
    store.replay_unchecked(&[world.block()], world.header()).unwrap();
    store.take_back().unwrap();
    drop(store);
    assert_eq!(Summary::of(&disk.open_store(options).unwrap()), before);
}

#[test]
fn unchecked_blocks_that_change_every_page_keep_within_the_size_limit() {
    let options = Options {
        slack_bytes: 100_000,
        page_bytes: 8_000,
        write_bytes: 50_000,
        ..world::options()
    };
    let (disk, mut world) = without_base(&options);
    let mut store = disk.open_store(options.clone()).unwrap();
    for (new, changed) in [(2_000, 2_000), (0, 10_000), (0, 10_000), (10, 0), (0, 1_000)] {
        let block = world.large_block(new, changed, 0);
        let (_, disks) = disk.record(|| store.replay_unchecked(&[block], world.header()).unwrap());
        let most_bytes = disks.iter().map(SimFs::used_bytes).max().unwrap();
        let limit_bytes = options.disk_limit_bytes(store.stored_bytes());
        assert!(most_bytes <= limit_bytes, "it takes {most_bytes} of {limit_bytes}");
    }
}

/// Replays a wrong block that changes every page, takes it back if it can, and replays the right one.
fn replace_a_large_wrong_block(slack_bytes: u64) {
    let options =
        Options { slack_bytes, page_bytes: 8_000, write_bytes: 50_000, ..world::options() };
    let (disk, mut right) = without_base(&options);
    let mut wrong = right.clone();
    let mut store = disk.open_store(options.clone()).unwrap();
    store.replay_unchecked(&[wrong.large_block(0, 10_000, 0)], wrong.header()).unwrap();
    if store.has_unchecked_block() {
        store.take_back().unwrap();
    }
    store.close().unwrap();
    let mut store = disk.open_store(options).unwrap();
    store.replay_unchecked(&[right.large_block(1, 0, 0)], right.header()).unwrap();
    assert!(store.is_complete_at(right.header().root), "the wrong block has stayed");
}

#[test]
fn a_wrong_block_that_changes_every_page_is_taken_back_if_the_size_limit_has_room_for_it() {
    replace_a_large_wrong_block(10_000_000);
}

#[test]
#[should_panic(expected = "the wrong block has stayed")]
fn known_issue_a_wrong_block_that_does_not_fit_beside_the_state_before_it_is_taken_back() {
    replace_a_large_wrong_block(100_000);
}

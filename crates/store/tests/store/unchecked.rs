//! Blocks for a store that has lost its base to a heal. They wait until they give their root.

use std::cell::Cell;
use std::path::Path;

use alloy_primitives::B256;
use larkspur_chain::{Block, TrustedHeader};
use larkspur_simfs::SimFs;
use larkspur_store::{Applied, CheckedBlocks, Options, Result, Store};
use rayon::prelude::*;

use crate::crashes::{CRASHES, ERRORS, crashed};
use crate::pieces::small_writes;
use crate::world::{self, Summary, World, in_case, submit};

/// Blocks are written in pieces here, and a file has room for several.
fn options() -> Options {
    Options { file_bytes: 30_000, ..small_writes() }
}

/// A store whose base is lost to a heal toward the second of two blocks. It is handed a wrong first block, and
/// then the right ones.
struct Story {
    disk: SimFs,
    options: Options,
    root: B256,
    wrong: (World, [Block; 1]),
    right: [(World, [Block; 1]); 2],
}

impl Story {
    fn new() -> Self {
        Self::with(options(), |world| world.large_block(100, 0, 9))
    }

    fn with(options: Options, wrong_block: impl Fn(&mut World) -> Block) -> Self {
        let (mut world, disk) = (World::sized(0, 50, 0), SimFs::default());
        world.large_block(2_000, 0, 0);
        let mut store = world.import(&disk, options.clone());
        let (mut wrong, mut first) = (world.clone(), world);
        let blocks = ([wrong_block(&mut wrong)], [first.large_block(0, 100, 0)]);
        let mut second = first.clone();
        let last = [second.block()];
        lose_base(&mut store, &last);
        let root = store.root();
        let right = [(first, blocks.1), (second, last)];
        Self { disk, options, root, wrong: (wrong, blocks.0), right }
    }

    fn run(&self, disk: &SimFs) -> Result<()> {
        self.finish(self.with_wrong_block(disk)?)
    }

    fn with_wrong_block(&self, disk: &SimFs) -> Result<Store> {
        let mut store = disk.open_store(self.options.clone())?;
        let applied = submit(&mut store, &self.wrong.1, self.wrong.0.header())?;
        assert!(matches!(applied, Applied::Waiting(_)) && store.root() == self.root);
        Ok(store)
    }

    fn finish(&self, mut store: Store) -> Result<()> {
        for (world, block) in &self.right {
            submit(&mut store, block, world.header())?;
        }
        Ok(())
    }

    /// Asserts that the wrong block has left nothing in the state, and that the story can be finished.
    fn assert_can_end(&self, disk: &SimFs) {
        let head = Some(self.right[1].0.header());
        // This is what commands see.
        let read = disk.open_store(Options { read_only: true, ..self.options.clone() }).unwrap();
        world::assert_consistent(&read);
        assert!(read.head().is_none() || read.head() == head);
        if read.tip() == Some(self.wrong.0.header()) {
            assert_eq!(read.root(), self.root);
        }
        drop(read);
        let store = disk.open_store(self.options.clone()).unwrap();
        world::assert_consistent(&store);
        if store.head() == head {
            drop(store);
        } else {
            self.finish(store).unwrap();
        }
        let store = disk.open_store(self.options.clone()).unwrap();
        assert_eq!(store.head(), head, "the wrong block has stayed");
        assert_eq!(*store.checked_blocks(), CheckedBlocks::default());
        store.audit(|_| {}).unwrap();
    }
}

fn is_block_log(path: &Path) -> bool {
    path.file_stem().is_some_and(|stem| stem == "blocks")
}

/// Makes the changes of `later` blocks, as a heal toward them would, and makes those final.
fn lose_base(store: &mut Store, later: &[Block]) {
    store.roll_forward(later, Default::default()).unwrap();
    store.reclaim().unwrap();
    assert!(!store.has_base());
}

#[test]
fn a_crash_at_any_call_leaves_nothing_of_a_wrong_block() {
    let story = Story::new();
    let (ran, disks) = story.disk.record(|| story.run(&story.disk));
    ran.unwrap();
    disks.par_iter().enumerate().for_each(|(at, disk)| {
        in_case(at, || story.assert_can_end(&crashed(disk, at % CRASHES.len(), at)));
    });
}

#[test]
fn the_failure_of_any_call_leaves_nothing_of_a_wrong_block() {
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
fn a_store_whose_unchecked_blocks_have_filled_a_quota_opens_without_more_room() {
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
fn damage_to_a_waiting_block_costs_nothing_of_the_state() {
    let story = Story::new();
    let sound = story.disk.copy();
    drop(story.with_wrong_block(&sound).unwrap());
    let mut files = sound.files();
    files.retain(|path| is_block_log(path));
    assert!(!files.is_empty());
    for path in files {
        (0..sound.size(&path)).into_par_iter().step_by(500).for_each(|at| {
            let disk = sound.copy();
            disk.flip_bit(&path, at);
            in_case(format_args!("{path:?}, {at}"), || {
                story.assert_can_end(&disk.copy());
                disk.repair_store(options()).unwrap();
                story.assert_can_end(&disk);
            });
        });
    }
}

#[test]
fn a_store_with_a_wrong_block_opens_on_a_disk_that_is_full_with_the_state_before_it() {
    let story = Story::new();
    let mut before = Summary::of(&story.disk.copy().open_store(options()).unwrap());
    drop(story.with_wrong_block(&story.disk).unwrap());
    before.tip = Some(story.wrong.0.header());
    story.disk.set_capacity(Some(story.disk.used_bytes()));
    assert_eq!(Summary::of(&story.disk.open_store(options()).unwrap()), before);
}

#[test]
fn a_disk_that_something_else_has_filled_does_not_make_a_wrong_block_final() {
    let story = Story::new();
    let disk = story.disk.copy();
    let store = story.with_wrong_block(&disk).unwrap();
    disk.set_full(true);
    story.finish(store).unwrap_err();
    // A node compacts again and again while it waits for room.
    disk.set_full(false);
    disk.open_store(options()).unwrap().recover_room(|| true).unwrap();
    story.assert_can_end(&disk);
}

#[test]
fn a_wrong_block_that_changes_every_page_is_replaced_whether_or_not_it_would_fit() {
    for slack_bytes in [10_000_000, 100_000] {
        let options =
            Options { slack_bytes, page_bytes: 8_000, write_bytes: 50_000, ..world::options() };
        let story = Story::with(options, |world| world.large_block(0, 10_000, 0));
        drop(story.with_wrong_block(&story.disk).unwrap());
        story.assert_can_end(&story.disk);
    }
}

/// Hands a store that was healed toward the last of them the blocks that add and change so many slots, and
/// shows `check` the disk at every moment. Of its first 2,000 slots so many are `loaded` in one write.
fn catch_up(
    options: &Options,
    loaded: usize,
    changes: &[(usize, usize)],
    check: impl Fn(&Store, &SimFs),
) {
    let (mut world, disk) = (World::sized(0, 50, 0), SimFs::default());
    world.large_block(loaded, 0, 0);
    let mut store = world.import(&disk, options.clone());
    for _ in (loaded..2_000).step_by(100) {
        let block = [world.large_block(100, 0, 0)];
        world::apply(&mut store, &block, world.header()).unwrap();
    }
    let mut missed = Vec::new();
    for (new, changed) in changes.iter().chain(&[(1, 0)]) {
        missed.push(([world.large_block(*new, *changed, 0)], world.header()));
    }
    lose_base(&mut store, &missed[changes.len()].0);
    for (block, header) in missed {
        assert_eq!(store.tip().unwrap().hash(), header.parent);
        let (_, moments) = disk.record(|| submit(&mut store, &block, header).unwrap());
        moments.iter().for_each(|moment| check(&store, moment));
    }
    assert_eq!(store.head(), Some(world.header()));
}

/// A store that has lost its base, and has had to write all but the last few of `count` blocks that the validators
/// have given up. Also the right blocks.
fn with_stray_blocks(options: &Options, count: usize) -> (SimFs, Vec<([Block; 1], TrustedHeader)>) {
    let (mut world, disk) = (World::sized(0, 50, 0), SimFs::default());
    world.large_block(2_000, 0, 0);
    let mut store = world.import(&disk, options.clone());
    let mut stray = world.clone();
    let right = Vec::from_iter((0..3).map(|_| ([world.block()], world.header())));
    lose_base(&mut store, &right[2].0);
    for _ in 0..count {
        submit(&mut store, &[stray.large_block(10, 500, 0)], stray.header()).unwrap();
    }
    let progress = store.position().progress();
    assert!(progress.written_to.is_some());
    assert_eq!(progress.highest_target, 0, "it takes its own blocks for the target of the heal");
    (disk, right)
}

/// Submits the `right` blocks, and returns whether they have given the store their root.
fn is_put_right(disk: &SimFs, options: &Options, right: &[([Block; 1], TrustedHeader)]) -> bool {
    let mut store = disk.open_store(options.clone()).unwrap();
    for (block, header) in right {
        while store.head().is_none()
            && matches!(submit(&mut store, block, header.clone()).unwrap(), Applied::MustReopen)
        {
            drop(store);
            store = disk.open_store(options.clone()).unwrap();
        }
    }
    store.audit(|_| {}).is_ok_and(|audit| audit.header == right[2].1)
}

fn room_for_two_blocks() -> Options {
    Options { slack_bytes: 800_000, page_bytes: 8_000, file_bytes: 30_000, ..world::options() }
}

#[test]
fn wrong_blocks_that_had_to_be_written_are_rolled_back_for_the_right_ones_whenever_it_crashes() {
    let options = room_for_two_blocks();
    let (disk, right) = with_stray_blocks(&options, 5);
    let (is_right, moments) = disk.record(|| is_put_right(&disk, &options, &right));
    assert!(is_right, "a wrong block has stayed");
    moments.par_iter().enumerate().for_each(|(at, moment)| {
        assert!(is_put_right(&crashed(moment, at % CRASHES.len(), at), &options, &right), "{at}");
    });
}

#[test]
fn wrong_blocks_whose_writes_have_filled_the_size_limit_are_rolled_back_too() {
    let options = room_for_two_blocks();
    let (disk, right) = with_stray_blocks(&options, 40);
    let repaired = disk.copy();
    repaired.repair_store(options.clone()).unwrap();
    assert!(is_put_right(&repaired, &options, &right), "a wrong block has stayed");
    let read = disk.open_store(Options { read_only: true, ..options.clone() }).unwrap();
    assert!(!read.has_base() && !read.is_healing_over_base());
    assert!(disk.used_bytes() <= options.disk_limit_bytes(read.stored_bytes()));
    drop(read);
    let (is_right, moments) = disk.record(|| is_put_right(&disk, &options, &right));
    assert!(is_right, "a wrong block has stayed");
    moments.par_iter().enumerate().for_each(|(at, moment)| {
        assert!(is_put_right(&crashed(moment, at % CRASHES.len(), at), &options, &right), "{at}");
    });
}

/// The limit has no room for the leaves that they replace beside their own.
#[test]
#[should_panic(expected = "a wrong block has stayed")]
fn known_issue_wrong_blocks_that_replace_more_than_the_size_limit_holds_are_rolled_back_too() {
    let options = Options { slack_bytes: 100_000, ..room_for_two_blocks() };
    let (disk, right) = with_stray_blocks(&options, 40);
    let is_right = is_put_right(&disk, &options, &right);
    let store = disk.open_store(options).unwrap();
    world::assert_consistent(&store);
    assert_eq!(store.reader().held().is_empty(), !is_right, "it has become worse");
    assert!(is_right, "a wrong block has stayed");
}

/// A store keeps all of its files open, and a process may have only so many.
#[test]
fn many_small_unchecked_blocks_share_a_file() {
    let options = Options { network: 1, ..Options::default() };
    catch_up(&options, 2_000, &[(1, 0); 150], |_, disk| assert!(disk.files().len() < 10));
}

fn little_slack() -> Options {
    Options { slack_bytes: 100_000, page_bytes: 8_000, write_bytes: 50_000, ..world::options() }
}

/// Some are larger than that whole slack. No real block takes over a sixteenth of a node's.
const LARGE_BLOCKS: [(usize, usize); 5] =
    [(2_000, 2_000), (0, 10_000), (0, 10_000), (10, 0), (0, 1_000)];

/// The largest of those, as a file of the block log.
const LARGEST_BLOCK_BYTES: usize = 175_000;

/// The most that the files for which `counts` holds take at any moment, in percent of the size limit.
fn most_percent(loaded: usize, changes: &[(usize, usize)], counts: impl Fn(&Path) -> bool) -> u64 {
    let most = Cell::new(0);
    catch_up(&little_slack(), loaded, changes, |store, disk| {
        let others = disk.all_files().into_iter().filter(|path| !counts(path));
        let bytes = disk.used_bytes() - others.map(|path| disk.size(&path) as u64).sum::<u64>();
        let limit_bytes = little_slack().disk_limit_bytes(store.stored_bytes());
        most.set(most.get().max((100 * bytes).div_ceil(limit_bytes)));
    });
    most.get()
}

#[test]
fn unchecked_blocks_that_change_every_page_keep_within_the_size_limit() {
    let percent = most_percent(2_000, &LARGE_BLOCKS, |path| !is_block_log(path));
    assert!(percent <= 100, "{percent}%");
    // The block log may have the block that waits, and for a moment the next.
    catch_up(&little_slack(), 2_000, &LARGE_BLOCKS, |_, disk| {
        let bytes: usize = disk.block_log_files().iter().map(|path| disk.size(path)).sum();
        assert!(bytes <= 2 * LARGEST_BLOCK_BYTES, "the block log has {bytes} bytes");
    });
}

#[test]
fn small_unchecked_blocks_keep_within_the_size_limit_while_files_are_smaller_than_the_slack() {
    let percent = most_percent(100, &[(0, 150); 30], |_| true);
    assert!(percent <= 100, "{percent}%");
}

#[test]
fn small_unchecked_blocks_that_change_every_page_keep_within_the_size_limit() {
    let percent = most_percent(2_000, &[(0, 150); 30], |_| true);
    assert!(percent <= 100, "{percent}%");
}

#[test]
#[should_panic(expected = "the folder has passed its size limit")]
fn known_issue_unchecked_blocks_that_are_larger_than_the_slack_keep_within_the_size_limit() {
    let percent = most_percent(2_000, &LARGE_BLOCKS, |_| true);
    assert!(percent <= 185, "it has become worse: {percent}%");
    assert!(percent <= 100, "the folder has passed its size limit");
}

#[test]
fn a_repair_that_leads_back_to_the_base_keeps_the_blocks_that_wait() {
    let (base, disk) = (World::sized(0, 50, 0), SimFs::default());
    let mut store = base.import(&disk, options());
    let source = base.import(&SimFs::default(), options());
    let mut first = base.clone();
    let block = [first.block()];
    lose_base(&mut store, &[first.clone().large_block(50, 0, 0)]);
    assert!(matches!(submit(&mut store, &block, first.header()).unwrap(), Applied::Waiting(_)));

    base.finish(&source, &mut store);
    drop(store);
    disk.repair_store(options()).unwrap();
    let store = disk.open_store(options()).unwrap();
    assert_eq!(store.head(), Some(base.header()));
    assert_eq!(store.tip(), Some(first.header()), "the waiting block has to be sent again");
}

//! Damage to the commits at the end of the log costs no root whose pages are sound.

use std::ops::Range;
use std::path::{Path, PathBuf};

use larkspur_chain::TrustedHeader;
use larkspur_simfs::{Holds, SimFs, StoreFile};
use larkspur_store::Options;

use crate::crashes::is_log;
use crate::harms::assert_repair_can_be_interrupted;
use crate::single_faults::{large_files, last_file};
use crate::world::{World, in_case, open_checked, options};

/// A sector that cannot be read is read as zeros.
fn zeroed(sound: &SimFs, path: &Path, at: Range<usize>) -> SimFs {
    let (disk, mut bytes) = (sound.copy(), sound.read(path));
    bytes[at].fill(0);
    disk.replace(path, Some(bytes));
    disk
}

/// Each run of commits in the log. That of a block has two, which one sector can hold.
fn commits(disk: &SimFs) -> Vec<(PathBuf, Range<usize>)> {
    let mut all = Vec::new();
    for path in disk.files().into_iter().filter(|path| is_log(path)) {
        let records = StoreFile::read(disk, &path).records;
        for run in records.chunk_by(|a, b| a.holds() == b.holds()) {
            if run[0].holds() == Holds::Commit {
                all.push((path.clone(), run[0].at.start..run[run.len() - 1].at.end));
            }
        }
    }
    all
}

fn assert_is_repaired_to(disk: &SimFs, header: TrustedHeader) {
    disk.repair_store(options()).unwrap();
    let store = open_checked(disk).unwrap();
    assert_eq!(store.head(), Some(header), "every page is sound, and it holds no root");
    store.audit(|_| {}).unwrap();
}

#[test]
fn a_flipped_bit_in_either_commit_of_the_last_block_does_not_cost_the_root() {
    let (mut world, sound) = (World::sized(0, 30, 0), SimFs::default());
    let mut store = world.import(&sound, large_files());
    world.follow(&mut store).unwrap();
    drop(store);
    let last = last_file(&sound);
    for record in StoreFile::read(&sound, &last).records.iter().rev().take(2) {
        let disk = sound.copy();
        disk.flip_bit(&last, record.at.end - 1);
        disk.repair_store(options()).unwrap();
        assert_eq!(open_checked(&disk).unwrap().head(), Some(world.header()));
    }
}

#[test]
fn a_flipped_bit_in_the_last_commit_of_a_heal_does_not_cost_the_root_below_it() {
    let (mut world, disk) = (World::sized(0, 30, 0), SimFs::default());
    let mut store = world.import(&disk, large_files());
    let base = world.header();
    store.roll_forward(&[world.block()], Default::default()).unwrap();
    drop(store);
    let last = last_file(&disk);
    disk.flip_bit(&last, disk.size(&last) - 1);
    assert_repair_can_be_interrupted("a heal", &disk);
    assert_is_repaired_to(&disk, base);
}

#[test]
fn a_repair_that_is_interrupted_while_it_rolls_back_a_heal_of_several_files_keeps_the_root() {
    let (mut world, sound) = (World::sized(0, 30, 0), SimFs::default());
    let mut store = world.import(&sound, options());
    let base = world.header();
    for _ in 0..3 {
        store.roll_forward(&[world.block()], Default::default()).unwrap();
        store.close().unwrap();
        store = sound.open_store(options()).unwrap();
    }
    drop(store);
    for (path, at) in commits(&sound).into_iter().rev().take(4) {
        let disk = zeroed(&sound, &path, at);
        assert_repair_can_be_interrupted(&format!("{path:?}"), &disk);
        assert_is_repaired_to(&disk, base.clone());
    }
}

#[test]
fn a_bad_sector_under_both_commits_of_the_last_block_does_not_cost_its_root() {
    for is_in_pieces in [false, true] {
        let (mut world, sound) = (World::sized(0, 30, 0), SimFs::default());
        let mut store = world.import(&sound, large_files());
        if is_in_pieces {
            crate::world::apply(&mut store, &[world.block()], world.header()).unwrap();
        } else {
            world.follow(&mut store).unwrap();
        }
        drop(store);
        let (last, at) = commits(&sound).pop().unwrap();
        let disk = zeroed(&sound, &last, at);
        assert_repair_can_be_interrupted("a block", &disk);
        assert_is_repaired_to(&disk, world.header());

        // No commit has that header yet.
        disk.replace(Path::new("/state/index"), None);
        assert_is_repaired_to(&disk, world.header());
    }
}

#[test]
fn a_block_that_has_lost_pages_with_its_commits_can_be_applied_again() {
    let (mut world, sound) = (World::sized(0, 30, 0), SimFs::default());
    let mut store = world.import(&sound, large_files());
    let (base, block) = (world.header(), world.block());
    world.commit(&mut store, block.clone()).unwrap();
    drop(store);
    let (last, at) = commits(&sound).pop().unwrap();
    let disk = zeroed(&sound, &last, at.start - 500..at.end);
    disk.repair_store(options()).unwrap();
    let mut store = open_checked(&disk).unwrap();
    assert_eq!(store.tip(), Some(base));
    crate::world::apply(&mut store, &[block], world.header()).unwrap();
}

/// The last final write may be a block's, or one that moved pages out of a file which is now gone.
#[test]
fn the_loss_of_any_commit_does_not_cost_the_root_under_a_heal_or_a_trial() {
    let options = Options { retained_roots: 1, ..options() };
    let (mut world, followed) = (World::sized(0, 60, 100), SimFs::default());
    let mut store = world.import(&followed, options.clone());
    for block in 0..12 {
        world.follow(&mut store).unwrap();
        let (sound, mut later) = (followed.copy(), world.clone());
        let mut healing = sound.open_store(options.clone()).unwrap();
        if block % 2 == 0 {
            healing.roll_back().unwrap();
        }
        healing.roll_forward(&[later.block()], Default::default()).unwrap();
        drop(healing);
        for (path, at) in commits(&sound).into_iter().rev().take(4) {
            in_case(format_args!("block {block}, {path:?}, {at:?}"), || {
                assert_is_repaired_to(&zeroed(&sound, &path, at.clone()), world.header());
            });
        }
    }
}

//! One bad sector, wherever it is, costs no root whose pages and code lie elsewhere.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use larkspur_chain::TrustedHeader;
use larkspur_simfs::{Holds, SimFs, StoreFile};
use larkspur_store::{FileSystem, Options, Store};
use rayon::prelude::*;

use crate::crashes::is_log;
use crate::world::{World, in_case, options, sweep_seeds};

const SECTOR_BYTES: usize = 4 << 10;

/// Whether the base of the store on `sound` has any page or code in these bytes.
fn has_live_records(sound: &SimFs, options: &Options, path: &Path, at: &Range<usize>) -> bool {
    if !is_log(path) {
        return false;
    }
    let disk = sound.copy();
    let store = disk.open_store(Options { read_only: true, ..options.clone() }).unwrap();
    for record in StoreFile::read(sound, path).records {
        if record.at.start < at.end && at.start < record.at.end && record.holds() != Holds::Commit {
            disk.flip_bit(path, record.at.end - 1);
        }
    }
    store.reader().scrub(|| true).is_err()
}

/// Every sector of every file.
pub(crate) fn sectors(disk: &SimFs) -> Vec<(PathBuf, Range<usize>)> {
    let mut all = Vec::new();
    for path in disk.files().into_iter().filter(|path| !path.ends_with("reserve")) {
        let len = disk.size(&path);
        let starts = (0..len).step_by(SECTOR_BYTES);
        all.extend(starts.map(|at| (path.clone(), at..len.min(at + SECTOR_BYTES))));
    }
    all
}

fn assert_no_sector_costs_a_sound_root(sound: &SimFs, options: &Options, base: &TrustedHeader) {
    sectors(sound).par_iter().for_each(|(path, at)| {
        in_case(format_args!("{path:?}, {at:?}"), || {
            let disk = sound.copy();
            disk.make_unreadable(path, at.clone());
            disk.repair_store(options.clone()).unwrap();
            let repaired = disk.open_store(options.clone()).unwrap();
            if repaired.head().as_ref() != Some(base) {
                assert!(has_live_records(sound, options, path, at), "it has lost a sound root");
            }
        });
    });
}

#[test]
fn no_bad_sector_costs_a_root_whose_pages_are_sound() {
    for seed in sweep_seeds() {
        // With the smaller files it has a snapshot, and has been compacted.
        for file_bytes in [30_000, 1 << 20] {
            let options = Options { page_bytes: 4_096, file_bytes, heal_bytes: 0, ..options() };
            let (mut world, disk) = (World::sized(seed, 60, 400), SimFs::default());
            let mut store = world.import(&disk, options.clone());
            (0..10).for_each(|_| world.follow(&mut store).unwrap());
            let base = world.header();
            in_case(format_args!("seed {seed}, files of {file_bytes}"), || {
                assert_no_sector_costs_a_sound_root(&disk.copy(), &options, &base);
            });

            // A heal that has cost the held roots.
            (0..3).for_each(|_| drop(world.block()));
            world.finish(&world.import(&SimFs::default(), options.clone()), &mut store);
            store.close().unwrap();
            in_case(format_args!("seed {seed}, files of {file_bytes}, under a heal"), || {
                assert_no_sector_costs_a_sound_root(&disk.copy(), &options, &base);
            });
        }
    }
}

#[test]
fn a_bad_sector_whose_neighbours_fail_in_the_page_cache_costs_no_more_than_one_alone() {
    let options = Options { page_bytes: 4_096, file_bytes: 30_000, ..options() };
    let (mut world, sound) = (World::sized(0, 60, 400), SimFs::default());
    let mut store = world.import(&sound, options.clone());
    (0..10).for_each(|_| world.follow(&mut store).unwrap());
    let root_of = |disk: &SimFs, dir: &str| {
        let store = Store::open_on(Arc::new(disk.clone()), dir, options.clone()).ok()?;
        store.audit(|_| {}).ok().and(store.head())
    };
    let roots_after = |disk: SimFs| {
        // A name that is taken cannot be linked to, any more than one on another disk.
        disk.create_dir(Path::new("/backup")).unwrap();
        for path in disk.files() {
            let name = path.file_name().unwrap();
            if is_log(&path) {
                disk.replace(&Path::new("/backup").join(name), Some(Vec::new()));
            }
        }
        let in_use = Store::open_while_in_use_on(Arc::new(disk.clone()), SimFs::STORE);
        let copied = in_use.and_then(|store| store.reader().clone_to(Path::new("/backup")));
        disk.repair_store(options.clone()).unwrap();
        [copied.ok().and_then(|()| root_of(&disk, "/backup")), root_of(&disk, SimFs::STORE)]
    };

    let mut harmless = 0;
    for (path, at) in sectors(&sound) {
        let [alone, with_neighbours] = [0..0, 0..usize::MAX].map(|neighbours| {
            let disk = sound.copy();
            disk.make_unreadable(&path, at.clone());
            disk.make_uncacheable(&path, neighbours);
            roots_after(disk)
        });
        assert_eq!(with_neighbours, alone, "{path:?}, {at:?}");
        harmless += usize::from(is_log(&path) && alone.iter().all(Option::is_some));
    }
    assert!(harmless > 0);
}

/// The first block empties a page, and the others replace all else that the first has written.
#[test]
fn a_bad_sector_under_the_record_that_cleared_a_page_does_not_bring_the_page_back() {
    let options = Options { page_bytes: 4_096, file_bytes: 1 << 20, ..options() };
    let (mut world, disk) = (World::sized(0, 20, 0), SimFs::default());
    world.large_block(400, 0, 0);
    drop(world.import(&disk, options.clone()));
    let mut store = disk.open_store(options.clone()).unwrap();
    for _ in 0..23 {
        let block = world.large_block(0, 1, 0x10);
        world.commit(&mut store, block).unwrap();
    }
    assert_no_sector_costs_a_sound_root(&disk.copy(), &options, &world.header());
}

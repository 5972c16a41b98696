//! The device and the page cache differ: after rot under the cache, and in a copy that nobody has synced.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use alloy_primitives::Bytes;
use larkspur_simfs::{SimFs, StoreFile};
use larkspur_store::{Error, FileSystem, Options, Position, Result, Store};
use larkspur_trie::Proven;
use rayon::prelude::*;

use crate::crashes::{is_log, without_unsynced};
use crate::large_heals::{assert_commands_see, before_a_heal, tight};
use crate::world::{World, in_case, options};

fn followed() -> (World, SimFs) {
    let (mut world, disk) = (World::sized(0, 60, 400), SimFs::default());
    let mut store = world.import(&disk, options());
    (0..10).for_each(|_| world.follow(&mut store).unwrap());
    (world, disk)
}

/// Some bytes of each file that the newest root may need.
fn places(disk: &SimFs) -> Vec<(PathBuf, usize)> {
    let mut places = Vec::new();
    for path in disk.files() {
        if is_log(&path) || path.ends_with("index") || path.ends_with("mark") {
            places.extend((0..disk.size(&path)).step_by(1_500).map(|at| (path.clone(), at)));
        }
    }
    places
}

fn verify(disk: &SimFs, dir: &str) -> Result<()> {
    let options = Options { read_only: true, ..options() };
    Store::open_on(Arc::new(disk.clone()), dir, options)?.audit(|_| {}).map(drop)
}

#[test]
fn a_check_from_outside_fails_just_if_the_store_would_after_a_reboot_and_keeps_the_cache() {
    let (_, sound) = followed();
    let fails = |(path, at): &(PathBuf, usize)| {
        let disk = sound.copy();
        disk.flip_bit_under_cache(path, *at);
        let checked = Store::check_device(Arc::new(disk.clone()), Path::new(SimFs::STORE));
        let rebooted = verify(&without_unsynced(&disk), SimFs::STORE);
        assert_eq!(checked.is_ok(), rebooted.is_ok(), "{path:?}, {at}");
        let by_parity =
            Store::check_device_by_parity(Arc::new(disk.clone()), Path::new(SimFs::STORE));
        assert_eq!(by_parity.is_ok(), rebooted.is_ok(), "{path:?}, {at}");
        verify(&disk, SimFs::STORE).unwrap();
        checked.is_err()
    };
    assert!(places(&sound).into_par_iter().filter(fails).count() > 10);
}

#[test]
fn that_holds_for_the_mark_and_the_block_log_of_a_running_store() {
    let (_, sound) = followed();
    for is_mark in [true, false] {
        let disk = sound.copy();
        let _running = disk.open_store(options()).unwrap();
        let path =
            if is_mark { "/state/mark".into() } else { disk.block_log_files().pop().unwrap() };
        (0..disk.size(&path)).step_by(10).for_each(|at| disk.flip_bit_under_cache(&path, at));
        let checked = Store::check_device(Arc::new(disk.clone()), Path::new(SimFs::STORE));
        assert_eq!(checked, verify(&without_unsynced(&disk), SimFs::STORE), "{path:?}");
    }
}

#[test]
fn the_scrub_writes_back_what_only_the_cache_still_has() {
    let (world, sound) = followed();
    places(&sound).par_iter().for_each(|(path, at)| {
        in_case(format_args!("{path:?}, {at}"), || {
            let disk = sound.copy();
            let store = disk.open_store(options()).unwrap();
            disk.flip_bit_under_cache(path, *at);
            assert!(store.reader().scrub(|| true).unwrap());
            store.reader().rehearse_opening(|| true).unwrap();
            assert_commands_see(&without_unsynced(&disk), &world);
        });
    });
}

#[test]
fn the_check_after_a_crash_writes_back_what_only_the_cache_still_has() {
    let (world, disk) = (World::sized(0, 60, 400), SimFs::default());
    let store = world.import(&disk, Options { file_bytes: 1 << 20, ..options() });
    let path = Path::new("/state/00000001.log");
    disk.flip_bit_under_cache(path, disk.size(path) / 2);
    assert!(verify(&without_unsynced(&disk), SimFs::STORE).is_err());
    assert!(store.reader().check_files(|| true).unwrap());
    assert_commands_see(&without_unsynced(&disk), &world);
}

#[test]
fn the_scrub_pauses_once_a_megabyte_however_small_the_records_are() {
    let disk = SimFs::default();
    let mut store = disk.open_store(Options::default()).unwrap();
    let code = |at: u32| Bytes::from(at.to_be_bytes().repeat(10));
    store.write(&Proven::from_codes((0..60_000).map(code).collect())).unwrap();
    let pauses = Cell::new(0);
    assert!(store.reader().scrub(|| pauses.replace(pauses.get() + 1) < 1_000).unwrap());
    assert_eq!(pauses.get(), store.reader().sizes().unwrap().code.div_ceil(1 << 20));
}

#[test]
fn the_scrub_covers_a_root_that_is_kept_under_a_heal() {
    let (sound, before, _, writes) = before_a_heal();
    let mut places = Vec::new();
    for path in sound.files().into_iter().filter(|path| is_log(path)) {
        let records = StoreFile::read(&sound, &path).records;
        places.extend(records.iter().map(|record| (path.clone(), record.at.end - 1)));
    }
    places.par_iter().step_by(places.len() / 12).enumerate().for_each(|(case, (path, at))| {
        in_case(format_args!("{path:?}, {at}"), || {
            let is_pinned = case % 2 == 0;
            let options =
                if is_pinned { tight() } else { Options { slack_bytes: 1 << 30, ..tight() } };
            let disk = sound.copy();
            let mut store = disk.open_store(options).unwrap();
            for proven in &writes[..50] {
                store.write(proven).unwrap();
            }
            store.reader().checkpoint().unwrap();
            assert_eq!(matches!(store.position(), Position::Pinned(..)), is_pinned);
            let is_needed = {
                let disk = disk.copy();
                disk.flip_bit(path, *at);
                verify(&disk, SimFs::STORE).is_err()
            };

            disk.flip_bit_under_cache(path, *at);
            assert!(store.reader().scrub(|| true).unwrap());
            assert_commands_see(&without_unsynced(&disk), &before);

            disk.flip_bit(path, *at);
            let scrubbed = store.reader().scrub(|| true);
            assert_eq!(matches!(scrubbed, Err(Error::Damaged(_))), is_needed);
        });
    });
}

#[test]
fn the_scrub_of_a_kept_root_does_not_open_that_root_for_the_torn_write_of_an_old_crash() {
    let (sound, _, _, writes) = before_a_heal();
    let last = sound.files().into_iter().rfind(|path| is_log(path)).unwrap();
    for torn in [&[][..], &[1; 100]] {
        let disk = sound.copy();
        disk.replace(&last, Some([&sound.read(&last), torn].concat()));
        let mut store = disk.open_store(tight()).unwrap();
        for proven in &writes[..50] {
            store.write(proven).unwrap();
        }
        assert!(matches!(store.position(), Position::Pinned(..)));
        // No opening gets past a mark of a later format.
        let mut later = disk.read(Path::new("/state/mark"))[..40].to_vec();
        later[8] = u8::MAX;
        later.extend(twox_hash::XxHash3_64::oneshot(&later).to_le_bytes());
        disk.replace(Path::new("/state/mark"), Some(later));
        assert_eq!(store.reader().scrub(|| true), Ok(true));
    }
}

#[test]
fn a_backup_of_a_copy_that_nobody_has_synced_is_durable() {
    let disk = followed().1.copy_unsynced();
    let store = disk.open_store(Options { read_only: true, ..options() }).unwrap();
    store.reader().clone_to(Path::new("/backup")).unwrap();
    verify(&without_unsynced(&disk), "/backup").unwrap();
}

#[test]
fn a_scrub_writes_back_or_reports_a_bad_sector_of_the_block_log_or_the_undo_log() {
    let mut validator = crate::validator::Validator::new(World::sized(0, 60, 100), options());
    (0..4).for_each(|_| validator.confirm(World::block));
    let (disk, reader) = (&validator.disk, validator.store.reader());
    let scrub = || reader.scrub_side_logs(|| true).unwrap();
    assert!(scrub().is_empty());
    for name in ["blocks.00000001", "undo.00000001"] {
        let path = Path::new(SimFs::STORE).join(name);
        let (file, sound) = (disk.open(&path).unwrap(), disk.read(&path));
        file.sync().unwrap();
        disk.flip_bit_under_cache(&path, 70);
        assert!(scrub().is_empty());
        file.drop_cache().unwrap();
        assert!(disk.read(&path) == sound);

        disk.flip_bit(&path, 70);
        assert_eq!(scrub(), [name]);
        disk.flip_bit(&path, 70);
    }
}

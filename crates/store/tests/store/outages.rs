//! A device that fails reads for a while, or for good, and files that vanish with the mark.

use std::path::{Path, PathBuf};

use alloy_primitives::{Bytes, keccak256};
use larkspur_simfs::{Errno, SimFs};
use larkspur_store::{Error, Options};
use larkspur_trie::Proven;
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed, is_log};
use crate::world::{Summary, World, in_case, open_checked, options};

/// A store with a snapshot and several files after it.
fn followed() -> (SimFs, Summary) {
    let (mut world, disk) = (World::sized(0, 60, 100), SimFs::default());
    let mut store = world.import(&disk, options());
    (0..6).for_each(|_| world.follow(&mut store).unwrap());
    (disk.copy(), Summary::of(&store))
}

#[test]
fn reads_that_fail_for_a_while_cost_nothing_whenever_that_begins_and_ends() {
    check_that_no_outage_costs_anything(|_, _| false);
}

/// As btrfs does, which has them in memory with its metadata.
#[test]
fn an_outage_costs_nothing_on_a_file_system_that_keeps_small_files_inline() {
    check_that_no_outage_costs_anything(|_, file_bytes| file_bytes <= 2048);
}

#[test]
fn a_device_that_fails_most_reads_at_random_costs_a_running_store_nothing() {
    let sound = SimFs::default();
    let mut store = sound.open_store(options()).unwrap();
    store.write(&Proven::from_codes(vec![Bytes::from(vec![1; 6_000])])).unwrap();
    store.close().unwrap();
    (0..100).into_par_iter().for_each(|first| {
        let disk = sound.copy();
        let mut store = disk.open_store(options()).unwrap();
        disk.spare_reads(|read, _| keccak256(read.to_be_bytes())[0] < 32);
        disk.fail_reads(first..u64::MAX);
        for _ in 0..20 {
            store.reader().scrub(|| true).ok();
            store.mend().ok();
        }
        drop(store);
        disk.fail_reads(0..0);
        assert_eq!(open_checked(&disk).unwrap().stored_bytes(), 6_000, "from read {first}");
    });
}

fn check_that_no_outage_costs_anything(is_spared: fn(u64, usize) -> bool) {
    let (sound, summary) = followed();
    let counted = sound.copy();
    counted.repair_store(options()).unwrap();
    (0..counted.reads()).into_par_iter().for_each(|first| {
        for len in [1, 2, 10, 100, u64::MAX - first] {
            in_case(format_args!("{len} reads from read {first}"), || {
                let disk = sound.copy();
                disk.spare_reads(is_spared);
                disk.fail_reads(first..first + len);
                drop(disk.open_store(options()));
                disk.fail_reads(first..first + len);
                disk.repair_store(options()).ok();
                disk.fail_reads(0..0);
                if open_checked(&disk).is_err() {
                    disk.repair_store(options()).unwrap();
                }
                assert!(Summary::of(&open_checked(&disk).unwrap()) == summary);
            });
        }
    });
}

#[test]
fn a_read_whose_retry_meets_another_passing_error_is_no_bad_sector() {
    let (sound, _) = followed();
    let counted = sound.copy();
    counted.repair_store(options()).unwrap();
    (0..counted.calls()).into_par_iter().for_each(|call| {
        for read in (1..4).map(|quarter| counted.reads() * quarter / 4) {
            let disk = sound.copy();
            disk.fail_reads(read..read + 1);
            disk.fail_after(call, Errno::IO);
            let lost_bytes = disk.repair_store(options()).map_or(0, |repair| repair.lost_bytes);
            assert_eq!(lost_bytes, 0, "read {read} and call {call} failed");
        }
    });
}

#[test]
fn a_small_store_whose_every_file_lies_on_bad_sectors_is_not_taken_for_a_dead_device() {
    let disk = SimFs::default();
    drop(disk.open_store(options()).unwrap());
    disk.files().iter().for_each(|path| disk.make_unreadable(path, 0..4096));

    let changes = disk.changes();
    assert!(disk.open_store(Options { read_only: true, ..options() }).is_err());
    assert_eq!(disk.changes(), changes);
    if disk.open_store(options()).is_err() {
        disk.repair_store(options()).unwrap();
    }
    assert_eq!(open_checked(&disk).unwrap().stored_bytes(), 0);
}

/// A reader can write no probe, and reading a file of up to 4 KiB does not show that the device works.
#[test]
#[should_panic = "a bad sector was taken for an outage"]
fn known_issue_a_reader_of_a_tiny_store_tells_a_bad_sector_from_an_outage() {
    let open = |code_bytes: usize| {
        let disk = SimFs::default();
        let mut store = disk.open_store(options()).unwrap();
        store.write(&Proven::from_codes(vec![Bytes::from(vec![1; code_bytes])])).unwrap();
        store.close().unwrap();
        let mark = disk.files().into_iter().find(|path| path.ends_with("mark")).unwrap();
        disk.make_unreadable(&mark, 0..1);
        let changes = disk.changes();
        let read = disk.open_store(Options { read_only: true, ..options() }).map(drop);
        assert_eq!(disk.changes(), changes, "it has become worse");
        let written = open_checked(&disk).unwrap().stored_bytes();
        assert_eq!(written, code_bytes as u64, "it has become worse");
        read.map_err(|error| error.to_string())
    };
    assert_eq!(open(6_000), Ok(()), "it has become worse");
    let Err(error) = open(100) else { return };
    assert!(error.contains("again and again"), "it has become worse: {error}");
    panic!("a bad sector was taken for an outage");
}

#[test]
fn a_repair_that_would_drop_much_stops_and_goes_on_once_those_files_are_deleted() {
    let (disk, options) = (SimFs::default(), Options::default());
    let mut store = disk.open_store(options.clone()).unwrap();
    for byte in 0..20 {
        store.write(&Proven::from_codes(vec![Bytes::from(vec![byte; 1 << 20])])).unwrap();
    }
    store.close().unwrap();
    let bad = Vec::from_iter(disk.files().into_iter().filter(|path| is_log(path)).take(3));
    bad.iter().for_each(|path| disk.make_unreadable(path, 48..usize::MAX));

    let refusal = disk.repair_store(options.clone()).unwrap_err().to_string();
    assert!(refusal.contains("nothing has been dropped") && refusal.contains("00000003.log"));
    let mended = disk.copy();
    bad.iter().for_each(|path| mended.make_unreadable(path, 0..0));
    assert_eq!(mended.open_store(options.clone()).unwrap().stored_bytes(), 20 << 20);

    bad.iter().for_each(|path| disk.replace(path, None));
    assert_eq!(disk.repair_store(options).unwrap().lost_codes.len(), 12);
}

#[test]
fn a_repair_of_a_large_store_may_drop_a_sixteenth_of_it() {
    let disk = SimFs::default();
    let mut store = disk.open_store(Options::default()).unwrap();
    for byte in 0..18 {
        store.write(&Proven::from_codes(vec![Bytes::from(vec![byte; 9 << 20])])).unwrap();
    }
    store.close().unwrap();
    let has_code = |path: &PathBuf| is_log(path) && disk.size(path) > 9 << 20;
    let second = disk.files().into_iter().filter(has_code).nth(1).unwrap();
    disk.make_unreadable(&second, 1 << 20..2 << 20);
    let repair = disk.repair_store(Options::default()).unwrap();
    assert!(repair.has_read_all && repair.lost_bytes / (1 << 20) == 9, "{repair}");
}

#[test]
fn the_loss_of_the_last_file_together_with_the_mark_is_not_silent() {
    let (mut world, disk) = (World::sized(0, 3, 0), SimFs::default());
    drop(world.import(&disk, options()));
    world.follow(&mut disk.open_store(options()).unwrap()).unwrap();
    disk.replace(&disk.files().into_iter().rfind(|path| is_log(path)).unwrap(), None);
    let (mark, garbled) = (Path::new("/state/mark"), disk.copy());

    disk.replace(mark, None);
    assert!(matches!(disk.open_store(options()), Err(Error::Damaged(_))));
    assert!(disk.repair_store(options()).unwrap().to_string().contains("mark"));
    assert_eq!(disk.open_store(options()).unwrap().head().unwrap().number, 0);

    // A power cut can garble the mark, so that is no damage.
    garbled.replace(mark, Some(vec![0; 48]));
    assert!(garbled.open_store(options()).unwrap().has_lost_mark());
    assert!(!garbled.open_store(options()).unwrap().has_lost_mark());
}

/// As when one disk of a volume drops out: with whole files, or with stripes that end near the first bad read.
#[test]
fn a_running_store_drops_nothing_while_much_of_it_cannot_be_read() {
    let sound = SimFs::default();
    let mut store = sound.open_store(Options::default()).unwrap();
    for high in 0..=255 {
        let codes = (0..16).map(|low| Bytes::from([high, low].repeat(8 << 10)));
        store.write(&Proven::from_codes(codes.collect())).unwrap();
    }
    store.close().unwrap();
    for (files, bytes) in [(3, 48..usize::MAX), (usize::MAX, 1 << 20..2 << 20)] {
        let disk = sound.copy();
        let mut store = disk.open_store(Options::default()).unwrap();
        let bad = Vec::from_iter(disk.files().into_iter().filter(|path| is_log(path)).take(files));
        bad.iter().for_each(|path| disk.make_unreadable(path, bytes.clone()));
        store.reader().code(&keccak256([6, 0].repeat(8 << 10))).unwrap_err();
        assert!(matches!(store.mend(), Err(Error::Damaged(_))), "it has dropped a part");
        drop(store);
        disk.repair_store(Options::default()).unwrap_err();

        bad.iter().for_each(|path| disk.make_unreadable(path, 0..0));
        assert_eq!(disk.repair_store(Options::default()).unwrap().lost_bytes, 0);
        assert_eq!(disk.open_store(Options::default()).unwrap().stored_bytes(), 64 << 20);
    }
}

/// The kernel reads a sector before it writes a part of it.
#[test]
fn a_write_that_fails_on_an_unreadable_mark_replaces_that() {
    let (mut world, disk) = (World::sized(0, 3, 0), SimFs::default());
    let mut store = world.import(&disk, options());
    disk.make_unwritable(Path::new("/state/mark"), 0..4096);
    for _ in 0..3 {
        world.follow(&mut store).unwrap();
        for way in 0..CRASHES.len() {
            let store = crashed(&disk, way, 0).open_store(options()).unwrap();
            assert!(store.head() == Some(world.header()) && !store.has_lost_mark());
        }
    }
}

//! One fault that touches nothing which a complete root needs does not cost that root, whatever is under way.

use std::path::{Path, PathBuf};

use larkspur_chain::TrustedHeader;
use larkspur_simfs::{Holds, SimFs, StoreFile};
use larkspur_store::{Error, Options, Store};
use larkspur_trie::{Proven, Tree};
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed, is_log, without_unsynced};
use crate::layout::next_header;
use crate::world::{self, World, in_case, open_checked, options};

const MARK: &str = "/state/mark";
const SNAPSHOT: &str = "/state/index";

/// Files that take a few blocks each.
pub(crate) fn large_files() -> Options {
    Options { file_bytes: 60_000, ..options() }
}

/// A store that was stopped in a heal over the root of this state. The heal begins in the file of the last block.
fn stopped_in_a_heal(stop: impl FnOnce(Store)) -> (SimFs, World) {
    let (mut before, disk) = (World::sized(0, 2_000, 100), SimFs::default());
    drop(before.import(&disk, large_files()));
    let mut store = disk.open_store(large_files()).unwrap();
    before.follow(&mut store).unwrap();
    let mut after = before.clone();
    after.block();
    let source = after.import(&SimFs::default(), options());
    store.write(&after.heal(&source, &store)).unwrap();
    assert!(store.is_healing_over_base());
    stop(store);
    (disk.copy(), before)
}

pub(crate) fn last_file(disk: &SimFs) -> PathBuf {
    disk.files().into_iter().rfind(|path| is_log(path)).unwrap()
}

#[test]
fn the_loss_of_the_mark_or_of_a_header_does_not_cost_the_root_under_a_heal() {
    let (sound, before) = stopped_in_a_heal(|store| store.close().unwrap());
    let (mark, last) = (Path::new(MARK), &last_file(&sound));
    for harm in 0..4 {
        let disk = sound.copy();
        match harm {
            0 => disk.replace(mark, None),
            1 => disk.flip_bit(last, 20),
            2 => disk.replace(last, None),
            _ => {
                disk.make_unreadable(mark, 0..disk.size(mark));
                disk.replace(last, Some([disk.read(last), b"a torn write".to_vec()].concat()));
            }
        }
        assert!(matches!(disk.open_store(options()), Err(Error::Damaged(_))), "harm {harm}");
        disk.repair_store(options()).unwrap();
        assert_eq!(open_checked(&disk).unwrap().head(), Some(before.header()), "harm {harm}");
    }
}

/// That write may have declared a later root, from which a node must not go back.
#[test]
fn a_heal_is_not_rolled_back_if_a_later_write_is_lost() {
    let (disk, _) = stopped_in_a_heal(drop);
    let mut store = disk.open_store(large_files()).unwrap();
    store.declare(next_header(&store, store.root())).unwrap();
    let (root, last) = (store.root(), last_file(&disk));
    drop(store);
    for is_removed in [false, true] {
        let disk = disk.copy();
        disk.replace(&last, (!is_removed).then(|| disk.read(&last)[..48].to_vec()));
        disk.repair_store(large_files()).unwrap();
        assert_eq!(open_checked(&disk).unwrap().root(), root);
    }
}

#[test]
fn a_heal_is_rolled_back_in_the_room_of_the_reserve() {
    let (disk, before) = stopped_in_a_heal(drop);
    let last = last_file(&disk);
    let records = StoreFile::read(&disk, &last).records;
    disk.flip_bit(&last, records[records.len() - 2].at.end - 1);
    disk.set_capacity(Some(disk.used_bytes()));
    disk.repair_store(large_files()).unwrap();
    assert_eq!(open_checked(&disk).unwrap().head(), Some(before.header()));
}

/// A kill can come between the sync of a block and that of the mark. Returns the header before it too.
fn killed_before_the_mark() -> (SimFs, World, TrustedHeader) {
    let (mut world, disk) = (World::sized(0, 20, 0), SimFs::default());
    let mut store = world.import(&disk, large_files());
    let (earlier_mark, earlier) = (disk.read(Path::new(MARK)), world.header());
    world.follow(&mut store).unwrap();
    drop(store);
    disk.replace(Path::new(MARK), Some(earlier_mark));
    (disk, world, earlier)
}

fn assert_damage_to_the_end_is_noticed(disk: &SimFs) {
    let last = last_file(disk);
    disk.flip_bit(&last, disk.size(&last) - 1);
    let head = disk.open_store(large_files()).map(|store| store.head());
    assert!(matches!(head, Err(Error::Damaged(_))), "the damage is not noticed: {head:?}");
}

#[test]
fn damage_to_a_block_that_an_opening_on_a_full_disk_has_served_is_no_torn_write() {
    let (disk, world, _) = killed_before_the_mark();
    disk.set_capacity(Some(0));
    assert_eq!(disk.open_store(large_files()).unwrap().head(), Some(world.header()));
    disk.set_capacity(None);
    assert_damage_to_the_end_is_noticed(&disk);
}

#[test]
fn a_full_disk_that_copies_on_write_serves_no_block_until_its_mark_has_passed_it() {
    let (disk, mut world, earlier) = killed_before_the_mark();
    disk.set_full(true);
    let mut store = disk.open_store(large_files()).unwrap();
    assert_eq!(store.audit(|_| {}).unwrap().header, earlier);
    disk.set_full(false);

    // The block is not lost by that.
    let reopened = disk.copy();
    assert_eq!(reopened.open_store(large_files()).unwrap().head(), Some(world.header()));
    assert_damage_to_the_end_is_noticed(&reopened);

    // Nor does it come back under what is written instead, whenever the power goes.
    let block = world.header();
    world.block();
    let source = world.import(&SimFs::default(), options());
    let ((), moments) = disk.record(|| {
        world.finish(&source, &mut store);
        store.declare(world.header()).unwrap();
    });
    for (at, moment) in moments.iter().enumerate() {
        for way in 0..CRASHES.len() {
            let store = open_checked(&crashed(moment, way, at)).unwrap();
            world::assert_consistent(&store);
            assert!([&earlier, &block, &world.header()].contains(&&store.base().unwrap()));
        }
    }
    assert_eq!(open_checked(&disk.copy()).unwrap().head(), Some(world.header()));
}

/// The header of a file says where the log has left the one before.
#[test]
fn a_write_that_was_torn_or_held_back_does_not_come_back_when_the_next_header_rots() {
    let options = Options { page_bytes: 4_096, ..large_files() };
    for (is_torn, is_first) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut world, disk) = (World::sized(0, 20, 0), SimFs::default());
        let mut store = world.import(&disk, options.clone());
        if is_first {
            drop(store);
            store = disk.open_store(options.clone()).unwrap();
        }
        let earlier_mark = disk.read(Path::new(MARK));
        world.clone().follow(&mut store).unwrap();
        drop(store);
        disk.replace(Path::new(MARK), Some(earlier_mark));
        if is_torn {
            let left = last_file(&disk);
            let records = StoreFile::read(&disk, &left).records;
            let first_commit = records[records.len() - 2].at.start;
            disk.replace(&left, Some(disk.read(&left)[..first_commit].to_vec()));
        }
        disk.set_full(!is_torn);
        let mut store = disk.open_store(options.clone()).unwrap();
        disk.set_full(false);
        for _ in 0..10 {
            let empty = world.set(&[], &[]);
            world.commit(&mut store, empty).unwrap();
        }
        drop(store);
        disk.make_unreadable(&last_file(&disk), 0..4_096);
        disk.repair_store(options.clone()).unwrap();
        let head = open_checked(&disk).unwrap().head();
        assert!(head == Some(world.header()), "torn: {is_torn}, first: {is_first}");
    }
}

/// After a kill, a mark that was written and not synced is only in the page cache.
#[test]
fn a_block_that_a_full_disk_has_served_after_a_kill_is_not_held_back_after_a_power_cut() {
    let (mut world, disk) = (World::sized(0, 20, 0), SimFs::default());
    let mut store = world.import(&disk, large_files());
    let ((), moments) = disk.record(|| world.follow(&mut store).unwrap());
    for (at, killed) in moments.iter().enumerate() {
        killed.set_full(true);
        let served = killed.open_store(large_files()).unwrap().head().unwrap();
        for way in 0..CRASHES.len() {
            let disk = crashed(killed, way, at);
            disk.set_full(true);
            let head = disk.open_store(large_files()).unwrap().head().unwrap();
            assert!(head.number >= served.number, "it goes back after change {at}, crash {way}");
        }
    }
}

/// Its files have to go before the mark can be moved back from them.
#[test]
fn a_trial_that_is_rolled_back_on_a_full_disk_that_copies_on_write_leaves_no_damage() {
    let (before, disk) = (World::sized(0, 5, 0), SimFs::default());
    let mut store = before.import(&disk, large_files());
    store.write(&Proven::from_codes(vec![[1].into()])).unwrap();
    let blocks = [before.clone().block()];
    let (_, moments) = disk.record(|| crate::world::write_pieces(&mut store, &blocks).unwrap());
    let stops = moments.iter().chain([&disk]).enumerate();
    for (at, way, disk) in
        stops.flat_map(|(at, it)| (0..CRASHES.len()).map(move |way| (at, way, it)))
    {
        let disk = crashed(disk, way, at);
        disk.set_full(true);
        // A node tries again and again.
        let ((), moments) =
            disk.record(|| (0..3).for_each(|_| drop(disk.open_store(large_files()))));
        for (then, moment) in moments.iter().chain([&disk]).enumerate() {
            in_case(format_args!("crash {way} at {at}, and at {then}"), || {
                let read_only = Options { read_only: true, ..large_files() };
                let head = crashed(moment, way, then).open_store(read_only).map(|it| it.head());
                assert_eq!(head, Ok(Some(before.header())));
            });
        }
        assert_eq!(
            open_checked(&disk.copy()).unwrap().reader().latest().unwrap().0,
            before.header()
        );
    }
}

/// Only the snapshot knows what a repair has dropped, and the debts that it has opened.
#[test]
fn a_page_that_a_repair_has_dropped_does_not_come_back_unnoticed_when_the_snapshot_is_lost() {
    let options = Options { file_bytes: 1 << 20, ..options() };
    let (mut world, disk) = (World::sized(0, 20, 0), SimFs::default());
    let contract = world.large_block(100, 0, 0).accounts[0].key;
    drop(world.import(&disk, options.clone()));
    let file = Path::new("/state/00000001.log");
    let is_first_page = |holds| match holds {
        Holds::Leaves(tree, path) => tree == Tree::Storage(contract) && path.first_key().is_zero(),
        _ => false,
    };
    let records = StoreFile::read(&disk, file).records;
    let page = records.iter().rfind(|record| is_first_page(record.holds())).unwrap();
    // A flipped bit in a cable or in the memory is gone after a restart.
    disk.flip_bit(file, page.at.end - 1);
    disk.repair_store(options.clone()).unwrap();
    disk.flip_bit(file, page.at.end - 1);

    // All slots of that page have gone from the network's state, so the heal has nothing to write there.
    world.large_block(0, 0, 0x10);
    let source = world.import(&SimFs::default(), options.clone());
    let mut store = disk.open_store(options.clone()).unwrap();
    store.write(&world.heal(&source, &store)).unwrap();
    store.declare(world.header()).unwrap();
    drop(store);

    disk.replace(Path::new(SNAPSHOT), None);
    if let Err(Error::Damaged(_)) = disk.open_store(options.clone()) {
        disk.repair_store(options.clone()).unwrap();
    }
    let store = disk.open_store(options).unwrap();
    assert_eq!(store.head(), Some(world.header()));
    world.state.assert_read_by(&store.reader().latest().unwrap().1);
}

#[test]
fn a_store_that_has_its_base_again_after_damage_has_it_after_a_power_cut() {
    let (world, disk) = (World::sized(0, 60, 0), SimFs::default());
    drop(world.import(&disk, large_files()));
    let file = last_file(&disk);
    for record in StoreFile::read(&disk, &file).records {
        if matches!(record.holds(), Holds::Code(_)) {
            disk.flip_bit(&file, record.at.end - 1);
        }
    }
    disk.repair_store(large_files()).unwrap();
    let mut store = disk.open_store(large_files()).unwrap();
    while store.maintain().unwrap() {}
    assert!(!store.has_base());
    store.write(&Proven::from_codes(world.codes.clone())).unwrap();
    assert!(store.has_base());
    assert_eq!(open_checked(&without_unsynced(&disk)).unwrap().head(), Some(world.header()));
}

#[test]
fn a_flipped_bit_in_a_record_that_cleared_pages_does_not_cost_the_root() {
    const CLEAR: u8 = 3;
    let (mut world, sound) = (World::sized(0, 60, 100), SimFs::default());
    let mut store = world.import(&sound, options());
    (0..12).for_each(|_| world.follow(&mut store).unwrap());
    let mut clears = Vec::new();
    for path in sound.files().into_iter().filter(|path| is_log(path)) {
        let records = StoreFile::read(&sound, &path).records.into_iter();
        clears.extend(records.filter(|it| it.payload[0] == CLEAR).map(|it| (path.clone(), it.at)));
    }
    assert!(!clears.is_empty());
    clears.par_iter().for_each(|(path, at)| {
        in_case(format_args!("{path:?}, {at:?}"), || {
            let disk = sound.copy();
            disk.flip_bit(path, at.end - 1);
            disk.repair_store(options()).unwrap();
            assert_eq!(open_checked(&disk).unwrap().head(), store.head());
        });
    });
}

#[test]
fn a_snapshot_that_is_lost_under_an_open_store_is_replaced_though_no_file_has_been_compacted() {
    let (world, disk) = (World::sized(0, 20, 0), SimFs::default());
    drop(world.import(&disk, options()));
    disk.repair_store(options()).unwrap();
    let store = disk.open_store(options()).unwrap();
    disk.replace(Path::new(SNAPSHOT), None);
    assert_eq!(store.reader().rehearse_opening(|| true).unwrap(), ["index"]);
    store.close().unwrap();
    assert_eq!(open_checked(&disk).unwrap().head(), Some(world.header()));
}

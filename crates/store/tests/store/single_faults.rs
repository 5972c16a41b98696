//! One fault that touches nothing which a complete root needs does not cost that root, whatever is under way.

use std::path::{Path, PathBuf};

use larkspur_chain::TrustedHeader;
use larkspur_simfs::{Holds, SimFs, StoreFile};
use larkspur_store::{Error, Options, Store};
use larkspur_trie::{Proven, Tree};

use crate::crashes::{CRASHES, crashed, is_log, without_unsynced};
use crate::index_log::lose_copy;
use crate::layout::next_header;
use crate::marks::MARKS;
use crate::world::{World, in_case, open_checked, options};

/// Files that take a few blocks each.
fn large_files() -> Options {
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

fn last_file(disk: &SimFs) -> PathBuf {
    disk.files().into_iter().rfind(|path| is_log(path)).unwrap()
}

#[test]
fn the_loss_of_the_mark_or_of_a_header_does_not_cost_the_root_under_a_heal() {
    let (sound, before) = stopped_in_a_heal(|store| store.close().unwrap());
    let (marks, last) = (MARKS.map(Path::new), &last_file(&sound));
    let index = sound.index_log_files().pop().unwrap();
    for harm in 0..4 {
        let disk = sound.copy();
        match harm {
            0 => marks.iter().for_each(|mark| disk.replace(mark, None)),
            1 => disk.flip_bit(last, 20),
            2 => disk.replace(last, None),
            _ => {
                marks.iter().for_each(|mark| disk.make_unreadable(mark, 0..disk.size(mark)));
                for path in index.iter().chain([last]) {
                    disk.replace(path, Some([disk.read(path), b"a torn write".to_vec()].concat()));
                }
            }
        }
        assert_eq!(
            open_checked(&disk).unwrap().reader().latest().unwrap().0,
            before.header(),
            "harm {harm}"
        );
        disk.repair_store(options()).unwrap();
        assert_eq!(open_checked(&disk).unwrap().head(), Some(before.header()), "harm {harm}");
    }
}

/// That write may have declared a later root, from which a node must not go back.
#[test]
fn a_heal_is_not_rolled_back_if_a_copy_of_a_later_write_is_lost() {
    let (disk, _) = stopped_in_a_heal(drop);
    let mut store = disk.open_store(large_files()).unwrap();
    store.declare(next_header(&store, store.root())).unwrap();
    let (head, [last, _]) = (store.head(), disk.index_log_files().pop().unwrap());
    drop(store);
    for is_removed in [false, true] {
        let disk = disk.copy();
        disk.replace(&last, (!is_removed).then(|| disk.read(&last)[..48].to_vec()));
        disk.repair_store(large_files()).unwrap();
        assert_eq!(open_checked(&disk).unwrap().head(), head);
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

/// A kill can come between the writes to the two files of the mark.
fn killed_between_the_marks() -> (SimFs, World) {
    let (mut world, disk) = (World::sized(0, 20, 0), SimFs::default());
    let mut store = world.import(&disk, large_files());
    let earlier_mark = disk.read(Path::new(MARKS[1]));
    world.follow(&mut store).unwrap();
    drop(store);
    disk.replace(Path::new(MARKS[1]), Some(earlier_mark));
    (disk, world)
}

fn assert_outlasts_its_first_mark(disk: &SimFs, header: TrustedHeader) {
    disk.replace(Path::new(MARKS[0]), None);
    assert_eq!(disk.open_store(large_files()).unwrap().head(), Some(header));
}

#[test]
fn a_block_that_an_opening_on_a_full_disk_has_served_outlasts_either_file_of_the_mark() {
    let (disk, world) = killed_between_the_marks();
    disk.set_capacity(Some(0));
    let store = disk.open_store(large_files()).unwrap();
    assert!(store.head() == Some(world.header()) && store.ensure_recovered().is_ok());
    drop(store);
    disk.set_capacity(None);
    assert_outlasts_its_first_mark(&disk, world.header());
}

#[test]
fn a_full_disk_that_copies_on_write_serves_no_block_until_both_marks_have_passed_it() {
    let (disk, world) = killed_between_the_marks();
    disk.set_full(true);
    assert_eq!(disk.open_store(large_files()).unwrap().ensure_recovered(), Err(Error::Full));
    disk.set_full(false);

    // The block is not lost by that.
    assert_eq!(disk.open_store(large_files()).unwrap().ensure_recovered(), Ok(()));
    assert_outlasts_its_first_mark(&disk, world.header());
}

/// The header of a file says where the index log has left the one before.
#[test]
fn a_write_that_was_never_committed_does_not_come_back_when_the_next_header_rots() {
    for (lost_copies, is_first) in [(1, false), (1, true), (2, false), (2, true)] {
        let (mut world, disk) = (World::sized(0, 20, 0), SimFs::default());
        let mut store = world.import(&disk, large_files());
        if is_first {
            drop(store);
            store = disk.open_store(large_files()).unwrap();
        }
        let earlier_marks = MARKS.map(|mark| (Path::new(mark), disk.read(Path::new(mark))));
        let peer = world.import(&SimFs::default(), options());
        world.clone().follow(&mut store).unwrap();
        drop(store);
        earlier_marks.into_iter().for_each(|(path, bytes)| disk.replace(path, Some(bytes)));
        let mut store = disk.open_store(large_files()).unwrap();
        for _ in 0..10 {
            let empty = world.set(&[], &[]);
            world.commit(&mut store, empty).unwrap();
        }
        drop(store);
        let last = disk.index_log_files().pop().unwrap();
        last[..lost_copies].iter().for_each(|path| disk.flip_bit(path, 20));
        let repair = disk.repair_store(large_files()).unwrap();
        let store = open_checked(&disk).unwrap();
        if lost_copies == 2 && store.has_lost_records() {
            assert_eq!((store.head(), store.base()), (None, Some(world.header())), "{repair}");
            continue;
        }
        assert!(store.head() == Some(world.header()), "{lost_copies}, {is_first}: {repair}");
        assert_eq!(store.root(), peer.root());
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

#[test]
fn a_page_that_a_repair_has_dropped_does_not_come_back_unnoticed_when_a_copy_of_the_index_is_lost()
{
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

    lose_copy(&disk, "a");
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

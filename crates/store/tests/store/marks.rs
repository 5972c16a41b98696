//! Whatever becomes of both files of the mark, damage to the logs never passes for a torn write, and the store can
//! be backed up.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use larkspur_simfs::{SimFs, StoreFile};
use larkspur_store::{Error, Options, Store};

use crate::crashes::{CRASHES, crashed, is_log};
use crate::world::{World, in_case, open_checked, options};

pub(crate) const MARKS: [&str; 2] = ["/state/mark.a", "/state/mark.b"];
const COPY_BYTES: usize = 48;

fn one_file() -> Options {
    Options { file_bytes: 1 << 20, ..options() }
}

/// A store whose last file has four blocks and nothing else, and that file.
fn followed() -> (World, SimFs, Store, PathBuf) {
    let (mut world, disk) = (World::sized(0, 30, 0), SimFs::default());
    drop(world.import(&disk, one_file()));
    let mut store = disk.open_store(one_file()).unwrap();
    (0..4).for_each(|_| world.follow(&mut store).unwrap());
    let last = disk.files().into_iter().rfind(|path| is_log(path)).unwrap();
    (world, disk, store, last)
}

/// Does the harm with this number to both files of the mark, unless there are not so many.
fn harm_mark(disk: &SimFs, harm: usize) -> Option<()> {
    for mark in MARKS.map(Path::new) {
        let len = disk.size(mark);
        match harm {
            0 => disk.replace(mark, None),
            1 => disk.replace(mark, Some(vec![0; len])),
            2 => disk.make_unreadable(mark, 0..len),
            3..8 => disk.replace(mark, Some(disk.read(mark)[..len * (harm - 3) / 5].to_vec())),
            8..16 => disk.flip_bit(mark, len * (harm - 8) / 8),
            16 => disk.flip_bit(mark, len - 1),
            _ => return None,
        }
    }
    Some(())
}

/// Flips a bit of these `copies` in both files of the mark.
fn rot(disk: &SimFs, copies: [usize; 2]) {
    for mark in MARKS.map(Path::new) {
        copies.iter().for_each(|copy| disk.flip_bit(mark, copy * COPY_BYTES));
    }
}

/// Whether it is reported if both copies of the index log in `disk` are cut to this length.
fn is_cut_reported(disk: &SimFs, copies: &[PathBuf; 2], len: usize) -> bool {
    let disk = disk.copy();
    copies.iter().for_each(|path| disk.replace(path, Some(disk.read(path)[..len].to_vec())));
    matches!(disk.open_store(one_file()), Err(Error::Damaged(_)))
}

#[test]
fn damage_to_the_mark_and_to_the_last_file_of_either_log_costs_no_later_block() {
    let (_, sound, store, last) = followed();
    let [index, _] = sound.index_log_files().pop().unwrap();
    for path in [&last, &index] {
        let records = StoreFile::read(&sound, path).records;
        for offset in [20, records[0].at.start, records.last().unwrap().at.start] {
            for harm in 0.. {
                let disk = sound.copy();
                let Some(()) = harm_mark(&disk, harm) else { break };
                disk.flip_bit(path, offset);
                in_case(format_args!("byte {offset} of {path:?}, harm {harm}"), || {
                    assert_eq!(disk.open_store(one_file()).unwrap().head(), store.head());
                    let has_lost_page = open_checked(&disk).is_err();
                    assert!(has_lost_page || *path == index || offset <= records[0].at.start);
                    disk.repair_store(one_file()).unwrap();
                    let base = disk.open_store(one_file()).unwrap().base();
                    assert!(base == store.base(), "it is back at {base:?}");
                });
            }
        }
    }
}

#[test]
fn a_mark_that_a_power_cut_has_torn_still_vouches_for_every_block_that_was_confirmed() {
    let (mut world, disk, mut store, _) = followed();
    let last = disk.index_log_files().pop().unwrap();
    let confirmed_bytes = disk.size(&last[0]);
    let (_, moments) = disk.record(|| world.follow(&mut store).unwrap());
    for (at, moment) in moments.iter().enumerate() {
        for (way, seed) in (0..CRASHES.len()).flat_map(|way| (0..20).map(move |it| (way, it))) {
            let disk = crashed(moment, way, seed);
            in_case(format_args!("change {at}, crash {way}, seed {seed}"), || {
                assert!(!open_checked(&disk.copy()).unwrap().has_lost_mark());
                assert!(is_cut_reported(&disk, &last, confirmed_bytes - 1));
            });
        }
    }
}

#[test]
fn a_store_in_use_is_backed_up_while_its_mark_is_damaged_and_its_disk_is_full() {
    for harm in 0.. {
        let (_, disk, store, _) = followed();
        let Some(()) = harm_mark(&disk, harm) else { break };
        in_case(format_args!("harm {harm}"), || {
            disk.set_full(true);
            assert_eq!(store.reader().rehearse_opening(|| true).unwrap(), ["mark.a", "mark.b"]);
            let frozen = Store::open_while_in_use_on(Arc::new(disk.clone()), SimFs::STORE).unwrap();
            // The backup goes to another disk.
            disk.set_full(false);
            frozen.reader().clone_to(Path::new("/backup")).unwrap();
            let backup = Store::open_on(Arc::new(disk.clone()), "/backup", one_file()).unwrap();
            assert_eq!(Some(backup.audit(|_| {}).unwrap().header), store.head());
        });
    }
}

#[test]
fn a_command_beside_a_node_sees_the_last_block_whichever_two_copies_of_the_mark_have_rotted() {
    let (_, sound, store, _) = followed();
    for (first, second) in (0..4).flat_map(|second| (0..second).map(move |first| (first, second))) {
        let disk = sound.copy();
        rot(&disk, [first, second]);
        let frozen = Store::open_while_in_use_on(Arc::new(disk), SimFs::STORE).unwrap();
        assert_eq!(frozen.head(), store.head(), "copies {first} and {second}");
    }
}

#[test]
fn a_full_disk_that_copies_on_write_holds_no_confirmed_block_back_whichever_two_copies_have_rotted()
{
    let (_, sound, store, _) = followed();
    for (first, second) in (0..4).flat_map(|second| (0..second).map(move |first| (first, second))) {
        let disk = sound.copy();
        rot(&disk, [first, second]);
        disk.set_full(true);
        let head = disk.open_store(one_file()).unwrap().head();
        assert_eq!(head, store.head(), "copies {first} and {second}");
    }
}

#[test]
fn the_mark_and_both_copies_of_the_index_log_count_in_full() {
    let (_, disk, store, _) = followed();
    assert_eq!(store.reader().disk_use().unwrap().bytes, disk.used_bytes());
}

#[test]
fn a_mark_that_is_damaged_while_the_store_is_open_is_replaced() {
    for harm in 0.. {
        let (mut world, disk, mut store, _) = followed();
        let Some(()) = harm_mark(&disk, harm) else { break };
        assert_eq!(store.reader().rehearse_opening(|| true).unwrap(), ["mark.a", "mark.b"]);
        assert!(store.reader().rehearse_opening(|| true).unwrap().is_empty());

        // The next block moves the new mark.
        world.follow(&mut store).unwrap();
        let last = disk.index_log_files().pop().unwrap();
        assert!(is_cut_reported(&disk, &last, disk.size(&last[0]) - 1), "harm {harm}");
    }
}

/// Rot in such a block would pass for a torn write, and the disk takes no write that could say otherwise.
#[test]
fn a_full_disk_serves_no_block_past_its_torn_mark() {
    let (_, sound, store, _) = followed();
    let last = sound.index_log_files().pop().unwrap();
    for first in [0, 1] {
        let disk = sound.copy();
        rot(&disk, [first, first + 2]);
        for is_full in [true, false] {
            disk.set_full(is_full);
            let opened = disk.open_store(one_file()).unwrap();
            assert_eq!(opened.head(), store.head());
            match opened.ensure_recovered() {
                Ok(()) => {
                    assert!(
                        is_cut_reported(&disk, &last, disk.size(&last[0]) - 1),
                        "the block has passed for a torn write"
                    )
                }
                Err(error) => assert!(is_full && error == Error::Full),
            }
        }
    }
}

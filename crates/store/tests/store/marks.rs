//! Whatever becomes of the mark, damage to the log never passes for a torn write, and the store can
//! be backed up.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use alloy_primitives::B256;
use larkspur_chain::{Header, TrustedHeader};
use larkspur_simfs::{SimFs, StoreFile};
use larkspur_store::{Error, Options, Store};

use crate::crashes::{CRASHES, crashed, is_log};
use crate::world::{World, in_case, open_checked, options};

const MARK: &str = "/state/mark";
const COPY_BYTES: usize = 48;

/// Its four copies, which its note follows.
const COPIES_BYTES: usize = 4 * 48;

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

/// Does the harm with this number to the mark, unless there are not so many.
fn harm_mark(disk: &SimFs, harm: usize) -> Option<()> {
    let (mark, len) = (Path::new(MARK), disk.size(Path::new(MARK)));
    match harm {
        0 => disk.replace(mark, None),
        1 => disk.replace(mark, Some(vec![0; len])),
        2 => disk.make_unreadable(mark, 0..len),
        3..8 => disk.replace(mark, Some(disk.read(mark)[..COPIES_BYTES * (harm - 3) / 5].to_vec())),
        8..16 => disk.flip_bit(mark, COPIES_BYTES * (harm - 8) / 8),
        16 => disk.replace(mark, Some(disk.read(mark)[..COPIES_BYTES].to_vec())),
        // The end of its note. Zeros follow that.
        17 => disk.flip_bit(mark, disk.read(mark).iter().rposition(|byte| *byte != 0)?),
        _ => return None,
    }
    Some(())
}

#[test]
fn damage_to_the_mark_and_to_the_last_file_is_reported_and_costs_no_later_block() {
    let (_, sound, store, last) = followed();
    let records = StoreFile::read(&sound, &last).records;
    let last_commit = records.last().unwrap().at.start;
    for offset in [20, records[0].at.start, last_commit] {
        for harm in 0.. {
            let disk = sound.copy();
            let Some(()) = harm_mark(&disk, harm) else { break };
            disk.flip_bit(&last, offset);
            in_case(format_args!("byte {offset}, harm {harm}"), || {
                assert!(matches!(disk.open_store(one_file()), Err(Error::Damaged(_))));
                disk.repair_store(one_file()).unwrap();
                let base = disk.open_store(one_file()).unwrap().base();
                assert!(base == store.base(), "it is back at {base:?}");
            });
        }
    }
}

#[test]
fn a_mark_that_a_power_cut_has_torn_still_vouches_for_every_block_that_was_confirmed() {
    let (mut world, disk, mut store, last) = followed();
    let confirmed_bytes = disk.size(&last);
    let (_, moments) = disk.record(|| world.follow(&mut store).unwrap());
    for (at, moment) in moments.iter().enumerate() {
        for (way, seed) in (0..CRASHES.len()).flat_map(|way| (0..20).map(move |it| (way, it))) {
            let disk = crashed(moment, way, seed);
            in_case(format_args!("change {at}, crash {way}, seed {seed}"), || {
                assert!(!open_checked(&disk.copy()).unwrap().has_lost_mark());
                disk.replace(&last, Some(disk.read(&last)[..confirmed_bytes - 1].to_vec()));
                assert!(matches!(open_checked(&disk), Err(Error::Damaged(_))));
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
            assert_eq!(store.reader().rehearse_opening(|| true).unwrap(), ["mark"]);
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
        disk.flip_bit(Path::new(MARK), first * COPY_BYTES);
        disk.flip_bit(Path::new(MARK), second * COPY_BYTES);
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
        disk.flip_bit(Path::new(MARK), first * COPY_BYTES);
        disk.flip_bit(Path::new(MARK), second * COPY_BYTES);
        disk.set_full(true);
        let head = disk.open_store(one_file()).unwrap().head();
        assert_eq!(head, store.head(), "copies {first} and {second}");
    }
}

#[test]
fn the_mark_counts_in_full_after_its_note_has_become_shorter() {
    let (world, disk, mut store, _) = followed();
    for number in [u64::MAX, 5] {
        let header = Header { number, ..*world.header() };
        store.declare(TrustedHeader::vouched(header, B256::ZERO)).unwrap();
        assert_eq!(store.reader().disk_use().unwrap().bytes, disk.used_bytes());
    }
}

#[test]
fn a_mark_that_is_damaged_while_the_store_is_open_is_replaced() {
    for harm in 0.. {
        let (mut world, disk, mut store, last) = followed();
        let Some(()) = harm_mark(&disk, harm) else { break };
        assert_eq!(store.reader().rehearse_opening(|| true).unwrap(), ["mark"]);
        assert!(store.reader().rehearse_opening(|| true).unwrap().is_empty());

        // The next block moves the new mark.
        let earlier = disk.read(&last);
        world.follow(&mut store).unwrap();
        disk.replace(&last, Some(earlier));
        assert!(matches!(open_checked(&disk.copy()), Err(Error::Damaged(_))), "harm {harm}");
    }
}

/// Rot in such a block would pass for a torn write, and the disk takes no write that could say otherwise.
#[test]
fn a_full_disk_serves_no_block_past_its_torn_mark() {
    let (_, sound, store, last) = followed();
    let is_rot_reported = |disk: SimFs| {
        let records = StoreFile::read(&disk, &last).records;
        let page = records.iter().rfind(|it| it.holds() != larkspur_simfs::Holds::Commit).unwrap();
        disk.flip_bit(&last, page.at.end - 1);
        matches!(disk.open_store(one_file()), Err(Error::Damaged(_)))
    };
    for first in [0, 1] {
        let disk = sound.copy();
        disk.flip_bit(Path::new(MARK), first * COPY_BYTES);
        disk.flip_bit(Path::new(MARK), (first + 2) * COPY_BYTES);
        for is_full in [true, false] {
            disk.set_full(is_full);
            let opened = disk.open_store(one_file()).unwrap();
            assert_eq!(opened.head(), store.head());
            match opened.ensure_recovered() {
                Ok(()) => {
                    assert!(is_rot_reported(disk.copy()), "the block has passed for a torn write")
                }
                Err(error) => assert!(is_full && error == Error::Full),
            }
        }
    }
}

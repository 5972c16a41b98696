//! Provisional writes that are rolled back: the pieces of a validator's block, and a heal in its way.

use larkspur_chain::{Block, Header, TrustedHeader};
use larkspur_simfs::{Errno, SimFs, StoreFile};
use larkspur_store::{Applied, Error, Options, Result, Sender, Store};
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed, is_log};
use crate::harms::leaves;
use crate::layout::with_code;
use crate::pieces::{before_large_block, small_writes};
use crate::world::{self, World, confirm, in_case, submit, write_pieces};

/// Pieces cost the held roots here.
fn little_memory() -> Options {
    Options { heal_bytes: 1_000, history_bytes: 1_000, ..small_writes() }
}

fn wrong_header(world: &World) -> TrustedHeader {
    let header = Header { root: Default::default(), ..*world.header() };
    TrustedHeader::vouched(header, header.hash())
}

fn assert_is_at(store: &Store, world: &World) {
    assert_eq!(store.head(), Some(world.header()));
    world::assert_consistent(store);
    store.audit(|_| {}).unwrap();
}

/// Writes a provisional block, as a heal would, then pieces that are to be rolled back, and then opens the store again.
fn fail_a_trial(disk: &SimFs, blocks: &[Block], after: &World) -> Result<Store> {
    let mut store = disk.open_store(small_writes())?;
    store.roll_forward(&[Block::default()], Default::default())?;
    assert!(matches!(submit(&mut store, blocks, after.header())?, Applied::MustReopen));
    write_pieces(&mut store, blocks)?;
    store.close()?;
    disk.open_store(small_writes())
}

/// A disk whose last writes are all the pieces of a validator's block.
fn with_pieces() -> (SimFs, World) {
    let (disk, before, _, blocks) = before_large_block();
    let mut store = disk.open_store(little_memory()).unwrap();
    write_pieces(&mut store, &blocks).unwrap();
    (disk.copy(), before)
}

#[test]
fn nothing_is_written_of_a_large_block_with_a_wrong_root_or_without_its_code() {
    let (disk, before, after, [block]) = before_large_block();
    let mut without_code = block.clone();
    without_code.accounts.insert(0, with_code(Default::default(), b"not in the block"));
    let roomy = disk.copy().open_store(world::options()).unwrap();
    let root = roomy.prepare(std::slice::from_ref(&without_code)).unwrap().root();
    let header = TrustedHeader::vouched(Header { root, ..*after.header() }, root);

    let mut store = disk.open_store(little_memory()).unwrap();
    let changes = disk.changes();
    for blocks in [[(wrong_header(&after), block.encode())], [(header, without_code.encode())]] {
        for sender in [Sender::Peer, Sender::Validator] {
            assert!(matches!(store.apply(&blocks, sender), Ok(Applied::WrongRoot)));
        }
    }
    assert_eq!(disk.changes(), changes);
    assert_is_at(&store, &before);
}

#[test]
fn a_crash_at_any_call_of_a_trial_leaves_all_of_the_block_or_none() {
    let (sound, before, after, blocks) = before_large_block();
    let run = || confirm(&mut sound.open_store(little_memory())?, &blocks, after.header());
    let (tried, disks) = sound.record(run);
    tried.unwrap();
    disks.par_iter().enumerate().for_each(|(at, disk)| {
        let mut store = crashed(disk, at % CRASHES.len(), at).open_store(little_memory()).unwrap();
        if store.base() != Some(after.header()) {
            assert_is_at(&store, &before);
            confirm(&mut store, &blocks, after.header()).unwrap();
        }
        assert_is_at(&store, &after);
    });
}

#[test]
fn a_crash_while_writes_are_rolled_back_leaves_the_root_under_them() {
    let (sound, before, after, blocks) = before_large_block();
    let (store, disks) = sound.record(|| fail_a_trial(&sound, &blocks, &after).unwrap());
    assert_is_at(&store, &before);
    assert_eq!(store.tip(), Some(before.header()));
    let last = disks.len() - 30;
    disks[last..].par_iter().for_each(|disk| {
        for way in 0..CRASHES.len() {
            let mut store = crashed(disk, way, 0).open_store(small_writes()).unwrap();
            before.state.assert_read_by(&store.reader().latest().unwrap().1);
            world::apply(&mut store, &blocks, after.header()).unwrap();
        }
    });
}

#[test]
fn the_failure_of_any_call_while_pieces_are_rolled_back_loses_nothing() {
    let (sound, before) = with_pieces();
    let counted = sound.copy();
    counted.open_store(little_memory()).unwrap();
    (0..counted.calls()).into_par_iter().for_each(|calls| {
        let disk = sound.copy();
        disk.fail_after(calls, Errno::NOSPC);
        let store = disk.open_store(little_memory()).or_else(|_| disk.open_store(little_memory()));
        assert_eq!(store.unwrap().head(), Some(before.header()));
    });
}

#[test]
fn pieces_give_their_room_back_on_a_disk_that_they_have_filled() {
    let (disk, before) = with_pieces();
    let used_bytes = disk.used_bytes();
    disk.set_capacity(Some(used_bytes));
    assert_is_at(&disk.open_store(little_memory()).unwrap(), &before);
    assert!(disk.used_bytes() + 20_000 < used_bytes);
}

#[test]
fn pieces_are_rolled_back_without_a_repair_on_a_disk_that_stays_full_whenever_it_crashes() {
    let (full, before) = with_pieces();
    full.set_capacity(Some(0));
    let (store, disks) = full.record(|| full.open_store(little_memory()));
    assert_is_at(&store.unwrap(), &before);
    for disk in disks.iter().chain([&full]) {
        for way in 0..CRASHES.len() {
            assert_is_at(&crashed(disk, way, 0).open_store(little_memory()).unwrap(), &before);
        }
    }
}

#[test]
fn damage_to_any_record_of_the_pieces_costs_nothing_of_the_state_before_them() {
    let (sound, before) = with_pieces();
    let clean = sound.copy();
    drop(clean.open_store(little_memory()).unwrap());
    let mut pieces = sound.files();
    pieces.retain(|path| is_log(path) && !clean.files().contains(path));
    assert!(!pieces.is_empty());
    for path in pieces {
        StoreFile::read(&sound, &path).records.into_par_iter().step_by(3).for_each(|record| {
            in_case(format_args!("{path:?}, {:?}", record.at), || {
                let disk = sound.copy();
                disk.flip_bit(&path, record.at.end - 1);
                disk.repair_store(little_memory()).unwrap();
                assert_is_at(&disk.open_store(little_memory()).unwrap(), &before);
            });
        });
    }
}

#[test]
fn mending_never_makes_pieces_final() {
    let (disk, before, _, blocks) = before_large_block();
    let mut store = disk.open_store(little_memory()).unwrap();
    write_pieces(&mut store, &blocks).unwrap();
    let last = disk.files().into_iter().rfind(|path| is_log(path)).unwrap();
    let is_live = StoreFile::read(&disk, &last).records.iter().any(|record| {
        disk.flip_bit(&last, record.at.end - 1);
        store.reader().scrub(|| true).is_err()
    });
    assert!(is_live);
    assert!(matches!(store.mend(), Err(Error::Damaged(_))));
    drop(store);
    disk.repair_store(little_memory()).unwrap();
    assert_is_at(&disk.open_store(little_memory()).unwrap(), &before);
}

#[test]
fn a_repair_keeps_the_complete_root_under_a_heal() {
    let (disk, before, _, blocks) = before_large_block();
    disk.open_store(small_writes()).unwrap().roll_forward(&blocks, Default::default()).unwrap();
    disk.repair_store(small_writes()).unwrap();
    assert_is_at(&disk.open_store(small_writes()).unwrap(), &before);
}

#[test]
fn a_trial_does_not_outlast_the_mending_of_a_read_that_failed_only_once() {
    let (disk, before, _, blocks) = before_large_block();
    let mut store = disk.open_store(little_memory()).unwrap();
    write_pieces(&mut store, &blocks).unwrap();
    // With parity, the read itself would try again.
    disk.files().iter().for_each(|path| disk.lose_parity(path));
    disk.fail_reads(0..1);
    assert!(matches!(leaves(&store), Err(Error::Damaged(_))));
    assert!(matches!(store.mend(), Err(Error::Io(_))));
    drop(store);
    assert_is_at(&disk.open_store(little_memory()).unwrap(), &before);
}

/// A store that has followed some blocks, holds their roots, and has begun to heal.
fn healing_over_held_roots() -> (SimFs, Store, World) {
    let (mut world, disk) = (World::sized(0, 20, 60), SimFs::default());
    let mut store = world.import(&disk, world::options());
    (0..3).for_each(|_| world.follow(&mut store).unwrap());
    store.roll_forward(&[world.clone().block()], Default::default()).unwrap();
    (disk, store, world)
}

#[test]
fn damage_during_a_heal_costs_the_base_only_if_that_needs_the_record() {
    let (sound, _store, world) = healing_over_held_roots();
    for path in sound.files().into_iter().filter(|path| is_log(path)) {
        StoreFile::read(&sound, &path).records.into_par_iter().for_each(|record| {
            in_case(format_args!("{path:?}, {:?}", record.at), || {
                let (disk, mut store, _) = healing_over_held_roots();
                disk.flip_bit(&path, record.at.end - 1);
                let repaired = disk.copy();
                if store.reader().scrub(|| true).is_ok() {
                    return;
                }
                let Ok(mended) = store.mend() else { return };
                // Blocks can still finish a heal that has lost none of its own records.
                assert_eq!(store.has_lost_records(), mended.lost_bytes > 0);
                repaired.repair_store(world::options()).unwrap();
                let head = repaired.open_store(world::options()).unwrap().head();
                assert!(store.has_base() || head != Some(world.header()), "a repair keeps it");
            });
        });
    }
}

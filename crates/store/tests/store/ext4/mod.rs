//! A store with the sectors of a real disk, whose files lie where ext4 puts them.

mod disk;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs;

use alloy_primitives::{Bytes, U256, keccak256};
use larkspur_chain::AccountState;
use larkspur_store::{Options, ParityCheck, Store};

use self::disk::{Disk, Harm, SECTOR_BYTES};
use crate::world::{World, in_case};

/// Its files have two stripes at most, and are then ended.
fn options() -> Options {
    Options { network: 1, file_bytes: 2 << 20, ..Options::default() }
}

/// Gives the account with this number a new code of so many `bytes`.
fn set_code(world: &mut World, store: &mut Store, account: u8, bytes: usize) {
    let code = Bytes::from(world.header().number.to_be_bytes().repeat(bytes / 8));
    let state = AccountState { nonce: 1, balance: U256::ZERO, code_hash: keccak256(&code) };
    let block = world.set(&[(keccak256([account]), Some(state))], &[code]);
    world.commit(store, block).unwrap();
}

/// The same for an account that no later block changes.
fn add_code(world: &mut World, store: &mut Store, bytes: usize) {
    set_code(world, store, world.header().number as u8, bytes);
}

/// A store that has been started often, so that it has many small files, and that has been killed.
fn with_files_of_all_sizes(disk: &Disk) -> World {
    let mut world = World::sized(0, 10, 0);
    let open = || Store::open(disk.state(), options()).unwrap();
    world.import_into(open()).close().unwrap();
    for bytes in [8, 2_000, 6_000, 14_000].repeat(3) {
        let mut store = open();
        add_code(&mut world, &mut store, bytes);
        store.close().unwrap();
    }
    let mut store = open();
    // The first of these files has a last stripe of two sectors.
    for bytes in [(2 << 20) + 2_000, 600_000] {
        add_code(&mut world, &mut store, bytes);
    }
    world
}

#[test]
fn no_run_of_8_kib_of_an_ext4_disk_is_damage_to_a_store() {
    let Some(disk) = Disk::mount() else { return };
    let world = with_files_of_all_sizes(&disk);
    let layout = disk.layout();
    let mut owners = BTreeMap::new();
    for (path, sectors) in layout.iter().filter(|(path, _)| !path.ends_with("reserve")) {
        // Parity's own tests have the runs deep inside a large file.
        let is_near_an_edge = |at: usize| {
            let around = sectors.get(at.wrapping_sub(8)..at + 8);
            around.is_none_or(|it| it.windows(2).any(|pair| pair[0] + 1 != pair[1]))
        };
        for (at, sector) in sectors.iter().enumerate().filter(|(at, _)| is_near_an_edge(*at)) {
            owners.insert(*sector, (path, at));
        }
    }
    let mut runs_over_two_files = 0;
    for (sector, first) in &owners {
        let Some(second) = owners.get(&(sector + 1)) else { continue };
        runs_over_two_files += usize::from(first.0 != second.0);
        disk.harm(*sector..sector + 2, Harm::Zeros);
        in_case(format_args!("{first:?} and {second:?}"), || {
            let store = Store::open_to_read(disk.state()).unwrap();
            assert_eq!(store.audit(|_| {}).unwrap().header, world.header());
            assert!(!store.has_lost_mark());
        });
    }
    assert!(runs_over_two_files > 0);
}

#[test]
fn an_unreadable_last_sector_of_a_file_on_ext4_is_written_back() {
    let Some(disk) = Disk::mount() else { return };
    let mut world = World::sized(0, 10, 0);
    let mut store = world.import_into(Store::open(disk.state(), options()).unwrap());
    add_code(&mut world, &mut store, 20_000);
    store.close().unwrap();
    let (path, sectors) =
        disk.layout().into_iter().find(|(path, _)| path.ends_with("00000001.log")).unwrap();
    let sound = fs::read(&path).unwrap();
    assert!(!(sound.len() as u64).is_multiple_of(SECTOR_BYTES));

    let last = sectors[sectors.len() - 1];
    disk.harm(last..last + 1, Harm::Unreadable);
    assert!(fs::read(&path).is_err());
    let store = Store::open(disk.state(), options()).unwrap();
    assert_eq!(store.check_parity(), Ok(ParityCheck::default()));
    assert!(fs::read(&path).unwrap() == sound);
}

#[test]
fn the_blocks_in_use_on_ext4_keep_within_the_size_limit_while_a_slow_scrub_goes_on() {
    let Some(disk) = Disk::mount() else { return };
    let empty_bytes = disk.used_bytes();
    let options =
        Options { file_bytes: 256 << 10, slack_bytes: 4 << 20, retained_roots: 2, ..options() };
    let mut world = World::sized(0, 10, 0);
    let mut store = world.import_into(Store::open(disk.state(), options).unwrap());
    let replace_state = |world: &mut World, store: &mut Store| {
        for account in 0..100 {
            set_code(world, store, account, 160_000);
            while store.maintain().unwrap() {}
        }
    };
    replace_state(&mut world, &mut store);
    let (reader, writing) = (store.reader(), RefCell::new((world, store)));

    // The first pause of each step lasts until the state has been replaced, and compaction has removed its files.
    let has_paused = Cell::new(false);
    let pause = || {
        if !has_paused.replace(true) {
            let (world, store) = &mut *writing.borrow_mut();
            replace_state(world, store);
            let limit_bytes = reader.disk_use().unwrap().limit_bytes;
            let used_bytes = disk.used_bytes() - empty_bytes;
            assert!(used_bytes <= limit_bytes, "{used_bytes} bytes, and {limit_bytes} are allowed");
        }
        true
    };
    let steps: [&dyn Fn(); 4] = [
        &|| assert_eq!(reader.scrub(pause), Ok(true)),
        &|| assert_eq!(reader.rehearse_opening(pause), Ok(Vec::new())),
        &|| reader.scrub_parity(pause).unwrap(),
        &|| assert_eq!(reader.scrub_side_logs(pause), Ok(Vec::new())),
    ];
    let mut pauses = 0;
    for step in steps {
        has_paused.set(false);
        step();
        pauses += usize::from(has_paused.get());
    }
    // An opening may have too little to read for a pause.
    assert!(pauses >= 3);
}

//! One bad sector in a file of the log, in a snapshot or in their parity costs nothing, and recovery never hears of it.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use alloy_primitives::{B256, U256};
use larkspur_chain::AccountState;
use larkspur_simfs::{Errno, SectorHarm, SimFs};
use larkspur_store::{Detached, Error, FileSystem, Options, ParityCheck, Store};
use larkspur_trie::{EMPTY_CODE, Proven};
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed, is_log, without_unsynced};
use crate::validator::{self, Validator, code};
use crate::world::{World, in_case, sweep_seeds};

const SECTOR_BYTES: usize = 4 << 10;

/// The files are so small that a few blocks lead to a snapshot. Their sectors have half the real size.
fn options() -> Options {
    Options { file_bytes: 64_000, ..validator::options() }
}

/// Whether the file is of the log, a snapshot, or the parity of either.
fn is_protected(path: &Path) -> bool {
    let name = path.file_name().unwrap().to_str().unwrap();
    name.ends_with(".log")
        || name.ends_with("index")
        || name.ends_with(".parity") && name != "mark.parity"
        || name.contains(".parity.")
}

/// Every sector of every file in the folder `dir`.
pub(crate) fn sectors_in(disk: &SimFs, dir: &str, bytes: usize) -> Vec<(PathBuf, Range<usize>)> {
    let mut all = Vec::new();
    for path in disk.all_files() {
        if path.starts_with(dir) && !path.ends_with("reserve") {
            let len = disk.size(&path);
            all.extend((0..len).step_by(bytes).map(|at| (path.clone(), at..len.min(at + bytes))));
        }
    }
    all
}

fn protected_sectors(disk: &SimFs, dir: &str) -> Vec<(PathBuf, Range<usize>)> {
    let mut sectors = sectors_in(disk, dir, options().parity_sector_bytes());
    sectors.retain(|(path, _)| is_protected(path));
    assert!(!sectors.is_empty());
    sectors
}

/// Shows `check` a copy of `sound` for each way in which each protected sector can go bad.
fn for_each_bad_sector(sound: &SimFs, dir: &str, check: impl Fn(&SimFs, &dyn Fn()) + Sync) {
    protected_sectors(sound, dir).par_iter().for_each(|(path, at)| {
        for harm in SectorHarm::ALL {
            let disk = sound.copy();
            in_case(format_args!("{path:?}, {at:?}, {harm:?}"), || {
                check(&disk, &|| disk.harm_sector(path, at.clone(), harm));
            });
        }
    });
}

/// A validator whose store has a snapshot, and whose block log has none of its blocks.
fn aged(seed: u64) -> Validator {
    let mut validator = Validator::new(World::sized(seed, 60, 400), options());
    while !validator.disk.files().contains(&"/state/index".into()) || validator.head.number < 5 {
        validator.confirm_unsaved(World::block);
    }
    validator
}

fn open_in(disk: &SimFs, dir: &str, read_only: bool) -> Store {
    Store::open_on(Arc::new(disk.clone()), dir, Options { read_only, ..options() }).unwrap()
}

fn contents(disk: &SimFs) -> Vec<(PathBuf, Vec<u8>)> {
    Vec::from_iter(disk.all_files().into_iter().map(|path| (path.clone(), disk.read(&path))))
}

fn assert_all_has_parity(store: &Store) {
    assert_eq!(store.check_parity(), Ok(ParityCheck::default()));
}

/// Does one pass of a node's scrub.
fn scrub(store: &Store) {
    let reader = store.reader();
    reader.make_parity(|| true).unwrap();
    assert_eq!(reader.scrub(|| true), Ok(true));
    assert_eq!(reader.rehearse_opening(|| true), Ok(Vec::new()));
    reader.scrub_parity(|| true).unwrap();
}

#[test]
fn no_bad_sector_keeps_a_store_from_opening_with_its_root_after_a_stop_or_a_crash() {
    for seed in sweep_seeds() {
        let validator = aged(seed);
        let stopped = validator.disk.copy();
        stopped.open_store(options()).unwrap().close().unwrap();
        for sound in [validator.disk.copy(), without_unsynced(&validator.disk), stopped] {
            for_each_bad_sector(&sound, SimFs::STORE, |disk, harm| {
                harm();
                validator.assert_has_confirmed_root(&disk.open_store(options()).unwrap());
            });
        }
    }
}

/// A file system may put any of them side by side.
#[test]
fn no_bad_sector_of_a_file_together_with_one_of_its_parity_costs_the_root() {
    let options = validator::options();
    let mut validator = Validator::new(World::sized(0, 30, 0), options.clone());
    for bytes in [1, 3_000, 9_000] {
        validator = validator.restart().0;
        validator.confirm_unsaved(|world| validator::deploy(world, &vec![1; bytes].into(), 1));
    }
    let (sound, head) = (validator.disk.copy(), validator.head.clone());
    let sectors = sectors_in(&sound, SimFs::STORE, SECTOR_BYTES);
    sectors.par_iter().filter(|(path, _)| is_log(path)).for_each(|(path, at)| {
        let is_near = |(other, bytes): &&(PathBuf, Range<usize>)| {
            sound.parity_of(path).contains(other) || (other == path && bytes.start == at.end)
        };
        for (other, other_at) in sectors.iter().filter(is_near) {
            for harm in SectorHarm::ALL {
                in_case(
                    format_args!("{path:?}, {at:?}, {other:?}, {other_at:?}, {harm:?}"),
                    || {
                        let disk = sound.copy();
                        disk.harm_sector(path, at.clone(), harm);
                        disk.harm_sector(other, other_at.clone(), harm);
                        assert_eq!(
                            disk.open_store(options.clone()).unwrap().audit(|_| {}).unwrap().header,
                            head
                        );
                    },
                );
            }
        }
    });
}

#[test]
fn a_running_store_writes_any_bad_sector_back_and_keeps_its_held_roots() {
    let sectors = protected_sectors(&aged(0).disk, SimFs::STORE);
    sectors.par_iter().enumerate().for_each(|(case, (path, at))| {
        let mut validator = aged(0);
        let (disk, held) = (validator.disk.clone(), validator.store.reader().held());
        let sound = disk.read(path);
        let harm = SectorHarm::ALL[case % 3];
        in_case(format_args!("{path:?}, {at:?}, {harm:?}"), || {
            disk.harm_sector(path, at.clone(), harm);
            scrub(&validator.store);
            assert_eq!(validator.store.reader().held(), held);
            assert_all_has_parity(&validator.store);
            assert!(SimFs::is_parity(path) || (disk.read(path) == sound && disk.is_readable(path)));
            validator.confirm(World::block);
            validator.assert_has_confirmed_root(&validator.store);
        });
    });
}

#[test]
fn a_command_reads_and_backs_up_a_folder_with_any_bad_sector_and_leaves_the_folder_as_it_is() {
    let validator = aged(0);
    for_each_bad_sector(&validator.disk, SimFs::STORE, |disk, harm| {
        harm();
        let (before, changes) = (contents(disk), disk.changes());
        let store = Store::open_while_in_use_on(Arc::new(disk.clone()), SimFs::STORE).unwrap();
        validator.assert_has_confirmed_root(&store);
        Store::check_device(Arc::new(disk.clone()), Path::new(SimFs::STORE)).unwrap();
        assert_eq!(disk.changes(), changes);

        store.reader().clone_to(Path::new("/backup")).unwrap();
        let backup = open_in(disk, "/backup", true);
        validator.assert_has_confirmed_root(&backup);
        assert_eq!(backup.reader().files_without_parity(), Ok(Vec::new()));
        assert!(before.iter().all(|(path, bytes)| disk.read(path) == *bytes));
    });
}

#[test]
fn a_detached_clone_with_any_bad_sector_is_checked_and_read_out_after_its_folder_is_gone() {
    let validator = aged(0);
    validator.store.reader().clone_to(Path::new("/backup")).unwrap();
    for_each_bad_sector(&validator.disk, "/backup", |disk, harm| {
        harm();
        let detached = Detached::open(Arc::new(disk.clone()), Path::new("/backup")).unwrap();
        for path in disk.all_files().iter().filter(|path| path.starts_with("/backup")) {
            disk.remove(path).unwrap();
        }
        let options = Options { read_only: true, ..options() };
        let store = Store::open_on(detached.clone(), "/backup", options).unwrap();
        validator.assert_has_confirmed_root(&store);

        disk.create_dir(Path::new("/restored")).unwrap();
        for mut file in detached.into_files().unwrap() {
            let mut bytes = Vec::new();
            std::io::Read::read_to_end(&mut file, &mut bytes).unwrap();
            let copy = disk.create(&Path::new("/restored").join(&file.name)).unwrap();
            copy.write_at(&bytes, 0).unwrap();
        }
        validator.assert_has_confirmed_root(&open_in(disk, "/restored", true));
    });
}

#[test]
fn no_bad_sector_costs_a_backup_its_root_whether_its_files_are_links_or_copies() {
    for is_linked in [true, false] {
        let validator = aged(0);
        let disk = &validator.disk;
        // A name that is taken cannot be linked to, any more than one on another disk.
        disk.create_dir(Path::new("/backup")).unwrap();
        for path in disk.files().into_iter().filter(|path| is_log(path) && !is_linked) {
            disk.replace(&Path::new("/backup").join(path.file_name().unwrap()), Some(Vec::new()));
        }
        validator.store.reader().clone_to(Path::new("/backup")).unwrap();
        for_each_bad_sector(&without_unsynced(disk), "/backup", |disk, harm| {
            harm();
            validator.assert_has_confirmed_root(&open_in(disk, "/backup", true));
            validator.assert_has_confirmed_root(&open_in(disk, "/backup", false));
        });
    }
}

#[test]
fn no_bad_sector_costs_the_root_that_a_heal_has_reached_or_the_root_that_is_pinned_under_it() {
    let options = Options { heal_bytes: 0, ..options() };
    let (mut world, sound) = (World::sized(0, 60, 400), SimFs::default());
    let mut store = world.import(&sound, options.clone());
    (0..10).for_each(|_| world.follow(&mut store).unwrap());
    let base = world.header();
    (0..3).for_each(|_| drop(world.block()));
    world.finish(&world.import(&SimFs::default(), options.clone()), &mut store);
    let under_heal = without_unsynced(&sound);
    store.declare(world.header()).unwrap();
    for (sound, root) in [(under_heal, base), (without_unsynced(&sound), world.header())] {
        for_each_bad_sector(&sound, SimFs::STORE, |disk, harm| {
            harm();
            assert_eq!(open_in(disk, SimFs::STORE, true).audit(|_| {}).unwrap().header, root);
            disk.open_store(options.clone()).unwrap().reader().scrub(|| true).unwrap();
        });
    }
}

/// The blocks are not saved, so only parity can bring a sector back.
#[test]
fn no_bad_sector_of_any_file_at_any_moment_of_a_crash_costs_a_confirmed_root() {
    let options = Options { file_bytes: 16_000, retained_roots: 1, ..options() };
    let mut validator = Validator::new(World::sized(0, 10, 10), options.clone());
    let mut cases = Vec::new();
    while validator.disk.files().contains(&"/state/00000001.log".into()) {
        let (disk, confirmed) = (validator.disk.clone(), validator.head.number);
        let ((), moments) = disk.record(|| {
            validator.confirm_unsaved(World::block);
            while validator.store.maintain().unwrap() {}
        });
        cases.extend(moments.into_iter().map(|moment| (moment, confirmed)));
    }
    cases.par_iter().enumerate().for_each(|(change, (moment, confirmed))| {
        let sound = crashed(moment, change % CRASHES.len(), change);
        for (case, (path, at)) in
            sectors_in(&sound, SimFs::STORE, options.parity_sector_bytes()).iter().enumerate()
        {
            let (disk, harm) = (sound.copy(), SectorHarm::ALL[(change + case) % 3]);
            in_case(format_args!("change {change}, {path:?}, {at:?}, {harm:?}"), || {
                disk.harm_sector(path, at.clone(), harm);
                let store = disk.open_store(options.clone()).unwrap();
                assert!(store.audit(|_| {}).unwrap().header.number >= *confirmed);
            });
        }
    });
}

#[test]
fn a_run_of_eight_bad_sectors_is_mended_in_a_file_of_many_stripes_and_a_longer_run_is_damage() {
    let (sound, path) = (SimFs::default(), Path::new("/state/00000001.log"));
    let options = Options { file_bytes: 64 << 20, ..options() };
    let mut store = sound.open_store(options.clone()).unwrap();
    for seed in 0..5 {
        let codes = (0..120).map(|at| [&code(seed)[..], &[at]].concat().into());
        store.write(&Proven::from_codes(codes.collect())).unwrap();
        store.reader().checkpoint().unwrap();
    }
    let parity_bytes: usize = sound.parity_of(path).iter().map(|it| sound.size(it)).sum();
    assert!(sound.size(path) > 1_300 * SECTOR_BYTES && parity_bytes < sound.size(path) / 40);
    for first in [0, 100, 508, 1_020, 1_200] {
        for (sectors, is_mended) in [(8, true), (17, false)] {
            let disk = without_unsynced(&sound);
            let run = first * SECTOR_BYTES..(first + sectors) * SECTOR_BYTES;
            disk.harm_sector(path, run, SectorHarm::Zeros);
            match disk.open_store(options.clone()) {
                Ok(_) => assert!(is_mended && disk.read(path) == sound.read(path), "{first}"),
                Err(error) => assert!(!is_mended && matches!(error, Error::Damaged(_)), "{first}"),
            }
        }
    }
}

#[test]
fn the_parity_of_another_store_or_of_a_twin_mends_nothing() {
    let path = Path::new("/state/00000002.log");
    let options = validator::options;
    let write = |disk: &SimFs, byte: u8, len: usize| {
        let mut store = disk.open_store(options()).unwrap();
        store.write(&Proven::from_codes(vec![vec![byte; len].into()])).unwrap();
        store.close().unwrap();
    };
    for (is_twin, len) in [(false, 100), (false, 5_000), (true, 9_000), (true, 20_000)] {
        let ours = SimFs::default();
        write(&ours, 0, 1);
        let mut theirs = ours.copy();
        if !is_twin {
            theirs = SimFs::default();
            // The salt is drawn by the count of calls.
            theirs.list(Path::new("/")).unwrap();
            write(&theirs, 0, 1);
        }
        write(&ours, 1, len);
        write(&theirs, 2, len);
        for parity in theirs.parity_of(path) {
            ours.replace(&parity, Some(theirs.read(&parity)));
        }
        for start in (0..ours.size(path)).step_by(SECTOR_BYTES) {
            let disk = ours.copy();
            let sector = start..ours.size(path).min(start + SECTOR_BYTES);
            disk.harm_sector(path, sector, SectorHarm::Zeros);
            let harmed = disk.read(path);
            assert!(matches!(disk.open_store(options()), Err(Error::Damaged(_))));
            assert!(disk.read(path) == harmed);
        }

        assert_ne!(open_in(&ours, SimFs::STORE, true).check_parity(), Ok(ParityCheck::default()));
        let (store, sound) = (ours.open_store(options()).unwrap(), ours.read(path));
        scrub(&store);
        assert_all_has_parity(&store);
        assert!(ours.read(path) == sound);
    }
}

/// Parity alone gives all of such a file, so nothing in the file tells its parity from a twin's.
#[test]
fn the_parity_of_a_twin_costs_no_confirmed_block_in_a_file_of_one_or_two_sectors() {
    (1..=2).for_each(check_parity_of_twin);
}

fn check_parity_of_twin(sectors: usize) {
    let confirm = |validator: &mut Validator, nonce: u64| {
        if sectors == 2 {
            let code = nonce.to_be_bytes().repeat(600).into();
            return validator.confirm(|world| validator::deploy(world, &code, 1));
        }
        let state = AccountState { nonce, balance: U256::ZERO, code_hash: EMPTY_CODE };
        validator.confirm(|world| world.set(&[(B256::repeat_byte(1), Some(state))], &[]));
    };
    let twin = |nonce, goes_on: bool| {
        let first = Validator::new(World::sized(0, 4, 0), validator::options());
        let mut validator = first.restart().0;
        confirm(&mut validator, nonce);
        let path = validator.disk.files().into_iter().rfind(|it| is_log(it)).unwrap();
        validator = validator.restart().0;
        if goes_on {
            confirm(&mut validator, nonce + 1);
        }
        (validator, path)
    };
    // The twin's file is shorter, as long, or longer.
    for nonce in [1, 1_000, u64::MAX / 2] {
        for goes_on in [false, true] {
            let ((ours, path), (theirs, _)) = (twin(2_000, goes_on), twin(nonce, goes_on));
            let size = ours.disk.size(&path);
            assert_eq!(size.div_ceil(ours.options.parity_sector_bytes()), sectors);
            for (harm, bad) in
                SectorHarm::ALL.into_iter().flat_map(|it| (0..sectors).map(move |bad| (it, bad)))
            {
                in_case(format_args!("nonce {nonce}, goes on: {goes_on}, {harm:?}"), || {
                    let disk = ours.disk.copy();
                    for parity in theirs.disk.parity_of(&path) {
                        disk.replace(&parity, Some(theirs.disk.read(&parity)));
                    }
                    disk.harm_sector(
                        &path,
                        bad * SECTOR_BYTES..size.min((bad + 1) * SECTOR_BYTES),
                        harm,
                    );
                    let without_blocks = disk.copy();
                    ours.assert_has_confirmed_root(&validator::recover(&disk, &ours.options, None));

                    // With no saved block to go by, it still opens at no root of the twin's.
                    without_blocks
                        .block_log_files()
                        .iter()
                        .for_each(|it| without_blocks.replace(it, None));
                    match without_blocks.open_store(ours.options.clone()) {
                        Ok(store) => ours.assert_has_confirmed_root(&store),
                        Err(error) => assert!(matches!(error, Error::Damaged(_)), "{error}"),
                    }
                });
            }
        }
    }
}

#[test]
fn files_that_have_lost_their_parity_are_named_and_get_it_again_wherever_that_crashes() {
    let validator = aged(0);
    let disk = validator.disk.copy();
    let store = disk.open_store(options()).unwrap();
    let protected = Vec::from_iter(disk.files().into_iter().filter(|path| is_protected(path)));
    protected.iter().for_each(|path| disk.lose_parity(path));
    assert_eq!(store.reader().files_without_parity().unwrap().len(), protected.len());

    let ((), moments) = disk.record(|| store.reader().make_parity(|| true).unwrap());
    moments.par_iter().enumerate().for_each(|(at, moment)| {
        let store = crashed(moment, at % CRASHES.len(), at).open_store(options()).unwrap();
        store.reader().make_parity(|| true).unwrap();
        assert_all_has_parity(&store);
    });
    for_each_bad_sector(&without_unsynced(&disk), SimFs::STORE, |disk, harm| {
        harm();
        validator.assert_has_confirmed_root(&disk.open_store(options()).unwrap());
    });
}

#[test]
fn parity_that_is_made_after_the_damage_does_not_hide_the_damage() {
    let validator = aged(0);
    let (disk, reader) = (&validator.disk, validator.store.reader());
    for path in disk.files().into_iter().filter(|path| is_log(path) && disk.size(path) > 9_000) {
        disk.flip_bit(&path, 8_000);
    }
    let damage = reader.scrub(|| true).unwrap_err();
    reader.make_parity(|| true).unwrap();
    assert!(matches!(damage, Error::Damaged(_)) && reader.scrub(|| true).is_err());
}

/// The block is not saved, so only parity can bring a sector back.
#[test]
fn no_root_is_declared_without_its_parity_however_little_room_the_disk_has() {
    let options = Options { file_bytes: 1 << 20, ..options() };
    let commit = |spare_bytes: u64| {
        let (mut world, disk) = (World::sized(0, 4, 0), SimFs::default());
        let mut store = world.import(&disk, options.clone());
        let block = validator::deploy(&mut world, &vec![7; 600_000].into(), 1);
        disk.hide_capacity();
        disk.set_capacity(Some(disk.used_bytes() + 600_000 + spare_bytes));
        let is_committed = store.commit(store.prepare(&[block]).unwrap(), world.header()).is_ok();
        drop(store);
        // An opening finds a write that has failed only for its parity.
        let is_declared = disk.open_store(options.clone()).unwrap().head() == Some(world.header());
        assert!(is_declared || !is_committed);
        if is_declared {
            let disk = without_unsynced(&disk);
            let largest =
                disk.files().into_iter().filter(|it| is_log(it)).max_by_key(|it| disk.size(it));
            // It takes all of the parity of both columns to mend these.
            let run = 100 * SECTOR_BYTES..104 * SECTOR_BYTES;
            disk.harm_sector(&largest.unwrap(), run, SectorHarm::Zeros);
            assert_eq!(disk.open_store(options.clone()).unwrap().head(), Some(world.header()));
        }
        is_committed
    };
    let outcomes: Vec<_> =
        (0..40).into_par_iter().map(|step| in_case(step, || commit(step * 2_000))).collect();
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[test]
fn a_backup_that_succeeds_though_a_call_has_found_no_room_has_its_parity_and_its_vows() {
    let mut validator = Validator::new(World::sized(0, 4, 0), options());
    validator.confirm(World::block);
    let back_up = |refused_call: Option<u64>| {
        let disk = validator.disk.copy();
        let store = Store::open_while_in_use_on(Arc::new(disk.clone()), SimFs::STORE).unwrap();
        let before = disk.calls();
        if let Some(call) = refused_call {
            disk.fail_after(call, Errno::NOSPC);
        }
        store.reader().clone_to(Path::new("/backup")).ok()?;
        Some((disk.all_files(), disk.calls() - before))
    };
    let (names, calls) = back_up(None).unwrap();
    for call in 0..calls {
        let Some((made, _)) = back_up(Some(call)) else { continue };
        let mut needed = names.iter().filter(|it| SimFs::is_parity(it) || it.ends_with("vows"));
        assert_eq!(needed.find(|it| !made.contains(it)), None, "call {call}");
    }
}

/// Every file that has a header, and whose first sector a disk could give in place of another's.
fn first_sectors(disk: &SimFs) -> Vec<Vec<u8>> {
    let files = disk.files().into_iter().filter(|path| is_protected(path));
    let first = |bytes: Vec<u8>| bytes[..bytes.len().min(options().parity_sector_bytes())].to_vec();
    Vec::from_iter(files.map(|path| first(disk.read(&path))))
}

#[test]
fn a_first_sector_that_is_another_files_or_an_earlier_stores_is_mended() {
    let validator = aged(0);
    let earlier = SimFs::default();
    // The salt is drawn by the count of calls.
    earlier.list(Path::new("/")).unwrap();
    let mut world = World::sized(0, 60, 400);
    let mut store = world.import(&earlier, options());
    let mut strays = first_sectors(&validator.disk);
    while !earlier
        .files()
        .contains(&validator.disk.files().into_iter().rfind(|it| is_log(it)).unwrap())
    {
        world.follow(&mut store).unwrap();
    }
    strays.extend(first_sectors(&earlier));
    strays.push(earlier.read(Path::new("/state/mark")));
    let mut paths = validator.disk.files();
    paths.retain(|path| is_protected(path) || path.ends_with("mark"));
    paths.par_iter().for_each(|path| {
        for (at, stray) in strays.iter().enumerate() {
            let (disk, sound) = (validator.disk.copy(), validator.disk.read(path));
            let len = stray.len().min(sound.len()).min(options().parity_sector_bytes());
            disk.open(path).unwrap().rewrite(&stray[..len], 0).unwrap();
            in_case(format_args!("{path:?}, sector {at}"), || {
                validator.assert_has_confirmed_root(&open_in(&disk, SimFs::STORE, true));
                validator.assert_has_confirmed_root(&disk.open_store(options()).unwrap());
                assert!(path.ends_with("mark") || disk.read(path) == sound);
            });
        }
    });
}

/// Their headers fit the log's files. The records of the first two even pass their checks in the log's first file.
#[test]
fn a_first_sector_that_is_that_of_a_side_log_or_of_an_earlier_mark_is_mended() {
    let options = validator::options();
    let mut validator = Validator::new(World::sized(0, 100, 100), options.clone());
    let mut strays = Vec::new();
    for _ in 0..3 {
        validator.confirm(|world| validator::deploy(world, &code(world.header().number as u8), 1));
        for path in validator.disk.files().iter().filter(|path| !is_log(path)) {
            let mut sector = validator.disk.read(path);
            sector.resize(SECTOR_BYTES, 0);
            strays.push((path.clone(), sector));
        }
        validator = validator.restart().0;
    }
    for path in validator.disk.files().iter().filter(|path| is_log(path)) {
        for (of, stray) in &strays {
            let (disk, sound) = (validator.disk.copy(), validator.disk.read(path));
            disk.open(path).unwrap().rewrite(&stray[..SECTOR_BYTES.min(sound.len())], 0).unwrap();
            in_case(format_args!("{path:?}, of {of:?}"), || {
                let read = Store::open_while_in_use_on(Arc::new(disk.clone()), SimFs::STORE);
                validator.assert_has_confirmed_root(&read.unwrap());
                validator.assert_has_confirmed_root(&disk.open_store(options.clone()).unwrap());
                assert!(disk.read(path) == sound);
            });
        }
    }
}

#[test]
fn a_command_mends_a_bad_sector_in_a_file_that_the_node_has_removed_since() {
    let validator = aged(0);
    let files = protected_sectors(&validator.disk, SimFs::STORE);
    files.par_iter().filter(|(path, _)| is_log(path)).for_each(|(path, at)| {
        let disk = validator.disk.copy();
        let store = Store::open_while_in_use_on(Arc::new(disk.clone()), SimFs::STORE).unwrap();
        disk.harm_sector(path, at.clone(), SectorHarm::Zeros);
        disk.all_files().iter().for_each(|path| disk.remove(path).unwrap());
        in_case(format_args!("{path:?}, {at:?}"), || {
            validator.assert_has_confirmed_root(&store);
            assert_eq!(store.reader().files_without_parity(), Ok(Vec::new()));
        });
    });
}

/// The writer has that name from just before it replaces the index until just after.
#[test]
fn a_scrub_that_gives_up_on_the_index_leaves_the_parity_that_the_writer_has_prepared() {
    let validator = aged(0);
    let disk = validator.disk.copy();
    let store = disk.open_store(options()).unwrap();
    let (index, next) = (Path::new("/state/index"), Path::new("/state/index.parity.next"));
    disk.make_unreadable(index, 100..101);
    disk.replace(next, Some(vec![1; 100]));
    store.reader().make_parity(|| true).unwrap();
    assert_eq!(disk.parity_of(index), [next]);
}

#[test]
fn no_parity_outlasts_its_file_and_an_ended_file_has_one_parity_file() {
    let validator = aged(0);
    validator.store.close().unwrap();
    let disk = &validator.disk;
    let protected = disk.files().into_iter().filter(|path| is_protected(path));
    let expected = Vec::from_iter(protected.map(|path| path.with_added_extension("parity")));
    assert_eq!(
        Vec::from_iter(
            disk.all_files().into_iter().filter(|it| SimFs::is_parity(it) && is_protected(it))
        ),
        expected
    );
}

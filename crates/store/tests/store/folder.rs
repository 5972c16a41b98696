//! The store's folder on the real file system: locks, clones, read-only openings and formats.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use alloy_primitives::B256;
use larkspur_simfs::SimFs;
use larkspur_store::{Error, Options, Store};
use larkspur_trie::{Span, Tree};
use twox_hash::XxHash3_64;

use crate::world::{World, options};

fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[test]
fn a_read_only_opening_changes_no_file_and_keeps_only_writers_out() {
    let (mut world, dir) = (World::new(1), tempfile::tempdir().unwrap());
    let mut store = world.import_into(Store::open(dir.path(), options()).unwrap());
    (0..10).for_each(|_| world.follow(&mut store).unwrap());
    let open = |read_only| Store::open(dir.path(), Options { read_only, ..options() });
    assert_eq!(open(true).unwrap_err(), Error::Locked);
    drop(store);

    let before = files(dir.path());
    let (mut first, second) = (open(true).unwrap(), open(true).unwrap());
    assert_eq!(open(false).unwrap_err(), Error::Locked);
    second.audit(|_| {}).unwrap();
    assert!(world.follow(&mut first).is_err() && first.maintain() == Ok(false));
    first.close().unwrap();
    assert_eq!(files(dir.path()), before);
}

#[test]
#[cfg(target_os = "linux")]
fn no_pause_of_a_scrub_keeps_the_room_of_more_than_one_removed_log_file() {
    let (world, dir) = (World::new(3), tempfile::tempdir().unwrap());
    let store = world.import_into(Store::open(dir.path(), options()).unwrap());
    let (reader, writing) = (store.reader(), RefCell::new((world, store)));
    let removed_and_open = || {
        let open = fs::read_dir("/proc/self/fd").unwrap().flatten();
        let open = open.filter_map(|it| fs::read_link(it.path()).ok());
        let ours = open.filter(|it| it.starts_with(dir.path()));
        BTreeSet::from_iter(ours.filter(|it| it.to_string_lossy().ends_with(".log (deleted)")))
    };
    // The first pause of each step lasts until several files have been compacted away.
    let has_paused = Cell::new(false);
    let pause = || {
        if !has_paused.replace(true) {
            let (world, store) = &mut *writing.borrow_mut();
            let before = Vec::from_iter(files(dir.path()).into_keys());
            let logs = before.iter().filter(|it| it.extension().is_some_and(|it| it == "log"));
            while logs.clone().filter(|it| !it.exists()).count() < 3 {
                world.follow(store).unwrap();
                while store.maintain().unwrap() {}
            }
        }
        assert!(removed_and_open().len() <= 1, "{:?}", removed_and_open());
        true
    };
    pause();
    let steps: [&dyn Fn(); 3] = [
        &|| assert_eq!(reader.scrub(pause), Ok(true)),
        &|| assert_eq!(reader.rehearse_opening(pause), Ok(Vec::new())),
        &|| reader.scrub_parity(pause).unwrap(),
    ];
    for step in steps {
        has_paused.set(false);
        step();
    }
    assert!(has_paused.get());
}

#[test]
fn a_clone_and_its_source_go_their_own_ways() {
    let (mut world, dir) = (World::new(2), tempfile::tempdir().unwrap());
    let mut store = world.import_into(Store::open(dir.path().join("a"), options()).unwrap());
    (0..10).for_each(|_| world.follow(&mut store).unwrap());
    store.reader().clone_to(&dir.path().join("b")).unwrap();
    let (mut other, before) = (world.clone(), files(&dir.path().join("b")));
    (0..30).for_each(|_| world.follow(&mut store).unwrap());
    assert_eq!(files(&dir.path().join("b")), before);

    let mut clone = Store::open(dir.path().join("b"), options()).unwrap();
    other.rng.set_stream(1);
    (0..30).for_each(|_| other.follow(&mut clone).unwrap());
    for store in [store, clone] {
        store.audit(|_| {}).unwrap();
    }
}

#[test]
fn a_store_in_use_can_be_audited_and_cloned_at_any_moment_however_its_files_come_and_go() {
    let (mut world, temp) = (World::new(1), tempfile::tempdir().unwrap());
    let (dir, copy) = (temp.path().join("state"), temp.path().join("copy"));
    let mut store = world.import_into(Store::open(&dir, options()).unwrap());
    let (reader, first) = (store.reader(), Store::open_while_in_use(&dir).unwrap());
    let check = |opened: &Store| {
        let header = opened.audit(|_| {}).unwrap().header;
        opened.reader().clone_to(&copy).unwrap();
        assert_eq!(Store::open(&copy, options()).unwrap().audit(|_| {}).unwrap().header, header);
        std::fs::remove_dir_all(&copy).unwrap();
        header.number
    };
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| (0..150).for_each(|_| world.follow(&mut store).unwrap()));
        while !writer.is_finished() {
            let held = reader.latest().unwrap().0.number;
            assert!(check(&Store::open_while_in_use(&dir).unwrap()) >= held);
        }
    });
    assert!(!dir.join("00000001.log").exists());
    assert_eq!(check(&first), 0);
}

#[test]
fn a_clone_takes_no_file_of_a_store_that_has_replaced_the_one_that_was_opened() {
    let temp = tempfile::tempdir().unwrap();
    let (dir, copy) = (temp.path().join("state"), temp.path().join("copy"));
    let fill = |seed| {
        let mut world = World::new(seed);
        let mut store = world.import_into(Store::open(&dir, options()).unwrap());
        (0..3).for_each(|_| world.follow(&mut store).unwrap());
        store.head().unwrap()
    };
    let head = fill(1);
    let opened = Store::open_to_read(&dir).unwrap();
    fs::rename(&dir, temp.path().join("aside")).unwrap();
    fill(2);
    opened.reader().clone_to(&copy).unwrap();
    assert_eq!(Store::open(&copy, options()).unwrap().audit(|_| {}).unwrap().header, head);
}

#[test]
fn a_view_reads_the_same_on_another_thread_while_its_files_are_compacted_away() {
    let (mut world, dir) = (World::new(1), tempfile::tempdir().unwrap());
    let mut store = world.import_into(Store::open(dir.path(), options()).unwrap());
    let (reader, is_done) = (store.reader(), AtomicBool::new(false));
    let states = parking_lot::Mutex::new(BTreeMap::from([(0, world.state.clone())]));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                let (header, view) = reader.latest().unwrap();
                let state = states.lock()[&header.number].clone();
                state.assert_read_by(&view);
                assert!(reader.scrub(|| true).unwrap());
            }
        });
        for number in 1..80 {
            let block = world.block();
            states.lock().insert(number, world.state.clone());
            world.commit(&mut store, block).inspect_err(|_| is_done.store(true, Relaxed)).unwrap();
        }
        is_done.store(true, Relaxed);
    });
    assert!(!dir.path().join("00000001.log").exists());
}

#[test]
fn a_store_of_a_later_format_is_refused_and_not_taken_for_damaged() {
    let dir = tempfile::tempdir().unwrap();
    drop(Store::open(dir.path(), options()).unwrap());
    let mut header = fs::read(dir.path().join("mark")).unwrap();
    header[8] = 99;
    let checksum = XxHash3_64::oneshot(&header[..40]);
    header[40..48].copy_from_slice(&checksum.to_le_bytes());
    fs::write(dir.path().join("mark"), header).unwrap();

    let before = files(dir.path());
    let refusal = Error::OtherFormat { found: 99, oldest: 10, expected: larkspur_store::FORMAT };
    assert_eq!(Store::open(dir.path(), options()).unwrap_err(), refusal);
    assert_eq!(Store::repair(dir.path(), options(), || true).unwrap_err(), refusal);
    assert_eq!(files(dir.path()), before);
}

/// The simulated file system stands in for these three calls everywhere else. The kernel refuses
/// each of them on a pipe, which shows that they are made and that their errors are passed on.
#[test]
#[cfg(target_os = "linux")]
fn syncing_and_dropping_the_cache_reach_the_kernel() {
    use std::os::fd::AsRawFd;

    use larkspur_store::{FileSystem, OsFileSystem};

    let (pipe, _writer) = std::io::pipe().unwrap();
    let path = PathBuf::from(format!("/proc/self/fd/{}", pipe.as_raw_fd()));
    let file = OsFileSystem.open(&path).unwrap();
    assert!(file.sync().is_err());
    assert!(file.drop_cache().is_err());
    assert!(OsFileSystem.sync_dir(&path).is_err());
}

#[test]
fn a_store_of_another_network_is_refused_unless_any_will_do() {
    let disk = SimFs::default();
    let open = |network| disk.open_store(Options { network, ..options() }).map(|it| it.network());
    assert_eq!(open(7), Ok(7));
    assert_eq!(open(8), Err(Error::OtherNetwork { found: 7, expected: 8 }));
    assert_eq!(open(0), Ok(7));
}

/// Even a mark with the same bytes would take the place of the one that the running node writes to.
#[test]
fn opening_a_store_that_is_in_use_writes_nothing() {
    let disk = SimFs::default();
    let _running = World::sized(0, 3, 0).import(&disk, options());
    let changes = disk.changes();
    Store::open_while_in_use_on(Arc::new(disk.clone()), SimFs::STORE).unwrap().close().unwrap();
    assert_eq!(disk.changes(), changes);
}

#[test]
fn an_unfinished_join_is_refused_under_another_genesis_and_an_empty_store_is_not() {
    let (world, disk) = (World::sized(0, 60, 0), SimFs::default());
    let source = world.import(&SimFs::default(), options());
    let under = |byte| Options { genesis: B256::repeat_byte(byte), ..options() };
    drop(disk.open_store(under(2)).unwrap());
    for (genesis, accounts) in [(1, 20), (0, 30)] {
        let mut store = disk.open_store(under(genesis)).unwrap();
        store.write(&world.range(&source, Tree::Accounts, Span::ALL, accounts)).unwrap();
        store.close().unwrap();
        assert_eq!(disk.open_store(under(2)).err(), Some(Error::OtherGenesis));
        assert_eq!(disk.repair_store(under(2)).err(), Some(Error::OtherGenesis));
    }
    disk.open_store(under(1)).unwrap();
}

#[test]
fn a_join_that_names_no_genesis_takes_one_only_with_new_data() {
    let (world, disk) = (World::sized(0, 60, 0), SimFs::default());
    let source = world.import(&SimFs::default(), options());
    let under = |byte| Options { genesis: B256::repeat_byte(byte), ..options() };
    let download = |genesis, accounts| {
        let mut store = disk.open_store(under(genesis)).unwrap();
        store.write(&world.range(&source, Tree::Accounts, Span::ALL, accounts)).unwrap();
        store.reader().checkpoint().unwrap();
    };
    download(0, 20);
    disk.open_store(under(2)).unwrap().close().unwrap();
    disk.repair_store(under(2)).unwrap();
    download(1, usize::MAX);
    assert_eq!(disk.open_store(under(2)).err(), Some(Error::OtherGenesis));
}

//! What the supervisor remembers from one run of a node to the next, on a simulated disk.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use alloy_primitives::{B256, U256, keccak256};
use larkspur::supervisor::{Access, DamageReports, Folder, Supervisor, Trust};
use larkspur_chain::{AccountChange, AccountState, Block, Header, TrustedHeader};
use larkspur_simfs::{SimFs, Survives};
use larkspur_state::{Validators, spec};
use larkspur_store::{Error, Options, Store};
use larkspur_sync::{Config, Engine, Event};
use larkspur_trie::{EMPTY_CODE, EMPTY_ROOT, Proven};
use rand::SeedableRng;
use rand::rngs::StdRng;

/// Starts a node's store, and leaves it open.
fn start(disk: &SimFs) -> (Supervisor, Arc<Access>) {
    start_with(disk, Access::new(drop))
}

fn start_with(disk: &SimFs, access: Access) -> (Supervisor, Arc<Access>) {
    start_with_options(disk, access, Options::default())
}

fn start_with_options(disk: &SimFs, access: Access, options: Options) -> (Supervisor, Arc<Access>) {
    let (fs, path) = (Arc::new(disk.clone()), SimFs::STORE.into());
    let folder = Folder { fs, path, options, room_bytes: 0 };
    let access = Arc::new(access);
    let mut supervisor = Supervisor::start(folder, access.clone()).unwrap();
    assert!(supervisor.open(|| true).is_some());
    (supervisor, access)
}

#[test]
fn a_clean_stop_before_the_files_are_checked_does_not_make_up_for_a_crash() {
    let disk = SimFs::default();
    drop(start(&disk));
    for check in [false, true] {
        let (mut supervisor, access) = start(&disk);
        assert!(!access.is_checked());
        if check {
            access.check_files(|| true);
        }
        supervisor.close();
    }
    assert!(start(&disk).1.is_checked());
}

#[test]
fn a_base_that_the_check_after_a_crash_has_not_read_is_checked_once_the_store_is_back_at_it() {
    let (disk, options) =
        (SimFs::default(), Options { heal_bytes: 0, history_bytes: 0, ..small_files() });
    let start = || start_with_options(&disk, Access::new(drop), options.clone());
    let mut store = disk.open_store(options.clone()).unwrap();
    let empty = Header { root: EMPTY_ROOT, ..Header::default() };
    store.declare(TrustedHeader::vouched(empty, B256::ZERO)).unwrap();
    change_accounts(&mut store, 1, (0..3).map(B256::repeat_byte));
    for key in (0..2).map(B256::repeat_byte) {
        let accounts = vec![AccountChange { key, ..Default::default() }];
        store.roll_forward(&[Block { accounts, codes: Vec::new() }], Default::default()).unwrap();
    }
    drop(store);
    drop(start());

    let (mut supervisor, access) = start();
    assert!(supervisor.store().unwrap().unheld_base().is_some());
    access.check_files(|| true);
    assert!(access.is_checked());
    supervisor.close();
    disk.open_store(options.clone()).unwrap().roll_back().unwrap();

    let (mut supervisor, access) = start();
    assert!(supervisor.store().unwrap().head().is_some() && !access.is_checked());
    access.check_files(|| true);
    supervisor.close();
    assert!(start().1.is_checked());
}

#[test]
fn after_a_crash_nothing_is_answered_until_damage_in_the_newest_files_is_mended() {
    let (disk, code) = (SimFs::default(), vec![7; 1000]);
    let mut store = disk.open_store(Options::default()).unwrap();
    store.write(&Proven::from_codes(vec![code.clone().into(), vec![8; 1000].into()])).unwrap();
    drop(store);
    // An opening does not read what the snapshot of a repair covers.
    disk.repair_store(Options::default()).unwrap();
    drop(start(&disk));
    for path in disk.files() {
        if let Some(at) = disk.read(&path).windows(code.len()).position(|it| it == code) {
            disk.flip_bit(&path, at);
        }
    }

    let (told, events) = mpsc::channel();
    let (mut supervisor, access) = start_with(&disk, Access::new(move |it| drop(told.send(it))));
    let may_answer = || {
        access.check_files(|| true);
        events.try_iter().any(|event| matches!(event, Event::FilesChecked))
    };
    assert!(!may_answer());
    assert!(matches!(access.failure(), Some(Error::Damaged(_))));
    supervisor.close();
    assert!(supervisor.open(|| true).is_some());
    assert!(!access.is_checked());
    assert!(may_answer() && access.is_checked());
}

#[test]
fn a_moment_of_read_errors_at_the_start_does_not_lose_the_handovers() {
    let validators =
        Validators::new(1, &spec::Chain { handover_every: Some(1), ..spec::Chain::default() });
    let (network, disk) = (validators.network(), SimFs::default());
    let open = || Trust::open(Arc::new(disk.clone()), "/validators".into(), network.clone(), false);
    let (trust, mut history) = open();
    let handover = validators.next(&validators.first(B256::ZERO), 1, B256::ZERO, &[]);
    assert!(history.record(&handover, 1, Duration::ZERO));
    let engine = Engine::with_validators(history, Config::new(network.clone()));
    trust.save(engine.chain(), Duration::ZERO).unwrap();

    disk.fail_reads(0..3);
    assert_eq!(open().1.newest_epoch(), 1);
}

const VALIDATORS: &str = "/validators";

/// Validators who hand over with every header.
fn changing_validators() -> Validators {
    Validators::new(1, &spec::Chain { handover_every: Some(1), ..spec::Chain::default() })
}

fn saved_epoch(disk: &SimFs) -> u64 {
    let network = changing_validators().network().clone();
    Trust::open(Arc::new(disk.clone()), VALIDATORS.into(), network, false).1.newest_epoch()
}

/// Runs a node that takes in the first `count` handovers, and saves them.
fn save_handovers(disk: &SimFs, count: u64) -> std::io::Result<()> {
    let validators = changing_validators();
    let network = validators.network().clone();
    let (trust, mut history) =
        Trust::open(Arc::new(disk.clone()), VALIDATORS.into(), network.clone(), false);
    let mut header = validators.first(B256::ZERO);
    for time_ms in 1..=count {
        header = validators.next(&header, time_ms, B256::ZERO, &[]);
        assert!(history.record(&header, time_ms, Duration::from_secs(1)));
    }
    trust.save(Engine::with_validators(history, Config::new(network)).chain(), Duration::ZERO)
}

#[test]
fn a_new_handover_is_saved_before_a_write_and_any_other_write_costs_no_save() {
    let (validators, disk) = (changing_validators(), SimFs::default());
    let network = validators.network().clone();
    let (trust, mut history) =
        Trust::open(Arc::new(disk.clone()), VALIDATORS.into(), network.clone(), false);
    let handover = validators.next(&validators.first(B256::ZERO), 1, B256::ZERO, &[]);
    assert!(history.record(&handover, 1, Duration::ZERO));
    let engine = Engine::with_validators(history, Config::new(network));
    trust.save_before_write(engine.chain()).unwrap();
    assert_eq!(saved_epoch(&disk), 1);
    let calls = disk.calls();
    trust.save_before_write(engine.chain()).unwrap();
    assert_eq!(disk.calls(), calls);
}

#[test]
fn a_store_takes_no_write_after_a_handover_that_could_not_be_saved() {
    let (validators, disk, failing) = (changing_validators(), SimFs::default(), SimFs::default());
    let network = validators.network().clone();
    let (trust, mut history) =
        Trust::open(Arc::new(failing.clone()), VALIDATORS.into(), network.clone(), false);
    let handover = validators.next(&validators.first(B256::ZERO), 1, B256::ZERO, &[]);
    assert!(history.record(&handover, 1, Duration::ZERO));
    let engine = Engine::with_validators(history, Config::new(network));
    let (mut supervisor, access) = start(&disk);
    failing.set_full(true);
    supervisor.save_handovers(&trust, engine.chain());
    assert_eq!((access.is_open(), access.failure()), (false, Some(Error::Full)));
}

fn flip_a_bit(disk: &SimFs, at: usize) {
    let mut bytes = disk.read(VALIDATORS.as_ref());
    bytes[at] ^= 1;
    disk.replace(VALIDATORS.as_ref(), Some(bytes));
}

#[test]
fn no_flipped_bit_or_bad_sector_costs_a_handover_and_the_next_run_mends_it() {
    let sound = SimFs::default();
    save_handovers(&sound, 2).unwrap();
    let size = sound.size(VALIDATORS.as_ref());
    for at in (0..size).filter(|at| at % (size / 2) < 48 || at % 101 == 0) {
        let disk = sound.copy();
        flip_a_bit(&disk, at);
        assert_eq!(saved_epoch(&disk), 2, "byte {at}");
        save_handovers(&disk, 0).unwrap();
        flip_a_bit(&disk, (at + size / 2) % size);
        assert_eq!(saved_epoch(&disk), 2, "byte {at}, and later its twin");
    }
    sound.make_unreadable(VALIDATORS.as_ref(), 0..4096);
    assert_eq!(saved_epoch(&sound), 2);
}

#[test]
fn a_full_disk_takes_a_handover() {
    let disk = SimFs::default();
    save_handovers(&disk, 0).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    for count in 1..=4 {
        save_handovers(&disk, count).unwrap();
        assert_eq!(saved_epoch(&disk), count);
    }
}

#[test]
fn a_power_cut_during_a_save_leaves_the_old_handovers_or_the_new_even_beside_a_damaged_copy() {
    let rng = &mut StdRng::seed_from_u64(0);
    // Forty need a larger file.
    for (damaged_half, count) in [(0, 2), (1, 2), (0, 40)] {
        let disk = SimFs::default();
        save_handovers(&disk, 1).unwrap();
        flip_a_bit(&disk, damaged_half * disk.size(VALIDATORS.as_ref()) / 2);
        let (saved, moments) = disk.record(|| save_handovers(&disk, count));
        saved.unwrap();
        for moment in moments.iter().cycle().take(20 * moments.len()) {
            let cut = moment.copy();
            cut.cut_power(Survives::Some, rng);
            assert!([1, count].contains(&saved_epoch(&cut)));
        }
        disk.cut_power(Survives::None, rng);
        assert_eq!(saved_epoch(&disk), count);
    }
}

#[test]
fn a_save_that_fails_does_not_cost_a_handover_that_the_run_has_read() {
    let disk = SimFs::default();
    save_handovers(&disk, 1).unwrap();
    let (saved, kills) = disk.record(|| save_handovers(&disk, 2));
    saved.unwrap();
    for killed in kills {
        let epoch = saved_epoch(&killed);
        killed.set_full(true);
        save_handovers(&killed, 3).unwrap_err();
        assert_eq!(saved_epoch(&killed), epoch);
    }
}

#[test]
fn a_read_error_between_two_writes_that_fail_does_not_cost_both_copies_of_the_handovers() {
    for read in 0..10 {
        let disk = SimFs::default();
        save_handovers(&disk, 1).unwrap();
        disk.set_full(true);
        save_handovers(&disk, 2).unwrap_err();
        disk.fail_reads(read..read + 1);
        save_handovers(&disk, 2).unwrap_err();
        assert_eq!(saved_epoch(&disk), 1, "read {read}");
    }
}

/// The room that a full disk must have again in the tests below.
const ROOM_BYTES: u64 = 150_000;

fn small_files() -> Options {
    Options { retained_roots: 1, page_bytes: 4_000, file_bytes: 20_000, ..Options::default() }
}

/// Applies a block that gives these accounts a new nonce.
fn change_accounts(store: &mut Store, number: u64, accounts: impl Iterator<Item = B256>) {
    let state = Some(AccountState { nonce: number, balance: U256::MAX, code_hash: EMPTY_CODE });
    let mut accounts =
        Vec::from_iter(accounts.map(|key| AccountChange { key, state, ..Default::default() }));
    accounts.sort_by_key(|change| change.key);
    let prepared = store.prepare(&[Block { accounts, codes: Vec::new() }]).unwrap();
    let header = Header { number, root: prepared.root(), ..Header::default() };
    store.commit(prepared, TrustedHeader::vouched(header, B256::ZERO)).unwrap();
}

/// A store with much garbage in files that a backup shares, on a disk that has no room left.
fn full_disk_with_backup() -> SimFs {
    let disk = SimFs::default();
    let mut store = disk.open_store(small_files()).unwrap();
    let empty = Header { root: EMPTY_ROOT, ..Header::default() };
    store.declare(TrustedHeader::vouched(empty, B256::ZERO)).unwrap();
    let keys = Vec::from_iter((0..8_000u32).map(|number| keccak256(number.to_be_bytes())));
    for part in 0..16 {
        let keys = keys.iter().filter(|key| key[0] >> 4 == part);
        change_accounts(&mut store, u64::from(part) + 1, keys.copied());
    }
    store.reader().clone_to(Path::new("/backup")).unwrap();
    change_accounts(&mut store, 17, keys.iter().filter(|key| key[0] & 1 == 0).copied());
    store.reclaim().unwrap();
    store.close().unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    disk
}

fn delete_backup(disk: &SimFs) {
    for path in disk.files().into_iter().filter(|path| path.starts_with("/backup")) {
        disk.replace(&path, None);
    }
}

/// Starts a node on a full disk, and returns it once it waits for room.
fn wait_for_room(disk: &SimFs) -> Supervisor {
    let (fs, path) = (Arc::new(disk.clone()), SimFs::STORE.into());
    // The first try needs the room of one file.
    let options = Options { file_bytes: ROOM_BYTES, ..small_files() };
    let folder = Folder { fs, path, options, room_bytes: ROOM_BYTES };
    let access = Arc::new(Access::new(drop));
    let mut supervisor = Supervisor::start(folder, access.clone()).unwrap();
    disk.set_full(true);
    assert!(supervisor.open(|| true).is_none());
    assert_eq!(access.failure(), Some(Error::Full));
    disk.set_full(false);
    supervisor
}

fn opens_soon(supervisor: &mut Supervisor) -> bool {
    (0..200).any(|_| supervisor.open(|| true).is_some())
}

#[test]
fn files_that_become_its_own_while_a_node_waits_for_room_are_compacted() {
    let disk = full_disk_with_backup();
    let mut supervisor = wait_for_room(&disk);
    assert!(!opens_soon(&mut supervisor));
    delete_backup(&disk);
    assert!(opens_soon(&mut supervisor));
}

#[test]
fn after_a_full_disk_a_follower_goes_on_with_little_room_and_a_joiner_with_that_of_a_checkpoint() {
    for is_follower in [true, false] {
        let disk = SimFs::default();
        let mut store = disk.open_store(small_files()).unwrap();
        if is_follower {
            let empty = Header { root: EMPTY_ROOT, ..Header::default() };
            store.declare(TrustedHeader::vouched(empty, B256::ZERO)).unwrap();
        }
        store.close().unwrap();
        let (fs, path) = (Arc::new(disk.clone()), SimFs::STORE.into());
        let folder = Folder { fs, path, options: small_files(), room_bytes: 10 * ROOM_BYTES };
        let mut supervisor = Supervisor::start(folder, Arc::new(Access::new(drop))).unwrap();
        disk.set_full(true);
        assert!(!opens_soon(&mut supervisor));
        disk.set_full(false);
        disk.set_capacity(Some(disk.used_bytes() + 9 * ROOM_BYTES));
        assert_eq!(opens_soon(&mut supervisor), is_follower);
        if !is_follower {
            disk.set_capacity(Some(disk.used_bytes() + 10 * ROOM_BYTES));
            assert!(supervisor.open(|| true).is_some());
        }
    }
}

#[test]
#[should_panic = "the probe outlasts a restart"]
fn known_issue_a_power_cut_while_a_node_probes_for_room_leaves_no_probe_in_its_folder() {
    let probe = Path::new(SimFs::STORE).join("PROBE");
    let probe_bytes =
        |disk: &SimFs| if disk.all_files().contains(&probe) { disk.size(&probe) } else { 0 };
    let disk = SimFs::default();
    disk.open_store(small_files()).unwrap().close().unwrap();
    let mut supervisor = wait_for_room(&disk);
    let (is_open, moments) = disk.record(|| opens_soon(&mut supervisor));
    assert!(is_open);

    let mut most_left = 0;
    for (moment, seed) in moments.iter().flat_map(|it| (0..64).map(move |seed| (it, seed))) {
        let disk = moment.copy();
        disk.cut_power(Survives::Some, &mut StdRng::seed_from_u64(seed));
        if probe_bytes(&disk) == 0 {
            continue;
        }
        start_with_options(&disk, Access::new(drop), small_files()).0.close();
        most_left = most_left.max(probe_bytes(&disk));
        assert!(opens_soon(&mut wait_for_room(&disk)));
        assert_eq!(probe_bytes(&disk), 0, "it is worse: the next full disk does not remove it");
    }
    assert!(most_left as u64 <= ROOM_BYTES, "it is worse: {most_left} bytes are left");
    assert_eq!(most_left, 0, "the probe outlasts a restart");
}

#[test]
fn damage_does_not_keep_a_full_disk_from_being_compacted() {
    let disk = full_disk_with_backup();
    delete_backup(&disk);
    disk.set_capacity(Some(disk.used_bytes()));
    let mut supervisor = wait_for_room(&disk);
    disk.flip_bit(Path::new("/state/index"), 100);
    assert!(opens_soon(&mut supervisor));
    assert_eq!(supervisor.store().unwrap().head().unwrap().number, 17);
}

#[test]
fn the_scrub_has_a_snapshot_that_rots_replaced() {
    let disk = full_disk_with_backup();
    disk.set_capacity(None);
    let (mut supervisor, access) = start(&disk);
    let command = || Store::open_while_in_use_on(Arc::new(disk.clone()), SimFs::STORE);
    disk.flip_bit(Path::new("/state/index"), 100);
    assert!(command().is_err());
    access.scrub(|| true);
    while supervisor.maintain() {}
    assert!(access.is_open());
    command().unwrap();
}

#[test]
fn reported_damage_to_a_live_record_after_the_snapshot_is_mended() {
    let (disk, code) = (SimFs::default(), vec![7; 1000]);
    let mut store = disk.open_store(Options::default()).unwrap();
    store.write(&Proven::from_codes(vec![code.clone().into()])).unwrap();
    drop(store);
    let (_supervisor, access) = start(&disk);
    let log = Path::new("/state/00000001.log");
    disk.flip_bit(log, disk.read(log).windows(code.len()).position(|it| it == code).unwrap());
    reports(&disk).leave().unwrap();
    access.find_reported_damage(&reports(&disk), || true);
    assert!(matches!(access.failure(), Some(Error::Damaged(_))));
    assert!(reports(&disk).is_any_left());
}

fn reports(disk: &SimFs) -> DamageReports {
    DamageReports { fs: Arc::new(disk.clone()), path: SimFs::STORE.into() }
}

#[test]
fn a_report_outlasts_a_power_cut_and_a_stop_and_keeps_the_store_closed_until_all_is_read() {
    let (disk, code) = (SimFs::default(), vec![7; 1000]);
    let mut store = disk.open_store(Options::default()).unwrap();
    store.write(&Proven::from_codes(vec![code.clone().into()])).unwrap();
    drop(store);
    // An opening does not read what the snapshot of a repair covers.
    disk.repair_store(Options::default()).unwrap();
    let log = Path::new("/state/00000001.log");
    disk.flip_bit(log, disk.read(log).windows(code.len()).position(|it| it == code).unwrap());
    reports(&disk).leave().unwrap();

    disk.cut_power(Survives::None, &mut StdRng::seed_from_u64(0));
    let (fs, path) = (Arc::new(disk.clone()), SimFs::STORE.into());
    let folder = Folder { fs, path, options: Options::default(), room_bytes: 0 };
    let mut supervisor = Supervisor::start(folder, Arc::new(Access::new(drop))).unwrap();
    for go_on in [false, true] {
        assert!(supervisor.open(|| go_on).is_none() && reports(&disk).is_any_left());
    }
    assert!(supervisor.open(|| true).is_some() && !reports(&disk).is_any_left());
    assert_eq!(supervisor.take_repair().unwrap().lost_codes, [keccak256(code)]);
}

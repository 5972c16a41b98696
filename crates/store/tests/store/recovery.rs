//! Power cuts, damage and repair.

use std::path::Path;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::{AccountChange, Block, Header, TrustedHeader};
use larkspur_simfs::{Holds, SimFs, StoreFile, Survives};
use larkspur_store::{Error, Options, Store};
use larkspur_trie::{Proven, Span, Tree};

use crate::crashes::is_log;
use crate::layout::{self, change, commit, commit_block, key, with_code};
use crate::world::{self, World, options};

#[test]
fn a_power_cut_at_any_change_leaves_the_last_block_or_the_one_under_way() {
    let (mut world, start) = (World::new(3), SimFs::default());
    drop(world.import(&start, options()));
    let blocks = Vec::from_iter((0..14).map(|_| (world.block(), world.header())));
    for (cut, survives) in (0..).flat_map(|cut| [(cut, Survives::None), (cut, Survives::Some)]) {
        let disk = start.copy();
        let mut store = disk.open_store(options()).unwrap();
        disk.die_after(cut);
        let done = blocks.iter().take_while(|(block, header)| {
            let prepared = store.prepare(std::slice::from_ref(block));
            prepared.and_then(|prepared| store.commit(prepared, header.clone())).is_ok()
        });
        let done = done.count() as u64;
        if !disk.is_dead() {
            assert!(!disk.files().contains(&"/state/00000001.log".into()), "nothing was compacted");
            return;
        }
        drop(store);
        disk.cut_power(survives, &mut world.rng);
        let audit = disk.open_store(options()).unwrap().audit(|_| {}).unwrap();
        assert!((done..=done + 1).contains(&audit.header.number), "{cut} {survives:?}");
    }
}

/// Opens the store and reads all of it, after repairing it if it says that it is damaged.
fn open_sound(disk: &SimFs) -> Store {
    let open = || world::open_checked(disk);
    open().unwrap_or_else(|error| {
        assert!(matches!(error, Error::Damaged(_)), "{error}");
        disk.repair_store(options()).unwrap();
        open().unwrap()
    })
}

/// A store that has followed for a while and then lost its power, and another with the same state.
fn followed(seed: u64) -> (World, SimFs, Store) {
    let (mut world, disk) = (World::new(seed), SimFs::default());
    let mut store = world.import(&disk, options());
    (0..10).for_each(|_| world.follow(&mut store).unwrap());
    let source = world.import(&SimFs::default(), options());
    drop(store);
    disk.cut_power(Survives::None, &mut world.rng);
    (world, disk, source)
}

#[test]
fn whichever_file_is_harmed_the_store_is_sound_or_is_repaired_and_can_be_healed() {
    let (world, sound, source) = followed(1);
    for path in sound.files().into_iter().filter(|path| !path.ends_with("reserve")) {
        let bytes = sound.read(&path);
        // A power cut leaves a file of the undo log empty.
        let harms = (0..=12).filter(|_| !bytes.is_empty()).flat_map(|part| {
            let (at, mut flipped) = ((bytes.len() - 1) * part / 12, bytes.clone());
            flipped[at] ^= 4;
            [Some(flipped), Some(bytes[..at].to_vec())]
        });
        for harmed in harms.chain([None]) {
            let disk = sound.copy();
            disk.replace(&path, harmed);
            let mut store = open_sound(&disk);
            world::assert_consistent(&store);
            assert_eq!(store.torn_bytes(), 0, "damage to {path:?} passed for a torn write");
            world.finish(&source, &mut store);
            store.declare(world.header()).unwrap();
            store.audit(|_| {}).unwrap();
        }
    }
}

/// Flips a bit in the first copy of `needle` in the log.
pub(crate) fn flip_in(disk: &SimFs, needle: &[u8]) {
    let find = |path: &Path| disk.read(path).windows(needle.len()).position(|it| it == needle);
    let (at, path) = disk.files().into_iter().find_map(|it| Some((find(&it)?, it))).unwrap();
    let mut bytes = disk.read(&path);
    bytes[at] ^= 1;
    disk.replace(&path, Some(bytes));
}

#[test]
fn a_lost_page_of_accounts_does_not_cost_the_large_storage_of_its_accounts() {
    let (mut world, disk) = (World::new(1), SimFs::default());
    let giant = world.large_block(5_000, 0, 0).accounts[0].key;
    world.state.accounts.get_mut(&giant).unwrap().0.balance = U256::from_be_bytes([0xab; 32]);
    let source = world.import(&SimFs::default(), options());
    drop(world.import(&disk, options()));
    flip_in(&disk, &[0xab; 32]);

    let repair = disk.repair_store(options()).unwrap();
    assert!(
        matches!(repair.lost_pages[..], [(Tree::Accounts, path)] if path.covers(&giant)),
        "{repair}"
    );
    let mut store = disk.open_store(options()).unwrap();
    assert!(store.reader().working().cursor().is_empty(Tree::Storage(giant), Span::ALL).unwrap());
    store.write(&world.range(&source, Tree::Accounts, Span::ALL, usize::MAX)).unwrap();
    world::assert_consistent(&store);
    assert!(store.debts().all(|(account, _)| *account != giant));
}

/// A store that is whole at its base but for one code, and in which the pages of `DESTROYED` have come back with an earlier
/// version of the accounts, which was then lost too.
fn with_orphan(code: &Bytes) -> SimFs {
    let disk = SimFs::default();
    let mut store = disk.open_store(layout::options()).unwrap();
    let accounts = vec![
        change(DESTROYED, (0..200).map(key), &[7; 32]),
        with_code(key(2), code),
        change(key(3), (0..20_000).map(key), &[8; 32]),
    ];
    commit_block(&mut store, Block { accounts, codes: vec![code.clone()] });
    commit(&mut store, [AccountChange { key: DESTROYED, ..AccountChange::default() }]);
    let source = disk.copy().open_store(layout::options()).unwrap();
    let mut versions = Vec::new();
    for path in disk.files().into_iter().filter(|path| is_log(path)) {
        let records = StoreFile::read(&disk, &path).records.into_iter();
        let pages = records.filter(|it| matches!(it.holds(), Holds::Leaves(Tree::Accounts, _)));
        versions.extend(pages.map(|page| (path.clone(), page.at.end - 1)));
    }
    for (path, at) in versions.iter().rev() {
        disk.flip_bit(path, *at);
        assert!(store.reader().scrub(|| true).is_err());
        store.mend().unwrap();
    }
    let find = |path: &Path| disk.read(path).windows(code.len()).position(|it| it == &code[..]);
    let mut logs = disk.files().into_iter().filter(|path| is_log(path));
    let (at, path) = logs.find_map(|path| Some((find(&path)?, path))).unwrap();
    disk.flip_bit(&path, at);
    assert!(store.reader().scrub(|| true).is_err());
    store.mend().unwrap();
    store.write(&World::new(0).range(&source, Tree::Accounts, Span::ALL, usize::MAX)).unwrap();
    let page_bytes = |store: &Store| store.reader().sizes().unwrap().pages;
    assert!(page_bytes(&store) > page_bytes(&source) + 200 * 32, "no page has come back");
    assert_eq!((store.root(), store.debts().len()), (source.root(), 1));
    store.close().unwrap();
    disk
}

const DESTROYED: B256 = B256::ZERO;

#[test]
fn a_view_does_not_come_to_show_orphaned_storage() {
    let code = Bytes::from(vec![0xab; 999]);
    let mut store = with_orphan(&code).open_store(layout::options()).unwrap();
    let view = store.reader().working();
    store.write(&Proven::from_codes(vec![code])).unwrap();
    store.declare(store.head().unwrap()).unwrap();
    assert_eq!(view.slot(&DESTROYED, &key(0)), Ok(U256::ZERO));
}

#[test]
fn a_block_does_not_give_a_new_account_the_orphaned_storage_of_an_old_one() {
    let code = Bytes::from(vec![0xab; 999]);
    let disk = with_orphan(&code);
    let mut store = disk.open_store(layout::options()).unwrap();
    store.write(&Proven::from_codes(vec![code])).unwrap();
    // The store is whole, and stops before that has been declared.
    store.close().unwrap();
    let mut store = disk.open_store(layout::options()).unwrap();
    commit(&mut store, [change(DESTROYED, [], &[])]);
    for header in store.reader().held() {
        let view = store.reader().at(&header.root).unwrap();
        assert_eq!(view.slot(&DESTROYED, &key(0)), Ok(U256::ZERO));
    }
}

#[test]
fn an_account_that_is_made_again_with_slots_has_none_of_the_orphaned_ones() {
    let code = Bytes::from(vec![0xab; 999]);
    let disk = with_orphan(&code);
    let mut store = disk.open_store(layout::options()).unwrap();
    let (_, moments) = disk.record(|| store.write(&Proven::from_codes(vec![code])).unwrap());
    let reopened = moments.iter().map(|moment| moment.open_store(layout::options()).unwrap());
    for mut store in reopened.filter(|store| store.head().is_some()).chain([store]) {
        commit(&mut store, [change(DESTROYED, [key(1_000)], &[1])]);
        assert_eq!(world::read(&store.reader().working(), Tree::Storage(DESTROYED)).len(), 1);
    }
}

#[test]
fn orphaned_storage_is_gone_when_a_heal_ends_at_a_later_root() {
    let code = Bytes::from(vec![0xab; 999]);
    let mut store = with_orphan(&code).open_store(layout::options()).unwrap();
    let block = Block { accounts: vec![change(key(4), [], &[])], codes: Vec::new() };
    store.roll_forward(&[block], Default::default()).unwrap();
    store.write(&Proven::from_codes(vec![code])).unwrap();
    let header = Header {
        number: store.base().unwrap().number + 1,
        root: store.root(),
        ..Header::default()
    };
    store.declare(TrustedHeader::vouched(header, B256::ZERO)).unwrap();
    assert_eq!(store.reader().working().slot(&DESTROYED, &key(0)), Ok(U256::ZERO));
    store.audit(|_| {}).unwrap();
}

#[test]
fn a_lost_delta_costs_its_own_changes_and_not_its_page() {
    let disk = SimFs::default();
    let mut store = disk.open_store(layout::options()).unwrap();
    commit(&mut store, [change(key(1), (0..200).map(key), &[1; 32])]);
    commit(&mut store, [change(key(1), [key(0)], &[0xab; 32])]);
    // This leaves a snapshot, which names the delta.
    commit(&mut store, [change(key(2), (0..20_000).map(key), &[2; 32])]);
    store.close().unwrap();
    flip_in(&disk, &[0xab; 32]);

    disk.repair_store(layout::options()).unwrap();
    let store = disk.open_store(layout::options()).unwrap();
    world::assert_consistent(&store);
    assert_eq!(world::read(&store.reader().working(), Tree::Storage(key(1))).len(), 200);
}

#[test]
fn the_flat_size_after_a_repair_is_that_of_the_leaves_and_code_that_are_left() {
    let codes = [1, 2].map(|byte| Bytes::from(vec![byte; 99]));
    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    let accounts = vec![with_code(key(1), &codes[0]), with_code(key(2), &codes[1])];
    commit_block(&mut store, Block { accounts, codes: codes.to_vec() });
    commit(&mut store, [change(key(3), [key(0)], &[1]), change(key(4), (0..50).map(key), &[2])]);
    let bytes = store.stored_bytes();
    drop(store);
    flip_in(&disk, &codes[0]);
    disk.repair_store(options()).unwrap();
    assert_eq!(disk.open_store(options()).unwrap().stored_bytes(), bytes - 99);
}

#[test]
fn what_a_repair_dropped_is_not_counted_twice_once_it_is_fetched_again() {
    for loses_index in [false, true] {
        let (world, disk) = (World::new(1), SimFs::default());
        let source = world.import(&SimFs::default(), options());
        world.import(&disk, options()).close().unwrap();
        let logs = disk.files().into_iter().filter(|it| it.extension() == Some("log".as_ref()));
        logs.step_by(2).for_each(|log| disk.replace(&log, None));
        if loses_index {
            disk.index_log_files()[0].iter().for_each(|path| disk.replace(path, None));
        }
        let mut store = open_sound(&disk);
        world.finish(&source, &mut store);
        let (counted, whole) = (store.stored_bytes(), source.stored_bytes());
        assert!(counted.abs_diff(whole) < whole / 20, "{counted} of {whole}");
    }
}

/// A store that has lost both `codes`, which more accounts name than get a debt at once, and its root.
fn without_common_code(codes: &[Bytes; 2]) -> (SimFs, B256) {
    let (disk, options) = (SimFs::default(), Options::default());
    let mut store = disk.open_store(options.clone()).unwrap();
    let mut import = store.import();
    codes.iter().for_each(|code| import.code(code).unwrap());
    for number in 0..=150_000u32 {
        // Only the last account names the second code.
        let code = keccak256(&codes[number as usize / 150_000]);
        import
            .account(B256::right_padding_from(&number.to_be_bytes()), 1, U256::ONE, code)
            .unwrap();
    }
    let root = import.finish().unwrap();
    drop(store);
    codes.iter().for_each(|code| flip_in(&disk, code));
    disk.repair_store(options).unwrap();
    (disk, root)
}

#[test]
fn accounts_that_lack_code_get_their_debts_also_if_the_node_stops_just_before() {
    let codes = [1, 2].map(|byte| Bytes::from(vec![byte; 99]));
    let (disk, _) = without_common_code(&codes);
    let mut store = disk.open_store(Options::default()).unwrap();
    let first = Proven::from_codes(vec![codes[0].clone()]);
    let (_, moments) = disk.record(|| store.write(&first).unwrap());
    for moment in moments {
        assert!(moment.open_store(Options::default()).unwrap().debts().len() > 0);
    }
}

#[test]
fn the_loss_of_code_that_every_account_names_does_not_make_a_debt_of_each() {
    let codes = [1, 2].map(|byte| Bytes::from(vec![byte; 99]));
    let (disk, root) = without_common_code(&codes);
    let mut store = disk.open_store(Options::default()).unwrap();
    assert_eq!(store.debts().len(), 100_000);
    let written = store.write(&Proven::from_codes(vec![codes[0].clone()])).unwrap();
    assert_eq!(written.debts.iter().filter(|change| change.debt.is_some()).count(), 1);
    assert!(!store.is_complete_at(root));
    let after_a_power_cut = crate::crashes::without_unsynced(&disk);
    let read_only = Options { read_only: true, ..Options::default() };
    assert_eq!(after_a_power_cut.open_store(read_only).unwrap().debts().len(), 1);
    store.write(&Proven::from_codes(vec![codes[1].clone()])).unwrap();
    assert!(store.is_complete_at(root));
}

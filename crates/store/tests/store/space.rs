//! Space comes back: replaced pages, destroyed storage, and code that nothing names.

use std::collections::BTreeSet;

use std::path::Path;
use std::sync::Arc;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, TrustedHeader};
use larkspur_simfs::SimFs;
use larkspur_store::{Error, Options, Store};
use larkspur_trie::{Proven, Span, Tree};

use crate::crashes::is_log;
use crate::layout;
use crate::world::{self, World, options};

/// Lets every root that is held now expire, and all maintenance finish.
fn wait_out(world: &mut World, store: &mut Store) {
    for _ in 0..2 * options().retained_roots {
        let block = world.set(&[], &[]);
        world.commit(store, block).unwrap();
        while store.maintain().unwrap() {}
    }
}

fn fresh_bytes(world: &World) -> u64 {
    let disk = SimFs::default();
    world.import(&disk, options());
    disk.used_bytes()
}

#[test]
fn a_store_that_has_followed_for_long_is_not_much_larger_than_a_fresh_one() {
    let (mut world, disk) = (World::new(2), SimFs::default());
    let mut store = world.import(&disk, options());
    (0..120).for_each(|_| world.follow(&mut store).unwrap());
    wait_out(&mut world, &mut store);
    assert!(disk.used_bytes() < 2 * fresh_bytes(&world), "{:?}", store.reader().sizes());
}

#[test]
fn compaction_after_large_blocks_leaves_none_of_the_log_unsynced() {
    let (mut world, disk) = (World::new(2), SimFs::default());
    world.large_block(20_000, 0, 0);
    let mut store = world.import(&disk, Options { file_bytes: 2_000, ..options() });
    for _ in 0..12 {
        let block = world.large_block(4_000, 1_000, 0);
        world.commit(&mut store, block).unwrap();
        assert!(!disk.unsynced_files().iter().any(|path| is_log(path)));
    }
    world::assert_consistent(&store);
}

#[test]
fn the_flat_size_stays_exact_however_long_the_store_follows() {
    let (mut world, disk) = (World::sized(4, 300, 400), SimFs::default());
    let mut store = world.import(&disk, options());
    let code_bytes = |world: &World, store: &Store| -> u64 {
        let code = |code| store.reader().code(&keccak256(code)).unwrap();
        world.codes.iter().filter_map(code).map(|code| code.len() as u64).sum()
    };
    for _ in 0..100 {
        world.follow(&mut store).unwrap();
        assert_eq!(store.stored_bytes(), world.state.leaf_bytes() + code_bytes(&world, &store));
    }

    // Only a sample of a large tree is read when it is destroyed.
    let block = world.large_block(30_000, 0, 0);
    let giant = block.accounts[0].key;
    world.commit(&mut store, block).unwrap();
    let before = store.stored_bytes();
    let block = world.set(&[(giant, None)], &[]);
    world.commit(&mut store, block).unwrap();
    let flat = world.state.leaf_bytes() + code_bytes(&world, &store);
    assert!(store.stored_bytes().abs_diff(flat) < before / 100);
}

#[test]
fn whatever_its_salt_a_store_measures_a_destroyed_tree_to_within_a_percent() {
    for run in 0..12 {
        let (mut world, disk) = (World::sized(4, 30, 40), SimFs::default());
        // Each store that is made on a disk draws another salt.
        for earlier in 0..run {
            Store::open_on(Arc::new(disk.clone()), format!("/{earlier}"), options()).unwrap();
        }
        let mut store = world.import(&disk, options());
        let first_bytes = store.stored_bytes();
        let block = world.large_block(30_000, 0, 0);
        let giant = block.accounts[0].key;
        world.commit(&mut store, block).unwrap();
        let made_bytes = store.stored_bytes() - first_bytes;
        let block = world.set(&[(giant, None)], &[]);
        world.commit(&mut store, block).unwrap();
        let error_bytes = store.stored_bytes().abs_diff(first_bytes);
        assert!(error_bytes < made_bytes / 100, "{error_bytes} of {made_bytes}");
    }
}

#[test]
fn the_flat_size_is_exact_after_a_join_from_many_roots() {
    for seed in 0..6 {
        let mut world = World::sized(seed, 200, 400);
        let mut source = world.import(&SimFs::default(), options());
        let mut store = SimFs::default().open_store(options()).unwrap();
        for _ in 0..30 {
            let block = world.block();
            world.commit(&mut source, block.clone()).unwrap();
            store.roll_forward(&[block], Default::default()).unwrap();
            let has_slots = |key: &B256| !world.state.leaves(Tree::Storage(*key)).is_empty();
            let owed = store.debts().map(|(key, _)| *key);
            let owed = Vec::from_iter(owed.filter(has_slots).take(5));
            for tree in owed.into_iter().map(Tree::Storage).chain([Tree::Accounts]) {
                let span = world.span(tree);
                store.write(&world.range(&source, tree, span, 60)).unwrap();
            }
            world.follow(&mut source).unwrap();
        }
        store.write(&world.heal(&source, &store)).unwrap();
        store.write(&Proven::from_codes(world.codes.clone())).unwrap();
        assert!(store.is_complete_at(source.root()));
        let code_bytes: u64 = world.codes.iter().map(|code| code.len() as u64).sum();
        assert_eq!(store.stored_bytes(), world.state.leaf_bytes() + code_bytes, "seed {seed}");
    }
}

#[test]
fn a_destroyed_tree_stays_readable_at_held_roots_and_then_gives_its_room_back() {
    let (mut world, disk) = (World::new(0), SimFs::default());
    let giant = world.large_block(30_000, 0, 0).accounts[0].key;
    let mut store = world.import(&disk, options());
    let (before, state, view) = (disk.used_bytes(), world.state.clone(), store.reader().working());
    let block = world.set(&[(giant, None)], &[]);
    world.commit(&mut store, block).unwrap();
    wait_out(&mut world, &mut store);
    state.assert_read_by(&view);

    drop(view);
    wait_out(&mut world, &mut store);
    assert!(disk.used_bytes() < before / 4, "{:?}", store.reader().sizes());
    store.audit(|_| {}).unwrap();
}

#[test]
fn pages_that_were_split_or_destroyed_stay_readable_and_keep_no_file_from_being_compacted() {
    let (mut world, disk) = (World::new(2), SimFs::default());
    world.large_block(3_000, 0, 0);
    let mut store = world.import(&disk, options());
    let (first_files, state, view) = (disk.files(), world.state.clone(), store.reader().working());
    for cleared in 0..60 {
        let block = world.large_block(200, 2_000, cleared);
        world.commit(&mut store, block).unwrap();
        world.follow(&mut store).unwrap();
    }
    state.assert_read_by(&view);
    assert!(store.reader().scrub(|| true).unwrap());
    let kept = first_files.iter().filter(|file| is_log(file) && disk.files().contains(file));
    assert_eq!(Vec::from_iter(kept), [""; 0].map(Path::new));

    // The copies are no part of the state that is replayed.
    drop((store, view));
    world.state.assert_read_by(&disk.open_store(options()).unwrap().reader().working());
}

#[test]
fn compaction_leaves_alone_the_files_that_a_clone_shares() {
    let (mut world, disk) = (World::new(0), SimFs::default());
    let giant = world.large_block(30_000, 0, 0).accounts[0].key;
    let mut store = world.import(&disk, options());
    store.reader().clone_to(Path::new("/clone")).unwrap();
    let block = world.set(&[(giant, None)], &[]);
    world.commit(&mut store, block).unwrap();
    wait_out(&mut world, &mut store);
    assert!(disk.files().contains(&"/state/00000001.log".into()));

    disk.files().iter().filter(|it| it.starts_with("/clone")).for_each(|it| disk.replace(it, None));
    (0..10).for_each(|_| world.follow(&mut store).unwrap());
    wait_out(&mut world, &mut store);
    assert!(!disk.files().contains(&"/state/00000001.log".into()));
}

/// Options under which a store of a megabyte or two has as little slack as a large one.
fn tight_options() -> Options {
    Options { page_bytes: 8_000, file_bytes: 16_000, slack_bytes: 200_000, ..options() }
}

/// A store that has downloaded about a megabyte and a half, nearly all in one tree.
fn joined_store(disk: &SimFs, options: Options) -> (World, Store) {
    let mut world = World::new(0);
    world.large_block(30_000, 0, 0);
    let source = world.import(&SimFs::default(), options.clone());
    let mut store = disk.open_store(options).unwrap();
    store.write(&world.range(&source, Tree::Accounts, Span::ALL, usize::MAX)).unwrap();
    store.write(&Proven::from_codes(world.codes.clone())).unwrap();
    let first_gap =
        |store: &Store| store.debts().next().map(|(key, it)| (*key, it.gaps.spans()[0]));
    while let Some((key, span)) = first_gap(&store) {
        store.write(&world.range(&source, Tree::Storage(key), span, 400)).unwrap();
    }
    store.declare(world.header()).unwrap();
    (world, store)
}

/// The size of the store's folder, with the files that it shares in full.
fn folder_bytes(disk: &SimFs) -> u64 {
    let files = disk.all_files().into_iter().filter(|file| file.starts_with(SimFs::STORE));
    files.map(|file| disk.read(&file).len() as u64).sum()
}

#[test]
fn a_store_that_is_backed_up_again_and_again_stays_within_its_bound_at_every_moment() {
    follow_through_backups(|_| 100);
    follow_through_backups(|number| 50 + 2 * number);
}

fn follow_through_backups(changes: fn(usize) -> usize) {
    let (disk, options) = (SimFs::default(), tight_options());
    let (mut world, mut store) = joined_store(&disk, options.clone());
    for number in 0..100 {
        store.reader().clone_to(Path::new(&format!("/backup-{number}"))).unwrap();
        let before = format!("/backup-{}", number - 1);
        disk.files()
            .iter()
            .filter(|it| it.starts_with(&before))
            .for_each(|it| disk.replace(it, None));

        let block = world.large_block(50, changes(number as usize), 0);
        let ((), moments) = disk.record(|| world.commit(&mut store, block).unwrap());
        let limit_bytes = options.disk_limit_bytes(world.state.leaf_bytes());
        let most_bytes = moments.iter().map(folder_bytes).max().unwrap();
        assert!(most_bytes <= limit_bytes, "block {number}: {most_bytes} of {limit_bytes}");
        assert_eq!(store.reader().disk_use().unwrap().bytes, folder_bytes(&disk));
    }
    store.audit(|_| {}).unwrap();
}

#[test]
fn blocks_that_replace_whole_trees_cost_held_roots_and_not_the_bound() {
    let (mut world, disk) = (World::sized(0, 0, 0), SimFs::default());
    let options = Options { retained_roots: 128, ..tight_options() };
    let (mut store, mut flat_bytes) = (world.import(&disk, options.clone()), 0);
    for _ in 0..30 {
        let block = world.large_block(500, 0, 0);
        let destruction = [(block.accounts[0].key, None)];
        world.commit(&mut store, block).unwrap();
        flat_bytes = store.stored_bytes().max(flat_bytes);
        assert!(folder_bytes(&disk) <= options.disk_limit_bytes(flat_bytes));
        let block = world.set(&destruction, &[]);
        world.commit(&mut store, block).unwrap();
    }
    assert!(store.reader().roots_given_up() > 0 && store.reader().held().len() > 2);
}

#[test]
fn blocks_that_replace_large_code_cost_held_roots_and_not_the_bound() {
    let (mut world, disk) = (World::sized(0, 0, 0), SimFs::default());
    let options = Options { retained_roots: 128, ..tight_options() };
    let mut store = world.import(&disk, options.clone());
    let (code_bytes, other_bytes) = (8_000, store.stored_bytes());
    for byte in 0..100 {
        let code = Bytes::from(vec![byte; code_bytes as usize]);
        let state = AccountState { nonce: 1, balance: U256::ONE, code_hash: keccak256(&code) };
        let block = world.set(&[(B256::ZERO, Some(state))], &[code]);
        world.commit(&mut store, block).unwrap();
        assert!(folder_bytes(&disk) <= options.disk_limit_bytes(other_bytes + code_bytes));
    }
    assert!(store.reader().roots_given_up() > 0);
}

#[test]
fn tiny_codes_that_no_account_names_are_collected_before_their_records_break_the_bound() {
    let (mut world, disk) = (World::sized(0, 0, 0), SimFs::default());
    let options = Options { retained_roots: 128, ..tight_options() };
    let mut store = world.import(&disk, options.clone());
    let flat_bytes = store.stored_bytes();
    for round in 0..200 {
        let codes = Vec::from_iter((0..20).map(|index| Bytes::from(vec![round, index])));
        let block = world.set(&[], &codes);
        world.commit(&mut store, block).unwrap();
        assert!(folder_bytes(&disk) <= options.disk_limit_bytes(flat_bytes), "round {round}");
    }
}

#[test]
fn a_download_whose_commits_are_larger_than_its_files_is_still_compacted() {
    let (world, disk) = (World::sized(0, 3_000, 0), SimFs::default());
    let source = world.import(&SimFs::default(), options());
    let options = Options { file_bytes: 1_000, ..tight_options() };
    let mut store = disk.open_store(options.clone()).unwrap();
    // Every other 256th of the keys, so that each commit lists over a hundred gaps.
    for byte in (0..=255).step_by(2).cycle().take(400) {
        let span = larkspur_trie::Path::new(&B256::repeat_byte(byte), 2).span();
        store.write(&world.range(&source, Tree::Accounts, span, usize::MAX)).unwrap();
    }
    let sizes = store.reader().sizes().unwrap();
    assert!(sizes.garbage < options.slack_bytes, "{sizes:?}");
}

#[test]
fn a_store_that_loses_nearly_all_its_state_is_within_its_new_bound_long_before_a_thousand_roots() {
    let (mut world, disk) = (World::sized(0, 0, 0), SimFs::default());
    let giant = world.large_block(50_000, 0, 0).accounts[0].key;
    let options = Options { slack_bytes: 100_000, ..options() };
    let mut store = world.import(&disk, options.clone());
    let block = world.set(&[], &[]);
    world.commit(&mut store, block).unwrap();
    store.reader().clone_to(Path::new("/backup")).unwrap();
    let block = world.set(&[(giant, None)], &[]);
    world.commit(&mut store, block).unwrap();
    for number in 0..1_000 {
        let block = world.set(&[], &[]);
        world.commit(&mut store, block).unwrap();
        let is_within = folder_bytes(&disk) <= options.disk_limit_bytes(0);
        assert!(number < 600 || is_within, "{number}: {:?}", store.reader().sizes());
    }
}

#[test]
fn pages_that_lose_most_of_their_leaves_merge_before_they_alone_break_the_bound() {
    let (mut world, disk) = (World::new(0), SimFs::default());
    let options = Options { page_bytes: 8_000, ..options() };
    let giant = world.large_block(60_000, 0, 0).accounts[0].key;
    let mut store = world.import(&disk, options);
    let (state, slots) = world.state.accounts.get_mut(&giant).unwrap();
    let gone = slots.extract_if(.., |key, _| key[31] >= 32).map(|(key, _)| (key, Vec::new()));
    let change =
        AccountChange { key: giant, wipe: false, state: Some(*state), slots: gone.collect() };
    let block = Block { accounts: vec![change], ..world.set(&[], &[]) };
    world.commit(&mut store, block).unwrap();
    wait_out(&mut world, &mut store);

    let sizes = store.reader().sizes().unwrap();
    assert!(sizes.pages + sizes.deltas + sizes.index < store.stored_bytes() * 3 / 2, "{sizes:?}");
}

#[test]
fn a_store_compacts_harder_when_its_disk_is_smaller_than_it_would_otherwise_grow() {
    let peak_bytes = |capacity| {
        let disk = SimFs::default();
        let (mut world, mut store) = joined_store(&disk, tight_options());
        store.reclaim().unwrap();
        disk.set_capacity(capacity);
        let follow = |_| {
            let block = world.large_block(0, 40, 0);
            world.commit(&mut store, block).unwrap();
            disk.used_bytes()
        };
        (0..100).map(follow).max().unwrap()
    };
    peak_bytes(Some(peak_bytes(None) * 95 / 100));
}

#[test]
fn a_disk_without_a_free_byte_can_still_be_compacted() {
    let (mut world, disk) = (World::new(2), SimFs::default());
    let options = Options { page_bytes: 8_000, file_bytes: 32_000, ..options() };
    let giant = world.large_block(30_000, 0, 0).accounts[0].key;
    let mut store = world.import(&disk, options.clone());
    (0..5).for_each(|_| world.follow(&mut store).unwrap());
    let block = world.set(&[(giant, None)], &[]);
    world.commit(&mut store, block).unwrap();
    let full = disk.used_bytes();
    disk.set_capacity(Some(full));
    assert_eq!(world.clone().follow(&mut store), Err(Error::Full));
    drop(store);

    let mut store = disk.open_store(options).unwrap();
    store.reclaim().unwrap();
    assert!(disk.used_bytes() < full / 2, "{:?}", store.reader().sizes());
    world.follow(&mut store).unwrap();
    store.audit(|_| {}).unwrap();
}

fn contract(code: &Bytes) -> Option<AccountState> {
    Some(AccountState { nonce: 1, balance: U256::ONE, code_hash: keccak256(code) })
}

#[test]
fn code_is_kept_while_a_held_root_names_it_and_no_longer() {
    let (mut world, disk, code) = (World::new(1), SimFs::default(), Bytes::from(vec![7; 20_000]));
    let mut store = world.import(&disk, options());
    let has_code = |store: &Store| store.reader().code(&keccak256(&code)).unwrap().is_some();
    for state in [contract(&code), None] {
        let block = world.set(&[(B256::ZERO, state)], std::slice::from_ref(&code));
        world.commit(&mut store, block).unwrap();
        while store.maintain().unwrap() {}
        assert!(has_code(&store));
    }
    wait_out(&mut world, &mut store);
    assert!(!has_code(&store));
    drop(store);
    assert!(!has_code(&disk.open_store(options()).unwrap()));
}

#[test]
fn an_account_that_is_healed_at_any_step_of_a_collection_has_its_code_or_owes_it() {
    let (mut world, start, code) = (World::new(2), SimFs::default(), Bytes::from(vec![7; 20_000]));
    let options = Options { retained_roots: 1, heal_bytes: 0, history_bytes: 0, ..options() };
    world.codes.push(code.clone());
    world
        .state
        .accounts
        .insert(B256::repeat_byte(0xff), (contract(&code).unwrap(), Default::default()));
    drop(world.import(&start, options.clone()));
    // The code moves from the account that is marked last to the one that is marked first.
    world.set(&[(B256::ZERO, contract(&code)), (B256::repeat_byte(0xff), None)], &[]);
    let source = world.import(&SimFs::default(), options.clone());
    let heal = |key| world.range(&source, Tree::Accounts, Span::only(key), 1);

    let mut outcomes = std::collections::BTreeSet::new();
    for steps in 0..40 {
        let mut store = start.copy().open_store(options.clone()).unwrap();
        store.write(&heal(B256::repeat_byte(0xff))).unwrap();
        (0..steps).for_each(|_| drop(store.maintain()));
        store.write(&heal(B256::ZERO)).unwrap();
        while store.maintain().unwrap() {}
        world::assert_consistent(&store);
        outcomes.insert(store.debts().len());
    }
    assert!(outcomes.into_iter().eq([0, 1]), "the collection did not race the heal");
}

/// A store with so many accounts that marking takes many steps. Deleting the first makes a
/// collection due, and the last names `code`.
fn before_a_collection(disk: &SimFs, code: &Bytes) -> (World, Store) {
    let mut world = World::sized(0, 3_000, 0);
    for (key, code) in [(B256::ZERO, &Bytes::from(vec![7; 20_000])), (LAST, code)] {
        world.codes.push(code.clone());
        world.state.accounts.insert(key, (contract(code).unwrap(), Default::default()));
    }
    let store = world.import(disk, options());
    (world, store)
}

const LAST: B256 = B256::repeat_byte(0xff);

#[test]
fn code_that_is_released_before_a_collection_has_reached_it_stays_for_the_held_roots() {
    let code = Bytes::from_static(b"old");
    let (mut world, mut store) = before_a_collection(&SimFs::default(), &code);
    for key in [B256::ZERO, LAST] {
        let block = world.set(&[(key, None)], &[]);
        world.commit(&mut store, block).unwrap();
    }
    let reader = store.reader();
    let names_it =
        |header: &TrustedHeader| reader.at(&header.root).unwrap().account(&LAST) != Ok(None);
    while reader.held().iter().any(names_it) {
        while store.maintain().unwrap() {}
        assert_eq!(reader.code(&keccak256(&code)), Ok(Some(code.clone())));
        let block = world.set(&[], &[]);
        world.commit(&mut store, block).unwrap();
    }
}

#[test]
fn a_block_that_was_prepared_before_a_collection_began_keeps_its_code() {
    let (disk, code) = (SimFs::default(), Bytes::from_static(b"new"));
    let (mut world, mut store) = before_a_collection(&disk, &Bytes::from_static(b"old"));
    let block = world.set(&[(B256::ZERO, None)], &[]);
    world.commit(&mut store, block).unwrap();
    drop(store);

    let mut store = disk.open_store(Options { file_bytes: 60_000, ..options() }).unwrap();
    let block = world.set(&[(B256::ZERO, contract(&code))], std::slice::from_ref(&code));
    let prepared = store.prepare(&[block]).unwrap();
    store.maintain().unwrap();
    store.commit(prepared, world.header()).unwrap();
    wait_out(&mut world, &mut store);
    assert_eq!(store.reader().code(&keccak256(&code)), Ok(Some(code)));
}

#[test]
fn a_held_root_reads_its_own_slots_after_its_contract_is_destroyed_made_again_and_changed() {
    let (mut world, disk, key) = (World::new(0), SimFs::default(), B256::repeat_byte(9));
    let mut store = world.import(&disk, options());
    let mut states = Vec::new();
    // Five such slots are too many to lie inline, and fit one page.
    for value in [Some(1), None, Some(2), Some(3)] {
        let state = value.map(|_| contract(&world.codes[0]).unwrap());
        let slots = (1..=5).filter_map(|slot| Some((B256::repeat_byte(slot), vec![value?; 32])));
        let mut block = world.set(&[(key, state)], &[]);
        (block.accounts[0].wipe, block.accounts[0].slots) = (false, slots.clone().collect());
        world.state.accounts.entry(key).and_modify(|(_, stored)| stored.extend(slots));
        world.commit(&mut store, block).unwrap();
        states.push(world.state.clone());
    }
    for state in states {
        state.assert_read_by(&store.reader().at(&state.root()).unwrap());
    }
}

#[test]
fn room_is_kept_for_blocks_as_large_as_the_recent_ones() {
    let disk = SimFs::default();
    let options = Options {
        retained_roots: 1,
        file_bytes: 16_000,
        slack_bytes: 16_000,
        ..Options::default()
    };
    let mut store = disk.open_store(options.clone()).unwrap();
    let tree = |account, byte| {
        layout::change(layout::key(account), (0..400).map(layout::key), &[byte; 32])
    };
    // No write is larger than those that follow: one file with the whole state could not be moved.
    for first in (0..100).step_by(5) {
        layout::commit(&mut store, (first..first + 5).map(|account| tree(account, 1)));
    }
    let limit_bytes = options.disk_limit_bytes(store.stored_bytes());
    for round in 2..250 {
        let accounts = BTreeSet::from_iter(
            (0..6).map(|at| u64::from(layout::key(u64::from(round) * 6 + at)[0]) % 100),
        );
        let (_, moments) = disk.record(|| {
            layout::commit(&mut store, accounts.iter().map(|account| tree(*account, round)))
        });
        assert!(moments.iter().all(|moment| moment.used_bytes() <= limit_bytes), "block {round}");
    }
}

#[test]
fn blocks_that_replace_much_code_keep_within_the_size_limit_without_a_pause_between_them() {
    use crate::layout::{commit, commit_block, key, with_code};

    let options =
        Options { page_bytes: 8_000, file_bytes: 16_000, slack_bytes: 200_000, ..options() };
    let disk = SimFs::default();
    let mut store = disk.open_store(Options { retained_roots: 1, ..options.clone() }).unwrap();
    // Reading these takes many usual steps.
    for first in (1..12_000).step_by(500) {
        commit(&mut store, (first..first + 500).map(|at| with_code(key(at), &[])));
    }
    while store.maintain().unwrap() {}
    let limit_bytes = options.disk_limit_bytes(store.stored_bytes() + 60_000);
    for byte in 0..30 {
        let code = vec![byte; 60_000];
        let accounts = vec![with_code(key(0), &code)];
        commit_block(&mut store, larkspur_chain::Block { accounts, codes: vec![code.into()] });
        assert!(disk.used_bytes() <= limit_bytes, "{} of {limit_bytes}", disk.used_bytes());
    }
}

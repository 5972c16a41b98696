//! Small blocks that change every page, on a disk of the advised size.

use std::path::PathBuf;

use alloy_primitives::{B256, U256};
use larkspur_chain::{AccountChange, Block, TrustedHeader};
use larkspur_simfs::{Holds, SimFs, StoreFile};
use larkspur_store::{Applied, Error, Options, Store};
use larkspur_trie::{Proven, Span, Tree, verify_range};
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed};
use crate::layout::{change, commit, key, next_header};
use crate::world::{self, submit};

const CONTRACTS: u64 = 200;

fn options() -> Options {
    Options { page_bytes: 8_000, file_bytes: 16_000, slack_bytes: 100_000, ..world::options() }
}

fn slots() -> impl Iterator<Item = B256> {
    (0..).map(key).filter(|key| key[0] < 0xf0).take(120)
}

/// Contracts of one page each, none of whose keys starts with the nibble f.
fn before() -> (SimFs, Store) {
    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    for first in (0..CONTRACTS).step_by(2) {
        commit(&mut store, (first..first + 2).map(|it| change(key(it), slots(), &[1; 32])));
    }
    (disk, store)
}

/// The block that gives each of them a slot that does, and so a new small subtree.
fn adding_block(store: &Store) -> ([Block; 1], TrustedHeader) {
    let add = |contract| change(key(contract), [B256::repeat_byte(0xff)], &[1]);
    block_of(store, (0..CONTRACTS).map(add))
}

/// The block that deletes so many slots of every `step`th of them that its page is written again.
fn large_block(store: &Store, step: usize) -> ([Block; 1], TrustedHeader) {
    let delete = |contract| change(key(contract), slots().take(9), &[]);
    block_of(store, (0..CONTRACTS).step_by(step).map(delete))
}

fn block_of(
    store: &Store,
    accounts: impl Iterator<Item = AccountChange>,
) -> ([Block; 1], TrustedHeader) {
    let mut accounts = Vec::from_iter(accounts);
    accounts.sort_by_key(|change| change.key);
    let blocks = [Block { accounts, codes: Vec::new() }];
    let header = next_header(store, store.prepare(&blocks).unwrap().root());
    (blocks, header)
}

fn advised_bytes(store: &Store) -> u64 {
    options().disk_limit_bytes(store.stored_bytes()) + options().slack_bytes
}

#[test]
fn a_block_that_writes_more_than_the_advised_disk_has_free_is_applied_with_compaction_between_its_pieces()
 {
    for write_bytes in [usize::MAX, 200_000, 20_000] {
        let (disk, store) = before();
        let (blocks, header) = large_block(&store, 1);
        disk.set_capacity(Some(advised_bytes(&store)));
        drop(store);
        let mut store = disk.open_store(Options { write_bytes, ..options() }).unwrap();
        let committed = store.prepare(&blocks).and_then(|it| store.commit(it, header.clone()));
        assert_eq!(committed, Err(Error::TooLarge));
        world::apply(&mut store, &blocks, header).unwrap();
        store.audit(|_| {}).unwrap();
    }
}

#[test]
fn after_a_crash_while_pieces_replace_the_base_the_block_can_be_applied_again() {
    let (sound, mut store) = before();
    let (blocks, header) = large_block(&store, 1);
    let capacity = Some(advised_bytes(&store));
    sound.set_capacity(capacity);
    let (_, disks) = sound.record(|| world::apply(&mut store, &blocks, header.clone()).unwrap());
    disks.par_iter().enumerate().step_by(disks.len() / 40).for_each(|(at, disk)| {
        let disk = crashed(disk, at % CRASHES.len(), at);
        disk.set_capacity(capacity);
        let mut store = disk.open_store(options()).unwrap();
        world::apply(&mut store, &blocks, header.clone()).unwrap();
        store.audit(|_| {}).unwrap();
    });
}

#[test]
fn a_block_that_fits_once_the_store_is_compacted_costs_no_held_root() {
    let (disk, mut store) = before();
    let (blocks, header) = large_block(&store, 8);
    store.roll_forward(&blocks, Default::default()).unwrap();
    store.declare(header).unwrap();
    let (blocks, header) = large_block(&store, 7);
    let base = store.base().unwrap();
    disk.set_capacity(Some(disk.used_bytes() + 400_000));
    world::confirm(&mut store, &blocks, header).unwrap();
    assert!(store.reader().at(&base.root).is_some());
}

#[test]
fn a_block_that_does_not_fit_beside_the_base_is_found_out_before_it_is_tried() {
    let (disk, mut store) = before();
    let (blocks, header) = large_block(&store, 1);
    let held = store.reader().held();
    disk.set_capacity(Some(disk.used_bytes() + 100_000));
    assert!(matches!(submit(&mut store, &blocks, header), Ok(Applied::NoRoom)));
    assert_eq!(store.reader().held(), held);
    assert!(store.head().is_some() && !store.must_reopen());
}

#[test]
fn on_a_disk_of_the_advised_size_such_a_block_fits_beside_the_base() {
    let (disk, mut store) = before();
    let (blocks, header) = large_block(&store, 1);
    let base = store.base().unwrap();
    disk.set_capacity(Some(advised_bytes(&store)));
    world::apply(&mut store, &blocks, header).unwrap();
    assert!(store.reader().at(&base.root).is_some());
    store.audit(|_| {}).unwrap();
}

/// The most that the log of pages has grown by from one manifest to the next, as far as the index log has those.
fn largest_write_bytes(disk: &SimFs) -> usize {
    #[derive(alloy_rlp::RlpDecodable)]
    struct End {
        file: u32,
        offset: usize,
    }
    let mut ends = Vec::new();
    for [path, _] in disk.index_log_files() {
        for record in
            StoreFile::read(disk, &path).records.iter().filter(|it| it.holds() == Holds::Commit)
        {
            // A manifest begins with its first file, and the end of its pages.
            let fields =
                &mut alloy_rlp::Header::decode_bytes(&mut &record.payload[1..], true).unwrap();
            <u32 as alloy_rlp::Decodable>::decode(fields).unwrap();
            ends.push(<End as alloy_rlp::Decodable>::decode(fields).unwrap());
        }
    }
    let grown = |pair: &[End]| {
        pair[1].offset - if pair[0].file == pair[1].file { pair[0].offset } else { 48 }
    };
    ends.windows(2).map(grown).max().unwrap()
}

/// What proves the leaf at `key` in `source`, or that it has none.
fn proven(source: &Store, tree: Tree, key: B256) -> Proven {
    let view = source.reader().working();
    let root = match tree {
        Tree::Accounts => source.root(),
        Tree::Storage(account) => view.account(&account).unwrap().unwrap().storage_root,
    };
    let mut cursor = view.cursor();
    let leaves = cursor.get(tree, &key).unwrap().map(|value| (key, value)).into_iter().collect();
    verify_range(tree, root, Span::only(key), leaves, &cursor.prove(tree, &[key]).unwrap()).unwrap()
}

#[test]
fn a_heal_past_such_a_block_is_cut_into_pieces_too() {
    let (disk, store) = before();
    let (blocks, header) = large_block(&store, 1);
    drop(store);
    let mut source = disk.copy().open_store(options()).unwrap();
    source.commit(source.prepare(&blocks).unwrap(), header.clone()).unwrap();
    let mut healed = Vec::new();
    for account in (0..CONTRACTS).map(key) {
        healed.push(proven(&source, Tree::Accounts, account));
        healed.extend(slots().take(9).map(|slot| proven(&source, Tree::Storage(account), slot)));
    }

    let roomy = Options { write_bytes: 200_000, slack_bytes: 1 << 30, ..options() };
    let mut store = disk.open_store(roomy).unwrap();
    let used_bytes = disk.used_bytes();
    let written = store.write_all(&healed).unwrap();
    assert!(disk.used_bytes() > used_bytes + 600_000, "the heal has needed no pieces");
    assert!(largest_write_bytes(&disk) <= 200_000);
    let last = |account| written.debts.iter().rfind(|change| change.account == account);
    assert!((0..CONTRACTS).all(|it| last(key(it)).is_none_or(|change| change.debt.is_none())));
    store.declare(header).unwrap();
    store.audit(|_| {}).unwrap();
}

/// Applies `blocks` as a node does, and returns the disk as it was after each call to it.
fn apply(disk: &SimFs, store: &mut Store, blocks: &[Block], header: TrustedHeader) -> Vec<SimFs> {
    disk.record(|| world::apply(store, blocks, header).unwrap()).1
}

/// Checks the size limit at every moment of a block, in one write and in pieces. Returns whether
/// the root before it is still held after both.
fn assert_stays_within_limit(
    (disk, store): (SimFs, Store),
    (blocks, header): ([Block; 1], TrustedHeader),
) -> bool {
    let (base, mut is_held) = (store.base().unwrap(), true);
    drop(store);
    for write_bytes in [usize::MAX, 200_000] {
        let disk = disk.copy();
        let mut store = disk.open_store(Options { write_bytes, ..options() }).unwrap();
        let moments = apply(&disk, &mut store, &blocks, header.clone());
        let most_bytes = moments.iter().map(SimFs::used_bytes).max().unwrap();
        let limit_bytes = store.reader().disk_use().unwrap().limit_bytes;
        assert!(most_bytes <= limit_bytes, "the folder had {most_bytes} of {limit_bytes}");
        is_held &= store.reader().at(&base.root).is_some();
        store.audit(|_| {}).unwrap();
    }
    is_held
}

#[test]
fn a_block_that_deletes_from_every_page_keeps_the_folder_within_its_size_limit() {
    let (disk, mut store) = before();
    let (blocks, header) = large_block(&store, 1);
    let limit_bytes = options().disk_limit_bytes(store.stored_bytes());
    let moments = apply(&disk, &mut store, &blocks, header);
    let is_within = moments.iter().all(|moment| moment.used_bytes() <= limit_bytes);
    assert!(is_within, "the folder has passed its size limit");
    // The limit goes by the larger state. Only the undo log may use the difference, and only as far as parity displaces it.
    let limit_bytes = options().disk_limit_bytes(store.stored_bytes());
    for moment in &moments {
        let is_undo = |path: &PathBuf| path.to_string_lossy().contains("/undo.");
        let undo_files = moment.files().into_iter().filter(is_undo);
        let undo_bytes: u64 = undo_files.map(|path| moment.size(&path) as u64).sum();
        assert!(moment.used_bytes() - undo_bytes.min(moment.parity_bytes()) <= limit_bytes);
    }

    let (disk, store) = before();
    let block = large_block(&store, 1);
    assert!(assert_stays_within_limit((disk, store), block));
}

/// Accounts whose slots lie inline, and all but fill the room for that.
fn with_inline_slots() -> (SimFs, Store) {
    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    for first in (0..2_000).step_by(20) {
        let contracts = (first..first + 20).map(key);
        commit(&mut store, contracts.map(|it| change(it, (0..15).map(key), &[1; 32])));
    }
    (disk, store)
}

#[test]
fn a_block_that_deletes_an_account_from_every_page_keeps_the_folder_within_its_size_limit() {
    let (disk, store) = with_inline_slots();
    let gone = |at| AccountChange { key: key(at), ..AccountChange::default() };
    let block = block_of(&store, (0..2_000).step_by(4).map(gone));
    assert!(assert_stays_within_limit((disk, store), block));
}

#[test]
fn a_block_with_which_every_tree_outgrows_its_account_keeps_the_folder_within_its_size_limit() {
    let (disk, store) = with_inline_slots();
    let block = block_of(&store, (0..2_000).map(|it| change(key(it), [key(15)], &[1; 8])));
    assert!(assert_stays_within_limit((disk, store), block));
}

#[test]
fn a_block_that_leaves_every_branch_with_a_lone_page_keeps_the_folder_within_its_size_limit() {
    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    let under = |nibble| (0..).map(key).filter(move |key| key[0] >> 4 == nibble);
    for contract in (0..CONTRACTS).map(key) {
        commit(
            &mut store,
            [change(contract, under(0).take(125).chain(under(1).take(1)), &[1; 32])],
        );
    }
    let (blocks, header) =
        block_of(&store, (0..CONTRACTS).map(|it| change(key(it), under(1).take(1), &[])));
    assert_stays_within_limit((disk, store), (blocks, header));
}

#[test]
fn leaves_that_were_deleted_under_deltas_give_their_room_back_whenever_the_node_crashes() {
    let (disk, mut store) = before();
    let delete = |contract| change(key(contract), slots().take(50), &[]);
    let (blocks, header) = block_of(&store, (0..CONTRACTS).map(delete));
    let mut moments = apply(&disk, &mut store, &blocks, header.clone());
    moments.extend(disk.record(|| while store.maintain().unwrap() {}).1);
    let limit_bytes = options().disk_limit_bytes(store.stored_bytes());
    moments.par_iter().enumerate().step_by(moments.len() / 40).for_each(|(at, disk)| {
        let disk = crashed(disk, at % CRASHES.len(), at);
        let mut store = disk.open_store(options()).unwrap();
        if store.base().unwrap().number < header.number {
            apply(&disk, &mut store, &blocks, header.clone());
            drop(store);
            store = disk.open_store(options()).unwrap();
        }
        while store.maintain().unwrap() {}
        assert!(disk.used_bytes() <= limit_bytes, "{} of {limit_bytes}", disk.used_bytes());
        assert_eq!(store.head().as_ref(), Some(&header));
        store.audit(|_| {}).unwrap();
    });
}

#[test]
fn what_a_block_writes_is_in_proportion_to_its_size() {
    let (disk, mut store) = before();
    let (blocks, header) = adding_block(&store);
    let (_, moments) = disk.record(|| store.commit(store.prepare(&blocks).unwrap(), header));
    let largest_file = |disk: &SimFs| disk.files().iter().map(|it| disk.read(it).len()).max();
    let written_bytes = moments.iter().take(20).filter_map(largest_file).max().unwrap();
    let is_in_proportion = written_bytes < 30 * blocks[0].encode().len();
    assert!(is_in_proportion, "the block has cost far more than its size");
}

#[test]
fn however_the_deltas_have_been_filled_no_small_block_has_most_pages_written_again() {
    let (disk, store) = before();
    drop(store);
    // With so much slack, every write stays in the log.
    let roomy = Options { file_bytes: 1 << 30, slack_bytes: 1 << 40, ..options() };
    let mut store = disk.open_store(roomy).unwrap();
    for slot in slots().take(30) {
        commit(&mut store, (0..CONTRACTS).map(|it| change(key(it), [slot], &[2; 32])));
    }
    let bytes = largest_write_bytes(&disk) as u64;
    assert!(bytes < store.stored_bytes() / 2, "{bytes} of {}", store.stored_bytes());
}

#[test]
fn a_delta_can_add_split_join_and_empty_small_subtrees() {
    let disk = SimFs::default();
    let mut store = disk.open_store(Options::default()).unwrap();
    let under = |nibble, count| (0..).map(key).filter(move |key| key[0] >> 4 == nibble).take(count);
    let pair = [0xe0, 0xe8].map(B256::repeat_byte);
    let first = (0..14).flat_map(|nibble| under(nibble, 32)).chain(pair);
    commit(&mut store, [change(key(0), first, &[1; 32])]);
    let newcomer = under(3, 33).last().unwrap();
    let steps: [(&[B256], &[u8]); 6] = [
        (&[B256::repeat_byte(0xff)], &[1]),
        (&[newcomer], &[1]),
        (&[newcomer], &[]),
        (&pair, &[]),
        (&[B256::repeat_byte(0xff)], &[]),
        (&pair, &[1; 32]),
    ];
    let without_parity = || disk.used_bytes() - disk.parity_bytes();
    for (slots, value) in steps {
        let before = without_parity();
        commit(&mut store, [change(key(0), slots.iter().copied(), value)]);
        assert!(without_parity() - before < store.stored_bytes() / 4, "{slots:?}");
        store.audit(|_| {}).unwrap();
    }
}

#[test]
fn accounts_that_have_lost_the_slots_beside_them_fit_the_size_limit() {
    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    for first in (0..2_000).step_by(20) {
        commit(
            &mut store,
            (first..first + 20).map(|it| change(key(it), (0..12).map(key), &[1; 32])),
        );
    }
    for first in (0..2_000).step_by(200) {
        commit(&mut store, (first..first + 200).map(|it| change(key(it), (0..12).map(key), &[])));
    }
    // An opening that holds no earlier root forgets how large the state has been.
    drop(store);
    let mut store = disk.open_store(Options { retained_roots: 1, ..options() }).unwrap();
    while store.maintain().unwrap() {}
    assert!(disk.used_bytes() <= options().disk_limit_bytes(store.stored_bytes()));
}

/// Brings the folder near its size limit.
fn make_garbage(disk: &SimFs, store: &mut Store) {
    let limit_bytes = options().disk_limit_bytes(store.stored_bytes());
    // Each of these leaves a page of garbage, beside one that is live.
    let mut contracts = (0..CONTRACTS).step_by(2).zip(2..=u8::MAX);
    while disk.used_bytes() + 450_000 < limit_bytes {
        let (contract, value) = contracts.next().unwrap();
        commit(store, [change(key(contract), slots(), &[value; 32])]);
    }
}

#[test]
fn garbage_that_has_all_but_filled_a_quota_neither_stops_a_small_heal_nor_costs_the_root_under_it()
{
    let (disk, mut store) = before();
    make_garbage(&disk, &mut store);
    let mut source = disk.copy().open_store(options()).unwrap();
    let slot = B256::repeat_byte(0xff);
    commit(&mut source, (0..10).map(|it| change(key(it), [slot], &[1])));
    disk.set_capacity(Some(disk.used_bytes() + 5_000));
    disk.hide_capacity();

    for account in (0..10).map(key) {
        let healed = [(Tree::Accounts, account), (Tree::Storage(account), slot)];
        let healed = healed.map(|(tree, key)| proven(&source, tree, key));
        if store.write_all(&healed).is_err() {
            drop(store);
            disk.open_store(options()).unwrap().recover_room(|| true).unwrap();
            store = disk.open_store(options()).unwrap();
            store.write_all(&healed).expect("the store waits for room that compaction would give");
        }
        assert!(store.has_base());
    }
    store.declare(source.head().unwrap()).unwrap();
}

/// `compact` is given a store whose garbage has all but filled the disk, and is stopped at each step in turn.
fn assert_stops_at_any_step(compact: impl Fn(&mut Store, &dyn Fn() -> bool)) {
    let (disk, mut store) = before();
    make_garbage(&disk, &mut store);
    let garbage_bytes = |store: &Store| store.reader().sizes().unwrap().garbage;
    for steps in 0.. {
        let disk = disk.copy();
        let mut store = disk.open_store(options()).unwrap();
        disk.set_capacity(Some(disk.used_bytes() + 5_000));
        let before_bytes = garbage_bytes(&store);
        let asked = std::cell::Cell::new(0);
        compact(&mut store, &|| asked.replace(asked.get() + 1) < steps);
        if asked.get() <= steps {
            assert!(steps > 2, "it has no steps");
            break;
        }
        assert!(steps > 0 || garbage_bytes(&store) >= before_bytes, "the stop has waited");
        drop(store);
        let mut store = disk.open_store(options()).unwrap();
        store.recover_room(|| true).unwrap();
        assert!(garbage_bytes(&store) < before_bytes * 2 / 3);
        store.audit(|_| {}).unwrap();
    }
}

#[test]
fn a_stop_ends_the_compaction_of_such_garbage_at_any_step() {
    assert_stops_at_any_step(|store, go_on| {
        store.make_room_to_heal_to(store.head().unwrap().number + 1, go_on).unwrap();
    });
}

#[test]
fn and_that_of_a_full_disk() {
    assert_stops_at_any_step(|store, go_on| store.recover_room(go_on).unwrap());
}

#[test]
fn a_store_compacts_before_a_block_that_would_take_it_past_its_size_limit() {
    for write_bytes in [usize::MAX, 50_000] {
        let (disk, mut store) = before();
        let limit_bytes = options().disk_limit_bytes(store.stored_bytes());
        make_garbage(&disk, &mut store);
        let (blocks, header) = large_block(&store, 3);
        drop(store);
        let mut store = disk.open_store(Options { write_bytes, ..options() }).unwrap();
        let moments = apply(&disk, &mut store, &blocks, header);
        assert!(moments.iter().all(|moment| moment.used_bytes() <= limit_bytes));
    }
}

#[test]
fn trees_that_have_lost_nearly_all_their_slots_fit_the_size_limit() {
    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    for first in (0..2_000).step_by(20) {
        let contracts = || (first..first + 20).map(key);
        commit(&mut store, contracts().map(|it| change(it, (0..20).map(key), &[1; 32])));
        commit(&mut store, contracts().map(|it| change(it, (1..20).map(key), &[])));
    }
    while store.maintain().unwrap() {}
    let limit_bytes = store.reader().disk_use().unwrap().limit_bytes;
    assert!(disk.used_bytes() <= limit_bytes, "the folder has passed its size limit");
}

#[test]
fn trees_whose_keys_share_long_prefixes_fit_the_size_limit() {
    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    // At each of five depths, fifteen lone slots lie beside the path to all the others.
    let lone = |at: u8| {
        let mut key = B256::ZERO;
        let (depth, nibble) = (usize::from(at / 15), at % 15 + 1);
        key[depth / 2] = if depth % 2 == 0 { nibble << 4 } else { nibble };
        key
    };
    let deep = |at| B256::from(U256::from_be_bytes(key(at).0) >> 20);
    for contract in 0..CONTRACTS {
        commit(
            &mut store,
            [change(key(contract), (0..75).map(lone).chain((0..250).map(deep)), &[1])],
        );
    }
    while store.maintain().unwrap() {}
    let limit_bytes = store.reader().disk_use().unwrap().limit_bytes;
    assert!(disk.used_bytes() <= limit_bytes, "the folder has passed its size limit");
}

/// The pages have their real size. The slack is to the state as 128 MiB are to 10 GB.
#[test]
fn trees_that_are_just_too_large_to_merge_keep_within_the_size_limit_under_small_blocks() {
    const TREES: u64 = 500;
    let options = Options { file_bytes: 16_000, slack_bytes: 100_000, ..Options::default() };
    let disk = SimFs::default();
    let mut store = disk.open_store(options.clone()).unwrap();
    // Each tree is split, and then shrinks to sixteen pages of 1.1 kB.
    for tree in (0..TREES).map(key) {
        commit(&mut store, [change(tree, (0..1_000).map(key), &[1])]);
        commit(&mut store, [change(tree, (480..1_000).map(key), &[])]);
    }
    while store.maintain().unwrap() {}
    let limit_bytes = store.reader().disk_use().unwrap().limit_bytes;
    assert!(disk.used_bytes() <= limit_bytes, "it is too large before the first small block");

    for round in 0..1_000 {
        let trees = (0..20).map(|at| key((round * 20 + at) % TREES));
        commit(&mut store, trees.map(|tree| change(tree, [key(round % 480)], &[2])));
        let mut has_more = true;
        while has_more {
            assert!(disk.used_bytes() <= limit_bytes, "the folder has passed its size limit");
            has_more = store.maintain().unwrap();
        }
    }
}

/// A store with `trees` that have each had `grown` slots, and have `kept` of them left.
fn shrunken_trees(options: Options, trees: u64, grown: u64, kept: u64) -> (SimFs, Store) {
    let disk = SimFs::default();
    let mut store = disk.open_store(options).unwrap();
    for some in Vec::from_iter((0..trees).map(key)).chunks(1_000 / grown as usize) {
        commit(&mut store, some.iter().map(|tree| change(*tree, (0..grown).map(key), &[1])));
        commit(&mut store, some.iter().map(|tree| change(*tree, (kept..grown).map(key), &[])));
    }
    while store.maintain().unwrap() {}
    (disk, store)
}

/// Changes each of `trees` in `rounds` of its slots, and checks the size of the folder at every step.
fn change_within_limit(disk: &SimFs, store: &mut Store, trees: u64, rounds: u64) {
    let limit_bytes = store.reader().disk_use().unwrap().limit_bytes;
    for round in 0..rounds {
        for some in Vec::from_iter((0..trees).map(key)).chunks(20) {
            commit(store, some.iter().map(|tree| change(*tree, [key(round)], &[2])));
            let mut has_more = true;
            while has_more {
                assert!(disk.used_bytes() <= limit_bytes, "the folder has passed its size limit");
                has_more = store.maintain().unwrap();
            }
        }
    }
    store.audit(|_| {}).unwrap();
}

#[test]
fn trees_of_any_size_keep_within_the_size_limit_under_small_blocks() {
    // Sixteen pages of the least size, and a lone page with many hashes.
    [(250, 1_000, 705), (2_000, 200, 92)].into_par_iter().for_each(|(trees, grown, kept)| {
        let options = Options { file_bytes: 16_000, slack_bytes: 100_000, ..Options::default() };
        let (disk, mut store) = shrunken_trees(options, trees, grown, kept);
        change_within_limit(&disk, &mut store, trees, 8);
    });
}

#[test]
fn pages_that_were_written_too_small_are_merged_when_they_change() {
    let smaller = Options { page_bytes: 16 << 10, ..Options::default() };
    let (disk, store) = shrunken_trees(smaller, 50, 1_000, 500);
    store.close().unwrap();
    let mut store = disk.open_store(Options::default()).unwrap();
    commit(&mut store, (0..50).map(|tree| change(key(tree), [key(0)], &[2])));
    // A tree that had stayed as it was would have a delta of over 100 bytes.
    assert!(store.reader().sizes().unwrap().deltas < 50 * 100);
    store.audit(|_| {}).unwrap();
}

#[test]
fn a_block_of_many_pieces_is_kept_only_if_all_of_them_fit_the_size_limit() {
    let options = Options { page_bytes: 4_000, write_bytes: 14_000, ..options() };
    let mut kept_blocks = 0;
    for slots in (200..2_000).step_by(100) {
        let (disk, mut store) = shrunken_trees(options.clone(), 1, 10, 5);
        let adding = [change(key(1), (0..slots).map(key), &[1])];
        let (_, mut roomy) = shrunken_trees(Options::default(), 1, 10, 5);
        commit(&mut roomy, adding.clone());
        let blocks = [Block { accounts: adding.to_vec(), codes: Vec::new() }];
        let bytes = slots as usize * 34;
        let header = next_header(&store, roomy.root());
        let (applied, disks) = disk.record(|| submit(&mut store, &blocks, header).unwrap());
        if matches!(applied, Applied::Checked) {
            kept_blocks += 1;
            let most_bytes = disks.iter().map(SimFs::used_bytes).max().unwrap();
            let limit_bytes = options.disk_limit_bytes(store.stored_bytes());
            assert!(most_bytes + bytes as u64 <= limit_bytes, "with {slots} slots");
        }
    }
    assert!(kept_blocks > 0);
}

//! The syncs and checks that matter only in states which the script of `crashes.rs` does not reach.

use std::path::Path;

use alloy_primitives::{B256, U256};
use larkspur_chain::{Block, Header};
use larkspur_simfs::SimFs;
use larkspur_store::{Error, NextBlock, Options, Store};
use larkspur_trie::{EMPTY_CODE, Proven, Span, Tree};

use crate::crashes::{CRASHES, crashed, is_log, without_unsynced};
use crate::harms::assert_repair_can_be_interrupted;
use crate::layout::next_header;
use crate::recovery::flip_in;
use crate::world::{self, Summary, World, open_checked, options};

#[test]
fn closing_makes_even_a_small_write_durable() {
    let disk = SimFs::default();
    let mut store = disk.open_store(options()).unwrap();
    assert!(!store.write(&Proven::from_codes(vec![[1].into()])).unwrap().durable);
    let written = Summary::of(&store);
    store.close().unwrap();
    assert_eq!(Summary::of(&open_checked(&without_unsynced(&disk)).unwrap()), written);
}

#[test]
fn no_file_is_removed_before_the_write_that_emptied_it_is_durable() {
    let (mut world, disk) = (World::sized(0, 3, 0), SimFs::default());
    let giant = world.large_block(1_500, 0, 0).accounts[0].key;
    let source = world.import(&SimFs::default(), options());
    let mut store = disk.open_store(options()).unwrap();
    store.write(&world.range(&source, Tree::Accounts, Span::ALL, usize::MAX)).unwrap();
    let next_gap =
        |store: &Store| store.debts().find_map(|(_, it)| it.gaps.spans().first().copied());
    while let Some(gap) = next_gap(&store) {
        store.write(&world.range(&source, Tree::Storage(giant), gap, 250)).unwrap();
    }
    store.close().unwrap();

    world.set(&[(giant, None)], &[]);
    let source = world.import(&SimFs::default(), options());
    let (mut store, files) = (disk.open_store(options()).unwrap(), disk.files().len());
    let deletion = world.range(&source, Tree::Accounts, Span::ALL, usize::MAX);
    let (_, moments) = disk.record(|| store.write(&deletion).unwrap());
    assert!(disk.files().len() < files, "no file was removed");
    for (at, moment) in moments.iter().chain([&disk]).enumerate() {
        for way in 0..CRASHES.len() {
            world::assert_consistent(&open_checked(&crashed(moment, way, at)).unwrap());
        }
    }
}

#[test]
fn no_step_of_a_long_compaction_leaves_anything_unsynced() {
    let (mut world, disk) = (World::sized(0, 3, 0), SimFs::default());
    world.large_block(8_000, 0, 0);
    let mut store = world.import(&disk, Options { retained_roots: 1, ..options() });
    let block = world.large_block(0, 0, 0xa0);
    world.commit(&mut store, block).unwrap();
    while store.maintain().unwrap() {
        assert!(disk.files().iter().all(|path| !is_log(path) || disk.is_synced(path)));
    }
    assert!(!disk.files().contains(&"/state/00000001.log".into()), "nothing was compacted");
}

/// The repair moves the page that is left up to the root of its tree. From then on the index names
/// no bad record, and yet the account has no debt until the repair has ended.
#[test]
fn a_repair_that_has_dropped_one_of_the_two_pages_of_a_tree_can_be_interrupted() {
    let disk = SimFs::default();
    let mut store = disk.open_store(Options { file_bytes: 100, ..options() }).unwrap();
    let mut import = store.import();
    for first_byte in (0x10..0x17).chain(0x20..0x27) {
        import.slot(B256::ZERO, B256::repeat_byte(first_byte), &[!first_byte; 32]).unwrap();
    }
    import.account(B256::ZERO, 0, U256::ZERO, EMPTY_CODE).unwrap();
    import.finish().unwrap();
    drop(store);
    flip_in(&disk, &[!0x10; 32]);
    assert_repair_can_be_interrupted("one of two pages", &disk);
}

#[test]
fn a_bad_header_in_both_copies_of_the_index_log_is_reported() {
    let disk = SimFs::default();
    drop(disk.open_store(options()).unwrap());
    disk.index_log_files()[0].iter().for_each(|path| disk.flip_bit(path, 33));
    assert!(matches!(disk.open_store(options()), Err(Error::Damaged(_))));
}

/// An opening leaves out a last file that has no header, and need not be the one to replace it.
#[test]
fn an_opening_syncs_the_last_file_of_the_log_though_one_without_a_header_comes_after_it() {
    let disk = SimFs::default();
    drop(disk.open_store(options()).unwrap());
    for path in ["/state/00000002.log", "/state/00000003.log"] {
        disk.replace(Path::new(path), Some(Vec::new()));
    }
    let mut store = disk.open_store(options()).unwrap();
    assert!(!store.write(&Proven::from_codes(vec![[1].into()])).unwrap().durable);

    let killed = disk.copy();
    let found = Summary::of(&killed.open_store(options()).unwrap());
    assert_eq!(Summary::of(&open_checked(&without_unsynced(&killed)).unwrap()), found);
}

#[test]
fn the_next_block_of_a_download_outlasts_a_power_cut_until_the_store_has_a_new_base() {
    let handover =
        Header { number: 4, epoch: 1, next_validators: B256::repeat_byte(1), ..Header::default() };
    let next_block = NextBlock::after(&handover);
    assert_eq!(next_block, NextBlock { number: 5, epoch: 2 });
    for is_replayed in [false, true] {
        let disk = SimFs::default();
        let durable = || without_unsynced(&disk).open_store(options()).unwrap().next_block();
        let mut store = disk.open_store(options()).unwrap();
        store.roll_forward(&[Block::default()], next_block).unwrap();
        assert_eq!(durable(), Some(next_block));

        let header = next_header(&store, store.root());
        if is_replayed {
            crate::world::apply(&mut store, &[Block::default()], header).unwrap();
        } else {
            store.declare(header).unwrap();
        }
        assert_eq!(durable(), None);
    }
}

#[test]
fn an_opening_says_how_many_bytes_of_a_torn_write_it_left_out() {
    let disk = SimFs::default();
    let path = Path::new("/state/00000001.log");
    drop(disk.open_store(options()).unwrap());
    disk.replace(path, Some([disk.read(path), vec![7; 100]].concat()));
    let mut store = disk.open_store(options()).unwrap();
    assert_eq!(store.torn_bytes(), 100);

    // The log goes on in the next file, and those bytes are never taken for damage.
    store.write(&Proven::from_codes(vec![[1].into()])).unwrap();
    store.close().unwrap();
    assert_eq!(disk.open_store(options()).unwrap().torn_bytes(), 0);
}

#[test]
fn a_last_file_that_ends_with_a_commit_but_before_the_mark_is_reported() {
    let disk = SimFs::default();
    let path = Path::new("/state/00000001.log");
    let mut store = disk.open_store(options()).unwrap();
    let earlier = disk.read(path);
    store.write(&Proven::from_codes(vec![[1].into()])).unwrap();
    store.close().unwrap();
    disk.replace(path, Some(earlier));
    assert!(matches!(disk.open_store(options()), Err(Error::Damaged(_))));
}

#[test]
fn what_a_heal_wrote_before_a_restart_counts_toward_giving_up_the_held_root() {
    let options = Options { heal_bytes: 5_000, ..options() };
    let disk = SimFs::default();
    drop(World::sized(0, 3, 0).import(&disk, options.clone()));
    for (byte, is_held) in [(1, true), (2, false)] {
        let mut store = disk.open_store(options.clone()).unwrap();
        store.write(&Proven::from_codes(vec![vec![byte; 3_000].into()])).unwrap();
        assert_eq!(store.reader().latest().is_some(), is_held);
    }
}

/// No later commit is there to show that one is missing.
#[test]
fn the_loss_of_the_last_file_with_a_write_is_reported_though_an_empty_one_follows_it() {
    let disk = SimFs::default();
    World::sized(0, 60, 200).import(&disk, options()).close().unwrap();
    let mut store = disk.open_store(options()).unwrap();
    store.write(&Proven::from_codes(vec![vec![1; 3_000].into()])).unwrap();
    store.close().unwrap();
    disk.replace(&disk.files().into_iter().filter(|it| is_log(it)).nth_back(1).unwrap(), None);
    assert!(matches!(disk.open_store(options()), Err(Error::Damaged(_))));
}

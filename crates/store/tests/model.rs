//! The store against a plain model of the state, under random ranges, heals, blocks and restarts.

mod world;

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::path::Path;

use larkspur_store::{Error, Options, Rocks, Store};
use larkspur_trie::{Span, Tree};
use rand::Rng;
use world::World;

fn options() -> Options {
    Options { network: 1, retained_roots: 6, page_bytes: 600, fold_after: 4, ..Options::default() }
}

#[test]
fn every_held_root_reads_as_the_model_does_while_blocks_fold_and_the_store_reopens() {
    for seed in 0..6 {
        let (mut world, dir) = (World::new(seed), tempfile::tempdir().unwrap());
        let mut store = world.import(dir.path(), options());
        let mut states = vec![world.state.clone()];
        for _ in 0..24 {
            let blocks: Vec<_> = (0..world.rng.random_range(1..3)).map(|_| world.block()).collect();
            let prepared = store.prepare(&blocks).unwrap();
            assert_eq!(prepared.root(), world.state.root());
            store.commit(prepared, world.header()).unwrap();
            states.push(world.state.clone());
            if world.rng.random_ratio(1, 8) {
                drop(store);
                store = Store::open(dir.path(), options()).unwrap();
            }
            let held = store.reader().held();
            for (header, state) in held.iter().rev().zip(states.iter().rev()) {
                state.assert_read_by(&store.reader().at(&header.root).unwrap());
            }
            store.audit(|_| {}).unwrap();
        }
    }
}

#[test]
fn ranges_and_blocks_from_many_roots_in_any_order_leave_a_tree_that_is_the_hash_of_its_leaves() {
    for seed in 0..12 {
        let mut world = World::new(seed);
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let mut source = world.import(dirs[0].path(), options());
        let mut store = Store::open(dirs[1].path(), options()).unwrap();
        for step in 0..120 {
            if step % 10 == 9 {
                let blocks = [world.block()];
                source.commit(source.prepare(&blocks).unwrap(), world.header()).unwrap();
                if world.rng.random() {
                    store.roll_forward(&blocks).unwrap();
                    world::assert_consistent(&store);
                }
            }
            let owed = store.debts().filter(|(_, debt)| debt.owes_storage()).map(|(key, _)| *key);
            let owed: Vec<_> = owed.filter(|key| world.state.accounts.contains_key(key)).collect();
            let tree = match owed.len() {
                0 => Tree::Accounts,
                _ if world.rng.random_ratio(1, 3) => Tree::Accounts,
                count => Tree::Storage(owed[world.rng.random_range(0..count)]),
            };
            let span = if world.rng.random() { world.span(tree) } else { Span::ALL };
            let most = world.rng.random_range(1..900);
            store.write(&world.range(&source, tree, span, most)).unwrap();
            world::assert_consistent(&store);
        }
        world.finish(&source, &mut store);
        store.declare(world.header()).unwrap();
        world.state.assert_read_by(&store.reader().latest().unwrap().1);
        store.audit(|_| {}).unwrap();
    }
}

#[test]
fn the_blocks_since_its_base_make_a_half_healed_store_whole_across_restarts() {
    for seed in 0..12 {
        let (mut world, dirs) = (World::new(seed), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        // With the smaller log, the heal makes the store give up the root that it holds.
        let options = Options { fold_bytes: [4 << 10, 96 << 20][seed as usize % 2], ..options() };
        let mut source = world.import(dirs[0].path(), options.clone());
        let mut store = world.import(dirs[1].path(), options.clone());
        let (mut base, mut missed) = (world.header(), Vec::new());
        for _ in 0..8 {
            let blocks = [world.block()];
            source.commit(source.prepare(&blocks).unwrap(), world.header()).unwrap();
            missed.push((blocks, world.header()));
            let owed = store.debts().map(|(key, _)| *key);
            let owed = owed.filter(|key| world.state.accounts.contains_key(key)).step_by(2);
            for tree in Vec::from_iter(owed.map(Tree::Storage).chain([Tree::Accounts])) {
                let span = world.span(tree);
                store.write(&world.range(&source, tree, span, usize::MAX)).unwrap();
            }
        }
        for (blocks, header) in missed {
            drop(store);
            store = Store::open(dirs[1].path(), options.clone()).unwrap();
            assert_eq!(store.base(), Some(base));
            store.replay(&blocks, header.clone()).unwrap();
            world::assert_consistent(&store);
            base = header;
        }
        store.declare(base).unwrap();
        world.state.assert_read_by(&store.reader().latest().unwrap().1);
    }
}

#[test]
fn a_change_that_is_divided_among_subtrees_and_threads_gives_the_same_root() {
    let (mut world, dir) = (World::new(0), tempfile::tempdir().unwrap());
    let mut store = world.import(dir.path(), options());
    // Growth, then changes all over, then deletions that leave some subtrees small or empty.
    for (new, changed, cleared) in [(40_000, 0, 0), (300, 5_000, 0), (0, 500, 0x17), (0, 500, 0xf8)]
    {
        let block = world.large_block(new, changed, cleared);
        store.commit(store.prepare(&[block]).unwrap(), world.header()).unwrap();
        store.audit(|_| {}).unwrap();
    }
}

#[test]
fn a_heal_that_is_large_enough_for_all_cores_ends_at_the_same_root() {
    let (mut world, dirs) = (World::new(2), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    world.large_block(6_000, 0, 0);
    let mut store = world.import(dirs[0].path(), options());
    world.block();
    world.large_block(300, 3_000, 0x17);
    let source = world.import(dirs[1].path(), options());

    store.write(&world.heal(&source)).unwrap();
    world::assert_consistent(&store);
    store.declare(world.header()).unwrap();
    world.state.assert_read_by(&store.reader().latest().unwrap().1);
}

#[test]
fn a_heal_that_thins_out_a_giant_tree_is_not_kept_in_memory_leaf_by_leaf() {
    let (mut world, dirs) = (World::new(0), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let giant = world.large_block(40_000, 0, 0).accounts[0].key;
    let mut store = world.import(dirs[0].path(), Options { fold_bytes: 1 << 20, ..options() });
    world.state.accounts.get_mut(&giant).unwrap().1.retain(|key, _| key[31] == 0);
    let source = world.import(dirs[1].path(), options());

    // Each emptied span is small, and together they are several times what the log may take.
    assert!(!store.write(&world.heal(&source)).unwrap().durable, "it was logged");
    world::assert_consistent(&store);
    store.declare(world.header()).unwrap();
    world.state.assert_read_by(&store.reader().latest().unwrap().1);
}

type Files = BTreeMap<OsString, Vec<u8>>;

/// What harm may leave of a file: nothing, its beginning, or all of it with a bit flipped.
fn harms(name: &OsStr, bytes: &[u8]) -> Vec<Option<Vec<u8>>> {
    const PLACES: usize = 12;
    let place = |n| bytes.len().checked_sub(1 + bytes.len() * n / PLACES);
    let mut places: Vec<_> = (0..PLACES).filter_map(place).collect();
    let name = name.to_string_lossy();
    if name.starts_with("MANIFEST") || name.ends_with(".log") {
        // The type of its second record.
        places.push(7 + usize::from(u16::from_le_bytes([bytes[4], bytes[5]])) + 6);
    }
    let harm = |at: usize| {
        let mut flipped = bytes.to_vec();
        flipped[at] ^= 4;
        [Some(bytes[..at].to_vec()), Some(flipped)]
    };
    places.into_iter().flat_map(harm).chain([None]).collect()
}

/// The store in `dir` is sound, or says that it is damaged, and then what is salvaged is sound.
fn assert_sound_or_damaged(dir: &Path) {
    let opened = Store::open(dir, options());
    match opened.and_then(|store| store.reader().scrub(|| true).map(|_| store)) {
        Ok(store) if store.head().is_some() => return drop(store.audit(|_| {}).unwrap()),
        Ok(store) => return world::assert_consistent(&store),
        Err(error) => assert!(matches!(error, Error::Damaged(_)), "{error}"),
    }
    match Rocks::open(dir, options().cache_bytes) {
        Ok(damaged) => {
            let mut store = Store::open(dir.join("salvaged"), options()).unwrap();
            assert!(store.salvage(&damaged, || true).unwrap());
            world::assert_consistent(&store);
        }
        Err(error) => assert!(matches!(error, Error::Damaged(_)), "{error}"),
    }
}

#[test]
fn whichever_file_is_harmed_the_store_is_sound_or_says_that_it_is_damaged() {
    let (mut world, dir) = (World::new(1), tempfile::tempdir().unwrap());
    let mut store = world.import(dir.path(), Options { page_bytes: 2000, ..options() });
    // Two folds, and two blocks that are only in the log.
    for _ in 0..10 {
        store.commit(store.prepare(&[world.block()]).unwrap(), world.header()).unwrap();
    }
    drop(store);
    let entries = fs::read_dir(dir.path()).unwrap().map(Result::unwrap);
    let files: Files =
        entries.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect();

    for (name, bytes) in &files {
        for harmed in harms(name, bytes) {
            let dir = tempfile::tempdir().unwrap();
            let others = files.iter().filter(|(other, _)| *other != name);
            for (name, bytes) in others.chain(harmed.as_ref().map(|bytes| (name, bytes))) {
                fs::write(dir.path().join(name), bytes).unwrap();
            }
            assert_sound_or_damaged(dir.path());
        }
    }
}

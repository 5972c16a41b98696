//! The store against a plain model of the state, under random ranges, heals, blocks and restarts.

use larkspur_chain::{AccountChange, AccountState, Block};
use larkspur_simfs::{SimFs, Survives};
use larkspur_store::{Options, Sender};
use larkspur_trie::{Span, Tree};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::world::{self, World, options};

#[test]
fn every_held_root_reads_as_the_model_does_while_files_are_compacted_and_the_store_reopens() {
    for seed in 0..6 {
        let (mut world, disk) = (World::new(seed), SimFs::default());
        let mut store = world.import(&disk, options());
        let mut states = vec![world.state.clone()];
        for _ in 0..24 {
            let blocks: Vec<_> = (0..world.rng.random_range(1..3)).map(|_| world.block()).collect();
            let prepared = store.prepare(&blocks).unwrap();
            assert_eq!(prepared.root(), world.state.root());
            store.commit(prepared, world.header()).unwrap();
            states.push(world.state.clone());
            if world.rng.random_ratio(1, 8) {
                drop(store);
                disk.cut_power(Survives::None, &mut StdRng::seed_from_u64(0));
                store = disk.open_store(options()).unwrap();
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
        let disks = [(); 2].map(|()| SimFs::default());
        let mut source = world.import(&disks[0], options());
        let mut store = disks[1].open_store(options()).unwrap();
        for step in 0..120 {
            if step % 10 == 9 {
                let blocks = [world.block()];
                source.commit(source.prepare(&blocks).unwrap(), world.header()).unwrap();
                if world.rng.random() {
                    store.roll_forward(&blocks, Default::default()).unwrap();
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
        let (mut world, disks) = (World::new(seed), [(); 2].map(|()| SimFs::default()));
        // With the smaller limit, the heal makes the store give up the root that it holds.
        let options = Options { heal_bytes: [4 << 10, 96 << 20][seed as usize % 2], ..options() };
        let mut source = world.import(&disks[0], options.clone());
        let mut store = world.import(&disks[1], options.clone());
        let (base, mut tip, mut missed) = (world.header(), world.header(), Vec::new());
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
            disks[1].cut_power(Survives::None, &mut StdRng::seed_from_u64(0));
            store = disks[1].open_store(options.clone()).unwrap();
            assert!(store.base().as_ref() == Some(&base) || store.head().as_ref() == Some(&tip));
            assert_eq!(store.tip(), Some(tip));
            store.apply(&[(header.clone(), blocks[0].encode())], Sender::Peer).unwrap();
            world::assert_consistent(&store);
            tip = header;
        }
        assert_eq!(store.head(), Some(tip));
        world.state.assert_read_by(&store.reader().latest().unwrap().1);
    }
}

#[test]
fn a_change_that_is_divided_among_subtrees_and_threads_gives_the_same_root() {
    let (mut world, disk) = (World::new(0), SimFs::default());
    let mut store = world.import(&disk, options());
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
    let (mut world, disks) = (World::new(2), [(); 2].map(|()| SimFs::default()));
    world.large_block(6_000, 0, 0);
    let mut store = world.import(&disks[0], options());
    world.block();
    world.large_block(300, 3_000, 0x17);
    let source = world.import(&disks[1], options());

    store.write(&world.heal(&source, &store)).unwrap();
    world::assert_consistent(&store);
    store.declare(world.header()).unwrap();
    world.state.assert_read_by(&store.reader().latest().unwrap().1);
}

#[test]
fn a_heal_keeps_the_held_roots_unless_that_takes_more_memory_than_it_may() {
    for (heal_bytes, keeps_roots) in [(1 << 14, false), (1 << 20, true)] {
        let (mut world, disks) = (World::new(0), [(); 2].map(|()| SimFs::default()));
        let giant = world.large_block(40_000, 0, 0).accounts[0].key;
        let mut store = world.import(&disks[0], Options { heal_bytes, ..options() });
        let before = world.state.clone();
        world.state.accounts.get_mut(&giant).unwrap().1.retain(|key, _| key[31] == 0);
        let source = world.import(&disks[1], options());

        // The slots that it deletes are larger than either limit, but whole pages are only let go.
        store.write(&world.heal(&source, &store)).unwrap();
        assert_eq!(store.reader().latest().is_some(), keeps_roots);
        store.reader().latest().inspect(|(_, view)| before.assert_read_by(view));
        world::assert_consistent(&store);
        store.declare(world.header()).unwrap();
        world.state.assert_read_by(&store.reader().latest().unwrap().1);
    }
}

#[test]
fn a_heal_of_many_small_writes_gives_the_held_roots_up_before_it_takes_more_memory_than_it_may() {
    let (world, disk) = (World::new(0), SimFs::default());
    let options = Options { history_bytes: 0, heal_bytes: 200_000, ..options() };
    let mut store = world.import(&disk, options);
    let key = *world.state.accounts.keys().next().unwrap();
    let state = world.state.accounts[&key].0;
    for nonce in 0..40 {
        let state = Some(AccountState { nonce, ..state });
        let accounts = vec![AccountChange { key, state, ..AccountChange::default() }];
        store.roll_forward(&[Block { accounts, codes: Vec::new() }], Default::default()).unwrap();
        assert!(nonce > 10 || store.reader().latest().is_some());
    }
    assert!(store.reader().latest().is_none());
}

#[test]
fn large_blocks_cost_the_oldest_roots_and_not_more_memory_and_small_ones_win_the_window_back() {
    let (mut world, disk) = (World::new(0), SimFs::default());
    world.large_block(3_000, 0, 0);
    let mut store = world.import(&disk, Options { history_bytes: 500_000, ..options() });
    let (reader, window) = (store.reader(), options().retained_roots as usize);
    let mut states = Vec::new();
    for _ in 0..window {
        let block = world.large_block(0, 3_000, 0);
        world.commit(&mut store, block).unwrap();
        states.push(world.state.clone());
    }
    let held = reader.held().len();
    assert!((2..window).contains(&held) && held + reader.roots_given_up() == window, "{held}");
    assert_eq!(reader.held_numbers().unwrap().count(), held);
    let (refused, kept) = states.split_at(window - held);
    assert!(refused.iter().all(|state| reader.at(&state.root()).is_none()));
    kept.iter().for_each(|state| state.assert_read_by(&reader.at(&state.root()).unwrap()));

    for _ in 0..window {
        let block = world.large_block(1, 0, 0);
        world.commit(&mut store, block).unwrap();
    }
    assert_eq!((reader.held().len(), reader.roots_given_up()), (window, 0));
}

//! Damage to a heal costs a validator's store no sound page, nor the root under a heal that has not ended.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_chain::{Block, Header, TrustedHeader};
use larkspur_simfs::{SectorHarm, SimFs};
use larkspur_store::{Options, SavedBlock, Store, Submitted};
use larkspur_trie::{Span, Tree};
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed};
use crate::validator::{
    Validator, assert_has_cut_nothing_off, code, deploy, options, recover, rot, sectors_since,
    signed,
};
use crate::world::{self, World, in_case, sweep_seeds};

/// One that has confirmed a block, and the state of a network that has changed every page since.
fn before_a_heal(seed: u64, options: Options) -> (Validator, Vec<PathBuf>, World, Store) {
    let mut world = World::sized(seed, 60, 0);
    world.large_block(1_000, 0, 0);
    let mut validator = Validator::new(world, options.clone());
    validator.confirm(|world| world.large_block(10, 0, 0));
    let (validator, earlier) = validator.restart();
    let mut later = validator.world.clone();
    later.large_block(500, 1_000, 0);
    later.large_block(0, 0, 0x20);
    let peer = later.import(&SimFs::default(), options);
    (validator, earlier, later, peer)
}

/// The same once it has healed, with the state that it has healed to.
fn after_a_heal(seed: u64) -> (Validator, Vec<PathBuf>, World) {
    let (mut validator, earlier, later, peer) = before_a_heal(seed, options());
    let healed = signed(*later.header());
    later.finish(&peer, &mut validator.store);
    validator.store.declare(healed).unwrap();
    validator.store.save_applied(&[]).unwrap();
    (validator, earlier, later)
}

#[test]
fn a_heal_whose_last_manifest_is_lost_twice_is_rolled_back() {
    for seed in sweep_seeds() {
        let (validator, _, later) = after_a_heal(seed);
        let disk = validator.disk.copy();
        for path in disk.index_log_files().pop().unwrap() {
            disk.flip_bit(&path, disk.size(&path) - 1);
        }
        let store = recover(&disk, &options(), None);
        validator.assert_has_confirmed_root(&store);
        assert_eq!(store.lost_base(), Some(signed(*later.header())), "its floor has fallen");
    }
}

fn assert_has_root(store: &Store, healed: &TrustedHeader) {
    assert_eq!(store.audit(|_| {}).unwrap().header, *healed);
}

/// No sector since the `earlier` files costs the `healed` root while it has its parity. Without that, `check` is shown
/// the store, and the root comes back with the sector.
fn assert_outlasts_each_sector(
    validator: &Validator,
    earlier: &[PathBuf],
    healed: &TrustedHeader,
    check: impl Fn(&SimFs) + Sync,
) {
    let harm = |disk: &SimFs, path: &Path, at| disk.harm_sector(path, at, SectorHarm::Unreadable);
    validator.sweep_with(earlier, harm, |store, _| assert_has_root(store, healed));
    validator.sweep_disks(earlier, |store, disk| {
        assert_has_cut_nothing_off(store, healed);
        check(disk);
        let back = disk.copy();
        back.files().iter().for_each(|path| back.make_unreadable(path, 0..0));
        assert_has_root(&recover(&back, &validator.options, None), healed);
    });
}

/// The heal has changed over half of these slots, and one sector costs under a quarter.
fn assert_has_healed_slots(store: &Store, later: &World) {
    let giant = Tree::Storage(B256::repeat_byte(7));
    let kept = world::read(&store.reader().working(), giant);
    let all = later.state.leaves(giant);
    let all = BTreeSet::from_iter(all.iter());
    let sound = kept.iter().filter(|leaf| all.contains(leaf));
    assert!(sound.count() > all.len() * 3 / 4, "it has cut off sound pages");
}

#[test]
fn no_sector_of_a_heal_that_has_just_ended_costs_its_root_for_good_or_any_sound_page() {
    for seed in sweep_seeds() {
        let (validator, earlier, later) = after_a_heal(seed);
        let accounts = later.range(&validator.store, Tree::Accounts, Span::ALL, usize::MAX);
        assert_outlasts_each_sector(&validator, &earlier, &signed(*later.header()), |disk| {
            // The slots are hidden while their account is lost.
            let mut store = disk.copy().open_store(options()).unwrap();
            store.write(&accounts).unwrap();
            assert_has_healed_slots(&store, &later);
        });
    }
}

#[test]
fn no_sector_of_a_heal_costs_its_root_for_good_in_a_store_whose_first_files_are_gone() {
    let small_files = Options { file_bytes: 100_000, retained_roots: 2, ..options() };
    let mut validator = Validator::new(World::sized(0, 100, 400), small_files);
    while validator.disk.files().contains(&"/state/00000001.log".into()) {
        validator.confirm(World::block);
    }
    validator.options = Options { file_bytes: 16 << 20, ..options() };
    let (mut validator, earlier) = validator.restart();
    let mut later = validator.world.clone();
    later.block();
    later.large_block(500, 0, 0);
    let healed = signed(*later.header());
    later.finish(&later.import(&SimFs::default(), options()), &mut validator.store);
    validator.store.declare(healed.clone()).unwrap();
    validator.store.save_applied(&[]).unwrap();
    assert_outlasts_each_sector(&validator, &earlier, &healed, |_| {});
}

/// The disk of one that has healed and has a bad sector in the middle of that heal.
/// Also its confirmed state, and the healed one with a peer that has it.
fn with_a_damaged_heal() -> (SimFs, Validator, World, Store) {
    let (mut validator, earlier, later, peer) = before_a_heal(0, options());
    later.finish(&peer, &mut validator.store);
    validator.store.declare(signed(*later.header())).unwrap();
    validator.store.save_applied(&[]).unwrap();
    let disk = validator.disk.copy();
    let sectors = sectors_since(&disk, &earlier);
    let (path, at) = &sectors[sectors.len() / 2];
    disk.make_unreadable(path, at.clone());
    (disk, validator, later, peer)
}

#[test]
fn either_a_peer_or_the_sector_leads_on_from_a_damaged_heal_wherever_its_repair_crashes() {
    let (disk, _, later, peer) = with_a_damaged_heal();
    let healed = signed(*later.header());
    let (_, moments) = disk.record(|| disk.repair_store(options()).unwrap());
    moments.par_iter().chain([&disk]).enumerate().for_each(|(at, moment)| {
        in_case(at, || {
            let disk = crashed(moment, at % CRASHES.len(), at);
            let mut store = recover(&disk, &options(), None);
            assert_has_cut_nothing_off(&store, &healed);
            while store.maintain().unwrap() {}
            assert_has_healed_slots(&store, &later);

            let alone = disk.copy();
            later.finish(&peer, &mut store);
            drop(store);
            assert_has_root(&recover(&disk, &options(), None), &healed);

            alone.files().iter().for_each(|path| alone.make_unreadable(path, 0..0));
            assert_has_root(&recover(&alone, &options(), None), &healed);
        });
    });
}

#[test]
fn a_store_that_has_a_floor_and_no_blocks_cuts_nothing_off() {
    let mut world = World::sized(0, 60, 0);
    world.large_block(1_000, 0, 0);
    let (mut validator, earlier) = Validator::new(world, options()).restart();
    let confirmed = Submitted { header: validator.head.clone(), block: Bytes::new() };
    validator.store.save_submitted(&confirmed).unwrap();
    for _ in 0..2 {
        validator.apply(|world| world.large_block(500, 0, 0));
        validator.store.save_applied(&[]).unwrap();
    }
    let went_back_to = |disk: SimFs| disk.repair_store(options()).unwrap().went_back_to;
    assert_eq!(went_back_to(validator.without_its_end()), None);
    sectors_since(&validator.disk, &earlier).into_par_iter().for_each(|(path, at)| {
        let disk = validator.disk.copy();
        disk.make_unreadable(&path, at);
        assert_eq!(went_back_to(disk), None);
    });
}

#[test]
fn nor_does_one_whose_saved_block_does_not_give_its_root() {
    let (mut validator, earlier, later, peer) = before_a_heal(0, options());
    let block = Block::default().encode();
    let (number, parent) = (validator.head.number + 1, validator.head.hash());
    let healed = signed(Header { number, parent, ..*later.header() }.with_block(&block));
    validator.store.save_applied(&[SavedBlock::of(&(healed.clone(), block))]).unwrap();
    later.finish(&peer, &mut validator.store);
    validator.store.declare(healed.clone()).unwrap();
    let sectors = sectors_since(&validator.disk, &earlier);
    sectors[..sectors.len() / 2].par_iter().for_each(|(path, at)| {
        let disk = validator.disk.copy();
        disk.make_unreadable(path, at.clone());
        assert_has_cut_nothing_off(&recover(&disk, &options(), None), &healed);
    });
}

#[test]
fn no_sector_costs_a_base_that_has_just_been_pinned() {
    for seed in sweep_seeds() {
        let options = Options { heal_bytes: 0, slack_bytes: 1 << 20, ..options() };
        let (mut validator, earlier, later, peer) = before_a_heal(seed, options.clone());
        let (_, moments) = validator.disk.record(|| later.finish(&peer, &mut validator.store));
        let pinned = Vec::from_iter(
            moments
                .into_iter()
                .filter(|disk| {
                    let store = disk.copy().open_store(options.clone()).unwrap();
                    store.position().is_pinned()
                })
                .take(8),
        );
        assert!(!pinned.is_empty());
        for disk in pinned {
            validator.disk = disk;
            validator.sweep(&earlier, |store| {
                assert!(store.has_base() && store.base().as_ref() == Some(&validator.head));
            });
        }
    }
}

#[test]
fn the_loss_of_a_copy_of_the_index_is_no_loss_of_records_to_a_store_that_has_given_up_its_base() {
    let (Validator { mut store, disk, .. }, _, later, peer) = before_a_heal(0, world::options());
    store.write(&later.range(&peer, Tree::Accounts, Span::ALL, usize::MAX)).unwrap();
    let giant = Tree::Storage(B256::repeat_byte(7));
    store.write(&later.range(&peer, giant, Span::ALL, 1_000)).unwrap();
    store.reclaim().unwrap();
    drop(store);
    crate::index_log::lose_copy(&disk, "a");
    disk.repair_store(world::options()).unwrap();
    let store = disk.open_store(world::options()).unwrap();
    assert!(!store.has_base() && !store.has_lost_records());
}

#[test]
fn code_that_only_a_lost_page_of_a_heal_names_stays_when_the_root_under_that_is_given_up() {
    let mut validator = Validator::new(World::sized(0, 60, 0), options());
    // With smaller files, a collection is due for this one.
    validator.confirm(|world| world.set(&[], &[code(1)]));
    let mut later = validator.world.clone();
    deploy(&mut later, &code(0), 1);
    later.codes.push(code(0));
    later.large_block(100, 0, 0);
    later.finish(&later.import(&SimFs::default(), options()), &mut validator.store);
    validator.store.declare(signed(*later.header())).unwrap();
    validator.store.save_applied(&[]).unwrap();
    let disk = validator.disk.copy();
    rot(&disk, &keccak256(0u32.to_be_bytes())[16..]);

    let mut store = recover(&disk, &Options { file_bytes: 8_000, ..options() }, None);
    assert!(store.position().is_pinned());
    store.reclaim().unwrap();
    let has_code = |store: &Store| store.reader().code(&keccak256(code(0))).unwrap().is_some();
    assert!(!store.has_base() && has_code(&store));
    while store.maintain().unwrap() {}
    assert!(has_code(&store), "live code has gone");
}

#[test]
fn a_stop_that_ends_the_compaction_of_a_full_disk_does_not_cost_a_kept_checkpoint() {
    let (disk, _, later, _) = with_a_damaged_heal();
    let options = Options { give_up_root: Some(later.header().number), ..options() };
    let mut store = recover(&disk, &options, None);
    assert!(store.position().is_pinned());
    disk.set_capacity(Some(disk.used_bytes() + 100_000));
    store.recover_room(|| false).unwrap();
    assert!(store.position().is_pinned(), "it has not tried what compaction would free");
    store.recover_room(|| true).unwrap();
    assert!(!store.position().is_pinned());
}

//! Whichever sector of its last writes goes bad, a validator's store gets its confirmed root back from its own
//! disk, whether it was running or not.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::{AccountState, Block, Header, Signature, SignedHeader, TrustedHeader};
use larkspur_simfs::{Errno, SimFs};
use larkspur_store::{Applied, Error, Options, Position, SavedBlock, Sender, Store, Submitted};
use larkspur_trie::{Account, Span, Tree};
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed, is_log};
use crate::world::{self, World, in_case, sweep_seeds};

/// Nothing is compacted here, so all that a write replaces stays on the disk.
fn options() -> Options {
    Options { page_bytes: 4_096, file_bytes: 1 << 20, ..world::options() }
}

/// A store that confirms the blocks of a world.
struct Validator {
    world: World,
    disk: SimFs,
    options: Options,
    store: Store,
    head: TrustedHeader,
}

/// The store checks no signatures.
fn signed(header: Header) -> TrustedHeader {
    let signatures = vec![Signature::ZERO];
    trusted(SignedHeader { header, signatures, next_validators: Vec::new() })
}

fn trusted(signed: SignedHeader) -> TrustedHeader {
    let hash = signed.header.hash();
    TrustedHeader::of_own_disk(signed, hash)
}

impl Validator {
    fn new(world: World, options: Options) -> Self {
        let disk = SimFs::default();
        let mut store = world.import(&disk, options.clone());
        let head = signed(*world.header());
        store.declare(head.clone()).unwrap();
        Self { world, disk, options, store, head }
    }

    /// Opens the store again, so that its next writes are in files of their own. Returns the files so far.
    fn restart(self) -> (Self, Vec<PathBuf>) {
        drop(self.store);
        let files = self.disk.files();
        (Self { store: self.disk.open_store(self.options.clone()).unwrap(), ..self }, files)
    }

    fn apply(&mut self, make: impl FnOnce(&mut World) -> Block) -> Bytes {
        let block = make(&mut self.world).encode();
        let header = Header { parent: self.head.hash(), ..*self.world.header() };
        self.head = signed(header.with_block(&block));
        let applied = self.store.apply(&[(self.head.clone(), block.clone())], Sender::Validator);
        assert!(matches!(applied, Ok(Applied::Checked)), "{applied:?}");
        block
    }

    fn confirm(&mut self, make: impl FnOnce(&mut World) -> Block) {
        let block = self.apply(make);
        self.store.save_submitted(&Submitted { header: self.head.clone(), block }).unwrap();
    }

    /// A copy of its disk on which the last commits, and some pages before them, cannot be read.
    fn without_its_end(&self) -> SimFs {
        let disk = self.disk.copy();
        let last = disk.files().into_iter().filter(|path| is_log(path)).max().unwrap();
        disk.make_unreadable(&last, disk.size(&last) - 8_192..disk.size(&last));
        disk
    }

    /// Zeroes each sector of the log's files but for the `earlier` ones, and shows `check` the recovered store.
    fn sweep(&self, earlier: &[PathBuf], check: impl Fn(&Store) + Sync) {
        self.sweep_disks(earlier, |store, _| check(store));
    }

    fn sweep_disks(&self, earlier: &[PathBuf], check: impl Fn(&Store, &SimFs) + Sync) {
        let sectors = sectors_since(&self.disk, earlier);
        assert!(!sectors.is_empty());
        sectors.par_iter().for_each(|(path, at)| {
            for is_running in [false, true] {
                in_case(format_args!("{path:?}, {at:?}, running: {is_running}"), || {
                    let disk = self.disk.copy();
                    let running =
                        is_running.then(|| disk.open_store(self.options.clone()).unwrap());
                    disk.make_unreadable(path, at.clone());
                    check(&recover(&disk, &self.options, running), &disk);
                    check(&recover(&disk, &self.options, None), &disk);
                });
            }
        });
    }

    fn assert_has_confirmed_root(&self, store: &Store) {
        assert_eq!(store.head().as_ref(), Some(&self.head), "it has lost its confirmed root");
        store.audit(|_| {}).unwrap();
    }
}

/// Flips a bit of `code` in the log.
fn rot(disk: &SimFs, code: &[u8]) {
    for path in disk.files().into_iter().filter(|path| is_log(path)) {
        if let Some(at) = disk.read(&path).windows(code.len()).position(|it| it == code) {
            disk.flip_bit(&path, at);
        }
    }
}

fn sectors_since(disk: &SimFs, earlier: &[PathBuf]) -> Vec<(PathBuf, Range<usize>)> {
    let mut sectors = crate::sectors::sectors(disk);
    sectors.retain(|(path, _)| is_log(path) && !earlier.contains(path));
    sectors
}

/// Does what a node without peers does: it checks, mends and repairs, and applies the saved blocks after the base.
fn recover(disk: &SimFs, options: &Options, running: Option<Store>) -> Store {
    let checked =
        running.map_or_else(|| disk.open_store(options.clone()), Ok).and_then(|mut it| {
            while it.reader().scrub(|| true).is_err() {
                it.mend()?;
            }
            Ok(it)
        });
    let mut store = checked.unwrap_or_else(|error| {
        assert!(matches!(error, Error::Damaged(_)), "{error}");
        disk.repair_store(options.clone()).unwrap();
        disk.open_store(options.clone()).unwrap()
    });
    if store.head().is_some() {
        for saved in store.reader().waiting_blocks().unwrap() {
            if saved.number() > store.base().unwrap().number {
                store.apply(&[(trusted(saved.signed), saved.block)], Sender::Peer).unwrap();
            }
        }
    }
    store
}

/// A block that gives `code` to so many accounts.
fn deploy(world: &mut World, code: &Bytes, accounts: u32) -> Block {
    let state = AccountState { nonce: 1, balance: U256::ZERO, code_hash: keccak256(code) };
    let mut keys = Vec::from_iter((0..accounts).map(|at| keccak256(at.to_be_bytes())));
    keys.sort();
    let accounts = Vec::from_iter(keys.into_iter().map(|key| (key, Some(state))));
    world.set(&accounts, std::slice::from_ref(code))
}

fn code(seed: u8) -> Bytes {
    (0..300u16).flat_map(|at| keccak256([seed, at as u8, (at >> 8) as u8]).0).collect()
}

/// Its last blocks move a tree beside its account, bring code, and make, split and merge pages. They leave a few
/// of that tree's slots as they were, so they are not enough by themselves.
fn after_blocks(seed: u64) -> (Validator, Vec<PathBuf>) {
    let mut world = World::sized(seed, 60, 100);
    world.large_block(80, 0, 0);
    let (mut validator, earlier) = Validator::new(world, options()).restart();
    validator.confirm(|world| world.large_block(0, 0, 0xf0));
    validator.confirm(|world| deploy(world, &code(0), 3));
    validator.confirm(|world| world.large_block(60, 0, 0));
    validator.confirm(|world| world.large_block(300, 0, 0));
    validator.confirm(World::block);
    validator.confirm(|world| world.large_block(0, 0, 0xe8));
    (validator, earlier)
}

#[test]
fn no_sector_of_the_last_blocks_costs_the_confirmed_root() {
    for seed in sweep_seeds() {
        let (validator, earlier) = after_blocks(seed);
        in_case(seed, || validator.sweep(&earlier, |it| validator.assert_has_confirmed_root(it)));
    }
}

#[test]
fn nor_does_one_once_a_snapshot_has_followed_them() {
    for seed in sweep_seeds() {
        let (mut validator, earlier) = after_blocks(seed);
        validator.disk = validator.disk.copy();
        validator.disk.repair_store(options()).unwrap();
        in_case(seed, || validator.sweep(&earlier, |it| validator.assert_has_confirmed_root(it)));
    }
}

#[test]
fn nor_does_one_of_the_first_blocks_after_a_repair() {
    for seed in sweep_seeds() {
        let (mut validator, _) = after_blocks(seed);
        validator.disk = validator.disk.copy();
        validator.disk.repair_store(options()).unwrap();
        let (mut validator, earlier) = validator.restart();
        validator.confirm(|world| world.large_block(1_500, 0, 0x40));
        in_case(seed, || validator.sweep(&earlier, |it| validator.assert_has_confirmed_root(it)));
    }
}

/// The first repair's snapshot has a debt, and the sector may take the commit that has paid it.
#[test]
fn nor_does_one_of_what_the_saved_blocks_have_brought_back() {
    let (mut validator, _) = Validator::new(World::sized(0, 60, 0), options()).restart();
    validator.confirm(|world| deploy(world, &code(0), 1));
    validator.disk = validator.disk.copy();
    rot(&validator.disk, &code(0));
    validator.disk.repair_store(options()).unwrap();
    let (mut validator, earlier) = validator.restart();
    for _ in 0..20 {
        validator.confirm(|world| world.set(&[], &[]));
    }
    validator.sweep(&earlier, |it| validator.assert_has_confirmed_root(it));
}

/// A block after which a file has been removed is left out. What it replaced may be gone.
#[test]
fn nor_does_one_of_the_last_block_in_a_store_that_is_being_compacted() {
    for seed in sweep_seeds() {
        let options = Options { file_bytes: 100_000, retained_roots: 2, ..options() };
        let mut validator = Validator::new(World::sized(seed, 100, 400), options);
        let first = Path::new("/state/00000001.log");
        let mut swept = 0;
        while swept < 4 {
            let earlier;
            (validator, earlier) = validator.restart();
            validator.confirm(World::block);
            let files = validator.disk.files();
            if !files.contains(&first.into())
                && earlier.iter().all(|path| !is_log(path) || files.contains(path))
            {
                let check = |store: &Store| validator.assert_has_confirmed_root(store);
                in_case(seed, || validator.sweep(&earlier, check));
                swept += 1;
            }
            while validator.store.maintain().unwrap() {}
        }
    }
}

/// Such a sector has the only copy of some leaves.
#[test]
#[should_panic(expected = "a sector has cost the root")]
fn known_issue_no_sector_that_is_older_than_the_saved_blocks_costs_the_root() {
    let (validator, _) = after_blocks(0);
    let has_lost_root = AtomicBool::new(false);
    validator.sweep(&[], |store| {
        world::assert_consistent(store);
        if store.head().is_some() {
            validator.assert_has_confirmed_root(store);
        } else {
            assert!(store.has_lost_records() && store.reader().held().is_empty());
            has_lost_root.store(true, Relaxed);
        }
    });
    assert!(!has_lost_root.into_inner(), "a sector has cost the root");
}

/// Keys are hashes, so nothing can work one out.
#[test]
fn a_sector_costs_the_root_only_if_a_key_or_a_code_is_nowhere_else_on_the_disk() {
    let (validator, _) = after_blocks(0);
    let state = &validator.world.state;
    let accounts = state.leaves(Tree::Accounts);
    let mut needed = Vec::new();
    for (account, slim) in accounts.iter() {
        // A page leaves out the bytes that its keys share.
        needed.push(account[16..].to_vec());
        needed.extend(
            state.leaves(Tree::Storage(*account)).iter().map(|(key, _)| key[16..].to_vec()),
        );
        let code = validator.store.reader().code(&Account::links(slim).1).unwrap();
        needed.extend(code.unwrap_or_default().chunks_exact(16).map(<[u8]>::to_vec));
    }
    sectors_since(&validator.disk, &[]).into_par_iter().for_each(|(path, at)| {
        let disk = validator.disk.copy();
        let mut bytes = disk.read(&path);
        bytes[at.clone()].fill(0);
        disk.replace(&path, Some(bytes));
        let files = Vec::from_iter(disk.files().iter().map(|file| disk.read(file)));
        let left = HashSet::<&[u8]>::from_iter(files.iter().flat_map(|it| it.windows(16)));
        if needed.iter().all(|it| left.contains(&it[..])) {
            let store = recover(&disk, &options(), None);
            in_case(format_args!("{path:?}, {at:?}"), || {
                validator.assert_has_confirmed_root(&store)
            });
        }
    });
}

#[test]
fn a_repair_that_goes_back_says_so_and_may_crash_at_any_call() {
    let (validator, earlier) = after_blocks(0);
    let mut damaged = sectors_since(&validator.disk, &earlier).into_iter().map(|(path, at)| {
        let disk = validator.disk.copy();
        disk.make_unreadable(&path, at);
        disk
    });
    let goes_back =
        |disk: &SimFs| disk.copy().repair_store(options()).unwrap().went_back_to.is_some();
    let disk = damaged.find(goes_back).unwrap();
    let (repair, moments) = disk.record(|| disk.repair_store(options()).unwrap());
    let report = repair.to_string();
    assert!(report.contains("went back to") && !report.contains("lost 0 pages"), "{report}");
    moments.par_iter().enumerate().for_each(|(at, moment)| {
        for way in 0..CRASHES.len() {
            let store = in_case(at, || recover(&crashed(moment, way, at), &options(), None));
            in_case(at, || validator.assert_has_confirmed_root(&store));
        }
    });
}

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
fn a_heal_whose_end_is_lost_is_rolled_back() {
    for seed in sweep_seeds() {
        let (validator, _, later) = after_a_heal(seed);
        let healed = signed(*later.header());
        let disk = validator.without_its_end();
        let store = recover(&disk, &options(), None);
        validator.assert_has_confirmed_root(&store);
        assert_eq!(store.lost_base(), Some(healed), "its floor has fallen");
    }
}

/// Asserts that a store which has healed still has one of its two roots, and its floor.
fn assert_has_a_root(store: &Store, confirmed: &TrustedHeader, healed: &TrustedHeader) {
    world::assert_consistent(store);
    assert!(store.has_base(), "a sector has cost both roots");
    if store.head().is_some() {
        store.audit(|_| {}).unwrap();
    }
    if store.head().as_ref() != Some(healed) {
        assert_eq!(store.base().as_ref(), Some(confirmed));
        assert_eq!(store.lost_base().as_ref(), Some(healed), "its floor has fallen");
    }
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
fn no_sector_of_a_heal_that_has_just_ended_costs_both_its_root_and_the_one_under_it() {
    for seed in sweep_seeds() {
        let (mut validator, earlier, later) = after_a_heal(seed);
        let healed = signed(*later.header());
        let accounts = later.range(&validator.store, Tree::Accounts, Span::ALL, usize::MAX);
        for has_snapshot in [false, true] {
            if has_snapshot {
                // It has only the heal's pages.
                validator.disk = validator.disk.copy();
                validator.disk.repair_store(options()).unwrap();
            }
            validator.sweep_disks(&earlier, |store, disk| {
                assert_has_a_root(store, &validator.head, &healed);
                if store.head().is_none() {
                    // The slots are hidden while their account is lost.
                    let mut store = disk.copy().open_store(options()).unwrap();
                    store.write(&accounts).unwrap();
                    assert_has_healed_slots(&store, &later);
                }
            });
        }
    }
}

#[test]
fn nor_does_one_in_a_store_whose_first_files_are_gone() {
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
    validator.disk = validator.disk.copy();
    validator.disk.repair_store(validator.options.clone()).unwrap();
    validator.sweep(&earlier, |store| assert_has_a_root(store, &validator.head, &healed));
}

/// The disk of one that has healed and has a bad sector in the middle of that heal, with or without a snapshot
/// from before. Also its confirmed state, and the healed one with a peer that has it.
fn with_a_damaged_heal(has_snapshot: bool) -> (SimFs, Validator, World, Store) {
    let (mut validator, _, later, peer) = before_a_heal(0, options());
    if has_snapshot {
        validator.disk = validator.disk.copy();
        validator.disk.repair_store(options()).unwrap();
    }
    let (mut validator, earlier) = validator.restart();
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
fn either_a_peer_or_the_next_block_leads_on_from_a_damaged_heal_wherever_its_repair_crashes() {
    for has_snapshot in [false, true] {
        let (disk, validator, later, peer) = with_a_damaged_heal(has_snapshot);
        let healed = signed(*later.header());
        let (_, moments) = disk.record(|| disk.repair_store(options()).unwrap());
        moments.par_iter().chain([&disk]).enumerate().for_each(|(at, moment)| {
            in_case(format_args!("snapshot: {has_snapshot}, change {at}"), || {
                let disk = crashed(moment, at % CRASHES.len(), at);
                let mut store = recover(&disk, &options(), None);
                assert_has_a_root(&store, &validator.head, &healed);
                while store.maintain().unwrap() {}
                assert_has_healed_slots(&store, &later);

                let alone = disk.copy();
                later.finish(&peer, &mut store);
                store.declare(healed.clone()).unwrap();
                drop(store);
                assert_eq!(recover(&disk, &options(), None).audit(|_| {}).unwrap().header, healed);

                let mut world = validator.world.clone();
                let block = [world.block()];
                let mut store = alone.open_store(options()).unwrap();
                let applied = world::submit(&mut store, &block, world.header());
                assert!(matches!(applied, Ok(Applied::MustReopen)), "{applied:?}");
                drop(store);
                let mut store = alone.open_store(options()).unwrap();
                validator.assert_has_confirmed_root(&store);
                let applied = world::submit(&mut store, &block, world.header());
                assert!(matches!(applied, Ok(Applied::Checked)), "{applied:?}");
            });
        });
    }
}

/// Another damaged node may need the sound pages of `head`.
fn assert_has_cut_nothing_off(store: &Store, head: &TrustedHeader) {
    world::assert_consistent(store);
    assert_eq!(store.base().as_ref(), Some(head), "it has cut off sound pages");
    assert!(store.head().is_some() || store.has_lost_records());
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
                    matches!(store.position(), Position::Pinned(..))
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
fn rot_in_code_that_no_account_names_costs_only_the_roots_that_did() {
    let mut world = World::sized(0, 60, 0);
    deploy(&mut world, &code(0), 1);
    world.codes.push(code(0));
    let mut validator = Validator::new(world, options());
    validator.world.codes.pop();
    validator.confirm(|world| world.large_block(5, 0, 0));
    validator.confirm(|world| deploy(world, &code(1), 1));
    validator.confirm(|world| world.large_block(5, 0, 0));

    let healing = validator.disk.copy();
    let mut store = healing.open_store(options()).unwrap();
    store.roll_forward(&[validator.world.clone().block()], Default::default()).unwrap();
    rot(&healing, &code(0));
    validator.assert_has_confirmed_root(&recover(&healing, &options(), Some(store)));

    rot(&validator.disk, &code(0));
    // This one is in a saved block.
    rot(&validator.disk, &code(1));
    let store = recover(&validator.disk, &options(), Some(validator.store));
    assert_eq!(store.reader().held_numbers(), Some(3..=4));
    assert_eq!(store.reader().code(&keccak256(code(1))).unwrap(), Some(code(1)));
}

#[test]
fn code_that_only_a_lost_page_names_is_not_collected() {
    let mut world = World::sized(0, 60, 0);
    deploy(&mut world, &code(0), 1);
    world.codes.push(code(0));
    let mut validator = Validator::new(world, options());
    validator.world.codes.pop();
    // With smaller files, a collection is due for this one.
    validator.confirm(|world| world.set(&[], &[code(1)]));
    let disk = validator.disk.copy();
    rot(&disk, keccak256(code(0)).as_slice());
    let mut store = recover(&disk, &Options { file_bytes: 8_000, ..options() }, None);
    assert!(store.has_lost_records());
    while store.maintain().unwrap() {}
    assert!(store.reader().code(&keccak256(code(0))).unwrap().is_some(), "live code has gone");
}

#[test]
fn a_mending_that_meets_more_damage_says_what_it_has_dropped() {
    let mut world = World::sized(0, 60, 0);
    deploy(&mut world, &code(0), 1);
    world.codes.push(code(0));
    let (mut validator, _) = Validator::new(world, options()).restart();
    validator.confirm(|world| world.large_block(60, 0, 0));
    let disk = validator.disk.copy();
    let mut store = disk.open_store(options()).unwrap();
    rot(&disk, keccak256(code(0)).as_slice());
    store.reader().scrub(|| true).unwrap_err();
    let slots = validator.world.state.leaves(Tree::Storage(B256::repeat_byte(7)));
    rot(&disk, &slots.iter().next().unwrap().0[16..]);
    let error = store.mend().unwrap_err().to_string();
    assert!(error.contains("the accounts under"), "{error}");
}

#[test]
fn a_mending_that_fails_at_any_call_holds_no_root_whose_code_it_has_dropped() {
    let mut world = World::sized(0, 60, 0);
    deploy(&mut world, &code(0), 1);
    world.codes.push(code(0));
    let validator = Validator::new(world, options());
    for calls in 0.. {
        let disk = validator.disk.copy();
        let mut store = disk.open_store(options()).unwrap();
        rot(&disk, &code(0));
        store.reader().scrub(|| true).unwrap_err();
        let before = disk.calls();
        disk.fail_after(calls, Errno::NOMEM);
        store.mend().ok();
        let has_dropped_it = store.reader().code(&keccak256(code(0))) == Ok(None);
        assert!(!has_dropped_it || store.reader().latest().is_none(), "call {calls}");
        if disk.calls() - before <= calls {
            break;
        }
    }
}

#[test]
fn code_comes_back_from_a_saved_block_however_many_accounts_name_it() {
    let options = Options { network: 1, ..Options::default() };
    let mut world = World::sized(0, 0, 0);
    deploy(&mut world, &code(0), 100_100);
    world.codes.push(code(0));
    let mut validator = Validator::new(world, options.clone());
    validator.confirm(|world| world.large_block(1, 0, 0));
    rot(&validator.disk, &code(0));
    validator.assert_has_confirmed_root(&recover(&validator.disk.copy(), &options, None));
}

#[test]
fn an_opening_that_has_no_room_for_its_saved_blocks_says_so_and_keeps_them() {
    let options = Options { slack_bytes: 800_000, ..options() };
    let mut validator = Validator::new(World::sized(0, 60, 0), options.clone());
    (0..4).for_each(|at| validator.confirm(|world| deploy(world, &code(at), 4 - u32::from(at))));
    rot(&validator.disk, &code(0));
    let disk = validator.disk.copy();
    disk.repair_store(options.clone()).unwrap();
    assert!(disk.block_log_files().len() > 1);

    disk.set_capacity(Some(disk.used_bytes() + 5_000));
    assert_eq!(disk.open_store(options.clone()).unwrap().ensure_recovered(), Err(Error::Full));
    disk.open_store(options.clone()).unwrap().recover_room().ok();
    disk.set_capacity(None);
    validator.assert_has_confirmed_root(&disk.open_store(options).unwrap());
}

#[test]
fn the_loss_of_the_snapshot_is_no_loss_of_records_to_a_store_that_has_given_up_its_base() {
    let (Validator { mut store, disk, .. }, _, later, peer) = before_a_heal(0, world::options());
    store.write(&later.range(&peer, Tree::Accounts, Span::ALL, usize::MAX)).unwrap();
    let giant = Tree::Storage(B256::repeat_byte(7));
    store.write(&later.range(&peer, giant, Span::ALL, 1_000)).unwrap();
    store.reclaim().unwrap();
    drop(store);
    assert!(disk.files().contains(&"/state/index".into()));
    disk.replace(Path::new("/state/index"), None);
    disk.repair_store(world::options()).unwrap();
    let store = disk.open_store(world::options()).unwrap();
    assert!(!store.has_base() && !store.has_lost_records());
}

/// One whose second file is a twin's, which has replaced pages of the first. Its own had nothing that is still live,
/// unless it `splits` the page of accounts.
fn with_a_file_of_a_twin(saves_blocks: bool, splits: bool) -> Validator {
    let accounts = |nonce| {
        let state = AccountState { nonce, balance: U256::ONE, code_hash: keccak256([]) };
        Vec::from_iter((1..=255).map(|it| (B256::with_last_byte(it), Some(state))))
    };
    let mut world = World::sized(0, 5, 0);
    world.large_block(1_000, 0, 0);
    if !splits {
        world.set(&accounts(9), &[]);
    }
    let mut validator = Validator::new(world, options());
    if !splits {
        // Without a snapshot, replay would pass over a file that a later opening has listed as dead.
        validator.disk = validator.disk.copy();
        validator.disk.repair_store(options()).unwrap();
    }
    let (mut validator, _) = validator.restart();
    let (world, disk, head) =
        (validator.world.clone(), validator.disk.copy(), validator.head.clone());
    let store = disk.open_store(options()).unwrap();
    let mut twin = Validator { world, disk, options: options(), store, head };
    twin.confirm(|world| world.large_block(0, 0, 0x80));
    let path = twin.disk.files().into_iter().filter(|path| is_log(path)).max().unwrap();
    for at in 0..3 {
        let block = validator.apply(|world| world.set(&accounts(at), &[]));
        let block = if saves_blocks { block } else { Bytes::new() };
        validator
            .store
            .save_submitted(&Submitted { header: validator.head.clone(), block })
            .unwrap();
        (validator, _) = validator.restart();
    }
    validator.disk = validator.disk.copy();
    validator.disk.replace(&path, Some(twin.disk.read(&path)));
    validator
}

#[test]
fn the_saved_blocks_lead_past_a_file_of_a_twin() {
    let validator = with_a_file_of_a_twin(true, true);
    validator.assert_has_confirmed_root(&recover(&validator.disk, &options(), None));
}

#[test]
fn a_file_of_a_twin_that_is_older_than_the_saved_blocks_hides_no_page() {
    let validator = with_a_file_of_a_twin(false, false);
    let disk = &validator.disk;
    let (_, moments) = disk.record(|| disk.repair_store(options()).unwrap());
    moments.par_iter().chain([disk]).enumerate().for_each(|(at, moment)| {
        let store = recover(&crashed(moment, at % CRASHES.len(), at), &options(), None);
        in_case(at, || validator.assert_has_confirmed_root(&store));
    });
}

/// The lost pages have only accounts that are still in the page which they were split from.
#[test]
#[should_panic(expected = "it has lost its confirmed root")]
fn known_issue_a_page_that_is_older_than_the_saved_blocks_comes_back_from_before_its_split() {
    let validator = with_a_file_of_a_twin(false, true);
    let store = recover(&validator.disk, &options(), None);
    assert_has_cut_nothing_off(&store, &validator.head);
    validator.assert_has_confirmed_root(&store);
}

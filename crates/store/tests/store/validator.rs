//! A store that confirms blocks, and the sweep that has each of its sectors go bad.

use std::ops::Range;
use std::path::{Path, PathBuf};

use alloy_primitives::{Bytes, U256, keccak256};
use larkspur_chain::{AccountState, Block, Header, Signature, SignedHeader, TrustedHeader};
use larkspur_simfs::SimFs;
use larkspur_store::{Applied, Error, Options, Sender, Store, Submitted};
use rayon::prelude::*;

use crate::crashes::is_log;
use crate::world::{self, World, in_case};

/// Nothing is compacted here, so all that a write replaces stays on the disk.
pub(crate) fn options() -> Options {
    Options { page_bytes: 4_096, file_bytes: 1 << 20, ..world::options() }
}

/// A store that confirms the blocks of a world.
pub(crate) struct Validator {
    pub world: World,
    pub disk: SimFs,
    pub options: Options,
    pub store: Store,
    pub head: TrustedHeader,
}

/// The store checks no signatures.
pub(crate) fn signed(header: Header) -> TrustedHeader {
    let signatures = vec![Signature::ZERO];
    trusted(SignedHeader { header, signatures, next_validators: Vec::new() })
}

fn trusted(signed: SignedHeader) -> TrustedHeader {
    let hash = signed.header.hash();
    TrustedHeader::of_own_disk(signed, hash)
}

impl Validator {
    pub(crate) fn new(world: World, options: Options) -> Self {
        let disk = SimFs::default();
        let mut store = world.import(&disk, options.clone());
        let head = signed(*world.header());
        store.declare(head.clone()).unwrap();
        Self { world, disk, options, store, head }
    }

    /// Opens the store again, so that its next writes are in files of their own. Returns the files so far.
    pub(crate) fn restart(self) -> (Self, Vec<PathBuf>) {
        drop(self.store);
        let files = self.disk.files();
        (Self { store: self.disk.open_store(self.options.clone()).unwrap(), ..self }, files)
    }

    pub(crate) fn apply(&mut self, make: impl FnOnce(&mut World) -> Block) -> Bytes {
        let block = make(&mut self.world).encode();
        let header = Header { parent: self.head.hash(), ..*self.world.header() };
        self.head = signed(header.with_block(&block));
        let applied = self.store.apply(&[(self.head.clone(), block.clone())], Sender::Validator);
        assert!(matches!(applied, Ok(Applied::Checked)), "{applied:?}");
        block
    }

    pub(crate) fn confirm(&mut self, make: impl FnOnce(&mut World) -> Block) {
        let block = self.apply(make);
        self.store.save_submitted(&Submitted { header: self.head.clone(), block }).unwrap();
    }

    /// The same for a block that the block log no longer has.
    pub(crate) fn confirm_unsaved(&mut self, make: impl FnOnce(&mut World) -> Block) {
        self.apply(make);
        let confirmed = Submitted { header: self.head.clone(), block: Bytes::new() };
        self.store.save_submitted(&confirmed).unwrap();
    }

    /// A copy of its disk on which the last commits, and some pages before them, cannot be read.
    pub(crate) fn without_its_end(&self) -> SimFs {
        let disk = self.disk.copy();
        let last = disk.files().into_iter().filter(|path| is_log(path)).max().unwrap();
        disk.make_unreadable(&last, disk.size(&last) - 8_192..disk.size(&last));
        disk
    }

    /// Zeroes each sector of the log's files but for the `earlier` ones, and shows `check` the recovered store.
    pub(crate) fn sweep(&self, earlier: &[PathBuf], check: impl Fn(&Store) + Sync) {
        self.sweep_disks(earlier, |store, _| check(store));
    }

    pub(crate) fn sweep_disks(&self, earlier: &[PathBuf], check: impl Fn(&Store, &SimFs) + Sync) {
        self.sweep_with(earlier, SimFs::make_unreadable, check);
    }

    pub(crate) fn sweep_with(
        &self,
        earlier: &[PathBuf],
        harm: impl Fn(&SimFs, &Path, Range<usize>) + Sync,
        check: impl Fn(&Store, &SimFs) + Sync,
    ) {
        let sectors = sectors_since(&self.disk, earlier);
        assert!(!sectors.is_empty());
        sectors.par_iter().for_each(|(path, at)| {
            for is_running in [false, true] {
                in_case(format_args!("{path:?}, {at:?}, running: {is_running}"), || {
                    let disk = self.disk.copy();
                    let running =
                        is_running.then(|| disk.open_store(self.options.clone()).unwrap());
                    harm(&disk, path, at.clone());
                    check(&recover(&disk, &self.options, running), &disk);
                    check(&recover(&disk, &self.options, None), &disk);
                });
            }
        });
    }

    pub(crate) fn assert_has_confirmed_root(&self, store: &Store) {
        assert_eq!(store.head().as_ref(), Some(&self.head), "it has lost its confirmed root");
        store.audit(|_| {}).unwrap();
    }
}

/// Flips a bit of `code` in the log.
pub(crate) fn rot(disk: &SimFs, code: &[u8]) {
    for path in disk.files().into_iter().filter(|path| is_log(path)) {
        if let Some(at) = disk.read(&path).windows(code.len()).position(|it| it == code) {
            disk.flip_bit(&path, at);
        }
    }
}

pub(crate) fn sectors_since(disk: &SimFs, earlier: &[PathBuf]) -> Vec<(PathBuf, Range<usize>)> {
    let mut sectors = crate::sectors::sectors(disk);
    sectors.retain(|(path, _)| is_log(path) && !earlier.contains(path));
    sectors
}

/// Does what a node without peers does: it checks, mends and repairs, and applies the saved blocks after the base.
pub(crate) fn recover(disk: &SimFs, options: &Options, running: Option<Store>) -> Store {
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
pub(crate) fn deploy(world: &mut World, code: &Bytes, accounts: u32) -> Block {
    let state = AccountState { nonce: 1, balance: U256::ZERO, code_hash: keccak256(code) };
    let mut keys = Vec::from_iter((0..accounts).map(|at| keccak256(at.to_be_bytes())));
    keys.sort();
    let accounts = Vec::from_iter(keys.into_iter().map(|key| (key, Some(state))));
    world.set(&accounts, std::slice::from_ref(code))
}

pub(crate) fn code(seed: u8) -> Bytes {
    (0..300u16).flat_map(|at| keccak256([seed, at as u8, (at >> 8) as u8]).0).collect()
}

/// Its last blocks move a tree beside its account, bring code, and make, split and merge pages. They leave a few
/// of that tree's slots as they were, so they are not enough by themselves.
pub(crate) fn after_blocks(seed: u64) -> (Validator, Vec<PathBuf>) {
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

/// Another damaged node may need the sound pages of `head`.
pub(crate) fn assert_has_cut_nothing_off(store: &Store, head: &TrustedHeader) {
    world::assert_consistent(store);
    assert_eq!(store.base().as_ref(), Some(head), "it has cut off sound pages");
    assert!(store.head().is_some() || store.has_lost_records());
}

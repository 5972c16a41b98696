//! The folders that the released versions left, in `testing/released`. Each opens as it did there and can be
//! taken further, whenever the power fails in its first opening.

use std::fmt::Write;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use larkspur_chain::{Block, TrustedHeader};
use larkspur_simfs::{SectorHarm, SimFs, StoreFile};
use larkspur_store::{Error, FORMAT, FileSystem, Gaps, Options, ParityCheck, Store};
use rayon::prelude::*;
use twox_hash::XxHash3_64;

use crate::crashes::{CRASHES, ERRORS, crashed, is_log, without_unsynced};
use crate::snapshots::rebuilt;
use crate::world::{self, World, in_case};

/// Those that have all of block 4, and the others.
const WITH_ROOT: [&str; 8] =
    ["complete", "follower", "backup", "aged", "healing", "on-trial", "waiting", "pinned"];
const WITHOUT_ROOT: [&str; 3] = ["joining", "unchecked", "repairing"];

fn options() -> Options {
    Options { network: 9, ..world::options() }
}

#[derive(alloy_rlp::RlpDecodable)]
struct Link {
    header: TrustedHeader,
    block: Bytes,
}

/// An unpacked archive.
struct Released {
    format: u64,
    dir: tempfile::TempDir,
    /// Blocks 1 to 6.
    chain: Vec<Link>,
}

impl Released {
    fn unpack(format: u64) -> Self {
        let archive =
            format!("{}/../../testing/released/format-{format}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        let dir = tempfile::tempdir().unwrap();
        let status = Command::new("tar").args(["-xJf", &archive]).current_dir(&dir).status();
        assert!(status.unwrap().success());
        let chain = alloy_rlp::decode_exact(fs::read(dir.path().join("chain.rlp")).unwrap());
        Self { format, dir, chain: chain.unwrap() }
    }

    fn has(&self, name: &str) -> bool {
        self.format > 10 || !["waiting", "pinned"].contains(&name)
    }

    fn disk(&self, name: &str) -> SimFs {
        load(&self.dir.path().join(name).join("state"))
    }

    fn header(&self, number: usize) -> TrustedHeader {
        self.chain[number - 1].header.clone()
    }

    /// Applies the blocks after the head of `store`.
    fn follow(&self, store: &mut Store) {
        for Link { header, block } in &self.chain[store.head().unwrap().number as usize..] {
            let prepared = store.prepare(&[Block::decode(block).unwrap()]).unwrap();
            store.commit(prepared, header.clone()).unwrap();
        }
    }

    /// Asserts that `store` has the blocks that the release had saved in the folder `name`.
    fn assert_has_blocks(&self, name: &str, store: &Store) {
        let links = match name {
            "complete" => &self.chain[..4],
            "follower" => &self.chain[1..4],
            "joining" => &self.chain[5..],
            _ => &[],
        };
        let saved = store.saved_blocks(..).unwrap();
        let expected = links.iter().map(|link| (link.header.signed(), &link.block));
        assert!(saved.iter().map(|it| (&it.signed, &it.block)).eq(expected));
        let confirmed = store.submitted().unwrap().map(|submitted| submitted.header);
        // From format 12 on, a backup names the block that its node has confirmed.
        let has_confirmed = name == "complete" || (name == "backup" && self.format >= 12);
        assert_eq!(confirmed, has_confirmed.then(|| self.header(4)));
    }

    /// A store at the last block.
    fn peer(&self) -> Store {
        let mut store = self.disk("complete").open_store(options()).unwrap();
        self.follow(&mut store);
        store
    }

    /// Asserts that the store on `disk` is all that the release found in the folder `name`, and that it
    /// gets to the last block: by blocks if it is complete, and otherwise from `peer`.
    fn assert_goes_on(&self, name: &str, disk: &SimFs, peer: &Store) {
        if WITH_ROOT.contains(&name) {
            let read = disk.open_store(Options { read_only: true, ..options() }).unwrap();
            assert_eq!(read.audit(|_| {}).unwrap().header, self.header(4));
            self.assert_has_blocks(name, &read);
        }
        let mut store = open(name, disk);
        let expected = fs::read_to_string(self.dir.path().join(format!("{name}.txt"))).unwrap();
        assert_eq!(describe(&store), expected);
        world::assert_consistent(&store);
        self.assert_has_blocks(name, &store);
        self.assert_has_blocks(name, &without_unsynced(disk).open_store(options()).unwrap());
        let is_of_format_10 = |path: &PathBuf| {
            let stem = path.file_stem().unwrap().to_str().unwrap();
            ["applied", "blocks", "submitted"].contains(&stem) && !SimFs::is_block_log(path)
        };
        assert!(!disk.files().iter().any(is_of_format_10));
        if store.head().is_some() {
            self.follow(&mut store);
        } else {
            let mut world = World::sized(0, 0, 0);
            world.codes = vec![vec![1; 600].into(), vec![2; 40].into()];
            world.finish(peer, &mut store);
            store.declare(self.header(6)).unwrap();
        }
        let store = without_unsynced(disk).open_store(options()).unwrap();
        assert_eq!(store.audit(|_| {}).unwrap().header, self.header(6));
    }
}

/// Runs `check` on each folder of each release that has one of these `names`.
fn for_each_of(names: &[&str], check: impl Fn(&Released, &str) + Sync) {
    [10, 11, 12, 13].into_par_iter().map(Released::unpack).for_each(|released| {
        names.par_iter().filter(|name| released.has(name)).for_each(|name| {
            in_case(format_args!("{name} of format {}", released.format), || {
                check(&released, name)
            });
        });
    });
}

#[test]
fn parity_of_format_13_mends_any_bad_sector_until_the_scrub_has_replaced_it() {
    let released = Released::unpack(13);
    let (sound, path) = (released.disk("complete"), Path::new("/state/00000001.log"));
    let sectors = crate::parity::sectors_in(&sound, SimFs::STORE, 4096);
    for (path, at) in sectors.iter().filter(|(path, _)| crate::crashes::is_log(path)) {
        let disk = sound.copy();
        disk.harm_sector(path, at.clone(), SectorHarm::Unreadable);
        in_case(format_args!("{path:?}, {at:?}"), || {
            open("complete", &disk).audit(|_| {}).unwrap()
        });
    }

    // The parity of a store with the usual options has sectors of 4 KiB.
    let open = || sound.open_store(Options { network: 9, ..Options::default() }).unwrap();
    let store = open();
    assert_eq!(store.check_parity(), Ok(ParityCheck::default()));
    store.reader().make_parity(|| true).unwrap();
    drop(store);
    for path in [path.into(), path.with_added_extension("parity")] {
        sound.harm_sector(&path, 0..4096, SectorHarm::Zeros);
    }
    assert_eq!(open().audit(|_| {}).unwrap().header, released.header(4));
}

fn for_each_folder(check: impl Fn(&Released, &str) + Sync) {
    for_each_of(&[&WITH_ROOT[..], &WITHOUT_ROOT].concat(), check);
}

/// A disk with the files of `dir`.
fn load(dir: &Path) -> SimFs {
    let disk = SimFs::default();
    disk.create_dir(Path::new(SimFs::STORE)).unwrap();
    disk.sync_dir(Path::new("/")).unwrap();
    // Each file comes before its parity, which replacing the file would remove.
    let mut entries = Vec::from_iter(fs::read_dir(dir).unwrap().map(Result::unwrap));
    entries.sort_by_key(fs::DirEntry::file_name);
    for entry in entries {
        let path = Path::new(SimFs::STORE).join(entry.file_name());
        disk.replace(&path, Some(fs::read(entry.path()).unwrap()));
    }
    disk
}

/// Opens the folder `name` as a node does. Only the one that was being repaired may need a repair.
fn try_open(name: &str, disk: &SimFs) -> larkspur_store::Result<Store> {
    match disk.open_store(options()) {
        Err(Error::Damaged(_)) if name == "repairing" => {
            disk.repair_store(options())?;
            disk.open_store(options())
        }
        opened => opened,
    }
}

fn open(name: &str, disk: &SimFs) -> Store {
    try_open(name, disk).unwrap()
}

/// What a store says of itself. Given the invariant, that fixes every leaf that it has.
fn describe(store: &Store) -> String {
    let spans = |gaps: &Gaps| {
        Vec::from_iter(gaps.spans().iter().map(|it| format!("{}-{}", it.first, it.last))).join(" ")
    };
    let mut text = format!("root {}\nbytes {}\n", store.root(), store.stored_bytes());
    for (name, header) in [("base", store.base()), ("tip", store.tip())] {
        if let Some(header) = header {
            writeln!(text, "{name} {} {}", header.number, header.hash()).unwrap();
        }
    }
    if let Some(next) = store.next_block() {
        writeln!(text, "next {} of epoch {}", next.number, next.epoch).unwrap();
    }
    writeln!(text, "gaps {}", spans(store.gaps())).unwrap();
    for (account, debt) in store.debts() {
        let (root, lacks_code) = (debt.local_root, debt.code.is_some());
        writeln!(text, "debt {account} {root} {lacks_code} {}", spans(&debt.gaps)).unwrap();
    }
    text
}

#[test]
fn each_opens_as_the_release_left_it_and_gets_to_the_last_block() {
    for_each_folder(|released, name| {
        released.assert_goes_on(name, &released.disk(name), &released.peer());
    });
}

#[test]
fn a_crash_at_any_call_of_the_first_opening_and_its_maintenance_loses_nothing() {
    for_each_folder(|released, name| {
        let (disk, peer) = (released.disk(name), released.peer());
        let ((), moments) = disk.record(|| {
            let mut store = open(name, &disk);
            while store.maintain().unwrap() {}
            store.close().unwrap();
        });
        for (at, moment) in moments.iter().chain([&disk]).enumerate() {
            for way in 0..CRASHES.len() {
                in_case(format_args!("{name}, change {at}, crash {way}"), || {
                    released.assert_goes_on(name, &crashed(moment, way, at), &peer);
                });
            }
        }
    });
}

#[test]
fn a_copy_that_nobody_has_synced_is_durable_once_it_has_been_opened() {
    for_each_folder(|released, name| {
        let disk = released.disk(name).copy_unsynced();
        let _store = open(name, &disk);
        released.assert_goes_on(name, &without_unsynced(&disk), &released.peer());
    });
}

#[test]
fn the_failure_of_any_call_of_the_first_opening_loses_nothing() {
    for_each_folder(|released, name| {
        let (sound, peer) = (released.disk(name), released.peer());
        let counted = sound.copy();
        drop(open(name, &counted));
        for call in 0..counted.calls() {
            let disk = sound.copy();
            disk.fail_after(call, ERRORS[call as usize % ERRORS.len()]);
            try_open(name, &disk).ok();
            in_case(format_args!("{name}, call {call}"), || {
                released.assert_goes_on(name, &disk.copy(), &peer);
            });
        }
    });
}

#[test]
fn reading_and_cloning_one_changes_none_of_its_files() {
    for_each_of(&WITH_ROOT, |released, name| {
        let (disk, before) = (released.disk(name), released.disk(name));
        let store = disk.open_store(Options { read_only: true, ..options() }).unwrap();
        store.reader().clone_to(Path::new("/clone")).unwrap();
        store.close().unwrap();
        let mut clone =
            Store::open_on(std::sync::Arc::new(disk.clone()), "/clone", options()).unwrap();
        released.follow(&mut clone);
        clone.audit(|_| {}).unwrap();

        let mut files = disk.files();
        files.retain(|path| path.starts_with(SimFs::STORE));
        assert_eq!(files, before.files(), "{name}");
        assert!(files.iter().all(|path| disk.read(path) == before.read(path)), "{name}");
    });
}

/// Whether the file has a sound header that makes the release refuse its folder. The mark has four.
fn is_of_this_format(disk: &SimFs, path: &Path) -> bool {
    let is_ours = |header: &[u8; 48]| {
        header[8..16] == FORMAT.to_le_bytes()
            && header[40..] == XxHash3_64::oneshot(&header[..40]).to_le_bytes()
    };
    disk.read(path).as_chunks().0.iter().take(4).any(is_ours)
}

/// It would take a record that it does not know for damage, and drop it.
#[test]
fn whenever_the_power_fails_the_release_either_refuses_a_folder_or_finds_nothing_new_in_it() {
    for_each_folder(|released, name| {
        let (disk, before) = (released.disk(name), released.disk(name));
        let (_, moments) = disk.record(|| open(name, &disk).close().unwrap());
        for (at, moment) in moments.iter().enumerate() {
            for disk in (0..CRASHES.len()).map(|way| crashed(moment, way, at)) {
                let mut new = disk.files();
                new.retain(|it| !before.files().contains(it) || before.read(it) != disk.read(it));
                new.retain(|it| it.extension() != Some("draft".as_ref()));
                let is_refused = is_of_this_format(&disk, Path::new("/state/mark"));
                assert!(is_refused || new.is_empty(), "{name}, change {at}: {new:?}");
            }
        }
        let disk = without_unsynced(&disk);
        let last = disk.files().into_iter().rfind(|path| is_log(path)).unwrap();
        assert!(is_of_this_format(&disk, &last), "{name} is refused only while it has its mark");
    });
}

#[test]
fn each_opens_on_a_full_disk_and_goes_on_once_there_is_room() {
    for_each_of(&[&WITH_ROOT[..], &["joining", "unchecked"]].concat(), |released, name| {
        let peer = released.peer();
        for free_bytes in (0..1_500).step_by(100) {
            let disk = released.disk(name);
            disk.set_capacity(Some(disk.used_bytes() + free_bytes));
            in_case(format_args!("{name}, {free_bytes} bytes free"), || {
                drop(open(name, &disk));
                let disk = without_unsynced(&disk);
                assert!(is_of_this_format(&disk, Path::new("/state/mark")));
                released.assert_goes_on(name, &disk, &peer);
            });
        }
    });
}

#[test]
fn a_block_that_the_release_could_not_check_can_still_be_replaced() {
    let released = Released::unpack(10);
    let disk = released.disk("unchecked");
    let without = disk.open_store(Options { read_only: true, ..options() }).unwrap().root();
    drop(open("unchecked", &disk));
    let mut store = open("unchecked", &disk);
    assert!(store.root() != without && !store.has_base());
    let Link { header, block } = &released.chain[store.base().unwrap().number as usize];
    store.apply(&[(header.clone(), block.clone())], larkspur_store::Sender::Validator).unwrap();
    drop(store);
    assert_eq!(open("unchecked", &disk).root(), without);
}

#[test]
fn one_that_has_lost_its_snapshot_keeps_its_root() {
    for_each_of(&WITH_ROOT, |released, name| {
        let store = rebuilt(&released.disk(name), &options());
        assert_eq!(store.audit(|_| {}).unwrap().header, released.header(4), "{name}");
    });
}

/// The file and the bytes of each inventory.
fn inventories(disk: &SimFs) -> Vec<(PathBuf, Range<usize>)> {
    const INVENTORY: u8 = 10;
    let mut all = Vec::new();
    for path in disk.files().into_iter().filter(|path| is_log(path)) {
        let records = StoreFile::read(disk, &path).records;
        let inventories = records.iter().filter(|record| record.payload[0] == INVENTORY);
        all.extend(inventories.map(|record| (path.clone(), record.at.clone())));
    }
    all
}

fn erase_inventories(disk: &SimFs) {
    for (path, at) in inventories(disk) {
        let mut bytes = disk.read(&path);
        bytes[at].fill(0);
        disk.replace(&path, Some(bytes));
    }
}

#[test]
fn one_that_has_lost_its_snapshot_and_a_bit_of_each_inventory_keeps_its_root() {
    let released = Released::unpack(10);
    for name in WITH_ROOT.into_iter().filter(|name| released.has(name)) {
        let disk = released.disk(name);
        for (path, at) in inventories(&disk) {
            disk.flip_bit(&path, at.end - 1);
        }
        let store = rebuilt(&disk, &options());
        assert_eq!(store.audit(|_| {}).unwrap().header, released.header(4), "{name}");
    }
}

/// In `aged` the search finds the one deleted page of accounts, and not the 15 among a tree's 235. The release
/// loses that root too.
#[test]
#[should_panic(expected = "pages that were deleted have come back")]
fn known_issue_one_that_has_lost_its_snapshot_and_its_inventories_keeps_its_root() {
    let released = Released::unpack(10);
    let mut lost = Vec::new();
    for name in WITH_ROOT.into_iter().filter(|name| released.has(name)) {
        let disk = released.disk(name);
        erase_inventories(&disk);
        let store = rebuilt(&disk, &options());
        assert_eq!(store.root(), released.header(4).root, "the accounts of {name}");
        if store.head() == Some(released.header(4)) {
            store.audit(|_| {}).unwrap();
        } else {
            assert_eq!((name, store.debts().len()), ("aged", 1), "it has become worse");
            lost.push(name);
        }
    }
    assert!(lost.is_empty(), "pages that were deleted have come back in {lost:?}");
}

#[test]
fn one_whose_deleted_pages_cannot_be_told_keeps_every_leaf_and_says_what_it_needs() {
    let released = Released::unpack(10);
    let (disk, sound) = (released.disk("aged"), open("aged", &released.disk("aged")));
    erase_inventories(&disk);
    disk.replace(Path::new("/state/index"), None);
    let report = disk.repair_store(options()).unwrap().to_string();
    let mut store = disk.open_store(options()).unwrap();
    while store.maintain().unwrap() {}

    let giant = keccak256(Address::with_last_byte(1));
    assert!(report.contains(&format!("the slots of {giant} had been deleted")), "{report}");
    assert!(report.contains("needs a peer or a backup"), "{report}");
    assert_eq!((store.base(), store.reader().held()), (Some(released.header(4)), Vec::new()));
    let (ours, right) = (store.reader().working(), sound.reader().working());
    for key in (0..700u64).map(|slot| keccak256(B256::from(U256::from(slot)))) {
        let value = right.slot(&giant, &key).unwrap();
        assert!(value.is_zero() || ours.slot(&giant, &key).unwrap() == value);
    }

    World::sized(0, 0, 0).finish(&sound, &mut store);
    released.follow(&mut store);
    assert_eq!(store.audit(|_| {}).unwrap().header, released.header(6));
}

#[test]
fn the_first_maintenance_makes_up_for_the_deletions_that_the_release_has_compacted_away() {
    let disk = Released::unpack(10).disk("aged");
    // A backup keeps the file with the deleted pages from being compacted.
    disk.link(Path::new("/state/00000001.log"), Path::new("/backup")).unwrap();
    let mut store = open("aged", &disk);
    let (_, moments) = disk.record(|| while store.maintain().unwrap() {});
    let deletions = crate::deletions::copies(&disk);
    erase_inventories(&disk);
    for (path, record) in deletions {
        disk.flip_bit(&path, record.at.end - 1);
    }
    assert!(disk.files().contains(&"/state/00000001.log".into()), "the deleted pages are gone");
    for (at, moment) in moments.iter().chain([&disk]).enumerate() {
        let rebuilt = rebuilt(&crashed(moment, at % CRASHES.len(), at), &options());
        assert_eq!(describe(&rebuilt), describe(&store), "change {at}");
    }
}

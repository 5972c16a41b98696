//! Wrong bytes under valid checksums, as bad memory or a defect would write them. Only hashing
//! finds those. An audit must, and a repair must then mend them.

use std::path::Path;

use alloy_primitives::{Bytes, keccak256};
use larkspur_simfs::{Holds, SimFs, StoreFile};
use larkspur_store::{Error, Store};
use larkspur_trie::Tree;
use rayon::prelude::*;

use crate::harms::leaves;
use crate::world::{self, World, in_case, options, sweep_seeds};

fn audited(disk: &SimFs) -> Result<Store, Error> {
    disk.open_store(options()).and_then(|store| store.audit(|_| {}).map(|_| store))
}

fn forged(sound: &SimFs, path: &Path, forge: impl FnOnce(&mut StoreFile)) -> SimFs {
    let (disk, mut file) = (sound.copy(), StoreFile::read(sound, path));
    forge(&mut file);
    file.write(&disk, path);
    disk
}

/// A store whose pages have several small subtrees, deltas, and slots beside their accounts.
fn with_large_pages(seed: u64) -> (World, SimFs, Store) {
    let large = larkspur_store::Options { page_bytes: 6_000, file_bytes: 1 << 20, ..options() };
    let (mut world, disk) = (World::sized(seed, 120, 100), SimFs::default());
    let mut store = world.import(&disk, large);
    world.follow(&mut store).unwrap();
    (world, disk, store)
}

/// Shows `check` copies of `sound` with one bit forged, in every so many bytes of each page and code.
fn for_each_forgery(seed: u64, sound: &SimFs, step: usize, check: impl Fn(SimFs) + Sync) {
    let path = Path::new("/state/00000001.log");
    let records = StoreFile::read(sound, path).records;
    let data = records.iter().enumerate().filter(|(_, it)| it.holds() != Holds::Commit);
    let places = data.flat_map(|(index, record)| {
        let len = record.payload.len();
        (0..len)
            .filter(move |at| at % step == index % step || at + 1 == len)
            .map(move |at| (index, at))
    });
    places.par_bridge().for_each(|(index, at)| {
        in_case(format_args!("seed {seed}, record {index}, byte {at}"), || {
            check(forged(sound, path, |file| file.records[index].payload[at] ^= 1 << (at % 8)))
        })
    });
}

#[test]
fn an_audit_passes_no_forged_page_or_code_and_a_repair_mends_what_it_finds() {
    // With seed 6 one forgery leaves the pages of a tree that was wiped. With seed 1 one is in the
    // spare half of a path's last byte. With seed 13 one leaves a slot beside an account that has none.
    for seed in sweep_seeds().chain([1, 6, 13]) {
        let (world, sound, store) = with_large_pages(seed);
        let (truth, source) = (leaves(&store).unwrap(), world.import(&SimFs::default(), options()));
        for_each_forgery(seed, &sound, 41, |disk| {
            let mut store = audited(&disk).unwrap_or_else(|error| {
                assert!(matches!(error, Error::Damaged(_)), "{error}");
                disk.repair_store(options()).unwrap();
                let mut store = disk.open_store(options()).unwrap();
                world::assert_consistent(&store);
                world.finish(&source, &mut store);
                store
            });
            store.declare(world.header()).unwrap();
            store.audit(|_| {}).unwrap();
            assert!(leaves(&store).unwrap() == truth);
            let has =
                |code: &Bytes| store.reader().code(&keccak256(code)) == Ok(Some(code.clone()));
            assert!(world.codes.iter().all(has));
        });
    }
}

#[test]
fn a_leaf_that_is_malformed_under_a_valid_checksum_is_damage_to_reads_and_to_blocks() {
    for seed in sweep_seeds() {
        let (mut world, sound, _) = with_large_pages(seed);
        let blocks = [(); 3].map(|()| world.block());
        let proven = Vec::from_iter(world.state.accounts.keys().copied().step_by(10));
        let read_and_write = |disk: SimFs| {
            let mut store = disk.open_store(options())?;
            // A plan decodes only parts of pages, so it runs whether or not all leaves can be read.
            let planned = store.prepare(&blocks);
            for ((tree, key), value) in leaves(&store)? {
                assert!(tree.kind().admits(&value), "{tree:?} has {value:x?} at {key}");
            }
            store.reader().working().cursor().prove(Tree::Accounts, &proven)?;
            planned
                .and_then(|_| store.roll_forward(&blocks, Default::default()))
                .and_then(|_| store.reclaim())
        };
        for_each_forgery(seed, &sound, 7, |disk| {
            let result = read_and_write(disk);
            assert!(matches!(result, Ok(()) | Err(Error::Damaged(_))), "{result:?}");
        });
    }
}

#[test]
fn a_store_whose_index_does_not_have_its_root_does_not_open() {
    let sound = SimFs::default();
    World::sized(0, 1, 0).import(&sound, options());
    let disk = forged(&sound, Path::new("/state/index.00000001.a"), |file| {
        // The accounts have one page, so the root is in its entry, and later in the manifest.
        let root = sound.copy().open_store(options()).unwrap().root();
        let mut payloads = file.records.iter_mut().map(|record| &mut record.payload);
        let root_in = |payload: &[u8]| payload.windows(32).position(|it| it == root);
        let payload = payloads.find(|it| root_in(it).is_some()).unwrap();
        let at = root_in(payload).unwrap();
        payload[at] ^= 1;
    });
    assert!(matches!(disk.open_store(options()), Err(Error::Damaged(_))));
}

#[test]
fn the_index_log_or_the_mark_of_another_store_is_not_believed() {
    let (mut world, sound) = (World::sized(0, 100, 200), SimFs::default());
    let mut store = world.import(&sound, options());
    (0..8).for_each(|_| world.follow(&mut store).unwrap());
    let foreign = |path: &Path| {
        forged(&sound, path, |file| {
            file.header[2] ^= 1;
            file.header[4] += 1 << 32;
        })
    };
    for path in sound.files().iter().filter(|path| SimFs::other_copy(path).is_some()) {
        assert_eq!(audited(&foreign(path)).unwrap().head(), store.head(), "{path:?}");
    }
}

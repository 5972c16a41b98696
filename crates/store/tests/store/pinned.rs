//! A heal that is compacted while its base is pinned. No crash, failure or damage to the heal costs the base.

use std::path::Path;
use std::sync::Arc;

use larkspur_simfs::{Errno, SimFs};
use larkspur_store::{Error, Options, Result, Store};
use larkspur_trie::Proven;
use rayon::prelude::*;

use crate::crashes::{CRASHES, crashed, is_log};
use crate::large_heals::{assert_commands_see, before_a_heal, tight};
use crate::world::{World, in_case};

fn is_pinned(store: &Store) -> bool {
    store.position().is_pinned()
}

fn heal(disk: &SimFs, writes: &[Proven]) -> Result<Store> {
    let mut store = disk.open_store(tight())?;
    for proven in writes {
        store.write(proven)?;
    }
    store.reader().checkpoint().map(|()| store)
}

fn finish(disk: &SimFs, writes: &[Proven], after: &World) -> Result<()> {
    heal(disk, writes)?.declare(after.header())
}

fn roll_back(disk: &SimFs) -> Result<Store> {
    disk.open_store(tight())?.roll_back()?;
    disk.open_store(tight())
}

/// The store of [`before_a_heal`], once most of the heal is written and some of its files have been compacted away.
fn half_healed() -> (SimFs, World, World, Vec<Proven>) {
    let (disk, before, after, writes) = before_a_heal();
    let last_of_base = disk.files().into_iter().rfind(|path| is_log(path)).unwrap();
    assert!(is_pinned(&heal(&disk, &writes[..50]).unwrap()));
    let number =
        |path: &Path| path.file_stem().unwrap().to_str().unwrap().parse::<usize>().unwrap();
    let of_heal =
        Vec::from_iter(disk.files().into_iter().filter(|it| is_log(it) && *it > last_of_base));
    assert!(number(&last_of_base) + of_heal.len() < number(of_heal.last().unwrap()));
    (disk, before, after, writes)
}

#[test]
fn whenever_such_a_heal_crashes_the_disk_has_one_root_or_the_other_and_the_heal_goes_on() {
    let (sound, before, after, writes) = before_a_heal();
    let (store, healing) = sound.record(|| heal(&sound, &writes).unwrap());
    assert!(is_pinned(&store));
    let (_, ending) = sound.record(|| { store }.declare(after.header()).unwrap());
    let (first, last) = (before.header(), after.header());
    healing.par_iter().chain(&ending).enumerate().for_each(|(at, disk)| {
        in_case(at, || {
            let disk = crashed(disk, at % CRASHES.len(), at);
            let read = disk.copy().open_store(Options { read_only: true, ..tight() }).unwrap();
            let head = read.audit(|_| {}).unwrap().header;
            assert!(head == first || (head == last && at >= healing.len()));
            let store = disk.open_store(tight()).unwrap();
            assert!(store.has_base() && store.base() == Some(head));
            drop(store);
            if at % 8 == 0 {
                finish(&disk, &writes, &after).unwrap();
                assert_commands_see(&disk, &after);
            }
        })
    });
}

#[test]
fn a_power_cut_costs_such_a_heal_nothing_that_a_checkpoint_has_covered() {
    let (disk, _, _, writes) = before_a_heal();
    let store = heal(&disk, &writes[..50]).unwrap();
    let opened = crashed(&disk, 1, 0).open_store(tight()).unwrap();
    assert!(is_pinned(&opened) && opened.debts().eq(store.debts()));
}

#[test]
fn it_can_be_rolled_back_whenever_that_crashes_and_whichever_call_fails() {
    let (sound, before, after, writes) = half_healed();
    let counted = sound.copy();
    let (_, moments) = counted.record(|| roll_back(&counted).unwrap());
    let mut disks = Vec::new();
    for (at, moment) in moments.iter().enumerate() {
        disks.extend((0..CRASHES.len()).map(|way| crashed(moment, way, at)));
    }
    disks.par_extend((0..counted.calls()).into_par_iter().map(|call| {
        let disk = sound.copy();
        disk.fail_after(call, Errno::IO);
        roll_back(&disk).ok();
        disk.copy()
    }));
    let base = before.header();
    disks.par_iter().enumerate().for_each(|(at, disk)| {
        in_case(at, || {
            let read = disk.copy().open_store(Options { read_only: true, ..tight() }).unwrap();
            assert_eq!(read.head().as_ref(), Some(&base));
            assert_eq!(roll_back(disk).unwrap().audit(|_| {}).unwrap().header, base);
        })
    });
    finish(&counted, &writes, &after).unwrap();
    assert_commands_see(&counted, &after);
}

#[test]
fn it_can_be_rolled_back_though_the_disk_fills_meanwhile() {
    let (disk, before, ..) = half_healed();
    disk.open_store(tight()).unwrap().roll_back().unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    assert_eq!(disk.open_store(tight()).unwrap().head(), Some(before.header()));
}

#[test]
fn the_loss_or_rot_of_any_file_of_the_heal_costs_only_the_heal() {
    let (sound, before, ..) = half_healed();
    let of_base = before_a_heal().0.files();
    let mut paths = sound.files();
    paths.retain(|path| !(is_log(path) && of_base.contains(path)));
    paths.par_iter().for_each(|path| {
        for is_lost in [false, true] {
            let disk = sound.copy();
            if is_lost {
                disk.replace(path, None);
            } else {
                disk.flip_bit(path, disk.size(path) / 2);
            }
            in_case(path.display(), || {
                disk.repair_store(tight()).unwrap();
                assert_commands_see(&disk, &before);
            });
        }
    });
}

#[test]
fn the_loss_of_a_copy_of_the_bases_index_costs_nothing_and_a_repair_may_crash() {
    let (disk, before, ..) = half_healed();
    crate::index_log::lose_copy(&disk, "a");
    assert!(is_pinned(&disk.open_store(tight()).unwrap()));
    let (_, moments) = disk.record(|| disk.repair_store(tight()).unwrap());
    moments.par_iter().enumerate().for_each(|(at, moment)| {
        in_case(at, || {
            let disk = crashed(moment, at % CRASHES.len(), at);
            disk.repair_store(tight()).unwrap();
            assert_commands_see(&disk, &before);
        })
    });
}

#[test]
fn damage_that_a_read_meets_in_the_heal_is_not_mended_at_the_cost_of_the_base() {
    let (disk, before, ..) = half_healed();
    let of_base = before_a_heal().0.files();
    let mut store = disk.open_store(tight()).unwrap();
    for path in disk.files().iter().filter(|path| is_log(path) && !of_base.contains(path)) {
        disk.flip_bit(path, disk.size(path) / 2);
    }
    assert!(store.reader().scrub(|| true).is_err());
    assert!(matches!(store.mend(), Err(Error::Damaged(_))));
    drop(store);
    disk.repair_store(tight()).unwrap();
    assert_commands_see(&disk, &before);
}

#[test]
fn a_backup_of_the_running_store_has_the_base() {
    let (disk, before, after, writes) = half_healed();
    let store = disk.open_store(tight()).unwrap();
    let read = Store::open_while_in_use_on(Arc::new(disk.clone()), SimFs::STORE).unwrap();
    assert!(read.is_healing_over_base());
    store.reader().clone_to(Path::new("/clone")).unwrap();
    drop(store);
    finish(&disk, &writes, &after).unwrap();
    read.reader().clone_to(Path::new("/backup")).unwrap();
    for folder in ["/clone", "/backup"] {
        let options = Options { read_only: true, ..tight() };
        let copy = Store::open_on(Arc::new(disk.clone()), folder, options).unwrap();
        assert_eq!(copy.audit(|_| {}).unwrap().header, before.header());
    }
}

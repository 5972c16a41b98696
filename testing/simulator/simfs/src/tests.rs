//! The store's tests are only as good as this file system is harsh.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use larkspur_store::{File, FileSystem};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::{Errno, SimFs, Survives};

fn path(name: &str) -> &Path {
    Path::new(name)
}

/// A disk with the durable file `/a`, which holds `old.`.
fn with_file() -> (SimFs, Arc<dyn File>) {
    let disk = SimFs::default();
    let file = disk.create(path("/a")).unwrap();
    file.write_at(b"old.", 0).and_then(|()| file.sync()).unwrap();
    disk.sync_dir(path("/")).unwrap();
    (disk, file)
}

/// All that `look` sees after many different power cuts.
fn outcomes<T: Ord>(disk: &SimFs, look: impl Fn(&SimFs) -> T) -> BTreeSet<T> {
    let cut = |seed| {
        let copy = disk.copy();
        copy.cut_power(Survives::Some, &mut StdRng::seed_from_u64(seed));
        look(&copy)
    };
    (0..2000).map(cut).collect()
}

fn contents(disk: &SimFs) -> Vec<u8> {
    disk.read(path("/a"))
}

#[test]
fn unsynced_writes_are_kept_lost_reordered_or_torn_and_synced_ones_stay() {
    let (disk, file) = with_file();
    file.write_at(b"AAA", 4).and_then(|()| file.write_at(b"BBB", 7)).unwrap();
    let left = outcomes(&disk, contents);
    for tail in ["AAABBB", "", "AAA", "\0\0\0BBB", "AA", "A\0ABBB", "\0\0\0"] {
        assert!(left.contains(format!("old.{tail}").as_bytes()), "{tail:?}");
    }
    assert!(left.iter().any(|bytes| bytes[4..].iter().any(|byte| !b"AB\0".contains(byte))));
    assert!(left.iter().all(|bytes| bytes.starts_with(b"old.")));

    file.sync().unwrap();
    assert_eq!(outcomes(&disk, contents), [b"old.AAABBB".to_vec()].into());
}

#[test]
fn each_change_of_a_name_may_be_forgotten_until_its_own_folder_is_synced() {
    let (disk, _) = with_file();
    disk.replace(path("/gone"), Some(Vec::new()));
    disk.create_dir(path("/other")).unwrap();
    disk.create(path("/new")).unwrap().sync().unwrap();
    disk.rename(path("/a"), path("/b")).unwrap();
    disk.remove(path("/gone")).unwrap();
    disk.sync_dir(path("/other")).unwrap();
    // Each of the three is kept or not by itself, and a rename is never half made.
    assert_eq!(outcomes(&disk, SimFs::files).len(), 8);

    disk.sync_dir(path("/")).unwrap();
    assert_eq!(outcomes(&disk, SimFs::files), [vec!["/b".into(), "/new".into()]].into());
}

#[test]
fn a_synced_folder_is_lost_with_its_files_unless_its_parent_is_synced() {
    let disk = SimFs::default();
    disk.create_dir(path("/dir")).unwrap();
    disk.create(path("/dir/a")).unwrap();
    disk.sync_dir(path("/dir")).unwrap();
    assert_eq!(outcomes(&disk, |disk| disk.files().len()), [0, 1].into());
}

#[test]
fn after_a_failed_sync_the_bytes_are_only_in_the_cache_and_the_next_sync_succeeds() {
    let (disk, file) = with_file();
    file.write_at(b"new", 4).unwrap();
    disk.fail_after(0, Errno::IO);
    assert!(file.sync().is_err() && file.sync().is_ok());
    assert_eq!(contents(&disk), b"old.new");
    assert_eq!(outcomes(&disk, contents), [b"old.".to_vec()].into());

    file.write_at(b"!", 7).and_then(|()| file.drop_cache()).unwrap();
    assert_eq!(contents(&disk), b"old.\0\0\0!");
}

#[test]
fn every_kind_of_call_can_fail() {
    let calls = |disk: &SimFs| -> io::Result<()> {
        disk.create_dir(path("/dir"))?;
        disk.lock(path("/dir"), false)?;
        let file = disk.create(path("/dir/a"))?;
        file.allocate(1)?;
        file.write_at(b"a", 0)?;
        file.sync()?;
        file.drop_cache()?;
        file.read_at(&mut [0], 0)?;
        file.size()?;
        file.links()?;
        disk.open(path("/dir/a"))?;
        disk.link(path("/dir/a"), path("/dir/b"))?;
        disk.rename(path("/dir/b"), path("/dir/c"))?;
        disk.remove(path("/dir/c"))?;
        disk.list(path("/dir"))?;
        disk.sync_dir(path("/dir"))
    };
    let fails = |call: &u64| {
        let disk = SimFs::default();
        disk.fail_after(*call, Errno::IO);
        calls(&disk).is_err()
    };
    assert_eq!((0..).take_while(fails).count(), 16);
}

#[test]
fn a_removed_file_keeps_its_room_while_it_is_open() {
    let (disk, file) = with_file();
    disk.set_capacity(Some(4));
    disk.remove(path("/a")).unwrap();
    let other = disk.create(path("/b")).unwrap();
    assert_eq!(other.write_at(b"b", 0).unwrap_err().kind(), ErrorKind::StorageFull);
    drop(file);
    other.write_at(b"b", 0).unwrap();
}

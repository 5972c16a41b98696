//! What the simulator asks of a joiner's simulated file system, and does to it.

use std::path::{Path, PathBuf};

use larkspur_adversary::{SeededRng, spread};
use larkspur_simfs::{SimFs, Survives};
use larkspur_store::Store;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::node::VALIDATORS;
use crate::promises::{Verdict, Violation};
use crate::setup::Setup;

/// A copy of `disk` that has only what was synced.
pub(crate) fn synced_copy(disk: &SimFs) -> SimFs {
    let copy = disk.copy();
    copy.cut_power(Survives::None, &mut SeededRng::seed_from_u64(0));
    copy
}

pub(super) fn files_in(disk: &SimFs, folder: impl AsRef<Path>) -> Vec<PathBuf> {
    let mut files = with_parity_in(disk, folder);
    files.retain(|path| !SimFs::is_parity(path));
    files
}

fn with_parity_in(disk: &SimFs, folder: impl AsRef<Path>) -> Vec<PathBuf> {
    let mut files = disk.all_files();
    files.retain(|path| path.starts_with(&folder));
    files
}

/// Whether a power cut would lose no write of the store.
pub(super) fn is_durable(disk: &SimFs) -> bool {
    let is_log = |path: &PathBuf| path.extension().is_some_and(|kind| kind == "log");
    let is_written = |path: &PathBuf| is_log(path) || SimFs::other_copy(path).is_some();
    !disk.unsynced_files().iter().any(|path| path.starts_with(SimFs::STORE) && is_written(path))
}

/// The bound on the store's folder, for so many `states` that have had at most `flat_bytes` each.
pub(super) fn is_within_bound(
    disk: &SimFs,
    setup: &Setup,
    states: usize,
    flat_bytes: usize,
    head: u64,
) -> Verdict {
    let is_header_log = |file: &PathBuf| file.to_string_lossy().contains("/headers.");
    let (header_log, files): (Vec<_>, Vec<_>) =
        with_parity_in(disk, SimFs::STORE).into_iter().partition(is_header_log);
    // It comes on top, with a sector for each 50 blocks in each of its two files.
    let header_bytes: usize = header_log.iter().map(|file| disk.size(file)).sum();
    if header_bytes > 2 * 4096 * (head as usize / 50 + 1) {
        return Err(Violation::Bound(format!(
            "its header log has {header_bytes} bytes at block {head}"
        )));
    }
    let bytes: usize = files.iter().map(|file| disk.size(file)).sum();
    let limit = states * (setup.store.slack_bytes as usize + flat_bytes * 3 / 2);
    if bytes > limit + limit * setup.excess_percent / 100 {
        let sizes = Vec::from_iter(files.iter().map(|file| (file, disk.size(file))));
        return Err(Violation::Bound(format!(
            "its files have {bytes} bytes, of {limit}: {sizes:?}"
        )));
    }
    Ok(())
}

/// Whether a store may be over its size limit: while it says that it keeps the files of a whole or a lost root, and
/// after that only until its writer rests.
#[derive(Default)]
pub(super) struct Overdraft {
    /// The root that was last kept, until the room for it is due back.
    kept_root: Option<u64>,
}

impl Overdraft {
    /// Follows each job of the writer, which `rests` if it had nothing to write and nothing to compact. Only a disk that
    /// `was_harmed` can have lost a root.
    pub(super) fn observe(&mut self, store: &Store, rests: bool, was_harmed: bool) {
        let disk_use = store.reader().disk_use();
        let kept_root =
            disk_use.and_then(|it| it.kept_root.or(it.lost_root.filter(|_| was_harmed)));
        if kept_root.is_some() || rests {
            self.kept_root = kept_root;
        }
    }

    pub(super) fn is_allowed(&self) -> bool {
        self.kept_root.is_some()
    }
}

/// Harms one file: mostly by a flipped byte, and now and then by cutting it short or removing it.
/// Returns which file.
pub(super) fn rot(disk: &SimFs, rng: &mut SeededRng) -> Option<PathBuf> {
    let mut files = [files_in(disk, SimFs::STORE), files_in(disk, VALIDATORS)].concat();
    files.retain(|path| !path.ends_with("reserve") && !disk.read(path).is_empty());
    let path = files.choose(rng)?;
    let mut bytes = disk.read(path);
    let at = rng.random_range(0..bytes.len());
    match rng.random_range(0..8) {
        0 => {
            disk.replace(path, None);
            return Some(path.clone());
        }
        1 => bytes.truncate(at),
        _ => bytes[at] ^= rng.random_range(1..=u8::MAX),
    }
    disk.replace(path, Some(bytes));
    Some(path.clone())
}

/// Makes some bytes of one file of the store unreadable, and returns which file.
pub(super) fn break_sector(disk: &SimFs, rng: &mut SeededRng) -> Option<PathBuf> {
    let path = files_in(disk, SimFs::STORE).choose(rng).cloned()?;
    let first = rng.random_range(0..=disk.read(&path).len());
    disk.make_unreadable(&path, first..first + spread(1..4_096, rng) as usize);
    Some(path)
}

/// Gives the store the files of `backup` in the place of its own, as an operator's copy does.
pub(super) fn restore(disk: &SimFs, backup: &str) {
    files_in(disk, SimFs::STORE).iter().for_each(|path| disk.replace(path, None));
    for path in with_parity_in(disk, backup) {
        let name = path.strip_prefix(backup).expect("it is in that folder");
        disk.replace(&Path::new(SimFs::STORE).join(name), Some(disk.read(&path)));
    }
}

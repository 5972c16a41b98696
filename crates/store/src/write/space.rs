//! How much of each file of the log is still needed.

use std::collections::BTreeMap;

use larkspur_trie::{Path, Tree};

use crate::code::is_small_code;
use crate::files::{Location, Log, LogPosition};
use crate::index::{Index, pages_under};
use crate::pages::Stored;
use crate::{Error, Options, Result};

/// A file is a 64th of the store, so that a lost one costs little and few have to be open.
const FILES: u64 = 64;

/// Writes in bulk fill files of a 16th of the store, and of at least 16 times the least size.
const BULK_FILES: u64 = 16;

/// No file is meant to be larger, since compaction needs room for one and a clone copies one.
const MAX_FILE_BYTES: u64 = 256 << 20;

/// One file of the log.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FileUse {
    pub bytes: u64,
    /// The size of its records that some version of the index names.
    pub live_bytes: u64,
    /// The size of the deltas of its pages, wherever those lie.
    pub delta_bytes: u64,
    /// Whether a clone has it too, when that was last looked at.
    pub is_shared: bool,
    /// Whether a pinned base needs it. All of it then stays, and none counts as garbage.
    pub is_pinned: bool,
}

impl FileUse {
    pub(crate) fn garbage_bytes(&self) -> u64 {
        if self.is_pinned {
            return 0;
        }
        // After a heal is resumed, a held page and its successor can share a base. It counts twice.
        self.bytes.saturating_sub(self.live_bytes)
    }
}

/// The use of all files.
#[derive(Debug, Default)]
pub(crate) struct Space {
    files: BTreeMap<u32, FileUse>,
    live_bytes: u64,
    /// How many pages and codes the index has, and how many of those are small codes.
    entries: u64,
    small_codes: u64,
}

impl Space {
    /// Measures the files of a store that is being opened. Fails if a record is not in them.
    pub(crate) fn measure(log: &Log, index: &Index) -> Result<Self> {
        let mut space = Self::default();
        for (number, file) in log.files() {
            space.files.insert(number, FileUse { bytes: file.size()?, ..FileUse::default() });
        }
        let mut lost = None;
        let mut pages = 0;
        let mut add = |record: Location| match space.files.get(&record.start.file) {
            Some(file) if record.end() <= file.bytes && record.bytes() <= file.garbage_bytes() => {
                space.add(record)
            }
            _ => lost = Some(record.start),
        };
        let mut delta_bytes = BTreeMap::<u32, u64>::new();
        for (tree, root) in index.trees(Tree::Accounts) {
            pages_under(index, (tree, Path::ROOT), root, |page| {
                page.stored.records().for_each(&mut add);
                *delta_bytes.entry(page.stored.base().start.file).or_default() +=
                    page.stored.delta_bytes();
                pages += 1;
            });
        }
        index.codes().values().copied().for_each(add);
        if let Some(lost) = lost {
            return Err(Error::Damaged(format!("the record at {lost} is missing")));
        }
        for (number, bytes) in delta_bytes {
            space.files.entry(number).or_default().delta_bytes = bytes;
        }
        space.entries = pages + index.codes().len() as u64;
        space.small_codes = index.codes().values().filter(|it| is_small_code(**it)).count() as u64;
        space.look_for_clones(log)?;
        Ok(space)
    }

    /// Pins the files up to `end`, and no others.
    pub(super) fn pin(&mut self, end: Option<LogPosition>) {
        for (number, file) in &mut self.files {
            file.is_pinned = end.is_some_and(|end| *number <= end.file);
        }
    }

    /// Finds out which files are shared now.
    pub(crate) fn look_for_clones(&mut self, log: &Log) -> Result<()> {
        for (number, file) in log.files() {
            self.files.entry(number).or_default().is_shared = file.links()? > 1;
        }
        Ok(())
    }

    /// Each file, by ascending number.
    pub(crate) fn files(&self) -> impl Iterator<Item = (u32, &FileUse)> + Clone {
        self.files.iter().map(|(number, file)| (*number, file))
    }

    pub(crate) fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    /// The part of that which is deltas.
    pub(crate) fn delta_bytes(&self) -> u64 {
        self.files.values().map(|file| file.delta_bytes).sum()
    }

    /// The size of all files.
    pub(crate) fn bytes(&self) -> u64 {
        self.files.values().map(|file| file.bytes).sum()
    }

    /// Whether `record` lies in one of them, live or not.
    pub(crate) fn has(&self, record: Location) -> bool {
        self.files.get(&record.start.file).is_some_and(|file| record.end() <= file.bytes)
    }

    /// The size of the files that no clone shares.
    pub(crate) fn own_bytes(&self) -> u64 {
        self.files.values().filter(|file| !file.is_shared).map(|file| file.bytes).sum()
    }

    pub(crate) fn entries(&self) -> u64 {
        self.entries
    }

    pub(crate) fn small_codes(&self) -> u64 {
        self.small_codes
    }

    /// The size at which the head is ended.
    pub(crate) fn file_bytes(&self, options: &Options) -> u64 {
        (self.live_bytes / FILES).min(MAX_FILE_BYTES).max(options.file_bytes)
    }

    /// The live records that compaction looks for in one walk through the index. Were that one file's, which
    /// stop growing, each byte compacted would cost more the larger the store is.
    pub(crate) fn compacted_together_bytes(&self, options: &Options) -> u64 {
        (self.live_bytes / FILES).max(options.file_bytes)
    }

    /// The size at which the head is ended for writes in bulk. The device is idle while one file is ended and the next begun.
    pub(super) fn bulk_file_bytes(&self, options: &Options) -> u64 {
        // Under the size limit of a small store there is no room to compact a larger file.
        let least_bytes = BULK_FILES * options.file_bytes;
        let least_bytes = (self.live_bytes / 4).clamp(least_bytes / 2, least_bytes);
        (self.live_bytes / BULK_FILES).min(MAX_FILE_BYTES).max(least_bytes)
    }

    /// Notes that the log now ends at `end`.
    pub(super) fn grow_to(&mut self, end: LogPosition) {
        self.files.entry(end.file).or_default().bytes = end.offset.into();
    }

    fn add(&mut self, record: Location) {
        self.file_of(record).live_bytes += record.bytes();
        self.live_bytes += record.bytes();
    }

    pub(super) fn add_page(&mut self, page: Stored) {
        for record in page.records() {
            self.add(record);
        }
        self.file_of(page.base()).delta_bytes += page.delta_bytes();
        self.entries += 1;
    }

    pub(super) fn release_page(&mut self, log: &Log, page: Stored) {
        for record in page.records() {
            self.release(record);
        }
        if let Some(delta) = page.delta() {
            self.file_of(page.base()).delta_bytes -= delta.bytes();
            log.deltas().release(delta);
        }
        self.entries -= 1;
    }

    pub(super) fn add_code(&mut self, record: Location) {
        self.add(record);
        self.entries += 1;
        self.small_codes += u64::from(is_small_code(record));
    }

    pub(super) fn release_code(&mut self, record: Location) {
        self.release(record);
        self.entries -= 1;
        self.small_codes -= u64::from(is_small_code(record));
    }

    /// Notes that no version needs `record` any more.
    fn release(&mut self, record: Location) {
        self.file_of(record).live_bytes -= record.bytes();
        self.live_bytes -= record.bytes();
    }

    pub(super) fn remove(&mut self, number: u32) {
        let file = self.files.remove(&number);
        assert!(
            file.is_none_or(|file| file.live_bytes == 0),
            "a file with live records is removed"
        );
    }

    fn file_of(&mut self, record: Location) -> &mut FileUse {
        self.files.get_mut(&record.start.file).expect("the index names only files of the log")
    }
}

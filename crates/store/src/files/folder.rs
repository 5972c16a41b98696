//! The store's folder and the names in it.

use std::fmt;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use super::header::{FORMAT, OLDEST_FORMAT};
use super::parity::Protected;
use super::retry::FailedReads;
use super::system::{File, FileSystem, Lock, SECTOR_BYTES};
use crate::{Error, Result};

/// Files that only the first format has, which was a RocksDB database.
const FIRST_FORMAT_FILES: [&str; 2] = ["CURRENT", "IDENTITY"];

/// A file of the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Name {
    /// A part of the log. Numbers start at one.
    Log(u32),
    /// A snapshot of the index, which spares an opening most of the log.
    Snapshot,
    /// The next snapshot, until it is complete.
    SnapshotDraft,
    /// How far the log has been synced, which tells damage from a torn write.
    Mark,
    /// The mark of a new opening, until it is durable.
    MarkDraft,
    /// The snapshot of a [pinned](super::pin) base.
    BaseSnapshot,
    /// Its mark, while the store goes back to it.
    BaseMark,
    /// Room that is kept for compacting a full disk.
    Reserve,
    /// A part of the block log. Numbers start at one.
    BlockLog(u32),
    /// The same for the undo log.
    Undo(u32),
    /// The second copy of what the block log's floor says that clients have been told.
    Vows,
    /// The next such copy, until it is durable.
    VowsDraft,
    /// A part of the header log. Numbers start at zero.
    Headers(u64),
    /// The headers that the sectors of that part have no room for.
    SpilledHeaders(u64),
    /// The trie nodes of the proof log.
    Proofs,
    OlderProofs,
    /// Its pivots and blocks.
    Pivots,
    OlderPivots,
    /// In format 10, blocks that waited to be applied.
    Blocks,
    BlocksDraft,
    /// In format 10, the newest block that a validator had handed in.
    Submitted,
    SubmittedDraft,
    /// In format 10, one of the last blocks that were applied.
    Applied(u8),
    /// What is to be left of a file of the log whose last writes are rolled back.
    LogDraft,
    /// There for a moment, to find out whether the device works, or has room.
    Probe,
}

impl Name {
    /// Whether roots or blocks are read from it. The block log is left out, since it syncs its own files.
    fn has_data(&self) -> bool {
        let is_of_format_10 = matches!(self, Self::Blocks | Self::Submitted | Self::Applied(_));
        is_of_format_10
            || matches!(self, Self::Log(_) | Self::Undo(_) | Self::Snapshot | Self::BaseSnapshot)
    }

    /// Whether it has [parity](super::parity). A bad sector in any other file costs no root.
    pub(super) fn has_parity(&self) -> bool {
        let is_snapshot = matches!(self, Self::Snapshot | Self::SnapshotDraft | Self::BaseSnapshot);
        is_snapshot || self.is_mirrored() || matches!(self, Self::Log(_) | Self::LogDraft)
    }

    /// Whether that parity is a second copy.
    pub(super) fn is_mirrored(&self) -> bool {
        matches!(self, Self::Mark | Self::MarkDraft | Self::BaseMark)
    }

    /// The opposite of [`Folder::path`].
    pub(super) fn parse(name: &str) -> Option<Self> {
        Some(match name {
            "index" => Self::Snapshot,
            "index.draft" => Self::SnapshotDraft,
            "mark" => Self::Mark,
            "mark.draft" => Self::MarkDraft,
            "base.index" => Self::BaseSnapshot,
            "base.mark" => Self::BaseMark,
            "proofs" => Self::Proofs,
            "proofs.older" => Self::OlderProofs,
            "proofs.pivots" => Self::Pivots,
            "proofs.pivots.older" => Self::OlderPivots,
            "reserve" => Self::Reserve,
            "vows" => Self::Vows,
            "vows.draft" => Self::VowsDraft,
            "blocks" => Self::Blocks,
            "blocks.draft" => Self::BlocksDraft,
            "submitted" => Self::Submitted,
            "submitted.draft" => Self::SubmittedDraft,
            "log.draft" => Self::LogDraft,
            "probe" => Self::Probe,
            _ => match name.split_once('.')? {
                ("applied", place) => Self::Applied(place.parse().ok()?),
                ("blocks", number) if number.len() >= 8 => Self::BlockLog(number.parse().ok()?),
                ("undo", number) if number.len() >= 8 => Self::Undo(number.parse().ok()?),
                ("headers", rest) if let Some(number) = rest.strip_prefix("spilled.") => {
                    Self::SpilledHeaders(number.parse().ok()?)
                }
                ("headers", number) if number.len() >= 8 => Self::Headers(number.parse().ok()?),
                _ => Self::Log(log_number(name)?),
            },
        })
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Log(number) => write!(f, "{number:08}.log"),
            Self::Snapshot => f.write_str("index"),
            Self::SnapshotDraft => f.write_str("index.draft"),
            Self::Mark => f.write_str("mark"),
            Self::MarkDraft => f.write_str("mark.draft"),
            Self::BaseSnapshot => f.write_str("base.index"),
            Self::BaseMark => f.write_str("base.mark"),
            Self::Proofs => f.write_str("proofs"),
            Self::OlderProofs => f.write_str("proofs.older"),
            Self::Pivots => f.write_str("proofs.pivots"),
            Self::OlderPivots => f.write_str("proofs.pivots.older"),
            Self::Reserve => f.write_str("reserve"),
            Self::Vows => f.write_str("vows"),
            Self::VowsDraft => f.write_str("vows.draft"),
            Self::BlockLog(number) => write!(f, "blocks.{number:08}"),
            Self::Undo(number) => write!(f, "undo.{number:08}"),
            Self::Headers(number) => write!(f, "headers.{number:08}"),
            Self::SpilledHeaders(number) => write!(f, "headers.spilled.{number:08}"),
            Self::Blocks => f.write_str("blocks"),
            Self::BlocksDraft => f.write_str("blocks.draft"),
            Self::Submitted => f.write_str("submitted"),
            Self::SubmittedDraft => f.write_str("submitted.draft"),
            Self::Applied(place) => write!(f, "applied.{place}"),
            Self::LogDraft => f.write_str("log.draft"),
            Self::Probe => f.write_str("probe"),
        }
    }
}

fn log_number(name: &str) -> Option<u32> {
    name.strip_suffix(".log").filter(|number| number.len() >= 8)?.parse().ok()
}

/// A folder on some file system.
#[derive(Clone)]
pub(crate) struct Folder {
    pub(super) fs: Arc<dyn FileSystem>,
    pub(super) dir: PathBuf,
    pub(super) is_read_only: bool,
    /// The size of the sectors of the parity that is written.
    pub(super) sector_bytes: usize,
    pub(super) failed_reads: Arc<FailedReads>,
    /// The folder of which it is a [view](Self::at_base).
    pub(super) underlying: Option<Arc<Self>>,
}

impl Folder {
    pub(crate) fn new(fs: Arc<dyn FileSystem>, dir: &Path) -> Self {
        Self {
            fs,
            dir: dir.into(),
            is_read_only: false,
            sector_bytes: SECTOR_BYTES,
            failed_reads: Arc::default(),
            underlying: None,
        }
    }

    /// A read-only folder is never written to, not even to probe its device.
    pub(crate) fn read_only(self, is_read_only: bool) -> Self {
        Self { is_read_only, ..self }
    }

    /// A model of a smaller disk has smaller sectors.
    pub(crate) fn with_sectors_of(self, sector_bytes: usize) -> Self {
        Self { sector_bytes, ..self }
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    /// Another folder on the same file system.
    pub(crate) fn beside(&self, dir: &Path) -> Self {
        Self::new(self.fs.clone(), dir).with_sectors_of(self.sector_bytes)
    }

    pub(super) fn path(&self, name: Name) -> PathBuf {
        self.dir.join(name.to_string())
    }

    pub(crate) fn dir(&self) -> &Path {
        &self.dir
    }

    /// Makes the folder if it is missing, and its own name durable.
    pub(crate) fn make(&self) -> Result<()> {
        self.fs.create_dir(&self.dir)?;
        let parent = self.dir.parent().filter(|parent| !parent.as_os_str().is_empty());
        Ok(self.fs.sync_dir(parent.unwrap_or(Path::new(".")))?)
    }

    pub(crate) fn lock(&self, shared: bool) -> Result<Lock> {
        self.fs.lock(&self.dir, shared)?.ok_or(Error::Locked)
    }

    /// The numbers of the log's files, ascending. Fails if the folder is of the first format.
    pub(crate) fn log_numbers(&self) -> Result<Vec<u32>> {
        let names = self.fs.list(&self.dir)?;
        if names.iter().any(|name| FIRST_FORMAT_FILES.contains(&name.as_str())) {
            return Err(Error::OtherFormat { found: 1, oldest: OLDEST_FORMAT, expected: FORMAT });
        }
        let mut numbers: Vec<u32> = names.iter().filter_map(|name| log_number(name)).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// The store's files that are there, in any order.
    pub(crate) fn names(&self) -> Result<Vec<Name>> {
        Ok(self.fs.list(&self.dir)?.iter().filter_map(|name| Name::parse(name)).collect())
    }

    /// The numbers of the block log's files, ascending.
    pub(crate) fn block_log_numbers(&self) -> Result<Vec<u32>> {
        self.numbers(|name| if let Name::BlockLog(number) = name { Some(number) } else { None })
    }

    /// The numbers of the files that `number` gives one, ascending.
    pub(crate) fn numbers(&self, number: impl Fn(Name) -> Option<u32>) -> Result<Vec<u32>> {
        let mut numbers = Vec::from_iter(self.names()?.into_iter().filter_map(number));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Opens a file for reading, if it exists.
    pub(crate) fn open(&self, name: Name) -> Result<Option<Arc<dyn File>>> {
        match self.fs.open(&self.path(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            opened => Ok(Some(Protected::of(self, name, opened?))),
        }
    }

    /// The same, for writing over its bytes. No clone may share the file.
    pub(crate) fn open_to_overwrite(&self, name: Name) -> Result<Option<Arc<dyn File>>> {
        match self.fs.open_to_overwrite(&self.path(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            opened => Ok(Some(opened?)),
        }
    }

    /// Makes a new, empty file. An old one is removed and not overwritten: a clone may share it.
    pub(crate) fn create(&self, name: Name) -> Result<Arc<dyn File>> {
        self.remove(name)?;
        Ok(Protected::of(self, name, self.fs.create(&self.path(name))?))
    }

    /// Removes a file and its parity, if they exist.
    pub(crate) fn remove(&self, name: Name) -> Result<()> {
        match self.fs.remove(&self.path(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            removed => removed?,
        }
        if name.has_parity() { self.remove_parity(name) } else { Ok(()) }
    }

    /// Renames a file, and its parity with it.
    pub(crate) fn rename(&self, from: Name, to: Name) -> Result<()> {
        if to.is_mirrored() {
            return self.rename_with_mirror(from, to);
        }
        if to.has_parity() {
            return self.rename_with_parity(from, to);
        }
        Ok(self.fs.rename(&self.path(from), &self.path(to))?)
    }

    /// Gives a file the name `to` in `other`. False if the file system cannot link the two.
    pub(crate) fn link(&self, name: Name, other: &Self, to: Name) -> bool {
        self.fs.link(&self.path(name), &other.path(to)).is_ok()
    }

    /// Makes its names durable.
    pub(crate) fn sync(&self) -> Result<()> {
        Ok(self.fs.sync_dir(&self.dir)?)
    }

    /// Makes the bytes of all files that [have data](Name::has_data) durable. If that fails, reads show what the device has.
    pub(crate) fn sync_files(&self) -> Result<()> {
        for name in self.names()?.into_iter().filter(Name::has_data) {
            if let Some(file) = self.open(name)?
                && let Err(error) = file.sync()
            {
                // Linux now calls those bytes clean, and the next sync would succeed.
                file.drop_cache()?;
                return Err(error.into());
            }
        }
        self.sync_parity_files()
    }

    pub(crate) fn free_bytes(&self) -> Option<u64> {
        self.fs.free_bytes(&self.dir)
    }

    /// Whether `bytes` more can be written. They are taken for a moment, since a quota does not show.
    pub(crate) fn has_room(&self, bytes: u64) -> Result<bool> {
        if self.free_bytes().is_some_and(|free_bytes| free_bytes < bytes) {
            return Ok(false);
        }
        let file = self.create(Name::Probe)?;
        self.remove(Name::Probe)?;
        match file.allocate(bytes).map_err(Error::from) {
            Err(Error::Full) => Ok(false),
            taken => taken.map(|()| true),
        }
    }

    pub(super) fn pause(&self, time: Duration) {
        self.fs.pause(time);
    }

    pub(crate) fn random(&self) -> u64 {
        self.fs.random()
    }
}

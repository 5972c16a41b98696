//! The undo log: a copy on disk of the index's history, so that held roots outlast the process.
//!
//! While roots are held, each write appends one record, which only a clean stop syncs. A record names the state before
//! and after its write by a *fingerprint*. An opening follows those back from the state that it has found, as far as they
//! lead. So a record that is lost, damaged, left from a write that was rolled back, or another store's costs only the
//! roots before it, and no failure here is an error of the store.
//!
//! A download's views of earlier pivots outlast the process in the same way, and each of its checkpoints syncs the files.
//!
//! The files lie in room that is kept free for other writes, and make way before any of those needs it.

mod record;
mod restore;

use std::collections::VecDeque;
use std::sync::Arc;

use twox_hash::XxHash3_64;

use self::record::{Summary, Undoing};
pub(crate) use self::restore::Restored;
use crate::files::{
    File, Folder, HEADER_BYTES, Header, Log, LogPosition, Name, RecordKind, Records,
};
use crate::index::{Index, Version};
use crate::meta::{Commit, Meta};
use crate::write::changes::Changes;
use crate::{Options, Position, Result};

/// A file has a 32nd of the slack, and at most this, or else one record. So few roots go with each.
const FILE_DIVISOR: u64 = 32;
const MAX_FILE_BYTES: u64 = 4 << 20;

/// A store's undo log. Only the writer uses it.
pub(crate) struct UndoLog {
    folder: Folder,
    /// What each file begins with.
    identity: Header,
    file_bytes: u64,
    retained_roots: u64,
    /// Oldest first.
    files: VecDeque<UndoFile>,
    /// The last of them, while it takes records.
    head: Option<Arc<dyn File>>,
    /// The number of each root that can be read, oldest first, with the last version that has it.
    roots: VecDeque<(u64, Version)>,
    /// The same for the newest view of a download's pivot.
    pivot_view: Option<(u64, Version)>,
    /// What these files and those of the log of pages may take together.
    limit_bytes: u64,
    /// Versions before this one may not be restored, since a record after them is missing.
    first_version: Version,
}

struct UndoFile {
    number: u32,
    bytes: u64,
    /// The version that the write of its last record made.
    last_version: Version,
}

/// A write that is in the log, and not yet in the index.
pub(crate) struct LoggedWrite<'a> {
    pub changes: &'a Changes,
    /// Where its records are.
    pub start: LogPosition,
    pub before: &'a Meta,
    pub commit: &'a Commit,
}

impl UndoLog {
    /// That of the store of `log`. It knows no files until it is [restored](Self::restore), and has no room until
    /// that is [allowed](Self::allow).
    pub(crate) fn new(log: &Log, options: &Options) -> Self {
        Self {
            folder: log.folder().clone(),
            identity: log.header(LogPosition::default()),
            file_bytes: (options.slack_bytes / FILE_DIVISOR).min(MAX_FILE_BYTES),
            retained_roots: options.retained_roots.into(),
            files: VecDeque::new(),
            head: None,
            roots: VecDeque::new(),
            pivot_view: None,
            limit_bytes: 0,
            first_version: 0,
        }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.bytes).sum()
    }

    /// Whether it has the records of all writes since `version`, which can still be read.
    pub(crate) fn reaches(&self, version: Version) -> bool {
        self.first_version <= version
    }

    /// Lets it take what the log of pages leaves of `limit_bytes`. That has `log_bytes` now.
    pub(crate) fn allow(&mut self, limit_bytes: u64, log_bytes: u64) {
        self.limit_bytes = limit_bytes;
        self.make_way_for(log_bytes);
    }

    /// Removes its oldest files until `other_bytes` fit beside the rest. Returns whether they do.
    pub(crate) fn make_way_for(&mut self, other_bytes: u64) -> bool {
        let mut bytes = self.bytes().saturating_add(other_bytes);
        while bytes > self.limit_bytes
            && let Some(removed_bytes) = self.remove_oldest()
        {
            bytes -= removed_bytes;
        }
        bytes <= self.limit_bytes
    }

    /// Removes all of its files.
    pub(crate) fn clear(&mut self) {
        while self.remove_oldest().is_some() {}
    }

    /// Returns the size of the file, if there was one and it could be removed.
    fn remove_oldest(&mut self) -> Option<u64> {
        self.folder.remove(Name::Undo(self.files.front()?.number)).ok()?;
        if self.files.len() == 1 {
            self.head = None;
        }
        let removed = self.files.pop_front()?;
        self.first_version = self.first_version.max(removed.last_version);
        Some(removed.bytes)
    }

    /// Keeps what it takes to undo `write`, if a root or a view from before it is among the versions from `oldest` on.
    pub(crate) fn append(
        &mut self,
        index: &Index,
        write: LoggedWrite<'_>,
        oldest: Version,
        log_bytes: u64,
    ) {
        self.try_to_append(index, write, oldest, log_bytes);
        let version = index.version() + 1;
        if self.head.is_none() || self.files.back().is_none_or(|it| it.last_version != version) {
            self.first_version = version;
        }
    }

    fn try_to_append(
        &mut self,
        index: &Index,
        write: LoggedWrite<'_>,
        oldest: Version,
        log_bytes: u64,
    ) {
        let LoggedWrite { changes, start, before, commit } = write;
        let head = before.position.head();
        if let Some(head) = head {
            self.note_root(head.number, index.version());
        }
        if self.waits_for_verdict(&before.position, &commit.meta.position, oldest) {
            return;
        }
        while self.roots.pop_front_if(|(_, version)| *version < oldest).is_some() {}
        // The records do not say which storage is hidden.
        if !commit.meta.position.has_base() || !before.orphans.is_empty() {
            self.roots.clear();
        }
        let is_download = before.position.base().is_none() && before.orphans.is_empty();
        self.pivot_view.take_if(|(_, version)| *version < oldest || !is_download);
        let oldest_number = match (self.roots.front(), self.pivot_view) {
            (Some((number, _)), _) => *number,
            (None, Some(_)) => 0,
            (None, None) => return self.clear(),
        };
        while self.files.front().is_some_and(|file| file.last_version <= oldest)
            && self.files.len() > 1
            && self.remove_oldest().is_some()
        {}
        if log_bytes >= self.limit_bytes {
            return;
        }

        // A missing record makes the earlier ones useless, unless its write is on trial and is rolled back.
        let is_on_trial = commit.meta.position.is_on_trial();
        let Some(undoing) = Undoing::of(index, changes, start) else {
            if !is_on_trial {
                self.clear();
            }
            return;
        };
        let left = head.filter(|head| commit.meta.position.head() != Some(head));
        let viewed = self.pivot_view.filter(|(_, version)| *version == index.version());
        let summary = Summary {
            before: fingerprint(index.pages_digest(), index.codes_digest(), before),
            after: fingerprint(undoing.pages_digest, commit.codes_digest, &commit.meta),
            oldest: oldest_number,
            left: left.cloned(),
            left_flat_bytes: left.map(|_| before.least_flat_bytes()),
            after_pivot: viewed.map(|(pivot, _)| pivot.saturating_add(1)),
        };
        let mut records = Records::default();
        records.push(RecordKind::Undo, |out| undoing.put(&summary, out));
        let bytes = records.len() as u64 + u64::from(HEADER_BYTES);
        if is_on_trial && self.bytes() + log_bytes + bytes > self.limit_bytes {
            return;
        }
        if self.make_way_for(log_bytes + bytes)
            && let Err(error) = self.write(records, index.version() + 1)
        {
            tracing::debug!("the roots that are held now would not outlast a restart: {error}");
            self.head = None;
            if !is_on_trial {
                self.clear();
            }
        }
    }

    /// Whether the files stay as they are over a write from `before` to `after`, which is a replay's on trial or its
    /// rollback. A wrong replay needs them all. A right one needs no record unless the held roots outlast it.
    fn waits_for_verdict(&self, before: &Position, after: &Position, oldest: Version) -> bool {
        if !after.is_on_trial() {
            return before.is_on_trial() && after.is_returning();
        }
        let has_dropped_roots =
            before.is_on_trial() && self.roots.front().is_none_or(|(_, version)| *version < oldest);
        let window_start = after.progress().highest_target.saturating_sub(self.retained_roots);
        has_dropped_roots || after.base().is_some_and(|base| base.number < window_start)
    }

    /// Notes that a download keeps `version` readable, as its tree at `pivot`.
    pub(crate) fn note_pivot_view(&mut self, pivot: u64, version: Version) {
        self.pivot_view = Some((pivot, version));
    }

    fn note_root(&mut self, number: u64, version: Version) {
        while self.roots.pop_back_if(|(replaced, _)| *replaced >= number).is_some() {}
        self.roots.push_back((number, version));
    }

    fn write(&mut self, records: Records, version: Version) -> Result<()> {
        if self.head.is_none() || self.files.back().is_none_or(|it| it.bytes >= self.file_bytes) {
            let number = self.files.back().map_or(1, |last| last.number.wrapping_add(1));
            let bytes = HEADER_BYTES.into();
            self.files.push_back(UndoFile { number, bytes, last_version: version });
            let file = self.head.insert(self.folder.create(Name::Undo(number))?);
            self.identity.write(&**file)?;
        }
        let (head, last) = self.head.as_ref().zip(self.files.back_mut()).expect("one was begun");
        let start = LogPosition { file: last.number, offset: last.bytes as u32 };
        last.bytes += records.len() as u64;
        last.last_version = version;
        Ok(head.write_at(&records.seal(self.identity.salt, start), start.offset.into())?)
    }

    /// Makes it durable, as far as the disk allows.
    pub(crate) fn sync(&self) {
        for UndoFile { number, .. } in &self.files {
            if let Ok(Some(file)) = self.folder.open(Name::Undo(*number)) {
                file.sync().ok();
            }
        }
        if !self.files.is_empty() {
            self.folder.sync().ok();
        }
    }

    /// Removes that of a store which is not open.
    pub(crate) fn remove_from(folder: &Folder) -> Result<()> {
        numbers_in(folder)?.into_iter().try_for_each(|number| folder.remove(Name::Undo(number)))
    }
}

/// The numbers of the undo log's files, ascending.
fn numbers_in(folder: &Folder) -> Result<Vec<u32>> {
    folder.numbers(|name| if let Name::Undo(number) = name { Some(number) } else { None })
}

/// Names a state by its header, its code, and the hash and place of every page. A commit's digest would not do: a write
/// that is lost and made again can have the same commit and other pages, which the first one's record does not undo.
fn fingerprint(pages_digest: u64, codes_digest: u64, meta: &Meta) -> u64 {
    let base = meta.position.base().map(|base| base.hash()).unwrap_or_default();
    let parts: [&[u8]; 3] = [&pages_digest.to_le_bytes(), &codes_digest.to_le_bytes(), &base.0];
    XxHash3_64::oneshot(&parts.concat())
}

//! Which maintenance is due, and how much of it is done at a time.

use std::collections::BTreeSet;

use super::clean::Cleaning;
use super::collect::Collection;
use super::reserve::Reserve;
use super::snapshot::{Snapshot, SnapshotDraft, next_snapshot_bytes};
use crate::Result;
use crate::debts::Debts;
use crate::files::Position;
use crate::meta::Meta;
use crate::write::{Changes, Durability, FileUse, Writer};

/// Garbage is cleaned once it is this share of the live records. Less would cost more writes.
const GARBAGE_SHARE: u64 = 7;

/// Then a file is worth cleaning if this share of it is garbage.
const WORTHWHILE_SHARE: u64 = 14;

/// A file of which at most this share is live is always worth it.
const NEARLY_EMPTY_SHARE: u64 = 8;

/// A step may move this many times what was written since the last, which keeps up with any writes
/// while files of [`WORTHWHILE_SHARE`] garbage are left.
const PACE: u64 = WORTHWHILE_SHARE;

/// A step moves no more than this many of the least files, so that the next write waits little.
const MAX_STEP_FILES: u64 = 3;

/// A snapshot is due when the log since the last is this many times its size, so that snapshots add
/// a few percent to the writes. It is due sooner if that part of the log, which cannot be cleaned,
/// has this many times its size in garbage.
const TAIL_SNAPSHOTS: u64 = 32;
const TAIL_GARBAGE_SNAPSHOTS: u64 = 6;

/// Code is collected when what may be unnamed is this share of the store. A collection reads all
/// accounts.
const RELEASED_CODE_SHARE: u64 = 64;

/// How hard files are cleaned.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Urge {
    Routine,
    /// The files of the log can grow to this size in all.
    DiskFull {
        limit_bytes: u64,
    },
}

/// The maintenance of one store.
pub(crate) struct Maintenance {
    snapshot: Snapshot,
    next_snapshot: Option<SnapshotDraft>,
    cleaning: Option<Cleaning>,
    collection: Option<Collection>,
    reserve: Reserve,
    /// What the writer had written at the end of the last step, and the head then.
    written_bytes: u64,
    head: u32,
}

impl Maintenance {
    pub(crate) fn new(writer: &Writer, snapshot: Snapshot) -> Result<Self> {
        let log = &writer.shared().log;
        Ok(Self {
            snapshot,
            next_snapshot: None,
            cleaning: None,
            collection: None,
            reserve: Reserve::find(log.folder())?,
            written_bytes: 0,
            head: log.end().file,
        })
    }

    /// Does a step of all that is due. Returns whether more is left that need not wait for anything.
    pub(crate) fn step(&mut self, writer: &mut Writer) -> Result<bool> {
        // What looks like garbage is still the held root's, and a snapshot would skip over that root.
        if writer.meta().provisional {
            return Ok(false);
        }
        let least = writer.options().file_bytes;
        let bytes = (PACE * (writer.written_bytes() - self.written_bytes))
            .clamp(least / 2, least * MAX_STEP_FILES);
        if std::mem::replace(&mut self.head, writer.shared().log.end().file) != self.head {
            writer.look_for_clones()?;
            self.keep_reserve(writer)?;
        }
        let mut more = self.collect_code(writer, bytes)?;
        if self.next_snapshot.is_some() || self.is_snapshot_due(writer) {
            self.write_snapshot(writer, bytes)?;
            more = true;
        }
        more |= self.clean(writer, bytes, Urge::Routine)?;
        self.written_bytes = writer.written_bytes();
        Ok(more)
    }

    /// Frees all the room that it can, starting with none but the reserve.
    pub(crate) fn reclaim(&mut self, writer: &mut Writer) -> Result<()> {
        writer.look_for_clones()?;
        // Without a reserve nothing is known of the room, and anything is worth a try.
        let room = Some(self.reserve.bytes()).filter(|bytes| *bytes > 0).unwrap_or(u64::MAX);
        let limit_bytes = room.saturating_add(own_bytes(writer));
        self.release_reserve(writer)?;
        if writer.meta().provisional {
            let meta = Meta { provisional: false, ..writer.meta().clone() };
            writer.apply(Changes::default(), meta, Durability::Now)?;
        }
        let bytes = writer.options().file_bytes;
        while self.clean(writer, bytes, Urge::DiskFull { limit_bytes })? {}
        if self.tail(writer).map(|file| file.garbage_bytes()).sum::<u64>()
            > self.snapshot.bytes + bytes
        {
            writer.start_file()?;
            self.finish_snapshot(writer)?;
            // The room of the snapshot before does not come back if a clone shares it.
            let limit_bytes = limit_bytes.saturating_sub(self.snapshot.bytes);
            while self.clean(writer, bytes, Urge::DiskFull { limit_bytes })? {}
        }
        self.keep_reserve(writer)
    }

    pub(crate) fn release_reserve(&mut self, writer: &Writer) -> Result<()> {
        self.reserve.release(writer.shared().log.folder())
    }

    /// Makes the next opening quick, and a clone cheap.
    pub(crate) fn settle(&mut self, writer: &mut Writer) -> Result<()> {
        let (least, end) = (writer.options().file_bytes, writer.shared().log.end());
        if u64::from(end.offset) > least / 4 {
            writer.start_file()?;
        }
        if self.tail_bytes(writer) > 2 * self.snapshot.bytes + least && !writer.meta().provisional {
            self.finish_snapshot(writer)?;
        }
        writer.shared().log.sync()
    }

    /// Writes a whole snapshot that has `meta` and `debts` in place of the writer's.
    pub(crate) fn snapshot_as(
        &mut self,
        writer: &Writer,
        meta: &Meta,
        debts: &Debts,
    ) -> Result<()> {
        let mut draft = SnapshotDraft::begin(writer)?;
        let bytes = writer.options().file_bytes * MAX_STEP_FILES;
        self.next_snapshot = None;
        self.snapshot = loop {
            match draft.step(writer, bytes, (meta, debts.iter()))? {
                Some(snapshot) => break snapshot,
                None => std::thread::yield_now(),
            }
        };
        Ok(())
    }

    fn finish_snapshot(&mut self, writer: &Writer) -> Result<()> {
        self.snapshot_as(writer, writer.meta(), writer.debts())
    }

    fn write_snapshot(&mut self, writer: &Writer, bytes: u64) -> Result<()> {
        let mut draft =
            self.next_snapshot.take().map_or_else(|| SnapshotDraft::begin(writer), Ok)?;
        match draft.step(writer, bytes, (writer.meta(), writer.debts().iter()))? {
            Some(snapshot) => self.snapshot = snapshot,
            None => self.next_snapshot = Some(draft),
        }
        Ok(())
    }

    /// The files that an opening would replay.
    fn tail<'a>(&self, writer: &'a Writer) -> impl Iterator<Item = &'a FileUse> + use<'a> {
        let first = self.snapshot.position.file;
        writer.space().files().filter(move |(number, _)| *number >= first).map(|(_, file)| file)
    }

    fn tail_bytes(&self, writer: &Writer) -> u64 {
        let Position { offset, .. } = self.snapshot.position;
        self.tail(writer).map(|file| file.bytes).sum::<u64>().saturating_sub(offset.into())
    }

    fn is_snapshot_due(&self, writer: &Writer) -> bool {
        let (least, size) = (writer.options().file_bytes, self.snapshot.bytes);
        // The head cannot be cleaned, whatever snapshot there is.
        let ended = self.tail(writer).count().saturating_sub(1);
        let garbage: u64 = self.tail(writer).take(ended).map(FileUse::garbage_bytes).sum();
        self.tail_bytes(writer) > TAIL_SNAPSHOTS * size + 4 * least
            || garbage > TAIL_GARBAGE_SNAPSHOTS * size + least / 2
    }

    fn collect_code(&mut self, writer: &mut Writer, bytes: u64) -> Result<bool> {
        let enough = (writer.space().live_bytes() / RELEASED_CODE_SHARE)
            .max(writer.options().file_bytes / 4);
        // While accounts are still to come, code that none names yet is not garbage.
        let is_due = writer.meta().released_code_bytes > enough && writer.meta().gaps.is_empty();
        let begun = self.collection.take().or_else(|| is_due.then(|| Collection::begin(writer)));
        let Some(mut collection) = begun else { return Ok(false) };
        collection.mark(writer, bytes)?;
        if collection.can_sweep(writer.expire()) {
            return collection.sweep(writer).map(|()| true);
        }
        Ok(self.collection.insert(collection).is_marking())
    }

    /// Removes the files that are empty, and goes on emptying others. Returns whether it did either.
    fn clean(&mut self, writer: &mut Writer, bytes: u64, urge: Urge) -> Result<bool> {
        writer.expire();
        let removed = self.remove_empty_files(writer)?;
        if self.cleaning.is_none() && !self.choose_files(writer, urge).is_empty() {
            writer.look_for_clones()?;
            let files = Some(self.choose_files(writer, urge)).filter(|files| !files.is_empty());
            self.cleaning = files.map(|files| Cleaning::begin(writer, files));
        }
        let Some(mut cleaning) = self.cleaning.take() else { return Ok(removed) };
        cleaning.step(writer, bytes)?;
        self.cleaning = Some(cleaning).filter(|cleaning| !cleaning.is_done());
        self.remove_empty_files(writer).map(|_| true)
    }

    /// The files that replay does not need but for their live records.
    fn removable<'a>(
        &self,
        writer: &'a Writer,
    ) -> impl Iterator<Item = (u32, &'a FileUse)> + use<'a> {
        let tail = self.snapshot.position.file;
        writer.space().files().filter(move |(number, _)| *number < tail)
    }

    fn remove_empty_files(&self, writer: &mut Writer) -> Result<bool> {
        let empty = self.removable(writer).filter(|(_, file)| file.live_bytes == 0);
        let (empty, shared) =
            (Vec::from_iter(empty.map(|(number, _)| number)), writer.shared().clone());
        let Some(_names) = (!empty.is_empty()).then(|| shared.log.try_lock_names()).flatten()
        else {
            return Ok(false);
        };
        // The records that replaced theirs must outlast any crash that the removal does.
        shared.log.sync()?;
        empty.into_iter().try_for_each(|number| writer.remove_file(number)).map(|()| true)
    }

    /// The files to empty next: those with the most garbage for their size, up to one file's worth
    /// of live records. A file that a clone shares is left alone, as its room would not come back.
    fn choose_files(&self, writer: &Writer, urge: Urge) -> BTreeSet<u32> {
        let (space, options) = (writer.space(), writer.options());
        let own = space.files().filter(|(_, file)| !file.is_shared);
        let garbage: u64 = own.map(|(_, file)| file.garbage_bytes()).sum();
        let is_pressed = urge != Urge::Routine
            || garbage > space.live_bytes() / GARBAGE_SHARE + options.file_bytes;
        let is_worth_it = |file: &FileUse| {
            file.live_bytes <= file.bytes / NEARLY_EMPTY_SHARE
                || (is_pressed && file.garbage_bytes() > file.bytes / WORTHWHILE_SHARE)
        };
        let mut files = Vec::from_iter(self.removable(writer));
        files.retain(|(_, file)| file.live_bytes > 0 && !file.is_shared && is_worth_it(file));
        if let Urge::DiskFull { limit_bytes } = urge {
            // A file that cannot be moved whole would use up the room and free none.
            let free = limit_bytes.saturating_sub(own_bytes(writer));
            files.retain(|(_, file)| file.live_bytes + file.live_bytes / WORTHWHILE_SHARE <= free);
        }
        files.sort_by_key(|(_, file)| (file.live_bytes << 16) / file.bytes);
        let mut room = if urge != Urge::Routine { 0 } else { space.file_bytes(options) };
        let fits = |(index, (_, file)): &(usize, (u32, &FileUse))| {
            room = room.saturating_sub(file.live_bytes);
            room > 0 || *index == 0
        };
        files.into_iter().enumerate().take_while(fits).map(|(_, (number, _))| number).collect()
    }

    /// Keeps room for a snapshot and for the live records of any one file, though for less of those
    /// in a store that has little of its own to clean.
    fn keep_reserve(&mut self, writer: &Writer) -> Result<()> {
        let own = writer.space().files().map(|(_, file)| file).filter(|file| !file.is_shared);
        let largest = own.map(|file| file.bytes).max().unwrap_or(0);
        let wanted = largest.min(own_bytes(writer) / 2) + next_snapshot_bytes(writer);
        if wanted < writer.options().file_bytes / 2 {
            return Ok(());
        }
        self.reserve.keep(writer.shared().log.folder(), wanted)
    }
}

/// The size of the files of the log that no clone shares.
fn own_bytes(writer: &Writer) -> u64 {
    writer.space().files().filter(|(_, file)| !file.is_shared).map(|(_, file)| file.bytes).sum()
}

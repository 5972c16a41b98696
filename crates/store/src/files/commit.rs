//! Appending to the index log, and the sync that commits writes.
//!
//! Only the newest file of the index log is written to, and only by the opening that created it. Both copies get the
//! same bytes. A file is synced before the next is created.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::folder::{Name, Side};
use super::header::HEADER_BYTES;
use super::log::{Log, Tail};
use super::mark::Mark;
use super::record::LogPosition;
use super::records::Records;
use super::system::{File, sync_together};
use crate::{Error, Result};

/// The files of the index log that are needed.
#[derive(Default)]
pub(super) struct IndexFiles {
    /// The offset at which each ends.
    ends: BTreeMap<u32, u32>,
    /// What a crash or a rollback has left after those offsets, in both copies.
    spare_bytes: BTreeMap<u32, u64>,
    /// Those that have a bad copy, of which the writer has yet to learn.
    damaged: BTreeSet<u32>,
}

impl Log {
    /// Makes every write that has returned durable. Appends and reads go on meanwhile.
    ///
    /// 1. The pages, their parity and both copies of the index log are synced together.
    /// 2. The mark moves to the last manifest among those bytes. That is the commit.
    pub(crate) fn sync(&self) -> Result<()> {
        let mut mark = self.mark.lock();
        let Tail { head, written, durable, .. } = self.healthy_tail()?;
        let Some(mark) = mark.as_mut().filter(|_| written != durable) else { return Ok(()) };

        // Parity has to cover exactly the bytes that are synced, so no page is appended until it has taken them.
        let mut appends = head.as_ref().map(|head| head.parity.lock_appends());
        let Tail { written, index_head, .. } = self.healthy_tail()?;
        let head = head.as_ref().filter(|_| written.pages != durable.pages);
        let mut files = Vec::from_iter(head.iter().map(|head| head.file.clone()));
        if written.index != durable.index {
            files.extend(index_head.into_iter().flatten());
        }
        self.note_failure(sync_together(&files, &mut || match (head, appends.take()) {
            (Some(head), Some(appends)) => head.parity.sync(appends),
            _ => Ok(()),
        }))?;

        if written.manifest != durable.manifest {
            self.note_failure(self.advance(mark, written.manifest))?;
        }
        let mut tail = self.tail.lock();
        tail.durable = written;
        tail.marked = tail.marked.max(written.manifest);
        Ok(())
    }

    fn advance(&self, mark: &mut Mark, position: LogPosition) -> Result<()> {
        if mark.is_disowned() {
            *mark = self.new_mark(position)?;
            return Ok(());
        }
        let advanced = mark.advance(self.header(position));
        // The kernel reads a sector before it writes a part of it.
        if advanced.is_err() && mark.is_unreadable() {
            *mark = Mark::create(self.folder(), self.header(position))?;
            return Ok(());
        }
        advanced
    }

    /// A full disk has no room for new files, so the old ones are written over.
    fn new_mark(&self, position: LogPosition) -> Result<Mark> {
        let header = self.header(position);
        match Mark::create(self.folder(), header) {
            Err(Error::Full) => Mark::overwrite(self.folder(), header),
            created => created,
        }
    }

    /// Replaces the mark of an earlier opening, unless that is done.
    pub(crate) fn make_mark(&self) -> Result<()> {
        let mut mark = self.mark.lock();
        if mark.is_none() {
            let marked = self.tail.lock().marked;
            *mark = Some(self.new_mark(marked)?);
        }
        Ok(())
    }

    /// Replaces the mark if any of it is damaged. Returns the files that were damaged.
    pub(crate) fn mend_mark(&self) -> Result<Vec<Name>> {
        let mut mark = self.mark.lock();
        let damaged = self.folder().damaged_marks(self.salt())?;
        if !damaged.is_empty() {
            // If this fails halfway, a file may have lost its name. The next commit then makes the mark.
            mark.iter_mut().for_each(Mark::disown);
            let marked = self.tail.lock().marked;
            match self.new_mark(marked) {
                Err(Error::Full) => {}
                made => *mark = Some(made?),
            }
        }
        Ok(damaged)
    }

    /// Where the index log ends.
    pub(crate) fn index_end(&self) -> LogPosition {
        self.tail.lock().written.index
    }

    /// How far it is durable. After a rollback the next opening reads past the checkpoint from which this one goes on.
    pub(crate) fn durable_index_end(&self) -> LogPosition {
        let tail = self.tail.lock();
        tail.durable.index.max(tail.marked)
    }

    /// The number of the file of the index log that the next append goes to. That is a new one if the last has `file_bytes`.
    pub(crate) fn index_file_for(&self, file_bytes: u64) -> Result<u32> {
        let Tail { index_head, written, marked, .. } = self.healthy_tail()?;
        if index_head.is_some() && u64::from(written.index.offset) < file_bytes {
            return Ok(written.index.file);
        }
        self.end_index_file()?;
        let number = next_number(written.index.max(marked))?;
        let head = self.note_failure(self.create_index_file(number, written.index))?;
        self.index.lock().ends.insert(number, HEADER_BYTES);
        let _mark = self.mark.lock();
        let mut tail = self.tail.lock();
        tail.index_head = Some(head);
        tail.written.index = LogPosition { file: number, offset: HEADER_BYTES };
        Ok(number)
    }

    fn create_index_file(&self, number: u32, before: LogPosition) -> Result<[Arc<dyn File>; 2]> {
        self.make_mark()?;
        let create = |side| -> Result<_> {
            let file = self.folder().create(Name::Index(number, side))?;
            self.header(before).write(&*file).map(|()| file)
        };
        let files = [create(Side::A)?, create(Side::B)?];
        self.folder().sync().map(|()| files)
    }

    /// Leaves the next append to a new file.
    pub(crate) fn end_index_file(&self) -> Result<()> {
        self.sync()?;
        self.tail.lock().index_head = None;
        Ok(())
    }

    /// Appends `records` to the file that [`Self::index_file_for`] has named, and returns where they end. If they
    /// end with a manifest, the next sync commits them.
    pub(crate) fn append_index(&self, records: Records, has_manifest: bool) -> Result<LogPosition> {
        let Tail { index_head, written, .. } = self.healthy_tail()?;
        let start = written.index;
        let end = end_after(start, &records)?;
        let bytes = records.seal(self.salt(), start);
        for file in index_head.expect("a file has been begun") {
            self.note_failure(file.write_at(&bytes, start.offset.into()).map_err(Error::from))?;
        }
        self.index.lock().ends.insert(end.file, end.offset);
        let mut tail = self.tail.lock();
        tail.written.index = end;
        if has_manifest {
            tail.written.manifest = end;
        }
        Ok(end)
    }

    /// Notes the files of the index log that a store needs which is being opened, by where they end.
    pub(crate) fn need_index_files(&self, ends: impl Iterator<Item = LogPosition>) -> Result<()> {
        let mut index = self.index.lock();
        for LogPosition { file, offset } in ends {
            let mut bytes = 0;
            for side in Side::BOTH {
                bytes +=
                    self.folder().open(Name::Index(file, side))?.map_or(Ok(0), |it| it.size())?;
            }
            let end = index.ends.entry(file).or_default();
            *end = offset.max(*end);
            let spare_bytes = bytes.saturating_sub(2 * u64::from(*end));
            index.spare_bytes.insert(file, spare_bytes);
        }
        Ok(())
    }

    /// The offset at which each of them ends.
    pub(crate) fn index_files(&self) -> BTreeMap<u32, u32> {
        self.index.lock().ends.clone()
    }

    /// The size of both copies of those that are `wanted`.
    pub(crate) fn index_bytes(&self, wanted: impl Fn(u32) -> bool) -> u64 {
        let IndexFiles { ends, spare_bytes, .. } = &*self.index.lock();
        let bytes = |(number, end): (&u32, &u32)| {
            2 * u64::from(*end) + spare_bytes.get(number).unwrap_or(&0)
        };
        ends.iter().filter(|(number, _)| wanted(**number)).map(bytes).sum()
    }

    /// Removes both copies of a file that the mark no longer leads to.
    pub(crate) fn remove_index_file(&self, number: u32) -> Result<()> {
        self.index.lock().ends.remove(&number);
        self.index.lock().spare_bytes.remove(&number);
        Side::BOTH.iter().try_for_each(|side| self.folder().remove(Name::Index(number, *side)))
    }

    /// Asks the writer to [mend](Self::mend_index_file) a file.
    pub(crate) fn report_bad_copy(&self, number: u32) {
        self.index.lock().damaged.insert(number);
    }

    /// The files for which that has been done since this was last called.
    pub(crate) fn take_bad_copies(&self) -> BTreeSet<u32> {
        std::mem::take(&mut self.index.lock().damaged)
    }
}

/// The number of the file after the one in which `end` lies.
pub(super) fn next_number(end: LogPosition) -> Result<u32> {
    end.file.checked_add(1).ok_or_else(|| Error::Io("the log has run out of file numbers".into()))
}

/// Where `records` end that are appended at `start`.
pub(super) fn end_after(start: LogPosition, records: &Records) -> Result<LogPosition> {
    let offset = u32::try_from(start.offset as usize + records.len())
        .map_err(|_| Error::Io("a single write is too large for a file of the log".into()))?;
    Ok(LogPosition { offset, ..start })
}

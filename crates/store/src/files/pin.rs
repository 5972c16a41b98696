//! A pinned base: the store as it was at one position of its log, kept while a heal goes on and is compacted.
//!
//! Such a store is the log up to that position, and the snapshot that it had then. So none of those files
//! is compacted, and the snapshot gets a second name, `base.index`, which is empty if there was none.
//! Without that file there is no pin, unless the log is whole and its last commit has one.
//!
//! Going back to it begins with `base.mark`, a mark at that position. From then on every opening finishes
//! the return, whose last step makes that the mark.

use larkspur_chain::TrustedHeader;

use super::folder::{Folder, Name};
use super::header::Header;
use super::log::Log;
use super::mark::{MarkCopies, MarkFile};
use super::note::Note;
use super::protect::RecordFile;
use super::record::LogPosition;
use crate::Result;

/// The mark that a store had at its pinned base.
#[derive(Clone)]
pub(crate) struct BaseMark {
    pub header: Header,
    pub note: Note,
}

impl Log {
    /// The mark that it had when it ended at `end`, with a final commit that has this `base`.
    pub(crate) fn base_mark(&self, end: LogPosition, base: Option<TrustedHeader>) -> BaseMark {
        BaseMark { header: self.header(end), note: Note::new(end, base) }
    }

    /// Durably gives the snapshot its second name. Returns false if that takes a copy, and there is no room.
    pub(crate) fn pin_snapshot(&self) -> Result<bool> {
        let folder = self.folder();
        let _names = self.lock_names();
        self.make_mark()?;
        folder.remove(Name::BaseSnapshot)?;
        match folder.open(Name::Snapshot)? {
            None => folder.create(Name::BaseSnapshot)?.sync()?,
            Some(file) if folder.link(Name::Snapshot, folder, Name::BaseSnapshot) => {
                folder.link_parity(&*file, Name::BaseSnapshot);
            }
            Some(file) if folder.has_room(file.size()?)? => {
                let (name, len) = (Name::Snapshot, file.size()?);
                let source = RecordFile { name, file: &file, salt: self.salt(), len };
                folder.copy(source, folder, Name::BaseSnapshot)?;
            }
            Some(_) => return Ok(false),
        }
        folder.sync().map(|()| true)
    }

    /// Durably takes that name away, if it is there.
    pub(crate) fn unpin_snapshot(&self) -> Result<()> {
        if self.folder().has_pin()? {
            let _names = self.lock_names();
            self.folder().remove(Name::BaseSnapshot)?;
            self.folder().sync()?;
        }
        Ok(())
    }
}

impl Folder {
    pub(crate) fn has_pin(&self) -> Result<bool> {
        Ok(self.open(Name::BaseSnapshot)?.is_some())
    }

    /// Has a return leave the store without a snapshot.
    pub(crate) fn pin_no_snapshot(&self) -> Result<()> {
        self.remove(Name::Reserve)?;
        self.remove(Name::BaseSnapshot)?;
        self.create(Name::BaseSnapshot)?.sync()?;
        self.sync()
    }

    /// Durably decides to go back to the base at `mark`.
    pub(crate) fn begin_return(&self, mark: &BaseMark) -> Result<()> {
        // The disk may be full, and the heal's files are about to make room.
        self.remove(Name::Reserve)?;
        MarkFile::create(self, Name::MarkDraft, mark.header, &mark.note)?;
        self.rename(Name::MarkDraft, Name::BaseMark)
    }

    /// Where the store is going back to, if that has been decided.
    pub(crate) fn returning_to(&self) -> Result<Option<BaseMark>> {
        let Some(file) = self.open(Name::BaseMark)? else { return Ok(None) };
        let mark = self.read_until_sure(|| MarkCopies::read(self, &file))?;
        Ok(mark.newest().zip(mark.note()).map(|(header, note)| BaseMark { header, note }))
    }

    /// Removes all that came after the base, if that has been decided. Each step can be done again.
    pub(crate) fn finish_return(&self) -> Result<()> {
        if self.open(Name::BaseMark)?.is_none() {
            return Ok(());
        }
        let _lock = self.lock(false)?;
        let Some(mark) = self.returning_to()? else { return self.remove(Name::BaseMark) };
        let end = mark.header.position;
        self.sync()?;
        for number in self.log_numbers()?.into_iter().filter(|number| *number > end.file) {
            self.remove(Name::Log(number))?;
        }
        if let Some(last) = self.open(Name::Log(end.file))?
            && last.size()? > end.offset.into()
        {
            self.shorten(&last, mark.header)?;
        }
        match self.open(Name::BaseSnapshot)? {
            Some(snapshot) if snapshot.size()? == 0 => self.remove(Name::Snapshot)?,
            Some(_) => self.rename(Name::BaseSnapshot, Name::Snapshot)?,
            None => {}
        }
        self.sync()?;
        self.rename(Name::BaseMark, Name::Mark)?;
        self.sync()
    }
}

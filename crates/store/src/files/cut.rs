//! Cutting the last writes off a log, so that no later opening or repair can find them.
//!
//! A crash at any step leaves some of those writes, in their order, and all that came before them.

use std::sync::Arc;

use super::folder::{Folder, Name};
use super::header::Header;
use super::log::Log;
use super::parity::NewParity;
use super::protect::RecordFile;
use super::system::File;
use crate::{Error, Result};

impl Log {
    /// Removes all that lies after the end of a log that has just been opened. `is_in_last_file` says
    /// whether the file in which it ends has whole writes after that.
    pub(crate) fn cut(&self, is_in_last_file: bool, is_damaged: bool) -> Result<()> {
        let folder = self.folder();
        // If a repair is interrupted, the next needs the note. That counts only while no file lies after the mark.
        if is_damaged && folder.note()?.is_some() {
            self.remove_later_files()?;
            self.shorten_last_file(is_in_last_file)?;
            return self.move_mark().map(drop);
        }
        // If the mark cannot be moved, only the files that are about to go make room for a new one.
        // That leaves a sound store sound only if the note tells the next opening not to miss them.
        let is_marked = self.move_mark()?;
        if !is_marked && !is_damaged && !folder.note()?.is_some_and(|note| note.is_returning) {
            return Err(Error::Full);
        }
        self.remove_later_files()?;
        if !is_marked {
            self.make_mark()?;
        }
        self.shorten_last_file(is_in_last_file)
    }

    fn remove_later_files(&self) -> Result<()> {
        let folder = self.folder();
        let end = self.end();
        for number in folder.log_numbers()?.into_iter().rev().take_while(|it| *it > end.file) {
            folder.remove(Name::Log(number))?;
            folder.sync()?;
        }
        Ok(())
    }

    fn shorten_last_file(&self, is_in_last_file: bool) -> Result<()> {
        let folder = self.folder();
        let end = self.end();
        let Some(last) = self.files().remove(&end.file).filter(|_| is_in_last_file) else {
            return Ok(());
        };
        self.replace_file(end.file, folder.shorten(&last, self.header(end))?);
        Ok(())
    }
}

impl Folder {
    /// Has the log's `file` end at the position of `header`. A backup may share it, so it is replaced by a copy, which
    /// is returned. A copy would lose the sectors that are away, so a file with any stays, and the next names its end.
    pub(super) fn shorten(&self, file: &Arc<dyn File>, header: Header) -> Result<Arc<dyn File>> {
        let end = header.position;
        let len = file.size()?.min(end.offset.into());
        if self.read_until_sure(|| self.readable_bytes(file, len))? < len {
            let next = self.create(Name::Log(end.file + 1))?;
            let mut parity = NewParity::create(self, Name::Log(end.file + 1))?;
            header.write(&*next)?;
            parity.push(&header.encode())?;
            next.sync()?;
            parity.finish()?;
            self.sync()?;
            return Ok(file.clone());
        }
        let name = Name::Log(end.file);
        let source = RecordFile { name, file, salt: header.salt, len: end.offset.into() };
        if let Err(error) = self.copy(source, self, Name::LogDraft) {
            self.remove(Name::LogDraft)?;
            return Err(error);
        }
        self.rename(Name::LogDraft, name)?;
        self.open(name)?.ok_or_else(|| Error::Io(format!("{name} has gone while it was being cut")))
    }
}

//! Keeping the index log short and sound: cleaning it, mending its copies, and removing the files that nothing needs.

use alloy_rlp::Encodable;

use super::writer::Writer;
use crate::files::{HEADER_BYTES, record_bytes};
use crate::index_log::{Counts, Entries, IndexLog, Live};
use crate::{Error, Result};

impl Writer {
    /// The size of both copies of all files of the index log.
    pub(crate) fn index_bytes(&self) -> u64 {
        self.shared().log.index_bytes(|_| true)
    }

    /// About the size of one copy of the entries that are true.
    pub(crate) fn index_weight(&self) -> u64 {
        let space = self.space();
        let codes = self.shared().index.read().codes().len() as u64;
        let counts = Counts {
            pages: space.entries().saturating_sub(codes),
            large_codes: codes.saturating_sub(space.small_codes()),
            small_codes: space.small_codes(),
            debts: self.debts().iter().len() as u64,
            missing: self.missing.len() as u64,
        };
        counts.weight()
    }

    /// The size at which a file of it is ended.
    pub(crate) fn index_file_bytes(&self) -> u64 {
        IndexLog::file_bytes(self.options(), self.index_weight(), self.meta())
    }

    /// About how much it grows by when records of `bytes` are moved.
    pub(crate) fn index_bytes_of_moving(&self, bytes: u64) -> u64 {
        let share = bytes as f64 / self.space().live_bytes().max(1) as f64;
        let manifest_bytes = record_bytes(self.manifest.length()) + u64::from(HEADER_BYTES);
        2 * ((share * self.index_weight() as f64) as u64 + 2 * manifest_bytes)
    }

    /// The room that a cleaning takes before it frees any.
    pub(crate) fn cleaning_bytes(&self) -> u64 {
        3 * self.index_file_bytes().min(self.index_weight())
    }

    /// About how much of [`Self::index_bytes`] cleaning would free.
    pub(crate) fn index_garbage_bytes(&self) -> u64 {
        let weight = self.index_log.weight().max(1);
        let bytes = self.shared().log.index_bytes(|file| !self.keeps_index_file(file));
        (u128::from(bytes) * u128::from(weight.saturating_sub(self.index_weight()))
            / u128::from(weight)) as u64
    }

    /// Whether it is over twice as long as it need be, or by an eighth if room `is_short`.
    pub(crate) fn is_cleaning_due(&self, is_short: bool) -> bool {
        let (live, file_bytes) = (self.index_weight(), self.index_file_bytes());
        // The files of a kept checkpoint stay, so cleaning those only takes room.
        let allowed = if is_short && self.kept().is_none() {
            live / 8 + file_bytes / 2
        } else {
            live + 2 * file_bytes
        };
        self.index_log.weight() > live + allowed
    }

    /// Counts entries of an earlier opening, whose writes are being made again.
    pub(crate) fn add_index_weight(&mut self, file: u32, weight: u64) {
        self.index_log.add_weight(file, weight);
    }

    /// Durably does without the oldest file.
    pub(crate) fn clean_index_log(&mut self) -> Result<()> {
        self.ensure_writable()?;
        let (shared, file_bytes) = (self.shared().clone(), self.index_file_bytes());
        let mut index_log = std::mem::take(&mut self.index_log);
        let entries = index_log.clean(&shared.log, self.live(&shared.index.read()), file_bytes);
        self.index_log = index_log;
        match entries? {
            Some(entries) => self.commit_entries(entries),
            None => self.replace_damaged_index_log(),
        }
    }

    /// Writes the index log afresh from the memory. It counts once a manifest follows.
    pub(crate) fn rewrite_index_log(&mut self) -> Result<()> {
        let (shared, file_bytes) = (self.shared().clone(), self.index_file_bytes());
        let mut index_log = IndexLog::default();
        index_log.rewrite(&shared.log, self.live(&shared.index.read()), file_bytes)?;
        self.index_log = index_log;
        Ok(())
    }

    /// Writes again the copies that the opening or the scrub has found damaged, if there is room.
    pub(crate) fn mend_index_log(&mut self) -> Result<()> {
        let shared = self.shared().clone();
        for file in shared.log.take_bad_copies() {
            let is_needed = file >= self.checkpoint.first_file || self.keeps_index_file(file);
            match is_needed.then(|| shared.log.mend_index_file(file)) {
                Some(Ok(false)) => self.replace_damaged_index_log()?,
                None | Some(Ok(true) | Err(Error::Full)) => {}
                Some(Err(error)) => return Err(error),
            }
        }
        Ok(())
    }

    /// Neither copy has some record. The memory has all of the present state, but nothing of a kept one.
    fn replace_damaged_index_log(&mut self) -> Result<()> {
        if self.kept().is_some() {
            return Err(Error::Damaged("neither copy of its index is whole".into()));
        }
        self.rewrite_index_log()?;
        self.commit_entries(Entries::default())
    }

    /// Durably appends entries that change nothing.
    fn commit_entries(&mut self, entries: Entries) -> Result<()> {
        let (shared, file_bytes) = (self.shared().clone(), self.index_file_bytes());
        self.manifest.pages_end = shared.log.end();
        self.checkpoint =
            self.index_log.commit(&shared.log, entries, &mut self.manifest, file_bytes)?;
        shared.log.sync()?;
        self.remove_index_files()
    }

    /// Removes the files that neither checkpoint needs, unless a clone is being made.
    pub(crate) fn remove_index_files(&self) -> Result<()> {
        let log = &self.shared().log;
        let mut files = Vec::from_iter(log.index_files().into_keys());
        files.retain(|file| *file < self.checkpoint.first_file && !self.keeps_index_file(*file));
        if !files.is_empty()
            && let Some(_names) = log.try_lock_names()
        {
            log.sync()?;
            files.into_iter().try_for_each(|file| log.remove_index_file(file))?;
        }
        Ok(())
    }

    fn keeps_index_file(&self, file: u32) -> bool {
        self.kept().is_some_and(|kept| (kept.first_file..=kept.end.file).contains(&file))
    }

    fn live<'a>(&'a self, index: &'a crate::index::Index) -> Live<'a> {
        Live { index, debts: self.debts(), missing: &self.missing }
    }
}

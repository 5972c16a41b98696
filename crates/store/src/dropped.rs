//! What a store remembers of the records that it has dropped, until it is back at its floor.
//!
//! Only time tells a bad sector from a part of the device that is away. So a store that damage has set back keeps
//! every file from before the damage, and each opening and each pass of the scrub reads the failed files again.
//! Whenever more of one can be read, a repair tries the log as it was before the drop.

use std::collections::BTreeSet;
use std::ops::Range;

use alloy_rlp::{Decodable, RlpDecodable, RlpEncodable};
use larkspur_chain::TrustedHeader;

use crate::Result;
use crate::block_log::BlockLog;
use crate::files::{Found, HEADER_BYTES, Location, Log, LogPosition, Name, Scanner};

/// See the [module](self).
#[derive(Clone, Debug, RlpEncodable)]
#[rlp(trailing)]
pub(crate) struct Dropped {
    /// Where the log ended before the first record was dropped.
    end: u64,
    /// How many files the log had up to that end. One that was missing may be put back.
    log_files: usize,
    files: Vec<FailedFile>,
    /// The floor at that time. The block log has it too, but may be the next file to fail. Format 12 has none.
    pub floor: Option<TrustedHeader>,
}

/// So many stretches of a file are watched by themselves. Every commit of a store that is set back lists them.
const MAX_STRETCHES: usize = 16;

/// A file that has failed a read or a checksum, or one stretch of it that has.
#[derive(Clone, Copy, Debug, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub(crate) struct FailedFile {
    is_of_blocks: bool,
    number: u32,
    /// What is appended after this offset does not count.
    end: u32,
    /// How much of the file could be read when it failed.
    readable_bytes: u64,
    /// Where the stretch starts. What goes bad elsewhere in the file then cannot hide that some of it is back.
    start: Option<u32>,
}

impl Dropped {
    /// That of a store which has `reached` this header, and is about to drop records for the first time since.
    pub(crate) fn new(log: &Log, reached: &TrustedHeader) -> Self {
        let (end, log_files) = (log.end().to_word(), log.files().len());
        let floor = Some(reached.clone());
        Self { end, log_files, files: Vec::new(), floor }
    }

    /// The number of the highest block that the store had reached.
    pub(crate) fn reached(&self) -> u64 {
        self.floor.as_ref().map_or(0, |floor| floor.number)
    }

    /// With the `failed` files too.
    pub(crate) fn with(mut self, failed: &[FailedFile]) -> Self {
        let last_file = self.end().file;
        for file in failed.iter().filter(|it| it.is_of_blocks || it.number <= last_file) {
            match self.files.iter_mut().find(|it| it.place() == file.place()) {
                Some(known) => known.readable_bytes = known.readable_bytes.min(file.readable_bytes),
                None => self.files.push(*file),
            }
        }
        self
    }

    /// With only the `failed` files, and those that `log` lacks now.
    pub(crate) fn with_only(self, log: &Log, failed: &[FailedFile]) -> Result<Self> {
        Ok(Self { log_files: self.count_files(log)?, files: Vec::new(), ..self }.with(failed))
    }

    fn count_files(&self, log: &Log) -> Result<usize> {
        Ok(log.folder().log_numbers()?.partition_point(|number| *number <= self.end().file))
    }

    pub(crate) fn end(&self) -> LogPosition {
        LogPosition::from_word(self.end)
    }

    /// Whether a person has since had the store leave that chain. The store then waits for nothing.
    pub(crate) fn is_given_up(&self, blocks: &BlockLog) -> bool {
        let hash = |header: Option<&TrustedHeader>| header.map(TrustedHeader::hash);
        self.floor.is_some() && hash(blocks.floor().given_up.as_ref()) == hash(self.floor.as_ref())
    }

    /// Whether a file of the block log has failed. Only that file may have known of a confirmed block.
    pub(crate) fn has_failed_block_log(&self) -> bool {
        self.files.iter().any(|file| file.is_of_blocks)
    }

    /// Whether more of any failed file can be read now, or a missing one is there.
    pub(crate) fn is_any_back(&self, log: &Log) -> Result<bool> {
        for file in &self.files {
            if file.read(log, &BTreeSet::new())?.0 > file.readable_bytes {
                return Ok(true);
            }
        }
        Ok(self.count_files(log)? > self.log_files)
    }
}

/// The floor of a store, or the header that its log has `declared` if that is no lower.
pub(crate) fn highest(
    blocks: &BlockLog,
    declared: Option<&TrustedHeader>,
) -> Option<TrustedHeader> {
    [blocks.floor().declared, declared.cloned()].into_iter().flatten().max_by_key(|it| it.number)
}

impl Decodable for Dropped {
    /// Format 12 has a list of places after the end. It is read as a log that had no files, which asks for one try.
    fn decode(input: &mut &[u8]) -> alloy_rlp::Result<Self> {
        let fields = &mut alloy_rlp::Header::decode_bytes(input, true)?;
        let end = u64::decode(fields)?;
        if fields.first().is_some_and(|byte| *byte >= alloy_rlp::EMPTY_LIST_CODE) {
            return Ok(Self { end, log_files: 0, files: Vec::new(), floor: None });
        }
        let (log_files, files) = (usize::decode(fields)?, Vec::decode(fields)?);
        let floor = (!fields.is_empty()).then(|| TrustedHeader::decode(fields)).transpose()?;
        Ok(Self { end, log_files, files, floor })
    }
}

impl FailedFile {
    /// The files of `log` with these `numbers`. The `failed` records count as unreadable, even if they are back by now.
    pub(crate) fn of_log(
        log: &Log,
        numbers: BTreeSet<u32>,
        failed: &BTreeSet<Location>,
    ) -> Result<Vec<Self>> {
        let mut files = Vec::new();
        for number in numbers {
            let end = if number == log.end().file { log.end().offset } else { u32::MAX };
            let file = Self { is_of_blocks: false, number, end, readable_bytes: 0, start: None };
            let (readable_bytes, stretches) = file.read(log, failed)?;
            files.push(Self { readable_bytes, ..file });
            for Range { start, end } in stretches {
                files.push(Self { start: Some(start), end, ..file });
            }
        }
        Ok(files)
    }

    /// The files of the block log that failed a read when it was loaded. Their blocks may make up for what stays bad.
    pub(crate) fn of_blocks(log: &Log, blocks: &BlockLog) -> Result<Vec<Self>> {
        let sectors = blocks.unread_sectors();
        let mut files = Vec::new();
        for number in BTreeSet::from_iter(sectors.iter().map(|(start, _)| start.file)) {
            let Some(file) = log.folder().open(Name::BlockLog(number))? else { continue };
            let end = u32::try_from(file.size()?).unwrap_or(u32::MAX);
            // At least one byte has failed, even if the whole file is back by now.
            let readable_bytes =
                log.folder().readable_bytes(&file, end.into())?.min(end.saturating_sub(1).into());
            files.push(Self { is_of_blocks: true, number, end, readable_bytes, start: None });
        }
        Ok(files)
    }

    fn name(&self) -> Name {
        if self.is_of_blocks { Name::BlockLog(self.number) } else { Name::Log(self.number) }
    }

    fn place(&self) -> (Name, Option<u32>, u32) {
        (self.name(), self.start, self.end)
    }

    /// How much can be read now: of the block log in sectors, and of the log in sound records other than the `failed`.
    /// For the log it also gives the first stretches that have no such record.
    fn read(&self, log: &Log, failed: &BTreeSet<Location>) -> Result<(u64, Vec<Range<u32>>)> {
        let folder = log.folder();
        let mut stretches = Vec::<Range<u32>>::new();
        let Some(file) = folder.open(self.name())? else { return Ok((0, stretches)) };
        let end = file.size()?.min(self.end.into());
        if self.is_of_blocks {
            return Ok((folder.readable_bytes(&file, end)?, stretches));
        }
        let start = LogPosition { file: self.number, offset: self.start.unwrap_or(HEADER_BYTES) };
        let mut scanner = Scanner::new(folder, &file, log.salt(), start, end);
        let mut bytes = 0;
        while let Some(found) = scanner.next()? {
            let lost = match found {
                Found::Record(record, ..) if !failed.contains(&record) => {
                    bytes += record.bytes();
                    continue;
                }
                Found::Record(record, ..) => record.start.offset..record.end() as u32,
                Found::Garbage(lost) => lost,
            };
            if let Some(last) = stretches.last_mut().filter(|last| last.end == lost.start) {
                last.end = lost.end;
            } else if stretches.len() < MAX_STRETCHES {
                stretches.push(lost);
            }
        }
        Ok((bytes, stretches))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_places_of_format_12_are_read_as_an_end_without_files() {
        let end_and_one_place = [0xc5, 9, 0xc3, 0xc2, 7, 100];
        let dropped: Dropped = alloy_rlp::decode_exact(end_and_one_place).unwrap();
        assert!(dropped.end == 9 && dropped.log_files == 0);
    }
}

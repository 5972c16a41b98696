//! The block log's files. Only the last is written to, and never where it has a sound record.
//!
//! Each append fills its last sector, so neither a bad sector nor a torn write costs the blocks of two.
//! The last file ends in zeros, which are room set aside: a full disk can refuse a block, but not the next floor.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::contents::{Contents, SavedBlock};
use super::unless_full;
use crate::error::unless_damaged;
use crate::files::{
    FORMAT, File, Folder, Found, HEADER_BYTES, Header, Location, LogPosition, Name, RecordKind,
    Records, SECTOR_BYTES, Scanner, read_scattered, record_bytes,
};
use crate::{Error, Result};

/// A file has a quarter of the budget, or one append. So little goes at a time, and few files are made.
const FILE_DIVISOR: u64 = 4;

/// A budget of fewer sectors than this is a model of a disk with smaller ones.
const LEAST_SECTORS: u64 = 256;

/// Room is set aside for so many floors like the last. The next may have two headers for one, and handovers.
const SPARE_FLOORS: u64 = 4;

/// It is set aside for several appends at a time. Small ones then leave the file's size as it is, which spares
/// most file systems a write to their journal.
const GROWTH_FACTOR: u64 = 2;

/// The file that is being written.
struct Head {
    file: Arc<dyn File>,
    /// Where its records end.
    end: LogPosition,
    /// The offset up to which it has room on the disk.
    room_end: u64,
}

pub(super) struct Files {
    folder: Folder,
    /// What each begins with.
    pub(super) identity: Header,
    file_bytes: u64,
    sector_bytes: u64,
    /// The size of each, and the salt of its records: a store that has lost all other files gets a new one.
    files: BTreeMap<u32, (u64, u64)>,
    /// The start and length of each sector that the device has failed to read in this opening.
    pub(super) unread: Vec<(LogPosition, usize)>,
    /// Those that this opening has [left for later](super::older).
    pub(super) older: BTreeSet<u32>,
    head: Option<Head>,
    with_floor: u32,
    /// After a failed sync nothing is known of the last file, until an opening has read it.
    failure: Option<Error>,
}

impl Files {
    pub(super) fn new(folder: &Folder, identity: Header, budget_bytes: u64) -> Self {
        Self {
            folder: folder.clone(),
            identity: Header { position: LogPosition::default(), ..identity },
            file_bytes: (budget_bytes / FILE_DIVISOR).min(u64::from(u32::MAX) / 2),
            sector_bytes: (budget_bytes / LEAST_SECTORS).clamp(1, SECTOR_BYTES as u64),
            files: BTreeMap::new(),
            unread: Vec::new(),
            older: BTreeSet::new(),
            head: None,
            with_floor: 0,
            failure: None,
        }
    }

    /// The number and size of each, oldest first.
    pub(super) fn sizes(&self) -> impl Iterator<Item = (u32, u64)> {
        self.files.iter().map(|(number, (bytes, _))| (*number, *bytes))
    }

    pub(super) fn bytes(&self) -> u64 {
        self.sizes().map(|(_, bytes)| bytes).sum()
    }

    /// The most that an append with this `floor` adds to the files, beside its blocks.
    pub(super) fn most_growth_bytes(&self, floor: &[u8]) -> u64 {
        let room_bytes = GROWTH_FACTOR * self.spare_bytes(floor);
        self.end_after(HEADER_BYTES, record_bytes(floor.len())) + self.sector_bytes + room_bytes
    }

    fn spare_bytes(&self, floor: &[u8]) -> u64 {
        SPARE_FLOORS * self.end_after(0, record_bytes(floor.len()))
    }

    /// Where an append of `bytes` ends, with its padding, if it starts at `offset`.
    fn end_after(&self, offset: u32, bytes: u64) -> u64 {
        (u64::from(offset) + bytes + record_bytes(1)).next_multiple_of(self.sector_bytes)
    }

    /// The number of the file that has the last floor.
    pub(super) fn with_floor(&self) -> u32 {
        self.with_floor
    }

    /// Whether this file may have more records than were found in it, and show them to a later opening.
    pub(super) fn may_have_more(&self, number: u32) -> bool {
        self.unread.iter().any(|(start, _)| start.file == number)
    }

    /// Reads the sound records of the files that have its `newest_bytes`, and makes ready to append after them.
    pub(super) fn load(&mut self, newest_bytes: Option<u64>) -> Result<Contents> {
        let folder = self.folder.clone();
        let mut numbers = folder.block_log_numbers()?;
        self.older.clear();
        if let Some(bytes) = newest_bytes {
            self.leave_older(&numbers, bytes)?;
            numbers.retain(|number| !self.older.contains(number));
        }
        let may_append =
            !folder.is_read_only() && !numbers.is_empty() && self.make_durable(&numbers)?;
        let (contents, end) = folder.read_until_sure(|| {
            let mut contents = Contents::default();
            let mut end = None;
            self.unread.clear();
            for number in &numbers {
                end = self.scan(*number, &mut contents)?;
            }
            Ok((contents, end))
        })?;
        // An operator's copy of the folder may share the file.
        if let Some(end) = end.filter(|_| may_append)
            && let Some(file) = folder.open_to_overwrite(Name::BlockLog(end.file))?
            && file.links()? == 1
        {
            self.head = Some(Head { room_end: file.size()?, file, end });
        }
        Ok(contents)
    }

    /// Only measures the files before the `newest_bytes`, unless an earlier release has written the last of them. The
    /// header log may lack the headers of that release's blocks.
    fn leave_older(&mut self, numbers: &[u32], newest_bytes: u64) -> Result<()> {
        let mut later_bytes = 0;
        for &number in numbers.iter().rev() {
            let Some(file) = self.folder.open(Name::BlockLog(number))? else { continue };
            let bytes = file.size()?;
            if later_bytes >= newest_bytes {
                let is_ours = |it: Header| it.format == FORMAT && it.salt == self.identity.salt;
                if self.older.is_empty() && !Header::read(&self.folder, &file)?.is_some_and(is_ours)
                {
                    return Ok(());
                }
                self.files.insert(number, (bytes, self.identity.salt));
                self.older.insert(number);
            }
            later_bytes += bytes;
        }
        Ok(())
    }

    /// Makes reads of these files show what the device has, after a kill or a failed sync. Returns false
    /// if the disk is too full for their names to be made durable.
    fn make_durable(&self, numbers: &[u32]) -> Result<bool> {
        for number in numbers {
            if let Some(file) = self.folder.open(Name::BlockLog(*number))? {
                unless_full(file.sync().map_err(Error::from))?;
                file.drop_cache()?;
            }
        }
        unless_full(self.folder.sync())
    }

    /// Adds a file's records to `contents`. Returns where they end, if more may follow there.
    fn scan(&mut self, number: u32, contents: &mut Contents) -> Result<Option<LogPosition>> {
        let Some(file) = self.folder.open(Name::BlockLog(number))? else { return Ok(None) };
        let header = Header::read(&self.folder, &file)?;
        let salt = header.unwrap_or(self.identity).salt;
        let bytes = file.size()?;
        self.files.insert(number, (bytes, salt));
        let bytes = bytes.min(u32::MAX.into());
        let mut end = LogPosition { file: number, offset: HEADER_BYTES };
        let mut scanner = Scanner::new(&self.folder, &file, salt, end, bytes);
        while let Some(found) = scanner.next()? {
            if let Found::Record(location, kind, body) = found {
                contents.replay(location, kind, body);
                end = location.start.after(location.bytes());
                if kind == RecordKind::Floor {
                    self.with_floor = number;
                }
            }
        }
        for (offset, len) in self.folder.failed_sectors(&file) {
            self.unread.push((LogPosition { file: number, offset: 0 }.after(offset), len));
        }
        if header.is_none() || salt != self.identity.salt {
            return Ok(None);
        }
        let mut rest = vec![0; bytes.saturating_sub(end.offset.into()) as usize];
        let read = self.folder.read(&file, &mut rest, end.offset.into());
        Ok(unless_damaged(read)?.map(|()| end))
    }

    /// Like [`read_block`], but a moment of I/O errors is not taken for damage.
    pub(super) fn read(&self, location: Location) -> Result<Option<SavedBlock>> {
        let salt = self.salt(location.start.file);
        self.folder.read_until_sure(|| read_block(&self.folder, location, salt))
    }

    pub(super) fn salt(&self, number: u32) -> u64 {
        self.files.get(&number).map_or(self.identity.salt, |(_, salt)| *salt)
    }

    /// Durably appends the records of `blocks` and one with the body `floor`, and returns where they start.
    /// If the disk refuses them, a smaller append may follow. Only a floor alone takes the room that is set aside.
    pub(super) fn append(&mut self, blocks: Records, floor: &[u8]) -> Result<LogPosition> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        let bytes = blocks.len() as u64 + record_bytes(floor.len());
        let spare_bytes = self.spare_bytes(floor);
        let end = self.head.as_ref().map(|head| self.end_after(head.end.offset, bytes));
        let made_room = match self.head.as_mut().zip(end) {
            Some((head, end)) if end <= self.file_bytes => {
                head.set_aside(end, spare_bytes).map(|()| None)
            }
            _ => self.start_file(self.end_after(HEADER_BYTES, bytes), spare_bytes).map(Some),
        };
        let appended = match made_room {
            Ok(next) => self.write(next, blocks, floor),
            Err(Error::Full) if blocks.len() == 0 => self.write(None, blocks, floor),
            Err(error) => Err(error),
        };
        if let Some(head) = &self.head {
            let bytes = if appended.is_ok() { head.room_end } else { head.file.size()? };
            let (known_bytes, _) =
                self.files.entry(head.end.file).or_insert((0, self.identity.salt));
            *known_bytes = bytes.max(*known_bytes);
        }
        if let Err(error) = &appended
            && *error != Error::Full
        {
            self.failure = Some(error.clone());
            // The next opening then begins another file. A bad sector in this one might fail every write.
            self.folder.create(Name::BlockLog(self.next_number() + 1)).ok();
        }
        appended
    }

    /// Writes to the `next` file, which then becomes the head, or else to the head.
    fn write(
        &mut self,
        mut next: Option<Head>,
        mut records: Records,
        floor: &[u8],
    ) -> Result<LogPosition> {
        let start = next.as_ref().or(self.head.as_ref()).ok_or(Error::Full)?.end;
        let bytes = records.len() as u64 + record_bytes(floor.len());
        let padding_bytes = self.end_after(start.offset, bytes) - u64::from(start.offset) - bytes;
        records.pad((padding_bytes - record_bytes(0)) as usize);
        records.push(RecordKind::Floor, |out| out.extend(floor));

        let is_new = next.is_some();
        let head = next.as_mut().or(self.head.as_mut()).expect("the start is in one of them");
        let sealed = records.seal(self.identity.salt, start);
        if let Err(error) = head.file.write_at(&sealed, start.offset.into()) {
            if is_new {
                self.folder.remove(Name::BlockLog(start.file))?;
            }
            return Err(error.into());
        }
        let mut synced = head.file.sync().map_err(Error::from);
        if is_new {
            synced = synced.and_then(|()| self.folder.sync());
        }
        self.failure = synced.clone().err();
        synced?;
        head.end = start.after(sealed.len() as u64);
        head.room_end = head.room_end.max(head.end.offset.into());
        if is_new {
            self.head = next;
        }
        self.with_floor = start.file;
        Ok(start)
    }

    fn next_number(&self) -> u32 {
        self.files.keys().next_back().map_or(1, |last| last + 1)
    }

    /// Makes the next file, with `spare_bytes` set aside after the offset `records_end`.
    fn start_file(&self, records_end: u64, spare_bytes: u64) -> Result<Head> {
        let end = LogPosition { file: self.next_number(), offset: HEADER_BYTES };
        let name = Name::BlockLog(end.file);
        let mut head = Head { file: self.folder.create(name)?, end, room_end: 0 };
        match self
            .identity
            .write(&*head.file)
            .and_then(|()| head.set_aside(records_end, spare_bytes))
        {
            Ok(()) => Ok(head),
            Err(error) => self.folder.remove(name).and(Err(error)),
        }
    }

    pub(super) fn remove(&mut self, number: u32) -> Result<()> {
        self.folder.remove(Name::BlockLog(number))?;
        self.files.remove(&number);
        self.older.remove(&number);
        Ok(())
    }
}

/// The block at `location`, in a file with this `salt`, unless that is damaged or the file is gone.
pub(super) fn read_block(
    folder: &Folder,
    location: Location,
    salt: u64,
) -> Result<Option<SavedBlock>> {
    let Some(file) = folder.open(Name::BlockLog(location.start.file))? else { return Ok(None) };
    let mut saved = None;
    read_scattered(folder, &file, salt, &[location], |_, record| {
        saved = record.and_then(|(_, body)| alloy_rlp::decode_exact(body).ok());
    })?;
    Ok(saved)
}

impl Head {
    /// Sees to it that `spare_bytes` are left after the offset `end`. This comes before the records are written, so
    /// that an append which the disk refuses leaves no whole floor behind for an opening to find.
    fn set_aside(&mut self, end: u64, spare_bytes: u64) -> Result<()> {
        if end + spare_bytes > self.room_end {
            let zeros = vec![0; (GROWTH_FACTOR * spare_bytes) as usize];
            self.file.write_at(&zeros, end)?;
            self.room_end = end + zeros.len() as u64;
        }
        Ok(())
    }
}

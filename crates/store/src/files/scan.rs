//! Reading a file's records in order, and finding the next one after damage.

use std::ops::Range;
use std::sync::Arc;

use super::folder::Folder;
use super::header::HEADER_BYTES;
use super::record::{self, FRAME_BYTES, Location, LogPosition, RecordKind};
use super::system::File;
use crate::Result;
use crate::error::unless_damaged;

/// How much is read at a time.
const WINDOW_BYTES: usize = 1 << 20;

/// Scattered records that are asked for at a time, which keeps a device busy.
const SCATTERED_TOGETHER: usize = 1024;

/// Records that are no further apart than a block of the device are read as one.
const NEAR_BYTES: u64 = 4 << 10;

/// What comes next in a file.
pub(crate) enum Found<'a> {
    Record(Location, RecordKind, &'a [u8]),
    /// These bytes are no record.
    Garbage(Range<u32>),
}

/// The same, for a reader that wants the file's bytes.
pub(super) enum Checked<'a> {
    Sound(&'a [u8]),
    Garbage(Range<u64>),
}

/// A place among the records of one file.
pub(crate) struct Scanner<'a> {
    folder: &'a Folder,
    file: &'a Arc<dyn File>,
    salt: u64,
    /// The position of the file's first byte. The other places are offsets from that.
    origin: LogPosition,
    at: u64,
    end: u64,
    window: Vec<u8>,
    window_start: u64,
    mends: bool,
}

impl<'a> Scanner<'a> {
    /// Scans from `start` up to the offset `end`, which must not be past the end of the file.
    pub(crate) fn new(
        folder: &'a Folder,
        file: &'a Arc<dyn File>,
        salt: u64,
        start: LogPosition,
        end: impl Into<u64>,
    ) -> Self {
        let origin = LogPosition { offset: 0, ..start };
        let at = start.offset.into();
        let end = end.into();
        Self {
            folder,
            file,
            salt,
            origin,
            at,
            end,
            window: Vec::new(),
            window_start: at,
            mends: true,
        }
    }

    /// Has it ask parity about wrong bytes only if it `mends`. A torn write is no bad sector.
    pub(crate) fn mending(self, mends: bool) -> Self {
        Self { mends, ..self }
    }

    pub(crate) fn next(&mut self) -> Result<Option<Found<'_>>> {
        let offset = self.at;
        let start = self.here();
        if offset >= self.end {
            return Ok(None);
        }
        let salt = self.salt;
        let mut len = self.length_here()?;
        if len.is_some()
            && self.may_be_at_stray_sector()
            && self.mend_here(FRAME_BYTES, |_| true)?
        {
            len = self.length_here()?;
        }
        if len.is_none()
            && self.mend_here(FRAME_BYTES, |it| record::framed_length(salt, start, it).is_some())?
        {
            len = self.length_here()?;
        }
        let Some(len) = len else {
            while self.at < self.end && self.length_here()?.is_none() {
                self.at += 1;
            }
            return Ok(Some(Found::Garbage(start.offset..self.here().offset)));
        };
        self.load(len as usize)?;
        let first = (offset - self.window_start) as usize;
        let bytes = first..first + len as usize;
        let kind_of = |bytes: &[u8]| Some(record::open(salt, start, bytes)?.0);
        let mut kind = kind_of(&self.window[bytes.clone()]);
        if kind.is_none() && self.mend_here(bytes.len(), |it| kind_of(it).is_some())? {
            kind = kind_of(&self.window[bytes.clone()]);
        }
        self.at += u64::from(len);
        let body = &self.window[bytes][FRAME_BYTES + 1..];
        Ok(Some(match kind {
            Some(kind) => Found::Record(start.locate(0..len as usize), kind, body),
            None => Found::Garbage(start.offset..self.here().offset),
        }))
    }

    /// Like [`Self::next`], with all bytes of a record.
    pub(super) fn next_bytes(&mut self) -> Result<Option<Checked<'_>>> {
        let start = self.at;
        Ok(match self.next()? {
            Some(Found::Record(location, ..)) => {
                let bytes = &self.window[(start - self.window_start) as usize..];
                Some(Checked::Sound(&bytes[..location.bytes() as usize]))
            }
            Some(Found::Garbage(_)) => Some(Checked::Garbage(start..self.at)),
            None => None,
        })
    }

    /// Whether the first record is here, and is one that another file with this number could begin with. The records of
    /// the block log and the undo log pass their checks in the log too.
    fn may_be_at_stray_sector(&self) -> bool {
        let kind = self.window.get((self.at - self.window_start) as usize + FRAME_BYTES);
        self.at == u64::from(HEADER_BYTES)
            && kind.and_then(|it| RecordKind::from_byte(*it)).is_none_or(|it| !it.is_of_state())
    }

    /// Whether parity has made the next `len` bytes of the window `sound`.
    fn mend_here(&mut self, len: usize, is_sound: impl FnOnce(&[u8]) -> bool) -> Result<bool> {
        let first = (self.at - self.window_start) as usize;
        if !self.mends || first + len > self.window.len() {
            return Ok(false);
        }
        let window = (&mut self.window[..], self.window_start);
        self.folder.mend(self.file, window, first..first + len, is_sound)
    }

    fn here(&self) -> LogPosition {
        self.origin.after(self.at)
    }

    /// The length of the record that starts here, if one does and it ends within the file.
    fn length_here(&mut self) -> Result<Option<u32>> {
        self.load(FRAME_BYTES)?;
        let bytes = &self.window[(self.at - self.window_start) as usize..];
        let len = record::framed_length(self.salt, self.here(), bytes);
        Ok(len.filter(|len| u64::from(*len) <= self.end - self.at))
    }

    /// Makes the window hold the next `len` bytes, or as many as there are.
    fn load(&mut self, len: usize) -> Result<()> {
        let left = (self.end - self.at) as usize;
        if (self.at - self.window_start) as usize + len.min(left) <= self.window.len() {
            return Ok(());
        }
        self.window_start = self.at;
        self.window.resize(len.max(WINDOW_BYTES).min(left), 0);
        self.folder.read_or_zeros(self.file, &mut self.window, self.window_start)
    }
}

impl Folder {
    /// The kind and body of the record at `start`, whose `bytes` have been read from `file`, if it is intact or
    /// parity can mend it.
    pub(super) fn open_record<'a>(
        &self,
        file: &Arc<dyn File>,
        salt: u64,
        start: LogPosition,
        bytes: &'a mut [u8],
    ) -> Result<Option<(RecordKind, &'a [u8])>> {
        let kind_of = |bytes: &[u8]| Some(record::open(salt, start, bytes)?.0);
        let mut kind = kind_of(bytes);
        let all = 0..bytes.len();
        if kind.is_none()
            && self.mend(file, (bytes, start.offset.into()), all, |it| kind_of(it).is_some())?
        {
            kind = kind_of(bytes);
        }
        Ok(kind.map(|kind| (kind, &bytes[FRAME_BYTES + 1..])))
    }
}

/// Shows `visit` the kind and body of each of `records`, or none if it is not intact. They must ascend,
/// in one file. Those that lie close together are read as one, and the device is asked for many at a time.
pub(crate) fn read_scattered(
    folder: &Folder,
    file: &Arc<dyn File>,
    salt: u64,
    records: &[Location],
    mut visit: impl FnMut(Location, Option<(RecordKind, &[u8])>),
) -> Result<()> {
    let span = |run: &[Location]| {
        u64::from(run[0].start.offset)..run.iter().map(Location::end).max().unwrap_or(0)
    };
    let mut buffer = Vec::new();
    for round in records.chunks(SCATTERED_TOGETHER) {
        let runs = round.chunk_by(|a, b| a.end() + NEAR_BYTES >= b.start.offset.into());
        for run in runs.clone() {
            file.prefetch(span(run));
        }
        for run in runs {
            let Range { start, end } = span(run);
            buffer.resize((end - start) as usize, 0);
            let has_all = unless_damaged(folder.read(file, &mut buffer, start))?.is_some();
            for at in run {
                let offset = u64::from(at.start.offset);
                let bytes = &mut buffer[(offset - start) as usize..(at.end() - start) as usize];
                // A bad sector must cost only the records that are in it.
                if has_all || unless_damaged(folder.read(file, bytes, offset))?.is_some() {
                    visit(*at, folder.open_record(file, salt, at.start, bytes)?);
                } else {
                    visit(*at, None);
                }
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::OsFileSystem;
    use crate::files::{Name, Records};

    const START: LogPosition = LogPosition { file: 1, offset: 0 };

    /// The length of each record's body, or none for garbage.
    fn scan(bytes: &[u8]) -> Vec<Option<usize>> {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(Arc::new(OsFileSystem), dir.path());
        folder.create(Name::Log(1)).unwrap().write_at(bytes, 0).unwrap();
        let file = folder.open(Name::Log(1)).unwrap().unwrap();
        let mut found = Vec::new();
        let mut scanner = Scanner::new(&folder, &file, 7, START, bytes.len() as u32);
        while let Some(next) = scanner.next().unwrap() {
            found.push(if let Found::Record(.., body) = next { Some(body.len()) } else { None });
        }
        found
    }

    #[test]
    fn a_scan_finds_the_next_record_after_damage_and_none_inside_another() {
        let mut inner = Records::default();
        inner.push(RecordKind::Commit, |_| {});
        let look_alike = inner.seal(7, START);
        let mut records = Records::default();
        for body in [&look_alike[..], &vec![1; WINDOW_BYTES + 1], &[2; 9]] {
            records.push(RecordKind::Code, |out| out.extend(body));
        }
        let mut bytes = records.seal(7, START);
        assert_eq!(scan(&bytes), [Some(look_alike.len()), Some(WINDOW_BYTES + 1), Some(9)]);

        bytes[0] ^= 1;
        assert_eq!(scan(&bytes), [None, Some(WINDOW_BYTES + 1), Some(9)]);
        assert_eq!(scan(&bytes[..bytes.len() - 1]), [None, Some(WINDOW_BYTES + 1), None]);
    }
}

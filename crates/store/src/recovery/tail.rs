//! Finding where the log ends, and telling a torn write from damage.
//!
//! A crash can garble only what had not been synced, and no sync returns before the mark says how
//! far it went. Bad bytes before that position are damage. Bad bytes after it are a torn write, and
//! the log then ends at the commit before them. Without the mark nothing tells the two apart. All
//! bad bytes then count as damage, and the log ends at the last commit that can be read.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::dead::Dead;
use crate::Result;
use crate::files::{
    File, Folder, Found, HEADER_BYTES, Header, LogPosition, MarkCopies, Name, Note, RecordKind,
    Scanner,
};
use crate::meta::{Commit, digest};

/// The files of a log that is being opened.
pub(super) struct LogFiles {
    pub folder: Folder,
    pub files: BTreeMap<u32, Arc<dyn File>>,
    /// The headers that are intact.
    headers: BTreeMap<u32, Header>,
    /// Any intact header of the store, for its salt and network.
    pub identity: Option<Header>,
    /// The furthest position that is known to have been synced.
    pub synced: LogPosition,
    pub mark: Mark,
    /// See [`MarkCopies::has_last_sync`].
    pub has_last_sync: bool,
    /// The mark's note, if it speaks of all the log up to `synced`.
    pub note: Option<Note>,
}

/// What an opening finds of the mark, which alone shows that no file is missing after the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mark {
    Intact,
    /// Too few of its copies can be read. A power cut can do that on a device that tears a whole sector.
    Garbled,
    /// No crash does that once there is a log.
    Missing,
}

impl LogFiles {
    /// Unless it is `read_only`, all that is read from the files afterwards is durable.
    pub(super) fn open(folder: &Folder, read_only: bool) -> Result<Self> {
        let mut files = BTreeMap::new();
        for number in folder.log_numbers()? {
            if let Some(file) = folder.open(Name::Log(number))? {
                files.insert(number, file);
            }
        }
        if !read_only && !files.is_empty() {
            // The folder may be a copy that nobody has synced.
            folder.sync_files()?;
            sync_last_file(folder, &files)?;
            folder.forget_unsynced_mark()?;
        }
        // A large store has hundreds of files.
        for file in files.values() {
            file.prefetch(0..HEADER_BYTES.into());
        }
        let mark_file = folder.open(Name::Mark)?;
        let mut mark = match &mark_file {
            Some(file) => MarkCopies::read(folder, file)?,
            None => MarkCopies::default(),
        };
        let salt = mark.salt();
        let header = |file: Option<_>| {
            file.map_or(Ok(None), |file| Header::read_expecting(folder, &file, salt))
        };
        let mut headers = BTreeMap::new();
        for (number, file) in &files {
            if let Some(header) = header(Some(file.clone()))? {
                headers.insert(*number, header);
            }
        }
        let snapshot = header(folder.open(Name::Snapshot)?)?;
        let mut identity =
            most_common(mark.newest().into_iter().chain(snapshot).chain(headers.values().copied()));
        // Under a new salt, files that are only away could never be read again.
        if identity.is_none() && !files.is_empty() {
            for number in folder.block_log_numbers()? {
                identity = header(folder.open(Name::BlockLog(number))?)?.or(identity);
            }
        }
        let is_ours =
            |header: &Header| identity.is_some_and(|identity| identity.salt == header.salt);
        headers.retain(|_, header| is_ours(header));
        mark.retain(is_ours);
        if let Some(file) = mark_file.as_ref().filter(|_| mark.salt() != salt) {
            mark = mark.or_mirror(folder, file)?;
            mark.retain(is_ours);
        }
        let others = headers.values().copied().chain(snapshot.filter(is_ours));
        let others = others.map(|header| header.position).max().unwrap_or_default();
        let mut marked = mark.newest().map(|header| header.position).unwrap_or_default();
        let note = mark.note().filter(|_| mark.are_enough() && marked >= others);
        // A full disk can keep the mark from moving back until the files that were rolled back are gone.
        if let Some(note) = &note
            && note.is_returning
            && files.range(marked.file..).next().is_none()
        {
            marked = note.final_end();
        }
        let synced = marked.max(others);
        let has_last_sync = mark.has_last_sync();
        let mark = match mark_file {
            None => Mark::Missing,
            Some(_) if mark.are_enough() => Mark::Intact,
            Some(_) => Mark::Garbled,
        };
        Ok(Self {
            folder: folder.clone(),
            files,
            headers,
            identity,
            synced,
            mark,
            has_last_sync,
            note,
        })
    }

    pub(super) fn has_header(&self, number: u32) -> bool {
        self.headers.contains_key(&number)
    }

    /// The first file from which on none is missing.
    pub(super) fn unbroken_from(&self) -> u32 {
        let follows_gap = |number: &u32| !self.files.contains_key(&number.saturating_sub(1));
        self.files.keys().copied().rfind(follows_gap).unwrap_or(0)
    }

    /// Leaves out all that lies after the mark. Returns that end, and how many bytes those are.
    pub(super) fn end_at_mark(&mut self) -> Result<(LogPosition, u64)> {
        let mut bytes = 0;
        for (_, file) in self.files.range(self.synced.file..) {
            bytes += file.size()?;
        }
        self.files.retain(|number, _| *number <= self.synced.file);
        Ok((self.synced, bytes.saturating_sub(self.synced.offset.into())))
    }

    /// Finds the end of the log. Returns that, and how many bytes after it are left out.
    pub(super) fn find_end(&mut self) -> Result<(LogPosition, u64)> {
        let mut left_out = 0;
        while let Some((&number, file)) = self.files.last_key_value() {
            let size = file.size()?;
            let end = self.last_commit_end(number)?;
            let may_have_been_synced = self.mark != Mark::Intact && end > HEADER_BYTES;
            if self.has_header(number) || self.synced.file >= number || may_have_been_synced {
                left_out += size.saturating_sub(end.into());
                return Ok((LogPosition { file: number, offset: end }, left_out));
            }
            left_out += size;
            self.files.remove(&number);
        }
        Ok((LogPosition::default(), left_out))
    }

    /// The offset at which the log leaves a file, which is the one that the next file's header
    /// names. What follows was torn by a crash.
    pub(super) fn end_of(&self, number: u32) -> Result<u32> {
        let next = number.checked_add(1).and_then(|next| self.headers.get(&next));
        match next.map(|header| header.position).filter(|end| end.file == number) {
            Some(end) => Ok(end.offset),
            None => match self.end_by_next_commit(number)? {
                Some(end) => Ok(end),
                None => self.last_commit_end(number),
            },
        }
    }

    /// The same if that header cannot be read: the end of the commit that the next commit follows.
    fn end_by_next_commit(&self, number: u32) -> Result<Option<u32>> {
        let Some(previous) = self.previous_of_next_commit(number)? else { return Ok(None) };
        for (&file, _) in self.files.range(..=number).rev() {
            let followed = |end, body: &[u8]| (digest(body) == previous).then_some(end);
            if let Some(end) = self.find_commit(file, followed)? {
                return Ok(Some(if file == number { end } else { HEADER_BYTES }));
            }
            if file < number && self.find_commit(file, |_, _| Some(()))?.is_some() {
                break;
            }
        }
        Ok(None)
    }

    /// [`Commit::previous`] of the first commit after a file, unless a file is missing before that.
    fn previous_of_next_commit(&self, mut file: u32) -> Result<Option<u64>> {
        while file < u32::MAX && self.files.contains_key(&(file + 1)) {
            file += 1;
            let decode = |_, body: &[u8]| alloy_rlp::decode_exact::<Commit>(body).ok();
            if let Some(commit) = self.find_commit(file, decode)? {
                return Ok(Some(commit.previous));
            }
        }
        Ok(None)
    }

    /// The first thing that `look` finds in the commits of a file. It is shown the end and the body of each.
    fn find_commit<T>(
        &self,
        file: u32,
        look: impl Fn(u32, &[u8]) -> Option<T>,
    ) -> Result<Option<T>> {
        let size = u32::try_from(self.files[&file].size()?).unwrap_or(u32::MAX);
        let mut scanner = self.scan(LogPosition { file, offset: HEADER_BYTES }, size);
        while let Some(found) = scanner.next()? {
            if let Found::Record(location, RecordKind::Commit, body) = found
                && let Some(found) = look(location.end() as u32, body)
            {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// The end of the last commit of a file that no torn write comes before.
    fn last_commit_end(&self, number: u32) -> Result<u32> {
        let file = &self.files[&number];
        let size = u32::try_from(file.size()?).unwrap_or(u32::MAX);
        if self.synced.file > number {
            return Ok(size);
        }
        let start = self.synced.max(LogPosition { file: number, offset: HEADER_BYTES });
        let mut scanner = self.scan(start, size).mending(self.mark != Mark::Intact);
        let mut end = start.offset;
        while let Some(found) = scanner.next()? {
            match found {
                Found::Record(location, RecordKind::Commit, _) => end = location.end() as u32,
                Found::Garbage(_) if self.mark == Mark::Intact => break,
                _ => {}
            }
        }
        // Without the mark, sectors that are away may have synced commits, and must stay part of the log.
        let is_later = |(offset, len): &(u64, usize)| offset + *len as u64 > end.into();
        if self.mark != Mark::Intact && self.folder.failed_sectors(file).iter().any(is_later) {
            return Ok(size.max(end));
        }
        Ok(end)
    }

    /// The offset at which the record at `start` ends, or zero if it cannot be read.
    pub(super) fn end_of_record(&self, start: LogPosition) -> Result<u32> {
        let size = u32::try_from(self.files[&start.file].size()?).unwrap_or(u32::MAX);
        Ok(match self.scan(start, size).next()? {
            Some(Found::Record(location, ..)) => location.end() as u32,
            _ => 0,
        })
    }

    /// The last word on dead records that can be read in a log that ends at `end`.
    pub(super) fn find_dead(&self, end: LogPosition) -> Result<Option<Dead>> {
        for (&number, file) in self.files.iter().rev() {
            let last = if number == end.file { end.offset } else { self.end_of(number)? };
            let size = file.size()?.min(last.into()) as u32;
            let mut scanner = self.scan(LogPosition { file: number, offset: HEADER_BYTES }, size);
            let mut dead = None;
            while let Some(found) = scanner.next()? {
                if let Found::Record(location, kind, body) = found {
                    dead = Dead::take(location.start, kind, body).or(dead);
                }
            }
            if dead.is_some() {
                return Ok(dead);
            }
        }
        Ok(None)
    }

    /// Scans a file from `start` up to the offset `end`.
    pub(super) fn scan(&self, start: LogPosition, end: u32) -> Scanner<'_> {
        let salt = self.identity.map_or(0, |identity| identity.salt);
        Scanner::new(&self.folder, &self.files[&start.file], salt, start, end)
    }
}

/// The last of the `headers` whose salt most of them have. Any one may be a sector of an earlier store on this disk.
fn most_common(headers: impl Iterator<Item = Header> + Clone) -> Option<Header> {
    let mut counts = BTreeMap::<u64, usize>::new();
    for header in headers.clone() {
        *counts.entry(header.salt).or_default() += 1;
    }
    headers.max_by_key(|header| counts[&header.salt])
}

/// Makes sure that what is read from the last file of the log is on the disk.
fn sync_last_file(folder: &Folder, files: &BTreeMap<u32, Arc<dyn File>>) -> Result<()> {
    for last in files.values().rev() {
        // After a kill the last writes are only in the page cache. They must be durable before a
        // root is served from them, or the records that they replaced are removed.
        last.sync()?;
        folder.sync()?;
        // If an earlier sync failed, Linux has kept its bytes in the cache and calls them
        // clean. They are not on the disk, though this sync has succeeded.
        last.drop_cache()?;
        // A file without a header may be left from an earlier crash, and be no part of the log.
        if Header::read(folder, last)?.is_some() {
            break;
        }
    }
    Ok(())
}

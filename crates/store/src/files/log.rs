//! The log: numbered, append-only files that hold every page, delta, code and commit.
//!
//! Only the newest file, the *head*, is written to, and only by the opening that created it. So a
//! file that a clone shares never changes. A file is synced before the next is created, so only the
//! last can be torn. Once a write or a sync has failed, every later one fails too.
//!
//! Each sync makes the head's [parity](super::parity) durable before it moves the mark. So every declared root is protected,
//! and a sync fails if the disk has no room for that parity.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard, RwLock};

use super::deltas::HeldDeltas;
use super::device::OnDevice;
use super::fetch::Answers;
use super::folder::{Folder, Name};
use super::header::{FORMAT, HEADER_BYTES, Header};
use super::mark::{MarkFile, mark_bytes};
use super::note::Note;
use super::parity::HeadParity;
use super::prefetch::{GAP_BYTES, runs};
use super::record::{self, Location, LogPosition, RecordKind};
use super::records::{Records, deltas_in};
use super::scan::{Found, Scanner};
use super::system::{Cache, File, Lock};
use crate::{Error, Result};

/// So many places of damage are remembered. Any others are met again once those are mended.
const MAX_SUSPECTS: usize = 64;

impl Error {
    /// A record has a valid checksum, and is not what the index says.
    pub(crate) fn replaced(record: Location) -> Self {
        Self::Damaged(format!("the record at {} is not the one that was written", record.start))
    }
}

/// The log of an open store. One thread appends; any may read or sync.
pub(crate) struct Log {
    folder: Folder,
    salt: u64,
    network: u64,
    files: RwLock<BTreeMap<u32, Arc<dyn File>>>,
    deltas: HeldDeltas,
    /// See [`Self::cold_reads`].
    pub(super) cold_reads: AtomicU64,
    answers: Answers,
    /// See [`Self::is_read_in_parts`].
    pub(super) whole_bytes: u64,
    /// The last file that has been found to be of an earlier format. So are all before it.
    pub(super) last_released_file: AtomicU32,
    tail: Mutex<Tail>,
    /// The mark, once this opening has made its own. Its lock is held for the whole of a sync.
    mark: Mutex<Option<MarkFile>>,
    /// Held while a clone is made, and while a file that it would need is removed or replaced.
    names: Mutex<()>,
    suspects: Mutex<BTreeSet<LogPosition>>,
    /// Whether the scrub has found damage that an opening would meet, and the writer has yet to learn.
    has_damage_in_replay: AtomicBool,
    has_had_snapshot: AtomicBool,
    kept_base: Mutex<Option<LogPosition>>,
    _lock: Lock,
}

#[derive(Clone)]
struct Head {
    file: Arc<dyn File>,
    parity: Arc<HeadParity>,
}

#[derive(Clone)]
struct Tail {
    /// It is ended only under the lock of the mark.
    head: Option<Head>,
    end: LogPosition,
    /// What the mark is to say when it gets to that end.
    note: Arc<Note>,
    durable: LogPosition,
    durable_note: Arc<Note>,
    /// The size of the mark. It is written in place, so it stays as long as its longest note has made it.
    mark_bytes: u64,
    failure: Option<Error>,
}

impl Log {
    /// A log of `files`, which is durable up to its end, `header.position`. Its mark is to have `note`.
    pub(crate) fn new(
        folder: Folder,
        lock: Lock,
        files: BTreeMap<u32, Arc<dyn File>>,
        header: Header,
        note: Note,
    ) -> Self {
        let Header { salt, network, position: end, .. } = header;
        let note = Arc::new(note);
        let durable_note = note.clone();
        let mark_bytes = mark_bytes(&folder, &note);
        let tail =
            Tail { head: None, end, note, durable: end, durable_note, mark_bytes, failure: None };
        Self {
            folder,
            salt,
            network,
            files: RwLock::new(files),
            deltas: HeldDeltas::new(end),
            cold_reads: AtomicU64::new(0),
            answers: Answers::default(),
            whole_bytes: u64::MAX,
            last_released_file: AtomicU32::new(0),
            tail: Mutex::new(tail),
            mark: Mutex::default(),
            names: Mutex::default(),
            suspects: Mutex::default(),
            has_damage_in_replay: AtomicBool::new(false),
            has_had_snapshot: AtomicBool::new(false),
            kept_base: Mutex::default(),
            _lock: lock,
        }
    }

    pub(crate) fn folder(&self) -> &Folder {
        &self.folder
    }

    pub(crate) fn deltas(&self) -> &HeldDeltas {
        &self.deltas
    }

    pub(crate) fn answers(&self) -> &Answers {
        &self.answers
    }

    pub(crate) fn salt(&self) -> u64 {
        self.salt
    }

    pub(crate) fn network(&self) -> u64 {
        self.network
    }

    /// This store's header for a file that names `position`.
    pub(crate) fn header(&self, position: LogPosition) -> Header {
        Header { format: FORMAT, salt: self.salt, network: self.network, position }
    }

    /// The position after the last write.
    pub(crate) fn end(&self) -> LogPosition {
        self.tail.lock().end
    }

    /// The position up to which a power cut loses nothing.
    pub(crate) fn durable(&self) -> LogPosition {
        self.tail.lock().durable
    }

    /// Whether the device is being given a queued append.
    pub(crate) fn is_appending(&self) -> bool {
        self.tail.lock().head.as_ref().is_some_and(|head| head.file.is_appending())
    }

    /// The number of the head, or of the next file if there is no head.
    pub(super) fn first_open_file(&self) -> u32 {
        let tail = self.tail.lock();
        tail.end.file.saturating_add(tail.head.is_none().into())
    }

    /// The number of the head and the size of its parity, if there is a head.
    pub(crate) fn head_parity_bytes(&self) -> Option<(u32, u64)> {
        let tail = self.tail.lock();
        Some((tail.end.file, tail.head.as_ref()?.parity.bytes()))
    }

    /// What a mark says that is made now.
    pub(super) fn durable_mark(&self) -> (Header, Arc<Note>) {
        let tail = self.tail.lock();
        (self.header(tail.durable), tail.durable_note.clone())
    }

    /// The size of the mark.
    pub(crate) fn mark_bytes(&self) -> u64 {
        self.tail.lock().mark_bytes
    }

    /// Its files, by number.
    pub(crate) fn files(&self) -> BTreeMap<u32, Arc<dyn File>> {
        self.files.read().clone()
    }

    /// The size of those.
    pub(crate) fn bytes(&self) -> Result<u64> {
        self.files().values().map(|file| Ok(file.size()?)).sum()
    }

    /// Appends `records`, in a new file if the head has `file_bytes` already, and returns where
    /// they start. They are durable after the next [`Self::sync`]. If they are `queued`, another thread writes them.
    /// `update` is told where they end, and brings the note up to date.
    pub(crate) fn append(
        &self,
        records: Records,
        file_bytes: u64,
        queued: Option<Cache>,
        update: impl FnOnce(&mut Note, LogPosition),
    ) -> Result<LogPosition> {
        let Tail { head, end, .. } = self.healthy_tail()?;
        // A full head is let go first, so that only one stripe is ever in memory.
        let head = head.filter(|_| u64::from(end.offset) < file_bytes);
        let Head { file: head, parity } = match head {
            Some(head) => head,
            None => self.next_head()?,
        };
        let start = self.end();
        let end = u32::try_from(start.offset as usize + records.len())
            .map_err(|_| Error::Io("a single write is too large for a file of the log".into()))?;
        let parts = records.seal_in_parts(self.salt, start);
        self.deltas.append(deltas_in(&parts, start), LogPosition { offset: end, ..start });
        let offset = start.offset.into();
        let mut appends = parity.lock_appends();
        self.note_failure(appends.push(&parts, queued.is_some()))?;
        let written = match queued {
            Some(cache) => head.queue_append(parts, offset, cache),
            None => head.write_parts(parts, offset),
        };
        self.note_failure(written.map_err(Error::from))?;
        let mut tail = self.tail.lock();
        tail.end.offset = end;
        update(Arc::make_mut(&mut tail.note), LogPosition { offset: end, ..start });
        Ok(start)
    }

    /// Starts a file if the last is of an older format, so that the version which wrote that refuses the folder
    /// even without the mark. A full disk must still open, and gets one with its next write.
    pub(crate) fn leave_older_format(&self) -> Result<()> {
        let Some(last) = self.file(self.end().file) else { return Ok(()) };
        if Header::read(&self.folder, &last)?.is_some_and(|header| header.format < FORMAT) {
            match self.create_head() {
                Err(Error::Full) => self.folder.remove(Name::Log(self.end().file + 1))?,
                created => drop(created?),
            }
        }
        self.sync()
    }

    /// Ends the head, and starts the next file.
    pub(crate) fn start_file(&self) -> Result<()> {
        self.next_head().map(drop)
    }

    fn next_head(&self) -> Result<Head> {
        self.end_file()?;
        self.note_failure(self.create_head())
    }

    /// Ends the head, and leaves the next file to the next append. So nothing is left unsynced.
    pub(crate) fn end_file(&self) -> Result<()> {
        self.sync()?;
        let _mark = self.mark.lock();
        if let Some(head) = self.healthy_tail()?.head {
            self.note_failure(head.parity.end())?;
            self.tail.lock().head = None;
        }
        Ok(())
    }

    fn create_head(&self) -> Result<Head> {
        self.make_mark()?;
        let before = self.end();
        let exhausted = || Error::Io("the log has run out of file numbers".into());
        let number = before.file.checked_add(1).ok_or_else(exhausted)?;
        let file = self.folder.create(Name::Log(number))?;
        let header = self.header(before);
        let parity = HeadParity::create(&self.folder, Name::Log(number), &header.encode())?;
        header.write(&*file)?;
        self.folder.sync()?;
        self.files.write().insert(number, file.clone());
        let head = Head { file, parity: Arc::new(parity) };
        let mut tail = self.tail.lock();
        tail.head = Some(head.clone());
        tail.end = LogPosition { file: number, offset: HEADER_BYTES };
        Ok(head)
    }

    /// Replaces the mark of an earlier opening by one at the end of the log, unless that is done.
    /// No crash leaves the store without either.
    pub(crate) fn make_mark(&self) -> Result<()> {
        let mut mark = self.mark.lock();
        if mark.is_none() {
            self.folder.remove_stray_parity()?;
            self.folder.report_mended_mark()?;
            self.protect_last_file()?;
            let draft = self.draft_mark()?;
            self.name_mark(&draft)?;
            *mark = Some(draft);
        }
        Ok(())
    }

    /// Moves the mark to the end of a log that has just been opened. A full disk has no room for a new
    /// one, so the old one is written over. Returns false on a file system that needs room even for that, or if
    /// the mark would pass a root that has no parity.
    pub(crate) fn move_mark(&self) -> Result<bool> {
        let moved = match self.make_mark() {
            Err(Error::Full) if !self.ends_in_root_without_parity()? => {
                let (header, note) = self.durable_mark();
                MarkFile::overwrite(self.folder(), header, &note)
            }
            made => made,
        };
        match moved {
            Err(Error::Full) => Ok(false),
            moved => moved.map(|()| true),
        }
    }

    /// Replaces the mark if any of it is damaged, and if there is room. Returns whether it was damaged.
    pub(crate) fn mend_mark(&self) -> Result<bool> {
        let mut mark = self.mark.lock();
        if self.folder.is_mark_sound()? {
            return Ok(false);
        }
        let draft = match self.draft_mark() {
            Err(Error::Full) => return Ok(true),
            draft => draft?,
        };
        // If this fails, the file that syncs would go on writing to may have no name.
        self.note_failure(self.name_mark(&draft))?;
        *mark = Some(draft);
        Ok(true)
    }

    fn draft_mark(&self) -> Result<MarkFile> {
        let (header, note) = self.durable_mark();
        MarkFile::create(&self.folder, Name::MarkDraft, header, &note)
    }

    fn name_mark(&self, draft: &MarkFile) -> Result<()> {
        self.folder.rename(Name::MarkDraft, Name::Mark)?;
        self.tail.lock().mark_bytes = draft.bytes(&self.folder);
        self.folder.sync()
    }

    /// Makes every append that has returned durable. Appends and reads go on meanwhile.
    pub(crate) fn sync(&self) -> Result<()> {
        let mut mark = self.mark.lock();
        let Tail { head, end, durable, .. } = self.healthy_tail()?;
        let (Some(head), Some(mark)) = (head, &mut *mark) else { return Ok(()) };
        if durable >= end {
            return Ok(());
        }
        let Tail { end, note, .. } = self.sync_head(&head)?;
        let mut tail = self.tail.lock();
        tail.durable = end;
        tail.durable_note = note.clone();
        tail.mark_bytes = tail.mark_bytes.max(mark_bytes(&self.folder, &note));
        drop(tail);
        let mut advanced = mark.advance(self.header(end), &note);
        // The kernel reads a sector before it writes a part of it.
        if advanced.is_err() && mark.is_unreadable() {
            advanced = self.draft_mark().and_then(|draft| {
                *mark = draft;
                self.name_mark(mark)
            });
        }
        self.note_failure(advanced)
    }

    /// Makes the head and its parity durable, and returns the tail as it was at the end that both have.
    fn sync_head(&self, head: &Head) -> Result<Tail> {
        let mut appends = Some(head.parity.lock_appends());
        let tail = self.healthy_tail()?;
        let mut protected = Ok(());
        let synced = head.file.sync_beside(&mut || {
            if let Some(appends) = appends.take() {
                protected = head.parity.sync(appends);
            }
        });
        // A full disk must still open, which may begin a file. The next sync protects that file's header.
        if protected == Err(Error::Full) && tail.end.offset == HEADER_BYTES {
            protected = Ok(());
        }
        self.note_failure(synced.map_err(Error::from).and(protected))?;
        Ok(tail)
    }

    /// Writes the parity of the head's last stripe again. On a chain that stands still, nothing else would replace it
    /// if it had gone bad.
    pub(crate) fn renew_head_parity(&self) -> Result<()> {
        let _mark = self.mark.lock();
        let Some(head) = self.healthy_tail()?.head else { return Ok(()) };
        let appends = head.parity.lock_appends();
        // The sync that a later write waits for will do it.
        if self.durable() < self.end() {
            return Ok(());
        }
        match head.parity.sync(appends) {
            // It has written over the older of two entries, and the newer stays.
            Err(Error::Full) => Ok(()),
            renewed => renewed,
        }
    }

    fn healthy_tail(&self) -> Result<Tail> {
        let tail = self.tail.lock().clone();
        match tail.failure {
            Some(error) => Err(error),
            None => Ok(tail),
        }
    }

    fn note_failure<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| self.tail.lock().failure = Some(error.clone()))
    }

    /// Keeps a clone from being made. `None` if one is being made now.
    pub(crate) fn try_lock_names(&self) -> Option<MutexGuard<'_, ()>> {
        self.names.try_lock()
    }

    pub(super) fn lock_names(&self) -> MutexGuard<'_, ()> {
        self.names.lock()
    }

    /// Removes a file that nothing needs any more. Reads that are under way still finish.
    pub(crate) fn remove(&self, number: u32) -> Result<()> {
        self.folder.remove(Name::Log(number))?;
        let file = self.files.write().remove(&number);
        // Closing a large file frees its blocks, which readers should not wait for.
        drop(file);
        Ok(())
    }

    pub(super) fn replace_file(&self, number: u32, file: Arc<dyn File>) {
        self.files.write().insert(number, file);
    }

    /// Whether the file that `record` was written to has not been removed.
    pub(crate) fn has_file(&self, record: Location) -> bool {
        self.file(record.start.file).is_some()
    }

    pub(crate) fn file(&self, number: u32) -> Option<Arc<dyn File>> {
        self.files.read().get(&number).cloned()
    }

    /// Fills `buffer`, which is as long as the record, and returns where in it the body is.
    pub(crate) fn read(
        &self,
        location: Location,
        kind: RecordKind,
        buffer: &mut [u8],
    ) -> Result<Range<usize>> {
        let len = buffer.len();
        if kind == RecordKind::Delta
            && self.deltas.read(location, buffer)
            && let Some((_, body)) = record::open(self.salt, location.start, buffer)
        {
            return Ok(len - body.len()..len);
        }
        let missing = || Error::Damaged(format!("{:08}.log is missing", location.start.file));
        let file = self.file(location.start.file).ok_or_else(missing)?;
        let error = match self.folder.read(&file, buffer, location.start.offset.into()) {
            Ok(()) => match self.folder.open_record(&file, self.salt, location.start, buffer)? {
                Some((found, body)) if found.read_as() == kind => {
                    return Ok(len - body.len()..len);
                }
                _ => Error::Damaged(format!("the record at {} fails its checksum", location.start)),
            },
            Err(error) => error,
        };
        let mut suspects = self.suspects.lock();
        if matches!(error, Error::Damaged(_)) && suspects.len() < MAX_SUSPECTS {
            suspects.insert(location.start);
        }
        Err(error)
    }

    /// Shows `visit` each record that can be read in the file with this `number`. If the device fails for a moment,
    /// it begins again.
    pub(crate) fn for_each_record(
        &self,
        number: u32,
        mut visit: impl FnMut(Location, RecordKind, &[u8]),
    ) -> Result<()> {
        let Some(file) = self.file(number) else { return Ok(()) };
        let start = LogPosition { file: number, offset: HEADER_BYTES };
        self.folder.read_until_sure(|| {
            let size = u32::try_from(file.size()?).unwrap_or(u32::MAX);
            let mut scanner = Scanner::new(&self.folder, &file, self.salt, start, size);
            while let Some(found) = scanner.next()? {
                if let Found::Record(location, kind, body) = found {
                    visit(location, kind, body);
                }
            }
            Ok(())
        })
    }

    /// Where reads have met damage since this was last called.
    pub(crate) fn take_suspects(&self) -> BTreeSet<LogPosition> {
        std::mem::take(&mut self.suspects.lock())
    }

    /// Notes that the folder has a snapshot, so that it is damage if there is none later.
    pub(crate) fn note_snapshot(&self) {
        self.has_had_snapshot.store(true, Relaxed);
    }

    /// Whether that has been done.
    pub(crate) fn has_had_snapshot(&self) -> bool {
        self.has_had_snapshot.load(Relaxed)
    }

    /// Asks the writer for a snapshot, since an opening would meet damage in the last or after it.
    pub(crate) fn report_damage_in_replay(&self) {
        self.has_damage_in_replay.store(true, Relaxed);
    }

    /// Whether that has been done since this was last called.
    pub(crate) fn take_damage_in_replay(&self) -> bool {
        self.has_damage_in_replay.swap(false, Relaxed)
    }

    /// Tells the scrub where the log ended at a base that is kept under a heal, if the index no longer has that.
    pub(crate) fn set_kept_base(&self, end: Option<LogPosition>) {
        *self.kept_base.lock() = end;
    }

    pub(crate) fn kept_base(&self) -> Option<LogPosition> {
        *self.kept_base.lock()
    }

    /// A log from which just these `records` can be read, as the device has them.
    pub(crate) fn on_device(&self, records: impl Iterator<Item = Location>) -> Self {
        let mut files = BTreeMap::new();
        for (number, bytes) in runs(records, GAP_BYTES) {
            if let Some(file) = self.file(number) {
                files.entry(number).or_insert_with(|| OnDevice::new(file)).load(bytes);
            }
        }
        let files = files.into_iter().map(|(number, file)| (number, Arc::new(file) as _));
        self.with_files(files.collect())
    }

    /// A log for reading these `files`, which has no deltas in memory yet.
    pub(crate) fn with_files(&self, files: BTreeMap<u32, Arc<dyn File>>) -> Self {
        let start = LogPosition::default();
        let note = Note::new(start, None);
        Self::new(self.folder.clone(), Box::new(()), files, self.header(start), note)
    }
}

//! The log: numbered, append-only files that hold every page, delta and code. The index log is [kept beside it](super::commit).
//!
//! Only the newest file, the *head*, is written to, and only by the opening that created it. So a
//! file that a clone shares never changes. A file is synced before the next is created, so only the
//! last can be torn. Once a write or a sync has failed, every later one fails too.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::{Mutex, MutexGuard, RwLock};

use super::commit::{IndexFiles, end_after, next_number};
use super::deltas::HeldDeltas;
use super::device::OnDevice;
use super::folder::{Folder, Name};
use super::header::{FORMAT, HEADER_BYTES, Header};
use super::mark::Mark;
use super::parity::HeadParity;
use super::prefetch::{BLOCK_BYTES, runs};
use super::record::{self, Location, LogPosition, RecordKind};
use super::records::{Records, deltas_in};
use super::system::{Cache, File, Lock};
use crate::error::unless_damaged;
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
    pub(super) index: Mutex<IndexFiles>,
    origin: Origin,
    pub(super) tail: Mutex<Tail>,
    deltas: HeldDeltas,
    /// See [`Self::cold_reads`].
    pub(super) cold_reads: AtomicU64,
    /// The mark, once this opening has made its own. Its lock is held for the whole of a sync.
    pub(super) mark: Mutex<Option<Mark>>,
    /// Held while a clone is made, and while a file that it would need is removed or replaced.
    names: Mutex<()>,
    suspects: Mutex<BTreeSet<LogPosition>>,
    kept_base: Mutex<Option<LogPosition>>,
    _lock: Lock,
}

/// What says where the pages of a log are.
pub(crate) enum Origin {
    IndexLog,
    /// The commits of a released format, with this snapshot if any. Such a log is only read.
    Released(Option<Arc<dyn File>>),
}

#[derive(Clone)]
pub(super) struct Head {
    pub file: Arc<dyn File>,
    pub parity: Arc<HeadParity>,
}

/// Where the log of pages, the index log, and the last manifest in that end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Ends {
    pub pages: LogPosition,
    pub index: LogPosition,
    pub manifest: LogPosition,
}

#[derive(Clone)]
pub(super) struct Tail {
    /// Either head is begun and ended only under the lock of the mark.
    pub head: Option<Head>,
    pub index_head: Option<[Arc<dyn File>; 2]>,
    pub written: Ends,
    pub durable: Ends,
    pub marked: LogPosition,
    failure: Option<Error>,
}

impl Log {
    /// A log of `files`, which is durable up to its `ends`.
    pub(super) fn new(
        folder: Folder,
        lock: Lock,
        files: BTreeMap<u32, Arc<dyn File>>,
        Header { salt, network, .. }: Header,
        ends: Ends,
        marked: LogPosition,
    ) -> Self {
        let tail = Tail {
            head: None,
            index_head: None,
            written: ends,
            durable: ends,
            marked,
            failure: None,
        };
        Self {
            folder,
            salt,
            network,
            files: RwLock::new(files),
            index: Mutex::default(),
            origin: Origin::IndexLog,
            deltas: HeldDeltas::new(ends.pages),
            cold_reads: AtomicU64::new(0),
            tail: Mutex::new(tail),
            mark: Mutex::default(),
            names: Mutex::default(),
            suspects: Mutex::default(),
            kept_base: Mutex::default(),
            _lock: lock,
        }
    }

    pub(crate) fn with_origin(self, origin: Origin) -> Self {
        Self { origin, ..self }
    }

    pub(crate) fn origin(&self) -> &Origin {
        &self.origin
    }

    pub(crate) fn folder(&self) -> &Folder {
        &self.folder
    }

    pub(crate) fn deltas(&self) -> &HeldDeltas {
        &self.deltas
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
        self.tail.lock().written.pages
    }

    /// The positions up to which a power cut loses nothing.
    pub(crate) fn durable(&self) -> Ends {
        self.tail.lock().durable
    }

    /// The number of the head, or of the next file if there is no head.
    pub(super) fn first_open_file(&self) -> u32 {
        let tail = self.tail.lock();
        tail.written.pages.file.saturating_add(tail.head.is_none().into())
    }

    /// The number of the head and the size of its parity, if there is a head.
    pub(crate) fn head_parity_bytes(&self) -> Option<(u32, u64)> {
        let tail = self.tail.lock();
        Some((tail.written.pages.file, tail.head.as_ref()?.parity.bytes()))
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
    pub(crate) fn append(
        &self,
        records: Records,
        file_bytes: u64,
        queued: Option<Cache>,
    ) -> Result<LogPosition> {
        let Tail { head, written, .. } = self.healthy_tail()?;
        // A full head is let go first, so that only one stripe is ever in memory.
        let head = head.filter(|_| u64::from(written.pages.offset) < file_bytes);
        let Head { file: head, parity } = match head {
            Some(head) => head,
            None => self.next_head()?,
        };
        let start = self.end();
        let end = end_after(start, &records)?;
        let parts = records.seal_in_parts(self.salt, start);
        self.deltas.append(deltas_in(&parts, start), end);
        let offset = start.offset.into();
        let mut appends = parity.lock_appends();
        self.note_failure(appends.push(&parts, queued.is_some()))?;
        let written = match queued {
            Some(cache) => head.queue_append(parts, offset, cache),
            None => head.write_parts(parts, offset),
        };
        self.note_failure(written.map_err(Error::from))?;
        self.tail.lock().written.pages = end;
        Ok(start)
    }

    /// Starts a file unless the last is of this format, so that earlier versions refuse the folder.
    /// A full disk must still open, and gets one with its next write.
    pub(crate) fn leave_older_format(&self) -> Result<()> {
        let is_older = match self.file(self.end().file) {
            Some(last) => Header::read(&self.folder, &last)?.is_some_and(|it| it.format < FORMAT),
            None => true,
        };
        if is_older {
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
        let number = next_number(before)?;
        let file = self.folder.create(Name::Log(number))?;
        let header = self.header(before);
        let parity = HeadParity::create(&self.folder, Name::Log(number), &header.encode())?;
        header.write(&*file)?;
        self.folder.sync()?;
        self.files.write().insert(number, file.clone());
        let head = Head { file, parity: Arc::new(parity) };
        let _mark = self.mark.lock();
        let mut tail = self.tail.lock();
        tail.head = Some(head.clone());
        tail.written.pages = LogPosition { file: number, offset: HEADER_BYTES };
        Ok(head)
    }

    /// Writes the parity of the head's last stripe again. On a chain that stands still, nothing else would replace it
    /// if it had gone bad.
    pub(crate) fn renew_head_parity(&self) -> Result<()> {
        let _mark = self.mark.lock();
        let Some(head) = self.healthy_tail()?.head else { return Ok(()) };
        let appends = head.parity.lock_appends();
        // The sync that a later write waits for will do it.
        if self.durable().pages < self.end() { Ok(()) } else { head.parity.sync(appends) }
    }

    pub(super) fn healthy_tail(&self) -> Result<Tail> {
        let tail = self.tail.lock().clone();
        match tail.failure {
            Some(error) => Err(error),
            None => Ok(tail),
        }
    }

    pub(super) fn note_failure<T>(&self, result: Result<T>) -> Result<T> {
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

    /// Whether a record is intact in the file that has its name now, which may have been put back or replaced.
    pub(crate) fn is_intact(&self, record: Location) -> Result<bool> {
        let Some(file) = self.folder.open(Name::Log(record.start.file))? else { return Ok(false) };
        let mut bytes = vec![0; record.bytes() as usize];
        let read = self.folder.read(&file, &mut bytes, record.start.offset.into());
        Ok(unless_damaged(read)?.is_some()
            && self.folder.open_record(&file, self.salt, record.start, &mut bytes)?.is_some())
    }

    /// Where reads have met damage since this was last called.
    pub(crate) fn take_suspects(&self) -> BTreeSet<LogPosition> {
        std::mem::take(&mut self.suspects.lock())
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
        for (number, bytes) in runs(records, BLOCK_BYTES) {
            if let Some(file) = self.file(number) {
                files.entry(number).or_insert_with(|| OnDevice::new(file)).load(bytes);
            }
        }
        let files = files.into_iter().map(|(number, file)| (number, Arc::new(file) as _));
        let start = LogPosition::default();
        let identity = self.header(start);
        Self::new(
            self.folder.clone(),
            Box::new(()),
            files.collect(),
            identity,
            Ends::default(),
            start,
        )
    }
}

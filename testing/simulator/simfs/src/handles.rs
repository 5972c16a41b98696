//! The file system as the store sees it, and as a test controls it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use larkspur_store::{Cache, File, FileSystem, Lock, Options, Part, Repair, Result, Store};
use parking_lot::Mutex;
use rand::Rng;
use rustix::io::Errno;

use crate::Prefetches;
use crate::contents::{Contents, SectorHarm, Survives, touches};
use crate::disk::{Disk, Node};
use crate::faults::{Call, Fate, Faults};

/// A simulated file system. Clones are handles to the same one; see [`Self::copy`].
#[derive(Clone, Debug, Default)]
pub struct SimFs(Arc<Mutex<State>>);

/// What has been read from a file system's files, and written to them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// The bytes that were read.
    pub read_bytes: u64,
    /// Those that were written.
    pub written_bytes: u64,
}

#[derive(Debug, Default)]
struct State {
    disk: Disk,
    faults: Faults,
    traffic: Traffic,
    capacity_bytes: Option<u64>,
    is_capacity_hidden: bool,
    seems_full: bool,
    /// Each lock, and whether it is shared.
    locks: BTreeMap<PathBuf, Weak<bool>>,
    /// The files that have been opened. One keeps its room for as long as it is open.
    opened: Vec<(u64, Weak<SimFile>)>,
    /// While it is recording, the disk as it was before each change.
    recorded: Option<Vec<Disk>>,
}

impl State {
    fn fate(&mut self, call: Call) -> io::Result<Fate> {
        if let Some(recorded) = self.recorded.as_mut().filter(|_| call != Call::Read) {
            recorded.push(self.disk.clone());
        }
        self.faults.fate(call)
    }

    fn used_bytes(&self) -> u64 {
        self.disk.used_bytes(self.open_files())
    }

    fn open_files(&self) -> impl Iterator<Item = u64> {
        self.opened.iter().filter(|(_, handle)| handle.strong_count() > 0).map(|(file, _)| *file)
    }

    fn open(&mut self, fs: &SimFs, file: u64, is_writable: bool) -> Arc<dyn File> {
        let handle = Arc::new(SimFile {
            fs: fs.clone(),
            file,
            is_writable,
            lost: OnceLock::new(),
            failed_at: Mutex::default(),
        });
        self.opened.retain(|(_, handle)| handle.strong_count() > 0);
        self.opened.push((file, Arc::downgrade(&handle)));
        handle
    }
}

impl SimFs {
    /// The folder of [`Self::open_store`].
    pub const STORE: &str = "/state";

    /// Opens the store in [`Self::STORE`], or makes it.
    pub fn open_store(&self, options: Options) -> Result<Store> {
        Store::open_on(Arc::new(self.clone()), Self::STORE, options)
    }

    /// Whether `path` is a file of a store's block log.
    pub fn is_block_log(path: &Path) -> bool {
        path.file_stem() == Some("blocks".as_ref()) && path.extension().is_some()
    }

    /// Those files, oldest first.
    pub fn block_log_files(&self) -> Vec<PathBuf> {
        self.files().into_iter().filter(|path| Self::is_block_log(path)).collect()
    }

    /// Repairs the store in [`Self::STORE`].
    pub fn repair_store(&self, options: Options) -> Result<Repair> {
        Store::repair_on(Arc::new(self.clone()), Self::STORE, options, || true)
    }

    /// Another file system with the same files, synced and not, and with no faults or locks.
    /// It is what the next process finds if this one is killed.
    pub fn copy(&self) -> Self {
        Self::with_disk(self.0.lock().disk.clone())
    }

    /// An empty one that, like its copies, says of every byte that it is not cached. A store on it acts as one
    /// that is much larger than the memory.
    pub fn cold() -> Self {
        let mut disk = Disk::default();
        disk.is_cold = true;
        Self::with_disk(disk)
    }

    /// Makes it [cold](Self::cold) from now on.
    pub fn make_cold(&self) {
        self.0.lock().disk.is_cold = true;
    }

    /// Runs `work`, and returns what that has prefetched, and how many of its reads that has not covered.
    pub fn watch_prefetches(&self, work: impl FnOnce()) -> Prefetches {
        self.0.lock().faults.prefetches = Some(Prefetches::default());
        work();
        self.0.lock().faults.prefetches.take().expect("it was set above")
    }

    fn with_disk(disk: Disk) -> Self {
        Self(Arc::new(Mutex::new(State { disk, ..State::default() })))
    }

    /// Runs `work`, and returns a [copy](Self::copy) from just before each change that it made.
    pub fn record<T>(&self, work: impl FnOnce() -> T) -> (T, Vec<Self>) {
        self.0.lock().recorded = Some(Vec::new());
        let result = work();
        let recorded = self.0.lock().recorded.take().unwrap_or_default();
        (result, recorded.into_iter().map(Self::with_disk).collect())
    }

    /// Cuts the power and brings it back. Nothing that was opened before may be used afterwards.
    pub fn cut_power(&self, survives: Survives, rng: &mut impl Rng) {
        let mut state = self.0.lock();
        state.disk.cut_power(survives, rng);
        state.locks.clear();
        if state.faults.is_dead() {
            state.faults.fatal_change = None;
        }
    }

    /// Takes the files of `other` in place of its own, and keeps its faults and counts.
    pub fn restore(&self, other: &Self) {
        let disk = other.0.lock().disk.clone();
        self.0.lock().disk = disk;
    }

    /// How many calls it has had.
    pub fn calls(&self) -> u64 {
        self.0.lock().faults.calls
    }

    /// How many of those changed something, or synced it.
    pub fn changes(&self) -> u64 {
        self.0.lock().faults.changes
    }

    /// How many bytes they have moved.
    pub fn traffic(&self) -> Traffic {
        self.0.lock().traffic
    }

    /// Frees the memory of the files that are closed, and to which not even a power cut would give a name.
    pub fn free_removed(&self) {
        let state = &mut *self.0.lock();
        let open = Vec::from_iter(state.open_files());
        state.disk.free_removed(open);
    }

    /// Lets so many more calls succeed, and makes the one after them fail with `errno`.
    pub fn fail_after(&self, calls: u64, errno: Errno) {
        let faults = &mut self.0.lock().faults;
        faults.failing_call = Some((faults.calls + calls + 1, errno));
    }

    /// Makes these of the next reads of a file's bytes fail with `EIO`, as a device does that is away
    /// for a moment. They are counted from zero.
    pub fn fail_reads(&self, reads: Range<u64>) {
        let faults = &mut self.0.lock().faults;
        faults.failing_reads = faults.reads + reads.start..faults.reads.saturating_add(reads.end);
    }

    /// Lets some of the [failing reads](Self::fail_reads) succeed, by their number and the size of their file.
    pub fn spare_reads(&self, is_spared: fn(u64, usize) -> bool) {
        self.0.lock().faults.is_spared = Some(is_spared);
    }

    /// How many reads of a file's bytes it has had.
    pub fn reads(&self) -> u64 {
        self.0.lock().faults.reads
    }

    /// Lets so many more changes succeed. The power goes during the next, and every call fails until
    /// [`Self::cut_power`] says what is left.
    pub fn die_after(&self, changes: u64) {
        let faults = &mut self.0.lock().faults;
        faults.fatal_change = Some(faults.changes.saturating_add(changes).saturating_add(1));
    }

    /// Whether the power has gone.
    pub fn is_dead(&self) -> bool {
        self.0.lock().faults.is_dead()
    }

    /// Makes every write, and the making of every file, fail for want of room, however much is removed.
    pub fn set_full(&self, is_full: bool) {
        self.0.lock().faults.is_full = is_full;
    }

    /// Limits the size of all files together.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity_bytes = bytes;
    }

    /// Makes that limit a quota, which the disk does not report.
    pub fn hide_capacity(&self) {
        self.0.lock().is_capacity_hidden = true;
    }

    /// Has the disk report that it has no room, and take writes all the same.
    pub fn set_seems_full(&self, seems_full: bool) {
        self.0.lock().seems_full = seems_full;
    }

    /// The size of all files together. One with several names counts once.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// Whether `path` is a file of a store's parity.
    pub fn is_parity(path: &Path) -> bool {
        path.to_string_lossy().contains(".parity")
    }

    /// The names of all files but those of parity, ascending.
    pub fn files(&self) -> Vec<PathBuf> {
        self.all_files().into_iter().filter(|path| !Self::is_parity(path)).collect()
    }

    /// The names of the parity files of the file at `path`.
    pub fn parity_of(&self, path: &Path) -> Vec<PathBuf> {
        let start = format!("{}.parity", path.display());
        self.all_files().into_iter().filter(|it| it.to_string_lossy().starts_with(&start)).collect()
    }

    /// The size of all parity files together.
    pub fn parity_bytes(&self) -> u64 {
        let parity = self.all_files().into_iter().filter(|path| Self::is_parity(path));
        parity.map(|path| self.size(&path) as u64).sum()
    }

    /// Removes the parity of a file, under all of the file's names. Every harm but [`Self::harm_sector`] does that, so
    /// that the harm reaches the store's recovery.
    pub fn lose_parity(&self, path: &Path) {
        let node = |path: &Path| self.0.lock().disk.node(path).ok();
        for name in self.files().into_iter().filter(|name| node(name) == node(path)) {
            self.remove_parity(&name);
        }
    }

    fn remove_parity(&self, path: &Path) {
        for parity in self.parity_of(path) {
            self.0.lock().disk.forget_name(&parity);
        }
    }

    /// Harms these bytes of a file in place, and leaves its parity as it is.
    pub fn harm_sector(&self, path: &Path, bytes: Range<usize>, harm: SectorHarm) {
        self.with_file(path, |contents| contents.harm(bytes, harm));
    }

    /// Whether the device can read all of a file.
    pub fn is_readable(&self, path: &Path) -> bool {
        self.with_file(path, |contents| contents.unreadable.is_empty())
    }

    /// The names of all files, ascending.
    pub fn all_files(&self) -> Vec<PathBuf> {
        let state = self.0.lock();
        state
            .disk
            .names()
            .filter(|(_, node)| *node != Node::Folder)
            .map(|(path, _)| path.clone())
            .collect()
    }

    fn with_file<T>(&self, path: &Path, look: impl FnOnce(&mut Contents) -> T) -> T {
        let disk = &mut self.0.lock().disk;
        look(disk.contents(disk.file_at(path).expect("the test names a file that exists")))
    }

    /// The bytes of a file.
    pub fn read(&self, path: &Path) -> Vec<u8> {
        self.with_file(path, |contents| contents.bytes().to_vec())
    }

    /// The length of a file.
    pub fn size(&self, path: &Path) -> usize {
        self.with_file(path, |contents| contents.bytes().len())
    }

    /// The names of the files whose bytes a power cut could change.
    pub fn unsynced_files(&self) -> Vec<PathBuf> {
        self.0.lock().disk.unsynced_files().cloned().collect()
    }

    /// Whether a power cut would leave a file's bytes as they are.
    pub fn is_synced(&self, path: &Path) -> bool {
        self.with_file(path, |contents| contents.is_synced())
    }

    /// Makes every read that touches these bytes of a file fail with `EIO`, as a bad sector does.
    pub fn make_unreadable(&self, path: &Path, bytes: Range<usize>) {
        if !bytes.is_empty() {
            self.lose_parity(path);
        }
        self.with_file(path, |contents| contents.unreadable = bytes);
    }

    /// The same for writes too, as when the kernel has to read the sector first.
    pub fn make_unwritable(&self, path: &Path, bytes: Range<usize>) {
        self.make_unreadable(path, bytes);
        self.with_file(path, |contents| contents.fails_writes = true);
    }

    /// Makes reads of these bytes fail too, unless they bypass the page cache. The kernel fills that
    /// in large units, which one bad sector fails whole.
    pub fn make_uncacheable(&self, path: &Path, bytes: Range<usize>) {
        self.with_file(path, |contents| contents.uncacheable = bytes);
    }

    /// Flips a bit in place, so that whoever has the file open, or a link to it, meets that.
    pub fn flip_bit(&self, path: &Path, offset: usize) {
        self.lose_parity(path);
        self.with_file(path, |contents| contents.flip_bit(offset));
    }

    /// Flips a bit on the device, while the page cache keeps the sound byte.
    pub fn flip_bit_under_cache(&self, path: &Path, offset: usize) {
        self.lose_parity(path);
        self.with_file(path, |file| file.write_device(offset, &[file.bytes()[offset] ^ 1]));
    }

    /// Another file system, to which all files have just been copied as `cp -a` does it: with their links and
    /// without any sync. Bad sectors stay where they are.
    pub fn copy_unsynced(&self) -> Self {
        let from = &mut self.0.lock().disk;
        let mut disk = Disk::default();
        disk.is_cold = from.is_cold;
        let mut copies = BTreeMap::new();
        for (path, mut node) in Vec::from_iter(from.names().map(|(it, node)| (it.clone(), node))) {
            if let Node::File(file) = &mut node {
                let copy = || disk.new_file(from.contents(*file).copy_unsynced());
                *file = *copies.entry(*file).or_insert_with(copy);
            }
            disk.rename(vec![(path, Some(node))]);
        }
        Self::with_disk(disk)
    }

    /// Durably gives a name a file of its own with these bytes and no parity, or removes it.
    pub fn replace(&self, path: &Path, bytes: Option<Vec<u8>>) {
        if !Self::is_parity(path) {
            self.remove_parity(path);
        }
        let disk = &mut self.0.lock().disk;
        let file = bytes.map(|bytes| Node::File(disk.new_file(Contents::durable(bytes))));
        disk.force_name(path, file);
    }

    /// Counts a call, and makes it unless it is to fail.
    fn call<T>(&self, call: Call, make: impl FnOnce(&mut State) -> io::Result<T>) -> io::Result<T> {
        let mut state = self.0.lock();
        match state.fate(call)? {
            Fate::Succeeds => make(&mut state),
            Fate::Fails(error) => Err(error),
            Fate::Dies(error) => make(&mut state).and(Err(error)),
        }
    }
}

impl FileSystem for SimFs {
    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        let missing = dir.ancestors().filter(|dir| self.0.lock().disk.node(dir).is_err());
        let make = |dir| self.call(Call::Write, |state| state.disk.add_name(dir, Node::Folder));
        Vec::from_iter(missing).into_iter().rev().try_for_each(make)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.call(Call::Read, |State { disk, .. }| {
            disk.node(dir)?;
            let inside = disk.names().filter(|(path, _)| path.parent() == Some(dir));
            Ok(inside.filter_map(|(path, _)| Some(path.file_name()?.to_str()?.into())).collect())
        })
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.call(Call::Sync, |State { disk, .. }| disk.node(dir).map(|_| disk.sync_names(dir)))
    }

    fn lock(&self, dir: &Path, shared: bool) -> io::Result<Option<Lock>> {
        self.call(Call::Read, |State { disk, locks, .. }| {
            disk.node(dir)?;
            let lock = match locks.get(dir).and_then(Weak::upgrade) {
                Some(held) if *held && shared => held,
                Some(_) => return Ok(None),
                None => Arc::new(shared),
            };
            locks.insert(dir.into(), Arc::downgrade(&lock));
            Ok(Some(Box::new(lock) as Lock))
        })
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.call(Call::Write, |state| {
            let file = state.disk.new_file(Contents::default());
            state.disk.add_name(path, Node::File(file)).map(|()| state.open(self, file, true))
        })
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.call(Call::Read, |state| Ok(state.open(self, state.disk.file_at(path)?, false)))
    }

    fn open_to_overwrite(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.call(Call::Read, |state| Ok(state.open(self, state.disk.file_at(path)?, true)))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.call(Call::Name, |State { disk, .. }| {
            disk.node(from)
                .map(|node| disk.rename(vec![(from.into(), None), (to.into(), Some(node))]))
        })
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.call(Call::Name, |State { disk, .. }| disk.add_name(to, disk.node(from)?))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.call(Call::Name, |State { disk, .. }| {
            disk.file_at(path).map(|_| disk.rename(vec![(path.into(), None)]))
        })
    }

    fn free_bytes(&self, _dir: &Path) -> Option<u64> {
        let state = self.0.lock();
        if state.seems_full {
            return Some(0);
        }
        let reported_bytes = state.capacity_bytes.filter(|_| !state.is_capacity_hidden);
        reported_bytes.map(|all| all.saturating_sub(state.used_bytes()))
    }

    fn random(&self) -> u64 {
        (self.calls() + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    fn pause(&self, _time: Duration) {}
}

struct SimFile {
    fs: SimFs,
    file: u64,
    is_writable: bool,
    lost: OnceLock<LostAppend>,
    /// The offset of the last read through the cache, if the device has failed it.
    failed_at: Mutex<Option<u64>>,
}

/// An uncached append goes on behind its caller's back. One that has failed can still be read, and only
/// later writes and syncs say that the file lacks it.
struct LostAppend {
    offset: u64,
    bytes: Vec<u8>,
    errno: Errno,
}

impl SimFile {
    fn report_lost_append(&self) -> io::Result<()> {
        self.lost.get().map_or(Ok(()), |lost| Err(lost.errno.into()))
    }

    fn read(
        &self,
        buffer: &mut [u8],
        offset: u64,
        read: fn(&Contents, usize, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        if let Some(lost) = self.lost.get().filter(|it| offset + buffer.len() as u64 > it.offset) {
            let rest = offset.checked_sub(lost.offset).and_then(|at| lost.bytes.get(at as usize..));
            buffer.copy_from_slice(rest.and_then(|it| it.get(..buffer.len())).ok_or(lost.errno)?);
            return Ok(());
        }
        self.fs.call(Call::Read, |State { disk, faults, traffic, .. }| {
            faults.reads += 1;
            if let Some(prefetches) = &mut faults.prefetches {
                prefetches.on_read(self.file, offset..offset + buffer.len() as u64);
            }
            traffic.read_bytes += buffer.len() as u64;
            let number = faults.reads - 1;
            let file_bytes = disk.contents(self.file).bytes().len();
            let is_spared = faults.is_spared.is_some_and(|is_spared| is_spared(number, file_bytes));
            if faults.failing_reads.contains(&number) && !is_spared {
                return Err(Errno::IO.into());
            }
            read(disk.contents(self.file), offset as usize, buffer)
        })
    }

    fn look<T>(&self, look: impl FnOnce(&mut Contents) -> io::Result<T>) -> io::Result<T> {
        self.fs.call(Call::Read, |state| look(state.disk.contents(self.file)))
    }
}

impl File for SimFile {
    fn size(&self) -> io::Result<u64> {
        let end = self.lost.get().map_or(0, |lost| lost.offset + lost.bytes.len() as u64);
        self.look(|contents| Ok(end.max(contents.bytes().len() as u64)))
    }

    fn links(&self) -> io::Result<u64> {
        self.fs.call(Call::Read, |state| {
            Ok(state.disk.names().filter(|(_, node)| *node == Node::File(self.file)).count() as u64)
        })
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let read = self.read(buffer, offset, Contents::read);
        let is_eio = read.as_ref().is_err_and(|it| Errno::from_io_error(it) == Some(Errno::IO));
        *self.failed_at.lock() = is_eio.then_some(offset);
        read?;
        let uncacheable = self.fs.0.lock().disk.contents(self.file).uncacheable.clone();
        if touches(&uncacheable, offset as usize, buffer) { Err(Errno::IO.into()) } else { Ok(()) }
    }

    /// A read that the device has just failed fails here too, and counts once.
    fn read_uncached(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.failed_at.lock().take() == Some(offset) {
            return Err(Errno::IO.into());
        }
        self.read(buffer, offset, Contents::read_device)
    }

    fn rewrite(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.fs.call(Call::Sync, |state| {
            state.disk.contents(self.file).rewrite(offset as usize, bytes)
        })
    }

    fn is_cached(&self, _offset: u64) -> bool {
        !self.fs.0.lock().disk.is_cold
    }

    fn prefetch(&self, bytes: Range<u64>) {
        if let Some(prefetches) = &mut self.fs.0.lock().faults.prefetches {
            prefetches.on_prefetch(self.file, bytes);
        }
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.look(|contents| {
            contents.drop_cache();
            Ok(())
        })
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        assert!(self.is_writable, "a file is written only by the opening that created it");
        self.report_lost_append()?;
        let state = &mut *self.fs.0.lock();
        let contents = state.disk.contents(self.file);
        if contents.fails_writes && touches(&contents.unreadable, offset as usize, bytes) {
            return Err(Errno::IO.into());
        }
        let inside = (contents.bytes().len() as u64).saturating_sub(offset);
        let room = state
            .capacity_bytes
            .map_or(u64::MAX, |all| all.saturating_sub(state.used_bytes()) + inside);
        let fits = bytes.len().min(room as usize);
        let (len, result) = match state.fate(Call::Write)? {
            Fate::Succeeds if fits < bytes.len() => (fits, Err(ErrorKind::StorageFull.into())),
            Fate::Succeeds => (fits, Ok(())),
            Fate::Fails(error) => (fits / 2, Err(error)),
            Fate::Dies(error) => (fits, Err(error)),
        };
        state.traffic.written_bytes += len as u64;
        state.disk.contents(self.file).write(offset as usize, &bytes[..len]);
        result
    }

    fn queue_append(&self, parts: Vec<Part>, offset: u64, _: Cache) -> io::Result<()> {
        self.report_lost_append()?;
        let bytes = Vec::from_iter(parts.into_iter().map(Part::into_vec)).concat();
        let errno = match self.write_at(&bytes, offset) {
            Err(error) if error.kind() == ErrorKind::StorageFull => Errno::NOSPC,
            Err(error) if !self.fs.is_dead() => Errno::from_io_error(&error).unwrap_or(Errno::IO),
            written => return written,
        };
        self.lost.set(LostAppend { offset, bytes, errno }).ok();
        Ok(())
    }

    fn allocate(&self, len: u64) -> io::Result<()> {
        self.write_at(&vec![0; len as usize], 0)
    }

    fn sync(&self) -> io::Result<()> {
        self.report_lost_append()?;
        let state = &mut *self.fs.0.lock();
        let (fate, contents) = (state.fate(Call::Sync)?, state.disk.contents(self.file));
        if let Fate::Fails(error) = fate {
            contents.fail_sync();
            return Err(error);
        }
        contents.sync();
        Ok(())
    }
}

//! Writing parity beside a file, from the bytes in memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};

use parking_lot::{Mutex, MutexGuard};

use super::encoder::Encoder;
use super::names::{DRAFT, NEXT, TAILS, WHOLE};
use crate::files::{File, Folder, Name, Part, SECTOR_BYTES};
use crate::{Error, Result};

/// A queued append of this size is encoded on a thread of its own, while the writer works out the next.
const THREAD_BYTES: usize = 1 << 20;

/// The parity of a file that nobody relies on until all of it has been written.
pub(crate) struct NewParity {
    folder: Folder,
    name: Name,
    suffix: &'static str,
    file: Arc<dyn File>,
    len: u64,
    encoder: Encoder,
}

impl NewParity {
    /// For the file `name`, which has just been created.
    pub(crate) fn create(folder: &Folder, name: Name) -> Result<Self> {
        Self::with_suffix(folder, name, WHOLE)
    }

    /// For a file that keeps its old parity until this is [adopted](Self::adopt). Only the writer may make it.
    pub(in crate::files) fn next(folder: &Folder, name: Name) -> Result<Self> {
        folder.remove_parity_files(name, &[NEXT])?;
        Self::with_suffix(folder, name, NEXT)
    }

    /// The same for the scrub.
    pub(in crate::files) fn draft(folder: &Folder, name: Name) -> Result<Self> {
        folder.remove_parity_files(name, &[DRAFT])?;
        Self::with_suffix(folder, name, DRAFT)
    }

    fn with_suffix(folder: &Folder, name: Name, suffix: &'static str) -> Result<Self> {
        let file = folder.fs.create(&folder.parity_path(name, suffix))?;
        let encoder = Encoder::new(folder.sector_bytes);
        Ok(Self { folder: folder.clone(), name, suffix, file, len: 0, encoder })
    }

    /// Takes the next bytes of the file.
    pub(crate) fn push(&mut self, bytes: &[u8]) -> Result<()> {
        self.encoder.push(bytes);
        let entries = self.encoder.take_entries();
        self.append(&entries)
    }

    /// Makes it durable.
    pub(crate) fn finish(&mut self) -> Result<()> {
        let entry = self.encoder.open_entry(true);
        self.append(&entry)?;
        Ok(self.file.sync()?)
    }

    /// Has it replace the file's old parity. Returns false if it has been removed with the file.
    pub(in crate::files) fn adopt(self) -> Result<bool> {
        self.folder.adopt_parity(self.name, self.suffix)
    }

    /// Removes what it has written.
    pub(in crate::files) fn give_up(self) -> Result<()> {
        self.folder.remove_parity_files(self.name, &[self.suffix])
    }

    fn append(&mut self, entries: &[u8]) -> Result<()> {
        if !entries.is_empty() {
            self.file.write_at(entries, self.len)?;
            self.len += entries.len() as u64;
        }
        Ok(())
    }
}

/// The parity of a file that is relied on after each of its syncs. One thread appends, while another may sync.
pub(in crate::files) struct HeadParity {
    folder: Folder,
    name: Name,
    appends: Mutex<Appends>,
    files: Mutex<Files>,
    /// The size of those files, for a writer that must not wait for a sync.
    bytes: AtomicU64,
}

/// The encoder, or else the thread that has it.
pub(in crate::files) struct Appends {
    encoder: Option<Encoder>,
    thread: Option<JoinHandle<Encoder>>,
}

struct Files {
    whole: Arc<dyn File>,
    /// The size of its durable entries, and the entries that are to follow them.
    len: u64,
    waiting: Vec<u8>,
    /// Each with its size. The first is written next.
    tails: [(Arc<dyn File>, u64); 2],
}

impl Appends {
    /// Takes the next bytes of the file. An append that `is_queued` need not be waited for.
    pub(in crate::files) fn push(&mut self, parts: &[Part], is_queued: bool) -> Result<()> {
        let encoder = self.encoder()?;
        if !is_queued || parts.iter().map(Part::len).sum::<usize>() < THREAD_BYTES {
            encoder.push_parts(parts);
            return Ok(());
        }
        let parts = parts.to_vec();
        let mut encoder = self.encoder.take().expect("it has just been asked for");
        let encode = move || {
            encoder.push_parts(&parts);
            encoder
        };
        self.thread = Some(thread::Builder::new().name("store-parity".into()).spawn(encode)?);
        Ok(())
    }

    fn encoder(&mut self) -> Result<&mut Encoder> {
        if let Some(thread) = self.thread.take() {
            self.encoder = thread.join().ok();
        }
        self.encoder.as_mut().ok_or_else(|| Error::Io("no thread can make parity".into()))
    }
}

impl HeadParity {
    /// For the file `name`, which has just been created with `header`. The caller has to sync the folder.
    pub(in crate::files) fn create(folder: &Folder, name: Name, header: &[u8]) -> Result<Self> {
        let create = |suffix| folder.fs.create(&folder.parity_path(name, suffix));
        let whole = create(WHOLE)?;
        let tails = [(create(TAILS[0])?, 0), (create(TAILS[1])?, 0)];
        let mut encoder = Encoder::new(folder.sector_bytes);
        // The files of a model with smaller sectors are far shorter than a stripe.
        if folder.sector_bytes == SECTOR_BYTES {
            encoder.reserve_stripe();
        }
        encoder.push(header);
        Ok(Self {
            folder: folder.clone(),
            name,
            appends: Mutex::new(Appends { encoder: Some(encoder), thread: None }),
            files: Mutex::new(Files { whole, len: 0, waiting: Vec::new(), tails }),
            bytes: AtomicU64::new(0),
        })
    }

    /// The room that it takes on the disk.
    pub(in crate::files) fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// The file must grow only while this is held.
    pub(in crate::files) fn lock_appends(&self) -> MutexGuard<'_, Appends> {
        self.appends.lock()
    }

    /// Durably protects exactly the bytes that `appends` has taken. Bytes after those might not outlast a power cut,
    /// and would then count as bad sectors.
    pub(in crate::files) fn sync(&self, mut appends: MutexGuard<'_, Appends>) -> Result<()> {
        let mut files = self.files.lock();
        let encoder = appends.encoder()?;
        files.waiting.extend(encoder.take_entries());
        let entry = encoder.open_entry(false);
        drop(appends);
        files.append_waiting()?;
        write_durably(&*files.tails[0].0, &entry, 0)?;
        files.tails[0].1 = files.tails[0].1.max(entry.len() as u64);
        files.tails.swap(0, 1);
        self.bytes.store(files.len + files.tails[0].1 + files.tails[1].1, Relaxed);
        Ok(())
    }

    /// Finishes the parity of a file that has been synced, and will not grow again.
    pub(in crate::files) fn end(&self) -> Result<()> {
        let mut appends = self.appends.lock();
        let mut files = self.files.lock();
        let encoder = appends.encoder()?;
        files.waiting.extend(encoder.take_entries());
        files.waiting.extend(encoder.open_entry(true));
        match files.append_waiting() {
            // The tails still protect all of the file, and the scrub finishes its parity.
            Err(Error::Full) => Ok(()),
            Err(error) => Err(error),
            Ok(()) => self.folder.remove_parity_files(self.name, &TAILS),
        }
    }
}

impl Files {
    fn append_waiting(&mut self) -> Result<()> {
        if !self.waiting.is_empty() {
            write_durably(&*self.whole, &self.waiting, self.len)?;
            self.len += std::mem::take(&mut self.waiting).len() as u64;
        }
        Ok(())
    }
}

fn write_durably(file: &dyn File, bytes: &[u8], offset: u64) -> Result<()> {
    file.write_at(bytes, offset)?;
    Ok(file.sync()?)
}

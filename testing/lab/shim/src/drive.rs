//! How the bad disk behaves: what waits, what fails, and what is entered in the ledger.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::ledger::{Ledger, if_present};
use crate::panel::{WORDS, Word};

/// A full file system still fills a file's last block, which is usually this large.
const BLOCK_BYTES: u64 = 4096;

/// How often a stalled call looks at the switch: too often to lengthen a stall of seconds.
const STALL_POLL: Duration = Duration::from_millis(2);

/// How far a throttled disk may catch up, so that oversleeping does not lower its rate.
const THROTTLE_SLACK: Duration = Duration::from_millis(20);

/// The call needs room, and there is none.
pub(crate) struct NoRoom;

/// The disk under one folder.
pub(crate) struct Drive {
    data: PathBuf,
    panel: &'static [AtomicU64; WORDS],
    /// Also held while a name changes, so that a listing shows one moment.
    ledger: Mutex<Option<Ledger>>,
    /// When the throttled disk has written all that it was given.
    idle_at: Mutex<Instant>,
}

impl Drive {
    pub(crate) fn new(
        data: PathBuf,
        panel: &'static [AtomicU64; WORDS],
        ledger: Option<Ledger>,
    ) -> Self {
        Self { data, panel, ledger: Mutex::new(ledger), idle_at: Mutex::new(Instant::now()) }
    }

    /// Whether the absolute `path` is on this disk.
    pub(crate) fn holds(&self, path: &Path) -> bool {
        path.starts_with(&self.data)
    }

    fn is_full(&self) -> bool {
        self.read(Word::Full) != 0
    }

    /// Blocks while the disk is stalled.
    pub(crate) fn wait(&self) {
        if self.read(Word::Stalled) != 0 {
            self.count(Word::StalledCalls, 1);
        }
        while self.read(Word::Stalled) != 0 {
            sleep(STALL_POLL);
        }
    }

    /// Admits a call that needs room.
    pub(crate) fn allocate(&self) -> Result<(), NoRoom> {
        self.wait();
        if self.is_full() {
            self.count(Word::RefusedCalls, 1);
            return Err(NoRoom);
        }
        Ok(())
    }

    /// Admits a write, and says how much of it goes through. On a full disk the write that crosses
    /// the end of a block is torn there, and any other fails.
    pub(crate) fn write(&self, file: &Path, offset: u64, len: usize) -> Result<usize, NoRoom> {
        let rest_of_block = (offset.next_multiple_of(BLOCK_BYTES) - offset) as usize;
        let len = match self.allocate() {
            Ok(()) => len,
            Err(NoRoom) if (1..len).contains(&rest_of_block) => rest_of_block,
            Err(NoRoom) => return Err(NoRoom),
        };
        self.throttle(len);
        self.overwriting(file, offset);
        self.count(Word::WrittenBytes, len as u64);
        Ok(len)
    }

    /// Keeps a copy of `file` if a change from `offset` on would destroy synced bytes.
    pub(crate) fn overwriting(&self, file: &Path, offset: u64) {
        self.record(|ledger| {
            let Some(metadata) = if_present(fs::metadata(file))? else { return Ok(()) };
            let inode = metadata.ino();
            if offset < ledger.synced_length(inode)? && !ledger.entry("copies", inode).exists() {
                ledger.publish(&fs::read(file)?, "copies", inode)?;
            }
            Ok(())
        });
    }

    /// Notes a new folder, which must not inherit the names of an old one with the same inode.
    pub(crate) fn made_folder(&self, folder: &Path) {
        self.record(|ledger| ledger.publish(&[], "listings", fs::metadata(folder)?.ino()));
    }

    /// Notes a completed sync.
    pub(crate) fn synced(&self, path: &Path) {
        self.count(Word::Syncs, 1);
        self.record(|ledger| ledger.synced(path));
    }

    /// Keeps folders from being listed while the result lives.
    pub(crate) fn lock(&self) -> MutexGuard<'_, Option<Ledger>> {
        self.ledger.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn record(&self, entry: impl FnOnce(&Ledger) -> io::Result<()>) {
        if let Some(ledger) = &*self.lock() {
            // A gap in the ledger would be blamed on the node at the next power cut.
            entry(ledger).expect("the lab's ledger of synced writes can be written");
        }
    }

    fn throttle(&self, len: usize) {
        let rate = self.read(Word::Rate);
        if rate == 0 {
            return;
        }
        let now = Instant::now();
        let mut idle_at = self.idle_at.lock().unwrap_or_else(PoisonError::into_inner);
        let start = (*idle_at).max(now - THROTTLE_SLACK);
        *idle_at = start + Duration::from_secs_f64(len as f64 / rate as f64);
        let delay = idle_at.saturating_duration_since(now);
        drop(idle_at);
        self.count(Word::ThrottledMicros, delay.as_micros() as u64);
        sleep(delay);
    }

    fn read(&self, word: Word) -> u64 {
        self.panel[word as usize].load(Relaxed)
    }

    fn count(&self, word: Word, amount: u64) {
        self.panel[word as usize].fetch_add(amount, Relaxed);
    }
}

//! What the node's threads share. No lock here is ever held across a disk write.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};

use crossbeam_channel::Sender;
use larkspur_chain::Header;
use larkspur_store::{Error, Reader};
use larkspur_sync::{Event, Freshness, Report};
use parking_lot::{Mutex, RwLock};

use super::liars::Liars;
use super::pump::Input;

pub(super) struct Shared {
    inputs: Sender<Input>,
    freshness: Freshness,
    pub root_interval: Duration,
    pub disk: RwLock<DiskState>,
    /// The engine's last report.
    pub report: Mutex<Report>,
    /// Whether new headers have been seen to keep coming.
    pub chain_moves: AtomicBool,
    pub liars: Mutex<Liars>,
    pub source_trouble: Mutex<Option<String>>,
    stopping: AtomicBool,
}

/// The store, as the other threads may know it.
#[derive(Default)]
pub(super) struct DiskState {
    /// Present from when the store is open until it fails.
    pub reader: Option<Reader>,
    /// Why it is not open, or is about to be closed.
    pub failure: Option<Error>,
    /// Whether its files are known to be sound.
    pub checked: bool,
    pub caught_up: bool,
    /// When the write and the checkpoint that are under way began.
    pub busy_since: [Option<Instant>; 2],
}

impl Shared {
    pub(super) fn new(
        inputs: Sender<Input>,
        freshness: Freshness,
        root_interval: Duration,
    ) -> Self {
        let (disk, report, chain_moves, liars, source_trouble, stopping) = Default::default();
        Self {
            inputs,
            freshness,
            root_interval,
            disk,
            report,
            chain_moves,
            liars,
            source_trouble,
            stopping,
        }
    }

    pub(super) fn send(&self, input: Input) {
        // The pump is gone only when the node is stopping.
        self.inputs.send(input).ok();
    }

    pub(super) fn tell(&self, event: Event) {
        self.send(Input::Event(event));
    }

    pub(super) fn reader(&self) -> Option<Reader> {
        self.disk.read().reader.clone()
    }

    /// The store, if others may be given what it holds.
    pub(super) fn serving(&self) -> Option<Reader> {
        let disk = self.disk.read();
        disk.reader.clone().filter(|_| disk.checked && disk.caught_up)
    }

    pub(super) fn is_fresh(&self, header: &Header) -> bool {
        self.freshness.admits(header, now_ms())
    }

    /// Takes the store away from everyone at once. The keeper then closes and reopens it.
    pub(super) fn fail(&self, error: Error) {
        let mut disk = self.disk.write();
        if let Some(reader) = disk.reader.take() {
            disk.failure = Some(error);
            drop(disk);
            drop(reader);
        }
    }

    /// A read that fails for another reason than damage costs only its own answer.
    pub(super) fn read_failed(&self, error: &Error) {
        match error {
            Error::Damaged(_) => self.fail(error.clone()),
            _ => tracing::warn!("a read failed: {error}"),
        }
    }

    pub(super) fn stop(&self) {
        self.stopping.store(true, SeqCst);
    }

    pub(super) fn is_stopping(&self) -> bool {
        self.stopping.load(SeqCst)
    }
}

pub(super) fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

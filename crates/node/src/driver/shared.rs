//! What the node's threads share. No lock here is ever held across a disk write.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use larkspur_chain::{Header, Network, TrustedHeader};
use larkspur_store::{Error, Reader, View};
use larkspur_sync::{ChainReader, Event, Freshness, Now, Ready, Report};
use parking_lot::{Mutex, RwLock};

use super::clock::ClockCheck;
use super::inbox::{Inbox, Input};
use super::offenders::Offenders;
use crate::Settings;

pub(super) struct Shared {
    pub inbox: Inbox,
    pub chain: ChainReader,
    pub freshness: Freshness,
    /// Whether there are validators or a root source.
    pub trusts_anyone: bool,
    pub disk: RwLock<DiskState>,
    /// The engine's last report.
    pub report: Mutex<Report>,
    pub reported_at: Mutex<Instant>,
    pub clock: Mutex<ClockCheck>,
    pub offenders: Mutex<Offenders>,
    /// Why the root source cannot be used, if it cannot.
    pub source_trouble: Mutex<Option<String>>,
    started: Instant,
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
    /// The engine's permission to answer from this opening of it.
    pub ready: Arc<OnceLock<Ready>>,
    pub writing_since: Option<Instant>,
    pub checkpointing_since: Option<Instant>,
}

/// The two kinds of work that the store does side by side.
#[derive(Clone, Copy)]
pub(super) enum Job {
    Write,
    Checkpoint,
}

impl DiskState {
    /// When the `job` that is under way began.
    pub(super) fn busy_since(&mut self, job: Job) -> &mut Option<Instant> {
        match job {
            Job::Write => &mut self.writing_since,
            Job::Checkpoint => &mut self.checkpointing_since,
        }
    }
}

impl Shared {
    pub(super) fn new(
        chain: ChainReader,
        freshness: Freshness,
        network: &Network,
        settings: &Settings,
    ) -> Self {
        Self {
            inbox: Inbox::new(),
            chain,
            freshness,
            trusts_anyone: !network.validators.is_empty() || settings.root_source.is_some(),
            disk: RwLock::default(),
            report: Mutex::default(),
            reported_at: Mutex::new(Instant::now()),
            clock: Mutex::new(ClockCheck::new(network.root_interval)),
            offenders: Mutex::default(),
            source_trouble: Mutex::default(),
            started: Instant::now(),
            stopping: AtomicBool::new(false),
        }
    }

    pub(super) fn now(&self) -> Now {
        Now::since(self.started)
    }

    pub(super) fn tell(&self, event: Event) {
        self.inbox.send(Input::Event(event));
    }

    pub(super) fn reader(&self) -> Option<Reader> {
        self.disk.read().reader.clone()
    }

    /// The store, if others may be given what it holds.
    pub(super) fn serving(&self) -> Option<Reader> {
        let disk = self.disk.read();
        disk.reader.clone().filter(|_| disk.ready.get().is_some())
    }

    /// The root at which the node is synced at this moment, if it is.
    pub(super) fn synced(&self) -> Option<(TrustedHeader, View)> {
        let disk = self.disk.read();
        disk.ready.get()?.synced(disk.reader.as_ref()?, Now::unix_ms())
    }

    pub(super) fn is_fresh(&self, header: &Header) -> bool {
        self.freshness.admits(header, Now::unix_ms())
    }

    /// Takes the store away from everyone at once. The store writer then closes and reopens it.
    pub(super) fn fail(&self, error: Error) {
        let mut disk = self.disk.write();
        if let Some(reader) = disk.reader.take() {
            disk.failure = Some(error);
            // Closing the last handle can wait for the disk, so the lock goes first.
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

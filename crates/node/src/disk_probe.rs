//! Telling a start that waits for a stalled disk from one that has a large store to open.
//!
//! A running node times its own writes. A start has no such measure, so a thread times a small write beside it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::DataDir;
use crate::durable::draft_of;

/// A sync does no computing, so one that takes this long is waiting for the disk.
pub(crate) const STALLED_SYNC: Duration = Duration::from_secs(4);

/// The pause before each write. Most starts are over before the first.
const INTERVAL: Duration = Duration::from_secs(1);

/// When the write began that is under way, if one is.
#[derive(Clone, Default)]
pub(crate) struct DiskProbe(Arc<Mutex<Option<Instant>>>);

/// The disk is probed until this is dropped.
#[must_use]
pub struct Probing {
    _stop: Sender<()>,
}

impl DiskProbe {
    pub(crate) fn start(&self, datadir: &DataDir) -> Probing {
        let (stop, stopped) = mpsc::channel();
        let began = self.0.clone();
        let path = draft_of(&datadir.path().join("probe"));
        let probe = move || {
            while stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                *began.lock() = Some(Instant::now());
                // A disk that refuses the write has answered.
                write_once(&path).ok();
                *began.lock() = None;
            }
        };
        // A node can start without it.
        thread::Builder::new().name("disk-probe".into()).spawn(probe).ok();
        Probing { _stop: stop }
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.0.lock().is_some_and(|began| began.elapsed() > STALLED_SYNC)
    }
}

fn write_once(path: &Path) -> io::Result<()> {
    let mut file = File::create(path)?;
    fs::remove_file(path)?;
    file.write_all(&[1])?;
    file.sync_all()
}

//! Keeps what the node knows of the validators on disk, so that a restart goes on from there and not
//! from a network file that may have expired long ago.
//!
//! The file is replaced whole, and has a checksum. If it is lost or damaged, the node starts from its
//! network file and fetches the handovers again.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use alloy_primitives::keccak256;
use larkspur_chain::{Epoch, Network, ValidatorHistory};
use larkspur_sync::ChainReader;
use parking_lot::Mutex;
use tracing::{info, warn};

use super::shared::Shared;
use crate::datadir::replace_durably;

/// How soon a handover is saved. One that a crash catches before then is fetched again.
const POLL: Duration = Duration::from_millis(200);

/// Between handovers the file is rewritten this many times in a trust period. A crash therefore
/// shortens the trust by at most that share of it.
const SAVES_PER_PERIOD: u32 = 64;

/// The file, and what it was last given.
pub(super) struct ValidatorsFile {
    path: PathBuf,
    /// Absent if the validators never change. Then there is nothing to keep.
    interval: Option<Duration>,
    /// The newest epoch, and whether a fork had been seen.
    saved: Mutex<(Epoch, bool)>,
}

impl ValidatorsFile {
    /// Reads the file at `path`, as far as `network` agrees with it.
    pub(super) fn open(path: PathBuf, network: Arc<Network>) -> (Self, ValidatorHistory) {
        let interval = network.trust_period.map(|period| period / SAVES_PER_PERIOD);
        let history = read(&path, network.clone()).unwrap_or_else(|error| {
            warn!("cannot read {}: {error}; starting from the network file", path.display());
            ValidatorHistory::new(network)
        });
        (Self { path, interval, saved: Mutex::new(summary(&history)) }, history)
    }

    /// Saves the history whenever that is due, until the node stops and unparks this thread.
    pub(super) fn keep(&self, shared: &Shared) {
        let (Some(interval), mut failing) = (self.interval, false) else { return };
        while !shared.is_stopping() {
            thread::park_timeout(POLL);
            let slack = if shared.is_stopping() { Duration::ZERO } else { interval };
            let failure = self.save(&shared.chain, slack).err();
            if let Some(error) = failure.as_ref().filter(|_| !failing) {
                warn!("cannot write {}: {error}; it will be tried again", self.path.display());
            }
            failing = failure.is_some();
        }
    }

    /// Saves the history, unless all that is new is that the validators have been in office for up to
    /// `slack` longer.
    pub(super) fn save(&self, chain: &ChainReader, slack: Duration) -> io::Result<()> {
        let mut saved = self.saved.lock();
        let history = chain.validators();
        let ((old, was_forked), (new, forked)) = (*saved, summary(&history));
        let longer = Duration::from_millis(new.timestamp_ms.saturating_sub(old.timestamp_ms));
        if new.number != old.number || forked != was_forked || longer > slack {
            let record = history.to_record();
            replace_durably(&self.path, &[&keccak256(&record)[..], &record].concat())?;
            *saved = (new, forked);
        }
        if new.number != old.number {
            info!("the validators have handed over; this is epoch {}", new.number);
        }
        Ok(())
    }
}

/// The history that is kept at `path`, as far as `network` agrees with it.
pub fn read(path: &Path, network: Arc<Network>) -> io::Result<ValidatorHistory> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Ok(ValidatorHistory::new(network));
        }
        bytes => bytes?,
    };
    match bytes.split_at_checked(32) {
        Some((sum, record)) if keccak256(record) == *sum => {
            ValidatorHistory::restore(network, record).map_err(io::Error::other)
        }
        _ => Err(ErrorKind::InvalidData.into()),
    }
}

fn summary(history: &ValidatorHistory) -> (Epoch, bool) {
    (history.epoch(), history.fork().is_some())
}

//! Whose headers a node believes, and the file that keeps what it knows of the validators. With that, a
//! restart goes on from there and not from a network file that may have expired long ago.
//!
//! The file is replaced whole, and has a checksum. If it is lost or damaged, the node starts from its
//! network file and fetches the handovers again.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use alloy_primitives::{Bytes, keccak256};
use larkspur_chain::{Epoch, Network, SignedHeader, ValidatorHistory};
use larkspur_store::{FileSystem, Store};
use larkspur_sync::{ChainReader, Rejection, Submission};
use parking_lot::Mutex;
use tracing::{info, warn};

use super::RETRY;
use crate::datadir::replace_durably;

/// Between handovers the file is rewritten this many times in a trust period. A crash therefore
/// shortens the trust by at most that share of it.
const SAVES_PER_PERIOD: u32 = 64;

/// With a pause between them, this many attempts outlast the reset of a disk.
const READ_ATTEMPTS: u32 = 8;

/// The network as the node trusts it, and the file of its validators.
pub struct Trust {
    fs: Arc<dyn FileSystem>,
    path: PathBuf,
    network: Arc<Network>,
    /// The newest epoch that the file has, and whether it has an equivocation.
    saved: Mutex<(Epoch, bool)>,
}

impl Trust {
    /// Reads the file at `path`, as far as the `network` file agrees with it. A node that has a root
    /// source believes that alone.
    pub fn open(
        fs: Arc<dyn FileSystem>,
        path: PathBuf,
        network: Network,
        has_root_source: bool,
    ) -> (Self, ValidatorHistory) {
        let network =
            Arc::new(if has_root_source { network.without_validators() } else { network });
        let history = read(&*fs, &path, network.clone()).unwrap_or_else(|error| {
            warn!("cannot read {}: {error}; starting from the network file", path.display());
            ValidatorHistory::new(network.clone())
        });
        (Self { fs, path, network, saved: Mutex::new(summary(&history)) }, history)
    }

    /// The network file, with only those validators whom the node believes.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Whether `store` is from before the network was reset, or the network file is.
    pub fn is_of_other_genesis(&self, store: &Store) -> bool {
        // A root source's header names no genesis.
        let base = store.base().filter(|base| !base.is_from_root_source());
        !self.network.validators.is_empty()
            && base.is_some_and(|base| self.network.check_chain(&base).is_err())
    }

    /// Checks a block that a validator hands in. The engine's answer will come from the receiver.
    pub fn submission(
        &self,
        chain: &ChainReader,
        header: SignedHeader,
        block: Bytes,
        unix_ms: u64,
    ) -> Result<(Submission, Receiver<Result<(), Rejection>>), String> {
        if self.network.validators.is_empty() {
            return Err(
                "this node trusts no validators: it has a root source, or its file names none"
                    .into(),
            );
        }
        let header = chain.validators().verify(header, unix_ms);
        let header = header.map_err(|untrusted| untrusted.to_string())?;
        if header.is_handover() && self.network.trust_period.is_none() {
            return Err("it is a handover, and no node follows one without a trust_period".into());
        }
        Submission::new(header, block).map_err(|why| why.to_string())
    }

    /// The slack with which to [save](Self::save). There is nothing to keep if the validators never change.
    pub fn save_interval(&self) -> Option<Duration> {
        self.network.trust_period.map(|period| period / SAVES_PER_PERIOD)
    }

    /// Saves the history if there is a new epoch or an equivocation, or if the validators are known
    /// to have been in office for over `slack` longer than the file says.
    pub fn save(&self, chain: &ChainReader, slack: Duration) -> io::Result<()> {
        let mut saved = self.saved.lock();
        let history = chain.validators();
        let ((old, had_equivocated), (new, equivocated)) = (*saved, summary(&history));
        let longer = Duration::from_millis(new.timestamp_ms.saturating_sub(old.timestamp_ms));
        if new.number != old.number || equivocated != had_equivocated || longer > slack {
            let record = history.to_record();
            replace_durably(&*self.fs, &self.path, &[&keccak256(&record)[..], &record].concat())?;
            *saved = (new, equivocated);
        }
        if new.number != old.number {
            info!("the validators have handed over; this is epoch {}", new.number);
        }
        Ok(())
    }
}

/// The history that is kept at `path`, as far as `network` agrees with it.
///
/// Read errors are retried. If a passing error were taken for damage, the next save would overwrite
/// a sound history.
pub fn read(
    fs: &dyn FileSystem,
    path: &Path,
    network: Arc<Network>,
) -> io::Result<ValidatorHistory> {
    for _ in 1..READ_ATTEMPTS {
        match read_once(fs, path, network.clone()) {
            Err(error) if error.raw_os_error().is_some() => fs.pause(RETRY),
            outcome => return outcome,
        }
    }
    read_once(fs, path, network)
}

fn read_once(
    fs: &dyn FileSystem,
    path: &Path,
    network: Arc<Network>,
) -> io::Result<ValidatorHistory> {
    let file = match fs.open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Ok(ValidatorHistory::new(network));
        }
        file => file?,
    };
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(&mut bytes, 0)?;
    match bytes.split_at_checked(32) {
        Some((sum, record)) if keccak256(record) == *sum => {
            ValidatorHistory::restore(network, record).map_err(io::Error::other)
        }
        _ => Err(ErrorKind::InvalidData.into()),
    }
}

fn summary(history: &ValidatorHistory) -> (Epoch, bool) {
    (history.epoch(), history.equivocation().is_some())
}

//! Whose headers a node believes, and the file that keeps what it knows of the validators. With that, a
//! restart goes on from there and not from a network file that may have expired long ago.
//!
//! The file has [two copies](two_copies), and room for the next handover or proof. If both are lost,
//! the node starts from its network file and fetches the handovers again.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{
    ChunkList, Epoch, Equivocation, Network, Signature, SignedHeader, Untrusted, ValidatorHistory,
};
use larkspur_store::FileSystem;
use larkspur_sync::{ChainReader, Rejection, Submission};
use parking_lot::{Condvar, Mutex};
use tracing::{info, warn};

use super::RETRY;
use crate::two_copies;

/// Between handovers the file is rewritten this many times in a trust period. After a crash, the
/// store's own header shows for how much longer the validators were in office.
const SAVES_PER_PERIOD: u32 = 64;

/// With a pause between them, this many attempts outlast the reset of a disk.
const READ_ATTEMPTS: u32 = 8;

/// A disk that takes longer than this to save a proof is stalled.
const PROOF_SAVE_TIME: Duration = Duration::from_secs(1);

/// One save can add six headers: a handover, the latest header, a proof and two conflicting headers.
const SPARE_HEADERS: usize = 8;

/// The most that a saved header takes, by itself and for each validator who signs or is appointed.
const HEADER_BYTES: usize = 400;
const BYTES_PER_VALIDATOR: usize = 90;

/// The network as the node trusts it, and the file of its validators.
pub struct Trust {
    fs: Arc<dyn FileSystem>,
    path: PathBuf,
    network: Arc<Network>,
    /// Held while the file is written.
    writing: Mutex<()>,
    saved: Mutex<Saved>,
    save_ended: Condvar,
}

/// How far the file has kept up with the node.
struct Saved {
    /// The newest epoch and the proofs that it has.
    epoch: Epoch,
    proofs: Proofs,
    /// Whether it must be written even if there is nothing new. The first save of a run mends a
    /// damaged copy, makes room, and notes the network file.
    is_due: bool,
    /// The proofs that the last save had, whether or not it succeeded.
    tried_proofs: Proofs,
    /// Until when callers wait for the next save, if any has begun to.
    deadline: Option<Instant>,
    /// Why the last save failed, if it did.
    failure: Option<String>,
}

impl Saved {
    fn is_behind(&self, history: &ValidatorHistory, slack: Duration) -> bool {
        let epoch = history.epoch();
        let moved_ms = epoch.timestamp_ms.abs_diff(self.epoch.timestamp_ms);
        self.is_due
            || epoch.number != self.epoch.number
            || proofs(history) != self.proofs
            || Duration::from_millis(moved_ms) > slack
    }
}

/// The hashes of the headers that prove two chains, and of the conflicting ones.
type Proofs = [Option<[B256; 2]>; 2];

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
        let read = read(&*fs, &path, network.clone());
        // What a failing device hides is not written over without need.
        let is_due = !read.as_ref().is_err_and(|error| error.raw_os_error().is_some());
        let history = read.unwrap_or_else(|error| {
            warn!("cannot read {}: {error}; starting from the network file", path.display());
            ValidatorHistory::new(network.clone())
        });
        let epoch = history.epoch();
        let proofs = proofs(&history);
        let saved = Mutex::new(Saved {
            epoch,
            proofs,
            is_due,
            tried_proofs: proofs,
            deadline: None,
            failure: None,
        });
        let save_ended = Condvar::new();
        (Self { fs, path, network, writing: Mutex::default(), saved, save_ended }, history)
    }

    /// The network file, with only those validators whom the node believes.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Checks a block that a validator hands in. The engine's answer will come from the receiver.
    pub fn submission(
        &self,
        chain: &ChainReader,
        header: SignedHeader,
        block: Bytes,
        chunk_signatures: Vec<Signature>,
        unix_ms: u64,
    ) -> Result<(Submission, Receiver<Result<(), Rejection>>), String> {
        if self.network.validators.is_empty() {
            return Err(
                "this node trusts no validators: it has a root source, or its file names none"
                    .into(),
            );
        }
        let validators = chain.validators();
        let header = validators.verify(header, unix_ms);
        let header = header.map_err(|untrusted| match untrusted {
            Untrusted::ExpiredValidators(epoch) if epoch < self.network.epoch().number => format!(
                "{untrusted}. If this node lacks that block, name a peer that has it, or start the node \
                 with a network file of that epoch"
            ),
            _ => untrusted.to_string(),
        })?;
        if header.is_handover() && self.network.trust_period.is_none() {
            return Err("it is a handover, and no node follows one without a trust_period".into());
        }
        let (submission, answer) =
            Submission::new(header.clone(), block.clone()).map_err(|why| why.to_string())?;
        let submission = submission.with_own_header(chain);
        if chunk_signatures.is_empty() {
            return Ok((submission, answer));
        }
        let signers = validators.signers(&header, unix_ms).map_err(|why| why.to_string())?;
        match ChunkList::of(&block, chunk_signatures).verify(&header, signers) {
            Ok(list) => Ok((submission.with_chunk_list(list), answer)),
            // Each validator is free to sign only the header.
            Err(Untrusted::TooFewSignatures { .. }) => Ok((submission, answer)),
            // A block that may have been confirmed before must not be called refused.
            Err(_) if chain.passed(&header).is_some() => Ok((submission, answer)),
            Err(_) => Err(
                "its chunks have a signature that is not a validator's, or two of one validator"
                    .into(),
            ),
        }
    }

    /// The slack with which to [save](Self::save). Without a trust period there is no trust to renew.
    pub fn save_interval(&self) -> Option<Duration> {
        self.network.trust_period.map(|period| period / SAVES_PER_PERIOD)
    }

    /// Whether a [save](Self::save) with that slack would write anything.
    pub fn is_save_due(&self, chain: &ChainReader) -> bool {
        self.needs_saving(&chain.validators(), self.save_interval().unwrap_or(Duration::MAX))
    }

    /// Saves the history if there is a new epoch or a new proof, or if the time from which
    /// trust counts has moved by over `slack`.
    pub fn save(&self, chain: &ChainReader, slack: Duration) -> io::Result<()> {
        if !self.needs_saving(&chain.validators(), slack) {
            return Ok(());
        }
        let _writing = self.writing.lock();
        let history = chain.validators();
        if !self.needs_saving(&history, slack) {
            return Ok(());
        }
        let validators = history.current_network().validators.len();
        let spare_bytes = SPARE_HEADERS * (HEADER_BYTES + validators * BYTES_PER_VALIDATOR);
        let written = two_copies::write(&*self.fs, &self.path, &history.to_record(), spare_bytes);
        let epoch = history.epoch();
        let proofs = proofs(&history);
        let mut saved = self.saved.lock();
        saved.tried_proofs = proofs;
        saved.deadline = None;
        saved.failure = written.as_ref().err().map(io::Error::to_string);
        self.save_ended.notify_all();
        written?;
        let has_handed_over = epoch.number != saved.epoch.number;
        *saved = Saved { epoch, proofs, is_due: false, failure: None, ..*saved };
        drop(saved);
        if has_handed_over {
            info!("the validators have handed over; this is epoch {}", epoch.number);
        }
        Ok(())
    }

    /// Saves the handovers since the network file, if there are any and they are not saved yet.
    pub fn save_handovers(&self, chain: &ChainReader) -> io::Result<()> {
        if self.has_handovers(chain) { self.save(chain, Duration::MAX) } else { Ok(()) }
    }

    /// Whether there have been any since the network file.
    pub(crate) fn has_handovers(&self, chain: &ChainReader) -> bool {
        chain.validators().newest_epoch() != self.network.epoch().number
    }

    /// Waits until another thread has saved the epoch and the proofs in `chain`. Unlike a save of the
    /// caller's own, this ends by the `deadline` on a stalled disk too.
    pub(crate) fn wait_for_save(
        &self,
        chain: &ChainReader,
        deadline: Instant,
    ) -> Result<(), String> {
        let mut saved = self.saved.lock();
        while saved.is_behind(&chain.validators(), Duration::MAX) {
            if self.save_ended.wait_until(&mut saved, deadline).timed_out() {
                return Err("its disk is stalled".into());
            }
            if let Some(failure) = &saved.failure {
                return Err(failure.clone());
            }
        }
        Ok(())
    }

    /// Saves new handovers before the store is written to. A root that it reached by healing would
    /// otherwise outlast a crash without the handovers that vouch for it. After an error, make no write.
    pub fn save_before_write(&self, chain: &ChainReader) -> io::Result<()> {
        let saved_epoch = self.saved.lock().epoch.number;
        if chain.validators().newest_epoch() == saved_epoch {
            return Ok(());
        }
        self.save(chain, Duration::MAX)
    }

    /// Waits until the proofs in `chain` have been through a save, and returns whether they have. All
    /// callers together wait for one save no longer than a healthy disk needs.
    pub fn wait_for_proofs(&self, chain: &ChainReader) -> bool {
        let mut saved = self.saved.lock();
        while saved.tried_proofs != proofs(&chain.validators()) {
            let deadline = *saved.deadline.get_or_insert_with(|| Instant::now() + PROOF_SAVE_TIME);
            if self.save_ended.wait_until(&mut saved, deadline).timed_out() {
                return false;
            }
        }
        true
    }

    fn needs_saving(&self, history: &ValidatorHistory, slack: Duration) -> bool {
        // The file of a node that trusts no validators is kept for a run in which it does.
        !self.network.validators.is_empty() && self.saved.lock().is_behind(history, slack)
    }
}

/// Gives `to` the record that is kept at `from`, if there is one. Only one sound copy of it is read.
pub fn copy(fs: &dyn FileSystem, from: &Path, to: &Path) -> io::Result<()> {
    match read_record(fs, from) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        // A node's first save makes room.
        record => two_copies::write(fs, to, &record?, 0),
    }
}

/// Whether the node that keeps its history at `path` has halted. The node does without a file of which both copies are
/// damaged, and so does this.
pub fn is_halted(fs: &dyn FileSystem, path: &Path) -> io::Result<bool> {
    match read_record(fs, path) {
        Ok(record) => Ok(ValidatorHistory::is_halted_in(&record).unwrap_or(false)),
        Err(error) if error.raw_os_error().is_some() && error.kind() != ErrorKind::NotFound => {
            Err(error)
        }
        Err(_) => Ok(false),
    }
}

/// Read errors are retried. If a passing error were taken for damage, the next save would overwrite
/// a sound history.
fn read_record(fs: &dyn FileSystem, path: &Path) -> io::Result<Vec<u8>> {
    for _ in 1..READ_ATTEMPTS {
        match two_copies::read(fs, path) {
            Err(error) if error.raw_os_error().is_some() && error.kind() != ErrorKind::NotFound => {
                fs.pause(RETRY)
            }
            outcome => return outcome,
        }
    }
    two_copies::read(fs, path)
}

/// The history that is kept at `path`, as far as `network` agrees with it.
pub fn read(
    fs: &dyn FileSystem,
    path: &Path,
    network: Arc<Network>,
) -> io::Result<ValidatorHistory> {
    if network.validators.is_empty() {
        return Ok(ValidatorHistory::new(network));
    }
    let record = match read_record(fs, path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Ok(ValidatorHistory::new(network));
        }
        record => record?,
    };
    let (history, has_set_aside) =
        ValidatorHistory::restore(network, &record).map_err(io::Error::other)?;
    if has_set_aside {
        warn!(
            "the validators that this node last knew do not follow from this network file, and are \
             no longer trusted; {} keeps them in case the earlier file is put back",
            path.display()
        );
    }
    Ok(history)
}

fn proofs(history: &ValidatorHistory) -> Proofs {
    let hashes = |pair: &Equivocation| [pair.first.hash(), pair.second.hash()];
    [history.equivocation().map(hashes), history.conflict().map(hashes)]
}

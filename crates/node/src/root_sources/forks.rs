//! The chain's forks, as a node's threads share them, and the file that keeps them for restarts and backups.
//!
//! While a node knows of a fork that the file lacks, or cannot write the file, it holds a lock on an empty file, and no
//! backup is made. The system ends such a lock when its process closes the file anywhere, so a node opens that only once.

use std::io::{self, ErrorKind};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{fs, thread};

use larkspur_chain::{Network, TrustedHeader};
use larkspur_evm::{BlobParams, Header, Rules};
use larkspur_gateway::{Description, ForkList};
use larkspur_store::OsFileSystem;
use parking_lot::Mutex;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, fcntl_getlk};
use serde_json::Value;
use tracing::warn;

use crate::{DataDir, two_copies};

/// Room for two more descriptions, which a full disk then takes too.
const SPARE_BYTES: usize = 4 << 10;

/// A disk that takes longer than this to save the file is stalled.
const SAVE_TIME: Duration = Duration::from_secs(5);

/// How often a backup looks whether the save has ended.
const SAVE_POLL: Duration = Duration::from_millis(20);

/// The forks of the chain that a node follows through a root source. Clones share them.
#[derive(Clone, Default)]
pub struct Forks {
    pub(crate) list: Arc<Mutex<ForkList>>,
    /// Whether a question for the source's forks has ended, with or without an answer.
    pub(crate) was_asked: Arc<AtomicBool>,
    /// What the node tells its Ethereum peers, and the nodes whose source it is.
    pub(crate) description: Arc<Mutex<Option<Description>>>,
    /// The newest head that the node follows, whose state it may still lack. Its rules are the next to be compared.
    pub(crate) head: Arc<Mutex<Option<TrustedHeader>>>,
    /// Only a running node has one. It is held while the file is written.
    file: Arc<Mutex<Option<File>>>,
    /// Whether a thread waits for the file in [`Self::save_unless_queued`].
    is_save_queued: Arc<AtomicBool>,
}

struct File {
    datadir: DataDir,
    chain_id: u64,
    /// What it has.
    record: Option<Vec<u8>>,
    /// It is missing while the disk is too full even for an empty file.
    lock: Option<fs::File>,
    /// Whether the last save failed.
    is_failing: bool,
}

impl File {
    fn save(&mut self, list: &Mutex<ForkList>) {
        let record = list.lock().to_record(self.chain_id);
        if record != self.record {
            let path = self.datadir.forks();
            let written = match &record {
                Some(record) => two_copies::write(&OsFileSystem, &path, record, SPARE_BYTES),
                None if path.exists() => fs::remove_file(&path),
                None => Ok(()),
            };
            if let Err(error) = written {
                self.set_unsaved(true);
                if !std::mem::replace(&mut self.is_failing, true) {
                    warn!(
                        "cannot write {}: {error}; it will be tried again. Until then no backup can be \
                         made, and a restart forgets any new fork that the network file lacks",
                        path.display()
                    );
                }
                return;
            }
            self.record = record;
            self.is_failing = false;
        }
        self.set_unsaved(false);
    }

    fn set_unsaved(&mut self, is_unsaved: bool) {
        if self.lock.is_none() {
            // Another user who could open it could hold a lock on it.
            let mut options = fs::File::options();
            options.read(true).append(true).create(true).mode(0o600);
            self.lock = options.open(self.datadir.forks_lock()).ok();
        }
        let operation =
            if is_unsaved { FlockOperation::NonBlockingLockShared } else { FlockOperation::Unlock };
        if let Some(lock) = &self.lock {
            // A file system without locks opens no store.
            fcntl_lock(lock, operation).ok();
        }
    }
}

impl Forks {
    /// Those that the node of `datadir` had, for a backup of it. Nothing is written.
    pub fn read(datadir: &DataDir, chain_id: u64) -> io::Result<Self> {
        let list = read_record(datadir)?.and_then(|it| ForkList::from_record(&it, chain_id));
        Ok(Self { list: Arc::new(Mutex::new(list.unwrap_or_default())), ..Self::default() })
    }

    /// Those of a node that starts in `datadir` under this `network` file.
    pub(crate) fn open(datadir: &DataDir, network: &Network) -> io::Result<Self> {
        let record = read_record(datadir)?;
        let saved = record.as_ref().and_then(|it| ForkList::from_record(it, network.id));
        let list = saved.unwrap_or_default().under(network.forks.clone());
        let file = File {
            datadir: datadir.clone(),
            chain_id: network.id,
            record,
            lock: None,
            is_failing: false,
        };
        Ok(Self {
            list: Arc::new(Mutex::new(list)),
            file: Arc::new(Mutex::new(Some(file))),
            ..Self::default()
        })
    }

    /// Gives the backup `to` the file of `from`, if there is one. Fails if a node in `from` knows more than that file and
    /// cannot save it. The node's own process must not call this.
    pub fn pass_on(from: &DataDir, to: &DataDir) -> io::Result<()> {
        let deadline = Instant::now() + SAVE_TIME;
        while is_unsaved(from)? {
            if Instant::now() > deadline {
                return Err(io::Error::other(format!(
                    "the node cannot save the chain's forks in {}, and without them a backup could run \
                     calls under old rules. See the node's log",
                    from.forks().display()
                )));
            }
            thread::sleep(SAVE_POLL);
        }
        read_record(from)?
            .map_or(Ok(()), |it| two_copies::write(&OsFileSystem, &to.forks(), &it, SPARE_BYTES))
    }

    /// Takes in a source's answer to `eth_config`, and saves what is new. See [`ForkList::describe`].
    pub(crate) fn describe(&self, config: &Value, chain_id: u64) -> bool {
        self.change(|list| list.describe(config, chain_id))
    }

    /// See [`ForkList::note_comparison`]. It saves a new verdict. One more block that agrees is left to the next [`Self::save`].
    pub(crate) fn note_comparison(&self, header: &Header, rules: Rules, agrees: bool) {
        let time = header.timestamp;
        // Calls need not wait for the file while nothing changes.
        if self.list.lock().has_other_evm_at(time) == agrees {
            self.change(|list| list.note_comparison(time, agrees));
        }
        if agrees {
            self.list.lock().note_agreement(header, rules);
        }
    }

    fn change<T>(&self, change: impl FnOnce(&mut ForkList) -> T) -> T {
        let mut file = self.file.lock();
        if let Some(file) = file.as_mut() {
            file.set_unsaved(true);
        }
        let outcome = change(&mut self.list.lock());
        if let Some(file) = file.as_mut() {
            file.save(&self.list);
        }
        outcome
    }

    /// Makes the forks durable, if they have changed. After a failure the next call tries again.
    pub(crate) fn save(&self) {
        if let Some(file) = self.file.lock().as_mut() {
            file.save(&self.list);
        }
    }

    /// The same, but leaves that to a thread that already waits to do it. So threads do not pile up behind a slow disk.
    pub(crate) fn save_unless_queued(&self) {
        if !self.is_save_queued.swap(true, SeqCst) {
            let mut file = self.file.lock();
            self.is_save_queued.store(false, SeqCst);
            if let Some(file) = file.as_mut() {
                file.save(&self.list);
            }
        }
    }

    /// Saves them for the last time. The folder may be another node's afterwards.
    pub(crate) fn close(&self) {
        self.save();
        *self.file.lock() = None;
    }

    /// How blob gas is priced at `header`, if its fork is known.
    pub(crate) fn blob_params(&self, chain_id: u64, header: &Header) -> Option<BlobParams> {
        let rules =
            self.list.lock().rules(chain_id, (header, header.hash_slow()), header.timestamp, None);
        Some(rules.ok()?.blob_params())
    }
}

/// Whether a node is running in `datadir`, and knows more than its file has.
fn is_unsaved(datadir: &DataDir) -> io::Result<bool> {
    match fs::File::open(datadir.forks_lock()) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        lock => Ok(fcntl_getlk(lock?, &Flock::from(FlockType::WriteLock))?.is_some()),
    }
}

/// A damaged file is an error, since it may be all that knows of a fork.
fn read_record(datadir: &DataDir) -> io::Result<Option<Vec<u8>>> {
    match two_copies::read(&OsFileSystem, &datadir.forks()) {
        Ok(record) => Ok(Some(record)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(io::Error::other(format!(
            "cannot read {}: {error}. Check that the network file or this release has every fork of \
             the chain, and delete that file",
            datadir.forks().display()
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_thread_waits_behind_a_save_that_is_under_way() {
        let forks = Forks::default();
        let (sender, ended) = crossbeam_channel::unbounded();
        thread::scope(|scope| {
            let _under_way = forks.file.lock();
            for _ in 0..8 {
                scope.spawn(|| {
                    forks.save_unless_queued();
                    sender.send(()).unwrap();
                });
            }
            (0..7).for_each(|_| ended.recv_timeout(Duration::from_secs(60)).unwrap());
            assert!(ended.is_empty());
        });
        assert!(!forks.is_save_queued.load(SeqCst));
    }
}

//! The chain's forks, as a node's threads share them, and the file that keeps those which sources have described.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use larkspur_chain::Network;
use larkspur_evm::{BlobParams, Header};
use larkspur_gateway::{Description, ForkList};
use larkspur_store::OsFileSystem;
use parking_lot::Mutex;
use tracing::warn;

use crate::{DataDir, two_copies};

/// Room for two more descriptions, which a full disk then takes too.
const SPARE_BYTES: usize = 4 << 10;

/// The forks of the chain that a node follows through a root source. Clones share them.
#[derive(Clone, Default)]
pub struct Forks {
    pub(crate) list: Arc<Mutex<ForkList>>,
    /// Whether a question for the source's forks has ended, with or without an answer.
    pub(crate) was_asked: Arc<AtomicBool>,
    /// What the node tells its Ethereum peers, and the nodes whose source it is.
    pub(crate) description: Arc<Mutex<Option<Description>>>,
    /// Only a running node has one. It is held while the file is written.
    file: Arc<Mutex<Option<File>>>,
}

struct File {
    path: PathBuf,
    chain_id: u64,
    /// What it has.
    record: Option<Vec<u8>>,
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
        let file = File { path: datadir.forks(), chain_id: network.id, record };
        Ok(Self {
            list: Arc::new(Mutex::new(list)),
            file: Arc::new(Mutex::new(Some(file))),
            ..Self::default()
        })
    }

    /// Gives the backup `to` the file of `from`, if there is one.
    pub fn pass_on(from: &DataDir, to: &DataDir) -> io::Result<()> {
        read_record(from)?
            .map_or(Ok(()), |it| two_copies::write(&OsFileSystem, &to.forks(), &it, 0))
    }

    /// Makes the described forks durable, if they have changed. After a failure the next call tries again.
    pub(crate) fn save(&self) -> io::Result<()> {
        let mut file = self.file.lock();
        let Some(file) = file.as_mut() else { return Ok(()) };
        let record = self.list.lock().to_record(file.chain_id);
        if record != file.record {
            match &record {
                Some(record) => two_copies::write(&OsFileSystem, &file.path, record, SPARE_BYTES)?,
                None => std::fs::remove_file(&file.path)?,
            }
            file.record = record;
        }
        Ok(())
    }

    /// Saves them for the last time. The folder may be another node's afterwards.
    pub(crate) fn close(&self) {
        if let Err(error) = self.save() {
            warn!("cannot save the forks that the root source has described: {error}");
        }
        *self.file.lock() = None;
    }

    /// How blob gas is priced at `header`, if its fork is known.
    pub(crate) fn blob_params(&self, chain_id: u64, header: &Header) -> Option<BlobParams> {
        let rules =
            self.list.lock().rules(chain_id, (header, header.hash_slow()), header.timestamp, None);
        Some(rules.ok()?.blob_params())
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

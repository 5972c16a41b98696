//! A state as a file: go-ethereum's genesis files and dumps in, and a dump out.
//!
//! Both directions stream, so memory does not grow with the state. A load is all or nothing: the
//! store is renamed into place only once it is complete, and an existing one is never touched.

mod config;
mod field;
mod read;
mod sort;
mod write;

use std::fs;
use std::io::{self, Read};
use std::path::Path;

use alloy_primitives::B256;
use larkspur_chain::{AccountState, Block, Genesis, Header, Network, TrustedHeader};
use larkspur_store::{Import, Options, Store};
use larkspur_trie::Account;

use self::read::{Claims, Item};
use self::sort::{RUN_RECORDS, Sorter};
pub use self::write::export;
use crate::{DataDir, DataDirError, sync_name};

/// Why a state could not be loaded or written out.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file is not a genesis or a dump.
    #[error(transparent)]
    Malformed(serde_json::Error),
    /// An account, or one of its slots, is listed twice.
    #[error("the account with key {0}, or one of its slots, is listed twice")]
    Repeated(B256),
    /// An account names code that is nowhere in the file.
    #[error("the code of the account with key {0} is missing; was the dump made with --nocode?")]
    MissingCode(B256),
    /// The leaves do not have the root that the dump names.
    #[error(
        "the dump names the root {stated}, but its leaves give {computed}: it is cut short, or was \
         made with --nostorage, or by a geth that ran without --cache.preimages"
    )]
    OtherRoot {
        /// What the dump says.
        stated: B256,
        /// What its leaves hash to.
        computed: B256,
    },
    /// The accounts of a genesis are not the state that it names.
    #[error(
        "the genesis names the state root {0}, which its accounts do not give: its state is kept \
         elsewhere, so load a dump of that"
    )]
    StateElsewhere(B256),
    /// The genesis is another chain's.
    #[error("the genesis is for chain {stated}, and the network file for chain {ours}")]
    OtherChain {
        /// The genesis file's chain id.
        stated: u64,
        /// The network's id.
        ours: u64,
    },
    /// The network file names a genesis, and this state and timestamp are not it.
    #[error(
        "this is not the genesis that the network file names; to start a new network, or to reset \
         this one, remove the file's [genesis] table"
    )]
    OtherGenesis,
    /// The data folder is taken.
    #[error("the data folder already has a state, or other files in its folder `state`")]
    Occupied,
    /// The data folder cannot be used.
    #[error(transparent)]
    DataDir(#[from] DataDirError),
    /// There is nothing to export.
    #[error("the store holds no complete root yet")]
    NoRoot,
    /// The store failed.
    #[error("the store failed")]
    Store(#[from] larkspur_store::Error),
    /// A file could not be used.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Makes `datadir`'s store from a genesis file or dump, and returns the header that it holds it as.
///
/// That is header 0 of `network`. It follows from the arguments alone, so all who load the same
/// file agree on it without signatures.
pub fn load(
    input: impl Read,
    datadir: &DataDir,
    network: &Network,
    timestamp_ms: u64,
) -> Result<TrustedHeader, Error> {
    load_and_record(input, datadir, network, timestamp_ms, |_| Ok(()))
}

/// [`load`], where the store appears only once `record` has succeeded for its header.
pub fn load_and_record(
    input: impl Read,
    datadir: &DataDir,
    network: &Network,
    timestamp_ms: u64,
    record: impl FnOnce(&Header) -> io::Result<()>,
) -> Result<TrustedHeader, Error> {
    let _lock = datadir.lock_for_node()?;
    if datadir.state().exists() && !datadir.discard_empty_state() {
        return Err(Error::Occupied);
    }
    // A load that was killed may have left this behind.
    let draft = datadir.state_draft();
    fs::remove_dir_all(&draft).ok();
    let header = Header { network: network.id, timestamp_ms, ..Header::default() };
    let recorded = build(input, &draft, header, network.genesis).and_then(|header| {
        record(&header)?;
        Ok(header)
    });
    let header = recorded.inspect_err(|_| {
        fs::remove_dir_all(&draft).ok();
    })?;
    fs::rename(&draft, datadir.state())?;
    sync_name(&datadir.state())?;
    Ok(header)
}

fn build(
    input: impl Read,
    dir: &Path,
    mut header: Header,
    expected: Option<Genesis>,
) -> Result<TrustedHeader, Error> {
    let mut store = Store::open(dir, Options { network: header.network, ..Options::default() })?;
    let mut import = store.import();
    let mut leaves = Sorter::new(dir, RUN_RECORDS);
    let claims = gather(input, dir, &mut import, &mut leaves)?;
    if let Some(stated) = claims.chain_id.filter(|stated| *stated != header.network) {
        return Err(Error::OtherChain { stated, ours: header.network });
    }
    import_in_order(leaves, &mut import)?;
    header.root = import.finish()?;
    if let Some(stated) = claims.root.filter(|stated| *stated != header.root) {
        return Err(Error::OtherRoot { stated, computed: header.root });
    }
    if let Some(stated) = claims.state_root.filter(|stated| *stated != header.root) {
        return Err(Error::StateElsewhere(stated));
    }
    if let Some((account, _)) = store.debts().next() {
        return Err(Error::MissingCode(*account));
    }
    let genesis = Genesis::new(header.network, header.timestamp_ms, header.root);
    if expected.is_some_and(|expected| expected != genesis) {
        return Err(Error::OtherGenesis);
    }
    header.genesis = genesis.hash;
    let header = header.with_block(&Block::default().encode());
    let header = TrustedHeader::vouched(header, header.hash());
    store.declare(header.clone())?;
    Ok(header)
}

/// A leaf's record is its account's key, one of these tags, and then a slot's key and value or
/// the slim account. So records sort as the store wants them: each account after its slots.
const SLOT: u8 = 0;
const ACCOUNT: u8 = 1;

/// Reads the whole file: code goes to the store at once, and leaves to the sorter.
fn gather(
    input: impl Read,
    dir: &Path,
    import: &mut Import,
    leaves: &mut Sorter,
) -> Result<Claims, Error> {
    // A dump gives an account's address after its slots, of which there may be any number.
    let mut slots = Sorter::new(dir, RUN_RECORDS);
    read::read(input, &mut |item| match item {
        Item::Slot(key, value) => {
            let zeros = value.iter().take_while(|byte| **byte == 0).count();
            Ok(slots.push([&key[..], &value[zeros..]].concat())?)
        }
        Item::Account(key, AccountState { nonce, balance, code_hash }, code) => {
            if !code.is_empty() {
                import.code(&code)?;
            }
            slots.drain(|slot| leaves.push([&key[..], &[SLOT], &slot].concat()))?;
            let account = Account { nonce, balance, code_hash, ..Account::default() };
            Ok(leaves.push([&key[..], &[ACCOUNT], &account.slim()].concat())?)
        }
    })
}

fn import_in_order(mut leaves: Sorter, import: &mut Import) -> Result<(), Error> {
    let mut last = None;
    leaves.drain(|record| {
        let account = B256::from_slice(&record[..32]);
        let tag = record[32];
        let rest = &record[33..];
        let slot = (tag == SLOT).then(|| B256::from_slice(&rest[..32]));
        if last.replace((account, slot)) == Some((account, slot)) {
            return Err(Error::Repeated(account));
        }
        if let Some(key) = slot {
            let value = &rest[32..];
            if !value.is_empty() {
                import.slot(account, key, value)?;
            }
            return Ok(());
        }
        let state = Account::from_slim(rest).map_err(larkspur_store::Error::from)?;
        Ok(import.account(account, state.nonce, state.balance, state.code_hash)?)
    })
}

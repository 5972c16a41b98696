//! The proof log: what a joiner needs, besides its leaves, to go on trading with its fellows after a restart.
//!
//! A server can replace all of it. So no failure here is an error of the store, and it is
//! removed when the disk is full or the download is complete. It has two files, of which the older makes way.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::{B256, Bytes};
use alloy_rlp::{Encodable, RlpDecodable, RlpEncodable};
use larkspur_chain::SignedHeader;

use crate::files::{
    Folder, Found, HEADER_BYTES, Log, LogPosition, Name, RecordKind, Records, Scanner,
};
use crate::{Options, Result, SavedBlock};

/// Oldest first.
const FILES: [Name; 2] = [Name::OlderProofs, Name::Proofs];

/// Each file may take the slack divided by this: 8 MiB, as each generation of verified nodes does in memory.
const FILE_DIVISOR: u64 = 16;

/// What a download's ranges are proven with, and brought from one pivot to the next.
#[derive(Clone, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub struct Proofs {
    /// The header of its pivot.
    pub pivot: SignedHeader,
    /// The pivots that it has left, newest first.
    pub earlier: Vec<EarlierPivot>,
    /// Blocks that it has applied.
    pub blocks: Vec<SavedBlock>,
    /// Trie nodes that it has verified, oldest first.
    pub nodes: Vec<Bytes>,
}

/// A pivot that a download has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub struct EarlierPivot {
    /// Its header's number.
    pub number: u64,
    /// Its root.
    pub root: B256,
}

/// A store's proof log. One thread at a time appends to it, and the writer never waits for that.
#[derive(Debug, Default)]
pub(crate) struct ProofLog {
    bytes: AtomicU64,
}

impl ProofLog {
    pub(crate) fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// Finds out the size of its files.
    pub(crate) fn measure(&self, folder: &Folder) {
        let size = |name| folder.open(name).ok()??.size().ok();
        self.bytes.store(FILES.into_iter().filter_map(size).sum(), Relaxed);
    }

    pub(crate) fn append(&self, log: &Log, proofs: &Proofs, options: &Options) {
        if let Err(error) = write(log, proofs, options.slack_bytes / FILE_DIVISOR) {
            tracing::debug!("the proofs of the download would not outlast a restart: {error}");
        }
        self.measure(log.folder());
    }

    pub(crate) fn remove(&self, folder: &Folder) {
        if self.bytes.swap(0, Relaxed) > 0 {
            for name in FILES {
                folder.remove(name).ok();
            }
        }
    }
}

fn write(log: &Log, proofs: &Proofs, file_bytes: u64) -> Result<()> {
    let mut records = Records::default();
    records.push(RecordKind::Proofs, |out| proofs.encode(out));
    let Some(last_start) = file_bytes.checked_sub(records.len() as u64) else { return Ok(()) };
    let folder = log.folder();
    let file = match folder.open_to_overwrite(Name::Proofs)? {
        Some(file) if (HEADER_BYTES.into()..=last_start).contains(&file.size()?) => file,
        full => {
            if full.is_some() {
                folder.rename(Name::Proofs, Name::OlderProofs)?;
            }
            let file = folder.create(Name::Proofs)?;
            log.header(LogPosition::default()).write(&*file)?;
            file
        }
    };
    let offset = file.size()?;
    Ok(file.write_at(&records.seal(log.salt(), place(offset as u32)), offset)?)
}

/// Makes it durable, as far as the disk allows. So it does with the undo log, which has the tree at earlier pivots.
pub(crate) fn sync(folder: &Folder) {
    for name in folder.names().unwrap_or_default() {
        if (FILES.contains(&name) || matches!(name, Name::Undo(_)))
            && let Ok(Some(file)) = folder.open(name)
        {
            file.sync().ok();
        }
    }
    folder.sync().ok();
}

/// The pivots of the last record that can be read, with the blocks and nodes of all.
pub(crate) fn read(log: &Log) -> Option<Proofs> {
    let records = FILES.into_iter().flat_map(|name| records_of(log, name).unwrap_or_default());
    records.reduce(|mut all, mut next| {
        all.blocks.append(&mut next.blocks);
        all.nodes.append(&mut next.nodes);
        Proofs { pivot: next.pivot, earlier: next.earlier, ..all }
    })
}

fn records_of(log: &Log, name: Name) -> Result<Vec<Proofs>> {
    let mut records = Vec::new();
    let Some(file) = log.folder().open(name)? else { return Ok(records) };
    let start = place(HEADER_BYTES);
    let mut scanner = Scanner::new(log.folder(), &file, log.salt(), start, file.size()?);
    while let Some(found) = scanner.next()? {
        if let Found::Record(_, RecordKind::Proofs, body) = found
            && let Ok(proofs) = alloy_rlp::decode_exact(body)
        {
            records.push(proofs);
        }
    }
    Ok(records)
}

/// What a record is sealed for. No file of the log of pages has this number.
fn place(offset: u32) -> LogPosition {
    LogPosition { file: 0, offset }
}

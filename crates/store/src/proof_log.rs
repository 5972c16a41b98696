//! The proof log: what a joiner needs, besides its leaves, to go on trading with its fellows after a restart.
//!
//! A server can replace all of it. So no failure here is an error of the store, and it is
//! removed when the disk is full or the download is complete.
//!
//! Pivots and blocks have one pair of files, and trie nodes another, since a node may be needed for as long as the
//! download lasts. Of each pair the older file makes way.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::{B256, Bytes};
use alloy_rlp::{Decodable, Encodable, RlpDecodable, RlpEncodable};
use larkspur_chain::SignedHeader;

use crate::files::{
    Folder, Found, HEADER_BYTES, Log, LogPosition, Name, RecordKind, Records, Scanner,
};
use crate::{Options, Result, SavedBlock};

/// The older file, and the one that is appended to.
type Pair = [Name; 2];

const PIVOTS: Pair = [Name::OlderPivots, Name::Pivots];
const NODES: Pair = [Name::OlderProofs, Name::Proofs];
const FILES: &[Name] = [PIVOTS, NODES].as_flattened();

/// Each file may take the slack divided by this: 8 MiB, as each generation of verified nodes does in memory.
const FILE_DIVISOR: u64 = 16;

/// What a download's ranges are proven with, and brought from one pivot to the next.
#[derive(Clone, Debug, PartialEq, Eq)]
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

/// A record in the files of pivots: all of some [`Proofs`] but the nodes.
#[derive(RlpEncodable, RlpDecodable)]
struct PivotRecord {
    pivot: SignedHeader,
    earlier: Vec<EarlierPivot>,
    blocks: Vec<SavedBlock>,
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
        self.bytes.store(FILES.iter().copied().filter_map(size).sum(), Relaxed);
    }

    pub(crate) fn append(&self, log: &Log, proofs: &Proofs, options: &Options) {
        if let Err(error) = write(log, proofs, options.slack_bytes / FILE_DIVISOR) {
            tracing::debug!("the proofs of the download would not outlast a restart: {error}");
        }
        self.measure(log.folder());
    }

    pub(crate) fn remove(&self, folder: &Folder) {
        if self.bytes.swap(0, Relaxed) > 0 {
            for &name in FILES {
                folder.remove(name).ok();
            }
        }
    }
}

fn write(log: &Log, proofs: &Proofs, file_bytes: u64) -> Result<()> {
    if !proofs.nodes.is_empty() {
        write_record(log, NODES, &proofs.nodes, file_bytes)?;
    }
    let Proofs { pivot, earlier, blocks, .. } = proofs.clone();
    write_record(log, PIVOTS, &PivotRecord { pivot, earlier, blocks }, file_bytes)
}

fn write_record(
    log: &Log,
    [older, newer]: Pair,
    body: &impl Encodable,
    file_bytes: u64,
) -> Result<()> {
    let mut records = Records::default();
    records.push(RecordKind::Proofs, |out| body.encode(out));
    let Some(last_start) = file_bytes.checked_sub(records.len() as u64) else { return Ok(()) };
    let folder = log.folder();
    let file = match folder.open_to_overwrite(newer)? {
        Some(file) if (HEADER_BYTES.into()..=last_start).contains(&file.size()?) => file,
        full => {
            if full.is_some() {
                folder.rename(newer, older)?;
            }
            let file = folder.create(newer)?;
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
    let mut records: Vec<PivotRecord> = records_in(log, PIVOTS).collect();
    let blocks = records.iter_mut().flat_map(|it| std::mem::take(&mut it.blocks)).collect();
    let PivotRecord { pivot, earlier, .. } = records.pop()?;
    let nodes = records_in::<Vec<Bytes>>(log, NODES).flatten().collect();
    Some(Proofs { pivot, earlier, blocks, nodes })
}

fn records_in<T: Decodable>(log: &Log, pair: Pair) -> impl Iterator<Item = T> {
    pair.into_iter().flat_map(|name| records_of(log, name).unwrap_or_default())
}

fn records_of<T: Decodable>(log: &Log, name: Name) -> Result<Vec<T>> {
    let mut records = Vec::new();
    let Some(file) = log.folder().open(name)? else { return Ok(records) };
    let start = place(HEADER_BYTES);
    let mut scanner = Scanner::new(log.folder(), &file, log.salt(), start, file.size()?);
    while let Some(found) = scanner.next()? {
        if let Found::Record(_, RecordKind::Proofs, body) = found
            && let Ok(record) = alloy_rlp::decode_exact(body)
        {
            records.push(record);
        }
    }
    Ok(records)
}

/// What a record is sealed for. No file of the log of pages has this number.
fn place(offset: u32) -> LogPosition {
    LogPosition { file: 0, offset }
}

#[cfg(test)]
mod tests {
    use larkspur_chain::Header;

    use super::*;
    use crate::Store;

    #[test]
    fn blocks_make_way_for_later_ones_and_cost_no_nodes() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::default()).unwrap();
        let mut unsaved = vec![Bytes::from([7; 532])];
        for number in 0..50 {
            let pivot = SignedHeader::sign(Header { number, ..Header::default() }, &[]);
            let blocks = vec![SavedBlock { signed: pivot.clone(), block: vec![1; 400_000].into() }];
            let nodes = std::mem::take(&mut unsaved);
            store.reader().save_proofs(&Proofs { pivot, earlier: Vec::new(), blocks, nodes });
        }
        let saved = store.saved_proofs().unwrap();
        assert_eq!((saved.pivot.header.number, saved.nodes.len()), (49, 1));
        assert!((20..=40).contains(&saved.blocks.len()));
    }
}

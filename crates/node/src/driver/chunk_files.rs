//! Saves the verified chunks of blocks that take long to arrive, so that a restart does not fetch them again.
//!
//! Each such block has a file, to which its new chunks are appended as `Chunks` messages. The engine verifies them
//! again, so a file needs no checksum, and one that is torn, damaged or missing costs only the fetching.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use alloy_primitives::Bytes;
use alloy_rlp::Decodable;
use larkspur_chain::ChunkList;
use larkspur_store::{FileSystem, OsFileSystem};
use larkspur_sync::TICK;
use larkspur_wire::{ChunkSet, Chunks, Encoding, Raw, Response};

use super::shared::Shared;
use crate::datadir::sync_name;

/// Follows the block's number in the name of its file.
const SUFFIX: &str = ".larkspur-chunks";

/// A block is saved in the second round that sees it, which leaves one round for the disk.
const ROUNDS_IN_CHECKPOINT_INTERVAL: u32 = 3;

/// A file outlasts its chunks by this many rounds, in which the whole block becomes durable.
const SPARE_ROUNDS: u32 = 2 * ROUNDS_IN_CHECKPOINT_INTERVAL;

/// The files of one data folder, by block number.
pub(super) struct ChunkFiles {
    dir: PathBuf,
    files: BTreeMap<u64, ChunkFile>,
}

/// What one of them has.
#[derive(Default)]
struct ChunkFile {
    list: Option<ChunkList>,
    indices: ChunkSet,
    bytes: u64,
    unused_rounds: u32,
}

impl ChunkFiles {
    /// Reads the files in `dir`, and gives the chunks of each to `restore`.
    pub(super) fn open(dir: &Path, mut restore: impl FnMut(Chunks)) -> Self {
        let names = OsFileSystem.list(dir).unwrap_or_default();
        let mut files = BTreeMap::new();
        for number in names.iter().filter_map(|name| name.strip_suffix(SUFFIX)?.parse().ok()) {
            let (file, chunks) = ChunkFile::read(&path_of(dir, number));
            restore(Chunks { number, indices: file.indices, chunks, list: file.list.clone() });
            files.insert(number, file);
        }
        Self { dir: dir.to_owned(), files }
    }

    /// Keeps the files up to date until the node stops.
    pub(super) fn save_periodically(mut self, shared: &Shared, checkpoint_interval: Duration) {
        loop {
            thread::park_timeout(TICK.max(checkpoint_interval / ROUNDS_IN_CHECKPOINT_INTERVAL));
            let is_last = shared.is_stopping();
            // A store that is short of room needs all that there is.
            let has_disk = shared.store.failure().is_none();
            if has_disk {
                shared.chain.unfinished_blocks().into_iter().for_each(|it| self.save(it, is_last));
            }
            self.remove_unused(|number| has_disk && shared.chain.has_restored_chunks(number));
            if is_last {
                return;
            }
        }
    }

    /// Most blocks are whole by the next round, and are never written.
    fn save(&mut self, block: Chunks, is_last_round: bool) {
        let is_due = is_last_round || self.files.contains_key(&block.number);
        let file = self.files.entry(block.number).or_default();
        file.unused_rounds = 0;
        if is_due {
            // The next round tries again.
            file.append(&path_of(&self.dir, block.number), block).ok();
        }
    }

    fn remove_unused(&mut self, is_awaited: impl Fn(u64) -> bool) {
        let is_unused = |number: &u64, file: &mut ChunkFile| {
            file.unused_rounds = if is_awaited(*number) { 0 } else { file.unused_rounds + 1 };
            file.unused_rounds > SPARE_ROUNDS
        };
        for (number, _) in self.files.extract_if(.., is_unused) {
            fs::remove_file(path_of(&self.dir, number)).ok();
        }
    }
}

impl ChunkFile {
    /// The file as far as its messages are whole, and its chunks in their order.
    fn read(path: &Path) -> (Self, Vec<Bytes>) {
        let contents = fs::read(path).unwrap_or_default();
        let mut rest = &contents[..];
        let mut file = Self::default();
        let mut chunks = BTreeMap::new();
        while let Some(message) = decode(&mut rest) {
            chunks.extend(message.indices.iter().zip(message.chunks));
            file.list = file.list.or(message.list);
            file.bytes = (contents.len() - rest.len()) as u64;
        }
        file.indices = chunks.keys().copied().collect();
        (file, chunks.into_values().collect())
    }

    /// Adds the chunks of `block` that it lacks. It starts anew if it is of another block with that number.
    fn append(&mut self, path: &Path, block: Chunks) -> io::Result<()> {
        if self.list != block.list {
            *self = Self::default();
        }
        let new = block.indices.iter().zip(block.chunks);
        let new = new.filter(|(index, _)| self.indices.iter().all(|saved| saved != *index));
        let message = Chunks {
            number: block.number,
            indices: block.indices - self.indices,
            chunks: new.map(|(_, chunk)| chunk).collect(),
            list: block.list.clone().filter(|_| self.list.is_none()),
        };
        if message.chunks.is_empty() {
            return Ok(());
        }
        let record = alloy_rlp::encode(raw(message).payload);
        let file = File::options().write(true).create(true).truncate(self.bytes == 0).open(path)?;
        file.write_all_at(&record, self.bytes)?;
        file.sync_data()?;
        if self.bytes == 0 {
            sync_name(path)?;
        }
        self.list = block.list;
        self.indices = self.indices | block.indices;
        self.bytes += record.len() as u64;
        Ok(())
    }
}

fn path_of(dir: &Path, number: u64) -> PathBuf {
    dir.join(format!("{number}{SUFFIX}"))
}

fn raw(message: Chunks) -> Raw {
    Response::Chunks(message).encode(0, Encoding::Packed)
}

fn decode(rest: &mut &[u8]) -> Option<Chunks> {
    let payload = Bytes::decode(rest).ok()?;
    match Response::decode(&Raw { payload, ..raw(Chunks::default()) }) {
        Ok(Response::Chunks(message)) => Some(message),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first `count` chunks of a block that is all `byte`.
    fn chunks(byte: u8, count: usize) -> Chunks {
        Chunks {
            number: 5,
            indices: (0..count).collect(),
            chunks: vec![vec![byte; 2048].into(); count],
            list: Some(ChunkList::of(&[byte; 40_000], Vec::new())),
        }
    }

    fn open(dir: &Path) -> (ChunkFiles, Vec<Chunks>) {
        let mut restored = Vec::new();
        (ChunkFiles::open(dir, |chunks| restored.push(chunks)), restored)
    }

    #[test]
    fn a_torn_append_costs_only_itself_and_another_block_replaces_the_file() {
        let temp = tempfile::tempdir().unwrap();
        let dir = temp.path();
        open(dir).0.save(chunks(1, 2), true);
        open(dir).0.save(chunks(1, 6), true);
        File::options().write(true).open(path_of(dir, 5)).unwrap().set_len(9000).unwrap();
        assert_eq!(open(dir).1, [chunks(1, 2)]);
        for block in [chunks(1, 3), chunks(2, 1)] {
            open(dir).0.save(block.clone(), true);
            assert_eq!(open(dir).1, [block]);
        }
    }

    #[test]
    fn only_a_slow_block_gets_a_file_and_that_goes_once_nothing_needs_it() {
        let temp = tempfile::tempdir().unwrap();
        let path = path_of(temp.path(), 5);
        let (mut files, _) = open(temp.path());
        files.save(chunks(1, 2), false);
        assert!(!path.exists());
        files.save(chunks(1, 3), false);
        for is_awaited in [true, false] {
            (0..=SPARE_ROUNDS).for_each(|_| files.remove_unused(|_| is_awaited));
            assert_eq!(path.exists(), is_awaited);
        }
    }
}

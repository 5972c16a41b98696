//! The layout of the store's files, written a second time and sharing no code with the store.
//!
//! Tests use it to tell what the bytes that they harm held. Tests and fuzzers also use it to forge
//! files whose checksums are all valid.

use std::ops::Range;
use std::path::Path;

use alloy_primitives::{B256, keccak256};
use larkspur_trie::Tree;
use twox_hash::XxHash3_64;

use crate::SimFs;

const HEADER_BYTES: usize = 48;
const FRAME_BYTES: usize = 16;

/// The mark has no records, and its header so many times.
const MARK_COPIES: usize = 4;

/// A file of either log, the snapshot or the mark.
#[derive(Clone, Debug)]
pub struct StoreFile {
    /// The magic, the format, the salt, the network and the position.
    pub header: [u64; 5],
    /// Its records, in order.
    pub records: Vec<Record>,
}

/// One record.
#[derive(Clone, Debug)]
pub struct Record {
    /// Where in its file it was found, with its frame.
    pub at: Range<usize>,
    /// The byte for its kind, and its body.
    pub payload: Vec<u8>,
}

/// The data that a record is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holds {
    /// The leaves under a path: all of them, the changes to them, or that there are none.
    Leaves(Tree, larkspur_trie::Path),
    /// The code with this hash.
    Code(B256),
    /// The state of the store after a write.
    Commit,
    /// A part of the index, or a list of the live records.
    Locations,
}

impl StoreFile {
    /// Reads a file that is intact.
    pub fn read(disk: &SimFs, path: &Path) -> Self {
        let (bytes, mut records, mut start) = (disk.read(path), Vec::new(), HEADER_BYTES);
        // The block log ends in zeros.
        while let Some(len) = bytes[start..].first_chunk().filter(|_| !is_mark(path))
            && !(SimFs::is_block_log(path) && *len == [0; 4])
        {
            let at = start..start + u32::from_le_bytes(*len) as usize;
            start = at.end;
            records.push(Record { payload: bytes[at.start + FRAME_BYTES..at.end].to_vec(), at });
        }
        let words = bytes.as_chunks().0;
        Self { header: std::array::from_fn(|word| u64::from_le_bytes(words[word])), records }
    }

    /// The records of a file that may be torn or damaged, up to the first length that is wrong.
    /// Those that fail their checksum are left out.
    pub fn sound_records(disk: &SimFs, path: &Path) -> Vec<Record> {
        let (bytes, mut records, mut start) = (disk.read(path), Vec::new(), HEADER_BYTES);
        let Some(salt) = bytes.as_chunks().0.get(2).copied() else { return records };
        while let Some(len) = bytes.get(start..).and_then(|rest| rest.first_chunk()) {
            let at = start..start + u32::from_le_bytes(*len) as usize;
            let Some(payload) = bytes.get(at.start + FRAME_BYTES..at.end) else { break };
            start = at.end;
            let frame = frame(u64::from_le_bytes(salt), path, at.start, payload);
            if bytes[at.clone()].starts_with(&frame) {
                records.push(Record { payload: payload.to_vec(), at });
            }
        }
        records
    }

    /// Puts it at `path`, with valid checksums.
    pub fn write(&self, disk: &SimFs, path: &Path) {
        let mut bytes = self.header.map(u64::to_le_bytes).concat();
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        if is_mark(path) {
            bytes = bytes.repeat(MARK_COPIES);
        }
        for Record { payload, .. } in &self.records {
            bytes.extend(frame(self.header[2], path, bytes.len(), payload));
            bytes.extend(payload);
        }
        disk.replace(path, Some(bytes));
    }
}

fn is_mark(path: &Path) -> bool {
    path.ends_with("mark")
}

/// What comes before `payload` in a record at `offset` of the file at `path`.
fn frame(salt: u64, path: &Path, offset: usize, payload: &[u8]) -> Vec<u8> {
    let name = if SimFs::is_block_log(path) { path.extension() } else { path.file_stem() };
    let number: u64 = name.and_then(|it| it.to_str()?.parse().ok()).unwrap_or(0);
    let len = ((FRAME_BYTES + payload.len()) as u32).to_le_bytes();
    let check = XxHash3_64::oneshot_with_seed(salt ^ (number << 32 | offset as u64), &len);
    let checksum = XxHash3_64::oneshot(payload) ^ check;
    [&len[..], &(check as u32).to_le_bytes(), &checksum.to_le_bytes()].concat()
}

impl Record {
    /// The kind of a page. Formats 10 to 12 had 1.
    pub const PAGE: u8 = 48;
    /// The kind of a delta. Formats 10 to 12 had 2.
    pub const DELTA: u8 = 49;

    /// Where in its payload the holes are that a page or a delta names, in four bytes each. Its heading follows.
    pub fn holes(&self) -> Range<usize> {
        match self.payload[..] {
            [1 | 2 | Self::PAGE | Self::DELTA, 1, len @ ..128, ..] => 3..3 + usize::from(len),
            [1 | 2 | Self::PAGE | Self::DELTA, 1, low, high, ..] => {
                4..4 + usize::from(low - 128) + 128 * usize::from(high)
            }
            _ => 1..1,
        }
    }

    /// What it is about.
    pub fn holds(&self) -> Holds {
        match &self.payload[..] {
            [1..=3 | Self::PAGE | Self::DELTA, ..] => {
                let heading = &self.payload[self.holes().end..];
                let (owner, path) = heading[1..].split_at(heading[0].into());
                let tree = B256::try_from(owner).map_or(Tree::Accounts, Tree::Storage);
                let depth = usize::from(path[0]);
                let key = B256::right_padding_from(&path[1..][..depth.div_ceil(2)]);
                Holds::Leaves(tree, larkspur_trie::Path::new(&key, depth))
            }
            [4, small @ ..] if small.len() < 512 => Holds::Code(keccak256(small)),
            [4, rest @ ..] => Holds::Code(B256::from_slice(&rest[..32])),
            [5, ..] => Holds::Commit,
            _ => Holds::Locations,
        }
    }
}

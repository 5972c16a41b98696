//! The layout of the store's files, written a second time and sharing no code with the store.
//!
//! Tests use it to tell what the bytes that they harm held. Tests and fuzzers also use it to forge
//! files whose checksums are all valid.

use std::ops::Range;
use std::path::Path;

use alloy_primitives::B256;
use larkspur_trie::Tree;
use twox_hash::XxHash3_64;

use crate::SimFs;

const HEADER_BYTES: usize = 48;
const FRAME_BYTES: usize = 16;

/// A file of the log, the snapshot or the mark.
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
    /// A part of the index.
    Locations,
}

impl StoreFile {
    /// Reads a file that is intact.
    pub fn read(disk: &SimFs, path: &Path) -> Self {
        let (bytes, mut records, mut start) = (disk.read(path), Vec::new(), HEADER_BYTES);
        while let Some(len) = bytes[start..].first_chunk() {
            let at = start..start + u32::from_le_bytes(*len) as usize;
            start = at.end;
            records.push(Record { payload: bytes[at.start + FRAME_BYTES..at.end].to_vec(), at });
        }
        let words = bytes.as_chunks().0;
        Self { header: std::array::from_fn(|word| u64::from_le_bytes(words[word])), records }
    }

    /// Puts it at `path`, with valid checksums.
    pub fn write(&self, disk: &SimFs, path: &Path) {
        let number: u64 = path.file_stem().and_then(|it| it.to_str()?.parse().ok()).unwrap_or(0);
        let mut bytes = self.header.map(u64::to_le_bytes).concat();
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        for Record { payload, .. } in &self.records {
            let seed = self.header[2] ^ (number << 32 | bytes.len() as u64);
            let len = ((FRAME_BYTES + payload.len()) as u32).to_le_bytes();
            bytes.extend(len);
            let check = XxHash3_64::oneshot_with_seed(seed, &len);
            bytes.extend((check as u32).to_le_bytes());
            bytes.extend((XxHash3_64::oneshot(payload) ^ check).to_le_bytes());
            bytes.extend(payload);
        }
        disk.replace(path, Some(bytes));
    }
}

impl Record {
    /// What it is about.
    pub fn holds(&self) -> Holds {
        match &self.payload[..] {
            [1..=3, owner_len, rest @ ..] => {
                let (owner, path) = rest.split_at((*owner_len).into());
                let tree = B256::try_from(owner).map_or(Tree::Accounts, Tree::Storage);
                let depth = usize::from(path[0]);
                let key = B256::right_padding_from(&path[1..][..depth.div_ceil(2)]);
                Holds::Leaves(tree, larkspur_trie::Path::new(&key, depth))
            }
            [4, rest @ ..] => Holds::Code(B256::from_slice(&rest[..32])),
            [5, ..] => Holds::Commit,
            _ => Holds::Locations,
        }
    }
}

//! The parts of lark/2's messages about the chunks of a block.

use std::ops::{BitAnd, BitOr, Sub};

use alloy_primitives::{B256, Bytes};
use alloy_rlp::{Encodable, RlpDecodable, RlpDecodableWrapper, RlpEncodable, RlpEncodableWrapper};
use larkspur_chain::{ChunkList, Chunking, MAX_CHUNKS, MAX_VALIDATORS};

use crate::reader::Reader;
use crate::{Malformed, Response};

/// The most blocks that one `HaveChunks` is about.
pub const MAX_CHUNKED_BLOCKS: usize = 32;

/// Some of the chunks of one block, by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, RlpEncodableWrapper, RlpDecodableWrapper)]
pub struct ChunkSet(u128);

impl ChunkSet {
    /// No chunks.
    pub const NONE: Self = Self(0);

    /// All chunks of a block that is cut so.
    pub fn all(chunking: Chunking) -> Self {
        Self(u128::MAX.unbounded_shr((MAX_CHUNKS - chunking.count()) as u32))
    }

    /// What the `blocks` of a `HaveChunks` say of block `number`.
    pub fn of_block(number: u64, blocks: &[(u64, Self)]) -> Self {
        blocks.iter().find(|it| it.0 == number).map_or(Self::NONE, |it| it.1)
    }

    /// Whether it has none.
    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    /// How many it has.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Its indices, ascending.
    pub fn iter(self) -> impl Iterator<Item = usize> {
        let rests = std::iter::successors(Some(self.0), |rest| Some(rest & rest.checked_sub(1)?));
        rests.take(self.len()).map(|rest| rest.trailing_zeros() as usize)
    }
}

/// Indices that no block has are left out.
impl FromIterator<usize> for ChunkSet {
    fn from_iter<I: IntoIterator<Item = usize>>(indices: I) -> Self {
        let possible = indices.into_iter().filter(|index| *index < MAX_CHUNKS);
        Self(possible.fold(0, |bits, index| bits | 1 << index))
    }
}

impl BitOr for ChunkSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for ChunkSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for ChunkSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

/// What a `GetChunks` asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub struct WantedChunks {
    /// The number of the block.
    pub number: u64,
    /// Its hash, since the validators may have signed two headers for that number.
    pub block_hash: B256,
    /// Which chunks.
    pub indices: ChunkSet,
    /// Whether the block's signed list of chunks is wanted too.
    pub with_list: bool,
}

impl WantedChunks {
    /// The answer in about `bytes`, from a server that has the chunks which `chunk_at` gives, and perhaps a `list`.
    pub fn answer(
        &self,
        bytes: u64,
        chunk_at: impl Fn(usize) -> Option<Bytes>,
        list: impl FnOnce() -> Option<ChunkList>,
    ) -> Response {
        let available = self.indices.iter().filter_map(|index| Some((index, chunk_at(index)?)));
        let mut taken = 0;
        let fitting = available.take_while(|(_, chunk)| {
            let has_room = taken < bytes.max(1);
            taken += chunk.len() as u64;
            has_room
        });
        let (indices, chunks): (Vec<_>, Vec<_>) = fitting.unzip();
        if chunks.is_empty() {
            return Response::Chunks(Chunks::default());
        }
        let list = if self.with_list { list() } else { None };
        let indices = indices.into_iter().collect();
        Response::Chunks(Chunks { number: self.number, indices, chunks, list })
    }

    /// The same from a server that has the whole encoded `block`.
    pub fn answer_from(
        &self,
        bytes: u64,
        block: &Bytes,
        list: impl FnOnce() -> Option<ChunkList>,
    ) -> Response {
        let chunk_at = |index| {
            let range = Chunking::new(block.len()).range(index);
            (!range.is_empty()).then(|| block.slice(range))
        };
        self.answer(bytes, chunk_at, list)
    }
}

/// Those of the chunks asked for that a peer has, as far as they fit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chunks {
    /// The number of their block.
    pub number: u64,
    /// Which they are.
    pub indices: ChunkSet,
    /// One for each index, ascending.
    pub chunks: Vec<Bytes>,
    /// The block's list, if it was asked for and the peer has one.
    pub list: Option<ChunkList>,
}

impl Chunks {
    /// The size of the chunks and the list.
    pub fn bytes(&self) -> usize {
        let list_bytes = self.list.as_ref().map_or(0, Encodable::length);
        self.chunks.iter().map(|chunk| chunk.len()).sum::<usize>() + list_bytes
    }

    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        self.number.encode(out);
        self.indices.encode(out);
        self.chunks.encode(out);
        if let Some(list) = &self.list {
            list.encode(out);
        }
    }

    pub(crate) fn read(fields: &mut Reader, payload: &Bytes) -> Result<Self, Malformed> {
        let (number, indices): (u64, ChunkSet) = (fields.item()?, fields.item()?);
        let chunks =
            fields.list()?.all(MAX_CHUNKS, |list| Ok(payload.slice_ref(list.string()?)))?;
        if chunks.len() != indices.len() {
            return Err(Malformed);
        }
        let read_list = |fields: &mut Reader| {
            let mut parts = fields.list()?;
            let hashes = parts.list()?.all(MAX_CHUNKS, Reader::item)?;
            let signatures = parts.list()?.all(MAX_VALIDATORS, Reader::item)?;
            parts.finish(ChunkList { hashes, signatures })
        };
        Ok(Self { number, indices, chunks, list: fields.take(1, read_list)?.pop() })
    }
}

//! The messages of lark/1 that nobody asks for and nobody answers.

use std::ops::RangeInclusive;

use alloy_rlp::Encodable;
use larkspur_chain::SignedHeader;
use larkspur_chain::rlp::put_list;

use crate::raw::Code;
use crate::reader::Reader;
use crate::{ChunkSet, Have, MAX_CHUNKED_BLOCKS, Malformed, Raw};

/// The most headers in one message. It bounds the signature checks that one message can cause.
pub const MAX_HEADERS: usize = 16;

/// What a node tells its peers unasked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Gossip {
    /// The first message of each side.
    Status {
        /// The id of the sender's network.
        network: u64,
    },
    /// Recent headers, [`MAX_HEADERS`] at most.
    Headers(Vec<SignedHeader>),
    /// What the sender can serve, by header number. It replaces the one before.
    Holding {
        /// The roots at which it is complete.
        roots: Option<RangeInclusive<u64>>,
        /// The blocks that it has.
        blocks: Option<RangeInclusive<u64>>,
        /// About how large its state is. A joiner uses this only to estimate its time left.
        state_bytes: Option<u64>,
    },
    /// The chunks that the sender has of blocks which its `Holding` does not name, by block number. It replaces
    /// the one before. Even an empty one says that the sender answers `GetChunks`. Only lark/2 carries it.
    HaveChunks(Vec<(u64, ChunkSet)>),
    /// The pieces of the state that the sender can pass on. Only lark/2 carries it.
    Have(Have),
    /// The sender's clock, once for each connection. It only helps to say why no root is fresh. Only lark/2 carries it.
    Clock {
        /// Its Unix time.
        unix_ms: u64,
    },
    /// The numbers of the roots that the sender has whole and checked, and serves only by hash. It replaces the one
    /// before. Even without any it says that the sender answers by hash, and `GetOutlines`. Only lark/2 carries it.
    Stored(Option<RangeInclusive<u64>>),
    /// Whether the sender wants the values of its ranges compressed from now on. Only lark/3 carries it.
    Compress(bool),
}

impl Gossip {
    /// What tells a new peer that we answer `GetChunks`.
    pub const NO_CHUNKS: Self = Self::HaveChunks(Vec::new());

    /// Encodes it for lark/1.
    pub fn encode(&self) -> Raw {
        match self {
            Self::Status { network } => Raw::build(Code::Status, 0, |out| network.encode(out)),
            Self::Headers(headers) => Raw::build(Code::Headers, 0, |out| {
                headers.iter().for_each(|header| header.encode(out));
            }),
            Self::Holding { roots, blocks, state_bytes } => Raw::build(Code::Holding, 0, |out| {
                put_numbers(roots.as_ref(), out);
                put_numbers(blocks.as_ref(), out);
                if let Some(bytes) = state_bytes {
                    bytes.encode(out);
                }
            }),
            Self::Clock { unix_ms } => Raw::build(Code::Clock, 0, |out| unix_ms.encode(out)),
            Self::Stored(roots) => {
                Raw::build(Code::Stored, 0, |out| put_numbers(roots.as_ref(), out))
            }
            Self::Compress(wants) => Raw::build(Code::Compress, 0, |out| wants.encode(out)),
            Self::Have(have) => Raw::build(Code::Have, 0, |out| have.put(out)),
            Self::HaveChunks(blocks) => Raw::build(Code::HaveChunks, 0, |out| {
                for (number, indices) in blocks {
                    number.encode(out);
                    indices.encode(out);
                }
            }),
        }
    }

    /// The time in `raw`, if that is a [`Self::Clock`]. No other message is decoded.
    pub fn clock_in(raw: &Raw) -> Option<u64> {
        let (Code::Clock, mut fields) = raw.open().ok()? else { return None };
        fields.item().ok()
    }

    /// The wish in `raw`, if that is a [`Self::Compress`]. No other message is decoded.
    pub fn compress_in(raw: &Raw) -> Option<bool> {
        let (Code::Compress, mut fields) = raw.open().ok()? else { return None };
        let wants = fields.item().ok()?;
        fields.finish(wants).ok()
    }

    /// Decodes a message of [`Class::Gossip`](crate::Class::Gossip).
    pub fn decode(raw: &Raw) -> Result<Self, Malformed> {
        let (code, mut fields) = raw.open()?;
        let gossip = match code {
            Code::Status => Self::Status { network: fields.item()? },
            Code::Headers => Self::Headers(fields.take(MAX_HEADERS, Reader::item)?),
            Code::Holding => Self::Holding {
                roots: numbers(fields.list()?)?,
                blocks: numbers(fields.list()?)?,
                state_bytes: fields.take(1, Reader::item)?.pop(),
            },
            Code::Clock => Self::Clock { unix_ms: fields.item()? },
            Code::Stored => Self::Stored(numbers(fields.list()?)?),
            Code::Compress => Self::Compress(fields.item()?),
            Code::Have => Self::Have(Have::read(&mut fields)?),
            Code::HaveChunks => Self::HaveChunks(
                fields.take(MAX_CHUNKED_BLOCKS, |it| Ok((it.item()?, it.item()?)))?,
            ),
            Code::Request(_) | Code::Response(_) | Code::Busy => return Err(Malformed),
        };
        fields.finish(gossip)
    }
}

fn put_numbers(numbers: Option<&RangeInclusive<u64>>, out: &mut Vec<u8>) {
    put_list(out, |out| {
        if let Some(numbers) = numbers.filter(|numbers| !numbers.is_empty()) {
            numbers.start().encode(out);
            numbers.end().encode(out);
        }
    });
}

fn numbers(list: Reader) -> Result<Option<RangeInclusive<u64>>, Malformed> {
    match list.all(2, Reader::item)?[..] {
        [] => Ok(None),
        [first, last] if first <= last => Ok(Some(first..=last)),
        _ => Err(Malformed),
    }
}

//! A response on its way out. A server packs the leaves of a range as it reads them, and so never has their list.

use std::borrow::Cow;

use alloy_primitives::Bytes;
use alloy_rlp::{Encodable, Header};
use larkspur_chain::rlp::put_list;
use larkspur_trie::Leaves;

use crate::packed::{PackedLeaves, pack};
use crate::raw::{Code, Subject};
use crate::response::STORAGE_ROOT_BYTES;
use crate::{Encoding, Inline, Protocol, Raw, Response};

/// The room on either side of a packed range, for the head of its frame and for the tag.
const SPARE_BYTES: usize = 16;

/// A response that has yet to be encoded for its request.
#[derive(Clone, Debug)]
pub enum Answer {
    /// Any response.
    Plain(Response),
    /// A range in [`Encoding::Packed`].
    Packed(PackedRange),
}

/// The fields of a packed range that follow its id.
#[derive(Clone, Debug)]
pub struct PackedRange {
    subject: Subject,
    /// Its unpacked size and its list of trees, encoded.
    heading: Vec<u8>,
    /// How many counts that list has, in a range of storage.
    counts: usize,
    leaves: PackedLeaves,
    proof: Vec<Bytes>,
}

/// A message in a buffer that may have room around it, so that it need not be moved to become a frame.
#[derive(Debug)]
pub struct Outgoing {
    /// See [`Raw`].
    pub protocol: Protocol,
    /// See [`Raw`].
    pub code: u8,
    /// It ends with the payload.
    pub buffer: Vec<u8>,
    /// Where that starts.
    pub start: usize,
}

impl From<Outgoing> for Raw {
    fn from(Outgoing { protocol, code, buffer, start }: Outgoing) -> Self {
        Self { protocol, code, payload: Bytes::from(buffer).slice(start..) }
    }
}

impl From<Response> for Answer {
    fn from(response: Response) -> Self {
        Self::Plain(response)
    }
}

impl Answer {
    /// See [`Response::bytes`].
    pub fn bytes(&self) -> usize {
        match self {
            Self::Plain(response) => response.bytes(),
            Self::Packed(PackedRange { leaves, proof, .. }) => {
                leaves.unpacked_bytes + proof.iter().map(|node| node.len()).sum::<usize>()
            }
        }
    }

    /// How many trees it speaks for, if it is a range of storage.
    pub fn storage_trees(&self) -> usize {
        match self {
            Self::Plain(Response::StorageRanges { counts, .. }) => counts.len(),
            Self::Plain(_) => 0,
            Self::Packed(range) => range.counts,
        }
    }

    /// See [`Response::encode`].
    pub fn encode(self, id: u64, encoding: Encoding) -> Raw {
        self.into_outgoing(id, encoding).into()
    }

    /// The same, for a connection to make its frame of.
    pub fn into_outgoing(self, id: u64, encoding: Encoding) -> Outgoing {
        match self {
            Self::Plain(response) => {
                let Raw { protocol, code, payload } = response.encode(id, encoding);
                Outgoing { protocol, code, buffer: payload.0.into(), start: 0 }
            }
            Self::Packed(range) => range.encode(id),
        }
    }

    /// How many codes, blocks or access lists it has.
    pub fn whole_items(&self) -> usize {
        match self {
            Self::Plain(Response::ByteCodes(items) | Response::AccessLists(items)) => items.len(),
            Self::Plain(Response::Blocks(blocks)) => blocks.len(),
            _ => 0,
        }
    }

    /// Drops all but the first `count` of those.
    pub fn keep_whole_items(&mut self, count: usize) {
        match self {
            Self::Plain(Response::ByteCodes(items) | Response::AccessLists(items)) => {
                items.truncate(count)
            }
            Self::Plain(Response::Blocks(blocks)) => blocks.truncate(count),
            _ => {}
        }
    }

    /// The same answer, packed if it is a range.
    pub fn packed(self) -> Self {
        match &self {
            Self::Plain(response) => PackedRange::of(response).map_or(self, Self::Packed),
            Self::Packed(_) => self,
        }
    }

    /// The same, with the slots' values compressed if they shrink. It is only for a peer that has
    /// [asked for that](crate::Gossip::Compress).
    pub fn compressed(self) -> Self {
        let mut answer = self.packed();
        if let Self::Packed(range) = &mut answer {
            range.leaves.compress_values();
        }
        answer
    }

    /// Whether it is a range whose values are compressed.
    pub fn is_compressed(&self) -> bool {
        matches!(self, Self::Packed(range) if range.leaves.has_compressed_values())
    }

    /// What its receiver will decode. For a packed range that is as much work as packing it was.
    pub fn response(&self) -> Cow<'_, Response> {
        match self {
            Self::Plain(response) => Cow::Borrowed(response),
            Self::Packed(range) => Cow::Owned(range.unpack()),
        }
    }

    /// The same, without a copy.
    pub fn into_response(self) -> Response {
        match self {
            Self::Plain(response) => response,
            Self::Packed(range) => range.unpack(),
        }
    }
}

impl PackedRange {
    /// See [`Response::AccountRange`]. The leaves must be well formed, with a run for each of `inline`.
    pub fn accounts(leaves: PackedLeaves, inline: &[Inline], proof: Vec<Bytes>) -> Self {
        let mut heading = Vec::new();
        (leaves.unpacked_bytes + inline.len() * STORAGE_ROOT_BYTES).encode(&mut heading);
        put_list(&mut heading, |out| {
            let mut next = 0;
            for tree in inline {
                tree.account.wrapping_sub(next).encode(out);
                tree.slots.encode(out);
                next = tree.account.wrapping_add(1);
            }
        });
        Self { subject: Subject::Accounts(Encoding::Packed), heading, counts: 0, leaves, proof }
    }

    /// See [`Response::StorageRanges`]. The leaves must be well formed, with a run for each of `counts`.
    pub fn storage(leaves: PackedLeaves, counts: &[u32], proof: Vec<Bytes>) -> Self {
        let mut heading = Vec::new();
        leaves.unpacked_bytes.encode(&mut heading);
        put_list(&mut heading, |out| counts.iter().for_each(|count| count.encode(out)));
        let subject = Subject::Storage(Encoding::Packed);
        Self { subject, heading, counts: counts.len(), leaves, proof }
    }

    /// Packs `response`, if it is a range. Nothing about it need be well formed.
    pub(crate) fn of(response: &Response) -> Option<Self> {
        match response {
            Response::AccountRange { accounts, inline, slots, proof } => {
                let leaves = pack(accounts, slots, inline.iter().map(|tree| tree.slots));
                Some(Self::accounts(leaves, inline, proof.clone()))
            }
            Response::StorageRanges { slots, counts, proof } => {
                let leaves = pack(&Leaves::default(), slots, counts.iter().copied());
                Some(Self::storage(leaves, counts, proof.clone()))
            }
            _ => None,
        }
    }

    pub(crate) fn encode(self, id: u64) -> Outgoing {
        let proof = alloy_rlp::encode(&self.proof);
        let payload_length = id.length() + self.heading.len() + self.leaves.length() + proof.len();
        let mut before = Vec::new();
        Header { list: true, payload_length }.encode(&mut before);
        id.encode(&mut before);
        before.extend_from_slice(&self.heading);
        let (buffer, start) = self.leaves.between(&before, &proof, SPARE_BYTES);
        let Raw { protocol, code, .. } = Raw::build(Code::Response(self.subject), 0, |_| {});
        Outgoing { protocol, code, buffer, start }
    }

    fn unpack(&self) -> Response {
        Response::decode(&self.clone().encode(0).into())
            .expect("its leaves are well formed, and its counts add up")
    }
}

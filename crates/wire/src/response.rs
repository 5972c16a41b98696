//! What one node answers another.
//!
//! In a decoded response the counts and indexes add up. Nothing else about it can be relied on:
//! not the order of its keys, the form of its values, or that it fits its request.

use alloy_primitives::Bytes;
use alloy_rlp::{EMPTY_STRING_CODE, Encodable};
use larkspur_chain::rlp::put_list;
use larkspur_chain::{
    Header, MAX_BLOCK_BYTES, PACKED_HEADER_BYTES, SignedHeader, TrustedHeader, pack_headers,
    unpack_headers,
};
use larkspur_trie::{Kind, Leaves, NodeName, Tree};

use crate::leaves::{put_pairs, read_pairs, runs};
use crate::raw::{Code, Subject};
use crate::reader::Reader;
use crate::request::{MAX_ACCESS_LISTS, MAX_SOFT_BYTES};
use crate::{
    Chunks, Encoding, LARGE_ITEM_BYTES, MAX_ANCESTORS, MAX_ITEMS, Malformed, PackedRange, Raw,
    Request, codes, packed,
};
use crate::{Credentials, Tip};

/// The most nodes in a proof: the root, and one for each nibble of the two keys at its edges.
const MAX_PROOF_NODES: usize = 1 + 2 * 64;

/// The most that either encoding adds to a leaf's key and value: snap/1's five header bytes.
const LEAF_OVERHEAD: usize = 5;

/// What an account grows by when its storage root is put back: the hash, and a longer RLP header.
pub(crate) const STORAGE_ROOT_BYTES: usize = 33;

/// Room for a message's id and outer headers, and for those of one item in a list.
const HEADER_ROOM: usize = 32;

/// The most handovers in one answer. It bounds the signature checks that one answer can cause.
const MAX_HANDOVERS: usize = 64;

/// An answer. One with nothing in it is a refusal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// A range of accounts.
    AccountRange {
        /// The accounts.
        accounts: Leaves,
        /// Which of them bring their whole storage along. Only [`Encoding::Packed`] has these.
        inline: Vec<Inline>,
        /// That storage, one tree after another.
        slots: Leaves,
        /// The nodes on the paths to the span's first key and to the last account.
        proof: Vec<Bytes>,
    },
    /// Storage trees, of which only the last can be partial.
    StorageRanges {
        /// The slots, one tree after another.
        slots: Leaves,
        /// How many slots each tree has here.
        counts: Vec<u32>,
        /// The proof of the last tree, unless it is whole.
        proof: Vec<Bytes>,
    },
    /// Code in the order asked for, without any that the sender lacks.
    ByteCodes(Vec<Bytes>),
    /// Trie nodes in the order asked for. An empty one says that its path leads to no node.
    TrieNodes(Vec<Bytes>),
    /// One encoded [`Diff`](larkspur_trie::Diff) for each sketch, in the order asked for. An empty
    /// one says that the sketch is malformed, or that its path leads to no node.
    TrieDiffs(Vec<Bytes>),
    /// Consecutive headers, each with its encoded block. The last may come without, if its block is
    /// [large](LARGE_ITEM_BYTES) and the request had no room for it: the header says how large.
    Blocks(Vec<(SignedHeader, Bytes)>),
    /// Chunks of one block.
    Chunks(Chunks),
    /// The handovers of consecutive epochs.
    Handovers(Vec<SignedHeader>),
    /// Consecutive headers, oldest first. The last is that of the block that was asked for.
    Ancestors(Vec<Header>),
    /// Where the sender's chain ends, its credentials once its store has been open, and its header with the number that was asked about, if it has one.
    Tip(Tip, Option<Credentials>, Option<Box<SignedHeader>>),
    /// Encoded access lists in the order asked for. No bytes say that the sender lacks that one.
    AccessLists(Vec<Bytes>),
}

/// A storage tree that travels with its account. That account is sent with an empty storage root,
/// and the receiver computes the real one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inline {
    /// The account's index in the reply. These ascend.
    pub account: u32,
    /// How many slots the tree has; at least one.
    pub slots: u32,
}

impl Response {
    /// The answer that says "I do not have this".
    pub fn refusal(request: &Request) -> Self {
        let slots = Leaves::default();
        let proof = Vec::new();
        match request {
            Request::GetAccountRange { .. }
            | Request::GetPiece { node: NodeName { tree: Tree::Accounts, .. }, .. } => {
                Self::AccountRange { accounts: Leaves::default(), inline: Vec::new(), slots, proof }
            }
            Request::GetStorageRanges { .. }
            | Request::GetPiece { .. }
            | Request::GetTrees { .. } => Self::StorageRanges { slots, counts: Vec::new(), proof },
            Request::GetByteCodes { .. } => Self::ByteCodes(Vec::new()),
            Request::GetTrieNodes { .. }
            | Request::GetNodes { .. }
            | Request::GetOutlines { .. } => Self::TrieNodes(Vec::new()),
            Request::GetTrieDiffs { .. } | Request::GetNamedDiffs { .. } => {
                Self::TrieDiffs(Vec::new())
            }
            Request::GetBlocks { .. } => Self::Blocks(Vec::new()),
            Request::GetChunks { .. } => Self::Chunks(Chunks::default()),
            Request::GetHandovers { .. } => Self::Handovers(Vec::new()),
            Request::GetAncestors { .. } => Self::Ancestors(Vec::new()),
            Request::GetTip { .. } => Self::Tip(Tip::Unknown, None, None),
            Request::GetAccessLists { .. } => Self::AccessLists(Vec::new()),
        }
    }

    /// The answer to a request for `count` blocks in about `bytes`, given the consecutive blocks
    /// that the server has from the first one wanted. It always fits one message.
    pub fn blocks(
        available: impl Iterator<Item = (SignedHeader, Bytes)>,
        count: u32,
        bytes: u64,
    ) -> Self {
        let mut blocks = Vec::new();
        let mut taken = 0;
        for (header, block) in available.take(MAX_ITEMS.min(count as usize)) {
            if taken as u64 > bytes.min(MAX_SOFT_BYTES) || taken + block.len() > MAX_BLOCK_BYTES {
                break;
            }
            if block.len() as u64 > bytes.max(LARGE_ITEM_BYTES as u64) {
                blocks.push((header, Bytes::new()));
                break;
            }
            taken += header.length() + block.len();
            blocks.push((header, block));
        }
        Self::Blocks(blocks)
    }

    /// The answer to a request for access lists in about `bytes`, given what the server has for each
    /// hash. It always fits one message.
    pub fn access_lists(available: impl Iterator<Item = Bytes>, bytes: u64) -> Self {
        let mut taken = 0;
        let fitting = available.take_while(|list| {
            let has_room = taken as u64 <= bytes.min(MAX_SOFT_BYTES);
            taken += list.len();
            has_room && taken <= MAX_BLOCK_BYTES
        });
        Self::AccessLists(fitting.collect())
    }

    /// The answer to a request for handovers in about `bytes`, given those that the server has from
    /// the first one wanted.
    pub fn handovers<'a>(available: impl Iterator<Item = &'a TrustedHeader>, bytes: u64) -> Self {
        let mut room = Some(bytes);
        let fitting = available.take(MAX_HANDOVERS).map_while(|handover| {
            room = room?.checked_sub(handover.signed().length() as u64);
            Some(handover.signed().clone())
        });
        Self::Handovers(fitting.collect())
    }

    /// Whether it has nothing in it.
    pub fn is_refusal(&self) -> bool {
        match self {
            Self::AccountRange { accounts, proof, .. } => accounts.is_empty() && proof.is_empty(),
            Self::StorageRanges { counts, proof, .. } => counts.is_empty() && proof.is_empty(),
            Self::ByteCodes(blobs) | Self::TrieNodes(blobs) | Self::TrieDiffs(blobs) => {
                blobs.is_empty()
            }
            Self::Blocks(blocks) => blocks.is_empty(),
            Self::Chunks(chunks) => chunks.indices.is_empty(),
            Self::Handovers(handovers) => handovers.is_empty(),
            Self::Ancestors(headers) => headers.is_empty(),
            Self::Tip(tip, _, header) => *tip == Tip::Unknown && header.is_none(),
            Self::AccessLists(lists) => lists.iter().all(|list| list.is_empty()),
        }
    }

    /// The size of its keys, values, nodes, code and blocks, whatever the encoding.
    pub fn bytes(&self) -> usize {
        let sum = |blobs: &[Bytes]| blobs.iter().map(|blob| blob.len()).sum::<usize>();
        match self {
            Self::AccountRange { accounts, slots, proof, .. } => {
                accounts.bytes() + slots.bytes() + sum(proof)
            }
            Self::StorageRanges { slots, proof, .. } => slots.bytes() + sum(proof),
            Self::ByteCodes(blobs)
            | Self::TrieNodes(blobs)
            | Self::TrieDiffs(blobs)
            | Self::AccessLists(blobs) => sum(blobs),
            Self::Chunks(chunks) => chunks.bytes(),
            Self::Handovers(handovers) => handovers.iter().map(Encodable::length).sum(),
            Self::Ancestors(headers) => headers.len() * PACKED_HEADER_BYTES,
            Self::Tip(.., header) => header.as_ref().map_or(0, Encodable::length),
            Self::Blocks(blocks) => {
                blocks.iter().map(|(header, block)| header.length() + block.len()).sum()
            }
        }
    }

    /// Encodes it as the answer to request `id`, which came in `encoding`.
    pub fn encode(&self, id: u64, encoding: Encoding) -> Raw {
        if encoding == Encoding::Packed
            && let Some(range) = PackedRange::of(self)
        {
            return range.encode(id).into();
        }
        let (subject, leaves, items) = match self {
            Self::AccountRange { accounts, slots, proof, .. } => {
                (Subject::Accounts(encoding), accounts.len() + slots.len(), proof.len())
            }
            Self::StorageRanges { slots, counts, proof } => {
                (Subject::Storage(encoding), slots.len() + counts.len(), proof.len())
            }
            Self::ByteCodes(codes) => (Subject::Codes(encoding), 0, codes.len()),
            Self::TrieNodes(nodes) => (Subject::Nodes, 0, nodes.len()),
            Self::TrieDiffs(diffs) => (Subject::Diffs, 0, diffs.len()),
            Self::Blocks(blocks) => (Subject::Blocks, 0, blocks.len()),
            Self::Chunks(chunks) => (Subject::Chunks, 0, chunks.chunks.len()),
            Self::Handovers(_) => (Subject::Handovers, 0, 0),
            Self::Ancestors(_) => (Subject::Ancestors, 0, 0),
            Self::Tip(..) => (Subject::Tip, 0, 0),
            Self::AccessLists(lists) => (Subject::AccessLists(encoding), 0, lists.len()),
        };
        let room = self.bytes() + leaves * LEAF_OVERHEAD + (items + 1) * HEADER_ROOM;
        Raw::build(Code::Response(subject), room, |out| {
            id.encode(out);
            match self {
                Self::AccountRange { accounts, proof, .. } => {
                    put_list(out, |out| put_pairs(Kind::Account, accounts, 0..accounts.len(), out));
                    proof.encode(out);
                }
                Self::StorageRanges { slots, counts, proof } => {
                    put_storage(slots, counts, out);
                    proof.encode(out);
                }
                Self::ByteCodes(all) if encoding == Encoding::Packed => codes::put(all, out),
                Self::ByteCodes(blobs) | Self::TrieNodes(blobs) | Self::TrieDiffs(blobs) => {
                    blobs.encode(out)
                }
                Self::Blocks(blocks) => put_blocks(blocks, out),
                Self::Chunks(chunks) => chunks.put(out),
                Self::Handovers(handovers) => handovers.encode(out),
                Self::Ancestors(headers) => {
                    let mut packed = Vec::new();
                    pack_headers(headers, &mut packed);
                    packed.as_slice().encode(out);
                }
                Self::Tip(tip, credentials, header) => {
                    tip.put(out);
                    Credentials::put(*credentials, out);
                    if let Some(header) = header {
                        header.encode(out);
                    }
                }
                Self::AccessLists(lists) => put_access_lists(lists, out),
            }
        })
    }

    /// Decodes a message of [`Class::Response`](crate::Class::Response). Nodes, blocks and
    /// uncompressed code share the message's memory.
    pub fn decode(raw: &Raw) -> Result<Self, Malformed> {
        let (Code::Response(subject), mut fields) = raw.open()? else { return Err(Malformed) };
        let blob = |list: &mut Reader| Ok(raw.payload.slice_ref(list.string()?));
        fields.item::<u64>()?;
        let response = match subject {
            Subject::Accounts(encoding) => {
                let (accounts, inline, slots) = accounts(encoding, &mut fields)?;
                let proof = fields.list()?.all(MAX_PROOF_NODES, blob)?;
                Self::AccountRange { accounts, inline, slots, proof }
            }
            Subject::Storage(encoding) => {
                let (slots, counts) = storage(encoding, &mut fields)?;
                Self::StorageRanges {
                    slots,
                    counts,
                    proof: fields.list()?.all(MAX_PROOF_NODES, blob)?,
                }
            }
            Subject::Codes(Encoding::Packed) => Self::ByteCodes(codes::read(&mut fields)?),
            Subject::Codes(Encoding::Snap) => Self::ByteCodes(fields.list()?.all(MAX_ITEMS, blob)?),
            Subject::Nodes => Self::TrieNodes(fields.list()?.all(MAX_ITEMS, blob)?),
            // These are answered with the messages above.
            Subject::Piece
            | Subject::Trees
            | Subject::NamedNodes
            | Subject::NamedDiffs
            | Subject::Outlines => {
                return Err(Malformed);
            }
            Subject::Diffs => Self::TrieDiffs(fields.list()?.all(MAX_ITEMS, blob)?),
            Subject::Chunks => Self::Chunks(Chunks::read(&mut fields, &raw.payload)?),
            Subject::Handovers => Self::Handovers(fields.list()?.all(MAX_HANDOVERS, Reader::item)?),
            Subject::Ancestors => {
                Self::Ancestors(unpack_headers(fields.string()?, MAX_ANCESTORS).ok_or(Malformed)?)
            }
            Subject::Tip => {
                let tip = Tip::read(fields.list()?)?;
                let credentials = Credentials::read(fields.list()?)?;
                Self::Tip(tip, credentials, fields.take(1, Reader::item)?.pop().map(Box::new))
            }
            Subject::AccessLists(_) => {
                Self::AccessLists(fields.list()?.all(MAX_ACCESS_LISTS, |lists| {
                    Ok(raw.payload.slice_ref(lists.encoded_list()?))
                })?)
            }
            Subject::Blocks => Self::Blocks(fields.list()?.all(MAX_ITEMS, |blocks| {
                let mut pair = blocks.list()?;
                let block = (pair.item()?, blob(&mut pair)?);
                pair.finish(block)
            })?),
        };
        fields.finish(response)
    }
}

fn accounts(
    encoding: Encoding,
    fields: &mut Reader,
) -> Result<(Leaves, Vec<Inline>, Leaves), Malformed> {
    if encoding == Encoding::Snap {
        let mut accounts = Leaves::with_capacity(fields.rest().len());
        read_pairs(Kind::Account, fields.list()?, &mut accounts)?;
        return Ok((accounts, Vec::new(), Leaves::default()));
    }
    let size = fields.size()?;
    let mut next = 0u32;
    let inline = fields.list()?.all(size / STORAGE_ROOT_BYTES, |numbers| {
        let account = next.checked_add(numbers.item()?).ok_or(Malformed)?;
        next = account.checked_add(1).ok_or(Malformed)?;
        let slots = numbers.item()?;
        if slots > 0 { Ok(Inline { account, slots }) } else { Err(Malformed) }
    })?;
    let size = size - inline.len() * STORAGE_ROOT_BYTES;
    let (accounts, slots) = packed::read(size, inline.iter().map(|tree| tree.slots), fields)?;
    if next as usize <= accounts.len() { Ok((accounts, inline, slots)) } else { Err(Malformed) }
}

fn put_storage(slots: &Leaves, counts: &[u32], out: &mut Vec<u8>) {
    put_list(out, |out| {
        for tree in runs(counts.iter().copied(), slots.len()) {
            put_list(out, |out| put_pairs(Kind::Slot, slots, tree, out));
        }
    });
}

fn storage(encoding: Encoding, fields: &mut Reader) -> Result<(Leaves, Vec<u32>), Malformed> {
    match encoding {
        Encoding::Snap => {
            let trees = fields.list()?;
            let mut slots = Leaves::with_capacity(trees.rest().len());
            let counts =
                trees.all(MAX_ITEMS, |trees| read_pairs(Kind::Slot, trees.list()?, &mut slots))?;
            Ok((slots, counts))
        }
        Encoding::Packed => {
            let size = fields.size()?;
            let counts = fields.list()?.all(MAX_ITEMS, Reader::item)?;
            let (accounts, slots) = packed::read(size, counts.iter().copied(), fields)?;
            if accounts.is_empty() { Ok((slots, counts)) } else { Err(Malformed) }
        }
    }
}

fn put_blocks(blocks: &[(SignedHeader, Bytes)], out: &mut Vec<u8>) {
    put_list(out, |out| {
        for (header, block) in blocks {
            alloy_rlp::encode_list::<_, dyn Encodable>(&[header as &dyn Encodable, block], out);
        }
    });
}

fn put_access_lists(lists: &[Bytes], out: &mut Vec<u8>) {
    put_list(out, |out| {
        for list in lists {
            out.extend_from_slice(if list.is_empty() { &[EMPTY_STRING_CODE] } else { list });
        }
    });
}

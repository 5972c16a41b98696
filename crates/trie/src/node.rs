//! Trie nodes as they are hashed and sent, and the references between them.

use std::fmt;

use alloy_primitives::{B256, keccak256};
use alloy_rlp::{Header, PayloadView};

use crate::{Account, Kind, Malformed, Path};

/// The first byte of an RLP string or list of up to 55 bytes, less its length.
pub(crate) const STRING: u8 = alloy_rlp::EMPTY_STRING_CODE;
pub(crate) const LIST: u8 = alloy_rlp::EMPTY_LIST_CODE;

/// The first byte of a longer one, whose length is in the next.
pub(crate) const LONG_STRING: u8 = STRING + 56;
pub(crate) const LONG_LIST: u8 = LIST + 56;

/// The first byte of a hash.
pub(crate) const HASH: u8 = STRING + 32;

/// The first byte of a node of 31 bytes, the longest that its parent embeds.
const LONGEST_EMBEDDED: u8 = LIST + 30;

/// How a parent names a node: by its hash, or by its encoding if that is under 32 bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct NodeRef {
    bytes: [u8; 32],
    len: u8,
}

impl NodeRef {
    /// The reference to the node with this encoding.
    pub fn to(node: &[u8]) -> Self {
        if node.len() < 32 { Self::from_slice(node) } else { keccak256(node).into() }
    }

    /// From a hash, or an encoding of fewer than 32 bytes. Panics if `slice` is longer.
    #[inline]
    pub fn from_slice(slice: &[u8]) -> Self {
        // A copy of fixed length is inlined, and nearly every reference is a hash.
        if let Ok(bytes) = slice.try_into() {
            return Self { bytes, len: 32 };
        }
        let mut bytes = [0; 32];
        bytes[..slice.len()].copy_from_slice(slice);
        Self { bytes, len: slice.len() as u8 }
    }

    /// The hash, or the encoding.
    #[inline]
    pub fn as_slice(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }

    /// The same at the start of 32 bytes, and its length.
    #[inline]
    pub(crate) fn padded(&self) -> (&[u8; 32], usize) {
        (&self.bytes, self.len.into())
    }

    /// The node's encoding, if its parent embeds it.
    #[inline]
    pub fn embedded(&self) -> Option<&[u8]> {
        (self.len < 32).then(|| self.as_slice())
    }

    /// The node's hash.
    #[inline]
    pub fn hash(&self) -> B256 {
        self.embedded().map_or(B256::from(self.bytes), keccak256)
    }

    /// Its length inside a parent's encoding.
    fn encoded_len(&self) -> usize {
        usize::from(self.len) + usize::from(self.len == 32)
    }

    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        if let Some(node) = self.embedded() {
            out.extend_from_slice(node);
        } else {
            out.push(HASH);
            out.extend_from_slice(&self.bytes);
        }
    }

    fn decode(item: &[u8]) -> Result<Option<Self>, Malformed> {
        match item {
            [STRING] => Ok(None),
            [HASH, hash @ ..] => Ok(Some(Self::from_slice(hash))),
            [LIST..=LONGEST_EMBEDDED, ..] => Ok(Some(Self::from_slice(item))),
            _ => Err(Malformed),
        }
    }
}

impl From<B256> for NodeRef {
    fn from(hash: B256) -> Self {
        Self { bytes: hash.0, len: 32 }
    }
}

impl fmt::Debug for NodeRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&alloy_primitives::hex::encode(self.as_slice()))
    }
}

/// Appends the encoding of the branch that has these children.
pub fn encode_branch(children: &[Option<NodeRef>; 16], out: &mut Vec<u8>) {
    let len: usize = children.iter().map(|child| child.map_or(1, |it| it.encoded_len())).sum();
    Header { list: true, payload_length: len + 1 }.encode(out);
    for child in children {
        match child {
            Some(child) => child.encode(out),
            None => out.push(STRING),
        }
    }
    out.push(STRING);
}

/// Appends the encoding of the extension that leads from `depth` to the branch at `path`.
pub fn encode_extension(depth: usize, path: &Path, branch: &NodeRef, out: &mut Vec<u8>) {
    let mut buffer = [0; _];
    let encoded = crate::encode::extension(depth, path, branch, &mut buffer);
    out.extend_from_slice(&buffer[encoded]);
}

/// A decoded node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Node {
    /// The only leaf under its path, with the value in the form that [`crate::Leaves`] holds.
    Leaf(B256, Vec<u8>),
    /// The children of a branch, or the one child of an extension, each with its path.
    Inner(Vec<(Path, NodeRef)>),
}

impl Node {
    /// Decodes the node found at `path` in a tree of `kind`.
    pub fn decode(kind: Kind, path: Path, mut encoded: &[u8]) -> Result<Self, Malformed> {
        let PayloadView::List(items) = Header::decode_raw(&mut encoded)? else {
            return Err(Malformed);
        };
        match items[..] {
            _ if !encoded.is_empty() => Err(Malformed),
            [mut nibbles, second] => {
                let (end, leaf) = path.join_compact(Header::decode_bytes(&mut nibbles, false)?)?;
                match (leaf, end.depth()) {
                    (true, 64) => Ok(Self::Leaf(*end.first_key(), leaf_value(kind, second)?)),
                    (false, ..64) if end != path => {
                        Ok(Self::Inner(vec![(end, NodeRef::decode(second)?.ok_or(Malformed)?)]))
                    }
                    _ => Err(Malformed),
                }
            }
            [ref slots @ .., [STRING]] if slots.len() == 16 && path.depth() < 64 => {
                let mut children = Vec::with_capacity(16);
                for (nibble, slot) in (0..).zip(slots) {
                    if let Some(node) = NodeRef::decode(slot)? {
                        children.push((path.child(nibble), node));
                    }
                }
                Ok(Self::Inner(children))
            }
            _ => Err(Malformed),
        }
    }
}

fn leaf_value(kind: Kind, mut item: &[u8]) -> Result<Vec<u8>, Malformed> {
    let mut value = Header::decode_bytes(&mut item, false)?;
    match kind {
        Kind::Account => Ok(Account::from_full(value)?.slim()),
        Kind::Slot => {
            let slot = Header::decode_bytes(&mut value, false)?;
            if value.is_empty() && kind.admits(slot) { Ok(slot.to_vec()) } else { Err(Malformed) }
        }
    }
}

//! `Have`: what a joiner says that it can pass on. It is a hint, and nothing in it is verified.

use std::ops::RangeInclusive;

use alloy_primitives::B256;
use alloy_rlp::Encodable;
use larkspur_chain::rlp::put_list;

use crate::reader::Reader;
use crate::{Cells, Malformed};

/// The most parts with cells in one list of a message, and the most whole ones.
pub const MAX_PARTS: usize = 128;
/// See [`MAX_PARTS`].
pub const MAX_WHOLE_PARTS: usize = 2048;

/// A short name for a part of the state. Two parts may have the same, which costs a refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Part(u32);

impl Part {
    /// The accounts at the sender's pivot, with the storage that travels beside them.
    pub const ACCOUNTS: Self = Self(0);
    /// The storage and code of those accounts, apart from trees whose cells are given.
    pub const PAID: Self = Self(1 << 8);

    /// The storage of `account` when it has this `root`. The last byte tells its versions apart.
    pub fn tree(account: &B256, root: &B256) -> Self {
        let name = u32::from_be_bytes([0, account[0], account[1], account[2]]);
        Self(name.max(2) << 8 | u32::from(root[0]))
    }

    /// The code with this `hash`.
    pub fn code(hash: &B256) -> Self {
        Self::tree(hash, hash)
    }

    /// For a tree, the first key that its account can have.
    pub fn account(self) -> Option<B256> {
        (self.0 >> 8 >= 2).then(|| B256::right_padding_from(&self.0.to_be_bytes()[..3]))
    }

    /// The names of the same part under every root.
    pub fn versions(self) -> RangeInclusive<Self> {
        Self(self.0 & !0xff)..=Self(self.0 | 0xff)
    }
}

/// The message. Even an empty one says that the sender answers requests for pieces.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Have {
    /// Whether the sender is a joiner, and so wants to hear what others have.
    pub is_joining: bool,
    /// The number of the pivot at which it offers accounts from now on. With one, the message
    /// replaces all `cells` that it has sent. Without one, it adds to them.
    pub pivot: Option<u64>,
    /// The parts of which it has some cells.
    pub cells: Vec<(Part, Cells)>,
    /// The trees and codes that it has lately finished.
    pub whole: Vec<Part>,
    /// What it has just asked for, because none of its fellows had it.
    pub fetching: Vec<(Part, Cells)>,
}

impl Have {
    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        self.is_joining.encode(out);
        put_list(out, |out| {
            if let Some(pivot) = self.pivot {
                pivot.encode(out);
            }
        });
        put_cells(&self.cells, out);
        Vec::from_iter(self.whole.iter().flat_map(|part| part.0.to_be_bytes()))[..].encode(out);
        put_cells(&self.fetching, out);
    }

    pub(crate) fn read(fields: &mut Reader) -> Result<Self, Malformed> {
        let is_joining = fields.item()?;
        let pivot = fields.list()?.all(1, Reader::item)?.pop();
        let cells = read_cells(fields)?;
        let (whole, rest) = fields.string()?.as_chunks();
        if whole.len() > MAX_WHOLE_PARTS || !rest.is_empty() {
            return Err(Malformed);
        }
        let whole = whole.iter().map(|name| Part(u32::from_be_bytes(*name))).collect();
        Ok(Self { is_joining, pivot, cells, whole, fetching: read_cells(fields)? })
    }
}

fn put_cells(parts: &[(Part, Cells)], out: &mut Vec<u8>) {
    put_list(out, |out| {
        for (part, cells) in parts {
            part.0.encode(out);
            cells.to_bytes()[..].encode(out);
        }
    });
}

fn read_cells(fields: &mut Reader) -> Result<Vec<(Part, Cells)>, Malformed> {
    fields.list()?.all(MAX_PARTS, |it| Ok((Part(it.item()?), Cells::from_bytes(it.string()?)?)))
}

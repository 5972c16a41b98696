//! The manifest, which ends every write and says where the store stands after it.

use alloy_rlp::{RlpDecodable, RlpEncodable};

use crate::files::LogPosition;
use crate::meta::Meta;

/// A state of the store, by the files that it needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub(crate) struct Checkpoint {
    /// Its entries are in the index log from this file on, and its manifest ends at `end`.
    pub first_file: u32,
    pub end: LogPosition,
    /// Its pages and code lie before this position.
    pub pages_end: LogPosition,
}

/// The last one before the mark is the one record of where a store stands.
#[derive(Clone, Debug, Default, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub(crate) struct Manifest {
    /// Those of its own [checkpoint](Self::checkpoint).
    pub first_file: u32,
    pub pages_end: LogPosition,
    /// A digest of all code. It shows an opening whether it has found every small code.
    pub codes_digest: u64,
    /// Set by the upgrade of a damaged folder, until the repair has ended.
    pub needs_repair: bool,
    pub meta: Meta,
    /// The earlier state that its position keeps, if any.
    pub kept: Option<Checkpoint>,
}

impl Manifest {
    /// Its own checkpoint, given where it ends.
    pub(crate) fn checkpoint(&self, end: LogPosition) -> Checkpoint {
        Checkpoint { first_file: self.first_file, end, pages_end: self.pages_end }
    }
}

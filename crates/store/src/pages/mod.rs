//! Pages: all the leaves under one path of one tree, in sections whose hashes are kept.
//!
//! On disk a page is a *base* record and at most one *delta* record, which has every change since
//! the base was written. Both name their tree and path, so a scan of the log can place them. A small
//! storage tree has no page of its own: it lies *inline*, beside its account.

mod base_name;
mod changes;
mod cut;
mod delta;
mod entry;
mod hashes;
mod holes;
mod open;
mod overhead;
mod packed;
mod page;
mod record;
mod scan;
mod stored;
mod table;

pub(crate) use self::base_name::BaseName;
pub(crate) use self::changes::encode_changes;
pub(crate) use self::cut::{Cut, Links};
pub(crate) use self::delta::{DeltaHasher, NextDelta};
pub(crate) use self::entry::{Entry, pack_slots};
pub(crate) use self::hashes::{Section, hash_leaves, page_hashes, small_subtrees};
pub(crate) use self::holes::Holes;
pub(crate) use self::open::{OpenPage, ReadBuffers};
pub(crate) use self::overhead::{Weight, keeps_hashes, kept_subtrees};
pub(crate) use self::packed::{Contract, PackedPage, PackedPages};
pub(crate) use self::page::{Edit, Page};
pub(crate) use self::record::{
    Heading, RawPage, put_base, put_clear, put_empty_delta, put_new_base, read_delta,
};
pub use self::scan::{InlineSlots, Scanned};
pub(crate) use self::scan::{PageLeaf, PageLeaves};
pub(crate) use self::stored::{IndexedPage, Stored};

#[cfg(test)]
mod tests;
#[cfg(test)]
mod work;

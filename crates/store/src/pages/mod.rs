//! Pages: all the leaves under one path of one tree, with the hashes of their small subtrees.
//!
//! On disk a page is a *base* record and at most one *delta* record, which has every change since
//! the base was written. Both name their tree and path, so a scan of the log can place them. A small
//! storage tree has no page of its own: it lies *inline*, beside its account.

mod changes;
mod cut;
mod entry;
mod hashes;
mod holes;
mod large;
mod overhead;
mod packed;
mod page;
mod patch;
mod record;
mod reshape;
mod scan;
mod stored;

pub(crate) use self::changes::encode_changes;
pub(crate) use self::cut::{Cut, Links};
pub(crate) use self::entry::{Entry, pack_slots};
pub(crate) use self::hashes::{PageHashes, Section, hash_leaves, page_hashes, small_subtrees};
pub(crate) use self::holes::Holes;
pub(crate) use self::large::LargePatch;
pub(crate) use self::overhead::{Weight, keeps_hashes, kept_subtrees};
pub(crate) use self::packed::{Contract, PackedPage, PackedPages};
pub(crate) use self::page::{Edit, Page};
pub(crate) use self::patch::Patch;
pub(crate) use self::record::{
    Heading, RawPage, put_base, put_empty_delta, put_new_base, read_delta,
};
pub(crate) use self::reshape::Base;
pub use self::scan::{InlineSlots, Scanned};
pub(crate) use self::scan::{PageLeaf, PageLeaves};
pub(crate) use self::stored::{IndexedPage, Stored};

#[cfg(test)]
mod tests;
#[cfg(test)]
mod work;

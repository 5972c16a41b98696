//! The index: the top of every tree, down to the pages, and where all code is. It is in memory.
//!
//! The top of a tree is a plain 16-way radix tree. Each [`Cell`] has the hash of the trie node that
//! starts at its path, so an extension is a chain of branches of one child each. Every branch has
//! two children or more, or one that is a branch. A lone page would have to be hashed from higher
//! up, so the writer moves it there.
//!
//! Cells are changed in place, and earlier versions are read by undoing the changes since.

mod cell;
mod codes;
mod history;
mod rehash;
mod rewind;
mod trees;
mod walk;

pub(crate) use self::cell::Cell;
pub(crate) use self::history::{Children, Version};
pub(crate) use self::rehash::{hashes_match, rehash, thin_branches};
pub(crate) use self::rewind::{Earlier, Rewind, Subtree};
pub(crate) use self::trees::{HeldPage, Index, Undo, nibble_above};
pub(crate) use self::walk::{Walk, fold_pages, pages_under};
pub(crate) use crate::pages::IndexedPage;

#[cfg(test)]
mod tests;

//! One order for all leaves, accounts first and then each account's slots, and its keys on disk.

use alloy_primitives::B256;
use larkspur_trie::{Malformed, Path, Span, Tree};

/// Where a leaf is. Its bytes sort as it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    pub tree: Tree,
    pub key: B256,
}

impl Position {
    /// The first and last positions of a span.
    pub(crate) fn ends(tree: Tree, span: Span) -> (Self, Self) {
        (Self { tree, key: span.first }, Self { tree, key: span.last })
    }

    /// The position after it, unless it is the very last.
    pub(crate) fn next(self) -> Option<Self> {
        if let Some(rest) = Span::ALL.after(&self.key) {
            return Some(Self { key: rest.first, ..self });
        }
        let account = match self.tree {
            Tree::Accounts => B256::ZERO,
            Tree::Storage(account) => Span::ALL.after(&account)?.first,
        };
        Some(Self { tree: Tree::Storage(account), key: B256::ZERO })
    }

    pub(crate) fn to_bytes(self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(66);
        put_tree(self.tree, &mut bytes);
        bytes.extend_from_slice(&self.key.0);
        bytes
    }

    /// Bytes that sort after its own and before any later position's.
    pub(crate) fn bytes_after(self) -> Vec<u8> {
        let mut bytes = self.to_bytes();
        bytes.push(0);
        bytes
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Result<Self, Malformed> {
        Ok(Self { tree: take_tree(bytes)?, key: take_hash(bytes)? })
    }
}

pub(crate) fn put_tree(tree: Tree, out: &mut Vec<u8>) {
    match tree {
        Tree::Accounts => out.push(0),
        Tree::Storage(account) => {
            out.push(1);
            out.extend_from_slice(&account.0);
        }
    }
}

pub(crate) fn take_tree(bytes: &mut &[u8]) -> Result<Tree, Malformed> {
    match bytes.split_off_first() {
        Some(0) => Ok(Tree::Accounts),
        Some(1) => Ok(Tree::Storage(take_hash(bytes)?)),
        _ => Err(Malformed),
    }
}

pub(crate) fn take_hash(bytes: &mut &[u8]) -> Result<B256, Malformed> {
    bytes.split_off(..32).map(B256::from_slice).ok_or(Malformed)
}

/// The key of a kept branch. A depth is at most 64, so a tree's keys sort before [`branches_end`].
pub(crate) fn branch_key(tree: Tree, path: &Path) -> Vec<u8> {
    let mut key = Vec::with_capacity(40);
    put_tree(tree, &mut key);
    key.push(path.depth() as u8);
    key.extend_from_slice(&path.first_key()[..path.depth().div_ceil(2)]);
    key
}

/// Bytes that sort after the keys of a tree's branches and before the next tree's.
pub(crate) fn branches_end(tree: Tree) -> Vec<u8> {
    let mut key = Vec::new();
    put_tree(tree, &mut key);
    key.push(u8::MAX);
    key
}

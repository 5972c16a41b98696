//! Checking a whole state against its root, from the disk alone.
//!
//! Every leaf is read and rehashed, every kept hash is compared with what its leaves give, and
//! every account's storage and code are checked in turn. Memory does not grow with the state.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use alloy_primitives::map::B256Set;
use alloy_primitives::{B256, keccak256};
use larkspur_chain::TrustedHeader;
use larkspur_trie::{
    Account, Branch, EMPTY_CODE, EMPTY_ROOT, Hasher, Leaves, NodeRef, Parts, Path, Subtree, Tree,
};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::nodes::nodes_of;
use crate::{Cursor, Error, Reader, Result, Store, View};

/// Subtrees above this depth are checked side by side.
const PARALLEL_DEPTH: usize = 2;

/// The most hashes of checked code that are remembered.
const CHECKED_CODES: usize = 1 << 20;

/// What an audit found whole.
#[derive(Clone, Debug)]
pub struct Audit {
    /// The header whose root was checked.
    pub header: TrustedHeader,
    /// How many accounts it has.
    pub accounts: u64,
    /// How many slots they have.
    pub slots: u64,
}

impl Store {
    /// Checks everything under the head's root. `progress` is told the share done, from 0 to 1.
    pub fn audit(&self, progress: impl Fn(f64) + Sync) -> Result<Audit> {
        let header = self.head().ok_or(Error::NotWhole(self.root()))?;
        let auditor = Auditor {
            view: &self.view,
            reader: &self.reader,
            progress: &progress,
            accounts: AtomicU64::new(0),
            slots: AtomicU64::new(0),
            done: Mutex::new(0.0),
            codes: Mutex::default(),
        };
        auditor.trees(&mut self.view.cursor(), &[(Tree::Accounts, header.root)])?;
        progress(1.0);
        Ok(Audit {
            header,
            accounts: auditor.accounts.into_inner(),
            slots: auditor.slots.into_inner(),
        })
    }
}

struct Auditor<'a> {
    view: &'a View,
    reader: &'a Reader,
    progress: &'a (dyn Fn(f64) + Sync),
    accounts: AtomicU64,
    slots: AtomicU64,
    done: Mutex<f64>,
    codes: Mutex<B256Set>,
}

impl Auditor<'_> {
    /// Checks whole trees against their roots.
    fn trees(&self, cursor: &mut Cursor<'_>, trees: &[(Tree, B256)]) -> Result<()> {
        let mut small = Vec::new();
        for &(tree, root) in trees {
            match self.view.branch(tree, Path::ROOT)? {
                Some(branch) => self.branch(cursor, tree, &branch, root.into())?,
                None => small.push((tree, Path::ROOT, root.into())),
            }
        }
        self.small(cursor, &small)
    }

    /// Checks that a kept branch is `node`, that no leaf lies between its children, and then those.
    fn branch(
        &self,
        cursor: &mut Cursor<'_>,
        tree: Tree,
        branch: &Branch,
        node: NodeRef,
    ) -> Result<()> {
        let mut whole = nodes_of(tree, branch).top(0) == Some(node);
        let mut rest = Some(branch.path.span());
        for keys in branch.subtrees().map(|child| child.path.span()) {
            let between = rest.and_then(|rest| rest.before(&keys.first));
            whole &= between.map_or(Ok(true), |span| cursor.is_empty(tree, span))?;
            rest = rest.and_then(|rest| rest.after(&keys.last));
        }
        if !(whole && rest.map_or(Ok(true), |span| cursor.is_empty(tree, span))?) {
            return Err(damaged(tree, branch.path));
        }
        let (kept, small): (Vec<&Subtree>, Vec<_>) =
            branch.subtrees().partition(|child| child.kept);
        let small: Vec<_> = small.iter().map(|child| (tree, child.path, child.node)).collect();
        self.small(cursor, &small)?;
        let check = |cursor: &mut Cursor<'_>, child: &Subtree| {
            self.branch(cursor, tree, &self.view.kept(tree, child.path)?, child.node)
        };
        if branch.path.depth() < PARALLEL_DEPTH {
            kept.par_iter().try_for_each(|child| check(&mut self.view.cursor(), child))
        } else {
            kept.iter().try_for_each(|child| check(cursor, child))
        }
    }

    /// Checks small subtrees against their top nodes, and then what their accounts name.
    fn small(&self, cursor: &mut Cursor<'_>, subtrees: &[(Tree, Path, NodeRef)]) -> Result<()> {
        let (mut leaves, mut hasher) = (Leaves::default(), Hasher::default());
        for &(tree, path, _) in subtrees {
            let start = leaves.len();
            cursor.read(tree, path.span(), &mut leaves)?;
            hasher.add(
                Parts { at: start..leaves.len(), ..Parts::of(tree.kind(), &leaves) },
                path.depth(),
            );
        }
        let hashed = hasher.finish();
        for (index, &(tree, path, node)) in subtrees.iter().enumerate() {
            if hashed.root(index) != node.hash() {
                return Err(damaged(tree, path));
            }
        }
        if subtrees.first().is_none_or(|(tree, ..)| *tree != Tree::Accounts) {
            self.slots.fetch_add(leaves.len() as u64, Relaxed);
            return Ok(());
        }
        self.named_by(&leaves)?;
        self.accounts.fetch_add(leaves.len() as u64, Relaxed);
        let mut done = self.done.lock();
        *done += subtrees.iter().map(|(_, path, _)| path.span().share()).sum::<f64>();
        (self.progress)(*done);
        Ok(())
    }

    /// Checks the storage and code that `accounts` name.
    fn named_by(&self, accounts: &Leaves) -> Result<()> {
        let (mut cursor, mut trees) = (self.view.cursor(), Vec::new());
        for (key, slim) in accounts.iter() {
            let Account { storage_root, code_hash, .. } = Account::from_slim(slim)?;
            if storage_root != EMPTY_ROOT {
                trees.push((Tree::Storage(*key), storage_root));
            }
            if code_hash != EMPTY_CODE && !self.codes.lock().contains(&code_hash) {
                if self.reader.code(&code_hash)?.is_none_or(|code| keccak256(code) != code_hash) {
                    return Err(Error::Damaged(format!("the code of account {key} is not there")));
                }
                let mut codes = self.codes.lock();
                if codes.len() >= CHECKED_CODES {
                    codes.clear();
                }
                codes.insert(code_hash);
            }
        }
        self.trees(&mut cursor, &trees)
    }
}

fn damaged(tree: Tree, path: Path) -> Error {
    Error::Damaged(match tree {
        Tree::Accounts => format!("the accounts under {path:?} do not match their hash"),
        Tree::Storage(of) => {
            format!("the slots of account {of} under {path:?} do not match their hash")
        }
    })
}

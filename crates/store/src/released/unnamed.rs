//! Dropping the trees and code that no account names, from an index that was made from the log alone.
//!
//! No record says that a tree was destroyed or went inline, or that code was collected. The accounts do.

use alloy_primitives::B256;
use alloy_primitives::map::B256Set;
use larkspur_trie::{Account, EMPTY_ROOT, Path, Tree};

use crate::Result;
use crate::error::unless_damaged;
use crate::files::Log;
use crate::index::{Cell, Undo, Walk, rehash, thin_branches};
use crate::index_log::State;
use crate::pages::{Page, RawPage, Section, hash_leaves};

/// Does that if the accounts can be read, and have the root of the last commit. Otherwise some are lost, and what
/// those named must be kept for them.
pub(super) fn drop_unnamed(log: &Log, State { index, manifest, .. }: &mut State) -> Result<()> {
    let meta = &manifest.meta;
    for (tree, path, _) in thin_branches(index).into_iter().filter(|(.., pages)| *pages == 0) {
        index.set(tree, &path, Cell::Empty, Undo::Replace);
    }
    // The accounts are hashed first, so a dead tree that fails does not matter.
    unless_damaged(rehash(index))?;
    if index.root_hash(Tree::Accounts) != meta.root {
        return Ok(());
    }
    let mut trees = B256Set::from_iter(index.trees(Tree::Accounts).filter_map(|it| it.0.account()));
    trees.retain(|account| meta.orphans.binary_search(account).is_err());
    let mut codes = B256Set::default();
    // While accounts are still to come, code that none names yet is not garbage.
    if index.codes_digest() != manifest.codes_digest && meta.gaps.is_empty() {
        codes.extend(index.codes().keys());
    }
    let mut walk = Walk::accounts(B256::ZERO);
    while let Some(indexed) = walk.next_pages(index, 1).pop() {
        let Some(raw) = unless_damaged(RawPage::read(log, &indexed))? else { return Ok(()) };
        let page = raw.decode()?;
        for entry in page.entries() {
            let (root, code) = Account::links(page.value(entry));
            codes.remove(&code);
            let is_inline = || -> Result<bool> {
                let slots = Page::of_inline(page.inline(entry))?;
                Ok(hash_leaves(&[Section::whole(&slots)])[0].hash() == root)
            };
            if root != EMPTY_ROOT
                && trees.contains(&entry.key)
                && !(entry.inline_bytes() > 0 && is_inline()?)
            {
                trees.remove(&entry.key);
            }
        }
    }
    for account in trees {
        index.set(Tree::Storage(account), &Path::ROOT, Cell::Empty, Undo::Replace);
    }
    for code in codes {
        index.set_code(code, None);
    }
    Ok(())
}

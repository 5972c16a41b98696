//! Dropping the trees and code that no account names, from an index that was made from the log alone.
//!
//! Nothing is carried forward for a tree that was destroyed or went inline, or for code that was collected:
//! the accounts say that they are gone. So any number of those takes neither memory nor disk.

use alloy_primitives::B256;
use alloy_primitives::map::B256Set;
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Path, Tree};

use super::debts::interrupted;
use super::deleted::Search;
use super::replay::Replayed;
use crate::Result;
use crate::index::{Cell, Undo, Walk, prune};
use crate::pages::{Page, RawPage, Section, hash_leaves};
use crate::shared::Shared;

/// Does that if the accounts have the root of the last commit. If they do not, some are lost, and what those
/// named must be kept for them. If the newest deletions are lost, each tree is first [searched](Search) for
/// the pages that they hid. Returns the tree for which that has failed, if any.
pub(super) fn drop_unnamed(replayed: &Replayed, go_on: &dyn Fn() -> bool) -> Result<Option<Tree>> {
    let Replayed { shared, meta, noted_base, has_other_codes, doubtful_before, .. } = replayed;
    let root = noted_base.as_ref().map_or(meta.root, |base| base.root);
    prune(&mut shared.index.write());
    let mut search = Search::new(shared, *doubtful_before, go_on);
    if !search.settle(Tree::Accounts, root)? {
        return Ok(doubtful_before.map(|_| Tree::Accounts));
    }
    let index = shared.index.read();
    let mut trees = B256Set::from_iter(index.trees(Tree::Accounts).filter_map(|it| it.0.account()));
    trees.retain(|account| meta.orphans.binary_search(account).is_err());
    let mut codes = B256Set::default();
    // While accounts are still to come, code that none names yet is not garbage.
    if *has_other_codes && meta.gaps.is_empty() {
        codes.extend(index.codes().keys());
    }
    drop(index);

    // It stops at the first tree for which it fails, since only a heal can make the store complete then.
    let mut unsettled = None;
    let mut walk = Walk::accounts(B256::ZERO);
    while !walk.is_done() {
        if !go_on() {
            return Err(interrupted());
        }
        let of_page = |_: &_, raw: Result<RawPage>| Named::by(shared, &raw?.decode()?);
        for named in shared.map_pages(&mut walk, of_page)? {
            for (account, root) in &named.trees {
                trees.remove(account);
                let tree = Tree::Storage(*account);
                if doubtful_before.is_some()
                    && unsettled.is_none()
                    && !search.settle(tree, *root)?
                {
                    unsettled = Some(tree);
                }
            }
            for code in &named.codes {
                codes.remove(code);
            }
        }
    }
    let mut index = shared.index.write();
    for account in trees {
        index.set(Tree::Storage(account), &Path::ROOT, Cell::Empty, Undo::Replace);
    }
    for code in codes {
        index.set_code(code, None);
    }
    Ok(unsettled)
}

/// What some accounts need.
#[derive(Default)]
struct Named {
    /// Those of them whose slots are in pages, each with the root that it names.
    trees: Vec<(B256, B256)>,
    codes: Vec<B256>,
}

impl Named {
    fn by(shared: &Shared, page: &Page) -> Result<Self> {
        let mut named = Self::default();
        for entry in page.entries() {
            let (root, code) = Account::links(page.value(entry));
            if code != EMPTY_CODE {
                named.codes.push(code);
            }
            if root == EMPTY_ROOT
                || shared.index.read().root(Tree::Storage(entry.key)) == Cell::Empty
            {
                continue;
            }
            let is_inline = entry.inline_bytes() > 0 && {
                let slots = Page::of_inline(page.inline(entry))?;
                hash_leaves(&[Section::whole(&slots)])[0].hash() == root
            };
            if !is_inline {
                named.trees.push((entry.key, root));
            }
        }
        Ok(named)
    }
}

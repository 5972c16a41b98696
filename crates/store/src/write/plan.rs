//! Working out a write before it is made. Nothing here changes the store.

use std::collections::BTreeSet;

use alloy_primitives::B256;
use alloy_primitives::map::B256Set;
use larkspur_chain::BlockChanges;
use larkspur_trie::{Path, Tree, head};

use super::accounts::update_accounts;
use super::changes::Changes;
use super::locate::Target;
use super::planner::{Planner, in_chunks};
use super::portions::Portions;
use super::set::{Layout, StorageRoots, WriteSet};
use super::shares::{SHARE_EDITS, in_shares};
use super::top::rehash_top;
use super::writer::Writer;
use crate::code::NewCode;
use crate::index::{Cell, Index};
use crate::meta::Meta;
use crate::{Debt, DebtChange, Error, Result};

/// About what an edit costs in records beside its own leaves: the delta of the page that it is in.
pub(super) const EDIT_BYTES: usize = 256;

/// About what a changed page takes in the lists of a finished plan, with the branches above it.
const PAGE_LISTS_BYTES: usize = 768;

/// The changes that make `set` true of the store, and the store's state after them.
pub(crate) fn plan(writer: &Writer, set: &WriteSet<'_>) -> Result<(Changes, Meta)> {
    plan_with(writer.options().merge_limit(), usize::MAX, &BTreeSet::new(), writer, set)
}

/// The same for a set that can be cut. It fails with [`Error::TooLarge`](crate::Error::TooLarge) as soon as it
/// has taken the memory that one write may. The least piece, a slot and its account, never does.
pub(crate) fn plan_piece(writer: &Writer, set: &WriteSet<'_>) -> Result<(Changes, Meta)> {
    plan_piece_with(&BTreeSet::new(), writer, set)
}

/// The changes that give new bases to the pages at `places` of a complete store, and merge them
/// where that is due. A branch among them becomes one page. `set` has a leaf of each, as it is. It fails as [`plan_piece`] does.
pub(crate) fn plan_repacking(
    writer: &Writer,
    set: &WriteSet<'_>,
    places: &BTreeSet<(Tree, Path)>,
) -> Result<Changes> {
    let (changes, meta) = plan_piece_with(places, writer, set)?;
    if meta.root != writer.meta().root || !changes.debts.is_empty() {
        return Err(Error::Damaged("its pages do not give its root".into()));
    }
    Ok(changes)
}

fn plan_piece_with(
    rewrites: &BTreeSet<(Tree, Path)>,
    writer: &Writer,
    set: &WriteSet<'_>,
) -> Result<(Changes, Meta)> {
    let options = writer.options();
    let limit_bytes = if set.edits.len() > 2 { options.piece_bytes() } else { usize::MAX };
    let merge_bytes = if set.layout == Layout::Sparing { 0 } else { options.merge_limit() };
    plan_with(merge_bytes, limit_bytes, rewrites, writer, set)
}

fn plan_with(
    merge_bytes: u64,
    limit_bytes: usize,
    rewrites: &BTreeSet<(Tree, Path)>,
    writer: &Writer,
    set: &WriteSet<'_>,
) -> Result<(Changes, Meta)> {
    let index = writer.shared().index.read();
    let is_branch =
        |(tree, path): &(Tree, Path)| matches!(index.cell(*tree, path), Cell::Branch { .. });
    let mut planner = Planner {
        new_codes: new_codes(&index, set),
        merge_bytes,
        limit_bytes,
        layout: set.layout,
        rewrites: rewrites.clone(),
        merges: rewrites.iter().copied().filter(is_branch).collect(),
        ..Planner::new(writer, &index, set.roots)
    };
    let (changes, roots) = loop {
        let mut changes = plan_leaves(&planner, set)?;
        let roots = rehash_top(&planner, &mut changes, 0, |tree| tree == Tree::Accounts);
        if changes.merges.is_empty() {
            break (changes, roots);
        }
        planner.add_merges(changes.merges)?;
    };
    finish(writer, planner, set, changes, &roots)
}

/// One plan for blocks of several portions, in a complete store. Only their results are kept together. It fails
/// with [`Error::TooLarge`] if those take the memory that one write may, or the portions cannot be kept apart.
pub(crate) fn plan_portions(
    writer: &Writer,
    blocks: &[impl BlockChanges],
    layout: Layout,
) -> Result<(Changes, Meta)> {
    let options = writer.options();
    let index = writer.shared().index.read();
    let mut portions = Portions::new(blocks, options);
    if portions.codes().len() > options.portion_items() {
        return Err(Error::TooLarge);
    }
    let codes = portions.codes().to_vec();
    let roots = StorageRoots::Computed;
    let codes = WriteSet {
        edits: Vec::new(),
        codes: codes.iter().map(NewCode::loose).collect(),
        roots,
        layout,
    };
    let mut planner = Planner {
        new_codes: new_codes(&index, &codes),
        merge_bytes: if layout == Layout::Sparing { 0 } else { options.merge_limit() },
        layout,
        ..Planner::new(writer, &index, roots)
    };
    let mut changes = Changes::default();
    while portions.taken() < portions.count() {
        let batch = portions.take_whole_pages(&index).ok_or(Error::TooLarge)?;
        let set = batch.write_set(roots);
        planner.limit_bytes = options.piece_bytes().saturating_sub(changes.bytes());
        planner.drafted_bytes = 0.into();
        loop {
            let part = plan_leaves(&planner, &set)?;
            if part.merges.is_empty() {
                changes.append(part);
                break;
            }
            planner.add_merges(part.merges)?;
        }
        let taken_bytes = changes.bytes().max(changes.pages.len() * PAGE_LISTS_BYTES);
        // A plan that is far too large is given up early. One account may have many of the changes, so this is rough.
        let least_bytes = taken_bytes * portions.count() / portions.taken() / 2;
        if taken_bytes.max(least_bytes) > options.piece_bytes() {
            return Err(Error::TooLarge);
        }
    }
    let roots = rehash_top(&planner, &mut changes, 0, |tree| tree == Tree::Accounts);
    if !changes.merges.is_empty() {
        return Err(Error::TooLarge);
    }
    finish(writer, planner, &codes, changes, &roots)
}

fn new_codes(index: &Index, set: &WriteSet<'_>) -> B256Set {
    index.codes().lacking(set.codes.iter().map(|code| code.hash)).copied().collect()
}

/// Adds the code of `set` to the `changes` of the leaves, and works out the store's state after them.
/// `roots` has that of the accounts, if it has changed.
fn finish(
    writer: &Writer,
    planner: Planner<'_>,
    set: &WriteSet<'_>,
    mut changes: Changes,
    roots: &[(Tree, B256)],
) -> Result<(Changes, Meta)> {
    let mut meta = writer.meta().clone();
    meta.root = roots.first().map_or(meta.root, |(_, root)| *root);
    plan_codes(&planner, set, &mut changes)?;
    changes.merged = planner.merges;

    if set.roots == StorageRoots::Named {
        for edit in set.split().0 {
            meta.gaps.remove(edit.span);
        }
    }
    let added_bytes = changes.added_bytes - std::mem::take(&mut meta.swept_code_bytes) as i64;
    meta.stored_bytes = meta.stored_bytes.saturating_add_signed(added_bytes);
    // However many accounts let go of a code, it can be garbage only once.
    changes.released_codes.sort_unstable();
    changes.released_codes.dedup();
    changes.released_codes.retain(|(hash, _)| !writer.has_released(hash));
    meta.released_code_bytes += changes.released_codes.iter().map(|(_, bytes)| bytes).sum::<u64>();
    meta.released_codes += changes.released_codes.len() as u64;
    meta.orphans.retain(|account| changes.adopted.binary_search(account).is_err());
    Ok((changes, meta))
}

fn plan_leaves(planner: &Planner<'_>, set: &WriteSet<'_>) -> Result<Changes> {
    let mut changes = Changes::default();
    let mut targets = Vec::new();
    // A larger write is made in parts.
    let bytes = set.edits.iter().map(|edit| edit.loose_bytes() * 5 / 4 + EDIT_BYTES);
    changes.records.reserve(bytes.sum::<usize>().min(2 * planner.options.parallel_bytes()));
    let (edits, storage) = set.split();
    if set.roots != StorageRoots::Named {
        // Nearly each edit of a block has a page to itself.
        changes.pages.reserve(set.edits.len());
    }
    let root = Target::root(Tree::Accounts, planner.index.root(Tree::Accounts), edits);
    let root = Target { storage, ..root };
    let work = |targets: &[Target<'_>], out: &mut Changes| update_accounts(planner, targets, out);
    if set.roots != StorageRoots::Named && edits.len() > SHARE_EDITS {
        return in_shares(root, planner, &mut changes, work).map(|()| changes);
    }
    if !set.edits.is_empty() {
        planner.index.prefetch(edits.iter().map(|edit| (edit.tree, &edit.span.first)), false);
        root.locate(planner, &mut targets);
    }
    // A range reads only the pages at its edges, about one in each chunk. Asking for them chunk by
    // chunk would wait for the device each time.
    planner.prefetch(&targets);
    in_chunks(&targets, planner, &mut changes, work)?;
    Ok(changes)
}

/// Adds the new code, and settles the debts that wait for it and that nothing else has touched.
fn plan_codes(planner: &Planner<'_>, set: &WriteSet<'_>, changes: &mut Changes) -> Result<()> {
    changes.named_codes.extend(set.codes.iter().map(|code| code.hash));
    let mut new = set.codes.clone();
    let mut unseen = planner.new_codes.clone();
    new.retain(|code| unseen.remove(code.hash));
    let touched = Vec::from_iter(changes.debts.iter().map(|change| change.account));
    in_chunks(&new, planner, changes, |codes, out| {
        for code in codes {
            let hash = *code.hash;
            let start = out.records.len();
            out.codes.push((hash, code.put(&mut out.records)));
            out.added_bytes += code.bytes.len() as i64;
            let mut waiting = planner.debts.waiting_for(hash).peekable();
            // Code that nobody waits for may never be named at all. Its record can be many times its size.
            if waiting.peek().is_none() {
                out.released_codes.push((hash, (out.records.len() - start) as u64));
            }
            for (account, debt) in waiting.filter(|(it, _)| touched.binary_search(it).is_err()) {
                let debt = debt.owes_storage().then(|| Debt { code: None, ..debt.clone() });
                out.debts.push(DebtChange { account, debt, proven: false });
            }
        }
        Ok(())
    })?;
    changes.debts.sort_by_cached_key(|it| (head(&it.account), it.account));
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use alloy_primitives::{U256, keccak256};
    use larkspur_chain::AccountState;
    use larkspur_trie::EMPTY_CODE;

    use super::*;
    use crate::files::Folder;
    use crate::write::Batch;
    use crate::{Options, OsFileSystem, recovery};

    #[test]
    fn a_plan_whose_merged_pages_split_again_keeps_them_and_has_the_same_root() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(Arc::new(OsFileSystem), dir.path());
        let options = Options { page_bytes: 600, ..Options::default() };
        let writer = recovery::open(&folder, options).unwrap().writer;
        let mut batch = Batch::default();
        let state = AccountState { nonce: 1, balance: U256::ONE, code_hash: EMPTY_CODE };
        for key in BTreeSet::from_iter((0..=255).map(|byte| keccak256([byte]))) {
            batch.push_account(key, state);
        }
        let set = batch.write_set(StorageRoots::Computed);

        let (changes, meta) =
            plan_with(u64::MAX, usize::MAX, &BTreeSet::new(), &writer, &set).unwrap();
        assert!(changes.pages.len() >= 16);
        assert_eq!(meta.root, plan(&writer, &set).unwrap().1.root);
    }
}

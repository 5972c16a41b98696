//! The flat pass: what a block does to a chunk of [plain pages](crate::pages::PlainPages), which is nearly all that it does.
//!
//! It takes a page whose edits are of single keys, and that gets a delta. It takes a page of accounts only if none of
//! the edited ones has a debt, changes its code, or has its storage wiped or moved. It returns all other targets,
//! which go the general way. Both ways give a page the same records.

use std::borrow::Cow;
use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{Account, EMPTY_ROOT, Kind, Path, Tree};

use super::accounts::{NO_LINKS, patched, write_paged_storage};
use super::changes::{Changes, PageChange};
use super::draft::{Draft, Scratch, may_have_delta, takes_delta};
use super::locate::{Target, owner};
use super::planner::Planner;
use crate::Result;
use crate::files::PartReader;
use crate::index::{Cell, IndexedPage};
use crate::pages::{
    Change, Edit, Found, InlineEdit, InlineEdits, LeafEdit, Nibbles, PlainDeltas, PlainPage,
    PlainPages,
};

/// Each key is looked for from the start of its section, so a page with more edits than this is decoded instead.
const MOST_EDITS: usize = 64;

/// The key and the new value of an edit of one key. The value is empty for a deletion.
#[inline]
fn leaf<'a>(edit: &'a Edit<'_>) -> (&'a B256, &'a [u8]) {
    (&edit.span.first, edit.leaves.values(edit.at.clone()))
}

fn keys<'a>(edits: &'a [Edit<'_>]) -> impl Iterator<Item = &'a B256> {
    edits.iter().map(|edit| &edit.span.first)
}

/// Reads those pages of `targets` that the flat pass may take.
fn read(planner: &Planner<'_>, reader: &PartReader<'_>, targets: &[Target<'_>]) -> PlainPages {
    let is_of_one_key =
        |edit: &Edit<'_>| edit.span.first == edit.span.last && edit.packed.is_none();
    let wanted = |target: &Target<'_>| {
        let &Target { tree, path, cell, edits, storage, .. } = target;
        let Cell::Page { node, stored } = cell else { return None };
        let page = IndexedPage { tree, path, node, stored };
        let is_plain = (1..=MOST_EDITS).contains(&edits.len())
            && path.depth() < 64
            && stored.base().bytes() <= 2 * planner.options.page_limit(path.depth()) as u64
            && edits.iter().chain(storage).all(is_of_one_key)
            && takes_delta(planner, &page, edits.iter().map(Edit::loose_bytes).sum());
        is_plain.then(|| (page, Nibbles::of(&path, keys(edits))))
    };
    PlainPages::read(reader, &Vec::from_iter(targets.iter().map(wanted)))
}

/// Adds `deltas` to `out`, which had `bytes` before their reverts.
fn finish(
    planner: &Planner<'_>,
    deltas: PlainDeltas<'_>,
    bytes: usize,
    out: &mut Changes,
) -> Result<()> {
    deltas.finish(&mut out.records, |page, node, record, revert| {
        out.pages.push(PageChange::of_delta(page, node, record, revert));
    });
    planner.count_drafted(out.bytes() - bytes)
}

/// Adds to `out` the changes for `targets`, which are in storage trees. Returns those that it does not take.
pub(super) fn edit_plain_slots<'a>(
    planner: &Planner<'_>,
    reader: &PartReader<'_>,
    targets: &[Target<'a>],
    out: &mut Changes,
) -> Result<Vec<Target<'a>>> {
    planner.check_size()?;
    let PlainPages { buffer, pages } = &read(planner, reader, targets);
    let bytes = out.bytes();
    let mut deltas = PlainDeltas::new(buffer, pages.len());
    let mut found = Vec::new();
    let mut others = Vec::new();
    for (target, page) in targets.iter().zip(pages) {
        let added_bytes = page.as_ref().and_then(|page| {
            found.clear();
            page.find(buffer, keys(target.edits), &mut found)?;
            let edits = found.iter().zip(target.edits);
            let edits =
                edits.map(|(found, edit)| LeafEdit { found, value: leaf(edit).1, inline: None });
            let may_have = |added, lost| may_have_delta(planner, &page.indexed, added, lost);
            deltas.add(page, edits, &mut out.reverts, may_have)
        });
        match added_bytes {
            Some(bytes) => out.added_bytes += bytes,
            None => others.push(target.clone()),
        }
    }
    finish(planner, deltas, bytes, out)?;
    Ok(others)
}

/// An edited account of a plain page.
struct Edited<'a> {
    /// As the block has it, which is without a storage root.
    slim: Cow<'a, [u8]>,
    /// The root of its slots, which is the old one until their edits have been hashed.
    storage_root: B256,
    storage: &'a [Edit<'a>],
    inline: Option<InlineEdit>,
    /// Where in [`Accounts::values`] it is with that root.
    value: Range<usize>,
}

/// The edited accounts of a chunk, ascending, and their storage.
#[derive(Default)]
struct Accounts<'a> {
    found: Vec<Found<'a>>,
    edited: Vec<Edited<'a>>,
    values: Vec<u8>,
    inline: InlineEdits,
    paged: Vec<Target<'a>>,
    /// Room to work in.
    found_slots: Vec<Found<'a>>,
}

/// The same as [`edit_plain_slots`] for pages of accounts, with the storage of those accounts.
pub(super) fn edit_plain_accounts<'a>(
    planner: &Planner<'_>,
    reader: &PartReader<'_>,
    targets: &[Target<'a>],
    out: &mut Changes,
) -> Result<Vec<Target<'a>>> {
    planner.check_size()?;
    let slots = targets.iter().flat_map(|target| target.storage);
    planner.index.prefetch(slots.map(|edit| (edit.tree, &edit.span.first)), true);
    let PlainPages { buffer, pages } = &read(planner, reader, targets);
    let mut accounts = Accounts::default();
    accounts.found.reserve(2 * targets.len());
    accounts.edited.reserve(2 * targets.len());
    accounts.paged.reserve(2 * targets.len());
    let mut taken = Vec::with_capacity(targets.len());
    let mut others = Vec::new();
    for (target, page) in targets.iter().zip(pages) {
        match page
            .as_ref()
            .and_then(|page| Some((page, accounts.add(planner, target, page, buffer)?)))
        {
            Some((page, at)) => taken.push((target, page, at)),
            None => others.push(target.clone()),
        }
    }
    if taken.is_empty() {
        return Ok(others);
    }
    accounts.write_storage(planner, out)?;

    let bytes = out.bytes();
    let mut deltas = PlainDeltas::new(buffer, taken.len());
    let mut drafts = Vec::new();
    for (target, page, at) in taken {
        let may_have = |added, lost| may_have_delta(planner, &page.indexed, added, lost);
        match deltas.add(page, accounts.edits(at.clone()), &mut out.reverts, may_have) {
            Some(added_bytes) => out.added_bytes += added_bytes,
            None => {
                // Its storage has been written, so only the page itself goes the general way.
                let draft =
                    Draft::of_page(planner, target, &page.indexed, &mut Scratch::default())?;
                let draft = draft.apply(&accounts.changes(at))?;
                out.added_bytes += draft.added_bytes();
                drafts.push(draft);
            }
        }
    }
    finish(planner, deltas, bytes, out)?;
    if !drafts.is_empty() {
        planner.write_drafts(&mut drafts, out)?;
    }
    Ok(others)
}

impl<'a> Accounts<'a> {
    /// Adds the edited accounts of a page and returns their indexes, or adds none.
    fn add(
        &mut self,
        planner: &Planner<'_>,
        target: &Target<'a>,
        page: &PlainPage,
        buffer: &'a [u8],
    ) -> Option<Range<usize>> {
        let (first, first_paged) = (self.found.len(), self.paged.len());
        let mut add_all = || {
            page.find(buffer, keys(target.edits), &mut self.found)?;
            let mut storage = target.storage;
            for (at, edit) in (first..).zip(target.edits) {
                let (key, slim) = leaf(edit);
                let slim = match edit.patch {
                    Some(patch) => {
                        patched(self.found[at].value, patch).ok()?.unwrap_or_default().into()
                    }
                    None => slim.into(),
                };
                let count = storage.iter().take_while(|slot| owner(slot) == key).count();
                self.add_account(planner, at, slim, storage.split_off(..count)?)?;
            }
            storage.is_empty().then_some(())
        };
        if add_all().is_some() {
            return Some(first..self.found.len());
        }
        self.found.truncate(first);
        self.edited.truncate(first);
        self.paged.truncate(first_paged);
        None
    }

    /// Adds the account that has been found `at` this index. It edits inline storage, and finds the pages of any other.
    #[inline]
    fn add_account(
        &mut self,
        planner: &Planner<'_>,
        at: usize,
        slim: Cow<'a, [u8]>,
        storage: &'a [Edit<'a>],
    ) -> Option<()> {
        let found = &self.found[at];
        let links = |slim: &[u8]| if slim.is_empty() { NO_LINKS } else { Account::links(slim) };
        let old @ (mut storage_root, old_code) = links(found.value);
        let loses_links = slim.is_empty() && (old != NO_LINKS || !storage.is_empty());
        if loses_links
            || links(&slim).1 != old_code
            || found.has_deleted_slots()
            || planner.debts.get(found.key).is_some()
        {
            return None;
        }
        let tree = Tree::Storage(*found.key);
        let has_no_storage = old == NO_LINKS && storage.is_empty();
        let root = if has_no_storage { Cell::Empty } else { planner.index.root(tree) };
        let mut inline = None;
        if let Some(node) = root.node_ref() {
            storage_root = node.hash();
            if old == NO_LINKS || self.inline.bytes_of(found).ok()? > 0 {
                return None;
            }
            if !storage.is_empty() {
                if planner.merges.contains(&(tree, Path::ROOT)) {
                    return None;
                }
                Target::root(tree, root, storage).locate(planner, &mut self.paged);
            }
        } else if !storage.is_empty() {
            let old_bytes = self.inline.bytes_of(found).ok()?;
            let new_bytes: usize = storage.iter().map(Edit::loose_bytes).sum();
            if old_bytes + new_bytes > planner.options.inline_limit() || storage.len() > MOST_EDITS
            {
                return None;
            }
            let slots = storage.iter().map(leaf);
            inline = Some(self.inline.edit((found, old_bytes), slots, &mut self.found_slots).ok()?);
        }
        self.edited.push(Edited { slim, storage_root, storage, inline, value: 0..0 });
        Some(())
    }

    /// Adds the pages of their storage to `out`, and gives each account its value.
    fn write_storage(&mut self, planner: &Planner<'_>, out: &mut Changes) -> Result<()> {
        let hashed = self.inline.hash();
        let roots = write_paged_storage(planner, &self.paged, out.pages.len(), out)?;
        let mut roots = roots.into_iter().peekable();
        let mut slim = Vec::new();
        for (found, account) in self.found.iter().zip(&mut self.edited) {
            if let Some(edit) = &account.inline {
                account.storage_root = hashed.root(edit.tree);
                out.added_bytes += edit.added_bytes;
            } else if let Some((_, root)) = roots.next_if(|it| it.0 == Tree::Storage(*found.key)) {
                account.storage_root = root;
            }
            let start = self.values.len();
            if account.storage_root == EMPTY_ROOT {
                self.values.extend_from_slice(&account.slim);
            } else {
                Account::with_storage_root(&account.slim, &account.storage_root, &mut slim);
                self.values.extend_from_slice(&slim);
            }
            account.value = start..self.values.len();
        }
        Ok(())
    }

    /// The edits of the accounts `at` these indexes.
    #[inline]
    fn edits(&self, at: Range<usize>) -> impl Iterator<Item = LeafEdit<'_>> {
        self.found[at.clone()].iter().zip(&self.edited[at]).map(|(found, account)| LeafEdit {
            found,
            value: &self.values[account.value.clone()],
            inline: account.inline.as_ref().map(|edit| (edit, &self.inline)),
        })
    }

    /// The same, as changes to their page as it is now.
    fn changes(&self, at: Range<usize>) -> Vec<u8> {
        let mut changes = Vec::new();
        for (found, account) in self.found[at.clone()].iter().zip(&self.edited[at]) {
            let mut nested = Vec::new();
            if account.inline.is_some() {
                for (key, value) in account.storage.iter().map(leaf) {
                    Change { key, value, nested: &[] }.put(Kind::Slot, &mut nested);
                }
            }
            let value = &self.values[account.value.clone()];
            Change { key: found.key, value, nested: &nested }.put(Kind::Account, &mut changes);
        }
        changes
    }
}

#[cfg(test)]
mod tests;

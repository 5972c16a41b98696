//! Working out a write before it is made: which ranges become pages, which go leaf by leaf, and
//! whose debts may change. Nothing here changes the store.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use larkspur_trie::{
    Account, EMPTY_CODE, EMPTY_ROOT, Leaves, Proven, ProvenRange, SMALL_SUBTREE, Span, Tree,
};

use crate::changes::Changes;
use crate::keys::Position;
use crate::rehash::{PARALLEL_SPANS, Patch, in_chunks};
use crate::{Cursor, Debt, Result, Store};

/// The most that is read ahead for one range. A healed leaf replaces one or a few.
const READ_AHEAD_BYTES: usize = 1 << 10;

/// What a write adds or drops leaf by leaf may take this share of the log's memory.
const BY_LEAF_SHARE: usize = 16;

/// An account whose debt has to be worked out again. One that is gone names nothing.
#[derive(Debug)]
pub(crate) struct Touched {
    pub storage_root: B256,
    pub code_hash: B256,
    pub local_root: B256,
    pub proven: bool,
    /// The spans of its storage that were written.
    pub filled: Vec<Span>,
}

impl Touched {
    pub(crate) fn gone(local_root: B256) -> Self {
        let (storage_root, code_hash) = (EMPTY_ROOT, EMPTY_CODE);
        Self { storage_root, code_hash, local_root, proven: false, filled: Vec::new() }
    }

    pub(crate) fn owing(debt: &Debt) -> Self {
        let (storage_root, code_hash) = (debt.storage_root, debt.code.unwrap_or(EMPTY_CODE));
        Self { storage_root, code_hash, ..Self::gone(debt.local_root) }
    }
}

/// A write, worked out but not yet made.
#[derive(Default)]
pub(crate) struct Plan<'a> {
    pub touched: BTreeMap<B256, Touched>,
    pub patches: Vec<Patch>,
    /// Ranges to be written as pages. The others are in `changes`, leaf by leaf.
    pub pages: Vec<&'a ProvenRange>,
    pub changes: Changes,
    /// The account tree's spans that were written.
    pub filled: Vec<Span>,
    pub added_bytes: i64,
}

impl Store {
    /// Works out the write of `proven`.
    pub(crate) fn plan<'a>(&self, proven: &'a Proven) -> Result<Plan<'a>> {
        let (mut plan, mut cursor) = (Plan::default(), self.view.cursor());
        let mut read_ahead = self.read_ahead(proven.ranges())?.into_iter();
        for range in proven.ranges() {
            let (leaves, ahead) = (proven.leaves(range.tree), read_ahead.next().flatten());
            let old = |cursor: &mut _| match ahead {
                None => old_leaves(cursor, range, self.max_by_leaf()),
                some => Ok(some),
            };
            let Tree::Storage(account) = range.tree else {
                let old = old(&mut cursor)?;
                self.touch_accounts(&mut cursor, range, old.as_ref(), leaves, &mut plan.touched)?;
                plan.filled.push(range.span);
                self.plan_range(&mut cursor, range, old, leaves, &mut plan)?;
                continue;
            };
            if !plan.touched.contains_key(&account)
                && let Some(debt) = self.debts.open.get(&account)
            {
                plan.touched.insert(account, Touched::owing(debt));
            }
            let Some(touched) = plan.touched.get_mut(&account) else { continue };
            if touched.storage_root == EMPTY_ROOT || touched.storage_root == touched.local_root {
                continue;
            }
            // Most trees are new, small and whole: their root is known, and they keep no branch.
            if let Some(root) = range.root
                && range.span == Span::ALL
                && touched.local_root == EMPTY_ROOT
                && range.at.len() <= SMALL_SUBTREE
                && !self.goes_by_leaf(&mut cursor, range)?
            {
                touched.local_root = root;
                if root != touched.storage_root {
                    touched.filled.push(Span::ALL);
                }
                plan.added_bytes += leaves.bytes_at(range.at.clone()) as i64;
                plan.pages.push(range);
                continue;
            }
            touched.filled.push(range.span);
            let old = old(&mut cursor)?;
            self.plan_range(&mut cursor, range, old, leaves, &mut plan)?;
        }
        Ok(plan)
    }

    /// The most bytes of a range that are written leaf by leaf.
    fn max_by_leaf(&self) -> usize {
        if self.is_logging() {
            self.options.fold_bytes / BY_LEAF_SHARE
        } else {
            self.options.page_bytes
        }
    }

    /// [`old_leaves`] for each range of a large heal, and nothing for any other write. Healed
    /// leaves lie a page apart, so these reads are most of a plan, and worth all the cores.
    fn read_ahead(&self, ranges: &[ProvenRange]) -> Result<Vec<Option<Leaves>>> {
        if ranges.len() < PARALLEL_SPANS || ranges.iter().any(|range| range.root.is_some()) {
            return Ok(Vec::new());
        }
        let read = |ranges: &[ProvenRange]| {
            let mut cursor = self.view.cursor();
            let old = |range| old_leaves(&mut cursor, range, READ_AHEAD_BYTES);
            ranges.iter().map(old).collect::<Result<Vec<_>>>()
        };
        Ok(in_chunks(ranges, true, read)?.into_iter().flatten().collect())
    }

    /// Notes the accounts in a range, old and new, that name storage or code.
    fn touch_accounts(
        &self,
        cursor: &mut Cursor<'_>,
        range: &ProvenRange,
        old: Option<&Leaves>,
        leaves: &Leaves,
        touched: &mut BTreeMap<B256, Touched>,
    ) -> Result<()> {
        let mut note_old = |key: &B256, slim: &[u8]| {
            let (named_root, _) = Account::links(slim);
            let debt = self.debts.open.get(key);
            if debt.is_some() || named_root != EMPTY_ROOT {
                touched
                    .insert(*key, Touched::gone(debt.map_or(named_root, |debt| debt.local_root)));
            }
        };
        if let Some(old) = old {
            old.iter().for_each(|(key, slim)| note_old(key, slim));
        } else {
            cursor.scan_span(Tree::Accounts, range.span, |key, slim| {
                note_old(key, slim);
                true
            })?;
        }
        for (key, slim) in leaves.slice(range.at.clone()) {
            let (storage_root, code_hash) = Account::links(slim);
            if storage_root != EMPTY_ROOT || code_hash != EMPTY_CODE {
                let touched = touched.entry(*key).or_insert(Touched::gone(EMPTY_ROOT));
                (touched.storage_root, touched.code_hash) = (storage_root, code_hash);
                touched.proven = true;
            }
        }
        Ok(())
    }

    /// Whether writing a range as pages would rewrite one, or disturb a held root.
    fn goes_by_leaf(&self, cursor: &mut Cursor<'_>, range: &ProvenRange) -> Result<bool> {
        if self.is_logging() {
            return Ok(true);
        }
        let (first, last) = Position::ends(range.tree, range.span);
        cursor.pages.seek(first)?;
        Ok(cursor.pages.page().is_some_and(|(_, start, _)| start <= last))
    }

    /// Adds a range that replaces the leaves `old`, or too many to list, unless it changes nothing.
    fn plan_range<'a>(
        &self,
        cursor: &mut Cursor<'_>,
        range: &'a ProvenRange,
        old: Option<Leaves>,
        leaves: &Leaves,
        plan: &mut Plan<'a>,
    ) -> Result<()> {
        let (all_old, old) = (old.is_some(), old.unwrap_or_default());
        let (new_bytes, most) = (leaves.bytes_at(range.at.clone()), self.max_by_leaf());
        if all_old && old.iter().eq(leaves.slice(range.at.clone())) {
            return Ok(());
        }
        if all_old {
            plan.added_bytes += new_bytes as i64 - old.bytes() as i64;
        }
        // A few facts can empty most of a giant tree, so what they drop is bounded in all.
        let dropped = plan.added_bytes.min(0).unsigned_abs() as usize;
        let too_much = old.bytes() > new_bytes && dropped > self.options.fold_bytes / BY_LEAF_SHARE;
        if all_old
            && new_bytes <= most
            && !too_much
            && (!old.is_empty() || self.goes_by_leaf(cursor, range)?)
        {
            let at = |key: &B256| Position { tree: range.tree, key: *key };
            let changed = &mut plan.changes.leaves;
            changed.extend(old.keys().iter().map(|key| (at(key), Vec::new())));
            for (key, value) in leaves.slice(range.at.clone()) {
                match old.keys().binary_search(key) {
                    Ok(index) if old.value(index) == value => changed.remove(&at(key)),
                    _ => changed.insert(at(key), value.to_vec()),
                };
            }
        } else {
            plan.pages.push(range);
        }

        let patch = Patch::of(range.tree, &mut plan.patches);
        patch.spans.push(range.span);
        patch.subtrees.extend(&range.subtrees);
        patch.branches.extend(range.branches.iter().cloned());
        for (key, value) in range.unhashed(leaves) {
            patch.leaves.push(*key, value);
        }
        Ok(())
    }
}

/// The leaves that a range replaces, unless they take more than `most` bytes.
fn old_leaves(cursor: &mut Cursor<'_>, range: &ProvenRange, most: usize) -> Result<Option<Leaves>> {
    let mut old = Leaves::default();
    let all = cursor.scan_span(range.tree, range.span, |key, value| {
        old.push(*key, value);
        old.bytes() <= most
    })?;
    Ok(all.then_some(old))
}

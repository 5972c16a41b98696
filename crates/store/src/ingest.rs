//! Writing what peers have proven: ranges, healed leaves and code.
//!
//! One write is one batch, with the leaves, the hashes above them, the debts of every account that
//! it touches, and the gaps that it closes. So progress never runs ahead of data.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use larkspur_chain::Block;
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Leaves, Proven, ProvenRange, Span, Tree};

use crate::changes::{BranchChange, Changes};
use crate::fold::delete_branches;
use crate::keys::Position;
use crate::rehash::{PARALLEL_SPANS, Patch, in_chunks, rehash};
use crate::rewrite::Rewriter;
use crate::{Batch, Column, Cursor, Debt, Op, Prepared, Result, Store, View};

/// The most that is read ahead for one range. A healed leaf replaces one or a few.
const READ_AHEAD_BYTES: usize = 1 << 10;

/// What a write did.
#[derive(Debug)]
pub struct Written {
    /// The root of the accounts after it.
    pub root: B256,
    /// The debts that it opened, closed, changed, or whose accounts it proved again.
    pub debts: Vec<DebtChange>,
    /// See [`Store::stored_bytes`].
    pub stored_bytes: u64,
    /// Whether it is durable already, and needs no checkpoint.
    pub durable: bool,
}

/// An account's debt after a write.
#[derive(Debug)]
pub struct DebtChange {
    /// The account's key.
    pub account: B256,
    /// What it owes now.
    pub debt: Option<Debt>,
    /// Whether the account itself was among the leaves written.
    pub proven: bool,
}

/// An account whose debt has to be worked out again. One that is gone names nothing.
#[derive(Debug)]
pub(crate) struct Touched {
    pub storage_root: B256,
    pub code_hash: B256,
    local_root: B256,
    proven: bool,
    /// The spans of its storage that were written.
    filled: Vec<Span>,
}

impl Touched {
    pub(crate) fn gone(local_root: B256) -> Self {
        let (storage_root, code_hash) = (EMPTY_ROOT, EMPTY_CODE);
        Self { storage_root, code_hash, local_root, proven: false, filled: Vec::new() }
    }

    fn owing(debt: &Debt) -> Self {
        let (storage_root, code_hash) = (debt.storage_root, debt.code.unwrap_or(EMPTY_CODE));
        Self { storage_root, code_hash, ..Self::gone(debt.local_root) }
    }
}

/// A write, worked out but not yet made.
#[derive(Default)]
struct Plan<'a> {
    touched: BTreeMap<B256, Touched>,
    patches: Vec<Patch>,
    /// Ranges to be written as pages. The others are in `changes`, leaf by leaf.
    pages: Vec<&'a ProvenRange>,
    changes: Changes,
    /// The account tree's spans that were written.
    filled: Vec<Span>,
    added_bytes: i64,
}

impl Store {
    /// Makes the local tree agree with `proven` wherever that speaks.
    ///
    /// Storage is written only where it is owed, so a late range cannot undo a finished tree, and
    /// no slot outlives its account. A store that holds roots keeps them through a small write.
    pub fn write(&mut self, proven: &Proven) -> Result<Written> {
        let mut plan = self.plan(proven)?;
        if self.is_logging()
            && (!plan.pages.is_empty() || self.log.memory_bytes > self.options.fold_bytes)
        {
            self.let_go()?;
            plan = self.plan(proven)?;
        }
        let roots = rehash(&self.view, &plan.patches, &mut plan.changes.branches)?;
        for (patch, root) in plan.patches.iter().zip(roots) {
            match patch.tree {
                Tree::Accounts => self.meta.root = root,
                Tree::Storage(account) => drop(
                    plan.touched.entry(account).and_modify(|touched| touched.local_root = root),
                ),
            }
        }
        self.carry_out(proven, plan)
    }

    /// Applies blocks to whatever parts of the state are here, so that they need not be healed.
    ///
    /// Nothing is checked against a root, and nothing needs to be: every hash is still computed from
    /// the stored leaves, so whatever this leaves wrong, healing finds.
    pub fn roll_forward(&mut self, blocks: &[Block]) -> Result<Written> {
        if self.is_logging() && self.log.memory_bytes > self.options.fold_bytes {
            self.let_go()?;
        }
        let Prepared { root, changes, codes, accounts, .. } = self.prepare(blocks)?;
        self.meta.root = root;
        self.carry_out(
            &Proven::from_codes(codes),
            Plan { touched: accounts, changes, ..Plan::default() },
        )
    }

    fn carry_out(&mut self, proven: &Proven, mut plan: Plan<'_>) -> Result<Written> {
        let mut batch = Batch::new();
        let debts = self.settle(proven, &mut plan, &mut batch)?;
        plan.filled.iter().for_each(|span| self.meta.gaps.remove(*span));
        self.meta.stored_bytes = self.meta.stored_bytes.saturating_add_signed(plan.added_bytes);

        let durable = self.is_logging();
        if durable {
            self.write_logged(&plan.changes, batch)?;
        } else {
            self.lay_out(proven, plan, &mut batch)?;
            self.write_straight(batch)?;
        }
        Ok(Written { root: self.meta.root, debts, stored_bytes: self.meta.stored_bytes, durable })
    }

    fn plan<'a>(&self, proven: &'a Proven) -> Result<Plan<'a>> {
        let (mut plan, mut cursor) = (Plan::default(), self.view.cursor());
        let mut read_ahead = self.read_ahead(proven.ranges())?.into_iter();
        for range in proven.ranges() {
            let (leaves, ahead) = (proven.leaves(range.tree), read_ahead.next().flatten());
            let old = |cursor: &mut _| match ahead {
                None => old_leaves(cursor, range, self.most_by_leaf()),
                some => Ok(some),
            };
            let Tree::Storage(account) = range.tree else {
                let old = old(&mut cursor)?;
                self.touch_accounts(&mut cursor, range, old.as_ref(), leaves, &mut plan.touched)?;
                plan.filled.push(range.span);
                self.plan_range(&mut cursor, range, old, leaves, &mut plan)?;
                continue;
            };
            if !plan.touched.contains_key(&account) {
                plan.touched.extend(
                    self.debts.open.get(&account).map(|debt| (account, Touched::owing(debt))),
                );
            }
            let Some(touched) = plan.touched.get_mut(&account) else { continue };
            if touched.storage_root == EMPTY_ROOT || touched.storage_root == touched.local_root {
                continue;
            }
            // Most trees are new, small and whole: their root is known, and they keep no branch.
            if let Some(root) = range.root
                && range.span == Span::ALL
                && touched.local_root == EMPTY_ROOT
                && range.at.len() <= larkspur_trie::SMALL_SUBTREE
                && !self.goes_by_leaf(&mut cursor, range)?
            {
                touched.local_root = root;
                touched.filled.extend((root != touched.storage_root).then_some(Span::ALL));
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
    fn most_by_leaf(&self) -> usize {
        if self.is_logging() { self.options.fold_bytes / 16 } else { self.options.page_bytes }
    }

    /// [`old_leaves`] for each range of a large heal, and nothing for any other write. Healed leaves
    /// lie a page apart, so these reads are most of a plan, and worth all the cores.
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
        let mut note = |key: &B256, slim: &[u8]| {
            match (self.debts.open.get(key), Account::links(slim)) {
                (None, (EMPTY_ROOT, _)) => {}
                (None, (root, _)) => drop(touched.insert(*key, Touched::gone(root))),
                (Some(debt), _) => drop(touched.insert(*key, Touched::gone(debt.local_root))),
            }
            true
        };
        match old {
            Some(old) => old.iter().all(|(key, slim)| note(key, slim)),
            None => cursor.scan_span(Tree::Accounts, range.span, note)?,
        };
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

    fn plan_range<'a>(
        &self,
        cursor: &mut Cursor<'_>,
        range: &'a ProvenRange,
        old: Option<Leaves>,
        leaves: &Leaves,
        plan: &mut Plan<'a>,
    ) -> Result<()> {
        let (all_old, old) = (old.is_some(), old.unwrap_or_default());
        let (new_bytes, most) = (leaves.bytes_at(range.at.clone()), self.most_by_leaf());
        if all_old && old.iter().eq(leaves.slice(range.at.clone())) {
            return Ok(());
        }
        plan.added_bytes += if all_old { new_bytes as i64 - old.bytes() as i64 } else { 0 };
        // A few facts can empty most of a giant tree, so what they drop is bounded in all.
        let dropped = plan.added_bytes.min(0).unsigned_abs() as usize;
        let too_much = old.bytes() > new_bytes && dropped > self.options.fold_bytes / 16;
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

    /// Stores the code, and works out the debt of every touched account.
    fn settle(
        &mut self,
        proven: &Proven,
        plan: &mut Plan<'_>,
        batch: &mut Batch,
    ) -> Result<Vec<DebtChange>> {
        for (hash, code) in proven.codes() {
            for account in self.debts.waiting_for(*hash) {
                let touched = plan.touched.entry(account);
                let touched = touched.or_insert_with(|| Touched::owing(&self.debts.open[&account]));
                if touched.code_hash == *hash {
                    touched.code_hash = EMPTY_CODE;
                }
            }
            self.debts.add_code(*hash, code, batch);
            plan.added_bytes += code.len() as i64;
        }
        // A view's snapshot lacks the code that was logged since it was taken.
        let disk = self.reader.disk.snapshot();
        let mut changes = Vec::new();
        for (&account, touched) in &mut plan.touched {
            if touched.storage_root == EMPTY_ROOT && touched.local_root != EMPTY_ROOT {
                plan.changes.wipe(account);
                touched.local_root = EMPTY_ROOT;
            }
            let code = self.debts.missing(touched.code_hash, &*disk)?;
            let mut debt = Debt::owed(touched.storage_root, touched.local_root, code);
            let old = self.debts.open.get(&account);
            if let Some(debt) = debt.as_mut().filter(|debt| debt.owes_storage()) {
                if let Some(old) = old.filter(|old| !old.gaps.is_empty()) {
                    debt.gaps.clone_from(&old.gaps);
                }
                touched.filled.iter().for_each(|span| debt.gaps.remove(*span));
            }
            if debt.is_some() || old.is_some() {
                changes.push(DebtChange { account, debt: debt.clone(), proven: touched.proven });
                self.debts.set(account, debt, batch);
            }
        }
        Ok(changes)
    }

    /// Turns a plan into pages, deltas and branches.
    fn lay_out(&self, proven: &Proven, plan: Plan<'_>, batch: &mut Batch) -> Result<()> {
        let View { snapshot, .. } = &self.view;
        let Changes { wipes, leaves, branches } = plan.changes;
        let mut steps: Vec<_> = plan.pages.iter().map(|r| (r.tree, r.span, r.at.clone())).collect();
        for tree in wipes.into_iter().map(Tree::Storage) {
            delete_branches(&**snapshot, tree, batch)?;
            steps.push((tree, Span::ALL, 0..0));
        }
        steps.sort_by_key(|(tree, span, _)| (*tree, span.first));

        let mut rewriter = Rewriter::new(&**snapshot, self.options.page_bytes, batch);
        let from = steps.iter().find_map(|(tree, ..)| tree.account()).unwrap_or_default();
        let owed = self.debts.open.range(from..).filter(|(_, debt)| !debt.gaps.is_empty());
        let mut owed = owed.map(|(account, _)| Tree::Storage(*account));
        let (mut next_owed, mut previous) = (None, Tree::Accounts);
        for (tree, span, at) in steps {
            // Storage that is still to come would have to split a page that reached across it.
            if previous == Tree::Accounts || next_owed.is_some_and(|owed| owed <= tree) {
                rewriter.end_page();
                if tree != Tree::Accounts && next_owed.is_none_or(|owed| owed < tree) {
                    next_owed = owed.find(|owed| *owed >= tree);
                }
            }
            previous = tree;
            rewriter.clear(Position::ends(tree, span))?;
            for (key, value) in proven.leaves(tree).slice(at) {
                rewriter.push(&tree, key, value);
            }
        }
        rewriter.finish();
        batch.extend(
            leaves.into_iter().map(|(at, value)| Op::Put(Column::Deltas, at.to_bytes(), value)),
        );
        batch.extend(branches.into_iter().map(BranchChange::into_op));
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

//! Writing what peers have proven: ranges, healed leaves and code.
//!
//! One write is one batch, with the leaves, the hashes above them, the debts of every account that
//! it touches, and the gaps that it closes. So progress never runs ahead of data.

use alloy_primitives::B256;
use larkspur_chain::{Block, TrustedHeader};
use larkspur_trie::{EMPTY_CODE, EMPTY_ROOT, Proven, Span, Tree};

use crate::blocks::OwedStorage;
use crate::changes::{BranchChange, Changes};
use crate::fold::delete_branches;
use crate::keys::Position;
use crate::plan::{Plan, Touched};
use crate::rehash::rehash;
use crate::rewrite::Rewriter;
use crate::{Batch, Column, Debt, Op, Prepared, Result, Store};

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
                Tree::Storage(account) => {
                    if let Some(touched) = plan.touched.get_mut(&account) {
                        touched.local_root = root;
                    }
                }
            }
        }
        self.carry_out(proven, plan)
    }

    /// Applies blocks to whatever parts of the state are here, so that they need not be healed.
    ///
    /// Nothing is checked against a root, and nothing needs to be: every hash is still computed
    /// from the stored leaves, so whatever this leaves wrong, healing finds.
    pub fn roll_forward(&mut self, blocks: &[Block]) -> Result<Written> {
        self.make_room_in_log()?;
        self.apply_unchecked(blocks, OwedStorage::Partial)
    }

    /// Durably applies the blocks from [`Self::base`] up to `header` to a store that a heal left
    /// unfinished, and makes `header` the base.
    ///
    /// A heal changes only leaves that later blocks change too, and blocks overwrite them. So the
    /// store is whole at `header` once that is no older than any root that was healed to.
    pub fn replay(&mut self, blocks: &[Block], header: TrustedHeader) -> Result<Written> {
        self.make_room_in_log()?;
        self.meta.base = Some(header);
        let written = self.apply_unchecked(blocks, OwedStorage::Outdated)?;
        if !written.durable {
            self.reader.disk.checkpoint()?;
        }
        Ok(Written { durable: true, ..written })
    }

    fn make_room_in_log(&mut self) -> Result<()> {
        if self.is_logging() && self.log.memory_bytes > self.options.fold_bytes {
            self.let_go()?;
        }
        Ok(())
    }

    fn apply_unchecked(&mut self, blocks: &[Block], owed: OwedStorage) -> Result<Written> {
        let Prepared { root, changes, codes, accounts, .. } = self.prepare_with(blocks, owed)?;
        self.meta.root = root;
        let plan = Plan { touched: accounts, changes, ..Plan::default() };
        self.carry_out(&Proven::from_codes(codes), plan)
    }

    /// Makes a plan whose hashes are known into one batch, and writes that.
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
        let snapshot = &*self.view.snapshot;
        let Changes { wipes, leaves, branches } = plan.changes;
        let mut steps: Vec<_> =
            plan.pages.iter().map(|range| (range.tree, range.span, range.at.clone())).collect();
        for tree in wipes.into_iter().map(Tree::Storage) {
            delete_branches(snapshot, tree, batch)?;
            steps.push((tree, Span::ALL, 0..0));
        }
        steps.sort_by_key(|(tree, span, _)| (*tree, span.first));

        let mut rewriter = Rewriter::new(snapshot, self.options.page_bytes, batch);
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

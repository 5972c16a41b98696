//! Reading the leaves and kept branches of one version of the state.

use std::sync::Arc;

use alloy_primitives::{B256, U256};
use larkspur_trie::{Account, Branch, Leaves, Path, Span, Tree, precedes};

use crate::deltas::DeltaCursor;
use crate::keys::{Position, branch_key};
use crate::nodes::Trail;
use crate::pages::PageCursor;
use crate::recent::{Recent, RecentLeaf, Version};
use crate::{Column, Result, Snapshot};

/// One version of the state. It never changes, and stays readable for as long as it is kept, even
/// after its root has left the window.
#[derive(Clone)]
pub struct View {
    pub(crate) snapshot: Arc<dyn Snapshot>,
    pub(crate) recent: Arc<Recent>,
    pub(crate) version: Version,
}

impl std::fmt::Debug for View {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("View").field("version", &self.version).finish_non_exhaustive()
    }
}

impl View {
    /// What a snapshot holds, with no recent changes over it.
    pub(crate) fn of(snapshot: Arc<dyn Snapshot>) -> Self {
        Self { snapshot, recent: Arc::default(), version: 0 }
    }

    /// A cursor. Reads that lie close together are much cheaper through the same one.
    pub fn cursor(&self) -> Cursor<'_> {
        Cursor {
            view: self,
            pages: PageCursor::new(&*self.snapshot),
            deltas: DeltaCursor::new(&*self.snapshot),
            recent: None,
            recent_floor: None,
            trail: Trail::default(),
        }
    }

    /// The account with this key.
    pub fn account(&self, key: &B256) -> Result<Option<Account>> {
        self.cursor().account(key)
    }

    /// The value of a slot; zero if there is none.
    pub fn slot(&self, account: &B256, key: &B256) -> Result<U256> {
        let value = self.cursor().get(Tree::Storage(*account), key)?;
        Ok(value.map_or(U256::ZERO, |value| U256::from_be_slice(&value)))
    }

    /// The kept branch at `path`.
    pub(crate) fn branch(&self, tree: Tree, path: Path) -> Result<Option<Branch>> {
        let (key, mut branch) = (branch_key(tree, &path), Branch::empty(path));
        let wiped = self.recent.wiped(tree, self.version);
        let known = self.recent.patch(&key, &mut branch, wiped, self.version)?;
        if known != Branch::ALL
            && wiped == 0
            && let Some(record) = self.snapshot.get(Column::Branches, &key)?
        {
            branch.fill(&record, known)?;
        }
        Ok(Some(branch).filter(|branch| branch.subtrees().next().is_some()))
    }
}

/// A reader of one [`View`] that remembers the page, branches and hashes that it last used.
pub struct Cursor<'a> {
    pub(crate) view: &'a View,
    pub(crate) pages: PageCursor<'a>,
    deltas: DeltaCursor<'a>,
    /// The first recent leaf at or after `recent_floor`.
    recent: Option<RecentLeaf>,
    recent_floor: Option<Position>,
    pub(crate) trail: Trail,
}

impl Cursor<'_> {
    /// Shows `visit` the leaves of `tree` in order, starting at `from`, for as long as it returns
    /// true. Returns whether it saw them all.
    pub fn scan(
        &mut self,
        tree: Tree,
        from: &B256,
        visit: impl FnMut(&B256, &[u8]) -> bool,
    ) -> Result<bool> {
        self.scan_span(tree, Span { first: *from, ..Span::ALL }, visit)
    }

    /// Like [`Self::scan`], for the leaves in `span` only.
    pub fn scan_span(
        &mut self,
        tree: Tree,
        span: Span,
        mut visit: impl FnMut(&B256, &[u8]) -> bool,
    ) -> Result<bool> {
        let (start, end) = Position::ends(tree, span);
        let past = Span::ALL.after(&span.last).map(|rest| rest.first);
        let wiped = self.view.recent.wiped(tree, self.view.version);
        let on_disk = wiped == 0;
        self.seek_recent(Some(start));
        if on_disk {
            self.pages.seek(start)?;
            self.deltas.seek(start)?;
        }
        // Each turn shows the pages' leaves up to the next changed one, and then that leaf's newest
        // value.
        loop {
            let inside = |at: &&Position| at.tree == tree && !precedes(&end.key, &at.key);
            let delta = self.deltas.position().filter(|_| on_disk).filter(inside).copied();
            let recent = self.recent.as_ref().map(|leaf| &leaf.at).filter(inside).copied();
            let changed = delta.into_iter().chain(recent).min();
            let until = changed.map(|at| at.key).or(past);
            if on_disk && !self.pages.visit(tree, until.as_ref(), &mut visit)? {
                return Ok(false);
            }
            let Some(at) = changed else { return Ok(true) };
            let newest = self.recent.as_ref().filter(|_| recent == changed);
            let newest = newest.and_then(|leaf| leaf.change.as_ref()).filter(|(v, _)| *v >= wiped);
            let from_delta = (delta == changed).then(|| self.deltas.value());
            // A leaf that only later versions change is left to the pages.
            if let Some(value) = newest.map(|(_, value)| &value[..]).or(from_delta) {
                if !value.is_empty() && !visit(&at.key, value) {
                    return Ok(false);
                }
                self.pages.skip(at);
            }
            if at == end {
                return Ok(!on_disk || self.pages.visit(tree, past.as_ref(), &mut visit)?);
            }
            if delta == changed {
                self.deltas.next()?;
            }
            self.seek_recent(at.next());
        }
    }

    /// The value of a leaf.
    pub fn get(&mut self, tree: Tree, key: &B256) -> Result<Option<Vec<u8>>> {
        let mut found = None;
        self.scan_span(tree, Span::only(*key), |_, value| {
            found = Some(value.to_vec());
            false
        })?;
        Ok(found)
    }

    /// The account with this key.
    pub fn account(&mut self, key: &B256) -> Result<Option<Account>> {
        Ok(self.get(Tree::Accounts, key)?.map(|slim| Account::from_slim(&slim)).transpose()?)
    }

    /// Appends the leaves in `span` to `leaves`.
    pub(crate) fn read(&mut self, tree: Tree, span: Span, leaves: &mut Leaves) -> Result<()> {
        self.scan_span(tree, span, |key, value| {
            leaves.push(*key, value);
            true
        })?;
        Ok(())
    }

    /// Moves to the first recent leaf at or after `to`, which is none past the very last position.
    fn seek_recent(&mut self, to: Option<Position>) {
        let at_hand = self.recent_floor.is_some_and(|floor| Some(floor) <= to)
            && self.recent.as_ref().is_none_or(|leaf| to <= Some(leaf.at));
        if !at_hand && self.view.version > 0 {
            self.recent = to.and_then(|to| self.view.recent.next_leaf(to, self.view.version));
            self.recent_floor = to;
        }
    }
}

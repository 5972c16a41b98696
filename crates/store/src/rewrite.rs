//! Replacing intervals of leaves in the pages.
//!
//! Pages inside an interval are deleted, with its deltas. A page that straddles an end is rewritten
//! with the leaves that it keeps. Where the store has nothing yet, as in a download, nothing is
//! read.

use alloy_primitives::B256;
use larkspur_trie::Tree;

use crate::deltas::DeltaCursor;
use crate::disk::POINT_DELETES;
use crate::keys::Position;
use crate::pages::{Page, PageBuilder, PageCursor};
use crate::{Batch, Column, Op, Result, Snapshot};

/// Takes ascending intervals, each followed by its new leaves, and adds the steps to a batch.
pub(crate) struct Rewriter<'a> {
    snapshot: &'a dyn Snapshot,
    batch: &'a mut Batch,
    pages: PageCursor<'a>,
    deltas: DeltaCursor<'a>,
    out: PageBuilder,
    /// A deleted page, and the first of its leaves that is neither dropped nor written again.
    open: Option<(Page, usize)>,
    /// The last leaf of the last page deleted.
    deleted_to: Option<Position>,
}

impl<'a> Rewriter<'a> {
    pub(crate) fn new(snapshot: &'a dyn Snapshot, page_bytes: usize, batch: &'a mut Batch) -> Self {
        let (pages, deltas) = (PageCursor::new(snapshot), DeltaCursor::new(snapshot));
        let out = PageBuilder::new(page_bytes);
        Self { snapshot, batch, pages, deltas, out, open: None, deleted_to: None }
    }

    /// Drops every leaf from `first` to `last`.
    pub(crate) fn clear(&mut self, (first, last): (Position, Position)) -> Result<()> {
        self.deltas.seek(first)?;
        if self.deltas.position().is_some_and(|at| *at <= last) {
            let (from, to) = (first.to_bytes(), last.bytes_after());
            self.snapshot.delete_between(Column::Deltas, &from, &to, self.batch)?;
        }
        self.drain(Some((first, last)));
        if self.open.is_some() {
            return Ok(());
        }
        // A new page must not reach across an old one that stays.
        if let Some(written) = self.out.last()
            && self.seek_kept(written)?.is_some_and(|(_, end)| end < first)
        {
            self.end_page();
        }
        let (mut from, mut deleted) = (first, 0);
        while self.open.is_none()
            && let Some((_, end)) = self.seek_kept(from)?.filter(|(start, _)| *start <= last)
        {
            deleted += 1;
            if deleted == POINT_DELETES && end < last {
                self.batch.push(Op::DeleteRange(Column::Pages, end.to_bytes(), last.to_bytes()));
                (from, self.deleted_to) = (last, Some(end));
                continue;
            }
            self.batch.push(Op::Delete(Column::Pages, end.to_bytes()));
            self.deleted_to = Some(end);
            self.open = self.pages.page().map(|(page, ..)| (page.clone(), 0));
            self.drain(Some((first, last)));
        }
        if deleted >= POINT_DELETES {
            self.deleted_to = self.deleted_to.max(Some(last));
        }
        Ok(())
    }

    /// Adds a leaf to the interval last cleared.
    #[inline]
    pub(crate) fn push(&mut self, tree: &Tree, key: &B256, value: &[u8]) {
        self.out.push(tree, key, value, self.batch);
    }

    /// Starts a new page with the next leaf, so that what is written between later splits none.
    pub(crate) fn end_page(&mut self) {
        self.out.end_page(self.batch);
    }

    pub(crate) fn finish(mut self) {
        self.drain(None);
        self.end_page();
    }

    /// The ends of the first page that is not deleted and ends at or after `from`.
    fn seek_kept(&mut self, from: Position) -> Result<Option<(Position, Position)>> {
        let from = match self.deleted_to {
            Some(deleted) if from <= deleted => deleted.next(),
            _ => Some(from),
        };
        let Some(from) = from else { return Ok(None) };
        self.pages.seek(from)?;
        Ok(self.pages.page().map(|(_, first, last)| (first, last)))
    }

    /// Writes the open page's leaves that lie before `cleared` and drops those inside it.
    fn drain(&mut self, cleared: Option<(Position, Position)>) {
        let Some((page, next)) = &mut self.open else { return };
        for at in *next..page.len() {
            let position = page.position(at);
            match cleared {
                Some((_, last)) if position > last => {
                    *next = at;
                    return;
                }
                Some((first, _)) if position >= first => {}
                _ => self.out.push(&position.tree, &position.key, page.value(at), self.batch),
            }
        }
        self.open = None;
    }
}

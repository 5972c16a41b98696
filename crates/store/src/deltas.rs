//! Deltas: changed leaves that rest on disk beside their pages.
//!
//! Rewriting a page for each changed leaf would write a hundred times the change. A delta hides
//! the page's leaf until enough have gathered for a rewrite to be worth it.

use crate::keys::Position;
use crate::{Column, Iter, Result, Snapshot};

/// A place among the deltas. Seeking within the gap before the delta at hand costs no read.
pub(crate) struct DeltaCursor<'a> {
    snapshot: &'a dyn Snapshot,
    iter: Option<Box<dyn Iter + 'a>>,
    /// The delta at hand is the first at or after this.
    floor: Option<Position>,
    position: Option<Position>,
}

impl<'a> DeltaCursor<'a> {
    pub(crate) fn new(snapshot: &'a dyn Snapshot) -> Self {
        Self { snapshot, iter: None, floor: None, position: None }
    }

    /// Moves to the first delta at or after `to`.
    pub(crate) fn seek(&mut self, to: Position) -> Result<()> {
        if self.floor.is_some_and(|floor| floor <= to) && self.position.is_none_or(|at| to <= at) {
            return Ok(());
        }
        self.floor = None;
        self.iter.get_or_insert_with(|| self.snapshot.iter(Column::Deltas)).seek(&to.to_bytes())?;
        self.load(Some(to))
    }

    /// Passes the delta at hand.
    pub(crate) fn next(&mut self) -> Result<()> {
        let (Some(iter), Some(at)) = (&mut self.iter, self.position) else { return Ok(()) };
        self.floor = None;
        iter.next()?;
        self.load(at.next())
    }

    fn load(&mut self, floor: Option<Position>) -> Result<()> {
        let item = self.iter.as_ref().and_then(|iter| iter.item());
        self.position = item.map(|(mut key, _)| Position::take(&mut key)).transpose()?;
        self.floor = floor;
        Ok(())
    }

    /// Where the delta at hand is; none past the last.
    pub(crate) fn position(&self) -> Option<&Position> {
        self.position.as_ref()
    }

    /// Its value, which is empty for a deletion.
    pub(crate) fn value(&self) -> &[u8] {
        self.iter.as_ref().and_then(|iter| iter.item()).map_or(&[], |(_, value)| value)
    }
}

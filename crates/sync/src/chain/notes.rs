//! When the [`ChainNotes`] are saved.
//!
//! A node that keeps up knows of each header before it has the block. To save that would add a sync to every block.
//! So the highest header is saved only by a node that does not keep up, and at most once in a checkpoint interval.

use std::time::Duration;

use larkspur_store::ChainNotes;

use super::Chain;
use crate::config::Config;

/// How far the store has kept up with them.
#[derive(Debug, Default)]
pub(super) struct SavedNotes {
    notes: ChainNotes,
    at: Option<Duration>,
}

impl SavedNotes {
    pub(super) fn new(notes: ChainNotes) -> Self {
        Self { notes, at: None }
    }
}

impl Chain {
    /// The notes, if they should be saved now. A node `can_follow` if it is complete and a peer serves roots.
    pub(crate) fn due_notes(
        &self,
        can_follow: bool,
        config: &Config,
        now: Duration,
    ) -> Option<ChainNotes> {
        let saved = &self.saved_notes;
        // A joiner saves its origin when it hears its first header, and so before it has a state.
        let has_begun = self.base().is_some() || self.headers().newest().is_some();
        let origin = self.witnesses.origin();
        if self.has_been_opened()
            && has_begun
            && !self.known.standing.follows_source
            && saved.notes.origin.as_ref() != Some(origin)
        {
            // The record may rest on the highest header, and so must not outlast the knowledge of that.
            let highest = self.highest().or(saved.notes.highest);
            let origin = Some(origin.clone());
            return Some(ChainNotes { origin, highest, ..saved.notes.clone() });
        }
        let base = self.base()?;
        let highest = self.highest();
        let lead = highest.map_or(0, |highest| highest.number() - base.number);
        let keeps_up = can_follow
            && self.freshness.admits(base, self.known.unix_ms)
            && (1..=config.fresh_intervals.into()).contains(&lead);
        let is_highest_due = !keeps_up
            && highest != saved.notes.highest.filter(|it| it.number() > base.number)
            && saved.at.is_none_or(|at| now >= at + config.checkpoint_interval);
        // A skip can wait for as long as the block log has the blocks that it stands for.
        let mut unsaved = self.known.skips.iter().filter(|it| !saved.notes.skips.contains(it));
        let has_new_skip = unsaved.any(|it| self.known.stored.before(base).start > it.from + 1);
        (is_highest_due || has_new_skip).then(|| ChainNotes {
            skips: self.known.skips.clone(),
            highest,
            ..saved.notes.clone()
        })
    }

    /// Notes that a checkpoint with `notes` has begun. If it fails, the store is opened again.
    pub(crate) fn on_saving_notes(&mut self, notes: ChainNotes, now: Duration) {
        if notes.origin == self.saved_notes.notes.origin {
            self.saved_notes.at = Some(now);
        }
        self.saved_notes.notes = notes;
    }
}

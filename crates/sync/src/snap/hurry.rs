//! Counting the heal passes that were lost or late, and deciding when round trips count for more than bytes.

use super::SnapSync;
use super::heal::Scope;

/// Heals are in a hurry once this many passes have been lost. One may be lost by chance.
const HURRIED_AFTER_PASSES: u32 = 2;

/// No more lost passes than this are held against the next heal. A majority of twenty to one has then
/// lost its say over leaving the pivot.
const MAX_CARRIED_PASSES: u32 = 4;

/// A heal that ends within this share of its root's freshness would have been in time without the hurry too.
/// In a state of real size that turns eight round trips into one or two.
const EARLY_SHARE: f64 = 1.0 / 16.0;

impl SnapSync {
    pub(crate) fn passes_lost(&self) -> u32 {
        self.passes_lost
    }

    /// Whether heals have not been ending in time.
    pub(crate) fn are_heals_late(&self) -> bool {
        self.passes_lost.saturating_add(self.sharing.passes_lost) >= HURRIED_AFTER_PASSES
    }

    /// Whether round trips count for more than bytes: in a pass, or for the debts that one has left.
    pub(crate) fn is_hurried(&self) -> bool {
        let is_ending = self.pivot.is_some() && self.accounts.open().is_empty();
        self.are_heals_late() && self.heal.is_narrow() && (self.heal.scope().is_some() || is_ending)
    }

    /// Notes that a heal has ended when its root had been fresh for this `share` of the time that it is.
    /// A late one counts as lost. Only one with much time to spare ends the hurry, which may be what saved it.
    pub(crate) fn on_healed_at(&mut self, share: f64) {
        if share > 0.5 {
            self.passes_lost = self.passes_lost.saturating_add(1).min(MAX_CARRIED_PASSES);
        } else if share > EARLY_SHARE {
            self.passes_lost = self.passes_lost.min(MAX_CARRIED_PASSES);
        } else {
            self.passes_lost = 0;
        }
    }

    /// Notes that blocks are taking the store on, so that it needs no heal.
    pub(crate) fn on_following(&mut self) {
        self.passes_lost = 0;
    }

    /// Counts the pass that a move of the pivot is about to cut short, if there is one.
    pub(super) fn count_lost_pass(&mut self) {
        if self.unfinished_scope() == Some(Scope::Held) {
            self.sharing.passes_lost = self.sharing.passes_lost.saturating_add(1);
            if self.sharing.passes_lost > MAX_CARRIED_PASSES {
                self.passes_lost = self.passes_lost.saturating_add(1);
            }
        } else if self.unfinished_scope().is_some() {
            self.passes_lost = self.passes_lost.saturating_add(1);
        } else if !self.accounts.open().is_empty()
            && self.pivot.is_some_and(|it| self.heal.has_compared(it))
        {
            // A long download with fellows has a pass at each of hundreds of pivots, and loses some by chance.
            self.sharing.passes_lost = 0;
            self.passes_lost = 0;
        }
    }
}

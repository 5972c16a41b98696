//! After a reorganisation, going back to the common ancestor and on from there by the new branch's access lists.
//!
//! The store is declared at the ancestor like at any other root, so reads there are of what is on the disk.

use larkspur_chain::TrustedHeader;

use super::{Context, Mode, Syncer};
use crate::jobs::Change;

impl Syncer {
    /// The common ancestor, if the store's newest root is on a branch that the source has left. A source that may
    /// only be lagging leaves the floor above its head, and moves nothing.
    pub(super) fn ancestor_to_rewind_to(&self, context: Context<'_>) -> Option<TrustedHeader> {
        let Context { chain, unix_ms, .. } = context;
        let base = match &self.mode {
            Mode::Complete(head) => head,
            // A store that fails to get back gives up its tip, and so does not try again.
            _ => self.held.newest.as_ref().filter(|newest| self.follower.tip() == Some(newest))?,
        };
        let head = chain.headers().fresh_head(unix_ms)?;
        if !head.has_access_list() || !chain.is_abandoned(base) || head.number < chain.floor() {
            return None;
        }
        let held = &self.held.headers;
        let parent_of = |child: &TrustedHeader| {
            let parent =
                held.iter().rfind(|it| it.number < child.number && it.hash() == child.parent);
            parent.or_else(|| chain.headers().parent_of(child))
        };
        let mut ancestors = std::iter::successors(parent_of(base), |child| parent_of(child));
        let common = ancestors.find(|header| chain.may_read(header))?;
        // A heal is given up only if reads can then go on.
        let is_of_use = self.is_complete() || self.freshness.admits(common, unix_ms);
        // If that block was skipped, reads at an earlier root would go back on the new branch too.
        (is_of_use && held.contains(common)).then(|| common.clone())
    }

    /// The lists are fetched while the store goes back.
    pub(super) fn rewind(&mut self, ancestor: TrustedHeader, context: Context<'_>) {
        self.fetcher.want_after(Some(ancestor.number), context.chain);
        self.follower.set_tip(Some(ancestor.clone()));
        if self.is_complete() {
            self.commit(Change::Rewind(ancestor), context.now);
        } else {
            self.apply_over_heal(Change::Rewind(ancestor), context.now);
        }
    }
}

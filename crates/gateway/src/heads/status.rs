//! What the sources' heads mean together: which roots may be read, and which source is in use.

use std::time::Duration;

use super::Follower;
use super::source::{Source, Stance};
use crate::SourceError;

/// Where a [`Follower`] stands.
#[derive(Clone, Debug)]
pub struct FollowerStatus {
    /// The highest number that may be read, if any may.
    pub limit: Option<u64>,
    /// The place of the source for clients' calls: the first that has our head. It fails if all are on other chains.
    pub in_use: Result<usize, SourceError>,
    /// What is wrong with each source, in their order.
    pub troubles: Vec<Option<SourceError>>,
    /// When the longest walk that is under way began, and how many headers it has passed.
    pub walk: Option<(Duration, u64)>,
}

impl Follower {
    /// Where it stands now.
    pub fn status(&self, now: Duration) -> FollowerStatus {
        use SourceError::{Lacks, LacksLinkToFinalized, Refused, UnknownChain};
        let has_floor = self.own.canonical.floor().is_some();
        let trouble = |it: &Source| match (&it.failure, &it.complaint, &it.walk) {
            (Some(failure), _, Some(walk)) if has_floor && !walk.is_collecting => {
                Some(self.own.cannot_link(walk, failure))
            }
            (Some(Lacks(_)), Some(why @ UnknownChain(_)), _)
            | (Some(Lacks(_) | Refused(..)), Some(why @ LacksLinkToFinalized { .. }), _) => {
                Some(why.clone())
            }
            (failure, complaint, _) => failure.clone().or_else(|| complaint.clone()),
        };
        let walks = self.sources.iter().filter_map(|source| {
            let walk = source.walk.as_ref()?;
            Some((source.walk_began_at, walk.head.header.number - walk.lowest.number))
        });
        FollowerStatus {
            limit: self.limit(now),
            in_use: self
                .in_use()
                .ok_or_else(|| trouble(&self.sources[0]).unwrap_or(SourceError::OtherGenesis)),
            troubles: self.sources.iter().map(trouble).collect(),
            walk: walks.min(),
        }
    }

    fn limit(&self, now: Duration) -> Option<u64> {
        let is_awaited = |source: &Source| {
            let moved_at = source.walk.as_ref().filter(|it| !it.is_child).map(|it| it.moved_at);
            let failed_at = source.unchecked_since.filter(|_| source.claim.is_some());
            let is_alive = |since| now < since + self.config.patience();
            !source.is_suspect && moved_at.max(failed_at).is_some_and(is_alive)
        };
        let has = |stance| self.sources.iter().any(|it| it.stance == stance);
        if self.sources.iter().any(is_awaited) {
            return None;
        }
        if self.sources.iter().any(Source::is_well) {
            return Some(u64::MAX);
        }
        if has(Stance::Differs) {
            return None;
        }
        // A source that has failed takes nothing back, and a standby that lags must not either. But neither vouches for
        // a block that it has never named.
        let canonical = &self.own.canonical;
        let limits = self.sources.iter().filter_map(|source| match source.stance {
            Stance::Agrees if source.agreed == canonical.head() => Some(Some(u64::MAX)),
            Stance::Agrees => {
                Some(source.agreed.filter(|it| canonical.has(*it)).map(|it| it.number))
            }
            Stance::Behind(limit) => Some(limit),
            Stance::Unheard | Stance::Differs => None,
        });
        limits.max().unwrap_or(Some(u64::MAX))
    }

    fn in_use(&self) -> Option<usize> {
        let ours = self.head.as_ref().map(|head| head.header.hash());
        let first = |is_fit: &dyn Fn(&Source) -> bool| self.sources.iter().position(is_fit);
        first(&|it| {
            it.failure.is_none()
                && (it.named == ours || it.walk.as_ref().is_some_and(|walk| walk.is_child))
        })
        .or_else(|| first(&Source::is_well))
        .or_else(|| first(&|it| !it.is_on_other_chain()))
    }
}

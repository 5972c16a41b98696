//! The heads that have become readable since a client last asked, for subscriptions and filters.

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;

use super::error::Error;
use super::params::BlockId;
use super::source::StateSource;

/// The newest head that a client knows of, if any.
#[derive(Clone, Copy, Default)]
pub(super) struct HeadCursor(Option<(u64, B256)>);

impl HeadCursor {
    /// Starts at the newest head, or before the first if the node is syncing.
    pub(super) fn at_latest(source: &dyn StateSource) -> Self {
        Self(source.open(BlockId::Latest).ok().map(|(head, _)| (head.number, head.hash())))
    }

    /// Moves to the newest head, and returns those on the way, oldest first. Blocks that a heal
    /// skipped are left out, and after a reorganisation the new head is given whatever its number.
    pub(super) fn advance(
        &mut self,
        source: &dyn StateSource,
    ) -> Result<Vec<TrustedHeader>, Error> {
        let (latest, _) = source.open(BlockId::Latest)?;
        let Some((number, hash)) = self.0.replace((latest.number, latest.hash())) else {
            return Ok(vec![latest]);
        };
        if hash == latest.hash() {
            return Ok(Vec::new());
        }
        let new_parent =
            |child: &_| source.parent_of(child).filter(|parent| parent.number > number);
        let mut heads: Vec<_> = std::iter::successors(Some(latest), new_parent).collect();
        heads.reverse();
        Ok(heads)
    }
}

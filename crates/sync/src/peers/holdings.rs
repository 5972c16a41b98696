//! Which roots and blocks a peer says that it has. Nothing here is verified.

use std::ops::RangeInclusive;

/// The numbers of the roots and blocks that one peer offers.
#[derive(Clone, Debug, Default)]
pub(crate) struct Holdings {
    roots: Option<RangeInclusive<u64>>,
    blocks: Option<RangeInclusive<u64>>,
    /// The epoch from which it should have handovers, to judge by a header that we cannot check.
    handovers_from: Option<u64>,
    state_bytes: Option<u64>,
}

impl Holdings {
    pub(crate) fn roots(&self) -> Option<RangeInclusive<u64>> {
        self.roots.clone()
    }

    pub(crate) fn blocks(&self) -> Option<RangeInclusive<u64>> {
        self.blocks.clone()
    }

    pub(crate) fn handovers_from(&self) -> Option<u64> {
        self.handovers_from
    }

    pub(super) fn set_handovers_from(&mut self, epoch: Option<u64>) {
        self.handovers_from = epoch;
    }

    pub(super) fn state_bytes(&self) -> Option<u64> {
        self.state_bytes
    }

    pub(crate) fn has_block(&self, number: u64) -> bool {
        self.blocks.as_ref().is_some_and(|blocks| blocks.contains(&number))
    }

    /// The oldest of its blocks from `number` on.
    pub(crate) fn first_block_from(&self, number: u64) -> Option<u64> {
        let first = number.max(*self.blocks.as_ref()?.start());
        self.has_block(first).then_some(first)
    }

    pub(crate) fn newest_root(&self) -> Option<u64> {
        self.roots.as_ref().map(|roots| *roots.end())
    }

    pub(crate) fn newest_block(&self) -> Option<u64> {
        self.blocks.as_ref().map(|blocks| *blocks.end())
    }

    /// Takes in the peer's `Holding` message.
    pub(super) fn announced(
        &mut self,
        roots: Option<RangeInclusive<u64>>,
        blocks: Option<RangeInclusive<u64>>,
        state_bytes: Option<u64>,
    ) {
        (self.roots, self.blocks, self.state_bytes) = (roots, blocks, state_bytes);
    }

    /// A peer that speaks only snap/1 cannot say what it holds. It is taken to hold the `window`,
    /// apart from the old roots that it has refused.
    pub(super) fn assume(&mut self, window: RangeInclusive<u64>) {
        let (oldest, newest) = window.into_inner();
        let refused_before = self.roots.as_ref().map_or(0, |roots| *roots.start());
        self.roots = Some(refused_before.clamp(oldest, newest)..=newest);
    }

    /// Notes that such a peer refused root `number`, which shows where its window ends.
    pub(super) fn refused(&mut self, number: u64) {
        if let Some(roots) = &mut self.roots
            && number < *roots.end()
        {
            *roots = (number + 1).max(*roots.start())..=*roots.end();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_cannot_announce_is_not_asked_again_for_a_root_that_it_refused() {
        let mut holdings = Holdings::default();
        holdings.assume(10..=20);
        holdings.refused(14);
        holdings.assume(11..=21);
        assert_eq!(holdings.roots(), Some(15..=21));
        // It may just not have the newest root yet.
        holdings.refused(21);
        assert_eq!(holdings.roots(), Some(15..=21));
    }
}

//! A stray block that has the right root, and that a large heal has ended at.
//!
//! No validator has been told that it is confirmed, so it gives way to its twin once the chain goes on from that.

use larkspur_chain::TrustedHeader;

use super::Chain;
use super::standing::Left;

impl Chain {
    /// Leaves a base that was never confirmed, if the submitted `child` goes on from another header with the same root.
    /// The store has that state already, so this takes no peer.
    pub(crate) fn yield_to_parent_of(&mut self, child: &TrustedHeader) {
        let Some((base, pair)) = self.base().zip(self.known.equivocations.latest()) else { return };
        let is_twin = |it: &&TrustedHeader| {
            it.hash() == child.parent && (it.number, it.root) == (base.number, base.root)
        };
        let twin = [&pair.first, &pair.second].into_iter().find(is_twin).cloned();
        if let Some(parent) = twin
            && self.known.equivocations.contains(&parent)
            && !self.is_base(&parent)
            && base.number > self.confirmed_number()
            && !self.is_from_future(child)
        {
            self.leave_base();
            self.insert(parent);
        }
    }

    /// Whether the store is still at a base that the node has left.
    pub(crate) fn has_left_base(&self) -> bool {
        self.base().is_some_and(|base| self.known.standing.has_left(base))
    }

    fn leave_base(&mut self) {
        let Some(base) = self.base().filter(|_| !self.has_left_base()).cloned() else { return };
        let number = base.number;
        tracing::warn!(
            "block {number} was never confirmed here, and is given up for the network's"
        );
        let is_kept = |header: &TrustedHeader| header.hash() != base.hash();
        self.known.headers.retain(is_kept);
        self.blocks.retain(is_kept);
        self.known.standing.left = Some(Left { base: base.hash(), from: number });
        self.reader.publish(self.known.clone());
    }
}

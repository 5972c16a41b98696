//! Blocks that the store has applied, though nothing showed them to be the network's.
//!
//! No validator has been told that they are confirmed. A node does not vote on one while a peer has another. It keeps
//! it all the same, since the peer's may be the draft, until the chain goes on.

use larkspur_chain::{Header, TrustedHeader};
use larkspur_store::Unlinked;

use super::Chain;
use super::standing::Left;

impl Chain {
    /// Notes that the block of `header` has been applied, and could not be confirmed.
    pub(crate) fn on_unlinked(&mut self, header: &TrustedHeader) {
        let unlinked = &mut self.known.standing.unlinked;
        *unlinked = Some(Unlinked::up_to(header, *unlinked));
    }

    /// Whether the base's chain has such a block at `number`.
    pub(super) fn is_unlinked(&self, number: u64) -> bool {
        let unlinked = self.known.standing.unlinked.zip(self.base());
        number > self.confirmed_number()
            && unlinked.is_some_and(|(it, base)| it.includes(number, base))
    }

    /// Notes the `head` of a peer's chain, which has just been taken in.
    pub(crate) fn on_peers_head(&mut self, head: &Header) {
        if let Some(base) = self.base()
            && head.number == base.number
            && self.is_unlinked(base.number)
            && head.hash() != base.hash()
            && self.known.equivocations.contains(head)
        {
            self.known.standing.contested = Some(base.hash());
        }
    }

    /// Whether the base is such a block, and a peer has another in its place.
    pub(super) fn is_base_contested(&self) -> bool {
        self.base().is_some_and(|base| {
            self.known.standing.contested == Some(base.hash()) && self.is_unlinked(base.number)
        })
    }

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

//! Blocks that the store has applied, though nothing showed them to be the network's.
//!
//! No validator has been told that they are confirmed. So they give way to the network's own, and the floor with them.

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

    /// The number of such a block that `header` cannot be in one chain with.
    pub(super) fn unlinked_against(&self, header: &Header) -> Option<u64> {
        let base = self.base().filter(|base| self.is_unlinked(base.number))?;
        if self.is_from_future(header) {
            return None;
        }
        let named =
            [(header.number.checked_sub(1)?, header.parent), (header.number, header.hash())];
        let differs = |(number, hash): &(u64, _)| {
            self.is_unlinked(*number) && self.hash_at(*number, base).is_some_and(|own| own != *hash)
        };
        named.into_iter().find(differs).map(|(number, _)| number)
    }

    /// Leaves the base if a peer has shown a trusted `header` against it.
    pub(super) fn yield_to(&mut self, header: &TrustedHeader) {
        if let Some(number) = self.unlinked_against(header) {
            self.leave_base_from(number);
        }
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
            && !self.is_base(&parent)
            && base.number > self.confirmed_number()
            && !self.is_from_future(child)
        {
            self.leave_base_from(parent.number);
            self.insert(parent);
        }
    }

    /// Whether the store is still at a base that the node has left.
    pub(crate) fn has_left_base(&self) -> bool {
        self.base().is_some_and(|base| self.known.standing.has_left(base))
    }

    fn leave_base_from(&mut self, number: u64) {
        let Some(base) = self.base().filter(|_| !self.has_left_base()).cloned() else { return };
        tracing::warn!(
            "block {number} was never confirmed here, and is given up for the network's"
        );
        let line = Vec::from_iter(self.known.line(&base).take_while(|(at, _)| *at >= number));
        let is_kept = |header: &TrustedHeader| !line.contains(&(header.number, header.hash()));
        self.known.headers.retain(is_kept);
        self.blocks.retain(is_kept);
        self.saved_blocks.retain(|saved| saved.number() < number);
        self.known.standing.left = Some(Left { base: base.hash(), from: number });
        self.reader.publish(self.known.clone());
    }
}

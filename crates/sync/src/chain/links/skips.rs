//! The links between a root source's held roots. Its headers are in no log, since they cannot be hashed again.

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_store::Skip;

use crate::chain::Chain;
use crate::chain::reader::Snapshot;

/// Every floor is written with them, at 70 bytes each. A node that skips more often within a window heals to
/// each root, and a restart then hides its oldest.
const MAX_SKIPS: usize = 16;

impl Chain {
    /// Notes that the store goes from its base to `next`, if that skips roots. The headers between are
    /// only in memory, or in blocks that the block log will drop.
    pub(in crate::chain) fn note_skip(&mut self, next: &TrustedHeader) {
        let Snapshot { skips, stored, headers, .. } = &mut self.known;
        let oldest = headers.oldest_number();
        skips.retain(|skip| skip.from >= oldest || stored.held_header(skip.from).is_some());
        if next.is_signed() {
            return;
        }
        let Some((base, _)) = &self.known.standing.base else { return };
        // If the chain has left the base, the link goes to the last root that is still on it.
        let is_held = |&(number, hash): &(u64, B256)| {
            hash == base.hash()
                || self.known.stored.held_header(number).is_some_and(|it| it.hash() == hash)
        };
        let Some((from, from_hash)) = self.known.line(next).skip(1).find(is_held) else { return };
        if next.number > from + 1 {
            let skips = &mut self.known.skips;
            skips.push(Skip { from, from_hash, to_hash: next.hash() });
            if skips.len() > MAX_SKIPS {
                skips.remove(0);
            }
        }
    }
}

//! Blocks that have come before their headers can be trusted.
//!
//! A header of validators who seem to have retired long ago is trusted only once it is stale, since
//! nothing is read from it then. After a handover that is dated far ahead, that hits real blocks. They
//! are saved and are not fetched again, but nothing else knows of them until then.
//!
//! A stray block of retired keys can so delay the real one, for as long as it is fresh. Those keys
//! gain nothing by that: a stray that they date back is taken in at once.

use larkspur_chain::TrustedHeader;

use super::{Chain, Source};

impl Chain {
    /// Whether `header`, which was not taken in, may be once it is stale.
    pub(super) fn is_early(&self, header: &TrustedHeader) -> bool {
        let validators = &self.known.validators;
        let unix_ms = self.known.unix_ms;
        let child = header.number.checked_add(1).and_then(|number| self.headers().get(number));
        self.freshness.admits(header, unix_ms)
            && header.epoch < validators.newest_epoch()
            && validators.signers(header, unix_ms).is_ok()
            && !validators.conflicts_with_a_handover(header)
            && child.is_none_or(|child| child.parent == header.hash())
    }

    /// Takes in those whose time has come, and drops those that have turned out not to be in the chain.
    pub(crate) fn review_early_blocks(&mut self) {
        while let Some((header, block)) =
            self.blocks.take_early(|it| !self.is_early(it) || self.is_parent_below_fresh_head(it))
        {
            if self.insert_header(header.clone(), Source::Past) {
                self.blocks.insert(header, block);
            }
        }
    }
}

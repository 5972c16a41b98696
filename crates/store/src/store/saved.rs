//! What a store keeps in its [block log](crate::block_log): blocks, and how far it has been.
//!
//! The [`Anchor`] rises after the write that moves the base, and until then the mark's note is the second witness.
//! It is given up before such a write, so that no crash leaves it on a chain that the store has left.

use std::ops::RangeBounds;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{Header, SignedHeader, TrustedHeader};

use super::Store;
use crate::Result;
use crate::block_log::{Anchor, BlockLog, SavedBlock};
use crate::meta::Meta;
use crate::write::{Changes, Durability};

/// A block that the store has checked, and that has been confirmed to a validator.
#[derive(Clone, Debug)]
pub struct Submitted {
    /// Its header, as it was trusted under the network file of that time.
    pub header: TrustedHeader,
    /// The encoded block, or nothing if there is no room for it, or if it has left the block log.
    pub block: Bytes,
}

impl Store {
    /// Durably notes that the base has been declared, and keeps the `blocks` that have led there: none
    /// after a heal. Those that there is no room for are left out, since the store does not depend on them.
    pub fn save_applied(&self, blocks: &[SavedBlock]) -> Result<()> {
        let limit_bytes = self.writer.options().saved_blocks_bytes();
        let mut bytes = 0;
        let too_old = blocks.iter().rposition(|saved| {
            bytes += saved.block.len();
            // After a restart no headers below the base are known, so their access lists could not be served.
            bytes > limit_bytes || saved.signed.names_access_list()
        });
        let newest = &blocks[too_old.map_or(0, |at| at + 1)..];
        self.block_log().save_floor(newest, &self.anchor_at_base())?;
        self.log_headers(blocks);
        Ok(())
    }

    /// Does the same for a validator's block, which is the base's or an earlier one, and notes it as
    /// the newest that is confirmed.
    pub fn save_submitted(&self, Submitted { header, block }: &Submitted) -> Result<()> {
        let floor = self.anchor_at_base().with_confirmed(header);
        let saved = [SavedBlock { signed: header.signed().clone(), block: block.clone() }];
        self.block_log().save_floor(if block.is_empty() { &[] } else { &saved }, &floor)?;
        self.log_headers(&[]);
        Ok(())
    }

    /// Durably keeps consecutive `blocks` whose roots cannot be compared yet, in place of any before.
    pub fn save_unchecked(&self, blocks: &[(TrustedHeader, Bytes)]) -> Result<()> {
        let saved = |(header, block): &(TrustedHeader, Bytes)| SavedBlock {
            signed: header.signed().clone(),
            // The hash of a root source's header cannot be worked out again.
            block: if block.is_empty() {
                Bytes::new()
            } else {
                [&header.hash()[..], block].concat().into()
            },
        };
        self.block_log().save_unchecked(&Vec::from_iter(blocks.iter().map(saved)))
    }

    /// Those blocks, as far as they can be read. They are not for peers.
    pub fn unchecked_blocks(&self) -> Result<Vec<(TrustedHeader, Bytes)>> {
        let restored = |SavedBlock { signed, block }| match block.first_chunk() {
            Some(hash) => {
                (TrustedHeader::of_own_disk(signed, B256::new(*hash)), block.slice(hash.len()..))
            }
            None => (TrustedHeader::of_own_disk(signed.clone(), signed.header.hash()), block),
        };
        Ok(self.block_log().unchecked()?.into_iter().map(restored).collect())
    }

    /// The other saved blocks with these `numbers`, ascending. Any may be of a chain that was given up.
    pub fn saved_blocks(&self, numbers: impl RangeBounds<u64>) -> Result<Vec<SavedBlock>> {
        self.block_log().blocks(numbers)
    }

    /// The headers of those of them that are handovers.
    pub fn saved_handovers(&self) -> Result<Vec<SignedHeader>> {
        self.block_log().handovers()
    }

    /// Up to `count` saved blocks that parent hashes lead to from `last`, with its own, oldest first.
    pub fn blocks_up_to(&self, last: &TrustedHeader, count: u64) -> Result<Vec<SavedBlock>> {
        self.block_log().blocks_up_to(last, count)
    }

    /// Whether the node has ever confirmed a block to a validator, even in a chain that it has left.
    pub fn has_confirmed(&self) -> bool {
        self.block_log().floor().has_confirmed
    }

    /// What [`Self::save_submitted`] was last given, unless that has been given up. After damage it may be an earlier
    /// such block, or none.
    pub fn submitted(&self) -> Result<Option<Submitted>> {
        let Some(header) = self.block_log().floor().confirmed else { return Ok(None) };
        let block = self.blocks_up_to(&header, 1)?.pop().map(|saved| saved.block);
        Ok(Some(Submitted { header, block: block.unwrap_or_default() }))
    }

    /// The header that it has declared or confirmed, if damage has since set it back to an earlier state, or to a
    /// chain that it had left. Its state must then not be given out as the newest, nor be built on.
    pub fn lost_base(&self) -> Option<TrustedHeader> {
        let base = self.base();
        self.anchor()
            .declared
            .filter(|declared| Some(declared.hash()) != base.map(|base| base.hash()))
    }

    /// Lets the next header that is declared take the place of the highest so far, if that has this `hash`.
    pub fn allow_giving_up(&mut self, hash: Option<B256>) {
        self.may_give_up = hash;
    }

    /// The headers after the base that are known to lead to `last`, and then that one.
    pub fn headers_up_to(&self, last: &TrustedHeader) -> Result<Vec<Header>> {
        let count = last.number.saturating_sub(self.base().map_or(0, |base| base.number));
        let line = self.blocks_up_to(last, count)?.into_iter().map(|saved| saved.signed.header);
        Ok(line.filter(|it| it.number < last.number).chain([**last]).collect())
    }

    /// The anchor, with what the log knows: its base, and the floor that it had when it dropped records.
    fn anchor(&self) -> Anchor {
        let dropped =
            self.writer.meta().dropped.as_ref().filter(|it| !it.is_given_up(self.block_log()));
        let floor = dropped.and_then(|it| it.floor.as_ref());
        let anchor = floor.into_iter().fold(self.block_log().floor(), Anchor::raised_to);
        self.with_base(anchor)
    }

    /// The anchor of a store that has just got to its base.
    fn anchor_at_base(&self) -> Anchor {
        self.with_base(self.block_log().floor())
    }

    fn with_base(&self, anchor: Anchor) -> Anchor {
        match self.writer.meta().declared() {
            Some((base, chains_left)) => anchor.at_base(base, chains_left),
            None => anchor,
        }
    }

    /// Has the log say which chain its head is on, if an earlier format or a repair has left that out.
    pub(super) fn note_chain_of_head(&mut self) -> Result<()> {
        let Anchor { declared, chains_left, .. } = self.block_log().floor();
        let meta = self.writer.meta();
        if declared.is_some()
            && declared == self.head()
            && meta.chains_left.unwrap_or(0) < chains_left
        {
            let meta = Meta { chains_left: Some(chains_left), ..meta.clone() };
            self.writer.apply(Changes::default(), meta, Durability::Now)?;
        }
        Ok(())
    }

    /// Gives up the anchor if that has been [allowed](Self::allow_giving_up), or if `header` is to replace it at the base.
    /// Returns the [`Meta::chains_left`] of the commit that declares `header`.
    pub(super) fn enter_chain_of(&self, header: &TrustedHeader) -> Result<Option<u64>> {
        let anchor = self.anchor();
        let is_given_up = |declared: &TrustedHeader| {
            let is_replaced = header.number <= declared.number && self.lost_base().is_none();
            header.hash() != declared.hash()
                && header.parent_ref() != Some(declared.block_ref())
                && (is_replaced || self.may_give_up == Some(declared.hash()))
        };
        if anchor.declared.as_ref().is_some_and(is_given_up) {
            self.block_log().save_floor(&[], &anchor)?;
            self.block_log().save_floor(&[], &anchor.given_up_for(header))?;
        }
        // Damage may have set the store back to a chain that it has left, and a repair declares that base again.
        if self.base().as_ref() == Some(header) && self.lost_base().is_some() {
            return Ok(self.writer.meta().chains_left);
        }
        Ok(Some(self.block_log().floor().chains_left).filter(|count| *count > 0))
    }

    fn block_log(&self) -> &BlockLog {
        &self.writer.shared().blocks
    }
}

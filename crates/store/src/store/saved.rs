//! What a store keeps in its [block log](crate::block_log): blocks, and how far it has been.
//!
//! The [`Anchor`] rises after the write that moves the base, and until then the manifest is the second witness.
//! It is given up before such a write, so that no crash leaves it on a chain that the store has left.

use std::ops::RangeBounds;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{Header, SignedHeader, TrustedHeader};

use super::Store;
use crate::Result;
use crate::block_log::{Anchor, BlockLog, SavedBlock};

/// A block that has been confirmed to a validator, or has taken the place of such a block.
#[derive(Clone, Debug)]
pub struct Submitted {
    /// Its header, as it was trusted under the network file of that time.
    pub header: TrustedHeader,
    /// The encoded block, or nothing if there is no room for it or the node has healed to it.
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

    /// What [`Self::save_submitted`] was last given, unless that has been given up.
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

    /// The anchor, with what the manifest knows: its base, and any floor that damage has put it below.
    fn anchor(&self) -> Anchor {
        let lost = self.writer.lost_floor().into_iter();
        self.base()
            .iter()
            .fold(lost.fold(self.block_log().floor(), Anchor::raised_to), Anchor::opened_at)
    }

    /// The anchor of a store that has just got to its base.
    fn anchor_at_base(&self) -> Anchor {
        self.base().iter().fold(self.block_log().floor(), Anchor::raised_to)
    }

    /// Gives up the anchor if that has been [allowed](Self::allow_giving_up), or if `header` is to replace it at the base.
    pub(super) fn give_up_anchor_for(&self, header: &TrustedHeader) -> Result<()> {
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
        Ok(())
    }

    fn block_log(&self) -> &BlockLog {
        &self.writer.shared().blocks
    }
}

//! What a store keeps in its [block log](crate::block_log): blocks, and how far it has been.
//!
//! The floor rises after the write that moves the base, and until then the mark's note is the second witness.
//! It falls before such a write, so that no crash leaves a floor on a chain that the store has left.

use std::ops::RangeBounds;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{Header, SignedHeader, TrustedHeader};

use super::Store;
use crate::Result;
use crate::block_log::{BlockLog, Floor, SavedBlock};

/// A block that has been confirmed to a validator, or has won against one that had.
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
        self.block_log().save_floor(newest, &self.floor_at_base()?)?;
        self.log_headers(blocks);
        Ok(())
    }

    /// Does the same for a validator's block, which is the base's or an earlier one, and notes it as
    /// the newest that is confirmed.
    pub fn save_submitted(&self, Submitted { header, block }: &Submitted) -> Result<()> {
        let floor = Floor { confirmed: Some(header.clone()), ..self.floor_at_base()? };
        let floor = Floor { declared: floor.declared.or_else(|| Some(header.clone())), ..floor };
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
    pub fn gone_back_from(&self) -> Result<Option<TrustedHeader>> {
        let floor = self.block_log().floor();
        let apart = self.position().base().and_then(|base| floor.apart_from(base)).cloned();
        let confirmed = self.lost_block()?.and(floor.confirmed);
        Ok(self.lost_base().or(confirmed).or(apart))
    }

    /// The highest header that it has declared, if damage has set it back behind that.
    pub fn lost_base(&self) -> Option<TrustedHeader> {
        let base = self.base().map(|base| base.number);
        self.block_log().floor().declared.filter(|declared| Some(declared.number) > base)
    }

    /// No longer misses the header that it has [gone back from](Self::gone_back_from), if that has this `hash`. Call it
    /// when the network file contradicts that header, and the store has just gone on under that file.
    pub fn give_up_lost(&self, hash: B256) -> Result<()> {
        let Some((lost, base)) = self.gone_back_from()?.zip(self.base()) else { return Ok(()) };
        // A file that is out of date contradicts the chain too, but only leads to earlier blocks.
        if lost.hash() != hash || base.timestamp_ms <= lost.timestamp_ms {
            return Ok(());
        }
        let confirmed = self.block_log().floor().confirmed.filter(|it| it.number <= base.number);
        self.block_log().save_floor(&[], &Floor { declared: Some(base), confirmed, other: None })
    }

    /// The headers that it has declared under other validators than the base's, and which the base is not known
    /// to go on from. Damage may have set it back to a chain that it had left.
    pub fn lost_chains(&self) -> Vec<TrustedHeader> {
        let floor = self.block_log().floor();
        let apart = self.position().base().and_then(|base| floor.apart_from(base)).cloned();
        [apart, floor.other].into_iter().flatten().collect()
    }

    /// The number of a confirmed block that is later than the base, as only damage can bring about.
    /// It is not missed once the base is of a chain that has gone on without it.
    pub fn lost_block(&self) -> Result<Option<u64>> {
        let Some((last, base)) = self.block_log().floor().confirmed.zip(self.base()) else {
            return Ok(None);
        };
        // Without the dates, damage that set a store back to a chain which it had left would go unnoticed.
        let is_missed = last.number > base.number
            && (last.timestamp_ms > base.timestamp_ms || self.may_follow_base(&last)?);
        Ok(is_missed.then_some(last.number))
    }

    /// The headers after the base that are known to lead to `last`, and then that one.
    pub fn headers_up_to(&self, last: &TrustedHeader) -> Result<Vec<Header>> {
        let count = last.number.saturating_sub(self.base().map_or(0, |base| base.number));
        let line = self.blocks_up_to(last, count)?.into_iter().map(|saved| saved.signed.header);
        Ok(line.filter(|it| it.number < last.number).chain([**last]).collect())
    }

    /// Whether the validators of `later`, and of its known ancestors, can have come after those of the base.
    fn may_follow_base(&self, later: &TrustedHeader) -> Result<bool> {
        let Some(base) = self.base() else { return Ok(true) };
        let may_follow = |it: &Header| it.handover == base.handover || it.epoch > base.epoch;
        Ok(self.headers_up_to(later)?.iter().all(may_follow))
    }

    /// The floor of a store that has just got to its base. What damage has cost stays, unless the base
    /// contradicts it.
    fn floor_at_base(&self) -> Result<Floor> {
        let Floor { confirmed, other, .. } = self.block_log().floor();
        let (declared, other) = match self.lost_base() {
            Some(lost) if self.may_follow_base(&lost)? => {
                let base = self.base().filter(|base| base.handover != lost.handover);
                (Some(lost), [other, base].into_iter().flatten().max_by_key(|it| it.number))
            }
            _ => (self.base(), None),
        };
        let reached = self.lost_block()?.or(self.base().map(|base| base.number));
        let confirmed = confirmed.filter(|it| reached.is_none_or(|reached| it.number <= reached));
        Ok(Floor { declared, confirmed, other })
    }

    /// Lowers the floor if `header` is to replace the base, and not to follow it. If the two have one
    /// parent, a confirmed block before them stays, and `header` takes the place of one of its number.
    pub(super) fn lower_floor_for(&self, header: &TrustedHeader) -> Result<()> {
        let is_replaced =
            |base: &TrustedHeader| header.number <= base.number && header.hash() != base.hash();
        let Some(base) = self.base().filter(is_replaced) else { return Ok(()) };
        let is_conflicting = header.is_signed() && header.parent == base.parent;
        let confirmed = match self.block_log().floor().confirmed.filter(|_| is_conflicting) {
            Some(confirmed) if confirmed.number < header.number => Some(confirmed),
            Some(confirmed) if confirmed.number == header.number => Some(header.clone()),
            _ => None,
        };
        let floor = Floor { declared: Some(header.clone()), confirmed, other: None };
        self.block_log().save_floor(&[], &floor)
    }

    fn block_log(&self) -> &BlockLog {
        &self.writer.shared().blocks
    }
}

//! The newest block that a validator has handed in, which is kept beside the log.
//!
//! No peer may have it yet, so a restarted node passes it on from here. It also shows when damage has
//! taken the store back behind a block that was confirmed.

use alloy_primitives::Bytes;
use alloy_rlp::{RlpDecodable, RlpEncodable};
use larkspur_chain::{Header, TrustedHeader};

use super::Store;
use crate::files::{Folder, Name};
use crate::meta::digest;
use crate::{Error, Result};

/// A block that has been confirmed to a validator, or has won against one that had.
#[derive(Clone, Debug, RlpEncodable, RlpDecodable)]
pub struct Submitted {
    /// Its header, as it was trusted under the network file of that time.
    pub header: TrustedHeader,
    /// The encoded block, or nothing if the disk had no room for it or the node has healed to it.
    pub block: Bytes,
}

impl Store {
    /// Durably keeps `submitted` in place of the one before. If the disk has no room for the block, it
    /// keeps the header alone: peers can still heal to that.
    pub fn save_submitted(&self, submitted: &Submitted) -> Result<()> {
        match self.write_submitted(submitted) {
            Err(Error::Full) => self.write_submitted(&Submitted {
                header: submitted.header.clone(),
                block: Bytes::new(),
            }),
            written => written,
        }
    }

    fn write_submitted(&self, submitted: &Submitted) -> Result<()> {
        let mut bytes = alloy_rlp::encode(submitted);
        bytes.extend(digest(&bytes).to_le_bytes());
        self.folder().save_blocks(Name::Submitted, Name::SubmittedDraft, &bytes)
    }

    /// What [`Self::save_submitted`] was last given, unless that has rotted or has been given up.
    pub fn submitted(&self) -> Result<Option<Submitted>> {
        let bytes = self.folder().saved_blocks(Name::Submitted)?;
        let Some((body, sum)) = bytes.split_last_chunk() else { return Ok(None) };
        if digest(body).to_le_bytes() != *sum {
            return Ok(None);
        }
        Ok(alloy_rlp::decode_exact(body).ok())
    }

    /// The number of a confirmed block that is later than the base, as only damage can bring about.
    /// It is not missed once the base is of a chain that has gone on without it.
    pub fn lost_block(&self) -> Result<Option<u64>> {
        let lost = self.lost_headers()?;
        let Some((last, base)) = lost.last().zip(self.base()) else { return Ok(None) };
        let may_follow = |it: &Header| it.handover == base.handover || it.epoch > base.epoch;
        let is_given_up = !lost.iter().all(may_follow) && last.timestamp_ms <= base.timestamp_ms;
        Ok((!is_given_up).then_some(last.number))
    }

    /// The headers after the base that are known to lead to a confirmed one, and then that one.
    pub fn lost_headers(&self) -> Result<Vec<Header>> {
        let Some((Submitted { header, .. }, base)) = self.submitted()?.zip(self.base()) else {
            return Ok(Vec::new());
        };
        let line = self.blocks_up_to(&header)?.into_iter().map(|saved| saved.signed.header);
        let line = line.filter(|it| it.number < header.number).chain([*header]);
        Ok(line.filter(|it| it.number > base.number).collect())
    }

    /// Gives the block up if `header` is to replace the base, and not to follow it. If the two have one
    /// parent, a block before them stays, and `header` takes the place of another of its number.
    pub(super) fn forget_submitted_if_replaced(&self, header: &TrustedHeader) -> Result<()> {
        let is_replaced =
            |base: &TrustedHeader| header.number <= base.number && header.hash() != base.hash();
        let Some(base) = self.base().filter(is_replaced) else { return Ok(()) };
        let is_rival = header.is_signed() && header.parent == base.parent;
        match if is_rival { self.submitted()?.map(|it| it.header) } else { None } {
            Some(saved) if saved.number < header.number || saved.hash() == header.hash() => Ok(()),
            // The blocks before the loser are still confirmed, so on a full disk it stays until there is room.
            Some(saved) if saved.number == header.number => {
                self.write_submitted(&Submitted { header: header.clone(), block: Bytes::new() })
            }
            _ => self.remove_submitted(),
        }
    }

    fn remove_submitted(&self) -> Result<()> {
        if self.folder().open(Name::Submitted)?.is_some() {
            self.folder().remove(Name::Submitted)?;
            self.folder().sync()?;
        }
        Ok(())
    }

    pub(super) fn folder(&self) -> &Folder {
        self.writer.shared().log.folder()
    }
}

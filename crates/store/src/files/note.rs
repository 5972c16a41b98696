//! The note: what the mark says of the log's last final commit.
//!
//! With it, damage to the end of the log can hide neither which writes were provisional, nor which
//! header the others belong to. It is one record, which a sync writes only if it has changed. A crash
//! can therefore tear it, or leave the one before, only for a write of which nobody has been told.

use alloy_rlp::{Encodable, RlpDecodable, RlpEncodable};
use larkspur_chain::TrustedHeader;

use super::record::{self, FRAME_BYTES, LogPosition, RecordKind};
use super::records::Records;

/// What its record is sealed for. No file of the log has this number.
const PLACE: LogPosition = LogPosition { file: 0, offset: 0 };

/// Where the final writes end, and what they have come to.
#[derive(Clone, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub(crate) struct Note {
    /// Its width is fixed, so that a full disk has room for the next note.
    final_end: [u8; 8],
    /// Whether the writes after that end are to be rolled back.
    pub is_returning: bool,
    /// The base at that end.
    pub base: Option<TrustedHeader>,
    /// How many chains the node had left when it declared that base, if any.
    pub chains_left: Option<u64>,
}

impl Note {
    pub(crate) fn new(final_end: LogPosition, base: Option<TrustedHeader>) -> Self {
        Self {
            final_end: final_end.to_word().to_le_bytes(),
            is_returning: false,
            base,
            chains_left: None,
        }
    }

    /// Where the last final commit ends.
    pub(crate) fn final_end(&self) -> LogPosition {
        LogPosition::from_word(u64::from_le_bytes(self.final_end))
    }

    /// The size of its record.
    pub(super) fn bytes(&self) -> usize {
        FRAME_BYTES + 1 + self.length()
    }

    /// Its record, in the store that has `salt`.
    pub(super) fn seal(&self, salt: u64) -> Vec<u8> {
        let mut records = Records::default();
        records.push(RecordKind::Note, |out| self.encode(out));
        records.seal(salt, PLACE)
    }

    /// The one that `bytes` start with, if it is intact.
    pub(super) fn open(salt: u64, bytes: &[u8]) -> Option<Self> {
        let len = record::framed_length(salt, PLACE, bytes)?;
        let (_, body) = record::open(salt, PLACE, bytes.get(..len as usize)?)?;
        alloy_rlp::decode_exact(body).ok()
    }
}

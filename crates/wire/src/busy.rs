//! `Busy`: the server may have what was asked for, but cannot begin to send it soon.

use alloy_rlp::Encodable;

use crate::Raw;
use crate::raw::{Code, Subject};

/// The requests that may be answered so. Several peers can answer each, and all who send them know `Busy`.
const ALLOW_BUSY: &[Subject] = &[Subject::Chunks, Subject::Piece, Subject::Trees];

impl Raw {
    /// `Busy`, in answer to request `id`.
    pub fn busy(id: u64) -> Self {
        Self::build(Code::Busy, 0, |out| id.encode(out))
    }

    /// Whether it is a well-formed `Busy`. That does not decode as a [`Response`](crate::Response).
    pub fn is_busy(&self) -> bool {
        let Ok((Code::Busy, mut fields)) = self.open() else { return false };
        fields.item::<u64>().is_ok() && fields.is_empty()
    }

    /// Whether it is a request that may be answered `Busy`.
    pub fn allows_busy(&self) -> bool {
        matches!(self.open(), Ok((Code::Request(subject), _)) if ALLOW_BUSY.contains(&subject))
    }
}

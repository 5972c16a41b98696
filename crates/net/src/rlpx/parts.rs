//! A frame that is encrypted part by part as it is sent, so that many connections can send one copy of its payload.
//!
//! In every framing the payload is encrypted in counter mode. Only what stands before and after it depends on all of it.

use std::borrow::Cow;

use twox_hash::XxHash3_64;

use super::message::Framing;
use super::snappy;

/// Encrypts the next bytes of a frame's data.
pub(super) type KeyStream = Box<dyn FnMut(&mut [u8]) + Send>;

/// All that is needed to send a frame, but for its [carried] payload. Each byte of the key stream is used once.
pub(crate) struct FrameInParts {
    pub(super) framing: Framing,
    /// The sealed bytes before and after the payload, until they are sent.
    pub(super) before: Vec<u8>,
    pub(super) after: Vec<u8>,
    pub(super) key_stream: KeyStream,
    /// Of the payload that the MAC was made for.
    pub(super) digest: u64,
    pub(super) unsent_bytes: usize,
}

impl FrameInParts {
    /// Calls `keep` with what has yet to be [sealed](Self::seal) of `payload`, unless that is another frame's.
    /// The peer would take such a frame for a forgery.
    pub(crate) fn with_unsent<T>(
        &self,
        payload: &[u8],
        keep: impl FnOnce(&[u8]) -> T,
    ) -> Option<T> {
        let carried = carried(self.framing, payload);
        let unsent = &carried[carried.len().checked_sub(self.unsent_bytes)?..];
        (XxHash3_64::oneshot(&carried) == self.digest).then(|| keep(unsent))
    }

    /// The next bytes of the frame, for the next `part` of its payload.
    pub(crate) fn seal(&mut self, mut part: Vec<u8>) -> Vec<u8> {
        self.unsent_bytes -= part.len();
        (self.key_stream)(&mut part);
        let after = if self.is_sent() { &self.after[..] } else { &[] };
        part.reserve_exact(self.before.len() + after.len());
        part.extend_from_slice(after);
        part.splice(..0, self.before.drain(..));
        part
    }

    pub(crate) fn is_sent(&self) -> bool {
        self.unsent_bytes == 0
    }
}

/// `payload` as a frame carries it, before encryption.
pub(super) fn carried(framing: Framing, payload: &[u8]) -> Cow<'_, [u8]> {
    if framing != Framing::Snappy {
        return Cow::Borrowed(payload);
    }
    let mut compressed = Vec::new();
    snappy::compress(payload, &mut compressed);
    Cow::Owned(compressed)
}

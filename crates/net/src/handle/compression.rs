//! Whether ranges travel compressed on one connection.
//!
//! Compressing trades processor time for bytes, at both ends. So a range is compressed only if both nodes have that
//! time to spare. The asker says so before a request, and only when its wish has changed.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use larkspur_wire::{Gossip, Raw};

/// The last wish of each side.
#[derive(Default)]
pub(crate) struct Compression {
    ours: AtomicBool,
    theirs: AtomicBool,
}

impl Compression {
    /// What must be sent before `raw`, if that asks for a range and the peer does not know whether we `want` it compressed.
    pub(crate) fn notice_before(&self, raw: &Raw, want: bool) -> Option<Raw> {
        let is_news = self.ours.load(Relaxed) != want && raw.asks_for_packed_range();
        if !is_news {
            return None;
        }
        self.ours.store(want, Relaxed);
        Some(Gossip::Compress(want).encode())
    }

    /// Notes the peer's wish, and returns whether `raw` was one.
    pub(crate) fn take_notice(&self, raw: &Raw) -> bool {
        let Some(wants) = Gossip::compress_in(raw) else { return false };
        self.theirs.store(wants, Relaxed);
        true
    }

    pub(crate) fn is_wanted_by_peer(&self) -> bool {
        self.theirs.load(Relaxed)
    }
}

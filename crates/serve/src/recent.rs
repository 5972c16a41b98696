//! The pieces that were sent last, for when a crowd asks for them again.
//!
//! A piece is named by the hash of its node, so one that is kept cannot become wrong. Only pieces that speak
//! for their whole span are kept, so it cannot be shorter than a new one either.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use larkspur_trie::{NodeName, Span};
use larkspur_wire::Answer;
use parking_lot::Mutex;

/// What keeping a piece takes beside its leaves and proof: its key twice, and its allocations.
const ENTRY_BYTES: usize = 1024;

type Key = (NodeName, Span);

/// Packed pieces, of which the oldest goes first. By default none is kept.
#[derive(Debug, Default)]
pub struct RecentPieces {
    limit_bytes: usize,
    kept: Mutex<Kept>,
}

#[derive(Debug, Default)]
struct Kept {
    pieces: BTreeMap<Key, Arc<Answer>>,
    /// Oldest first, each with what it is charged.
    order: VecDeque<(Key, usize)>,
    bytes: usize,
}

impl RecentPieces {
    /// Keeps pieces in up to `limit_bytes` of memory.
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, kept: Mutex::default() }
    }

    /// The piece with all of `span` under `node`, unless it has more than `most_bytes`.
    pub(crate) fn get(&self, node: &NodeName, span: Span, most_bytes: usize) -> Option<Answer> {
        let piece = self.kept.lock().pieces.get(&(*node, span))?.clone();
        (piece.bytes() <= most_bytes).then(|| Answer::clone(&piece))
    }

    /// Keeps a copy of `piece`, which has all of `span`, if it fits. That takes packing it, so it is returned packed.
    pub(crate) fn keep(&self, node: &NodeName, span: Span, piece: Answer) -> Answer {
        let bytes = piece.bytes() + ENTRY_BYTES;
        if bytes > self.limit_bytes {
            return piece;
        }
        let piece = piece.packed();
        // The copy has none of the spare room that the piece was gathered in.
        let copy = Arc::new(piece.clone());
        let mut kept = self.kept.lock();
        if kept.pieces.insert((*node, span), copy).is_none() {
            kept.order.push_back(((*node, span), bytes));
            kept.bytes += bytes;
        }
        while kept.bytes > self.limit_bytes
            && let Some((key, bytes)) = kept.order.pop_front()
        {
            kept.pieces.remove(&key);
            kept.bytes -= bytes;
        }
        piece
    }
}

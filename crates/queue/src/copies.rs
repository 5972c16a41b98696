//! How often a server has lately sent each piece.
//!
//! Joiners pass pieces on to each other. So while a server cannot answer them all, a first copy does the
//! crowd more good than a second.

use std::collections::HashMap;

/// The pieces in each of the two generations. With those of 100 kB, that is 6 s at 1 Gbit/s, by when a piece
/// has spread and is no longer asked of a server.
const GENERATION_PIECES: usize = 8192;

/// Counts, by where each piece [starts](larkspur_wire::Raw::piece_start).
#[derive(Debug, Default)]
pub(crate) struct Copies {
    newer: HashMap<u64, u32>,
    older: HashMap<u64, u32>,
}

impl Copies {
    pub(crate) fn of(&self, start: u64) -> u32 {
        self.newer.get(&start).or_else(|| self.older.get(&start)).copied().unwrap_or(0)
    }

    pub(crate) fn add(&mut self, start: u64) {
        let copies = self.of(start).saturating_add(1);
        if self.newer.len() == GENERATION_PIECES {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(start, copies);
    }
}

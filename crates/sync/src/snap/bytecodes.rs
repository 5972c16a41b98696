//! The code that is owed. Many accounts can name one code, which is fetched once.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;

use crate::ewma::Ewma;
use crate::task::{Assignment, Capacity, Pivot, Task};

/// go-ethereum answers at most this many codes at once.
const MAX_CODES: usize = 1024;

/// A guess for the first request, from Ethereum's main network.
const CODE_BYTES: f64 = 6000.0;

/// The missing codes, by their hashes.
#[derive(Debug, Default)]
pub(crate) struct ByteCodes {
    /// How many accounts name each.
    named: BTreeMap<B256, usize>,
    /// Not yet accepted.
    open: BTreeSet<B256>,
    /// Those of them that nobody is counted on to send.
    free: BTreeSet<B256>,
    code_bytes: Ewma,
}

impl ByteCodes {
    /// About how many bytes have yet to be asked for.
    pub(crate) fn free_bytes(&self) -> f64 {
        self.free.len() as f64 * self.code_bytes.get().unwrap_or(CODE_BYTES)
    }

    /// Notes that an account which owed the code `old` now owes `new`.
    pub(crate) fn rename(&mut self, old: Option<B256>, new: Option<B256>) {
        if let Some(code) = new {
            let accounts = self.named.entry(code).or_default();
            *accounts += 1;
            if *accounts == 1 {
                self.open.insert(code);
                self.free.insert(code);
            }
        }
        if let Some(code) = old
            && let Some(accounts) = self.named.get_mut(&code)
        {
            *accounts -= 1;
            if *accounts == 0 {
                self.named.remove(&code);
                self.accept([&code]);
            }
        }
    }

    /// Code for `peer` to send.
    pub(crate) fn take(&mut self, peer: &Capacity) -> Option<Assignment> {
        let size = peer.bytes;
        if self.free.is_empty() || !peer.serves_code {
            return None;
        }
        let (count, each) = self.code_bytes.fit(size, CODE_BYTES, MAX_CODES);
        let codes: Vec<_> = std::iter::from_fn(|| self.free.pop_first()).take(count).collect();
        let expected = codes.len() * each;
        Some(Assignment::new(Task::ByteCodes(codes), Pivot::default(), expected, size))
    }

    /// Frees those of `codes` that are still open.
    pub(crate) fn release(&mut self, codes: &[B256]) {
        self.free.extend(codes.iter().filter(|code| self.open.contains(*code)));
    }

    /// Closes `codes`. False if none of them was open.
    pub(crate) fn accept<'a>(&mut self, codes: impl IntoIterator<Item = &'a B256>) -> bool {
        let mut wanted = false;
        for code in codes {
            self.free.remove(code);
            wanted |= self.open.remove(code);
        }
        wanted
    }

    /// Learns how large the codes of a reply were.
    pub(crate) fn measure(&mut self, codes: usize, bytes: usize) {
        self.code_bytes.add(bytes as f64, codes as f64);
    }
}

//! The code that is owed. Many accounts can name one code, which is fetched once.
//!
//! A node keeps only the code that its roots name. So code is asked of a peer only if that holds a
//! pivot at which an account is confirmed to name it, and code that the chain has dropped is never
//! waited for.
//!
//! Nothing tells a code's size beforehand. A reply of megabytes that was expected to be small would
//! be late, and be asked of ever more peers until none could finish. So servers send a very large
//! code only to a request that has room for it, and a code that is refused again and again is asked
//! for alone, with that much room. Such a *suspect* goes before all other codes, so that its refusals add up.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use alloy_primitives::B256;
use alloy_primitives::map::B256Map;
use larkspur_chain::MAX_BLOCK_BYTES;
use larkspur_trie::Span;
use larkspur_wire::{Cells, LARGE_ITEM_BYTES};
use rand::Rng;

use super::lanes::Lane;
use super::picker::{Need, Picker, sample_from};
use crate::crowd::Item;
use crate::ewma::Ewma;
use crate::task::{Assignment, Capacity, Pivot, Task};

/// go-ethereum answers at most this many codes at once.
const MAX_CODES: usize = 1024;

/// A guess for the first request, from Ethereum's main network.
const CODE_BYTES: f64 = 6000.0;

/// A code is taken to be very large once it has been refused as many times as we have servers, within
/// these bounds. Such a request has a long deadline, so a gang must not be able to bring it about:
/// the upper bound is five rounds of ever more peers, in which an honest one is sure to be asked.
const LARGE_AFTER_REFUSALS: (usize, usize) = (3, 24);

/// Each code that proves to be very large lets this many others be taken for large at their first refusal.
/// So a state with many costs few refusals, and a gang gains no more long deadlines than twice their number.
const GUESSES_PER_LARGE_CODE: usize = 2;

/// The missing codes, by their hashes.
#[derive(Debug, Default)]
pub(super) struct ByteCodes {
    missing: B256Map<Code>,
    free: Free,
    code_bytes: Ewma,
    /// How many more codes may be taken for large at their first refusal.
    guesses: usize,
}

#[derive(Debug, Default)]
struct Code {
    /// How many accounts name it.
    accounts: usize,
    /// The pivot at which one of them was last confirmed.
    confirmed: Option<Pivot>,
    /// The cell of that account.
    owner: u16,
    refusals: usize,
    is_large: bool,
    is_accepted: bool,
    is_free: bool,
}

/// The missing codes that nobody is counted on to send.
#[derive(Debug, Default)]
struct Free {
    count: usize,
    /// Those that are confirmed, each under its pivot.
    requestable: BTreeSet<(Option<Pivot>, B256)>,
    /// The suspects among those.
    suspects: BTreeSet<(Option<Pivot>, B256)>,
}

impl Free {
    /// Searching the set is most of what a small code costs, so that is done only to change it.
    fn set(&mut self, hash: B256, code: &mut Code, is_free: bool) {
        if std::mem::replace(&mut code.is_free, is_free) == is_free {
            return;
        }
        self.count = if is_free { self.count + 1 } else { self.count - 1 };
        if code.confirmed.is_none() {
            return;
        }
        if is_free {
            self.requestable.insert((code.confirmed, hash));
            if code.is_large || code.refusals > 0 {
                self.suspects.insert((code.confirmed, hash));
            }
        } else {
            self.suspects.remove(&(code.confirmed, hash));
            self.requestable.remove(&(code.confirmed, hash));
        }
    }
}

impl ByteCodes {
    /// About how many bytes have yet to be asked for.
    pub(super) fn free_bytes(&self) -> f64 {
        self.free.count as f64 * self.code_bytes.get().unwrap_or(CODE_BYTES)
    }

    /// Notes that an account which owed the code `old` now owes `new`.
    pub(super) fn replace(&mut self, old: Option<B256>, new: Option<B256>) {
        if let Some(hash) = new {
            let code = self.missing.entry(hash).or_default();
            code.accounts += 1;
            if code.accounts == 1 {
                self.free.set(hash, code, true);
            }
        }
        if let Some(hash) = old
            && let Some(code) = self.missing.get_mut(&hash)
        {
            code.accounts -= 1;
            if code.accounts == 0 {
                self.free.set(hash, code, false);
                self.missing.remove(&hash);
            }
        }
        if self.missing.is_empty() {
            self.missing.shrink_to_fit();
        }
    }

    /// Notes that `account` names the code `hash` at `pivot`.
    pub(super) fn confirm(&mut self, account: &B256, hash: B256, pivot: Pivot) {
        if let Some(code) = self.missing.get_mut(&hash)
            && code.confirmed != Some(pivot)
        {
            let is_free = code.is_free;
            self.free.set(hash, code, false);
            code.confirmed = Some(pivot);
            self.free.set(hash, code, is_free);
            code.owner = Cells::number(account);
        }
    }

    /// Whether the code `hash` has come, and only one account still owes it.
    pub(super) fn is_last_to_owe(&self, hash: &B256) -> bool {
        self.missing.get(hash).is_some_and(|code| code.is_accepted && code.accounts == 1)
    }

    /// The pivots at which the free ones were last confirmed.
    pub(super) fn pivots(&self) -> impl Iterator<Item = Pivot> {
        let after = |pivot: Option<Pivot>| {
            self.free.requestable.range((Excluded((pivot, Span::ALL.last)), Unbounded)).next()?.0
        };
        std::iter::successors(after(None), move |pivot| after(Some(*pivot)))
    }

    /// Code for `peer` to send, from a `lane` if one is given.
    pub(super) fn take(&mut self, lane: Option<Lane<'_>>, peer: &Capacity) -> Option<Assignment> {
        let (pivot, hashes) = super::tasks::first_held(&self.free.requestable, peer)?;
        let count = self.fit(peer).0;
        let near = hashes.take(lane.map_or(count, |lane| lane.reach(count)));
        let own = near.filter(|hash| lane.is_none_or(|lane| lane.has(*hash)));
        let hashes = Vec::from_iter(own.take(count));
        (!hashes.is_empty()).then(|| self.assign(hashes, pivot, peer))
    }

    /// The same for code that is confirmed at `pivot`, as `picker` chooses.
    pub(super) fn pick(&mut self, picker: &mut Picker<'_>, pivot: Pivot) -> Option<Assignment> {
        let item = |hash: &B256| Item::code(hash, self.missing[hash].owner);
        let (count, _) = self.fit(picker.peer);
        let sample = picker.sample(&self.free.requestable, pivot, count);
        // A code that no hint names may be refused because nobody has it, and must not take every guess.
        let spares_suspects = picker.need == Need::Unnamed && picker.rng.random();
        let is_offered = |hash: &B256| picker.cells(item(hash), pivot) == Cells::ALL;
        let suspects =
            sample_from(&self.free.suspects, pivot, sample.clone().next()?, 1).filter(is_offered);
        let suspect =
            suspects.max_by_key(|hash| (self.missing[hash].is_large, self.missing[hash].refusals));
        let suspect = suspect.filter(|_| !spares_suspects);
        let is_spared = |hash: &B256| spares_suspects && self.missing[hash].is_large;
        let others =
            sample.filter(|hash| Some(*hash) != suspect && is_offered(hash) && !is_spared(hash));
        let hashes = Vec::from_iter(suspect.into_iter().chain(others).take(count));
        let pieces = Vec::from_iter(hashes.iter().map(|hash| item(hash).piece(Span::ALL)));
        (!hashes.is_empty()).then(|| self.assign(hashes, pivot, picker.peer).for_pieces(pieces))
    }

    /// How many codes `peer` is asked for at once, and the size of each.
    fn fit(&self, peer: &Capacity) -> (usize, usize) {
        self.code_bytes.fit(peer.bytes, CODE_BYTES, MAX_CODES)
    }

    fn assign(&mut self, hashes: Vec<B256>, pivot: Pivot, peer: &Capacity) -> Assignment {
        let large = hashes.iter().find(|hash| self.missing[*hash].is_large);
        if let Some(&hash) = large {
            self.set_free(hash, false);
            let task = Task::ByteCodes(vec![hash]);
            return Assignment::new(task, pivot, MAX_BLOCK_BYTES, MAX_BLOCK_BYTES);
        }
        for hash in &hashes {
            self.set_free(*hash, false);
        }
        let expected = hashes.len() * self.fit(peer).1;
        Assignment::new(Task::ByteCodes(hashes), pivot, expected, peer.bytes)
    }

    /// Frees those of `hashes` that are still open.
    pub(super) fn release(&mut self, hashes: &[B256]) {
        for hash in hashes {
            self.set_free(*hash, true);
        }
    }

    fn set_free(&mut self, hash: B256, is_free: bool) {
        if let Some(code) = self.missing.get_mut(&hash).filter(|code| !code.is_accepted) {
            self.free.set(hash, code, is_free);
        }
    }

    /// Notes that one of our `peers` sent none of `hashes`. Beyond the guesses that have been earned, only the
    /// first is suspected of being large, or a peer that refuses everything would have whole batches asked for one by one.
    pub(super) fn on_refused(&mut self, hashes: &[B256], peers: usize) {
        let enough = peers.clamp(LARGE_AFTER_REFUSALS.0, LARGE_AFTER_REFUSALS.1);
        for (index, hash) in hashes.iter().enumerate() {
            let Some(code) = self.missing.get_mut(hash).filter(|code| !code.is_large) else {
                continue;
            };
            let is_free = code.is_free;
            self.free.set(*hash, code, false);
            if self.guesses > 0 {
                self.guesses -= 1;
                code.is_large = true;
            } else if index == 0 {
                code.refusals += 1;
                code.is_large = code.refusals >= enough;
            }
            self.free.set(*hash, code, is_free);
        }
    }

    /// Closes `hashes`. False if none of them was open.
    pub(super) fn accept<'a>(&mut self, hashes: impl IntoIterator<Item = &'a B256>) -> bool {
        let mut wanted = false;
        for hash in hashes {
            if let Some(code) = self.missing.get_mut(hash) {
                self.free.set(*hash, code, false);
                wanted |= !code.is_accepted;
                code.is_accepted = true;
            }
        }
        wanted
    }

    /// Learns how large the codes of a reply were.
    pub(super) fn measure(&mut self, codes: usize, bytes: usize) {
        if bytes <= codes * LARGE_ITEM_BYTES {
            self.code_bytes.add(bytes as f64, codes as f64);
        } else {
            self.guesses += codes * GUESSES_PER_LARGE_CODE;
        }
    }
}

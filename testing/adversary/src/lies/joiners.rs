//! The bad joiners: `freeloader`, `boaster` and `poisoner`.
//!
//! What they say of pieces is in `hints.rs`.

use std::ops::RangeInclusive;

use alloy_primitives::B256;
use larkspur_trie::{Path, Span, Tree};
use larkspur_wire::{Cells, Encoding, Gossip, Part, Raw, Request};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::leech::from_anywhere;
use super::{KnownContracts, Replica, SeededRng, Victim};

/// After this many right answers a node has measured a `poisoner`, and gives it full-sized tasks.
const ANSWERS_UNTIL_RELIED_ON: u32 = 8;

/// What a `freeloader` keeps open at each node: enough to fill a path of 100 Mbit/s and 150 ms, and
/// no more than an honest joiner might, so that no rule against floods applies.
const OPEN_REQUESTS: usize = 4;
const REPLY_BYTES: u64 = 512 << 10;

/// How many trees or codes it asks for at once: about as many codes as fill a reply.
const ITEMS: usize = 100;

/// What a `boaster` says that it has.
pub(super) fn claim_everything(newest: u64) -> Gossip {
    Gossip::Holding { roots: Some(0..=newest), blocks: Some(0..=newest), state_bytes: None }
}

/// All that a `freeloader` says. It does not even pass headers on.
pub(super) fn claim_nothing() -> Vec<Gossip> {
    vec![Gossip::Holding { roots: None, blocks: None, state_bytes: None }]
}

/// Whether a `poisoner` has earned enough of this victim's trust to abuse it.
pub(super) fn is_relied_on(victim: Victim) -> bool {
    victim.answered >= ANSWERS_UNTIL_RELIED_ON || (victim.answered > 0 && victim.nearly_done)
}

/// What a `freeloader` takes from one node. It never has enough.
#[derive(Debug, Default)]
pub struct Appetite {
    offered: Option<RangeInclusive<u64>>,
    /// Whether the node answers requests by hash.
    has_hinted: bool,
    /// A joiner's pivot, and the accounts that it has there.
    pieces: Option<(u64, Cells)>,
    open: Vec<u64>,
}

impl Appetite {
    /// Notes what the node says that it has.
    pub fn on_gossip(&mut self, gossip: &Gossip) {
        if let Gossip::Holding { roots, .. } = gossip {
            self.offered.clone_from(roots);
        }
        let Gossip::Have(have) = gossip else { return };
        self.has_hinted = true;
        if let Some(pivot) = have.pivot {
            self.pieces = Some((pivot, Cells::NONE));
        }
        if let Some((_, cells)) = &mut self.pieces
            && let Some((_, more)) = have.cells.iter().find(|(part, _)| *part == Part::ACCOUNTS)
        {
            *cells = *cells | *more;
        }
    }

    /// Notes a reply, and says whether it was asked for here.
    pub fn on_reply(&mut self, id: u64) -> bool {
        self.open.extract_if(.., |open| *open == id).count() > 0
    }

    /// One more request, if the node has anything and is not busy with enough of them.
    pub fn request(
        &mut self,
        known: &KnownContracts,
        replica: &Replica,
        rng: &mut SeededRng,
    ) -> Option<Raw> {
        if self.open.len() >= OPEN_REQUESTS {
            return None;
        }
        let request =
            self.of_server(known, replica, rng).or_else(|| self.of_joiner(replica, rng))?;
        let id = rng.random();
        self.open.push(id);
        Some(request.encode(id, Encoding::Packed))
    }

    fn of_joiner(&self, replica: &Replica, rng: &mut SeededRng) -> Option<Request> {
        let (pivot, cells) = self.pieces?;
        let cell = cells.numbers().choose(rng)?;
        piece(replica, &replica.header(pivot)?.header.root, Cells::span(cell..cell + 1).first)
    }

    fn of_server(
        &self,
        known: &KnownContracts,
        replica: &Replica,
        rng: &mut SeededRng,
    ) -> Option<Request> {
        let offered = self.offered.as_ref()?;
        let number = replica.number()?.min(*offered.end());
        let root = replica.header(number).filter(|_| offered.contains(&number))?.header.root;
        let bytes = REPLY_BYTES;
        Some(match rng.random_range(0..4) {
            0 if !known.contracts.is_empty() => {
                let accounts = known.contracts.choose_multiple(rng, ITEMS).copied().collect();
                Request::GetStorageRanges { root, accounts, span: Span::ALL, bytes, known: 0 }
            }
            1 if !known.codes.is_empty() => {
                let hashes = known.codes.choose_multiple(rng, ITEMS).copied().collect();
                Request::GetByteCodes { hashes, bytes }
            }
            2 if self.has_hinted => piece(replica, &root, from_anywhere(rng).first)?,
            _ => Request::GetAccountRange { root, span: from_anywhere(rng), bytes, known: 0 },
        })
    }
}

/// A request for the accounts from `first` to the end of their sixteenth of the state.
fn piece(replica: &Replica, root: &B256, first: B256) -> Option<Request> {
    let node = replica.name(root, Tree::Accounts, Path::new(&first, 1))?;
    Some(Request::GetPiece { node, span: Span { first, ..node.path.span() }, bytes: REPLY_BYTES })
}

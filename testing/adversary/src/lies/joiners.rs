//! The bad joiners: `freeloader`, `boaster` and `poisoner`.
//!
//! The protocol lets a node announce and serve only whole roots, so that is what these claim, take
//! and alter. Gossip and requests about pieces of a root belong here too: the claims in
//! [`claim_everything`] and [`claim_nothing`], and the taking in [`Appetite`]. Their answers need
//! nothing more than a refusal and a way to be altered, which every kind of request has.

use std::ops::RangeInclusive;

use larkspur_trie::Span;
use larkspur_wire::{Encoding, Gossip, Raw, Request};
use rand::Rng;
use rand::seq::IndexedRandom;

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
    open: Vec<u64>,
}

impl Appetite {
    /// Notes what the node says that it has.
    pub fn on_gossip(&mut self, gossip: &Gossip) {
        if let Gossip::Holding { roots, .. } = gossip {
            self.offered.clone_from(roots);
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
        let offered = self.offered.as_ref().filter(|_| self.open.len() < OPEN_REQUESTS)?;
        let number = replica.number()?.min(*offered.end());
        let root = replica.header(number).filter(|_| offered.contains(&number))?.header.root;
        let bytes = REPLY_BYTES;
        let request = match rng.random_range(0..4) {
            0 if !known.contracts.is_empty() => {
                let accounts = known.contracts.choose_multiple(rng, ITEMS).copied().collect();
                Request::GetStorageRanges { root, accounts, span: Span::ALL, bytes, known: 0 }
            }
            1 if !known.codes.is_empty() => {
                let hashes = known.codes.choose_multiple(rng, ITEMS).copied().collect();
                Request::GetByteCodes { hashes, bytes }
            }
            _ => Request::GetAccountRange { root, span: from_anywhere(rng), bytes, known: 0 },
        };
        let id = rng.random();
        self.open.push(id);
        Some(request.encode(id, Encoding::Packed))
    }
}

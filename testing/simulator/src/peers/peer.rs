//! A simulated peer that holds the state from the start. It may be honest, or any liar.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_adversary::lies::{Act, Asked, Liar, Misbehaviour, Plan, Victim};
use larkspur_sync::REPLY_TIMEOUT;
use larkspur_wire::{Gossip, Request, Response};

use crate::chain::Chain;
use crate::setup::PeerSetup;

/// Bulky garbage is large beside the simulator's requests, and still quick to make.
const BULK_BYTES: usize = 20_000;

pub(super) struct Peer {
    setup: PeerSetup,
    liar: Liar,
    /// The newest block that it has. Liars have every block at once.
    head: u64,
}

impl Peer {
    pub(super) fn new(setup: PeerSetup, seed: u64) -> Self {
        Self { setup, liar: Liar::new(Behaviour::Honest, seed, BULK_BYTES), head: 0 }
    }

    pub(super) fn is_honest(&self) -> bool {
        self.setup.behaviour == Behaviour::Honest
    }

    /// How long after a block it has that block.
    pub(super) fn lag(&self) -> Duration {
        if self.is_honest() { self.setup.lag } else { Duration::ZERO }
    }

    pub(super) fn hear(&mut self, number: u64) {
        self.head = number;
    }

    /// What it does to a joiner unasked.
    pub(super) fn pester(&mut self) -> Vec<Act> {
        self.liar.pester().acts
    }

    pub(super) fn tally(&self) -> &BTreeMap<Misbehaviour, u64> {
        self.liar.tally()
    }

    /// Stops being honest, if its time has come.
    pub(super) fn turn(&mut self, now: Duration) {
        if now >= self.setup.turns_after {
            self.liar.turn(self.setup.behaviour);
        }
    }

    fn window(&self) -> RangeInclusive<u64> {
        (self.head + 1).saturating_sub(self.setup.window.into())..=self.head
    }

    fn blocks(&self) -> Option<RangeInclusive<u64>> {
        let numbers = (*self.window().start()).max(1)..=self.head;
        (self.setup.has_blocks && !numbers.is_empty()).then_some(numbers)
    }

    pub(super) fn announce(&mut self, chain: &Chain) -> Vec<Gossip> {
        if !self.is_honest() {
            return self.liar.announce(chain.replica(self.liar.behaviour()));
        }
        vec![
            Gossip::Headers(vec![chain.headers[self.head as usize].signed().clone()]),
            Gossip::Holding {
                roots: Some(self.window()),
                blocks: self.blocks(),
                state_bytes: None,
            },
        ]
    }

    pub(super) fn answer(&mut self, asked: &Asked, nearly_done: bool, chain: &Chain) -> Plan {
        let has = match asked.request {
            Request::GetBlocks { first, .. } => {
                self.blocks().is_some_and(|all| all.contains(&first))
            }
            ref request => request.root().is_none_or(|root| {
                self.window().any(|number| chain.headers[number as usize].root == root)
            }),
        };
        if self.is_honest() && !has {
            return vec![asked.reply(&Response::refusal(&asked.request))].into();
        }
        let mut asked = asked.clone();
        if let Request::GetByteCodes { hashes, .. } = &mut asked.request {
            hashes.retain(|code| !chain.is_forgotten(code, *self.window().start()));
        }
        let victim = Victim { nearly_done, patience: REPLY_TIMEOUT };
        self.liar.answer(&asked, victim, chain.replica(self.liar.behaviour()))
    }
}

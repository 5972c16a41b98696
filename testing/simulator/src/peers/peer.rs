//! A simulated peer that holds the state from the start. It may be honest, or any liar.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_adversary::lies::{Act, Asked, Chatter, Hints, Lag, Liar, Misbehaviour, Plan, Victim};
use larkspur_sync::{PeerId, REPLY_TIMEOUT};
use larkspur_wire::{Gossip, Request, Response};

use crate::chain::Chain;
use crate::setup::PeerSetup;
use crate::timeline::Timeline;

/// Bulky garbage is large beside the simulator's requests, and still quick to make.
const BULK_BYTES: usize = 20_000;

pub(crate) struct Peer {
    setup: PeerSetup,
    liar: Liar,
    /// The newest block that it has. Liars have every block at once.
    head: u64,
    victims: BTreeMap<PeerId, ConnectionState>,
}

/// What it remembers of one connection.
#[derive(Default)]
struct ConnectionState {
    /// Whether the joiner has begun to heal, which a hoarder takes for its end.
    heals: bool,
    /// How many of its requests for state have been answered.
    answered: u32,
    hints: Hints,
    lag: Lag,
    chatter: Chatter,
}

impl Peer {
    pub(crate) fn new(setup: PeerSetup, seed: u64) -> Self {
        Self {
            setup,
            liar: Liar::new(Behaviour::Honest, seed, BULK_BYTES),
            head: 0,
            victims: BTreeMap::new(),
        }
    }

    pub(super) fn is_honest(&self) -> bool {
        self.setup.behaviour == Behaviour::Honest
    }

    /// How long after a block it has that block.
    pub(super) fn lag(&self) -> Duration {
        if self.is_honest() { self.setup.lag } else { Duration::ZERO }
    }

    pub(crate) fn hear(&mut self, number: u64) {
        self.head = number;
    }

    /// Whether it dials joiners, and does not only wait to be dialled.
    pub(super) fn dials(&self) -> bool {
        matches!(self.setup.behaviour, Behaviour::Laggard | Behaviour::Waster)
    }

    pub(crate) fn on_connected(&mut self, link: PeerId) {
        self.victims.insert(link, ConnectionState::default());
    }

    /// Returns whether the link had been taken up.
    pub(crate) fn on_closed(&mut self, link: PeerId) -> bool {
        self.victims.remove(&link).is_some()
    }

    /// Returns its answer, if it has one.
    pub(crate) fn on_gossip(&mut self, link: PeerId, gossip: &Gossip) -> Option<Act> {
        let victim = self.victims.entry(link).or_default();
        victim.lag.on_gossip(gossip);
        victim.hints.answer(self.liar.behaviour(), gossip).map(|hint| Act::Send(hint.encode()))
    }

    /// What it does to a joiner unasked.
    pub(crate) fn pester<E>(
        &mut self,
        link: PeerId,
        chain: &Chain,
        time: &mut Timeline<E>,
    ) -> Vec<Act> {
        if self.liar.behaviour() != Behaviour::Waster {
            return self.liar.pester().acts;
        }
        // One that is greedy is soon dropped, so most keep within what they are allowed.
        let (chatter, is_wary) =
            (&mut self.victims.entry(link).or_default().chatter, !link.is_multiple_of(4));
        chatter
            .claim(chain.head(), is_wary, time.now(), time.rng())
            .map(Act::Send)
            .into_iter()
            .collect()
    }

    pub(crate) fn liar(&mut self) -> &mut Liar {
        &mut self.liar
    }

    pub(super) fn tally(&self) -> &BTreeMap<Misbehaviour, u64> {
        self.liar.tally()
    }

    /// Stops being honest, if its time has come.
    pub(crate) fn turn(&mut self, now: Duration) {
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

    pub(crate) fn announce(&mut self, link: PeerId, chain: &Chain) -> Vec<Gossip> {
        if self.liar.behaviour() == Behaviour::Laggard {
            return self
                .victims
                .entry(link)
                .or_default()
                .lag
                .announce(chain.replica(Behaviour::Laggard));
        }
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

    pub(crate) fn answer(&mut self, link: PeerId, asked: &Asked, chain: &Chain) -> Plan {
        let ConnectionState { heals, answered, .. } = self.victims.entry(link).or_default();
        *heals |=
            matches!(asked.request, Request::GetTrieNodes { .. } | Request::GetTrieDiffs { .. });
        let victim = Victim { nearly_done: *heals, answered: *answered, patience: REPLY_TIMEOUT };
        *answered += u32::from(asked.is_for_state());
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
        self.liar.answer(&asked, victim, chain.replica(self.liar.behaviour()))
    }
}

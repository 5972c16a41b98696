//! What bad peers say: every behaviour of a scenario, without sockets or a clock.
//!
//! A [`Liar`] is given a request and the [`Replica`] that knows the honest answer, and returns a
//! [`Plan`] of what to send and when. The bad-peer process carries plans out on real connections
//! and the simulator in virtual time. The same seed and calls give the same plans.

mod corrupt;
mod draft;
mod forger;
mod gappy;
mod garbage;
mod hints;
mod joiners;
mod laggard;
mod leech;
mod replica;
mod reshaper;
#[cfg(test)]
mod tests;
pub(crate) mod waster;

use std::collections::BTreeMap;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_wire::{Encoding, Gossip, Raw, Request, Response};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::Behaviour;
use crate::SeededRng;
pub use garbage::compressed_bomb;
pub use hints::Hints;
pub use joiners::Appetite;
pub use laggard::Lag;
pub use leech::KnownContracts;
pub use replica::{Replica, answer_with_chunks};
pub use waster::{Chatter, unknown_header};

/// A `slow` peer's delay: from one that is merely annoying to one that outlasts a timeout.
const SLOW_MILLIS: std::ops::Range<u64> = 1_500..9_000;

/// A `flaky` peer drops the connection at one chance in this many, so it still does some work.
const FLAKY_ODDS: u32 = 8;

/// A `sly` peer misbehaves once in this many answers.
const SLY_PERIOD: u64 = 20;

/// The bytes of state that a `sybil` gives each peer in a second. Proofs come on top.
const SYBIL_BYTES_PER_SECOND: u64 = 1_000;

/// How much idle time a `sybil` saves up. Its first answer then comes at once, and looks good.
pub const SYBIL_BURST: Duration = Duration::from_secs(5);

/// A `sybil` gives one part in this many of what was asked, so as not to count as a `trickle`.
const SYBIL_PARTS: u64 = 12;

/// A `boaster` or a `poisoner` claims whole roots, as a server does, for this many blocks. Then it claims only
/// pieces for twice as long.
const GUISE_ROOTS: u64 = 6;

/// What a `sly` peer can be for one answer.
const SLY_GUISES: [Behaviour; 11] = [
    Behaviour::Slow,
    Behaviour::Trickle,
    Behaviour::Silent,
    Behaviour::Flaky,
    Behaviour::Stale,
    Behaviour::Refuser,
    Behaviour::Corrupt,
    Behaviour::Gappy,
    Behaviour::WrongRoot,
    Behaviour::Forger,
    Behaviour::Garbage,
];

/// The name of one kind of misbehaviour, under which it is counted.
pub type Misbehaviour = &'static str;

/// Something done to one connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Act {
    /// Sends a message.
    Send(Raw),
    /// Closes the connection without a word.
    HangUp,
    /// Sends the first half of a message, and closes the connection.
    BreakOff(Raw),
    /// Sends a frame that the transport must refuse, and closes the connection.
    BadFrame(BadFrame),
}

/// A frame that no honest node would send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BadFrame {
    /// Its checksum is wrong.
    Tampered,
    /// It is a few bytes that claim to unpack to gigabytes.
    Bomb,
    /// Its message belongs to no capability.
    UnknownId,
    /// It has not even a message id.
    Empty,
}

/// Acts to do in order, after a wait.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// The wait.
    pub after: Duration,
    /// The acts.
    pub acts: Vec<Act>,
    /// Whether they are one right answer, however late or small.
    pub truthful: bool,
}

impl From<Vec<Act>> for Plan {
    fn from(acts: Vec<Act>) -> Self {
        Self { acts, ..Self::default() }
    }
}

/// A request as it arrived.
#[derive(Clone, Debug)]
pub struct Asked {
    /// What the reply must repeat.
    pub id: u64,
    /// The form that the reply must have.
    pub encoding: Encoding,
    /// What is wanted.
    pub request: Request,
}

impl Asked {
    /// Whether it is for leaves or trie nodes.
    pub fn is_for_state(&self) -> bool {
        self.request.root().is_some() || self.request.is_for_pieces()
    }

    /// The act of answering it.
    pub fn reply(&self, response: &Response) -> Act {
        Act::Send(response.encode(self.id, self.encoding))
    }

    fn truthfully(&self, response: &Response, after: Duration) -> Plan {
        Plan { after, acts: vec![self.reply(response)], truthful: true }
    }
}

/// What a liar knows of its victim.
#[derive(Clone, Copy, Debug)]
pub struct Victim {
    /// Whether its join is nearly done.
    pub nearly_done: bool,
    /// How many of its requests for state the liar has answered on this connection.
    pub answered: u32,
    /// How long it waits for an answer.
    pub patience: Duration,
}

/// One peer's character, and the count of what it has done.
#[derive(Debug)]
pub struct Liar {
    behaviour: Behaviour,
    rng: SeededRng,
    /// Whether a `refuser` also announces that it has nothing, or lures requests first; and whether
    /// a `reshaper` lies from the start, or waits for a heal.
    frank: bool,
    answers: u64,
    /// The size of its bulkiest well-framed garbage.
    bulk_bytes: usize,
    tally: BTreeMap<Misbehaviour, u64>,
}

impl Liar {
    /// A peer whose bulkiest well-framed garbage has about `bulk_bytes`.
    pub fn new(behaviour: Behaviour, seed: u64, bulk_bytes: usize) -> Self {
        let mut rng = SeededRng::seed_from_u64(seed);
        let frank = rng.random_ratio(1, 3);
        Self { behaviour, rng, frank, answers: 0, bulk_bytes, tally: BTreeMap::new() }
    }

    /// What it does now.
    pub fn behaviour(&self) -> Behaviour {
        self.behaviour
    }

    /// Makes it behave otherwise from now on.
    pub fn turn(&mut self, behaviour: Behaviour) {
        self.behaviour = behaviour;
    }

    /// How often it has done each misbehaviour.
    pub fn tally(&self) -> &BTreeMap<Misbehaviour, u64> {
        &self.tally
    }

    /// Counts a misbehaviour.
    pub fn count(&mut self, misbehaviour: Misbehaviour) {
        *self.tally.entry(misbehaviour).or_default() += 1;
    }

    /// What it does about a request.
    pub fn answer(&mut self, asked: &Asked, victim: Victim, replica: &Replica) -> Plan {
        self.answers += 1;
        let guise = match self.behaviour {
            Behaviour::Sly if self.answers.is_multiple_of(SLY_PERIOD) => {
                pick(&SLY_GUISES, &mut self.rng)
            }
            behaviour => behaviour,
        };
        let truth = || replica.answer(&asked.request, asked.encoding);
        let (misbehaviour, plan) = self
            .misbehave(guise, asked, victim, replica)
            .unwrap_or_else(|| ("honest answers", asked.truthfully(&truth(), Duration::ZERO)));
        self.count(misbehaviour);
        plan
    }

    /// What it tells a peer that has just connected, and every peer when there is a new header.
    pub fn announce(&mut self, replica: &Replica) -> Vec<Gossip> {
        let Some(newest) = replica.newest() else { return vec![replica.holding()] };
        let headers = Gossip::Headers(vec![newest.signed().clone()]);
        match self.behaviour {
            Behaviour::Forger => {
                self.count("forged announcements");
                forger::announce(replica, &mut self.rng)
            }
            Behaviour::Stale => {
                self.count("false claims to the newest root");
                vec![headers, replica.boast(newest.number)]
            }
            Behaviour::Refuser if self.frank => {
                self.count("claims to have no root");
                vec![
                    headers,
                    Gossip::Holding { roots: None, blocks: replica.blocks(), state_bytes: None },
                ]
            }
            Behaviour::Leech | Behaviour::Flood => {
                vec![headers, Gossip::Holding { roots: None, blocks: None, state_bytes: None }]
            }
            Behaviour::Freeloader => joiners::claim_nothing(),
            Behaviour::Boaster | Behaviour::Poisoner
                if newest.number % (3 * GUISE_ROOTS) >= GUISE_ROOTS =>
            {
                let blocks = replica.blocks();
                vec![headers, Gossip::Holding { roots: None, blocks, state_bytes: None }]
            }
            Behaviour::Boaster => {
                self.count("claims to have everything");
                vec![headers, joiners::claim_everything(newest.number)]
            }
            _ => vec![headers, replica.holding()],
        }
    }

    /// What it does to a peer unasked. Call it about once a second for each.
    pub fn pester(&mut self) -> Plan {
        let (misbehaviour, acts) = match self.behaviour {
            Behaviour::Flaky if self.rng.random_ratio(1, FLAKY_ODDS) => {
                ("hang-ups", vec![Act::HangUp])
            }
            // Rarely enough that it is sometimes asked for something before it is thrown out.
            Behaviour::Garbage if self.rng.random_ratio(1, 3) => {
                garbage::unasked(self.bulk_bytes, &mut self.rng)
            }
            _ => return Plan::default(),
        };
        self.count(misbehaviour);
        acts.into()
    }

    /// One more costly request for a `leech` to send.
    pub fn leech(&mut self, contracts: &KnownContracts, replica: &Replica) -> Option<Raw> {
        let (misbehaviour, raw) = contracts.fire(replica, &mut self.rng)?;
        self.count(misbehaviour);
        Some(raw)
    }

    /// What a peer in this `guise` does about a request, unless it answers honestly.
    fn misbehave(
        &mut self,
        guise: Behaviour,
        asked: &Asked,
        victim: Victim,
        replica: &Replica,
    ) -> Option<(Misbehaviour, Plan)> {
        let Asked { request, encoding, .. } = asked;
        let rng = &mut self.rng;
        let truth = || replica.answer(request, *encoding);
        let late = |after| asked.truthfully(&truth(), after);
        let at_once = |(misbehaviour, response): (Misbehaviour, Response)| {
            (misbehaviour, vec![asked.reply(&response)].into())
        };
        let refusal = || at_once(("refusals", Response::refusal(request)));
        let once = self.behaviour == Behaviour::Sly;
        Some(match guise {
            // What a gang does is decided for all its members together, in `gang`.
            Behaviour::Honest | Behaviour::Sly | Behaviour::Gang => return None,
            // Its harm is in what it announces, which is kept for each victim in a `Lag`.
            Behaviour::Laggard => return None,
            Behaviour::Waster => at_once(waster::answer(asked, replica)?),
            Behaviour::Slow => {
                ("slow answers", late(Duration::from_millis(rng.random_range(SLOW_MILLIS))))
            }
            // Asked as snap/1, an account comes without its storage.
            Behaviour::Trickle => {
                let least = replica.answer(&with_budget(request, 0), Encoding::Snap);
                ("least answers", asked.truthfully(&least, Duration::ZERO))
            }
            Behaviour::Silent => ("requests ignored", Plan::default()),
            Behaviour::Flaky if !once && !rng.random_ratio(1, FLAKY_ODDS) => return None,
            Behaviour::Flaky if rng.random() => ("hang-ups", vec![Act::HangUp].into()),
            Behaviour::Flaky => {
                let raw = truth().encode(asked.id, *encoding);
                ("messages broken off", vec![Act::BreakOff(raw)].into())
            }
            Behaviour::Stale if !once && !truth().is_refusal() => return None,
            Behaviour::Refuser
                if matches!(request, Request::GetBlocks { .. } | Request::GetChunks { .. }) =>
            {
                return None;
            }
            Behaviour::Stale | Behaviour::Refuser | Behaviour::Leech | Behaviour::Flood => {
                refusal()
            }
            Behaviour::Sybil | Behaviour::Noisy => {
                ("answers at 1 kB a second", drip(asked, replica))
            }
            Behaviour::Corrupt => at_once(corrupt::alter(truth(), rng)?),
            Behaviour::Gappy => at_once(gappy::rearrange(asked, replica, rng)?),
            Behaviour::Reshaper => {
                let (misbehaviour, raw) = reshaper::reshape(asked, truth(), !self.frank, rng)?;
                (misbehaviour, vec![Act::Send(raw)].into())
            }
            Behaviour::Grinder => at_once(reshaper::grind(asked, truth(), rng)?),
            Behaviour::WrongRoot => at_once(from_other_root(asked, replica, rng)?),
            Behaviour::Forger => {
                let gossip = forger::announce(replica, rng).into_iter().filter(|_| once);
                let mut acts: Vec<_> = gossip.map(|gossip| Act::Send(gossip.encode())).collect();
                acts.push(asked.reply(&forger::answer(asked, replica, rng)));
                let is_handovers = matches!(request, Request::GetHandovers { .. });
                (if is_handovers { "forged handovers" } else { "forged answers" }, acts.into())
            }
            Behaviour::Garbage => {
                let (misbehaviour, acts) =
                    garbage::instead_of(asked, &truth(), self.bulk_bytes, rng);
                (misbehaviour, acts.into())
            }
            Behaviour::Freeloader => refusal(),
            Behaviour::Boaster if rng.random() => refusal(),
            Behaviour::Boaster => ("requests ignored", Plan::default()),
            Behaviour::Poisoner if !joiners::is_relied_on(victim) => return None,
            Behaviour::Poisoner => at_once(corrupt::alter(truth(), rng)?),
            Behaviour::Hoarder if !victim.nearly_done => return None,
            Behaviour::Hoarder => {
                ("requests hoarded", late(victim.patience.mul_f64(rng.random_range(0.85..0.95))))
            }
        })
    }
}

fn pick<T: Copy>(choices: &[T], rng: &mut SeededRng) -> T {
    *choices.choose(rng).expect("there is a choice")
}

/// A small right answer, after the time that it takes at a `sybil`'s rate.
fn drip(asked: &Asked, replica: &Replica) -> Plan {
    let most = SYBIL_BYTES_PER_SECOND * SYBIL_BURST.as_secs();
    let budget = (asked.request.bytes() / SYBIL_PARTS).clamp(SYBIL_BYTES_PER_SECOND, most);
    let response = replica.answer(&with_budget(&asked.request, budget), asked.encoding);
    let proof_bytes = match &response {
        Response::AccountRange { proof, .. } | Response::StorageRanges { proof, .. } => {
            proof.iter().map(|node| node.len()).sum()
        }
        _ => 0,
    };
    let seconds = (response.bytes() - proof_bytes) as f64 / SYBIL_BYTES_PER_SECOND as f64;
    asked.truthfully(&response, Duration::from_secs_f64(seconds))
}

/// The same request with no more than `budget` bytes. Even none yields one leaf, node, code or block.
fn with_budget(request: &Request, budget: u64) -> Request {
    let mut smaller = request.clone();
    smaller.limit(budget);
    smaller
}

/// The same request of another state.
fn at_root(request: &Request, other: B256) -> Request {
    let mut moved = request.clone();
    if let Request::GetAccountRange { root, .. }
    | Request::GetStorageRanges { root, .. }
    | Request::GetTrieNodes { root, .. }
    | Request::GetTrieDiffs { root, .. } = &mut moved
    {
        *root = other;
    }
    moved
}

/// A true answer to the wrong question. Code is the same under every root.
fn from_other_root(
    asked: &Asked,
    replica: &Replica,
    rng: &mut SeededRng,
) -> Option<(Misbehaviour, Response)> {
    let request = match asked.request {
        Request::GetBlocks { first, count, bytes } => {
            Request::GetBlocks { first: first.saturating_sub(1), count, bytes }
        }
        Request::GetHandovers { first, bytes } => {
            Request::GetHandovers { first: first.checked_sub(1).unwrap_or(1), bytes }
        }
        Request::GetAncestors { block, bytes } => {
            Request::GetAncestors { block: replica.heard(block)?.parent_ref()?, bytes }
        }
        ref request if request.is_for_pieces() => {
            let mut others =
                Vec::from_iter(replica.roots().iter().map(|it| replica.renamed(request, it)));
            others.retain(|other| other != request);
            if rng.random() { others.last() } else { others.choose(rng) }?.clone()
        }
        Request::GetChunks { wanted, bytes } => {
            let (_, other) = replica.recent().find(|it| it.0.header.number + 1 == wanted.number)?;
            return Some(("chunks of another block", wanted.answer_from(bytes, other, || None)));
        }
        ref request => {
            let wanted = request.root()?;
            let mut others = replica.roots();
            others.retain(|root| *root != wanted);
            // The newest root differs least from the one that a joiner asks for.
            let other = if rng.random() { others.last() } else { others.choose(rng) };
            at_root(request, *other?)
        }
    };
    Some(("answers from another root", replica.answer(&request, asked.encoding)))
}

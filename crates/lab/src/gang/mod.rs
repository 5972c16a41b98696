//! Peers who work together against one victim, and never send a wrong byte.
//!
//! A [`Gang`] carries out a [`Strategy`]. It is told the victim's requests, and says what each
//! member announces and when each answer is due. It has no sockets or clock, so the simulator and
//! the lab's processes run the same code.

mod mutation;
pub(crate) mod strategy;
mod work;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_wire::{Gossip, Request, Response};
use rand::{Rng, SeedableRng};

use crate::Dice;
use crate::lies::{Act, Asked, Replica};
pub use strategy::Strategy;
use strategy::{Answer, Between, Cue, Kind, Mark, Rule, When};
pub(crate) use work::first_item;
use work::{resized, same_work};

/// How many requests are remembered, to notice work that is asked for again. It is a few for each
/// of a node's 50 peers.
const REMEMBERED_REQUESTS: usize = 200;

/// A member's index in its gang.
pub(crate) type Member = usize;

/// Whom the victim asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Asking {
    Gang,
    Honest,
}

/// An answer that is being kept back.
#[derive(Debug)]
struct Held {
    member: Member,
    request: Request,
    act: Act,
    deadline: Duration,
    until: Option<Cue>,
}

/// A member's present connection to the victim.
#[derive(Clone, Debug, Default)]
struct Connection {
    requests: u32,
    /// The number of the newest header that it has sent, and its last claim.
    told_header: Option<u64>,
    told_claim: Option<Gossip>,
}

/// A gang's dealings with one victim.
#[derive(Debug)]
pub(crate) struct Gang {
    strategy: Strategy,
    dice: Dice,
    connections: Vec<Connection>,
    held: Vec<Held>,
    recent: VecDeque<Request>,
    last_request_at: Duration,
    /// The victim's percentage of the state, whether it has had all, and its last pivot.
    progress: u32,
    following: bool,
    pivot: Option<(u64, B256)>,
}

impl Gang {
    pub(crate) fn new(strategy: Strategy, members: usize, seed: u64) -> Self {
        Self {
            strategy,
            dice: Dice::seed_from_u64(seed),
            connections: vec![Connection::default(); members],
            held: Vec::new(),
            recent: VecDeque::new(),
            last_request_at: Duration::ZERO,
            progress: 0,
            following: false,
            pivot: None,
        }
    }

    /// Whether a member dials the victim rather than wait to be dialled.
    pub(crate) fn dials(&self, member: Member) -> bool {
        self.position(member) < self.strategy.dialling
    }

    /// Notes the share of the state that the victim has.
    pub(crate) fn on_progress(&mut self, share: f64) {
        self.progress = ((share * 100.0) as u32).min(100);
    }

    /// Notes what the victim announces.
    pub(crate) fn on_gossip(&mut self, gossip: &Gossip) {
        self.following |= matches!(gossip, Gossip::Holding { roots: Some(_), .. });
    }

    /// Forgets a member's connection.
    pub(crate) fn on_disconnect(&mut self, member: Member) {
        self.connections[member] = Connection::default();
        self.held.retain(|held| held.member != member);
    }

    /// Notes a request that somebody else is to answer.
    pub(crate) fn overhear(
        &mut self,
        request: &Request,
        asking: Asking,
        replica: &Replica,
        now: Duration,
    ) {
        let waiting = self.held.iter_mut().filter(|held| held.until.is_some());
        for held in waiting.filter(|held| same_work(&held.request, request)) {
            match &mut held.until {
                Some(Cue::Repeats(0 | 1)) => held.deadline = now,
                Some(Cue::Repeats(left)) => *left -= 1,
                Some(Cue::EscapedMs(delay)) if asking == Asking::Honest => {
                    held.deadline = held.deadline.min(now + millis(*delay));
                }
                _ => {}
            }
        }
        if let Some(root) = request.root()
            && self.pivot.is_none_or(|(_, known)| known != root)
        {
            self.pivot = replica.number_of(&root).map(|number| (number, root));
        }
        if self.recent.len() == REMEMBERED_REQUESTS {
            self.recent.pop_front();
        }
        self.recent.push_back(request.clone());
        self.last_request_at = now;
    }

    /// Decides what a member does about a request. [`Self::due`] returns it when its time comes.
    pub(crate) fn ask(&mut self, member: Member, asked: &Asked, replica: &Replica, now: Duration) {
        let request = &asked.request;
        let Rule { answer, wait_ms, rate, until, .. } = self.rule_for(member, request, now);
        self.connections[member].requests += 1;
        self.overhear(request, Asking::Gang, replica, now);

        let truth = |request| replica.answer(request, asked.encoding);
        let act = match answer {
            Answer::Whole => asked.reply(&truth(request)),
            Answer::Percent(percent) => {
                asked.reply(&truth(&resized(request, truth(request).bytes(), percent)))
            }
            Answer::Refuse => asked.reply(&Response::refusal(request)),
            Answer::Ignore => return,
            Answer::Leave => Act::HangUp,
        };
        let sending = match (&act, rate) {
            (Act::Send(raw), Some(rate)) => {
                Duration::from_secs(raw.payload.len() as u64) / rate.max(1)
            }
            _ => Duration::ZERO,
        };
        let deadline = now + millis(wait_ms) + sending;
        self.held.push(Held { member, request: request.clone(), act, deadline, until });
    }

    /// When the next answer is due, unless the victim does something first.
    pub(crate) fn next_due(&self) -> Option<Duration> {
        self.held.iter().map(|held| held.due_at(self.last_request_at)).min()
    }

    /// Takes what members are to do now, each with the request that it is about.
    pub(crate) fn due(&mut self, now: Duration) -> Vec<(Member, Request, Act)> {
        let due = self.held.extract_if(.., |held| held.due_at(self.last_request_at) <= now);
        due.map(|held| (held.member, held.request, held.act)).collect()
    }

    /// What a member has yet to tell the victim, when an honest peer would hold `window`.
    pub(crate) fn announce(
        &mut self,
        member: Member,
        window: &RangeInclusive<u64>,
        replica: &Replica,
        now: Duration,
    ) -> Vec<Gossip> {
        let (claim, newest) = (self.claim(member, window, now), *window.end());
        let Connection { told_header, told_claim, .. } = &mut self.connections[member];
        let header = |number| Some(Gossip::Headers(vec![replica.header(number)?.clone()]));
        let mut news = Vec::new();
        if told_header.replace(newest) != Some(newest) {
            news.extend(header(newest));
        }
        if told_claim.as_ref() != Some(&claim) {
            // A victim can aim only at a root whose header it has.
            if let Gossip::Holding { roots: Some(roots), .. } = &claim
                && *roots.end() < newest
            {
                news.extend(header(*roots.end()));
            }
            news.push(told_claim.insert(claim).clone());
        }
        news
    }

    fn claim(&self, member: Member, window: &RangeInclusive<u64>, now: Duration) -> Gossip {
        let mut claims = self.strategy.claims.iter();
        let claim = claims.find(|claim| self.holds(&claim.when, member, now));
        let number = |mark| {
            let (base, offset) = match mark {
                Mark::Oldest(offset) => (*window.start(), offset),
                Mark::Pivot(offset) => (self.pivot.map_or(*window.end(), |it| it.0), offset),
                Mark::Newest(offset) => (*window.end(), offset),
            };
            base.saturating_add_signed(offset.into())
        };
        let numbers = |marks: Option<(Mark, Mark)>| {
            let numbers = marks.map_or(window.clone(), |(from, to)| number(from)..=number(to));
            (!numbers.is_empty()).then_some(numbers)
        };
        Gossip::Holding {
            roots: numbers(claim.and_then(|claim| claim.roots)),
            blocks: numbers(claim.and_then(|claim| claim.blocks)),
        }
    }

    fn position(&self, member: Member) -> u32 {
        (member * 100 / self.connections.len()) as u32
    }

    fn holds(&self, when: &When, member: Member, now: Duration) -> bool {
        let is_on = |(on, off): (u32, u32)| {
            now.as_millis() % (u128::from(on) + u128::from(off)).max(1) < on.into()
        };
        Between::admits(when.members, self.position(member))
            && Between::admits(when.progress, self.progress)
            && when.following.is_none_or(|following| following == self.following)
            && Between::admits(when.requests, self.connections[member].requests)
            && when.cycle_ms.is_none_or(is_on)
    }

    /// The first rule that matches, or else the default, which is to answer honestly.
    fn rule_for(&mut self, member: Member, request: &Request, now: Duration) -> Rule {
        let (kind, items) = Kind::of(request);
        let roll = self.dice.random_range(0..100);
        let repeats = || self.recent.iter().filter(|old| same_work(old, request)).count() as u32;
        let matches = |rule: &&Rule| {
            self.holds(&rule.when, member, now)
                && rule.kinds.as_ref().is_none_or(|kinds| kinds.contains(&kind))
                && Between::admits(rule.items, items)
                && rule.chance.is_none_or(|chance| roll < chance)
                && (rule.repeats.is_none() || Between::admits(rule.repeats, repeats()))
        };
        self.strategy.rules.iter().find(matches).cloned().unwrap_or_default()
    }
}

impl Held {
    fn due_at(&self, last_request_at: Duration) -> Duration {
        match self.until {
            Some(Cue::QuietMs(quiet)) => self.deadline.min(last_request_at + millis(quiet)),
            _ => self.deadline,
        }
    }
}

fn millis(count: u32) -> Duration {
    Duration::from_millis(count.into())
}

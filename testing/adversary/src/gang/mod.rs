//! Peers who work together against one victim, and send nothing that shows them to be liars.
//!
//! A `Gang` carries out a [`Strategy`]. It is told the victim's requests, and says what each
//! member announces and when each answer is due. It has no sockets or clock, so the simulator and
//! the lab's processes run the same code.

mod mutation;
mod strategy;
#[cfg(test)]
mod tests;
mod work;

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::SignedHeader;
use larkspur_wire::{Cells, Encoding, Gossip, Have, MAX_PARTS, Part, Request, Response};
use rand::{Rng, SeedableRng};

use crate::SeededRng;
use crate::lies::{Act, Asked, Replica, unknown_header, waster};
use strategy::{Answer, Between, Claim, Cue, Mark, Rule, When};
pub use strategy::{Kind, Strategy};
pub use work::first_item;
use work::{padded, resized, same_work, start};

/// How many requests are remembered, to notice work that is asked for again. It is a few for each
/// of a node's 50 peers.
const REMEMBERED_REQUESTS: usize = 200;

/// A claim to be fetching something is repeated this often, so that it never expires.
const FETCHING_INTERVAL: Duration = Duration::from_secs(1);

/// A member's index in its gang.
pub type Member = usize;

/// Whom else the victim asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asking {
    /// A member that is played elsewhere, and the index of the rule that it applies. An index
    /// past the last rule stands for an honest answer.
    Partner(usize),
    /// A peer outside the gang.
    Honest,
}

/// An answer that is being kept back.
#[derive(Debug)]
struct Held {
    request: Request,
    /// Who is to do what, unless that is a member that is played elsewhere.
    act: Option<(Member, Act)>,
    deadline: Duration,
    /// If this is a number of repeats, it counts down.
    until: Option<Cue>,
}

/// A member's present connection to the victim.
#[derive(Clone, Debug, Default)]
struct Connection {
    requests: u32,
    /// The number of the newest header that it has sent, and its last claim.
    told_header: Option<u64>,
    told_claim: Option<Gossip>,
    told_pieces: Option<Have>,
    fetching_due: Duration,
    noise_due: Duration,
}

/// A gang's dealings with one victim.
#[derive(Debug)]
pub struct Gang {
    strategy: Strategy,
    rng: SeededRng,
    connections: Vec<Connection>,
    held: Vec<Held>,
    recent: VecDeque<Request>,
    last_request_at: Duration,
    /// The victim's percentage of the state, whether it has had all, and its last pivot.
    progress: u32,
    following: bool,
    pivot: Option<(u64, B256)>,
    /// The parts of the state that the victim has named at that pivot.
    parts: BTreeSet<Part>,
}

impl Gang {
    /// A gang of so many `members`, none of whom is connected yet.
    pub fn new(strategy: Strategy, members: usize, seed: u64) -> Self {
        Self {
            strategy,
            rng: SeededRng::seed_from_u64(seed),
            connections: vec![Connection::default(); members],
            held: Vec::new(),
            recent: VecDeque::new(),
            last_request_at: Duration::ZERO,
            progress: 0,
            following: false,
            pivot: None,
            parts: BTreeSet::new(),
        }
    }

    /// Whether a member dials the victim rather than wait to be dialled.
    pub fn dials(&self, member: Member) -> bool {
        self.position(member) < self.strategy.dialling
    }

    /// Notes the share of the state that the victim has.
    pub fn on_progress(&mut self, share: f64) {
        self.progress = ((share * 100.0) as u32).min(100);
    }

    /// Notes what the victim announces.
    pub fn on_gossip(&mut self, gossip: &Gossip) {
        self.following |= matches!(gossip, Gossip::Holding { roots: Some(_), .. });
        let Gossip::Have(have) = gossip else { return };
        if let Some(number) = have.pivot {
            // Its requests by hash do not show the root.
            self.pivot = Some((number, B256::ZERO));
            self.parts.clear();
        }
        self.parts.extend(have.cells.iter().map(|(part, _)| *part));
    }

    /// Forgets a member's connection.
    pub fn on_disconnect(&mut self, member: Member) {
        self.connections[member] = Connection::default();
        self.held.retain(|held| held.act.as_ref().is_none_or(|(by, _)| *by != member));
    }

    /// Notes a request that somebody else is to answer.
    pub fn overhear(
        &mut self,
        request: &Request,
        asking: Asking,
        replica: &Replica,
        now: Duration,
    ) {
        if let Asking::Partner(rule) = asking
            && let Some(rule) = self.strategy.rules.get(rule)
        {
            let held = self.hold(request, rule, None, now);
            self.note(request, false, replica, now);
            self.held.extend(held);
        } else {
            self.note(request, asking == Asking::Honest, replica, now);
        }
    }

    /// Decides what a member does about a request, which [`Self::due`] returns when its time comes.
    /// Returns the index of the rule that applied.
    pub fn ask(
        &mut self,
        member: Member,
        asked: &Asked,
        replica: &Replica,
        now: Duration,
    ) -> Option<usize> {
        let (request, honesty) = (&asked.request, Rule::default());
        let index = self.rule_for(member, request, now);
        let rule = index.map_or(&honesty, |index| &self.strategy.rules[index]);
        let encoding = if rule.bare { Encoding::Snap } else { asked.encoding };
        let truth = |request: &Request| replica.answer(request, encoding);
        let reply = |response| asked.reply(&padded(response, rule.padding.unwrap_or(0)));
        let act = match rule.answer {
            Answer::Whole => Some(reply(truth(request))),
            Answer::Percent(percent) => {
                Some(reply(truth(&resized(request, truth(request).bytes(), percent))))
            }
            Answer::Refuse => Some(asked.reply(&Response::refusal(request))),
            Answer::Junk => match waster::answer(asked, replica) {
                Some((_, junk)) => Some(asked.reply(&junk)),
                None => Some(reply(truth(request))),
            },
            Answer::Ignore => None,
            Answer::Leave => Some(Act::HangUp),
        };
        let held = self.hold(request, rule, act.map(|act| (member, act)), now);
        self.connections[member].requests += 1;
        self.note(request, false, replica, now);
        self.held.extend(held);
        index
    }

    /// When the next answer is due, unless the victim does something first.
    pub fn next_due(&self) -> Option<Duration> {
        self.held.iter().map(|held| held.due_at(self.last_request_at)).min()
    }

    /// Takes what members are to do now, each with the request that it is about.
    pub fn due(&mut self, now: Duration) -> Vec<(Member, Request, Act)> {
        let due = self.held.extract_if(.., |held| held.due_at(self.last_request_at) <= now);
        due.filter_map(|held| held.act.map(|(member, act)| (member, held.request, act))).collect()
    }

    /// What a member has yet to tell the victim, when an honest peer would hold `window`.
    pub fn announce(
        &mut self,
        member: Member,
        window: &RangeInclusive<u64>,
        replica: &Replica,
        now: Duration,
    ) -> Vec<Gossip> {
        let mut claims = self.strategy.claims.iter().copied();
        let plan = claims.find(|claim| self.holds(&claim.when, member, now)).unwrap_or_default();
        let newest =
            window.end().saturating_sub(plan.late_roots.unwrap_or(0).into()).max(*window.start());
        let claim = self.claim(&plan, &(*window.start()..=newest));
        let mut news = Vec::new();
        let pose = self.pose(member, &plan, &(*window.start()..=newest), now);
        let Connection { told_header, told_claim, noise_due, .. } = &mut self.connections[member];
        let header = |number| Some(Gossip::Headers(vec![replica.header(number)?.clone()]));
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
        if let Some((every_ms, signatures)) = plan.noise.filter(|_| now >= *noise_due)
            && let Some(SignedHeader { header, .. }) = replica.header(newest)
        {
            *noise_due = now + millis(every_ms);
            let epoch = self.rng.random_range(1..=header.epoch + 1);
            news.push(Gossip::Headers(vec![unknown_header(header, epoch, signatures as usize)]));
        }
        if let Some(have) = pose {
            news.push(Gossip::Have(have));
        }
        news
    }

    /// What a member that poses as a joiner has yet to say of its pieces.
    fn pose(
        &mut self,
        member: Member,
        claim: &Claim,
        window: &RangeInclusive<u64>,
        now: Duration,
    ) -> Option<Have> {
        let pivot = Some(self.number(claim.pieces?, window));
        let named = self.parts.iter().copied().filter(|part| *part > Part::PAID);
        let parts = [Part::ACCOUNTS, Part::PAID].into_iter().chain(named).take(MAX_PARTS);
        let mut have = Have { is_joining: true, pivot, ..Have::default() };
        let list = if claim.fetching { &mut have.fetching } else { &mut have.cells };
        list.extend(parts.map(|part| (part, Cells::ALL)));
        let Connection { told_pieces, fetching_due, .. } = &mut self.connections[member];
        if told_pieces.as_ref() == Some(&have) && !(claim.fetching && now >= *fetching_due) {
            return None;
        }
        *fetching_due = now + FETCHING_INTERVAL;
        Some(told_pieces.insert(have).clone())
    }

    fn number(&self, mark: Mark, window: &RangeInclusive<u64>) -> u64 {
        let (base, offset) = match mark {
            Mark::Oldest(offset) => (*window.start(), offset),
            Mark::Pivot(offset) => (self.pivot.map_or(*window.end(), |it| it.0), offset),
            Mark::Newest(offset) => (*window.end(), offset),
        };
        base.saturating_add_signed(offset.into())
    }

    fn claim(&self, claim: &Claim, window: &RangeInclusive<u64>) -> Gossip {
        let number = |mark| self.number(mark, window);
        let numbers = |marks: Option<(Mark, Mark)>| {
            let numbers = marks.map_or(window.clone(), |(from, to)| number(from)..=number(to));
            (!numbers.is_empty()).then_some(numbers)
        };
        Gossip::Holding {
            roots: numbers(claim.roots),
            blocks: numbers(claim.blocks),
            state_bytes: None,
        }
    }

    /// How `rule` keeps a request waiting, if it is ever to be answered.
    fn hold(
        &self,
        request: &Request,
        rule: &Rule,
        act: Option<(Member, Act)>,
        now: Duration,
    ) -> Option<Held> {
        let sending = match (&act, rule.rate) {
            (Some((_, Act::Send(raw))), Some(rate)) => {
                Duration::from_secs(raw.payload.len() as u64) / rate.max(1)
            }
            _ => Duration::ZERO,
        };
        let until = match rule.until {
            Some(Cue::Repeats(all)) => {
                Some(Cue::Repeats(all.saturating_sub(self.repeats(request))))
            }
            other => other,
        };
        let deadline = now + millis(rule.wait_ms) + sending;
        (rule.answer != Answer::Ignore).then(|| Held {
            request: request.clone(),
            act,
            deadline,
            until,
        })
    }

    /// Remembers a request, and gives their cues to those who hold the same work.
    fn note(&mut self, request: &Request, to_honest: bool, replica: &Replica, now: Duration) {
        let waiting = self.held.iter_mut().filter(|held| held.until.is_some());
        for held in waiting.filter(|held| same_work(&held.request, request)) {
            match &mut held.until {
                Some(Cue::Repeats(left)) => *left = left.saturating_sub(1),
                Some(Cue::EscapedMs(delay)) if to_honest => {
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

    fn repeats(&self, request: &Request) -> u32 {
        self.recent.iter().filter(|old| same_work(old, request)).count() as u32
    }

    /// The index of the first rule that matches.
    fn rule_for(&mut self, member: Member, request: &Request, now: Duration) -> Option<usize> {
        let (kind, items) = Kind::of(request);
        let roll = self.rng.random_range(0..100);
        let is_other = |held: &&Held| {
            (Kind::of(&held.request).0, held.request.root()) == (kind, request.root())
                && held.deadline > now
                && !same_work(&held.request, request)
        };
        let holding = || self.held.iter().filter(is_other).count() as u32;
        self.strategy.rules.iter().position(|rule| {
            self.holds(&rule.when, member, now)
                && rule.kinds.as_ref().is_none_or(|kinds| kinds.contains(&kind))
                && Between::admits(rule.items, items)
                && (rule.keys.is_none()
                    || start(request).is_some_and(|at| Between::admits(rule.keys, at)))
                && rule.chance.is_none_or(|chance| roll < chance)
                && (rule.repeats.is_none() || Between::admits(rule.repeats, self.repeats(request)))
                && (rule.holding.is_none() || Between::admits(rule.holding, holding()))
        })
    }
}

impl Held {
    fn due_at(&self, last_request_at: Duration) -> Duration {
        match self.until {
            Some(Cue::QuietMs(quiet)) => self.deadline.min(last_request_at + millis(quiet)),
            Some(Cue::Repeats(0)) => self.deadline.min(last_request_at),
            _ => self.deadline,
        }
    }
}

fn millis(count: u32) -> Duration {
    Duration::from_millis(count.into())
}

//! Filling the header log in the background: its holes, and the trust period before the node's join.
//!
//! A walk follows parent hashes down from the base. It reads the log, and asks one peer at a time for what the log lacks.
//! Nothing waits for it. It holds one reply in memory, and goes at a fixed pace.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_chain::{BlockRef, Header, PACKED_HEADER_BYTES, ancestors};
use larkspur_wire::{Encoding, PeerId, Raw, Request, Response};

use super::asks::FalseHeaders;
use crate::jobs::Walked;
use crate::peers::Peers;

/// These requests are numbered from here, within the range of those for links.
const FIRST_ID: u64 = super::asks::FIRST_ID + (1 << 50);

/// So many headers are read from the log in a second, at once. They take 410 kB, and about 10 ms to hash.
const READ_PER_SECOND: u32 = 5000;

/// So many are fetched in a second, by one request. They take 76 kB, and a year of 12 s blocks takes 44 minutes.
const FETCHED_PER_SECOND: u32 = 1000;

/// Another peer is asked if nothing has come of a reply for about this long.
const REPLY_TIME: Duration = Duration::from_secs(2);

/// Peers that all lack a header are asked again after this time, since they fill their own logs too.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(30);

/// Nodes that join together finish at about the same time, and the last of them need the links. So a walk begins by
/// leaving those to any peer that has no root yet. That is for no longer than this, since anybody can claim to join.
const JOINERS_FIRST: Duration = Duration::from_secs(30);

/// The whole log is read again this often, since a sector can go bad at any time.
const WALK_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);

/// Each heal adds a stretch. Beyond this many, the newest are joined.
const MAX_STRETCHES: usize = 8;

/// Headers that the log may lack.
#[derive(Debug)]
struct Stretch {
    /// The highest of them, which is an ancestor of the base, and the number below the lowest.
    top: BlockRef,
    lower: u64,
    /// Once the log is known to lack `top`: the peers that have not sent it, and when they are asked again.
    missing: Option<(BTreeSet<PeerId>, Duration)>,
}

impl Stretch {
    fn count(&self, most: u32) -> usize {
        (self.top.number - self.lower).min(most.into()) as usize
    }
}

#[derive(Debug)]
struct Ask {
    peer: PeerId,
    id: u64,
    top: BlockRef,
    count: usize,
    sent: Duration,
}

/// The walk.
#[derive(Debug, Default)]
pub(super) struct Filling {
    /// Oldest first.
    stretches: Vec<Stretch>,
    /// Headers that are dated before this time are not needed.
    oldest_ms: u64,
    /// The time that the steps so far would take at their pace. The walk may be a second ahead, so a short one never waits.
    paced_to: Duration,
    /// When the last whole walk began.
    began_at: Option<Duration>,
    ask: Option<Ask>,
    /// Peers take turns, so that none serves the whole past to every joiner.
    last_asked: Option<PeerId>,
    requests: u64,
}

impl Filling {
    /// Has the whole log walked again, since the store has been opened or the base is on another chain.
    pub(super) fn start_over(&mut self) {
        self.stretches.clear();
        self.began_at = None;
    }

    /// Has the headers walked from the `base` down to the one after number `lower`.
    pub(super) fn add(&mut self, base: BlockRef, mut lower: u64) {
        if self.stretches.len() == MAX_STRETCHES
            && let Some(newest) = self.stretches.pop()
        {
            lower = lower.min(newest.lower);
        }
        if base.number > lower {
            self.stretches.push(Stretch { top: base, lower, missing: None });
        }
    }

    /// Begins a walk from `base` if one is due. Walks end at headers from before `oldest_ms`.
    pub(super) fn review(&mut self, base: BlockRef, oldest_ms: u64, now: Duration) {
        self.oldest_ms = oldest_ms;
        if self.began_at.is_none_or(|at| now >= at + WALK_INTERVAL) {
            self.stretches.clear();
            self.began_at = Some(now);
            self.add(base, 0);
        }
    }

    fn is_step_due(&self, now: Duration) -> bool {
        self.paced_to < now + Duration::from_secs(1)
    }

    /// The block from which the log is to be read now, and for how many headers.
    pub(super) fn due_read(&self, now: Duration) -> Option<(BlockRef, usize)> {
        let stretch = self.stretches.iter().rfind(|it| it.missing.is_none())?;
        self.is_step_due(now).then(|| (stretch.top, stretch.count(READ_PER_SECOND)))
    }

    pub(super) fn on_read(&mut self, walked: &Walked, now: Duration) {
        let Some(at) = self.stretches.iter().position(|it| it.top == walked.top) else { return };
        if !walked.run.is_empty() {
            self.advance(at, &walked.run, READ_PER_SECOND, now);
        } else if walked.has_room {
            self.stretches[at].missing = Some((BTreeSet::new(), now + ASK_AGAIN_AFTER));
        } else {
            self.stretches.remove(at);
        }
    }

    /// Goes past a `run` that ends at the top of a stretch, at a pace of so many headers `per_second`.
    fn advance(&mut self, at: usize, run: &[Header], per_second: u32, now: Duration) {
        self.paced_to =
            self.paced_to.max(now) + Duration::from_secs(1) * run.len() as u32 / per_second;
        let lower = self.stretches[at].lower;
        // One misdated header must not end the walk.
        let is_needed = run.iter().any(|header| header.timestamp_ms >= self.oldest_ms);
        match run[0].parent_ref().filter(|parent| is_needed && parent.number > lower) {
            Some(top) => self.stretches[at] = Stretch { top, lower, missing: None },
            None => drop(self.stretches.remove(at)),
        }
    }

    /// Gives up on a reply that is late. Call it at each step.
    pub(super) fn review_ask(&mut self, peers: &mut Peers, now: Duration) {
        let Some(ask) = &self.ask else { return };
        if let Some(peer) = peers.get_mut(ask.peer) {
            if !peer.arrival().has_timed_out(ask.sent + REPLY_TIME, now) {
                return;
            }
            peer.conduct_mut().on_abandoned();
        }
        self.ask = None;
    }

    /// The request that is due, for one of the `peers` that have a root and speak `lark_3`.
    pub(super) fn ask(
        &mut self,
        lark_3: impl Iterator<Item = PeerId> + Clone,
        peers: &Peers,
        now: Duration,
    ) -> Option<(PeerId, Raw)> {
        let has_root =
            |id: &PeerId| peers.get(*id).is_some_and(|it| it.holdings().newest_root().is_some());
        let yields = self.began_at.is_some_and(|at| now < at + JOINERS_FIRST)
            && !lark_3.clone().all(|id| has_root(&id));
        if self.ask.is_some() || yields || !self.is_step_due(now) {
            return None;
        }
        for stretch in self.stretches.iter_mut().rev() {
            let count = stretch.count(FETCHED_PER_SECOND);
            let Some((asked, again_at)) = &mut stretch.missing else { continue };
            if now >= *again_at {
                asked.clear();
                *again_at = now + ASK_AGAIN_AFTER;
            }
            let unasked = lark_3.clone().filter(|peer| has_root(peer) && !asked.contains(peer));
            let Some(peer) = unasked.min_by_key(|peer| (Some(*peer) <= self.last_asked, *peer))
            else {
                continue;
            };
            asked.insert(peer);
            self.last_asked = Some(peer);
            let id = FIRST_ID + self.requests;
            self.requests += 1;
            self.ask = Some(Ask { peer, id, top: stretch.top, count, sent: now });
            let bytes = (count * PACKED_HEADER_BYTES) as u64;
            let request = Request::GetAncestors { block: stretch.top, bytes };
            return Some((peer, request.encode(id, Encoding::Packed)));
        }
        None
    }

    pub(super) fn awaits(&self, peer: PeerId, id: u64) -> bool {
        self.ask.as_ref().is_some_and(|ask| ask.peer == peer && ask.id == id)
    }

    /// Takes in the reply that is [awaited](Self::awaits), and returns the headers that belong in the log.
    pub(super) fn on_reply(
        &mut self,
        raw: &Raw,
        now: Duration,
    ) -> Result<Vec<Header>, FalseHeaders> {
        let Some(ask) = self.ask.take() else { return Ok(Vec::new()) };
        let Ok(Response::Ancestors(headers)) = Response::decode(raw) else {
            return Err(FalseHeaders);
        };
        let mut sent = headers.iter().rev().copied();
        let run = ancestors(ask.top, ask.count, |_| sent.next());
        if run.len() < headers.len() {
            return Err(FalseHeaders);
        }
        match self.stretches.iter().position(|it| it.top == ask.top) {
            Some(at) if !run.is_empty() => {
                self.advance(at, &run, FETCHED_PER_SECOND, now);
                Ok(run)
            }
            _ => Ok(Vec::new()),
        }
    }
}

//! Asking peers for the headers of a gap.
//!
//! A gap is filled from the top down, so its requests come one after another, and one peer is enough. Each peer that
//! refuses, is late or sends few doubles the number of peers that are asked at once. So bad peers cost a time that
//! grows only with the logarithm of their number.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_chain::{BlockRef, Header, PACKED_HEADER_BYTES, ancestors};
use larkspur_wire::{Encoding, MAX_ANCESTORS, PeerId, Raw, Request, Response};

use crate::peers::{PATIENCE, Peer, Peers};

/// These requests are numbered from here, apart from all others.
pub(super) const FIRST_ID: u64 = 1 << 52;

/// Other peers are asked too if a reply has not come in this time.
pub(super) const HEDGE_AFTER: Duration = Duration::from_millis(250);

/// They are asked for only so many headers, 76 kB, since it may be our own link that is slow.
const HEDGED_HEADERS: usize = 1000;

/// A peer that has sent all that it was asked for within this time is asked first, and for as many as there are.
const PROMPT: Duration = Duration::from_secs(1);

/// A reply with fewer than were asked for still counts as progress from this size on. A thin uplink sends such replies.
const USEFUL_HEADERS: usize = 200;

/// A peer without lark/3 is asked for up to this many headers at once, each by a request of its own. A small block comes
/// with its header, so that is up to 2 MB. A peer is therefore asked for at most four times as many as it has just sent.
const HEADERS_BY_NUMBER: usize = 32;
const GROWTH_BY_NUMBER: usize = 4;

/// A peer that lacks a header is asked for it again after a pause, which doubles between these.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_secs(8);

/// The headers that are missing between two blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Gap {
    /// The highest block whose header is missing.
    pub top: BlockRef,
    /// The number of the lower of the two blocks.
    pub lower: u64,
    /// Whether all of it is within the window, where a peer may have headers without their blocks.
    pub is_recent: bool,
}

impl Gap {
    /// How many headers are asked for, if one reply is to have `most`.
    pub(super) fn count(self, most: usize) -> usize {
        (self.top.number - self.lower).min(most as u64) as usize
    }
}

/// A reply that does not hash to what was asked for, or is of another kind.
pub(crate) struct FalseHeaders;

/// What each peer has been asked, and how it has answered.
#[derive(Debug, Default)]
pub(super) struct Asks {
    /// The peers that speak lark/3.
    by_hash: BTreeSet<PeerId>,
    /// How many true headers the last answer of each other peer has brought.
    sent_by_number: BTreeMap<PeerId, usize>,
    /// No peer has more than one open.
    open: BTreeMap<PeerId, Ask>,
    /// How many headers a second each peer's last answer has brought, and when. Prompt peers have the most.
    rates: BTreeMap<PeerId, (u64, Duration)>,
    /// The headers that peers lack: when to ask again, and the pause until then.
    lacked: BTreeMap<(PeerId, BlockRef), (Duration, Duration)>,
    /// The number of peers that are asked at once has doubled so many times.
    doublings: u32,
    requests: u64,
}

#[derive(Debug)]
struct Ask {
    top: BlockRef,
    count: usize,
    is_by_hash: bool,
    /// The requests that have yet to be answered, and the headers that the others have brought.
    ids: BTreeSet<u64>,
    headers: Vec<Header>,
    sent: Duration,
    /// Whether other peers wait for it.
    is_awaited: bool,
}

impl Asks {
    pub(super) fn on_lark_3(&mut self, peer: PeerId) {
        self.by_hash.insert(peer);
    }

    pub(super) fn lark_3_peers(&self) -> impl Iterator<Item = PeerId> + Clone {
        self.by_hash.iter().copied()
    }

    pub(super) fn remove_peer(&mut self, peer: PeerId) {
        self.by_hash.remove(&peer);
        self.sent_by_number.remove(&peer);
        self.rates.remove(&peer);
        self.lacked.retain(|(lacks, _), _| *lacks != peer);
        if self.open.remove(&peer).is_some_and(|ask| ask.is_awaited) {
            self.widen();
        }
    }

    fn widen(&mut self) {
        self.doublings = self.doublings.saturating_add(1);
    }

    /// Whether a reply is expected at any moment.
    pub(super) fn is_waiting(&self) -> bool {
        self.open.values().any(|ask| ask.is_awaited)
    }

    pub(super) fn awaits(&self, peer: PeerId, id: u64) -> bool {
        self.open.get(&peer).is_some_and(|ask| ask.ids.contains(&id))
    }

    /// Whether `peer` may have the headers of `gap`. Without lark/3 it has those of its blocks, and they are worth their
    /// cost only if they reach the lower block.
    fn may_fill(&self, (id, peer): (PeerId, &Peer), gap: Gap) -> bool {
        let reaches = |first: u64| first.saturating_sub(1) <= gap.lower;
        self.by_hash.contains(&id)
            || (peer.connection().lark
                && (gap.is_recent
                    || peer.holdings().blocks().is_some_and(|it| reaches(*it.start()))))
    }

    /// Whether every peer that may have the next header of `gap` has said that it lacks it.
    pub(super) fn do_all_lack(&self, gap: Gap, peers: &Peers) -> bool {
        let lacks = |(id, _): (PeerId, &Peer)| self.lacked.contains_key(&(id, gap.top));
        peers.iter().filter(|peer| self.may_fill(*peer, gap)).all(lacks)
    }

    /// Stops waiting for the replies that are late, and forgets what concerns none of the `gaps`.
    pub(super) fn review(&mut self, gaps: &[Gap], peers: &mut Peers, now: Duration) {
        let mut is_any_late = false;
        self.open.retain(|id, ask| {
            let late_at = ask.sent + HEDGE_AFTER;
            is_any_late |= now >= late_at && std::mem::take(&mut ask.is_awaited);
            let Some(peer) = peers.get_mut(*id) else { return false };
            let has_timed_out = peer.arrival().has_timed_out(late_at, now);
            if has_timed_out {
                ask.ids.iter().for_each(|_| peer.conduct_mut().on_abandoned());
            }
            !has_timed_out
        });
        if gaps.is_empty() {
            self.doublings = 0;
        } else if is_any_late {
            self.widen();
        }
        // An honest peer that was once of no use must get ahead of those that keep reconnecting.
        self.rates.retain(|_, (_, at)| now < *at + PATIENCE);
        self.lacked.retain(|(_, block), _| gaps.iter().any(|gap| gap.top == *block));
    }

    /// The requests for `gap` that are due.
    pub(super) fn ask(&mut self, gap: Gap, peers: &Peers, now: Duration) -> Vec<(PeerId, Raw)> {
        let covers = |ask: &&Ask| {
            ask.top.number.checked_sub(gap.top.number).is_some_and(|it| it < ask.count as u64)
        };
        let awaited = self.open.values().filter(covers).filter(|ask| ask.is_awaited).count();
        let room = 2usize.saturating_pow(self.doublings).saturating_sub(awaited);
        let is_free = |id: &PeerId| {
            !self.open.contains_key(id)
                && self.lacked.get(&(*id, gap.top)).is_none_or(|(again_at, _)| now >= *again_at)
        };
        let free = peers.iter().filter(|peer| is_free(&peer.0) && self.may_fill(*peer, gap));
        // Among equals the oldest connection is first, so reconnecting gains a peer nothing.
        let rank = |(id, peer): (PeerId, &Peer)| {
            let rate = self.rates.get(&id).map_or(u64::MAX - 1, |(rate, _)| *rate);
            let is_useless = rate < HEADERS_BY_NUMBER as u64;
            (
                is_useless,
                !self.by_hash.contains(&id),
                u64::MAX - rate,
                !peer.connection().dialled,
                id,
            )
        };
        let ranked = BTreeSet::from_iter(free.map(rank));
        ranked.into_iter().take(room).flat_map(|(.., id)| self.send(id, gap, now)).collect()
    }

    fn send(&mut self, peer: PeerId, gap: Gap, now: Duration) -> Vec<(PeerId, Raw)> {
        let is_by_hash = self.by_hash.contains(&peer);
        let is_prompt = self.rates.get(&peer).is_some_and(|(rate, _)| *rate == u64::MAX);
        let count = gap.count(match is_by_hash {
            true if is_prompt || self.open.is_empty() => MAX_ANCESTORS,
            true => HEDGED_HEADERS,
            false => {
                let sent = self.sent_by_number.get(&peer).copied().unwrap_or(1);
                (sent * GROWTH_BY_NUMBER).clamp(1, HEADERS_BY_NUMBER)
            }
        });
        let requests = if is_by_hash {
            let bytes = (count * PACKED_HEADER_BYTES) as u64;
            vec![Request::GetAncestors { block: gap.top, bytes }]
        } else {
            (0..count as u64).map(|below| Request::header(gap.top.number - below)).collect()
        };
        let first_id = FIRST_ID + self.requests;
        self.requests += requests.len() as u64;
        let ids = (first_id..).take(requests.len()).collect();
        let headers = Vec::new();
        let ask =
            Ask { top: gap.top, count, is_by_hash, ids, headers, sent: now, is_awaited: true };
        self.open.insert(peer, ask);
        let encode = |(request, id): (Request, u64)| (peer, request.encode(id, Encoding::Packed));
        requests.into_iter().zip(first_id..).map(encode).collect()
    }

    /// Takes in a reply that is [awaited](Self::awaits). Once `peer` has answered all, returns the block that it was
    /// asked for and the headers that parent hashes lead to from there, oldest first.
    pub(super) fn on_reply(
        &mut self,
        peer: PeerId,
        id: u64,
        raw: &Raw,
        now: Duration,
    ) -> Result<Option<(BlockRef, Vec<Header>)>, FalseHeaders> {
        let Some(mut ask) = self.open.remove(&peer) else { return Ok(None) };
        let has_form = ask.take_in(id, raw);
        if has_form && !ask.ids.is_empty() {
            self.open.insert(peer, ask);
            return Ok(None);
        }
        let mut sent = ask.headers.iter().rev().copied();
        let run = ancestors(ask.top, ask.count, |_| sent.next());
        // A peer that is asked by number may be on another chain.
        let is_lie = !has_form || (ask.is_by_hash && run.len() < ask.headers.len());
        self.judge(peer, &ask, if is_lie { 0 } else { run.len() }, now);
        if is_lie { Err(FalseHeaders) } else { Ok(Some((ask.top, run))) }
    }

    /// Notes that `peer` has answered `ask` with so many true `headers`.
    fn judge(&mut self, peer: PeerId, ask: &Ask, headers: usize, now: Duration) {
        let took = now - ask.sent;
        let rate = match headers == ask.count && took <= PROMPT {
            true => u64::MAX,
            false => (headers as f64 / took.max(PROMPT).as_secs_f64()) as u64,
        };
        self.rates.insert(peer, (rate, now));
        if !ask.is_by_hash {
            self.sent_by_number.insert(peer, headers);
        }
        if headers >= ask.count.min(USEFUL_HEADERS) {
            self.doublings = 0;
            self.open.values_mut().for_each(|overtaken| overtaken.is_awaited = false);
        } else if ask.is_awaited {
            self.widen();
        }
        if headers == 0 {
            let last = self.lacked.get(&(peer, ask.top));
            let pause = last.map_or(FIRST_PAUSE, |(_, pause)| MAX_PAUSE.min(*pause * 2));
            self.lacked.insert((peer, ask.top), (now + pause, pause));
        }
    }
}

impl Ask {
    /// Keeps the headers of the reply to request `id`, by ascending number. Returns whether it has the right form.
    fn take_in(&mut self, id: u64, raw: &Raw) -> bool {
        self.ids.remove(&id);
        match Response::decode(raw) {
            Ok(Response::Ancestors(headers)) if self.is_by_hash => self.headers = headers,
            Ok(Response::Blocks(blocks)) if !self.is_by_hash && blocks.len() <= 1 => {
                for (signed, block) in blocks {
                    if !block.is_empty() && !signed.header.names_block(&block) {
                        return false;
                    }
                    self.headers.push(signed.header);
                }
                self.headers.sort_by_key(|header| header.number);
            }
            _ => return false,
        }
        true
    }
}

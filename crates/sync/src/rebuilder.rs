//! Rebuilding a trie node that a heal needs and no peer has, from our own copy of the tree and a few peers'.
//!
//! An attempt gathers their [outlines](Outline) level by level, and then searches for the node's hash. An outline
//! cannot be checked, so a false one is no lie, and only fails the attempt. The next draws other peers, and often
//! just one or two. One attempt runs at a time, with bounded memory, and each failure lengthens the pause.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_trie::{Comparison, NodeName, Outline, Path, ProvenNodes, Rebuilt, Search};
use larkspur_wire::{Encoding, Malformed, PeerId, Raw, Request, Response};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::config::Config;
use crate::peers::Peers;
use crate::snap::Heal;

/// Its requests are numbered from here, apart from the scheduler's and those for chunks.
const FIRST_ID: u64 = 1 << 56;

/// The most peers in one attempt.
const MAX_PEERS: usize = 4;

/// The paths in one request, and the most that the outline of each takes.
const PATHS_PER_REQUEST: usize = 64;
const OUTLINE_BYTES: usize = 540;

/// A peer that has not sent all of a level in this time is left out of the attempt.
const LEVEL_TIME: Duration = Duration::from_secs(10);

/// A pass must have stood still for this long. That doubles with each failure, up to the second.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const MAX_PAUSE: Duration = Duration::from_secs(4);

/// The combinations that are tried in one step of the engine, which takes a few milliseconds.
const TRIES_PER_STEP: usize = 1024;

/// The attempts, and the requests that they have open.
#[derive(Debug)]
pub(crate) struct Rebuilder {
    attempt: Option<Attempt>,
    /// The id of each peer's request, and when it was sent. It may outlast its attempt.
    open: BTreeMap<PeerId, (u64, Duration)>,
    last_id: u64,
    /// How many nodes the pass had closed, when that last changed or an attempt failed, and the failures since.
    closed: u64,
    paused_at: Duration,
    failures: u32,
    rng: ChaCha8Rng,
}

#[derive(Debug)]
struct Attempt {
    name: NodeName,
    comparison: Comparison,
    copies: Vec<TreeCopy>,
    level_began_at: Duration,
    search: Option<Search>,
}

/// One copy of the tree.
#[derive(Debug)]
struct TreeCopy {
    number: usize,
    /// None for our own.
    peer: Option<PeerId>,
    /// How many outlines of this level it has given, and the id under which it has been asked for more.
    given: usize,
    asked: Option<u64>,
}

/// What is to be done for it.
#[derive(Debug)]
pub(crate) enum Step {
    Ask(PeerId, Raw),
    /// Our own outlines are to be read at these paths of the node's tree, and handed in under this id.
    Read(u64, NodeName, Vec<Path>),
    Found(NodeName, ProvenNodes),
}

impl Rebuilder {
    pub(crate) fn new(config: &Config) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        // Peers see these choices, and must learn nothing of the scheduler's from them.
        rng.set_stream(FIRST_ID);
        Self {
            attempt: None,
            open: BTreeMap::new(),
            last_id: FIRST_ID,
            closed: 0,
            paused_at: Duration::ZERO,
            failures: 0,
            rng,
        }
    }

    /// Whether a reply with this `id` from `peer` is for it.
    pub(crate) fn awaits(&self, peer: PeerId, id: u64) -> bool {
        self.open.get(&peer).is_some_and(|(open, _)| *open == id)
    }

    /// Takes in such a reply.
    pub(crate) fn on_reply(&mut self, peer: PeerId, id: u64, raw: &Raw) -> Result<(), Malformed> {
        self.open.remove(&peer);
        if raw.unpacked_bytes() > 2 * PATHS_PER_REQUEST * OUTLINE_BYTES {
            return Err(Malformed);
        }
        let Response::TrieNodes(items) = Response::decode(raw)? else { return Err(Malformed) };
        let outlines = items.iter().map(|item| Outline::decode(item)).collect::<Result<_, _>>()?;
        self.on_outlines(id, outlines);
        Ok(())
    }

    /// Takes in the outlines that were asked for under `id`. A copy that gives none is left out.
    pub(crate) fn on_outlines(&mut self, id: u64, outlines: Vec<Outline>) {
        let Some(Attempt { comparison, copies, .. }) = &mut self.attempt else { return };
        copies.retain(|copy| copy.asked != Some(id) || !outlines.is_empty());
        let Some(copy) = copies.iter_mut().find(|copy| copy.asked == Some(id)) else { return };
        copy.asked = None;
        for outline in outlines {
            let Some(&path) = comparison.level().get(copy.given) else { return };
            comparison.insert(copy.number, path, outline);
            copy.given += 1;
        }
    }

    /// Begins, continues or ends an attempt for `pass`, which fetches by hash.
    pub(crate) fn advance(
        &mut self,
        pass: Option<&Heal>,
        peers: &mut Peers,
        now: Duration,
    ) -> Vec<Step> {
        self.expire(peers, now);
        if pass.is_none_or(|pass| pass.fetched() != self.closed) {
            self.closed = pass.map_or(0, Heal::fetched);
            self.paused_at = now;
            self.failures = 0;
        }
        self.attempt.take_if(|attempt| pass.is_none_or(|pass| !pass.is_open(&attempt.name)));
        let Some(mut attempt) = self.attempt.take().or_else(|| self.begin(pass?, peers, now))
        else {
            return Vec::new();
        };
        let mut steps = Vec::new();
        match attempt.search.as_mut().map(|search| search.advance(TRIES_PER_STEP)) {
            None => steps = self.compare(&mut attempt, peers, now),
            Some(Rebuilt::NotYet) => {}
            Some(Rebuilt::Found(nodes)) => return vec![Step::Found(attempt.name, nodes)],
            Some(Rebuilt::Never) => {
                self.failures = self.failures.saturating_add(1);
                self.paused_at = now;
                return steps;
            }
        }
        self.attempt = Some(attempt);
        steps
    }

    fn expire(&mut self, peers: &mut Peers, now: Duration) {
        self.open.retain(|peer, (_, sent)| {
            let Some(peer) = peers.get_mut(*peer) else { return false };
            let has_expired = peer.arrival().has_timed_out(*sent, now);
            if has_expired {
                peer.conduct_mut().on_failure(*sent, now);
                peer.conduct_mut().on_abandoned();
            }
            !has_expired
        });
    }

    fn begin(&mut self, pass: &Heal, peers: &Peers, now: Duration) -> Option<Attempt> {
        let pause = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(self.failures));
        if now < self.paused_at + pause.min(MAX_PAUSE) {
            return None;
        }
        let top = pass.open_node(self.failures as usize)?;
        let count =
            if self.failures == 0 { MAX_PEERS } else { self.rng.random_range(1..=MAX_PEERS) };
        let able = peers
            .iter()
            .filter(|(id, peer)| peer.holdings().answers_by_hash() && !self.open.contains_key(id));
        let drawn = able.map(|(id, _)| Some(id)).choose_multiple(&mut self.rng, count);
        let copy = |(number, peer)| TreeCopy { number, peer, given: 0, asked: None };
        Some(Attempt {
            name: top.name(),
            comparison: Comparison::new(top),
            copies: [None].into_iter().chain(drawn).enumerate().map(copy).collect(),
            level_began_at: now,
            search: None,
        })
    }

    /// Asks each copy for what it has yet to give, and goes down a level once all have.
    fn compare(&mut self, attempt: &mut Attempt, peers: &Peers, now: Duration) -> Vec<Step> {
        let Attempt { name, comparison, copies, level_began_at, search } = attempt;
        let width = comparison.level().len();
        let is_awaited = |peer| peers.get(peer).is_some() && now < *level_began_at + LEVEL_TIME;
        copies.retain(|copy| copy.given == width || copy.peer.is_none_or(is_awaited));
        if copies.iter().all(|copy| copy.given == width) {
            comparison.descend();
            *level_began_at = now;
            copies.retain(|copy| copy.peer.is_none_or(|peer| peers.get(peer).is_some()));
            copies.iter_mut().for_each(|copy| copy.given = 0);
        }
        let level = comparison.level();
        if level.is_empty() {
            *search = Some(comparison.search());
        }
        let mut steps = Vec::new();
        for copy in copies.iter_mut().filter(|it| it.asked.is_none() && it.given < level.len()) {
            self.last_id += 1;
            copy.asked = Some(self.last_id);
            let paths = Vec::from_iter(level[copy.given..].iter().take(PATHS_PER_REQUEST).copied());
            let Some(peer) = copy.peer else {
                steps.push(Step::Read(self.last_id, *name, paths));
                continue;
            };
            let bytes = (paths.len() * OUTLINE_BYTES) as u64;
            let request = Request::GetOutlines { tree: name.tree, paths, bytes };
            self.open.insert(peer, (self.last_id, now));
            steps.push(Step::Ask(peer, request.encode_to_fit(self.last_id, Encoding::Packed)));
        }
        steps
    }
}

//! The engine's state, and the order in which it thinks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use larkspur_chain::{Network, TrustedHeader};
use larkspur_wire::{Class, Gossip, Raw};

use crate::dispatch::Pending;
use crate::follow::{Follow, Step};
use crate::headers::Headers;
use crate::peer::Peer;
use crate::replies::Arrived;
use crate::report::Tally;
use crate::work::Work;
use crate::write::Outcome;
use crate::{Action, Blocks, Event, PeerId, Progress, Reputation, RollForward, Stored};

/// The engine should be polled at least this often. It counts no longer gap between calls as
/// more than two ticks, so that our own pause makes no peer look slow.
pub const TICK: Duration = Duration::from_millis(100);

/// A whole node looks for more peers after this many root intervals without a new header.
const QUIET_ROOTS: u32 = 3;

/// How an engine behaves.
#[derive(Clone, Debug)]
pub struct Config {
    /// Whose signatures are trusted, and how fast the root moves.
    pub network: Arc<Network>,
    /// The most verified data that may be waiting to become durable.
    pub checkpoint_bytes: usize,
    /// The longest that it waits, on a healthy disk.
    pub checkpoint_interval: Duration,
    /// A cap on the size of requests, below what peers' rates call for.
    pub max_request_bytes: usize,
    /// Whether peers that speak lark/1 are asked for its packed ranges rather than snap/1's.
    pub packed: bool,
    /// When blocks are applied to a download that is not whole yet.
    pub roll_forward: RollForward,
}

impl Config {
    /// The default settings.
    pub fn new(network: Network) -> Self {
        Self {
            network: Arc::new(network),
            checkpoint_bytes: 128 << 20,
            checkpoint_interval: Duration::from_secs(2),
            max_request_bytes: usize::MAX,
            packed: true,
            roll_forward: RollForward::default(),
        }
    }
}

/// Takes a store from wherever it is to the network's newest root, and keeps it there.
///
/// Times are durations since any fixed moment, and never go back.
#[derive(Debug)]
pub struct Engine {
    pub(crate) config: Config,
    /// Our own time, which stands still while we are not running, and the caller's.
    pub(crate) now: Duration,
    called_at: Option<Duration>,
    pub(crate) actions: Vec<Action>,

    pub(crate) peers: BTreeMap<PeerId, Peer>,
    pub(crate) headers: Headers,
    pub(crate) blocks: Blocks,
    /// When the newest header came, and the last useful reply.
    pub(crate) heard_at: Duration,
    pub(crate) served_at: Duration,
    pub(crate) serving: bool,
    /// What peers were last told that we hold.
    pub(crate) told: Gossip,
    hungry: Option<bool>,

    /// Present while the store is open.
    pub(crate) work: Option<Work>,
    pub(crate) follow: Follow,
    /// Whether anything that the choice of pivot rests on has changed.
    pub(crate) pivot_in_doubt: bool,

    /// Requests, as they wait for a reply, for room in the backlog, and for their check.
    pub(crate) pending: BTreeMap<u64, Pending>,
    pub(crate) arrived: VecDeque<(Arrived, Raw)>,
    pub(crate) checking: BTreeMap<u64, Arrived>,
    pub(crate) requests_sent: u64,

    pub(crate) progress: Progress,
    pub(crate) tally: Tally,
    pub(crate) lies: u64,
}

impl Engine {
    /// An engine without peers or a store.
    pub fn new(config: Config) -> Self {
        Self {
            now: Duration::ZERO,
            called_at: None,
            actions: Vec::new(),
            peers: BTreeMap::new(),
            headers: Headers::new(config.network.retained_roots),
            blocks: Blocks::default(),
            heard_at: Duration::ZERO,
            served_at: Duration::ZERO,
            serving: false,
            told: Gossip::Holding { roots: None, blocks: None },
            hungry: None,
            work: None,
            follow: Follow::default(),
            pivot_in_doubt: true,
            pending: BTreeMap::new(),
            arrived: VecDeque::new(),
            checking: BTreeMap::new(),
            requests_sent: 0,
            progress: Progress::default(),
            tally: Tally::default(),
            lies: 0,
            config,
        }
    }

    /// The recent blocks, from which other nodes' requests for them are answered.
    pub fn blocks(&self) -> Blocks {
        self.blocks.clone()
    }

    /// The newest trusted header that it has heard of.
    pub fn head(&self) -> Option<&TrustedHeader> {
        self.headers.newest()
    }

    /// Takes in an event. Call [`Self::poll`] after one or several.
    pub fn handle(&mut self, now: Duration, event: Event) {
        self.pass_time(now);
        match event {
            Event::Opened(resume) => self.work = Some(Work::resume(resume, &self.config)),
            Event::Closed => self.close(),
            Event::Serving(serving) => self.serving = serving,
            Event::Connected { peer, lark } => {
                self.peers.insert(peer, Peer::new(lark, self.max_request_bytes(), self.now));
                self.assume_windows();
                self.pivot_in_doubt = true;
            }
            Event::Disconnected(peer) => {
                self.abandon_all(|pending| pending.peer == peer);
                self.peers.remove(&peer);
                self.pivot_in_doubt = true;
            }
            Event::Message(peer, raw) => match raw.class() {
                Ok(Class::Response { id }) => self.receive(peer, id, raw),
                Ok(Class::Gossip) => self.hear(peer, &raw),
                Ok(Class::Request | Class::Eth) => {}
                Err(malformed) => self.accuse(peer, &malformed),
            },
            Event::Header(header, block) => {
                if let Some(block) = block {
                    self.blocks.insert(header.clone(), block);
                }
                self.learn(header);
            }
            Event::Checked(checked) => self.checked(checked),
            Event::Stored(stored) => self.stored(stored),
            Event::Checkpointed => {
                if let Some(work) = &mut self.work {
                    work.backlog.end_checkpoint();
                }
                self.tally.checkpoints += 1;
            }
        }
    }

    /// Decides what to do next.
    pub fn poll(&mut self, now: Duration) -> Vec<Action> {
        self.pass_time(now);
        self.expire();
        self.advance();
        self.tell();
        let replies_wait = self.start_checks();
        let no_room = self.dispatch();
        let behind = self.work.as_ref().is_some_and(|work| work.backlog.is_behind());
        self.tally.held_back = replies_wait || (no_room && behind);
        if let Some(work) = &mut self.work
            && work.backlog.begin_checkpoint(self.now, replies_wait)
        {
            self.actions.push(Action::Checkpoint);
        }
        self.review_peers();
        std::mem::take(&mut self.actions)
    }

    fn pass_time(&mut self, now: Duration) {
        let last = self.called_at.replace(now).unwrap_or(now);
        let passed = now.saturating_sub(last).min(TICK * 2);
        self.now += passed;
        self.count_time(passed);
    }

    fn abandon_all(&mut self, which: impl Fn(&Pending) -> bool) {
        for id in self.pending_ids(which) {
            self.abandon(id);
        }
    }

    fn close(&mut self) {
        self.abandon_all(|_| true);
        self.arrived.clear();
        self.checking.clear();
        // What was meant for this store must not reach the next, which has lost the writes before.
        self.actions.retain(|action| matches!(action, Action::Send(..) | Action::Judge(..)));
        (self.work, self.follow) = (None, Follow::default());
    }

    fn stored(&mut self, Stored { outcome, held }: Stored) {
        let Some(work) = &mut self.work else { return };
        work.held = held;
        match outcome {
            Outcome::Written(written) => work.written(written, self.now),
            Outcome::Whole(header) => {
                work.became_whole(header, self.now);
                self.follow.step = None;
                self.follow.behind_since = None;
            }
            Outcome::Unfit => {
                tracing::warn!("a signed block does not give its header's root; healing instead");
                let Some(Step { from: Some(head) }) = self.follow.step.take() else { return };
                self.follow.unfit_after = Some(head.number);
                work.became_whole(head, self.now);
            }
        }
    }

    /// Whether the store is whole at a root, or is taking the last step to one.
    pub(crate) fn is_whole(&self) -> bool {
        self.work.as_ref().is_some_and(|work| work.whole.is_some()) || self.follow.step.is_some()
    }

    /// Tells the caller whether we need peers, and which of them are worth their place.
    fn review_peers(&mut self) {
        if self.work.is_none() {
            return;
        }
        let whole = self.is_whole();
        let quiet = self.config.network.root_interval * QUIET_ROOTS;
        let stuck = self.follow.behind_since.is_some_and(|since| self.now > since + quiet);
        let hungry = !whole || stuck || self.now > self.heard_at + quiet;
        if self.hungry.replace(hungry) != Some(hungry) {
            self.actions.push(Action::Hungry(hungry));
        }
        let oldest = self.headers.newest().map(|_| self.headers.oldest_number());
        for (id, peer) in &mut self.peers {
            let is_recent = |newest| oldest.is_some() && newest >= oldest;
            let has_something =
                is_recent(peer.newest_root()) || (whole && is_recent(peer.newest_block()));
            let reputation = peer.review(has_something || !hungry, self.now);
            if peer.reputation != reputation && peer.reputation != Reputation::Liar {
                peer.reputation = reputation;
                self.actions.push(Action::Judge(*id, reputation));
            }
        }
    }
}

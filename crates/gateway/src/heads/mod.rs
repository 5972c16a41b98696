//! Follows the heads of the root sources, and gives the node one linked branch at a time.
//!
//! A source is trusted for its head alone, and may be many machines of which some are late. So there are three rules:
//!
//! 1. Our head is left only for a newer one, by date and then by number. No late or abandoned head ever returns. The
//!    one exception is a head from the future, which no client has read.
//! 2. A new head counts once it is linked to our blocks, and nothing is read meanwhile. If the source lacks
//!    a header on the way, the head must be shown to have our chain id.
//! 3. The highest block that was given as `finalized` is a floor. A head that does not descend from it is refused.
//!
//! The [`Follower`] says which calls are due at each source, and takes their answers with the time.

mod ancestor;
mod canonical;
mod fetch;
mod source;
mod status;
mod tags;
mod throttle;
mod walk;

use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use serde_json::{Value, json};

pub use self::canonical::{BlockRef, Canonical};
use self::fetch::{Head, is_newer};
use self::source::{Round, Source};
pub use self::status::FollowerStatus;
pub use self::tags::{Tag, link_tag, tagged_block};
pub use self::walk::Run;
use self::walk::{Origin, Own, Progress, Walk};
use crate::SourceError;

/// A method and its parameters.
pub type Call = (&'static str, Value);

type Answer = Result<Value, SourceError>;

/// The most blocks that are asked for at once. One at a time, a source that takes a root interval to answer would never
/// be caught up with.
const BLOCKS_AT_ONCE: usize = 16;

/// A new root is then noticed within a tenth of the time that it has until the next.
const POLLS_PER_INTERVAL: u32 = 10;

/// Keeps a very short root interval from flooding the endpoint.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Older heads in a row are put down to a balancer's late backend for the time of so many polls, which is under a root
/// interval. After that the chain may really have gone back.
const LATE_POLLS: u32 = 8;

/// A walk is saved each time that it has passed so many more headers.
const SAVED_WALK_STEP: u64 = 256;

/// What the network file says.
#[derive(Clone, Copy, Debug)]
pub struct FollowerConfig {
    /// The chain that each source must be on.
    pub chain_id: u64,
    /// The hash that its block 0 must have, if that is known.
    pub genesis: Option<B256>,
    /// Whether the operator has stated that each source is one machine that they trust.
    pub trusts_source: bool,
    /// The time from one block to the next.
    pub root_interval: Duration,
    /// How many of the newest headers the node can use.
    pub window: u64,
    /// How many sources there are.
    pub sources: usize,
}

impl FollowerConfig {
    /// The time between two polls of the source in use.
    pub fn poll_interval(&self) -> Duration {
        (self.root_interval / POLLS_PER_INTERVAL).max(MIN_POLL_INTERVAL)
    }

    /// How long a source may fail to give a block that it should have.
    fn patience(&self) -> Duration {
        self.poll_interval() * POLLS_PER_INTERVAL
    }
}

/// What a restart must not forget.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FollowerNotes {
    /// The highest block that was given as `safe`.
    pub safe: Option<BlockRef>,
    /// The highest block that was given as `finalized`.
    pub finalized: Option<BlockRef>,
    /// A recent block that descends from `finalized`, so that a restart need not link all the way down.
    pub descendant: Option<BlockRef>,
    /// The newest head that a source has named, if the store may not show it.
    pub newest: Option<TrustedHeader>,
    /// How far a long walk of a head with our chain id has come, so that a restart need not begin it again.
    pub walked: Option<Run>,
}

/// What to do next about one source.
#[derive(Debug)]
pub enum Due {
    /// Make these calls together, and give the answers to [`Follower::on_answers`].
    Calls(Vec<Call>),
    /// Ask again after this time.
    Wait(Duration),
}

/// The state machine. Each time is counted from any one moment, on a clock that never goes back.
pub struct Follower {
    config: FollowerConfig,
    /// The head that was last given to the node, or else its store's.
    head: Option<Head>,
    own: Own,
    /// The last head that the store did not show when it was taken.
    noted_head: Option<TrustedHeader>,
    walked: Option<Run>,
    /// A header with a later date is from the future, and cannot be read.
    latest_date_ms: u64,
    sources: Vec<Source>,
}

impl Follower {
    /// One for a store that has saved these `notes` and has the roots `held`, oldest first. If the store goes on by
    /// blocks, it needs the headers from number `resumes_from` on.
    pub fn new(
        config: FollowerConfig,
        notes: FollowerNotes,
        held: Vec<TrustedHeader>,
        resumes_from: Option<u64>,
    ) -> Self {
        let head = held.last().map(Head::of_store);
        let claim = notes.newest.clone();
        let claim = claim.filter(|it| head.as_ref().is_none_or(|ours| is_newer(it, &ours.header)));
        let walked = notes.walked.filter(|run| {
            run.lower <= run.upper && held.iter().all(|it| it.number < run.lower.number)
        });
        let run = walked.map(|run| (run, Origin::Chain(config.chain_id)));
        let canonical = Canonical::new(config.chain_id, &notes);
        Self {
            config,
            head,
            own: Own {
                canonical,
                held,
                resumes_from,
                given_from: None,
                ancestor: None,
                window: config.window,
                genesis: config.genesis,
                trusts_source: config.trusts_source,
            },
            noted_head: None,
            walked,
            latest_date_ms: u64::MAX,
            sources: (0..config.sources).map(|_| Source::new(claim.clone(), run)).collect(),
        }
    }

    /// Tells it which roots the store has now, oldest first.
    pub fn on_held(&mut self, held: Vec<TrustedHeader>) {
        self.own.held = held;
    }

    /// Tells it the latest date that a header can have, by the node's clock, and be read now.
    pub fn on_clock(&mut self, latest_date_ms: u64) {
        self.latest_date_ms = latest_date_ms;
    }

    /// What is due at the source in this `place`. Each source has one round of calls on its way at a time.
    pub fn due(&mut self, place: usize, now: Duration) -> Due {
        let status = self.status(now);
        let is_standby = status.limit == Some(u64::MAX)
            && status.in_use.is_ok_and(|it| it < place && self.sources[it].is_well());
        let ours = self.head.as_ref().map(|head| head.header.number);
        let source = &mut self.sources[place];
        let wait = source.wait(is_standby, &self.config, now);
        if !wait.is_zero() {
            return Due::Wait(wait.min(self.config.poll_interval()));
        }
        source.asked_at = now;
        let is_poll_due = source.is_poll_due();
        let (round, calls) = match &mut source.walk {
            _ if source.needs_check => (Round::Check, source.check_calls(&self.config)),
            Some(_) if !is_poll_due => source.next_link_round(&self.own, ours),
            walk => {
                if let Some(walk) = walk {
                    walk.deep_rounds = 0;
                }
                (Round::Poll, vec![("eth_getBlockByNumber", json!(["latest", false]))])
            }
        };
        source.round = round;
        Due::Calls(calls)
    }

    /// Takes the answers to the calls that were due. The source wants no more for the time of `pause`.
    ///
    /// Returns a branch for the node, oldest first, if there is a new head. That head is the last header.
    pub fn on_answers(
        &mut self,
        place: usize,
        answers: Vec<Answer>,
        pause: Duration,
        now: Duration,
    ) -> Option<Vec<TrustedHeader>> {
        let config = self.config;
        let source = &mut self.sources[place];
        source.end_round(pause, &config, now);
        let outcome = match source.round {
            Round::Poll => self.on_head(place, answers, now),
            Round::Check => source.on_check(answers, &config, now),
            Round::Link => source.on_blocks(answers, &config, now),
            Round::Ancestor(block) => {
                source.on_ancestor(answers, block, now);
                Ok(())
            }
        };
        let source = &mut self.sources[place];
        source.failure = outcome.err();
        if source.needs_check {
            return None;
        }
        self.go_on_linking(place, now)
    }

    /// Whether the source in this `place` has named a head that is not linked yet.
    pub fn is_linking(&self, place: usize) -> bool {
        self.sources[place].walk.is_some()
    }

    /// What should be on the disk. A tag may be given to a client only once the notes that have it are saved.
    pub fn notes(&self, now: Duration) -> FollowerNotes {
        let is_stopped = self.status(now).limit.is_none();
        let claims = self.sources.iter().filter(|_| is_stopped).flat_map(Source::claims);
        let newest = claims.chain(&self.noted_head).max_by_key(|it| (it.timestamp_ms, it.number));
        // The source's JSON would make the notes many times as large.
        let newest = newest.map(|it| TrustedHeader::vouched(**it, it.hash()));
        FollowerNotes { newest, walked: self.walked, ..self.own.canonical.notes() }
    }

    fn on_head(
        &mut self,
        place: usize,
        answers: Vec<Answer>,
        now: Duration,
    ) -> Result<(), SourceError> {
        let named = Head::named_in(answers, self.config.chain_id, self.head.as_ref())?;
        let header = named.header.clone();
        let is_future = |it: &TrustedHeader| it.timestamp_ms > self.latest_date_ms;
        let mut others = self.sources.iter().enumerate().filter(|(other, _)| *other != place);
        if is_future(&header)
            && self.head.as_ref().is_some_and(|ours| !is_future(&ours.header))
            && others.any(|(_, source)| source.is_well())
        {
            return Err(SourceError::FromTheFuture(header.number));
        }
        let source = &mut self.sources[place];
        // A head from the future would otherwise outrank every branch until its date.
        let replaces = |it: &TrustedHeader| {
            is_newer(&header, it)
                || (is_future(it) && !is_future(&header) && header.number >= it.number)
        };
        let is_past = |it: &TrustedHeader| it.hash() != header.hash() && !replaces(it);
        source.claim.take_if(|claim| is_future(claim) && !is_future(&header));
        if let Some(claim) = source.claim.as_ref().filter(|it| is_past(it)) {
            return Err(SourceError::Behind { now: header.number, before: claim.number });
        }
        let ours = self.head.as_ref().map(|head| &head.header);
        let has_given = self.own.given_from.is_some();
        let walked = source.walk.as_ref().map(|walk| walk.head.header.hash());
        match ours {
            _ if walked == Some(header.hash()) => source.go_on(now),
            Some(ours) if is_past(ours) && walked.is_some() => source.go_on(now),
            Some(ours) if is_past(ours) => {
                source.on_older_head(&header, ours, &self.own.canonical, &self.config, now);
            }
            Some(ours) if has_given && ours.hash() == header.hash() => source.on_our_head(&header),
            _ => {
                let is_child = has_given && ours.is_some_and(|it| it.hash() == header.parent);
                source.begin_walk(Walk::new(named, is_child, &self.own, now), now);
            }
        }
        Ok(())
    }

    fn go_on_linking(&mut self, place: usize, now: Duration) -> Option<Vec<TrustedHeader>> {
        let source = &mut self.sources[place];
        let walk = source.walk.as_mut()?;
        match walk.advance(&self.own, &source.runs, now) {
            Progress::Linked => {}
            Progress::Refused(why) => {
                let refused = source.refuse_walk(why);
                for other in &mut self.sources {
                    other.claim.take_if(|it| Some(it.hash()) == refused);
                }
                return None;
            }
            Progress::Needs(block) => {
                source.is_suspect |= walk.is_far(&self.own);
                let length = |run: Run| run.upper.number - run.lower.number;
                let has_grown =
                    length(walk.run()) >= self.walked.map_or(0, length) + SAVED_WALK_STEP;
                if has_grown && !walk.may_prove_foreign() {
                    self.walked = Some(walk.run());
                }
                if !source.gives_up_on(block, &self.own, &self.config, now) {
                    return None;
                }
            }
        }
        let walk = source.walk.take()?;
        // A gap costs every held root, and the head may only be the source's word.
        if self.own.would_lose_its_chain(&walk) && source.has_just_agreed(&self.config) {
            return None;
        }
        Some(self.take(place, walk))
    }

    /// Makes the head of `walk` ours.
    fn take(&mut self, place: usize, walk: Walk) -> Vec<TrustedHeader> {
        let header = walk.head.header.clone();
        let stored = self.own.held.last().map(TrustedHeader::hash);
        if stored != Some(header.hash()) && !(walk.is_child && stored == Some(header.parent)) {
            self.noted_head = Some(header.clone());
        }
        self.walked = None;
        let left = self.own.canonical.head();
        let before = self.head.replace(walk.head.clone()).map_or(0, |it| it.header.number);
        self.sources[place].on_taken(&header, header.number.saturating_sub(before), &self.config);
        for source in &mut self.sources {
            source.forget_up_to(&header);
            source.claim.take_if(|claim| claim.timestamp_ms > self.latest_date_ms);
        }
        let branch = self.own.take(walk);
        // The node's blocks may now lie inside a run, so that a walk which skipped the run would miss them.
        if left.is_none_or(|left| !self.own.canonical.has(left)) {
            self.sources.iter_mut().for_each(|source| source.runs.clear());
        }
        branch
    }
}

impl AsMut<Canonical> for Follower {
    fn as_mut(&mut self) -> &mut Canonical {
        &mut self.own.canonical
    }
}
